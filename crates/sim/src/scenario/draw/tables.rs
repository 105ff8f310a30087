//! State that lies in many chunks.

use super::Draw;
use crate::scenario::Scenario;

const STATE_KB: u64 = 2_000;

/// With such chunks, a few hundred rows make a table of several levels, and a cell's state is packed.
pub(super) fn in_tiny_chunks(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.chunk_bytes = Some(draw.pick(&[64, 256, 256, 1024]));
    // A source with keys may be a price. Each late reading of it then has many amounts priced anew, by all its keys.
    let has_dates = scenario.traffic.dated + scenario.traffic.odd > 0.0;
    scenario.traffic.keys = draw.pick(if has_dates { &[3, 3, 10] } else { &[3, 12, 300] });
    scenario.machines.disk_kb = scenario.machines.disk_kb.map(|sizes| sizes.map(|kb| kb + STATE_KB));
}

pub(super) fn with_keyed_outputs(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.keyed = draw.pick(&[1, 1, 3]);
}
