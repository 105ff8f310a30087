//! Takes a wave's updates to sources. An undated int goes a short way of its own, since most updates are such.

use super::Slot;
use super::circuit::{Circuit, Inlet};
use crate::engine::live::{added, as_int};
use crate::storage::chunk::set_chunk_bytes;
use crate::{Amount, Change, Fact, Reading, Run, Sender, SignalId, Value, WaveTime};

impl Circuit {
    pub fn begin(&mut self, wave: u64, time: impl Into<WaveTime>) {
        self.sender = Sender::default();
        self.passed_on.clear();
        self.amended.clear();
        set_chunk_bytes(self.held.graph.kinds().chunk_bytes());
        self.held.begin(wave, time.into());
        self.board.is_edit_wave = self.held.is_edit_wave;
        self.begin_facts();
        self.keyed.begin(&self.held.graph, wave, self.held.time);
        if self.held.time.outage_ms > 0 {
            self.note_outage();
        }
        while let Some(slot) = self.held.sources.release(&mut self.changes) {
            self.take_changes(slot);
        }
    }

    #[cold]
    fn note_outage(&mut self) {
        let Some(id) = self.held.graph.timekeeper() else { return };
        if self.held.graph.space(id).is_some() {
            self.keyed.note_outage(id);
        } else if let Some(slot) = self.held.slot(id).filter(|&slot| self.held.sources.is_read(slot)) {
            self.held.facts.entry(slot).or_default().outages.note(self.held.time, u64::MAX);
            self.unsaved.insert(slot);
        }
    }

    #[inline]
    pub fn set_sender(&mut self, sender: Sender) {
        self.sender = sender;
    }

