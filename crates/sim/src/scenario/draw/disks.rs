//! Disks that the run's own history would fill several times over.

use super::Draw;
use crate::scenario::{Action, Count, Fault, Scenario, Shape, Target};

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

/// Most of the state never changes, and each disk goes as soon as the last one's node counts again.
pub(super) fn lost_in_turn_under_old_blobs(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Halvard || scenario.nodes < 3 {
        return;
    }
    let settings = &mut scenario.settings;
    (settings.large_state_bytes, settings.blob_bytes, settings.garbage_percent) = (0, 300, 1_000_000);
    (settings.history_s, settings.segment_bytes) = (draw.pick(&[2, settings.history_s]), 4 << 10);
    (scenario.graph.shape, scenario.graph.reactors, scenario.machines.disk_kb) = (Shape::Mesh, 150, None);
    (scenario.traffic.updates_per_s, scenario.traffic.batch, scenario.traffic.storm) = (2.0, 1, None);
    let action = draw.pick(&[Action::Wipe, Action::Corrupt]);
    let loss = Fault::new(draw.between(0.3, 0.5) * scenario.seconds, action, Target::Any).lasting(0.01);
    scenario.faults.push(Fault { count: Some(Count::Minority), every: Some(draw.between(0.03, 0.15)), ..loss });
}
