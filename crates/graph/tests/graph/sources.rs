//! What a source makes of spans, withdrawals, overlaps and repeats, as its readers see it.

use crate::rig::{Rig, reactor, source};
use serde_json::json;
use wavefront_graph::{Cause, Sender, Update, Value};

const NOW: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

fn totalled(merge: &str) -> Rig {
    Rig::new(&[source("m", merge), reactor("total", "total", &["m"], json!({}))])
}

fn interval(rig: &mut Rig, at_ms: u64, span_ms: u64, value: Option<i64>) -> &mut Rig {
    let (until_ms, value) = (Some(at_ms + span_ms), value.map(Value::Int));
    let update = Update { at_ms: Some(at_ms), until_ms, value, ..Update::new(rig.id("m"), 0, Value::Int(0)) };
    rig.updates.push(update);
    rig
}

fn listed(rig: &Rig) -> Vec<(Value, Cause)> {
    let listed = rig.engine.set_aside(rig.id("m")).into_iter().flat_map(|aside| &aside.readings);
    listed.map(|aside| (aside.value.clone(), aside.cause)).collect()
}

#[test]
fn an_estimate_gives_way_to_shorter_readings_until_all_are_withdrawn() {
    let (rig, start_ms) = (&mut totalled("last"), NOW - 24 * HOUR);
    assert_eq!(interval(rig, start_ms, 24 * HOUR, Some(500)).wave(NOW).get("total"), 500);
    interval(interval(rig, start_ms + HOUR, HOUR, Some(20)), start_ms + 9 * HOUR, HOUR, Some(30)).wave(NOW);
    assert_eq!((rig.get("total"), listed(rig)), (json!(50), vec![(Value::Int(500), Cause::OverlapUntil(NOW))]));
    interval(rig, start_ms + 9 * HOUR, HOUR, None).wave(NOW);
    assert_eq!([rig.get("m"), rig.get("total")], [20, 20]);
    interval(rig, start_ms + HOUR, HOUR, None).wave(NOW);
    assert_eq!([rig.get("m"), rig.get("total")], [500, 500]);
}

#[test]
fn a_year_of_quarter_hours_replaces_an_estimate_for_the_year() {
    let (rig, start_ms) = (&mut totalled("last"), NOW - 8760 * HOUR);
    interval(rig, start_ms, 8760 * HOUR, Some(99_999)).wave(NOW);
    (0..35_040).for_each(|quarter| _ = interval(rig, start_ms + quarter * HOUR / 4, HOUR / 4, Some(1)));
    assert_eq!(rig.wave(NOW).get("total"), 35_040);
}

#[test]
fn an_interval_counts_at_its_end_as_corrected_meanwhile() {
    let rig = &mut totalled("sum_by_key");
    assert_eq!(interval(rig, NOW, HOUR, Some(5)).wave(NOW).wave(NOW + HOUR - 1).get("total"), 0);
    assert_eq!(rig.reading("m", 0, 7, Some(NOW)).wave(NOW + HOUR - 1).wave(NOW + HOUR).get("total"), 7);
    assert_eq!(interval(rig, NOW, HOUR, Some(7)).wave(NOW + HOUR).get("total"), 7);
}

#[test]
fn a_source_whose_readings_are_all_withdrawn_is_as_it_was_before_them() {
    let rig = &mut Rig::new(&[json!({"name": "m", "starts_empty": true})]);
    let empty = rig.get("m");
    assert_eq!(interval(rig, NOW - HOUR, HOUR, Some(5)).wave(NOW).get("m"), 5);
    assert_eq!(interval(rig, NOW - HOUR, HOUR, None).wave(NOW).get("m"), empty);
}

#[test]
fn a_file_that_comes_again_neither_undoes_a_correction_nor_counts_twice() {
    let rig = &mut totalled("last");
    for (origin, value) in [(1, 5), (0, 7), (1, 5)] {
        rig.sender = Sender { origin, ..Sender::default() };
        rig.reading("m", 0, value, Some(NOW - HOUR)).wave(NOW);
    }
    assert_eq!((rig.get("total"), listed(rig)), (json!(7), vec![(Value::Int(5), Cause::Conflict)]));

    let rig = &mut totalled("sum");
    for (origin, number) in [(1, 1), (1, 2), (1, 1), (2, 1)] {
        rig.sender = Sender { origin, ..Sender::default() };
        rig.reading("m", 0, 5, Some(NOW - HOUR)).revision(number).wave(NOW);
    }
    assert_eq!((rig.get("total"), listed(rig)), (json!(10), vec![(Value::Int(5), Cause::Conflict)]));
}

#[test]
fn a_held_interval_keeps_no_reading_of_its_time_from_counting() {
    let rig = &mut Rig::new(&[json!({"name": "m", "remember": 1})]);
    // The first expires, and the second counts, and overlaps both it and the one that is held.
    interval(rig, NOW - 2 * HOUR, HOUR, Some(1));
    interval(rig, NOW - 2 * HOUR + 1, 2 * HOUR, Some(2)).revision(1);
    interval(rig, NOW, HOUR, Some(3)).wave(NOW);
    assert_eq!(rig.reading("m", 0, 4, Some(NOW)).wave(NOW).get("m"), 4);
    assert_eq!(rig.wave(NOW + HOUR).get("m"), 4);
    assert_eq!(listed(rig).pop(), Some((Value::Int(4), Cause::Forgotten)));
}

#[test]
fn an_edit_gets_the_rest_of_an_event_that_began_among_the_expired() {
    let events = json!({"name": "m", "merge": "sum", "remember": 1});
    let rig = &mut Rig::new(std::slice::from_ref(&events));
    rig.reading("m", 0, 1, Some(NOW - 2)).reading("m", 0, 1, Some(NOW - 1)).wave(NOW);
    // More than it remembers, and two of them equal.
    [100, 100, 400].into_iter().for_each(|value| _ = interval(rig, NOW - 50_000, 100_000, Some(value)).wave(NOW));
    rig.edit_to(&[events, reactor("total", "total", &["m"], json!({}))]).wave(NOW + 25_000);
    assert_eq!([rig.get("m"), rig.get("total")], [602, 150]);
}
