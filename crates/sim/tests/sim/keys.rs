//! Graphs with keys, on a cluster that fails. The simulator judges every key in every wave.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use wavefront_graph::{GraphSpec, Kinds, Level, Reactor, Result, Value, View, Wave};
use wavefront_sim::{Scenario, Simulation};

const GRAPH: &str = r#"
    keys = { meter = { expected = 100, retain_days = 2 }, feeder = { expected = 3, retain_days = 2 } }
    sources = [
        { name = "dial", per = "meter" },
        { name = "plan_of", per = "meter" },
        { name = "feeder_of", per = "meter" },
        { name = "spot", initial = 30 },
    ]
    reactors = [
        { name = "used", kind = "register", per = "meter", inputs = ["dial"] },
        { name = "price", kind = "lookup", per = "meter", inputs = ["plan_of", "spot"] },
        { name = "bill", kind = "bill", per = "meter", inputs = ["price", "used"] },
        { name = "invoice", kind = "close", per = "meter", inputs = ["bill"], params = { zone = "UTC", period = "day" } },
        { name = "fed", kind = "group_sum", per = "feeder", inputs = ["feeder_of", "used"] },
        { name = "all", kind = "group_sum", inputs = ["used"] },
        { name = "highest", kind = "highest", per = "meter", inputs = ["dial"] },
        { name = "highs", kind = "group_sum", per = "feeder", inputs = ["feeder_of", "highest"] },
    ]"#;

#[derive(Default, Serialize, Deserialize)]
struct Highest(i64);

impl Reactor for Highest {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 = self.0.max(input.value()?);
        Ok(self.0)
    }
}

