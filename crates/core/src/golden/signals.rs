//! Twins on two releases compare their outputs and their saved states, so each standard kind must keep both.

use super::pins::{assert_released, digest};
use crate::program::cell_state::{Freezer, StateSaver};
use crate::program::codec::put_change;
use crate::types::encode;
use expect_test::expect_file;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Chunk, Engine, Graph, Kinds, RuleSet, SignalId, Update, Value};

const START_MS: u64 = 1_800_000_000_000;
const STEP_MS: u64 = 900_000;
const WAVE_MS: u64 = 4 * STEP_MS;
/// Long enough for periods to close, and for keyed readings to expire.
const WAVES: u64 = 5 * 24;
const METERS: u64 = 12;

/// A kind, its inputs and its params. Each reactor is named for its kind.
type Wiring = (&'static str, &'static [&'static str], Json);

/// These run both without keys and, under `each/`, by key.
fn of_meters() -> Vec<Wiring> {
    let (day, hours) = (json!({"zone": "UTC", "period": "day"}), json!({"ms": 3 * WAVE_MS}));
    let plain = ["sum", "min", "max", "sum_known", "count_known", "total", "count", "digest"];
    let timed = ["window", "peak", "fresh", "fresh_sum", "fresh_keys", "stale_keys", "stale_count"];
    let mut all = Vec::from(plain.map(|kind| (kind, &["dial", "kw"][..], json!({}))));
    all.extend(timed.map(|kind| (kind, &["kw"][..], hours.clone())));
    all.extend::<[Wiring; _]>([
        ("linear", &["dial", "kw"], json!({"weights": [0.1, -2], "offset": 5})),
        ("threshold", &["kw"], json!({"on_above": 20, "off_below": 10, "on_delay_ms": 1000})),
        ("latch", &["threshold", "ack"], json!({})),
        ("register", &["dial"], json!({"no_meter": -1})),
        ("rate", &["register"], json!({})),
        ("energy", &["kw"], json!({})),
        ("bill", &["spot", "register"], json!({})),
        ("so_far", &["bill"], day.clone()),
        ("close", &["bill"], day),
    ]);
    all
}

/// Likewise, for the kinds that version 6 has brought.
fn since_six() -> [Wiring; 2] {
    let value = "if(kw > 35, missing(), hypot(dial, kw) / ln(kw))";
    let next = json!({"oil": "oil + (55 * pow(k / 20, 1.6) - oil) * (1 - exp(-dt / 10800)) / k"});
    let model = json!({"names": ["k"], "every_ms": WAVE_MS + 1, "state": {"oil": 0}, "next": next, "value": "oil + k"});
    [("formula", &["dial", "kw"], json!({"names": ["dial", "kw"], "value": value})), ("model", &["kw"], model)]
}

fn graph(rule_set: RuleSet, further: &[Wiring]) -> Graph {
    let (mut sources, mut reactors) = (vec![], vec![]);
    for (prefix, per) in [("", None), ("each/", Some("meter"))] {
        let named = |name: &str| format!("{prefix}{name}");
        sources.extend(["dial", "kw", "ack"].map(|name| json!({"name": named(name), "per": per})));
        sources.push(json!({"name": named("spot"), "per": per, "starts_empty": true}));
        let lines = json!([{"name": "tier", "of": named("register"), "above": 50, "price": 7, "divisor": 3},
                           {"name": "demand", "of": named("register"), "highest": 3, "price": 2},
                           {"name": "standing", "each": "day", "price": 300}]);
        let terms = json!({"zone": "UTC", "period": "day", "meter": named("dial"), "lines": lines});
        let invoice: Wiring = ("invoice", &["register", "dial"], terms);
        for (kind, inputs, params) in of_meters().into_iter().chain([invoice]).chain(further.iter().cloned()) {
            let inputs = Vec::from_iter(inputs.iter().map(|input| named(input)));
            reactors.push(json!({"name": named(kind), "kind": kind, "per": per, "inputs": inputs, "params": params}));
        }
    }
    let tariff = json!({"zone": "UTC", "price": 30, "rates": [{"from": "22:00", "to": "06:00", "price": 12}]});
    sources.push(json!({"name": "plan_of", "per": "meter"}));
    reactors.extend([
        json!({"name": "tariff", "kind": "tariff", "params": tariff}),
        json!({"name": "total_by_key", "kind": "total_by_key", "inputs": ["kw"]}),
        json!({"name": "lookup", "kind": "lookup", "per": "meter", "inputs": ["plan_of", "tariff", "spot"]}),
        json!({"name": "bill_by_plan", "kind": "bill", "per": "meter", "inputs": ["lookup", "each/register"]}),
        json!({"name": "group_sum", "kind": "group_sum", "per": "plan", "inputs": ["plan_of", "each/register"]}),
        json!({"name": "sum_of_keys", "kind": "group_sum", "inputs": ["each/energy"]}),
        json!({"name": "pick", "kind": "pick", "inputs": ["each/bill"], "params": {"key": 3}}),
        json!({"name": "top", "kind": "top", "inputs": ["each/kw"], "params": {"n": 3}}),
    ]);
    let space = json!({"expected": METERS, "retain_days": 3, "parts": 2});
    let spec = json!({"keys": {"meter": space, "plan": space}, "sources": sources, "reactors": reactors});
    let kinds = Kinds::standard().with_chunk_bytes(256);
    Graph::new(&serde_json::from_value(spec).unwrap(), &kinds).unwrap().under(rule_set)
}

/// The meter's last hour, and now and then a correction, a withdrawal, an exchange, a late price or another plan.
fn updates(graph: &Graph, prefix: &str, wave: u64, key: u64) -> Vec<Update> {
    let (now_ms, turn) = (START_MS + wave * WAVE_MS, wave + key);
    let dated = |name: &str, steps_ago: u64, int: Option<i64>| Update {
        at_ms: Some(now_ms - steps_ago * STEP_MS),
        ..Update::new(graph.find(name).unwrap(), key, int.map(Value::Int))
    };
    let [dial, kw, spot, ack] = ["dial", "kw", "spot", "ack"].map(|name| format!("{prefix}{name}"));
    let dials = (4 * wave..4 * wave + 4).map(|step| (1000 + step * (key + 3) + step % 3) as i64).collect();
    let mut updates = vec![dated(&dial, 3, None).with_ints(STEP_MS, 0, dials).unwrap()];
    updates.extend((turn % 20 < 15).then(|| dated(&kw, 0, Some((turn * 7 % 40) as i64))));
    updates.extend(match turn % 17 {
        2 => Some(dated(&kw, 8, Some(99))),
        4 => Some(dated(&kw, 12, None)),
        6 => Some(dated(&dial, 6, Some(-1))),
        8 => Some(dated(&spot, 100, Some(10 + turn as i64 % 9))),
        10 => Some(dated("plan_of", 50, Some(turn as i64 % 2))),
        12 => Some(Update { at_ms: None, ..dated(&ack, 0, Some(1)) }),
        _ => None,
    });
    updates
}

/// A chunk is known by the hash of its bytes.
fn with_chunks(root: &[u8], chunks: &[Chunk]) -> Vec<u8> {
    root.iter().copied().chain(chunks.iter().flat_map(|chunk| chunk.hash().to_le_bytes())).collect()
}

#[test]
fn every_standard_kind_keeps_its_outputs_and_saved_states() {
    assert_released(include_str!("4/signals.txt"), &outputs_and_states(RuleSet::Four, &[]));
    assert_released(include_str!("5/signals.txt"), &outputs_and_states(RuleSet::Five, &[]));
    assert_released(include_str!("6/signals.txt"), &outputs_and_states(RuleSet::Six, &[]));
}

/// They have a file of their own, since further reactors give the others new ids.
#[test]
fn the_kinds_of_version_6_keep_their_outputs_and_saved_states() {
    let text = outputs_and_states(RuleSet::Six, &since_six());
    let is_new = |line: &&str| since_six().iter().any(|(kind, ..)| line.trim_start_matches("each/").starts_with(kind));
    assert_released(include_str!("6/new_signals.txt"), &String::from_iter(text.split_inclusive('\n').filter(is_new)));
}

#[test]
fn outputs_and_saved_states_of_the_newest_version_change_only_on_purpose() {
    let graph = graph(RuleSet::Seven, &since_six());
    for kind in graph.kinds().names() {
        assert!(graph.ids().any(|id| graph.kind(id) == kind), "add a {kind} to this test's graph");
    }
    expect_file!["7/signals.txt"].assert_eq(&outputs_and_states(RuleSet::Seven, &since_six()));
}

fn outputs_and_states(rule_set: RuleSet, further: &[Wiring]) -> String {
    let graph = Arc::new(graph(rule_set, further));
    let mut engine = Engine::new(graph.clone(), &Vec::from_iter(graph.units()), &mut |_| None).unwrap();
    let [mut outputs, mut states] = [(); 2].map(|()| BTreeMap::<SignalId, Vec<u8>>::new());
    let (mut freezer, mut saver, mut cell) = (Freezer::default(), StateSaver::default(), vec![]);
    for wave in 1..=WAVES {
        engine.begin(wave, START_MS + wave * WAVE_MS);
        let meters = (0..2).map(|key| ("", key)).chain((0..METERS).map(|key| ("each/", key)));
        for update in meters.flat_map(|(prefix, key)| updates(&graph, prefix, wave, key)) {
            engine.write_update(engine.slot(update.source).unwrap(), update);
        }
        engine.run(&mut |id, value| put_change(outputs.entry(id).or_default(), id, value));
        if wave % 10 == 0 {
            for (id, state) in engine.save() {
                states.entry(graph.visible(id)).or_default().extend(with_chunks(&encode(&state), &state.chunks));
            }
            let saved = saver.save(&graph, freezer.freeze(&mut engine, &mut 0).unwrap());
            cell.extend(with_chunks(&saved.root, &saved.chunks));
        }
    }
    let line = |id| {
        let (name, last) = (graph.name(id), engine.key_value(id, 1).or_else(|| engine.value(id).cloned()).unwrap());
        let [outputs, states] = [&outputs, &states].map(|all| digest(all.get(&id).map_or(&[], Vec::as_slice)));
        format!("{name}: outputs {outputs}, states {states}, at last {:.60}\n", last.to_string())
    };
    let text = String::from_iter(graph.ids().map(line));
    format!("{text}as one cell: {}\n", digest(&cell))
}
