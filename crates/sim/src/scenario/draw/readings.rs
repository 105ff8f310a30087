//! Readings that come late, early, twice, or with another value.

use super::Draw;
use crate::scenario::{Scenario, Shape};
use wavefront_graph::limits::DUE_LEAD_MS;

const STATE_KB: u64 = 2_000;

pub(super) fn in_any_order(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.traffic.dated = draw.pick(&[0.3, 0.9, 1.0, 1.0]);
    // Remembered readings are state, and a small disk must still hold its checkpoints.
    scenario.machines.disk_kb = scenario.machines.disk_kb.map(|sizes| sizes.map(|kb| kb + STATE_KB));
    if scenario.graph.shape != Shape::Halvard && draw.percent(80) {
        scenario.graph.shape = Shape::Metering;
    }
    // Only a run this long reaches the time of a reading that was held through its faults.
    if draw.percent(10) {
        scenario.seconds += DUE_LEAD_MS as f64 / 1e3;
    }
}
