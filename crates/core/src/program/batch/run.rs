//! The updates of one route in one batch. Integers, the common case, are packed into words of one width, which is
//! half the size of varints and takes no branch to read.
//!
//! ```text
//! run     = [12 sender] updates
//! updates = 0 update* | 9 (update varint(revision))* | 11 (update varint(revision) varint(rest))* | width column*4 word*
//!         | 13 (update varint(revision) varint(rest) steps)* | 14 [rows](super::rows)
//! update  = value(label: place in the route << 1 | has at_ms) varint(key) [varint(at_ms)]
//! rest    = (until_ms or else 0) << 2 | is replaced << 1 | is withdrawn
//! steps   = 0 | varint(count of ints) varint(step_ms) varint(each int's distance from the one before, or from 0)*
//! column  = bits varint(base)        of the place, the key, the value, and at_ms + 1 or else 0
//! word    = `width` bytes with each column's distance from its base, the first in the lowest bits
//! ```

use super::Manner;
use super::rows::{self, Rows};
use crate::program::codec::{Reader, put_value, put_varint, unzigzag, zigzag};
use std::ops::Range;
use std::sync::Arc;
use wavefront_graph::{IntReadings, Provenance, Sender, SignalId, Steps, Update, Value};

/// Fewer updates do not pay for the columns' headers.
const WORDS_MIN: usize = 6;
/// In place of a width: the updates are written one by one, each with its revision.
const REVISED: u8 = 9;
/// In place of a width: as [`REVISED`], and each with all else that an update can have. Format 3 has taken 10.
const IN_FULL: u8 = 11;
/// Before the width, if the updates may be repeats.
const OF_SENDER: u8 = 12;
/// In place of a width: as [`IN_FULL`], and each may be a series.
const WITH_STEPS: u8 = 13;
const IN_ROWS: u8 = 14;

#[derive(Clone, Copy, Default)]
struct RunColumn {
    base: i64,
    shift: u32,
    bits: u32,
}

/// Writes updates, each with its source's place in the route.
pub fn put<'a>(out: &mut Vec<u8>, updates: impl ExactSizeIterator<Item = (u32, &'a Update)> + Clone) {
    let rows = updates.clone().map(row);
    if let Some(columns) = (updates.len() >= WORDS_MIN).then(|| columns(rows.clone())).flatten() {
        return put_words(out, columns, rows.flatten());
    }
    let placed =
        |(place, update): (u32, &'a Update)| Some(IntReadings { source: SignalId(place), ..update.as_int_readings()? });
    let readings = updates.clone().map(placed);
    if readings.clone().all(|it| it.is_some()) && rows::are_worth_it(readings.clone().flatten()) {
        return put_rows(out, readings.flatten());
    }
    let form = updates.clone().map(|(_, update)| form_for(update)).max().unwrap_or(0);
    out.push(form);
    for (place, update) in updates {
        let value = update.value.as_ref().unwrap_or(&Value::Int(0));
        put_value(out, u64::from(place) << 1 | u64::from(update.at_ms.is_some()), value);
        put_varint(out, update.key);
        if let Some(at_ms) = update.at_ms {
            put_varint(out, at_ms);
        }
        if form >= REVISED {
            put_varint(out, update.revision);
        }
        if form >= IN_FULL {
            put_varint(out, rest(update));
        }
        match update.steps.as_deref() {
            Some(steps) => put_steps(out, steps),
            None => out.extend((form == WITH_STEPS).then_some(0)),
        }
    }
}

/// Likewise, for those that are not [`Update`]s yet. Each has its place for a source.
pub fn put_int_readings<'a>(out: &mut Vec<u8>, readings: impl Iterator<Item = IntReadings<'a>> + Clone) {
    if rows::are_worth_it(readings.clone()) {
        return put_rows(out, readings);
    }
    put(out, Vec::from_iter(readings.map(|it| it.to_update())).iter().map(|update| (update.source.0, update)));
}

fn put_rows<'a>(out: &mut Vec<u8>, readings: impl Iterator<Item = IntReadings<'a>> + Clone) {
    out.push(IN_ROWS);
    rows::put(out, readings);
}

fn put_steps(out: &mut Vec<u8>, Steps { step_ms, ints }: &Steps) {
    put_varint(out, ints.len() as u64);
    put_varint(out, *step_ms);
    let mut before = 0;
    ints.iter().for_each(|&int| put_varint(out, zigzag(int.wrapping_sub(std::mem::replace(&mut before, int)))));
}

