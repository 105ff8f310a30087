//! More readers on one node than its hub has feeds for.

use super::Draw;
use crate::scenario::Scenario;

pub(super) fn in_a_crowd(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.clients.crowd = draw.pick(&[6, 12, 40]);
    scenario.clients.visits_per_s = scenario.clients.visits_per_s.max(1.0);
}
