//! `register` and `energy`, and the kinds that tell which meters still report.

use crate::rig::{Rig, graph, reactor, source};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use wavefront_graph::{Kinds, RuleSet, WaveTime};

const QUARTER: u64 = 900_000;
const HOUR: u64 = 4 * QUARTER;
/// A noon in UTC.
const NOW: u64 = 1_799_236_800_000;

/// Gives what a case ends with by the rules of formats 2 and 3, which their waves keep, and by the present ones.
pub fn by_all_rules<T>(signals: &[Json], case: impl Fn(&mut Rig) -> T) -> [T; 3] {
    [RuleSet::Two, RuleSet::Three, RuleSet::NEWEST].map(|rules| case(&mut under(rules, signals)))
}

/// The first and the last of those.
pub fn by_both_rules<T>(signals: &[Json], case: impl Fn(&mut Rig) -> T) -> [T; 2] {
    [RuleSet::Two, RuleSet::NEWEST].map(|rules| case(&mut under(rules, signals)))
}

pub fn under(rules: RuleSet, signals: &[Json]) -> Rig {
    Rig::of(graph(&Kinds::standard(), signals).unwrap().under(rules))
}

pub fn retune<'a>(rig: &'a mut Rig, name: &str, params: Json) -> &'a mut Rig {
    amend(rig, "params", &[(name, params)])
}

/// One edit that sets this field of some reactors.
pub fn amend<'a>(rig: &'a mut Rig, field: &str, values: &[(&str, Json)]) -> &'a mut Rig {
    let spec = serde_json::to_value(rig.engine.graph().to_spec()).unwrap();
    let mut signals = ["sources", "reactors"].map(|list| spec[list].as_array().unwrap().clone()).concat();
    for (name, value) in values {
        signals.iter_mut().find(|signal| signal["name"] == *name).unwrap()[field] = value.clone();
    }
    rig.edit_to(&signals)
}

fn used_by(dial: &[i64]) -> [Json; 2] {
    by_both_rules(&[source("m", "last"), reactor("used", "register", &["m"], json!({}))], |rig| {
        (NOW..).zip(dial).for_each(|(at_ms, &shows)| _ = rig.reading("m", 0, shows, Some(at_ms)).wave(at_ms));
        rig.get("used")
    })
}

#[test]
fn long_series_end_alike_in_any_order() {
    let over = |name, kind, input| reactor(name, kind, &[input], json!({}));
    let signals = [
        source("m", "sum_by_key"),
        over("register", "register", "m"),
        reactor("dial", "register", &["m"], json!({"rollover": 100_000})),
        over("energy", "energy", "m"),
        over("twice", "energy", "register"),
        over("count", "count", "register"),
        reactor("peak", "peak", &["register", "dial"], json!({})),
        reactor("window", "window", &["register", "dial"], json!({"ms": 100 * HOUR})),
    ];
    for seed in 0..40 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut shows, calm) = ([90_000_i64; 2], [8, 60, 1000][seed as usize % 3]);
        let mut reading = |quarter: u64| {
            let key = random.random_range(0..2);
            shows[key] += random.random_range(0..20) << random.random_range(0..60_i32).saturating_sub(50).max(0);
            let value = match random.random_range(0..calm) {
                0 => 0,
                1 => shows[key] - 15,
                2 => random.random_range(0..300),
                3 => std::mem::replace(&mut shows[key], random.random_range(0..99_000)),
                _ => shows[key],
            };
            (key as u64, value, NOW - (800 - quarter) * QUARTER)
        };
        let mut readings: Vec<_> = (0..800).map(&mut reading).collect();
        let end = |readings: &[(u64, i64, u64)], wave_len| {
            let mut rig = Rig::new(&signals);
            for (count, wave) in readings.chunks(wave_len).enumerate() {
                wave.iter().for_each(|&(key, value, at_ms)| _ = rig.reading("m", key, value, Some(at_ms)));
                _ = if count % 50 == 0 { rig.wave(NOW) } else { rig.wave_without_failover(NOW) };
            }
            signals.iter().map(|signal| rig.get(signal["name"].as_str().unwrap())).collect::<Vec<_>>()
        };
        let in_order = end(&readings, 800);
        let mut estimates: Vec<_> = readings.iter().step_by(7).map(|&it| (it.0, it.1 + 5000, it.2)).collect();
        let late = [800, 30][seed as usize % 2];
        readings.partial_shuffle(random, late);
        estimates.extend(readings);
        assert_eq!(end(&estimates, random.random_range(1..12)), in_order, "seed {seed}");
    }
}

