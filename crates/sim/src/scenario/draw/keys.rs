//! Graphs with keys, whose readings span days.

use super::{Draw, reactors};
use crate::scenario::{Action, Fault, GraphChange, Scenario, Shape, Target};

const DAY_S: f64 = 86_400.0;
const STATE_KB: u64 = 2_000;
/// The oracle works a key out again for each of its updates, and all keys for each price.
const UPDATES_PER_S: f64 = 8.0;

pub(super) fn in_a_keyed_graph(draw: &mut Draw, scenario: &mut Scenario) {
    let Scenario { graph, traffic, machines, .. } = scenario;
    (graph.shape, graph.reactors, graph.retain_days) =
        (Shape::Keyed, draw.pick(&[7, 12, 20]), draw.pick(&[1, 2, 3, 5]));
    graph.failing_by_key = draw.pick(&[0, 0, 1]);
    // With small chunks, a few readings make a page.
    graph.chunk_bytes = draw.pick(&[None, Some(256), Some(256), Some(1024)]);
    (traffic.updates_per_s, traffic.batch, traffic.keys) =
        (UPDATES_PER_S, draw.pick(&[2, 3, 6]), draw.pick(&[3, 6, 12]));
    (traffic.dated, traffic.intervals) = (draw.pick(&[0.8, 1.0, 1.0, 1.0]), draw.pick(&[0.0, 0.5]));
    (traffic.odd, scenario.clients.visits_per_s) = (0.0, scenario.clients.visits_per_s.max(1.0));
    traffic.storm.iter_mut().for_each(|storm| storm.times = 5.0);
    machines.disk_kb = machines.disk_kb.map(|sizes| sizes.map(|kb| kb + STATE_KB));
    for _ in 0..draw.pick(&[0, 0, 1, 2]) {
        let at = draw.moment(scenario);
        scenario.graph.changes.push(GraphChange { at, file: None, from: None });
    }
    scenario.graph.changes.sort_by(|a, b| a.at.total_cmp(&b.at));
    let_days_pass(draw, scenario);
    date_changes(draw, scenario);
}

/// All clocks go ahead together, so that periods close and readings expire.
fn let_days_pass(draw: &mut Draw, scenario: &mut Scenario) {
    for _ in 0..draw.pick(&[0, 1, 2, 3]) {
        let by = Some((draw.between(0.2, 1.5) * DAY_S).round());
        scenario.faults.push(Fault { by, ..Fault::new(draw.moment(scenario), Action::ClockJump, Target::All) });
    }
}

/// A change can be dated back only as far as readings are kept by the latest of all clocks.
fn date_changes(draw: &mut Draw, scenario: &mut Scenario) {
    let jumps = scenario.faults.iter().filter(|fault| fault.action == Action::ClockJump);
    let latest_s = jumps.map(|fault| fault.by.unwrap_or(DAY_S).max(0.0)).sum::<f64>();
    let kept_s = f64::from(scenario.graph.retain_days) * DAY_S - 3_600.0;
    for change in &mut scenario.graph.changes {
        let from = (latest_s - draw.between(0.0, kept_s)).round();
        change.from = Some(from).filter(|_| draw.percent(60) && scenario.traffic.dated == 1.0 && from < 1e8);
    }
}

pub(super) fn with_scans(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Keyed {
        scenario.clients.scans = draw.pick(&[0.3, 1.0]);
    }
}

pub(super) fn with_levels(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Keyed {
        scenario.clients.levels = draw.pick(&[0.2, 0.5]);
    }
}

pub(super) fn that_hang(draw: &mut Draw, scenario: &mut Scenario) {
    if scenario.graph.shape == Shape::Keyed {
        let at = reactors::onset(draw, scenario, 1.0);
        scenario.graph.hanging_keys_at.push(at);
        reactors::with_the_default_timeout(draw, scenario);
    }
}

pub(super) fn with_names(_: &mut Draw, scenario: &mut Scenario) {
    scenario.graph.names = scenario.graph.shape == Shape::Keyed;
}
