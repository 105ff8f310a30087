//! When a `model` steps, and what it keeps.

use super::{empty, error, float, formula, with};
use crate::keys::rig::{KeyedRig, per};
use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Edit, Kinds, WakeSet, WaveTime};

const START: u64 = 1_800_000_000_000;

/// It integrates `x`.
fn model(params: Json) -> Json {
    let usual = json!({"names": ["x"], "every_ms": 1000, "state": {"s": 0}, "next": {"s": "s + x * dt"}, "value": "s"});
    with(reactor("m", "model", &["x"], usual), params)
}

fn retune(params: Json) -> Edit {
    serde_json::from_value(json!({"retune": [{"name": "m", "params": params}]})).unwrap()
}

fn at(rig: &mut Rig, ms: u64) -> Json {
    rig.wave(START + ms).get("m")
}

#[test]
fn it_steps_in_the_first_wave_that_is_due_by_all_the_time_since() {
    let mut rig = Rig::new(&[float("x", 2.0), model(json!({"value": "s + x / 100"}))]);
    assert_eq!([0, 999, 1000, 1999, 2500].map(|ms| at(&mut rig, ms)), [0.02, 0.02, 2.02, 2.02, 5.02]);
    assert_eq!(at(rig.write("x", 50.0), 3000), 5.5);
    assert_eq!(at(rig.write("x", 100.0), 3500), 106.0);
    assert_eq!(at(&mut rig, 63_500), 6106.0);
}

#[test]
fn a_step_works_from_the_old_state() {
    let swap = json!({"state": {"a": 1, "b": 2}, "next": {"a": "b", "b": "a"}, "value": "10 * a + b", "type": "int"});
    let mut rig = Rig::new(&[float("x", 0.0), model(swap)]);
    assert_eq!([0, 1000, 2000].map(|ms| at(&mut rig, ms)), [12, 21, 12]);
}

#[test]
fn an_error_of_an_input_keeps_the_state_and_starts_the_clock_anew() {
    let mut rig = Rig::new(&[empty("raw"), formula("x", &["raw"], "1 / raw"), model(json!({}))]);
    assert_eq!(at(&mut rig, 0), rig.get("raw"));
    assert_eq!([at(rig.write("raw", 1.0), 5000), at(&mut rig, 6000)], [0.0, 1.0]);
    assert_eq!(at(rig.write("raw", 0.0), 6900), rig.get("x"));
    assert_eq!([at(rig.write("raw", 1.0), 9000), at(&mut rig, 9999), at(&mut rig, 10_000)], [1.0, 1.0, 2.0]);
}

#[test]
fn a_failed_step_changes_nothing_and_is_tried_again() {
    let params = json!({"state": {"n": 0, "s": 0}, "next": {"n": "n + 1", "s": "s + dt / x"}, "value": "100 * n + s"});
    let mut rig = Rig::new(&[float("x", 0.0), model(params)]);
    let failed = error("m: next.s, column 8: no finite result");
    assert_eq!([0, 1000, 1200].map(|ms| at(&mut rig, ms)), [json!(0.0), failed.clone(), failed]);
    assert_eq!(at(rig.write("x", 1.0), 1500), 101.5);

    let mut rig = Rig::new(&[float("x", 0.0), model(json!({"next": {"s": "sqrt(dt - 1.1) * 0 + dt"}}))]);
    assert!([at(&mut rig, 0), at(&mut rig, 1000), at(rig.write("x", 0.0), 1999)][1..].iter().all(Json::is_object));
    assert_eq!(at(&mut rig, 2000), 2.0);
}

#[test]
fn an_edit_keeps_the_state_by_name() {
    let mut rig = Rig::new(&[float("x", 1.0), model(json!({}))]);
    assert_eq!([0, 3000].map(|ms| at(&mut rig, ms)), [0.0, 3.0]);
    let mut edited = |params, ms| at(rig.try_edit(&retune(params), None, START + ms).unwrap(), ms);
    assert_eq!(
        edited(json!({"state": {"a": 50, "s": 9}, "next": {"a": "a", "s": "s + dt"}, "value": "a + s"}), 3100),
        53.0
    );
    assert_eq!(edited(json!({"every_ms": 200}), 3500), 53.5);
    assert_eq!(edited(json!({"state": {"a": 0}, "next": {"a": "a"}, "value": "a"}), 3600), 50.0);
    assert_eq!(edited(json!({"state": {"s": 7}, "next": {"s": "s"}, "value": "s"}), 3650), 7.0);
    assert_eq!(rig.engine.graph().edited(&retune(json!({"type": "int"}))).unwrap().plan.drops_state, ["m"]);
}

