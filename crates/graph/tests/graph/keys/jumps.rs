//! A value that only an edit has changed, or that has only got an end, acknowledges no alarm, and is not counted.

use super::replaced::{HOUR, NOW, edit};
use super::rig::{KeyedRig, per};
use crate::mended_invoices::with;
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};

fn readers(input: &str) -> [Json; 4] {
    [
        reactor("alarm", "latch", &["high", input], Json::Null),
        reactor("window", "window", &[input], json!({"ms": HOUR})),
        reactor("count", "count", &[input], Json::Null),
        reactor("peak", "peak", &[input], json!({"ms": HOUR})),
    ]
}

/// The desk has had an event, and then an alarm has come and gone.
fn alarmed(signals: &[Json]) -> KeyedRig {
    let mut rig = KeyedRig::new(signals);
    rig.write("desk", 7, 5, None)
        .wave(NOW)
        .write("high", 7, true, None)
        .wave(NOW)
        .write("high", 7, false, None)
        .wave(NOW);
    rig
}

#[test]
fn the_jump_of_a_retuned_or_rewired_level_is_an_update_only_to_a_peak() {
    for (space, is_written, nth) in itertools::iproduct!([None, Some("meter")], [false, true], 0..3) {
        let own = |signal| with(signal, &json!({"per": space}));
        let signals = [
            source("desk", "sum"),
            json!({"name": "high", "type": "bool"}),
            reactor("scaled", "linear", &["desk"], json!({"weights": [1]})),
            reactor("all", "sum", &["scaled"], Json::Null),
            reactor("seen", "max", &["all"], Json::Null),
        ];
        let mut rig = alarmed(&Vec::from_iter(signals.into_iter().chain(readers("seen")).map(own)));
        let edits = [
            json!({"retune": [{"name": "scaled", "params": {"offset": 5}}]}),
            json!({"sources": [own(json!({"name": "desk", "merge": "sum", "initial": 5}))]}),
            json!({"sources": [{"name": "five", "initial": 5}], "rewire": [{"name": "all", "add": ["five"]}]}),
        ];
        is_written.then(|| rig.write("desk", 7, 1, None));
        edit(&mut rig, edits[nth].clone(), NOW + 1);
        let shown = ["alarm", "window", "count", "peak"]
            .map(|name| space.map_or(rig.json(name), |_| rig.json(name)["7"].take()));
        let right = if is_written { json!([false, 16, 2, 11]) } else { json!([true, 5, 1, 10]) };
        assert_eq!(json!(shown), right, "{space:?} {}", edits[nth]);
    }
}

#[test]
fn the_first_value_of_a_pick_or_a_sum_of_all_keys_acknowledges_nothing() {
    for ((kind, params), written) in
        itertools::iproduct!([("group_sum", Json::Null), ("pick", json!({"key": 7}))], [None, Some(7), Some(9)])
    {
        let [alarm, ..] = readers("other");
        let high = json!({"name": "high", "type": "bool"});
        let mut rig = alarmed(&[per("meter", source("desk", "sum")), source("other", "sum"), high, alarm]);
        let added =
            [per("meter", reactor("each", "max", &["desk"], Json::Null)), reactor("seen", kind, &["each"], params)];
        written.map(|key| rig.write("desk", key, 1, None));
        edit(&mut rig, json!({"reactors": added, "rewire": [{"name": "alarm", "add": ["seen"]}]}), NOW + 1);
        let is_seen = written.is_some_and(|key| key == 7 || kind == "group_sum");
        assert_eq!(rig.json("alarm"), !is_seen, "{kind} {written:?}");
    }
}

