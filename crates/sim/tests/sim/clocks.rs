//! Wrong clocks. The simulator's own checks judge wave time, and these tests what reactors make of it.

use serde_json::json;
use std::sync::{Arc, Mutex};
use wavefront_graph::{GraphSpec, Kinds, Value};
use wavefront_sim::{Report, Scenario, Simulation, Watch};

/// A wave's time, the price, which is 4 from five to eight hours after the start, and whether the alarm is on.
type Seen = (u64, i64, bool);

/// Every reading is an overload, and the alarm is due so long after the first.
fn run(scenario: &str, delay_ms: u64, seed: u64) -> (Report, Vec<Seen>) {
    let hour = |later: u64| format!("{:02}:00", (START_HOUR + later) % 24);
    let tariff = json!({"zone": "UTC", "price": 10, "rates": [{"from": hour(5), "to": hour(8), "price": 4}]});
    let alarm = json!({"on_above": 90, "off_below": 80, "on_delay_ms": delay_ms});
    let graph = json!({"sources": [{"name": "load"}], "reactors": [
        {"name": "price", "kind": "tariff", "params": tariff},
        {"name": "alarm", "kind": "threshold", "inputs": ["load"], "params": alarm}]});
    let history = Arc::new(Mutex::new(Vec::new()));
    let recorder = history.clone();
    let simulation = Simulation::new(Kinds::standard())
        .graph(GraphSpec::from_json(&graph.to_string()).unwrap())
        .scenario(Scenario::from_toml(&format!("traffic = {{ updates_per_s = 10, batch = 1 }}\n{scenario}")).unwrap())
        .readings(|_, _| Some(Value::Int(100)))
        .invariant("no value is an error", move |wave| {
            let seen = wave.get("price").zip(wave.get("alarm")).map(|(price, alarm)| (wave.time_ms, price, alarm));
            seen.map(|seen| recorder.lock().unwrap().push(seen)).is_some()
        });
    let report = simulation.run(seed, Watch::default()).unwrap();
    assert_eq!(report.violations, [], "seed {seed}");
    let history = history.lock().unwrap()[1..].to_vec();
    (report, history)
}

/// The hour of the day, in UTC, at which simulated time begins.
const START_HOUR: u64 = 8;

fn prices(history: &[Seen]) -> Vec<i64> {
    history.chunk_by(|one, next| one.1 == next.1).map(|run| run[0].1).collect()
}

#[test]
fn the_founders_clock_is_one_among_all() {
    let scenario = r#"
        seconds = 10
        fault = [{ at = 0, do = "clock-jump", nodes = "n0,n1", by = 21600 }, { at = 4, do = "kill", nodes = "all", for = 1 }]"#;
    for seed in 0..3 {
        let (report, history) = run(scenario, 500, seed);
        assert_eq!(prices(&history), [10]);
        assert!(report.counters.get("clock_wrong") > 0 && report.counters.get("time_ahead") == 0);
    }
}

#[test]
fn wrong_clocks_that_are_most_of_those_left_move_nothing() {
    let scenario = r#"
        seconds = 75
        fault = [{ at = 2, do = "kill", nodes = "n3,n4", for = 70 }, { at = 3, do = "clock-jump", nodes = "n0,n1", by = 21600 }]"#;
    assert_eq!(prices(&run(scenario, 500, 0).1), [10]);
}

#[test]
fn a_lone_founder_that_was_ahead_is_outvoted_and_delays_run_out() {
    let scenario = r#"
        nodes = 1
        seconds = 20
        fault = [{ at = 0, do = "clock-jump", nodes = "n0", by = 21600 }, { at = 2, do = "join", count = 2 }]"#;
    let (report, history) = run(scenario, 9_000, 0);
    assert_eq!(prices(&history), [4, 10]);
    assert!(history.last().unwrap().2 && report.counters.get("time_ahead") > 0);
}

#[test]
fn after_most_were_ahead_time_runs_on_through_failover_and_a_restart() {
    let scenario = r#"
        seconds = 110
        fault = [
            { at = 2, do = "clock-jump", count = "majority", by = 21600, for = 70 },
            { at = 80, do = "kill", nodes = "leader", for = 2 },
            { at = 90, do = "power-loss", nodes = "all", for = 8 },
        ]"#;
    let (_, history) = run(scenario, 21_600_000 + 88_000, 0);
    assert_eq!(prices(&history), [10, 4, 10]);
    // 72 s at full speed and 38 s at half, of which the alarm needs 32.
    let gained_ms = history.last().unwrap().0 - history[0].0 - 21_600_000;
    assert!((89_000..94_000).contains(&gained_ms) && history.last().unwrap().2, "{gained_ms}");
}

