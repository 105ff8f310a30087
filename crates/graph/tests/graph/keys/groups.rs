//! `lookup`, `group_sum`, `pick` and `top`, case by case.

use super::rig::{KeyedRig, per};
use crate::rig::{reactor, source};
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Clocks, SeriesQuery, Value, WaveTime};

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
/// A midnight, and noon three days later.
const THEN: u64 = 20_830 * DAY;
const NOW: u64 = THEN + 3 * DAY + 12 * HOUR;
const NONE: &str = "18446744073709551615";

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, Json::Null)
}

fn daily(name: &str, kind: &str, input: &str) -> Json {
    reactor(name, kind, &[input], json!({"zone": "UTC", "period": "day"}))
}

/// Dials by feeder, and these signals.
fn feeders(more: &[Json]) -> KeyedRig {
    let signals = [
        per("meter", json!({"name": "dial"})),
        per("meter", json!({"name": "feeder_of"})),
        per("meter", plain("used", "register", &["dial"])),
        per("group", plain("energy", "group_sum", &["feeder_of", "used"])),
        plain("all", "group_sum", &["used"]),
    ];
    KeyedRig::new(&[&signals, more].concat())
}

/// What a `close` states until it has no more, by key and by the day after `THEN`. An error is `null`, and has no day.
fn stated(rig: &mut KeyedRig, name: &str, now_ms: u64) -> Json {
    let (mut all, close) = (Vec::new(), rig.id(name));
    while rig.wave(now_ms).changes.keys().any(|&(id, _)| id == close) {
        for ((_, key), value) in rig.changes.iter().filter(|((id, _), _)| *id == close) {
            match json!(value.as_ref().unwrap().as_json()) {
                json if json.get("error").is_some() => all.push(json!([key, null])),
                json if json["end_ms"] == 0 => {}
                json => all.push(json!([key, (json["start_ms"].as_u64().unwrap() - THEN) / DAY, json["amount"]])),
            }
        }
    }
    all.into()
}

fn error(json: &Json) -> &str {
    json["error"].as_str().unwrap_or_else(|| panic!("{json} is no error"))
}

#[test]
fn each_part_of_a_rise_goes_to_the_group_of_its_date() {
    let mut rig = feeders(&[]);
    rig.series("dial", 7, THEN, 3 * HOUR, &[0, 100, 200]).write("feeder_of", 7, 1, Some(THEN + HOUR)).wave(NOW);
    assert_eq!(rig.json("energy"), json!({"1": 167, NONE: 33}));
    rig.write("feeder_of", 7, 2, Some(THEN + 2 * HOUR)).write("feeder_of", 7, -1, Some(THEN + 5 * HOUR)).wave(NOW);
    assert_eq!(rig.json("energy"), json!({"1": 33, "2": 100, NONE: 67}));
    rig.write("feeder_of", 7, Json::Null, Some(THEN + 2 * HOUR)).wave(NOW);
    assert_eq!([rig.json("energy"), rig.json("all")], [json!({"1": 133, "2": 0, NONE: 67}), json!(200)]);
    assert!(rig.changes.keys().all(|&(id, _)| id == rig.id("energy")), "a move changes no total");
}

#[test]
fn a_level_goes_by_the_present_mapping_and_an_empty_group_is_gone() {
    let mut rig = feeders(&[per("group", plain("shown", "group_sum", &["feeder_of", "dial"]))]);
    rig.write("dial", 1, 5, None).write("dial", 2, 7, None).write("feeder_of", 1, 4, None);
    rig.write("feeder_of", 2, 4, Some(NOW + DAY)).write("feeder_of", 3, 9, None).wave(NOW);
    assert_eq!(rig.json("shown"), json!({"4": 5, NONE: 7}));
    assert_eq!(rig.wave(NOW + DAY).json("shown"), json!({"4": 12}));
}

