//! Sources: what they make of each update, the values that follow, and the facts that they keep.

mod crowds;
pub(crate) mod dates;
pub(crate) mod dials;
mod events;
pub(crate) mod expiry;
mod gaps;
mod held;
pub(crate) mod logbook;
pub(crate) mod merged;
mod overlaps;
mod ranking;
pub(crate) mod readings;
mod review;
mod saved;
mod sent;
pub(crate) mod standing;
#[cfg(test)]
mod tests;

pub(crate) use held::HeldFacts;
pub(crate) use saved::{SourceState, convert, is_present};

use crate::model::graph::SourceSetup;
use crate::storage::store::{Sample, Series};
use crate::types::piece::Arrival;
use crate::{Change, Fact, Merge, Result, RuleSet, Sender, SetAside, Value, WaveTime};
use dates::DateTable;
use expiry::Expiry;
use logbook::{FactIntake, Logbook};
use merged::{MergeStage, Merged};
use std::collections::BTreeSet;

/// What the graph says about a source's facts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules {
    pub remember: u32,
    /// Facts that are younger stay, however many they are.
    pub spared_ms: u64,
    /// Of a price or a mapping of keyed amounts: the age at which those expire.
    pub expiry: Option<Expiry>,
    pub ahead_ms: u64,
    pub keeps_undated: bool,
    /// An edit has vouched for the wiring from this time on, which an earlier release did not record.
    pub mended_from_ms: Option<u64>,
    /// A fact before this time might miss a reader, since an earlier release lost track of that.
    pub untraced_ms: u64,
    /// Since version 7, if a `register` reads it.
    pub dial: Option<dials::DialRules>,
    pub rule_set: RuleSet,
}

/// The sources of one engine, by slot.
///
/// For each wave, call [`begin`](Self::begin), then [`release`](Self::release) until it gives `None`, then the writes,
/// then [`settle_crowds`](Self::settle_crowds) likewise, then [`settle`](Self::settle) for each source that is read and had any, and last [`end_wave`](Self::end_wave).
#[derive(Default)]
pub(crate) struct Sources {
    merged: Vec<Merged>,
    details: Vec<Details>,
    dates: DateTable,
    /// When each source with held facts has the first due, with its slot.
    due: BTreeSet<(u64, u32)>,
    /// The slots that have yet to [follow the clocks](Logbook::follow_clocks).
    unnoted: Vec<u32>,
    /// Those that [need a review](Logbook::needs_review) in this wave, and in the next.
    unreviewed: [Vec<u32>; 2],
    /// Those that follow the clocks on each day, and the end of the last such day.
    daily: Vec<u32>,
    day_end_ms: u64,
    /// The slots whose logbooks this wave has written to.
    opened: Vec<u32>,
    /// Those of them that have [crowds](crowds).
    crowded: BTreeSet<u32>,
    wave: u64,
    time: WaveTime,
    /// That of an undated update.
    stamp: u64,
}

/// What an undated update seldom needs.
struct Details {
    book: Option<Box<Logbook>>,
    rules: Rules,
    has_events: bool,
    is_opened: bool,
}

impl Sources {
    /// Adds a new source as the next slot. One that is not read only judges facts, and takes no undated updates.
    pub fn push(&mut self, setup: &SourceSetup, rules: Rules, is_read: bool) {
        self.unnoted.extend(rules.expiry.map(|_| self.merged.len() as u32));
        self.daily.extend(rules.expiry.filter(|_| rules.rule_set >= RuleSet::Five).map(|_| self.merged.len() as u32));
        self.merged.push(if is_read { Merged::new(setup) } else { Merged::default() });
        self.details.push(Details { book: None, rules, has_events: setup.merge == Merge::Sum, is_opened: false });
    }

    pub fn reserve(&mut self, count: usize) {
        self.merged.reserve_exact(count);
        self.details.reserve_exact(count);
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.merged.len()
    }

    pub fn begin(&mut self, wave: u64, time: WaveTime) {
        (self.wave, self.time, self.stamp) = (wave, time, dates::stamp(None, time.time_ms));
        self.unreviewed.swap(0, 1);
    }

    fn note_review(&mut self, slot: u32) {
        let Details { book, rules, has_events, .. } = &self.details[slot as usize];
        self.unreviewed[1].extend(book.as_ref().filter(|it| !has_events && it.needs_review(rules)).map(|_| slot));
    }

