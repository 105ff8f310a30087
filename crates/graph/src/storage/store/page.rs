//! Sorted data in one chunk, as bit-packed columns that are searched and read where they lie.
//!
//! A page is cut into *segments*, each of one key. In a segment, a column is a straight line and each datum's distance
//! from it, so regular times and constant fields take no room, and a dial takes only its noise. The *directory* has a
//! row for each segment, with its key and its lines, and is packed by column too.

use super::bits::{BitWriter, bits_at, unpack, width_of};
use super::datum::{Datum, KnownBy, Place};
use super::open_pages::OpenReader;
use super::stretch::{self, Stretch};
use super::thousandths;
use crate::storage::table::gcd;
use crate::types::append::append;
use crate::{Chunk, PagePart, Value};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A gap or a jump widens only its own segment.
const SEGMENT_DATA_MAX: usize = 128;
const NEAR_SEGMENTS: u64 = 7;
/// A reader that has needed so many parts of a page gets all of it.
const PARTS_MAX: u8 = 2;
/// A preamble and its scales take no more.
const LEAD_BYTES_MAX: usize = 5 * 5 + 20 * COLUMNS + 11 * FIELDS;
const COLUMNS: usize = 7;
const TIME: usize = 0;
const BITS: usize = 1;
const SORT: usize = 2;
/// The sort of floats that are held as [ints](thousandths).
const THOUSANDTHS: u64 = 6;

/// The directory's columns. Each of the data's then has three: its base, its slope and its width.
const KEY: usize = 0;
const EXTRA_DATA: usize = 1;
const POSITION: usize = 2;
const LINES: usize = 3;
const FIELDS: usize = LINES + 3 * COLUMNS;

/// A chunk with its index, by which a restore and most searches need not touch it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SealedPage {
    chunk: Chunk,
    /// These two are a key and a time.
    pub first: (u64, u64),
    pub last: (u64, u64),
}

/// Stored. It is followed by the least and the stride of each column that is `used`, the least and the width of each
/// such field of the directory, and then the directory, the distances and the texts.
#[derive(Serialize, Deserialize)]
struct Preamble {
    len: u32,
    segments: u32,
    /// A bit for each column, and then each field, that is not all zeros.
    used: u32,
    directory_bytes: u32,
    distance_bytes: u32,
}

/// How new pages are laid out and merged.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PageLayout {
    /// That of version 5, and of stores without open days.
    Plain,
    /// Days come whole, and floats may be held as ints.
    ByDays,
}

impl SealedPage {
    /// About the bytes that each of its data takes, and that it takes besides after this one.
    pub fn weights(stretch: &Stretch, before: Option<&Stretch>, layout: PageLayout) -> (usize, usize) {
        let each = match &stretch.first.value {
            Some(Value::Float(float))
                if layout == PageLayout::Plain || thousandths::of_bits(float.to_bits() as i64).is_none() =>
            {
                8
            }
            Some(Value::Json(text) | Value::Error(text)) => 3 + text.len(),
            _ => 3,
        };
        (each, if before.is_some_and(|before| before.first.key == stretch.first.key) { 0 } else { 10 })
    }

