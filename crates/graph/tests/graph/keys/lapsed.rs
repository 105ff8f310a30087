//! What comes late for the time of a total whose past is gone is set aside.

use super::replaced::{
    DAY, HOUR, NOW, THEN, daily, days, each, edit, groups, invoice, meters_under, price, raised, raised_to, source,
};
use super::rig::{KeyedRig, graph, per};
use crate::rig::{Rig, reactor};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Graph, Kinds, Reactor, Result, RuleSet, SeriesQuery, SetAside, Updates, View, Wave};

#[derive(Default, Serialize, Deserialize)]
struct Drawn(i64);

impl Reactor for Drawn {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for amount in meters.changes().flat_map(|change| change.amounts()) {
            self.0 += if amount.is_taken_back { -amount.value } else { amount.value };
            wave.pass_on(amount);
        }
        Ok(self.0)
    }
}

/// Each with its key and its day.
fn listed(rig: &KeyedRig, name: &str) -> Json {
    let SetAside { readings, .. } = SetAside::merged(rig.whole.all_set_aside(rig.id(name)));
    readings.iter().map(|it| json!([it.key, (it.at_ms - THEN) / DAY, it.value.as_json()])).collect()
}

/// Cut apart again.
fn upgraded(rig: KeyedRig) -> KeyedRig {
    let mut rig = raised(rig);
    rig.restart_with(&rig.whole.graph().kinds().clone());
    rig.wave(NOW + 2);
    rig
}

fn own(space: Option<&str>, name: &str, kind: &str, input: &str) -> Json {
    let mut signal = each(name, kind, &[input]);
    signal["per"] = json!(space);
    signal
}

/// `net` has had 100 on the first day.
fn metered(rule_set: RuleSet, space: Option<&str>, kind: &str) -> KeyedRig {
    metered_with(rule_set, space, kind, &[])
}

fn metered_with(rule_set: RuleSet, space: Option<&str>, kind: &str, more: &[Json]) -> KeyedRig {
    let mut signals =
        [source("dial"), own(space, "used", "register", "dial"), own(space, "net", kind, "used"), daily("days", "net")];
    signals.iter_mut().for_each(|signal| signal["per"] = json!(space));
    let kinds = Kinds::standard().kind::<Drawn>("drawn").kind::<Drawn>("mended");
    let mut rig = KeyedRig::of(graph(&kinds, &[&signals, more].concat()).unwrap().under(rule_set));
    rig.series("dial", 7, THEN, DAY, &[1000, 1100]).wave(NOW);
    rig
}

#[test]
fn a_late_reading_for_a_total_that_cannot_be_succeeded_is_set_aside() {
    let cases = [
        (RuleSet::Five, "drawn", "mended"),
        (RuleSet::Five, "drawn", "total"),
        (RuleSet::Four, "drawn", "mended"),
        (RuleSet::Four, "sum", "linear"),
        (RuleSet::Four, "total", "sum"),
    ];
    for ((rule_set, old, new), space) in itertools::iproduct!(cases, [None, Some("meter")]) {
        let mut rig = metered(rule_set, space, old);
        edit(&mut rig, json!({"reactors": [own(space, "net", new, "used")]}), NOW + 1);
        let mut rig = upgraded(rig);
        // What is said again for another reader is no news.
        rig.edit(json!({"reactors": [own(space, "all", "total", "used")]}), Some(0), NOW + 3).unwrap().wave(NOW + 3);
        rig.write("dial", 7, 1140, Some(THEN + 2 * DAY)).series("dial", 7, NOW + 1, HOUR, &[1140, 1145]);
        edit(rig.wave(NOW + 2 * HOUR), json!({"remove": ["all"]}), NOW + 3 * HOUR);
        // The next reading's rise then begins before the replacement.
        assert_eq!(listed(&rig, "net"), json!([[7, 1, 40]]), "{old} {new} {space:?}");
        let refused = if rule_set == RuleSet::Four { json!([[7, 2, 1140]]) } else { json!([]) };
        assert_eq!(listed(&rig, "dial"), refused, "{old} {new} {space:?}");
        assert_eq!(rig.whole.set_aside_count(), 1 + u64::from(rule_set == RuleSet::Four));
    }
}

#[test]
fn no_total_of_a_users_kind_gives_way_to_one_that_would_not_hear_its_meters() {
    for space in [None, Some("meter")] {
        let mut rig = metered(RuleSet::Five, space, "drawn");
        let change =
            json!({"sources": [{"name": "smart", "per": space}], "reactors": [own(space, "net", "mended", "smart")]});
        let refusal = rig.edit(change, None, NOW + 1).err().unwrap().to_string();
        assert!(refusal.ends_with("under another name"), "{refusal}");
    }
}

