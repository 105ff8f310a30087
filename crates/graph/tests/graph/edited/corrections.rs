//! A correction or a late reading goes to the readers and params of its date.

use super::{HOUR, NOW, QUARTER, Site, plain};
use crate::rig::reactor;
use serde_json::{Value as Json, json};

/// Bill `a` has `used`, which reads `meter`, and `b` has not. The price is 2.
fn bills_of(kind: &str) -> Site {
    let bills = [plain("a", "bill", &["price", "other", "used"]), plain("b", "bill", &["price", "other"])];
    let rest = [json!({"name": "price", "type": "float", "initial": 2.0}), plain("used", kind, &["meter"])];
    Site::new(&["meter", "other"], &[bills, rest].concat())
}

#[test]
fn a_correction_goes_to_the_former_reader() {
    for (kind, expected) in [("total", 2090.0), ("register", 90.0), ("peak", 1090.0)] {
        let mut site = Site::of_readers(kind, json!(null));
        site.reading("meter", 1000, NOW - HOUR).reading("meter", 1100, NOW - HOUR + 1).hand_over("meter", None);
        assert_eq!(site.reading("meter", 1090, NOW - HOUR + 1).numbers(["a", "b"]), [expected, 0.0], "{kind}");
    }
}

#[test]
fn so_does_one_of_a_mean_power() {
    for samples in [1, 5] {
        let mut site = Site::of_readers("energy", json!({"interval_ms": HOUR}));
        (0..samples).for_each(|hour| _ = site.reading("meter", 100, NOW - (10 - hour) * HOUR));
        let now = site.hand_over("meter", None).now();
        site.reading("meter", 1, now).reading("meter", 4, NOW - 10 * HOUR);
        assert_eq!(site.numbers(["a", "b"]), [100.0 * samples as f64 - 96.0, 1.0]);
    }
}

#[test]
fn a_dial_that_stood_still_is_corrected_for_the_former_bill() {
    for (shown, corrected) in [(&[1000, 1100, 1100][..], 1050), (&[1000, 1000], 1100)] {
        let (mut site, at) = (bills_of("register"), |quarter| NOW - 2 * HOUR + quarter * QUARTER);
        (0..).zip(shown).for_each(|(quarter, &value)| _ = site.reading("meter", value, at(quarter)));
        assert_eq!(site.hand_over("used", None).reading("meter", corrected, at(1)).numbers(["a", "b"]), [200.0, 0.0]);
    }
}

#[test]
fn a_reading_from_before_a_connect_and_a_disconnect_is_billed_once() {
    let mut site = bills_of("register");
    site.reading("meter", 1000, NOW - 3 * HOUR).reading("meter", 1100, NOW - 2 * HOUR);
    site.connect("used", "b", None).disconnect("used", "a", None).reading("meter", 1200, NOW - HOUR);
    assert_eq!(site.numbers(["used", "a", "b"]), [200.0, 400.0, 0.0]);
}

#[test]
fn a_bill_that_takes_a_removed_ones_place_gets_the_late_readings_of_that_time() {
    let mut site = bills_of("register");
    let moved_ms = site.reading("meter", 1000, NOW - 2000).hand_over("used", None).now();
    let edit = json!({"remove": ["b"], "reactors": [plain("c", "bill", &["price", "used"])]});
    site.wave().wave().edit(edit, Some(moved_ms)).reading("meter", 1100, moved_ms + 1000);
    assert_eq!(site.numbers(["a", "c"]), [160.0, 40.0]);
}

#[test]
fn a_late_sample_that_splits_an_increment_moves_nothing_to_the_new_bill() {
    let mut site = bills_of("energy");
    site.reading("meter", 10, NOW - 2 * HOUR).reading("meter", 10, NOW - 6 * QUARTER).hand_over("used", None);
    assert_eq!(site.reading("meter", 10, NOW - 7 * QUARTER).numbers(["used", "a", "b"]), [5.0, 10.0, 0.0]);
}

#[test]
fn an_added_reader_takes_no_correction_from_before_its_date() {
    let (mut site, at) =
        (Site::new(&["m"], &[json!({"name": "price", "initial": 2})]), |hour: u64| NOW - (100 - hour) * HOUR);
    let added = [
        plain("used", "register", &["m"]),
        plain("bill", "bill", &["price", "used"]),
        reactor("kwh", "energy", &["m"], json!({"interval_ms": HOUR})),
        plain("sum", "total", &["m"]),
    ];
    (0..90).for_each(|hour| _ = site.reading("m", 1000 + 100 * hour, at(hour)));
    site.edit(json!({"reactors": added}), Some(at(90)));
    (90..93).for_each(|hour| _ = site.reading("m", 1000 + 100 * hour, at(hour)));
    let shown = site.reading("m", 1001, at(0)).numbers(["used", "bill", "kwh", "sum"]);
    assert_eq!(shown, [200.0, 400.0, 30_300.0, 30_300.0]);
}

#[test]
fn a_correction_after_a_retune_takes_back_what_was_counted() {
    let mut site = Site::of_readers("energy", json!({"interval_ms": HOUR}));
    site.reading("meter", 8, NOW - 2 * HOUR);
    site.edit(json!({"retune": [{"name": "a", "params": {"interval_ms": QUARTER}}]}), None);
    assert_eq!(site.numbers(["a"]), [8.0]);
    assert_eq!(site.reading("meter", 0, NOW - 2 * HOUR).numbers(["a"]), [0.0]);
}

