//! What only keyed bills and periods have: mappings that name no price, and errors of one key and one period.

use super::rig::{KeyedRig, per};
use crate::rig::reactor;
use serde_json::{Value as Json, json};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
/// Midnight in UTC.
const START: u64 = 20_000 * DAY;

fn keyed(name: &str, kind: &str, inputs: &[&str], params: Json) -> Json {
    per("meter", reactor(name, kind, inputs, params))
}

fn days() -> Json {
    json!({"zone": "UTC", "period": "day"})
}

/// Bills `volume` at the last of these signals, which is named `price`.
fn billing(prices: &[Json]) -> KeyedRig {
    let own = [
        per("meter", json!({"name": "volume"})),
        per("meter", json!({"name": "plan_of"})),
        keyed("bill", "bill", &["price", "volume"], Json::Null),
        keyed("today", "so_far", &["bill"], days()),
        keyed("invoice", "close", &["bill"], days()),
    ];
    KeyedRig::new(&[prices, &own].concat())
}

fn plans() -> KeyedRig {
    billing(&[
        json!({"name": "flat", "initial": 10}),
        json!({"name": "spot", "starts_empty": true}),
        keyed("price", "lookup", &["plan_of", "flat", "spot"], Json::Null),
    ])
}

fn error(rig: &KeyedRig, name: &str, key: &str) -> String {
    let shown = &rig.json(name)[key];
    shown["error"].as_str().unwrap_or_else(|| panic!("{name} of {key} is {shown}")).into()
}

fn statement(day: u64, amount: i64, revision: u64) -> Json {
    json!({"start_ms": START + day * DAY, "end_ms": START + (day + 1) * DAY, "amount": amount, "revision": revision})
}

#[test]
fn an_amount_without_a_plan_is_an_error_of_its_key_until_it_has_one() {
    let mut rig = plans();
    rig.write("plan_of", 1, 0, Some(START + HOUR)).write("plan_of", 2, 0, Some(START));
    rig.series("volume", 1, START, HOUR, &[0, 5]).series("volume", 2, START, HOUR, &[1, 1]).wave(START + 2 * HOUR);
    assert_eq!(rig.json("bill"), json!({"1": 50, "2": 20}), "an amount of 0 needs no price");

    // These two would cancel in a sum.
    rig.series("volume", 1, START + 1, 1, &[3, -3]).wave(START + 2 * HOUR);
    assert!(error(&rig, "bill", "1").contains("no price"));
    assert_eq!(rig.json("bill")["2"], 20);
    for plan in [-1, 2, i64::MAX] {
        rig.write("plan_of", 1, plan, Some(START)).wave(START + 2 * HOUR);
        assert!(error(&rig, "today", "1").contains("no price"));
    }
    rig.write("plan_of", 1, 0, Some(START + 1)).wave(START + 2 * HOUR);
    assert_eq!([rig.json("bill"), rig.json("today")], [json!({"1": 50, "2": 20}), json!({"1": 50, "2": 20})]);
}

#[test]
fn amounts_wait_for_the_first_price_of_their_own_plan() {
    let mut rig = plans();
    rig.write("plan_of", 1, 1, Some(START)).write("plan_of", 1, 0, Some(START + HOUR));
    rig.series("volume", 1, START, HOUR, &[2, 5]).wave(START + 2 * HOUR);
    assert!(error(&rig, "bill", "1").contains("no price"));
    rig.write("spot", 0, 7, None).wave(START + 3 * HOUR);
    assert_eq!(rig.json("bill"), json!({"1": 2 * 7 + 5 * 10}));
}

#[test]
fn only_the_period_of_an_amount_without_a_price_is_an_error() {
    let mut rig = plans();
    rig.write("plan_of", 1, 0, Some(START + DAY)).series("volume", 1, START, DAY, &[1, 2, 3]).wave(START + 2 * DAY);
    assert!(error(&rig, "invoice", "1").contains("no price"));
    assert_eq!(rig.json("today")["1"], 30);
    assert_eq!(rig.wave(START + 2 * DAY).json("invoice")["1"], statement(1, 20, 0));
    rig.write("plan_of", 1, 0, Some(START)).wave(START + 2 * DAY);
    assert_eq!(rig.json("invoice")["1"], statement(0, 10, 1));
    rig.write("plan_of", 1, Json::Null, Some(START)).wave(START + 2 * DAY);
    assert!(error(&rig, "invoice", "1").contains("no price"));
    rig.write("volume", 1, Json::Null, Some(START)).wave(START + 2 * DAY);
    assert_eq!([&rig.json("invoice")["1"], &rig.json("bill")["1"]], [&statement(0, 0, 3), &json!(50)]);
}

