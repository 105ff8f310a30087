//! Changes of the graph and of its cut that small states would not bring about.

use super::Draw;
use crate::scenario::Scenario;

/// Cells are split as their states grow, and edits must keep the cut, however large they are.
pub(super) fn with_heavy_cells(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.cell_state_bytes = draw.pick(&[100, 400, 2000]);
}

/// Writers are put to rest between their batches, and with none at hand a shard soon takes them from the leader.
pub(super) fn with_many_writers(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.busy_writers = draw.pick(&[0, 0, 1, 2]);
}

pub(super) fn that_are_refused(_: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.refused_changes = !scenario.graph.changes.is_empty();
}