#[test]
fn bad_readings_that_pass_for_a_new_meter_are_taken_back() {
    assert_eq!(used_by(&[1_000_000, 1_000_010, 0, 65_535, 1_000_020, 1_000_030]), [1_000_040, 30]);
    assert_eq!(used_by(&[1_000_000, 1_000_010, 0, 255, 600_000, 1_000_020])[1], 20);
    assert_eq!(used_by(&[500, 510, 0, 5, 520]), [530, 20]);
    assert_eq!(used_by(&[0, 10, 20, 30, 0, 10, 20, 30]), [60, 60], "a counter that starts anew each day");
    let busier: Vec<_> = [5000, 5001].into_iter().chain((0..12).map(|step| 501 * step)).collect();
    assert_eq!(used_by(&busier), [5512, 5512], "a new meter that passes the old one's high");
}

#[test]
fn a_registers_limits_are_exact() {
    assert_eq!(used_by(&[0, 1, 101])[1], 101);
    let (start, rise) = (1 << 55, 1 << 54);
    assert_eq!(used_by(&[start, start + rise]), [rise, rise]);
    assert_eq!(used_by(&[start, start + rise + 1]), [rise + 1, 0], "one more than half the first reading is doubted");
}

#[test]
fn late_events_count_as_a_sources_readings_would() {
    let signals = [
        source("kw", "sum"),
        reactor("means", "energy", &["kw"], json!({"interval_ms": QUARTER})),
        reactor("held", "energy", &["kw"], json!({})),
    ];
    let ends = by_both_rules(&signals, |rig| {
        for quarters in [1..=9, 10..=3000] {
            quarters.rev().for_each(|ago| _ = rig.reading("kw", 0, 4, Some(NOW - ago * QUARTER)));
            rig.wave(NOW);
        }
        [rig.get("means"), rig.get("held")]
    });
    assert_eq!(ends, [[9.0, 8.0], [3000.0, 2999.0]]);
}

#[test]
fn a_reading_that_a_register_cannot_count_makes_it_unknown_until_that_is_accepted() {
    let over = |name, kind, params| reactor(name, kind, &["m"], params);
    let signals = [
        json!({"name": "m", "merge": "sum_by_key", "remember": 1024}),
        over("used", "register", json!({})),
        over("means", "energy", json!({"interval_ms": HOUR})),
        reactor("close", "close", &["used"], json!({"zone": "UTC", "period": "hour"})),
    ];
    let mut rig = Rig::new(&signals);
    (0..1000).for_each(|step| _ = rig.write("m", 100 + step).wave_without_failover(NOW + step));
    assert_eq!(rig.reading("m", 0, 99, Some(NOW - 1)).wave_without_failover(NOW + 1000).get("used"), 1000);
    (0..1100).for_each(|step| _ = rig.reading("m", 1, step, None).wave_without_failover(NOW + 1000 + step));
    let means = rig.get("means").as_f64().unwrap();
    rig.reading("m", 1, 7, Some(NOW)).wave(NOW + HOUR);
    assert!(rig.error("used").contains("2027-01-06T12:00:00Z") && rig.error("close").contains("leave_out_forgotten"));
    assert_eq!(rig.get("means"), means + 7.0, "a mean needs no other sample");
    assert_eq!(rig.engine.set_aside(rig.id("used")).unwrap().count, 1);
    retune(&mut rig, "used", json!({"leave_out_forgotten": true})).wave(NOW + HOUR);
    assert_eq!([rig.get("used"), rig.get("close")["amount"].clone()], [2099, 2099]);
    assert_eq!(retune(&mut rig, "used", json!({})).wave(NOW + HOUR).get("used"), 2099);
}

