//! Disks that the run's own history would fill several times over.

use super::Draw;
use crate::scenario::{Scenario, Shape};

/// A disk holds a few checkpoints and rosters, and some seconds of traffic.
pub(super) fn small(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Halvard {
        return;
    }
    let traffic = &scenario.traffic;
    let storm_s = traffic.storm.as_ref().map_or(0.0, |storm| storm.lasts * storm.times);
    let bytes_per_s = traffic.updates_per_s * (10.0 + 200.0 / traffic.batch as f64);
    let least =
        64 + (scenario.graph.reactors + 8 * scenario.nodes) as u64 + (bytes_per_s * (4.0 + storm_s)) as u64 / 1000;
    scenario.machines.disk_kb = Some([least, least * draw.pick(&[1, 1, 3])]);
    scenario.clients.named = draw.percent(70).into();
}
