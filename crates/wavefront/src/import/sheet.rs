//! A file's rows, and the updates that each stands for. A *row* is a place among them, in the file's order.

use super::draft::{Entry, RowKind, signal};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::Write;
use wavefront_client::SignalInfo;
use wavefront_graph::Update;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub struct Sheet<'a> {
    pub(super) entries: Vec<Entry>,
    meanings: Vec<Meaning>,
    /// By the row that stands for a reading, those of its revision that stood before it with other values.
    replaced: HashMap<usize, Vec<usize>>,
    /// Rising.
    pub(super) signals: &'a [SignalInfo],
    pub(super) selection: Selection,
    pub left_out: LeftOut,
}

/// Which of a file's meters are read.
pub struct Selection {
    pub only: BTreeSet<String>,
    pub ignored_meters: BTreeSet<String>,
}

/// What the file holds besides the rows that are sent.
#[derive(Clone, Copy, Default)]
pub struct LeftOut {
    pub gaps: usize,
    pub unwanted: usize,
    /// Rows of a reading for which another row stands.
    pub superseded: usize,
    /// The last line, as it is still being written.
    pub is_cut: bool,
}

struct Meaning {
    kind: RowKind,
    /// Among the file's equal events, or the rows of its reading, or the undated rows. The first is 1.
    number: u64,
    undated_before: usize,
    /// Of all that the row means, however it is spelled, with its number. Rows that the file gains leave it as it is.
    hash: u64,
    /// The row that is sent for it: the one that stands for its reading, or else itself. None if it never changed its reading.
    sent_as: Option<usize>,
}

impl<'a> Sheet<'a> {
    pub(super) fn new(entries: Vec<Entry>, signals: &'a [SignalInfo], selection: Selection, left_out: LeftOut) -> Self {
        let meanings = meanings(&entries, signals);
        let mut sheet = Self { entries, meanings, replaced: HashMap::new(), signals, selection, left_out };
        sheet.sift_readings();
        sheet
    }

    /// Of a reading's rows, that of the highest revision stands, then the best quality, then the last.
    fn sift_readings(&mut self) {
        let Self { entries, meanings, replaced, left_out, .. } = self;
        let reading = |entry: &Entry| (entry.meter(), entry.at_ms(), entry.until_ms());
        let repeats = entries.iter().zip(&*meanings).filter(|(_, it)| it.kind == RowKind::Reading && it.number > 1);
        let mut readings: HashMap<_, _> = repeats.map(|(entry, _)| (reading(entry), Vec::new())).collect();
        for (row, entry) in entries.iter().enumerate() {
            readings.get_mut(&reading(entry)).into_iter().for_each(|rows| rows.push(row));
        }
        for rows in readings.into_values() {
            let (mut rank, mut standing, mut earlier) = (entries[rows[0]].rank(), rows[0], Vec::new());
            for &row in &rows {
                meanings[row].sent_as = None;
                if entries[row].rank() >= rank && !entries[row].says_the_same(&entries[standing]) {
                    earlier.push(std::mem::replace(&mut standing, row));
                }
                rank = rank.max(entries[row].rank());
            }
            earlier.iter().chain([&standing]).for_each(|&row| meanings[row].sent_as = Some(standing));
            let spelling = |row: usize| entries[row].value.as_ref().map(ToString::to_string);
            let mut values = HashSet::from([spelling(standing)]);
            earlier.retain(|&row| entries[row].revision == entries[standing].revision && values.insert(spelling(row)));
            replaced.insert(standing, earlier);
            left_out.superseded += rows.len() - 1;
        }
    }

    /// How many rows a first import sends.
    pub fn update_count(&self) -> usize {
        self.entries.len() - self.left_out.superseded
    }

