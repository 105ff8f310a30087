//! Estimates, and what an invoice says of them and of the gaps in its meter's readings, by key and plain.

use crate::mended_invoices::{DAY, Meter, day, with};
use crate::rig::{reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::Quality::{self, Actual, Estimated};
use wavefront_graph::limits::REVISION_MAX;
use wavefront_graph::{Gap, RuleSet, SeriesQuery, Update, Value};

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;

/// Daily statements, in which a unit costs 1.
fn signals(kind: &str, meter: &Json) -> [Json; 3] {
    let lines = json!([{"name": "use", "of": "used", "price": 1}]);
    let params = json!({"zone": "UTC", "period": "day", "meter": "wh", "no_meter": -1, "lines": lines});
    let used = reactor("used", kind, &["wh"], json!({}));
    [with(source("wh", "last"), meter), used, reactor("it", "invoice", &["used", "wh"], params)]
}

fn meters(rule_set: RuleSet) -> [Meter; 2] {
    [None, Some("meter")].map(|per| Meter::new(&signals("total", &json!({})), per, rule_set))
}

impl Meter {
    /// It has no end if `length_ms` is 0.
    pub fn reading(&mut self, at_ms: u64, length_ms: u64, value: Option<i64>, rank: (Quality, u64)) -> &mut Self {
        let update = Update::new(self.rig.id("wh"), 7, value.map(Value::Int));
        let until_ms = (length_ms > 0).then_some(at_ms + length_ms);
        let update = Update { at_ms: Some(at_ms), until_ms, revision: rank.1, ..update };
        self.rig.update(if rank.0 == Actual { update } else { update.with_quality(Estimated) });
        self
    }

    /// Of 100 each, counted from the start of day 0.
    fn hours(&mut self, hours: impl IntoIterator<Item = u64>, quality: Quality) -> &mut Self {
        hours.into_iter().for_each(|hour| _ = self.reading(day(0) + hour * HOUR, HOUR, Some(100), (quality, 0)));
        self
    }

    /// Of the statement that begins with this day: its amount, whether it is complete, and its missing and estimated minutes.
    fn stated(&mut self, nth: u64) -> Json {
        self.settle();
        let row = self.rows("it").into_iter().rfind(|row| row["start_ms"] == day(nth) && row["complete"].is_boolean());
        let row = row.expect("it has a statement");
        let [missing, estimated] = ["missing_ms", "estimated_ms"].map(|it| row[it].as_u64().map(|ms| ms / MINUTE));
        json!([row["amount"], row["complete"], missing, estimated])
    }
}

#[test]
fn an_actual_reading_stands_against_any_estimate_in_any_order() {
    // The others are the same reading, a point of its time, and a shorter interval within it.
    for length_ms in [HOUR, 0, MINUTE] {
        for (mut meter, is_first) in [true, false].into_iter().flat_map(|it| meters(RuleSet::NEWEST).map(|m| (m, it))) {
            let mut both = [(HOUR, 100, (Actual, 0)), (length_ms, 900, (Estimated, REVISION_MAX))];
            both.rotate_left(is_first.into());
            for (length_ms, value, rank) in both {
                meter.reading(day(0), length_ms, Some(value), rank).settle();
            }
            assert_eq!(meter.stated(0), json!([100, false, 0, 0]), "{length_ms} {is_first}");
        }
    }
}

#[test]
fn revisions_and_withdrawals_hold_within_a_quality() {
    for mut meter in meters(RuleSet::NEWEST) {
        let steps = [
            (Some(5), (Estimated, 2), [5, 60]),
            (Some(6), (Estimated, 1), [5, 60]),
            (None, (Estimated, 3), [0, 0]),
            (Some(7), (Actual, 0), [7, 0]),
            (None, (Estimated, 9), [7, 0]),
            (None, (Actual, 0), [0, 0]),
            (Some(8), (Estimated, 9), [0, 0]),
        ];
        for (value, rank, [amount, minutes]) in steps {
            assert_eq!(meter.reading(day(0), HOUR, value, rank).stated(0), json!([amount, false, 0, minutes]));
        }
    }
}

#[test]
fn a_reading_of_version_5_stays_actual_whatever_its_revision() {
    for mut meter in meters(RuleSet::Five) {
        meter.reading(day(0), HOUR, Some(100), (Actual, REVISION_MAX + 1)).settle();
        assert_eq!(meter.upgrade(), [] as [Json; 0]);
        meter.reading(day(0), HOUR, Some(900), (Estimated, 5)).reading(day(0), MINUTE, Some(50), (Estimated, 5));
        assert_eq!(meter.reading(day(0), HOUR, Some(7), (Actual, 5)).stated(0)[0], 100);
    }
}

#[test]
fn a_period_is_complete_only_without_gaps_and_each_changed_count_is_a_revision() {
    for mut meter in meters(RuleSet::NEWEST) {
        assert_eq!(meter.hours([0, 23], Actual).stated(0), json!([200, false, 22 * 60, 0]));
        assert_eq!(meter.hours(1..23, Estimated).stated(0), json!([2400, true, 0, 22 * 60]));
        let issued = meter.hours(1..22, Actual).settle();
        assert_eq!((issued.len(), meter.stated(0)), (1, json!([2400, true, 0, 60])));
        assert_eq!(json!(["revision", "difference"].map(|it| meter.rows("it")[0][it].clone())), json!([2, 0]));
        assert_eq!(meter.reading(day(0) + 5 * HOUR, 0, None, (Actual, 0)).stated(0), json!([2300, false, 60, 60]));

        // A gap lies between a first and a last interval, wherever those are.
        assert_eq!(meter.hours([30], Actual).stated(1), json!([100, false, 6 * 60, 0]));
        assert_eq!(meter.hours([72], Actual).stated(1), json!([100, false, 23 * 60, 0]));
        assert_eq!(meter.reading(day(3), 0, None, (Actual, 0)).stated(1), json!([100, false, 6 * 60, 0]));
    }
}

#[test]
fn a_minute_between_intervals_and_a_retirement_are_no_gaps() {
    for mut meter in meters(RuleSet::NEWEST) {
        (0..25).for_each(|hour| _ = meter.reading(day(0) + hour * HOUR, HOUR - MINUTE, Some(1), (Actual, 0)));
        assert_eq!(meter.stated(0), json!([24, true, 0, 0]));
        assert_eq!(meter.reading(day(0) + HOUR, 0, None, (Actual, 0)).stated(0), json!([23, false, 61, 0]));
        meter.reading(day(0) + HOUR - MINUTE, 0, Some(-1), (Actual, 0));
        assert_eq!(meter.stated(0), json!([22, true, 0, 0]));
        let retune = json!({"retune": [{"name": "it", "params": {"no_meter": -2}}]});
        assert_eq!(meter.edit(retune, None).stated(0), json!([22, false, 61, 0]));
    }
}

#[test]
fn a_dial_has_no_gaps_and_both_rises_beside_its_estimate_are_estimated() {
    for (per, length_ms) in [(None, 0), (Some("meter"), 0), (None, HOUR), (Some("meter"), HOUR)] {
        let mut meter = Meter::new(&signals("register", &json!({})), per, RuleSet::NEWEST);
        for (hour, quality) in [(0, Actual), (20, Estimated), (26, Actual)] {
            meter.reading(day(0) + hour * HOUR, length_ms, Some(hour as i64), (quality, 0));
        }
        assert_eq!([meter.stated(0), meter.stated(1)[3].clone()], [json!([24, true, 0, 24 * 60]), json!(2 * 60)]);
    }
}

#[test]
fn gaps_outlast_their_readings_and_follow_an_edit_of_the_periods() {
    let forgetful = Meter::new(&signals("total", &json!({"remember": 4})), None, RuleSet::NEWEST);
    for (nth, mut meter) in [forgetful].into_iter().chain(meters(RuleSet::NEWEST)).enumerate() {
        for hour in (0..60).filter(|hour| ![3, 30].contains(hour)) {
            meter.hours([hour], if hour == 40 { Estimated } else { Actual }).settle();
        }
        assert_eq!([meter.stated(0), meter.stated(1)], [json!([2300, false, 60, 0]), json!([2300, false, 60, 60])]);
        if nth > 0 {
            meter.edit(json!({"retune": [{"name": "it", "params": {"period": "month"}}]}), Some(day(0)));
            assert_eq!(meter.stated(0), json!([5800, false, 120, 60]));
        }
    }
}

#[test]
fn the_raise_issues_no_statement_and_counts_only_later_periods() {
    for mut meter in meters(RuleSet::Five) {
        meter.hours([0, 23], Actual).settle();
        meter.now_ms += 2 * DAY;
        let (issued, before) = (meter.settle(), meter.rows("it"));
        assert_eq!((issued.len(), meter.upgrade()), (2, vec![]));
        let unknown = json!({"missing_ms": null, "estimated_ms": null});
        assert_eq!(meter.rows("it"), Vec::from_iter(before.into_iter().map(|row| with(row, &unknown))));

        assert_eq!(meter.hours([5], Estimated).stated(0), json!([300, true, null, null]));
        assert_eq!(meter.hours([25, 47], Actual).stated(1), json!([200, false, 22 * 60, 0]));
        // This one had a statement, but no reading.
        assert_eq!(meter.hours([40 * 24 + 23], Actual).stated(40), json!([100, false, 23 * 60, 0]));
    }
}

#[test]
fn the_gaps_of_a_source_tell_forgotten_times_from_missing_ones() {
    let signals = [source("wh", "last"), reactor("it", "total", &["wh"], json!({}))];
    let mut meter = Meter::new(&signals, Some("meter"), RuleSet::NEWEST);
    let query = |meter: &mut Meter| {
        SeriesQuery::for_gaps(meter.rig.whole.graph(), meter.rig.id("wh"), Some(7), day(0)..day(9000), None)
    };
    meter.hours([5, 7], Actual).settle();
    meter.now_ms = day(8001);
    meter.hours([8000 * 24], Estimated).settle();
    let query = query(&mut meter).unwrap();
    let (page, _) = meter.rig.whole.extract(&query).page((0, 0)).unwrap();
    let gaps = Vec::from_iter(page.keys[0].1.iter().filter_map(Gap::of_row));
    assert_eq!(
        Vec::from_iter(gaps.iter().map(|it| it.cause.name())),
        ["missing", "forgotten", "missing", "estimated", "missing"]
    );
    assert!(gaps.windows(2).all(|pair| pair[0].end_ms == pair[1].start_ms), "{gaps:?}");
    assert!(gaps[1].start_ms == day(0) + 5 * HOUR && gaps[1].end_ms >= day(0) + 8 * HOUR, "{gaps:?}");
}

#[test]
fn a_source_that_becomes_the_meter_again_is_read_again() {
    let mut signals = Vec::from(signals("total", &json!({})));
    signals.insert(0, source("other", "last"));
    for mut meter in Meter::both(&signals) {
        let by = |name| {
            let it = with(signals[3].clone(), &json!({"inputs": ["used", name]}));
            json!({"reactors": [with(it.clone(), &json!({"params": with(it["params"].clone(), &json!({"meter": name}))}))]})
        };
        meter.hours([0, 23], Actual).settle();
        meter.edit(by("other"), Some(0)).hours(1..23, Estimated).settle();
        assert_eq!(meter.edit(by("wh"), Some(0)).stated(0), json!([2400, true, 0, 22 * 60]));
    }
}

#[test]
fn new_terms_leave_what_an_interval_has_covered_beyond_an_expired_point() {
    let mut meter = Meter::new(&signals("total", &json!({"remember": 2})), None, RuleSet::NEWEST);
    meter.reading(day(0), 10 * HOUR, Some(100), (Actual, 0)).reading(day(0) + HOUR, 0, Some(0), (Actual, 0)).settle();
    (10..12).for_each(|hour| _ = meter.hours([hour], Actual).settle());
    assert_eq!(meter.stated(0)[2], 0);
    assert_eq!(meter.edit(json!({"retune": [{"name": "it", "params": {"no_meter": -2}}]}), None).stated(0)[2], 0);
}

#[test]
fn the_time_from_an_expired_point_to_the_next_interval_has_no_counts_in_a_new_invoice() {
    let [wh, used, it] = signals("total", &json!({"remember": 2}));
    let other = with(it.clone(), &json!({"name": "other"}));
    let mut meter = Meter::new(&[wh, used, other], None, RuleSet::NEWEST);
    meter.hours([0], Actual);
    (1..6).for_each(|hour| _ = meter.reading(day(0) + hour * HOUR, 0, Some(0), (Actual, 0)).rig.wave(day(40)));
    meter.edit(json!({"reactors": [it]}), Some(day(1)));
    assert_eq!(meter.hours([2 * 24 + 5], Actual).stated(2), json!([100, false, null, null]));
    assert_eq!(meter.hours([3 * 24 + 23], Actual).stated(3), json!([100, false, 23 * 60, 0]));
    assert_eq!(meter.reading(day(2) + 5 * HOUR, 0, None, (Actual, 0)).stated(3), json!([100, true, null, null]));
}