#[test]
fn a_jump_passes_groups_and_lookups_unless_the_key_has_another_cause() {
    // Meter 7 is in group 1, and meter 9 in group 2.
    let writes =
        [(None, false), (Some(("desk", 9, 1)), false), (Some(("desk", 7, 1)), true), (Some(("map", 9, 1)), true)];
    for (merge, (written, is_moved)) in itertools::iproduct!(["last", "sum"], writes) {
        let by_meter = [
            source("desk", merge),
            source("map", "last"),
            json!({"name": "high", "type": "bool"}),
            reactor("scaled", "linear", &["desk"], json!({"weights": [1]})),
            reactor("via", "lookup", &["map", "groups"], Json::Null),
            reactor("seen", "sum", &["via"], Json::Null),
        ];
        let mut signals = Vec::from_iter(by_meter.into_iter().chain(readers("seen")).map(|it| per("meter", it)));
        signals.push(per("group", reactor("groups", "group_sum", &["map", "scaled"], Json::Null)));
        let (mut rig, then) = (KeyedRig::new(&signals), Some(NOW - HOUR));
        rig.write("map", 7, 1, then).write("map", 9, 2, then).write("desk", 7, 5, then).write("desk", 9, 3, then);
        rig.wave(NOW).write("high", 7, true, None).wave(NOW).write("high", 7, false, None).wave(NOW);
        written.map(|(name, key, value)| rig.write(name, key, value, then.filter(|_| name == "map")));
        let retune = json!({"retune": [{"name": "scaled", "params": {"weights": [2]}}]});
        rig.edit(retune, Some(0), NOW + 1).unwrap().wave(NOW + 1);
        assert_ne!(rig.json("seen")["7"], 5);
        let shown = ["alarm", "count"].map(|name| rig.json(name)["7"].take());
        assert_eq!(json!(shown), json!([!is_moved, 1 + i64::from(is_moved)]), "{merge} {written:?}");
    }
}

#[test]
fn a_retuned_tariff_jumps_unless_the_clocks_would_have_changed_it() {
    // It is one o'clock.
    for (hours, is_moved) in [(0, false), (1, true), (2, false)] {
        let rates = json!({"zone": "UTC", "price": 1, "rates": [{"from": "02:00", "to": "03:00", "price": 9}]});
        let by_meter = [
            source("desk", "last"),
            json!({"name": "high", "type": "bool"}),
            reactor("seen", "lookup", &[&["desk"][..], &["rate"; 6]].concat(), Json::Null),
        ];
        let by_meter = by_meter.into_iter().chain(readers("seen")).map(|it| per("meter", it));
        let mut rig = alarmed(&Vec::from_iter(by_meter.chain([reactor("rate", "tariff", &[], rates)])));
        edit(&mut rig, json!({"retune": [{"name": "rate", "params": {"price": 2}}]}), NOW + hours * HOUR);
        let shown = ["alarm", "count"].map(|name| rig.json(name)["7"].take());
        assert_eq!(json!(shown), json!([!is_moved, 1 + i64::from(is_moved)]), "{hours}");
    }
}

#[test]
fn an_interval_in_place_of_a_reading_without_an_end_is_no_update() {
    let cases = itertools::iproduct!([None, Some("meter")], [5, 6], [0, 100]);
    for (space, value, withdrawn) in cases {
        let high = json!({"name": "high", "type": "bool"});
        let signals = [source("desk", "last"), high];
        let signals = signals.into_iter().chain(readers("desk")).map(|it| with(it, &json!({"per": space})));
        let mut rig = KeyedRig::new(&Vec::from_iter(signals));
        let shown = |rig: &KeyedRig| {
            json!(["alarm", "window", "count"].map(|it| space.map_or(rig.json(it), |_| rig.json(it)["7"].take())))
        };
        rig.write("high", 7, true, None).write("desk", 7, 5, Some(NOW)).wave(NOW);
        // So many neighbours make a crowd.
        (1..=withdrawn).for_each(|ms| _ = rig.write("desk", 7, Json::Null, Some(NOW + ms)).until(NOW + ms + 1));
        rig.write("high", 7, false, None).wave(NOW + 200);
        rig.write("desk", 7, value, Some(NOW)).until(NOW + 300).wave(NOW + 300);
        assert_eq!(shown(&rig), json!([true, value, 1]), "{space:?} {withdrawn}");
        rig.write("desk", 7, 1, Some(NOW + 300)).until(NOW + 400).wave(NOW + 400);
        assert_eq!(shown(&rig), json!([false, value + 1, 2]));
    }
}

#[test]
fn a_reading_that_is_sent_with_and_without_its_end_ages_from_that_end() {
    for ends in [[None, Some(NOW + 300)], [Some(NOW + 300), None]] {
        let mut rig =
            KeyedRig::new(&[source("desk", "last"), reactor("fresh", "fresh", &["desk"], json!({"ms": 500}))]);
        for (end, time_ms) in ends.into_iter().zip([NOW + 400, NOW + 700]) {
            rig.write("desk", 7, 5, Some(NOW));
            end.map(|ms| rig.until(ms));
            rig.wave(time_ms);
        }
        assert_eq!([799, 800].map(|ms| rig.wave(NOW + ms).json("fresh")), [1, 0]);
    }
}