    /// The data rise, and there is at least one.
    pub fn new(data: &[Stretch], layout: PageLayout) -> Self {
        let (mut texts, mut scales, mut used) = (Vec::new(), Vec::with_capacity(64), 0);
        let rows: Vec<_> = data.iter().map(|it| StretchRows::new(it, layout, &mut texts)).collect();
        let mut varying = Vec::with_capacity(COLUMNS);
        for column in 0..COLUMNS {
            let (least, stride) = scale(&rows, column);
            varying.extend((stride > 0).then(|| (column, Vec::new(), (least, stride))));
            if (least, stride) != (0, 0) {
                used |= 1 << column;
                put(&mut scales, &(least, stride));
            }
        }
        let mut distances = BitWriter::after(Vec::with_capacity(2 * stretch::len_of(data)));
        let (mut segments, mut start) = (Vec::<[u64; FIELDS]>::with_capacity(rows.len()), 0);
        for of_key in rows.chunk_by(|one, next| one.of.first.key == next.of.first.key) {
            // Most keys have one stretch, all of whose columns but its values are lines.
            let is_line = |column: usize| of_key.len() == 1 && column != BITS;
            for (column, counts, scale) in varying.iter_mut().filter(|it| !is_line(it.0)) {
                counts.clear();
                of_key.iter().for_each(|rows| rows.scaled(*column, *scale, counts));
            }
            let len = of_key.iter().map(|rows| rows.of.len()).sum();
            for first in (0..len).step_by(SEGMENT_DATA_MAX) {
                let mut fields = [0; FIELDS];
                (fields[KEY], fields[POSITION]) = (of_key[0].of.first.key, distances.position());
                fields[EXTRA_DATA] = (start + first - segments.len()) as u64;
                for (column, counts, scale) in &mut varying {
                    let line = match is_line(*column) {
                        true => of_key[0].line(*column, *scale, first as u64),
                        false => fit(&mut counts[first..len.min(first + SEGMENT_DATA_MAX)], &mut distances),
                    };
                    fields[LINES + 3 * *column..][..3].copy_from_slice(&line);
                }
                segments.push(fields);
            }
            start += len;
        }
        let mut directory = BitWriter::default();
        let lines = varying.iter().flat_map(|(column, ..)| LINES + 3 * column..LINES + 3 * (column + 1));
        for field in (0..LINES).chain(lines) {
            let (least, greatest) = hull(segments.iter().map(|fields| fields[field]));
            if greatest > 0 {
                let width = width_of(greatest - least);
                used |= 1 << (COLUMNS + field);
                put(&mut scales, &(least, width as u8));
                directory.put_all(segments.iter().map(|fields| fields[field] - least), width);
            }
        }
        let (directory, distances, mut preamble) = (directory.finish(), distances.finish(), Vec::with_capacity(24));
        let [len, segments, directory_bytes, distance_bytes] =
            [start, segments.len(), directory.len(), distances.len()].map(|it| it as u32);
        put(&mut preamble, &Preamble { len, segments, used, directory_bytes, distance_bytes });
        let chunk = Chunk::page([preamble, scales, directory, distances, texts].concat().into());
        let (first, last) = (&data[0].first, &data[data.len() - 1]);
        Self { chunk, first: (first.key, first.time_ms), last: (last.first.key, last.last_ms()) }
    }

    pub fn of(chunk: Chunk, [first, last]: [(u64, u64); 2]) -> Self {
        Self { chunk, first, last }
    }

    pub fn open(&self) -> OpenReader {
        OpenReader::of(&self.chunk)
    }

    pub fn chunk(&self) -> &Chunk {
        &self.chunk
    }
}

fn put(out: &mut Vec<u8>, item: &impl Serialize) {
    append(out, item).expect("numbers and text encode");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(item)
}

fn hull<T: Ord + Copy + Default>(mut numbers: impl Iterator<Item = T>) -> (T, T) {
    let first = numbers.next().unwrap_or_default();
    numbers.fold((first, first), |(least, greatest), number| (least.min(number), greatest.max(number)))
}

fn to_columns(datum: &Datum, texts: &mut Vec<u8>) -> [u64; COLUMNS] {
    let mut offset_of = |text: &str| {
        let offset = texts.len() as u64;
        put(texts, &text);
        offset
    };
    let (sort, bits) = match &datum.value {
        Some(Value::Int(int)) => (0, *int as u64),
        Some(Value::Float(float)) => (1, float.to_bits()),
        Some(Value::Bool(flag)) => (2, u64::from(*flag)),
        Some(Value::Json(text)) => (3, offset_of(text)),
        Some(Value::Error(text)) => (4, offset_of(text)),
        Some(Value::Keys(_)) => unreachable!("no update has several keys"),
        None => (5, 0),
    };
    let sort = sort << 2 | datum.known_by as u64;
    [datum.time_ms, bits, sort, datum.span_ms, datum.tag, datum.count ^ 1, datum.number.into()]
}

