//! The step from one program to the next: what becomes of each signal's state, and of batches that were on their way.

use super::batch::{self, Batch, Entry};
use super::plan::{CellId, Kept};
use super::{Apply, PackedProgram, Program, cell_state, plan};
use crate::types::Progress;
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::{Edited, Engine, GraphError, SavedState, SignalId, SignalState, Update, pattern_matches};

/// The state crosses in one block, which every keeper must be able to queue.
const STATE_BYTES_MAX: usize = 48 << 20;
/// An edit that adds and removes more than this part of the signals would leave the cells uneven.
const LARGE_EDIT_PART: usize = 4;
/// A cut may take this many more hops than a new one would, since that would move most of the state.
const SPARE_HOPS: u32 = 1;
pub const STALE_PLAN: &str = "the graph has changed since the plan: plan again";
const NAMES_SHOWN_MAX: usize = 10;
const WORK_NS_PER_SIGNAL: u64 = 300;

/// Two programs, and how their signals correspond.
pub struct Bridge {
    pub old: Arc<Program>,
    pub new: Arc<Program>,
    pub packed: PackedProgram,
    /// For each new cell, the old one whose runners it keeps. Empty if the graph was cut anew.
    pub origins: Vec<CellId>,
    /// By old signal: the new one that takes over its state.
    heirs: Vec<Option<SignalId>>,
    /// The new signals that start without a state, rising.
    fresh: Vec<SignalId>,
    /// Those whose state is converted to another kind's, or that get another price, rising.
    migrated: Vec<SignalId>,
    /// Those whose value is converted to another type, rising.
    converted: Vec<SignalId>,
}

/// A job: makes the next program, and tries it on the latest checkpoint.
pub struct Prepare {
    pub old: Arc<Program>,
    /// `None` cuts the same graph anew.
    pub apply: Option<Apply>,
    pub nodes: usize,
    pub entropy: u32,
    /// The leader's name.
    pub leader: String,
    pub cells: Option<Vec<SavedState>>,
}

impl Prepare {
    pub fn bridge(self, progress: &Progress, work_ns: &mut u64) -> Result<Arc<Bridge>, String> {
        let Self { old, apply, nodes, entropy, leader, cells } = self;
        let epoch = (u64::from(old.generation()) + 1) << 32 | u64::from(entropy);
        let bridge = match apply {
            Some(apply) => {
                let edited = (old.graph.edited_as_packed(&apply.edit))
                    .map_err(|error| format!("on {leader}, the node's reactor code cannot run the graph: {error}"))?;
                if Apply::id_of(&edited.graph) != apply.graph_id() {
                    return Err(STALE_PLAN.into());
                }
                check_drops(&edited.plan.drops_state, &apply.drop_state)?;
                Bridge::after_edit(old, edited, epoch, nodes)
            }
            None => {
                let new = Program::new(epoch, old.graph.clone(), &plan::cut(&old.graph, nodes), nodes, vec![]);
                let namesakes = Vec::from_iter(old.graph.ids().map(Some));
                Bridge::new(old, new, vec![], &namesakes, &[])
            }
        };
        cells.map(|cells| bridge.carry(&cells, progress, work_ns)).transpose()?;
        Ok(Arc::new(bridge))
    }
}

pub fn check_size(bytes: usize) -> Result<(), String> {
    match bytes {
        ..=STATE_BYTES_MAX => Ok(()),
        _ => Err(format!("the graph's state has {bytes} bytes or more, and a change can carry {STATE_BYTES_MAX}")),
    }
}

fn check_drops(dropped: &[String], allowed: &[String]) -> Result<(), String> {
    let (patterns, names): (BTreeSet<&String>, BTreeSet<&String>) = allowed.iter().partition(|name| name.contains('*'));
    let is_allowed =
        |name: &String| names.contains(name) || patterns.iter().any(|pattern| pattern_matches(pattern, name));
    let refused: Vec<&str> = dropped.iter().filter(|name| !is_allowed(name)).map(String::as_str).collect();
    if refused.is_empty() {
        return Ok(());
    }
    let shown = refused[..refused.len().min(NAMES_SHOWN_MAX)].join(", ");
    let more = refused.len().checked_sub(NAMES_SHOWN_MAX + 1).map_or(String::new(), |n| format!(" and {} more", n + 1));
    Err(format!("the change would drop the state of {shown}{more}: keep them, or name them in drop_state"))
}

impl Program {
    /// Finds and checks each update's source by the name that comes with it.
    pub fn batch_by_name(&self, writer: &str, seq: u64, named: &[(&str, Update)]) -> Result<Batch, GraphError> {
        let mut updates = Vec::with_capacity(named.len());
        for (name, update) in named {
            let source = self.graph.source(name)?;
            updates.push(Update { source, value: self.graph.admit(source, update.value.clone())?, ..*update });
        }
        Ok(self.batch(writer, seq, &updates))
    }
}

impl Bridge {
    /// Keeps the cut, unless the edit is a large part of the graph or a new cut would save hops.
    fn after_edit(old: Arc<Program>, Edited { graph, plan, namesakes }: Edited, epoch: u64, nodes: usize) -> Self {
        let graph = Arc::new(graph);
        let program = |cut: &_, nodes| Program::new(epoch, graph.clone(), cut, nodes, plan.removed.clone());
        let homes = namesakes.iter().map(|namesake| namesake.map(|was| old.cell_of(was))).collect();
        let Kept { cut, origins } = plan::keep(&graph, homes, old.cells.len() as u32);
        let kept = program(&cut, old.nodes);
        let is_large = (plan.added.len() + plan.removed.len()) * LARGE_EDIT_PART > old.graph.len();
        let anew = (is_large || kept.hops() > old.hops()).then(|| plan::cut(&graph, nodes));
        match anew.filter(|anew| is_large || anew.hops(&graph) + SPARE_HOPS < kept.hops()) {
            Some(anew) => Self::new(old, program(&anew, nodes), vec![], &namesakes, &plan.migrated),
            None => Self::new(old, kept, origins, &namesakes, &plan.migrated),
        }
    }

