//! Tables in users' reactors, and the keys and windows that format 1 saved without them.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{
    Engine, Graph, Kinds, Reactor, Result, Row, RuleSet, SignalId, SignalState, Table, Updates, Value, View, Wave,
};

const ALL: [SignalId; 2] = [SignalId(0), SignalId(1)];

/// How many keys it has seen.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Seen<V: Row, const EDITION: u8>(Table<u64, V>);

impl<V: Row + Default + Send + 'static, const EDITION: u8> Reactor for Seen<V, EDITION> {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        inputs.readings().for_each(|reading| self.0.update(reading.key, |_| {}));
        Ok(self.0.len() as i64)
    }
}

fn with(kinds: &Kinds, kind: &str, params: serde_json::Value) -> Arc<Graph> {
    graph(kinds, &[source("in", "sum_by_key"), reactor("out", kind, &["in"], params)]).unwrap().into()
}

fn run(engine: &mut Engine, time_ms: u64, keys: impl Iterator<Item = u64>) -> [Value; 2] {
    engine.begin(time_ms, time_ms);
    keys.for_each(|key| engine.write_int(engine.slot(ALL[0]).unwrap(), key, 1, None));
    engine.run(&mut |_, _| {});
    ALL.map(|id| engine.value(id).unwrap().clone())
}

#[test]
fn a_table_keeps_its_chunks_through_a_migration_and_is_not_read_as_another_type() {
    let kinds = Kinds::standard().kind::<Seen<u32, 1>>("old").kind::<Seen<u32, 2>>("new");
    let kinds = kinds.migration::<Seen<u32, 1>, Seen<u32, 2>>(|old| Ok(Seen(old.0)));
    let mut old = Engine::new(with(&kinds, "old", json!(null)), &ALL, &mut |_| None).unwrap();
    run(&mut old, 1, (0..20_000).map(|number| number * 7919 % 20_011));
    let saved = BTreeMap::from_iter(old.save());
    assert!(saved.values().all(|state| state.state.len() < 2000 && !state.chunks.is_empty()));

    let mut new = Engine::new(with(&kinds, "new", json!(null)), &ALL, &mut |id| saved.get(&id).cloned()).unwrap();
    assert_eq!(new.save()[1].1.chunks, saved[&ALL[1]].chunks);
    assert_eq!(run(&mut new, 2, [7919, 30_000].into_iter()), [20_001, 20_001].map(Value::Int));

    let changed = with(&Kinds::standard().kind::<Seen<i32, 1>>("old"), "old", json!(null));
    let refusal = Engine::new(changed, &ALL, &mut |id| saved.get(&id).cloned()).err().unwrap().to_string();
    assert!(refusal.contains("fields or their types have changed"), "{refusal}");
}

/// The release saved these after keys 1, 100 and `u64::MAX` got 10, 20 and 30 at 1000 ms, and key 1 got 2^40 at 1050 ms.
#[test]
fn keys_and_windows_of_format_1_go_on_in_tables() {
    const STATES: [(i64, &[u8]); 2] = [
        (
            1_099_511_627_826,
            b"\x02\0\xff\xff\xff\xff\x0f\0\0\0\0\0\0\x01\x03\x64\x28\xff\xff\xff\
            \xff\xff\xff\xff\xff\xff\x01\x3c\x01\x80\x80\x80\x80\x80\x40\0\0",
        ),
        (
            1_099_511_627_836,
            b"\x22\x33\x81\x1f\0\xfd\xd0\xc7\x82\x01\xcc\x08\0\xf8\x80\x80\x80\x80\
            \x40\0\x0c\xe8\x07\x78\0\x32\x80\x80\x80\x80\x80\x40\0\0\x9a\x08",
        ),
    ];
    let signals = [source("in", "sum_by_key"), reactor("out", "window", &["in"], json!({"ms": 100}))];
    let graph = || Arc::new(graph(&Kinds::standard(), &signals).unwrap().under(RuleSet::Two));
    let mut saved = |id: SignalId| {
        let (value, state) = STATES[id.index()];
        Some(SignalState { state: state.into(), ..SignalState::of_value(Value::Int(value)) })
    };
    for is_raised in [false, true] {
        let mut rig = Rig::of(graph());
        (rig.engine, rig.time_ms) = (Engine::new(graph(), &ALL, &mut saved).unwrap(), 1050);
        let rig = if is_raised { crate::upgrades::raise(&mut rig) } else { &mut rig };
        let mut run = |time_ms: u64, key| {
            ["in", "out"].map({
                let rig = &*rig.reading("in", key, 1, None).wave(time_ms);
                |name| rig.get(name)
            })
        };
        assert_eq!(run(1099, 100), [(1_i64 << 40) + 31, (1 << 40) + 61]);
        assert_eq!(run(1100, 1), [32, (1_i64 << 40) + 2]);
        assert_eq!(run(1150, u64::MAX), [3, 3]);
    }
}
