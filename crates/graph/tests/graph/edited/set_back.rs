//! Edits after the clocks were ahead.

use super::{HOUR, NOW, Site, plain};
use crate::keys::rig::{KeyedRig, per};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::WaveTime;

/// The two waves after that time, in which the clocks are right again.
fn mended(time_ms: u64) -> [WaveTime; 2] {
    let first = WaveTime::from(time_ms).then(time_ms + 1, NOW + 1000);
    [first, first.then(time_ms + 2, NOW + 1002)]
}

/// What two readers show once a meter has gone from one to the other, with a reading from six hours ahead.
fn after_a_move(kind: &str, params: Json) -> Option<[f64; 2]> {
    let readers = [("a", &["meter", "other"][..]), ("b", &["other"])];
    let readers = readers.map(|(name, inputs)| reactor(name, kind, inputs, params.clone()));
    let mut site = Site::new(&["meter", "other"], &readers);
    site.0.wave(NOW + 6 * HOUR);
    let [first, time] = mended(site.reading("meter", 1, NOW + 6 * HOUR + 1000).wave().now());
    let edit = json!({"rewire": [{"name": "a", "remove": ["meter"]}, {"name": "b", "add": ["meter"]}]});
    site.0.wave(first).try_edit(&serde_json::from_value(edit).unwrap(), None, time).ok()?.wave(time);
    Some(site.numbers(["a", "b"]))
}

#[test]
fn a_meter_is_moved_unless_its_reader_has_let_go_of_a_reading_that_lies_ahead() {
    assert_eq!(after_a_move("count", json!(null)), Some([0.0, 1.0]));
    assert_eq!(after_a_move("window", json!({"ms": HOUR})), Some([0.0, 1.0]));
    assert_eq!(after_a_move("window", json!({"ms": 500})), None);
}

#[test]
fn a_meter_is_moved_between_peaks() {
    for params in [json!({}), json!({"ms": HOUR})] {
        assert_eq!(after_a_move("peak", params), Some([0.0, 1.0]));
    }
}

#[test]
fn a_peak_keeps_its_input_while_an_event_that_it_has_taken_for_final_lies_ahead() {
    let mut site =
        Site::new(&["other"], &[source("events", "sum"), reactor("a", "peak", &["events", "other"], json!({}))]);
    site.0.wave(NOW + 6 * HOUR);
    let [first, time] = mended(site.reading("events", 1, NOW + 5 * HOUR).wave().now());
    let edit = serde_json::from_value(json!({"rewire": [{"name": "a", "remove": ["events"]}]})).unwrap();
    assert!(site.0.wave(first).try_edit(&edit, None, time).is_err());
}

#[test]
fn a_price_is_not_changed_for_amounts_that_expired_while_the_clocks_were_ahead() {
    for (days, is_made) in [(2, true), (70, false)] {
        let mut rig = KeyedRig::new(&[
            per("meter", source("volume", "last")),
            reactor("price", "tariff", &[], json!({"zone": "UTC", "price": 3})),
            per("meter", plain("bill", "bill", &["price", "volume"])),
        ]);
        let times = [1, days].map(|days| NOW + days * 24 * HOUR);
        rig.wave(NOW);
        times.iter().for_each(|&at_ms| _ = rig.write("volume", 7, 10, None).wave(at_ms).wave(at_ms + 1));
        let ([first, time], edit) =
            (mended(times[1] + 1), json!({"retune": [{"name": "price", "params": {"price": 4}}]}));
        assert_eq!(rig.wave(first).edit(edit, None, time).is_ok(), is_made);
        assert_eq!(rig.wave(time).json("bill"), json!({"7": 60}));
    }
}

#[test]
fn undated_updates_that_a_keyed_source_never_kept_hinder_no_edit() {
    let total = |inputs| per("meter", plain("all", "total", inputs));
    let mut rig = KeyedRig::new(&[per("meter", source("a", "sum")), per("meter", source("b", "sum")), total(&["a"])]);
    rig.write("b", 7, 10, None).wave(NOW + 6 * HOUR);
    let [first, time] = mended(NOW + 6 * HOUR);
    assert!(rig.wave(first).edit(json!({"reactors": [total(&["a", "b"])]}), None, time).is_ok());
}
