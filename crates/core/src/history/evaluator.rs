//! Runs blocks through one engine, which holds only what the wanted signals depend on.

use crate::dataflow::cell::{import, write_run};
use crate::program::moves::Parting;
use crate::program::plan::CellId;
use crate::program::{Program, batch, cell_state};
use crate::protocol::Selection;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::quarantine::{Blow, Quarantine, strike};
use crate::protocol::state::Found;
use crate::types::{Progress, Wave};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, KeyMap, Passed, SetAside, SignalId, SignalState, Slot, Table, Value};

const WORK_NS_PER_WAVE: u64 = 200;
const WORK_NS_PER_BYTE: u64 = 4;

pub struct Evaluator {
    /// That of the blocks.
    program: Arc<Program>,
    engine: Engine,
    /// Rising.
    owned: Vec<SignalId>,
    /// For each route of the program that packed the blocks, where its sources are. Empty if none is held.
    feeds: Vec<Vec<Option<Slot>>>,
    /// The signals with `per` that have changed in the last wave, each with that change.
    deltas: BTreeMap<SignalId, Value>,
}

/// The states of a graph's signals between two waves.
pub struct States {
    pub graph: Arc<Graph>,
    by_signal: Vec<Option<SignalState>>,
    /// The cells that were read of a checkpoint, rising.
    pub cells: Vec<CellId>,
    /// The signals that a change of the graph has just brought, rising.
    pub fresh: Vec<SignalId>,
    pub parting: Vec<Parting>,
}

/// What running a block needs beside the block.
pub struct Bench<'a> {
    pub quarantines: &'a [Quarantine],
    pub progress: &'a Progress,
    pub work_ns: u64,
    /// The work after which a job should end.
    pub budget_ns: u64,
    /// The `logged` waves of the quarantines that withhold some of its waves, and changed nothing that it ran in those.
    pub spared: BTreeSet<Wave>,
}

impl<'a> Bench<'a> {
    pub fn unlimited(quarantines: &'a [Quarantine], progress: &'a Progress) -> Self {
        Self { quarantines, progress, work_ns: 0, budget_ns: u64::MAX, spared: BTreeSet::new() }
    }

    pub fn has_time(&self) -> bool {
        self.work_ns < self.budget_ns
    }
}

impl States {
    /// Reads only these cells. Of any other, it has the copies that they hold.
    pub fn of(checkpoint: &Checkpoint, program: &Program, cells: &[CellId], found: &Found) -> Result<Self, String> {
        let (mut by_signal, mut fresh) = (vec![None; program.graph().id_count()], vec![]);
        for &id in cells {
            let stored = checkpoint.stored(id).ok_or("the checkpoint lacks a cell")?;
            let cell_state::Opened { states, fresh: brought, .. } = stored.open(&stored.basis(found)?.saved, found)?;
            fresh.extend(brought);
            let is_best = |home| home == id || !cells.contains(&home);
            for (signal, state) in states.into_iter().filter(|(signal, _)| is_best(program.cell_of(*signal))) {
                by_signal[signal.index()] = Some(state);
            }
        }
        fresh.sort_unstable();
        Ok(Self {
            graph: program.graph().clone(),
            by_signal,
            cells: cells.into(),
            fresh,
            parting: checkpoint.parting.clone(),
        })
    }

    /// The state with which a signal of this graph or another goes on.
    pub fn get(&self, graph: &Arc<Graph>, signal: SignalId) -> Option<&SignalState> {
        let own = if Arc::ptr_eq(graph, &self.graph) { signal } else { graph.predecessor(signal, &self.graph)? };
        self.by_signal[own.index()].as_ref()
    }

    /// Those whose values have another type in that graph, and its replaced prices, as a change to it would carry them.
    fn converted_for(&self, graph: &Arc<Graph>) -> Result<BTreeMap<SignalId, SignalState>, String> {
        let mut converted = BTreeMap::new();
        for signal in graph.units().take_while(|_| !Arc::ptr_eq(graph, &self.graph)) {
            let was = graph.predecessor(signal, &self.graph).filter(|&was| graph.converts(signal, &self.graph, was));
            if let Some((was, state)) = was.and_then(|was| Some((was, self.by_signal[was.index()].clone()?))) {
                let carried = graph.carry_state(signal, &self.graph, was, state);
                converted.insert(signal, carried.map_err(|error| error.to_string())?);
            }
            if let Some(state) =
                graph.replaced_price(signal, &self.graph).and_then(|was| self.by_signal[was.index()].as_ref())
            {
                converted.insert(signal, graph.carry_record(signal, state).map_err(|error| error.to_string())?);
            }
        }
        Ok(converted)
    }
}

