//! Takes a wave's updates to sources. An undated int goes a short way of its own, since most updates are such.

use super::{OldEngine, OldInlet, Slot};
use crate::engine::live::{Role, as_int};
use crate::past::memory::{DatedUpdate, Memory, OldRules, Taken};
use crate::past::series::stamp;
use crate::storage::chunk::set_chunk_bytes;
use crate::{Change, Provenance, Reading, RuleSet, Value, WaveTime, limits};

/// A source's memory, on a cache line with all else that a reading needs.
#[repr(align(64))]
#[derive(Default)]
pub(super) struct Remembered {
    pub memory: Memory,
    /// Filled in at the first reading.
    rules: OldRules,
}

impl OldEngine {
    /// Opens a wave, and lets in the held readings whose time has come.
    pub fn begin(&mut self, wave: u64, time: impl Into<WaveTime>) {
        (self.wave, self.time) = (wave, time.into());
        self.provenance = Provenance::default();
        self.passed_on.clear();
        self.amends.made.clear();
        set_chunk_bytes(self.graph.kinds().chunk_bytes());
        self.follow_tenures();
        self.date_redefinitions();
        let has_old_rules = self.time.clocks.is_none();
        if has_old_rules != (self.stamp == 0) {
            let role = if has_old_rules { Role::Values } else { Role::Increments };
            self.incrementing.iter().for_each(|&slot| self.board.signals[slot as usize].role = role);
        }
        if has_old_rules || self.last_old_wave_ms.is_some() {
            self.mark_all_unsaved();
        }
        if has_old_rules {
            return (self.stamp, self.last_old_wave_ms) = (0, Some(self.time.time_ms));
        }
        self.stamp = stamp(None, self.time.time_ms);
        if let Some(last_ms) = self.last_old_wave_ms.take() {
            self.leave_old_rules(last_ms);
        }
        let clock_ms = self.time.clock_ms();
        while self.held.first().is_some_and(|&(due_ms, _)| due_ms <= clock_ms)
            && let Some((_, slot)) = self.held.pop_first()
        {
            self.remembered(slot).memory.release(clock_ms).into_iter().for_each(|due| self.write_dated(slot, due));
            let due_ms = self.remembered(slot).memory.due_ms();
            self.held.extend(due_ms.map(|due_ms| (due_ms, slot)));
        }
    }

    /// States of format 1 do not tell the time of their wave, and a restore replays none that would.
    pub fn note_time_of_states(&mut self, time_ms: u64) {
        self.last_old_wave_ms.iter_mut().filter(|last_ms| **last_ms == 0).for_each(|last_ms| *last_ms = time_ms);
    }

    /// Format 1 kept no readings, so any that it may have counted is forgotten. `last_ms` is 0 if it is not known.
    #[cold]
    fn leave_old_rules(&mut self, last_ms: u64) {
        let first_ms = if last_ms == 0 { self.time.time_ms } else { last_ms + limits::CLOCK_LEAD_MS_MAX + 1 };
        self.dates = Default::default();
        for slot in 0..self.sources.len() {
            self.sources[slot].forget_high_dates();
            self.remembered(slot as u32).memory.first_ms = first_ms;
        }
    }

    /// Says where the updates come from that are written from now on.
    #[inline]
    pub fn set_provenance(&mut self, provenance: Provenance) {
        self.provenance = provenance;
    }

    /// Says who sends the updates that are written from now on.
    #[inline]
    pub fn set_sender(&mut self, _: crate::Sender) {}

    /// Adds a dated update to the open wave.
    pub fn write_fact(&mut self, slot: Slot, fact: crate::Fact) {
        if let Some(value) = fact.value.filter(|_| !fact.is_replaced) {
            self.write(slot, fact.key, value, Some(fact.at_ms), fact.revision);
        }
    }

    /// Adds an update to the open wave. The slot is a source's, and the value has passed [`Graph::admit`].
    ///
    /// [`Graph::admit`]: crate::Graph::admit
    #[inline(always)]
    pub fn write(&mut self, slot: Slot, key: u64, value: Value, at_ms: Option<u64>, revision: u64) {
        match (value, at_ms) {
            (Value::Int(int), _) if at_ms.is_none() || revision == 0 => self.write_int(slot, key, int, at_ms),
            (value, Some(at_ms)) => self.write_dated(slot.0, DatedUpdate { key, at_ms, value, revision }),
            (value, None) if self.count(slot.0, as_int(&value)).is_watched => {
                self.write_plain(slot.0, Reading { value, key, at_ms })
            }
            _ => {}
        }
    }

