//! Readings that come late, early, twice, or with another value.

use super::Draw;
use crate::scenario::{GraphChange, Scenario, Shape};
use wavefront_graph::limits::DUE_LEAD_MS;

const STATE_KB: u64 = 2_000;
/// Each interval is cut at every change of its price, and compared with each that it overlaps. Both grow with the rate.
const INTERVALS_PER_S_MAX: f64 = 100.0;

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

/// A change can be dated back only as far as updates are kept, and undated ones may not be.
pub(super) fn with_intervals_and_dated_changes(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Halvard {
        return;
    }
    if scenario.traffic.dated == 0.0 {
        in_any_order(draw, scenario);
    }
    (scenario.graph.shape, scenario.traffic.intervals) = (Shape::Accounts, draw.pick(&[0.1, 0.5, 0.9]));
    let thinning = (scenario.traffic.updates_per_s / INTERVALS_PER_S_MAX).max(1.0);
    scenario.traffic.updates_per_s = scenario.traffic.updates_per_s.min(INTERVALS_PER_S_MAX);
    scenario.traffic.batch = (scenario.traffic.batch as f64 / thinning).ceil() as _;
    for _ in 0..draw.pick(&[0, 1, 3]) {
        let at = draw.moment(scenario);
        scenario.graph.changes.push(GraphChange { at, file: None, from: None });
    }
    scenario.graph.changes.sort_by(|a, b| a.at.total_cmp(&b.at));
    for change in scenario.graph.changes.iter_mut().filter(|_| scenario.traffic.dated == 1.0) {
        let dates =
            [None, Some(draw.between(0.0, change.at + 5.0)), Some(-draw.between(0.0, 7_200.0)), Some(-259_200.0)];
        change.from = draw.pick(&dates);
    }
}
