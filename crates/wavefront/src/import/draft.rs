//! Takes a file's rows in its order, and checks them against each other.

use super::ImportOptions;
use super::doubts::Doubts;
use super::entry::{Entry, Place, RowKind, Shelf};
use super::gaps::{FineMeters, Gap};
use super::lengths::{self, Length, Paces, Unstarted};
use super::meters::Meter;
use super::misread::Misreading;
use super::problems::Problems;
use super::sheet::{LeftOut, Selection, Sheet, signal};
use super::sift::sift;
use super::sort::Sorter;
use super::times::{COUNTED_HOURS, Clock, Stamp};
use super::values::Quality;
use anyhow::{Result, anyhow, ensure};
use std::collections::BTreeSet;
use wavefront_client::SignalInfo;
use wavefront_graph::{Merge, SignalId, Value, check_revision};

/// A file whose record is not found is sent whole, and its events are refused as another import's.
const FIRST_METERS_MAX: usize = 65;

/// What a row says of its meter.
pub struct Said {
    pub line: u64,
    pub stamp: Option<Stamp>,
    pub revision: u64,
    /// `None` for a gap or a withdrawal.
    pub value: Option<Value>,
    pub quality: Quality,
}

pub struct Draft<'a> {
    pub problems: Problems,
    /// How many values `--only` has left out.
    pub unwanted: u64,
    /// How many rows were taken for titles.
    pub titles: u64,
    pub misreading: Option<Misreading>,
    pub presumes_midnight: bool,
    pub ignored_meters: BTreeSet<String>,
    pub coarse_gaps: Vec<Gap>,
    pub fine_meters: FineMeters,
    is_played: bool,
    place: Place,
    /// By source.
    shapes: Vec<Shapes>,
    /// By source, the place of its unit among those of `--unit`.
    quantities: Vec<Option<usize>>,
    paces: Option<Paces>,
    first_meters: FirstMeters,
    shelf: Shelf,
    doubts: Doubts,
    settled: Settled<'a>,
}

/// The rows whose times are certain.
pub struct Settled<'a> {
    options: &'a ImportOptions,
    entries: Sorter<Entry>,
    /// With `--interval-end auto`, dated rows wait here for the end of the file.
    unstarted: Option<Sorter<Unstarted>>,
    gaps: u64,
    /// They are told only if each row can be read by itself.
    pub problems: Problems,
}

/// How many rows lack what, and the first of their lines. The index has these bits.
type Shapes = [(u64, u64); 8];
const NO_KEY: usize = 1;
const NO_TIME: usize = 2;
const NO_REVISION: usize = 4;

impl<'a> Draft<'a> {
    pub fn new(options: &'a ImportOptions, is_played: bool) -> Self {
        let unstarted = matches!(options.interval_end, Some(Length::Auto)).then(Sorter::default);
        let settled =
            Settled { options, entries: Sorter::default(), unstarted, gaps: 0, problems: Problems::default() };
        let (problems, ignored_meters, place, shapes, first_meters, shelf, doubts) = Default::default();
        Self {
            problems,
            unwanted: 0,
            titles: 0,
            misreading: None,
            presumes_midnight: false,
            quantities: Vec::new(),
            paces: Paces::new(options.interval_end),
            coarse_gaps: Vec::new(),
            fine_meters: FineMeters::default(),
            ignored_meters,
            is_played,
            place,
            shapes,
            first_meters,
            shelf,
            doubts,
            settled,
        }
    }

