//! Keyed outputs.

use crate::rig::{Rig, reactor, source};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{
    Data, Engine, Error, Graph, GraphSpec, Keyed, KeyedParts, Kinds, Reactor, Result, SignalId, Updates, View, Wave,
};

/// Each key's latest update. A 0 removes the key, and a negative one spoils the wave.
#[derive(Default, Serialize, Deserialize)]
struct Latest;

impl Reactor for Latest {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        for reading in inputs.readings() {
            match reading.value {
                ..0 => return Err(Error::new("negative")),
                0 => output.remove(reading.key),
                value => output.set(reading.key, value),
            }
        }
        Ok(output)
    }
}

fn graph(spec: serde_json::Value) -> std::result::Result<Graph, String> {
    let kinds = Kinds::standard().kind::<Latest>("latest").with_chunk_bytes(64);
    Graph::new(&serde_json::from_value::<GraphSpec>(spec).unwrap(), &kinds).map_err(|error| error.to_string())
}

#[test]
fn a_snapshot_and_the_changes_since_give_every_key_through_errors_and_restores() {
    const WANTED: [u64; 3] = [2, 3, 11];
    let spec = json!({"sources": [source("in", "last")], "reactors": [reactor("out", "latest", &["in"], json!(null))]});
    let (graph, all @ [input, output]) = (Arc::new(graph(spec).unwrap()), [SignalId(0), SignalId(1)]);
    for seed in 0..30 {
        let random = &mut Random::seed_from_u64(seed);
        let mut engine = Engine::new(graph.clone(), &all, &mut |_| None).unwrap();
        let snapshot =
            |engine: &Engine, keys| Keyed::<i64>::from_value(&engine.snapshot(output, keys).unwrap()).unwrap();
        let (mut model, mut whole, mut part) =
            (BTreeMap::new(), snapshot(&engine, None), snapshot(&engine, Some(&WANTED)));
        for wave in 1..300 {
            let updates: Vec<_> = (0..random.random_range(1..5))
                .map(|_| {
                    (
                        random.random_range(0..40),
                        if random.random_ratio(1, 25) { -1 } else { random.random_range(0..4) },
                    )
                })
                .collect();
            engine.begin(wave, wave);
            updates.iter().for_each(|&(key, int)| engine.write_int(engine.slot(input).unwrap(), key, int, None));
            let (before, has_failed, mut frame) = (model.clone(), updates.iter().any(|update| update.1 < 0), None);
            engine.run(&mut |id, value| frame = (id == output).then(|| value.clone()));
            model.extend(updates.into_iter().filter(|_| !has_failed));
            model.retain(|_, int| *int != 0);
            if let Some(frame) = frame.filter(|_| !has_failed) {
                let changes = Keyed::from_value(&frame).unwrap();
                assert!(changes.iter().all(|(key, _)| before.get(&key) != model.get(&key)), "seed {seed}: {frame}");
                whole.apply(changes);
                KeyedParts::of(&frame).select(&WANTED).iter().for_each(|it| part.apply(Keyed::from_value(it).unwrap()));
            }
            assert!(whole.iter().eq(model.iter().map(|(&key, &int)| (key, Some(Ok(int))))), "seed {seed}");
            assert!(part.iter().eq(whole.iter().filter(|(key, _)| WANTED.contains(key))), "seed {seed}");
            let now = snapshot(&engine, None);
            assert!(now.iter().eq(whole.iter()) && now.error() == has_failed.then_some("out: negative"), "seed {seed}");
            if random.random_ratio(1, 10) {
                let mut saved = BTreeMap::from_iter(engine.save());
                engine = Engine::new(graph.clone(), &all, &mut |id| saved.remove(&id)).unwrap();
                part = snapshot(&engine, Some(&WANTED));
            }
        }
    }
}

#[test]
fn only_clients_read_a_keyed_output() {
    let reactors = [reactor("out", "latest", &["in"], json!(null)), reactor("sum", "sum", &["out"], json!(null))];
    let refusal = graph(json!({"sources": [source("in", "last")], "reactors": reactors})).err().unwrap();
    assert!(refusal.contains("is of type keyed"), "{refusal}");
    let refusal = graph(json!({"sources": [{"name": "in", "type": "keyed"}]})).err().unwrap();
    assert!(refusal.contains("only a reactor's output can be keyed"), "{refusal}");
}

#[test]
fn the_totals_of_a_register_are_under_the_meters_own_keys() {
    let used = reactor("used", "register", &["m"], json!({}));
    let mut rig = Rig::new(&[source("m", "sum_by_key"), used, reactor("each", "total_by_key", &["used"], json!({}))]);
    rig.reading("m", 7, 100, None).wave(1000).reading("m", 7, 130, None).wave(2000);
    assert_eq!(rig.get("each"), json!({"changed": {"7": 30}}));
}