#[test]
fn no_other_error_hides_an_unknown_register_from_a_close() {
    let mut signals = vec![
        json!({"name": "m", "remember": 1024}),
        source("spot", "sum"),
        reactor("used", "register", &["m"], json!({})),
    ];
    signals.push(reactor("failed", "max", &["spot"], json!({})));
    let kinds = ["bill", "total", "max", "sum_known", "sum"];
    for kind in kinds {
        signals.push(reactor(kind, kind, &["failed", "used"], json!({})));
        signals.push(reactor(&format!("{kind}/close"), "close", &[kind], json!({"zone": "UTC", "period": "hour"})));
    }
    let mut rig = Rig::new(&signals);
    (0..1100).for_each(|step| _ = rig.write("m", step));
    rig.write("spot", i64::MAX)
        .write("spot", 1)
        .wave(NOW)
        .write("m", 1100)
        .wave(NOW + 1)
        .reading("m", 0, 7, Some(NOW - 1))
        .wave(NOW + HOUR);
    assert!(rig.error("used").contains("leave_out_forgotten"));
    kinds.iter().for_each(|kind| assert_eq!(rig.get(kind), rig.get("used"), "{kind}"));
    let (totals, levels) = kinds.split_at(2);
    totals.iter().for_each(|kind| assert_eq!(rig.get(&format!("{kind}/close")), rig.get("used"), "{kind}"));
    levels.iter().for_each(|kind| assert!(rig.error(&format!("{kind}/close")).contains("no right value"), "{kind}"));
}

#[test]
fn a_reading_counts_by_the_params_of_its_time() {
    let energy = [source("kw", "last"), reactor("kwh", "energy", &["kw"], json!({"interval_ms": HOUR}))];
    let ends = by_both_rules(&energy, |rig| {
        rig.reading("kw", 0, 8, Some(NOW - 2 * HOUR)).wave(NOW);
        retune(rig, "kwh", json!({"interval_ms": QUARTER})).wave(NOW);
        let corrected = rig.reading("kw", 0, 0, Some(NOW - 2 * HOUR)).wave(NOW).get("kwh");
        [corrected, rig.reading("kw", 0, 4, Some(NOW - HOUR)).reading("kw", 0, 8, Some(NOW)).wave(NOW).get("kwh")]
    });
    assert_eq!(ends, [[6.0, 9.0], [0.0, 6.0]]);

    let held = [source("kw", "last"), reactor("kwh", "energy", &["kw"], json!({"gap_ms": QUARTER}))];
    let ends = by_both_rules(&held, |rig| {
        rig.reading("kw", 0, 8, Some(NOW - HOUR)).wave(NOW);
        retune(rig, "kwh", json!({"interval_ms": HOUR})).reading("kw", 0, 1, Some(NOW)).wave(NOW).get("kwh")
    });
    assert_eq!(ends, [1.0, 3.0], "the last sample that was held counts too");

    let dial = [source("m", "last"), reactor("used", "register", &["m"], json!({"rollover": 1000}))];
    let ends = by_both_rules(&dial, |rig| {
        (1..).zip([5, 995, 990]).for_each(|(ago, shows)| _ = rig.reading("m", 0, shows, Some(NOW - ago)));
        retune(rig.wave(NOW), "used", json!({"rollover": 10_000})).wave(NOW);
        rig.reading("m", 0, 7, Some(NOW - 1)).wave(NOW).get("used")
    });
    assert_eq!(ends, [15, 17]);
}

#[test]
fn a_reading_that_came_before_a_retune_counts_by_the_params_of_its_date() {
    for merge in ["last", "sum"] {
        let mut rig = Rig::new(&[
            source("m", merge),
            reactor("kwh", "energy", &["m"], json!({"interval_ms": HOUR})),
            reactor("used", "register", &["m"], json!({"rollover": 1000})),
            reactor("all", "total", &["used"], json!({})),
        ]);
        rig.reading("m", 0, 990, Some(NOW + 999)).reading("m", 0, 1000, Some(NOW + 1000));
        rig.reading("m", 0, 1020, Some(NOW + 50_000)).wave(NOW);
        let retunes = [("kwh", json!({"interval_ms": QUARTER})), ("used", json!({"rollover": 10_000}))];
        amend(&mut rig, "params", &retunes).wave(NOW + 1000);
        assert_eq!(
            [rig.get("used"), rig.get("all")],
            [20, 20],
            "the first rise lies before the edit, off the old dial"
        );
        assert_eq!(rig.get("kwh"), 1495.0, "{merge}");
    }
}

