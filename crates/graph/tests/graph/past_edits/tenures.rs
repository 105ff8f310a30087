//! A correction goes to the reactors that counted its reading.

use super::past_rig;
use crate::rig::{Rig, reactor};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use wavefront_graph::*;

fn edit(rig: &mut Rig, edit: Json) {
    let edited = rig.engine.graph().edited(&serde_json::from_value(edit).unwrap()).unwrap().graph;
    rig.switch_to(Graph::decode(&edited.encode(), edited.kinds()).unwrap().into());
}

fn move_meter(rig: &mut Rig, from: &str, to: &str) {
    edit(rig, json!({"rewire": [{"name": from, "remove": ["meter"]}, {"name": to, "add": ["meter"]}]}));
}

fn two_bills(value_type: &str) -> Rig {
    let source = |name, initial| json!({"name": name, "type": value_type, "initial": initial});
    past_rig(&[
        source("price", 2),
        source("meter", 0),
        source("other", 0),
        reactor("a", "bill", &["price", "other", "meter"], json!(null)),
        reactor("b", "bill", &["price", "other"], json!(null)),
    ])
}

fn bills(rig: &Rig) -> [f64; 2] {
    ["a", "b"].map(|name| rig.get(name).as_f64().unwrap_or_else(|| panic!("{}", rig.get(name))))
}

#[test]
fn a_correction_goes_to_whoever_counted_the_reading() {
    for (value_type, key) in [("int", 0), ("int", 99), ("float", 0)] {
        let mut rig = two_bills(value_type);
        let read = |rig: &mut Rig, value: i64, at_ms, now_ms: u64| {
            bills(rig.reading("meter", key, value, Some(at_ms)).wave(now_ms))
        };
        assert_eq!(read(&mut rig, 1000, 50_000, 1000), [2000.0, 0.0], "a reading that is ahead counts at once");
        move_meter(&mut rig, "a", "b");
        assert_eq!(read(&mut rig, 100, 50_000, 2000), [200.0, 0.0]);
        assert_eq!(read(&mut rig, 7, 500, 3000), [200.0, 14.0]);
        assert_eq!(read(&mut rig, 5, 500, 4000), [200.0, 10.0]);
        assert_eq!(read(&mut rig, 10, 60_000, 5000), [200.0, 30.0]);
        move_meter(&mut rig, "b", "a");
        assert_eq!(read(&mut rig, 1, 50_000, 6000), [2.0, 30.0]);
        assert_eq!(read(&mut rig, 4, 500, 7000), [2.0, 28.0]);
        assert_eq!(read(&mut rig, 20, 60_000, 8000), [2.0, 48.0]);
        assert_eq!(read(&mut rig, 3, 55_000, 9000), [8.0, 48.0]);
        assert_eq!(read(&mut rig, 4, 55_000, 10_000), [10.0, 48.0]);
    }
}

#[test]
fn an_added_total_takes_no_correction_of_what_it_never_counted() {
    let mut rig = two_bills("int");
    rig.reading("meter", 0, 1000, Some(500)).wave(1000);
    edit(&mut rig, json!({"reactors": [reactor("used", "total", &["meter", "meter"], json!(null))]}));
    assert_eq!(rig.reading("meter", 0, 100, Some(500)).reading("meter", 0, 9, Some(400)).wave(2000).get("used"), 18);
    assert_eq!(rig.reading("meter", 0, 8, Some(400)).wave(3000).get("used"), 16);
}

#[test]
fn a_replaced_source_starts_with_no_former_readers() {
    let mut rig = two_bills("int");
    rig.reading("meter", 0, 1000, Some(500)).wave(1000);
    move_meter(&mut rig, "a", "b");
    rig.wave(2000);
    edit(&mut rig, json!({"sources": [{"name": "meter", "merge": "sum_by_key"}]}));
    assert_eq!(rig.engine.graph().tenures(), []);
    rig.reading("meter", 0, 10, Some(500)).wave(3000).reading("meter", 0, 5, Some(500)).wave(4000);
    assert_eq!(bills(&rig), [2000.0, 10.0]);
}

