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

/// Makes an edit that must be refused without a date, from the one that the refusal advises. Gives that.
fn edit_as_advised(site: &mut Site, edit: Json, time: WaveTime) -> u64 {
    let edit = serde_json::from_value(edit).unwrap();
    let refusal = site.0.try_edit(&edit, None, time).err().expect("it is refused").to_string();
    let advised = refusal.split_once("set back, so date it ").expect(&refusal).1.split(' ').next().unwrap();
    let date_ms = advised.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64;
    site.0.try_edit(&edit, Some(date_ms), time).unwrap().wave(time);
    date_ms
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
fn a_meter_is_moved_with_the_readings_ahead_that_its_reader_still_has() {
    assert_eq!(after_a_move("count", json!(null)), Some([0.0, 1.0]));
    assert_eq!(after_a_move("window", json!({"ms": HOUR})), Some([0.0, 1.0]));
    assert_eq!(after_a_move("window", json!({"ms": 500})), None, "it has let that go");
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
    site.0.wave(first);
    edit_as_advised(&mut site, json!({"rewire": [{"name": "a", "remove": ["events"]}]}), time);
    let graph = site.0.engine.graph();
    assert_eq!(graph.edit_dates(graph.settlement())[0].from_ms, Some(time.time_ms));
}

#[test]
fn a_price_that_goes_by_the_waves_gives_no_reading_a_later_value() {
    let mut site = Site::new(&["p", "use"], &[source("q", "sum"), plain("bill", "bill", &["p", "use"])]);
    site.write("p", 2).0.wave(NOW + 6 * HOUR);
    for (source, value) in [("q", 100), ("use", 10), ("q", 1000)] {
        site.reading(source, value, site.now());
    }
    let [first, time] = mended(site.now());
    site.0.wave(first);
    edit_as_advised(&mut site, json!({"reactors": [plain("bill", "bill", &["q", "use"])]}), time);
    assert_eq!(site.numbers(["bill"]), [20.0]);
}

#[test]
fn what_an_energy_has_forgotten_of_undated_updates_hinders_no_other_reader() {
    let [window, anew] = ["old", "new"].map(|input| reactor("w", "window", &[input], json!({"ms": HOUR})));
    let mut site =
        Site::new(&["new"], &[json!({"name": "old", "remember": 1}), window, plain("kwh", "energy", &["old"])]);
    site.write("new", 0).0.wave(NOW + 6 * HOUR);
    (0..4).for_each(|_| _ = site.write("old", 1));
    let ([first, time], edit) = (mended(site.now()), serde_json::from_value(json!({"reactors": [anew]})).unwrap());
    site.0.wave(first).try_edit(&edit, None, time).unwrap().reading("new", 0, 100, Some(NOW + 1002)).wave(time);
    assert_eq!(site.numbers(["w"]), [104.0]);
}

#[test]
fn a_fresh_that_is_added_while_the_clocks_are_back_finds_live_readings_fresh() {
    for space in [None, Some("meter")] {
        let own = |signal| crate::mended_invoices::with(signal, &json!({"per": space}));
        let (mut rig, [first, time]) = (KeyedRig::new(&[own(source("dial", "last"))]), mended(NOW + 6 * HOUR));
        rig.write("dial", 7, 1, Some(NOW + 5 * HOUR)).wave(NOW + 6 * HOUR).write("dial", 7, 2, Some(NOW)).wave(first);
        let added = [("long", 1003), ("short", 1002)]
            .map(|(name, ms)| own(reactor(name, "fresh", &["dial"], json!({"ms": ms}))));
        rig.edit(json!({"reactors": added}), None, time).unwrap().wave(time);
        assert_eq!(["long", "short"].map(|it| space.map_or(rig.json(it), |_| rig.json(it)["7"].take())), [1, 0]);
    }
}

#[test]
fn a_price_is_not_changed_for_amounts_that_expired_while_the_clocks_were_ahead() {
    for (days, date_ms) in [([1, 2], Some(NOW + 1002)), ([1, 70], None), ([2, 70], None)] {
        let mut rig = KeyedRig::new(&[
            per("meter", source("volume", "last")),
            reactor("price", "tariff", &[], json!({"zone": "UTC", "price": 3})),
            per("meter", plain("bill", "bill", &["price", "volume"])),
        ]);
        let times = days.map(|days| NOW + days * 24 * HOUR);
        rig.wave(NOW);
        times.iter().for_each(|&at_ms| _ = rig.write("volume", 7, 10, None).wave(at_ms).wave(at_ms + 1));
        let ([first, time], edit) =
            (mended(times[1] + 1), json!({"retune": [{"name": "price", "params": {"price": 4}}]}));
        let made = rig.wave(first).edit(edit, None, time).ok();
        assert_eq!(made.map(|rig| rig.whole.graph().settlement().unwrap().date_ms()), date_ms);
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

/// Both meters have forgotten a reading from five hours ahead.
fn forgetful(more: &[Json]) -> (Site, WaveTime) {
    let meters = ["meter", "other"].map(|name| json!({"name": name, "remember": 1}));
    let mut site = Site::new(&["price"], &[&meters, more].concat());
    site.write("price", 3).0.wave(NOW + 6 * HOUR);
    for (meter, ms) in itertools::iproduct!(["meter", "other"], [0, 1000]) {
        site.reading(meter, 0, NOW + 5 * HOUR + ms);
    }
    let [first, time] = mended(site.now());
    site.0.wave(first);
    (site, time)
}

#[test]
fn a_meter_that_moves_later_counts_once_all_along() {
    let totals = [("a", &["meter", "price"][..]), ("b", &["price"])].map(|(name, of)| plain(name, "total", of));
    let (mut site, time) = forgetful(&totals);
    let edit = json!({"rewire": [{"name": "a", "remove": ["meter"]}, {"name": "b", "add": ["meter"]}]});
    let date_ms = edit_as_advised(&mut site, edit, time);
    site.0.reading("meter", 1, 10, Some(NOW + 1000)).reading("meter", 2, 200, None);
    site.0.wave(time.then(time.time_ms + 1, NOW + 1004));
    assert_eq!(site.numbers(["a", "b"]), [213.0, 3.0]);
    site.0.wave(NOW + 7 * HOUR);
    site.update("meter", 3, 1000, Some(date_ms - 1)).update("meter", 4, 20_000, Some(date_ms));
    assert_eq!(site.numbers(["a", "b"]), [1213.0, 20_003.0]);
}

/// The dial has forgotten the reading at which its first rise began, and the undated update that followed that rise.
#[test]
fn an_edit_does_not_cut_a_rise_that_a_forgotten_undated_update_hides() {
    let used = plain("used", "register", &["dial"]);
    let dial = json!({"name": "dial", "remember": 1});
    let mut site = Site::new(&["other"], &[dial, used, plain("all", "total", &["used", "other"])]);
    site.reading("dial", 0, NOW - HOUR).0.wave(NOW + HOUR);
    site.reading("dial", 200, NOW + HOUR).write("dial", 210).write("dial", 220);
    let [first, time] = mended(site.now());
    site.0.wave(first);
    edit_as_advised(&mut site, json!({"rewire": [{"name": "all", "remove": ["used"]}]}), time);
    assert_eq!(site.numbers(["all"]), [220.0]);
}

/// No undated update is kept, so none could go to its new period.
#[test]
fn new_periods_begin_after_the_undated_updates_of_an_input_that_was_lost_while_the_clocks_were_ahead() {
    let close = reactor("it", "close", &["events"], json!({"zone": "UTC", "period": "hour"}));
    let mut site = Site::new(&[], &[source("events", "sum"), source("other", "sum"), close]);
    site.0.wave(NOW + 3 * HOUR);
    site.write("events", 5).edit(json!({"rewire": [{"name": "it", "remove": ["events"], "add": ["other"]}]}), None);
    let [first, time] = mended(site.now());
    site.0.wave(first);
    let edit = json!({"retune": [{"name": "it", "params": {"period": "half_hour"}}]});
    assert!(edit_as_advised(&mut site, edit, time) > NOW + 3 * HOUR + 1001);
}

#[test]
fn so_they_do_if_that_input_was_lost_after_the_clocks_were_set_back() {
    let close = reactor("it", "close", &["events"], json!({"zone": "UTC", "period": "hour"}));
    let mut site = Site::new(&[], &[source("events", "sum"), source("other", "sum"), close]);
    site.0.wave(NOW + 3 * HOUR);
    let [first, time] = mended(site.write("events", 5).now());
    let edit = json!({"rewire": [{"name": "it", "remove": ["events"], "add": ["other"]}]});
    site.0.try_edit(&serde_json::from_value(edit).unwrap(), None, first).unwrap().wave(first);
    edit_as_advised(&mut site, json!({"retune": [{"name": "it", "params": {"period": "half_hour"}}]}), time);
}

#[test]
fn another_mapping_takes_no_undated_amount_of_an_earlier_wave() {
    let groups = |mapping| per("group", plain("groups", "group_sum", &[mapping, "events"]));
    for (at_ms, is_refused) in [(None, true), (Some(NOW), false)] {
        let mappings = [("old", 1), ("new", 2)].map(|(name, to)| per("meter", json!({"name": name, "initial": to})));
        let mut rig = KeyedRig::new(&[&mappings[..], &[per("meter", source("events", "sum")), groups("old")]].concat());
        let [first, time] = mended(NOW + 6 * HOUR);
        rig.write("events", 7, 5, at_ms).wave(NOW + 6 * HOUR).wave(first);
        assert_eq!(rig.edit(json!({"reactors": [groups("new")]}), None, time).is_err(), is_refused);
        assert_eq!(rig.wave(time).json("groups")["1"], 5);
    }
}

#[test]
fn a_window_gets_no_new_step_that_live_readings_would_miss() {
    let edit = json!({"retune": [{"name": "w", "params": {"ms": 2000, "step_ms": 100}}]});
    for at_ms in [NOW, NOW + 6 * HOUR] {
        let mut site =
            Site::new(&["meter"], &[reactor("w", "window", &["meter"], json!({"ms": HOUR, "step_ms": HOUR}))]);
        site.0.wave(NOW + 6 * HOUR);
        let [first, time] = mended(site.reading("meter", 1, at_ms).now());
        site.0.wave(first);
        match at_ms {
            NOW => _ = site.0.try_edit(&serde_json::from_value(edit.clone()).unwrap(), None, time).unwrap(),
            _ => _ = edit_as_advised(&mut site, edit.clone(), time),
        }
    }
}

#[test]
fn a_source_whose_undated_updates_were_not_kept_becomes_no_price_for_their_time() {
    for space in [None, Some("meter")] {
        let own = |signal| crate::mended_invoices::with(signal, &json!({"per": space}));
        let mut rig = KeyedRig::new(&[own(source("rate", "last")), own(source("events", "sum"))]);
        let [first, time] = mended(NOW + 6 * HOUR);
        rig.write("rate", 7, 4, None).write("events", 7, 1, Some(NOW + HOUR)).wave(NOW + 6 * HOUR).wave(first);
        let edit = json!({"reactors": [own(plain("bill", "bill", &["rate", "events"]))]});
        let refusal = rig.edit(edit, None, time).err().unwrap().to_string();
        assert!(refusal.contains(r#"the updates of "rate" cannot"#), "{refusal}");
    }
}

#[test]
fn the_record_of_a_price_claims_no_time_before_it_began() {
    let mut site = Site::new(&["p", "use"], &[source("q", "sum"), plain("bill", "bill", &["p", "use"])]);
    site.0.wave(NOW + 6 * HOUR);
    let [first, time] = mended(site.write("q", 100).now());
    let edit = json!({"reactors": [plain("bill", "bill", &["q", "use"])]});
    site.0.try_edit(&serde_json::from_value(edit).unwrap(), Some(NOW + 7 * HOUR), first).unwrap().wave(first);
    edit_as_advised(&mut site, json!({"reactors": [plain("other", "bill", &["q", "use"])]}), time);
}

#[test]
fn a_price_gets_no_part_that_was_another_signal_until_wave_time() {
    let price = |part| plain("price", "sum", &["spot", part]);
    let signals = [source("events", "sum"), plain("part", "count", &["spot"]), price("events")];
    let mut site =
        Site::new(&["spot", "meter"], &[&signals[..], &[plain("bill", "bill", &["price", "meter"])]].concat());
    site.write("spot", 3).0.wave(NOW + 6 * HOUR);
    let [first, time] = mended(site.put(&[plain("part", "total", &["spot"])]).now());
    let edit = serde_json::from_value(json!({"reactors": [price("part")]})).unwrap();
    let refusal = site.0.wave(first).try_edit(&edit, None, time).err().expect("it is refused").to_string();
    assert!(refusal.contains("needs a signal that has been removed: the clocks have been set back"), "{refusal}");
}