    /// Takes the place of [`write`](Self::write) if the provenance [says so](Provenance::is_replaced). No value changes.
    #[cold]
    pub fn note_replaced(&mut self, Slot(slot): Slot, key: u64, value: Value, at_ms: Option<u64>, revision: u64) {
        let rules = self.graph.rules(self.ids[slot as usize]);
        if let Some(at_ms) = at_ms.filter(|_| rules.has_identity && rules.rule_set > crate::RuleSet::Two) {
            let provenance = self.provenance;
            self.remembered(slot).memory.note_replaced(&DatedUpdate { key, at_ms, value, revision }, provenance);
            self.unsaved.insert(slot);
        }
    }

    /// [`write`](Self::write) without a [`Value`], whose trip through memory would stall each cache miss on the last.
    #[inline(always)]
    pub fn write_int(&mut self, Slot(slot): Slot, key: u64, int: i64, at_ms: Option<u64>) {
        if let Some(at_ms) = at_ms {
            return self.write_dated_int(slot, key, int, at_ms);
        }
        let inlet = self.count(slot, int);
        if !inlet.is_watched {
            return;
        }
        let source = &mut self.sources[slot as usize];
        if inlet.is_logged || inlet.has_readings || self.stamp == 0 || !source.is_written() {
            self.write_plain(slot, Reading { value: Value::Int(int), key, at_ms: None });
        } else {
            source.merge_int(key, int);
            source.set_date(key, self.stamp);
        }
    }

    /// Fetches what writing to these sources will touch. So short a loop keeps many cache misses under way at once.
    #[inline]
    pub fn warm(&self, slots: impl Iterator<Item = Slot>) {
        let watched = slots.filter(|&Slot(slot)| self.inlets[slot as usize].is_watched);
        std::hint::black_box(watched.fold(0, |any, Slot(slot)| any | self.sources[slot as usize].update_count));
    }

    /// Fetches what readings of these sources and keys will touch besides.
    #[inline]
    pub fn warm_readings(&self, meters: impl Iterator<Item = (Slot, u64)>) {
        let touch = |(Slot(slot), key)| {
            self.memories.get(slot as usize).map_or(0, |it| it.memory.warm(key) | self.dates.warm(slot as usize))
        };
        std::hint::black_box(meters.map(touch).fold(0, |any, bits| any | bits));
    }

    #[inline(always)]
    fn count(&mut self, slot: u32, int: i64) -> OldInlet {
        let inlet = self.inlets[slot as usize];
        if let Some(tally) = self.board.tallies.get_mut(inlet.tally as usize) {
            if tally.count == 0 {
                self.tallied.push(inlet.tally);
            }
            tally.add(int);
        }
        if inlet.is_watched {
            self.written.insert(slot);
            self.sources[slot as usize].update_count += 1;
        }
        inlet
    }

    /// An update without identity, which is counted already: an undated one, or any in a wave of format 1.
    #[inline(never)]
    fn write_plain(&mut self, slot: u32, update: Reading<Value>) {
        let source = &mut self.sources[slot as usize];
        let date = if self.stamp == 0 { update.trusted_at_ms(self.time.time_ms) } else { Some(self.stamp) };
        let has_outdone = self.memories.get(slot as usize).is_some_and(|it| it.memory.outdone.is_some());
        if self.stamp > 0 && self.board.rule_set > RuleSet::Two && !has_outdone {
            source.note_if_first(self.stamp, self.dates.of(slot as usize));
        }
        if self.stamp > 0 && self.board.rule_set > RuleSet::Two && source.is_last() {
            let memory = self.memories.get_mut(slot as usize).map(|it| &mut it.memory);
            memory
                .filter(|it| it.has_key(update.key))
                .into_iter()
                .for_each(|it| it.note_followed(update.key, self.stamp));
        }
        if date.is_none_or(|date| source.takes(update.key, date, self.dates.of(slot as usize)).is_some()) {
            source.merge(update.key, &update.value);
        } else if let Some(key) = source.date_key(update.key)
            && self.stamp > 0
            && self.board.rule_set > RuleSet::Two
        {
            let stamp = self.stamp;
            self.remembered(slot).memory.note_outdone(key, stamp, &update.value);
        }
        if self.inlets[slot as usize].is_logged {
            self.board.log(slot, update.into());
        }
    }

    #[inline(never)]
    fn write_dated_int(&mut self, slot: u32, key: u64, int: i64, at_ms: u64) {
        self.unsaved.insert(slot);
        let (inlet, clock_ms) = (self.inlets[slot as usize], self.time.clock_ms());
        let is_usual = |it: &mut Remembered| {
            !inlet.is_logged && it.rules.has_identity && it.memory.take_newest(key, at_ms, int, it.rules, clock_ms)
        };
        if self.provenance.yields || !self.memories.get_mut(slot as usize).is_some_and(is_usual) {
            return self.write_dated(slot, DatedUpdate { key, at_ms, value: Value::Int(int), revision: 0 });
        }
        if self.count_reading(slot, key, at_ms, None, int) {
            self.sources[slot as usize].merge_int(key, int);
        }
    }

