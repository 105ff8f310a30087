//! A sequential evaluator, written apart from the engine so that the two can check each other.

mod bill;
mod by_key;
mod change;
mod counted;
mod handover;
mod identity;
mod kinds;
mod merge;
mod periods;
mod price;
mod register;
mod signals;
mod spans;

pub use change::{Carried, adds_a_forgetful_price};
pub use handover::mixes_registers;

use kinds::Model;
use merge::{Merger, News};
use price::{NoFormula, Price};
use rayon::prelude::*;
use signals::{Growth, Signals, has_increments};
use std::ops::RangeInclusive;
use std::sync::Arc;
use wavefront_graph::guard::with_run_stack;
use wavefront_graph::{Amend, Change, Graph, Instance, ReactorSpec, Seen, SignalId, Update, Value, WaveTime};

/// Fewer are not worth waking other threads for.
const PARALLEL_BATCHES_MIN: usize = 256;

/// A wave that writes this many sources has its reactors worked out level by level, if the levels are few.
const PARALLEL_SOURCES_MIN: usize = 10_000;
const PARALLEL_LEVELS_MAX: u32 = 64;

/// What every signal must be after each wave.
///
/// Each reactor with news is worked out afresh from all of its inputs, in topological order. Most standard kinds on ints
/// are written a second time here. Any other reactor runs as an [`Instance`], on inputs that the oracle supplies.
pub struct Oracle {
    graph: Arc<Graph>,
    signals: Signals,
    mergers: Vec<Merger>,
    reactors: Vec<Reactor>,
    /// One bit for each signal: whether it is a reactor that can change without news.
    timed: Vec<u64>,
    /// The sources that may hold readings until their time.
    holders: Vec<SignalId>,
    counts: counted::Counts,
    /// By reactor, once a wave has needed them: the most reactors on a path to it.
    levels: Vec<u32>,
    written: Vec<SignalId>,
    changed: Vec<SignalId>,
}

/// Of all reactors, in order of their ids.
type Specs = [ReactorSpec];

fn params<'a>(graph: &Graph, specs: &'a Specs, reactor: SignalId) -> &'a serde_json::Value {
    &specs[reactor.index() - graph.source_count()].params
}

/// Empty for a user's kind, which may have a standard one's name.
fn standard_kind(graph: &Graph, id: SignalId) -> &str {
    if graph.has_own_kind(id) { "" } else { graph.kind(id) }
}

enum Reactor {
    Modelled(Model),
    Foreign(Box<Instance>),
    Quarantined(Arc<str>),
}

impl Reactor {
    /// Gives its value, and the dated changes that it passes on.
    fn work_out(&mut self, graph: &Graph, id: SignalId, signals: &Signals) -> (Value, Vec<Change<Value>>) {
        let mut passed = Vec::new();
        let value = match self {
            Self::Modelled(model) => model.evaluate(graph, id, signals, &mut passed),
            Self::Quarantined(cause) => Value::Error(format!("{}: {cause}", graph.name(id)).into()),
            Self::Foreign(instance) => {
                instance.amend(signals.amends_of(id));
                for source in graph.former_prices(id) {
                    instance.amend_prices(graph.as_former_price(id, source, signals.changes[source.index()].iter()));
                }
                instance.step(signals.wave, signals.time, graph.inputs(id).iter().map(|&input| signals.seen(input)));
                passed.extend_from_slice(instance.passed_on());
                instance.value().clone()
            }
        };
        (value, passed)
    }
}

impl Oracle {
    /// The state before the first wave.
    pub fn new(graph: Arc<Graph>) -> Self {
        let mut oracle = Self::with_sources(graph.clone());
        for (id, model) in oracle.plan(&graph.to_spec().reactors) {
            oracle.add_reactor(id, model);
        }
        oracle
    }

    fn with_sources(graph: Arc<Graph>) -> Self {
        let sources = graph.ids().take(graph.source_count());
        Self {
            signals: Signals::new(&graph),
            mergers: sources.clone().map(|id| Merger::new(graph.merge(id), graph.initial(id))).collect(),
            reactors: Vec::new(),
            timed: vec![0; graph.len().div_ceil(64)],
            holders: sources.filter(|&id| graph.options(id).ahead_ms > 0).collect(),
            counts: counted::Counts::new(),
            levels: Vec::new(),
            written: Vec::new(),
            changed: Vec::new(),
            graph: graph.clone(),
        }
    }