    fn new(
        old: Arc<Program>,
        new: Program,
        origins: Vec<CellId>,
        namesakes: &[Option<SignalId>],
        migrated: &[String],
    ) -> Self {
        let (mut heirs, mut fresh) = (vec![None; old.graph.len()], vec![]);
        for (signal, namesake) in new.graph.ids().zip(namesakes) {
            match namesake.filter(|&was| new.graph.inherits(signal, &old.graph, was)) {
                Some(predecessor) => heirs[predecessor.index()] = Some(signal),
                None => fresh.push(signal),
            }
        }
        let mut migrated: Vec<_> = migrated.iter().filter_map(|name| new.graph.find(name)).collect();
        let is_converted =
            |id: &SignalId| namesakes[id.index()].is_some_and(|was| new.graph.converts(*id, &old.graph, was));
        let converted = migrated.iter().copied().filter(is_converted).collect();
        let kept = old.graph.ids().zip(&heirs).filter_map(|(was, heir)| Some(((*heir)?, was)));
        migrated.extend(new.graph.with_new_formulas(&old.graph, kept));
        migrated.sort_unstable();
        migrated.dedup();
        Self { packed: new.pack(), old, new: Arc::new(new), origins, heirs, fresh, migrated, converted }
    }

    pub fn keeps_state(&self, name: &str) -> bool {
        self.old.graph.find(name).is_some_and(|signal| self.heirs[signal.index()].is_some())
    }

    /// Turns the old cells' states after some wave into the new cells'.
    pub fn carry(
        &self,
        cells: &[SavedState],
        progress: &Progress,
        work_ns: &mut u64,
    ) -> Result<Vec<SavedState>, String> {
        let graph = &self.new.graph;
        *work_ns += WORK_NS_PER_SIGNAL * graph.len() as u64;
        let mut known = vec![None; graph.len()];
        for (id, state) in (0..).zip(cells) {
            for (signal, state) in cell_state::open(state)?.states {
                if let Some(heir) = self.heirs[signal.index()].filter(|_| self.old.cell_of(signal) == id) {
                    known[heir.index()] = Some(match self.converted.binary_search(&heir) {
                        Ok(_) => {
                            let carry = || graph.carry_state(heir, &self.old.graph, signal, state);
                            progress.watch(heir, carry).map_err(|error| error.to_string())?
                        }
                        Err(_) => state,
                    });
                }
            }
        }
        // Only what starts afresh or migrates needs an engine. All other states go across as bytes.
        let started = [&self.fresh[..], &self.migrated].concat();
        let mut saved = |signal: SignalId| known[signal.index()].clone();
        let engine = Engine::new_watched(graph.clone(), &started, &mut saved, &progress.reactor);
        for (signal, state) in engine.map_err(|error| error.to_string())?.save_watched(&progress.reactor) {
            if self.fresh.binary_search(&signal).is_ok() || self.migrated.binary_search(&signal).is_ok() {
                known[signal.index()] = Some(state);
            }
        }
        let known = graph.ids().zip(known).map(|(signal, state)| {
            state.ok_or_else(|| format!("the cells' states hold nothing of {}", graph.name(signal)))
        });
        let known: Vec<SignalState> = known.collect::<Result<_, _>>()?;
        let cells: Vec<SavedState> = (0..self.new.cells.len()).map(|id| self.new_cell(id, &known)).collect();
        check_size(cells.iter().map(SavedState::bytes).sum()).map(|()| cells)
    }

    fn new_cell(&self, id: usize, known: &[SignalState]) -> SavedState {
        let (graph, owned) = (&self.new.graph, self.new.cells[id].owned());
        let mut held: Vec<SignalId> = owned.iter().flat_map(|&signal| graph.inputs(signal)).copied().collect();
        held.extend(&owned);
        held.sort_unstable();
        held.dedup();
        let state_of = |signal: SignalId| match &known[signal.index()] {
            state if graph.is_source(signal) || self.new.cell_of(signal) as usize == id => (signal, state.clone()),
            import => (signal, SignalState::of_value(import.value.clone())),
        };
        // Sinks must hear of a converted value, as of a new signal.
        let fresh =
            self.fresh.iter().chain(&self.converted).copied().filter(|&signal| self.new.cell_of(signal) as usize == id);
        cell_state::flat(&held.into_iter().map(state_of).collect::<Vec<_>>(), &fresh.collect::<Vec<_>>())
    }

    /// Packs a batch of the old program for the new one. An error names the source that no longer fits.
    pub fn translate(&self, entry: &Entry) -> Result<Batch, String> {
        let (old, new, mut updates) = (&self.old.graph, &self.new.graph, vec![]);
        for run in batch::runs(entry.runs) {
            for update in batch::updates(run.updates) {
                let before = self.old.routes[run.route as usize].sources()[update.place];
                let source = self.heirs[before.index()].map_or_else(|| new.source(old.name(before)), Ok);
                let source = source.map_err(|error| error.to_string())?;
                let value =
                    new.carry_value(source, old, before, update.value).and_then(|value| new.admit(source, value));
                let value = value.map_err(|error| error.to_string())?;
                updates.push(Update { source, key: update.key, value, at_ms: update.at_ms, revision: update.revision });
            }
        }
        Ok(self.new.batch_with_digest(entry.writer, entry.seq, Some(entry.digest), &updates))
    }
}