#[test]
fn a_late_reading_is_not_lost_if_version_4_has_replaced_its_total_by_one_of_other_meters() {
    let kinds = [("total", "register"), ("total", "max"), ("sum", "register"), ("sum", "max")];
    for ((old, new), space) in itertools::iproduct!(kinds, [None, Some("meter")]) {
        let mut rig = metered(RuleSet::Four, space, old);
        let change =
            json!({"sources": [{"name": "smart", "per": space}], "reactors": [own(space, "net", new, "smart")]});
        let Ok(edited) = rig.edit(change, None, NOW + 1) else {
            assert_eq!((new, space), ("max", Some("meter")), "only a keyed `close` takes no level");
            continue;
        };
        edited.wave(NOW + 1);
        let mut rig = upgraded(rig);
        rig.write("dial", 7, 1140, Some(THEN + DAY)).series("dial", 7, THEN + 2 * DAY, HOUR, &[1150]).wave(NOW + 3);
        assert_eq!(listed(&rig, "dial"), json!([[7, 1, 1140], [7, 2, 1150]]), "{old} {new} {space:?}");
        rig.write("dial", 7, 1200, Some(NOW + 1)).write("smart", 7, 5, Some(NOW + 1)).wave(NOW + 4);
        assert_eq!(rig.whole.set_aside_count(), 2, "{old} {new} {space:?}");
    }
}

#[test]
fn a_graph_that_version_5_has_founded_has_no_untraced_time() {
    let signals = [
        json!({"name": "dial"}),
        json!({"name": "moved"}),
        own(None, "net", "drawn", "dial"),
        own(None, "other", "total", "moved"),
        daily("days", "net"),
    ];
    let kinds = Kinds::standard().kind::<Drawn>("drawn");
    let mut rig = Rig::of(crate::rig::graph(&kinds, &signals).unwrap().under(RuleSet::Five));
    rig.reading("dial", 0, 100, Some(THEN)).reading("moved", 0, 1, Some(THEN)).wave(NOW);
    let reactors = [own(None, "net", "total", "smart"), own(None, "other", "total", "smart")];
    let change = json!({"sources": [{"name": "smart"}], "reactors": reactors, "remove": ["dial"]});
    let (old, saved) = (rig.engine.graph().clone(), BTreeMap::from_iter(rig.engine.save()));
    let new = old.edited_as_packed(&old.pack_edit(&serde_json::from_value(change).unwrap())).unwrap().graph;
    new.settle_by(2, NOW + 1, &old, |was| saved.get(&was).cloned()).unwrap();
    let raised = Graph::decode(&new.encode(), &kinds).unwrap().under(RuleSet::NEWEST);
    rig.switch_to(new.into()).wave(NOW + 1).switch_to(raised.into()).wave(NOW + 2);
    assert_eq!(rig.reading("moved", 0, 2, Some(THEN + HOUR)).wave(NOW + 3).get("other"), 3);
    assert_eq!(rig.engine.set_aside_count(), 0);
}

/// So any mark on the damaged graph would also cost the sound one its values.
#[test]
fn version_5_stores_a_reader_of_a_division_alike_whichever_version_began_it() {
    let kinds = Kinds::standard();
    let third = reactor("third", "linear", &["used"], json!({"weights": [1], "divisor": 3}));
    let signals =
        [json!({"name": "dial"}), own(None, "used", "register", "dial"), third, own(None, "top", "peak", "third")];
    let founded = |rule_set| crate::rig::graph(&kinds, &signals).unwrap().under(rule_set).under(RuleSet::Five).encode();
    assert_eq!(founded(RuleSet::Four), founded(RuleSet::Five), "the `peak` may have had sums of quarter hours");
}

#[test]
fn a_source_refuses_what_cannot_reach_the_reader_of_a_total_that_version_4_has_replaced() {
    for by_version_5 in [false, true] {
        let mut rig = meters_under(RuleSet::Four, &[invoice("net")]);
        edit(&mut rig, json!({"reactors": [each("net", "linear", &["used"])]}), NOW + 1);
        let mut rig = upgraded(if by_version_5 { raised_to(rig, RuleSet::Five) } else { rig });
        rig.write("dial", 7, 1140, Some(THEN + DAY)).wave(NOW + 3);
        assert_eq!(listed(&rig, "dial"), json!([[7, 1, 1140]]));
        assert_eq!([&rig.json("used")["7"], &days(&rig, "invoice", Some(7))[0]], [&json!(100), &json!(50.0)]);
    }
}