#[test]
fn an_amount_without_a_price_spoils_only_its_own_group_and_period() {
    let mut rig = feeders(&[
        per("meter", json!({"name": "plan_of"})),
        json!({"name": "plan", "initial": 2}),
        per("meter", plain("price", "lookup", &["plan_of", "plan"])),
        per("meter", plain("bill", "bill", &["price", "used"])),
        per("group", plain("cost", "group_sum", &["feeder_of", "bill"])),
        per("group", daily("invoice", "close", "cost")),
        plain("all/cost", "group_sum", &["bill"]),
    ]);
    rig.series("dial", 7, THEN, DAY, &[0, 10, 30, 60]).write("plan_of", 7, 0, Some(THEN + DAY));
    rig.write("feeder_of", 7, 1, Some(THEN)).write("feeder_of", 7, 2, Some(THEN + 2 * DAY));
    assert_eq!(stated(&mut rig, "invoice", NOW), json!([[1, null], [2, 2, 60], [1, 1, 40]]));
    assert!(error(&rig.json("cost")["1"]).contains("has no price") && rig.json("cost")["2"] == 60);
    assert!(error(&rig.json("all/cost")).starts_with("key 7 of bill: unknown, since an amount has no price"));
    assert_eq!(stated(rig.write("plan_of", 7, 0, Some(THEN)), "invoice", NOW), json!([[1, 0, 20]]));
    assert_eq!([rig.json("cost"), rig.json("all/cost")], [json!({"1": 60, "2": 60}), json!(120)]);
}

#[test]
fn any_other_error_follows_its_key() {
    let mut rig = KeyedRig::new(&[
        per("meter", source("event", "sum")),
        per("meter", json!({"name": "feeder_of", "initial": 1})),
        per("group", plain("sum", "group_sum", &["feeder_of", "event"])),
        reactor("best", "top", &["event"], json!({"n": 5})),
    ]);
    rig.write("event", 7, i64::MAX, None).write("event", 7, 1, None).write("event", 8, -9, None).wave(NOW);
    assert!(error(&rig.json("sum")["1"]).starts_with("key 7 of event: overflow"));
    assert_eq!(rig.json("best"), json!([[8, -9]]));
    rig.write("feeder_of", 7, 2, None).wave(NOW + 1);
    assert!(rig.json("sum")["1"] == i64::MAX - 8 && error(&rig.json("sum")["2"]).contains("overflow"));
    assert_eq!(rig.write("event", 7, -1, None).wave(NOW + 2).json("sum"), json!({"1": i64::MAX - 8, "2": -1}));
}