    /// Chooses the reactors that are modelled, and the signals whose changes are listed.
    fn plan(&mut self, specs: &Specs) -> Vec<(SignalId, Option<Model>)> {
        let graph = &*self.graph;
        let (mut models, mut read_by_foreign) = (Vec::new(), vec![0; self.timed.len()]);
        for &(input, _) in self.counts.keys().filter(|&&(_, reactor)| has_increments(graph, reactor)) {
            mark(&mut self.signals.watched, &[input]);
            mark(&mut read_by_foreign, &[input]);
        }
        for (id, spec) in graph.ids().skip(graph.source_count()).zip(specs).rev() {
            assert_eq!(spec.name, graph.name(id), "a graph lists its reactors in order of their ids");
            // Only an instance can tell another of the sources behind a formula, or when increments are final.
            let is_relay = is_marked(&read_by_foreign, id)
                && (has_increments(graph, id)
                    || !matches!(Price::formula(graph, specs, id, &mut Default::default()), Err(NoFormula::Surely)));
            let model = Model::new(graph, specs, id).filter(|_| !is_relay);
            let watched = match &model {
                Some(model) => model.watches(graph, id, self.signals.is_watched(id)),
                None => graph.inputs(id).to_vec(),
            };
            mark(
                &mut read_by_foreign,
                if model.is_none() && standard_kind(graph, id) != "close" { &watched } else { &[] },
            );
            mark(&mut self.signals.watched, &watched);
            models.push((id, model));
        }
        for (merger, source) in self.mergers.iter_mut().zip(graph.ids()) {
            merger.is_watched = self.signals.is_watched(source);
        }
        models.reverse();
        models
    }

    fn add_reactor(&mut self, id: SignalId, model: Option<Model>) {
        if model.as_ref().is_none_or(Model::is_timed) {
            mark(&mut self.timed, &[id]);
        }
        let taken_over = self.taken_over(id);
        let (value, reactor) = match model {
            Some(mut model) => {
                if let Model::Register { register, .. } = &mut model {
                    for (_, input) in taken_over {
                        register.join(self.graph.name(input), self.mergers[input.index()].recent());
                    }
                }
                if let Model::Bill(bill) = &mut model {
                    bill.price.present.recall(&self.mergers);
                }
                (model.evaluate(&self.graph, id, &self.signals, &mut vec![]), Reactor::Modelled(model))
            }
            None => {
                let mut instance = Box::new(self.graph.instance(id));
                for (place, input) in taken_over {
                    instance.offer_recent(place, self.mergers[input.index()].recent());
                }
                let values = self.graph.inputs(id).iter().map(|input| &self.signals.values[input.index()]);
                (instance.start(values).clone(), Reactor::Foreign(instance))
            }
        };
        self.signals.error_count += usize::from(value.is_error());
        self.signals.values.push(value);
        self.reactors.push(reactor);
    }

    pub fn graph(&self) -> &Arc<Graph> {
        &self.graph
    }

    pub fn value(&self, id: SignalId) -> &Value {
        &self.signals.values[id.index()]
    }

    /// What a new reader gets: the value, or these keys or all of a keyed output.
    pub fn snapshot(&self, id: SignalId, keys: Option<&[u64]>) -> Value {
        match id.index().checked_sub(self.graph.source_count()).map(|place| &self.reactors[place]) {
            Some(Reactor::Modelled(Model::TotalByKey(totals))) => totals.snapshot(keys),
            Some(Reactor::Foreign(instance)) if self.graph.value_type(id).is_keyed() => instance.snapshot(keys),
            _ => self.value(id).clone(),
        }
    }

