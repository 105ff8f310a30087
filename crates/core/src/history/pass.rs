//! How a selection's replay is divided into passes, one for each cell.

use super::evaluator::needed_by;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::Selection;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use wavefront_graph::SignalId;

/// The scope of one pass.
#[derive(Clone)]
pub struct Pass {
    selection: Selection,
    pub number: usize,
    /// The first pass makes it, once it has the bookmark's program.
    plan: Arc<OnceLock<PassPlan>>,
}

pub struct PassPlan {
    /// On that program.
    pub selection: Selection,
    /// Never empty.
    pub cells: Vec<PassShare>,
}

/// What the selection needs of one cell.
#[derive(Default)]
pub struct PassShare {
    pub cell: CellId,
    pub owned: Vec<SignalId>,
    pub wanted: BTreeSet<SignalId>,
    pub readers: BTreeMap<SignalId, BTreeSet<CellId>>,
    /// It runs a user's code, and may now give other values than it did.
    pub is_doubted: bool,
}

impl PassPlan {
    fn new(selection: Selection) -> Self {
        let (program, graph) = (&selection.program, selection.program.graph());
        let mut cells = BTreeMap::<CellId, PassShare>::new();
        for id in BTreeSet::from_iter(needed_by(&selection)) {
            let cell = program.cell_of(id);
            let own = cells.entry(cell).or_default();
            own.owned.push(id);
            own.is_doubted |= graph.runs_own_code(graph.visible(id));
            for (used, _) in graph.uses(id) {
                let (signal, home) = (graph.visible(used), program.cell_of(used));
                if home != cell && !graph.is_source(signal) {
                    cells.entry(home).or_default().readers.entry(signal).or_default().insert(cell);
                }
            }
        }
        for id in selection.holders() {
            cells.entry(program.cell_of(id)).or_default().wanted.insert(graph.visible(id));
        }
        let mut cells = Vec::from_iter(cells.into_iter().map(|(cell, share)| PassShare { cell, ..share }));
        cells.resize_with(cells.len().max(1), PassShare::default);
        Self { selection, cells }
    }
}

impl Pass {
    /// The program after an edit only bears out what the signals came to.
    pub fn owned(&self, program: &Arc<Program>) -> Vec<SignalId> {
        let PassPlan { selection, cells } =
            self.plan.get_or_init(|| PassPlan::new(self.selection.replayed_on(program)));
        let (graph, owned) = (program.graph(), &cells[self.number].owned);
        if program.epoch() == selection.program.epoch() {
            return owned.clone();
        }
        let was = |id| graph.predecessor(id, selection.program.graph());
        graph.units().filter(|&id| was(id).is_some_and(|was| owned.binary_search(&was).is_ok())).collect()
    }

    pub fn first(selection: Selection) -> Self {
        Self { selection, number: 0, plan: Arc::default() }
    }

    /// `None` until a playback has begun.
    pub fn plan(&self) -> Option<&PassPlan> {
        self.plan.get()
    }

    /// The program that it is likeliest to begin with.
    pub fn program(&self) -> &Arc<Program> {
        &self.plan().map_or(&self.selection, |plan| &plan.selection).program
    }
}
