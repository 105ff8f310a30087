//! A reactor that gets a meter goes on from what the meter last sent, by the params of that time.

use super::past_rig;
use crate::rig::{Rig, reactor, source};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};

const HOUR: u64 = 3_600_000;

/// Each reactor is a name, its params and whether it has the meter.
fn signals(kind: &str, reactors: &[(&str, &Json, bool)]) -> Vec<Json> {
    let of = |&(name, params, has_meter): &(&str, &Json, bool)| {
        reactor(name, kind, &["other", "meter"][..1 + usize::from(has_meter)], params.clone())
    };
    [source("meter", "last"), source("other", "last")].into_iter().chain(reactors.iter().map(of)).collect()
}

fn sum(rig: &Rig, names: &[&str]) -> f64 {
    names.iter().map(|name| rig.get(name).as_f64().unwrap_or_else(|| panic!("{}", rig.get(name)))).sum()
}

#[test]
fn nothing_goes_on_from_a_reading_that_an_undated_update_has_followed() {
    let fresh = json!({"ms": 10 * HOUR});
    // The source can tell only the undated updates of key 0. The second value is after one more of those.
    for (kind, params, key, expected) in [
        ("register", &json!({}), 5, [json!(0), json!(0)]),
        ("register", &json!({}), 0, [json!(0), json!(100)]),
        ("energy", &json!({}), 5, [json!(0.0), json!(0.0)]),
        ("energy", &json!({}), 0, [json!(0.0), json!(5000.0)]),
        ("fresh_sum", &fresh, 5, [json!(0), json!(5100)]),
        ("fresh_sum", &fresh, 0, [json!(5000), json!(5100)]),
        ("fresh", &json!({"ms": 2 * HOUR}), 5, [json!(1), json!(1)]),
    ] {
        let mut rig = past_rig(&signals(kind, &[("b", params, false)]));
        rig.reading("meter", key, 1000, Some(HOUR)).wave(HOUR).reading("meter", key, 5000, None).wave(2 * HOUR);
        rig.reading("meter", 9, 0, Some(2 * HOUR + 1)).wave(2 * HOUR + 1);
        let first = rig.edit_to(&signals(kind, &[("b", params, true)])).wave(2 * HOUR + 2).get("b");
        let second = rig.reading("meter", key, 5100, None).wave(3 * HOUR).get("b");
        assert_eq!([first, second], expected, "{kind}, key {key}");
    }
}

#[test]
fn an_added_register_bills_no_vacancy_from_a_reading_before_it() {
    let (params, a) = (json!({}), |has_meter| ("a", &Json::Null, has_meter));
    let mut rig = past_rig(&signals("register", &[a(true)]));
    rig.reading("meter", 5, 1000, Some(HOUR)).wave(HOUR).edit_to(&signals("register", &[a(false)])).wave(HOUR + 1);
    rig.reading("meter", 5, 5000, None).wave(2 * HOUR);
    rig.edit_to(&signals("register", &[a(false), ("b", &params, true)]));
    rig.reading("meter", 5, 5100, None).wave(3 * HOUR).reading("meter", 5, 5200, None).wave(4 * HOUR);
    assert_eq!(rig.get("b"), 100);
}

fn energy_params() -> [Json; 4] {
    [json!({}), json!({"gap_ms": HOUR / 2}), json!({"interval_ms": HOUR}), json!({"interval_ms": HOUR / 4})]
}

#[test]
fn an_energy_that_is_added_after_a_retune_counts_the_past_by_its_params() {
    for [old, new] in (0..16).map(|case| [case / 4, case % 4].map(|it| energy_params()[it].clone())) {
        let mut rig = past_rig(&signals("energy", &[("a", &old, true), ("all", &old, true)]));
        rig.reading("meter", 0, 8, Some(2 * HOUR)).reading("meter", 0, 16, Some(4 * HOUR)).wave(4 * HOUR);
        rig.edit_to(&signals("energy", &[("a", &new, true), ("all", &new, true)])).wave(6 * HOUR);
        rig.edit_to(&signals("energy", &[("a", &new, false), ("b", &new, true), ("all", &new, true)])).wave(7 * HOUR);
        for (value, hour) in [(32, 8), (64, 5), (128, 3), (256, 1), (512, 4)] {
            rig.reading("meter", 0, value, Some(hour * HOUR)).wave(8 * HOUR);
            assert_eq!(sum(&rig, &["a", "b"]), sum(&rig, &["all"]), "from {old} to {new}, hour {hour}");
        }
    }
}

