//! Floats that reach a sum along many paths, plain and by key, are taken back without a rest.

use crate::mended_invoices::{Meter, day};
use crate::rig::reactor;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Engine, Graph, Kinds, RuleSet};

const AMOUNT: f64 = 1234.567;

/// Each subtotal gets a percentage of itself, which doubles the paths.
fn meters(layers: usize, rule_set: RuleSet) -> [Meter; 2] {
    let mut signals = vec![
        json!({"name": "use", "type": "float", "merge": "sum"}),
        reactor("sub0", "total", &["use"], Json::Null),
        reactor("it", "close", &[&format!("sub{layers}")], json!({"zone": "UTC", "period": "day"})),
    ];
    for (nth, weight) in [0.19, 0.07, 0.013, 0.3, 0.021].into_iter().enumerate().take(layers) {
        let [sub, fee] = ["sub", "fee"].map(|name| format!("{name}{nth}"));
        signals.push(reactor(&fee, "linear", &[&sub], json!({"weights": [weight]})));
        signals.push(reactor(&format!("sub{}", nth + 1), "sum", &[&sub, &fee], Json::Null));
    }
    [None, Some("meter")].map(|per| Meter::new(&signals, per, rule_set))
}

fn stated(meter: &Meter) -> Option<f64> {
    meter.rows("it")[0]["amount"].as_f64()
}

#[test]
fn equal_events_and_a_back_dated_weight_leave_nothing() {
    for mut meter in [3, 5].into_iter().flat_map(|layers| meters(layers, RuleSet::NEWEST)) {
        meter.send("use", &[(day(30), AMOUNT); 9]);
        meter.edit(json!({"retune": [{"name": "fee0", "params": {"weights": [0.21]}}]}), Some(0));
        (0..9).for_each(|_| _ = meter.send("use", &[(day(30), -AMOUNT)]));
        assert_eq!(stated(&meter), Some(0.0));
    }
}

#[test]
fn what_version_5_has_joined_is_taken_back_joined() {
    for mut meter in meters(3, RuleSet::Five) {
        meter.send("use", &[(day(30), AMOUNT)]);
        let (kinds, saved) = (Kinds::standard(), BTreeMap::from_iter(meter.rig.whole.save()));
        let graph = Graph::decode(&meter.rig.whole.graph().encode(), &kinds).unwrap().under(RuleSet::NEWEST);
        let all = Vec::from_iter(graph.ids().chain(graph.part_ids()));
        meter.rig.whole = Engine::new(graph.into(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
        meter.rig.restart_with(&kinds);
        assert_eq!(stated(meter.send("use", &[(day(30), -AMOUNT)])), Some(0.0));
    }
}
