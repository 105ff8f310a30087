//! Kinds of readings that other products are reported to get wrong, each with its right result.

use crate::rig::{Rig, graph, reactor, source};
use serde_json::{Value as Json, json};
use wavefront_graph::{Cause, Kinds, RuleSet, WaveTime};

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;
const DAY: u64 = 24 * HOUR;
/// 6 January 2027, in UTC.
const MIDNIGHT: u64 = 1_799_193_600_000;
const NOON: u64 = MIDNIGHT + 12 * HOUR;
const YESTERDAY: u64 = MIDNIGHT - DAY;

fn over(name: &str, inputs: &[&str]) -> Json {
    reactor(name, name, inputs, json!({}))
}

/// As stored waves are replayed.
fn by_past_rules(signals: &[Json]) -> Rig {
    Rig::of(graph(&Kinds::standard(), signals).unwrap().under(RuleSet::Three))
}

fn float(name: &str) -> Json {
    json!({"name": name, "type": "float"})
}

fn daily(kind: &str, input: &str) -> Json {
    reactor(kind, kind, &[input], json!({"zone": "UTC", "period": "day"}))
}

fn night_tariff(name: &str) -> Json {
    reactor(
        name,
        "tariff",
        &[],
        json!({"zone": "UTC", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]}),
    )
}

fn set_aside(rig: &Rig, name: &str) -> Vec<(u64, Cause)> {
    let aside = rig.engine.set_aside(rig.id(name));
    aside.iter().flat_map(|aside| &aside.readings).map(|reading| (reading.at_ms, reading.cause)).collect()
}

/// What a register shows after each reading, which is the same whether they have dates or not.
fn register(params: Json, dial: &[i64]) -> Vec<Json> {
    let [dated, undated] = [true, false].map(|is_dated| {
        let mut rig = Rig::new(&[source("m", "last"), reactor("used", "register", &["m"], params.clone())]);
        let step = |(at_ms, &shows): (u64, &i64)| {
            rig.reading("m", 0, shows, is_dated.then_some(at_ms)).wave(at_ms).get("used")
        };
        (NOON..).zip(dial).map(step).collect::<Vec<_>>()
    });
    assert_eq!(dated, undated);
    dated
}

#[test]
fn a_reading_sent_four_times_counts_once() {
    let mut rig = Rig::new(&[float("m"), over("total", &["m"]), over("count", &["m"])]);
    rig.reading("m", 0, 26.6, Some(NOON)).reading("m", 0, 26.6, Some(NOON)).wave(NOON);
    rig.reading("m", 0, 26.6, Some(NOON)).reading("m", 0, 26.6, Some(NOON)).wave(NOON + 1);
    assert_eq!([rig.get("total"), rig.get("count")], [json!(26.6), json!(1)]);
    assert!(rig.changed.is_empty());
}

#[test]
fn a_correction_replaces_unless_its_revision_is_lower() {
    let (mut rig, half_past) = (Rig::new(&[source("m", "last"), over("total", &["m"])]), Some(NOON + 30 * MINUTE));
    rig.reading("m", 0, 500, Some(NOON)).reading("m", 0, 400, half_past).wave(NOON + HOUR);
    assert_eq!(rig.reading("m", 0, 420, half_past).wave(NOON + HOUR).get("total"), 920);
    rig.reading("m", 0, 420, half_past).revision(2).wave(NOON + HOUR);
    rig.reading("m", 0, 1, half_past).revision(1).wave(NOON + HOUR);
    assert_eq!([rig.get("m"), rig.get("total")], [420, 920]);
}

#[test]
fn prices_and_readings_of_one_file_meet_at_their_own_times() {
    let mut rig = Rig::new(&[source("price", "last"), source("m", "last"), over("bill", &["price", "m"])]);
    let at = |minutes: u64| Some(YESTERDAY + minutes * MINUTE);
    rig.reading("price", 0, 10, at(120)).reading("m", 0, 5, at(150));
    assert_eq!(rig.reading("price", 0, 40, at(1080)).reading("m", 0, 1, at(1110)).wave(NOON).get("bill"), 90);
    assert_eq!(rig.reading("price", 0, 20, at(140)).wave(NOON + 1).get("bill"), 140, "a late price");
    assert_eq!(rig.reading("price", 0, 30, at(1080)).wave(NOON + 2).get("bill"), 130, "a revised price");
}