#[test]
fn energies_that_lose_a_meter_together_hand_it_to_their_likes() {
    let [held, _, mean, _] = energy_params();
    let after = |moved: bool| [("a", &held, !moved), ("b", &mean, !moved), ("c", &held, moved), ("d", &mean, moved)];
    let mut rig = past_rig(&signals("energy", &after(false)));
    rig.reading("meter", 0, 8, Some(HOUR)).wave(HOUR).edit_to(&signals("energy", &after(true)));
    rig.reading("meter", 0, 16, Some(2 * HOUR)).wave(2 * HOUR);
    assert_eq!([sum(&rig, &["a", "c"]), sum(&rig, &["b", "d"])], [8.0, 24.0]);
}

/// One energy has the meter all the time, and always the params of the other that has it.
#[test]
fn moves_and_retunes_keep_the_sum_of_energies() {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    for seed in 0..150 {
        let (random, all) = (&mut Random::seed_from_u64(seed), energy_params());
        let (mut params, mut reader) = ([&all[0]; 3], 0);
        let now = |params: [&Json; 3], reader: usize| {
            let each = (0..3).map(|it| (NAMES[it], params[it], it == reader));
            signals("energy", &Vec::from_iter(each.chain([("all", params[reader], true)])))
        };
        let mut rig = past_rig(&now(params, reader));
        (0..2).for_each(|key| _ = rig.reading("meter", key, 4, Some(5 * HOUR)));
        rig.wave(9 * HOUR);
        for hour in 10..70 {
            if random.random_ratio(1, 4) {
                reader = random.random_range(0..3);
                params[random.random_range(0..3)] = &all[random.random_range(0..4)];
                rig.edit_to(&now(params, reader));
            }
            for _ in 0..random.random_range(0..4) {
                let at = if random.random() { random.random_range(1..=hour) } else { hour };
                let at_ms = (at < hour || random.random()).then_some(at * HOUR);
                rig.reading("meter", random.random_range(0..2), 4 * random.random_range(0..99), at_ms);
            }
            assert_eq!(sum(rig.wave(hour * HOUR), &NAMES), sum(&rig, &["all"]), "seed {seed}, hour {hour}");
        }
    }
}

#[test]
fn a_bad_reading_between_two_edits_bills_nothing_twice_and_holds_nothing_up() {
    let bad: [&[i64]; 8] = [&[-1], &[-1; 8], &[-1, 0], &[0], &[999_999], &[540_000], &[499_000], &[499_900]];
    for (meanwhile, is_dated) in bad.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let having = |a, b| signals("register", &[("a", &Json::Null, a), ("b", &Json::Null, b)]);
        let mut rig = past_rig(&having(true, false));
        let after = [500_030, 500_040, 500_050, 500_060];
        for (a, b, dials) in
            [(true, false, &[500_000, 500_010, 500_020][..]), (false, false, meanwhile), (false, true, &after)]
        {
            rig.edit_to(&having(a, b));
            for &dial in dials {
                let now_ms = rig.time_ms + HOUR;
                rig.reading("meter", 0, dial, is_dated.then_some(now_ms)).wave(now_ms);
            }
        }
        // The rise into its first reading may be the vacancy's.
        assert!([30.0, 40.0].contains(&sum(&rig, &["b"])), "{} after {meanwhile:?}", rig.get("b"));
    }
}

/// What `b` counts of a meter that `a` has left at 500,090, and that sends the first list while neither has it.
fn after_vacancy(params: &Json, is_dated: bool, meanwhile: &[i64], after: &[i64]) -> f64 {
    let having = |a, b| signals("register", &[("a", params, a), ("b", params, b)]);
    let (mut rig, before) = (past_rig(&having(true, false)), Vec::from_iter((500_000..=500_090).step_by(10)));
    for (a, b, dials) in [(true, false, &before[..]), (false, false, meanwhile), (false, true, after)] {
        rig.edit_to(&having(a, b));
        for &dial in dials {
            let now_ms = rig.time_ms + HOUR;
            rig.reading("meter", 0, dial, is_dated.then_some(now_ms)).wave(now_ms);
        }
    }
    sum(&rig, &["b"])
}

