//! `window` and `peak` through changes of the graph and of the clocks.

use crate::meters::{by_both_rules, mended, retune};
use crate::rig::{Rig, graph, reactor, source};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use wavefront_graph::{Kinds, PerInput, Reactor, Result, Updates, View, Wave, WaveTime};

const NOW: u64 = 1_799_236_800_000;

#[test]
fn an_edit_of_a_peak_rewrites_none_of_its_readings() {
    let signals = |inputs, ms: u64| {
        [source("a", "sum_by_key"), source("b", "last"), reactor("peak", "peak", inputs, json!({"ms": ms}))]
    };
    let (mut rig, random) = (Rig::new(&signals(&["a"], 60_000)), &mut Random::seed_from_u64(1));
    for at_ms in NOW - 100..NOW {
        (0..100).for_each(|key| _ = rig.reading("a", key, random.random_range(0..100_000), Some(at_ms)));
        rig.wave_without_failover(NOW);
    }
    let state = |rig: &mut Rig| (rig.get("peak"), rig.engine.save().pop().unwrap().1.chunks);
    let before = state(&mut rig);
    for (inputs, ms) in [(&["a", "b"][..], 60_000), (&["a"], 30_000), (&["a"], 90_000)] {
        rig.edit_to(&signals(inputs, ms)).wave(NOW);
        assert!(state(&mut rig) == before, "{inputs:?} over {ms} ms");
    }
}

#[test]
fn a_peak_that_is_made_longer_gets_back_the_readings_that_it_still_has() {
    let ends = by_both_rules(&[source("m", "last"), reactor("peak", "peak", &["m"], json!({"ms": 100}))], |rig| {
        let expired = rig.reading("m", 0, 9, Some(NOW)).wave(NOW).wave(NOW + 100).get("peak");
        [expired, retune(rig, "peak", json!({"ms": 500})).wave(NOW + 101).get("peak")]
    });
    assert_eq!(ends, [[0, 9], [0, 9]]);
}

#[test]
fn a_peak_for_ever_that_is_given_a_limit_is_right_or_unknown() {
    let signals = [source("m", "last"), reactor("peak", "peak", &["m"], json!({}))];
    let ends = by_both_rules(&signals, |rig| {
        rig.write("m", 900).wave(NOW).write("m", 500).wave(NOW + 6000);
        retune(rig, "peak", json!({"ms": 5000})).wave(NOW + 6001).get("peak")
    });
    assert_eq!(ends, [0, 500]);

    let mut rig = Rig::new(&signals);
    (0..2000).for_each(|step| _ = rig.write("m", 5000 - step).wave_without_failover(NOW + step));
    assert_eq!(rig.get("peak"), 5000);
    assert!(retune(&mut rig, "peak", json!({"ms": 1500})).wave(NOW + 2000).error("peak").contains("unknown"));
    assert_eq!(rig.wave(NOW + 2499).get("peak"), 4000);
}

#[test]
fn readings_age_by_the_clocks_and_undated_updates_by_wave_time() {
    let over = |kind| reactor(kind, kind, &["m"], json!({"ms": 60_000}));
    for merge in ["last", "sum"] {
        let ends = by_both_rules(&[source("m", merge), over("window"), over("peak")], |rig| {
            let ahead_ms = mended(0).time_ms;
            rig.reading("m", 1, 1, Some(ahead_ms - 70_000)).wave(ahead_ms);
            rig.reading("m", 0, 900, Some(NOW)).write("m", 5);
            [0, 59_999, 60_000, 120_000].map(|after_ms| [rig.wave(mended(after_ms)).get("window"), rig.get("peak")])
        });
        assert_eq!(ends, [[[5, 5], [5, 5], [5, 5], [0, 0]], [[905, 900], [905, 900], [5, 5], [0, 0]]], "{merge}");
    }
}

#[test]
fn late_readings_count_after_the_clocks_were_ahead_of_the_meters() {
    let over = |kind| reactor(kind, kind, &["m"], json!({"ms": 60_000}));
    for merge in ["last", "sum"] {
        let mut rig = Rig::new(&[source("m", merge), over("window"), over("peak")]);
        rig.reading("m", 0, 9, Some(NOW - 100)).wave(mended(0).time_ms);
        rig.reading("m", 1, 5, Some(NOW - 200)).wave(mended(0));
        assert_eq!([rig.get("window"), rig.get("peak")], [5, 5], "{merge}");
    }
}