#[test]
fn a_registers_increments_stay_with_the_bill_that_counted_them() {
    let mut rig = past_rig(&[
        json!({"name": "price", "initial": 2}),
        json!({"name": "dial"}),
        json!({"name": "other"}),
        reactor("first", "sum", &["other"], json!(null)),
        reactor("meter", "register", &["dial"], json!(null)),
        reactor("a", "bill", &["price", "other", "meter"], json!(null)),
        reactor("b", "bill", &["price", "other"], json!(null)),
    ]);
    let read =
        |rig: &mut Rig, value: i64, at_ms, now_ms: u64| bills(rig.reading("dial", 0, value, Some(at_ms)).wave(now_ms));
    read(&mut rig, 1000, 100, 1000);
    assert_eq!(read(&mut rig, 1100, 900, 2000), [200.0, 0.0]);
    move_meter(&mut rig, "a", "b");
    assert_eq!(read(&mut rig, 1040, 500, 3000), [200.0, 0.0], "a late reading only splits an increment");
    edit(&mut rig, json!({"rewire": [{"name": "first", "add": ["a"]}]}));
    assert_eq!(read(&mut rig, 1150, 3500, 4000), [200.0, 100.0]);
    assert_eq!(read(&mut rig, 1090, 900, 5000), [180.0, 120.0]);
    assert_eq!(read(&mut rig, 1030, 500, 6000), [180.0, 120.0]);
}

#[test]
fn a_later_stay_of_a_meter_calls_nothing_final_that_an_earlier_can_still_change() {
    for is_twice in [true, false] {
        let mut rig = past_rig(&[
            json!({"name": "dial"}),
            json!({"name": "other"}),
            reactor("meter", "register", &["other", "dial"], json!(null)),
        ]);
        for minute in 100..200 {
            rig.reading("dial", 0, minute * 10, Some(minute as u64 * 60_000)).wave(minute as u64 * 60_000);
        }
        let rewire = |rig: &mut Rig, how: &str| edit(rig, json!({"rewire": [{"name": "meter", how: ["dial"]}]}));
        if is_twice {
            let twice = reactor("meter", "register", &["other", "dial", "dial"], json!(null));
            edit(&mut rig, json!({"reactors": [twice]}));
        } else {
            rewire(&mut rig, "remove");
            rig.wave(12_000_000);
            rewire(&mut rig, "add");
        }
        edit(&mut rig, json!({"reactors": [reactor("used", "total", &["meter"], json!(null))]}));
        let before = rig.wave(12_001_000).get("meter").as_f64().unwrap();
        for (step, (value, at_ms)) in (0..).zip([(990, 5_940_000), (2000, 12_002_000), (980, 5_940_000)]) {
            rig.reading("dial", 0, value, Some(at_ms)).wave(12_003_000 + step);
            let [meter, used] = ["meter", "used"].map(|name| rig.get(name).as_f64().unwrap());
            assert_eq!(used, meter - before, "{is_twice}, step {step}");
        }
    }
}

#[test]
fn a_late_increment_goes_to_the_readers_of_its_time_or_else_to_the_present_ones() {
    let total = |name, inputs| reactor(name, "total", inputs, json!(null));
    let mut rig = past_rig(&[
        json!({"name": "dial"}),
        json!({"name": "other"}),
        reactor("meter", "register", &["dial"], json!(null)),
        total("a", &["other", "meter"]),
        total("b", &["other"]),
    ]);
    rig.reading("dial", 0, 1000, Some(100)).wave(1000);
    edit(&mut rig, json!({"reactors": [total("gone", &["meter"])]}));
    rig.wave(2000);
    edit(&mut rig, json!({"reactors": [total("a", &["other"])]}));
    rig.wave(3000);
    edit(&mut rig, json!({"reactors": [total("b", &["meter"])], "remove": ["gone"]}));
    assert_eq!(bills(rig.wave(4000).reading("dial", 0, 1001, Some(500)).wave(5000)), [1.0, 0.0]);
    assert_eq!(bills(rig.reading("dial", 0, 1011, Some(3500)).wave(6000)), [1.0, 10.0]);
    assert_eq!(bills(rig.reading("dial", 0, 1021, Some(3500)).wave(7000)), [1.0, 20.0]);
}

