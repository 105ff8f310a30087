//! Sorted rows in one chunk, which are searched and read where they lie.
//!
//! A chunk is a header and then rows of one width. A row holds only what differs within the chunk: each half of its key
//! as a count of strides from the least, and those bytes of its value that are not the same in all rows. So regular
//! times take no room at all. Values that are long or differ much in length follow the rows, which then hold their ends.

use crate::Chunk;
use crate::types::append::append;
use bytes::Bytes;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Range;

/// Of a value that lies in its row.
const WIDTH_MAX: usize = 32;
/// With the template.
const HEADER_BYTES_MAX: usize = 96;
const END_BYTES: usize = 4;
/// A guess, by which rows are cut into chunks before they are encoded.
const KEY_BYTES: usize = 4;

/// Room to put a value together.
pub(super) type Buffer = [u8; WIDTH_MAX];

/// Rising keys with their values, on their way into pages. A value is an `Option` in postcard, and `None` is a
/// tombstone. It may be followed by zeros.
#[derive(Default)]
pub(super) struct TableRows {
    pub keys: Vec<u128>,
    values: Vec<u8>,
    ends: Vec<usize>,
}

pub(super) fn is_tombstone(value: &[u8]) -> bool {
    value[0] == 0
}

impl TableRows {
    pub fn with_capacity(rows: usize) -> Self {
        Self {
            keys: Vec::with_capacity(rows),
            values: Vec::with_capacity(16 * rows + 2 * WIDTH_MAX),
            ends: Vec::with_capacity(rows),
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn encode(&mut self, key: u128, value: &Option<impl Serialize>) -> postcard::Result<()> {
        crate::storage::chunk::unscoped(|| append(&mut self.values, value))?;
        self.end_row(key);
        Ok(())
    }

    #[inline]
    pub fn push(&mut self, key: u128, value: &[u8]) {
        self.values.extend_from_slice(value);
        self.end_row(key);
    }

    #[inline(always)]
    pub fn copy(&mut self, key: u128, page: &TablePage, row: usize) {
        let width = usize::from(page.header.width);
        if width == 0 {
            return self.push(key, page.value_apart(row));
        }
        // A copy of a fixed length is a few moves, and any other is a call.
        let start = self.values.len();
        self.values.extend_from_slice(&page.template());
        page.fill_in(row, &mut self.values[start..]);
        self.values.truncate(start + width);
        self.end_row(key);
    }

    #[inline(always)]
    fn end_row(&mut self, key: u128) {
        self.keys.push(key);
        self.ends.push(self.values.len());
    }

    #[inline]
    fn start(&self, row: usize) -> usize {
        row.checked_sub(1).map_or(0, |before| self.ends[before])
    }

    #[inline]
    pub fn value(&self, row: usize) -> &[u8] {
        &self.values[self.start(row)..self.ends[row]]
    }

    /// Of about one size.
    pub fn into_pages(mut self, chunk_bytes: usize) -> Vec<TablePage> {
        self.values.extend(Buffer::default());
        let weight = |rows: usize| self.start(rows) + KEY_BYTES * rows;
        let share = weight(self.len()).div_ceil(weight(self.len()).div_ceil(chunk_bytes).max(1));
        let (mut pages, mut start) = (Vec::new(), 0);
        while start < self.len() {
            let goal = weight(start) + share;
            let end = (start + 1..self.len()).find(|&end| weight(end) >= goal).unwrap_or(self.len());
            pages.push(self.page(std::mem::replace(&mut start, end)..end));
        }
        pages
    }

    fn page(&self, rows: Range<usize>) -> TablePage {
        let keys = &self.keys[rows.clone()];
        let upper = HalfColumn::of(keys.iter().map(|&key| (key >> 64) as u64), false);
        let lower = HalfColumn::of(keys.iter().map(|&key| key as u64), upper.width == 0);
        let (varying, width) = self.shared_bytes(rows.clone()).unwrap_or((0, 0));
        let header = PageHeader { rows: keys.len() as u32, upper, lower, varying, width: width as u8 };
        let apart = if width > 0 { &[] } else { &self.values[self.start(rows.start)..self.start(rows.end)] };
        let mut out = Vec::with_capacity(HEADER_BYTES_MAX + keys.len() * header.row_bytes() + apart.len());
        append(&mut out, &header).expect("numbers encode");
        out.extend(&self.padded(rows.start)[..width]);
        for (place, (&key, row)) in keys.iter().zip(rows.clone()).enumerate() {
            upper.put(place, (key >> 64) as u64, &mut out);
            lower.put(place, key as u64, &mut out);
            if width > 0 {
                let value = self.value(row);
                positions(varying).for_each(|position| out.push(value.get(position).copied().unwrap_or(0)));
            } else {
                out.extend(((self.ends[row] - self.start(rows.start)) as u32).to_le_bytes());
            }
        }
        out.extend(apart);
        TablePage::open(Chunk::new(Bytes::copy_from_slice(&out)), 0).expect("it was just written")
    }

    /// A bit for each position at which the values differ, and their width. `None` if they are better kept apart.
    fn shared_bytes(&self, rows: Range<usize>) -> Option<(u32, usize)> {
        let width = rows.clone().map(|row| self.ends[row] - self.start(row)).max().filter(|&it| it <= WIDTH_MAX)?;
        let (first, mut differences) = (self.padded(rows.start), Buffer::default());
        for value in rows.clone().map(|row| self.padded(row)) {
            (0..WIDTH_MAX).for_each(|position| differences[position] |= value[position] ^ first[position]);
        }
        let varying = (0..width).fold(0_u32, |bits, position| bits | u32::from(differences[position] != 0) << position);
        let apart = self.start(rows.end) - self.start(rows.start) + END_BYTES * rows.len();
        (varying.count_ones() as usize * rows.len() <= apart).then_some((varying, width))
    }

    /// The start of a value, and then zeros. The values must have a buffer's worth of bytes after them.
    #[inline(always)]
    fn padded(&self, row: usize) -> Buffer {
        const MASKS: [Buffer; 2] = [[u8::MAX; WIDTH_MAX], [0; WIDTH_MAX]];
        let (start, len) = (self.start(row), self.value(row).len().min(WIDTH_MAX));
        let mut bytes: Buffer = *self.values[start..].first_chunk().expect("there are enough");
        bytes
            .iter_mut()
            .zip(&MASKS.as_flattened()[WIDTH_MAX - len..][..WIDTH_MAX])
            .for_each(|(byte, mask)| *byte &= mask);
        bytes
    }
}

#[inline]
fn positions(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        position
    })
}

