//! State that lies in many chunks.

use super::Draw;
use crate::scenario::Scenario;

const STATE_KB: u64 = 2_000;

/// With such chunks, a few hundred rows make a table of several levels, and a cell's state is packed.
pub(super) fn in_tiny_chunks(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.chunk_bytes = Some(draw.pick(&[64, 256, 256, 1024]));
    scenario.traffic.keys = draw.pick(&[3, 12, 300]);
    scenario.machines.disk_kb = scenario.machines.disk_kb.map(|sizes| sizes.map(|kb| kb + STATE_KB));
}