    /// Lets in one source's held facts whose time has come, and gives its slot.
    pub fn release(&mut self, changes: &mut Vec<Change<Value>>) -> Option<u32> {
        let clock_ms = self.time.clock_ms();
        let day_end_ms = (clock_ms + 1).next_multiple_of(expiry::DAY_MS);
        if std::mem::replace(&mut self.day_end_ms, day_end_ms) != day_end_ms {
            self.unnoted.extend(&self.daily);
        }
        if let Some(slot) = self.unreviewed[0].pop() {
            self.judge(slot, changes, Logbook::review);
            self.note_review(slot);
            return Some(slot);
        }
        while let Some(slot) = self.unnoted.pop() {
            let rules = &self.details[slot as usize].rules;
            if !self.book(slot).is_some_and(|book| book.has_followed_clocks(rules, clock_ms)) {
                self.judge(slot, changes, Logbook::follow_clocks);
                return Some(slot);
            }
        }
        let (_, slot) = *self.due.first().filter(|&&(due_ms, _)| due_ms <= clock_ms)?;
        self.judge(slot, changes, Logbook::release);
        Some(slot)
    }

    /// Appends the changes that the fact makes. The old and the new value of a change have the same span.
    pub fn take(&mut self, slot: u32, fact: Fact, sender: Sender, changes: &mut Vec<Change<Value>>) {
        let is_event = self.details[slot as usize].has_events;
        self.judge(slot, changes, |book, intake| book.take(fact, is_event, sender, intake));
    }

    /// Comes after the writes. It decides what counts of one source's overlapping readings, and gives its slot.
    pub fn settle_crowds(&mut self, changes: &mut Vec<Change<Value>>) -> Option<u32> {
        self.crowded.pop_first().inspect(|&slot| self.judge(slot, changes, Logbook::settle_crowds))
    }

    fn judge(
        &mut self,
        slot: u32,
        changes: &mut Vec<Change<Value>>,
        judge: impl FnOnce(&mut Logbook, &mut FactIntake),
    ) {
        self.open(slot);
        let (merged, Details { book, rules, .. }) = (&mut self.merged[slot as usize], &mut self.details[slot as usize]);
        let book = book.get_or_insert_default();
        book.begin_ranking(rules);
        let (first, due_ms) = (changes.len(), book.first_due_ms());
        judge(
            book,
            &mut FactIntake {
                rules: *rules,
                wave: self.wave,
                clock_ms: self.time.clock_ms(),
                doubt_ms: self.time.doubt_ms(),
                expired_ms: 0,
                meters: &[],
                changes,
            },
        );
        self.crowded.extend(book.has_crowds().then_some(slot));
        if due_ms != book.first_due_ms() {
            due_ms.into_iter().for_each(|due_ms| _ = self.due.remove(&(due_ms, slot)));
            self.due.extend(book.first_due_ms().map(|due_ms| (due_ms, slot)));
        }
        if merged.merge.is_some() {
            standing::follow(merged, self.dates.of(slot as usize), book, &changes[first..]);
        }
    }

    /// Comes before any write to a logbook.
    fn open(&mut self, slot: u32) {
        if !std::mem::replace(&mut self.details[slot as usize].is_opened, true) {
            self.opened.push(slot);
        }
        let merged = &mut self.merged[slot as usize];
        if merged.stage == MergeStage::Plain {
            merged.stage = MergeStage::Written;
            self.dates.note(slot, std::mem::take(&mut merged.undated_keys));
            self.dates.enter_notes(self.stamp);
        }
    }

    /// [`write`](Self::write) without a [`Value`], whose trip through memory would stall each cache miss on the last.
    #[inline(always)]
    pub fn write_int(&mut self, slot: u32, key: u64, int: i64) {
        match &mut self.merged[slot as usize] {
            merged if merged.stage == MergeStage::Plain => merged.write_plain(key, int, self.stamp),
            _ => self.write(slot, key, &Value::Int(int)),
        }
    }

    /// Takes an undated update.
    #[inline(never)]
    pub fn write(&mut self, slot: u32, key: u64, value: &Value) {
        match (&mut self.merged[slot as usize], value) {
            (merged, _) if merged.merge.is_none() => return,
            (merged, &Value::Int(int)) if merged.stage == MergeStage::Plain => {
                return merged.write_plain(key, int, self.stamp);
            }
            _ => {}
        }
        if self.details[slot as usize].rules.keeps_undated {
            let arrival = Arrival::new(self.wave, self.time);
            let (rule_set, series) = (self.details[slot as usize].rules.rule_set, self.series_mut(slot));
            series.push_undated(key, value.clone(), arrival);
            series.note_skew(key, arrival, rule_set);
        }
        let (merged, book) = (&mut self.merged[slot as usize], self.details[slot as usize].book.as_deref_mut());
        let is_plain = book.is_none() && matches!(value, Value::Int(_));
        standing::write(merged, self.dates.of(slot as usize), book, (key, self.stamp, value));
        merged.update_count += 1;
        if is_plain {
            merged.stage = MergeStage::Plain;
        }
    }

