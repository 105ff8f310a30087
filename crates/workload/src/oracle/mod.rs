//! A sequential evaluator, written apart from the engine so that the two can check each other.
//!
//! `rules` says what each dated result is, given the facts. `books` keeps the facts, and narrows a wave's work to what it
//! has touched. `kinds` and the files beside it turn that into each signal's value. `keyed` judges all that rests on keys.

mod books;
mod by_key;
mod change;
mod doubts;
mod formulas;
mod fresh;
mod handovers;
mod invoices;
mod keyed;
mod kinds;
mod latches;
mod number;
mod periods;
mod recent;
mod revised;
mod rules;
mod set_back;
mod sources;
mod successions;
mod tallies;
mod unconfirmed;
mod witness;

pub use set_back::advised_ms;
pub use witness::{edited_engine, graph_under, raised_engine, whole_engine};

use books::Books;
use doubts::Doubt;
use keyed::{KeyJudge, Scene, Shown};
use kinds::{Model, Verdict, View};
use rayon::prelude::*;
use rules::time::Moment;
use sources::Merged;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tallies::Tallies;
use wavefront_graph::{Engine, Graph, SeriesQuery, SeriesRow, SignalId, Update, Value, WaveTime};

/// A wave that tallies this many sources has its reactors worked out level by level, if the levels are few.
const PARALLEL_SOURCES_MIN: usize = 10_000;
const PARALLEL_LEVELS_MAX: u32 = 64;

/// What every signal must be after each wave.
///
/// The contract leaves some things open: the outputs of users' kinds, how floats are rounded, which statement a `close`
/// shows, and whether a bill is unknown once a cluster may have forgotten what it needs. For those the oracle asks its
/// *witness*, one plain engine, and takes its value if the contract allows that value.
pub struct Oracle {
    state: State,
    models: Vec<Model>,
    witness: Option<Engine>,
    declines_slots: bool,
    keys: KeyJudge,
    invoices: invoices::Invoices,
    latches: latches::Latches,
    unconfirmed: unconfirmed::Unconfirmed,
    merged: Vec<Merged>,
    /// One bit for each signal: whether it is a reactor that is worked out in every wave, and whether an input has news.
    timed: Vec<u64>,
    news: Vec<u64>,
    /// By reactor, once a wave has needed them: the most reactors on a path to it.
    levels: Vec<u32>,
    written: Vec<SignalId>,
    changed: Vec<SignalId>,
    has_shortcuts: bool,
    /// How many reactors' values it has worked out, and how many it has left to the witness.
    verdicts: [u64; 2],
}

/// All that a model reads.
struct State {
    graph: Arc<Graph>,
    now: Moment,
    time: WaveTime,
    memory: Memory,
    values: Vec<Value>,
    error_count: usize,
    /// These three are empty without a witness. Of a signal with `per`, the value is its last change.
    shown: Vec<Shown>,
    witnessed: Vec<Value>,
    doubts: Vec<Doubt>,
}

enum Memory {
    Facts(Box<Books>),
    Tallies(Tallies),
}

impl Memory {
    /// Whether any has had an update in this wave, which a resend or a correction is not.
    fn has_updates(&self, signals: &[SignalId]) -> bool {
        match self {
            Self::Facts(books) => signals.iter().any(|&id| books.facts.updates(id).has_new_update),
            Self::Tallies(tallies) => tallies.count(signals) > 0,
        }
    }
}

/// Empty for a user's kind, which may have a standard one's name.
fn standard_kind(graph: &Graph, id: SignalId) -> &str {
    if graph.is_source(id) || graph.has_own_kind(id) { "" } else { graph.kind(id) }
}

fn params(graph: &Graph, id: SignalId) -> serde_json::Value {
    let given = || serde_json::from_str::<serde_json::Map<_, _>>(graph.params(id)).unwrap_or_default().into();
    if graph.is_source(id) { serde_json::Value::Null } else { given() }
}

fn is_float(graph: &Graph, id: SignalId) -> bool {
    graph.value_type(id).name() == "float"
}