fn two_of(kind: &str) -> Rig {
    let signals = [
        json!({"name": "meter"}),
        json!({"name": "other"}),
        reactor("a", kind, &["other", "meter"], json!(null)),
        reactor("b", kind, &["other"], json!(null)),
    ];
    let mut rig = past_rig(&signals);
    rig.reading("meter", 0, 1000, Some(100)).reading("meter", 0, 1100, Some(200)).wave(1000);
    move_meter(&mut rig, "a", "b");
    rig
}

#[test]
fn a_peak_follows_the_corrections_of_what_it_has_seen_and_no_others() {
    let mut rig = two_of("peak");
    assert_eq!(bills(rig.reading("meter", 0, 1090, Some(200)).wave(2000)), [1090.0, 0.0]);
    assert_eq!(
        bills(rig.reading("meter", 0, 7, Some(200)).reading("meter", 0, 5, Some(300)).wave(3000)),
        [1000.0, 5.0]
    );
}

#[test]
fn a_register_follows_the_corrections_of_a_meter_that_it_has_lost() {
    let mut rig = two_of("register");
    assert_eq!(bills(rig.reading("meter", 0, 1150, Some(1500)).wave(2000)), [100.0, 50.0]);
    assert_eq!(bills(rig.reading("meter", 0, 1090, Some(200)).wave(3000)), [90.0, 60.0]);
    assert_eq!(bills(rig.reading("meter", 0, 990, Some(50)).wave(4000)), [100.0, 60.0]);
}

#[test]
fn a_register_follows_the_corrections_of_a_meters_earlier_stay() {
    let mut rig = two_of("register");
    rig.reading("meter", 0, 1150, Some(1500)).wave(2000);
    move_meter(&mut rig, "b", "a");
    assert_eq!(bills(rig.wave(3000).reading("meter", 0, 1090, Some(200)).wave(4000)), [90.0, 60.0]);
    assert_eq!(bills(rig.reading("meter", 0, 1160, Some(4500)).wave(5000)), [100.0, 60.0]);
}

#[test]
fn an_added_register_or_energy_takes_no_correction_of_what_it_never_counted() {
    for (kind, params) in [("register", json!(null)), ("energy", json!({"interval_ms": 3_600_000}))] {
        let mut rig = two_of("total");
        edit(&mut rig, json!({"reactors": [reactor("added", kind, &["meter"], params)]}));
        let before = rig.reading("meter", 0, 1150, Some(1500)).wave(2000).get("added");
        assert_eq!(rig.reading("meter", 0, 1090, Some(200)).wave(3000).get("added"), before);
    }
}

/// Readings come in any order, among corrections and undated updates. One reactor has the meter all the time.
#[test]
fn moves_keep_the_sum_over_all_readers() {
    const HOUR_MS: u64 = 3_600_000;
    let kinds = [("register", json!(null)), ("energy", json!(null)), ("energy", json!({"interval_ms": HOUR_MS}))];
    for ((kind, params), seed) in kinds.iter().cycle().zip(0..120) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let of = |name, inputs| reactor(name, kind, inputs, params.clone());
        let mut rig = past_rig(&[
            json!({"name": "meter", "merge": "sum_by_key"}),
            json!({"name": "other"}),
            of("a", &["other", "meter"]),
            of("b", &["other"]),
            of("all", &["meter"]),
        ]);
        let mut readers = ["a", "b"];
        for hour in 10..70 {
            if random.random_ratio(1, 5) {
                move_meter(&mut rig, readers[0], readers[1]);
                readers.reverse();
            }
            for _ in 0..random.random_range(0..4) {
                let (key, at) = (random.random_range(0..2), random.random_range(1..=hour).max(hour - hour % 30));
                let at = if random.random_ratio(1, 4) { random.random_range(1..=hour) } else { at };
                let is_dated = at < hour || random.random();
                let value = 100_000 + 100 * at + if is_dated { random.random_range(0..50) } else { 60 };
                rig.reading("meter", key, value, is_dated.then_some(at * HOUR_MS));
            }
            let [a, b] = bills(rig.wave(hour * HOUR_MS));
            assert_eq!(a + b, rig.get("all").as_f64().unwrap(), "{kind} {params}, seed {seed}, hour {hour}");
        }
    }
}

