//! The keyed signals of one engine, wave by wave. A wave costs the parts that it touches.

use super::lapses;
use super::operator::AnyOperator;
use super::part::{HeldPart, PartBody};
use super::queue::{WRITES_AHEAD, WriteQueue, Writes, sort_by_part};
use super::slots::{Declined, Given, Invariant, RowTable, SignalSlots, lay_out};
use super::source::{SlotWriting, SourceRules, Writing};
use super::{KeyDelta, KeyMap, KeyStarts, KeyedWave, News, Output, PartView, Reach, Run, Shape, SourcePart, Told};
use crate::engine::metering::prices::{Barred, add_bar, barring};
use crate::engine::plain::Facts;
use crate::model::graph::dates::Lapse;
use crate::model::source::expiry::DAY_MS;
use crate::storage::store::{Series, keeping_pages_open};
use crate::types::amounts::empty_for_like_wave;
use crate::types::key_delta::DeltaWriter;
use crate::types::time::BY_CLOCKS;
use crate::{Fact, Graph, KeySpace, Part, RuleSet, Sender, SetAside, SignalId, Value, WaveTime};
use bytes::Bytes;
use itertools::Itertools;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A part often has only a key or two in a wave, so the rows of this many are fetched together.
const PARTS_AHEAD: usize = 16;
/// A mapping's part that is not written for so long gives up its index, which has 140 bytes for a key and takes up to 0.2 ms to make.
const REST_MS: u64 = 2000;

#[derive(Default)]
pub(crate) struct KeyedCircuit {
    /// Rising, with a reactor's partial side before its own parts.
    pub(super) signals: Vec<KeyedSignal>,
    /// The place of the first that has not yet run in the open wave.
    next: usize,
    wave: u64,
    time: WaveTime,
    given: Vec<(u64, Option<Value>)>,
    queue: WriteQueue,
    /// The place of the source that has had the last run.
    written: usize,
    /// By signal, the bars of all its parts. Empty until it is needed, and after a quarantine.
    bars: Vec<Option<Barred>>,
    /// By space. There are none before the first wave, in an edit's wave, and while it `declines_slots`.
    pub(super) tables: Vec<RowTable>,
    pub declines_slots: bool,
}

/// The parts of one signal, or of its partial side.
pub(super) struct KeyedSignal {
    pub id: SignalId,
    pub is_partial: bool,
    pub space: KeySpace,
    /// By number.
    pub parts: Vec<Option<Box<HeldPart>>>,
    /// The numbers of those that are owned, rising.
    pub owned: Vec<u32>,
    /// Those that have been written to, have run or have news in the open wave.
    pub touched: Vec<u32>,
    /// Wake-ups, each with a part's number.
    pub wakes: BTreeSet<(u64, u32)>,
    pub role: KeyedRole,
    /// Of all its parts together.
    pub error_count: usize,
    pub slots: SignalSlots,
}

pub(super) enum KeyedRole {
    Source(SourceRules),
    Reactor(KeyedReactor),
    Mirror,
}

pub(super) struct KeyedReactor {
    pub operator: Box<dyn AnyOperator>,
    /// The places of the signals that it reads part by part.
    pub aligned: Vec<usize>,
    pub plain: Arc<[SignalId]>,
    /// Some part has never run.
    pub has_new_parts: bool,
}

/// What one signal has made in a wave.
#[derive(Default)]
pub(crate) struct Ran {
    pub delta: Option<KeyDelta>,
    pub told: Vec<Told>,
    /// By part.
    pub starts: Vec<(u32, KeyStarts)>,
    pub jumps: Vec<(u32, Vec<u64>)>,
    /// By a partial side.
    pub gathered: Option<Bytes>,
    /// It is a partial side, and one of its parts has stopped.
    pub has_stopped: bool,
}

impl KeyedSignal {
    pub fn place(signals: &[Self], id: SignalId, is_partial: bool) -> Option<usize> {
        signals.binary_search_by_key(&(id, !is_partial), |it| (it.id, !it.is_partial)).ok()
    }

    /// `None` if the part is not held.
    pub fn touch(&mut self, index: u32) -> Option<&mut HeldPart> {
        let part = self.parts[index as usize].as_deref_mut()?;
        part.is_unsaved = true;
        if !std::mem::replace(&mut part.is_touched, true) {
            self.touched.push(index);
        }
        Some(part)
    }

