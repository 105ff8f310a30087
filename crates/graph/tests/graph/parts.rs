//! Random graphs, evaluated whole, cut into parts that fail over at random, and restored before every wave. All must agree.

use crate::rig::{Rig, graph, reactor, source};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, Kinds, Passed, SignalId, Update, Value};

fn random_graph(random: &mut Random) -> Arc<Graph> {
    let mut signals = Vec::new();
    for name in 0..random.random_range(1..100) {
        let merge = ["last", "sum", "sum_by_key"].choose(random);
        let (initial, remember) = (random.random_range(-3..4), random.random_range(1..6));
        signals.push(json!({"name": name.to_string(), "merge": merge, "initial": initial, "remember": remember}));
    }
    for _ in 0..random.random_range(1..60) {
        let count = *[1, 2, 3, 5, 70].choose(random).unwrap();
        let kinds = [
            ("linear", json!({"weights": (0..count).map(|n| n % 5 - 2).collect::<Vec<_>>(), "divisor": 3})),
            ("threshold", json!({"on_above": 5, "off_below": -5, "on_delay_ms": 20})),
            ("window", json!({"ms": 50})),
            ("peak", json!({"ms": 70})),
            ("fresh", json!({"ms": 90})),
            ("fresh_sum", json!({"ms": 90})),
            ("so_far", json!({"zone": "UTC", "period": "hour"})),
        ];
        let plain = ["sum", "min", "max", "total", "count", "bill", "digest", "register"].map(|kind| (kind, json!({})));
        let (kind, params) = [&kinds[..], &plain].concat().choose(random).unwrap().clone();
        let count = if ["threshold", "so_far"].contains(&kind) { 1 } else { count };
        let inputs: Vec<_> = (0..count).map(|_| random.random_range(0..signals.len()).to_string()).collect();
        let inputs: Vec<_> = inputs.iter().map(String::as_str).collect();
        signals.push(reactor(&signals.len().to_string(), kind, &inputs, params));
    }
    Arc::new(graph(&Kinds::standard(), &signals).unwrap())
}

fn random_updates(random: &mut Random, graph: &Graph, time_ms: u64) -> Vec<Update> {
    let count = *[0, 1, 3, 40].choose(random).unwrap();
    let update = |_| Update {
        source: SignalId(random.random_range(0..graph.source_count() as u32)),
        key: *[0, 0, 0, 1, 7, 8, 11].choose(random).unwrap(),
        value: Some(Value::Int(if random.random_ratio(1, 200) {
            random.random()
        } else {
            random.random_range(-9..10)
        })),
        until_ms: None,
        is_replaced: false,
        steps: None,
        at_ms: random.random_ratio(1, 3).then(|| (time_ms / 40 + random.random_range(0..8) - 6) * 40),
        revision: random.random_range(0..2),
    };
    (0..count).map(update).collect()
}

#[derive(Debug, Default, PartialEq)]
struct News {
    values: Vec<(SignalId, Value)>,
    dated: Vec<(SignalId, Passed)>,
}

/// Imports from `news`, and adds its own.
fn run(engine: &mut Engine, (wave, time_ms): (u64, u64), updates: &[Update], mut news: News) -> News {
    engine.begin(wave, time_ms);
    for update in updates {
        if let Some(slot) = engine.slot(update.source) {
            engine.write_update(slot, update.clone());
        }
    }
    for (id, value) in &news.values {
        if let Some(slot) = engine.slot(*id).filter(|_| !engine.graph().is_source(*id)) {
            engine.import(slot, value.clone());
        }
    }
    for (id, change) in &news.dated {
        engine.slot(*id).into_iter().for_each(|slot| engine.import_passed(slot, change.clone()));
    }
    engine.run(&mut |id, value| news.values.push((id, value.clone())));
    news.dated.extend_from_slice(engine.passed_on());
    news
}

