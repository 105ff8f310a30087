//! Estimates give way to actual readings, of volumes and of dials, by key and plain, and in any order of arrival.

use crate::mended_invoices::{DAY, Meter, day, with};
use crate::rig::{reactor, source};
use itertools::{Itertools, iproduct};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::{Value as Json, json};
use wavefront_graph::Quality::{self, Actual, Estimated};
use wavefront_graph::{RuleSet, SetAside};

const HOUR: u64 = 3_600_000;
const PERS: [Option<&str>; 2] = [None, Some("meter")];

/// Its start and its length in hours, its value, and its revision.
type Sent = (u64, u64, Option<i64>, (Quality, u64));

/// Daily statements, in which a unit costs 1.
fn meter(kind: &str, face: &Json, per: Option<&'static str>, rule_set: RuleSet) -> Meter {
    let lines = json!([{"name": "use", "of": "used", "price": 1}]);
    let params = json!({"zone": "UTC", "period": "day", "meter": "wh", "lines": lines});
    let (used, it) = (reactor("used", kind, &["wh"], face.clone()), reactor("it", "invoice", &["used", "wh"], params));
    Meter::new(&[source("wh", "last"), used, it], per, rule_set)
}

impl Meter {
    /// Each in a wave of its own.
    fn take(&mut self, all: &[Sent]) -> &mut Self {
        all.chunks(1).for_each(|one| self.take_at_once(one));
        self
    }

    fn take_at_once(&mut self, all: &[Sent]) {
        for &(hour, hours, value, rank) in all {
            self.reading(day(0) + hour * HOUR, hours * HOUR, value, rank);
        }
        self.settle();
    }

    fn take_shuffled(&mut self, all: &[Sent], random: &mut Random) -> &mut Self {
        let mut all = all.to_vec();
        all.shuffle(random);
        all.chunks(*[1, 1, 3, 99].choose(random).unwrap()).for_each(|some| self.take_at_once(some));
        self
    }

    /// Each day's amount and estimated hours, unless it has neither.
    fn days(&self) -> Vec<[i64; 3]> {
        let number = |row: &Json, field: &str| row[field].as_i64().unwrap_or_else(|| panic!("{row}"));
        let of_row = |row: Json| {
            let nth = (number(&row, "start_ms") - day(0) as i64) / DAY as i64;
            [nth, number(&row, "amount"), number(&row, "estimated_ms") / HOUR as i64]
        };
        self.rows("it").into_iter().map(of_row).filter(|it| it[1..] != [0, 0]).collect()
    }

    /// A period that was never other than 0 may have no statement.
    fn outcome(&self) -> (Vec<[i64; 3]>, Vec<Json>) {
        (self.days().into_iter().filter(|it| it[1] != 0).collect(), self.rows("wh"))
    }

    fn total(&self) -> i64 {
        self.days().iter().map(|it| it[1]).sum()
    }

    fn listed_hours(&self) -> Vec<u64> {
        let listed = SetAside::merged(self.rig.whole.all_set_aside(self.rig.id("wh"))).readings;
        listed.iter().map(|it| (it.at_ms - day(0)) / HOUR).sorted().dedup().collect()
    }
}

/// In every order of these lots.
#[track_caller]
fn check_volumes(lots: &[&[Sent]], days: &[[i64; 3]]) {
    for (order, per) in iproduct!(lots.iter().permutations(lots.len()), PERS) {
        let mut meter = meter("total", &json!({}), per, RuleSet::NEWEST);
        order.iter().for_each(|lot| meter.take_at_once(lot));
        assert_eq!(meter.days(), days, "{per:?} {order:?}");
    }
}

fn hours(hours: std::ops::Range<u64>, rank: (Quality, u64)) -> Vec<Sent> {
    hours.map(|hour| (hour, 1, Some(100), rank)).collect()
}

#[test]
fn a_correction_without_an_end_revises_only_the_interval_that_counts() {
    let (actual, corrected) = (hours(0..24, (Actual, 0)), [(0, 0, Some(105), (Actual, 1))]);
    for quality in [Estimated, Actual] {
        let whole = [(0, 24, Some(9000), (quality, 0))];
        check_volumes(&[&whole, &actual, &corrected], &[[0, 2405, 0]]);
        let withdrawn = Vec::from_iter((0..24).map(|hour| (hour, 1, None, (Actual, 2))));
        let estimated = if quality == Actual { 0 } else { 24 };
        check_volumes(&[&whole, &actual, &corrected, &withdrawn], &[[0, 9000, estimated]]);
    }
    let whole = [(0, 24, Some(9000), (Estimated, 0))];
    check_volumes(&[&whole, &actual[1..], &corrected], &[[0, 2405, 0]]);
    check_volumes(&[&whole, &corrected], &[[0, 105, 0]]);
    check_volumes(&[&[(0, 24, None, (Actual, 0))], &actual[1..], &corrected], &[[0, 2405, 0]]);
}

