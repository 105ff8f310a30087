//! Small machines, and sites that are far apart.

use super::Draw;
use crate::scenario::{Machines, Scenario};

/// One core, of which the network stack takes as much as it does on a small virtual machine.
pub(super) fn small_machines(_: &mut Draw, scenario: &mut Scenario) {
    scenario.machines = Machines { cores: 1, packet_us: 40, byte_ns: 30, ..scenario.machines };
}

/// Each zone is a site on a line of up to 50 ms.
pub(super) fn sites(draw: &mut Draw, scenario: &mut Scenario) {
    let places_ms: Vec<u32> = (0..scenario.zones).map(|_| draw.between(0.0, 48.0) as u32).collect();
    let round_trip_ms = |near: usize, far: usize| f64::from(2 * places_ms[near].abs_diff(places_ms[far]) + 3);
    let from = |near| (near + 1..scenario.zones).map(|far| round_trip_ms(near, far)).collect();
    scenario.links.zone_round_trips_ms = (1..scenario.zones).map(|zone| from(zone - 1)).collect();
    scenario.links.delay_ms = [1.0, 1.5];
}

/// A small cluster keeps bulk work off the live path as a large one does.
pub(super) fn with_live_nodes(draw: &mut Draw, scenario: &mut Scenario) {
    (scenario.settings.live_path_from_nodes, scenario.settings.live_nodes_from) = (1, draw.pick(&[1, 1, 1, 128]));
}

/// Without keys, live nodes gain something only if some site is far away.
pub(super) fn with_nodes_apart(draw: &mut Draw, scenario: &mut Scenario) {
    scenario.zones = scenario.zones.max(5);
    sites(draw, scenario);
    (scenario.settings.live_path_from_nodes, scenario.settings.live_nodes_from) = (1, 1);
}