impl State {
    fn view(&self, id: SignalId, is_start: bool) -> View<'_> {
        let Self { graph, now, time, memory, values, .. } = self;
        let (doubt, witnessed) =
            (self.doubts.get(id.index()).copied().unwrap_or_default(), self.witnessed.get(id.index()));
        View {
            graph,
            id,
            now: *now,
            time: *time,
            is_start,
            values,
            has_errors: self.error_count > 0,
            memory,
            doubt,
            witnessed,
        }
    }

    /// Gives the reactor's value, and whether that is the witness's word alone.
    fn judge(&self, id: SignalId, model: &mut Model, is_start: bool) -> (Value, bool) {
        let view = self.view(id, is_start);
        let verdict = model.judge(&view);
        let is_open = matches!(verdict, Verdict::Open);
        (view.settle(verdict), is_open)
    }

    /// `None` if the graph has no keys.
    fn scene(&self) -> Option<Scene<'_>> {
        self.any_scene().filter(|_| self.graph.has_keys())
    }

    fn any_scene(&self) -> Option<Scene<'_>> {
        let Self { graph, now, memory: Memory::Facts(books), values, shown, doubts, .. } = self else { return None };
        let (facts, onsets, stray_place) = (&books.facts, &books.onsets, keyed::StrayPlace::ByClocks);
        Some(Scene { graph, facts, now: *now, values, shown, doubts, onsets, stray_place })
    }

    fn hear(&mut self, witness: &Engine) {
        self.witnessed.clear();
        self.shown.resize_with(self.graph.len(), Shown::default);
        self.witnessed.extend(self.graph.ids().map(|id| match self.graph.space(id) {
            Some(_) => self.shown[id.index()].hear(witness, id),
            None => witness.value(id).expect("it has every signal").clone(),
        }));
    }

    /// Gives the next signal its first value, and a reactor its model.
    fn start(&mut self, id: SignalId) -> Option<Model> {
        let mut model = (!self.graph.is_source(id)).then(|| Model::new(&self.graph, id, &self.memory));
        let view = self.view(id, true);
        let value = model
            .as_mut()
            .map_or_else(|| view.settle(Verdict::Is(sources::unwritten(&view))), |it| self.judge(id, it, true).0);
        if let Memory::Facts(books) = &mut self.memory {
            books.facts.first_values[id.index()] = value.clone();
        }
        self.push(value);
        model
    }

    fn push(&mut self, value: Value) {
        self.error_count += usize::from(value.is_error());
        self.values.push(value);
    }
}

impl Oracle {
    /// The state before the first wave. It keeps every update.
    pub fn new(graph: Arc<Graph>) -> Self {
        let mut books = Box::new(Books::new(&graph));
        books.record_all();
        Self::start(graph, Memory::Facts(books), true)
    }

    /// For a graph that is never edited. It keeps updates only if some will have dates, and has a witness only if it needs one.
    pub fn of_fixed_graph(graph: Arc<Graph>, has_dates: bool) -> Self {
        if graph.has_keys() {
            return Self::new(graph);
        }
        let memory =
            if has_dates { Memory::Facts(Box::new(Books::new(&graph))) } else { Memory::Tallies(Tallies::new(&graph)) };
        let is_plain = |id: SignalId| {
            let is_plain =
                |model| !matches!(model, Model::Witnessed | Model::ByKey(_) | Model::Periods(_) | Model::Fresh(_));
            match graph.value_type(id).name() {
                "int" if graph.is_source(id) => true,
                "int" | "bool" => !graph.is_source(id) && is_plain(Model::new(&graph, id, &memory)),
                _ => false,
            }
        };
        let is_doubtful = matches!(&memory, Memory::Facts(books) if doubts::can_arise(&graph, &books.facts));
        let needs_witness = is_doubtful || !graph.ids().all(is_plain);
        Self::start(graph, memory, needs_witness)
    }

    /// It works out every result from all the facts in every wave, which is slow.
    pub fn without_shortcuts(self) -> Self {
        Self { has_shortcuts: false, ..self }
    }

    /// Its witness [declines slots](Engine::decline_slots), so an engine that agrees with it has the same values by both plans.
    #[must_use]
    pub fn without_slots(self) -> Self {
        Self { declines_slots: true, ..self }
    }

