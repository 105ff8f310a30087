//! Edits that add, replace or remove a signal leave the past of its readers as it is.

use super::rig::{KeyedRig, graph, per};
use crate::rig::{Rig, reactor};
use serde_json::{Value as Json, json};
use wavefront_graph::{Edit, Engine, Graph, Kinds, RuleSet, SeriesQuery};

pub const HOUR: u64 = 3_600_000;
pub const DAY: u64 = 24 * HOUR;
pub const THEN: u64 = 20_000 * DAY;
pub const NOW: u64 = THEN + 2 * DAY + HOUR;
/// By then all of those days have expired.
pub const LATER: u64 = NOW + 70 * DAY;

pub fn source(name: &str) -> Json {
    per("meter", json!({"name": name}))
}

pub fn each(name: &str, kind: &str, inputs: &[&str]) -> Json {
    let params = if kind == "linear" { json!({"weights": vec![1; inputs.len()]}) } else { Json::Null };
    per("meter", reactor(name, kind, inputs, params))
}

pub fn daily(name: &str, total: &str) -> Json {
    reactor(name, "close", &[total], json!({"zone": "UTC", "period": "day"}))
}

/// Its types do not depend on that of the total.
pub fn invoice(total: &str) -> Json {
    let params = json!({"zone": "UTC", "period": "day", "lines": [{"name": "energy", "of": total, "price": 0.5}]});
    per("meter", reactor("invoice", "invoice", &[total], params))
}

/// Meter 7 of group 1 has used 100 on the first day. The reading that ends the second has yet to come.
pub fn meters_under(rule_set: RuleSet, more: &[Json]) -> KeyedRig {
    let own = [source("dial"), source("group_of"), each("used", "register", &["dial"]), each("net", "sum", &["used"])];
    let mut rig = KeyedRig::of(graph(&Kinds::standard(), &[&own, more].concat()).unwrap().under(rule_set));
    rig.write("group_of", 7, 1, Some(THEN)).series("dial", 7, THEN, DAY, &[1000, 1100]).wave(NOW);
    rig
}

pub fn meters(more: &[Json]) -> KeyedRig {
    meters_under(RuleSet::NEWEST, more)
}

pub fn groups(total: &str) -> Json {
    per("group", reactor("groups", "group_sum", &["group_of", total], Json::Null))
}

pub fn price(initial: impl Into<Json>) -> Json {
    json!({"name": "price", "initial": initial.into()})
}

pub fn edit(rig: &mut KeyedRig, edit: Json, now_ms: u64) -> &mut KeyedRig {
    rig.edit(edit, None, now_ms).unwrap().wave(now_ms)
}

/// The statements of the first two days.
pub fn days(rig: &KeyedRig, name: &str, key: Option<u64>) -> Json {
    let query = SeriesQuery::new(rig.whole.graph(), rig.id(name), key, THEN..THEN + 2 * DAY, None).unwrap();
    let (page, _) = rig.whole.extract(&query).page(Default::default()).unwrap();
    page.keys[0].1.iter().map(|row| serde_json::to_value(row.value.as_json()).unwrap()).collect()
}

/// As `upgrade finish` does.
pub fn raised(rig: KeyedRig) -> KeyedRig {
    raised_to(rig, RuleSet::NEWEST)
}

pub fn raised_to(rig: KeyedRig, rule_set: RuleSet) -> KeyedRig {
    let (mut saved, old) = (std::collections::BTreeMap::from_iter(rig.whole.save()), rig.whole.graph().clone());
    let graph = Graph::decode(&old.encode(), old.kinds()).unwrap().under(rule_set);
    let (all, mut rig) = (Vec::from_iter(graph.ids().chain(graph.part_ids())), rig.uncut());
    rig.whole = Engine::new(graph.into(), &all, &mut |id| saved.remove(&id)).unwrap();
    rig
}

#[test]
fn a_second_input_needs_no_expired_reading() {
    for reader in [groups("net"), each("highest", "peak", &["net"])] {
        let mut rig = meters(&[price(3), each("bill", "bill", &["price", "net"]), reader.clone()]);
        rig.series("dial", 7, LATER - DAY, DAY, &[1100, 1200]).wave(LATER);
        let before = rig.json(reader["name"].as_str().unwrap());
        let (heat, rewire) = (each("heat", "register", &["dial2"]), json!([{"name": "net", "add": ["heat"]}]));
        edit(&mut rig, json!({"sources": [source("dial2")], "reactors": [heat], "rewire": rewire}), LATER + 1);
        assert_eq!([rig.json("bill"), rig.json(reader["name"].as_str().unwrap())], [json!({"7": 600}), before]);
    }
}