    /// Readings expire in the waves that touch their part. After a lower `retain_days`, none may come by itself.
    fn touch_readings(&mut self) {
        for index in 0..self.space.parts {
            let body = self.parts[index as usize].as_ref().map(|part| &part.body);
            if matches!(body, Some(PartBody::Source(part)) if part.kept(false).has_updates) {
                self.touch(index);
            }
        }
    }

    /// A price notes how far amounts have expired in the waves that touch its part.
    fn follow_clocks(&mut self, time: WaveTime) {
        for index in 0..self.space.parts {
            if let (KeyedRole::Source(source), Some(HeldPart { body: PartBody::Source(part), .. })) =
                (&self.role, self.parts[index as usize].as_deref())
                && !part.has_followed_clocks(source, time)
            {
                self.touch(index);
            }
        }
    }

    fn rest(&mut self) {
        let is_mapping = matches!(&self.role, KeyedRole::Source(rules) if rules.is_mapping);
        for part in self.parts.iter_mut().flatten().take_while(|_| is_mapping) {
            if let PartBody::Source(source) = &mut part.body {
                source.rest();
            }
        }
    }

    fn due(&self, time: WaveTime) -> Vec<u32> {
        let ranges = time.due().into_iter().filter(|due| !self.wakes.is_empty() && !due.is_empty());
        ranges.flat_map(|due| self.wakes.range((*due.start(), 0)..=(*due.end(), u32::MAX))).map(|it| it.1).collect()
    }

    /// Does nothing if the part is not held.
    fn write(
        &mut self,
        index: u32,
        wave: u64,
        time: WaveTime,
        (meters, tables): (&[&Series], &mut [RowTable]),
        write: impl FnOnce(&mut SourcePart, Writing),
    ) {
        if self.touch(index).is_none() {
            return;
        }
        let (KeyedRole::Source(source), Some(HeldPart { body: PartBody::Source(part), news, .. })) =
            (&self.role, self.parts[index as usize].as_deref_mut())
        else {
            unreachable!("only sources are written")
        };
        let (due_ms, expired_ms) = (part.due_ms(), part.expired_ms(source, time).unwrap_or(0));
        let slots = &mut self.slots;
        let table = tables.get_mut(slots.table).filter(|_| slots.is_quiet);
        let slots = table.map(|table| SlotWriting { index, table, slots });
        write(part, Writing { source, wave, time, expired_ms, meters, news, slots });
        if part.due_ms() != due_ms {
            due_ms.map(|due_ms| self.wakes.remove(&(BY_CLOCKS + due_ms, index)));
            self.wakes.extend(part.due_ms().map(|due_ms| (BY_CLOCKS + due_ms, index)));
        }
    }

    fn settle_source(
        &mut self,
        (tables, wave, time): (&[RowTable], u64, WaveTime),
        given: &mut Vec<(u64, Option<Value>)>,
        delta: &mut DeltaWriter,
    ) {
        self.touched.sort_unstable();
        let mut by_slots = self.take_given();
        let mut rest = &mut by_slots[..];
        for nth in 0..self.touched.len() {
            let index = self.touched[nth];
            for &ahead in self.touched[nth..].iter().take(PARTS_AHEAD).take_while(|_| nth.is_multiple_of(PARTS_AHEAD)) {
                self.prefetch_news(ahead, tables);
            }
            self.write(index, wave, time, (&[], &mut []), |part, writing| part.settle(writing, given));
            self.settle(index, (self.split_part(tables, &mut rest, index), given), (tables, wave), delta);
        }
        self.return_given(by_slots);
    }

    /// Fetches what settling a source's part will touch.
    fn prefetch_news(&self, index: u32, tables: &[RowTable]) {
        if let Some(HeldPart { values, news, body: PartBody::Source(source), .. }) =
            self.parts[index as usize].as_deref()
            && news.has_dated()
        {
            let changed = news.changes.iter().map(|change| change.key);
            values.prefetch(news.amounts.run_keys().chain(changed.clone()));
            source.prefetch_keys(changed.clone());
            tables.get(self.slots.table).into_iter().for_each(|table| table.prefetch_keys(index, changed.clone()));
        }
    }

    /// The values that runs have left by slots, part by part.
    fn take_given(&mut self) -> Vec<Given> {
        sort_by_part(&mut self.slots.given, |it| it.slot.part);
        std::mem::take(&mut self.slots.given)
    }