#[test]
fn a_plan_that_an_edit_appends_prices_what_has_waited_for_it() {
    let mut rig = plans();
    rig.write("plan_of", 1, 2, Some(START)).series("volume", 1, START, HOUR, &[2, 5]).wave(START + 2 * HOUR);
    let edit = json!({"sources": [{"name": "green", "initial": 3}], "rewire": [{"name": "price", "add": ["green"]}]});
    rig.edit(edit, None, START + 3 * HOUR).unwrap().wave(START + 3 * HOUR);
    assert_eq!([rig.json("bill"), rig.json("today")], [json!({"1": 21}), json!({"1": 21})]);
}

#[test]
fn a_price_of_another_space_is_that_of_the_group_at_each_time() {
    let zone_price = per("group", json!({"name": "zone_price"}));
    let mut rig = billing(&[zone_price, keyed("price", "lookup", &["plan_of", "zone_price"], Json::Null)]);
    rig.write("plan_of", 1, 40, Some(START)).write("plan_of", 1, 41, Some(START + 2 * HOUR));
    rig.series("zone_price", 40, START, HOUR, &[1, 2, 3]).series("zone_price", 41, START, HOUR, &[10, 20, 30]);
    assert_eq!(rig.series("volume", 1, START, HOUR, &[1, 1, 1]).wave(START + 3 * HOUR).json("bill"), json!({"1": 33}));
    rig.write("zone_price", 40, 5, Some(START + HOUR)).write("zone_price", 41, 0, Some(START + HOUR));
    assert_eq!(rig.wave(START + 3 * HOUR).json("bill"), json!({"1": 36}));
}

#[test]
fn a_keyed_price_that_goes_by_the_waves_has_the_values_that_it_showed() {
    let ticks = per("meter", json!({"name": "ticks"}));
    let mut rig = billing(&[ticks, keyed("price", "total", &["ticks"], Json::Null)]);
    rig.write("ticks", 1, 2, None).write("ticks", 2, 9, None).wave(START).write("ticks", 1, 3, None).wave(START + HOUR);
    rig.series("volume", 1, START, HOUR, &[1, 10]).write("volume", 2, 1, None).wave(START + 2 * HOUR);
    assert_eq!(rig.json("bill"), json!({"1": 52, "2": 9}));
}

#[test]
fn a_first_plan_for_amounts_that_have_expired_is_set_aside() {
    let mut rig = plans();
    rig.write("spot", 0, 7, Some(START)).series("volume", 1, START, HOUR, &[1, 2]).wave(START + DAY);
    let now = START + 70 * DAY;
    (1..20).for_each(|key| _ = rig.write("volume", key, 1, Some(now)));
    rig.wave(now).write("plan_of", 1, 1, Some(START + 1)).write("plan_of", 2, 1, Some(START + 1)).wave(now);
    assert!(error(&rig, "bill", "1").contains("no price"), "{}", rig.json("bill"));
    assert_eq!(rig.write("plan_of", 1, 1, Some(now)).wave(now).whole.set_aside_count(), 1);
    assert_eq!([&rig.json("bill")["2"], &rig.json("today")["1"]], [7, 7]);
}

#[test]
fn an_old_plan_counts_if_its_key_had_no_amounts_then() {
    let mut rig = plans();
    (1..20).for_each(|key| _ = rig.write("plan_of", key, 0, Some(START)));
    (3..20).for_each(|key| _ = rig.write("volume", key, 1, Some(START)));
    rig.write("spot", 0, 7, Some(START)).wave(START);
    let (moved_in, now) = (START + 5 * DAY, START + 70 * DAY);
    rig.write("plan_of", 2, 0, Some(moved_in)).write("volume", 2, 1, Some(moved_in)).wave(moved_in);
    (1..20).for_each(|key| _ = rig.write("volume", key, 1, Some(now)));
    rig.wave(now);
    // The first had none so long ago, the second has them under its next plan, and the third had some.
    (1..3).for_each(|key| _ = rig.write("plan_of", key, 1, Some(START + DAY)));
    let bills = rig.write("plan_of", 3, 1, Some(START)).wave(now).json("bill");
    assert_eq!([&bills["1"], &bills["2"], &bills["3"]], [7, 20, 20]);
    assert_eq!(rig.whole.set_aside_count(), 1);
}

