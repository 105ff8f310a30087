//! Readings as they really come: late, resent, rolled over, missing or from a wrong clock.

use crate::rig::{Rig, reactor, source};
use serde_json::json;
use wavefront_graph::standard::*;
use wavefront_graph::{Harness, Reading};

const NOW: u64 = 1_800_000_000_000;

#[test]
fn an_older_reading_never_replaces_the_live_one_but_is_billed() {
    for merge in ["last", "sum_by_key"] {
        let price = json!({"name": "price", "initial": 2});
        let mut rig = Rig::new(&[source("m", merge), price, reactor("bill", "bill", &["price", "m"], json!({}))]);
        rig.reading("m", 1, 10, Some(NOW - 5)).reading("m", 1, 300, Some(NOW - 9)).wave(NOW);
        rig.reading("m", 1, 4000, Some(NOW - 6)).wave(NOW + 1);
        assert_eq!([rig.get("m"), rig.get("bill")], [10, 8620]);
        assert_eq!(rig.reading("m", 1, 7, Some(NOW - 5)).wave(NOW + 2).get("m"), 7, "a tie goes by wave order");
        assert_eq!(rig.reading("m", 1, 8, Some(NOW)).reading("m", 1, 9, None).wave(NOW + 3).get("m"), 9);
    }
}

#[test]
fn each_key_has_its_own_date() {
    let mut rig = Rig::new(&[source("m", "sum_by_key")]);
    assert_eq!(rig.reading("m", 1, 10, Some(NOW)).reading("m", 2, 5, Some(NOW - 9000)).wave(NOW).get("m"), 15);
}

#[test]
fn a_reading_dated_in_the_future_harms_no_other() {
    let mut rig = Rig::new(&[source("m", "last"), reactor("fresh", "fresh", &["m"], json!({"ms": 500}))]);
    rig.reading("m", 0, 1, Some(NOW - 100)).reading("m", 0, 2, Some(u64::MAX)).wave(NOW);
    assert_eq!(rig.reading("m", 0, 3, Some(NOW - 50)).wave(NOW + 1).get("m"), 3);
    assert_eq!(rig.reading("m", 0, 4, Some(NOW - 200)).wave(NOW + 2).get("m"), 3);
    assert_eq!(rig.wave(NOW + 500).get("fresh"), 0);
}

#[test]
fn a_register_counts_a_resent_reading_once_and_handles_rollover() {
    let mut register = Harness::<Register>::new(RegisterParams { rollover: Some(10_000) }, 1);
    let readings = [(9900, 0), (9990, 90), (9990, 90), (9900, 90), (5, 105), (9990, 105), (77_777, 105), (6, 106)];
    for (shows, consumed) in readings {
        assert_eq!(register.write(0, shows).wave_at(NOW), Ok(consumed), "after {shows}");
    }
    assert_eq!(register.write_reading(0, Reading { value: 500, key: 2, at_ms: None }).wave_at(NOW), Ok(106));
}

#[test]
fn dates_tell_a_register_a_new_meter_from_a_late_reading() {
    let mut register = Harness::<Register>::new(RegisterParams::default(), 1);
    for (value, at_ms, consumed) in
        [(800, 1, 0), (900, 3, 100), (850, 2, 100), (10, 4, 100), (900, 3, 100), (15, 5, 105)]
    {
        assert_eq!(register.write_reading(0, Reading { value, key: 0, at_ms: Some(at_ms) }).wave_at(NOW), Ok(consumed));
    }
}

/// Waves every 250 ms, as in an idle cluster.
fn idle(fresh: &mut Harness<Fresh>, from_ms: u64, to_ms: u64) -> i64 {
    (from_ms..=to_ms).step_by(250).for_each(|time_ms| _ = fresh.wave_at(NOW + time_ms));
    fresh.output().unwrap()
}

#[test]
fn fresh_tells_missing_from_zero() {
    let mut fresh = Harness::<Fresh>::new(FreshParams { ms: 5000 }, 3);
    let backlog = Reading { value: 1, key: 0, at_ms: Some(NOW - 60_000) };
    assert_eq!(idle(fresh.write(0, 0).write(1, 0).write_reading(2, backlog), 0, 2750), 2);
    assert_eq!(idle(fresh.write(1, 0), 3000, 4750), 2);
    assert_eq!(idle(&mut fresh, 5000, 7750), 1);
    assert_eq!((idle(&mut fresh, 8000, 8000), fresh.wake_ms()), (0, None));
}

#[test]
fn an_outage_of_the_cluster_turns_no_meter_stale() {
    let mut fresh = Harness::<Fresh>::new(FreshParams { ms: 5000 }, 2);
    assert_eq!(idle(fresh.write(0, 1).write(1, 1), 0, 1000), 2);
    assert_eq!(idle(&mut fresh, 600_000, 603_750), 2);
    assert_eq!(idle(fresh.write(0, 1), 604_000, 604_000), 1);
}

#[test]
fn alarm_delays_survive_failover_and_start_again_after_a_break() {
    let params = json!({"on_above": 10, "off_below": 5, "on_delay_ms": 100, "off_delay_ms": 300});
    let mut rig = Rig::new(&[json!({"name": "a", "initial": 11}), reactor("alarm", "threshold", &["a"], params)]);
    let mut after = |ms, value: Option<i64>| {
        value.map(|value| rig.write("a", value));
        rig.wave(NOW + ms).get("alarm") == true
    };
    assert!(!after(0, None) && !after(99, Some(10)) && !after(120, Some(11)) && !after(219, Some(12)));
    assert!(after(220, None) && after(300, Some(4)) && after(599, None));
    assert!(!after(600, None));
}

#[test]
fn a_peak_inside_a_merged_wave_is_kept() {
    let mut peak = Harness::<Peak>::new(PeakParams::default(), 1);
    assert_eq!(peak.write(0, -9).write(0, -2).write(0, -7).wave_at(1), Ok(-2));
    assert_eq!(peak.write(0, -5).wave_at(NOW), Ok(-2));
    let mut recent = Harness::<Peak>::new(PeakParams { ms: Some(100), empty: -1 }, 2);
    assert_eq!(recent.write(0, 90).write(0, 1).wave_at(0), Ok(90));
    assert_eq!(recent.write(1, 40).wave_at(50), Ok(90));
    assert_eq!([100, 150].map(|time_ms| recent.wave_at(time_ms)), [Ok(40), Ok(-1)]);
}

#[test]
fn an_edit_takes_nothing_from_what_a_source_remembers() {
    let sources = |names: std::ops::Range<u32>| Vec::from_iter(names.map(|n| source(&format!("m{n}"), "last")));
    let mut rig = Rig::new(&sources(0..32));
    (1..=4002).rev().for_each(|age| _ = rig.reading("m9", 0, 1, Some(1_000_000 - age)));
    rig.wave(1_000_000).edit_to(&sources(0..33)).edit_to(&sources(5..40));
    rig.reading("m9", 0, 1, Some(1_000_000)).reading("m9", 0, 2, Some(1_000_000 - 4002)).wave(1_000_000);
    assert!(rig.engine.set_aside(rig.id("m9")).is_none());
    assert_eq!(["m31", "m32"].map(|name| rig.engine.graph().remember(rig.id(name))), [40_000, 4000]);
}
