//! The updates of one route in one batch. Integers, the common case, are packed into words of one width, which is
//! half the size of varints and takes no branch to read.
//!
//! ```text
//! run     = [10 word(file) varint(flags)] updates
//! updates = 0 update* | 9 (update varint(revision))* | width column*4 word*
//! update  = value(label: place in the route << 1 | has at_ms) varint(key) [varint(at_ms)]
//! column  = bits varint(base)        of the place, the key, the value, and at_ms + 1 or else 0
//! word    = `width` bytes with each column's distance from its base, the first in the lowest bits
//! ```

use crate::program::codec::{Reader, put_value, put_varint, unzigzag, zigzag};
use wavefront_graph::{Provenance, Update, Value};

/// Fewer updates do not pay for the columns' headers.
const WORDS_MIN: usize = 6;
/// In place of a width: the updates are written one by one, each with its revision.
const REVISED: u8 = 9;
/// Before the width, if the updates are a file's.
const OF_FILE: u8 = 10;

pub struct PackedUpdate {
    pub place: usize,
    pub key: u64,
    pub value: Value,
    pub at_ms: Option<u64>,
    pub revision: u64,
}

#[derive(Clone, Copy, Default)]
struct Column {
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
    let is_revised = updates.clone().any(|(_, update)| update.revision > 0);
    out.push(if is_revised { REVISED } else { 0 });
    for (place, update) in updates {
        put_value(out, u64::from(place) << 1 | u64::from(update.at_ms.is_some()), &update.value);
        put_varint(out, update.key);
        if let Some(at_ms) = update.at_ms {
            put_varint(out, at_ms);
        }
        if is_revised {
            put_varint(out, update.revision);
        }
    }
}

/// Gives a provenance to what [`put`] wrote.
pub fn of_file(Provenance { file, insists, is_replaced, yields, is_latest }: Provenance, updates: &[u8]) -> Vec<u8> {
    let flags = u8::from(insists) | u8::from(is_replaced) << 1 | u8::from(yields) << 2 | u8::from(is_latest) << 3;
    [&[OF_FILE], &file.to_le_bytes()[..], &[flags], updates].concat()
}

#[inline]
fn row((place, update): (u32, &Update)) -> Option<[i64; 4]> {
    let (&Value::Int(value), 0) = (&update.value, update.revision) else { return None };
    let at = update.at_ms.map_or(Some(0), |at_ms| at_ms.checked_add(1))?;
    Some([place.into(), update.key as i64, value, at as i64])
}

/// `None` unless all rows are integers that fit one word.
fn columns(rows: impl Iterator<Item = Option<[i64; 4]>>) -> Option<[Column; 4]> {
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
        Column { base, shift: shift - bits, bits }
    });
    (shift < u64::BITS).then_some(columns)
}

fn put_words(out: &mut Vec<u8>, columns: [Column; 4], rows: impl Iterator<Item = [i64; 4]>) {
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
    reader: Reader<'a>,
    /// 0 for updates that are written one by one.
    width: usize,
    is_revised: bool,
    columns: [Column; 4],
}

/// Reads what [`put`] wrote.
#[inline]
pub fn updates(bytes: &[u8]) -> Updates<'_> {
    let read_header = || {
        let (mut reader, mut columns, mut shift) = (Reader(bytes), [Column::default(); 4], 0);
        let provenance = match reader.0.strip_prefix(&[OF_FILE]) {
            Some(rest) => {
                reader.0 = rest;
                let (file, flags) = (reader.word()?, reader.varint()?);
                let [insists, is_replaced, yields, is_latest] = [1, 2, 4, 8].map(|bit| flags & bit != 0);
                Provenance { file, insists, is_replaced, yields, is_latest }
            }
            None => Provenance::default(),
        };
        let form = reader.varint().filter(|&form| form <= REVISED.into())? as u8;
        let (width, is_revised) = if form == REVISED { (0, true) } else { (form.into(), false) };
        for column in columns.iter_mut().filter(|_| width > 0) {
            let bits = reader.varint().filter(|&bits| bits < u64::from(u64::BITS - shift))? as u32;
            *column = Column { base: unzigzag(reader.varint()?), shift, bits };
            shift += bits;
        }
        Some(Updates { provenance, reader, width, is_revised, columns })
    };
    let (provenance, columns) = Default::default();
    read_header().unwrap_or(Updates { provenance, reader: Reader(&[]), width: 0, is_revised: false, columns })
}

impl Updates<'_> {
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
        let [place, key, value, at] =
            self.columns.map(|Column { base, shift, bits }| base.wrapping_add_unsigned(word >> shift & !(!0 << bits)));
        Some((place as usize, key as u64, value, (at as u64).checked_sub(1)))
    }
}

impl Iterator for Updates<'_> {
    type Item = PackedUpdate;

    #[inline(always)]
    fn next(&mut self) -> Option<PackedUpdate> {
        if self.width > 0 {
            let (place, key, value, at_ms) = self.next_int()?;
            return Some(PackedUpdate { place, key, value: Value::Int(value), at_ms, revision: 0 });
        }
        let reader = &mut self.reader;
        let ((label, value), key) = (reader.value()?, reader.varint()?);
        let at_ms = if label & 1 == 1 { Some(reader.varint()?) } else { None };
        let revision = if self.is_revised { reader.varint()? } else { 0 };
        Some(PackedUpdate { place: (label >> 1) as usize, key, value, at_ms, revision })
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
            odd in 0..60usize,
        ) {
            let update = |row: usize| Update {
                source: SignalId(0),
                key: keys[row],
                value: if row == odd { Value::Float(0.5) } else { Value::Int(values[row] as i64) },
                at_ms: (row % 2 < dated).then_some(times[row]),
                revision: if row + 30 == odd { keys[row] } else { 0 },
            };
            let (written, mut bytes): (Vec<Update>, _) = ((0..keys.len()).map(update).collect(), vec![]);
            put(&mut bytes, written.iter().enumerate().map(|(row, update)| (row as u32 * 7, update)));
            let read: Vec<_> = updates(&bytes).map(|it| (it.place, it.key, it.value, it.at_ms, it.revision)).collect();
            let expected: Vec<_> = (0..).zip(written).map(|(row, it)| (row * 7, it.key, it.value, it.at_ms, it.revision)).collect();
            prop_assert_eq!(read, expected);
        }

        #[test]
        fn noise_ends_the_run_without_a_panic(width in 0..11u8, noise in prop::collection::vec(0..70u8, 0..40)) {
            prop_assert!(updates(&[&[width], &noise[..]].concat()).count() <= noise.len());
        }
    }

    #[test]
    fn a_meter_reading_takes_three_bytes() {
        let update = |row: u64| Update {
            source: SignalId(0),
            key: row % 5,
            value: Value::Int(row as i64 * 40),
            at_ms: None,
            revision: 0,
        };
        let (written, mut bytes): (Vec<Update>, _) = ((0..100).map(update).collect(), vec![]);
        put(&mut bytes, written.iter().enumerate().map(|(row, update)| (5000 + row as u32 * 4, update)));
        assert_eq!(bytes.len(), 10 + 3 * 100);
    }
}