#[test]
fn a_dial_that_is_made_smaller_than_its_reading_starts_anew() {
    let ends = by_both_rules(&[source("m", "last"), reactor("used", "register", &["m"], json!({}))], |rig| {
        retune(rig.write("m", 48_000).write("m", 48_010).wave(NOW), "used", json!({"rollover": 1000}));
        rig.write("m", 15).write("m", 20).wave(NOW + 1).get("used")
    });
    assert_eq!(ends, [-46_980, 15]);
}

/// The clocks were six hours ahead, and wave time runs at half speed since they were set back.
pub fn mended(after_ms: u64) -> WaveTime {
    WaveTime::default().then(NOW + 6 * HOUR + after_ms / 2, NOW + after_ms)
}

#[test]
fn energy_goes_by_the_clocks() {
    let signals = [
        source("kw", "last"),
        reactor("kwh", "energy", &["kw"], json!({})),
        reactor("this_hour", "so_far", &["kwh"], json!({"zone": "UTC", "period": "hour"})),
    ];
    let ends = by_both_rules(&signals, |rig| {
        (0..4).for_each(|quarter| _ = rig.write("kw", 8).wave(mended(quarter * QUARTER)));
        [rig.get("kwh"), rig.get("this_hour")]
    });
    assert_eq!(ends, [[3.0, 0.0], [6.0, 6.0]]);
}

fn watching(input: &str) -> Vec<Json> {
    let kinds = ["fresh", "fresh_sum", "stale_keys"].map(|kind| reactor(kind, kind, &[input], json!({"ms": 3000})));
    [source("tx", "sum_by_key"), reactor("used", "register", &["tx"], json!({}))].into_iter().chain(kinds).collect()
}

#[test]
fn an_outage_is_no_part_of_the_age_of_a_reading_that_waited_for_its_end() {
    let ends = by_both_rules(&watching("tx"), |rig| {
        rig.reading("tx", 1, 500, Some(NOW)).reading("tx", 2, 500, Some(NOW)).wave(NOW).wave(NOW + 250);
        let after = |last_ms: u64, time_ms| WaveTime::from(last_ms).then(time_ms, time_ms);
        rig.wave(after(NOW + 250, NOW + HOUR)).wave(NOW + HOUR + 250).wave(after(NOW + HOUR + 250, NOW + 2 * HOUR));
        let resent = rig.reading("tx", 2, 600, Some(NOW + 300)).wave(NOW + 2 * HOUR).get("fresh_sum").as_i64();
        (1..=10).for_each(|step| _ = rig.wave(NOW + 2 * HOUR + step * 250));
        let later = [rig.get("fresh"), rig.get("stale_keys")["count"].clone()];
        (resent, later, rig.wave(NOW + 2 * HOUR + 2750).get("fresh"))
    });
    assert_eq!(ends, [(Some(500), [0, 2].map(Json::from), json!(0)), (None, [1, 1].map(Json::from), json!(0))]);
}

#[test]
fn an_age_leaves_out_exactly_the_gaps_of_over_a_second() {
    for seed in 0..20 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut rig, mut time) = (Rig::new(&watching("tx")), WaveTime::from(NOW));
        let (mut waves, mut heard_ms, mut taken_ms) = (vec![(NOW, 0)], None, 0);
        rig.wave(time);
        for _ in 0..200 {
            let gap_ms = [10, 10, 240, 900, 1000, 1001, HOUR][random.random_range(0..7)];
            time = time.then(time.time_ms + gap_ms, time.time_ms + gap_ms);
            let uptime_ms = waves[waves.len() - 1].1 + if gap_ms > 1000 { 0 } else { gap_ms };
            waves.push((time.time_ms, uptime_ms));
            if random.random_ratio(1, 20) {
                let (at_ms, then_ms) = waves[waves.len().saturating_sub(random.random_range(1..20))];
                rig.reading("tx", 1, 1, Some(at_ms));
                (heard_ms, taken_ms) = (heard_ms.max(Some(then_ms)), taken_ms.max(at_ms));
            }
            let is_fresh = heard_ms.is_some_and(|heard_ms| uptime_ms - heard_ms < 3000);
            // A sum holds what it has shown, but takes no reading that is too old by the clocks.
            let has_sum = is_fresh && (time.time_ms - taken_ms < 3000 || rig.get("fresh_sum") == 1);
            let shown = [rig.wave(time).get("fresh") == 1, rig.get("fresh_sum") == 1];
            assert_eq!(shown, [is_fresh, has_sum], "seed {seed}");
        }
    }
}