#[test]
fn an_actual_volume_displaces_the_estimates_that_share_its_time_and_those_beat_nothing() {
    let (whole, within) = ([(0, 24, Some(9000), (Estimated, 5))], [(3, 0, Some(7), (Actual, 0))]);
    check_volumes(&[&whole, &within], &[[0, 7, 0]]);
    check_volumes(&[&whole, &within, &[(3, 0, None, (Actual, 1))]], &[[0, 9000, 24]]);
    check_volumes(&[&whole, &within, &hours(0..24, (Estimated, 0))], &[[0, 2307, 23]]);
    check_volumes(&[&[(0, 24, Some(9000), (Actual, 0))], &[(3, 0, Some(7), (Estimated, 9))]], &[[0, 9000, 0]]);
}

#[test]
fn an_estimated_interval_covers_its_time_whatever_lies_within() {
    let within = [(3, 0, Some(7), (Estimated, 0)), (5, 0, Some(1), (Estimated, 0))];
    check_volumes(&[&[(0, 24, Some(9000), (Estimated, 0))], &within[..1], &within[1..]], &[[0, 9008, 24]]);
}

#[test]
fn a_gap_ranks_among_the_estimates_until_it_has_an_actual_reading_to_withdraw() {
    for length in [0, 1] {
        let [older, newer] = [1, 3].map(|revision| [(0, 1, Some(6), (Estimated, revision))]);
        let (gap, actual) = ([(0, length, None, (Actual, 2))], [(0, 1, Some(5), (Actual, 0))]);
        check_volumes(&[&gap, &newer], &[[0, 6, 1]]);
        check_volumes(&[&gap, &older], &[]);
        check_volumes(&[&gap, &newer, &actual], &[]);
        check_volumes(&[&gap, &newer, &[(0, 1, Some(5), (Actual, 3))]], &[[0, 5, 0]]);
    }
}

#[test]
fn any_order_of_volumes_gives_one_result_in_which_displaced_estimates_have_no_part() {
    let mut displaced_count = 0;
    for seed in 0..150 {
        let random = &mut Random::seed_from_u64(seed);
        // Arrival decides between equal revisions.
        let all = Vec::from_iter((0..random.random_range(3..25)).map(|revision| {
            let (hours, value) = (*[0, 0, 1, 1, 1, 2, 5, 24].choose(random).unwrap(), random.random_range(1..999));
            let quality = *[Estimated, Estimated, Actual].choose(random).unwrap();
            (random.random_range(16..32), hours, random.random_ratio(5, 6).then_some(value), (quality, revision))
        }));
        let is_alone = |it: &Sent| all.iter().filter(|other| other.0 == it.0).count() == 1;
        let is_displaced = |it: &Sent| {
            let shares_time = |other: &Sent| other.0 < it.0 + it.1.max(1) && it.0 < other.0 + other.1.max(1);
            let mut actual = all.iter().filter(|other| other.3.0 == Actual && other.2.is_some() && is_alone(other));
            it.3.0 == Estimated && is_alone(it) && actual.any(shares_time)
        };
        let rest = Vec::from_iter(all.iter().filter(|it| !is_displaced(it)).copied());
        displaced_count += all.len() - rest.len();
        let outcomes =
            Vec::from_iter(iproduct!([&all, &all, &rest], PERS).map(|(sent, per)| {
                meter("total", &json!({}), per, RuleSet::NEWEST).take_shuffled(sent, random).outcome()
            }));
        assert!(outcomes.iter().all_equal(), "seed {seed}: {all:?} give {outcomes:?}");
    }
    assert!(displaced_count > 40, "{displaced_count}");
}

/// One for each day. Negative ones are estimates.
fn daily(readings: &[i64]) -> Vec<Sent> {
    let rank = |value: i64| (if value < 0 { Estimated } else { Actual }, 0);
    (0..).zip(readings).map(|(nth, &value)| (24 * nth, 0, Some(value.abs()), rank(value))).collect()
}