    #[inline(always)]
    pub fn write(&mut self, slot: Slot, key: u64, value: Value, at_ms: Option<u64>, revision: u64) {
        match (value, at_ms) {
            (value, Some(at_ms)) => self.write_reading(slot, key, value, at_ms, revision),
            (Value::Int(int), None) => self.write_int(slot, key, int, None),
            (value, None) if self.count(slot.0, as_int(&value)).is_watched => self.write_undated(slot.0, key, value),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn write_int(&mut self, Slot(slot): Slot, key: u64, int: i64, at_ms: Option<u64>) {
        if let Some(at_ms) = at_ms {
            return self.write_reading(Slot(slot), key, Value::Int(int), at_ms, 0);
        }
        let inlet = self.count(slot, int);
        if inlet.is_logged {
            self.write_undated(slot, key, Value::Int(int));
        } else if inlet.is_watched {
            self.held.sources.write_int(slot, key, int);
        }
    }

    #[inline]
    pub fn warm(&self, slots: impl Iterator<Item = Slot>) {
        let watched = slots.filter(|&Slot(slot)| self.inlets[slot as usize].is_watched);
        std::hint::black_box(watched.fold(0, |any, Slot(slot)| any | self.held.sources.warm(slot)));
    }

    #[inline]
    pub fn warm_readings(&self, meters: impl Iterator<Item = (Slot, u64)>) {
        let touch = |(Slot(slot), key)| {
            self.held.sources.warm_reading(slot, key) | u64::from(self.board.signals[slot as usize].update_count)
        };
        std::hint::black_box(meters.map(touch).fold(0, |any, bits| any | bits));
    }

    #[inline(always)]
    fn count(&mut self, slot: u32, int: i64) -> Inlet {
        let inlet = self.inlets[slot as usize];
        if let Some(tally) = self.board.tallies.get_mut(inlet.tally as usize) {
            if tally.count == 0 {
                self.tallied.push(inlet.tally);
            }
            tally.add(int);
        }
        if inlet.is_watched {
            self.written.insert(slot);
        }
        inlet
    }

    /// It is counted already.
    #[inline(never)]
    fn write_undated(&mut self, slot: u32, key: u64, value: Value) {
        if self.inlets[slot as usize].is_keyed {
            return self.keyed.write_undated(self.held.ids[slot as usize], key, value);
        }
        if self.held.sources.is_read(slot) {
            self.held.sources.write(slot, key, &value);
        }
        if self.inlets[slot as usize].is_logged {
            self.board.log(slot, Reading { value, key, at_ms: None }.into());
        }
    }

    #[inline(never)]
    fn write_reading(&mut self, slot: Slot, key: u64, value: Value, at_ms: u64, revision: u64) {
        self.write_fact(slot, Fact { key, at_ms, until_ms: None, value: Some(value), revision, is_replaced: false });
    }

    pub fn write_fact(&mut self, Slot(slot): Slot, fact: Fact) {
        if self.inlets[slot as usize].is_keyed {
            return self.keyed.write_fact(self.held.ids[slot as usize], fact, self.sender);
        }
        self.held.sources.take(slot, fact, self.sender, &mut self.changes);
        self.take_changes(slot);
    }

    pub fn write_run(&mut self, slot: Slot, run: Run, revision: u64) {
        match self.inlets[slot.0 as usize].is_keyed {
            true => self.keyed.write_run(self.held.ids[slot.0 as usize], run, revision, self.sender),
            false => run.facts(revision).for_each(|fact| self.write_fact(slot, fact)),
        }
    }

    /// Hands a source's dated changes to its readers.
    fn take_changes(&mut self, slot: u32) {
        self.unsaved.insert(slot);
        if self.changes.is_empty() {
            return;
        }
        let Inlet { tally, is_watched, .. } = self.inlets[slot as usize];
        self.board.has_dates = true;
        if !std::mem::replace(&mut self.board.signals[slot as usize].is_moved, true) {
            if is_watched {
                self.written.insert(slot)
            } else {
                self.touched.push(slot)
            }
            self.mark_followers(slot, |hears| hears.amounts || hears.marks);
            if let Some(part) = self.dated_parts.get_mut(tally as usize) {
                self.tallied.extend(part.sources.is_empty().then_some(tally));
                part.sources.push(slot);
            }
        }
        let mut changes = std::mem::take(&mut self.changes);
        for change in changes.drain(..) {
            if (tally as usize) < self.dated_parts.len() {
                self.tally_change(tally as usize, &change);
            }
            self.board.log(slot, change);
        }
        self.changes = changes;
    }

    fn tally_change(&mut self, tally: usize, change: &Change<Value>) {
        for tallied in [&mut self.board.tallies[tally], &mut self.dated_parts[tally].tallied] {
            tallied.count += u64::from(change.is_new());
            tallied.sum += added(change);
        }
        let &Change { at_ms, until_ms, .. } = change;
        for (value, is_taken_back) in [(&change.old, true), (&change.new, false)] {
            let amount = value.as_ref().map(|value| Amount { at_ms, until_ms, value: as_int(value), is_taken_back });
            self.board.amounts[tally].extend(amount);
        }
    }

    pub(super) fn settle_sources(&mut self, changed: &mut dyn FnMut(SignalId, &Value)) {
        while let Some(slot) = self.held.sources.settle_crowds(&mut self.changes) {
            self.take_changes(slot);
        }
        for &tally in &self.tallied {
            self.marked.insert_all(self.readers.get(self.held.ids.len() + tally as usize));
        }
        let (start, mut without_updates) = (self.touched.len(), std::mem::take(&mut self.retuned));
        without_updates.retain(|&slot| !self.written.contains(slot));
        self.written.insert_all(&without_updates);
        if let Some(first) = self.written.first(0) {
            self.written.drain_below(first, self.inlets.len() as u32, |slot| self.touched.push(slot));
        }
        // As in `warm`: in the loop below, each of these cache misses would wait for the last.
        let touch = |&slot: &u32| {
            let edge = self.readers.get(slot as usize).first().map_or(0, |&edge| self.edge_reactors[edge as usize]);
            edge | self.board.signals[slot as usize].update_count
        };
        std::hint::black_box(self.touched[start..].iter().map(touch).fold(0, |any, bits| any | bits));
        for place in start..self.touched.len() {
            let slot = self.touched[place];
            match without_updates.binary_search(&slot) {
                Ok(_) => self.mark_value_readers(slot),
                Err(_) => self.marked.insert_all(self.readers.get(slot as usize)),
            }
            self.settle_source(slot, changed);
        }
        while let Some((slot, error)) = self.failures.pop() {
            if self.set(slot as usize, error) {
                self.announce(slot);
            }
        }
    }

    #[inline(always)]
    fn settle_source(&mut self, slot: u32, changed: &mut dyn FnMut(SignalId, &Value)) {
        let (index, inlet) = (slot as usize, self.inlets[slot as usize]);
        if inlet.is_logged && !self.held.sources.is_read(slot) {
            let updates = self.board.logged(&self.board.signals[index]).filter(|change| change.is_new());
            self.board.signals[index].update_count = updates.count() as u32;
            return;
        }
        self.board.signals[index].update_count = self.held.sources.settle(slot);
        let differs = match self.held.sources.int(slot) {
            Some(int) => self.set_int(index, int),
            None => self.set(index, self.source_value(slot)),
        };
        if differs {
            self.source_changes[index] = self.held.wave;
        }
        if differs && inlet.is_owned {
            changed(self.held.ids[index], &self.board.signals[index].value);
        }
        if inlet.has_facts {
            self.keep_facts(slot);
        }
    }

    #[cold]
    fn mark_value_readers(&mut self, slot: u32) {
        self.board.signals[slot as usize].has_jumped = true;
        let edges = self.readers.get(slot as usize).iter().filter(|&&edge| self.edge_hears[edge as usize].value);
        edges.for_each(|&edge| self.marked.insert(edge));
    }

    /// Makes a source show an error from the open wave on, until it is next written.
    pub fn fail_source(&mut self, Slot(slot): Slot, error: Value) {
        self.failures.push((slot, error));
    }

    pub(super) fn source_value(&self, slot: u32) -> Value {
        let (graph, id) = (&self.held.graph, self.held.ids[slot as usize]);
        match self.held.sources.value(slot) {
            Some(Ok(value)) => value,
            Some(Err(error)) => error.into_value(graph.name(id)),
            None if graph.options(id).starts_empty => graph.source_setup(id).unwritten(graph.name(id)),
            None => graph.initial(id).clone(),
        }
    }
}
