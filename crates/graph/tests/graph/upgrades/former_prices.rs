//! Prices that only the state of an upgraded bill knows of.

use super::raise_after_edits;
use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Engine, Kinds, RuleSet, WaveTime};

const HOUR: u64 = 3_600_000;
const NOW: u64 = 500_000 * HOUR;

/// A unit at the first price, the move to `b` under rule set three, the upgrade, and another unit.
fn moved_from(first: &str) -> Rig {
    let tariff = |name, price| reactor(name, "tariff", &[], json!({"zone": "UTC", "price": price}));
    let signals = |price| {
        let bill = reactor("bill", "bill", &[price, "meter"], Json::Null);
        [
            source("meter", "last"),
            json!({"name": "spot", "initial": 10}),
            tariff("a", 10),
            tariff("b", 100),
            tariff("c", 5),
            bill,
        ]
    };
    let mut rig = Rig::of(graph(&Kinds::standard(), &signals(first)).unwrap().under(RuleSet::Three));
    rig.reading("meter", 0, 1, Some(NOW - HOUR)).wave(NOW).edit_to(&signals("b")).wave(NOW + 1);
    raise_after_edits(&mut rig, Some(NOW + 1)).wave(NOW + 2 * HOUR);
    rig.reading("meter", 0, 1, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
    rig
}

fn bill_after(rig: &mut Rig, edit: Json, from_ms: u64) -> Result<Json, String> {
    let edited = rig.try_edit(&serde_json::from_value(edit).unwrap(), Some(from_ms), NOW + 3 * HOUR);
    edited.map(|rig| rig.wave(NOW + 3 * HOUR).get("bill")).map_err(|refusal| refusal.to_string())
}

#[test]
fn a_price_is_not_retuned_from_before_a_move_that_the_graph_does_not_know() {
    let retune = |name| json!({"retune": [{"name": name, "params": {"price": 200}}]});
    let initial = json!({"sources": [{"name": "spot", "initial": 20}]});
    for (first, edit) in [("a", retune("a")), ("a", retune("b")), ("spot", retune("b")), ("spot", initial)] {
        let refusal = bill_after(&mut moved_from(first), edit, NOW - 2 * HOUR).expect_err("it is refused");
        assert!(refusal.contains("date it 2027-01-15T08:00:00.001Z or later"), "{refusal}");
    }
    let (rewire, mut rig) =
        (|old: &str, new| json!({"rewire": [{"name": "bill", "replace": {old: new}}]}), moved_from("a"));
    let stated = [(rewire("b", "a"), 0), (rewire("a", "b"), NOW + 1), (retune("a"), 0)];
    assert_eq!(stated.map(|(edit, from_ms)| bill_after(&mut rig, edit, from_ms).unwrap()), [20, 110, 300]);
    let accepted = [
        ("a", retune("b"), NOW + 1, 210),
        ("a", retune("c"), 0, 110),
        ("a", rewire("b", "c"), 0, 10),
        ("b", retune("b"), 0, 400),
    ];
    for (first, edit, from_ms, bill) in accepted {
        assert_eq!(bill_after(&mut moved_from(first), edit, from_ms), Ok(json!(bill)));
    }
}

#[test]
fn a_dated_price_of_format_1_holds_through_the_outage_of_a_restore() {
    let signals =
        [source("meter", "last"), source("price", "last"), reactor("bill", "bill", &["price", "meter"], Json::Null)];
    let under = |rule_set| graph(&Kinds::standard(), &signals).unwrap().under(rule_set);
    let mut rig = Rig::of(under(RuleSet::Two));
    rig.reading("price", 0, 7, Some(NOW - HOUR)).wave(WaveTime { time_ms: NOW, clocks: None, outage_ms: 0 });
    let mut saved = BTreeMap::from_iter(rig.engine.save());
    let dates = Some([2 * (NOW - HOUR), 0, 0, 0, 0, 0, 0, 0]);
    saved.get_mut(&rig.id("price")).unwrap().state = postcard::to_stdvec(&(0_u8, true, None::<()>, dates)).unwrap();
    let all = Vec::from_iter(saved.keys().copied());
    rig.engine = Engine::new(under(RuleSet::Three).into(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
    rig.engine.note_time_of_states(NOW);
    rig.wave(NOW + 8 * HOUR).reading("meter", 0, 100, Some(NOW + 6 * HOUR));
    assert_eq!(rig.wave(NOW + 8 * HOUR).get("bill"), 700);
}
