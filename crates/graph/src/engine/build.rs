//! Lays out an engine for a part of a graph, and starts each signal from its saved state or from scratch.

use super::{DateTable, Engine, Inlet, Marks, Owned, SignalState, Source};
use crate::author::ports::Port;
use crate::author::reactor::Moment;
use crate::graph::partition::{Classes, Partition};
use crate::graph::tables::Lists;
use crate::live::{Board, Live, Tallied};
use crate::runner::Runner;
use crate::{Error, Graph, GraphError, Result, SignalId, Value};
use indexmap::IndexSet;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

type Saved<'a> = &'a mut dyn FnMut(SignalId) -> Option<SignalState>;

impl Engine {
    /// Holds the `owned` signals, every source that they read, and the values of the other reactors that they read.
    ///
    /// `saved` is asked at most once for a signal. Without a saved state, a source starts from `initial` and a reactor
    /// is evaluated once with no updates. States may come from an older graph: a reactor whose inputs or params differ
    /// keeps its state and runs in the next wave. A state of another kind is migrated or refused.
    pub fn new(graph: Arc<Graph>, owned: &[SignalId], saved: Saved) -> Result<Self, GraphError> {
        Self::new_watched(graph, owned, saved, &AtomicU32::new(u32::MAX))
    }

    /// As [`new`](Self::new), with `running` as in [`run`](Self::run).
    pub fn new_watched(
        graph: Arc<Graph>,
        owned: &[SignalId],
        saved: Saved,
        running: &AtomicU32,
    ) -> Result<Self, GraphError> {
        if let Some(id) = owned.iter().find(|id| id.index() >= graph.len()) {
            return Err(GraphError::new(format!("the graph has no signal number {}", id.0)));
        }
        let owned = sorted(owned.to_vec());
        let mut engine = Self::lay_out(graph, &owned);
        let mut states: Vec<_> = engine.ids.iter().map(|&id| saved(id)).collect();
        engine.evaluate_unsaved_imports(&owned, &mut states, saved)?;
        for (slot, state) in states.into_iter().enumerate() {
            let id = engine.ids[slot];
            let is_owned = owned.binary_search(&id).is_ok();
            let started = match state {
                _ if engine.graph.is_source(id) => engine.start_source(slot, state),
                Some(import) if !is_owned => Ok(import.value),
                _ => {
                    running.store(id.0, Ordering::Relaxed);
                    let started = engine.start_reactor(slot, state);
                    running.store(u32::MAX, Ordering::Relaxed);
                    started
                }
            };
            let value = started.map_err(|error| refusal(&engine.graph, id, &error))?;
            engine.set(slot, value);
            engine.board.signals[slot].end_wave();
        }
        Ok(engine)
    }

    /// Fills in all but the reactors and the values.
    fn lay_out(graph: Arc<Graph>, owned: &[SignalId]) -> Self {
        let mut ids: IndexSet<_, _> = owned.iter().copied().collect();
        owned.iter().for_each(|&id| ids.extend(graph.inputs(id)));
        ids.sort_unstable();
        ids.shrink_to_fit();
        let slot_of = |id: SignalId| ids.get_index_of(&id).expect("all that is owned or read is held");
        let (owned_sources, owned_reactors) = owned.split_at(owned.partition_point(|&id| graph.is_source(id)));
        let mut sources: Vec<_> =
            ids.iter().take_while(|&&id| graph.is_source(id)).map(|_| Source::default()).collect();
        let is_tallied = |&(input, port): &(SignalId, &Port)| port.is_tally() && graph.is_source(input);

        let mut partition = Partition::with_capacity(sources.len());
        sources.iter().for_each(|_| partition.push(0));
        for (&id, place) in owned_reactors.iter().zip(0..) {
            ported(&graph, id).filter(is_tallied).for_each(|(input, _)| partition.label(slot_of(input), place));
        }
        let Classes { class_of, roots, labels } = partition.finish();
        let listed = |tally| labels.get(tally).iter().map(move |&place| (place as usize, tally as u32));
        let tallies_of = Lists::grouped(owned_reactors.len(), (0..roots.len()).flat_map(listed), 0);
        let inlet = |&class: &u32| {
            let tally = if labels.get(class as usize).is_empty() { u32::MAX } else { class };
            Inlet { tally, is_owned: false, is_watched: false, is_logged: false }
        };
        let mut inlets: Vec<_> = class_of.iter().map(inlet).collect();
        for &id in owned_sources {
            let slot = slot_of(id);
            sources[slot] = Source::new(graph.source_setup(id));
            (inlets[slot].is_owned, inlets[slot].is_watched) = (true, true);
        }

        let (mut edge_slots, mut edge_reactors, mut reactors) = (Vec::new(), Vec::new(), Vec::new());
        for (place, &id) in owned_reactors.iter().enumerate() {
            let wake_edge = edge_slots.len() as u32;
            let mut tallies = tallies_of.get(place).iter().map(|tally| ids.len() as u32 + tally);
            edge_slots.push(u32::MAX);
            for (input, port) in ported(&graph, id) {
                // A list has no more tallies than sources, so they take the places of the first.
                if is_tallied(&(input, port)) {
                    edge_slots.extend(tallies.next());
                    continue;
                }
                let slot = slot_of(input);
                edge_slots.push(slot as u32);
                let Some(inlet) = inlets.get_mut(slot) else { continue };
                inlet.is_watched = true;
                inlet.is_logged |= port.reads_each_update;
                if port.reads_value && !sources[slot].is_read() {
                    sources[slot] = Source::new(graph.source_setup(input));
                }
            }
            edge_reactors.resize(edge_slots.len(), place as u32);
            let runner = Runner::new(graph.setup(id), graph.wiring(id));
            let (slot, end_edge) = (slot_of(id) as u32, edge_slots.len() as u32);
            reactors.push(Owned { runner, id, slot, wake_edge, end_edge, errors: 0, trail: 0 });
        }
        let edges = edge_slots.iter().zip(0..).filter(|(slot, _)| **slot != u32::MAX);
        let signals = ids.iter().map(|&id| Live::new(Value::Int(0), graph.is_source(id))).collect();
        Self {
            readers: Lists::grouped(ids.len() + roots.len(), edges.map(|(&slot, edge)| (slot as usize, edge)), 0),
            board: Board { signals, tallies: vec![Tallied::default(); roots.len()], log: Vec::new() },
            written: Marks::new(sources.len()),
            marked: Marks::new(edge_slots.len()),
            wakes: BTreeSet::new(),
            dates: DateTable::default(),
            believed_ms: 0,
            tallied: Vec::new(),
            waiting: Vec::new(),
            touched: Vec::new(),
            changed_edges: Vec::new(),
            graph,
            ids,
            inlets,
            sources,
            reactors,
            edge_slots,
            edge_reactors,
        }
    }

