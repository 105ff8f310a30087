//! Disks that go back in time, at the moments at which only the anchors or the fence stand in their way.

use super::Draw;
use crate::scenario::{Action, Count, Fault, Scenario, Target};
use rand::seq::SliceRandom;
use wavefront_core::rules::minority;

/// The operator has lowered `old_images_max`, so that a tenth of the machines, or one, may stay dead after a power cut.
pub(super) fn with_room_for_dead_machines(_: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.old_images_max = minority(scenario.nodes).checked_sub((scenario.nodes / 10).max(1));
}

/// A small cluster grows. Then its founders are cut off, and return to copies or to nothing.
pub(super) fn into_a_small_roster(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.nodes > 4 {
        return;
    }
    let (grown_at, joiners) = (draw.between(4.1, 6.5), scenario.nodes + draw.pick(&[1, 2, 3]));
    let (at, founders) = (draw.between(grown_at + 1.0, grown_at + 3.0), Vec::from_iter(0..scenario.nodes));
    scenario.faults.retain(|fault| fault.at > at + 3.0);
    // Some client is to ask a founder.
    (scenario.traffic.writers, scenario.clients.at_leader) = (5, 0.0);
    scenario
        .faults
        .push(Fault { count: Some(Count::Exactly(joiners)), ..Fault::new(grown_at, Action::Join, Target::Any) });
    let cut = Fault::new(at, Action::Partition, Target::Named(founders.clone()));
    scenario.faults.push(cut.lasting(draw.between(1.5, 5.0)));
    // One founder may miss the growth, and so believe in the small roster with an honest disk.
    let is_one_stale = scenario.nodes > 2 && draw.percent(40);
    if is_one_stale {
        let cut = Fault::new(grown_at - 0.1, Action::Partition, Target::Named(vec![scenario.nodes - 1]));
        scenario.faults.push(cut.lasting(at - grown_at + 0.2));
    }
    for &founder in &founders[..scenario.nodes - usize::from(is_one_stale)] {
        let action = draw.pick(&[Action::Rollback, Action::Rollback, Action::Rollback, Action::OldCopy, Action::Wipe]);
        let with_anchors = action != Action::OldCopy && draw.percent(40);
        let loss = Fault::new(at, action, Target::Named(vec![founder])).lasting(draw.between(0.0, 0.5));
        scenario.faults.push(Fault { with_anchors, ..loss });
    }
}

/// Some nodes fall behind, others restart on old folders, and those that are left go away.
pub(super) fn beside_laggards(draw: &mut Draw, scenario: &mut Scenario) {
    for _ in 0..3 {
        let (at, lag) = (draw.moment(scenario), draw.between(0.2, 0.6));
        let minority = |at, action, nodes| Fault { count: Some(Count::Minority), ..Fault::new(at, action, nodes) };
        scenario.faults.extend([
            minority(at, Action::Partition, Target::Follower).lasting(lag + 0.01),
            minority(at + lag, Action::OldCopy, Target::Unharmed).lasting(draw.between(0.0, 0.1)),
            minority(at + lag, Action::Pause, Target::Unharmed).lasting(draw.between(1.0, 2.5)),
        ]);
    }
}

/// The drawn wipes and rollbacks take whole machines back, anchors and all.
pub(super) fn of_whole_machines(_: &mut Draw, scenario: &mut Scenario) {
    for fault in &mut scenario.faults {
        fault.with_anchors |= matches!(fault.action, Action::Rollback | Action::Wipe);
    }
}

/// A candidate gets one promise and is cut off. The promiser forgets, and helps to elect a leader that the first
/// cannot hear. Then the first reaches a node that missed that leader's blocks.
pub(super) fn behind_an_unheard_rival(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.nodes != 5 {
        return;
    }
    (scenario.settings.old_images_max, scenario.faults) = (Some(1), vec![]);
    // All of it must happen while the first candidate still waits for promises.
    (scenario.links, scenario.machines) = Default::default();
    (scenario.links.delay_ms, scenario.clients.sinks) = ([1.0, 2.0], 2);
    let mut nodes = Vec::from_iter(0..scenario.nodes);
    nodes[1..].shuffle(&mut draw.0);
    let named = |range: std::ops::Range<usize>| Target::Named(nodes[range].to_vec());
    for round in 1..(scenario.seconds / 3.0) as u32 {
        let (at, rest, bystander, forgetful) = (f64::from(round) * 3.0, named(0..3), named(3..4), named(4..5));
        let on = |event: &str, action, nodes, from: Option<&Target>, lasts| Fault {
            on: Some(event.into()),
            from: from.cloned(),
            ..Fault::new(at, action, nodes).lasting(lasts)
        };
        let reset = on("elected", Action::Reset, bystander.clone(), Some(&Target::Unharmed), 0.0);
        scenario.faults.extend([
            // A node whose disk has just been full lets the others bid first.
            Fault::new(at - 0.6, Action::DiskFull, named(3..5)).lasting(0.25),
            Fault::new(at, Action::Pause, bystander.clone()).lasting(0.08),
            Fault::new(at, Action::PowerLoss, Target::Leader).lasting(0.01),
            on("pledged", Action::Partition, Target::Trigger, Some(&rest), 1.0),
            on("pledged", Action::Clog, Target::Trigger, Some(&bystander), 0.58),
            Fault { after: Some(0.01), ..on("pledged", Action::Partition, Target::Trigger, Some(&forgetful), 1.0) },
            Fault { with_anchors: true, ..on("promised", Action::Rollback, forgetful, None, 0.001) },
            // The new leader's roster is under way by then, and is lost.
            Fault { after: Some(0.0008), lasts: None, ..reset },
            on("elected", Action::Partition, bystander, Some(&Target::Unharmed), 0.6),
        ]);
    }
}
