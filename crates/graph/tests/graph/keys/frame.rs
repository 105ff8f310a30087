//! What holds for every keyed signal, shown by sources and totals.

use super::rig::{KeyedRig, per};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};

const NOW: u64 = 1_800_000_000_000;

fn totals() -> KeyedRig {
    KeyedRig::new(&[
        per("meter", json!({"name": "reading", "ahead_ms": 3_600_000})),
        per("meter", source("event", "sum")),
        per("meter", reactor("total", "total", &["reading", "event"], Json::Null)),
    ])
}

#[test]
fn each_key_has_a_value_of_its_own() {
    let mut rig = totals();
    rig.series("reading", 7, NOW - 3000, 1000, &[1, 2, 3]).write("event", u64::MAX, 5, None).wave(NOW);
    rig.write("reading", 7, 20, Some(NOW - 2000)).write("event", u64::MAX, 6, None).wave(NOW + 1);
    assert_eq!(rig.json("reading"), json!({"7": 3}));
    assert_eq!(rig.json("event"), json!({"18446744073709551615": 11}));
    assert_eq!(rig.json("total"), json!({"7": 24, "18446744073709551615": 11}));
    assert_eq!(rig.changes.len(), 3, "only what differs is reported");
}

#[test]
fn a_key_whose_only_reading_is_withdrawn_has_no_value() {
    let mut rig = totals();
    rig.write("reading", 1, 9, Some(NOW - 5)).wave(NOW).write("reading", 1, Json::Null, Some(NOW - 5)).wave(NOW + 1);
    assert_eq!(rig.changes[&(rig.id("reading"), 1)], None);
    assert_eq!([rig.json("reading"), rig.json("total")], [json!({}), json!({"1": 0})]);
}

#[test]
fn a_reading_that_is_dated_ahead_waits_for_its_time() {
    let mut rig = totals();
    rig.write("reading", 1, 9, Some(NOW + 600_000)).wave(NOW);
    assert_eq!(rig.json("total"), json!({}));
    assert_eq!(rig.wave(NOW + 600_000).json("total"), json!({"1": 9}));
}

#[test]
fn readings_are_kept_for_their_days_and_stay_facts() {
    const DAY: u64 = 86_400_000;
    let mut rig = totals();
    rig.series("reading", 1, NOW - 62 * DAY + 1, DAY, &[1; 62]).wave(NOW);
    assert_eq!((rig.json("total"), rig.whole.set_aside_count()), (json!({"1": 60}), 2));
    let correct = |rig: &mut KeyedRig, days_ago: u64| {
        rig.write("reading", 1, 101, Some(NOW - days_ago * DAY + 1)).wave(NOW + 30 * DAY);
        (rig.json("total"), rig.whole.set_aside_count())
    };
    assert_eq!(correct(&mut rig, 31), (json!({"1": 60}), 3));
    assert_eq!(correct(&mut rig, 30), (json!({"1": 160}), 3));
}