/// What a meter with five digits sends in each hour: mostly its dial, and runs of zeros, dips and codes for "no value".
fn unruly_dial(random: &mut Xoshiro256PlusPlus, hours: usize) -> Vec<i64> {
    let (mut shown, mut dial) = (Vec::new(), random.random_range(60_000..99_000));
    while shown.len() < hours {
        let (sort, longest) = (random.random_range(0..6), if random.random_ratio(1, 6) { 70 } else { 10 });
        for _ in 0..random.random_range(1..longest) {
            dial = (dial + random.random_range(200..400)) % 100_000;
            shown.push([0, (dial - 900).max(0), 99_999].get(sort).copied().unwrap_or(dial));
        }
    }
    shown
}

#[test]
fn moves_among_zeros_dips_and_roll_overs_keep_the_sum() {
    for seed in 0..60 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let of = |name, inputs| reactor(name, "register", inputs, json!({"rollover": 100_000}));
        let input = match seed % 3 {
            0 => reactor("meter", "sum", &["dial"], json!(null)),
            _ => json!({"name": "meter"}),
        };
        let mut rig = past_rig(&[
            input,
            json!({"name": "dial"}),
            json!({"name": "other"}),
            json!({"name": "float", "type": "float"}),
            of("a", &["other", "meter"]),
            of("b", &[if seed % 2 == 0 { "other" } else { "float" }]),
            of("all", &["meter"]),
        ]);
        let (mut readers, source) = (["a", "b"], if seed % 3 == 0 { "dial" } else { "meter" });
        for (hour, shows) in (1..).zip(unruly_dial(&mut random, 200)) {
            if random.random_ratio(1, 8) {
                move_meter(&mut rig, readers[0], readers[1]);
                readers.reverse();
            }
            let [a, b] = bills(rig.reading(source, 0, shows, (seed % 3 == 1).then_some(hour * 1000)).wave(hour * 1000));
            assert_eq!(a + b, rig.get("all").as_f64().unwrap(), "seed {seed}, hour {hour}");
        }
    }
}

#[test]
fn both_registers_follow_a_correction_of_the_last_reading_before_many_zeros() {
    let mut rig = two_of("register");
    (1..200).for_each(|step| _ = rig.reading("meter", 0, 0, Some(1000 + step)));
    move_meter(rig.wave(2000), "b", "a");
    assert_eq!(bills(rig.reading("meter", 0, 1300, Some(2500)).wave(3000)), [300.0, 0.0]);
    assert_eq!(bills(rig.reading("meter", 0, 1150, Some(200)).wave(4000)), [300.0, 0.0]);
}

#[test]
fn a_meter_that_nobody_had_for_a_while_bills_no_dial() {
    for (meanwhile, is_added, billed) in [(0, false, 100), (0, true, 100), (900_000, false, 200), (499_000, true, 200)]
    {
        let of = |name, inputs| reactor(name, "register", inputs, json!(null));
        let sources = ["meter", "other"].map(|name| json!({"name": name}));
        let mut rig = past_rig(&[&sources[..], &[of("a", &["other", "meter"]), of("b", &["other"])]].concat());
        rig.write("meter", 500_000).wave(1000).write("meter", 500_100).wave(2000);
        edit(&mut rig, json!({"rewire": [{"name": "a", "remove": ["meter"]}]}));
        rig.wave(3000).write("meter", meanwhile).wave(4000);
        let (heir, dial) = (if is_added { "c" } else { "b" }, if meanwhile == 0 { 600_000 } else { meanwhile + 100 });
        edit(&mut rig, json!({"reactors": [of(heir, &["meter"])]}));
        assert_eq!(rig.write("meter", dial).wave(5000).write("meter", dial + 100).wave(6000).get(heir), billed);
    }
}

#[test]
fn a_register_counts_no_jump_from_before_any_had_the_meter() {
    let mut rig = two_of("total");
    edit(&mut rig, json!({"reactors": [reactor("a", "register", &["other"], json!(null))]}));
    rig.write("meter", 90_000).wave(2000);
    edit(&mut rig, json!({"rewire": [{"name": "a", "add": ["meter"]}]}));
    assert_eq!(rig.write("meter", 90_100).wave(3000).get("a"), 100);
}