const HIGH: [i64; 7] = [100, 400, -420, -1000, -1300, 480, 550];
const HIGH_DAYS: [[i64; 3]; 6] = [[0, 300, 0], [1, 20, 24], [2, 20, 24], [3, 20, 24], [4, 20, 24], [5, 70, 0]];

#[test]
fn the_next_actual_reading_of_a_dial_displaces_the_estimates_that_are_ahead_of_it() {
    for per in PERS {
        let mut meter = meter("register", &json!({}), per, RuleSet::NEWEST);
        assert_eq!(meter.take(&daily(&HIGH[..5])).days()[1..], [[1, 20, 24], [2, 580, 24], [3, 300, 24]]);
        assert_eq!(meter.take(&daily(&HIGH)).days(), HIGH_DAYS);
        assert_eq!(meter.listed_hours(), [72, 96]);
        meter.take(&[(120, 0, Some(1400), (Actual, 1)), (144, 0, None, (Actual, 1))]);
        assert_eq!(meter.days()[1..], [[1, 20, 24], [2, 580, 24], [3, 300, 24], [4, 100, 24]]);
    }
}

#[test]
fn no_estimate_has_a_say_in_how_an_actual_reading_of_a_dial_is_judged() {
    let cases = [
        (json!({}), &[1000, -1010, -1020, -1030, 31_400][..], 30_400),
        (json!({"net": true}), &[1000, -1001, -1002, -1003, 31_400], 30_400),
        (json!({"rollover": 10_000}), &[9000, 9500, -9900, -300, 9950], 950),
        (json!({"rollover": 10_000}), &[9000, 9500, -9900, -300, 400], 1400),
        (json!({"net": true, "rollover": 100_000}), &[1000, 6000, -41_000, -71_000, 7000], 6000),
        (json!({"net": true, "rollover": 100_000}), &[1000, 6000, -91_000, 46_000], 45_000),
        (json!({}), &[100, 400, -700, -1000, 9_999_999, 450], 350),
        (json!({"no_meter": 0}), &[100, 400, -700, 0, 10, 30], 620),
    ];
    for ((face, readings, total), per) in iproduct!(cases, PERS) {
        let mut meter = meter("register", &face, per, RuleSet::NEWEST);
        assert_eq!(meter.take(&daily(readings)).total(), total, "{face} {readings:?}");
    }
}

#[test]
fn an_estimate_beyond_a_dials_reach_adds_nothing() {
    for per in PERS {
        let mut meter = meter("register", &json!({}), per, RuleSet::NEWEST);
        let days = meter.take(&daily(&[5000, 5010, 5020, -900_000])).days();
        assert_eq!(days.iter().map(|it| it[1]).sum::<i64>(), 20, "{days:?}");
    }
}

#[test]
fn an_estimate_starts_a_dial_unless_it_follows_a_removal_and_the_new_meter_is_too_slow_to_come_from_it() {
    let (removable, rolling) = (json!({"no_meter": 1}), json!({"rollover": 100_000, "no_meter": 1}));
    let (plain, net) = (json!({}), json!({"net": true, "no_meter": 1}));
    let cases = [
        (&removable, &[5000, 5010, 5020, 1, -5030, 893_000, 893_010, 893_020][..], 40),
        (&removable, &[5000, 5010, 1, -5030, -5040, -5050, 893_000, 893_010], 20),
        (&removable, &[5000, 5010, 1, -100, -120, 150, 160], 70),
        (&removable, &[5000, 5010, 1, -1000, 13_000, 25_000, 37_000], 36_010),
        (&removable, &[5000, 5010, 1, -100, 900_000, 120, 130], 40),
        (&plain, &[-1000, 13_000, 25_000, 37_000], 36_000),
        (&plain, &[-1000, 451_000, 451_010], 450_010),
        (&plain, &[-5000, 900_000, 5020, 5030, 5040], 40),
        (&plain, &[-5000, 0, 5020, 5030, 5040], 40),
        (&plain, &[-5000, 0, 10, 20], 20),
        (&plain, &[0, -100, -200, 0, 0, 10], 10),
        (&net, &[-5000, -5010, 4000, 4010], -990),
        (&net, &[1, -5000, -5010, 893_000, 893_010], 10),
        (&rolling, &[-99_000, -99_900, 200, 300], 1300),
        (&rolling, &[1, -5000, -5010, 40_000, 40_010], 10),
    ];
    for (seed, ((face, readings, total), per)) in (0..).zip(iproduct!(cases, PERS)) {
        let [mut in_order, mut shuffled] = [(); 2].map(|()| meter("register", face, per, RuleSet::NEWEST));
        assert_eq!(in_order.take(&daily(readings)).total(), total, "{face} {readings:?}");
        shuffled.take_shuffled(&daily(readings), &mut Random::seed_from_u64(seed));
        assert_eq!(shuffled.outcome(), in_order.outcome(), "{face} {readings:?}");
    }
}

