//! How the growth of running totals reaches `so_far` and `close`, and which period it is put in.

use crate::rig::{Rig, graph, reactor, source};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use wavefront_graph::{ExactSum, Kinds, Number, RuleSet};

const MINUTE: u64 = 60_000;
const QUARTER: u64 = 15 * MINUTE;
const HOUR: u64 = 4 * QUARTER;
/// A noon in UTC.
const NOW: u64 = 1_799_236_800_000;

pub fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!({}))
}

/// What a case gives by rule sets two, three and four.
pub fn by_all_rules<T>(signals: &[Json], case: impl Fn(&mut Rig) -> T) -> [T; 3] {
    let under = |rules| Rig::of(graph(&Kinds::standard(), signals).unwrap().under(rules));
    [RuleSet::Two, RuleSet::Three, RuleSet::Four].map(|rules| case(&mut under(rules)))
}

pub fn by(period: &str, kind: &str, input: &str) -> Json {
    reactor(kind, kind, &[input], json!({"zone": "UTC", "period": period}))
}

/// Runs waves until `close` is still, and gives each statement as its start, end and amount.
pub fn statements(rig: &mut Rig, now_ms: u64) -> Vec<[i64; 3]> {
    let mut all = Vec::new();
    while rig.wave_without_failover(now_ms).changed.iter().any(|name| name == "close") {
        all.push(["start_ms", "end_ms", "amount"].map(|field| rig.get("close")[field].as_i64().unwrap()));
    }
    all
}

#[test]
fn growth_travels_once_however_many_paths_it_has() {
    for (value_type, layers) in [("int", 12), ("int", 60), ("int", 150), ("float", 60), ("float", 1090)] {
        let mut signals = vec![json!({"name": "m", "type": value_type})];
        signals.extend(["a0", "b0"].map(|name| plain(name, "total", &["m"])));
        for layer in 1..=layers {
            let [a, b] = ["a", "b"].map(|side| format!("{side}{}", layer - 1));
            signals.extend(["a", "b"].map(|side| plain(&format!("{side}{layer}"), "sum", &[&a, &b])));
        }
        signals.push(by("year", "so_far", &format!("a{layers}")));
        let mut rig = Rig::new(&signals);
        rig.reading("m", 0, 3, Some(NOW - HOUR)).reading("m", 0, 1, Some(NOW)).wave_without_failover(NOW);
        assert!(rig.engine.passed_on().len() <= 12 * signals.len(), "{layers} layers");
        assert_eq!(rig.get("so_far"), rig.get(&format!("a{layers}")));
        let so_far = rig.reading("m", 0, -1, Some(NOW - HOUR)).wave(NOW).get("so_far");
        assert_eq!(so_far.as_f64(), Some(0.0), "what did not fit is taken back exactly");
    }
}

#[test]
fn many_dates_take_few_bytes_for_each_total() {
    let names: Vec<_> = (0..20).map(|number| format!("t{number}")).collect();
    let mut signals = vec![source("m", "last"), by("day", "so_far", "all")];
    signals.push(plain("all", "sum", &names.iter().map(String::as_str).collect::<Vec<_>>()));
    signals.extend(names.iter().map(|name| plain(name, "total", &["m"])));
    for (gap_ms, today, bytes_max) in [(1, 3000, 64), (QUARTER, 49, 4 * 3000)] {
        let mut rig = Rig::new(&signals);
        (0..3000).for_each(|ago| _ = rig.reading("m", 0, 1, Some(NOW - ago * gap_ms)));
        let passed = rig.wave_without_failover(NOW).engine.passed_on();
        let bytes = passed.iter().map(|(_, it)| postcard::to_stdvec(it).unwrap().len());
        assert!(passed.len() <= 2 * 21 && bytes.max() <= Some(bytes_max));
        assert_eq!(rig.get("so_far"), 20 * today);
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "any floats will do")]
fn the_terms_of_a_sum_add_up_to_it() {
    fn check<N: Number>(random: &mut Random, draw: impl Fn(&mut Random) -> N) {
        let mut sum = N::Sum::default();
        for _ in 0..random.random_range(0..8) {
            sum.add(draw(random));
            sum.remove_product(draw(random), draw(random));
            (0..random.random_range(0..30)).for_each(|_| sum.add_sum(&sum.clone()));
        }
        let mut again = N::Sum::default();
        sum.terms(|term| term.add_to(&mut again));
        assert!(again == sum);
    }
    let random = &mut Random::seed_from_u64(1);
    for _ in 0..300 {
        check(random, |random| random.random::<i64>() >> random.random_range(0..64));
        check(random, |random| random.random_range(-1.0..1.0) * 2_f64.powi(random.random_range(-1000..1024)));
    }
}

