//! Checks a file's readings against each other.

use super::folds;
use super::rows::Rows;
use super::times::{COUNTED_HOURS, Clock, Stamp};
use super::values::Quality;
use anyhow::{Error, Result, anyhow, ensure};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use wavefront_client::SignalInfo;
use wavefront_graph::{Merge, SignalId, Update, Value};

const PROBLEMS_SHOWN_MAX: usize = 5;

/// A meter and a time.
pub type Identity = ((SignalId, u64), Option<u64>);

/// A reading as the file has it.
pub struct Entry {
    pub line: u32,
    pub source: SignalId,
    pub key: Option<u64>,
    pub stamp: Option<Stamp>,
    pub revision: u64,
    /// `None` for a gap.
    pub value: Option<Value>,
    pub quality: Quality,
}

impl Entry {
    pub fn meter(&self) -> (SignalId, u64) {
        (self.source, self.key.unwrap_or(0))
    }

    pub fn at_ms(&self) -> Option<u64> {
        self.stamp.map(|stamp| stamp.earlier)
    }

    pub fn says_the_same(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || (&self.value, self.revision) == (&other.value, other.revision)
    }
}

/// What has been read of a file, in its order.
#[derive(Default)]
pub struct Draft {
    entries: Vec<Entry>,
    /// How many values `--only` has left out.
    pub unwanted: usize,
    pub ignored_meters: BTreeSet<String>,
    /// The first few that differ, each with its first line.
    problems: Vec<(u32, String)>,
    rows_refused: usize,
}

/// A row that corrects a reading back to a value of an earlier row.
pub(super) struct Return {
    /// The reading's values in the file, up to this row's.
    pub values: Vec<Update>,
    /// How many of those, at their start, were only estimated.
    pub estimates: usize,
    /// No later row corrects it.
    pub is_last: bool,
}

/// The updates of a file, in the order in which they are sent.
pub struct Sheet<'a> {
    pub updates: Vec<Update>,
    /// The line of each update.
    pub lines: Vec<u32>,
    /// What updates were before an appended row revised them. They have its value now, so that the old one never shows again.
    pub(super) revised: HashMap<usize, Update>,
    /// The rows that another of the same revision has corrected, in the order of those.
    pub(super) replaced: Vec<Update>,
    pub(super) returns: Vec<Return>,
    pub gaps: usize,
    pub unwanted: usize,
    pub ignored_meters: BTreeSet<String>,
    /// How many readings were left out, as another of the file has the same identity and stands.
    pub superseded: usize,
    /// The last line was left out, as it is still being written.
    pub is_cut: bool,
    /// Rising.
    pub(super) signals: &'a [SignalInfo],
}

impl Draft {
    pub fn push(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    pub fn refuse(&mut self, line: u32, problem: Error) {
        self.rows_refused += 1;
        if self.problems.len() < PROBLEMS_SHOWN_MAX {
            let problem = problem.to_string();
            let is_new = self.problems.iter().all(|(_, other)| *other != problem);
            self.problems.extend(is_new.then_some((line, problem)));
        }
    }

    pub fn finish(mut self, signals: &[SignalInfo]) -> Result<Rows<'_>> {
        if self.rows_refused == 0 {
            self.refuse_blanks(signals);
            self.refuse_skipped_times();
            self.settle_folds();
        }
        let shown: String = self.problems.iter().map(|(line, problem)| format!("\n  line {line}: {problem}")).collect();
        let rows = if self.rows_refused == 1 { "row" } else { "rows" };
        ensure!(self.rows_refused == 0, "{} {rows} cannot be read{shown}", self.rows_refused);
        ensure!(!self.entries.is_empty() || self.unwanted == 0, "--only matches no meter of the file");

        let Self { mut entries, unwanted, ignored_meters, .. } = self;
        let all = entries.len();
        entries.retain(|entry| entry.value.is_some());
        let (updates, lines, revised, gaps) = (Vec::new(), Vec::new(), HashMap::new(), all - entries.len());
        let sheet = Sheet {
            updates,
            lines,
            revised,
            replaced: Vec::new(),
            returns: Vec::new(),
            gaps,
            unwanted,
            ignored_meters,
            superseded: 0,
            is_cut: false,
            signals,
        };
        Ok(Rows { entries, sheet })
    }