/// The signals or parts and all that they depend on, rising. A keyed signal stands for all its parts.
pub fn cone(graph: &Graph, signals: impl IntoIterator<Item = SignalId>) -> Vec<SignalId> {
    let mut is_needed = vec![false; graph.id_count()];
    let mut unvisited = Vec::from_iter(signals.into_iter().flat_map(|signal| graph.holders_of(signal)));
    let mut is_new = |id: &SignalId| !std::mem::replace(&mut is_needed[id.index()], true);
    unvisited.retain(&mut is_new);
    while let Some(id) = unvisited.pop() {
        unvisited.extend(graph.uses(id).map(|(used, _)| used).filter(&mut is_new));
    }
    graph.units().filter(|id| is_needed[id.index()]).collect()
}

/// Its plain signals and parts, and the reactors that those depend on.
pub fn needed_by(selection: &Selection) -> Vec<SignalId> {
    let (graph, wanted) = (selection.program.graph(), selection.holders());
    cone(graph, wanted.iter().copied()).into_iter().filter(|&it| !graph.is_source(it)).chain(wanted).collect()
}

impl Evaluator {
    /// `graph` may differ from the program's. Sources then get the updates of their namesakes.
    pub fn new(
        graph: &Arc<Graph>,
        owned: &[SignalId],
        states: &States,
        program: &Arc<Program>,
    ) -> Result<Self, String> {
        let mut converted = states.converted_for(graph)?;
        let mut saved = |signal| converted.remove(&signal).or_else(|| states.get(graph, signal).cloned());
        let mut engine = Engine::new(graph.clone(), owned, &mut saved).map_err(|error| error.to_string())?;
        if !Arc::ptr_eq(graph, &states.graph) {
            let taken = engine.take_over(&states.graph, |signal| states.get(&states.graph, signal));
            taken.map_err(|error| error.to_string())?;
        }
        let owned = BTreeSet::from_iter(owned.iter().copied()).into_iter().collect();
        let mut evaluator = Self { program: program.clone(), engine, owned, feeds: vec![], deltas: BTreeMap::new() };
        evaluator.listen_to(program)?;
        Ok(evaluator)
    }

    /// Takes the blocks that this program packed from now on.
    pub fn listen_to(&mut self, program: &Arc<Program>) -> Result<(), String> {
        self.program = program.clone();
        let (own, theirs) = (self.engine.graph(), program.graph());
        let slot = |&source: &SignalId| {
            if Arc::ptr_eq(own, theirs) {
                return Ok(self.engine.slot(source));
            }
            let name = theirs.name(source);
            let Some(namesake) = own.find(name).filter(|&namesake| own.is_source(namesake)) else { return Ok(None) };
            let (written, wanted) = (theirs.value_type(source).name(), own.value_type(namesake).name());
            if written != wanted {
                return Err(format!(
                    "the source {name:?} was written as {written}, and cannot be replayed as {wanted}"
                ));
            }
            Ok(self.engine.slot(namesake))
        };
        let feeds = program.routes.iter().map(|route| route.sources().iter().map(slot).collect());
        self.feeds = feeds.collect::<Result<_, String>>()?;
        self.feeds.iter_mut().filter(|slots| slots.iter().all(Option::is_none)).for_each(Vec::clear);
        Ok(())
    }

    pub fn graph(&self) -> &Arc<Graph> {
        self.engine.graph()
    }

    /// Of a signal with `per` it means something only after a wave that has changed it, and is that change.
    pub fn value(&self, signal: SignalId) -> Option<&Value> {
        self.deltas.get(&signal).or_else(|| self.engine.value(signal))
    }

    pub fn amended_by(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.engine.amended_by(reactor)
    }

    pub fn backdated(&self) -> std::collections::BTreeSet<(SignalId, SignalId)> {
        self.engine.backdated()
    }

    pub fn outputs(&self, signal: SignalId) -> Option<wavefront_graph::Outputs> {
        self.engine.outputs(signal)
    }

    pub fn snapshot(&self, signal: SignalId, keys: Option<&[u64]>) -> Option<Value> {
        self.engine.snapshot(signal, keys)
    }

