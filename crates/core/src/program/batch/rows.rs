//! Dated ints, alone or in series, as rows of bits. It is the form of keyed readings, whose keys fill a word.
//!
//! ```text
//! rows   = varint(count) column*10 (row rise*)*
//! column = varint(bits) varint(base)
//! row    = each column's distance from its base, in its bits
//! rise   = an int's distance from the one before, less the row's least such, in the row's `rise bits`
//! ```

use super::Manner;
use crate::program::codec::{Reader, put_varint, unzigzag, zigzag};
use std::ops::Range;
use wavefront_graph::bits::{BitWriter, bits_at, width_of};
use wavefront_graph::{IntReadings, Run, Shape, SignalId};

/// The place, key, start, step, whether it has spans, revision, first int, count of rises, least rise and rise bits.
type BatchRow = [i64; 10];
/// So that a few damaged bytes cannot stand for many readings, a key takes a byte at least, and a rise a bit.
const KEY: (usize, u8) = (1, 8);
const RISE_BITS_MIN: u32 = 1;
/// Fewer do not pay for the columns' headers. A reading of a series counts as an eighth.
const ROWS_MIN: usize = 5;

#[derive(Clone, Copy, Default)]
struct RowColumn {
    base: i64,
    bits: u8,
}

/// How many rows there are, and their columns.
#[inline]
fn head(reader: &mut Reader) -> Option<(u64, [RowColumn; 10])> {
    let (count, mut columns) = (reader.varint()?, [RowColumn::default(); 10]);
    for column in &mut columns {
        *column =
            RowColumn { bits: reader.varint().filter(|&bits| bits <= 64)? as u8, base: unzigzag(reader.varint()?) };
    }
    Some((count, columns))
}

/// The numbers that a column may have.
pub fn span(base: i64, bits: u32) -> Range<usize> {
    base as usize..(base as usize).saturating_add(1_usize.checked_shl(bits).unwrap_or(usize::MAX))
}

/// As [`glance`](super::glance).
#[inline]
pub fn glance(mut reader: Reader) -> Option<(Range<usize>, Manner)> {
    let (_, [place, _, start, _, _, revision, _, rises, ..]) = head(&mut reader)?;
    let [is_revised, is_series] = [revision, rises].map(|column| column.base != 0 || column.bits > 0);
    Some((span(place.base, place.bits.into()), Manner { is_revised, is_series, oldest_ms: Some(start.base as u64) }))
}

pub fn are_worth_it<'a>(mut readings: impl Iterator<Item = IntReadings<'a>>) -> bool {
    let mut rows = 0;
    readings.any(|it| {
        rows += it.run.ints.len().div_ceil(8);
        rows >= ROWS_MIN
    })
}

#[inline]
fn rises(ints: &[i64]) -> impl Iterator<Item = i64> {
    ints.iter().zip(&ints[1..]).map(|(before, int)| int.wrapping_sub(*before))
}

#[inline]
fn row(IntReadings { source, revision, run }: IntReadings) -> BatchRow {
    let Run { key, start_ms, step_ms, shape, ints, .. } = run;
    let range = rises(ints).map(|rise| (rise, rise)).reduce(|all, one| (all.0.min(one.0), all.1.max(one.1)));
    let (least, bits) =
        range.map_or((0, 0), |(least, most)| (least, width_of(most.abs_diff(least)).max(RISE_BITS_MIN)));
    let [key, start_ms, step_ms, revision] = [key, start_ms, step_ms, revision].map(|number| number as i64);
    let (has_spans, rises) = (i64::from(shape != Shape::Point), ints.len() as i64 - 1);
    [source.0.into(), key, start_ms, step_ms, has_spans, revision, ints[0], rises, least, bits.into()]
}

/// In place of its source, each has that source's place in the route.
pub fn put<'a>(out: &mut Vec<u8>, readings: impl Iterator<Item = IntReadings<'a>>) {
    let rows = Vec::from_iter(readings.map(|it| (row(it), it.run.ints)));
    let (mut least, mut most) = ([i64::MAX; 10], [i64::MIN; 10]);
    for (row, _) in &rows {
        least = std::array::from_fn(|at| least[at].min(row[at]));
        most = std::array::from_fn(|at| most[at].max(row[at]));
    }
    let mut widths: [u32; 10] = std::array::from_fn(|at| width_of(most[at].abs_diff(least[at])));
    widths[KEY.0] = widths[KEY.0].max(KEY.1.into());
    put_varint(out, rows.len() as u64);
    for (bits, base) in widths.into_iter().zip(least) {
        put_varint(out, bits.into());
        put_varint(out, zigzag(base));
    }
    let (mut writer, varying) =
        (BitWriter::after(std::mem::take(out)), Vec::from_iter((0..10).filter(|&at| widths[at] > 0)));
    for (row @ [.., least_rise, rise_bits], ints) in rows {
        varying.iter().for_each(|&at| writer.put(row[at].abs_diff(least[at]), widths[at]));
        writer.put_all(rises(ints).map(|rise| rise.wrapping_sub(least_rise) as u64), rise_bits as u32);
    }
    *out = writer.finish();
}

/// Reads what [`put`] wrote.
#[derive(Clone)]
pub struct Rows<'a> {
    row: BatchRow,
    /// The columns that have bits, each with its place in a row.
    varying: Vec<(usize, RowColumn)>,
    count: u64,
    bytes: &'a [u8],
    /// In bits.
    position: u64,
    ints: Vec<i64>,
}

impl<'a> Rows<'a> {
    pub fn new(mut reader: Reader<'a>) -> Option<Self> {
        let (count, columns) = head(&mut reader)?;
        (columns[KEY.0].bits >= KEY.1).then_some(Self {
            row: columns.map(|column| column.base),
            varying: columns.into_iter().enumerate().filter(|(_, column)| column.bits > 0).collect(),
            count,
            bytes: reader.0,
            position: 0,
            ints: Vec::new(),
        })
    }

    #[inline]
    pub fn next(&mut self) -> Option<IntReadings<'_>> {
        self.count = self.count.checked_sub(1)?;
        let (bytes, mut position) = (self.bytes, self.position);
        for &(at, RowColumn { base, bits }) in &self.varying {
            self.row[at] = base.wrapping_add_unsigned(bits_at(bytes, position, bits));
            position += u64::from(bits);
        }
        let [place, key, start_ms, step_ms, has_spans, revision, mut int, rises, base, bits] = self.row;
        let (rises, bits) = (u32::try_from(rises).ok()?, u8::try_from(bits).ok()?);
        self.position = position + u64::from(rises) * u64::from(bits);
        if self.position > 8 * bytes.len() as u64 || bits > 64 || (rises > 0 && u32::from(bits) < RISE_BITS_MIN) {
            self.count = 0;
            return None;
        }
        self.ints.resize(rises as usize + 1, 0);
        self.ints[0] = int;
        for next in &mut self.ints[1..] {
            int = int.wrapping_add(base.wrapping_add_unsigned(bits_at(bytes, position, bits)));
            (*next, position) = (int, position + u64::from(bits));
        }
        let [key, start_ms, step_ms, revision] = [key, start_ms, step_ms, revision].map(|number| number as u64);
        let shape = if has_spans == 0 { Shape::Point } else { Shape::Span };
        let run = Run { key, start_ms, step_ms, shape, is_taken_back: false, ints: &self.ints };
        Some(IntReadings { source: SignalId(place as u32), revision, run })
    }
}