/// With the dial, all goes that a late reading for the former `net` could come from.
fn another_net() -> Json {
    json!({"sources": [source("smart")], "reactors": [each("net", "register", &["smart"])], "remove": ["dial", "used"]})
}

#[test]
fn a_total_of_another_kind_has_only_the_times_after_its_namesake() {
    let mut rig = meters(&[groups("net")]);
    edit(&mut rig, another_net(), NOW + 1).series("smart", 7, THEN, DAY, &[1000, 1100]).wave(NOW + 1);
    rig.edit(json!({"rewire": [{"name": "net", "add": ["smart"]}]}), Some(THEN), NOW + 2).unwrap().wave(NOW + 2);
    assert_eq!([rig.json("net"), rig.json("groups")], [json!({"7": 100}), json!({"1": 100})]);
}

#[test]
fn a_late_reading_passes_a_sum_that_has_become_a_linear() {
    let mut rig = meters(&[groups("net"), invoice("net")]);
    let doubled = per("meter", reactor("net", "linear", &["used"], json!({"weights": [2]})));
    edit(&mut rig, json!({"reactors": [doubled]}), NOW + 1).write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 2);
    rig.series("dial", 7, NOW + 1, HOUR, &[1140, 1145]).wave(NOW + 2 * HOUR);
    assert_eq!([rig.json("groups"), days(&rig, "invoice", Some(7))], [json!({"1": 150}), json!([50.0, 20.0])]);
}

#[test]
fn a_sum_weighs_late_readings_as_the_linear_did_that_it_has_replaced() {
    let mut rig =
        meters(&[per("meter", reactor("more", "linear", &["used"], json!({"weights": [3]}))), groups("more")]);
    edit(&mut rig, json!({"reactors": [each("more", "sum", &["used"])]}), NOW + 1);
    assert_eq!(rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 2).json("groups"), json!({"1": 420}));
}

#[test]
fn late_readings_and_plans_pass_a_bill_that_has_come_to_floats() {
    let flat = reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30}));
    let billing = [each("rate", "lookup", &["plan_of", "flat"]), each("bill", "bill", &["rate", "used"])];
    let mut rig = meters(&[&[source("plan_of"), flat, invoice("bill")], &billing[..]].concat());
    rig.write("plan_of", 7, 0, Some(THEN + DAY)).wave(NOW);
    edit(&mut rig, json!({"retune": [{"name": "flat", "params": {"price": 30.5}}]}), NOW + 1);
    assert!(rig.json("bill")["7"]["error"].is_string(), "the first day has no plan");
    rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).write("plan_of", 7, 0, Some(THEN)).wave(NOW + 2).wave(NOW + 3);
    assert_eq!([rig.json("bill"), days(&rig, "invoice", Some(7))], [json!({"7": 4200.0}), json!([1500.0, 600.0])]);
}

#[test]
fn a_first_divisor_needs_no_removed_meter() {
    let share = reactor("share", "linear", &["all"], json!({"weights": [1]}));
    let mut rig = meters(&[reactor("all", "group_sum", &["used"], Json::Null), share, daily("days", "share")]);
    let swap = json!([{"name": "used", "replace": {"dial": "dial2"}}]);
    edit(&mut rig, json!({"sources": [source("dial2")], "rewire": swap, "remove": ["dial"]}), NOW + 1);
    edit(&mut rig, json!({"retune": [{"name": "share", "params": {"divisor": 3}}]}), NOW + 2);
    rig.series("dial2", 7, NOW + HOUR, HOUR, &[0, 2]).wave(NOW + DAY).wave(NOW + DAY);
    assert_eq!([&days(&rig, "days", None)[0], &rig.json("share"), &rig.json("days")["amount"]], [100, 34, 1]);
}