fn take_steps(reader: &mut Reader) -> Option<Option<Arc<Steps>>> {
    let count @ 1.. = reader.varint()? else { return Some(None) };
    let (step_ms, mut int, mut ints) =
        (reader.varint()?, 0_i64, Vec::with_capacity(reader.0.len().min(count as usize)));
    for _ in 0..count {
        int = int.wrapping_add(unzigzag(reader.varint()?));
        ints.push(int);
    }
    Some(Some(Arc::new(Steps { step_ms, ints })))
}

#[inline]
pub fn rest(update: &Update) -> u64 {
    update.until_ms.unwrap_or(0) << 2 | u64::from(update.is_replaced) << 1 | u64::from(update.value.is_none())
}

/// The least form that holds it.
#[inline]
fn form_for(update: &Update) -> u8 {
    match update {
        Update { steps: Some(_), .. } => WITH_STEPS,
        Update { value: Some(_), until_ms: None, is_replaced: false, revision: 0, .. } => 0,
        Update { value: Some(_), until_ms: None, is_replaced: false, .. } => REVISED,
        _ => IN_FULL,
    }
}

/// Gives a sender to what [`put`] wrote.
pub fn of_sender(sender: Sender, updates: &[u8]) -> Vec<u8> {
    [&[OF_SENDER], &crate::types::encode(&sender)[..], updates].concat()
}

#[inline]
fn row((place, update): (u32, &Update)) -> Option<[i64; 4]> {
    let (&Some(Value::Int(value)), 0) = (&update.value, form_for(update)) else { return None };
    let at = update.at_ms.map_or(Some(0), |at_ms| at_ms.checked_add(1))?;
    Some([place.into(), update.key as i64, value, at as i64])
}

/// `None` unless all rows are integers that fit one word.
fn columns(rows: impl Iterator<Item = Option<[i64; 4]>>) -> Option<[RunColumn; 4]> {
    let mut ranges = [(i64::MAX, i64::MIN); 4];
    for row in rows {
        for ((least, most), number) in ranges.iter_mut().zip(row?) {
            (*least, *most) = (number.min(*least), number.max(*most));
        }
    }
    let mut shift = 0;
    let columns = ranges.map(|(base, most)| {
        let bits = u64::BITS - most.abs_diff(base).leading_zeros();
        shift += bits;
        RunColumn { base, shift: shift - bits, bits }
    });
    (shift < u64::BITS).then_some(columns)
}

fn put_words(out: &mut Vec<u8>, columns: [RunColumn; 4], rows: impl Iterator<Item = [i64; 4]>) {
    let width = columns.iter().map(|column| column.bits).sum::<u32>().div_ceil(8).max(1) as usize;
    out.push(width as u8);
    for column in columns {
        out.push(column.bits as u8);
        put_varint(out, zigzag(column.base));
    }
    for row in rows {
        let fields = columns.iter().zip(row).map(|(column, number)| number.abs_diff(column.base) << column.shift);
        // Writing all eight bytes and taking some back is one store, where a copy of `width` bytes is a call.
        out.extend_from_slice(&fields.sum::<u64>().to_le_bytes());
        out.truncate(out.len() - (8 - width));
    }
}

#[derive(Clone)]
pub struct Updates<'a> {
    pub provenance: Provenance,
    pub sender: Sender,
    reader: Reader<'a>,
    /// 0 for updates that are written one by one.
    width: usize,
    form: u8,
    columns: [RunColumn; 4],
    rows: Option<Box<Rows<'a>>>,
}

/// Reads what [`put`] wrote.
#[inline]
pub fn updates(bytes: &[u8]) -> Updates<'_> {
    let mut updates = head(bytes);
    if updates.form == IN_ROWS {
        updates.rows = Rows::new(std::mem::replace(&mut updates.reader, Reader(&[]))).map(Box::new);
    }
    updates
}