#[test]
fn a_late_reading_redoes_no_step_and_as_a_price_it_goes_by_the_waves() {
    let bill = reactor("bill", "bill", &["m", "kwh"], Json::Null);
    let mut rig = Rig::new(&[float("x", 1.0), source("kwh", "last"), model(json!({})), bill]);
    assert_eq!([0, 1000, 2000].map(|ms| at(&mut rig, ms)), [0.0, 1.0, 2.0]);
    rig.reading("x", 0, 100.0, Some(START)).reading("kwh", 0, 7, Some(START + 1500));
    assert_eq!([at(&mut rig, 2500), rig.get("bill")], [2.0, 7.0]);
}

#[test]
fn each_key_has_its_own_clock_and_state() {
    let mut rig = KeyedRig::new(&[per("meter", empty("x")), per("meter", model(json!({})))]);
    rig.write("x", 1, 1.0, None).wave(START).write("x", 2, 10.0, None).wave(START + 500);
    assert_eq!(rig.wave(START + 1000).json("m"), json!({"1": 1.0, "2": 0.0}));
    assert_eq!(rig.wave(START + 1500).json("m"), json!({"1": 1.0, "2": 10.0}));
    let doubled = serde_json::to_value(retune(json!({"value": "2 * s"}))).unwrap();
    rig.edit(doubled, None, START + 2000).unwrap().wave(START + 2000);
    assert_eq!(rig.json("m"), json!({"1": 4.0, "2": 20.0}));
}

#[test]
fn a_wave_that_leaves_it_asleep_steps_only_the_keys_with_news_and_the_next_step_is_longer() {
    let other = reactor("other", "model", &["x"], model(json!({}))["params"].clone());
    let mut rig = KeyedRig::new(&[per("meter", empty("x")), per("meter", model(json!({}))), per("meter", other)]);
    let asleep = |ms| WaveTime::from(START + ms).with_asleep(WakeSet::of("m"));
    rig.write("x", 1, 1.0, None).write("x", 2, 10.0, None).wave(START);
    assert_eq!(rig.wave(asleep(1000)).json("m"), json!({"1": 0.0, "2": 0.0}));
    assert_eq!(rig.json("other"), json!({"1": 1.0, "2": 10.0}));
    assert_eq!(rig.write("x", 1, 2.0, None).wave(asleep(2000)).json("m"), json!({"1": 4.0, "2": 0.0}));
    assert_eq!(rig.wave(START + 2500).json("m"), json!({"1": 4.0, "2": 25.0}));
    assert_eq!(rig.wave(START + 3500).json("m"), json!({"1": 7.0, "2": 35.0}));
}

#[test]
fn bad_params_are_refused() {
    let many = serde_json::Map::from_iter((0..17).map(|nth| (format!("s{nth}"), 0.into())));
    let cases = [
        (json!({"every_ms": 199}), "every_ms: it must be from 200 to 86400000"),
        (json!({"every_ms": 86_400_001}), "every_ms: it must be from 200 to 86400000"),
        (json!({"state": {}}), "state: it takes 1 to 16 names, not 0"),
        (json!({"state": many}), "state: it takes 1 to 16 names, not 17"),
        (json!({"state": {"if": 0}}), "state: \"if\" is a reserved word"),
        (json!({"state": {"x": 0}, "next": {"x": "x"}}), "state: \"x\" is the name of an input"),
        (json!({"next": {}}), "next: \"s\" is in the state, but has no expression"),
        (json!({"next": {"s": "s", "t": "s"}}), "next: \"t\" is not in the state"),
        (json!({"next": {"s": "s + y"}}), "next.s, column 5: unknown name \"y\""),
        (json!({"next": {"s": "s > 1"}}), "next.s, column 3: the result is a bool, but a state is a number"),
        (json!({"value": "s / dt"}), "value, column 5: \"dt\" is known only in a model's next"),
    ];
    for (params, problem) in cases {
        let refusal = graph(&Kinds::standard(), &[float("x", 0.0), model(params)]).unwrap_err().to_string();
        assert_eq!(refusal, format!("reactor \"m\": bad params: {problem}"));
    }
}