/// Stored. The first value follows it, as the template of those that lie in their rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct PageHeader {
    rows: u32,
    upper: HalfColumn,
    lower: HalfColumn,
    /// A bit for each byte of the template that a row replaces.
    varying: u32,
    /// Of the template, or 0 if the values lie apart.
    width: u8,
}

impl PageHeader {
    fn row_bytes(&self) -> usize {
        let value_bytes = if self.width == 0 { END_BYTES } else { self.varying.count_ones() as usize };
        usize::from(self.upper.width + self.lower.width) + value_bytes
    }
}

/// One half of the keys. A row holds `(half − least) ÷ stride`, less its own number if the halves rise.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct HalfColumn {
    least: u64,
    stride: u64,
    is_rising: bool,
    width: u8,
}

impl HalfColumn {
    fn of(halves: impl ExactSizeIterator<Item = u64> + Clone, is_rising: bool) -> Self {
        let last_row = halves.len() as u64 - 1;
        let (least, greatest) = halves.clone().fold((u64::MAX, 0), |(low, high), half| (half.min(low), half.max(high)));
        let (mut stride, mut last) = (0, least);
        for half in halves.filter(|_| least < greatest) {
            let step = half.abs_diff(std::mem::replace(&mut last, half));
            stride = if step == stride { stride } else { gcd(step, stride) };
            if stride == 1 {
                break;
            }
        }
        let stride = stride.max(1);
        let most = (greatest - least) / stride - if is_rising { last_row } else { 0 };
        Self { least, stride, is_rising, width: (u64::BITS - most.leading_zeros()).div_ceil(8) as u8 }
    }

    #[inline]
    fn put(&self, row: usize, half: u64, out: &mut Vec<u8>) {
        if self.width > 0 {
            let strides = if self.stride == 1 { half - self.least } else { (half - self.least) / self.stride };
            let word = strides - if self.is_rising { row as u64 } else { 0 };
            out.extend_from_slice(&word.to_le_bytes());
            out.truncate(out.len() - 8 + usize::from(self.width));
        }
    }

    #[inline(always)]
    fn get(&self, row: usize, bytes: &[u8]) -> u64 {
        let strides = word(bytes, self.width) + if self.is_rising { row as u64 } else { 0 };
        self.least + strides * self.stride
    }
}