#[test]
fn parts_agree_with_the_whole() {
    for seed in 0..60 {
        let random = &mut Random::seed_from_u64(seed);
        let graph = random_graph(random);
        let all: Vec<_> = graph.ids().collect();
        let start = |owned: &[SignalId]| Engine::new(graph.clone(), owned, &mut |_| None).unwrap();
        let (mut whole, mut restored) = (start(&all), start(&all));
        let mut parts: Vec<_> = all.chunks(random.random_range(1..40)).map(|owned| (owned, start(owned))).collect();
        let (mut time_ms, mut by_changes) = (3_599_500, BTreeMap::new());
        for wave in 1..60 {
            time_ms += random.random_range(0..30);
            let updates = random_updates(random, &graph, time_ms);
            let expected = run(&mut whole, (wave, time_ms), &updates, News::default());
            let (checkpoint, mut news) = (BTreeMap::from_iter(whole.save()), News::default());
            for (owned, part) in &mut parts {
                news = run(part, (wave, time_ms), &updates, news);
                for (id, state) in part.save().into_iter().filter(|(id, _)| part.value(*id).is_some()) {
                    let is_import = !graph.is_source(id) && !owned.contains(&id);
                    // An import saves the facts that its owner does, but for the seven bytes that only that has.
                    let shared = &state.state[..state.state.len().saturating_sub(7)];
                    assert!(
                        state == checkpoint[&id]
                            || (is_import
                                && state.value == checkpoint[&id].value
                                && checkpoint[&id].state.starts_with(shared)),
                        "seed {seed}, wave {wave}: {} saves {state:?}, not {:?}",
                        graph.kind(id),
                        checkpoint[&id]
                    );
                }
                if random.random_ratio(1, 5) {
                    let own = BTreeMap::from_iter(part.save());
                    let saved = if random.random() { &own } else { &checkpoint };
                    *part = Engine::new(graph.clone(), owned, &mut |id| saved.get(&id).cloned()).unwrap();
                }
            }
            assert_eq!(news, expected, "seed {seed}");
            whole.save_changed(|id, state| _ = by_changes.insert(id, state.into()));
            assert_eq!(by_changes, checkpoint, "seed {seed}, wave {wave}");
            // Restoring drops every cache, so this checks incremental results against recomputed ones.
            let saved = BTreeMap::from_iter(restored.save());
            restored = Engine::new(graph.clone(), &all, &mut |id| saved.get(&id).cloned()).unwrap();
            assert_eq!(run(&mut restored, (wave, time_ms), &updates, News::default()), expected, "seed {seed}");
            assert_eq!(BTreeMap::from_iter(restored.save()), checkpoint, "seed {seed}, wave {wave}");
        }
    }
}

#[test]
fn keys_keep_ints_of_every_width_through_failover() {
    let random = &mut Random::seed_from_u64(1);
    let ints = [0, -7, i32::MIN.into(), i32::MAX.into(), i64::from(i32::MIN) - 1, 1 << 40];
    for _ in 0..100 {
        let (mut rig, mut latest) = (Rig::new(&[source("a", "sum_by_key")]), BTreeMap::new());
        for wave in 1..20 {
            let (key, int) = (random.random_range(6..10), *ints.choose(random).unwrap());
            latest.insert(key, int);
            assert_eq!(rig.reading("a", key, int, None).wave(wave).get("a"), latest.values().sum::<i64>());
            rig.switch_to(rig.engine.graph().clone());
        }
    }
}

#[test]
fn a_source_of_which_only_updates_are_read_leaves_no_state() {
    let signals = [json!({"name": "a", "merge": "sum_by_key"}), reactor("total", "total", &["a"], json!({}))];
    let mut part =
        Engine::new(Arc::new(graph(&Kinds::standard(), &signals).unwrap()), &[SignalId(1)], &mut |_| None).unwrap();
    let update = Update::new(SignalId(0), 99, Value::Int(4));
    assert_eq!(run(&mut part, (1, 1), &[update], News::default()).values, [(SignalId(1), Value::Int(4))]);
    assert_eq!((part.value(SignalId(0)), part.save().len()), (None, 1));
}