    /// What an [`Instance`] that reads the signal saw of it in the last wave.
    pub fn seen(&self, id: SignalId) -> Seen<'_> {
        self.signals.seen(id)
    }

    /// What a reactor got in the last wave beside its inputs' changes.
    pub fn amends(&self, reactor: SignalId) -> &[Amend] {
        self.signals.amends_of(reactor)
    }

    /// How many readings the source has set aside.
    pub fn set_aside(&self, source: SignalId) -> u64 {
        self.mergers[source.index()].known().map_or(0, |known| known.set_aside)
    }

    /// From the next wave on, the reactor's value is an error with this cause. The first cause stays.
    pub fn quarantine(&mut self, reactor: SignalId, cause: &str) {
        let slot = &mut self.reactors[reactor.index() - self.graph.source_count()];
        if !matches!(slot, Reactor::Quarantined(_)) {
            *slot = Reactor::Quarantined(cause.into());
            mark(&mut self.timed, &[reactor]);
        }
    }

    /// A whole wave. Gives the signals whose value changed, rising.
    pub fn step<'a>(
        &mut self,
        wave: u64,
        time: impl Into<WaveTime>,
        updates: impl IntoIterator<Item = &'a Update>,
    ) -> &[SignalId] {
        let time = time.into();
        self.begin(time);
        updates.into_iter().for_each(|update| self.write(update));
        self.finish(wave, time)
    }

    fn begin(&mut self, time: WaveTime) {
        self.signals.begin(time);
        self.begin_counts(time);
        for &source in &self.holders {
            let mut news = self.signals.news_of(source);
            self.mergers[source.index()].release(&self.graph, source, time.clock_ms(), &mut news);
            self.written.extend((!news.is_empty()).then_some(source));
        }
    }

    #[inline]
    fn write(&mut self, update: &Update) {
        let (merger, time) = (&mut self.mergers[update.source.index()], self.signals.time);
        take_in(merger, self.signals.news_of(update.source), &self.graph, update, time, &mut self.written);
    }

    /// Begins a wave with the updates of each batch in turn. Each core takes a range of the sources, and so needs only
    /// the batches that `reach` into it.
    pub fn write_batches<B: Sync, U: Iterator<Item = Update>>(
        &mut self,
        batches: &[B],
        reach: impl Fn(&B) -> RangeInclusive<SignalId> + Sync,
        updates: impl Fn(&B) -> U + Sync,
        time: impl Into<WaveTime>,
    ) {
        let time = time.into();
        self.begin(time);
        if batches.len() < PARALLEL_BATCHES_MIN {
            return batches.iter().flat_map(updates).for_each(|update| self.write(&update));
        }
        let reaches: Vec<_> = batches.par_iter().with_min_len(4096).map(&reach).collect();
        let (graph, len) = (&*self.graph, self.mergers.len().div_ceil(2 * rayon::current_num_threads()));
        let Signals { counts, sums, changes, .. } = &mut self.signals;
        let news = (counts.par_chunks_mut(len), sums.par_chunks_mut(len), changes.par_chunks_mut(len));
        let ranges = (self.mergers.par_chunks_mut(len), news);
        let written = ranges.into_par_iter().enumerate().map(|(range, (mergers, (counts, sums, changes)))| {
            let (first, mut written) = (range * len, Vec::new());
            let is_near =
                |reach: &RangeInclusive<SignalId>| reach.start().index() < first + len && reach.end().index() >= first;
            for (batch, _) in batches.iter().zip(&reaches).filter(|(_, reach)| is_near(reach)) {
                updates(batch).for_each(|update| {
                    let at = update.source.index().wrapping_sub(first);
                    if let Some(merger) = mergers.get_mut(at) {
                        let news = News { count: &mut counts[at], sum: &mut sums[at], changes: &mut changes[at] };
                        take_in(merger, news, graph, &update, time, &mut written);
                    }
                });
            }
            written.sort_unstable();
            written
        });
        self.written.extend(written.collect::<Vec<_>>().into_iter().flatten());
    }

    /// Ends the wave that [`write_batches`](Self::write_batches) began. Gives the signals whose value changed, rising.
    pub fn finish(&mut self, wave: u64, time: impl Into<WaveTime>) -> &[SignalId] {
        (self.signals.wave, self.signals.time) = (wave, time.into());
        self.changed.clear();
        self.written.sort_unstable();
        self.written.dedup();
        for place in 0..self.written.len() {
            let source = self.written[place];
            let merger = &self.mergers[source.index()];
            if merger.is_watched || merger.known().is_some() {
                self.signals.note_changes(source);
            }
            let value = merger.value(&self.graph, source).unwrap_or_else(|| overflow(&self.graph, source));
            self.set(source, value);
            self.amend(source);
            mark(&mut self.signals.news, self.graph.readers(source));
        }
        match (self.written.len() >= PARALLEL_SOURCES_MIN).then(|| self.top_level()) {
            Some(top @ ..PARALLEL_LEVELS_MAX) => self.work_out_by_level(top),
            _ => self.work_out_in_turn(),
        }
        self.signals.stirred.clear();
        for id in self.written.drain(..).chain(self.changed.iter().copied()) {
            (self.signals.counts[id.index()], self.signals.sums[id.index()]) = (0, 0);
        }
        &self.changed
    }

    fn work_out_in_turn(&mut self) {
        for word in self.graph.source_count() / 64..self.timed.len() {
            let mut done = 0;
            while let due @ 1.. = (self.signals.news[word] | self.timed[word]) & !done {
                done |= 1 << due.trailing_zeros();
                let id = SignalId(word as u32 * 64 + due.trailing_zeros());
                let reactor = &mut self.reactors[id.index() - self.graph.source_count()];
                let output = reactor.work_out(&self.graph, id, &self.signals);
                self.settle(id, output);
            }
            self.signals.news[word] = 0;
        }
    }

    /// No reactor reads one of its own level, so all cores can share a level.
    fn work_out_by_level(&mut self, top: u32) {
        let (first, sources_changed) = (self.graph.source_count(), self.changed.len());
        for level in 0..=top {
            let Self { graph, signals, reactors, levels, timed, .. } = self;
            let has_own_kinds = !graph.own_kinds().is_empty();
            let all = reactors.par_iter_mut().zip(&*levels).enumerate().with_min_len(1024);
            let outputs = all.filter_map(|(place, (reactor, &own))| {
                let id = SignalId((first + place) as u32);
                let is_due = own == level && (signals.has_news(id) || is_marked(timed, id));
                let mut run = || (id, reactor.work_out(graph, id, signals));
                is_due.then(|| if has_own_kinds && graph.has_own_kind(id) { with_run_stack(run) } else { run() })
            });
            outputs.collect_vec_list().into_iter().flatten().for_each(|(id, output)| self.settle(id, output));
        }
        self.signals.news.fill(0);
        self.changed[sources_changed..].sort();
    }

    fn top_level(&mut self) -> u32 {
        let first = self.graph.source_count();
        for id in self.graph.ids().skip(first + self.levels.len()) {
            let reactors = self.graph.inputs(id).iter().filter_map(|input| input.index().checked_sub(first));
            self.levels.push(reactors.map(|place| self.levels[place] + 1).max().unwrap_or(0));
        }
        self.levels.iter().copied().max().unwrap_or(0)
    }

    fn settle(&mut self, id: SignalId, (value, passed): (Value, Vec<Change<Value>>)) {
        let (number, has_passed) = (kinds::number(&value), !passed.is_empty());
        let differs = self.set(id, value);
        if !differs && !has_passed {
            return;
        }
        if has_passed {
            self.signals.changes[id.index()] = passed;
            self.signals.note_changes(id);
            self.amend(id);
        }
        (self.signals.counts[id.index()], self.signals.sums[id.index()]) = match self.has_increments(id) {
            true => self.signals.tally(&self.graph, id),
            false => (differs.into(), if differs { number.into() } else { 0 }),
        };
        mark(&mut self.signals.news, self.graph.readers(id));
    }

    fn has_increments(&self, id: SignalId) -> bool {
        match &self.reactors[id.index() - self.graph.source_count()] {
            Reactor::Modelled(model) => matches!(model, Model::Register { .. }),
            _ => has_increments(&self.graph, id),
        }
    }

    fn set(&mut self, id: SignalId, value: Value) -> bool {
        let differs = self.signals.values[id.index()] != value;
        if differs {
            self.signals.error_count += usize::from(value.is_error());
            let old = std::mem::replace(&mut self.signals.values[id.index()], value);
            self.signals.error_count -= usize::from(old.is_error());
            if self.signals.is_watched(id) {
                self.signals.previous.entry(id).or_insert(old);
            }
            self.changed.push(id);
        }
        differs
    }
}

#[inline]
fn take_in(
    merger: &mut Merger,
    mut news: News,
    graph: &Graph,
    update: &Update,
    time: WaveTime,
    written: &mut Vec<SignalId>,
) {
    let is_first = *news.count == 0;
    merger.write(graph, update, time, &mut news);
    if is_first && !news.is_empty() {
        written.push(update.source);
    }
}

fn is_marked(bits: &[u64], id: SignalId) -> bool {
    bits[id.index() / 64] >> (id.index() % 64) & 1 == 1
}

fn mark(bits: &mut [u64], ids: &[SignalId]) {
    ids.iter().for_each(|id| bits[id.index() / 64] |= 1 << (id.index() % 64));
}

fn overflow(graph: &Graph, id: SignalId) -> Value {
    Value::Error(format!("{}: {}", graph.name(id), wavefront_graph::Error::overflow()).into())
}