#[test]
fn a_reading_from_the_night_has_the_nights_tariff() {
    let mut rig = Rig::new(&[source("m", "last"), night_tariff("price"), over("bill", &["price", "m"])]);
    assert_eq!(rig.reading("m", 0, 100, Some(MIDNIGHT - HOUR)).wave(NOON).get("bill"), 400);
}

#[test]
fn yesterdays_reading_closes_yesterday_again() {
    let mut rig =
        Rig::new(&[source("m", "last"), over("total", &["m"]), daily("so_far", "total"), daily("close", "total")]);
    rig.wave(YESTERDAY).write("m", 1).wave(YESTERDAY + HOUR).write("m", 5).wave(NOON);
    let statement =
        |amount, revision| json!({"start_ms": YESTERDAY, "end_ms": MIDNIGHT, "amount": amount, "revision": revision});
    assert_eq!(rig.get("close"), statement(1, 0));
    rig.reading("m", 0, 700, Some(NOON - DAY)).wave(NOON + 1);
    assert_eq!([rig.get("m"), rig.get("so_far"), rig.get("close")], [json!(5), json!(5), statement(701, 1)]);
}

#[test]
fn periods_from_before_the_first_wave_close_one_a_wave_oldest_first() {
    let mut rig = Rig::new(&[source("m", "last"), over("total", &["m"]), daily("close", "total")]);
    rig.reading("m", 0, 1, Some(NOON - DAY)).reading("m", 0, 9, Some(NOON - 9 * DAY)).reading(
        "m",
        0,
        4,
        Some(MIDNIGHT),
    );
    let closed = [NOON, NOON + 1, NOON + DAY].map(|time_ms| rig.wave(time_ms).get("close"));
    let closed = closed.map(|it| (it["start_ms"].as_u64().unwrap(), it["amount"].as_u64().unwrap()));
    assert_eq!(closed, [(MIDNIGHT - 9 * DAY, 9), (YESTERDAY, 1), (MIDNIGHT, 4)]);
}

#[test]
fn a_register_survives_real_meters() {
    let plain = |dial| register(json!({}), dial);
    assert_eq!(plain(&[40000, 40001, 0, 40002]), [0, 1, 1, 2], "a zero for one poll");
    assert_eq!(plain(&[40000, 40001, 0, 0, 0, 40002]), [0, 1, 1, 1, 1, 2], "or several");
    assert_eq!(plain(&[1000, 1001, 4294967295, 1002, 1003]), [0, 1, 1, 2, 3], "a code for no value");
    assert_eq!(plain(&[1000, 65535, 65535, 1002]), [0, 0, 0, 2], "twice, and before any rise");
    assert_eq!(plain(&[55300, 55310, 0, 5, 12]), [0, 10, 10, 15, 22], "a new meter");
    assert_eq!(plain(&[1000, 1010, 1005, 1007, 1012]), [0, 10, 10, 10, 12], "a dip");
    assert_eq!(plain(&[40000, 40001, 0, 5, 40002]), [0, 1, 1, 6, 2], "a long dip");
    assert_eq!(plain(&[1000, 1001, 501001, 501003]), [0, 1, 1, 500003], "a real jump");
    let five_digits = |dial| register(json!({"rollover": 100_000}), dial);
    assert_eq!(five_digits(&[99990, 99998, 3, 99999, 7]), [0, 8, 13, 13, 17]);
    assert_eq!(five_digits(&[99990, 99998, 0, 4]), [0, 8, 8, 14]);
    assert_eq!(five_digits(&[55300, 55310, 0, 5]), [0, 10, 10, 15]);
}

#[test]
fn a_register_feeds_a_bill() {
    let price = json!({"name": "price", "initial": 30});
    let mut rig =
        Rig::new(&[source("m", "last"), price, over("register", &["m"]), over("bill", &["price", "register"])]);
    (0..4).for_each(|step| _ = rig.write("m", 1000 + step).wave(NOON + step));
    assert_eq!(rig.get("bill"), 90);
}

#[test]
fn a_register_takes_floats() {
    let mut rig = Rig::new(&[float("m"), over("register", &["m"])]);
    assert_eq!(rig.write("m", 1200.5).wave(NOON).write("m", 1200.75).wave(NOON + 1).get("register"), 0.25);
}

