//! The keyed signals of one engine, wave by wave. A wave costs the parts that it touches.

use super::lapses;
use super::operator::AnyOperator;
use super::part::{Body, HeldPart};
use super::queue::WriteQueue;
use super::source::{SourceRules, Writing};
use super::{KeyDelta, KeyMap, KeyedWave, News, Output, PartView, Reach, Run, Shape, SourcePart, Starts, Told};
use crate::engine::metering::prices::{Barred, add_bar, barring};
use crate::engine::plain::Facts;
use crate::model::graph::dates::Lapse;
use crate::model::source::expiry::DAY_MS;
use crate::storage::store::{Series, keeping_pages_open};
use crate::types::key_delta::DeltaWriter;
use crate::types::time::BY_CLOCKS;
use crate::{Fact, Graph, KeySpace, Part, RuleSet, Sender, SetAside, SignalId, Value, WaveTime};
use bytes::Bytes;
use std::cell::RefCell;
use std::collections::BTreeSet;

/// A part often has only a key or two in a wave, so the rows of this many are fetched together.
const PARTS_AHEAD: usize = 16;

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
    /// By signal, the bars of all its parts. Empty until it is needed, and after a quarantine.
    bars: Vec<Option<Barred>>,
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
    pub role: Role,
}

pub(super) enum Role {
    Source(SourceRules),
    Reactor(Reactor),
    Mirror,
}

pub(super) struct Reactor {
    pub operator: Box<dyn AnyOperator>,
    /// The places of the signals that it reads part by part.
    pub aligned: Vec<usize>,
    pub plain: Vec<SignalId>,
    /// Some part has never run.
    pub has_new_parts: bool,
}