    /// Those rows' updates, in the order in which they are sent.
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        let mut rows = Vec::from_iter(self.standing());
        rows.sort_by_key(|&row| self.turn(row));
        rows.into_iter().map(|row| self.update(row))
    }

    pub fn source_of(&self, update: &Update) -> &'a str {
        &signal(self.signals, update.source).name
    }

    /// The rows for which no other stands.
    pub(super) fn standing(&self) -> impl Iterator<Item = usize> {
        (0..self.entries.len()).filter(|&row| self.sent_as(row) == Some(row))
    }

    pub(super) fn rows(&self, kind: RowKind) -> impl Iterator<Item = usize> {
        (0..self.entries.len()).filter(move |&row| self.kind(row) == kind)
    }

    /// Whether it has events or undated rows, which nothing can revise once they have counted.
    pub(super) fn has_final_rows(&self) -> bool {
        self.meanings.iter().any(|meaning| meaning.kind != RowKind::Reading)
    }

    pub(super) fn kind(&self, row: usize) -> RowKind {
        self.meanings[row].kind
    }

    pub(super) fn hash(&self, row: usize) -> u64 {
        self.meanings[row].hash
    }

    /// Of its meter, time and value, wherever it stands.
    pub(super) fn content_hash(&self, row: usize) -> u64 {
        let update @ Update { key, at_ms, .. } = &self.update(row);
        xxh3_64(format!("{}\0{key}\0{}\0{at_ms:?}", self.source_of(update), update.written_value()).as_bytes())
    }

    pub(super) fn sent_as(&self, row: usize) -> Option<usize> {
        self.meanings[row].sent_as
    }

    /// Its source's name and its key.
    pub(super) fn meter(&self, row: usize) -> (&'a str, u64) {
        let (source, key) = self.entries[row].meter();
        (&signal(self.signals, source).name, key)
    }

    /// Rows are sent in this order: by time, but a row without one keeps its place, since its order is all that it has.
    pub(super) fn turn(&self, row: usize) -> (usize, u64, usize) {
        (self.meanings[row].undated_before, self.entries[row].at_ms().unwrap_or(u64::MAX), row)
    }

    pub(super) fn update(&self, row: usize) -> Update {
        let entry = &self.entries[row];
        let ((source, key), at_ms, until_ms) = (entry.meter(), entry.at_ms(), entry.until_ms());
        Update { at_ms, until_ms, revision: entry.revision, ..Update::new(source, key, entry.value.clone()) }
    }

    /// What a batch holds for a row that stands: an event with its number, or a reading with the values that it has replaced.
    pub(super) fn sent_updates(&self, row: usize) -> impl Iterator<Item = Update> {
        let mut update = self.update(row);
        if self.kind(row) == RowKind::Event {
            update.revision = self.meanings[row].number;
        }
        let replaced = self.replaced.get(&row).into_iter().flatten();
        [update].into_iter().chain(replaced.map(|&row| Update { is_replaced: true, ..self.update(row) }))
    }

    /// The lines of these rows, for a message.
    pub(super) fn lines(&self, rows: &[usize]) -> String {
        let lines = || rows.iter().map(|&row| self.entries[row].line);
        format!("lines {} to {}", lines().min().unwrap_or(0), lines().max().unwrap_or(0))
    }
}

/// The hashes are stored in notes, so they must never change.
fn meanings(entries: &[Entry], signals: &[SignalInfo]) -> Vec<Meaning> {
    let of_numbers = |numbers: [u64; 3], seed| xxh3_64_with_seed(numbers.map(u64::to_le_bytes).as_flattened(), seed);
    let (mut counts, mut undated, mut text) = (HashMap::new(), 0, Vec::new());
    let meaning = |(row, entry): (usize, &Entry)| {
        text.clear();
        text.extend(signal(signals, entry.source).name.bytes());
        entry.value.iter().for_each(|value| _ = write!(text, "\0{value}"));
        let (kind, value, until_ms) = (entry.kind(signals), xxh3_64(&text), entry.until_ms().unwrap_or(0));
        let (meter, at_ms, undated_before) = (entry.meter(), entry.at_ms().unwrap_or(0), undated as usize);
        let count = match kind {
            RowKind::Reading => counts.entry((meter, at_ms, until_ms)).or_insert(0),
            RowKind::Event => counts.entry((meter, at_ms, value)).or_insert(0),
            RowKind::Undated => &mut undated,
        };
        *count += 1;
        let hash =
            of_numbers([entry.revision, entry.quality as u64, *count], of_numbers([meter.1, at_ms, until_ms], value));
        Meaning { kind, number: *count, undated_before, hash, sent_as: Some(row) }
    };
    entries.iter().enumerate().map(meaning).collect()
}