/// The places that a run's sources may have, and its manner. It takes no longer for a long run than for a short one.
#[inline]
pub fn glance(bytes: &[u8]) -> (Range<usize>, Manner) {
    let mut updates = head(bytes);
    let (form, [place, .., at]) = (updates.form, updates.columns);
    let of_first = |first: Update| {
        let (place, manner) = (first.source.index(), Manner::of(&first));
        (place..place + 1, Manner { is_revised: manner.is_revised || form == REVISED, ..manner })
    };
    match form {
        IN_ROWS => rows::glance(updates.reader).unwrap_or_default(),
        _ if updates.width == 0 => updates.next().map(of_first).unwrap_or_default(),
        _ => {
            let oldest_ms = (at.base as u64).checked_sub(1);
            (rows::span(place.base, place.bits), Manner { oldest_ms, ..Manner::default() })
        }
    }
}

/// All that comes before the updates or their rows.
#[inline]
fn head(bytes: &[u8]) -> Updates<'_> {
    let read_header = || {
        let (mut reader, mut columns, mut shift) = (Reader(bytes), [RunColumn::default(); 4], 0);
        let provenance = crate::past::take_provenance(&mut reader)?;
        let mut sender = Sender::default();
        if let Some(rest) = reader.0.strip_prefix(&[OF_SENDER]) {
            (sender, reader.0) = postcard::take_from_bytes(rest).ok()?;
        }
        let form = reader
            .varint()
            .filter(|&form| form <= REVISED.into() || [IN_FULL, WITH_STEPS, IN_ROWS].map(u64::from).contains(&form))?
            as u8;
        let width = if form < REVISED { form.into() } else { 0 };
        for column in columns.iter_mut().filter(|_| width > 0) {
            let bits = reader.varint().filter(|&bits| bits < u64::from(u64::BITS - shift))? as u32;
            *column = RunColumn { base: unzigzag(reader.varint()?), shift, bits };
            shift += bits;
        }
        Some(Updates { provenance, sender, reader, width, form, columns, rows: None })
    };
    let (provenance, sender, columns) = Default::default();
    read_header().unwrap_or(Updates { provenance, sender, reader: Reader(&[]), width: 0, form: 0, columns, rows: None })
}

impl Updates<'_> {
    /// The next update, if this run is in rows.
    #[inline]
    pub fn next_int_readings(&mut self) -> Option<IntReadings<'_>> {
        self.rows.as_mut()?.next()
    }

    /// The place, key, value and `at_ms` of the next update, if this run is in words.
    #[inline(always)]
    pub fn next_int(&mut self) -> Option<(usize, u64, i64, Option<u64>)> {
        let rest = &mut self.reader.0;
        let word = match rest.first_chunk() {
            _ if self.width == 0 => return None,
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        rest.split_off(..self.width)?;
        let [place, key, value, at] = self
            .columns
            .map(|RunColumn { base, shift, bits }| base.wrapping_add_unsigned(word >> shift & !(!0 << bits)));
        Some((place as usize, key as u64, value, (at as u64).checked_sub(1)))
    }
}