#[test]
fn a_users_graph_with_keys_stays_right_through_failures_and_expiry() {
    let scenario = r#"
        nodes = 3
        seconds = 15
        traffic = { updates_per_s = 15, batch = 3, keys = 6, dated = 1 }
        clients = { named = 1, visits_per_s = 4 }
        fault = [
            { at = 3, do = "kill", nodes = "leader", for = 1 },
            { at = 6, do = "clock-jump", nodes = "all", by = 100_000 },
            { at = 8, do = "join" },
            { at = 11, do = "wipe", nodes = "busiest", for = 1 },
        ]"#;
    let has_billed = Arc::new(AtomicBool::new(false));
    let seen = has_billed.clone();
    let sweep = Simulation::new(Kinds::standard().kind::<Highest>("highest"))
        .graph(GraphSpec::from_toml(GRAPH).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .invariant("the feeders add up", move |wave| {
            seen.fetch_or(wave.get_key::<i64>("bill", 0).is_some_and(|bill| bill != 0), Ordering::Relaxed);
            let fed = [0, 1, 2, 3, u64::MAX].into_iter().filter_map(|feeder| wave.get_key::<i64>("fed", feeder));
            wave.get("all") == Some(fed.sum::<i64>())
        })
        .check(0..3);
    assert!(has_billed.load(Ordering::Relaxed));
    assert!(["series_read", "wave_explained"].iter().all(|visit| sweep.reached.contains_key(*visit)));
}

#[test]
fn sinks_resume_cell_by_cell_where_the_state_is_too_large_for_one_replay() {
    let scenario = r#"
        nodes = 3
        seconds = 10
        graph.changes = [{ at = 3 }, { at = 7 }]
        traffic = { updates_per_s = 15, batch = 3, keys = 6, dated = 1 }
        clients = { named = 2, rewinding = 3, visits_per_s = 0 }
        settings = { replay_state_bytes = 1, history_memory_bytes = 65536 }
        fault = [{ at = 5, do = "kill", nodes = "all", for = 0.5 }]"#;
    let sweep = Simulation::new(Kinds::standard().kind::<Highest>("highest"))
        .graph(GraphSpec::from_toml(GRAPH).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .check(0..3);
    assert!(sweep.reached.contains_key("replayed_by_cell"));
}

#[test]
fn invoices_that_edits_add_stay_right_among_estimates() {
    for (shape, seeds) in [("keyed", 0..3), ("accounts", 3..6)] {
        let scenario = format!(
            r#"nodes = 3
            seconds = 8
            graph = {{ shape = "{shape}", reactors = 20, invoices = 1, changes = [{{ at = 2 }}, {{ at = 4 }}, {{ at = 6 }}] }}
            traffic = {{ updates_per_s = 15, batch = 3, keys = 3, dated = 1, intervals = 0.7, estimates = 0.3 }}"#
        );
        let sweep = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(&scenario).unwrap()).check(seeds);
        assert!(sweep.reached.contains_key("invoice_added"), "{shape}");
    }
}

#[test]
fn invoices_latches_exchanges_and_scans_stay_right_beside_a_key_that_hangs() {
    let scenario = r#"
        nodes = 3
        seconds = 10
        graph = { shape = "keyed", reactors = 20, retain_days = 2, invoices = 1, latches = 1, hanging_keys_at = [2] }
        traffic = { updates_per_s = 15, batch = 3, keys = 3, dated = 1, exchanges = 0.1 }
        clients = { visits_per_s = 4, scans = 1 }
        fault = [{ at = 6, do = "kill", nodes = "leader", for = 1 }]"#;
    let seen = Arc::new([const { AtomicBool::new(false) }; 2]);
    let noted = seen.clone();
    let sweep = Simulation::new(Kinds::standard())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .invariant("no other key stops", move |wave| {
            noted[0].fetch_or(wave.value("sim/invoice/0").to_string().contains("quantity"), Ordering::Relaxed);
            noted[1].fetch_or(wave.get_key("sim/latch/0", 0) == Some(true), Ordering::Relaxed);
            let Value::Keys(changed) = wave.value("sim/hostile/poisoned/0/sum") else { return false };
            changed.iter().all(|(key, value)| key == 0 || !value.is_some_and(|it| it.is_error()))
        })
        .check(0..3);
    assert!(seen.iter().all(|it| it.load(Ordering::Relaxed)));
    assert!(["keys_scanned", "quarantined"].iter().all(|event| sweep.reached.contains_key(*event)));
}

#[test]
fn the_series_of_levels_are_right_beside_edits_and_a_lost_leader() {
    let scenario = r#"
        nodes = 3
        seconds = 8
        graph = { shape = "keyed", reactors = 60, changes = [{ at = 4 }] }
        traffic = { updates_per_s = 30, batch = 3, keys = 3, dated = 1, intervals = 0.5, estimates = 0.2 }
        clients = { visits_per_s = 12, levels = 1 }
        fault = [{ at = 6, do = "kill", nodes = "leader", for = 1 }]"#;
    let sweep = Simulation::new(Kinds::standard()).scenario(Scenario::from_toml(scenario).unwrap()).check(0..3);
    assert!(sweep.reached.contains_key("level_read"));
}

const GRID: &str = r#"
    keys.meter = { expected = 100, retain_days = 3 }
    keys.feeder = { expected = 10, retain_days = 3 }
    sources = [
        { name = "p", per = "meter" }, { name = "q", per = "meter" }, { name = "feeder_of", per = "meter" },
        { name = "rating", per = "feeder" }, { name = "bus", merge = "sum_by_key", initial = 0 },
    ]
    reactors = [
        { name = "now", kind = "fresh_sum", per = "meter", inputs = ["p"], params = { ms = 7_200_000 } },
        { name = "silent", kind = "stale_count", per = "meter", inputs = ["p", "q"], params = { ms = 7_200_000 } },
        { name = "known", kind = "sum_known", per = "meter", inputs = ["now", "q", "bus"] },
        { name = "load", kind = "group_sum", per = "feeder", inputs = ["feeder_of", "known"] },
        { name = "loading", kind = "formula", per = "feeder", inputs = ["load", "rating"], params = { names = ["p", "r"], value = "p / r" } },
        { name = "own", kind = "lookup", per = "meter", inputs = ["feeder_of", "loading"] },
        { name = "all", kind = "group_sum", inputs = ["p"] },
        { name = "first", kind = "pick", inputs = ["own"], params = { key = 0 } },
    ]"#;

#[test]
fn the_series_of_a_grids_levels_are_right_among_intervals_estimates_and_expiry() {
    let scenario = r#"
        nodes = 3
        seconds = 8
        traffic = { updates_per_s = 30, batch = 3, keys = 3, dated = 1, intervals = 0.7, estimates = 0.2 }
        clients = { visits_per_s = 12, levels = 1 }
        fault = [{ at = 3, do = "clock-jump", nodes = "all", by = 100_000 }]"#;
    let sweep = Simulation::new(Kinds::standard())
        .graph(GraphSpec::from_toml(GRID).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
        .check(0..3);
    assert!(sweep.reached.contains_key("level_read"));
}