#[test]
fn a_price_has_no_past_with_other_keys() {
    for (rule_set, space) in [RuleSet::Four, RuleSet::Five].into_iter().flat_map(|it| [(it, Some("meter")), (it, None)])
    {
        let own = |signal| space.into_iter().fold(signal, |signal, space| per(space, signal));
        let (rate, events) = (json!({"name": "rate", "initial": 2}), json!({"name": "events", "merge": "sum"}));
        let former =
            [per("group", json!({"name": "old", "initial": 5})), per("group", each("price", "linear", &["old"]))];
        let mut rig = meters_under(rule_set, &[[own(rate), own(events)], former].concat());
        edit(&mut rig, json!({"reactors": [own(reactor("price", "sum", &["rate"], Json::Null))]}), NOW + 1);
        let bill = json!({"reactors": [own(reactor("bill", "bill", &["price", "events"], Json::Null))]});
        if rule_set == RuleSet::Four {
            assert!(rig.edit(bill, None, NOW + 2).err().unwrap().to_string().contains("give that another name"));
        } else {
            edit(&mut rig, bill, NOW + 2)
                .write("rate", 7, 2, Some(THEN))
                .write("events", 7, 10, Some(THEN))
                .wave(NOW + 3);
            assert_eq!(rig.json("bill"), if space.is_some() { json!({"7": 20}) } else { json!(20) });
        }
    }
}

#[test]
fn a_name_that_an_invoice_has_used_tells_its_bearers_apart() {
    let mut rig = meters(&[invoice("net")]);
    edit(&mut rig, another_net(), NOW + 1);
    let later = rig.whole.graph().edited(&Edit::default()).unwrap().graph;
    let [first, second] = later.bearers("net")[..] else { panic!("there are two") };
    assert_eq!([(first.from_ms, first.id), (second.from_ms, second.id)], [(0, None), (NOW + 1, later.find("net"))]);
    assert_ne!(first.hash, second.hash);
}

#[test]
fn a_bill_that_has_only_a_plan_is_unused() {
    let billing = [each("rate", "lookup", &["group_of", "price", "price"]), each("bill", "bill", &["rate", "volume"])];
    let mut rig = meters(&[[price(3), source("volume")], billing].concat());
    edit(&mut rig, json!({"reactors": [groups("bill")]}), NOW + 1).write("volume", 7, 100, Some(THEN)).wave(NOW + 2);
    assert_eq!(rig.json("groups"), json!({"1": 300}));
}

#[test]
fn an_added_sum_of_levels_raises_no_alarm_for_its_start() {
    let mut rig = meters(&[]);
    let added = [
        reactor("all", "group_sum", &["dial"], Json::Null),
        reactor("lack", "linear", &["all"], json!({"weights": [-1], "offset": 500})),
        reactor("low", "threshold", &["lack"], json!({"on_above": 0, "off_below": 0})),
        reactor("alarm", "latch", &["low", "desk"], Json::Null),
    ];
    assert_eq!(edit(&mut rig, json!({"sources": [{"name": "desk"}], "reactors": added}), NOW + 1).json("alarm"), false);
}

#[test]
fn version_5_gives_the_keys_of_a_sum_the_initial_that_version_4_left_out() {
    let credit = |initial| per("meter", json!({"name": "credit", "merge": "sum", "initial": initial}));
    let mut rig = meters_under(RuleSet::Four, &[credit(100)]);
    edit(rig.write("credit", 7, -30, None).wave(NOW), json!({"sources": [credit(500)]}), NOW + 1);
    assert_eq!(rig.json("credit"), json!({"7": 70}));
    assert_eq!(raised(rig).wave(NOW + 2).json("credit"), json!({"7": 470}));
}

#[test]
fn amounts_wait_for_their_first_price_after_they_have_expired() {
    for rule_set in [RuleSet::Four, RuleSet::Five] {
        let billing = [json!({"name": "price", "starts_empty": true}), each("bill", "bill", &["price", "used"])];
        let rig = meters_under(rule_set, &[billing, [groups("bill"), per("meter", daily("days", "bill"))]].concat());
        let mut rig = if rule_set == RuleSet::Four { raised(rig) } else { rig };
        rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW);
        rig.series("dial", 7, LATER - DAY, DAY, &[1140, 1145]).wave(LATER);
        rig.write("price", 0, 3, Some(LATER)).wave(LATER + 1);
        if rule_set == RuleSet::Four {
            assert!(rig.json("bill")["7"]["error"].is_string(), "version 4 kept no sum of the first day");
        } else {
            let shown = [rig.json("bill"), rig.json("groups"), days(&rig, "days", Some(7))];
            assert_eq!(shown, [json!({"7": 435}), json!({"1": 435}), json!([300, 120])]);
        }
    }
}