    /// Gives how many updates and new readings the source has had in this wave.
    #[inline]
    pub fn settle(&mut self, slot: u32) -> u32 {
        let merged = &mut self.merged[slot as usize];
        self.dates.note(slot, std::mem::take(&mut merged.undated_keys));
        std::mem::take(&mut merged.update_count)
    }

    /// Lets old facts expire. Until then, all that the wave's changes concern can still be read.
    pub fn end_wave(&mut self) {
        self.dates.end_wave(self.stamp);
        for slot in self.opened.drain(..) {
            let Details { book, rules, is_opened, .. } = &mut self.details[slot as usize];
            book.iter_mut().for_each(|book| book.expire(rules, self.time));
            *is_opened = false;
        }
    }

    /// The usual case of [`value`](Self::value).
    #[inline]
    pub fn int(&self, slot: u32) -> Option<i64> {
        self.merged[slot as usize].int()
    }

    /// `None` if it is not read, or no update stands.
    pub fn value(&self, slot: u32) -> Option<Result<Value>> {
        self.merged[slot as usize].value()
    }

    /// Fetches what an undated update will touch.
    #[inline]
    pub fn warm(&self, slot: u32) -> u32 {
        self.merged[slot as usize].update_count
    }

    /// And what a reading will.
    #[inline]
    pub fn warm_reading(&self, slot: u32, key: u64) -> u64 {
        let book = self.book(slot).map_or(0, |book| book.series.dated.warm(key) | book.first_due_ms().unwrap_or(0));
        book | self.dates.warm(slot as usize) | u64::from(self.warm(slot))
    }

    #[inline]
    pub fn is_read(&self, slot: u32) -> bool {
        self.merged[slot as usize].merge.is_some()
    }

    /// Whether there is nothing to save.
    pub fn is_blank(&self, slot: u32) -> bool {
        !self.is_read(slot) && self.book(slot).is_none()
    }

    fn book(&self, slot: u32) -> Option<&Logbook> {
        self.details[slot as usize].book.as_deref()
    }

    pub fn series(&self, slot: u32) -> &Series {
        self.book(slot).map_or(Series::empty(), |book| &book.series)
    }

    pub fn series_mut(&mut self, slot: u32) -> &mut Series {
        self.open(slot);
        &mut self.details[slot as usize].book.get_or_insert_default().series
    }

    pub fn held(&self, slot: u32) -> Option<&HeldFacts> {
        Some(&self.book(slot)?.unusual.as_ref()?.held)
    }

    pub fn aside(&self, slot: u32) -> Option<&SetAside> {
        Some(&self.book(slot)?.unusual.as_ref()?.aside).filter(|aside| !aside.readings.is_empty())
    }

    /// The last undated update of each key, as far as the source's value tells. These five are for between waves.
    pub fn standing_undated(&self, slot: u32) -> Vec<Sample> {
        standing::undated(&self.merged[slot as usize], self.dates.get(slot), self.book(slot))
    }

    /// That of a `sum`, with an error for its value.
    pub fn undated_event(&self, slot: u32) -> Option<Sample> {
        standing::undated_event(&self.merged[slot as usize], self.dates.get(slot), self.book(slot))
    }

    /// The series has all its updates from this time on, undated ones too.
    pub fn kept_from_ms(&self, slot: u32) -> u64 {
        let series = self.series(slot);
        let unkept = self.undated_times(slot).filter(|_| !series.has_undated());
        series.kept_from_ms().max(unkept.map_or(0, |times| times.end))
    }

    /// The hull of the wave times of its undated updates.
    pub fn undated_times(&self, slot: u32) -> Option<std::ops::Range<u64>> {
        standing::undated_times(&self.merged[slot as usize], self.dates.get(slot), self.book(slot))
    }

    /// Whether it has ever taken one, even if that is held or withdrawn.
    pub fn has_updates(&self, slot: u32) -> bool {
        let has_facts = |book: &Logbook| !book.series.dated.is_blank() || book.first_due_ms().is_some();
        self.merged[slot as usize].stage != MergeStage::Unwritten || self.book(slot).is_some_and(has_facts)
    }
}
