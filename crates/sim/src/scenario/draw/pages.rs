//! Readings that lie in many pages, of which the nodes' caches hold few.

use super::{Draw, readings, tables};
use crate::scenario::{Scenario, Shape};

pub(super) fn of_many_readings(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Halvard {
        return;
    }
    if scenario.traffic.dated == 0.0 {
        readings::in_any_order(draw, scenario);
    }
    tables::in_tiny_chunks(draw, scenario);
}

pub(super) fn in_tiny_faulty_caches(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.settings.page_memory_bytes = draw.pick(&[0, 300, 2_000]);
    scenario.settings.page_disk_bytes = draw.pick(&[Some(1_000), Some(5_000), None]);
    scenario.machines.page_faults = draw.pick(&[0.0, 0.02, 0.2]);
}