#[test]
fn a_meter_that_reports_is_not_stale_whatever_its_readings_were_dated_before() {
    for seed in 0..20 {
        let random = &mut Random::seed_from_u64(seed);
        let (mut rig, mut heard_ms) = (Rig::new(&watching("tx")), 0);
        for now_ms in (NOW..).step_by(250).take(200) {
            if random.random_ratio(1, 6) {
                let at_ms = now_ms + [40_000, 0, 0][random.random_range(0..3)] - random.random_range(0..5000);
                heard_ms = heard_ms.max(at_ms.min(now_ms));
                rig.reading("tx", 1, at_ms, Some(at_ms));
            }
            let sum = rig.wave(now_ms).get("fresh_sum");
            assert_eq!(sum.as_u64(), rig.get("tx").as_u64().filter(|_| now_ms - heard_ms < 3000), "seed {seed}");
        }
    }
}

#[test]
fn the_stale_meters_of_a_register_are_listed_by_their_keys() {
    let mut rig = Rig::new(&watching("used"));
    for shows in [1, 5] {
        (0..4).for_each(|key| _ = rig.reading("tx", key, shows, None));
        rig.wave(NOW);
    }
    (1..=12).for_each(|step| _ = rig.wave(NOW + step * 250));
    assert_eq!(rig.get("stale_keys")["meters"], json!([["used", 0], ["used", 1], ["used", 2], ["used", 3]]));
}

fn watched(rig: &Rig) -> Json {
    json!([rig.get("fresh"), rig.get("fresh_sum").as_f64(), rig.get("stale_keys")["count"]])
}

#[test]
fn a_dial_that_adds_nothing_is_fresh_and_makes_no_update() {
    for (is_dated, shows) in [(true, 105), (false, 105), (true, 104), (true, 0), (false, 1_i64 << 40)] {
        let signals = [watching("used"), vec![reactor("count", "count", &["used"], json!({}))]].concat();
        let ends = by_both_rules(&signals, |rig| {
            for (now_ms, shows) in (NOW..).step_by(1000).zip([100, 105, shows, shows, shows]) {
                rig.reading("tx", 0, shows, is_dated.then_some(now_ms)).wave(now_ms);
            }
            (watched(rig), rig.get("count"))
        });
        assert_eq!(ends, [(json!([0, null, 1]), json!(1)), (json!([1, 0.0, 0]), json!(1))], "{shows}");
    }
}

#[test]
fn an_energy_is_as_fresh_as_its_last_sample() {
    let mut signals = watching("kwh");
    signals.push(reactor("kwh", "energy", &["tx"], json!({})));
    let mut rig = Rig::new(&signals);
    assert_eq!(watched(rig.reading("tx", 0, 8, Some(NOW - QUARTER)).wave(NOW)), json!([0, null, 1]));
    assert_eq!(watched(rig.reading("tx", 0, 4, Some(NOW)).wave(NOW)), json!([1, 2.0, 0]));
}

