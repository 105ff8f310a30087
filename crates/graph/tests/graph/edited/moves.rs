//! A meter's state never moves, so its readers count what one reader would have.

use super::{HOUR, NOW, QUARTER, Site, plain};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};

/// Sends a dial, undated or a quarter hour apart, and gives an edit the date of the last reading.
struct Dial {
    site: Site,
    key: u64,
    at_ms: Option<u64>,
}

impl Dial {
    fn new(is_dated: bool, params: Json) -> Self {
        Self { site: Site::of_readers("register", params), key: 0, at_ms: is_dated.then_some(NOW - 400 * HOUR) }
    }

    fn send(&mut self, shown: impl IntoIterator<Item = i64>) -> &mut Self {
        for value in shown {
            self.at_ms = self.at_ms.map(|at_ms| at_ms + QUARTER);
            self.site.update("meter", self.key, value, self.at_ms);
        }
        self
    }

    fn hand_over(&mut self) -> &mut Self {
        self.site.hand_over("meter", self.at_ms);
        self
    }

    /// The meter leaves `a`, sends these, and comes to `b`.
    fn vacancy(&mut self, shown: impl IntoIterator<Item = i64>) -> &mut Self {
        self.site.disconnect("meter", "a", self.at_ms);
        self.send(shown);
        self.site.connect("meter", "b", self.at_ms);
        self
    }

    fn counts(&self) -> [f64; 3] {
        self.site.numbers(["a", "b", "all"])
    }
}

/// So many readings, each 10 above the last.
fn rising(first: i64, count: i64) -> Vec<i64> {
    (0..count).map(|number| first + 10 * number).collect()
}

#[test]
fn bad_readings_after_a_long_vacancy_bill_neither_that_nor_the_dial() {
    for (is_dated, stills, bad) in [(false, 0, &[1, 2][..]), (true, 8, &[502_090, 1, 2]), (false, 0, &[500_500])] {
        let mut dial = Dial::new(is_dated, json!(null));
        dial.send(rising(500_000, 10)).vacancy([rising(500_100, 200), vec![502_090; stills]].concat());
        assert_eq!(dial.send(bad.to_vec()).send(rising(502_100, 4)).counts(), [90.0, 40.0, 2130.0], "{bad:?}");
    }
}

#[test]
fn a_new_tenant_does_not_pay_for_the_vacancy() {
    for (key, first) in [(7, None), (0, Some(0)), (0, Some(519_999))] {
        let mut dial = Dial { key, ..Dial::new(false, json!(null)) };
        dial.send(rising(500_000, 3)).vacancy([505_000, 510_000, 520_000]).send(first).send(rising(520_010, 3));
        assert_eq!(dial.counts(), [20.0, 30.0, 20_030.0], "{first:?}");
    }
}

#[test]
fn an_undated_bad_reading_between_two_edits_costs_nothing() {
    for bad in [-1, 999_999, 499_000] {
        let mut dial = Dial::new(false, json!(null));
        assert_eq!(dial.send(rising(500_000, 3)).vacancy([bad]).send(rising(500_030, 4)).counts(), [20.0, 40.0, 60.0]);
    }
}

/// Of the rise that spans them, the part in the vacancy is nobody's.
#[test]
fn dated_bad_readings_between_two_edits_cost_nothing() {
    let cases = [
        (vec![-1; 8], rising(500_180, 4), 40.0),
        (vec![999_999], [rising(500_110, 100), vec![999_999], rising(501_120, 3)].concat(), 1040.0),
        (vec![1], [vec![2], rising(500_120, 4)].concat(), 50.0),
        (vec![499_000], [vec![499_010], rising(500_120, 4)].concat(), 50.0),
        (vec![500_100], [vec![500_010, 500_020], rising(500_130, 4)].concat(), 60.0),
    ];
    for (between, after, new) in cases {
        let (mut dial, vacant) = (Dial::new(true, json!(null)), 10.0 * between.len() as f64);
        dial.send(rising(500_000, 10)).vacancy(between.clone()).send(after);
        assert_eq!(dial.counts(), [90.0, new, 90.0 + vacant + new], "{between:?}");
    }
}

#[test]
fn a_meter_that_rolls_over_or_is_replaced_in_a_vacancy_counts_afterwards() {
    let mut turned = Dial::new(false, json!({"rollover": 100_000}));
    turned.send([60_000, 61_000, 62_000]).vacancy((1..=20).map(|step| (62_000 + 4000 * step) % 100_000));
    assert_eq!(turned.send((1..=15).map(|step| 42_000 + 1000 * step)).counts(), [2000.0, 15_000.0, 97_000.0]);
    let mut swapped = Dial::new(true, json!(null));
    swapped.send(rising(1000, 3)).vacancy((1..=20).map(|step| 40 * step)).send(rising(810, 15));
    assert_eq!(swapped.site.numbers(["a", "b"]), [20.0, 150.0]);
}

