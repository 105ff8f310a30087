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

fn jump(draw: &mut Draw, at: f64, nodes: Target) -> Fault {
    Fault { by: Some(draw.pick(&[21_600.0, 21_600.0, 4.0, -21_600.0])), ..Fault::new(at, Action::ClockJump, nodes) }
}
