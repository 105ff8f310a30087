//! Makes a failing scenario as small as it can be while it still fails in the same way.

use crate::report::{Promise, Violation};
use crate::scenario::{ClientMix, Count, Links, Machines, Scenario};
use crate::{Error, Simulation};
use wavefront_core::Settings;

/// Any change shifts the timing of the whole run, so a smaller scenario gets a few more seeds to fail with.
const SEEDS_PER_CANDIDATE: u64 = 4;
/// Shrinking stops after simulating this many events, which takes about a minute.
const EVENTS_MAX: u64 = 150_000_000;

/// A scenario, with its seed, and what it breaks.
#[derive(Clone, Debug)]
pub struct Shrunk {
    pub scenario: Scenario,
    pub violation: Violation,
}

pub(crate) fn shrink(simulation: &Simulation, seed: u64, violation: &Violation) -> Result<Shrunk, Error> {
    let scenario = Scenario { seed: Some(seed), ..simulation.scenario_for(seed) };
    let mut best = Shrunk { scenario, violation: violation.clone() };
    let mut events = 0;
    // A reactor that is not deterministic is named already, and its runs do not repeat.
    let mut is_shrinking = violation.promise != Promise::Deterministic;
    while std::mem::take(&mut is_shrinking) {
        let mut next = 0;
        while let Some(candidate) = candidates(&best).into_iter().nth(next).filter(|_| events < EVENTS_MAX) {
            next += 1;
            if candidate == best.scenario || candidate.check().is_err() {
                continue;
            }
            let first_seed = best.scenario.seed.unwrap_or(seed);
            for seed in (0..SEEDS_PER_CANDIDATE).map(|offset| first_seed.wrapping_add(offset)) {
                let report = simulation.play(seed, &candidate, Default::default())?;
                events += report.events;
                if let Some(same) = report.violations.into_iter().find(|v| v.signature() == violation.signature()) {
                    next -= usize::from(candidate.faults.len() < best.scenario.faults.len());
                    best = Shrunk { scenario: Scenario { seed: Some(seed), ..candidate }, violation: same };
                    is_shrinking = true;
                    break;
                }
            }
        }
    }
    Ok(best)
}

/// Each is the scenario with one thing made simpler, the most promising first.
fn candidates(Shrunk { scenario, violation }: &Shrunk) -> Vec<Scenario> {
    let mut all = Vec::new();
    let mut try_out = |change: &dyn Fn(&mut Scenario)| {
        all.push(scenario.clone());
        change(all.last_mut().expect("just added"));
    };
    try_out(&|s| {
        s.seconds = s.seconds.min(violation.at_s.ceil().max(1.0));
        s.faults.retain(|fault| fault.at <= violation.at_s);
        s.graph.changes.retain(|change| change.at <= violation.at_s);
    });
    try_out(&|s| s.graph.changes.clear());
    try_out(&|s| _ = s.graph.changes.pop());
    for fault in 0..scenario.faults.len() {
        try_out(&|s| _ = s.faults.remove(fault));
    }
    try_out(&|s| (s.graph.panicking, s.graph.hanging_at) = (0, Vec::new()));
    try_out(&|s| s.graph.unsavable_at.clear());
    try_out(&|s| s.graph.hanging_keys_at.clear());
    try_out(&|s| s.graph.invoices = 0);
    try_out(&|s| s.graph.latches = 0);
    try_out(&|s| s.graph.formulas = 0);
    try_out(&|s| s.graph.gas_days = false);
    try_out(&|s| s.graph.names = false);
    try_out(&|s| s.traffic.exchanges = 0.0);
    try_out(&|s| s.traffic.estimates = 0.0);
    try_out(&|s| s.graph.erring.clear());
    try_out(&|s| (s.graph.differing_at, s.graph.slow_replays) = (Vec::new(), Vec::new()));
    try_out(&|s| s.clients = ClientMix { sinks: 0, rewinding: 0, named: 0, crowd: 0, visits_per_s: 0.0, ..s.clients });
    try_out(&|s| s.clients.visits_per_s = 0.0);
    try_out(&|s| s.clients.crowd = 0);
    try_out(&|s| s.clients.sinks = 0);
    try_out(&|s| s.clients.rewinding = 0);
    try_out(&|s| s.clients.named = 0);
    try_out(&|s| s.links = Links::default());
    try_out(&|s| s.machines = Machines::default());
    try_out(&|s| s.settings = Settings::default());
    try_out(&|s| s.settings = Settings { evict_after_s: s.settings.evict_after_s, ..Settings::default() });
    try_out(&|s| s.nodes = s.nodes.min(3));
    try_out(&|s| s.nodes -= 1);
    try_out(&|s| s.graph.reactors = s.graph.reactors.div_ceil(3));
    try_out(&|s| s.traffic.storm = None);
    try_out(&|s| s.traffic.writers = 1);
    try_out(&|s| s.traffic.batch = 1.max(s.traffic.batch / 4));
    for fault in 0..scenario.faults.len() {
        try_out(&|s| s.faults[fault].every = None);
        try_out(&|s| s.faults[fault].on = None);
        try_out(&|s| s.faults[fault].count = s.faults[fault].count.map(|_| Count::Exactly(1)));
    }
    try_out(&|s| {
        let idle = s.faults.iter().map(|fault| fault.at.floor() - 2.0).reduce(f64::min).unwrap_or(0.0).max(0.0);
        s.faults.iter_mut().for_each(|fault| fault.at = ((fault.at - idle) * 1e3).round() / 1e3);
        s.graph.changes.iter_mut().for_each(|change| change.at = (change.at - idle).max(0.0));
        s.seconds -= idle;
    });
    all
}
