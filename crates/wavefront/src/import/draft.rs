//! Checks a file's readings against each other.

use super::sheet::{LeftOut, Selection, Sheet};
use super::times::{COUNTED_HOURS, Clock, Stamp};
use super::values::Quality;
use super::{Options, folds};
use anyhow::{Error, Result, anyhow, ensure};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use wavefront_client::SignalInfo;
use wavefront_graph::{Merge, SignalId, Value};

const PROBLEMS_SHOWN_MAX: usize = 5;

/// What a row is known by when it comes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowKind {
    /// Its meter and its time.
    Reading,
    /// Those, its value, and its number among the file's equal rows. It is a dated row for a `sum` source.
    Event,
    /// Its import and its place, of which its source knows nothing.
    Undated,
}

impl RowKind {
    pub const ALL: [Self; 3] = [Self::Reading, Self::Event, Self::Undated];
}

/// A row as the file has it.
pub struct Entry {
    pub line: u32,
    pub source: SignalId,
    pub key: Option<u64>,
    pub stamp: Option<Stamp>,
    pub revision: u64,
    /// `None` for a gap or a withdrawal.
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

    pub fn until_ms(&self) -> Option<u64> {
        self.stamp.and_then(|stamp| stamp.end?.after(stamp.earlier))
    }

    pub fn kind(&self, signals: &[SignalInfo]) -> RowKind {
        match (self.stamp, signal(signals, self.source).merge) {
            (None, _) => RowKind::Undated,
            (_, Some(Merge::Sum)) => RowKind::Event,
            _ => RowKind::Reading,
        }
    }

    fn can_withdraw(&self, signals: &[SignalInfo]) -> bool {
        let is_known = |stamp: Stamp| stamp.clock == Clock::Showed && !stamp.is_in_doubt();
        self.kind(signals) == RowKind::Reading && self.stamp.is_some_and(is_known)
    }

    /// Of two rows of one reading, the later stands unless this is lower.
    pub fn rank(&self) -> (u64, Quality) {
        (self.revision, self.quality.min(Quality::Actual))
    }

    pub fn says_the_same(&self, other: &Self) -> bool {
        (&self.value, self.revision) == (&other.value, other.revision)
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

    pub fn finish<'a>(mut self, options: &Options, signals: &'a [SignalInfo]) -> Result<Sheet<'a>> {
        if self.rows_refused == 0 {
            self.refuse_blanks(signals);
            self.refuse_skipped_times();
            self.settle_folds();
            self.settle_ends();
            self.refuse_unclear_withdrawals(signals);
        }
        let shown: String = self.problems.iter().map(|(line, problem)| format!("\n  line {line}: {problem}")).collect();
        let rows = if self.rows_refused == 1 { "row" } else { "rows" };
        ensure!(self.rows_refused == 0, "{} {rows} cannot be read{shown}", self.rows_refused);
        ensure!(!self.entries.is_empty() || self.unwanted == 0, "--only matches no meter of the file");

        let Self { mut entries, unwanted, ignored_meters, .. } = self;
        let all = entries.len();
        entries.retain_mut(|entry| {
            if options.withdraw_gaps && entry.value.is_none() && entry.can_withdraw(signals) {
                entry.quality = Quality::Withdrawn;
            }
            entry.stamp = entry.stamp.map(|stamp| Stamp { end: stamp.end.filter(|_| !options.no_spans), ..stamp });
            entry.value.is_some() || entry.quality == Quality::Withdrawn
        });
        let selection = Selection { only: options.only.iter().cloned().collect(), ignored_meters };
        let left_out = LeftOut { gaps: all - entries.len(), unwanted, ..LeftOut::default() };
        Ok(Sheet::new(entries, signals, selection, left_out))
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

    fn refuse_unclear_withdrawals(&mut self, signals: &[SignalInfo]) {
        let unclear = self.entries.iter().filter(|it| it.quality == Quality::Withdrawn && !it.can_withdraw(signals));
        for line in unclear.map(|entry| entry.line).collect::<Vec<_>>() {
            let problem = "only a reading with one clear time can be withdrawn, and no row of a `sum` source: \
                           to leave such rows out, add --quality WORD=gap";
            self.refuse(line, anyhow!(problem));
        }
    }

    /// Whether the clocks changed before an end that has no zone of its own shows in the start of the meter's next interval.
    fn settle_ends(&mut self) {
        let changed =
            |entry: &Entry| entry.stamp.and_then(|stamp| Some((stamp, stamp.end?.if_clocks_changed(stamp.earlier)?)));
        let in_doubt = self.entries.iter().filter(|entry| changed(entry).is_some());
        let starts: HashSet<_> = in_doubt.map(|entry| (entry.meter(), entry.at_ms())).collect();
        for entry in &mut self.entries {
            if let Some((stamp, end)) = changed(entry)
                && starts.contains(&(entry.meter(), end.after(stamp.earlier)))
            {
                entry.stamp = Some(Stamp { end: Some(end), ..stamp });
            }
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

pub(super) fn signal(signals: &[SignalInfo], id: SignalId) -> &SignalInfo {
    &signals[signals.partition_point(|signal| signal.id < id)]
}
