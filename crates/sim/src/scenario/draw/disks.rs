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

/// Small states then take the paths of large ones: old blobs stay in use, and it takes many checkpoints to renew them.
pub(super) fn with_states_in_many_blobs(draw: &mut Draw, scenario: &mut Scenario) {
    let settings = &mut scenario.settings;
    settings.large_state_bytes = draw.pick(&[0, 0, 200]);
    settings.blob_bytes = draw.pick(&[64, 300, 2000, settings.blob_bytes]);
    settings.garbage_percent = draw.pick(&[settings.garbage_percent, 3_000, 1_000_000]);
}