#[test]
fn a_further_plan_for_such_amounts_is_set_aside() {
    let mut rig = plans();
    rig.write("spot", 0, 7, Some(START)).write("plan_of", 1, 0, Some(START));
    rig.series("volume", 1, START, HOUR, &[1, 2]).wave(START + DAY);
    let now = START + 70 * DAY;
    rig.write("volume", 1, 1, Some(now)).wave(now).write("plan_of", 1, 1, Some(START + 1)).wave(now);
    assert_eq!((rig.json("bill"), rig.whole.set_aside_count()), (json!({"1": 40}), 1));
}

#[test]
fn a_period_settles_and_then_closes_once_for_each_key_and_wave() {
    let mut rig = plans();
    let settle = |after_ms: u64| json!({"retune": [{"name": "invoice", "params": {"settle_after_ms": after_ms}}]});
    rig.wave(START).edit(settle(3 * DAY), None, START).unwrap().write("plan_of", 1, 0, Some(START)).wave(START);
    rig.series("volume", 1, START, DAY, &[1, 2, 3]).wave(START + 3 * DAY);
    assert_eq!(rig.wave(START + 4 * DAY - 1).json("invoice")["1"].get("revision"), None);
    assert_eq!(rig.wave(START + 4 * DAY).json("invoice")["1"], statement(0, 10, 0));
    rig.edit(settle(0), None, START + 4 * DAY).unwrap();
    for expected in [statement(1, 20, 0), statement(2, 30, 0), statement(3, 0, 0), statement(3, 0, 0)] {
        assert_eq!(rig.wave(START + 4 * DAY).json("invoice")["1"], expected);
    }
}

#[test]
fn a_bill_that_overflows_is_right_again_once_it_fits() {
    let mut rig = billing(&[json!({"name": "price", "initial": i64::MAX})]);
    rig.series("volume", 1, START, HOUR, &[i64::MAX; 4]).series("volume", 2, START, HOUR, &[1]).wave(START + 5 * HOUR);
    assert!(error(&rig, "bill", "1").contains("overflow") && error(&rig, "today", "1").contains("overflow"));
    rig.series("volume", 1, START + 1, HOUR, &[-i64::MAX, -i64::MAX, -i64::MAX, 1 - i64::MAX]).wave(START + 5 * HOUR);
    assert_eq!([rig.json("bill"), rig.json("today")], [0; 2].map(|_| json!({"1": i64::MAX, "2": i64::MAX})));
}

#[test]
fn a_sum_of_levels_has_the_keys_of_its_inputs() {
    let mut rig = KeyedRig::new(&[
        per("meter", json!({"name": "one"})),
        per("meter", json!({"name": "other", "initial": 5})),
        json!({"name": "all", "initial": 100}),
        keyed("sum", "sum", &["one", "other", "all"], Json::Null),
    ]);
    rig.write("one", 1, 1, Some(START)).write("other", 2, 2, None).wave(START);
    assert!(rig.json("sum")["1"] == 106 && error(&rig, "sum", "2").starts_with("one: "));
    assert_eq!(rig.write("all", 0, 200, None).wave(START).json("sum")["1"], 206);
    assert_eq!(rig.write("one", 1, Json::Null, Some(START)).wave(START).json("sum").get("1"), None);
}