fn from_columns(key: u64, columns: [u64; COLUMNS], texts: &[u8]) -> Datum {
    let [time_ms, bits, sort, span_ms, tag, count, number] = columns;
    let text = || take::<&str>(&mut texts.get(bits as usize..)?).map(Into::into);
    let value = match sort >> 2 {
        0 => Some(Value::Int(bits as i64)),
        1 => Some(Value::Float(f64::from_bits(bits))),
        2 => Some(Value::Bool(bits != 0)),
        3 => text().map(Value::Json),
        4 => text().map(Value::Error),
        THOUSANDTHS => Some(Value::Float(f64::from_bits(thousandths::to_bits(bits as i64) as u64))),
        _ => None,
    };
    let known_by = match sort & 3 {
        0 => KnownBy::Span,
        1 => KnownBy::Content,
        _ => KnownBy::Arrival,
    };
    Datum { key, time_ms, span_ms, tag, count: count ^ 1, number: number as u32, known_by, value }
}

/// A stretch with the columns of its first datum.
struct StretchRows<'a> {
    first: [u64; COLUMNS],
    of: &'a Stretch,
    /// In place of its bits.
    thousandths: Option<Box<[i64]>>,
}

impl<'a> StretchRows<'a> {
    fn new(of: &'a Stretch, layout: PageLayout, texts: &mut Vec<u8>) -> Self {
        let mut rows = Self { first: to_columns(&of.first, texts), of, thousandths: None };
        if layout == PageLayout::ByDays && matches!(of.first.value, Some(Value::Float(_))) {
            let first = [rows.first[BITS] as i64];
            rows.thousandths = of.bits().unwrap_or(&first).iter().map(|&bits| thousandths::of_bits(bits)).collect();
        }
        if let Some(ints) = &rows.thousandths {
            (rows.first[BITS], rows.first[SORT]) = (ints[0] as u64, THOUSANDTHS << 2 | rows.first[SORT] & 3);
        }
        rows
    }

    /// Those of a column that is not a line.
    fn ints(&self, column: usize) -> Option<&[i64]> {
        self.thousandths.as_deref().or(self.of.bits()).filter(|_| column == BITS)
    }

    fn step(&self, column: usize) -> u64 {
        if column == TIME { self.of.step_ms() } else { 0 }
    }

    /// The least and the greatest, taken as signed.
    fn hull(&self, column: usize) -> [i64; 2] {
        let ends = || [0, self.of.len() as u64 - 1].map(|row| (self.first[column] + row * self.step(column)) as i64);
        self.ints(column).map_or_else(ends, |ints| hull(ints.iter().copied()).into())
    }

    /// What [`fit`] gives for a column that is a line, from a row on.
    fn line(&self, column: usize, (least, stride): (u64, u64), row: u64) -> [u64; 3] {
        let slope = self.step(column) / stride;
        [zigzag((self.first[column].wrapping_sub(least) / stride + row * slope) as i64), slope, 0]
    }

    /// Appends a column as counts of a stride from its least.
    fn scaled(&self, column: usize, (least, stride): (u64, u64), out: &mut Vec<u64>) {
        match self.ints(column) {
            Some(ints) if stride == 1 => out.extend(ints.iter().map(|&int| (int as u64).wrapping_sub(least))),
            Some(ints) => out.extend(ints.iter().map(|&int| (int as u64).wrapping_sub(least) / stride)),
            None => {
                let (first, step) = (self.first[column].wrapping_sub(least) / stride, self.step(column) / stride);
                out.extend((0..self.of.len() as u64).map(|row| first + row * step));
            }
        }
    }
}

/// A column's least, taken as signed, and the stride in which all lie from that. A constant has stride 0.
fn scale(rows: &[StretchRows], column: usize) -> (u64, u64) {
    // With a stride of 1 any start will do, and the first few ints mostly show that.
    if let Some([first, later @ ..]) = rows[0].ints(column)
        && later.iter().take(8).fold(0, |stride, int| gcd(int.abs_diff(*first), stride)) == 1
    {
        return (0, 1);
    }
    let (least, greatest) = hull(rows.iter().flat_map(|rows| rows.hull(column)));
    let (least, mut stride) = (least as u64, greatest.abs_diff(least));
    for rows in rows {
        if stride <= 1 {
            break;
        }
        let others = rows.ints(column).into_iter().flatten().map(|&int| int as u64);
        let distances = others.chain([rows.first[column]]).map(|bits| bits.wrapping_sub(least));
        stride = distances.chain([rows.step(column)]).fold(stride, |stride, distance| gcd(distance, stride));
    }
    (least, stride)
}