#[test]
fn growth_counts_that_came_before_a_totals_first_value() {
    let ends = |value_type: &str, shown: Json| {
        let source =
            |name, merge, is_empty| json!({"name": name, "type": value_type, "merge": merge, "starts_empty": is_empty});
        let signals = [
            json!({"name": "fixed", "type": value_type, "initial": 10}),
            json!({"name": "c", "type": value_type, "merge": "sum", "starts_empty": true, "initial": 500}),
            source("spot", "last", true),
            source("a", "sum", true),
            source("b", "sum", true),
            plain("bill/a", "bill", &["fixed", "a"]),
            plain("bill/b", "bill", &["spot", "b"]),
            reactor("scaled", "linear", &["a"], json!({"weights": [40]})),
            shown,
            by("day", "so_far", "shown"),
        ];
        by_all_rules(&signals, |rig| {
            for (name, value) in [("a", 100), ("b", 2), ("spot", 20), ("c", 7), ("a", 1)] {
                rig.write(name, value).wave(NOW);
            }
            rig.get("so_far").as_f64().unwrap()
        })
    };
    assert_eq!(ends("float", plain("shown", "sum", &["bill/a", "bill/b"])), [50.0, 1050.0, 1050.0]);
    assert_eq!(ends("float", plain("shown", "bill", &["fixed", "scaled"]))[1..], [80_400.0; 2]);
    for value_type in ["int", "float"] {
        assert_eq!(ends(value_type, plain("shown", "sum", &["a", "b", "c"])), [1.0, 110.0, 110.0]);
        let taxed = reactor("shown", "linear", &["bill/a", "bill/b"], json!({"weights": [3, 3], "divisor": 2}));
        assert_eq!(ends(value_type, taxed), [15.0, 1575.0, 1575.0]);
    }
}

#[test]
fn a_total_that_jumps_with_an_edit_has_not_grown() {
    let signals = |totals: &[&str], weight| {
        [
            source("a", "sum"),
            source("b", "sum"),
            plain("total/a", "total", &["a"]),
            plain("total/b", "total", &["b"]),
            plain("feeder", "sum", totals),
            reactor("taxed", "linear", &["feeder"], json!({"weights": [weight]})),
            by("day", "so_far", "taxed"),
        ]
    };
    let ends = by_all_rules(&signals(&["total/a"], 2), |rig| {
        rig.write("a", 1).write("b", 1000).wave(NOW).edit_to(&signals(&["total/a", "total/b"], 2));
        let first = rig.write("a", 2).write("b", 4).wave(NOW + 1).get("so_far");
        rig.edit_to(&signals(&["total/a", "total/b"], 3)).wave(NOW + 2);
        [first, rig.write("b", 10).wave(NOW + 2).get("so_far")]
    });
    assert_eq!(ends, [[2014, 3051], [14, 44], [14, 44]]);
}

#[test]
fn no_period_waits_behind_a_trickle_of_late_readings() {
    let [old, new @ ..] = by_all_rules(&[source("m", "sum"), by("hour", "close", "m")], |rig| {
        rig.write("m", 1)
            .reading("m", 0, 1, Some(NOW - 2 * HOUR))
            .reading("m", 0, 1, Some(NOW - 9 * HOUR))
            .wave(NOW - 1);
        let wave = |_| {
            (5..8).for_each(|ago| _ = rig.reading("m", 0, 1, Some(NOW - ago * HOUR)));
            (NOW - rig.wave(NOW).get("close")["end_ms"].as_u64().unwrap()) / HOUR
        };
        (0..6).map(wave).collect::<Vec<_>>()
    });
    assert_eq!((old, new), (vec![6; 6], [[0, 6, 5, 4, 1, 6]; 2].map(Vec::from)));
}

#[test]
fn a_period_does_not_take_a_replaced_input_for_the_old_one() {
    let signals = |kind| {
        let silent = json!({"name": "silent", "starts_empty": true});
        let site = plain("site", kind, &["used", "silent"]);
        [source("m", "last"), silent, plain("used", "total", &["m"]), site, by("day", "so_far", "site")]
    };
    let [undated, dated] = [None, Some(NOW - HOUR)].map(|at_ms| {
        by_all_rules(&signals("sum"), |rig| {
            rig.reading("m", 0, 150, at_ms).wave(NOW).edit_to(&signals("sum_known")).wave(NOW + 1);
            rig.write("m", 1).wave(NOW + 1).get("so_far")
        })
    });
    assert!(undated[1] == 151 && dated[1] == 151);
    assert_eq!(undated[2], 1, "a level that never had a value has not grown");
    assert!(dated[2]["error"].as_str().unwrap().contains("give it a running total"));
}

