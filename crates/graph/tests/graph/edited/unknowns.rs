//! A result is an error only where it needs what is gone, and never a number that lacks it.

use crate::keys::replaced::{
    DAY, HOUR, LATER, NOW, THEN, daily, days, each, edit, groups, invoice, meters, meters_under, raised, source,
};
use crate::keys::rig::{KeyedRig, per};
use crate::rig::{Rig, graph, reactor};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, Kinds, RuleSet};

/// The 100 of the first day wait for a price.
fn waiting(more: &[Json]) -> KeyedRig {
    let price = json!({"name": "price", "starts_empty": true});
    meters(&[&[price, each("bill", "bill", &["price", "used"]), per("meter", daily("days", "bill"))], more].concat())
}

fn priced_after_expiry(rig: &mut KeyedRig, price: impl Into<Json>) -> Json {
    rig.write("dial", 7, 1100, Some(LATER - DAY)).wave(LATER - DAY).write("dial", 7, 1105, Some(LATER)).wave(LATER);
    rig.write("price", 0, price, Some(LATER)).wave(LATER + 1).json("bill")["7"].take()
}

#[test]
fn an_unrelated_edit_cuts_no_sum_that_waits_for_a_price() {
    let tariff = reactor("tariff", "tariff", &[], json!({"zone": "UTC", "price": 5}));
    let other = [json!({"name": "meter"}), tariff, reactor("other", "bill", &["tariff", "meter"], Json::Null)];
    for now_ms in [NOW + 1, LATER - 3 * DAY] {
        let mut rig = waiting(&other);
        rig.write("dial", 7, 1100, Some(now_ms));
        let retune = json!({"retune": [{"name": "tariff", "params": {"price": 6}}]});
        rig.wave(now_ms).edit(retune, Some(THEN + 6 * HOUR), now_ms).unwrap().wave(now_ms);
        assert_eq!(priced_after_expiry(&mut rig, 3), 315);
        assert_eq!(days(&rig, "days", Some(7))[0], 300);
    }
}

#[test]
fn a_sum_that_waits_for_a_price_is_parted_for_an_added_reader() {
    let mut rig = waiting(&[]);
    let added = json!({"reactors": [per("meter", daily("since", "bill"))]});
    rig.edit(added, Some(THEN + 6 * HOUR), NOW + 1).unwrap().wave(NOW + 1);
    assert_eq!(priced_after_expiry(&mut rig, 3), 315);
    assert_eq!(["days", "since"].map(|name| days(&rig, name, Some(7))[0].take()), [300, 225]);
}

#[test]
fn a_calendar_cuts_no_sum_from_before_its_reader_was_wired() {
    let hours = |input| per("meter", reactor("hours", "close", &[input], json!({"zone": "UTC", "period": "hour"})));
    let cases = [
        (vec![], vec![hours("bill")]),
        (vec![hours("used")], vec![hours("bill")]),
        (vec![], vec![each("due", "sum", &["bill"]), hours("due")]),
    ];
    for (had, added) in cases {
        let mut rig = waiting(&had);
        rig.write("dial", 7, 1100, Some(LATER - 3 * DAY)).wave(LATER - 3 * DAY);
        edit(&mut rig, json!({"reactors": added}), LATER - 2 * DAY);
        assert_eq!(priced_after_expiry(&mut rig, 3), 315, "{added:?}");
        assert_eq!(days(&rig, "days", Some(7))[0], 300);
    }
}

#[test]
fn a_sum_that_waits_for_a_price_is_parted_by_a_late_mapping() {
    let mut rig = waiting(&[groups("bill")]);
    rig.write("group_of", 7, 2, Some(THEN + 6 * HOUR)).wave(NOW + 1);
    assert_eq!(priced_after_expiry(&mut rig, 3), 315);
    assert_eq!(rig.json("groups"), json!({"1": 75, "2": 240}));
}

#[test]
fn a_first_price_is_corrected_after_its_amounts_have_expired() {
    let mut rig = waiting(&[]);
    assert_eq!(priced_after_expiry(&mut rig, 3), 315);
    assert_eq!(rig.write("price", 0, 4, Some(LATER)).wave(LATER + 2).json("bill")["7"], 420, "it is unknown");
}

fn net_as_linear() -> Json {
    json!({"reactors": [each("net", "linear", &["used"])]})
}

#[test]
fn no_edit_rests_on_the_past_of_a_total_that_version_4_has_replaced() {
    let anew = |total| per("group", reactor("anew", "group_sum", &["group_of", total], Json::Null));
    let edits = [
        json!({"reactors": [anew("net")]}),
        json!({"reactors": [anew("net")], "remove": ["groups"]}),
        // The old groups would count the first day twice.
        json!({"rewire": [{"name": "net", "add": ["used"]}]}),
    ];
    for rule_set in [RuleSet::Four, RuleSet::Five] {
        for dated in edits.clone() {
            let mut rig = meters_under(rule_set, &[groups("net")]);
            edit(&mut rig, net_as_linear(), NOW + 1);
            let mut rig = raised(rig);
            let refusal = rig.wave(NOW + 2).edit(dated, Some(THEN), NOW + 3).err().map(|it| it.to_string());
            assert_eq!(refusal.map(|it| it.contains("another name")), (rule_set == RuleSet::Four).then_some(true));
            let advised = json!({"reactors": [each("whole", "linear", &["used"]), anew("whole")]});
            rig.wave(NOW + 3).edit(advised, Some(THEN), NOW + 4).unwrap();
            assert_eq!(rig.wave(NOW + 4).json("anew"), json!({"1": 100}));
        }
    }
}