#[test]
fn the_old_registers_beliefs_judge_the_readings_around_a_vacancy() {
    let good = |first: i64| [first, first + 10, first + 20, first + 30];
    let unseen = |first: i64| Vec::from_iter((first..).step_by(10).take(9));
    // The last two are what it counts of a dated meter, and of an undated one, whose source knows only one update.
    type Case<'a> = (&'a [i64], &'a [i64], i64, f64, f64);
    let cases: [Case; 20] = [
        (&[999_999], &[500_100, 500_110, 999_999], 500_120, 60.0, 50.0),
        (&[999_999; 9], &[500_100, 500_110, 999_999], 500_120, 50.0, 50.0),
        (&[1], &[2], 500_100, 40.0, 40.0),
        (&[0], &[0, 0], 500_100, 40.0, 30.0),
        (&[1, 5000], &[], 500_100, 30.0, 30.0),
        (&[499_000], &[499_010], 500_100, 40.0, 40.0),
        (&[499_900], &[499_910], 500_100, 40.0, 40.0),
        (&[500_040], &[500_050], 500_100, 40.0, 30.0),
        (&[500_090], &[500_010, 500_020], 500_100, 40.0, 40.0),
        (&unseen(500_100), &[], 500_190, 40.0, 40.0),
        (&[unseen(500_100), vec![0; 8]].concat(), &[], 500_190, 30.0, 30.0),
        (&unseen(600_000), &[], 600_090, 40.0, 40.0),
        (&[unseen(600_000), vec![540_000; 8]].concat(), &[], 600_090, 30.0, 30.0),
        (&unseen(600_000), &[0], 600_090, 40.0, 40.0),
        (&unseen(600_000), &[600_079], 600_090, 40.0, 40.0),
        // It was replaced.
        (&unseen(100), &[], 190, 40.0, 40.0),
        (&unseen(480_000), &[], 480_090, 40.0, 40.0),
        (&[unseen(20_000), vec![0; 8]].concat(), &[], 20_090, 30.0, 30.0),
        (&[unseen(20_000), vec![-1; 8]].concat(), &[], 20_090, 30.0, 30.0),
        (&[], &[], 500_100, 40.0, 40.0),
    ];
    for (meanwhile, bad, first, dated, undated) in cases {
        let counted = [true, false].map(|it| after_vacancy(&Json::Null, it, meanwhile, &[bad, &good(first)].concat()));
        assert_eq!(counted, [dated, undated], "{meanwhile:?}, then {bad:?}");
    }
    for is_dated in [true, false] {
        let counted = after_vacancy(&json!({"rollover": 1_000_000}), is_dated, &unseen(499_950), &good(500_040));
        assert_eq!(counted, 40.0, "a dial that has gone round");
    }
}

#[test]
fn a_late_reading_from_before_two_edits_counts_once_whatever_the_keys_have_sent() {
    for (kind, params) in [("register", json!({})), ("energy", json!({"gap_ms": 24 * HOUR}))] {
        for (key, is_in_vacancy) in [(9, false), (9, true), (1, false), (1, true)] {
            let having = |a, b| signals(kind, &[("a", &params, a), ("b", &params, b)]);
            let mut rig = past_rig(&having(true, false));
            let value = |hour: u64| if kind == "energy" { 10 } else { 5000 + 100 * hour as i64 };
            for hour in (1..20).filter(|&hour| hour != 3) {
                rig.reading("meter", 1, value(hour), Some(hour * HOUR)).wave(hour * HOUR);
            }
            rig.edit_to(&having(!is_in_vacancy, false)).reading("meter", key, value(20), None).wave(20 * HOUR);
            rig.edit_to(&having(false, false)).wave(20 * HOUR + 1).edit_to(&having(false, true));
            for hour in [21, 22, 3] {
                rig.reading("meter", 1, value(hour), Some(hour * HOUR)).wave(22 * HOUR + (hour + 10) % 21);
            }
            // Nobody counts the two hours around an update that the source has lost.
            let hours = if key == 1 && is_in_vacancy { 19.0 } else { 21.0 };
            let expected = hours * if kind == "energy" { 10.0 } else { 100.0 };
            assert_eq!(sum(&rig, &["a", "b"]), expected, "{kind}, key {key}, {is_in_vacancy}");
        }
    }
}

#[test]
fn an_undated_update_holds_back_only_the_meters_that_may_have_sent_it() {
    let params = json!({"ms": 10 * HOUR});
    for key in [0, 1, 20] {
        let mut rig = past_rig(&signals("fresh_sum", &[("b", &params, false)]));
        rig.reading("meter", key, 1, Some(HOUR)).reading("meter", 2, 20, Some(HOUR)).wave(HOUR);
        rig.reading("meter", 2, 0, None).reading("meter", 3, 0, None).wave(2 * HOUR);
        // Key 3's first reading is older than its undated update.
        rig.reading("meter", 3, 300, Some(HOUR)).reading("meter", 4, 4000, Some(3 * HOUR)).wave(3 * HOUR);
        assert_eq!(rig.edit_to(&signals("fresh_sum", &[("b", &params, true)])).wave(4 * HOUR).get("b"), 4001);
    }
}