#[test]
fn a_period_keeps_the_update_by_which_a_source_overflowed_when_it_is_rewired() {
    let signals = |input| [source("old", "sum"), source("new", "sum"), by("day", "so_far", input)];
    let mut rig = Rig::new(&signals("old"));
    rig.write("old", i64::MAX).wave(NOW - 24 * HOUR).write("old", 5).wave(NOW).write("old", 1).wave(NOW);
    assert_eq!(rig.edit_to(&signals("new")).wave(NOW).get("so_far"), 6);
}

#[test]
fn the_rounding_of_a_float_total_around_an_error_is_no_growth() {
    for input in ["bill", "sum"] {
        let mut rig = Rig::new(&[
            json!({"name": "m", "type": "float"}),
            source("spot", "last"),
            plain("price", "sum", &["spot", "spot"]),
            plain("bill", "bill", &["price", "m"]),
            plain("sum", "sum", &["bill"]),
            by("day", "so_far", input),
        ]);
        rig.reading("spot", 0, 1, Some(NOW - 99 * HOUR)).reading("m", 0, 1e20, Some(NOW - 50 * HOUR)).wave(NOW);
        rig.write("spot", i64::MAX).reading("m", 0, 3, Some(NOW - 1)).wave(NOW + 1).error("so_far");
        assert_eq!(rig.write("spot", 1).wave(NOW + 2).get("so_far"), 6.0, "{input}");
    }
}

#[test]
fn close_forgets_no_period() {
    let mut signals = vec![source("m", "sum"), source("other", "last"), by("quarter_hour", "close", "m")];
    // With so many reactors, each has room for 1,024.
    signals.extend((0..8000).map(|number| plain(&format!("r{number}"), "max", &["other"])));
    let ends = by_all_rules(&signals, |rig| {
        (1..=1100).for_each(|ago| _ = rig.reading("m", 0, 1, Some(NOW - ago * QUARTER)));
        assert_eq!(statements(rig, NOW).len(), 1100);
        statements(rig.wave(NOW).reading("m", 0, 5, Some(NOW - 1100 * QUARTER)), NOW).first().map(|it| it[2])
    });
    assert_eq!(ends, [None, Some(6), Some(6)]);
}

#[test]
fn periods_never_overlap_or_close_early_whatever_calendars_there_were() {
    let periods = ["quarter_hour", "hour", "day", "year"];
    for seed in 0..60 {
        let random = &mut Random::seed_from_u64(seed);
        let mut rig = Rig::new(&[source("m", "sum"), by("hour", "close", "m")]);
        let (mut now_ms, mut readings, mut closed) = (NOW + 7 * MINUTE, Vec::new(), BTreeMap::new());
        let mut period = "hour";
        for _ in 0..30 {
            if random.random_ratio(1, 4) {
                let drawn = periods[random.random_range(0..4)];
                if std::mem::replace(&mut period, drawn) != drawn {
                    rig.edit_to(&[source("m", "sum"), by(period, "close", "m")]);
                }
            }
            now_ms += random.random_range(0..HOUR);
            readings.push((now_ms - random.random_range(0..30 * HOUR)) as i64);
            rig.reading("m", 0, 1, readings.last().map(|&at_ms| at_ms as u64));
            closed.extend(statements(&mut rig, now_ms).into_iter().map(|it| (it[1], it)));
            assert!(closed.keys().all(|&end_ms| end_ms <= now_ms as i64), "seed {seed}");
        }
        for &[start_ms, end_ms, amount] in closed.values() {
            let within = readings.iter().filter(|at_ms| (start_ms..end_ms).contains(at_ms));
            assert_eq!(amount, within.count() as i64, "seed {seed}");
        }
        assert!(closed.values().zip(closed.values().skip(1)).all(|(one, next)| one[1] <= next[0]), "seed {seed}");
    }
}

#[test]
fn an_hour_ends_where_the_clocks_change_by_half_an_hour() {
    let close = reactor("close", "close", &["m"], json!({"zone": "Australia/Lord_Howe", "period": "hour"}));
    // They go forward on 4 October 2026, and back on 5 April.
    for change_ms in [1_791_041_400_000, 1_775_314_800_000] {
        let [_, periods @ ..] = by_all_rules(&[source("m", "sum"), close.clone()], |rig| {
            rig.reading("m", 0, 700, Some(change_ms + MINUTE)).reading("m", 0, 5, Some(change_ms - MINUTE));
            statements(rig, NOW)
        });
        let [before, at, after] = [change_ms - HOUR, change_ms, change_ms + 30 * MINUTE].map(|ms| ms as i64);
        assert_eq!(periods, [[[before, at, 5], [at, after, 700]]; 2]);
    }
}
