//! A sequential evaluator, written apart from the engine so that the two can check each other.

mod change;
mod kinds;
mod merge;

pub use change::Carried;

use kinds::Model;
use merge::Merger;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use wavefront_graph::{Change, Graph, Instance, Reading, Seen, SignalId, Update, Value, WaveTime};

/// Fewer are not worth waking other threads for.
const PARALLEL_BATCHES_MIN: usize = 256;

/// A wave that writes this many sources has its reactors worked out level by level, if the levels are few.
const PARALLEL_SOURCES_MIN: usize = 10_000;
const PARALLEL_LEVELS_MAX: u32 = 64;

/// What every signal must be after each wave.
///
/// Each reactor with news is worked out afresh from all of its inputs, in topological order. The standard kinds on ints
/// are written a second time here. Any other reactor runs as an [`Instance`], on inputs that the oracle supplies.
pub struct Oracle {
    graph: Arc<Graph>,
    signals: Signals,
    mergers: Vec<Merger>,
    reactors: Vec<Reactor>,
    /// One bit for each signal: whether it is a reactor that can change without news.
    timed: Vec<u64>,
    /// This wave's updates, for those sources that an [`Instance`] reads.
    readings: FxHashMap<SignalId, Vec<Change<Value>>>,
    /// By reactor, once a wave has needed them: the most reactors on a path to it.
    levels: Vec<u32>,
    written: Vec<SignalId>,
    changed: Vec<SignalId>,
}

struct Signals {
    values: Vec<Value>,
    /// How many updates each has had in this wave, and the sum of those that are ints or bools.
    counts: Vec<u64>,
    sums: Vec<i128>,
    /// How many values are errors.
    error_count: usize,
    /// One bit for each signal: whether an input of it has had an update in this wave.
    news: Vec<u64>,
}

impl Signals {
    fn has_news(&self, id: SignalId) -> bool {
        is_marked(&self.news, id)
    }
}

enum Reactor {
    Modelled(Model),
    Foreign(Box<Instance>),
    Quarantined(Arc<str>),
}

impl Reactor {
    fn work_out(
        &mut self,
        graph: &Graph,
        id: SignalId,
        signals: &Signals,
        readings: &FxHashMap<SignalId, Vec<Change<Value>>>,
        wave: u64,
        time: WaveTime,
    ) -> Value {
        match self {
            Self::Modelled(model) => model.evaluate(graph, id, signals, time.time_ms),
            Self::Quarantined(cause) => Value::Error(format!("{}: {cause}", graph.name(id)).into()),
            Self::Foreign(instance) => {
                let see = |input: &SignalId| Seen {
                    value: &signals.values[input.index()],
                    changes: readings.get(input).map_or(&[], Vec::as_slice),
                };
                instance.step(wave, time, graph.inputs(id).iter().map(see)).clone()
            }
        }
    }
}

impl Oracle {
    /// The state before the first wave.
    pub fn new(graph: Arc<Graph>) -> Self {
        let mut oracle = Self::with_sources(graph.clone());
        for (id, spec) in graph.ids().skip(graph.source_count()).zip(graph.to_spec().reactors) {
            assert_eq!(spec.name, graph.name(id), "a graph lists its reactors in order of their ids");
            oracle.add_reactor(id, Model::new(&graph, id, spec.params));
        }
        oracle
    }

    fn with_sources(graph: Arc<Graph>) -> Self {
        let sources = graph.ids().take(graph.source_count());
        let values = sources.clone().map(|id| graph.initial(id).clone()).collect();
        Self {
            signals: Signals {
                values,
                counts: vec![0; graph.len()],
                sums: vec![0; graph.len()],
                error_count: 0,
                news: vec![0; graph.len().div_ceil(64)],
            },
            mergers: sources.map(|id| Merger::new(graph.merge(id), graph.initial(id))).collect(),
            reactors: Vec::new(),
            timed: vec![0; graph.len().div_ceil(64)],
            readings: FxHashMap::default(),
            levels: Vec::new(),
            written: Vec::new(),
            changed: Vec::new(),
            graph: graph.clone(),
        }
    }