#[test]
fn a_move_of_amounts_that_have_expired_gives_no_wrong_number() {
    let mut rig = feeders(&[]);
    rig.series("dial", 7, THEN, DAY, &[0, 10, 30]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
    rig.write("dial", 7, 90, Some(NOW + 90 * DAY)).wave(NOW + 90 * DAY);
    rig.write("feeder_of", 7, 2, Some(THEN + DAY)).wave(NOW + 90 * DAY);
    let (energy, is_set_aside) = (rig.json("energy"), rig.whole.set_aside_count() == 1);
    assert!(if is_set_aside { energy == json!({"1": 90}) } else { energy["1"].is_object() && energy["2"].is_object() });
}

#[test]
fn plain_readers_get_the_amounts_of_all_keys() {
    let mut rig = feeders(&[
        reactor("kwh", "linear", &["all"], json!({"weights": [1], "divisor": 1000})),
        daily("kwh/day", "close", "kwh"),
        daily("today", "so_far", "all"),
    ]);
    rig.series("dial", 1, THEN, DAY, &[0, 700, 1400]).series("dial", 2, THEN + 2 * DAY, 18 * HOUR, &[0, 600, 1200]);
    assert_eq!(stated(&mut rig, "kwh/day", NOW), json!([[0, 1, 1], [0, 2, 1]]));
    assert_eq!([rig.json("kwh"), rig.json("today")], [2, 400]);
    let zoned = json!({"retune": [{"name": "today", "params": {"zone": "Asia/Tokyo"}}]});
    rig.edit(zoned, Some(0), NOW).unwrap().wave(NOW);
    assert_eq!(rig.json("today"), 700);
    assert_eq!(stated(rig.write("dial", 1, 1000, Some(THEN + DAY)), "kwh/day", NOW), json!([[0, 0, 1], [0, 1, 0]]));
}

#[test]
fn a_plain_bill_prices_each_amount_of_all_keys_anew() {
    let mut rig = feeders(&[
        json!({"name": "price", "initial": 1}),
        plain("bill", "bill", &["price", "all"]),
        plain("rises", "count", &["all"]),
    ]);
    for key in 0..3 {
        rig.series("dial", key, THEN, 3 * HOUR, &[0, 10, 20]);
    }
    assert_eq!(rig.wave(NOW).json("bill"), 60);
    rig.write("price", 0, 100, Some(THEN + HOUR)).wave(NOW);
    assert_eq!([rig.json("bill"), rig.json("rises")], [3 * (3 + 1700), 6]);
    rig.edit(json!({"reactors": [daily("day", "close", "all")]}), Some(THEN + 2 * HOUR), NOW).unwrap();
    assert_eq!(stated(&mut rig, "day", NOW), json!([[0, 0, 42]]));
    assert_eq!([rig.json("bill"), rig.json("rises")], [3 * (3 + 1700), 6]);
}

#[test]
fn a_sum_of_all_keys_is_a_price_that_goes_by_the_waves() {
    let mut rig = KeyedRig::new(&[
        per("meter", json!({"name": "load"})),
        source("event", "sum"),
        plain("price", "group_sum", &["load"]),
        plain("bill", "bill", &["price", "event"]),
    ]);
    rig.write("load", 1, 2, None).write("load", 2, 3, None).wave(NOW).write("load", 2, 8, None).wave(NOW + 10);
    rig.write("event", 0, 1, Some(NOW + 5)).write("event", 0, 100, None).wave(NOW + 20);
    assert_eq!(rig.json("bill"), 1005);
}

#[test]
fn an_undated_amount_lies_where_the_clocks_stood() {
    let mut rig = KeyedRig::new(&[
        per("meter", source("event", "sum")),
        plain("all", "group_sum", &["event"]),
        daily("today", "so_far", "all"),
    ]);
    let behind =
        WaveTime { clocks: Some(Clocks { behind_ms: DAY as i64, fell: true, ..Clocks::default() }), ..NOW.into() };
    rig.write("event", 1, 1, None).wave(NOW).write("event", 1, 10, None).write("event", 2, 20, None).wave(behind);
    assert_eq!(rig.json("today"), 30);
    assert_eq!(rig.wave(NOW + 1).json("today"), 1);
}

#[test]
fn a_group_sum_that_is_added_fills_itself_from_its_date() {
    for (from_ms, sum) in [(None, json!({})), (Some(THEN + 12 * HOUR), json!({"1": 25})), (Some(0), json!({"1": 30}))] {
        let mut rig = feeders(&[]);
        rig.series("dial", 7, THEN, DAY, &[0, 10, 30]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
        let added = [
            per("group", plain("sum", "group_sum", &["feeder_of", "used"])),
            plain("total", "group_sum", &["used"]),
            reactor("best", "top", &["used"], json!({"n": 1})),
            reactor("one", "pick", &["dial"], json!({"key": 7})),
        ];
        rig.edit(json!({"reactors": added}), from_ms, NOW + 1).unwrap().wave(NOW + 1);
        assert_eq!(
            ["sum", "total", "best", "one"].map(|it| rig.json(it)),
            [sum, json!(30), json!([[7, 30]]), json!(30)]
        );
    }
}

#[test]
fn a_group_sum_may_go_from_a_total_to_a_level_and_back() {
    let mut rig = feeders(&[]);
    rig.series("dial", 7, THEN, DAY, &[100, 110, 130]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
    for (old, new, sum) in [("used", "dial", 130), ("dial", "used", 30)] {
        let rewire = ["energy", "all"].map(|name| json!({"name": name, "replace": {old: new}}));
        rig.edit(json!({"rewire": rewire}), Some(0), NOW).unwrap().wave(NOW);
        assert_eq!([rig.json("energy"), rig.json("all")], [json!({"1": sum}), json!(sum)]);
    }
}

#[test]
fn a_mapping_stays_for_as_long_as_some_time_goes_by_it() {
    let mut rig = feeders(&[per("meter", json!({"name": "street_of"}))]);
    rig.series("dial", 7, THEN, DAY, &[100, 110]).write("feeder_of", 7, 1, Some(THEN));
    rig.write("street_of", 7, 2, Some(THEN)).wave(NOW);
    let (rewire, remove) = (json!([{"name": "energy", "replace": {"feeder_of": "street_of"}}]), json!(["feeder_of"]));
    let refusal = rig.edit(json!({"rewire": rewire, "remove": remove}), None, NOW).err().unwrap().to_string();
    assert!(refusal.contains("former mapping"), "{refusal}");
    rig.edit(json!({"rewire": rewire}), Some(0), NOW).unwrap().wave(NOW);
    assert_eq!(rig.edit(json!({"remove": remove}), None, NOW).unwrap().wave(NOW).json("energy")["2"], 10);
}

#[test]
fn a_price_or_mapping_is_set_aside_only_if_it_could_change_an_expired_amount() {
    let price = json!({"name": "price", "initial": 2});
    let mut rig = feeders(&[price, per("meter", plain("bill", "bill", &["price", "used"]))]);
    rig.write("feeder_of", 7, 1, Some(THEN - 999 * DAY)).series("dial", 7, THEN, DAY, &[100, 110, 130]).wave(NOW);
    let later = NOW + 70 * DAY;
    rig.write("dial", 7, 160, Some(later - DAY)).wave(later);
    rig.write("feeder_of", 7, 2, Some(THEN)).write("price", 0, 5, Some(THEN)).wave(later);
    assert_eq!(rig.whole.set_aside_count(), 2);
    // One says what is known, one holds only until before any amount, and two are a new meter's.
    rig.write("feeder_of", 7, 1, Some(THEN)).write("feeder_of", 7, 3, Some(THEN - 1000 * DAY));
    rig.write("feeder_of", 8, 9, Some(THEN - 400 * DAY)).wave(later);
    rig.write("feeder_of", 8, 4, Some(THEN)).series("dial", 8, later - DAY, HOUR, &[5, 6]).wave(later);
    assert_eq!((rig.json("energy"), rig.json("bill")), (json!({"1": 60, "4": 1}), json!({"7": 120, "8": 2})));
    assert_eq!(rig.whole.set_aside_count(), 2);
}

#[test]
fn a_lookup_shows_what_its_mapping_names() {
    let mut rig = KeyedRig::new(&[
        per("meter", json!({"name": "plan_of"})),
        json!({"name": "int", "initial": 1}),
        json!({"name": "float", "type": "float", "initial": 0.5}),
        per("meter", plain("price", "lookup", &["plan_of", "int", "float"])),
    ]);
    [0, 1, 2, -1].into_iter().zip(0..).for_each(|(plan, key)| _ = rig.write("plan_of", key, plan, Some(THEN)));
    let prices = rig.wave(NOW).json("price");
    assert_eq!([&prices["0"], &prices["1"]], [1.0, 0.5]);
    assert_eq!(error(&prices["2"]), "price: its mapping names signal 2, but the last is 1");
    assert_eq!(error(&prices["3"]), "price: its mapping names nothing");
    rig.write("int", 0, 3, None).wave(NOW);
    assert_eq!(Vec::from_iter(rig.changes.keys().copied()), [(rig.id("int"), 0), (rig.id("price"), 0)]);
    rig.write("plan_of", 0, Json::Null, Some(THEN)).write("plan_of", 2, 0, None).write("int", 0, 4, None).wave(NOW);
    assert_eq!([&rig.json("price")["0"], &rig.json("price")["2"]], [&Json::Null, &json!(4.0)]);
}

#[test]
fn pick_and_lookup_take_any_type() {
    let mut rig = feeders(&[
        per("group", daily("day", "close", "energy")),
        per("meter", plain("own", "lookup", &["feeder_of", "day"])),
        reactor("statement", "pick", &["own"], json!({"key": 7})),
        reactor("none", "pick", &["used"], json!({"key": 8})),
    ]);
    assert!(error(&rig.wave(NOW).json("statement")).ends_with("for lack of a reading"));
    rig.series("dial", 7, THEN, DAY, &[0, 10]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
    assert_eq!(rig.json("statement"), json!({"start_ms": THEN, "end_ms": THEN + DAY, "amount": 10, "revision": 0}));
    assert_eq!(rig.json("none"), 0);
}

#[test]
fn top_has_the_highest_values_and_the_lower_keys_among_equals() {
    let best = |name, input| reactor(name, "top", &[input], json!({"n": 3}));
    let mut rig = KeyedRig::new(&[
        per("meter", json!({"name": "int"})),
        per("meter", json!({"name": "float", "type": "float"})),
        best("ints", "int"),
        best("floats", "float"),
    ]);
    let (mut random, mut values, mut n) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), BTreeMap::new(), 3);
    for wave in 0..300 {
        if wave % 50 == 49 {
            n = n * 5 % 11;
            let retune = ["ints", "floats"].map(|name| json!({"name": name, "params": {"n": n}}));
            rig.edit(json!({"retune": retune}), None, NOW).unwrap();
        }
        for key in Vec::from_iter((0..30u64).filter(|_| random.random_ratio(1, 10))) {
            let (key, all) = (key.wrapping_sub(2), [i64::MIN, -2, -1, 0, 1, 2, 3, i64::MAX]);
            let value = all.get(random.random_range(0..10)).copied();
            rig.write("int", key, value, Some(THEN)).write("float", key, value.map(|it| it as f64 / 4.0), Some(THEN));
            _ = if let Some(value) = value { values.insert(key, value) } else { values.remove(&key) };
        }
        let mut best = Vec::from_iter(values.clone());
        best.sort_by_key(|&(key, value)| (std::cmp::Reverse(value), key));
        best.truncate(n);
        assert_eq!(rig.wave(NOW).json("ints"), json!(best));
        assert_eq!(rig.json("floats"), json!(Vec::from_iter(best.iter().map(|&(key, it)| (key, it as f64 / 4.0)))));
    }
}

#[test]
fn what_gathers_shows_an_error_once_a_part_of_its_partial_side_is_quarantined() {
    let mut rig = feeders(&[reactor("best", "top", &["used"], json!({"n": 1}))]);
    rig.series("dial", 7, THEN, DAY, &[0, 10]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
    for name in ["energy", "all", "best"] {
        let part = rig.whole.graph().parts_of(rig.id(name), true).next().unwrap();
        rig.quarantine(part, "it crashed");
    }
    for dial in [30, 40] {
        rig.write("dial", 7, dial, Some(THEN + 2 * DAY)).wave(NOW);
        for json in [rig.json("energy")["1"].take(), rig.json("all"), rig.json("best")] {
            assert!(error(&json).ends_with("whose parts are quarantined"), "{json}");
        }
    }
}

#[test]
fn a_key_that_has_only_a_mapping_moves_no_amount_of_a_plain_input() {
    let mut rig = feeders(&[
        source("fee", "sum"),
        per("meter", source("extra", "sum")),
        per("meter", plain("charged", "sum", &["used", "fee"])),
        per("meter", plain("due", "sum", &["charged", "extra"])),
        per("group", plain("dues", "group_sum", &["feeder_of", "due"])),
    ]);
    rig.write("fee", 0, 100, Some(THEN + HOUR)).write("extra", 8, 5, Some(THEN + HOUR)).wave(NOW);
    rig.write("feeder_of", 7, 1, Some(THEN)).write("feeder_of", 8, 2, Some(THEN)).wave(NOW);
    assert_eq!(rig.json("dues"), json!({"2": 5, NONE: 0}));
    rig.write("dial", 7, 0, Some(THEN)).wave(NOW);
    assert_eq!(rig.json("dues"), json!({"1": 100, "2": 5, NONE: 0}));
}

#[test]
fn an_amount_without_a_price_spoils_no_reader_that_was_wired_after_its_time() {
    let mut rig = feeders(&[
        json!({"name": "spot", "initial": 3}),
        per("meter", json!({"name": "plan_of"})),
        per("meter", plain("price", "lookup", &["plan_of", "spot"])),
        per("meter", plain("bill", "bill", &["price", "used"])),
        per("meter", plain("due", "sum", &["bill"])),
    ]);
    rig.series("dial", 7, THEN, HOUR, &[0, 100]).write("plan_of", 7, 0, Some(THEN + HOUR)).wave(NOW);
    let added = [
        per("meter", daily("today", "so_far", "due")),
        per("group", plain("dues", "group_sum", &["feeder_of", "due"])),
    ];
    rig.edit(json!({"reactors": added}), Some(THEN + HOUR), NOW).unwrap().wave(NOW);
    rig.write("dial", 7, 110, Some(THEN + 2 * HOUR)).wave(NOW);
    assert!(error(&rig.json("due")["7"]).contains("no price"));
    assert_eq!([rig.json("today"), rig.json("dues")], [json!({"7": 0}), json!({NONE: 30})]);
}

#[test]
fn a_plan_that_is_added_with_a_date_prices_nothing_before_it() {
    let mut rig = feeders(&[
        json!({"name": "flat", "initial": 3}),
        json!({"name": "spot", "initial": 5}),
        per("meter", json!({"name": "plan_of"})),
        per("meter", plain("price", "lookup", &["plan_of", "flat"])),
        per("meter", plain("bill", "bill", &["price", "used"])),
    ]);
    rig.series("dial", 7, THEN, HOUR, &[0, 100, 110]).write("plan_of", 7, 1, Some(THEN)).wave(NOW);
    rig.edit(json!({"rewire": [{"name": "price", "add": ["spot"]}]}), Some(THEN + HOUR), NOW).unwrap().wave(NOW);
    assert!(error(&rig.json("bill")["7"]).contains("no price"));
    rig.write("plan_of", 7, 0, Some(THEN)).write("plan_of", 7, 1, Some(THEN + HOUR)).wave(NOW);
    assert_eq!(rig.json("bill"), json!({"7": 350}));
}

#[test]
fn a_sum_or_a_group_of_registers_is_as_fresh_as_its_newest_increment() {
    let fresh = |name, kind, input| reactor(name, kind, &[input], json!({"ms": HOUR}));
    let mut rig = feeders(&[
        per("meter", reactor("twice", "linear", &["used"], json!({"weights": [2]}))),
        per("meter", fresh("heard", "fresh", "twice")),
        per("meter", fresh("last", "fresh_sum", "twice")),
        per("group", fresh("fed", "fresh_sum", "energy")),
    ]);
    let shown = |rig: &KeyedRig| {
        json!([rig.json("heard")["7"], rig.json("last")["7"].as_i64(), rig.json("fed")[NONE].as_i64()])
    };
    rig.series("dial", 7, NOW - 5 * HOUR, HOUR, &[10, 30]).wave(NOW);
    assert_eq!(shown(&rig), json!([0, null, null]));
    assert_eq!(shown(rig.write("dial", 7, 70, Some(NOW - 1_000)).wave(NOW)), json!([1, 80, 40]));
    assert_eq!(shown(rig.write("dial", 7, 60, Some(NOW - 2 * HOUR)).wave(NOW)), json!([1, 20, 10]));
    assert_eq!(shown(rig.write("dial", 7, Json::Null, Some(NOW - 1_000)).wave(NOW)), json!([0, null, null]));
    assert_eq!(shown(rig.write("dial", 7, 65, None).wave(NOW)), json!([1, 10, 5]));
    assert_eq!(shown(rig.wave(NOW + HOUR)), json!([0, null, null]));
}

fn steps(rig: &KeyedRig, name: &str, key: Option<u64>, step_ms: u64) -> Vec<Value> {
    let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), key, THEN..THEN + DAY, Some(step_ms));
    let (mut page, _) = rig.whole.extract(&query.unwrap()).page(Default::default()).unwrap();
    page.keys.remove(0).1.into_iter().map(|row| row.value).collect()
}

#[test]
fn the_series_of_a_reader_of_all_keys_has_no_number_while_an_amount_has_no_price() {
    let mut rig = feeders(&[
        json!({"name": "spot", "initial": 3}),
        per("meter", json!({"name": "plan_of"})),
        per("meter", plain("price", "lookup", &["plan_of", "spot"])),
        per("meter", plain("bill", "bill", &["price", "used"])),
        plain("bills", "group_sum", &["bill"]),
        reactor("half", "linear", &["bills"], json!({"weights": [0.5]})),
    ])
    .uncut();
    rig.series("dial", 7, THEN, HOUR, &[0, 100, 110]).write("plan_of", 7, 0, Some(THEN + HOUR)).wave(NOW);
    assert!(steps(&rig, "half", None, DAY)[0].is_error());
    rig.write("plan_of", 7, 0, Some(THEN)).wave(NOW);
    assert_eq!(steps(&rig, "half", None, DAY), [Value::Float(165.0)]);
}

#[test]
fn a_quotient_of_a_group_tells_only_the_steps_that_the_group_keeps() {
    let third = per("group", reactor("third", "linear", &["energy"], json!({"weights": [1], "divisor": 3})));
    let mut rig = feeders(&[third, per("group", daily("days", "close", "energy"))]).uncut();
    rig.series("dial", 7, THEN + HOUR, HOUR, &[0, 30, 90]).write("feeder_of", 7, 1, Some(THEN)).wave(NOW);
    let steps = |step_ms| steps(&rig, "third", Some(1), step_ms);
    assert_eq!(steps(DAY), [Value::Int(30)]);
    assert!(steps(HOUR).iter().all(Value::is_error), "{:?}", steps(HOUR));
}

#[test]
fn groups_without_amounts_count_as_used_once_readings_behind_them_have_expired() {
    let (mut rig, later) = (feeders(&[]), NOW + 70 * DAY);
    rig.write("feeder_of", 7, 1, Some(THEN)).series("dial", 7, THEN, DAY, &[5, 5]).wave(NOW);
    rig.write("dial", 7, 5, Some(later)).wave(later);
    let edit = json!({"reactors": [per("group", daily("added", "so_far", "energy"))]});
    rig.edit(edit, None, later + 1).unwrap().wave(later + 1);
    assert_eq!(rig.write("dial", 7, 8, Some(later + HOUR)).wave(later + HOUR).json("energy"), json!({"1": 3}));
}

#[test]
fn a_first_divisor_spoils_no_group_whose_readings_have_expired() {
    let linear = |name, input| reactor(name, "linear", &[input], json!({"weights": [1]}));
    let (mut rig, later) = (feeders(&[per("group", linear("each", "energy")), linear("whole", "all")]), NOW + 70 * DAY);
    rig.write("feeder_of", 7, 1, Some(THEN)).series("dial", 7, THEN, DAY, &[0, 10, 30]).wave(NOW);
    rig.write("dial", 7, 50, Some(later)).wave(later);
    let divide = |name| json!({"retune": [{"name": name, "params": {"divisor": 10}}]});
    rig.edit(divide("whole"), None, later + 1).unwrap().wave(later + 1);
    rig.edit(divide("each"), None, later + 1).unwrap().wave(later + 1);
    rig.write("dial", 7, 85, Some(later + HOUR)).wave(later + HOUR);
    assert_eq!(["energy", "each", "all"].map(|name| rig.json(name)), [json!({"1": 85}), json!({"1": 8}), json!(85)]);
    assert_eq!(rig.json("whole"), 8);
}