    #[inline]
    pub fn push(&mut self, meter: Meter, Said { line, stamp, revision, value, quality }: Said) -> Result<()> {
        let source = meter.source;
        let interval = stamp.and_then(|stamp| Some(stamp.earlier..stamp.end?.after(stamp.earlier)?));
        if let Some(interval) = interval.filter(|_| !self.settled.options.no_spans) {
            let advice = "add --no-spans, so that each value holds from its start, whatever its end";
            source.check_interval(interval).map_err(|cause| anyhow!("{cause}: {advice}"))?;
        }
        let kind = match (stamp, source.merge) {
            (None, _) => RowKind::Undated,
            (_, Some(Merge::Sum)) => RowKind::Event,
            _ => RowKind::Reading,
        };
        ensure!(
            kind != RowKind::Undated || quality != Quality::Estimate || value.is_none(),
            "an estimate needs a time, or no actual reading could replace it: give the rows times, \
             or add --quality WORD=gap to leave such rows out, or --quality WORD=actual to let them count"
        );
        let flags = match source.per {
            Some(_) if kind == RowKind::Reading && !self.is_played => Entry::KEYED | Entry::IN_SERIES,
            Some(_) => Entry::KEYED,
            None => 0,
        };
        if source.takes_estimates {
            check_revision(revision).map_err(|cause| anyhow!(cause))?;
        }
        let is_estimated = quality == Quality::Estimate && kind == RowKind::Reading && source.takes_estimates;
        let flags = if is_estimated { flags | Entry::ESTIMATED } else { flags };
        let is_substitute = quality == Quality::Substitute && kind == RowKind::Reading;
        let flags = if is_substitute { flags | Entry::SUBSTITUTE } else { flags };
        let quality = if quality == Quality::Substitute { Quality::Estimate } else { quality };
        let (form, bits, shelf_offset) = self.shelf.put(value)?;
        let entry = Entry {
            place: self.place,
            line,
            key: meter.key.unwrap_or(0),
            time_ms: stamp.map_or(0, |stamp| stamp.earlier),
            end_ms: 0,
            revision,
            bits,
            shelf_offset,
            source: source.id.0,
            form,
            quality,
            kind,
            flags,
        };
        self.note_shape(&entry, meter.key.is_some());
        self.place.rows_before += 1;
        if entry.has_value() || quality == Quality::Withdrawn || self.settled.withdraws_gaps(kind) {
            self.place.undated_before += u64::from(kind == RowKind::Undated);
            self.first_meters.note(&entry);
        }
        if let Some((paces, stamp)) = self.paces.as_mut().zip(stamp) {
            paces.follow(meter.number, stamp.earlier, line);
        }
        match stamp {
            Some(stamp) => self.doubts.push(meter.number, entry, stamp, &mut self.settled),
            None => self.settled.push(entry, false),
        }
        Ok(())
    }

    /// Refuses a second quantity for a source, whose readers would add up both.
    #[inline]
    pub fn note_quantity(&mut self, source: &SignalInfo, quantity: usize) -> Result<()> {
        self.quantities.resize(self.quantities.len().max(source.id.index() + 1), None);
        let (first, units) = (*self.quantities[source.id.index()].get_or_insert(quantity), &self.settled.options.unit);
        ensure!(
            first == quantity,
            "{:?} would get both {} and {}, and a source takes one quantity: \
             part the meters with --map METER=SOURCE, choose some with --only, or split the file",
            source.name,
            units[first],
            units[quantity]
        );
        Ok(())
    }

    fn note_shape(&mut self, entry: &Entry, has_key: bool) {
        let source = entry.source as usize;
        self.shapes.resize(self.shapes.len().max(source + 1), Shapes::default());
        let bits = [(has_key, NO_KEY), (entry.time_ms > 0, NO_TIME), (entry.revision > 0, NO_REVISION)];
        let (count, first_line) =
            &mut self.shapes[source][bits.iter().filter(|it| !it.0).map(|it| it.1).sum::<usize>()];
        *first_line = if *count == 0 { entry.line } else { *first_line };
        *count += 1;
    }

    pub fn finish<'s>(mut self, signals: &'s [SignalInfo]) -> Result<Sheet<'s>> {
        self.problems.check()?;
        self.refuse_blanks(signals);
        self.paces.iter().for_each(|paces| paces.check(&mut self.settled.problems));
        let Self { unwanted, titles, misreading, ignored_meters, first_meters, shelf, doubts, mut settled, .. } = self;
        doubts.settle(&mut settled)?;
        settled.start_intervals()?;
        let Settled { options, entries, gaps, mut problems, .. } = settled;
        let (rows, summary) = sift(entries.finish()?, signals, &mut problems)?;
        problems.check()?;
        ensure!(self.place.rows_before > 0 || unwanted == 0, "--only matches no meter of the file");
        let selection = Selection { only: options.only.iter().cloned().collect(), ignored_meters };
        let left_out = LeftOut { gaps, unwanted, titles, superseded: summary.superseded, is_cut: false };
        Ok(Sheet {
            rows,
            summary,
            first_meters: first_meters.latest_first(),
            shelf,
            signals,
            sources: (0..).zip(&self.shapes).filter(|(_, it)| **it != Shapes::default()).map(|it| it.0).collect(),
            selection,
            left_out,
            names: Default::default(),
            misreading,
            presumes_midnight: self.presumes_midnight,
            coarse_gaps: self.coarse_gaps,
            fine_meters: self.fine_meters,
        })
    }

    /// A cell that is empty where others are filled was most likely meant to repeat the one above it.
    fn refuse_blanks(&mut self, signals: &[SignalInfo]) {
        let found = |shapes: &Shapes| (0..).zip(*shapes).filter(|(_, (count, _))| *count > 0);
        let some_have = |shapes, lack| found(shapes).any(|(lacks, _)| lacks & lack == 0);
        let has_keys = self.shapes.iter().any(|shapes| some_have(shapes, NO_KEY));
        for (source, shapes) in (0..).zip(&self.shapes) {
            for (lacks, (count, line)) in found(shapes) {
                let sums_by_key = || has_keys && signal(signals, SignalId(source)).merge == Some(Merge::SumByKey);
                let problem = if lacks & NO_KEY != 0 && (some_have(shapes, NO_KEY) || sums_by_key()) {
                    "the key is empty, though other rows have one: fill it in"
                } else if lacks & NO_TIME != 0 && some_have(shapes, NO_TIME) {
                    "the time is empty, though other rows of this source have one: fill it in"
                } else if lacks & (NO_TIME | NO_REVISION) == NO_TIME {
                    "a revision needs the time of the reading that it revises"
                } else {
                    continue;
                };
                self.settled.problems.add_rows(count, line, problem);
            }
        }
    }
}

