//! A meter's amounts and signs of life belong to the meter, whoever reads it and whenever.

use crate::meters::{amend, by_all_rules};
use crate::rig::{Rig, reactor, source};
use serde_json::{Value as Json, json};

const QUARTER: u64 = 900_000;
const HOUR: u64 = 4 * QUARTER;
const DAY: u64 = 24 * HOUR;
/// A midnight in UTC.
const NOW: u64 = 1_799_193_600_000;

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!({}))
}

/// Gives the last reading an end, or takes its value away.
fn until(rig: &mut Rig, until_ms: u64) -> &mut Rig {
    rig.updates.last_mut().unwrap().until_ms = Some(until_ms);
    rig
}

fn withdraw(rig: &mut Rig, at_ms: u64) -> &mut Rig {
    rig.reading("m", 0, 0, Some(at_ms)).updates.last_mut().unwrap().value = None;
    rig
}

#[test]
fn a_rise_is_priced_and_booked_in_the_hour_in_which_it_was_used() {
    let night = json!({"zone": "UTC", "price": 10, "rates": [{"from": "22:00", "to": "06:00", "price": 4}]});
    let signals = [
        source("m", "last"),
        reactor("price", "tariff", &[], night),
        plain("used", "register", &["m"]),
        plain("bill", "bill", &["price", "used"]),
        reactor("today", "so_far", &["bill"], json!({"zone": "UTC", "period": "day"})),
    ];
    let ends = by_all_rules(&signals, |rig| {
        for hour in 0..27 {
            let shows = 1000 + 7 * [5, 23].iter().filter(|&&used| used < hour).count();
            rig.reading("m", 0, shows, Some(NOW + hour * HOUR)).wave(NOW + 27 * HOUR);
        }
        [rig.get("bill"), rig.get("today")]
    });
    assert_eq!(ends, [[98, 28], [98, 28], [56, 0]]);
}

#[test]
fn a_meters_reach_grows_with_the_time_between_its_readings() {
    let used_after = |days: u64, shows: u64| {
        let [_, past, present] = by_all_rules(&[source("m", "last"), plain("used", "register", &["m"])], |rig| {
            rig.reading("m", 0, 5000, Some(NOW - QUARTER)).reading("m", 0, 5010, Some(NOW));
            rig.reading("m", 0, shows, Some(NOW + days * DAY)).wave(NOW + days * DAY).get("used")
        });
        [past, present]
    };
    assert_eq!(used_after(3, 5010 + 2880), [10, 2890]);
    assert_eq!(used_after(3, 5010 + 28_800), [10, 28_810]);
    assert_eq!(used_after(3, 5010 + 28_801), [10, 10]);
    assert_eq!(used_after(30, 999_999), [10, 10], "a code for no value");
}

#[test]
fn a_net_meter_runs_both_ways_and_still_doubts() {
    let used_by = |params: Json, dial: &[i64]| {
        let mut rig = Rig::new(&[source("m", "last"), reactor("used", "register", &["m"], params)]);
        (0..).zip(dial).for_each(|(hour, &shows)| _ = rig.reading("m", 0, shows, Some(NOW + hour * HOUR)));
        rig.wave(NOW + DAY).get("used")
    };
    assert_eq!(used_by(json!({"net": true}), &[5000, 5010, 4990, 4995]), -5);
    assert_eq!(used_by(json!({"net": true}), &[500, 510, 0, 999_999, 490, 0, 0, 495]), -5);
    assert_eq!(used_by(json!({"net": true}), &[50_000, 50_010, 30, 25]), 5, "a new meter");
    assert_eq!(used_by(json!({"net": true, "rollover": 1000}), &[20, 10, 995, 990, 3]), -17);
}

