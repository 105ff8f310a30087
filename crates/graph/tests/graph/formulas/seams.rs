//! Formulas with errors, keys, edits, late readings and upgrades.

use super::{empty, error, float, formula, with};
use crate::keys::rig::{KeyedRig, per};
use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Edit, Kinds, RuleSet};

const START: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

fn edit(json: Json) -> Edit {
    serde_json::from_value(json).unwrap()
}

#[test]
fn the_first_error_passes_even_from_an_unused_branch_and_only_a_lack_is_replaced() {
    let lenient =
        with(formula("lenient", &["a", "b", "inverse"], "a + b"), json!({"if_missing": {"a": 7, "inverse": 1}}));
    let strict = formula("strict", &["a", "b", "inverse"], "if(true, 1, a + b + inverse)");
    let mut rig =
        Rig::new(&[empty("a"), empty("b"), float("x", 0.0), formula("inverse", &["x"], "1 / x"), lenient, strict]);
    assert_eq!([rig.get("strict"), rig.get("lenient")], [rig.get("a"), rig.get("b")]);
    rig.write("b", 1.0).wave(START);
    assert_eq!(rig.error("lenient"), "inverse: value, column 3: no finite result");
    rig.write("x", 2.0).wave(START + 1);
    assert_eq!([rig.get("strict"), rig.get("lenient")], [rig.get("a"), json!(8.0)]);
    rig.write("a", 2.0).wave(START + 2);
    assert_eq!([rig.get("strict"), rig.get("lenient")], [1.0, 3.0]);
}

#[test]
fn a_large_int_is_never_rounded_and_hides_no_error() {
    let flag = json!({"name": "flag", "type": "bool", "initial": true});
    let mut rig = Rig::new(&[source("n", "last"), flag, empty("x"), formula("f", &["n", "flag", "x"], "n - flag + x")]);
    rig.write("n", (1_i64 << 53) + 1).wave(START);
    assert_eq!(rig.get("f"), rig.get("x"));
    rig.write("x", 0.0).wave(START + 1);
    assert_eq!(rig.error("f"), "f: the input \"n\" is beyond ±2^53, so no float holds it exactly");
    rig.write("n", 1_i64 << 53).wave(START + 2);
    assert_eq!(rig.get("f"), 9_007_199_254_740_991.0);
}

#[test]
fn what_a_formula_calls_missing_is_left_out_like_a_silent_meter() {
    let known = reactor("known", "sum_known", &["plausible", "y"], Json::Null);
    let plausible = formula("plausible", &["x"], "if(x > 100, missing(), x)");
    let mut rig = Rig::new(&[float("x", 1.0), float("y", 2.0), plausible, known]);
    assert_eq!(rig.get("known"), 3.0);
    assert_eq!(rig.write("x", 101.0).wave(START).get("known"), 2.0);
}

#[test]
fn a_bool_that_would_be_on_for_lack_of_a_reading_is_refused() {
    let low = with(formula("low", &["volts"], "volts < 207"), json!({"type": "bool"}));
    let mut model = with(low.clone(), json!({"state": {"s": 0}, "next": {"s": "s"}, "every_ms": 1000}));
    model["kind"] = "model".into();
    for low in [low, model] {
        let refusal = graph(&Kinds::standard(), &[source("volts", "last"), low.clone()]).unwrap_err().to_string();
        assert!(
            refusal.contains("it would be on before any reading, as the source \"volts\" starts at 0"),
            "{refusal}"
        );
        graph(&Kinds::standard(), &[empty("volts"), low.clone()]).unwrap();
        graph(&Kinds::standard(), &[source("volts", "last"), with(low, json!({"value": "volts > 253"}))]).unwrap();
    }
}

#[test]
fn each_key_has_its_own_value_and_error_and_follows_plain_inputs_and_edits() {
    let loading =
        with(formula("loading", &["p", "q", "rating"], "hypot(p, q) / rating"), json!({"if_missing": {"q": 0}}));
    let keyed = [empty("p"), empty("q"), loading].map(|signal| per("meter", signal));
    let mut rig = KeyedRig::new(&[&keyed[..], &[float("rating", 10.0)]].concat());
    rig.write("p", 1, 3.0, None)
        .write("q", 1, 4.0, None)
        .write("p", 2, -2.0, None)
        .write("q", 3, 1.0, None)
        .wave(START);
    let lacking = error("p: no value, for lack of a reading");
    assert_eq!(rig.json("loading"), json!({"1": 0.5, "2": 0.2, "3": lacking}));
    rig.write("rating", 0, 0.0, None).wave(START + 1);
    let failed = error("loading: value, column 13: no finite result");
    assert_eq!(rig.json("loading"), json!({"1": failed, "2": failed, "3": lacking}));
    let retune = json!({"retune": [{"name": "loading", "params": {"value": "p + q", "if_missing": {"p": 5, "q": 0}}}]});
    rig.edit(retune, None, START + 2).unwrap().wave(START + 2);
    assert_eq!(rig.json("loading"), json!({"1": 7.0, "2": -2.0, "3": 6.0}));
}