#[test]
fn an_alarm_for_low_voltage_waits_for_a_reading() {
    let under = |on_delay_ms| {
        reactor(
            "alarm",
            "threshold",
            &["volts"],
            json!({"on_below": 207, "off_above": 210, "on_delay_ms": on_delay_ms}),
        )
    };
    let sag = reactor("sag", "linear", &["volts"], json!({"weights": [-1], "offset": 207}));
    let by_sign = reactor("alarm", "threshold", &["sag"], json!({"on_above": 0, "off_below": -3}));
    for alarm in [vec![under(0)], vec![under(500)], vec![sag, by_sign]] {
        let with = |volts: Json| graph(&Kinds::standard(), &[&alarm[..], &[volts]].concat());
        let refusal = with(json!({"name": "volts"})).unwrap_err().to_string();
        assert!(refusal.contains(r#"source "volts""#) && refusal.contains("starts_empty"), "{refusal}");
        assert!(with(json!({"name": "volts", "initial": 0})).is_ok());
        let mut rig = Rig::of(with(json!({"name": "volts", "starts_empty": true})).unwrap());
        assert!(rig.wave(NOON).error("alarm").contains("volts: no value"));
        let mut after = |step: u64, volts| {
            rig.write("volts", volts).wave(NOON + step * 1000).wave(NOON + step * 1000 + 500).get("alarm")
        };
        assert_eq!([after(1, 230), after(2, 206), after(3, 210), after(4, 211)], [false, true, true, false]);
    }
}

#[test]
fn a_dead_meter_is_seen_and_left_out() {
    let fresh = |kind| reactor(kind, kind, &["tx"], json!({"ms": 2000}));
    let mut rig = Rig::new(&[source("tx", "sum_by_key"), fresh("fresh_sum"), fresh("fresh_keys"), fresh("stale_keys")]);
    rig.reading("tx", 1, 600, None).reading("tx", 2, 7, None).wave(NOON);
    assert_eq!([rig.get("fresh_sum"), rig.get("fresh_keys")], [607, 2]);
    (1..=8).for_each(|step| _ = rig.reading("tx", 2, 7, None).wave(NOON + step * 250));
    assert_eq!([rig.get("fresh_sum"), rig.get("fresh_keys")], [7, 1]);
    assert_eq!(rig.get("stale_keys"), json!({"count": 1, "meters": [["tx", 1]]}));
    let after_outage = WaveTime::from(rig.time_ms).then(NOON + HOUR, NOON + HOUR);
    assert_eq!(rig.wave(after_outage).get("fresh_sum"), 7, "the cluster's own outage does not count");
    (1..=8).for_each(|step| _ = rig.wave(NOON + HOUR + step * 250));
    assert!(rig.error("fresh_sum").contains("no value"));
}

#[test]
fn a_sum_can_leave_out_what_has_no_value() {
    let empty = |name| json!({"name": name, "merge": "sum_by_key", "starts_empty": true});
    let sums = ["sum", "sum_known", "count_known"].map(|kind| over(kind, &["a", "b"]));
    let mut rig = Rig::new(&[&sums[..], &[empty("a"), empty("b")]].concat());
    rig.write("a", 0).wave(NOON);
    assert_eq!([rig.get("sum_known"), rig.get("count_known")], [0, 1]);
    assert!(rig.error("sum").starts_with("b: no value"));
    rig.write("b", 4).wave(NOON);
    assert_eq!([rig.get("sum"), rig.get("sum_known"), rig.get("count_known")], [4, 4, 2]);
}

#[test]
fn readings_of_a_time_that_may_be_right_wait_until_the_clocks_are_believed() {
    let mut rig = Rig::new(&[json!({"name": "m"}), over("total", &["m"])]);
    let (live, ahead) = (NOON + HOUR + MINUTE, NOON + HOUR + MINUTE + 1);
    rig.reading("m", 0, 1, Some(live)).reading("m", 0, 2, Some(ahead)).wave(WaveTime::from(NOON).with_doubt(HOUR));
    assert_eq!(rig.get("total"), 0);
    assert_eq!(set_aside(&rig, "m"), [(ahead, Cause::TooFarAhead)]);
    assert_eq!(rig.wave(ahead).get("total"), 1);
}

#[test]
fn what_is_too_far_ahead_or_forgotten_is_set_aside_and_may_be_sent_again() {
    let mut rig = Rig::new(&[json!({"name": "m", "remember": 2}), over("total", &["m"])]);
    let ahead = NOON + MINUTE + 1;
    for (value, at_ms) in [(1, NOON - 3), (2, NOON - 2), (4, NOON + MINUTE), (8, ahead)] {
        rig.reading("m", 0, value, Some(at_ms));
    }
    assert_eq!(rig.wave(NOON).reading("m", 0, 16, Some(NOON - 3)).wave(NOON).get("total"), 7);
    assert_eq!(set_aside(&rig, "m"), [(ahead, Cause::TooFarAhead), (NOON - 3, Cause::Forgotten)]);
    assert_eq!(rig.reading("m", 0, 8, Some(ahead)).wave(NOON + 1).get("total"), 15);
}

#[test]
fn a_file_takes_back_no_correction_but_its_own_even_of_a_reading_that_waits() {
    let [plain, a, b] = [0, 1, 2].map(|file| wavefront_graph::Provenance { file, ..Default::default() });
    let insisting = wavefront_graph::Provenance { insists: true, ..a };
    let many = || (100..117).map(|value| (plain, value, 0));
    let cases: [(Vec<_>, i64); 8] = [
        (vec![(plain, 9, 0), (a, 900, 0)], 9),
        (vec![(b, 9, 0), (plain, 8, 0), (a, 900, 0), (b, 9, 0)], 8),
        (vec![(a, 9, 0), (a, 900, 0)], 900),
        (vec![(b, 9, 0), (plain, 900, 0)], 900),
        (vec![(plain, 9, 0), (insisting, 900, 0), (b, 9, 0)], 900),
        (vec![(plain, 9, 0), (a, 900, 1), (b, 9, 1)], 9),
        (many().chain([(a, 900, 0), (a, 115, 0), (a, 5, 0)]).collect(), 116),
        (many().skip(1).chain([(a, 5, 0)]).collect(), 5),
    ];
    for ((steps, expected), at_ms) in cases.iter().flat_map(|case| [(case, NOON), (case, NOON + HOUR)]) {
        let mut rig = by_past_rules(&[json!({"name": "m", "ahead_ms": DAY}), over("total", &["m"])]);
        for &(provenance, value, revision) in [(a, 900, 0)].iter().chain(steps) {
            rig.provenance = provenance;
            rig.reading("m", 0, value, Some(at_ms)).revision(revision).wave(NOON);
        }
        assert_eq!(rig.wave(NOON + HOUR).get("total"), *expected, "{steps:?}");
    }
}

#[test]
fn what_yields_fills_gaps_and_corrects_only_itself_and_the_rest_is_listed() {
    let [plain, a, b] =
        [0, 1, 2].map(|file| wavefront_graph::Provenance { file, yields: file > 0, ..Default::default() });
    let cases: [(&[_], i64, usize); 6] = [
        (&[(a, 900, 0), (a, 9, 0)], 9, 0),
        (&[(a, 900, 0), (a, 9, 0), (b, 900, 0), (b, 9, 0)], 9, 1),
        (&[(a, 900, 0), (plain, 9, 0), (a, 8, 0)], 9, 1),
        (&[(plain, 9, 0), (a, 900, 0)], 9, 1),
        (&[(plain, 9, 0), (a, 9, 0), (a, 900, 0)], 9, 1),
        (&[(plain, 9, 0), (a, 900, 1)], 900, 0),
    ];
    for (&(steps, total, listed), at_ms) in cases.iter().flat_map(|case| [(case, NOON), (case, NOON + HOUR)]) {
        let mut rig = by_past_rules(&[json!({"name": "m", "ahead_ms": DAY}), over("sum", &["m"])]);
        rig.reading("m", 0, 0, Some(NOON - 1)).wave(NOON);
        for &(provenance, value, revision) in steps {
            rig.provenance = provenance;
            rig.reading("m", 0, value, Some(at_ms)).revision(revision).wave(NOON);
        }
        assert_eq!(rig.wave(NOON + HOUR).get("sum"), total, "{steps:?}");
        assert_eq!(rig.engine.kept_out(rig.id("m")).map_or(0, |it| it.readings.len()), listed, "{steps:?}");
    }
}

#[test]
fn after_many_corrections_a_devices_last_word_counts_unless_it_was_lately_replaced() {
    for (is_latest, value, total) in
        [(true, 500, 500), (true, 39, 40), (true, 24, 40), (false, 500, 40), (false, 1, 40)]
    {
        let mut rig = by_past_rules(&[source("m", "last"), over("sum", &["m"])]);
        (1..=40).for_each(|value| _ = rig.reading("m", 0, value, Some(NOON)).wave(NOON));
        rig.provenance = wavefront_graph::Provenance { file: 1, is_latest, ..Default::default() };
        assert_eq!(rig.reading("m", 0, value, Some(NOON)).wave(NOON).get("sum"), total, "{value}");
    }
}

#[test]
fn a_readings_age_is_judged_by_the_clocks() {
    let mut rig = Rig::new(&[source("m", "last")]);
    rig.reading("m", 0, 1, Some(NOON + HOUR)).wave(WaveTime::default().then(NOON + HOUR, NOON));
    assert_eq!(set_aside(&rig, "m"), [(NOON + HOUR, Cause::TooFarAhead)]);
}

#[test]
fn a_forgotten_reading_is_set_aside_at_once_though_the_clocks_have_fallen_behind_it() {
    let lists = crate::meters::by_both_rules(&[json!({"name": "m", "ahead_ms": DAY, "remember": 2})], |rig| {
        (0..3).for_each(|after_ms| _ = rig.reading("m", 0, 1, Some(NOON + after_ms)).wave(NOON + after_ms));
        rig.reading("m", 0, 2, Some(NOON)).wave(WaveTime::from(NOON + 2).then(NOON + 3, NOON - HOUR));
        set_aside(rig, "m")
    });
    assert_eq!(lists, [vec![], vec![(NOON, Cause::Forgotten)]]);
}

#[test]
fn day_ahead_prices_wait_for_their_hour() {
    let spot = json!({"name": "spot", "ahead_ms": 2 * DAY, "initial": 1});
    let mut rig = Rig::new(&[
        spot,
        source("m", "last"),
        night_tariff("grid"),
        over("sum", &["spot", "grid"]),
        over("bill", &["sum", "m"]),
    ]);
    let night = MIDNIGHT + DAY;
    rig.reading("spot", 0, 20, Some(night)).revision(1).reading("spot", 0, 30, Some(night + HOUR)).wave(NOON);
    rig.reading("spot", 0, 99, Some(night)).write("m", 1).wave(NOON + 1);
    assert_eq!([rig.get("spot"), rig.get("bill")], [1, 11]);
    assert_eq!([rig.wave(night - 1).get("spot"), rig.wave(night).get("spot")], [1, 20]);
    assert_eq!(rig.reading("m", 0, 100, Some(night + MINUTE)).wave(night + 8 * HOUR).get("bill"), 2411);
}

#[test]
fn any_other_price_is_that_of_the_wave_at_the_readings_time() {
    let mut rig =
        Rig::new(&[source("p", "last"), source("m", "last"), over("total", &["p"]), over("bill", &["total", "m"])]);
    rig.write("p", 2).wave(NOON).write("p", 3).wave(NOON + 10);
    rig.reading("m", 0, 1, Some(NOON + 9)).reading("m", 0, 100, Some(NOON + 30));
    assert_eq!(rig.wave(NOON + 20).get("bill"), 502);
    assert_eq!(rig.write("p", 1).wave(NOON + 30).write("p", 1).wave(NOON + 31).get("bill"), 602);
}

#[test]
fn a_bill_that_is_added_later_knows_the_prices_that_the_source_remembers() {
    let before =
        [source("spot", "last"), source("m", "last"), reactor("price", "linear", &["spot"], json!({"weights": [2]}))];
    let mut rig = Rig::new(&before);
    rig.reading("spot", 0, 3, Some(YESTERDAY)).reading("spot", 0, 50, Some(MIDNIGHT)).wave(NOON);
    rig.switch_to(graph(&Kinds::standard(), &[&before[..], &[over("bill", &["price", "m"])]].concat()).unwrap().into());
    assert_eq!(rig.reading("m", 0, 1, Some(NOON - DAY)).wave(NOON + 1).get("bill"), 6);
}

#[test]
fn a_reading_before_the_first_price_waits_for_it() {
    let price = json!({"name": "price", "starts_empty": true});
    let mut rig = Rig::new(&[price, source("m", "last"), over("bill", &["price", "m"])]);
    assert!(rig.reading("m", 0, 2, Some(MIDNIGHT)).wave(NOON).error("bill").contains("no value"));
    assert_eq!(rig.reading("price", 0, 7, Some(NOON)).wave(NOON).get("bill"), 14);
    assert_eq!(rig.reading("price", 0, 5, Some(NOON - HOUR)).wave(NOON).get("bill"), 10);
}

#[test]
fn energy_comes_from_power_samples() {
    let energy = |name, params| reactor(name, "energy", &["kw"], params);
    let mut rig = Rig::new(&[
        source("kw", "last"),
        energy("means", json!({"interval_ms": 15 * MINUTE})),
        energy("held", json!({})),
    ]);
    for (kw, minutes) in [(8, 0), (2, 30), (1, 600), (4, 15)] {
        rig.reading("kw", 0, kw, Some(MIDNIGHT + minutes * MINUTE)).wave(NOON);
    }
    assert_eq!([rig.get("means"), rig.get("held")], [3.75, 5.0]);
}

#[test]
fn readings_from_before_an_upgrade_count_as_forgotten() {
    let old = |time_ms| WaveTime { time_ms, clocks: None, outage_ms: 0 };
    let mut rig = by_past_rules(&[
        source("m", "last"),
        over("total", &["m"]),
        over("register", &["m"]),
        reactor("of", "total", &["register"], json!({})),
    ]);
    rig.reading("m", 0, 5, Some(NOON))
        .reading("m", 0, 5, Some(NOON))
        .reading("m", 0, 6, Some(NOON + 1))
        .wave(old(NOON));
    rig.reading("m", 0, 8, Some(NOON + DAY)).wave(old(NOON + 1));
    assert_eq!([rig.get("total"), rig.get("register"), rig.get("of")], [24, 3, 4]);
    rig.reading("m", 0, 5, Some(NOON)).reading("m", 0, 9, Some(NOON + MINUTE)).wave(NOON + HOUR);
    assert_eq!([rig.get("total"), rig.get("register"), rig.get("of")], [33, 4, 5]);
    assert_eq!(set_aside(&rig, "m"), [(NOON, Cause::Forgotten)]);
}

fn empty_price() -> Json {
    json!({"name": "price", "starts_empty": true})
}

#[test]
fn a_late_reading_splits_the_increment_that_was_the_peak() {
    let mut rig = Rig::new(&[source("m", "last"), over("register", &["m"]), over("peak", &["register", "register"])]);
    rig.reading("m", 0, 100, None).wave(NOON);
    assert_eq!(rig.reading("m", 0, 355, None).wave(NOON + 10).get("peak"), 255);
    assert_eq!(rig.reading("m", 0, 200, Some(NOON + 5)).wave(NOON + 20).get("peak"), 155);
}

#[test]
fn an_undated_reading_comes_before_those_that_are_dated_ahead() {
    let mut rig = Rig::new(&[json!({"name": "m", "remember": 1}), over("register", &["m"])]);
    rig.reading("m", 0, 110, Some(NOON + 1000)).reading("m", 0, 120, Some(NOON + 2000)).wave(NOON);
    assert_eq!(rig.reading("m", 0, 100, None).wave(NOON + 10).get("register"), 20);
}

#[test]
fn a_late_price_gives_no_amount_the_price_of_a_later_wave_in_its_millisecond() {
    let mut rig = Rig::new(&[source("price", "last"), source("m", "last"), over("bill", &["price", "m"])]);
    rig.reading("price", 0, 10, Some(NOON - 5)).reading("m", 0, 2, None).wave(NOON);
    rig.reading("price", 0, 99, None).wave(NOON);
    assert_eq!(
        rig.reading("price", 0, 7, Some(NOON - 1)).reading("price", 0, 10, Some(NOON)).wave(NOON + 1).get("bill"),
        20
    );
}

#[test]
fn amounts_from_before_the_first_price_get_the_late_price_of_their_own_time() {
    let mut rig = Rig::new(&[empty_price(), source("m", "last"), over("bill", &["price", "m"])]);
    rig.reading("m", 0, 2, None).wave(NOON);
    rig.reading("price", 0, 5, Some(NOON - 10)).reading("price", 0, 7, Some(NOON + 10));
    assert_eq!(rig.wave(NOON + 20).get("bill"), 10);
}

#[test]
fn a_period_has_the_growth_of_the_wave_in_which_a_bill_gets_its_first_price() {
    let mut rig = Rig::new(&[empty_price(), float("m"), over("bill", &["price", "m"]), daily("so_far", "bill")]);
    assert_eq!(rig.reading("price", 0, 10, None).reading("m", 0, 0.5, None).wave(NOON).get("so_far"), 5.0);
}