    /// A cell that is empty where others are filled was most likely meant to repeat the one above it.
    fn refuse_blanks(&mut self, signals: &[SignalInfo]) {
        let having = |has: fn(&Entry) -> bool| -> HashSet<_> {
            self.entries.iter().filter(|entry| has(entry)).map(|entry| entry.source).collect()
        };
        let (keyed, dated) = (having(|entry| entry.key.is_some()), having(|entry| entry.stamp.is_some()));
        let blank = |entry: &Entry| {
            let sums_by_key = || !keyed.is_empty() && signal(signals, entry.source).merge == Some(Merge::SumByKey);
            let problem = if entry.key.is_none() && (keyed.contains(&entry.source) || sums_by_key()) {
                "the key is empty, though other rows have one: fill it in"
            } else if entry.stamp.is_none() && dated.contains(&entry.source) {
                "the time is empty, though other rows of this source have one: fill it in"
            } else if entry.stamp.is_none() && entry.revision > 0 {
                "a revision needs the time of the reading that it revises"
            } else {
                return None;
            };
            Some((entry.line, problem))
        };
        for (line, problem) in self.entries.iter().filter_map(blank).collect::<Vec<_>>() {
            self.refuse(line, anyhow!(problem));
        }
    }

    /// A row or a column may stand for a time that the clocks skipped, but it cannot have a value.
    fn refuse_skipped_times(&mut self) {
        let having = |clock| {
            let has = move |entry: &&Entry| entry.value.is_some() && entry.stamp.is_some_and(|it| it.clock == clock);
            self.entries.iter().filter(has)
        };
        // The interval that ends as the clocks go forward has two names, and a meter may use either.
        let left: HashSet<_> = having(Clock::Left).map(|entry| (entry.meter(), entry.at_ms())).collect();
        let doubled = having(Clock::Showed).filter(|entry| left.contains(&(entry.meter(), entry.at_ms())));
        let doubled = doubled.map(|entry| (entry.line, "an hour ends both at this time and at the one before"));
        let skipped = having(Clock::Skipped).map(|entry| (entry.line, "a value has a time that never was"));
        for (line, problem) in doubled.chain(skipped).collect::<Vec<_>>() {
            self.refuse(line, anyhow!("{problem}, by that day's clocks: check the time zone, or {COUNTED_HOURS}"));
        }
    }

    fn settle_folds(&mut self) {
        let in_doubt = self.entries.iter().filter(|entry| entry.stamp.is_some_and(Stamp::is_in_doubt));
        let mut meters: BTreeMap<_, (Vec<usize>, Vec<Stamp>)> =
            in_doubt.map(|entry| (entry.meter(), Default::default())).collect();
        for (place, entry) in self.entries.iter().enumerate() {
            if let Some((meter, stamp)) = meters.get_mut(&entry.meter()).zip(entry.stamp) {
                meter.extend([(place, stamp)]);
            }
        }
        for (places, mut stamps) in meters.into_values() {
            for night in folds::settle(&mut stamps) {
                let entries = places[night].iter().map(|&place| &self.entries[place]);
                let Some(line) = entries.filter(|entry| entry.value.is_some()).map(|entry| entry.line).next() else {
                    continue;
                };
                let problem = "this time came twice, as the clocks went back, and the order of the meter's rows does \
                               not tell which is meant: add its offset, such as +01:00";
                self.refuse(line, anyhow!("{problem}, or {COUNTED_HOURS}"));
            }
            places.into_iter().zip(stamps).for_each(|(place, stamp)| self.entries[place].stamp = Some(stamp));
        }
    }
}

pub(super) fn has_identity(source: &SignalInfo, at_ms: Option<u64>) -> bool {
    at_ms.is_some() && matches!(source.merge, Some(Merge::Last | Merge::SumByKey))
}

pub(super) fn signal(signals: &[SignalInfo], id: SignalId) -> &SignalInfo {
    &signals[signals.partition_point(|signal| signal.id < id)]
}

impl Sheet<'_> {
    pub fn source_of(&self, update: &Update) -> &str {
        &signal(self.signals, update.source).name
    }

    /// The lines of these updates, for a message.
    pub fn span(&self, rows: Range<usize>) -> String {
        let lines = || self.lines[rows.clone()].iter();
        format!("lines {} to {}", lines().min().unwrap_or(&0), lines().max().unwrap_or(&0))
    }

    pub fn reactors(&self) -> impl Iterator<Item = &str> {
        self.signals.iter().filter(|signal| !signal.is_source).map(|signal| signal.name.as_str())
    }

    /// The dated rows without identity, from this one on.
    pub(super) fn events(&self, start: usize) -> impl DoubleEndedIterator<Item = usize> {
        (start..self.updates.len()).filter(|&row| {
            let update = &self.updates[row];
            update.at_ms.is_some() && !has_identity(signal(self.signals, update.source), update.at_ms)
        })
    }

    /// Whether the cluster knows each of the updates when it comes again.
    pub fn all_have_identity(&self) -> bool {
        self.updates.iter().all(|update| has_identity(signal(self.signals, update.source), update.at_ms))
    }
}