    fn start(graph: Arc<Graph>, memory: Memory, has_witness: bool) -> Self {
        let (now, time, values, shown, witnessed, doubts) = Default::default();
        let mut state =
            State { graph: graph.clone(), now, time, memory, values, error_count: 0, shown, witnessed, doubts };
        let witness = has_witness.then(|| whole_engine(&graph));
        witness.iter().for_each(|witness| state.hear(witness));
        if let (Memory::Facts(books), true) = (&state.memory, has_witness) {
            state.doubts = vec![Doubt::default(); graph.len()];
            doubts::survey(&graph, &books.facts, &mut state.doubts);
        }
        let models = graph.ids().filter_map(|id| state.start(id)).collect();
        let (merged, timed, news, levels, written, changed, verdicts) = Default::default();
        let mut oracle = Self {
            state,
            models,
            witness,
            declines_slots: false,
            keys: KeyJudge::new(&graph),
            invoices: Default::default(),
            latches: Default::default(),
            unconfirmed: Default::default(),
            merged,
            timed,
            news,
            levels,
            written,
            changed,
            has_shortcuts: true,
            verdicts,
        };
        oracle.mark_timed();
        oracle
    }

    fn mark_timed(&mut self) {
        let (graph, has_facts) = (&self.state.graph, matches!(self.state.memory, Memory::Facts(_)));
        (self.timed, self.news) = (vec![0; graph.len().div_ceil(64)], vec![0; graph.len().div_ceil(64)]);
        let reactors = graph.ids().skip(graph.source_count()).zip(&self.models);
        reactors.filter(|(_, model)| has_facts || model.is_timed()).for_each(|(id, _)| mark(&mut self.timed, &[id]));
        self.merged = vec![Merged::default(); if has_facts { graph.source_count() } else { 0 }];
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.state.graph
    }

    pub fn value(&self, id: SignalId) -> &Value {
        &self.state.values[id.index()]
    }

    /// What a new reader gets: the value, or these keys or all of a keyed output.
    pub fn snapshot(&self, id: SignalId, keys: Option<&[u64]>) -> Value {
        if self.graph().space(id).is_some() {
            return self.state.shown[id.index()].snapshot(keys);
        }
        let witnessed = || self.witness.as_ref().filter(|_| self.graph().value_type(id).is_keyed())?.snapshot(id, keys);
        match id.index().checked_sub(self.graph().source_count()).map(|place| &self.models[place]) {
            Some(Model::ByKey(totals)) if !self.state.view(id, false).doubt.is_open => totals.snapshot(keys),
            _ => witnessed().unwrap_or_else(|| self.value(id).clone()),
        }
    }

    /// One key of a signal with `per`.
    pub fn key_value(&self, id: SignalId, key: u64) -> Option<&Value> {
        self.state.shown.get(id.index())?.values.get(&key)
    }

    pub fn key_values(&self, id: SignalId) -> impl Iterator<Item = (&u64, &Value)> {
        self.state.shown.get(id.index()).into_iter().flat_map(|shown| shown.values.iter())
    }

    /// The reading of a keyed source that holds at this time.
    pub fn reading_at(&self, source: SignalId, key: u64, at_ms: u64) -> Option<&Value> {
        let meter = self.state.scene()?.facts.written[source.index()].meters.get(&key)?;
        meter.as_of(Moment::dated(at_ms), revised::Scope::All)?.value.as_ref()
    }

    /// What a group of a running total has from each key that has given it anything. `None` stands for a missing price.
    pub fn shares(&self, id: SignalId, group: u64) -> BTreeMap<u64, Option<Value>> {
        self.state.scene().map(|scene| self.keys.shares(scene, id, group)).unwrap_or_default()
    }

    /// Invoices, latches and what rests on keys have the witness's values. This tells of the first that the facts did not allow.
    pub fn fault(&self) -> Option<&str> {
        self.keys.fault.as_deref()
    }

    /// Judges the rows, by key, that a signal which rests on keys has told of its past in the last wave.
    pub fn check_series(&self, query: &SeriesQuery, told: &[(u64, Vec<SeriesRow>)]) -> Result<(), String> {
        if let Some(witness) = self.witness.as_ref().filter(|_| standard_kind(self.graph(), query.signal) == "invoice")
        {
            return invoices::check_series(witness, query, told);
        }
        self.state.scene().map_or(Ok(()), |scene| self.keys.check_series(scene, query, told))
    }

    /// How many statements of invoices with an amount other than 0 it has found right, once for each wave.
    pub fn invoices_judged(&self) -> u64 {
        self.invoices.judged
    }

    pub fn witness(&self) -> Option<&Engine> {
        self.witness.as_ref()
    }

    /// How many values of reactors it has judged by the contract, and for how many it has taken the witness's word.
    pub fn verdicts(&self) -> [u64; 2] {
        self.verdicts
    }