    /// Finds their first values with a second engine, which owns them and all unsaved reactors upstream of them.
    fn evaluate_unsaved_imports(
        &self,
        owned: &[SignalId],
        states: &mut [Option<SignalState>],
        saved: Saved,
    ) -> Result<(), GraphError> {
        let is_import = |id: SignalId| !self.graph.is_source(id) && owned.binary_search(&id).is_err();
        let unsaved: Vec<_> =
            (0..states.len()).filter(|&slot| states[slot].is_none() && is_import(self.ids[slot])).collect();
        if unsaved.is_empty() {
            return Ok(());
        }
        let (mut upstream, mut to_evaluate) = (BTreeMap::new(), Vec::new());
        let mut stack: Vec<_> = unsaved.iter().map(|&slot| self.ids[slot]).collect();
        while let Some(id) = stack.pop() {
            upstream.entry(id).or_insert_with(|| {
                let state = self.ids.get_index_of(&id).map_or_else(|| saved(id), |slot| states[slot].clone());
                if state.is_none() {
                    to_evaluate.push(id);
                    stack.extend(self.graph.inputs(id));
                }
                state
            });
        }
        let helper = Self::new(self.graph.clone(), &to_evaluate, &mut |id| upstream.remove(&id).flatten())?;
        for slot in unsaved {
            let value = helper.value(self.ids[slot]).expect("the second engine owns it").clone();
            states[slot] = Some(SignalState { value, state: Vec::new(), trail: 0 });
        }
        Ok(())
    }

    fn start_source(&mut self, slot: usize, saved: Option<SignalState>) -> Result<Value> {
        let source = &mut self.sources[slot];
        let Some(saved) = saved.filter(|_| source.is_read()) else { return Ok(self.source_value(slot)) };
        let dates;
        (*source, dates) = Source::restore(self.graph.source_setup(self.ids[slot]), &saved.value, &saved.state)?;
        if let Some(dates) = dates {
            *self.dates.of(slot) = dates;
        }
        // They differ when `initial` was changed, which then shows in the next wave.
        if self.source_value(slot) != saved.value {
            self.written.insert(slot as u32);
        }
        Ok(saved.value)
    }

    fn start_reactor(&mut self, slot: usize, saved: Option<SignalState>) -> Result<Value> {
        let place = self.reactors.partition_point(|owned| (owned.slot as usize) < slot);
        let Some(saved) = saved else {
            self.evaluate(place, Moment::START);
            return Ok(self.board.signals[slot].value.clone());
        };
        let reactor = &mut self.reactors[place];
        reactor.runner.restore(self.graph.setup(self.ids[slot]), &saved.state)?;
        reactor.trail = saved.trail;
        self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        if reactor.runner.is_stale(&saved.value) {
            self.marked.insert(reactor.wake_edge);
        }
        Ok(saved.value)
    }
}

/// A reactor's inputs, each with its port.
fn ported(graph: &Graph, reactor: SignalId) -> impl Iterator<Item = (SignalId, &Port)> {
    let inputs = graph.inputs(reactor);
    inputs.iter().copied().zip(graph.setup(reactor).kind.ports_for(inputs.len()).expect("the graph is checked"))
}

fn sorted(mut ids: Vec<SignalId>) -> Vec<SignalId> {
    ids.sort_unstable();
    ids.dedup();
    ids
}

fn refusal(graph: &Graph, id: SignalId, error: &Error) -> GraphError {
    GraphError::about(graph.role(id), graph.name(id), format!("its saved state cannot be used: {error}"))
}
