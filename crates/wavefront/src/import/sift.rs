//! Finds which of a reading's rows stands, and numbers equal events.

use super::draft::by_the_clocks;
use super::entry::{Entry, RowKind};
use super::problems::Problems;
use super::row::{Row, Standing};
use super::sheet::Summary;
use super::sort::{Sorted, Sorter};
use super::values::Quality;
use anyhow::Result;
use std::collections::HashSet;
use wavefront_client::SignalInfo;
use wavefront_graph::SignalId;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

pub fn sift(entries: Sorted<Entry>, signals: &[SignalInfo], problems: &mut Problems) -> Result<(Sorted<Row>, Summary)> {
    let mut names = vec![0; signals.last().map_or(0, |last| last.id.index() + 1)];
    signals.iter().for_each(|signal| names[signal.id.index()] = xxh3_64(signal.name.as_bytes()));
    let (mut sifted, mut group, mut doubles) = (Sifted::default(), Vec::<Row>::new(), Doubles::default());
    entries.scan(|entry| {
        doubles.push(entry, problems);
        let number = match group.last() {
            _ if entry.kind == RowKind::Undated => entry.place.undated_before + 1,
            Some(last) if identity(last) == identity(entry) => last.number + 1,
            _ => 1,
        };
        if number == 1 || entry.kind != RowKind::Reading {
            sifted.take(&mut group);
        }
        let first = group.first().map_or(entry.place, |first| first.place);
        let hash = hash(entry, names[entry.source as usize], number);
        group.push(Row { entry: *entry, first, number, hash, followers: 0, standing: Standing::Stands });
    })?;
    drop(entries);
    doubles.end_time(problems);
    sifted.take(&mut group);
    Ok((sifted.rows.finish()?, sifted.summary))
}

#[inline]
fn identity(entry: &Entry) -> ((SignalId, u64), u64, u64) {
    (entry.meter(), entry.time_ms, if entry.kind == RowKind::Reading { entry.end_ms } else { entry.bits })
}

/// These are stored in notes, so a row whose hash changes is sent again.
#[inline]
fn hash(
    &Entry { key, time_ms, end_ms, revision, bits, form, quality, flags, .. }: &Entry,
    name: u64,
    number: u64,
) -> u64 {
    let quality = if flags & Entry::SUBSTITUTE == 0 { quality } else { Quality::Substitute };
    let mut words = [name, key, time_ms, end_ms, revision, bits, number, form as u64 | (quality as u64) << 8];
    words.iter_mut().for_each(|word| *word = word.to_le());
    xxh3_64(words.as_bytes())
}

#[derive(Default)]
struct Sifted {
    rows: Sorter<Row>,
    summary: Summary,
}

impl Sifted {
    #[inline]
    fn take(&mut self, group: &mut Vec<Row>) {
        if group.len() > 1 {
            choose(group);
        }
        for row in &*group {
            self.summary.add(row);
            self.rows.push(*row);
        }
        group.clear();
    }
}

/// Of a reading's rows, the last of the highest [rank](Entry::rank) stands.
fn choose(rows: &mut [Row]) {
    let (mut rank, mut standing) = (rows[0].rank(), 0);
    for place in 0..rows.len() {
        (rows[place].standing, rows[place].followers) = (Standing::Idle, (rows.len() - 1 - place) as u32);
        if rows[place].rank() >= rank && !rows[place].says_the_same(&rows[standing]) {
            rows[std::mem::replace(&mut standing, place)].standing = Standing::Stood;
        }
        rank = rank.max(rows[place].rank());
    }
    rows[standing].standing = Standing::Stands;
    let stands = rows[standing].entry;
    let mut values = HashSet::from([(stands.form, stands.bits)]);
    for row in rows.iter_mut().filter(|row| row.standing == Standing::Stood && row.has_revision_of(&stands)) {
        if values.insert((row.form, row.bits)) {
            row.standing = Standing::Replaced;
        }
    }
    if rows.iter().all(|row| row.has(Entry::ESTIMATED) || !row.has_value()) && !stands.has(Entry::ESTIMATED) {
        let last = (0..rows.len()).max_by_key(|&place| rows[place].revision).expect("a group has rows");
        if rows[last].has(Entry::ESTIMATED) {
            rows[last].standing = Standing::Follows;
        }
    }
}

/// The interval that ends as the clocks go forward has two names, and a meter may use either, but not both.
#[derive(Default)]
struct Doubles {
    time: (u32, u64, u64),
    has_left_time: bool,
    /// How many rows have the other name, and a line of theirs.
    others: (u64, u64),
}

impl Doubles {
    #[inline]
    fn push(&mut self, entry: &Entry, problems: &mut Problems) {
        let time = (entry.source, entry.key, entry.time_ms);
        if time != self.time {
            self.end_time(problems);
            *self = Self { time, ..Self::default() };
        }
        match entry.has(Entry::CLOCK_LEFT) {
            _ if !entry.has_value() => {}
            true => self.has_left_time = true,
            false => self.others = (self.others.0 + 1, entry.line),
        }
    }

    fn end_time(&self, problems: &mut Problems) {
        if let (true, (count @ 1.., line)) = (self.has_left_time, self.others) {
            problems.add_rows(count, line, by_the_clocks("an hour ends both at this time and at the one before"));
        }
    }
}
