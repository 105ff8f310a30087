//! A value *jumps* if only an edit changes it. That is no event, so it acknowledges no alarm and is not counted.
//!
//! A source jumps with a new `initial`, and a function of its inputs' values does if none of those moves otherwise.

use super::circuit::{Circuit, Owned};
use crate::engine::live::Role;
use crate::types::time::BY_CLOCKS;
use crate::{Graph, RuleSet, SignalId, Sort};

impl Graph {
    /// Whether the reactor has no cause to change but its inputs' values, of any keys, or else the clocks.
    pub(crate) fn can_jump(&self, id: SignalId) -> bool {
        let setup = self.setup(id);
        let follows_values = match self.gathers(id) {
            true => setup.kind.traits.sort == Sort::Relaying,
            false => self.looks_up(id) || (setup.is_pure() && !self.has_own_kind(id)),
        };
        follows_values && self.rule_set() >= RuleSet::Five
    }
}

/// Both are for an edit's wave.
impl Circuit {
    /// Of the reactor that has just run, with the wake-up that it had before.
    #[cold]
    pub(super) fn has_jumped(&self, place: usize, wake_ms: Option<u64>) -> bool {
        let Owned { id, slot, wake_edge, .. } = self.reactors[place];
        let edges = self.changed_edges.iter().filter(|&&edge| edge != wake_edge);
        let mut inputs = edges.filter_map(|&edge| self.board.signals.get(self.edge_slots[edge as usize] as usize));
        let (graph, own) = (&self.held.graph, &self.board.signals[slot as usize]);
        // A tariff that has never run asks for the first moment of the clocks.
        let is_timed = graph.input_count(id) == 0 && wake_ms != Some(BY_CLOCKS);
        own.has_changed()
            && graph.can_jump(id)
            && (!is_timed || graph.unedited_value(id, self.held.arrival()).as_ref() == Some(own.previous()))
            && inputs.all(|input| input.has_jumped || !input.has_changed())
            && !self.held.gathered.get(&id).is_some_and(|reports| crate::engine::keyed::have_moved_keys(reports))
    }

    /// The reactor that is about to run still does, since an error may have come or gone.
    #[cold]
    pub(super) fn skip_jumps(&mut self, place: usize) {
        let Owned { id, wake_edge, .. } = self.reactors[place];
        if self.held.graph.setup(id).kind.traits.skips_jumps {
            let count = self.changed_edges.len();
            self.changed_edges.retain(|&edge| {
                let input = self.board.signals.get(self.edge_slots[edge as usize] as usize);
                edge != wake_edge && !input.is_some_and(|it| it.has_jumped && it.role == Role::Values)
            });
            if self.changed_edges.len() < count {
                self.changed_edges.insert(0, wake_edge);
            }
        }
    }
}
