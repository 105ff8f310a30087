//! Users' reactors that misbehave.

use super::Draw;
use crate::scenario::{Action, Count, Erring, Fault, GraphPlan, Scenario, Target};
use wavefront_core::Settings;

/// At any time, or else within `lead` seconds before a fault.
pub(super) fn onset(draw: &mut Draw, scenario: &Scenario, lead: f64) -> f64 {
    let (first, last) = (0.1 * scenario.seconds, 0.9 * scenario.seconds);
    let fault_at = draw.pick(&scenario.faults).at.clamp(lead, last.max(lead));
    let (least, most) = draw.pick(&[(first, last), (fault_at - lead, fault_at)]);
    draw.between(least, most)
}

/// Without a twin, nothing shows that a reactor is not deterministic.
fn may_be_alone(scenario: &Scenario) -> bool {
    scenario.nodes == 1 || scenario.settings.runners == 1 || scenario.faults.iter().any(|it| it.action == Action::Drain)
}

pub(super) fn that_differ(draw: &mut Draw, scenario: &mut Scenario) {
    if !may_be_alone(scenario) {
        let at = onset(draw, scenario, 0.2);
        scenario.graph.differing_at.push(at);
    }
}

/// The other two outvote that node, or one of them is lost in the attempt.
pub(super) fn that_err_on_one_node(draw: &mut Draw, scenario: &mut Scenario) {
    if !may_be_alone(scenario) {
        let at = onset(draw, scenario, 0.2);
        let node = draw.some_nodes(scenario, 1).pop();
        scenario.graph.erring.push(Erring { at, node, late_ms: None, within_ms: None });
        scenario.graph.rebuilt = node.filter(|node| node % 2 == 1);
    }
}

pub(super) fn on_two_runners(_: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.compared_runners = 2;
}

pub(super) fn that_cannot_be_saved(draw: &mut Draw, scenario: &mut Scenario) {
    let at = onset(draw, scenario, 0.2);
    scenario.graph.unsavable_at.push(at);
}

/// Most get through once they are given longer.
pub(super) fn that_replay_slowly(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.slow_replays.push(draw.pick(&[2, 2, 20]));
}

/// Every cell then waits for its twin, as in a graph of a user's kinds.
pub(super) fn all_compared(_: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.compare_standard_kinds = true;
}

/// Nothing is owed during a longer time-out, so it would leave less to check.
pub(super) fn with_the_default_timeout(_: &mut Draw, scenario: &mut Scenario) {
    let GraphPlan { hanging_at, hanging_keys_at, slow_replays, .. } = &scenario.graph;
    if hanging_at.len() + hanging_keys_at.len() + slow_replays.len() > 0 {
        scenario.settings.reactor_timeout_ms = Settings::default().reactor_timeout_ms;
    }
}

/// Only where the drains and the lost machines leave it a twin.
pub(super) fn that_differ_beside_drains(draw: &mut Draw, scenario: &mut Scenario) {
    let leavers = |fault: &Fault| match (fault.count, &fault.nodes) {
        _ if ![Action::Drain, Action::Destroy, Action::Replace].contains(&fault.action) => 0,
        (Some(Count::Exactly(count)), _) => count,
        (Some(Count::Minority), _) => scenario.nodes / 2,
        (None, Target::Leader | Target::Busiest | Target::Follower | Target::Any | Target::Trigger) => 1,
        _ => scenario.nodes,
    };
    let has_twin =
        scenario.settings.runners > 1 && scenario.faults.iter().map(leavers).sum::<usize>() + 2 <= scenario.nodes;
    if let Some(drain) = scenario.faults.iter().find(|it| it.action == Action::Drain && has_twin) {
        scenario.graph.differing_at.push(draw.between((drain.at - 0.2).max(0.0), drain.at + 1.0));
    }
}