#[test]
fn groups_are_known_again_once_a_mapping_of_lost_amounts_is_corrected() {
    let mut rig = meters(&[groups("net"), per("group", daily("days", "groups"))]);
    edit(&mut rig, json!({"rewire": [{"name": "groups", "replace": {"net": "used"}}], "remove": ["net"]}), NOW + 1);
    let mut map = |hour, group| {
        let all = rig.write("group_of", 7, group, Some(THEN + hour * HOUR)).wave(NOW + 2).json("groups");
        ["1", "2", "3"].map(|group| all[group]["error"].is_string())
    };
    assert_eq!([map(1, 2), map(1, 3), map(5, 2)], [[true, true, false], [true, false, true], [true; 3]]);
    assert_eq!([map(1, 1), map(5, 1)], [[true, true, false], [false; 3]]);
    assert_eq!([&rig.json("groups")["1"], &days(&rig, "days", Some(1))[0]], [100, 100]);
}

#[test]
fn a_first_divisor_hides_no_amount_that_is_gone() {
    for at_ms in [Some(THEN), None] {
        let share = reactor("share", "linear", &["both"], json!({"weights": [1]}));
        let both = reactor("both", "total", &["a", "b"], Json::Null);
        let mut rig = KeyedRig::new(&[json!({"name": "a"}), json!({"name": "b"}), both, share]);
        rig.write("a", 0, 300, at_ms).write("b", 0, 20, Some(THEN)).wave(THEN + HOUR);
        if at_ms.is_some() {
            edit(&mut rig, json!({"rewire": [{"name": "both", "remove": ["a"]}], "remove": ["a"]}), NOW);
        }
        edit(&mut rig, json!({"retune": [{"name": "share", "params": {"divisor": 10}}]}), NOW + 1);
        assert!(days(&rig, "share", None)[0]["error"].is_string());
    }
}

#[test]
fn an_edit_keeps_the_former_prices_of_an_upgraded_bill() {
    let sources = [json!({"name": "meter"}), price(5), json!({"name": "flat", "initial": 7})];
    let signals = |price| [&sources[..], &[reactor("bill", "bill", &[price, "meter"], Json::Null)]].concat();
    let mut rig = Rig::of(crate::rig::graph(&Kinds::standard(), &signals("price")).unwrap().under(RuleSet::Three));
    rig.reading("price", 0, 10, Some(THEN)).wave(NOW).reading("meter", 0, 100, Some(THEN + HOUR)).wave(NOW + 1);
    crate::upgrades::raise_after_edits(rig.edit_to(&signals("flat")).wave(NOW + 2), Some(NOW + 2)).wave(NOW + 3);
    let raised = Graph::decode(&rig.engine.graph().encode(), &Kinds::standard()).unwrap().under(RuleSet::Five);
    rig.switch_to(raised.into()).edit_to(&[signals("flat"), vec![json!({"name": "other"})]].concat()).wave(NOW + 4);
    assert_eq!(rig.reading("price", 0, 30, Some(THEN)).wave(NOW + 5).get("bill"), 3000);
}

/// What a `window` of an added reactor, and a `fresh` of the source behind it, show of an event before the edit.
fn added_after_an_event(rule_set: RuleSet, seen: Json) -> [Json; 2] {
    let mut rig = meters_under(rule_set, &[per("meter", json!({"name": "desk", "merge": "sum"}))]);
    let (mut window, recent) = (reactor("window", "window", &["seen"], json!({"ms": HOUR})), json!({"ms": HOUR}));
    window["per"] = seen["per"].clone();
    let added = [seen, window, per("meter", reactor("fresh", "fresh", &["desk"], recent))];
    edit(rig.write("desk", 7, 5, None).wave(NOW), json!({"reactors": added}), NOW + 1);
    ["window", "fresh"].map(|name| rig.json(name))
}

#[test]
fn an_event_before_an_edit_is_fresh_to_added_reactors_and_no_update() {
    for kind in ["sum", "max"] {
        let shown = |rule_set| added_after_an_event(rule_set, each("seen", kind, &["desk"])).map(|it| it["7"].clone());
        assert_eq!([RuleSet::Four, RuleSet::Five].map(shown), [[5, 0], [0, 1]]);
    }
}

#[test]
fn the_first_value_of_an_added_sum_of_all_keys_is_no_update() {
    let [window, _] = added_after_an_event(RuleSet::NEWEST, reactor("seen", "group_sum", &["desk"], Json::Null));
    assert_eq!(window, 0);
}

#[test]
fn a_late_reading_passes_a_sum_that_has_become_a_division() {
    let mut rig = meters(&[groups("net")]);
    let half = per("meter", reactor("net", "linear", &["used"], json!({"weights": [1], "divisor": 2})));
    edit(&mut rig, json!({"reactors": [half]}), NOW + 1).write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 2);
    assert_eq!(rig.json("groups"), json!({"1": 140}));
}