/// The number in the first `width` bytes.
#[inline(always)]
fn word(bytes: &[u8], width: u8) -> u64 {
    match bytes.first_chunk() {
        _ if width == 0 => 0,
        Some(&eight) => u64::from_le_bytes(eight) & u64::MAX >> (64 - 8 * u32::from(width)),
        None => bytes[..width.into()].iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

pub(crate) fn gcd(mut one: u64, mut other: u64) -> u64 {
    while other != 0 {
        (one, other) = (other, one % other);
    }
    one
}

/// A chunk's rows from `start` on, of which there is at least one.
#[derive(Clone)]
pub(super) struct TablePage {
    /// These two are keys.
    pub first: u128,
    pub last: u128,
    pub chunk: Chunk,
    header: PageHeader,
    start: u32,
    /// Where in the chunk the rows begin.
    offset: u8,
    row_bytes: u8,
    /// True only if it is so.
    pub is_all_live: bool,
}

impl TablePage {
    /// Reads no more than the header and two keys.
    fn open(chunk: Chunk, start: u32) -> Option<Self> {
        let [bytes] = chunk.pieces() else { return None };
        let (header, rest) = postcard::take_from_bytes::<PageHeader>(bytes).ok()?;
        let is_sound = header.upper.width.max(header.lower.width) <= 8
            && usize::from(header.width) <= WIDTH_MAX
            && start < header.rows
            && usize::from(header.width) + header.rows as usize * header.row_bytes() <= rest.len();
        is_sound.then_some(())?;
        let (offset, row_bytes) = ((bytes.len() - rest.len()) as u8 + header.width, header.row_bytes() as u8);
        let is_all_live = header.width > 0 && header.varying & 1 == 0 && !is_tombstone(rest);
        let page = Self { first: 0, last: 0, chunk, header, start, offset, row_bytes, is_all_live };
        Some(Self { first: page.key(page.rows().start), last: page.key(page.rows().end - 1), ..page })
    }

    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.start as usize..self.header.rows as usize
    }

    /// About what its rows count for in [`TableRows::into_pages`]. Rewriting them costs that, however well they compress.
    pub fn weight(&self) -> usize {
        self.chunk.len().max(self.rows().len() * (usize::from(self.header.width) + KEY_BYTES))
    }

    /// Leaves out the rows before this one.
    #[inline]
    pub fn start_at(&mut self, row: usize) {
        (self.start, self.first) = (row as u32, self.key(row));
    }

    /// From the start of a row to the end of the chunk.
    #[inline(always)]
    fn at(&self, row: usize) -> &[u8] {
        &self.chunk.pieces()[0][usize::from(self.offset) + row * usize::from(self.row_bytes)..]
    }

    #[inline(always)]
    pub fn key(&self, row: usize) -> u128 {
        let (PageHeader { upper, lower, .. }, bytes) = (&self.header, self.at(row));
        u128::from(upper.get(row, bytes)) << 64 | u128::from(lower.get(row, &bytes[upper.width.into()..]))
    }

    #[inline]
    pub fn value<'a>(&'a self, row: usize, buffer: &'a mut Buffer) -> &'a [u8] {
        if self.header.width == 0 {
            return self.value_apart(row);
        }
        *buffer = self.template();
        self.fill_in(row, buffer);
        &buffer[..self.header.width.into()]
    }

    #[inline(always)]
    fn after_key(&self, row: usize) -> &[u8] {
        &self.at(row)[usize::from(self.header.upper.width + self.header.lower.width)..]
    }

    fn value_apart(&self, row: usize) -> &[u8] {
        let end = |row| word(self.after_key(row), END_BYTES as u8) as usize;
        &self.at(self.rows().end)[row.checked_sub(1).map_or(0, end)..end(row)]
    }

    /// Anything may follow its width.
    #[inline(always)]
    fn template(&self) -> Buffer {
        let bytes = &self.chunk.pieces()[0][usize::from(self.offset - self.header.width)..];
        bytes.first_chunk().copied().unwrap_or_else(|| {
            let mut buffer = Buffer::default();
            buffer[..bytes.len()].copy_from_slice(bytes);
            buffer
        })
    }

    #[inline(always)]
    fn fill_in(&self, row: usize, template: &mut [u8]) {
        positions(self.header.varying).zip(self.after_key(row)).for_each(|(position, &byte)| template[position] = byte);
    }

    /// The first row whose key is at least this one, or else the end.
    pub fn seek(&self, key: u128) -> usize {
        let Range { start, end } = self.rows();
        if key <= self.first || key > self.last {
            return if key <= self.first { start } else { end };
        }
        // Keys are mostly spread evenly, so galloping from a guess meets fewer cache lines than bisection does.
        let shift = 64_u32.saturating_sub((self.last - self.first).leading_zeros());
        let distance = |key: u128| ((key - self.first) >> shift) as u64 as f64;
        let mut probe = start + (distance(key) / distance(self.last) * (end - start - 1) as f64) as usize;
        let (mut below, mut above, mut step) = (start, end - 1, 1);
        while above - below > 1 {
            probe = if below < probe && probe < above { probe } else { below.midpoint(above) };
            if self.key(probe) < key {
                (below, probe) = (probe, probe + step);
            } else {
                (above, probe) = (probe, probe.saturating_sub(step));
            }
            step = end.min(4 * step);
        }
        above
    }

    pub fn copy_to(&self, rows: Range<usize>, out: &mut TableRows) {
        rows.for_each(|row| out.copy(self.key(row), self, row));
    }
}

impl Serialize for TablePage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.chunk, self.start).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TablePage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (chunk, start) = Deserialize::deserialize(deserializer)?;
        Self::open(chunk, start).ok_or_else(|| D::Error::custom("a chunk is not one of a table"))
    }
}
