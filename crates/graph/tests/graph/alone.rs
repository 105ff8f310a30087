//! A reactor's values depend on nothing else that its graph or its engine holds.

use crate::rig::{Rig, graph, reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::sync::Arc;
use wavefront_graph::*;

/// A hash of each of its runs, and of all that its ports can show it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Witness<P>(u64, PhantomData<P>);

macro_rules! witnesses {
    ($($marker:ty, $ports:ty, |$inputs:ident| $seen:expr;)*) => {$(
        impl Reactor for Witness<$marker> {
            type Inputs = $ports;
            type Output = i64;
            type Params = ();

            fn react(&mut self, $inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
                let mut amounts = vec![];
                let seen = format!("{:?}", ($inputs.update_count(), $inputs.check(), ($seen)(&mut amounts), amounts));
                self.0 = seen.bytes().fold(self.0 + 1, |hash, byte| (hash * 31 + u64::from(byte)) % 1_000_003);
                Ok(self.0 as i64)
            }
        }
    )*};
}

witnesses! {
    u8, Tally<i64>, |inputs| |amounts: &mut Vec<Amount<i64>>| inputs.split_sum(|it| amounts.push(it)).get();
    u16, Updates<i64>, |inputs| |amounts: &mut Vec<Growth<i64>>| {
        amounts.extend(inputs.iter().flat_map(|input| input.growth()));
        let missing = Vec::from_iter(inputs.iter().map(|input| input.is_missing()));
        (missing, Vec::from_iter(inputs.changed().map(|input| input.index())), Vec::from_iter(inputs.changes()))
    };
    u32, Levels<i64>, |inputs| |_: &mut Vec<()>| {
        Vec::from_iter(inputs.changed().map(|input| (input.index(), input.previous(), input.value())))
    };
}

fn kinds() -> Kinds {
    Kinds::standard().kind::<Witness<u8>>("tally").kind::<Witness<u16>>("updates").kind::<Witness<u32>>("levels")
}

const SOURCES: usize = 5;

fn retune(random: &mut Random, source: &mut Json) {
    (source["initial"], source["starts_empty"]) = (json!(random.random_range(0..3)), json!(random.random_ratio(1, 3)));
}

/// Each is named by its place.
fn random_signals(random: &mut Random) -> Vec<Json> {
    let mut signals =
        Vec::from_iter((0..SOURCES).map(|n| source(&n.to_string(), ["last", "sum", "sum_by_key"][n % 3])));
    signals.iter_mut().for_each(|source| retune(random, source));
    while signals.len() < SOURCES + 12 {
        let kind = ["tally", "updates", "levels", "total", "sum", "max", "peak", "bill"].choose(random).unwrap();
        let inputs =
            Vec::from_iter((0..random.random_range(2..4)).map(|_| random.random_range(0..signals.len()).to_string()));
        signals.push(json!({"name": signals.len().to_string(), "kind": kind, "inputs": inputs}));
    }
    signals
}

/// The places of the reactor and of those upstream of it.
fn cone(signals: &[Json], place: usize) -> BTreeSet<usize> {
    let Some(inputs) = signals[place]["inputs"].as_array() else { return BTreeSet::new() };
    inputs.iter().flat_map(|input| cone(signals, input.as_str().unwrap().parse().unwrap())).chain([place]).collect()
}

#[test]
fn a_reactor_gives_the_same_values_alone_in_the_whole_graph_and_in_a_replay() {
    for seed in 0..150 {
        let (random, kinds) = (&mut Random::seed_from_u64(seed), kinds());
        let mut signals = random_signals(random);
        let place = random.random_range(SOURCES..signals.len());
        let (name, cone) = (place.to_string(), cone(&signals, place));
        let graphs = |signals: &[Json]| {
            let few = Vec::from_iter((0..SOURCES).chain(cone.iter().copied()).map(|place| signals[place].clone()));
            [signals, &few].map(|signals| Arc::new(graph(&kinds, signals).unwrap()))
        };
        // As a past read does, it starts from the cluster's states and owns no source.
        let replay_from = |whole: &Engine| {
            let (graph, saved) = (whole.graph().clone(), BTreeMap::from_iter(whole.save()));
            let owned = Vec::from_iter(cone.iter().map(|place| graph.find(&place.to_string()).unwrap()));
            Engine::new(graph, &owned, &mut |id| saved.get(&id).cloned()).unwrap()
        };
        let [mut whole, mut alone] = graphs(&signals).map(Rig::of);
        let mut replay = replay_from(&whole.engine);
        for wave in 1..40 {
            if random.random_ratio(1, 5) {
                let source = random.random_range(0..SOURCES);
                retune(random, &mut signals[source]);
                let [all, few] = graphs(&signals);
                alone.switch_to(few);
                replay = replay_from(&whole.switch_to(all).engine);
            }
            let time_ms = 10_000 + wave * 100;
            replay.begin(wave, time_ms);
            for _ in 0..*[0, 1, 1, 6].choose(random).unwrap() {
                let (source, key) = (random.random_range(0..SOURCES).to_string(), random.random_range(0..2));
                let (value, at_ms) = (random.random_range(0..3), random.random_range(0..6));
                let at_ms = (at_ms < 3).then_some(time_ms - at_ms * 100);
                whole.reading(&source, key, value, at_ms);
                alone.reading(&source, key, value, at_ms);
                replay
                    .slot(whole.id(&source))
                    .into_iter()
                    .for_each(|it| replay.write(it, key, Value::Int(value), at_ms, 0));
            }
            replay.run(&mut |_, _| {});
            let (expected, said) =
                (whole.wave(time_ms).get(&name), format!("seed {seed}, wave {wave}: {}", signals[place]));
            assert_eq!(alone.wave(time_ms).get(&name), expected, "alone, {said}");
            assert_eq!(json!(replay.value(whole.id(&name)).unwrap().as_json()), expected, "replayed, {said}");
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Maybe(Option<i64>);

impl Custom for Maybe {
    const NAME: &str = "maybe";
}

#[derive(Default, Serialize, Deserialize)]
struct Positive;

impl Reactor for Positive {
    type Inputs = Updates<i64>;
    type Output = Keyed<Maybe>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<Maybe>> {
        Ok(meters.readings().map(|it| (it.key, Maybe((it.value > 0).then_some(it.value)))).collect())
    }
}

#[test]
fn a_snapshot_that_frames_bring_forward_is_the_one_that_is_taken_later() {
    let signals = [source("meter", "last"), reactor("keys", "positive", &["meter"], json!({}))];
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Positive>("positive"), &signals).unwrap());
    let id = rig.id("keys");
    let before = rig.reading("meter", 1, 5, None).wave(1).engine.snapshot(id, None).unwrap();
    rig.reading("meter", 1, 0, None).reading("meter", 2, 7, None).wave(2);
    assert_eq!(Some(KeyedParts::advance(&before, rig.engine.value(id).unwrap())), rig.engine.snapshot(id, None));
}