/// Writes a segment's distances from a line, and gives that line's base and slope, and their width.
fn fit(counts: &mut [u64], out: &mut BitWriter) -> [u64; 3] {
    // Takes a slope out of the counts, and gives the width and the least of what is left.
    let tilt = |counts: &mut [u64], slope: u64| {
        let mut on_line = 0_u64;
        for count in &mut *counts {
            (*count, on_line) = (count.wrapping_sub(on_line), on_line.wrapping_add(slope));
        }
        let (least, greatest) = signed_hull(counts);
        (width_of(greatest.abs_diff(least)), least)
    };
    let rise = (counts[counts.len() - 1].wrapping_sub(counts[0]) as i64).max(0) as u64;
    let mut slope = rise / (counts.len() as u64 - 1).max(1);
    let (mut width, mut base) = tilt(counts, slope);
    // A level line is at least as wide as the rise.
    if slope > 0 && width >= width_of(rise) {
        match tilt(counts, slope.wrapping_neg()) {
            level if level.0 <= width => ((width, base), slope) = (level, 0),
            _ => _ = tilt(counts, slope),
        }
    }
    if width > 0 {
        out.put_slice(counts, width, |distance| distance.wrapping_sub(base as u64));
    }
    [zigzag(base), slope, width.into()]
}

/// The baseline instructions compare ints of 32 bits three times as quickly, and most counts lie that close together.
fn signed_hull(counts: &[u64]) -> (i64, i64) {
    let (first, mut wide, mut least, mut greatest) = (counts[0] as i64, 0, 0, 0);
    for &count in counts {
        let distance = (count as i64).wrapping_sub(first);
        wide |= distance.wrapping_add(1 << 31);
        (least, greatest) = ((distance as i32).min(least), (distance as i32).max(greatest));
    }
    let narrow = first.checked_add(least.into()).zip(first.checked_add(greatest.into())).filter(|_| wide >> 32 == 0);
    narrow.unwrap_or_else(|| hull(counts.iter().map(|&count| count as i64)))
}

/// A base may lie just below 0, and must not widen its whole field then.
fn zigzag(base: i64) -> u64 {
    (base << 1 ^ base >> 63) as u64
}

/// Any bytes that it opens can be read without a panic.
pub(super) struct PageReader {
    len: u64,
    segments: u64,
    /// The least and the stride.
    scales: [(u64, u64); COLUMNS],
    fields: [Field; FIELDS],
    chunk: Chunk,
    directory: Bytes,
    /// Where the distances lie in the page. The texts follow them.
    distances: Range<usize>,
    /// It has the segment's distances, and all texts.
    part: PagePart,
    part_count: u8,
    /// The one that was read last.
    segment: Segment,
    /// The first of the key that was sought last.
    found: u64,
}

#[derive(Clone, Copy, Default)]
struct Field {
    least: u64,
    position: u32,
    width: u8,
}

#[derive(Default)]
struct Segment {
    number: u64,
    key: u64,
    rows: Range<u64>,
    lines: [FittedLine; COLUMNS],
}

#[derive(Clone, Copy, Default)]
struct FittedLine {
    base: u64,
    slope: u64,
    /// In the reader's part.
    position: u64,
    width: u8,
}