#[test]
fn a_report_between_two_edits_changes_nothing_for_the_new_reader() {
    let turning = Vec::from_iter((1..=10).map(|step| (62_000 + 7900 * step) % 100_000));
    let cases = [
        (json!(null), 400_000, Vec::from_iter((41..=50).map(|step| 10_000 * step)), 0, 500_010),
        (json!({"rollover": 100_000}), 60_000, turning, 42_000, 42_010),
    ];
    for (params, imported, live, between, next) in cases {
        let mut dial = Dial::new(true, params);
        dial.send([imported, imported + 1000, imported + 2000]).at_ms = None;
        assert_eq!(dial.send(live).vacancy([between]).send(rising(next, 4)).site.numbers(["b"]), [40.0]);
    }
    let mut dial = Dial::new(true, json!(null));
    dial.send([500_000, 500_010, 999_999]).send(rising(500_030, 6)).vacancy([500_090]).send(rising(500_100, 4));
    assert_eq!(dial.counts(), [80.0, 40.0, 130.0]);
}

#[test]
fn a_move_after_a_quiet_night_bills_nothing_twice() {
    let mut dial = Dial::new(true, json!(null));
    dial.send([500_000, 511_000]).send((0..=8).map(|step| 522_000 + 5 * step)).send([533_040]).hand_over();
    assert_eq!(dial.send([544_040, 555_040, 555_045, 555_050]).counts(), [33_040.0, 22_010.0, 55_050.0]);
}

#[test]
fn a_move_after_imported_history_and_undated_updates_bills_nothing_twice() {
    for name in ["b", "added"] {
        let mut dial = Dial::new(true, json!(null));
        dial.send(rising(500_000, 24)).at_ms = None;
        let readers = [plain("a", "register", &["other"]), plain(name, "register", &["meter"])];
        dial.send(rising(500_240, 300)).site.put(&readers);
        assert_eq!(dial.send(rising(503_240, 6)).site.numbers(["a", name, "all"]), [3230.0, 60.0, 3290.0]);
    }
}

/// A dated rise is spread over the time of the zeros. An undated one lies at its end.
#[test]
fn a_move_during_zeros_does_not_bill_the_dial() {
    for (is_dated, zeros, old) in [(false, 1, 190.0), (true, 8, 270.0)] {
        let mut dial = Dial::new(is_dated, json!(null));
        dial.send(rising(500_000, 20)).send(vec![0; zeros]).hand_over();
        let all = 10.0 * (zeros + 51) as f64;
        assert_eq!(dial.send(rising(500_200 + 10 * zeros as i64, 32)).counts(), [old, all - old, all]);
    }
}

#[test]
fn a_late_reading_from_before_a_move_counts_once() {
    for (kind, params, expected) in
        [("register", json!(null), [2000.0, 200.0]), ("energy", json!({"gap_ms": 24 * HOUR}), [200.0, 20.0])]
    {
        for name in ["b", "added"] {
            let (mut site, at) = (Site::of_readers(kind, params.clone()), |hour: u64| Some(NOW - (24 - hour) * HOUR));
            let send = |site: &mut Site, hour| {
                site.update("meter", 1, if kind == "energy" { 10 } else { 5000 + 100 * hour }, at(hour));
            };
            (0..=20).filter(|&hour| hour != 2).for_each(|hour| send(&mut site, hour));
            site.update("meter", 9, 0, None).disconnect("meter", "a", at(20));
            site.edit(json!({"reactors": [reactor(name, kind, &["meter"], params.clone())]}), at(20));
            [21, 22, 2].into_iter().for_each(|hour| send(&mut site, hour));
            assert_eq!(site.numbers(["a", name]), expected, "{kind}");
        }
    }
}

#[test]
fn undated_keys_lose_no_rise_in_two_edits() {
    let mut site = Site::of_readers("register", json!(null));
    for step in 0..6 {
        if step == 3 {
            site.disconnect("meter", "a", None).connect("meter", "b", None);
        }
        (1..=3).for_each(|key| _ = site.update("meter", key, 1000 * key + 100 * step, None));
    }
    assert_eq!(site.numbers(["a", "b", "all"]), [600.0, 900.0, 1500.0]);
}

