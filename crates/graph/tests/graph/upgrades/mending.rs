//! Amounts that no kept fact accounts for outlast a mending edit, and no late price misses them silently.

use super::raise_after_edits;
use crate::meters::under;
use crate::rig::{Rig, reactor, source};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{Graph, RuleSet};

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
    for (kinds, mended) in [(&["register"][..], 24), (&["register", "bill"], 28)] {
        let mut rig = under(RuleSet::Three, &chain(kinds, &["a", "b"]));
        rig.reading("a", 0, 100, Some(NOW - HOUR)).reading("b", 0, 100, Some(NOW + HOUR)).wave(NOW + 2 * HOUR);
        rig.reading("a", 0, 108, Some(NOW + HOUR)).reading("b", 0, 120, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        without_b(&mut rig, kinds);
        assert_eq!(rig.get("today"), 28);
        assert_eq!([NOW, 0].map(|from_ms| edit(&mut rig, json!({}), from_ms)), [mended; 2]);
    }
}

#[test]
fn a_mending_edit_keeps_the_undated_amounts_of_rule_set_two() {
    let mut rig = under(RuleSet::Two, &chain(&["total"], &["a"]));
    rig.write("a", 300).wave(NOW + HOUR).reading("a", 0, 1, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
    raise_after_edits(&mut rig, None).wave(NOW + 4 * HOUR);
    assert_eq!(edit(&mut rig, json!({}), 0), 301);
}

#[test]
fn edits_that_describe_an_old_rewiring_count_nothing_twice() {
    let signals = |inputs: &[&str]| {
        let mut signals = chain(&["total", "sum"], &["a"]);
        signals[2]["inputs"] = json!(inputs);
        [signals, vec![source("b", "last"), reactor("other", "total", &["b"], json!({}))]].concat()
    };
    let mut rig = under(RuleSet::Three, &signals(&["total", "other"]));
    rig.reading("a", 0, 1, Some(NOW + HOUR)).reading("b", 0, 20, Some(NOW + HOUR)).wave(NOW + 3 * HOUR);
    raise_after_edits(rig.edit_to(&signals(&["total"])).wave(NOW + 4 * HOUR), Some(NOW + 4 * HOUR));
    rig.wave(NOW + 5 * HOUR).reading("b", 0, 300, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR);
    let rewire = |how: &str| json!({"rewire": [{"name": "sum", how: ["other"]}]});
    let edits = [(json!({}), 0), (rewire("add"), NOW), (rewire("remove"), NOW + 4 * HOUR)];
    assert_eq!(edits.map(|(it, from_ms)| edit(&mut rig, it, from_ms)), [21, 321, 21]);
}

fn copy(rig: &Rig) -> Graph {
    Graph::decode(&rig.engine.graph().encode(), rig.engine.graph().kinds()).unwrap()
}

fn finish(rig: &mut Rig) -> &mut Rig {
    rig.switch_to(copy(rig).under(RuleSet::Five).into())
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
fn a_late_price_does_not_silently_miss_a_meter_whose_amounts_version_4_has_dropped() {
    for (kinds, meters) in itertools::iproduct!([&["bill"][..], &["register", "bill"]], [&["a", "b", "c"][..], &["a"]])
    {
        let mut rig = under(RuleSet::Three, &chain(kinds, &["a", "b"]));
        rig.reading("a", 0, 0, Some(NOW + HOUR)).reading("b", 0, 0, Some(NOW + HOUR)).wave(NOW + HOUR);
        rig.reading("a", 0, 1, Some(NOW + 2 * HOUR)).reading("b", 0, 20, Some(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
        raise_to_four(rig.edit_to(&chain(kinds, meters)).wave(NOW + 4 * HOUR));
        finish(rig.wave(NOW + 5 * HOUR)).reading("price", 0, 9, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR);
        assert_eq!(rig.get("bill"), 21);
        for price in [2, 3] {
            let bill = rig.reading("price", 0, price, Some(NOW)).wave(NOW + 7 * HOUR).get("bill");
            assert!(
                if meters.len() > 1 { bill == 21 * price } else { rig.error("bill").contains("unknown") },
                "{bill}"
            );
        }
    }
}

#[test]
#[should_panic = "an open bug"]
fn a_bill_follows_a_former_price_that_an_edit_of_version_4_has_cut_off() {
    let mut signals = [chain(&["bill"], &["a"]), vec![json!({"name": "other", "initial": 7})]].concat();
    let mut rig = under(RuleSet::Three, &signals);
    rig.reading("a", 0, 10, Some(NOW + HOUR)).wave(NOW + HOUR);
    signals[1]["inputs"][0] = "other".into();
    raise_to_four(rig.edit_to(&signals).wave(NOW + 2 * HOUR)).wave(NOW + 3 * HOUR);
    assert_eq!(rig.reading("price", 0, 2, Some(NOW)).wave(NOW + 3 * HOUR).get("bill"), 20);
    signals.push(source("unrelated", "last"));
    finish(rig.edit_to(&signals).wave(NOW + 4 * HOUR));
    assert_eq!(rig.reading("price", 0, 3, Some(NOW)).wave(NOW + 5 * HOUR).get("bill"), 30, "an open bug");
}

fn peak_of_a_division(readings_under_four: usize) -> Json {
    let mut signals = chain(&["register"], &["a"]);
    signals.push(reactor("half", "linear", &["register"], json!({"weights": [1], "divisor": 2})));
    signals.push(reactor("peak", "peak", &["half"], json!({})));
    let mut rig = under(RuleSet::Four, &signals);
    for (nth, (hours, dial)) in [(0, 100), (1, 102), (6, 174), (7, 176)].into_iter().enumerate() {
        (nth == readings_under_four).then(|| finish(&mut rig));
        rig.reading("a", 0, dial, Some(NOW + hours * HOUR + 5)).wave(NOW + 8 * HOUR);
    }
    rig.get("peak")
}

#[test]
fn a_peak_of_a_division_sees_whole_rises_once_the_upgrade_is_finished() {
    assert_eq!([0, 2].map(peak_of_a_division), [36; 2]);
}

#[test]
#[should_panic = "an open bug"]
fn a_peak_of_a_division_sees_the_whole_rises_of_version_4() {
    assert_eq!(peak_of_a_division(3), 36, "an open bug");
}