    /// How many readings the source has set aside. `None` if it may also have listed overlaps.
    pub fn set_aside(&self, source: SignalId) -> Option<u64> {
        let Memory::Facts(books) = &self.state.memory else { return Some(0) };
        Some(&books.facts.written[source.index()])
            .filter(|written| !written.has_intervals)
            .map(|written| written.set_aside)
    }

    /// From the next wave on, the reactor's value is an error with this cause. The first cause stays.
    pub fn quarantine(&mut self, reactor: SignalId, cause: &str) {
        self.witness.iter_mut().for_each(|witness| witness.quarantine(reactor, cause));
        self.state
            .doubts
            .get_mut(reactor.index())
            .into_iter()
            .for_each(|doubt| (doubt.is_open, doubt.is_quarantined) = (true, true));
        let model = &mut self.models[reactor.index() - self.state.graph.source_count()];
        if !matches!(model, Model::Quarantined(_)) {
            *model = Model::Quarantined(cause.into());
            mark(&mut self.timed, &[reactor]);
        }
    }

    /// The same for one key of a user's reactor with `per`.
    pub fn quarantine_key(&mut self, reactor: SignalId, key: u64, cause: &str) {
        self.witness.iter_mut().for_each(|witness| witness.quarantine_key(reactor, key, cause));
        self.keys.quarantined.insert((reactor, key));
    }