#[test]
fn the_use_since_an_estimated_move_in_counts_also_after_the_raise() {
    let read = [(30, 450_000), (31, 465_000), (32, 480_000)].map(|(nth, it)| (24 * nth, 0, Some(it), (Actual, 0)));
    for (per, rule_set) in iproduct!(PERS, [RuleSet::Six, RuleSet::NEWEST]) {
        let mut meter = meter("register", &json!({}), per, rule_set);
        meter.take(&[(0, 0, Some(0), (Estimated, 0))]).take(&read).upgrade();
        assert_eq!(meter.total(), 480_000, "{per:?} {rule_set:?}");
    }
}

#[test]
fn an_exact_first_estimate_gives_the_total_that_an_actual_reading_does() {
    let faces = [json!({}), json!({"net": true}), json!({"rollover": 100_000_000})];
    for seed in 0..200 {
        let random = &mut Random::seed_from_u64(seed);
        let face = with(faces.choose(random).unwrap().clone(), &json!({"no_meter": 1}));
        // After a removal, only its pace tells a dial from another meter's. So there it is steady.
        let (follows_removal, paces) = (seed % 3 == 0, [2, 30, 900, 20_000]);
        let (mut dial, mut pace) = (*[0, 5000, 99_990_000].choose(random).unwrap(), *paces.choose(random).unwrap());
        let (mut all, mut hour) = (daily(if follows_removal { &[700, 710, 1] } else { &[] }), 72);
        let first = all.len();
        for nth in 0..random.random_range(2..9) {
            let shown = match (nth, random.random_range(0..5)) {
                (1, 0) => 0,
                (3.., 0) if !follows_removal => *[0, 7, 77_777_777].choose(random).unwrap(),
                _ => face["rollover"].as_i64().map_or(dial, |all| dial % all),
            };
            all.push((hour, 0, Some(shown), (Actual, 0)));
            let hours = *[1, 24, 96].choose(random).unwrap();
            pace = if follows_removal { pace } else { *paces.choose(random).unwrap() };
            (hour, dial) = (hour + hours, dial + hours as i64 * random.random_range(pace..2 * pace));
        }
        let totals = [Actual, Estimated].map(|quality| {
            all[first].3.0 = quality;
            meter("register", &face, PERS[seed as usize % 2], RuleSet::NEWEST).take_shuffled(&all, random).total()
        });
        assert_eq!(totals[0], totals[1], "seed {seed}: {face} {all:?}");
    }
}

/// An open bug.
#[test]
#[should_panic = "it is displaced"]
fn a_low_glitch_leaves_a_dials_first_estimate_standing() {
    let mut meter = meter("register", &json!({}), None, RuleSet::NEWEST);
    assert_eq!(meter.take(&daily(&[-5000, 7, 5020, 5030, 5040])).total(), 40, "it is displaced");
}

/// An open bug.
#[test]
#[should_panic = "it is believed"]
fn a_first_estimate_that_is_far_too_low_lets_no_later_glitch_pass() {
    let mut meter = meter("register", &json!({}), None, RuleSet::NEWEST);
    assert_eq!(meter.take(&daily(&[-100, 5000, 5010, 5020, 35_000, 5030, 5040])).total(), 4940, "it is believed");
}

#[test]
fn an_estimate_behind_undated_updates_that_are_not_kept_leaves_its_register_known() {
    for (rule_set, estimate) in [(RuleSet::Six, 115), (RuleSet::NEWEST, 900)] {
        let signals = [json!({"name": "wh", "remember": 16}), reactor("it", "register", &["wh"], json!({}))];
        let mut meter = Meter::new(&signals, None, rule_set);
        meter.take(&daily(&[100, 110, -estimate]));
        for value in 120..140 {
            meter.now_ms += HOUR;
            meter.rig.write("wh", 7, value, None);
            meter.settle();
        }
        meter.now_ms += HOUR;
        meter.upgrade();
        meter.send("wh", &[(meter.now_ms, 150)]);
        assert_eq!(meter.rig.json("it"), 50, "{rule_set:?}");
    }
}