/// Version 4 has taken a bill, and with it a sum, to floats.
fn come_to_floats() -> KeyedRig {
    let flat = reactor("flat", "tariff", &[], json!({"zone": "UTC", "price": 30}));
    let billing = [each("rate", "lookup", &["group_of", "price", "flat"]), each("bill", "bill", &["rate", "used"])];
    let more = [price(3), flat, each("owed", "sum", &["bill"]), invoice("owed")];
    let mut rig = meters_under(RuleSet::Four, &[&more[..], &billing].concat());
    edit(&mut rig, json!({"retune": [{"name": "flat", "params": {"price": 30.5}}]}), NOW + 1);
    upgraded(rig)
}

#[test]
fn so_is_a_late_price_or_plan_for_a_bill_that_version_4_has_replaced() {
    let mut rig = come_to_floats();
    rig.write("price", 0, 4, Some(THEN)).wave(NOW + 3).write("group_of", 7, 0, Some(THEN + DAY)).wave(NOW + 4);
    rig.write("price", 0, 5, Some(NOW + 1)).write("dial", 7, 1140, Some(THEN + 2 * DAY)).wave(NOW + 5);
    let refused = ["price", "group_of", "dial"].map(|source| listed(&rig, source));
    assert_eq!(refused, [json!([[0, 0, 4]]), json!([[7, 1, 0]]), json!([[7, 2, 1140]])]);
    assert_eq!(rig.whole.set_aside_count(), 3);
}

#[test]
fn a_sum_of_all_keys_sets_aside_too() {
    let mut rig =
        meters_under(RuleSet::Four, &[reactor("all", "pick", &["used"], json!({"key": 7})), daily("days", "all")]);
    edit(&mut rig, json!({"reactors": [reactor("all", "group_sum", &["used"], Json::Null)]}), NOW + 1);
    let mut rig = upgraded(rig);
    assert_eq!(listed(rig.write("dial", 7, 1140, Some(THEN + DAY)).wave(NOW + 3), "dial"), json!([[7, 1, 1140]]));
    assert_eq!(listed(rig.write("dial", 7, 1140, Some(NOW + 1)).wave(NOW + 4), "all"), json!([[7, 1, 40]]));
}

#[test]
fn no_edit_rests_on_the_time_before_version_4_replaced_a_total() {
    let is_refused = |rig: &mut KeyedRig, edit: Json| {
        rig.edit(edit, Some(THEN), NOW + 5).is_err_and(|it| it.to_string().contains("has none of the past"))
    };
    let (mut rig, again) = (come_to_floats(), json!([{"name": "bill", "add": ["used"]}]));
    assert!(is_refused(&mut rig, json!({"rewire": again})), "the invoice would count it twice");
    assert!(is_refused(&mut rig, json!({"retune": [{"name": "flat", "params": {"price": 29.5}}]})));

    let mut rig = meters_under(RuleSet::Four, &[invoice("net")]);
    edit(&mut rig, json!({"reactors": [each("net", "linear", &["used"])], "remove": ["invoice"]}), NOW + 1);
    let (mut rig, reader) = (upgraded(rig), json!({"reactors": [groups("net")]}));
    assert!(is_refused(&mut rig, reader.clone()));
    rig.edit(json!({"rewire": [{"name": "net", "add": ["used"]}]}), Some(THEN), NOW + 5).unwrap().wave(NOW + 5);
    assert_eq!(rig.edit(reader, Some(THEN), NOW + 6).unwrap().wave(NOW + 6).json("groups"), json!({"1": 100}));
}

