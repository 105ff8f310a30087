//! The oracle against values that were worked out by hand.

use serde_json::{Value as Json, json};
use std::sync::Arc;
use wavefront_graph::{Graph, Kinds, Update, Value, WaveTime};
use wavefront_workload::Oracle;

/// From 08:00 UTC.
fn minute(minute: u64) -> u64 {
    1_800_000_000_000 + minute * 60_000
}

struct Desk {
    oracle: Oracle,
    wave: u64,
}

impl Desk {
    fn new(sources: &[&str], reactors: Json) -> Self {
        let sources = Vec::from_iter(sources.iter().map(|name| json!({"name": name})));
        let spec = serde_json::from_value(json!({"sources": sources, "reactors": reactors})).unwrap();
        Self { oracle: Oracle::new(Arc::new(Graph::new(&spec, &Kinds::standard()).unwrap())), wave: 1 }
    }

    /// All waves are just after 09:30.
    fn time(&self) -> WaveTime {
        (minute(90) + self.wave).into()
    }

    fn run(&mut self, updates: &[Update]) -> &mut Self {
        self.oracle.step(self.wave, self.time(), updates);
        self.wave += 1;
        self
    }

    fn read(&mut self, source: &str, at: u64, until: Option<u64>, value: Option<i64>) -> &mut Self {
        let update = Update::new(self.oracle.graph().find(source).unwrap(), 0, value.map(Value::Int));
        self.run(&[Update { at_ms: Some(minute(at)), until_ms: until.map(minute), ..update }])
    }

    fn edit(&mut self, edit: Json, from: u64) -> &mut Self {
        self.oracle.edit(&serde_json::from_value(edit).unwrap(), Some(minute(from)), self.wave, self.time()).unwrap();
        self.run(&[])
    }

    fn get(&self, name: &str) -> Json {
        serde_json::to_value(self.oracle.value(self.oracle.graph().find(name).unwrap()).as_json()).unwrap()
    }
}

#[test]
fn a_rise_is_cut_by_prices_and_periods_and_its_parts_add_up() {
    let reactors = json!([
        {"name": "used", "kind": "register", "inputs": ["dial"]},
        {"name": "bill", "kind": "bill", "inputs": ["price", "used"]},
        {"name": "hour", "kind": "so_far", "inputs": ["bill"], "params": {"zone": "UTC", "period": "hour"}}]);
    let mut desk = Desk::new(&["dial", "price"], reactors);
    desk.read("dial", 70, None, Some(1100)).read("dial", 40, None, Some(1000)).read("price", 0, None, Some(2));
    assert_eq!([desk.get("bill"), desk.get("hour")], [200, 34 * 2]);
    desk.read("price", 50, None, Some(10));
    assert_eq!([desk.get("bill"), desk.get("hour")], [33 * 2 + 67 * 10, 34 * 10]);
}

#[test]
fn the_shorter_of_two_intervals_counts_until_it_is_withdrawn() {
    let mut desk = Desk::new(&["meter"], json!([{"name": "total", "kind": "total", "inputs": ["meter"]}]));
    assert_eq!(desk.read("meter", 15, Some(30), Some(7)).read("meter", 0, Some(60), Some(40)).get("total"), 7);
    assert_eq!(desk.read("meter", 15, None, None).get("total"), 40);
}

#[test]
fn a_divisor_applies_to_the_totals_before_a_periods_bounds() {
    let reactors = json!([
        {"name": "wh", "kind": "total", "inputs": ["meter"]},
        {"name": "kwh", "kind": "linear", "inputs": ["wh"], "params": {"weights": [1], "divisor": 1000}},
        {"name": "hour", "kind": "so_far", "inputs": ["kwh"], "params": {"zone": "UTC", "period": "hour"}}]);
    let mut desk = Desk::new(&["meter"], reactors);
    assert_eq!(desk.read("meter", 70, None, Some(600)).get("hour"), 0);
    assert_eq!(desk.read("meter", 10, None, Some(600)).get("hour"), 1);
}

#[test]
fn a_back_dated_move_divides_a_rise_between_two_tenants() {
    let reactors = json!([
        {"name": "old", "kind": "register", "inputs": ["dial", "idle"]},
        {"name": "new", "kind": "register", "inputs": ["idle"]}]);
    let mut desk = Desk::new(&["dial", "idle"], reactors);
    desk.read("dial", 0, None, Some(1000)).read("dial", 60, None, Some(1600));
    desk.edit(json!({"rewire": [{"name": "old", "remove": ["dial"]}, {"name": "new", "add": ["dial"]}]}), 20);
    assert_eq!([desk.get("old"), desk.get("new")], [200, 400]);
    desk.read("dial", 20, None, Some(1500));
    assert_eq!([desk.get("old"), desk.get("new")], [500, 100]);
}

#[test]
fn the_newest_energy_of_an_interval_is_its_own_even_if_that_is_0() {
    for power in [0, 4] {
        let reactors = json!([
            {"name": "used", "kind": "energy", "inputs": ["power"]},
            {"name": "newest", "kind": "fresh_sum", "inputs": ["used"], "params": {"ms": 3_600_000}}]);
        let mut desk = Desk::new(&["power"], reactors);
        let oracle = &desk.read("power", 30, None, Some(1000)).read("power", 60, Some(75), Some(power)).oracle;
        let (newest, right) = (oracle.graph().find("newest").unwrap(), Value::Float(power as f64 / 4.0));
        assert_eq!([oracle.value(newest), oracle.witness().unwrap().value(newest).unwrap()], [&right; 2]);
    }
}

#[test]
fn a_back_dated_price_holds_for_the_time_before_its_tariff_went_to_floats() {
    let reactors = json!([
        {"name": "flat", "kind": "tariff", "params": {"zone": "UTC", "price": 30}},
        {"name": "taxed", "kind": "linear", "inputs": ["flat"], "params": {"weights": [2]}},
        {"name": "bill", "kind": "bill", "inputs": ["taxed", "meter"]}]);
    let (mut desk, retune) =
        (Desk::new(&["meter"], reactors), |it| json!({"retune": [{"name": "flat", "params": it}]}));
    desk.read("meter", 10, None, Some(1)).read("meter", 30, None, Some(100)).edit(retune(json!({"price": 30.5})), 60);
    assert_eq!(desk.edit(retune(json!({"price": 40.5})), 20).get("bill"), 60.0 + 8100.0);
}
