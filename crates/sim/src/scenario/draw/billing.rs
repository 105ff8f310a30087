//! What a utility adds to its meters and bills.

use super::Draw;
use crate::scenario::{Scenario, Shape};

fn has_meters(scenario: &Scenario) -> bool {
    matches!(scenario.graph.shape, Shape::Accounts | Shape::Keyed)
}

/// The oracle works out every period in every wave, so there must be few.
pub(super) fn with_invoices(draw: &mut Draw, scenario: &mut Scenario) {
    if has_meters(scenario) && scenario.traffic.days_per_s == 0.0 {
        scenario.graph.invoices = draw.pick(&[1, 1, 2]);
    }
}

pub(super) fn with_latches(draw: &mut Draw, scenario: &mut Scenario) {
    if has_meters(scenario) {
        scenario.graph.latches = draw.pick(&[1, 2]);
    }
}

/// And gas days, which version 6 has brought too. The oracle of Halvard's graph is quick only without floats.
pub(super) fn with_formulas(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape != Shape::Halvard {
        scenario.graph.formulas = draw.pick(&[2, 4, 8]);
        scenario.graph.gas_days = draw.percent(50);
        scenario.graph.failing_prices = draw.percent(50);
    }
}

pub(super) fn with_exchanges(draw: &mut Draw, scenario: &mut Scenario) {
    if has_meters(scenario) {
        scenario.traffic.exchanges = draw.pick(&[0.02, 0.15]);
    }
}

pub(super) fn with_estimates(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.traffic.dated > 0.0 {
        scenario.traffic.estimates = draw.pick(&[0.05, 0.4]);
    }
}