    /// A whole wave. Gives the signals whose value changed, rising.
    pub fn step<'a>(
        &mut self,
        wave: u64,
        time: impl Into<WaveTime>,
        updates: impl IntoIterator<Item = &'a Update>,
    ) -> &[SignalId] {
        let updates = Vec::from_iter(updates);
        self.step_batches(wave, time.into(), &updates, |it| it.source..=it.source, |&it| std::iter::once(it.clone()))
    }

    /// The same with the updates of each batch in turn. A batch writes to no source beyond its `reach`.
    pub fn step_batches<B: Sync, U: Iterator<Item = Update>>(
        &mut self,
        wave: u64,
        time: WaveTime,
        batches: &[B],
        reach: impl Fn(&B) -> RangeInclusive<SignalId> + Sync,
        updates: impl Fn(&B) -> U + Sync,
    ) -> &[SignalId] {
        (self.state.now, self.state.time) = (Moment::of_wave(wave, time), time);
        if let Some(witness) = &mut self.witness {
            witness.decline_slots(self.declines_slots);
            witness.begin(wave, time);
            for update in batches.iter().flat_map(&updates) {
                witness.write_update(witness.slot(update.source).expect("it has every signal"), update);
            }
            witness.run(&mut |_, _| {});
            self.state.hear(witness);
        }
        let State { graph, memory, now, .. } = &mut self.state;
        self.written = match memory {
            Memory::Tallies(tallies) => tallies.write(batches, reach, updates),
            Memory::Facts(books) => {
                let is_noted = time.outage_ms > 0 && graph.rule_set() >= wavefront_graph::RuleSet::Five;
                books.outages.extend(is_noted.then(|| (time.time_ms - time.outage_ms, time.time_ms)));
                books.release(graph, *now);
                let mut updates = batches.iter().flat_map(updates).collect();
                if let Some(witness) = self.witness.as_ref().filter(|_| graph.has_keys()) {
                    updates = self.keys.admit(graph, (witness, &books.facts), wave, time, updates);
                }
                books.write(graph, updates, *now, time.doubt_ms());
                books.settle_sources(graph, *now)
            }
        };
        self.changed.clear();
        self.work_out_sources();
        let is_wide = self.written.len() >= PARALLEL_SOURCES_MIN && matches!(self.state.memory, Memory::Tallies(_));
        match is_wide.then(|| self.top_level()) {
            Some(top @ ..PARALLEL_LEVELS_MAX) => self.work_out_by_level(top),
            _ => self.work_out_in_turn(),
        }
        if let Some(scene) = self.state.scene() {
            self.keys.judge(scene);
        }
        if let (Some(scene), Some(witness), None) = (self.state.any_scene(), &self.witness, &self.keys.fault) {
            let judged = self.invoices.judge(scene, &self.keys, witness).and(self.latches.judge(scene));
            self.keys.fault = judged.and(self.unconfirmed.judge(scene, witness)).err();
        }
        match &mut self.state.memory {
            Memory::Tallies(tallies) => {
                self.written.iter().chain(&self.changed).for_each(|id| tallies.updates[id.index()] = (0, 0))
            }
            Memory::Facts(books) => {
                if let Some(witness) = self.witness.as_ref().filter(|_| self.state.graph.has_keys()) {
                    handovers::note_expired_estimates(books, witness, self.state.now);
                }
                books.end_wave(&self.state.graph, self.state.now);
                books.is_afresh = !self.has_shortcuts;
            }
        }
        &self.changed
    }

    fn work_out_sources(&mut self) {
        (0..self.state.doubts.len().min(self.graph().source_count()) as u32)
            .for_each(|id| self.follow_doubts(SignalId(id)));
        for place in 0..self.written.len() {
            let view = self.state.view(self.written[place], false);
            let value = view.settle(sources::judge(&view, self.merged.get_mut(view.id.index())));
            self.set(self.written[place], value);
            mark(&mut self.news, self.state.graph.readers(self.written[place]));
        }
    }

    fn follow_doubts(&mut self, id: SignalId) {
        if let (Memory::Facts(books), Some(doubt)) = (&self.state.memory, self.state.doubts.get(id.index())) {
            self.state.doubts[id.index()] = doubt.follow(&self.state.graph, id, books, &self.state.doubts);
        }
    }

    fn work_out_in_turn(&mut self) {
        let first = self.graph().source_count();
        for word in first / 64..self.timed.len() {
            let mut done = 0;
            while let due @ 1.. = (self.news[word] | self.timed[word]) & !done {
                done |= 1 << due.trailing_zeros();
                let id = SignalId(word as u32 * 64 + due.trailing_zeros());
                if let Memory::Facts(books) = &mut self.state.memory {
                    books.prepare(id);
                    self.follow_doubts(id);
                }
                let judged = self.state.judge(id, &mut self.models[id.index() - first], false);
                self.settle(id, judged);
            }
            self.news[word] = 0;
        }
    }

    /// No reactor reads one of its own level, so all cores can share a level.
    fn work_out_by_level(&mut self, top: u32) {
        let (first, sources_changed) = (self.graph().source_count(), self.changed.len());
        for level in 0..=top {
            let Self { state, models, levels, timed, news, .. } = self;
            let all = models.par_iter_mut().zip(&*levels).enumerate().with_min_len(1024);
            let outputs = all.filter_map(|(place, (model, &own))| {
                let id = SignalId((first + place) as u32);
                (own == level && (is_marked(news, id) || is_marked(timed, id)))
                    .then(|| (id, state.judge(id, model, false)))
            });
            outputs.collect_vec_list().into_iter().flatten().for_each(|(id, judged)| self.settle(id, judged));
        }
        self.news.fill(0);
        self.changed[sources_changed..].sort();
    }

    fn top_level(&mut self) -> u32 {
        let (graph, first) = (&self.state.graph, self.state.graph.source_count());
        for id in graph.ids().skip(first + self.levels.len()) {
            let reactors = graph.inputs(id).iter().filter_map(|input| input.index().checked_sub(first));
            self.levels.push(reactors.map(|place| self.levels[place] + 1).max().unwrap_or(0));
        }
        self.levels.iter().copied().max().unwrap_or(0)
    }

    fn settle(&mut self, id: SignalId, (value, is_open): (Value, bool)) {
        self.verdicts[usize::from(is_open)] += 1;
        let int = tallies::int(&value);
        if self.set(id, value)
            && let Memory::Tallies(tallies) = &mut self.state.memory
        {
            tallies.updates[id.index()] = (1, int.into());
            mark(&mut self.news, self.state.graph.readers(id));
        }
    }

    fn set(&mut self, id: SignalId, value: Value) -> bool {
        let state = &mut self.state;
        let differs = state.values[id.index()] != value;
        if differs {
            if let Memory::Facts(books) = &mut state.memory {
                books.note_value(id, state.graph.is_source(id), &value, state.now);
            }
            state.error_count += usize::from(value.is_error());
            state.error_count -= usize::from(std::mem::replace(&mut state.values[id.index()], value).is_error());
            self.changed.push(id);
        }
        differs
    }
}

fn is_marked(bits: &[u64], id: SignalId) -> bool {
    bits[id.index() / 64] >> (id.index() % 64) & 1 == 1
}

fn mark(bits: &mut [u64], ids: &[SignalId]) {
    ids.iter().for_each(|id| bits[id.index() / 64] |= 1 << (id.index() % 64));
}