#[test]
fn fresh_sum_has_the_last_increment_of_a_dial_in_any_order_and_after_any_correction() {
    for seed in 0..20 {
        let (random, mut rig) = (&mut Random::seed_from_u64(seed), Rig::new(&watching("used")));
        let mut dial = std::collections::BTreeMap::new();
        for step in 0..300 {
            let ago = [0, 1, 2, random.random_range(0..200)][random.random_range(0..4)];
            let at_ms = NOW - 1000 + step - ago;
            let shows = 1000 + (at_ms + 2000 - NOW) / 2 + random.random_range(0..3);
            dial.insert(at_ms, shows);
            let high = dial.values().rev().skip(1).max();
            let rise = high.map_or(0, |&high| dial.values().next_back().unwrap().saturating_sub(high));
            assert_eq!(rig.reading("tx", 0, shows, Some(at_ms)).wave(NOW).get("fresh_sum"), rise, "{seed}, {step}");
        }
    }
}

#[test]
fn a_longer_ms_makes_a_stale_meter_fresh() {
    let ends = by_both_rules(&watching("tx"), |rig| {
        rig.write("tx", 7).wave(NOW);
        (1..=4).for_each(|second| _ = rig.wave(NOW + second * 1000));
        amend(rig, "params", &["fresh", "fresh_sum", "stale_keys"].map(|name| (name, json!({"ms": 10_000}))));
        // Nothing was fresh, so the gap before the first of these is no outage.
        [8000, 9000, 10_000].map(|after_ms| watched(rig.wave(NOW + after_ms)))
    });
    let (fresh, stale) = (json!([1, 7.0, 0]), json!([0, null, 1]));
    assert_eq!(ends.map(Json::from_iter), [json!([stale, stale, stale]), json!([fresh, fresh, stale])]);
}

#[test]
fn a_meter_that_is_moved_goes_on_where_it_was() {
    let kinds = [
        ("register", json!({})),
        ("energy", json!({})),
        ("fresh_sum", json!({"ms": HOUR})),
        ("fresh", json!({"ms": HOUR})),
    ];
    for seed in 0..60 {
        let (random, merge) = (&mut Random::seed_from_u64(seed), ["last", "sum_by_key"][seed as usize % 2]);
        let signals = |is_moved: bool| {
            let mut signals = vec![source("tx", merge), source("a", "last"), source("b", "last")];
            for (kind, params) in &kinds {
                let [with, without] = if is_moved { ["b", "a"] } else { ["a", "b"] };
                signals.push(reactor(&format!("{with}/{kind}"), kind, &[with, "tx"], params.clone()));
                signals.push(reactor(&format!("{without}/{kind}"), kind, &[without], params.clone()));
                signals.push(reactor(kind, "sum_known", &[&format!("a/{kind}"), &format!("b/{kind}")], json!({})));
            }
            signals
        };
        let ([mut moving, mut still], mut is_moved) = ([(); 2].map(|()| Rig::new(&signals(false))), false);
        for step in 0..40 {
            if random.random_ratio(1, 5) {
                is_moved = !is_moved;
                moving.edit_to(&signals(is_moved));
            }
            let (now_ms, key) = (NOW + step * 250, random.random_range(0..3) * (seed % 2) * 5);
            for rig in [&mut moving, &mut still] {
                rig.reading("tx", key, 20 * step, (seed % 4 < 2).then_some(now_ms - 1000)).wave(now_ms);
            }
            for (kind, _) in &kinds {
                let [moved, kept] = [&moving, &still].map(|rig| rig.get(kind).as_f64().unwrap());
                assert!((moved - kept).abs() < 1e-6, "seed {seed}, step {step}: {kind} is {moved}, not {kept}");
            }
        }
    }
}

#[test]
fn a_moved_last_source_is_unknown_while_other_keys_of_it_may_be_fresh() {
    let signals = |input| {
        [source("tx", "last"), source("other", "last"), reactor("load", "fresh_sum", &[input], json!({"ms": HOUR}))]
    };
    let mut rig = Rig::new(&signals("other"));
    rig.reading("tx", 5, 900, None).wave(NOW);
    assert!(rig.edit_to(&signals("tx")).wave(NOW + 1).error("load").contains("other meters"));
    assert!(rig.reading("tx", 5, 800, None).wave(NOW + 1).wave(NOW + HOUR - 1).error("load").contains("other meters"));
    assert_eq!(rig.wave(NOW + HOUR).get("load"), 800);
}