    pub fn keys(&self, signal: SignalId) -> Option<&Table<u64, Value>> {
        self.engine.keys(signal)
    }

    /// Of a signal with `per`.
    pub fn key_values(&self, signal: SignalId) -> impl Iterator<Item = (u64, &Value)> {
        self.engine.key_values(signal).flat_map(|(_, values)| values.iter())
    }

    /// A clone of each part, by its number.
    pub fn frozen_parts(&self, signal: SignalId) -> BTreeMap<u32, KeyMap<Value>> {
        self.engine.key_values(signal).map(|(index, values)| (index, values.clone())).collect()
    }

    pub fn key_value(&self, signal: SignalId, key: u64) -> Option<Value> {
        self.engine.key_value(signal, key)
    }

    /// A signal with `per` has a list for each part.
    pub fn set_aside(&self, signal: SignalId) -> impl Iterator<Item = &SetAside> {
        self.engine.all_set_aside(signal)
    }

    pub fn engine(&self) -> &Engine {
        &self.engine
    }

    pub fn kept_out(&self, signal: SignalId) -> Option<&SetAside> {
        self.engine.kept_out(signal)
    }

    pub fn states(&self) -> States {
        let mut by_signal = vec![None; self.graph().id_count()];
        self.engine.save().into_iter().for_each(|(signal, state)| by_signal[signal.index()] = Some(state));
        States { graph: self.graph().clone(), by_signal, cells: vec![], fresh: vec![], parting: vec![] }
    }

    pub fn owns(&self, id: SignalId) -> bool {
        self.owned.binary_search(&id).is_ok()
    }

    /// Without its copies of the reactors that it does not run.
    pub fn own_states(&self) -> States {
        let mut states = self.states();
        (0..).zip(&mut states.by_signal).filter(|&(id, _)| !self.owns(SignalId(id))).for_each(|(_, it)| *it = None);
        states
    }

    pub fn passed_on(&self) -> &[(SignalId, Passed)] {
        self.engine.passed_on()
    }

    /// Runs one wave, and reports the owned signals that changed, rising.
    pub fn step(&mut self, block: &Block, bench: &mut Bench, mut changed: impl FnMut(SignalId)) {
        self.step_after(block, &[], bench, |signal, _| changed(signal));
    }

    /// The same after other engines, whose news it reads.
    pub fn step_after(
        &mut self,
        block: &Block,
        news: &[u8],
        bench: &mut Bench,
        mut changed: impl FnMut(SignalId, &Value),
    ) {
        for quarantine in bench.quarantines {
            for Blow { struck, key, cause } in quarantine.blows(&self.program, block.wave, block.time_ms) {
                for struck in struck {
                    let (own, theirs) = (self.graph(), self.program.graph());
                    let namesake = || own.find(theirs.name(struck));
                    if let Some(id) = theirs.part(struck).map_or_else(namesake, |_| theirs.predecessor(struck, own)) {
                        strike(&mut self.engine, id, key, cause.clone());
                    }
                }
            }
            if quarantine.withholds(block.wave, false) && !bench.spared.contains(&quarantine.logged) {
                bench.spared.extend(quarantine.spares(&self.program, &self.owned).then_some(quarantine.logged));
            }
        }
        bench.work_ns += WORK_NS_PER_WAVE;
        self.engine.begin(block.wave, block.time());
        let mut batches = 0_u64;
        for run in batch::entries(&block.batches).flat_map(|entry| batch::runs(entry.runs)) {
            let Some(slots) = self.feeds.get(run.route as usize).filter(|slots| !slots.is_empty()) else { continue };
            bench.work_ns += WORK_NS_PER_BYTE * run.updates.len() as u64;
            write_run(&mut self.engine, run.updates, |place| slots[place]);
            batches += 1;
        }
        import(&mut self.engine, news);
        let graph = self.graph().clone();
        // A replay is patient, so this leaves a time-out for each batch.
        bench.progress.begin(block.wave, batches.div_ceil(crate::context::job::PATIENCE).max(1));
        self.deltas.clear();
        self.engine.run(&mut |signal, value| {
            self.deltas.extend(matches!(value, Value::Keys(_)).then(|| (signal, value.clone())));
            bench.work_ns += graph.cost_hint_ns(signal);
            changed(signal, value);
        });
    }
}