impl PageReader {
    pub fn new(chunk: &Chunk) -> Option<Self> {
        let mut part = chunk.part(0..LEAD_BYTES_MAX.min(chunk.len()));
        let mut bytes = &part.bytes[..];
        let Preamble { len, segments, used, directory_bytes, distance_bytes } = take(&mut bytes)?;
        let (mut scales, mut fields, mut position) = ([(0, 0); COLUMNS], [Field::default(); FIELDS], 0_u32);
        for column in (0..COLUMNS).filter(|column| used >> column & 1 == 1) {
            scales[column] = take(&mut bytes)?;
        }
        for field in (0..FIELDS).filter(|field| used >> (COLUMNS + field) & 1 == 1) {
            let (least, width) = take(&mut bytes)?;
            fields[field] = Field { least, position, width };
            position = position.checked_add(segments.checked_mul(width.into())?)?;
        }
        let directory = part.bytes.len() - bytes.len();
        let distances = directory + directory_bytes as usize;
        let texts = Some(distances + distance_bytes as usize).filter(|&texts| texts <= chunk.len())?;
        let needed = 0..if texts < chunk.len() { chunk.len() } else { distances };
        if !part.has(&needed) {
            part = chunk.part(needed);
        }
        let (directory, distances) = (part.bytes.slice(directory..distances), distances..texts);
        let (len, segments, segment, chunk) = (len.into(), segments.into(), Segment::default(), chunk.clone());
        Some(Self {
            len,
            segments,
            scales,
            fields,
            chunk,
            directory,
            distances,
            part,
            part_count: 0,
            segment,
            found: 0,
        })
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    #[inline]
    fn field(&self, field: usize, segment: u64) -> u64 {
        let Field { least, position, width } = self.fields[field];
        least.wrapping_add(bits_at(&self.directory, u64::from(position) + segment * u64::from(width), width))
    }

    #[inline]
    fn first_row(&self, segment: u64) -> u64 {
        let stored = (segment < self.segments).then(|| self.field(EXTRA_DATA, segment).saturating_add(segment));
        stored.map_or(self.len, |row| row.min(self.len))
    }

    /// Makes it the segment that has this row.
    fn enter(&mut self, row: u64) {
        let number = if row == self.segment.rows.end && row > 0 {
            self.segment.number + 1
        } else if (self.first_row(self.found)..self.first_row(self.found + 1)).contains(&row) {
            self.found
        } else {
            partition_point(1..self.segments, |segment| self.first_row(segment) <= row) - 1
        };
        let rows = self.first_row(number)..self.first_row(number + 1);
        let start = self.field(POSITION, number);
        let mut position = start;
        for column in (0..COLUMNS).filter(|&column| self.scales[column].1 > 0) {
            let [base, slope, width] = [0, 1, 2].map(|part| self.field(LINES + 3 * column + part, number));
            let (base, width) = (base >> 1 ^ (base & 1).wrapping_neg(), width as u8);
            self.segment.lines[column] = FittedLine { base, slope, position, width };
            position = position.wrapping_add(rows.end.saturating_sub(rows.start) * u64::from(width));
        }
        self.load(start..position);
        let shift = (8 * self.distances.start as u64).wrapping_sub(8 * self.part.start as u64);
        self.segment.lines.iter_mut().for_each(|line| line.position = line.position.wrapping_add(shift));
        (self.segment.number, self.segment.key, self.segment.rows) = (number, self.field(KEY, number), rows);
    }

    /// Makes the part one that has these bits of the distances.
    #[inline]
    fn load(&mut self, bits: Range<u64>) {
        let place = |byte: u64| self.distances.start + byte.min(self.distances.len() as u64) as usize;
        let wanted = place(bits.start / 8)..place(bits.end.div_ceil(8));
        if bits.start < bits.end && !self.part.has(&wanted) {
            self.part_count += 1;
            self.part = self.chunk.part(if self.part_count > PARTS_MAX { 0..self.chunk.len() } else { wanted });
        }
    }

    #[inline(always)]
    fn column(&self, column: usize, row: u64) -> u64 {
        let (least, stride) = self.scales[column];
        if stride == 0 {
            return least;
        }
        let (line, step) = (&self.segment.lines[column], row.wrapping_sub(self.segment.rows.start));
        let position = line.position.wrapping_add(step.wrapping_mul(line.width.into()));
        let on_line = line.base.wrapping_add(line.slope.wrapping_mul(step));
        least.wrapping_add(on_line.wrapping_add(bits_at(&self.part.bytes, position, line.width)).wrapping_mul(stride))
    }

    /// The values of some rows of the segment that was read last.
    fn ints(&self, rows: Range<u64>) -> Vec<i64> {
        let ((least, stride), first) = (self.scales[BITS], rows.start.wrapping_sub(self.segment.rows.start));
        let FittedLine { base, slope, position, width } = self.segment.lines[BITS];
        let position = position.wrapping_add(first.wrapping_mul(width.into()));
        let mut on_line = least.wrapping_add(base.wrapping_add(slope.wrapping_mul(first)).wrapping_mul(stride));
        let rise = slope.wrapping_mul(stride);
        let int = move |distance: u64| {
            let int = on_line.wrapping_add(distance.wrapping_mul(stride));
            on_line = on_line.wrapping_add(rise);
            int as i64
        };
        unpack(&self.part.bytes, position, width, rows.end - rows.start, int)
    }

    #[inline]
    fn time_ms(&mut self, row: u64) -> u64 {
        if !self.segment.rows.contains(&row) {
            self.enter(row);
        }
        self.column(TIME, row)
    }

    #[inline]
    pub fn get(&mut self, row: u64) -> Datum {
        let mut columns = [self.time_ms(row); COLUMNS];
        (TIME + 1..COLUMNS).for_each(|column| columns[column] = self.column(column, row));
        from_columns(self.segment.key, columns, self.part.bytes.get(self.distances.end..).unwrap_or_default())
    }

    /// Appends these rows. Where a segment is regular, that takes a few operations for each.
    pub fn read(&mut self, mut rows: Range<u64>, out: &mut Vec<Stretch>) {
        while rows.start < rows.end {
            let (row, first) = (rows.start, self.get(rows.start));
            let (lines, mut end) = (&self.segment.lines, rows.end.min(self.segment.rows.end));
            let step_ms = lines[TIME].slope.wrapping_mul(self.scales[TIME].1);
            let is_regular = lines[TIME].width == 0 && step_ms > 0 && first.known_by == KnownBy::Span;
            let varies = |&column: &usize| is_regular && (lines[column].width > 0 || lines[column].slope > 0);
            for column in (BITS + 1..COLUMNS).filter(varies) {
                end = (row + 1..end).find(|&next| self.column(column, next) != self.column(column, row)).unwrap_or(end);
            }
            if is_regular && end > row && first.bits().is_some() {
                let mut bits = self.ints(row..end);
                if self.column(SORT, row) >> 2 == THOUSANDTHS {
                    bits.iter_mut().for_each(|int| *int = thousandths::to_bits(*int));
                }
                out.push(Stretch::new(first, step_ms, bits));
                rows.start = end;
            } else {
                stretch::push(out, first.into());
                rows.start += 1;
            }
        }
    }

    /// How many data lie before this place, or with `is_included` up to it.
    pub fn count_before(&mut self, place: Place, is_included: bool) -> u64 {
        let rows = self.rows_of(place.key);
        self.search(rows, place, is_included)
    }

    pub fn rows_of(&mut self, key: u64) -> Range<u64> {
        // Keys mostly come rising, and close together.
        let (is_before, near) = (|segment| self.field(KEY, segment) < key, self.found + NEAR_SEGMENTS);
        let is_near = self.found > 0 && near < self.segments && is_before(self.found - 1) && !is_before(near);
        let first = partition_point(if is_near { self.found..near } else { 0..self.segments }, is_before);
        self.found = first;
        // Most keys have one segment.
        let is_alone = first + 1 < self.segments && self.field(KEY, first + 1) > key;
        let last = if is_alone { first + 1 } else { self.segments };
        self.first_row(first)..self.first_row(partition_point(first..last, |it| self.field(KEY, it) <= key))
    }

    /// As [`count_before`](Self::count_before), given the rows of the place's key.
    pub fn search(&mut self, mut rows: Range<u64>, place: Place, is_included: bool) -> u64 {
        // Regular times leave one row in question.
        if (3..=SEGMENT_DATA_MAX as u64).contains(&rows.end.saturating_sub(rows.start)) {
            let (elapsed_ms, line) =
                (place.time_ms.saturating_sub(self.time_ms(rows.start)), &self.segment.lines[TIME]);
            let step_ms = line.slope.wrapping_mul(self.scales[TIME].1);
            if line.width == 0 && step_ms > 0 && rows.end <= self.segment.rows.end {
                let row = rows.start.saturating_add(elapsed_ms.div_ceil(step_ms)).min(rows.end);
                rows = row..rows.end.min(row + 1);
            }
        }
        partition_point(rows, |row| {
            let order = self.time_ms(row).cmp(&place.time_ms).then_with(|| self.get(row).place().cmp(&place));
            order.is_lt() || (is_included && order.is_eq())
        })
    }
}

#[inline]
fn partition_point(Range { mut start, mut end }: Range<u64>, mut is_before: impl FnMut(u64) -> bool) -> u64 {
    while start < end {
        let middle = start.midpoint(end);
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}