#[test]
fn a_rise_beyond_64_bits_is_one_update() {
    let over = |name, kind, input| reactor(name, kind, &[input], json!({}));
    let mut rig = Rig::new(&[source("m", "last"), over("used", "register", "m"), over("count", "count", "used")]);
    [i64::MIN, 5, 7].into_iter().for_each(|shows| _ = rig.write("m", shows).wave(NOW));
    assert_eq!(rig.get("count"), 2);
}

#[test]
fn no_part_of_such_a_rise_passes_for_the_whole() {
    let mut rig = Rig::new(&[
        source("m", "last"),
        reactor("used", "register", &["m"], json!({})),
        reactor("count", "count", &["used"], json!({})),
        reactor("peak", "peak", &["used"], json!({})),
        reactor("newest", "fresh_sum", &["used"], json!({"ms": HOUR})),
    ]);
    let mut after = |readings: &[(u64, i64)]| {
        readings.iter().for_each(|&(ago_ms, shows)| _ = rig.reading("m", 0, shows, Some(NOW - ago_ms)));
        rig.wave(NOW);
        let shown = |name| rig.get(name).as_i64().ok_or_else(|| rig.error(name).contains("overflow"));
        ["count", "peak", "newest"].map(shown)
    };
    // A new meter starts at the least value, and jumps.
    let jumped =
        after(&[(9, 1 << 62), (8, (1 << 62) + 1), (7, i64::MIN), (6, i64::MIN + 1), (5, 1 << 61), (4, (1 << 61) + 1)]);
    assert_eq!(jumped, [Ok(4), Err(true), Ok(1)]);
    // The old one is back, so none of that was an update.
    assert_eq!(after(&[(3, (1 << 62) + 3)]), [Ok(2), Ok(2), Ok(2)]);
    let corrected = [(9, 1), (8, 2), (7, 3), (6, 4), (5, 5), (4, 6), (3, 11)];
    assert_eq!(after(&corrected), [Ok(6), Ok(5), Ok(5)]);
    // A rise that large widens the reach for one that does not fit.
    let wide = [(9, i64::MIN), (8, i64::MIN + (1 << 60)), (7, 1 << 61), (6, 1 << 61), (5, 1 << 61), (4, 1 << 61)];
    assert_eq!(after(&[&wide[..], &[(3, 1 << 61)]].concat())[0], Ok(2));
    let low = [7, 6, 5, 4].map(|ago_ms| (ago_ms, i64::MIN + (1 << 60)));
    assert_eq!(after(&low), [Ok(2), Err(true), Err(true)]);
}

#[test]
fn a_retune_holds_from_its_waves_clock_which_only_rule_set_three_mended() {
    const HOUR_MS: u64 = 3_600_000;
    for (rules, were_ahead) in [RuleSet::Three, RuleSet::NEWEST].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (first, all) = if were_ahead && rules == RuleSet::NEWEST { (11.0, 1111.0) } else { (21.0, 1221.0) };
        let signals = |hours: u64| {
            [json!({"name": "kw"}), reactor("kwh", "energy", &["kw"], json!({"interval_ms": hours * HOUR_MS}))]
        };
        let (mut rig, mut time) = (under(rules, &signals(1)), wavefront_graph::WaveTime::default());
        let mut wave = |rig: &mut Rig, hour: u64, clock_hour: u64| {
            time = time.then(hour * HOUR_MS, clock_hour * HOUR_MS);
            rig.wave(time).get("kwh")
        };
        let lead = if were_ahead { 20 } else { 0 };
        wave(rig.reading("kw", 0, 1, Some(99 * HOUR_MS)), 99, 99 + lead);
        rig.edit_to(&signals(2));
        wave(&mut rig, 100, 100 + lead);
        wave(rig.reading("kw", 0, 10, Some(101 * HOUR_MS)), 101, 101 + lead);
        wave(&mut rig, 102, 82 + lead);
        assert_eq!(wave(&mut rig, 103, 103), first);
        rig.reading("kw", 0, 100, Some(104 * HOUR_MS)).reading("kw", 0, 1000, Some(98 * HOUR_MS));
        assert_eq!(wave(&mut rig, 104, 104), all);
        assert_eq!(wave(&mut rig, 130, 130), all);
    }
}