/// In place of its source, each has that source's place in the route.
impl Iterator for Updates<'_> {
    type Item = Update;

    #[inline(always)]
    fn next(&mut self) -> Option<Update> {
        if self.width > 0 {
            let (place, key, value, at_ms) = self.next_int()?;
            return Some(Update { at_ms, ..Update::new(SignalId(place as u32), key, Value::Int(value)) });
        }
        if let Some(readings) = self.next_int_readings() {
            return Some(readings.to_update());
        }
        let reader = &mut self.reader;
        let ((label, value), key) = (reader.value()?, reader.varint()?);
        let at_ms = if label & 1 == 1 { Some(reader.varint()?) } else { None };
        let revision = if self.form >= REVISED { reader.varint()? } else { 0 };
        let rest = if self.form >= IN_FULL { reader.varint()? } else { 0 };
        let (value, until_ms) = ((rest & 1 == 0).then_some(value), Some(rest >> 2).filter(|&ms| ms > 0));
        Some(Update {
            source: SignalId((label >> 1) as u32),
            key,
            value,
            at_ms,
            until_ms,
            revision,
            is_replaced: rest & 2 != 0,
            steps: if self.form == WITH_STEPS { take_steps(reader)? } else { None },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use wavefront_graph::SignalId;

    /// Numbers that lie near each other, anywhere, with now and then one that does not.
    fn column(len: usize) -> impl Strategy<Value = Vec<u64>> {
        let base = prop_oneof![Just(0), Just(u64::MAX - 5), Just(i64::MAX as u64 - 5), any::<u64>()];
        (base, prop_oneof![9 => 0..16u32, 1 => 0..64u32], prop::collection::vec(any::<u64>(), len))
            .prop_map(|(base, bits, noise)| noise.iter().map(|noise| base.wrapping_add(noise % (1 << bits))).collect())
    }

    proptest! {
           #![proptest_config(crate::types::seeded_cases())]

           #[test]
           fn updates_come_back_as_written(
               (keys, values, times) in (0..20usize).prop_flat_map(|len| (column(len), column(len), column(len))),
               dated in 0..3usize,
               odd in 0..150usize,
               origin in 0..2u64,
           ) {
               let update = |row: usize| Update {
                   source: SignalId(row as u32 * 7),
                   key: keys[row],
                   value: (row + 60 != odd).then(|| if row == odd { Value::Float(0.5) } else { Value::Int(values[row] as i64) }),
                   at_ms: (row % 2 < dated).then_some(times[row]),
                   until_ms: (row + 70 == odd).then_some(times[row] >> 2 | 1),
                   revision: if row + 30 == odd { keys[row] } else { 0 },
                   is_replaced: row + 80 == odd,
    steps: (row + 100 == odd).then(|| Steps { step_ms: times[row], ints: values.iter().map(|&it| it as i64).collect() }.into()),
               };
               let (written, mut bytes): (Vec<Update>, _) = ((0..keys.len()).map(update).collect(), vec![]);
               put(&mut bytes, written.iter().map(|update| (update.source.0, update)));
               let sender = Sender { origin, doubted_before_ms: origin << 40, ..Sender::default() };
               let bytes = if origin == 0 { bytes } else { of_sender(sender, &bytes) };
               prop_assert_eq!(updates(&bytes).sender, sender);
               prop_assert_eq!(Vec::from_iter(updates(&bytes)), written);
           }

           #[test]
           fn series_of_ints_come_back_as_written(
               rows in prop::collection::vec((1..40usize).prop_flat_map(|len| (column(5), column(len / 2 + 1))), 0..12),
           ) {
               let update = |(head, ints): &(Vec<u64>, Vec<u64>)| {
                   let at_ms = Some(head[1] >> 4);
                   let until_ms = at_ms.filter(|_| head[4] % 3 == 0);
                   let like = Update { at_ms, until_ms, revision: head[2], ..Update::new(SignalId(head[4] as u32 >> 1), head[0], None) };
                   like.with_ints(head[3] >> 10 | 1, 0, ints.iter().map(|&it| it as i64).collect()).unwrap()
               };
               let (written, mut bytes, mut direct): (Vec<Update>, _, _) = (rows.iter().map(update).collect(), vec![], vec![]);
               put(&mut bytes, written.iter().map(|update| (update.source.0, update)));
               put_int_readings(&mut direct, written.iter().map(|update| update.as_int_readings().unwrap()));
               prop_assert_eq!(&Vec::from_iter(updates(&direct)), &written);
               if direct[0] == IN_ROWS {
                   let (places, manner) = glance(&direct);
                   prop_assert!(written.iter().all(|update| places.contains(&update.source.index())));
                   prop_assert_eq!(manner, written.iter().map(Manner::of).fold(Manner::default(), Manner::with));
               }
               prop_assert_eq!(Vec::from_iter(updates(&bytes)), written);
               for place in 0..direct.len() {
                   let mut damaged = direct.clone();
                   damaged[place] = damaged[place].wrapping_add(37);
                   glance(&damaged);
                   prop_assert!(updates(&damaged).map(|it| it.count()).sum::<usize>() <= 8 * damaged.len());
               }
           }

           #[test]
           fn noise_ends_the_run_without_a_panic(width in 0..15u8, noise in prop::collection::vec(0..70u8, 0..40)) {
               let bytes = [&[width], &noise[..]].concat();
               glance(&bytes);
               prop_assert!(updates(&bytes).count() <= noise.len());
           }
       }

    #[test]
    fn a_meter_reading_takes_three_bytes() {
        let update = |row: u64| Update::new(SignalId(0), row % 5, Value::Int(row as i64 * 40));
        let (written, mut bytes): (Vec<Update>, _) = ((0..100).map(update).collect(), vec![]);
        put(&mut bytes, written.iter().enumerate().map(|(row, update)| (5000 + row as u32 * 4, update)));
        assert_eq!(bytes.len(), 10 + 3 * 100);
    }
}