impl Settled<'_> {
    fn withdraws_gaps(&self, kind: RowKind) -> bool {
        self.options.withdraw_gaps && kind == RowKind::Reading
    }

    /// Gives the entry its times.
    #[inline]
    pub fn stamp(&mut self, entry: &mut Entry, stamp: Stamp) {
        entry.time_ms = stamp.earlier;
        entry.end_ms = stamp.end.filter(|_| !self.options.no_spans).and_then(|it| it.after(stamp.earlier)).unwrap_or(0);
        match stamp.clock {
            Clock::Left => entry.flags |= Entry::CLOCK_LEFT,
            // A row or a column may stand for a time that the clocks skipped, but it cannot have a value.
            Clock::Skipped if entry.has_value() => {
                self.problems.add(entry.line, by_the_clocks("a value has a time that never was"));
            }
            Clock::Skipped | Clock::Showed => {}
        }
    }

    fn start_intervals(&mut self) -> Result<()> {
        let zone = self.options.time_zone.as_ref();
        lengths::start(self.unstarted.take().unwrap_or_default(), zone, |Unstarted { entry, has_clear_time }, start| {
            let end_ms = if self.options.no_spans { 0 } else { entry.time_ms };
            match start {
                Ok(time_ms) => self.push(Entry { time_ms, end_ms, ..entry }, has_clear_time[0]),
                Err(_) if !entry.has_value() => self.push(entry, false),
                Err(problem) => self.problems.add(entry.line, problem),
            }
        })
    }

    #[inline]
    pub fn push(&mut self, mut entry: Entry, has_clear_time: bool) {
        if let Some(unstarted) = self.unstarted.as_mut().filter(|_| entry.kind != RowKind::Undated) {
            return unstarted.push(Unstarted { entry, has_clear_time: [has_clear_time; 8] });
        }
        if !entry.has_value() {
            if has_clear_time && self.withdraws_gaps(entry.kind) {
                entry.quality = Quality::Withdrawn;
            }
            if entry.quality != Quality::Withdrawn {
                self.gaps += 1;
                return;
            }
            if !has_clear_time || entry.kind != RowKind::Reading {
                let problem = "only a reading with one clear time can be withdrawn, and no row of a `sum` source: \
                               to leave such rows out, add --quality WORD=gap";
                self.problems.add(entry.line, problem);
            }
        }
        self.entries.push(entry);
    }
}

pub fn by_the_clocks(problem: &str) -> String {
    format!("{problem}, by that day's clocks: check the time zone, or {COUNTED_HOURS}")
}

/// The meters after which the file's [writer](super::notes) would have been named, had it ended at any of its rows.
#[derive(Default)]
struct FirstMeters {
    earliest_ms: Option<u64>,
    dated: Vec<(SignalId, u64)>,
    undated: Option<(SignalId, u64)>,
}

impl FirstMeters {
    fn note(&mut self, entry: &Entry) {
        if entry.kind == RowKind::Undated {
            self.undated.get_or_insert(entry.meter());
        } else if self.earliest_ms.is_none_or(|earliest_ms| entry.time_ms < earliest_ms) {
            self.earliest_ms = Some(entry.time_ms);
            self.dated.retain(|&meter| meter != entry.meter());
            self.dated.insert(0, entry.meter());
            self.dated.truncate(FIRST_METERS_MAX);
        }
    }

    fn latest_first(self) -> Vec<(SignalId, u64)> {
        let dated = self.dated.into_iter().filter(|&meter| Some(meter) != self.undated);
        self.undated.into_iter().chain(dated).take(FIRST_METERS_MAX).collect()
    }
}