#[test]
fn energy_spans_the_time_for_which_a_sample_holds() {
    let today = |params: Json, write: &dyn Fn(&mut Rig) -> &mut Rig| {
        let so_far = reactor("today", "so_far", &["kwh"], json!({"zone": "UTC", "period": "day"}));
        let mut rig = Rig::new(&[source("m", "last"), reactor("kwh", "energy", &["m"], params), so_far]);
        write(rig.reading("m", 0, 8, Some(NOW - QUARTER))).wave(NOW + 9 * HOUR);
        [rig.get("kwh"), rig.get("today")]
    };
    assert_eq!(today(json!({}), &|rig| rig), [0.0, 0.0]);
    assert_eq!(today(json!({}), &|rig| rig.reading("m", 0, 1, Some(NOW + QUARTER))), [4.0, 2.0]);
    assert_eq!(today(json!({}), &|rig| rig.reading("m", 0, 1, Some(NOW + 5 * HOUR))), [8.0, 6.0]);
    assert_eq!(today(json!({"interval_ms": HOUR}), &|rig| rig), [8.0, 0.0]);
    for params in [json!({}), json!({"interval_ms": HOUR})] {
        assert_eq!(today(params, &|rig| until(rig, NOW + 7 * QUARTER)), [16.0, 14.0]);
    }
}

#[test]
fn a_rise_is_one_update_at_its_end_and_a_withdrawn_reading_is_none() {
    let over = |kind, input| reactor(&format!("{input}/{kind}"), kind, &[input], json!({"ms": HOUR}));
    let mut signals = vec![source("m", "last"), plain("used", "register", &["m"])];
    for input in ["m", "used"] {
        signals.extend([
            plain(&format!("{input}/count"), "count", &[input]),
            over("window", input),
            over("peak", input),
            over("fresh_sum", input),
        ]);
    }
    let shown = |rig: &mut Rig| {
        ["m", "used"].map(|it| ["count", "window", "peak", "fresh_sum"].map(|kind| rig.get(&format!("{it}/{kind}"))))
    };
    let mut rig = Rig::new(&signals);
    for (ago, shows) in [(9, 100), (3, 160), (2, 165), (1, 172)] {
        rig.reading("m", 0, shows, Some(NOW - ago * QUARTER));
    }
    assert_eq!(shown(rig.wave(NOW)), [[4, 497, 172, 172], [3, 72, 60, 7]]);
    assert_eq!(shown(withdraw(&mut rig, NOW - 3 * QUARTER).wave(NOW)), [[3, 337, 172, 172], [2, 72, 65, 7]]);
    assert_eq!(shown(withdraw(&mut rig, NOW - QUARTER).wave(NOW)), [[2, 165, 165, 165], [1, 65, 65, 65]]);
    assert!(withdraw(&mut rig, NOW - 2 * QUARTER).wave(NOW).error("m/fresh_sum").contains("lack of a reading"));
}

#[test]
fn a_meter_that_has_left_a_register_is_not_among_its_fresh_ones() {
    let mut signals = Vec::from(["a", "b", "c"].map(|name| source(name, "last")));
    signals.extend([plain("tx1", "register", &["a", "b"]), plain("tx2", "register", &["c"])]);
    let kinds = [("fresh_sum", DAY), ("fresh_keys", DAY), ("stale_keys", 4000)];
    signals.extend(kinds.map(|(kind, ms)| reactor(kind, kind, &["tx1", "tx2"], json!({"ms": ms}))));
    let report = |rig: &mut Rig, step: u64, at_ms| {
        for (name, rise) in [("a", 100), ("b", 10), ("c", 1)] {
            rig.reading(name, 0, 1000 + step * rise, Some(at_ms));
        }
        rig.wave(at_ms);
    };
    let shown = |rig: &Rig| [rig.get("fresh_sum"), rig.get("fresh_keys"), rig.get("stale_keys")["count"].clone()];
    let mut rig = Rig::new(&signals);
    (0..2).for_each(|step| report(&mut rig, step, NOW + step));
    amend(&mut rig, "inputs", &[("tx1", json!(["b"])), ("tx2", json!(["c", "a"]))]);
    assert_eq!(shown(rig.wave(NOW + 2)), [111, 3, 0]);
    report(&mut rig, 2, NOW + 5000);
    assert_eq!(shown(&rig), [111, 3, 0]);
}