#[test]
fn an_invoice_tells_which_of_its_totals_version_4_has_replaced() {
    let invoice = |totals: &[&str]| {
        let lines = Vec::from_iter(totals.iter().map(|it| json!({"name": it, "of": it, "price": 2, "plans": [1]})));
        let params = json!({"zone": "UTC", "period": "day", "plan": "group_of", "lines": lines});
        per("meter", reactor("invoice", "invoice", &[&["group_of"], totals].concat(), params))
    };
    let mut rig =
        meters_under(RuleSet::Four, &[source("dial2"), each("heat", "register", &["dial2"]), invoice(&["net"])]);
    edit(&mut rig, json!({"reactors": [each("net", "linear", &["used"])]}), NOW + 1);
    let mut rig = upgraded(rig);
    rig.edit(json!({"reactors": [invoice(&["net", "heat"])]}), Some(THEN + 3 * DAY), NOW + 3).unwrap().wave(NOW + 3);
    rig.series("dial2", 7, THEN + 3 * DAY, HOUR, &[0, 5]).wave(NOW + DAY);
    rig.edit(json!({"reactors": [invoice(&["net"])]}), Some(THEN + 4 * DAY), NOW + DAY).unwrap().wave(NOW + DAY);
    edit(&mut rig, json!({"remove": ["heat"]}), NOW + 2 * DAY);
    assert_eq!(days(&rig, "invoice", Some(7))[0], 200);
    let amount =
        days(rig.write("group_of", 7, 2, Some(THEN + 12 * HOUR)).wave(NOW + 3 * DAY), "invoice", Some(7))[0].take();
    assert!(amount["error"].is_string(), "{amount}");
}

/// The dial has reported up to the end of the first day, and `net` is replaced early on the third.
#[test]
fn an_invoice_is_not_complete_without_the_start_of_a_rise_that_is_set_aside() {
    let cases = [
        (RuleSet::Four, "sum", "linear"),
        (RuleSet::Five, "drawn", "mended"),
        (RuleSet::Six, "drawn", "total"),
        (RuleSet::NEWEST, "drawn", "total"),
    ];
    for ((rule_set, old, new), space) in itertools::iproduct!(cases, [None, Some("meter")]) {
        let mut invoice = own(space, "invoice", "invoice", "net");
        let lines = json!([{"name": "energy", "of": "net", "price": 1}]);
        invoice["inputs"] = json!(["net", "dial"]);
        invoice["params"] = json!({"zone": "UTC", "period": "day", "meter": "dial", "lines": lines});
        let mut rig = metered_with(rule_set, space, old, &[invoice]);
        edit(&mut rig, json!({"reactors": [own(space, "net", new, "used")]}), NOW + HOUR);
        let mut rig = raised(rig);
        rig.restart_with(&rig.whole.graph().kinds().clone());
        rig.wave(NOW + HOUR).series("dial", 7, THEN + 3 * DAY, DAY, &[1580, 1600]);
        (0..5).for_each(|nth| _ = rig.wave(THEN + 4 * DAY + nth));

        let query =
            SeriesQuery::new(rig.whole.graph(), rig.id("invoice"), space.map(|_| 7), THEN..THEN + 4 * DAY, None);
        let (page, _) = rig.whole.extract(&query.unwrap()).page(Default::default()).unwrap();
        let rows = page.keys[0].1.iter().map(|row| json!(row.as_json()));
        let stated = Json::from_iter(rows.map(|row| json!([row["amount"], row["complete"]])));
        assert_eq!(stated, json!([[100, true], [220, false], [20, true]]), "{old} {space:?}");
        assert_eq!(listed(&rig, "net"), json!([[7, 1, 260]]), "{old} {space:?}");
    }
}

#[test]
fn an_edit_by_version_5_does_not_hide_that_version_4_has_replaced_a_total() {
    for new in ["total", "max"] {
        let signals = [json!({"name": "dial"}), own(None, "net", "register", "dial"), daily("days", "net")];
        let kinds = Kinds::standard();
        let mut rig = Rig::of(crate::rig::graph(&kinds, &signals).unwrap().under(RuleSet::Four));
        rig.reading("dial", 0, 1000, Some(THEN)).reading("dial", 0, 1100, Some(THEN + DAY)).wave(NOW);
        let successor = own(None, "net", new, "smart");
        let changes =
            [json!({"sources": [{"name": "smart"}], "reactors": [successor]}), json!({"sources": [{"name": "more"}]})];
        for (change, (wave, next)) in changes.into_iter().zip([(2, RuleSet::Five), (4, RuleSet::NEWEST)]) {
            let (old, saved) = (rig.engine.graph().clone(), BTreeMap::from_iter(rig.engine.save()));
            let edited = old.edited_as_packed(&old.pack_edit(&serde_json::from_value(change).unwrap())).unwrap().graph;
            edited.settle_by(wave, NOW + wave, &old, |was| saved.get(&was).cloned()).unwrap();
            let raised = Graph::decode(&edited.encode(), &kinds).unwrap().under(next);
            rig.switch_to(edited.into()).wave(NOW + wave).switch_to(raised.into()).wave(NOW + wave + 1);
        }
        rig.reading("dial", 0, 1140, Some(THEN + DAY)).wave(NOW + 6);
        assert_eq!(rig.engine.set_aside_count(), 1, "{new}");
    }
}
