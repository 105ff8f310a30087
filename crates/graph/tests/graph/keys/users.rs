//! What belongs to one key of a user's kind: its faults, its state and its growth.

use super::kinds::{Quiet, kinds};
use super::rig::{KeyedRig, graph, per};
use crate::rig::{reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::limits::KEY_STATE_BYTES_MAX;
use wavefront_graph::standard::Max;
use wavefront_graph::{Error, Harness, Input, Reactor, Result, SetAside, View, Wave};

/// A minute before a midnight.
const NOW: u64 = 1_799_193_540_000;

/// Keeps as many bytes as its updates add up to. Some numbers are orders.
#[derive(Default, Serialize, Deserialize)]
struct Hoard {
    bytes: Vec<u8>,
    aside: SetAside,
}

impl Reactor for Hoard {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for more in input.updates() {
            match more {
                -1 => panic!("as ordered"),
                -2 => return Err(Error::new("as ordered")),
                -3 => wave.set_aside(&mut self.aside, 0, wave.clock_ms(), more),
                _ => self.bytes.resize(self.bytes.len() + more as usize, 0),
            }
        }
        Ok(self.bytes.len() as i64)
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.aside)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Counter(i64);

impl Reactor for Counter {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += input.updates().sum::<i64>();
        Ok(self.0)
    }
}

fn migrate(old: Hoard) -> Result<Counter> {
    if old.bytes.len() == 13 { Err(Error::new("unlucky")) } else { Ok(Counter(100 * old.bytes.len() as i64)) }
}

fn of_meters(kind: &str) -> Json {
    per("meter", reactor("own", kind, &["in"], Json::Null))
}

fn hoards() -> KeyedRig {
    let kinds = kinds().kind::<Hoard>("hoard").kind::<Counter>("counter").migration(migrate);
    let mut rig = KeyedRig::of(graph(&kinds, &[per("meter", source("in", "last")), of_meters("hoard")]).unwrap());
    (0..8).for_each(|key| _ = rig.write("in", key, key, None));
    rig.wave(NOW);
    rig
}

/// Gives each key one more, and the values of the first three. The others must be as if nothing had happened.
fn go_on(rig: &mut KeyedRig) -> Json {
    (0..8).for_each(|key| _ = rig.write("in", key, 1, None));
    let values = rig.wave(NOW + 10).json("own");
    (3..8).for_each(|key| assert_eq!(values[key.to_string()], key + 1));
    json!([values["0"], values["1"], values["2"]])
}

#[test]
fn an_error_or_a_panic_belongs_to_one_key_and_costs_no_state() {
    let mut rig = hoards();
    let values = rig.write("in", 1, -1, None).write("in", 2, -2, None).wave(NOW + 1).json("own");
    assert_eq!([&values["1"]["error"], &values["2"]["error"]], ["own: panicked: as ordered", "own: as ordered"]);
    assert_eq!(go_on(&mut rig), json!([1, 2, 3]));
}

#[test]
fn a_key_whose_state_passes_the_limit_is_stopped_alone() {
    let mut rig = hoards();
    rig.write("in", 1, KEY_STATE_BYTES_MAX, None).write("in", 2, KEY_STATE_BYTES_MAX - 102, None).wave(NOW + 1);
    let error = json!({"error": "own: its state for this key has grown past 1048576 bytes"});
    assert_eq!(go_on(&mut rig), json!([1, error, KEY_STATE_BYTES_MAX - 99]));
}

#[test]
fn a_key_in_quarantine_is_not_run() {
    let mut rig = hoards().uncut();
    rig.whole.quarantine_key(rig.id("own"), 1, "it hung");
    rig.write("in", 1, -3, None).wave(NOW + 1);
    assert_eq!((go_on(&mut rig), rig.whole.set_aside_count()), (json!([1, {"error": "own: it hung"}, 3]), 0));
}