#[test]
fn an_added_reader_knows_the_meters_that_have_gone_silent() {
    let mut signals = vec![source("tx", "sum_by_key")];
    let mut rig = Rig::new(&signals);
    rig.reading("tx", 1, 100, Some(NOW - 2 * DAY)).reading("tx", 2, 100, Some(NOW - QUARTER));
    rig.reading("tx", 30, 100, None).wave(NOW);
    signals.extend(["stale_keys", "fresh_sum"].map(|kind| reactor(kind, kind, &["tx"], json!({"ms": HOUR}))));
    assert_eq!(rig.edit_to(&signals).wave(NOW + 1).get("fresh_sum"), 200);
    assert_eq!(rig.get("stale_keys")["meters"], json!([["tx", 1]]));
}

/// A meter of each sort that no source can tell the keys of, read by `a`, then by nobody, and then by `b`.
fn after_a_vacancy(kind: &str, params: &Json, dials: [&[i64]; 3]) -> Vec<[Json; 2]> {
    let case = |(merge, input, keys): (&str, &str, &[u64])| {
        let mut signals = vec![source("m", merge), source("other", "last"), plain("level", "max", &["m"])];
        signals.extend([("a", input), ("b", "other")].map(|(name, it)| reactor(name, kind, &[it], params.clone())));
        let mut rig = Rig::new(&signals);
        for (shown, reader) in dials.into_iter().zip([("a", input), ("a", "other"), ("b", input)]) {
            let mut now_ms = rig.time_ms.max(NOW) + 1;
            amend(&mut rig, "inputs", &[(reader.0, json!([reader.1]))]).wave(now_ms);
            for &value in shown {
                keys.iter().for_each(|&key| _ = rig.reading("m", key, value * 2 / keys.len() as i64, None));
                now_ms += 1;
                rig.wave(now_ms);
            }
        }
        [rig.get("a"), rig.get("b")]
    };
    [("last", "m", &[3, 900][..]), ("sum", "m", &[3, 900]), ("last", "level", &[0])].map(case).into()
}

#[test]
fn undated_meters_lose_nothing_in_two_edits() {
    let vacancy = Vec::from_iter((600_000..).step_by(10).take(30));
    let dials = [&[500_000, 500_010][..], &vacancy, &[0, 1, 600_300, 600_310]];
    assert_eq!(after_a_vacancy("register", &json!({}), dials), [[20, 40]; 3]);
    let fresh = after_a_vacancy("fresh_sum", &json!({"ms": HOUR}), [&[5], &[7], &[]]);
    assert_eq!(Vec::from_iter(fresh.into_iter().map(|[_, new]| new)), [14; 3]);
}

#[test]
fn a_correction_of_any_age_reaches_a_moved_meters_reach() {
    let signals =
        [source("m", "last"), source("x", "last"), plain("a", "register", &["m"]), plain("b", "register", &["x"])];
    let mut rig = Rig::new(&signals);
    (1..100).for_each(|ago| _ = rig.reading("m", 0, 500_000 - 10 * ago, Some(NOW - ago * QUARTER)));
    rig.reading("m", 0, 400_000, Some(NOW - 100 * QUARTER)).reading("m", 0, 500_000, Some(NOW)).wave(NOW - 1);
    amend(&mut rig, "inputs", &[("a", json!(["x"])), ("b", json!(["m"]))]).wave(NOW);
    assert_eq!(rig.reading("m", 0, 999_999, Some(NOW + 1)).wave(NOW + 1).get("b"), 499_999);
    rig.reading("m", 0, 499_000, Some(NOW - 100 * QUARTER)).wave(NOW + 2);
    assert_eq!([rig.get("a"), rig.get("b")], [1000, 0]);
}

#[test]
fn a_peak_for_ever_forgets_what_its_sources_have() {
    let signals = [
        json!({"name": "m", "remember": 10}),
        plain("used", "register", &["m"]),
        plain("peak", "peak", &["m", "used"]),
    ];
    let mut rig = Rig::new(&signals);
    (0..3000).for_each(|nth| _ = rig.reading("m", 0, 5 * nth, Some(NOW + nth)).wave_without_failover(NOW + nth));
    assert_eq!(rig.get("peak"), 14_995);
    assert!(rig.engine.save().iter().skip(1).all(|(_, state)| state.bytes() < 1000));
}