#[test]
fn a_bill_is_unknown_if_a_removed_price_of_its_key_may_have_lacked() {
    let plain = json!({"name": "own", "starts_empty": true});
    for (own, shown) in [(per("meter", json!({"name": "own"})), "unknown"), (plain, r#"{"7":70}"#)] {
        let bill = keyed("bill", "bill", &["own", "use"], json!(null));
        let mut rig =
            KeyedRig::new(&[own, per("meter", json!({"name": "use"})), json!({"name": "spot", "initial": 6}), bill]);
        rig.write("use", 7, 10, Some(START - DAY)).wave(START);
        let rewire = json!({"rewire": [{"name": "bill", "replace": {"own": "spot"}}]});
        rig.edit(rewire, None, START + 1).unwrap().wave(START + 1);
        rig.edit(json!({"remove": ["own"]}), None, START + 5).unwrap().wave(START + 5);
        assert_eq!(rig.write("spot", 0, 8, Some(START + 3)).wave(START + 6).json("bill"), json!({"7": 60}));
        let bill = rig.write("spot", 0, 7, Some(START)).wave(START + 7).json("bill");
        assert!(bill.to_string().contains(shown), "{bill}");
    }
}

#[test]
fn a_late_fact_of_what_is_left_of_a_price_makes_its_keys_unknown() {
    for (price, is_keyed) in [("mixed", false), ("mixed", true), ("planned", false)] {
        let spot = json!({"name": "spot", "initial": 2});
        let mixed = json!({"name": "mixed", "kind": "max", "inputs": ["gone", "spot"]});
        let [spot, mixed] = [spot, mixed].map(|it| if is_keyed { per("meter", it) } else { it });
        let mut signals =
            vec![spot, mixed, json!({"name": "gone", "initial": 3}), json!({"name": "next", "initial": 6})];
        signals.extend(["use", "plan"].map(|name| per("meter", json!({"name": name}))));
        signals.extend((!is_keyed).then(|| keyed("planned", "lookup", &["plan", "mixed"], json!(null))));
        signals.push(keyed("bill", "bill", &[price, "use"], json!(null)));
        let (mut rig, key) = (KeyedRig::new(&signals), if is_keyed { 7 } else { 0 });
        rig.write("plan", 7, 0, Some(START - 3 * DAY)).write("spot", key, 2, Some(START - 3 * DAY));
        rig.write("use", 7, 10, Some(START - DAY)).wave(START);
        let rewire = json!({"rewire": [{"name": "mixed", "replace": {"gone": "next"}}]});
        rig.edit(rewire, None, START + 1).unwrap().wave(START + 1);
        rig.edit(json!({"remove": ["gone"]}), None, START + 5).unwrap().wave(START + 5);
        rig.write("next", 0, 9, Some(START)).write("spot", key, 8, Some(START + 3));
        assert_eq!(rig.wave(START + 6).json("bill"), json!({"7": 30}), "{price} {is_keyed}");
        let bill = rig.write("spot", key, 5, Some(START - 2 * DAY)).wave(START + 7).json("bill");
        assert!(bill.to_string().contains("unknown"), "{price} {is_keyed}: {bill}");
    }
}

#[test]
fn each_added_plan_that_has_had_no_update_holds_for_all_times() {
    let plans = [("flat", 10), ("used", 20), ("second", 30), ("third", 40)];
    let plans = plans.map(|(name, price)| json!({"name": name, "initial": price}));
    let mut rig = billing(&[&plans[..], &[keyed("price", "lookup", &["plan_of", "flat"], Json::Null)]].concat());
    (1..4).for_each(|key| _ = rig.write("plan_of", key, key, Some(START)).write("volume", key, 1, Some(START)));
    rig.write("used", 0, 21, Some(START)).wave(START + HOUR);
    let edit = json!({"rewire": [{"name": "price", "add": ["used", "second", "third"]}]});
    rig.edit(edit, None, START + 2 * HOUR).unwrap().wave(START + 2 * HOUR);
    assert_eq!([&rig.json("bill")["2"], &rig.json("bill")["3"]], [30, 40]);
    assert!(error(&rig, "bill", "1").contains("no price"));
    rig.write("volume", 1, 0, Some(START)).write("volume", 1, 1, Some(START + 2 * HOUR));
    assert_eq!(rig.wave(START + 3 * HOUR).json("bill")["1"], 21);
}

#[test]
fn a_plan_that_is_added_for_all_times_has_its_own_number_in_all_of_them() {
    let mut rig = plans();
    let adding = |name, price| json!({"sources": [{"name": name, "initial": price}], "rewire": [{"name": "price", "add": [name]}]});
    (2..4).for_each(|key| _ = rig.write("plan_of", key, key, Some(START)).write("volume", key, 1, Some(START)));
    rig.wave(START).edit(adding("dated", 20), Some(START + HOUR), START + HOUR).unwrap().wave(START + HOUR);
    rig.edit(adding("timeless", 30), None, START + 2 * HOUR).unwrap().wave(START + 2 * HOUR);
    assert!(error(&rig, "bill", "2").contains("no price"));
    assert_eq!(rig.json("bill")["3"], 30);
}