#[test]
fn what_a_key_sets_aside_is_listed_under_that_key() {
    let mut rig = hoards();
    rig.write("in", 5, -3, None).wave(NOW + 1).write("in", 5, -3, None).write("in", 5, 1, None).wave(NOW + 2);
    let listed = rig.whole.set_aside_by_parts(rig.id("own")).flat_map(|aside| &aside.readings);
    assert_eq!(Vec::from_iter(listed.map(|it| (it.key, it.at_ms))), [(5, NOW + 1), (5, NOW + 2)]);
}

#[test]
fn each_key_is_migrated() {
    let mut rig = hoards();
    rig.edit(json!({"reactors": [of_meters("counter")]}), None, NOW + 1).unwrap();
    rig.write("in", 2, 5, None).write("in", 99, 5, None).wave(NOW + 1);
    let values = rig.json("own");
    assert_eq!([&values["1"], &values["2"], &values["99"]], [100, 205, 5]);
}

#[test]
#[should_panic(expected = "key 6: the migration to counter failed: unlucky")]
fn a_migration_that_fails_names_the_key() {
    hoards()
        .write("in", 6, 7, None)
        .wave(NOW + 1)
        .edit(json!({"reactors": [of_meters("counter")]}), None, NOW + 2)
        .ok();
}

#[test]
fn a_new_key_has_counted_the_plain_inputs_and_passes_that_on() {
    let signals = [
        per("meter", source("in", "last")),
        source("common", "last"),
        per("meter", reactor("own", "drawn", &["in", "common"], Json::Null)),
        per("meter", reactor("today", "so_far", &["own"], json!({"zone": "UTC", "period": "day"}))),
    ];
    let mut rig = KeyedRig::of(graph(&kinds(), &signals).unwrap());
    rig.write("common", 0, 100, Some(NOW)).write("in", 1, 1, Some(NOW)).wave(NOW);
    rig.write("in", 2, 2, Some(NOW + 60_000)).wave(NOW + 60_000);
    assert_eq!([rig.json("own"), rig.json("today")], [json!({"1": 101, "2": 102}), json!({"1": 0, "2": 2})]);
    rig.write("common", 0, 200, Some(NOW)).wave(NOW + 60_001);
    assert_eq!([rig.json("own"), rig.json("today")], [json!({"1": 201, "2": 202}), json!({"1": 0, "2": 2})]);
}

#[test]
fn a_timeline_follows_a_lookup_through_late_prices_and_mappings() {
    let signals = [
        per("meter", source("in", "last")),
        per("meter", source("plan", "last")),
        json!({"name": "low", "initial": 2}),
        json!({"name": "high", "initial": 5}),
        per("meter", reactor("price", "lookup", &["plan", "low", "high"], Json::Null)),
        per("meter", reactor("cost", "priced", &["price", "in"], Json::Null)),
    ];
    let mut rig = KeyedRig::of(graph(&kinds(), &signals).unwrap());
    for key in [1, 2] {
        rig.write("plan", key, 0, Some(NOW - 9000)).write("plan", key, key - 1, Some(NOW - 100));
        rig.write("in", key, 10, Some(NOW - 5000));
    }
    // The last two digits are the price now.
    assert_eq!(rig.wave(NOW).json("cost"), json!({"1": 2002, "2": 2005}));
    rig.write("plan", 2, 1, Some(NOW - 6000)).wave(NOW + 1);
    assert_eq!(rig.json("cost"), json!({"1": 2002, "2": 5005}));
    rig.write("low", 0, 3, Some(NOW - 7000)).write("low", 0, 2, Some(NOW - 10)).wave(NOW + 2);
    assert_eq!(rig.json("cost"), json!({"1": 3002, "2": 5005}));
    rig.write("plan", 1, 1, Some(NOW + 30_000)).write("in", 1, 1, Some(NOW)).wave(NOW + 3);
    assert_eq!(rig.json("cost"), json!({"1": 3202, "2": 5005}), "a mapping that lies ahead does not hold yet");
}

