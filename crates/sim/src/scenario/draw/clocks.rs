//! Wrong clocks at the moments when the cluster has nothing else to go by.

use super::Draw;
use crate::scenario::{Action, Count, Fault, Scenario, Target};

/// The founder's clock is wrong from the start, alone or with others.
pub(super) fn at_the_founding(draw: &mut Draw, scenario: &mut Scenario) {
    let count = draw.pick(&[None, None, Some(Count::Minority), Some(Count::Majority)]);
    let lasts = draw.moment(scenario);
    scenario.faults.push(Fault { count, ..jump(draw, 0.0, Target::Named(vec![0])).lasting(lasts) });
}

/// After a restart of all nodes the clocks are believed at once, so a short spell moves wave time as a long one would.
pub(super) fn across_a_restart(draw: &mut Draw, scenario: &mut Scenario) {
    let (at, count) = (draw.moment(scenario), Some(draw.pick(&[Count::Minority, Count::Majority, Count::Majority])));
    let lasts = draw.between(3.0, 8.0);
    scenario.faults.push(Fault { count, ..jump(draw, at, Target::Any).lasting(lasts) });
    scenario.faults.push(Fault::new(at, Action::Kill, Target::All).lasting(draw.between(0.0, 1.0)));
}

/// A minority's clocks slew, while leaders change and nodes restart and forget the time that they kept.
pub(super) fn that_slew(draw: &mut Draw, scenario: &mut Scenario) {
    let (at, by) = (draw.between(0.0, 3.0), Some(draw.pick(&[0.1, 0.08, 0.08, -0.08])));
    let slew = Fault::new(at, Action::ClockSlew, Target::Any).lasting(scenario.seconds);
    scenario.faults.push(Fault { by, count: draw.pick(&[None, Some(Count::Minority)]), ..slew });
    for _ in 0..draw.pick(&[1, 2, 3]) {
        let at = draw.between(0.5, 1.0) * scenario.seconds;
        let nodes = draw.pick(&[Target::Leader, Target::Leader, Target::Follower, Target::All]);
        scenario.faults.push(Fault::new(at, Action::Kill, nodes).lasting(draw.between(0.0, 4.0)));
    }
    if draw.percent(30) {
        let at = draw.between(0.5, 0.9) * scenario.seconds;
        let step =
            |at, by, lasts| Fault { by: Some(by), ..Fault::new(at, Action::ClockJump, Target::All).lasting(lasts) };
        scenario.faults.extend([step(at, -5.0, 4.0), step(at + 2.0, 21_600.0, 1.0)]);
    }
}

fn jump(draw: &mut Draw, at: f64, nodes: Target) -> Fault {
    Fault { by: Some(draw.pick(&[21_600.0, 21_600.0, 4.0, -21_600.0])), ..Fault::new(at, Action::ClockJump, nodes) }
}
