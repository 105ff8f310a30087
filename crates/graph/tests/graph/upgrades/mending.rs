//! Amounts that no kept fact accounts for outlast a mending edit, and no late price misses them silently.

use super::raise_after_edits;
use crate::keys::replaced::raised_to;
use crate::keys::rig::{KeyedRig, graph as keyed_graph, per};
use crate::meters::under;
use crate::rig::{Rig, reactor, source};
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Graph, Kinds, RuleSet};

const HOUR: u64 = 3_600_000;
/// A midnight in UTC.
const NOW: u64 = 1_799_193_600_000;

/// `today` follows the last of these kinds, each of which reads the one before.
fn chain(kinds: &[&str], meters: &[&str]) -> Vec<Json> {
    let mut signals = Vec::from_iter(meters.iter().map(|name| source(name, "last")));
    let mut inputs = meters.to_vec();
    for &kind in kinds {
        inputs.splice(..0, (kind == "bill").then_some("price"));
        signals.push(reactor(kind, kind, &std::mem::replace(&mut inputs, vec![kind]), json!({})));
    }
    let today = reactor("today", "so_far", &inputs, json!({"zone": "UTC", "period": "day"}));
    [signals, vec![json!({"name": "price", "initial": 1}), today]].concat()
}

fn edit(rig: &mut Rig, edit: Json, from_ms: u64) -> Json {
    let now_ms = rig.time_ms + 1;
    rig.try_edit(&serde_json::from_value(edit).unwrap(), Some(from_ms), now_ms).unwrap().wave(now_ms).get("today")
}

#[track_caller]
fn assert_refused(rig: &mut Rig, edit: Json, from_ms: u64) {
    let outcome = rig.try_edit(&serde_json::from_value(edit).unwrap(), Some(from_ms), rig.time_ms + 1);
    let refusal = outcome.err().expect("it is refused").to_string();
    assert!(refusal.contains("an earlier release kept no record of all amounts"), "{refusal}");
}

/// What a `so_far` shows that is added for all times.
fn anew(rig: &mut Rig, total: &str, period: &str) -> Json {
    edit(rig, json!({"reactors": [reactor("anew", "so_far", &[total], json!({"zone": "UTC", "period": period}))]}), 0);
    rig.get("anew")
}

fn without_b(rig: &mut Rig, kinds: &[&str]) {
    rig.edit_to(&chain(kinds, &["a"])).wave(NOW + 4 * HOUR);
    raise_after_edits(rig, Some(NOW + 4 * HOUR)).wave(NOW + 5 * HOUR);
}

#[test]
fn a_mending_edit_leaves_a_removed_meter_in_its_periods_and_its_bill() {
    for kind in ["total", "bill"] {
        let mut rig = under(RuleSet::Three, &chain(&[kind], &["a", "b"]));
        rig.reading("a", 0, 1, Some(NOW + HOUR)).reading("b", 0, 20, Some(NOW + HOUR)).wave(NOW + 3 * HOUR);
        without_b(&mut rig, &[kind]);
        assert_eq!(edit(&mut rig, json!({}), 0), 21, "{kind}");
        rig.reading("price", 0, 2, Some(NOW)).wave(NOW + 6 * HOUR);
        assert_eq!([rig.get(kind), rig.get("today")], [if kind == "bill" { 42 } else { 21 }; 2]);
    }
}