#[test]
fn a_clock_that_slews_moves_no_later_leaders_time_ahead() {
    for (seed, others) in [(0, "leader"), (1, "n0,n1")] {
        let scenario = format!(
            r#"
            nodes = 3
            seconds = 35
            fault = [{{ at = 1, do = "clock-slew", nodes = "n2" }}, {{ at = 30, do = "kill", nodes = "{others}", for = 2 }}]"#
        );
        run(&scenario, 500, seed);
    }
}

#[test]
fn a_leader_that_slews_beside_one_other_node_does_not_run_ahead() {
    let scenario = r#"
        nodes = 3
        seconds = 30
        fault = [{ at = 1, do = "kill", nodes = "follower", for = 28 }, { at = 2, do = "clock-slew", nodes = "leader" }]"#;
    run(scenario, 500, 0);
}

#[test]
fn a_time_that_one_slow_clock_held_back_is_not_handed_on_as_right() {
    let scenario = r#"
        nodes = 3
        seconds = 30
        fault = [
            { at = 1, do = "kill", nodes = "all", for = 10 },
            { at = 1, do = "kill", nodes = "n2", for = 22 },
            { at = 2, do = "clock-jump", nodes = "n0", by = -10 },
            { at = 16, do = "kill", nodes = "n1", for = 2 },
        ]"#;
    let (report, _) = run(scenario, 500, 0);
    assert_eq!((report.counters.get("clocks_jumped"), report.counters.get("clocks_followed")), (0, 1));
}

#[test]
fn after_a_restart_the_first_wave_waits_for_the_clock_that_decides() {
    let scenario = r#"
        nodes = 3
        seconds = 9
        fault = [{ at = 1, do = "kill", nodes = "all", for = 5 }, { at = 2, do = "clock-jump", nodes = "any", by = -21600 }]"#;
    (0..8).for_each(|seed| _ = run(scenario, 500, seed));
}

fn assert_repair_is_followed_at_once(restart: &str) {
    let scenario = format!(
        r#"
        nodes = 3
        seconds = 76
        fault = [{{ at = 2, do = "clock-jump", nodes = "all", by = -3600, for = 70 }}, {{ do = "kill", {restart} }}]"#
    );
    assert_eq!(run(&scenario, 500, 0).0.counters.get("clocks_jumped"), 0, "the repair was doubted");
}

#[test]
fn a_new_leader_follows_clocks_that_are_repaired_after_over_a_minute() {
    assert_repair_is_followed_at_once("at = 1.9, nodes = 'all', for = 0.2");
}

#[test]
fn clocks_that_were_set_back_in_a_long_outage_are_followed_once_repaired() {
    assert_repair_is_followed_at_once("at = 1, nodes = 'all', for = 65");
    assert_repair_is_followed_at_once(
        "at = 1, nodes = 'all', for = 20 }, { do = 'kill', at = 50, nodes = 'all', for = 1",
    );
}

#[test]
fn nodes_that_restart_long_after_a_step_back_follow_the_repair() {
    assert_repair_is_followed_at_once("at = 40, nodes = 'all', for = 1");
}

#[test]
fn a_leader_elected_long_after_a_step_back_follows_the_repair() {
    assert_repair_is_followed_at_once("at = 40, nodes = 'leader', for = 1");
}

#[test]
fn live_readings_count_though_the_leader_doubts_that_the_clocks_were_set_right() {
    let graph = r#"{"sources": [{"name": "m", "merge": "sum"}], "reactors": [{"name": "n", "kind": "count", "inputs": ["m"]}]}"#;
    let scenario = r#"
        nodes = 3
        seconds = 80
        traffic = { updates_per_s = 10, batch = 1, dated = 1.0 }
        fault = [{ at = 0, do = "clock-jump", nodes = "all", by = -300, for = 2 }, { at = 9, do = "kill", nodes = "leader", for = 1 }]"#;
    let counted = Arc::new(Mutex::new(0));
    let recorder = counted.clone();
    let simulation = Simulation::new(Kinds::standard())
        .graph(GraphSpec::from_json(graph).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .invariant("it counts", move |wave| wave.get::<i64>("n").map(|n| *recorder.lock().unwrap() = n).is_some());
    let report = simulation.run(0, Watch::default()).unwrap();
    assert!(report.violations.is_empty() && report.counters.get("clocks_jumped") > 0, "{:?}", report.violations);
    assert!(*counted.lock().unwrap() > 600, "600 of the 800 came in the minute of doubt: {counted:?}");
}