#[test]
fn a_scaled_meter_loses_no_rise_in_two_edits_and_has_no_dated_ones() {
    let scaled = reactor("scaled", "linear", &["meter"], json!({"weights": [2]}));
    let signals = [scaled, plain("a", "register", &["other", "scaled"]), plain("b", "register", &["other"])];
    let mut dial = Dial { site: Site::new(&["meter", "other"], &signals), key: 0, at_ms: None };
    dial.send(rising(1000, 4)).site.disconnect("scaled", "a", None).connect("scaled", "b", None);
    dial.send(rising(1040, 10)).site.disconnect("scaled", "b", None).connect("scaled", "a", None);
    assert_eq!(dial.send(rising(1140, 3)).site.numbers(["a", "b"]), [120.0, 200.0]);
    let error = dial.site.reading("meter", 1170, dial.site.now()).0.error("a");
    assert!(error.contains("scaled"), "{error}");
}

#[test]
fn a_moved_source_stays_fresh_whatever_its_merge_and_keys() {
    for merge in ["last", "sum", "sum_by_key"] {
        let feeder = |name, inputs| reactor(name, "fresh_sum", inputs, json!({"ms": QUARTER}));
        let mut site =
            Site::new(&["other"], &[source("tx", merge), feeder("a", &["other", "tx"]), feeder("b", &["other"])]);
        site.write("other", 100).update("tx", 3, 900, None);
        assert_eq!(site.hand_over("tx", None).numbers(["a", "b"]), [100.0, 1000.0], "{merge}");
    }
}

#[test]
fn an_undated_neighbour_hides_no_moved_meter() {
    let stale = json!({"count": 1, "meters": [["meter", 3]]});
    for (kind, expected) in [("fresh_sum", json!(310)), ("fresh_keys", json!(4)), ("stale_keys", stale)] {
        let mut site = Site::of_readers(kind, json!({"ms": HOUR}));
        for (key, age_ms) in [(1, 60_000), (2, 60_000), (3, 24 * HOUR)] {
            site.update("meter", key, 100 * key, Some(NOW - age_ms));
        }
        assert_eq!(site.update("meter", 9, 0, None).write("other", 10).0.get("a"), expected);
        assert_eq!(site.hand_over("meter", None).0.get("b"), expected);
        assert_eq!(site.update("meter", 9, 0, None).0.get("b"), expected);
    }
}

#[test]
fn an_added_energy_counts_by_its_own_params() {
    let energy = |name, inputs, ms: u64| reactor(name, "energy", inputs, json!({"interval_ms": ms}));
    let mut site =
        Site::new(&["kw", "other"], &[energy("a", &["other", "kw"], QUARTER), energy("b", &["other"], HOUR)]);
    let at_ms = site.reading("kw", 0, NOW - HOUR).hand_over("kw", None).wave().now();
    site.wave().edit(json!({"reactors": [energy("added", &["kw"], HOUR)]}), Some(at_ms));
    assert_eq!(site.reading("kw", 100, at_ms).numbers(["a", "b", "added"]), [0.0, 100.0, 100.0]);
}

/// `b` takes an undated sample for the hour that follows it, and `held` until the next. Each has only its own times.
#[test]
fn an_energy_follows_no_earlier_reader_after_two_edits() {
    let mut site = Site::of_readers("energy", json!({"interval_ms": HOUR}));
    site.put(&[plain("held", "energy", &["other"])]).write("meter", 0).hand_over("meter", None).write("meter", 3600);
    site.disconnect("meter", "b", None).connect("meter", "held", None).write("meter", 0);
    assert_eq!(site.numbers(["a", "b", "held"]), [0.0, 3600.0, 1.0]);
}

#[test]
fn a_peak_stops_growing_with_its_source_after_a_meter_has_returned() {
    let signals = [
        json!({"name": "meter", "merge": "sum_by_key", "remember": 100}),
        plain("used", "register", &["other", "meter"]),
        reactor("peak", "peak", &["used"], json!({"empty": 0})),
    ];
    let mut site = Site::new(&["other"], &signals);
    (0..5).for_each(|key| _ = site.update("meter", key, 1000, Some(NOW - HOUR)));
    site.disconnect("meter", "used", None).connect("meter", "used", None);
    let [first, second] = [0..3000, 3000..6000].map(|steps| {
        let rig = &mut site.0;
        for step in steps {
            (0..5).for_each(|key| _ = rig.reading("meter", key, 1100 + 100 * step + (step * 37 + key) % 99, None));
            rig.wave_without_failover(rig.time_ms + 5);
        }
        rig.engine.save()[rig.id("peak").index()].1.bytes()
    });
    assert!(10 * second < 13 * first, "{first} bytes, and then {second}");
}