    fn add_reactor(&mut self, id: SignalId, model: Option<Model>) {
        let inputs = self.graph.inputs(id);
        if model.as_ref().is_none_or(Model::is_timed) {
            mark(&mut self.timed, &[id]);
        }
        let (value, reactor) = match model {
            Some(mut model) => (model.evaluate(&self.graph, id, &self.signals, 0), Reactor::Modelled(model)),
            None => {
                let sources = inputs.iter().filter(|&&input| self.graph.is_source(input));
                self.readings.extend(sources.map(|&source| (source, Vec::new())));
                let mut instance = Box::new(self.graph.instance(id));
                let value = instance.start(inputs.iter().map(|input| &self.signals.values[input.index()])).clone();
                (value, Reactor::Foreign(instance))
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
        updates.into_iter().for_each(|update| self.write(update, time.time_ms));
        self.finish(wave, time)
    }

    /// The next update of the wave whose time is `time_ms`.
    #[inline]
    pub fn write(&mut self, update: &Update, time_ms: u64) {
        let at = update.source.index();
        let source = (&mut self.mergers[at], &mut self.signals.counts[at], &mut self.signals.sums[at]);
        take_in(source, update, time_ms, &mut self.written);
        if !self.readings.is_empty()
            && let Some(readings) = self.readings.get_mut(&update.source)
        {
            readings.push(Reading { value: update.value.clone(), key: update.key, at_ms: update.at_ms }.into());
        }
    }

    /// Like [`write`](Self::write) for the updates of each batch in turn. Each core takes a range of the sources, and
    /// so needs only the batches that `reach` into it.
    pub fn write_batches<B: Sync, U: Iterator<Item = Update>>(
        &mut self,
        batches: &[B],
        reach: impl Fn(&B) -> RangeInclusive<SignalId> + Sync,
        updates: impl Fn(&B) -> U + Sync,
        time_ms: u64,
    ) {
        if batches.len() < PARALLEL_BATCHES_MIN || !self.readings.is_empty() {
            return batches.iter().flat_map(updates).for_each(|update| self.write(&update, time_ms));
        }
        let reaches: Vec<_> = batches.par_iter().with_min_len(4096).map(&reach).collect();
        let len = self.mergers.len().div_ceil(2 * rayon::current_num_threads());
        let Signals { counts, sums, .. } = &mut self.signals;
        let ranges = (self.mergers.par_chunks_mut(len), counts.par_chunks_mut(len), sums.par_chunks_mut(len));
        let written = ranges.into_par_iter().enumerate().map(|(range, (mergers, counts, sums))| {
            let (first, mut written) = (range * len, Vec::new());
            let is_near =
                |reach: &RangeInclusive<SignalId>| reach.start().index() < first + len && reach.end().index() >= first;
            for (batch, _) in batches.iter().zip(&reaches).filter(|(_, reach)| is_near(reach)) {
                updates(batch).for_each(|update| {
                    let at = update.source.index().wrapping_sub(first);
                    if let Some(merger) = mergers.get_mut(at) {
                        take_in((merger, &mut counts[at], &mut sums[at]), &update, time_ms, &mut written);
                    }
                });
            }
            written.sort_unstable();
            written
        });
        self.written.extend(written.collect::<Vec<_>>().into_iter().flatten());
    }

    /// Ends the wave that [`write`](Self::write) has filled. Gives the signals whose value changed, rising.
    pub fn finish(&mut self, wave: u64, time: impl Into<WaveTime>) -> &[SignalId] {
        self.changed.clear();
        self.written.sort_unstable();
        self.written.dedup();
        for place in 0..self.written.len() {
            let source = self.written[place];
            let value = self.mergers[source.index()].value().unwrap_or_else(|| overflow(&self.graph, source));
            self.set(source, value);
            mark(&mut self.signals.news, self.graph.readers(source));
        }
        match (self.written.len() >= PARALLEL_SOURCES_MIN).then(|| self.top_level()) {
            Some(top @ ..PARALLEL_LEVELS_MAX) => self.work_out_by_level(top, wave, time.into()),
            _ => self.work_out_in_turn(wave, time.into()),
        }
        for id in self.written.drain(..).chain(self.changed.iter().copied()) {
            (self.signals.counts[id.index()], self.signals.sums[id.index()]) = (0, 0);
        }
        self.readings.values_mut().for_each(Vec::clear);
        &self.changed
    }

    fn work_out_in_turn(&mut self, wave: u64, time: WaveTime) {
        for word in self.graph.source_count() / 64..self.timed.len() {
            let mut done = 0;
            while let due @ 1.. = (self.signals.news[word] | self.timed[word]) & !done {
                done |= 1 << due.trailing_zeros();
                let id = SignalId(word as u32 * 64 + due.trailing_zeros());
                let reactor = &mut self.reactors[id.index() - self.graph.source_count()];
                let value = reactor.work_out(&self.graph, id, &self.signals, &self.readings, wave, time);
                self.settle(id, value);
            }
            self.signals.news[word] = 0;
        }
    }

    /// No reactor reads one of its own level, so all cores can share a level.
    fn work_out_by_level(&mut self, top: u32, wave: u64, time: WaveTime) {
        let (first, sources_changed) = (self.graph.source_count(), self.changed.len());
        for level in 0..=top {
            let Self { graph, signals, reactors, levels, timed, readings, .. } = self;
            let all = reactors.par_iter_mut().zip(&*levels).enumerate().with_min_len(1024);
            let values = all.filter_map(|(place, (reactor, &own))| {
                let id = SignalId((first + place) as u32);
                let is_due = own == level && (signals.has_news(id) || is_marked(timed, id));
                is_due.then(|| (id, reactor.work_out(graph, id, signals, readings, wave, time)))
            });
            values.collect_vec_list().into_iter().flatten().for_each(|(id, value)| self.settle(id, value));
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

    fn settle(&mut self, id: SignalId, value: Value) {
        let number = kinds::number(&value);
        if self.set(id, value) {
            (self.signals.counts[id.index()], self.signals.sums[id.index()]) = (1, number.into());
            mark(&mut self.signals.news, self.graph.readers(id));
        }
    }

    fn set(&mut self, id: SignalId, value: Value) -> bool {
        let differs = self.signals.values[id.index()] != value;
        if differs {
            self.signals.error_count += usize::from(value.is_error());
            let old = std::mem::replace(&mut self.signals.values[id.index()], value);
            self.signals.error_count -= usize::from(old.is_error());
            self.changed.push(id);
        }
        differs
    }
}

#[inline]
fn take_in(source: (&mut Merger, &mut u64, &mut i128), update: &Update, time_ms: u64, written: &mut Vec<SignalId>) {
    let (merger, count, sum) = source;
    if *count == 0 {
        written.push(update.source);
    }
    *count += 1;
    *sum += i128::from(kinds::number(&update.value));
    merger.apply(update, time_ms);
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