#[test]
fn any_order_of_a_dials_readings_gives_one_result_with_the_total_of_the_actual_ones() {
    let faces = [json!({}), json!({"net": true}), json!({"rollover": 100_000})];
    for seed in 0..120 {
        let random = &mut Random::seed_from_u64(seed);
        let (face, mut dial, count) = (faces.choose(random).unwrap(), 97_000, random.random_range(6..20));
        let all = daily(&Vec::from_iter((0..count).map(|nth| {
            dial += random.random_range(1..600);
            let shown = |value: i64| if face["rollover"].is_null() { value } else { (value % 100_000).max(1) };
            match random.random_range(0..10) {
                _ if nth == 0 || nth + 3 >= count => shown(dial),
                0..6 => -shown(dial + random.random_range(-900..900)),
                6 => shown(*[1, 50_000, 777_777].choose(random).unwrap()),
                _ => shown(dial),
            }
        })));
        let mut played = |sent: &[Sent], per| {
            let mut meter = meter("register", face, per, RuleSet::NEWEST);
            meter.take_shuffled(sent, random);
            meter
        };
        let first = played(&all, None);
        let kept = |it: &&Sent| first.rows("wh").iter().any(|row| row[0] == day(0) + it.0 * HOUR);
        let rest = Vec::from_iter(all.iter().filter(kept).copied());
        for (sent, per) in iproduct!([&all, &rest], PERS) {
            assert_eq!(played(sent, per).outcome(), first.outcome(), "seed {seed}: {face} {sent:?}");
        }
        let actual = Vec::from_iter(all.iter().filter(|it| it.3.0 == Actual).copied());
        assert_eq!(first.total(), played(&actual, None).total(), "seed {seed}: {face} {all:?}");

        let mut old = meter("register", face, PERS[seed as usize % 2], RuleSet::Six);
        old.take_shuffled(&all, random).upgrade();
        assert_eq!(old.outcome(), first.outcome(), "seed {seed}: {face} {all:?}");
    }
}

#[test]
fn the_raise_restates_what_version_6_has_made_of_estimates() {
    let whole = (0, 24, Some(9000), (Estimated, 0));
    let corrected = [&[whole][..], &hours(0..24, (Actual, 0)), &[(0, 0, Some(105), (Actual, 1))]].concat();
    let cases = [
        ("register", daily(&HIGH), 1270, &HIGH_DAYS[..]),
        ("total", corrected, 105, &[[0, 2405, 0]]),
        ("total", vec![whole, (3, 0, Some(7), (Actual, 0))], 9007, &[[0, 7, 0]]),
    ];
    for ((kind, sent, by_version_6, days), per) in iproduct!(cases, PERS) {
        let mut meter = meter(kind, &json!({}), per, RuleSet::Six);
        assert_eq!(meter.take(&sent).total(), by_version_6);
        assert!(!meter.upgrade().is_empty());
        assert_eq!(meter.days(), days, "{per:?}");
        assert_eq!(meter.upgrade(), [] as [Json; 0]);
    }
}

#[test]
fn a_source_that_becomes_a_dial_has_its_estimates_judged() {
    for per in PERS {
        let [mut founded, mut edited] = ["register", "total"].map(|kind| meter(kind, &json!({}), per, RuleSet::NEWEST));
        [&mut founded, &mut edited].into_iter().for_each(|meter| _ = meter.take(&daily(&HIGH)));
        let added = with(reactor("rises", "register", &["wh"], json!({})), &json!({"per": per}));
        edited.edit(json!({"reactors": [added]}), Some(0));
        assert_eq!(edited.rows("wh"), founded.rows("wh"));
        assert_eq!(edited.rows("rises")[0][1], 450);
    }
}

#[test]
fn a_series_tells_the_estimates_among_its_rows() {
    for (per, rule_set) in iproduct!(PERS, [RuleSet::Six, RuleSet::NEWEST]) {
        let mut meter = meter("total", &json!({}), per, rule_set);
        meter.take(&[(0, 1, Some(5), (Actual, 0)), (1, 1, Some(6), (Estimated, 0)), (2, 0, Some(7), (Estimated, 0))]);
        let at = |hour| day(0) + hour * HOUR;
        let estimates = [json!({"quality": "estimated", "until_ms": at(2)}), json!({"quality": "estimated"})];
        assert_eq!(json!(meter.rows("wh")), json!([[at(0), 5], [at(1), 6, estimates[0]], [at(2), 7, estimates[1]]]));
    }
}