    /// Takes a part's from the start of the rest.
    fn split_part<'a>(&self, tables: &[RowTable], rest: &mut &'a mut [Given], index: u32) -> &'a mut [Given] {
        let len = rest.iter().take_while(|it| it.slot.part == index).count();
        self.prefetch_values(tables, rest, len);
        rest.split_off_mut(..len).expect("it has so many")
    }

    fn return_given(&mut self, mut room: Vec<Given>) {
        empty_for_like_wave(&mut room);
        self.slots.given = room;
    }

    /// Once all its parts, owned or mirrored, have their news.
    fn keep_ledgers(&mut self, facts: Facts) {
        // An edit may begin the ledger of a mirror that has no news.
        for index in (0..self.space.parts).take_while(|_| facts.is_edit_wave()) {
            if self.parts[index as usize].as_ref().is_some_and(|part| part.ledger.is_some()) {
                self.touch(index);
            }
        }
        for &index in &self.touched {
            if let Some(HeldPart { ledger: Some(ledger), news, values, .. }) = self.parts[index as usize].as_deref_mut()
            {
                ledger.follow(news, values, facts);
            }
        }
    }

    /// The side that reads the inputs has it.
    pub fn lapse<'a>(&self, graph: &'a Graph) -> Option<&'a Lapse> {
        graph.lapse(self.id).filter(|_| self.is_partial == graph.gathers(self.id))
    }

    /// The owned parts that must run, rising.
    fn parts_to_run(&mut self, wave @ KeyedWave { facts, signals: before, .. }: KeyedWave) -> Vec<u32> {
        let (mut indexes, lapse) = (self.due(facts.time()), self.lapse(facts.graph()));
        let goes_by_slots = self.goes_by_slots(facts.graph());
        let KeyedRole::Reactor(KeyedReactor { operator, aligned, has_new_parts, .. }) = &mut self.role else {
            return indexes;
        };
        match operator.begin(wave) {
            _ if std::mem::take(has_new_parts) || facts.is_edit_wave() => return self.owned.clone(),
            Reach::All => return self.owned.clone(),
            Reach::Parts(more) => indexes.extend(more),
            Reach::None => {}
        }
        if lapse.is_some_and(|it| lapses::concerns_the_first(it, wave)) {
            indexes.push(0);
        }
        for input in aligned.iter().map(|&place| &before[place]) {
            let has_news = |&&index: &&u32| input.parts[index as usize].as_ref().is_some_and(|it| !it.news.is_empty());
            match goes_by_slots && !input.slots.supplies.is_empty() {
                true => indexes.extend(&input.slots.unusual),
                false => indexes.extend(input.touched.iter().filter(has_news)),
            }
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes.retain(|&index| self.parts[index as usize].as_ref().is_some_and(|part| part.is_owned));
        indexes
    }

    /// Cells get a bar in different waves, and a replay has the parts of them all.
    fn bars(&self) -> Option<Barred> {
        let mut all = None;
        for (_, part) in self.owned_parts() {
            let PartBody::Reactor(running) = &part.body else { continue };
            running.quarantine.price_kinds.iter().flat_map(|it| it.iter()).for_each(|it| add_bar(&mut all, it.clone()));
        }
        all
    }

    fn is_stopping(&self, index: u32) -> bool {
        let body = self.parts[index as usize].as_ref().map(|part| &part.body);
        matches!(body, Some(PartBody::Reactor(running)) if running.quarantine.is_stopping())
    }

    fn prefetch(&self, view @ PartView { index, .. }: PartView) {
        if let (KeyedRole::Reactor(reactor), Some(HeldPart { body: PartBody::Reactor(running), values, .. })) =
            (&self.role, self.parts[index as usize].as_deref())
        {
            reactor.operator.prefetch(&running.state, view, values);
        }
    }

    fn run_part(&mut self, view @ PartView { index, wave, .. }: PartView, values: &mut Vec<(u64, Option<Value>)>) {
        let KeyedWave { facts, signals: before, tables, .. } = wave;
        self.touch(index);
        let lapse = self.lapse(facts.graph());
        let (
            KeyedRole::Reactor(reactor),
            Some(HeldPart { body: PartBody::Reactor(running), values: shown, ledger, news, may_defer, .. }),
        ) = (&mut self.role, self.parts[index as usize].as_deref_mut())
        else {
            unreachable!("only owned reactors run")
        };
        self.slots.catch_up(index, &mut running.state);
        let is_new = !std::mem::replace(&mut running.has_run, true);
        let is_added = is_new && facts.is_edit_wave() && !self.is_partial && facts.graph().rule_set() >= RuleSet::Five;
        let starts = is_added.then(RefCell::default);
        let own = self.slots.own(tables, index);
        let view = PartView { is_new, quarantine: Some(&running.quarantine), starts: starts.as_ref(), own, ..view };
        let (News { amounts, changes, deferred, .. }, wakes) = (&mut *news, &mut Vec::new());
        if !running.quarantine.stops_all() {
            let deferring = Some(deferred).filter(|_| *may_defer && running.quarantine.price_kinds.is_none());
            let out = &mut Output { shown, ledger: ledger.as_deref(), amounts, deferring, changes, values, wakes };
            let run = || keeping_pages_open(|| reactor.operator.run(&mut running.state, view, out));
            barring(&running.quarantine.price_kinds, run);
        }
        if let Some(lapse) = lapse {
            let part = Part { signal: self.id, index, is_partial: self.is_partial };
            lapses::set_aside(lapse, part, view, &mut running.lapsed);
        }
        let inputs = reactor.aligned.iter().filter_map(|&place| before[place].parts[index as usize].as_deref());
        running.quarantine.overrule(shown, inputs.map(|input| &input.news), values);
        news.starts = starts.map(|noted| KeyStarts::new(facts.graph(), self.id, &noted.into_inner(), values));
        if !wakes.iter().eq(&running.wakes) {
            running.wakes.iter().for_each(|&wake_ms| _ = self.wakes.remove(&(wake_ms, index)));
            self.wakes.extend(wakes.iter().map(|&wake_ms| (wake_ms, index)));
            running.wakes = std::mem::take(wakes);
        }
        self.slots.note_run(index, running, facts.arrival().clock_ms());
    }

    /// Runs a reactor by slots, and then each part that needs it.
    fn run_reactor(
        &mut self,
        wave: KeyedWave,
        bars: &Option<Barred>,
        given: &mut Vec<(u64, Option<Value>)>,
    ) -> Option<Ran> {
        let mut indexes = barring(bars, || self.parts_to_run(wave));
        let declined = self.run_slots(wave, bars.is_some(), &mut indexes);
        (declined.is_some() || !indexes.is_empty()).then_some(())?;
        let view =
            |index: u32| PartView { declined: declined.as_deref().map(|all| of_part(all, index)), ..wave.part(index) };
        let (mut delta, mut ran, mut by_slots) = (DeltaWriter::new(false), Ran::default(), self.take_given());
        let mut settled = Vec::from_iter(by_slots.iter().map(|it| it.slot.part).dedup().merge(indexes.iter().copied()));
        settled.extend(&self.touched);
        settled.sort();
        settled.dedup();
        let (mut rest, mut nth) = (&mut by_slots[..], 0);
        for index in settled {
            if indexes.get(nth) == Some(&index) {
                if nth.is_multiple_of(PARTS_AHEAD) {
                    indexes[nth..].iter().take(PARTS_AHEAD).for_each(|&index| self.prefetch(view(index)));
                }
                ran.has_stopped |= self.is_partial && self.is_stopping(index);
                self.run_part(view(index), given);
                nth += 1;
            }
            let number = wave.facts.arrival().wave;
            self.settle(
                index,
                (self.split_part(wave.tables, &mut rest, index), given),
                (wave.tables, number),
                &mut delta,
            );
            if !self.slots.is_quiet {
                self.tell(wave.part(index), &mut ran);
            }
        }
        self.return_given(by_slots);
        self.keep_ledgers(wave.facts);
        let KeyedRole::Reactor(reactor) = &mut self.role else { unreachable!("only reactors run") };
        ran.gathered = barring(bars, || reactor.operator.finish(wave));
        Some(Ran { delta: Some(delta.finish()).filter(|delta| !delta.is_empty() && !self.is_partial), ..ran })
    }

    /// Adds what other engines need of a part that is settled.
    fn tell(&mut self, view @ PartView { index, wave, .. }: PartView, ran: &mut Ran) {
        let (KeyedRole::Reactor(reactor), Some(part)) = (&self.role, self.parts[index as usize].as_deref_mut()) else {
            return;
        };
        ran.told.extend((part.is_told && part.news.has_dated()).then(|| part.news.told(index)));
        ran.starts.extend(part.news.starts.iter().filter(|_| part.is_told).map(|starts| (index, starts.clone())));
        if wave.facts.is_edit_wave() && wave.graph().can_jump(wave.facts.reactor()) {
            let changed = part.news.changed.iter().map(|&(key, _)| key);
            part.news.jumped = changed.filter(|&key| !reactor.operator.has_moved(view, key)).collect();
            // Even a part that is not told may be looked up elsewhere.
            ran.jumps.extend((!part.news.jumped.is_empty()).then(|| (index, part.news.jumped.clone())));
        }
    }
}

