//! Writers that pass between the leader and the shards. By default that takes 16 nodes and megabytes a second.

use super::Draw;
use crate::scenario::{Action, Scenario};

const TRIGGERS: [&str; 3] = ["writer_lent", "writer_recalled", "writer_returned"];

/// With short loans every fault meets a hand-over, and some are set off by one.
pub(super) fn with_lent_writers(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.ingest_shards = None;
    scenario.settings.spare_shards = draw.pick(&[Some(1), Some(2), Some(5)]);
    scenario.settings.lane_bytes_per_s = draw.pick(&[0, 200, 2_000]);
    scenario.settings.fixed_loan_ms = draw.pick(&[None, Some(600), Some(2_000)]);
    for _ in 0..draw.pick(&[0, 1, 2]) {
        let action = draw.pick(&[Action::Kill, Action::PowerLoss, Action::Pause, Action::Partition, Action::Reset]);
        let (at, on) = (draw.between(0.05, 0.7) * scenario.seconds, draw.pick(&TRIGGERS));
        scenario.faults.push(draw.fault_on(Some(on), at, action, scenario.zones));
    }
}