#[test]
fn a_window_shows_no_part_of_a_reading_that_left_before_the_clocks_fell() {
    for value_type in ["int", "float"] {
        let window = reactor("window", "window", &["m"], json!({"ms": 60_000}));
        let mut rig = Rig::new(&[json!({"name": "m", "type": value_type}), window]);
        rig.reading("m", 0, 9, Some(NOW - 100)).wave(mended(0).time_ms);
        rig.reading("m", 0, 4, Some(NOW)).wave(mended(0)).reading("m", 0, 5, Some(NOW)).wave(mended(1));
        assert_eq!(rig.get("window").as_f64(), Some(5.0));
        assert!(rig.reading("m", 0, 12, Some(NOW - 100)).wave(mended(2)).error("window").contains("set back"));
        assert_eq!(rig.wave(mended(59_900)).get("window").as_f64(), Some(5.0));
    }
}

#[test]
fn an_undated_rise_stays_open_to_correction_while_the_clocks_are_behind() {
    let used = reactor("used", "register", &["m"], json!({}));
    let mut rig = Rig::new(&[json!({"name": "m", "remember": 1}), used, reactor("peak", "peak", &["used"], json!({}))]);
    rig.reading("m", 0, 100, Some(NOW - 1)).write("m", 200).wave(mended(0));
    for step in 1..=5 {
        rig.reading("m", 0, 100 + step, Some(NOW + step)).wave(mended(step));
    }
    assert_eq!(rig.get("peak"), 95, "the undated reading stands at wave time, and so is the last");
}

static CLONES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default, Serialize, Deserialize)]
struct Heard(u64);

impl Clone for Heard {
    fn clone(&self) -> Self {
        CLONES.fetch_add(1, Relaxed);
        Self(self.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Hearing(PerInput<Heard>);

impl Reactor for Hearing {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let heard = self.0.of(&inputs, wave);
        inputs.changed().for_each(|input| heard[input.index()].0 += input.update_count());
        Ok(heard.iter().fold(0, |digits, heard| 10 * digits + heard.0 as i64))
    }
}

#[test]
fn an_edit_clones_only_the_state_of_an_input_that_is_listed_again() {
    let kinds = Kinds::standard().kind::<Hearing>("hearing");
    let reading = |inputs| {
        graph(&kinds, &[source("a", "last"), source("b", "last"), reactor("heard", "hearing", inputs, json!({}))])
            .unwrap()
    };
    let mut rig = Rig::of(reading(&["a", "b"]));
    assert_eq!(rig.write("a", 0).write("b", 0).write("b", 0).wave(NOW).get("heard"), 12);
    assert_eq!(rig.switch_to(reading(&["b", "a", "b"]).into()).wave(NOW).get("heard"), 212);
    assert_eq!(CLONES.load(Relaxed), 1);
}

#[test]
fn a_reading_that_has_expired_stays_so_when_the_clocks_fall() {
    let fallen = |after_ms| WaveTime::from(NOW + 1200).then(NOW + 1200 + after_ms, NOW - 5000 + after_ms);
    for merge in ["last", "sum_by_key", "sum"] {
        let over = |kind| reactor(kind, kind, &["m"], json!({"ms": 1000}));
        let [_, ends] = by_both_rules(&[source("m", merge), over("window"), over("peak")], |rig| {
            // The 9 expires as the peak, and the 5 beneath the undated 7.
            rig.reading("m", 1, 9, Some(NOW)).reading("m", 2, 5, Some(NOW + 100)).wave(NOW + 100);
            rig.write("m", 7).wave(NOW + 300).wave(NOW + 1000).wave(NOW + 1200);
            let shown = |rig: &mut Rig| [rig.get("window"), rig.get("peak")];
            let at_the_fall = shown(rig.reading("m", 3, 2, Some(NOW - 5000)).wave(fallen(1)));
            [at_the_fall, shown(rig.wave(fallen(100))), shown(rig.wave(fallen(1000)))]
        });
        assert_eq!(ends, [[9, 7], [2, 2], [0, 0]], "{merge}");
    }
}