fn of_part<'a>(all: &'a [Declined<'a>], index: u32) -> &'a [Declined<'a>] {
    let rest = &all[all.partition_point(|it| it.slot.part < index)..];
    &rest[..rest.partition_point(|it| it.slot.part == index)]
}

impl KeyedCircuit {
    pub fn is_empty(&self) -> bool {
        self.signals.is_empty()
    }

    fn signal(&self, id: SignalId) -> Option<&KeyedSignal> {
        Some(&self.signals[KeyedSignal::place(&self.signals, id, false)?])
    }

    fn signal_mut(&mut self, id: SignalId) -> Option<&mut KeyedSignal> {
        KeyedSignal::place(&self.signals, id, false).map(|place| &mut self.signals[place])
    }

    /// Opens a wave, and lets in the held readings whose time has come.
    pub fn begin(&mut self, graph: &Graph, wave: u64, time: WaveTime) {
        if self.declines_slots || graph.edit_wave() == Some(wave) {
            self.write_back();
            self.tables.clear();
            self.signals.iter_mut().for_each(|signal| signal.slots = SignalSlots::default());
        } else if self.tables.is_empty() {
            self.tables = lay_out(&mut self.signals, graph);
        }
        let before_ms = self.time.clock_ms();
        let is_same_day = (before_ms..(before_ms + 1).next_multiple_of(DAY_MS)).contains(&time.clock_ms());
        let is_rest_due = time.time_ms / REST_MS != self.time.time_ms / REST_MS;
        (self.next, self.wave, self.time) = (0, wave, time);
        for source in self.signals.iter_mut().take_while(|it| matches!(it.role, KeyedRole::Source(_))) {
            if is_rest_due {
                source.rest();
            }
            if !is_same_day {
                source.follow_clocks(time);
            }
            source
                .due(time)
                .into_iter()
                .for_each(|index| source.write(index, wave, time, (&[], &mut []), SourcePart::release));
        }
    }

    fn write(&mut self, id: SignalId, key: u64, write: impl FnOnce(&mut SourcePart, Writing)) {
        self.write_queued();
        if let Some(place) = KeyedSignal::place(&self.signals, id, false) {
            self.write_part(place, self.signals[place].space.part_of(key), write);
        }
    }

    fn write_part(&mut self, place: usize, index: u32, write: impl FnOnce(&mut SourcePart, Writing)) {
        let (wave, time) = (self.wave, self.time);
        let (before, [source, after @ ..]) = self.signals.split_at_mut(place) else { unreachable!("it is there") };
        let KeyedRole::Source(rules) = &source.role else { return };
        if rules.meters.is_empty() {
            return source.write(index, wave, time, (&[], &mut self.tables), write);
        }
        let meters = before.iter().chain(&*after).filter(|signal| rules.meters.contains(&signal.id));
        let meters = Vec::from_iter(meters.filter_map(|signal| match &signal.parts[index as usize].as_ref()?.body {
            PartBody::Source(part) => Some(part.series()),
            _ => None,
        }));
        source.write(index, wave, time, (&meters, &mut self.tables), write);
    }

    pub fn note_outage(&mut self, id: SignalId) {
        if let Some(place) = KeyedSignal::place(&self.signals, id, false) {
            self.write_part(place, 0, |part, writing| part.outages.note(writing.time, u64::MAX));
        }
    }

    pub fn write_undated(&mut self, id: SignalId, key: u64, value: Value) {
        self.write(id, key, |part, writing| part.write_undated(key, value, writing));
    }

    pub fn write_fact(&mut self, id: SignalId, fact: Fact, sender: Sender) {
        if let Fact { key, at_ms: start_ms, until_ms, value: Some(Value::Int(int)), revision, is_replaced: false } =
            fact
            && until_ms.is_none_or(|until_ms| until_ms > start_ms)
        {
            let (step_ms, shape) = until_ms.map_or((1, Shape::Point), |until_ms| (until_ms - start_ms, Shape::Span));
            let run = Run { key, start_ms, step_ms, shape, is_taken_back: false, ints: &[int] };
            return self.write_run(id, run, revision, sender);
        }
        self.write(id, fact.key, |part, writing| part.write_fact(fact, sender, writing));
    }

    pub fn write_run(&mut self, id: SignalId, run: Run, revision: u64, sender: Sender) {
        let known = Some(self.written).filter(|&place| self.signals.get(place).is_some_and(|it| it.id == id));
        if let Some(place) =
            known.or_else(|| KeyedSignal::place(&self.signals, id, false)).filter(|_| !run.ints.is_empty())
        {
            self.written = place;
            self.queue.push(place, self.signals[place].space.part_of(run.key), run, revision, sender);
        }
        if self.queue.is_full() {
            self.write_queued();
        }
    }

    fn write_queued(&mut self) {
        if self.queue.is_empty() {
            return;
        }
        let mut queue = std::mem::take(&mut self.queue);
        let all = queue.by_part();
        let (mut later, mut fetched) = (all.iter(), 0);
        for &writes in &all {
            while let Some(&ahead) = (fetched < 2 * WRITES_AHEAD).then(|| later.next()).flatten() {
                self.prefetch(ahead);
                fetched += ahead.iter().len();
            }
            fetched -= writes.iter().len();
            let write =
                |part: &mut SourcePart, writing: Writing| keeping_pages_open(|| part.write_runs(writes, writing));
            self.write_part(writes.signal(), writes.part(), write);
        }
        queue.clear();
        self.queue = queue;
    }

    fn prefetch(&self, writes: Writes) {
        let signal = &self.signals[writes.signal()];
        if let Some(HeldPart { body: PartBody::Source(part), .. }) = signal.parts[writes.part() as usize].as_deref() {
            part.prefetch(writes);
            if !signal.slots.supplies.is_empty() {
                self.tables[signal.slots.table].prefetch_keys(writes.part(), writes.keys());
            }
        }
    }

    /// Takes what another engine has reported, as far as it concerns the parts that are mirrored here.
    pub fn import(&mut self, id: SignalId, delta: &KeyDelta) {
        let Some(signal) = self.signal_mut(id) else { return };
        for (key, value) in delta.iter() {
            if let Some(part) = signal.touch(signal.space.part_of(key)) {
                let before = part.error_count;
                part.set(key, value);
                signal.error_count = part.error_count + signal.error_count - before;
            }
        }
    }

    pub fn hear(&mut self, id: SignalId, told: Told) {
        if let Some(part) = self.signal_mut(id).and_then(|signal| signal.touch(told.part)) {
            part.news.hear(told);
        }
    }

    pub fn hear_starts(&mut self, id: SignalId, index: u32, starts: KeyStarts) {
        if let Some(part) = self.signal_mut(id).and_then(|signal| signal.touch(index)) {
            part.news.starts = Some(starts);
        }
    }

    pub fn hear_jumps(&mut self, id: SignalId, index: u32, keys: Vec<u64>) {
        if let Some(part) = self.signal_mut(id).and_then(|signal| signal.touch(index)) {
            part.news.jumped = keys;
        }
    }

    /// Does nothing if the part is not owned. It runs in the open wave, or else in the next.
    pub fn quarantine(&mut self, part: Part, name: &str, key: Option<u64>, cause: &crate::Stoppage) {
        let Some(place) = KeyedSignal::place(&self.signals, part.signal, part.is_partial) else { return };
        let KeyedSignal { parts, wakes, slots, .. } = &mut self.signals[place];
        if let Some(HeldPart { body: PartBody::Reactor(running), is_unsaved, .. }) =
            parts[part.index as usize].as_deref_mut()
        {
            running.quarantine.add(name, key, cause);
            slots.note_quarantine(part.index);
            self.bars.clear();
            running.wakes.push(0);
            wakes.insert((0, part.index));
            *is_unsaved = true;
        }
    }

    /// The signal that is to run next in the open wave.
    #[inline]
    pub fn next_id(&self) -> Option<SignalId> {
        self.signals.get(self.next).map(|signal| signal.id)
    }

    /// All plain signals before it have run.
    pub fn run_next(&mut self, facts: Facts) -> Ran {
        self.write_queued();
        if self.bars.is_empty() {
            self.bars.extend(self.signals.iter().map(KeyedSignal::bars));
        }
        let bars = &self.bars[self.next];
        let (before, [signal, ..]) = self.signals.split_at_mut(self.next) else { unreachable!("one is next") };
        self.next += 1;
        if facts.is_edit_wave() && facts.graph().rule_set() >= RuleSet::Five {
            signal.touch_readings();
        }
        let ran = match &signal.role {
            KeyedRole::Reactor(KeyedReactor { plain, .. }) => {
                let wave = KeyedWave { facts, signals: before, plain: &plain.clone(), tables: &self.tables };
                signal.run_reactor(wave, bars, &mut self.given)
            }
            KeyedRole::Source(_) if !signal.touched.is_empty() => {
                let mut delta = DeltaWriter::new(false);
                signal.settle_source((&self.tables, self.wave, self.time), &mut self.given, &mut delta);
                Some(Ran { delta: Some(delta.finish()).filter(|delta| !delta.is_empty()), ..Ran::default() })
            }
            _ => None,
        };
        if ran.is_none() {
            signal.keep_ledgers(facts);
        }
        signal.feed_news(&mut self.tables);
        ran.unwrap_or_default()
    }

    /// Brings all maps up to the rows.
    pub fn write_back(&mut self) {
        self.signals.iter_mut().for_each(|signal| signal.write_back(&self.tables));
    }

    pub fn invariant(&self) -> Invariant {
        self.tables.iter().try_for_each(RowTable::invariant)?;
        self.signals.iter().try_for_each(|signal| signal.invariant(&self.tables))
    }

    pub fn end_wave(&mut self) {
        for signal in &mut self.signals {
            signal.end_slotted_wave(&self.tables);
            let KeyedSignal { parts, touched, role, .. } = signal;
            for index in touched.drain(..) {
                let part = parts[index as usize].as_mut().expect("it has been touched");
                part.news.end_wave();
                part.is_touched = false;
                part.ledger.iter_mut().for_each(|ledger| ledger.changes.clear());
                if let (KeyedRole::Source(source), PartBody::Source(part)) = (&*role, &mut part.body) {
                    part.end_wave(source, self.time);
                }
            }
        }
    }

    /// The values of each owned part of a signal. A clone costs little, and stays as it is.
    pub fn values(&self, id: SignalId) -> impl Iterator<Item = (u32, &KeyMap<Value>)> {
        self.signal(id).into_iter().flat_map(move |signal| {
            signal.owned_parts().map(move |(index, part)| {
                let patched = || signal.patched_values(&self.tables, index, part);
                (index, part.current_values.get_or_init(patched).as_ref().unwrap_or(&part.values))
            })
        })
    }

    /// `None` too if the key's part is not owned.
    pub fn value(&self, id: SignalId, key: u64) -> Option<Value> {
        let signal = self.signal(id)?;
        let index = signal.space.part_of(key);
        let part = signal.parts[index as usize].as_ref().filter(|part| part.is_owned)?;
        signal.value_in_row(&self.tables, index, key).or_else(|| part.values.get(key).cloned())
    }

    /// Likewise.
    pub fn rise(&self, id: SignalId, key: u64) -> Option<Box<crate::Rise>> {
        let signal = self.signal(id)?;
        match (&signal.role, &signal.parts[signal.space.part_of(key) as usize].as_ref()?.body) {
            (KeyedRole::Reactor(reactor), PartBody::Reactor(running)) => reactor.operator.rise(&running.state, key),
            _ => None,
        }
    }

    /// What each owned part has set aside.
    pub fn set_aside(&self) -> impl Iterator<Item = (SignalId, &SetAside)> {
        self.signals.iter().flat_map(|signal| {
            let lists = signal.owned_parts().flat_map(|(_, part)| match (&signal.role, &part.body) {
                (KeyedRole::Reactor(reactor), PartBody::Reactor(running)) => {
                    [reactor.operator.set_aside(&running.state), Some(&running.lapsed)]
                }
                (_, PartBody::Source(source)) => [source.aside(), None],
                _ => [None; 2],
            });
            lists.flatten().map(|list| (signal.id, list))
        })
    }
}

impl KeyedSignal {
    pub fn owned_parts(&self) -> impl Iterator<Item = (u32, &HeldPart)> {
        self.owned.iter().filter_map(|&index| Some((index, self.parts[index as usize].as_deref()?)))
    }
}
