//! The kinds that depend on time, on a cluster that fails. The simulator checks that sinks see these same values.

use serde_json::json;
use std::sync::{Arc, Mutex};
use wavefront_graph::standard::Statement;
use wavefront_graph::{GraphSpec, Kinds, Value};
use wavefront_sim::{Scenario, Simulation, Values, Watch};

const QUARTER_MS: u64 = 900_000;

/// Each wave's time with what `look` sees in it, for a few seeds. Every reading is 100.
fn histories<T: Send + 'static>(
    reactors: serde_json::Value,
    scenario: &str,
    look: fn(&Values) -> Option<T>,
) -> impl Iterator<Item = Vec<(u64, T)>> {
    let graph = json!({"sources": [{"name": "a"}, {"name": "b"}, {"name": "c"}], "reactors": reactors});
    let history = Arc::new(Mutex::new(Vec::new()));
    let recorder = history.clone();
    let simulation = Simulation::new(Kinds::standard())
        .graph(GraphSpec::from_json(&graph.to_string()).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .readings(|_, _| Some(Value::Int(100)))
        .invariant("no value is an error", move |wave| {
            look(wave).map(|seen| recorder.lock().unwrap().push((wave.time_ms, seen))).is_some()
        });
    (0..3).map(move |seed| {
        let report = simulation.run(seed, Watch::default()).unwrap();
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
        std::mem::take(&mut *history.lock().unwrap())
    })
}

fn longest_gap_ms<T>(history: &[(u64, T)]) -> u64 {
    history.windows(2).filter(|pair| pair[0].0 > 0).map(|pair| pair[1].0 - pair[0].0).max().unwrap()
}

#[test]
fn an_alarm_delay_neither_starts_again_nor_ends_early_through_failover() {
    let params = json!({"on_above": 90, "off_below": 80, "on_delay_ms": 15_000});
    let reactors = json!([{"name": "alarm", "kind": "threshold", "inputs": ["a"], "params": params}]);
    let scenario = r#"
        seconds = 25
        traffic = { updates_per_s = 100, batch = 5 }
        fault = [
            { at = 3, do = "kill", nodes = "leader", for = 1 },
            { at = 7, do = "wipe", nodes = "busiest", for = 1 },
            { at = 11, do = "power-loss", nodes = "all", for = 1 },
        ]"#;
    for history in histories(reactors, scenario, |wave| wave.get::<i64>("a").zip(wave.get::<bool>("alarm"))) {
        let due_ms = history.iter().find(|(_, (load, _))| *load > 90).unwrap().0 + 15_000;
        assert!(longest_gap_ms(&history) >= 1000 && history.last().unwrap().0 > due_ms);
        assert!(history.iter().all(|&(time_ms, (_, is_on))| is_on == (time_ms >= due_ms)));
    }
}

#[test]
fn an_outage_turns_no_meter_stale() {
    let reactors = json!([{"name": "heard", "kind": "fresh", "inputs": ["a", "b", "c"], "params": {"ms": 3000}},
                          {"name": "readings", "kind": "count", "inputs": ["a", "b", "c"]}]);
    let scenario = r#"
        seconds = 40
        traffic = { updates_per_s = 100, batch = 5 }
        fault = [
            { at = 5, do = "power-loss", nodes = "all", for = 12 },
            { at = 25, do = "pause", count = "majority", for = 8 },
        ]"#;
    for mut history in histories(reactors, scenario, |wave| wave.get::<i64>("heard").zip(wave.get::<i64>("readings"))) {
        // The traffic ends before the run does.
        let (_, (_, all_readings)) = history[history.len() - 1];
        history.retain(|(_, (_, readings))| *readings < all_readings);
        assert!(longest_gap_ms(&history) >= 12_000 && history.last().unwrap().0 - history[1].0 > 35_000);
        assert!(history.is_sorted_by_key(|(_, (heard, _))| *heard) && history.last().unwrap().1.0 == 3);
    }
}

#[test]
fn each_period_closes_once_with_the_right_amount_across_downtime() {
    // Runs begin at 09:00 in Oslo.
    let tariff = json!({"zone": "Europe/Oslo", "price": 10, "rates": [{"from": "09:10", "to": "09:50", "price": 4}]});
    let period = json!({"zone": "Europe/Oslo", "period": "quarter_hour"});
    let reactors = json!([{"name": "price", "kind": "tariff", "params": tariff},
                          {"name": "bill", "kind": "bill", "inputs": ["price", "a"]},
                          {"name": "used", "kind": "total", "inputs": ["a"]},
                          {"name": "closed", "kind": "close", "inputs": ["bill"], "params": period}]);
    let scenario = r#"
        nodes = 3
        seconds = 3610
        traffic = { updates_per_s = 0.2, batch = 1 }
        clients.visits_per_s = 0.01
        fault = [
            { at = 899.9, do = "kill", nodes = "leader", for = 2 },
            { at = 1000, do = "power-loss", nodes = "all", for = 1900 },
        ]"#;
    for history in histories(reactors, scenario, |wave| wave.get::<i64>("used").zip(wave.get::<Statement>("closed"))) {
        let mut statements: Vec<_> = history.iter().map(|(_, (_, statement))| *statement).collect();
        statements.dedup();
        let first_end_ms = statements[1].end_ms;
        let ends_ms: Vec<_> = statements[1..].iter().map(|statement| statement.end_ms - first_end_ms).collect();
        assert_eq!(ends_ms, [0, QUARTER_MS, 2 * QUARTER_MS, 3 * QUARTER_MS]);
        let cost = |pair: &[(u64, (i64, Statement))]| {
            let is_cheap = (10..50).contains(&(pair[1].0 / 60_000 % 60));
            (pair[1].1.0 - pair[0].1.0) * if is_cheap { 4 } else { 10 }
        };
        for Statement { start_ms, end_ms, amount } in &statements[1..] {
            let waves = history.windows(2).filter(|pair| (start_ms..end_ms).contains(&&pair[1].0));
            assert_eq!(*amount, waves.map(cost).sum::<i64>());
        }
        assert_eq!(Vec::from_iter(statements[1..].iter().map(|closed| closed.amount > 0)), [true, true, false, true]);
    }
}