#[test]
fn an_edit_changes_it_at_once_and_keeps_each_input_in_its_place() {
    let signals = [float("a", 6.0), float("b", 2.0), float("c", 3.0), formula("f", &["a", "b"], "a / b")];
    let mut rig = Rig::new(&signals);
    rig.wave(START);
    let shifting = edit(json!({"rewire": [{"name": "f", "remove": ["a"], "add": ["c"]}]}));
    assert!(rig.try_edit(&shifting, None, START + 1).err().unwrap().to_string().contains("another meaning"));
    let mistyped = edit(json!({"retune": [{"name": "f", "params": {"value": "a / z"}}]}));
    let refusal = rig.try_edit(&mistyped, None, START + 1).err().unwrap().to_string();
    assert_eq!(refusal, "reactor \"f\": bad params: value, column 5: unknown name \"z\"");

    let replacing = edit(json!({"rewire": [{"name": "f", "replace": {"b": "c"}}]}));
    assert_eq!(rig.try_edit(&replacing, None, START + 1).unwrap().wave(START + 1).get("f"), 2.0);
    let retyping = edit(json!({"retune": [{"name": "f", "params": {"value": "a > b", "type": "bool"}}]}));
    assert!(rig.engine.graph().edited(&retyping).unwrap().plan.drops_state.is_empty());
    assert_eq!(rig.try_edit(&retyping, None, START + 2).unwrap().wave(START + 2).get("f"), true);
}

#[test]
fn as_a_price_it_follows_late_readings_and_dated_edits() {
    let price = with(formula("price", &["spot"], "min(spot * spot, 50)"), json!({"type": "int"}));
    let bill = reactor("bill", "bill", &["price", "kwh"], Json::Null);
    let mut rig = Rig::new(&[json!({"name": "spot", "initial": 2}), source("kwh", "last"), price, bill]);
    rig.reading("kwh", 0, 1, Some(START + HOUR)).reading("kwh", 0, 100, Some(START + 3 * HOUR)).wave(START + 4 * HOUR);
    assert_eq!(rig.get("bill"), 404);
    rig.reading("spot", 0, 9, Some(START + 2 * HOUR)).wave(START + 5 * HOUR);
    assert_eq!(rig.get("bill"), 5004);
    let cap = edit(json!({"retune": [{"name": "price", "params": {"value": "min(spot * spot, 3)"}}]}));
    rig.try_edit(&cap, Some(START + 2 * HOUR), START + 6 * HOUR).unwrap().wave(START + 6 * HOUR);
    assert_eq!(rig.get("bill"), 304);
    rig.reading("kwh", 0, 1000, Some(START)).wave(START + 7 * HOUR);
    assert_eq!(rig.get("bill"), 4304);
}

/// It fails from 09:00 to 10:00, and an amount of 100 lies in that hour. `START` is at 08:00.
fn failing_for_an_hour(value: &str, first_spot: Option<i64>) -> Rig {
    let rates = json!({"zone": "UTC", "price": 2, "rates": [{"from": "09:00", "to": "10:00", "price": 0}]});
    let spot = json!({"name": "spot", "starts_empty": true});
    let price = with(formula("price", &["rate", "spot"], value), json!({"type": "int"}));
    let bill = reactor("bill", "bill", &["price", "kwh"], Json::Null);
    let mut rig = Rig::new(&[spot, source("kwh", "last"), reactor("rate", "tariff", &[], rates), price, bill]);
    first_spot.into_iter().for_each(|spot| _ = rig.reading("spot", 0, spot, Some(START)).wave(START));
    rig.reading("kwh", 0, 1, Some(START)).reading("kwh", 0, 100, Some(START + HOUR)).wave(START + 3 * HOUR);
    rig
}