/// What one signal has made in a wave.
#[derive(Default)]
pub(crate) struct Ran {
    pub delta: Option<KeyDelta>,
    pub told: Vec<Told>,
    /// By part.
    pub starts: Vec<(u32, Starts)>,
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
    fn touch(&mut self, index: u32) -> Option<&mut HeldPart> {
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
            if matches!(body, Some(Body::Source(part)) if part.kept(false).has_updates) {
                self.touch(index);
            }
        }
    }

    /// A price notes how far amounts have expired in the waves that touch its part.
    fn follow_clocks(&mut self, time: WaveTime) {
        for index in 0..self.space.parts {
            if let (Role::Source(source), Some(HeldPart { body: Body::Source(part), .. })) =
                (&self.role, self.parts[index as usize].as_deref())
                && !part.has_followed_clocks(source, time)
            {
                self.touch(index);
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
        meters: &[&Series],
        write: impl FnOnce(&mut SourcePart, Writing),
    ) {
        if self.touch(index).is_none() {
            return;
        }
        let (Role::Source(source), Some(HeldPart { body: Body::Source(part), news, .. })) =
            (&self.role, self.parts[index as usize].as_deref_mut())
        else {
            unreachable!("only sources are written")
        };
        let (due_ms, expired_ms) = (part.due_ms(), part.expired_ms(source, time).unwrap_or(0));
        write(part, Writing { source, wave, time, expired_ms, meters, news });
        if part.due_ms() != due_ms {
            due_ms.map(|due_ms| self.wakes.remove(&(BY_CLOCKS + due_ms, index)));
            self.wakes.extend(part.due_ms().map(|due_ms| (BY_CLOCKS + due_ms, index)));
        }
    }

    fn settle_source(
        &mut self,
        wave: u64,
        time: WaveTime,
        given: &mut Vec<(u64, Option<Value>)>,
        delta: &mut DeltaWriter,
    ) {
        self.touched.sort_unstable();
        for nth in 0..self.touched.len() {
            let index = self.touched[nth];
            for &ahead in self.touched[nth..].iter().take(PARTS_AHEAD).take_while(|_| nth.is_multiple_of(PARTS_AHEAD)) {
                if let Some(HeldPart { values, news, .. }) = self.parts[ahead as usize].as_deref() {
                    values.prefetch(news.amounts.run_keys().chain(news.changes.iter().map(|change| change.key)));
                }
            }
            self.write(index, wave, time, &[], |part, writing| part.settle(writing, given));
            self.touch(index).expect("it has been written to").settle(given, wave, delta);
        }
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
    fn lapse<'a>(&self, graph: &'a Graph) -> Option<&'a Lapse> {
        graph.lapse(self.id).filter(|_| self.is_partial == graph.gathers(self.id))
    }

    /// The owned parts that must run, rising.
    fn parts_to_run(&mut self, before: &[Self], facts: Facts, time: WaveTime) -> Vec<u32> {
        let (mut indexes, lapse) = (self.due(time), self.lapse(facts.graph()));
        let Role::Reactor(Reactor { operator, aligned, plain, has_new_parts }) = &mut self.role else { return indexes };
        match operator.begin(KeyedWave { facts, signals: before, plain }) {
            _ if std::mem::take(has_new_parts) || facts.is_edit_wave() => return self.owned.clone(),
            Reach::All => return self.owned.clone(),
            Reach::Parts(more) => indexes.extend(more),
            Reach::None => {}
        }
        if lapse.is_some_and(|it| lapses::concerns_the_first(it, KeyedWave { facts, signals: before, plain })) {
            indexes.push(0);
        }
        for input in aligned.iter().map(|&place| &before[place]) {
            let has_news = |&&index: &&u32| input.parts[index as usize].as_ref().is_some_and(|it| !it.news.is_empty());
            indexes.extend(input.touched.iter().filter(has_news));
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
            let Body::Reactor(running) = &part.body else { continue };
            running.quarantine.price_kinds.iter().flat_map(|it| it.iter()).for_each(|it| add_bar(&mut all, it.clone()));
        }
        all
    }

    fn is_stopping(&self, index: u32) -> bool {
        let body = self.parts[index as usize].as_ref().map(|part| &part.body);
        matches!(body, Some(Body::Reactor(running)) if running.quarantine.is_stopping())
    }

    fn prefetch(&self, index: u32, before: &[Self], facts: Facts) {
        if let (Role::Reactor(reactor), Some(HeldPart { body: Body::Reactor(running), values, .. })) =
            (&self.role, self.parts[index as usize].as_deref())
        {
            let wave = KeyedWave { facts, signals: before, plain: &reactor.plain };
            reactor.operator.prefetch(&running.state, wave.part(index), values);
        }
    }

    fn run_part(&mut self, index: u32, before: &[Self], facts: Facts, values: &mut Vec<(u64, Option<Value>)>) {
        self.touch(index);
        let lapse = self.lapse(facts.graph());
        let (Role::Reactor(reactor), Some(HeldPart { body: Body::Reactor(running), values: shown, ledger, news, .. })) =
            (&mut self.role, self.parts[index as usize].as_deref_mut())
        else {
            unreachable!("only owned reactors run")
        };
        let wave = KeyedWave { facts, signals: before, plain: &reactor.plain };
        let is_new = !std::mem::replace(&mut running.has_run, true);
        let is_added = is_new && facts.is_edit_wave() && !self.is_partial && facts.graph().rule_set() >= RuleSet::Five;
        let starts = is_added.then(RefCell::default);
        let view = PartView { wave, index, is_new, quarantine: Some(&running.quarantine), starts: starts.as_ref() };
        let (News { amounts, changes, .. }, wakes) = (&mut *news, &mut Vec::new());
        if !running.quarantine.stops_all() {
            let out = &mut Output { shown, ledger: ledger.as_deref(), amounts, changes, values, wakes };
            let run = || keeping_pages_open(|| reactor.operator.run(&mut running.state, view, out));
            barring(&running.quarantine.price_kinds, run);
        }
        if let Some(lapse) = lapse {
            let part = Part { signal: self.id, index, is_partial: self.is_partial };
            lapses::set_aside(lapse, part, view, &mut running.lapsed);
        }
        let inputs = reactor.aligned.iter().filter_map(|&place| before[place].parts[index as usize].as_deref());
        running.quarantine.overrule(shown, inputs.map(|input| &input.news), values);
        news.starts = starts.map(|noted| Starts::new(facts.graph(), self.id, &noted.into_inner(), values));
        if !wakes.iter().eq(&running.wakes) {
            running.wakes.iter().for_each(|&wake_ms| _ = self.wakes.remove(&(wake_ms, index)));
            self.wakes.extend(wakes.iter().map(|&wake_ms| (wake_ms, index)));
            running.wakes = std::mem::take(wakes);
        }
    }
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
    pub fn begin(&mut self, wave: u64, time: WaveTime) {
        let before_ms = self.time.clock_ms();
        let is_same_day = (before_ms..(before_ms + 1).next_multiple_of(DAY_MS)).contains(&time.clock_ms());
        (self.next, self.wave, self.time) = (0, wave, time);
        for source in self.signals.iter_mut().take_while(|it| matches!(it.role, Role::Source(_))) {
            if !is_same_day {
                source.follow_clocks(time);
            }
            source.due(time).into_iter().for_each(|index| source.write(index, wave, time, &[], SourcePart::release));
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
        let Role::Source(rules) = &source.role else { return };
        if rules.meters.is_empty() {
            return source.write(index, wave, time, &[], write);
        }
        let meters = before.iter().chain(&*after).filter(|signal| rules.meters.contains(&signal.id));
        let meters = Vec::from_iter(meters.filter_map(|signal| match &signal.parts[index as usize].as_ref()?.body {
            Body::Source(part) => Some(part.series()),
            _ => None,
        }));
        source.write(index, wave, time, &meters, write);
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
        if let Some(place) = KeyedSignal::place(&self.signals, id, false).filter(|_| !run.ints.is_empty()) {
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
        for some in queue.by_part().chunks(PARTS_AHEAD) {
            for writes in some {
                if let Some(HeldPart { body: Body::Source(part), .. }) =
                    self.signals[writes.signal()].parts[writes.part() as usize].as_deref()
                {
                    part.prefetch(*writes);
                }
            }
            for &writes in some {
                self.write_part(writes.signal(), writes.part(), |part, writing| part.write_runs(writes, writing));
            }
        }
        queue.clear();
        self.queue = queue;
    }

    /// Takes what another engine has reported, as far as it concerns the parts that are mirrored here.
    pub fn import(&mut self, id: SignalId, delta: &KeyDelta) {
        let Some(signal) = self.signal_mut(id) else { return };
        for (key, value) in delta.iter() {
            if let Some(part) = signal.touch(signal.space.part_of(key)) {
                part.set(key, value);
            }
        }
    }

    pub fn hear(&mut self, id: SignalId, told: Told) {
        if let Some(part) = self.signal_mut(id).and_then(|signal| signal.touch(told.part)) {
            part.news.hear(told);
        }
    }

    pub fn hear_starts(&mut self, id: SignalId, index: u32, starts: Starts) {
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
    pub fn quarantine(&mut self, part: Part, name: &str, key: Option<u64>, cause: &str) {
        let Some(place) = KeyedSignal::place(&self.signals, part.signal, part.is_partial) else { return };
        let KeyedSignal { parts, wakes, .. } = &mut self.signals[place];
        if let Some(HeldPart { body: Body::Reactor(running), is_unsaved, .. }) =
            parts[part.index as usize].as_deref_mut()
        {
            running.quarantine.add(name, key, cause);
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
        let indexes = if matches!(signal.role, Role::Reactor(_)) {
            barring(bars, || signal.parts_to_run(before, facts, self.time))
        } else {
            Vec::new()
        };
        if indexes.is_empty() && (signal.touched.is_empty() || !matches!(signal.role, Role::Source(_))) {
            signal.keep_ledgers(facts);
            return Ran::default();
        }
        let (mut delta, mut ran) = (DeltaWriter::new(false), Ran::default());
        for (nth, &index) in indexes.iter().enumerate() {
            if nth.is_multiple_of(PARTS_AHEAD) {
                indexes[nth..].iter().take(PARTS_AHEAD).for_each(|&index| signal.prefetch(index, before, facts));
            }
            ran.has_stopped |= signal.is_partial && signal.is_stopping(index);
            signal.run_part(index, before, facts, &mut self.given);
            let part = signal.parts[index as usize].as_deref_mut().expect("it has run");
            part.settle(&mut self.given, self.wave, &mut delta);
            ran.told.extend((part.is_told && part.news.has_dated()).then(|| part.news.told(index)));
            ran.starts.extend(part.news.starts.iter().filter(|_| part.is_told).map(|starts| (index, starts.clone())));
            if facts.is_edit_wave()
                && facts.graph().can_jump(facts.reactor())
                && let Role::Reactor(Reactor { operator, plain, .. }) = &signal.role
            {
                let view = KeyedWave { facts, signals: before, plain }.part(index);
                let changed = part.news.changed.iter().map(|&(key, _)| key);
                part.news.jumped = changed.filter(|&key| !operator.has_moved(view, key)).collect();
                // Even a part that is not told may be looked up elsewhere.
                ran.jumps.extend((!part.news.jumped.is_empty()).then(|| (index, part.news.jumped.clone())));
            }
        }
        signal.keep_ledgers(facts);
        match &mut signal.role {
            Role::Reactor(Reactor { operator, plain, .. }) => {
                ran.gathered = barring(bars, || operator.finish(KeyedWave { facts, signals: before, plain }));
            }
            _ => signal.settle_source(self.wave, self.time, &mut self.given, &mut delta),
        }
        Ran { delta: Some(delta.finish()).filter(|delta| !delta.is_empty() && !signal.is_partial), ..ran }
    }

    pub fn end_wave(&mut self) {
        for KeyedSignal { parts, touched, role, .. } in &mut self.signals {
            for index in touched.drain(..) {
                let part = parts[index as usize].as_mut().expect("it has been touched");
                part.news.end_wave();
                part.is_touched = false;
                part.ledger.iter_mut().for_each(|ledger| ledger.changes.clear());
                if let (Role::Source(source), Body::Source(part)) = (&*role, &mut part.body) {
                    part.end_wave(source, self.time);
                }
            }
        }
    }

    /// The values of each owned part of a signal. A clone costs little, and stays as it is.
    pub fn values(&self, id: SignalId) -> impl Iterator<Item = (u32, &KeyMap<Value>)> {
        self.signal(id).into_iter().flat_map(KeyedSignal::owned_parts).map(|(index, part)| (index, &part.values))
    }

    /// `None` too if the key's part is not owned.
    pub fn value(&self, id: SignalId, key: u64) -> Option<&Value> {
        let signal = self.signal(id)?;
        signal.parts[signal.space.part_of(key) as usize].as_ref().filter(|part| part.is_owned)?.values.get(key)
    }

    /// What each owned part has set aside.
    pub fn set_aside(&self) -> impl Iterator<Item = (SignalId, &SetAside)> {
        self.signals.iter().flat_map(|signal| {
            let lists = signal.owned_parts().flat_map(|(_, part)| match (&signal.role, &part.body) {
                (Role::Reactor(reactor), Body::Reactor(running)) => {
                    [reactor.operator.set_aside(&running.state), Some(&running.lapsed)]
                }
                (_, Body::Source(source)) => [source.aside(), None],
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