#[test]
fn a_mending_edit_spreads_the_rises_beside_those_of_a_removed_dial_once() {
    for kinds in [&["register"][..], &["register", "bill"]] {
        let mut rig = under(RuleSet::Three, &chain(kinds, &["a", "b"]));
        rig.reading("a", 0, 100, Some(NOW - HOUR)).reading("b", 0, 100, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
        rig.reading("a", 0, 108, Some(NOW + HOUR)).reading("b", 0, 120, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        without_b(&mut rig, kinds);
        assert_eq!(rig.get("today"), 28);
        assert_eq!([NOW, 0].map(|from_ms| edit(&mut rig, json!({}), from_ms)), [24; 2]);
    }
}

#[test]
fn a_mending_edit_keeps_the_undated_amounts_of_rule_set_two() {
    let mut rig = under(RuleSet::Two, &chain(&["total"], &["a"]));
    rig.write("a", 300).wave(NOW + HOUR).reading("a", 0, 1, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
    raise_after_edits(&mut rig, None).wave(NOW + 4 * HOUR);
    assert_eq!(edit(&mut rig, json!({}), 0), 301);
}

/// As 0.5.0 did it. The changelog advises to mend under that version what version 6 refuses.
fn raise_to_five(rig: &mut Rig, edited_ms: u64) -> &mut Rig {
    let saved = BTreeMap::from_iter(rig.engine.save());
    let edited = copy(rig).last_edited_by(Some(edited_ms)).recollecting_from(|id| saved.get(&id).cloned());
    rig.unsettled = Some((edited.raised_to(RuleSet::Five), Default::default()));
    rig
}

/// Rule set three has taken `other`, which had 20, out of the sum. It has had 300 since the upgrade.
fn rewired_without_a_record(upgrade: impl Fn(&mut Rig)) -> Rig {
    let signals = |inputs: &[&str]| {
        let mut signals = chain(&["total", "sum"], &["a"]);
        signals[2]["inputs"] = json!(inputs);
        [signals, vec![source("b", "last"), reactor("other", "total", &["b"], json!({}))]].concat()
    };
    let mut rig = under(RuleSet::Three, &signals(&["total", "other"]));
    rig.reading("a", 0, 1, Some(NOW + HOUR)).reading("b", 0, 20, Some(NOW + HOUR)).wave(NOW + 3 * HOUR);
    upgrade(rig.edit_to(&signals(&["total"])).wave(NOW + 4 * HOUR));
    rig.wave(NOW + 5 * HOUR).reading("b", 0, 300, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR);
    rig
}

#[test]
fn edits_that_describe_an_old_rewiring_under_version_5_count_nothing_twice() {
    let mut rig = rewired_without_a_record(|rig| _ = raise_to_five(rig, NOW + 4 * HOUR));
    let rewire = |how: &str| json!({"rewire": [{"name": "sum", how: ["other"]}]});
    let edits = [(json!({}), 0), (rewire("add"), NOW), (rewire("remove"), NOW + 4 * HOUR)];
    assert_eq!(edits.map(|(it, from_ms)| edit(&mut rig, it, from_ms)), [21, 321, 21]);
    assert_eq!(finish(&mut rig).wave(NOW + 7 * HOUR).get("today"), 21);
}

#[test]
fn no_edit_rewires_the_times_whose_inputs_were_not_recorded() {
    let mut rig = rewired_without_a_record(|rig| _ = raise_after_edits(rig, Some(NOW + 4 * HOUR)));
    let rewire = json!({"rewire": [{"name": "sum", "add": ["other"]}]});
    assert_eq!(edit(&mut rig, json!({}), 0), 21);
    assert_refused(&mut rig, rewire.clone(), NOW);
    assert_eq!(edit(&mut rig, rewire, NOW + 4 * HOUR), 321);
}

/// `invoice` follows the dials through these reactors, each of which reads the one before.
fn invoiced(way: &[&str], meters: &[&str]) -> Vec<Json> {
    let rates = json!([{"from": "22:00", "to": "06:00", "price": 4}]);
    let mut signals = vec![
        reactor("tariff", "tariff", &[], json!({"zone": "UTC", "price": 10, "rates": rates})),
        json!({"name": "spot", "initial": 3}),
        reactor("0", "register", meters, json!({})),
    ];
    for (nth, &step) in way.iter().enumerate() {
        let (name, input) = (&(nth + 1).to_string(), &*nth.to_string());
        signals.push(match step {
            "tariff" | "spot" => reactor(name, "bill", &[step, input], json!({})),
            "tax" => reactor(name, "linear", &[input], json!({"weights": [119], "divisor": 100})),
            "double" => reactor(name, "linear", &[input], json!({"weights": [2]})),
            kind => reactor(name, kind, &[input], json!({})),
        });
    }
    signals.push(reactor("invoice", "close", &[&way.len().to_string()], json!({"zone": "UTC", "period": "day"})));
    [signals, meters.iter().map(|name| source(name, "last")).collect()].concat()
}

/// Adds the statements of the next waves to those by day. They are those of `anew`, once there is one.
fn note_statements(rig: &mut Rig, by_day: &mut BTreeMap<u64, i64>) {
    for _ in 0..8 {
        let name = if rig.engine.graph().find("anew").is_some() { "anew" } else { "invoice" };
        let statement = rig.wave_without_failover(rig.time_ms).get(name);
        if let Some(day) = statement["start_ms"].as_u64().unwrap_or_else(|| panic!("{statement}")).checked_sub(NOW) {
            by_day.insert(day / (24 * HOUR), statement["amount"].as_i64().unwrap());
        }
    }
}

/// The twin has always had the present rules, and keeps the dial `b`. That one rises only where all rules agree.
/// An invoice that `is_untraced` must be left alone, and one that is added anew takes its place.
fn mends_as_without_an_upgrade(way: &[&str], removes_b: bool, is_untraced: bool) -> bool {
    mends_after(|rig, now_ms| _ = raise_after_edits(rig, Some(now_ms)), way, removes_b, is_untraced)
}

fn mends_after(upgrade: impl Fn(&mut Rig, u64), way: &[&str], removes_b: bool, is_untraced: bool) -> bool {
    [1, 3, 5].into_iter().all(|step| {
        let (random, mut dial) = (&mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(step as u64), 5000);
        let mut rigs = [RuleSet::Three, RuleSet::NEWEST].map(|it| under(it, &invoiced(way, &["a", "b"])));
        let (mut statements, now_ms) = ([BTreeMap::new(), BTreeMap::new()], NOW + 120 * HOUR);
        for hour in (0..96).step_by(step) {
            dial += random.random_range(1..900);
            for (rig, by_day) in rigs.iter_mut().zip(&mut statements) {
                rig.time_ms = NOW + hour * HOUR + 9;
                note_statements(rig.reading("a", 0, dial, Some(NOW + hour * HOUR + 7)), by_day);
            }
        }
        for (rig, by_day) in rigs.iter_mut().zip(&mut statements) {
            rig.time_ms = now_ms;
            for (hour, shown) in [(31, 0), (32, 700), (33, 1500)] {
                note_statements(rig.reading("b", 0, shown, Some(NOW + hour * HOUR)), by_day);
            }
        }
        let mut edited = invoiced(way, if removes_b { &["a"] } else { &["a", "b"] });
        edited.push(source("unrelated", "last"));
        upgrade(rigs[0].edit_to(&edited).wave(now_ms), now_ms);
        rigs[0].wave(now_ms + 1);
        for (nth, (rig, by_day)) in rigs.iter_mut().zip(&mut statements).enumerate() {
            rig.reading("a", 0, 4900, Some(NOW - 2 * HOUR)).reading("spot", 0, 5, Some(NOW + 30 * HOUR));
            note_statements(rig, by_day);
            if nth == 0 && is_untraced {
                assert_refused(rig, json!({}), NOW + 48 * HOUR);
                let (stated, mut anew) = (rig.get("invoice"), edited[way.len() + 3].clone());
                anew["name"] = "anew".into();
                let edit = serde_json::from_value(json!({"reactors": [anew]})).unwrap();
                by_day.clear();
                note_statements(rig.try_edit(&edit, Some(0), rig.time_ms).unwrap(), by_day);
                assert_eq!(rig.get("invoice"), stated);
                continue;
            }
            for from_ms in [NOW + 48 * HOUR, NOW - 48 * HOUR] {
                note_statements(rig.try_edit(&Default::default(), Some(from_ms), rig.time_ms).unwrap(), by_day);
            }
        }
        let is_whole = statements[1].len() == 5;
        if is_untraced {
            // The new invoice states no empty day, and nothing tells it of a dial that was removed after the second.
            statements[0].entry(4).or_default();
            statements.iter_mut().for_each(|by_day| by_day.retain(|&day, _| day != 1 || !removes_b));
        }
        is_whole && statements[0] == statements[1]
    })
}

#[test]
fn mended_invoices_keep_a_removed_dial_and_spread_the_rises_of_the_others() {
    let ways: [&[&str]; _] = [&[], &["sum"], &["total"], &["tariff"], &["spot"], &["total", "sum"], &["tariff", "sum"]];
    for (way, removes_b) in itertools::iproduct!(ways, [false, true]) {
        assert!(mends_as_without_an_upgrade(way, removes_b, false), "{way:?}, {removes_b}");
    }
}

#[test]
fn invoices_that_went_by_the_values_of_a_sum_are_added_anew_after_an_old_edit() {
    for way in [&["tax"][..], &["spot", "double", "sum"], &["sum", "tariff"], &["sum", "spot"], &["double", "total"]] {
        assert!(mends_as_without_an_upgrade(way, false, true), "{way:?}");
        assert!(
            mends_after(|rig, now_ms| _ = raise_to_five(rig, now_ms), way, false, false),
            "version 5 mends {way:?}"
        );
    }
}

#[test]
fn a_mending_edit_leaves_a_removed_meter_in_the_periods_of_a_linear() {
    assert!(mends_as_without_an_upgrade(&["tariff", "double"], true, true));
}

#[test]
fn a_mending_edit_fills_a_period_that_began_before_its_reactor() {
    let signals = chain(&["register"], &["a"]);
    let mut rig = under(RuleSet::Three, &signals[..signals.len() - 1]);
    rig.reading("a", 0, 100, Some(NOW - HOUR)).reading("a", 0, 108, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
    rig.edit_to(&signals).wave(NOW + 3 * HOUR).reading("a", 0, 109, Some(NOW + 4 * HOUR)).wave(NOW + 4 * HOUR);
    raise_after_edits(&mut rig, Some(NOW + 3 * HOUR)).wave(NOW + 5 * HOUR);
    assert_eq!([rig.get("today"), edit(&mut rig, json!({}), 0)], [1, 5]);
}

#[test]
#[should_panic = "an open bug"]
fn a_mending_edit_leaves_a_removed_meter_in_a_period_that_began_before_its_reactor() {
    let signals = chain(&["register"], &["a", "b"]);
    let mut rig = under(RuleSet::Three, &signals[..signals.len() - 1]);
    rig.reading("a", 0, 100, Some(NOW + 1)).reading("a", 0, 108, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
    rig.edit_to(&signals).wave(NOW + 3 * HOUR);
    rig.reading("b", 0, 0, Some(NOW + 3 * HOUR)).reading("b", 0, 2, Some(NOW + 4 * HOUR)).wave(NOW + 4 * HOUR);
    rig.edit_to(&chain(&["register"], &["a"])).wave(NOW + 5 * HOUR);
    assert_eq!(raise_after_edits(&mut rig, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR).get("today"), 2);
    assert_eq!(edit(&mut rig, json!({}), 0), 10, "an open bug");
}

#[test]
fn a_mending_edit_that_gives_other_periods_under_version_5_spreads_each_rise_once() {
    let mut rig = under(RuleSet::Three, &chain(&["register"], &["a", "b"]));
    rig.reading("a", 0, 100, Some(NOW - HOUR)).reading("a", 0, 108, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
    raise_to_five(rig.edit_to(&chain(&["register"], &["a"])).wave(NOW + 4 * HOUR), NOW + 4 * HOUR).wave(NOW + 5 * HOUR);
    assert_eq!(edit(&mut rig, json!({"retune": [{"name": "today", "params": {"period": "month"}}]}), 0), 8);
    assert_eq!(finish(&mut rig).wave(NOW + 7 * HOUR).get("today"), 8);
}

#[test]
fn other_periods_for_an_untraced_time_take_another_reactor() {
    let mut rig = under(RuleSet::Three, &chain(&["register"], &["a", "b"]));
    rig.reading("a", 0, 100, Some(NOW - HOUR)).reading("a", 0, 108, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
    without_b(&mut rig, &["register"]);
    assert_refused(&mut rig, json!({"retune": [{"name": "today", "params": {"period": "month"}}]}), 0);
    assert_eq!(anew(&mut rig, "register", "month"), 8);
}

fn copy(rig: &Rig) -> Graph {
    Graph::decode(&rig.engine.graph().encode(), rig.engine.graph().kinds()).unwrap()
}

fn finish(rig: &mut Rig) -> &mut Rig {
    raise_to(rig, RuleSet::NEWEST)
}

fn raise_to(rig: &mut Rig, rule_set: RuleSet) -> &mut Rig {
    let (graph, saved) = (copy(rig), BTreeMap::from_iter(rig.engine.save()));
    let recollections =
        graph.to_relink().into_iter().map(|id| (id, graph.former_stays(id, &saved[&id]).into())).collect();
    rig.switch_to(graph.under(rule_set).relinked(&recollections).into())
}

/// As 0.4.0 did it.
fn raise_to_four(rig: &mut Rig) -> &mut Rig {
    let edited_ms = Some(rig.time_ms);
    let real = raise_after_edits(rig, edited_ms).unsettled.take().unwrap().0.under(RuleSet::Four);
    let saved = BTreeMap::from_iter(rig.engine.save());
    let new = copy(rig).continuing(rig.engine.graph(), &real, |id| saved.get(&id).cloned());
    rig.unsettled = Some((new, Default::default()));
    rig
}

#[test]
fn a_mending_edit_leaves_a_removed_meter_in_periods_that_version_4_has_upgraded() {
    let mut rig = under(RuleSet::Three, &chain(&["total"], &["a", "b"]));
    rig.reading("a", 0, 1, Some(NOW + HOUR)).reading("b", 0, 20, Some(NOW + HOUR)).wave(NOW + 3 * HOUR);
    raise_to_four(rig.edit_to(&chain(&["total"], &["a"])).wave(NOW + 4 * HOUR));
    assert_eq!(finish(rig.wave(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR).get("today"), 21);
    assert_refused(&mut rig, json!({}), 0);
    assert_eq!([anew(&mut rig, "total", "day"), rig.get("today")], [1, 21]);
    assert_eq!(rig.reading("a", 0, 5, Some(NOW + 2 * HOUR)).wave(NOW + 7 * HOUR).get("today"), 26);
}

#[test]
#[should_panic = "an open bug"]
fn a_late_price_reaches_the_rises_beside_an_undated_update_after_version_4() {
    let mut rig = under(RuleSet::Three, &chain(&["register", "bill"], &["a"]));
    rig.reading("a", 0, 1, Some(NOW + HOUR)).wave(NOW + HOUR).write("a", 20).wave(NOW + 2 * HOUR);
    rig.reading("a", 0, 22, Some(NOW + 3 * HOUR - 1)).wave(NOW + 3 * HOUR - 1);
    finish(raise_to_four(&mut rig).wave(NOW + 3 * HOUR)).wave(NOW + 4 * HOUR);
    assert_eq!(rig.reading("price", 0, 2, Some(NOW)).wave(NOW + 5 * HOUR).get("bill"), 42, "an open bug");
}

/// Its bill is 21. Rule set three's last edit, if any, has left it these meters. It comes to version 6 by that `way`.
fn billed_after_version_4(kinds: &[&str], meters: Option<&[&str]>, way: &[RuleSet]) -> Rig {
    let mut rig = under(RuleSet::Three, &chain(kinds, &["a", "b"]));
    rig.reading("a", 0, 0, Some(NOW + HOUR)).reading("b", 0, 0, Some(NOW + HOUR)).wave(NOW + HOUR);
    rig.reading("a", 0, 1, Some(NOW + 2 * HOUR)).reading("b", 0, 20, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
    meters.into_iter().for_each(|meters| _ = rig.edit_to(&chain(kinds, meters)));
    raise_to_four(rig.wave(NOW + 4 * HOUR)).wave(NOW + 5 * HOUR);
    way.iter().for_each(|&rule_set| _ = raise_to(&mut rig, rule_set).wave(NOW + 5 * HOUR));
    assert_eq!(rig.reading("price", 0, 9, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR).get("bill"), 21);
    rig
}

const WAYS: [&[RuleSet]; 2] = [&[RuleSet::Six], &[RuleSet::Five, RuleSet::Six]];
const BILLS: [&[&str]; 2] = [&["bill"], &["register", "bill"]];

#[test]
fn late_prices_reach_all_meters_after_version_4_if_none_can_have_been_removed() {
    for (kinds, way) in itertools::iproduct!(BILLS, WAYS) {
        let mut rig = billed_after_version_4(kinds, None, way);
        let bills = [2, 3].map(|price| rig.reading("price", 0, price, Some(NOW)).wave(NOW + 7 * HOUR).get("bill"));
        assert_eq!(bills, [42, 63]);
    }
}

#[test]
fn late_prices_reach_all_kept_meters_after_version_4_until_the_upgrade_is_finished() {
    for kinds in BILLS {
        let mut rig = billed_after_version_4(kinds, Some(&["a", "b", "c"]), &[RuleSet::Five]);
        let bills = [2, 3].map(|price| rig.reading("price", 0, price, Some(NOW)).wave(NOW + 7 * HOUR).get("bill"));
        assert_eq!(bills, [42, 63]);
        assert_eq!(finish(&mut rig).wave(NOW + 8 * HOUR).get("bill"), 63);
    }
}

#[test]
fn a_late_price_does_not_silently_miss_a_meter_whose_amounts_version_4_has_dropped() {
    for (kinds, way) in itertools::iproduct!(BILLS, WAYS) {
        let mut rig = billed_after_version_4(kinds, Some(&["a"]), way);
        edit(&mut rig, json!({"sources": [source("unrelated", "last")]}), 0);
        assert_eq!(rig.reading("price", 0, 2, Some(NOW)).wave(NOW + 7 * HOUR).get("bill"), 21);
        assert_eq!(rig.engine.set_aside_count(), 1);
        assert_refused(&mut rig, json!({"sources": [{"name": "price", "initial": 2}]}), NOW);

        // The times since count as ever.
        rig.reading("a", 0, 1, Some(NOW + 4 * HOUR)).reading("a", 0, 3, Some(NOW + 4 * HOUR + 9)).wave(NOW + 8 * HOUR);
        let before = rig.get("bill").as_i64().unwrap();
        rig.reading("price", 0, 2, Some(NOW + 4 * HOUR)).wave(NOW + 9 * HOUR);
        assert_eq!(rig.get("bill"), 21 + 2 * (before - 21));
        assert_eq!(rig.engine.set_aside_count(), 1);
    }
}

#[test]
fn a_bill_follows_a_former_price_that_an_edit_of_version_4_has_cut_off() {
    for (rule_set, bill, set_aside) in [(RuleSet::Five, 30, 0), (RuleSet::Six, 20, 1)] {
        let mut signals = [chain(&["bill"], &["a"]), vec![json!({"name": "other", "initial": 7})]].concat();
        let mut rig = under(RuleSet::Three, &signals);
        rig.reading("a", 0, 10, Some(NOW + HOUR)).wave(NOW + HOUR);
        signals[1]["inputs"][0] = "other".into();
        raise_to_four(rig.edit_to(&signals).wave(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        assert_eq!(rig.reading("price", 0, 2, Some(NOW)).wave(NOW + 3 * HOUR).get("bill"), 20);
        signals.push(source("unrelated", "last"));
        raise_to(rig.edit_to(&signals).wave(NOW + 4 * HOUR), rule_set);
        assert_eq!(rig.reading("price", 0, 3, Some(NOW)).wave(NOW + 5 * HOUR).get("bill"), bill);
        assert_eq!(rig.engine.set_aside_count(), set_aside);
    }
}

/// A key's reading of version 4 is corrected after a new `step_ms`. Gives the window when only its old step is left.
fn corrected_window(way: &[RuleSet]) -> Json {
    let window = per("meter", reactor("window", "window", &["m"], json!({"ms": 2 * HOUR, "step_ms": HOUR})));
    let graph = keyed_graph(&Kinds::standard(), &[per("meter", source("m", "last")), window]).unwrap();
    let mut rig = KeyedRig::of(graph.under(RuleSet::Four));
    rig.write("m", 7, 100, Some(NOW + 10)).wave(NOW + 20);
    for &rule_set in way {
        rig = raised_to(rig, rule_set);
        rig.wave(NOW + 30);
    }
    let retune = json!({"retune": [{"name": "window", "params": {"step_ms": 1}}]});
    rig.edit(retune, None, NOW + 40).unwrap().wave(NOW + 40).write("m", 7, 1, Some(NOW + 10)).wave(NOW + 50);
    rig.wave(NOW + 2 * HOUR + 20).json("window")["7"].take()
}

#[test]
fn each_key_of_a_window_keeps_the_step_that_it_had_under_version_4() {
    assert_eq!(WAYS.map(corrected_window), [1; 2]);
    assert_eq!(corrected_window(&[RuleSet::Five]), 100, "version 5 keeps its result");
}

/// So many of a dial's four readings have come under version 4.
fn readers_of_a_division(readings_under_four: usize) -> Rig {
    let mut signals = chain(&["register"], &["a"]);
    signals.push(reactor("half", "linear", &["register"], json!({"weights": [1], "divisor": 2})));
    signals.extend(["peak", "count"].map(|kind| reactor(kind, kind, &["half"], json!({}))));
    signals.push(reactor("window", "window", &["half"], json!({"ms": 3 * HOUR})));
    signals.push(reactor("undivided", "peak", &["register"], json!({})));
    let mut rig = under(RuleSet::Four, &signals);
    for (nth, (hours, dial)) in [(0, 100), (1, 102), (6, 174), (7, 176)].into_iter().enumerate() {
        (nth == readings_under_four).then(|| raise_to(&mut rig, if nth < 3 { RuleSet::Five } else { RuleSet::Six }));
        rig.reading("a", 0, dial, Some(NOW + hours * HOUR + 5)).wave(NOW + 8 * HOUR);
    }
    rig
}

#[test]
fn a_peak_of_a_division_sees_whole_rises_once_the_upgrade_is_finished() {
    assert_eq!([0, 2].map(|readings| readers_of_a_division(readings).get("peak")), [36; 2]);
}

#[test]
fn a_peak_of_a_division_shows_no_part_of_a_rise_of_version_4() {
    let mut rig = readers_of_a_division(3);
    let is_unknown = |rig: &Rig, name| rig.error(name).contains("0.4.0 gave it by quarter hour");
    assert!(["peak", "count", "window"].iter().all(|name| is_unknown(&rig, name)));
    rig.reading("a", 0, 186, Some(NOW + 11 * HOUR)).wave(NOW + 11 * HOUR);
    assert!(["peak", "count"].iter().all(|name| is_unknown(&rig, name)));
    assert_eq!([rig.get("window"), rig.get("undivided")], [5, 72]);
}