#[test]
fn a_price_that_fails_at_one_rate_makes_the_bill_unknown_until_that_is_mended() {
    for first_spot in [Some(8), None] {
        let mut rig = failing_for_an_hour("spot / rate", first_spot);
        rig.reading("spot", 0, 8, Some(START)).wave(START + 4 * HOUR);
        rig.reading("spot", 0, 6, Some(START + 2 * HOUR)).wave(START + 5 * HOUR);
        let cause = "bill: unknown, since something dated 2027-01-15T09:00:00Z or up to 15 minutes later has a price whose formula fails";
        assert!(rig.error("bill").starts_with(cause), "{}", rig.get("bill"));
        let mended = edit(json!({"retune": [{"name": "price", "params": {"value": "spot / max(rate, 1)"}}]}));
        rig.try_edit(&mended, Some(START), START + 6 * HOUR).unwrap().wave(START + 6 * HOUR);
        assert_eq!(rig.get("bill"), 804);
    }
}

/// The price fails from 09:00 to 10:00 of each day, unless `spot` is over 5.
fn failing_daily(space: Option<&str>) -> KeyedRig {
    let rates = json!({"zone": "UTC", "price": 2, "rates": [{"from": "09:00", "to": "10:00", "price": 0}]});
    let price =
        with(formula("price", &["rate", "spot"], "if(rate > 0 || spot > 5, spot, 1 / 0)"), json!({"type": "int"}));
    let mut own = [source("kwh", "sum"), reactor("bill", "bill", &["price", "kwh"], Json::Null)];
    own.iter_mut().for_each(|signal| signal["per"] = json!(space));
    let shared = [json!({"name": "spot", "initial": 3}), reactor("rate", "tariff", &[], rates), price];
    KeyedRig::new(&[&shared[..], &own].concat())
}

fn bill(rig: &KeyedRig) -> Json {
    let bill = rig.json("bill");
    bill.get("0").unwrap_or(&bill).clone()
}

fn lacks_a_price(rig: &KeyedRig, space: Option<&str>) -> bool {
    bill(rig).to_string().contains(space.map_or("has a price whose formula fails", |_| "an amount has no price"))
}

#[test]
fn an_interval_whose_failing_price_is_mended_in_parts_leaves_no_trace() {
    for space in [None, Some("meter")] {
        let mut rig = failing_daily(space);
        rig.write("kwh", 0, 180, Some(START)).until(START + 3 * HOUR).wave(START + 4 * HOUR);
        for (minutes, spot) in [(100, 6), (70, 7), (65, 1), (0, 8)] {
            rig.write("spot", 0, spot, Some(START + minutes * HOUR / 60)).wave(START + 4 * HOUR + 1);
            assert!(lacks_a_price(&rig, space), "{}", bill(&rig));
        }
        rig.write("spot", 0, 9, Some(START + 65 * HOUR / 60)).wave(START + 5 * HOUR);
        assert_eq!(bill(&rig), 65 * 8 + 5 * 9 + 30 * 7 + 80 * 6, "{space:?}");
    }
}

#[test]
fn any_number_of_amounts_outlast_a_failing_price() {
    for space in [None, Some("meter")] {
        let mut rig = failing_daily(space);
        (0..4_200).for_each(|nth| _ = rig.write("kwh", 0, 1, Some(START + HOUR + nth * 800)));
        assert!(lacks_a_price(rig.wave(START + 3 * HOUR), space));
        assert_eq!(bill(rig.write("spot", 0, 6, Some(START)).wave(START + 4 * HOUR)), 4_200 * 6, "{space:?}");
    }
}

#[test]
fn amounts_wait_for_the_first_reading_of_a_formulas_input() {
    let mut rig = failing_for_an_hour("spot + rate", None);
    assert_eq!(rig.reading("spot", 0, 8, Some(START + 2 * HOUR)).wave(START + 4 * HOUR).get("bill"), 1010);
}

#[test]
fn neither_kind_is_taken_before_the_upgrade_is_finished() {
    let old = graph(&Kinds::standard(), &[float("x", 1.0)]).unwrap().under(RuleSet::Five);
    let mut model = with(formula("f", &["x"], "x"), json!({"state": {"s": 0}, "next": {"s": "s"}, "every_ms": 1000}));
    model["kind"] = "model".into();
    let edits = [("formula", formula("f", &["x"], "x")), ("model", model)].map(|(kind, reactor)| {
        let adding = edit(json!({"reactors": [reactor]}));
        let remedy = "upgrade every node, and run `wavefront upgrade finish`";
        let refusal = old.edited(&adding).err().unwrap().to_string();
        assert_eq!(refusal, format!("reactor \"f\": this {kind} needs version 6: {remedy}"));
        adding
    });
    let raised = old.under(RuleSet::Six);
    assert!(edits.iter().all(|adding| raised.edited(adding).is_ok()));
}