#[test]
fn a_group_has_the_growth_of_its_keys_and_a_kind_can_run_for_each_group() {
    let signals = [
        per("meter", source("in", "last")),
        per("meter", source("group_of", "last")),
        of_meters("doubled"),
        per("group", reactor("sum", "group_sum", &["group_of", "own"], Json::Null)),
        per("group", reactor("recent", "window", &["sum"], json!({"ms": 5000}))),
        per("group", reactor("again", "drawn", &["sum"], Json::Null)),
    ];
    let mut rig = KeyedRig::of(graph(&kinds(), &signals).unwrap());
    let shown = |rig: &mut KeyedRig| {
        ["sum", "recent", "again"].map(|name| [8, 9].map(|key| rig.json(name)[key.to_string()].as_i64().unwrap_or(0)))
    };
    for key in [1, 2] {
        rig.write("group_of", key, 8, Some(NOW - 9000)).series("in", key, NOW - 7000 + key, 6000, &[100, key as i64]);
    }
    assert_eq!(shown(rig.wave(NOW)), [[406, 0], [6, 0], [406, 0]]);
    rig.write("group_of", 2, 9, Some(NOW - 2000)).wave(NOW + 1);
    assert_eq!(shown(&mut rig), [[402, 4], [2, 4], [402, 4]]);
}

#[test]
fn a_peak_keeps_no_more_readings_than_can_be_corrected() {
    const DAY: u64 = 86_400_000;
    let signals = [
        per("meter", source("in", "last")),
        per("meter", reactor("used", "register", &["in"], Json::Null)),
        per("meter", reactor("own", "peak", &["in", "used"], Json::Null)),
    ];
    let mut rig = KeyedRig::new(&signals).uncut();
    let part = rig.whole.graph().id_of_key(rig.id("own"), 1);
    let bytes = [0..10, 10..30].map(|steps| {
        for step in steps {
            let dials = Vec::from_iter((0..40).map(|nth| 100_000 + 50 * (40 * step as i64 + nth) + nth % 7));
            rig.series("in", 1, NOW + step * 10 * DAY, DAY / 4, &dials).wave(NOW + (step + 1) * 10 * DAY);
        }
        let (_, saved) = rig.whole.save().into_iter().find(|&(id, _)| id == part).unwrap();
        saved.state.len() + saved.chunks.iter().map(|chunk| chunk.len()).sum::<usize>()
    });
    assert!(bytes[1] < 2 * bytes[0], "{bytes:?} bytes after 100 and 300 days");
}

#[test]
fn the_increments_of_a_users_kind_have_an_age() {
    let signals = [
        per("meter", source("in", "last")),
        of_meters("doubled"),
        per("meter", reactor("alive", "fresh", &["own"], json!({"ms": 1000}))),
    ];
    let mut rig = KeyedRig::of(graph(&kinds(), &signals).unwrap());
    rig.write("in", 1, 5, Some(NOW - 5000)).write("in", 2, 5, Some(NOW - 500)).wave(NOW);
    assert_eq!(rig.json("alive"), json!({"1": 0, "2": 1}));
    assert_eq!(rig.wave(NOW + 500).json("alive"), json!({"1": 0, "2": 0}));
}

#[test]
fn the_harness_wakes_each_key_and_shares_plain_inputs() {
    let mut quiet = Harness::<Quiet>::per_key((), &[true]);
    quiet.write(0, 1, 5).wave_at(NOW).write(0, 2, 5).wave_at(NOW + 500).wave_at(NOW + 1000);
    assert_eq!(quiet.outputs(), [(1, Ok(1)), (2, Ok(0))].into());
    let mut max = Harness::<Max>::per_key((), &[true, false]);
    max.write(0, 1, 5).write(0, 2, 9).wave_at(NOW).write(1, 0, 7).wave_at(NOW + 1);
    assert_eq!(max.outputs(), [(1, Ok(7)), (2, Ok(9))].into());
}