    /// Tells whether the reading is the newest, and so makes the source's value.
    #[inline(always)]
    fn count_reading(&mut self, slot: u32, key: u64, at_ms: u64, old: Option<i64>, new: i64) -> bool {
        self.board.has_dates = true;
        let inlet = self.inlets[slot as usize];
        if let Some(tally) = self.board.tallies.get(inlet.tally as usize) {
            if tally.count == 0 {
                self.tallied.push(inlet.tally);
            }
            self.board.tally(inlet.tally, Some(at_ms), old, new);
        }
        inlet.is_watched && {
            self.written.insert(slot);
            let source = &mut self.sources[slot as usize];
            source.update_count += u32::from(old.is_none());
            if !std::mem::replace(&mut self.inlets[slot as usize].has_readings, true) {
                self.dates.note(slot, std::mem::take(&mut source.undated_keys));
                self.dates.enter_notes(self.stamp);
            }
            let (dates, memory) = (self.dates.of(slot as usize), &mut self.memories[slot as usize].memory);
            let replaced = source.takes_reading(key, stamp(Some(at_ms), 0), dates, &mut memory.newest_key);
            if let Some(date) = replaced.filter(|&date| date % 2 == 1 || date == 0)
                && self.board.rule_set > RuleSet::Two
                && let Some(key) = source.date_key(key)
            {
                source.undated(key, date).iter().for_each(|value| memory.note_outdone(key, date, value));
            }
            replaced.is_some()
        }
    }

    #[inline(never)]
    fn write_dated(&mut self, slot: u32, reading: DatedUpdate) {
        let DatedUpdate { key, at_ms, .. } = reading;
        self.unsaved.insert(slot);
        if self.stamp == 0 {
            if self.count(slot, as_int(&reading.value)).is_watched {
                self.write_plain(slot, Reading { value: reading.value, key, at_ms: Some(at_ms) });
            }
            return;
        }
        if self.remembered(slot).rules.remember == 0 {
            self.memories[slot as usize].rules = self.graph.rules(self.ids[slot as usize]);
        }
        let Remembered { memory, rules } = &mut self.memories[slot as usize];
        let is_first = !memory.has_key(key);
        let change = match memory.take(reading, self.provenance, *rules, self.wave, self.time.clock_ms()) {
            Taken::Changed(change) => change,
            Taken::Held => return self.held.extend([(at_ms, slot)]),
            Taken::Nothing => return,
        };
        if let Some(new) = &change.new
            && self.count_reading(slot, key, at_ms, change.old.as_ref().map(as_int), as_int(new))
        {
            self.sources[slot as usize].merge(key, new);
        }
        if is_first && self.board.rule_set > RuleSet::Two && self.sources[slot as usize].is_last() {
            self.note_if_followed(slot, key, at_ms);
        }
        self.amend_reading(slot, &change);
        if self.inlets[slot as usize].is_logged {
            self.board.log(slot, change);
        }
    }

    /// After a key's first reading. The source has not noted which undated updates were that key's.
    fn note_if_followed(&mut self, slot: u32, key: u64, at_ms: u64) {
        let (dates, memory) = (*self.dates.of(slot as usize), &mut self.memories[slot as usize].memory);
        let outdone = memory.outdone.as_ref().and_then(|outdone| Some(outdone.get(0)?.0));
        let any = Some(dates.0[0]).filter(|date| date % 2 == 1).or(outdone);
        let last = if key == 0 { any } else { self.sources[slot as usize].lost_key_stamp(dates) };
        last.filter(|&last| last > stamp(Some(at_ms), 0)).into_iter().for_each(|last| memory.note_followed(key, last));
    }

    /// The table costs nothing until a reading has a date.
    #[inline]
    pub(super) fn remembered(&mut self, slot: u32) -> &mut Remembered {
        if self.memories.is_empty() {
            self.memories.resize_with(self.sources.len(), Remembered::default);
        }
        &mut self.memories[slot as usize]
    }

    /// Gives a change that another engine's reactor [passed on](Self::passed_on) in the open wave.
    pub fn import_passed(&mut self, slot: Slot, passed: crate::Passed) {
        passed.change().into_iter().for_each(|change| self.import_change(slot, change));
    }

    pub(super) fn import_change(&mut self, Slot(slot): Slot, change: Change<Value>) {
        if let Some(sort) = self.board.pass(slot, change) {
            self.touched.push(slot);
            self.mark_wanting(slot, sort);
        }
    }
}
