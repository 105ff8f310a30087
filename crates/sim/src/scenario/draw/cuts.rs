//! Cuts that leave some links standing, so that the nodes disagree about who is there.

use super::Draw;
use crate::scenario::{Action, Fault, Scenario, Target};
use rand::Rng;

/// Any two sets of nodes lose each other. The nodes in neither set still reach both.
pub(super) fn between_two_sets(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.nodes < 2 {
        return;
    }
    let count = draw.0.random_range(2..=scenario.nodes);
    let mut near = draw.some_nodes(scenario, count);
    let far = near.split_off(draw.0.random_range(1..count));
    let at = draw.moment(scenario);
    scenario.faults.push(cut(draw, at, Target::Named(near), Target::Named(far)));
}

/// Two sides lose each other, except for one link between them.
pub(super) fn but_for_one_link(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.nodes < 4 {
        return;
    }
    let mut near = draw.some_nodes(scenario, scenario.nodes);
    let far = near.split_off(draw.0.random_range(2..=scenario.nodes / 2));
    let (at, near_end) = (draw.moment(scenario), near.split_off(near.len() - 1));
    let most = cut(draw, at, Target::Named(near), Target::Named(far.clone()));
    let rest = Fault { nodes: Target::Named(near_end), from: Some(Target::Named(far[1..].to_vec())), ..most.clone() };
    scenario.faults.extend([most, rest]);
}

/// Links fail one by one at about the same time, which can leave chains, rings and stars.
pub(super) fn of_single_links(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.nodes < 2 {
        return;
    }
    let first_at = draw.moment(scenario);
    for _ in 0..draw.0.random_range(1..=scenario.nodes.min(6)) {
        let (ends, at) = (draw.some_nodes(scenario, 2), draw.between(first_at, first_at + 1.0));
        scenario.faults.push(cut(draw, at, Target::Named(vec![ends[0]]), Target::Named(vec![ends[1]])));
    }
}

/// One node loses its link to the leader, and no other.
pub(super) fn from_the_leader(draw: &mut Draw, scenario: &mut Scenario) {
    let at = draw.moment(scenario);
    scenario.faults.push(cut(draw, at, Target::Follower, Target::Leader));
}

/// Both ways or one way, and mostly for longer than any promise allows a stall.
fn cut(draw: &mut Draw, at: f64, near: Target, far: Target) -> Fault {
    let action = draw.pick(&[Action::Partition, Action::Partition, Action::Mute, Action::Deafen, Action::Clog]);
    let lasts = (!draw.percent(5)).then(|| draw.between(0.5, 10.0));
    Fault { from: Some(far), lasts, ..Fault::new(at, action, near) }
}