/// Its groups have had their amounts from a signal that is gone.
fn without_net(rule_set: RuleSet, more: &[Json]) -> KeyedRig {
    let mut rig = meters_under(rule_set, &[&[groups("net")], more].concat()).uncut();
    edit(&mut rig, json!({"rewire": [{"name": "groups", "replace": {"net": "used"}}], "remove": ["net"]}), NOW + 1);
    rig
}

/// It closes a period in each wave, and has 60 days of them.
fn comes_to_rest(rig: &mut KeyedRig) -> bool {
    (0..70).for_each(|_| _ = rig.wave(NOW + 2));
    rig.changes.is_empty()
}

#[test]
fn a_doubt_that_has_no_beginning_issues_no_statement_for_each_period_since_1970() {
    let monthly = |mut reactor: Json| {
        reactor["params"]["period"] = "month".into();
        per("group", reactor)
    };
    for reader in [daily("invoice", "groups"), invoice("groups")].map(monthly) {
        let mut rig = meters_under(RuleSet::Four, &[groups("net"), reader.clone()]);
        edit(&mut rig, net_as_linear(), NOW + 1);
        assert!(comes_to_rest(&mut raised(rig)));

        let mut rig = without_net(RuleSet::Five, &[reader]);
        assert!(comes_to_rest(rig.write("group_of", 7, 2, Some(0))));
        assert!(rig.json("invoice")["2"]["error"].is_string(), "a recent period is still issued as an error");
        assert!(comes_to_rest(rig.write("group_of", 7, Json::Null, Some(0))));
        assert_eq!(rig.json("invoice")["2"]["amount"].as_f64(), Some(0.0));
    }
}

#[test]
#[should_panic = "it is unknown"]
fn a_new_meter_is_mapped_from_a_time_of_a_removed_signal() {
    let mut rig = without_net(RuleSet::NEWEST, &[]);
    assert_eq!(rig.write("group_of", 8, 1, Some(THEN)).wave(NOW + 2).json("groups")["1"], 100, "it is unknown");
}

#[test]
#[should_panic = "it is set aside"]
fn a_group_gets_an_old_plan_for_a_time_without_amounts() {
    let prices = [3, 5].map(|price| json!({"name": format!("p{price}"), "initial": price}));
    let billing = [
        json!({"name": "plan_of"}),
        reactor("rate", "lookup", &["plan_of", "p3", "p5"], Json::Null),
        reactor("bill", "bill", &["rate", "groups"], Json::Null),
        groups("net"),
    ];
    let mut rig = meters(&[&prices[..], &billing.map(|it| per("group", it))].concat());
    rig.write("plan_of", 2, 0, Some(THEN)).write("group_of", 8, 2, Some(THEN)).wave(NOW);
    assert_eq!(rig.series("dial", 8, LATER - DAY, DAY, &[0, 10]).wave(LATER).json("bill")["2"], 30);
    assert_eq!(rig.write("plan_of", 2, 1, Some(NOW)).wave(LATER + 1).json("bill")["2"], 50, "it is set aside");
}

#[test]
fn a_demand_that_version_4_has_ranked_is_corrected_after_its_start_has_expired() {
    let lines = json!([{"name": "demand", "of": "all", "highest": 1, "interval": "day", "price": 1}]);
    let invoice =
        reactor("invoice", "invoice", &["all"], json!({"zone": "Asia/Tokyo", "period": "day", "lines": lines}));
    let signals = [source("volume"), each("all", "total", &["volume"]), per("meter", invoice)];
    for rule_set in [RuleSet::Five, RuleSet::Four] {
        let mut rig = meters_under(rule_set, &signals);
        rig.series("volume", 7, THEN + DAY - HOUR, 2 * HOUR, &[10, 20]).wave(NOW);
        let (mut rig, later_ms) = (raised(rig), THEN + 61 * DAY);
        rig.wave(NOW + 1).write("volume", 7, 1, Some(later_ms)).wave(later_ms);
        rig.write("volume", 7, 25, Some(THEN + DAY + HOUR)).wave(later_ms + 1);
        assert_eq!(days(&rig, "invoice", Some(7))[0], 35, "{rule_set:?}");
    }
}

#[test]
#[should_panic = "it is unknown"]
fn a_bill_of_readings_and_events_takes_a_late_price_for_a_time_of_version_3() {
    let sources = [json!({"name": "meter"}), json!({"name": "events", "merge": "sum"}), json!({"name": "price"})];
    let signals = [&sources[..], &[reactor("bill", "bill", &["price", "meter", "events"], Json::Null)]].concat();
    let mut rig = Rig::of(graph(&Kinds::standard(), &signals).unwrap().under(RuleSet::Three));
    rig.reading("price", 0, 10, Some(THEN)).wave(NOW);
    rig.reading("meter", 0, 100, Some(THEN + HOUR)).reading("events", 0, 5, Some(THEN + HOUR)).wave(NOW + 1);
    assert_eq!(crate::upgrades::raise(&mut rig).wave(NOW + 2).get("bill"), 1050);
    let raised = Graph::decode(&rig.engine.graph().encode(), &Kinds::standard()).unwrap().under(RuleSet::NEWEST);
    rig.switch_to(raised.into()).wave(NOW + 3);
    assert_eq!(rig.reading("price", 0, 30, Some(THEN)).wave(NOW + 4).get("bill"), 3150, "it is unknown");
}