#[test]
fn a_register_lets_go_of_a_former_meter_that_is_forgotten_or_removed() {
    for is_removed in [false, true] {
        let mut rig = two_of("register");
        let size = |rig: &Rig| rig.engine.save()[rig.id("a").index()].1.bytes();
        let kept = size(rig.wave(2000));
        if is_removed {
            edit(&mut rig, json!({"remove": ["meter"], "rewire": [{"name": "b", "remove": ["meter"]}]}));
        } else {
            edit(&mut rig, json!({"sources": [{"name": "meter", "remember": 2}]}));
            (1..5).for_each(|step| _ = rig.reading("meter", 0, 1100 + step, Some(2000 + step)));
        }
        assert!(size(rig.wave(3000)) + 30 < kept);
        assert_eq!(rig.get("a"), 100);
    }
}

#[test]
fn a_former_meter_is_kept_until_the_time_of_its_last_sample() {
    let mut rig = past_rig(&[
        json!({"name": "meter", "remember": 1}),
        json!({"name": "other"}),
        reactor("a", "register", &["other", "meter"], json!(null)),
        reactor("b", "register", &["other"], json!(null)),
    ]);
    rig.reading("meter", 0, 1100, Some(50_000)).wave(1000);
    move_meter(&mut rig, "a", "b");
    rig.reading("meter", 0, 1110, Some(51_000)).reading("meter", 0, 1120, Some(52_000)).wave(2000);
    assert_eq!(bills(rig.write("meter", 1000).wave(3000)), [100.0, 20.0]);
}

#[test]
fn an_energy_follows_the_increments_that_it_counted_of_a_register() {
    let hourly = || json!({"interval_ms": 3_600_000});
    let mut rig = past_rig(&[
        json!({"name": "dial"}),
        json!({"name": "other"}),
        reactor("meter", "register", &["dial"], json!(null)),
        reactor("a", "energy", &["other", "meter"], hourly()),
        reactor("b", "energy", &["other"], hourly()),
    ]);
    rig.reading("dial", 0, 1000, Some(100)).reading("dial", 0, 1100, Some(200)).wave(1000);
    move_meter(&mut rig, "a", "b");
    assert_eq!(bills(rig.wave(2000).reading("dial", 0, 1150, Some(100_000)).wave(100_000)), [100.0, 50.0]);
    assert_eq!(bills(rig.reading("dial", 0, 1090, Some(200)).wave(101_000)), [90.0, 60.0]);
    move_meter(&mut rig, "b", "a");
    assert_eq!(bills(rig.wave(200_000).reading("dial", 0, 1080, Some(200)).wave(201_000)), [80.0, 70.0]);
}

#[test]
fn only_a_correction_makes_a_former_input_a_cause() {
    let mut rig = two_of("total");
    let causes = |rig: &Rig| Vec::from_iter(rig.engine.amended_by(rig.id("a")));
    assert_eq!(causes(rig.reading("meter", 0, 1, Some(200)).wave_without_failover(2000)), [rig.id("meter")]);
    assert_eq!(causes(rig.write("meter", 1).write("other", 1).wave_without_failover(3000)), []);
}

#[test]
fn a_period_that_is_rewired_in_an_error_counts_only_growth() {
    for new_input_fails in [false, true] {
        let mut rig = past_rig(&[
            json!({"name": "x", "initial": 0}),
            json!({"name": "y", "initial": 0}),
            json!({"name": "spike", "initial": 0}),
            reactor("used", "total", &["x"], json!(null)),
            reactor("old", "sum", &["used", "spike", "spike"], json!(null)),
            reactor("new", "sum", &["y", "y"], json!(null)),
            reactor("today", "so_far", &["old"], json!({"zone": "UTC", "period": "day"})),
        ]);
        assert_eq!(rig.write("x", 1000).write("y", 3).wave(1000).get("today"), 1000);
        rig.write("spike", i64::MAX).wave(2000).error("today");
        rig.reading("x", 0, 50, Some(2500)).write("y", if new_input_fails { i64::MAX } else { 3 }).wave(3000);
        assert!(rig.error("old").contains("overflow"));
        edit(&mut rig, json!({"rewire": [{"name": "today", "remove": ["old"], "add": ["new"]}]}));
        assert_eq!(rig.wave(4000).write("y", 3).wave(5000).get("today"), 1050);
        assert_eq!(rig.write("y", 4).wave(6000).get("today"), 1052);
    }
}