#[test]
fn an_old_correction_shortens_a_moved_meters_reach() {
    let (mut site, at) = (Site::of_readers("register", json!(null)), |second: u64| NOW - HOUR + 1000 * second);
    (0..40).for_each(|second| _ = site.reading("meter", if second == 0 { 9000 } else { 10_000 + second }, at(second)));
    site.hand_over("meter", Some(at(39))).reading("meter", 10_000, at(0));
    (40..).zip([10_040, 65_535, 10_042, 10_043]).for_each(|(second, dial)| _ = site.reading("meter", dial, at(second)));
    assert_eq!(site.numbers(["a", "b"]), [39.0, 4.0]);
}

#[test]
fn a_register_cannot_read_the_total_that_has_lost_it() {
    let signals = [plain("used", "register", &["meter"]), plain("total", "total", &["other", "used"])];
    let mut site = Site::new(&["meter", "other"], &signals);
    site.reading("meter", 1000, NOW - HOUR).reading("meter", 1090, NOW - QUARTER).disconnect("used", "total", None);
    let refusal = site.try_edit(json!({"rewire": [{"name": "used", "add": ["total"]}]}), None).err().unwrap();
    assert!(refusal.contains("cycle"), "{refusal}");
    assert_eq!(site.reading("meter", 1009, NOW - QUARTER).numbers(["total"]), [9.0]);
}

#[test]
fn a_period_keeps_its_growth_when_its_input_is_replaced() {
    let so_far = |period| reactor(period, "so_far", &["site"], json!({"zone": "UTC", "period": period}));
    let signals = [
        json!({"name": "silent", "merge": "sum", "starts_empty": true}),
        plain("used", "total", &["meter"]),
        plain("site", "sum", &["used", "silent"]),
        so_far("year"),
        so_far("hour"),
    ];
    let mut site = Site::new(&["meter"], &signals);
    site.reading("meter", 150, NOW - 2 * HOUR).put(&[reactor("site", "linear", &["used"], json!({"weights": [1]}))]);
    assert_eq!(site.numbers(["site", "year", "hour"]), [150.0, 150.0, 0.0]);
    let refusal = site.try_edit(json!({"reactors": [plain("site", "sum_known", &["used", "silent"])]}), None).err();
    assert!(refusal.is_some_and(|it| it.contains("late readings would not reach")));
    let rewire = ["year", "hour"].map(|name| json!({"name": name, "replace": {"site": "known"}}));
    site.edit(json!({"reactors": [plain("known", "sum_known", &["used", "silent"])], "rewire": rewire}), None);
    assert_eq!(site.numbers(["site", "year", "hour"]), [150.0, 150.0, 0.0]);
    let error = site.reading("meter", 1, NOW - HOUR).0.error("year");
    assert!(error.contains("give it a running total"), "{error}");
}

#[test]
fn a_close_that_gets_a_longer_period_closes_none_that_has_yet_to_end() {
    let close = reactor("close", "close", &["total"], json!({"zone": "UTC", "period": "hour"}));
    let mut site = Site::new(&["meter"], &[plain("total", "total", &["meter"]), close]);
    site.write("meter", 1).reading("meter", 20, NOW - 2 * HOUR);
    site.edit(json!({"retune": [{"name": "close", "params": {"period": "year"}}]}), None);
    let statement = site.reading("meter", 300, NOW - 3 * HOUR).0.get("close");
    assert_eq!([&statement["end_ms"], &statement["amount"]], [&Json::from(NOW - 2 * HOUR), &300.into()]);
}

#[test]
fn a_peak_for_ever_that_is_given_a_limit_knows_its_latest_updates() {
    let mut site = Site::new(&["load"], &[plain("peak", "peak", &["load"])]);
    site.write("load", 900).0.wave(NOW + 7000);
    site.write("load", 500).edit(json!({"retune": [{"name": "peak", "params": {"ms": 5000}}]}), None);
    assert_eq!(site.numbers(["peak"]), [500.0]);
}

#[test]
fn a_correction_expires_with_its_reading_after_a_window_has_got_another_step() {
    use crate::rig::{reactor, source};
    for (space, steps) in itertools::iproduct!([None, Some("meter")], [[1000, 1], [1, 1000], [1000, 300]]) {
        let own = |signal| crate::mended_invoices::with(signal, &json!({"per": space}));
        let [before, after] =
            steps.map(|ms| own(reactor("it", "window", &["load"], json!({"ms": 2000, "step_ms": ms}))));
        let mut rig = crate::keys::rig::KeyedRig::new(&[own(source("load", "last")), before]);
        rig.write("load", 7, 900, Some(NOW)).wave(NOW);
        rig.edit(json!({"reactors": [after]}), None, NOW + 1).unwrap().wave(NOW + 1);
        rig.write("load", 7, 9, Some(NOW)).wave(NOW + 2);
        for (ms, right) in [(1998 + steps[0], 9), (1999 + steps[0], 0)] {
            let shown = rig.wave(NOW + ms).json("it");
            assert_eq!(shown.get("7").unwrap_or(&shown), right, "{space:?} {steps:?}");
        }
    }
}
