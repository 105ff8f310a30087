//! Sealed pages in many small stripes, and what threatens those.

use super::Draw;
use crate::scenario::{Action, Count, Fault, Scenario, Shape, Target};

/// Each node syncs a file for each stripe, and the checker reads them all.
const NODES_MAX: usize = 30;
const STATE_KB: u64 = 4_000;

/// Whatever pages are sealed then go into stripes.
pub(super) fn tiny(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.stripe_bytes = draw.pick(&[300, 1_000, 4_000]);
}

/// The readings of days arrive in each second, so their pages are sealed, corrected and expired within the run.
pub(super) fn of_many_days(draw: &mut Draw, scenario: &mut Scenario) {
    tiny(draw, scenario);
    let Scenario { graph, traffic, settings, machines, .. } = scenario;
    if matches!(graph.shape, Shape::Halvard | Shape::Keyed) || scenario.nodes > NODES_MAX {
        return;
    }
    if graph.shape == Shape::Mesh || graph.shape == Shape::Chain {
        graph.shape = Shape::Metering;
    }
    (graph.reactors, graph.chunk_bytes) = (graph.reactors.min(12), Some(draw.pick(&[256, 256, 1024])));
    (traffic.dated, traffic.days_per_s) = (draw.pick(&[0.9, 1.0, 1.0]), draw.pick(&[0.3, 1.0]));
    // A change can be dated back only if all updates are kept, and undated ones may not be.
    if graph.changes.iter().any(|change| change.from.is_some()) {
        traffic.dated = 1.0;
    }
    (traffic.updates_per_s, traffic.batch, traffic.keys) = (draw.pick(&[50.0, 100.0]), draw.pick(&[5, 10]), 3);
    // Checkpoints come four times within this, and else only every 10 s.
    settings.history_s = draw.pick(&[3, 5, 12, settings.history_s]);
    machines.disk_kb = machines.disk_kb.map(|sizes| sizes.map(|kb| kb + STATE_KB));
    machines.file_ms = draw.pick(&[0.0, 0.0, 20.0, 60.0]);
    let at = draw.between(0.3, 0.5) * scenario.seconds;
    match draw.pick(&[0, 1, 1, 2, 2, 3]) {
        0 => {}
        1 => lost_in_turn(draw, scenario, at),
        2 => resized(draw, scenario, at),
        _ => struck_as_the_catalog_changes(draw, scenario, at),
    }
}

/// Each disk goes as soon as the last one's node is a replica.
fn lost_in_turn(draw: &mut Draw, scenario: &mut Scenario, at: f64) {
    let action = draw.pick(&[Action::Wipe, Action::Wipe, Action::Corrupt, Action::RemoveFiles, Action::Rollback]);
    let loss = Fault::new(at, action, Target::Any).lasting(0.01);
    scenario.faults.push(Fault { count: Some(Count::Minority), every: Some(draw.between(0.1, 0.5)), ..loss });
}

/// It grows so that the old members are a minority, or shrinks below what its code needs, or replaces its machines.
fn resized(draw: &mut Draw, scenario: &mut Scenario, mut at: f64) {
    for _ in 0..draw.pick(&[1, 2, 3]) {
        let (action, count) = match draw.pick(&[0, 1, 2]) {
            0 => (Action::Join, Count::Exactly(draw.pick(&[1, 2, 4, 6]))),
            1 => (
                Action::Drain,
                draw.pick(&[Count::Minority, Count::Majority, Count::Exactly(scenario.nodes.max(2) - 1)]),
            ),
            _ => (draw.pick(&[Action::Replace, Action::Destroy]), Count::Minority),
        };
        // Without a twin, nothing shows that a reactor is not deterministic.
        scenario.graph.differing_at.retain(|_| action != Action::Drain);
        scenario.faults.push(Fault { count: Some(count), ..Fault::new(at, action, Target::Any) });
        at = draw.between(at, at + 0.25 * scenario.seconds);
    }
    scenario.settings.evict_after_s = draw.pick(&[3, 3, 8]);
}

fn struck_as_the_catalog_changes(draw: &mut Draw, scenario: &mut Scenario, at: f64) {
    use Action::{DiskStall, Kill, Partition, PowerLoss, Rollback, Wipe};
    for _ in 0..3 {
        let on = draw.pick(&["stripes_sealed", "stripes_expired", "stripes_expired", "stripe_repaired"]);
        let (action, at) =
            (draw.pick(&[Kill, PowerLoss, Wipe, Rollback, Partition, DiskStall]), draw.between(at, 2.0 * at));
        scenario.faults.push(draw.fault_on(Some(on), at, action, scenario.zones));
    }
}
