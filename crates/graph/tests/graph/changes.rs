//! Going from one graph, or one version of a kind, to another.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::*;

fn standard(signals: &[Json]) -> Arc<Graph> {
    Arc::new(graph(&Kinds::standard(), signals).unwrap())
}

fn feeders(north: &[&str], south: &[&str]) -> Vec<Json> {
    let mut signals = Vec::from(["a", "b", "c"].map(|name| source(name, "last")));
    for (name, kind, inputs) in [("north", "sum", north), ("south", "sum", south), ("energy", "total", south)] {
        signals.push(reactor(name, kind, inputs, json!({})));
    }
    signals.push(reactor("substation", "sum", &["north", "south"], json!({})));
    signals
}

#[test]
fn moving_a_transformer_never_changes_the_substation() {
    let mut rig = Rig::new(&feeders(&["a", "b"], &["c"]));
    rig.write("a", 1).write("b", 20).write("c", 300).wave(1);
    rig.switch_to(standard(&feeders(&["a"], &["b", "c"])));
    // Failing over before the next wave must not lose the pending run.
    rig.switch_to(rig.engine.graph().clone()).wave(2);
    assert_eq!(rig.changed, ["north", "south"]);
    assert_eq!([rig.get("south"), rig.get("substation")], [320, 321]);
    assert_eq!(rig.write("b", 40).wave(3).get("energy"), 340);
}

#[test]
fn a_plan_names_each_change_and_readers_catch_up_in_the_next_wave() {
    let common = [source("b", "last"), reactor("reader", "sum", &["pick"], json!({}))];
    let old = [
        json!({"name": "a", "merge": "sum"}),
        reactor("pick", "min", &["a", "b"], json!({})),
        reactor("recent", "window", &["a"], json!({"ms": 1000})),
        reactor("gone", "total", &["a"], json!({})),
    ];
    let new = [
        json!({"name": "a", "merge": "sum", "initial": 100}),
        reactor("pick", "max", &["b", "b"], json!({})),
        reactor("recent", "window", &["b", "a"], json!({"ms": 10})),
        reactor("fresh", "sum", &["a"], json!({})),
    ];
    let mut rig = Rig::new(&[&common[..], &old].concat());
    let new = standard(&[&common[..], &new].concat());
    let plan = rig.engine.graph().plan_change(&new).to_string();
    let expected = "add 1: fresh\nremove 1: gone\nreplace 1: pick\nrewire 1: recent\nretune 2: a, recent\n";
    assert_eq!(plan, format!("{expected}drop the state of 1: gone\n"));
    assert!(new.plan_change(&new).is_empty());
    rig.write("a", 1).write("b", 50).wave(100).write("a", 2).wave(200).switch_to(new).wave(205);
    assert_eq!(["a", "fresh", "reader", "recent"].map(|name| rig.get(name)), [103, 103, 50, 2]);
}

#[test]
fn state_for_each_input_follows_it_by_name() {
    let meters = |inputs| [source("a", "last"), source("b", "last"), reactor("used", "register", inputs, json!({}))];
    let mut rig = Rig::new(&meters(&["a", "b"]));
    rig.write("a", 100).write("b", 5000).wave(1).switch_to(standard(&meters(&["b", "a"])));
    assert_eq!(rig.write("a", 101).write("b", 5002).wave(2).get("used"), 3);
}

/// Counts in units of 10^−`VERSION`, and can read the state of the version before.
#[derive(Default, Serialize, Deserialize)]
struct Meter<const VERSION: u32>(i64);

impl<const VERSION: u32> Reactor for Meter<VERSION> {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();
    const VERSION: u32 = VERSION;

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += input.updates().sum::<i64>() * 10_i64.pow(VERSION);
        Ok(self.0)
    }

    fn migrate(version: u32, state: &[u8]) -> Result<Self> {
        if version + 1 == VERSION {
            Ok(Self(postcard::from_bytes::<i64>(state)? * 10))
        } else {
            Err(Error::new("too old"))
        }
    }
}

#[test]
fn state_is_migrated_or_refused_but_never_zeroed() {
    fn program<R: Reactor>(kind: &str, merge: &str) -> Graph {
        graph(&Kinds::standard().kind::<R>("meter"), &[source("a", merge), reactor("m", kind, &["a"], json!({}))])
            .unwrap()
    }
    let mut rig = Rig::of(program::<Meter<0>>("meter", "sum"));
    let saved = BTreeMap::from_iter(rig.write("a", 4).wave(1).engine.save());
    let refusal = |graph: Graph| {
        let all: Vec<_> = graph.ids().collect();
        Engine::new(Arc::new(graph), &all, &mut |id| saved.get(&id).cloned()).err().unwrap().to_string()
    };
    assert!(refusal(program::<Meter<2>>("meter", "sum")).contains("version 0, not 2, and too old"));
    assert!(refusal(program::<Meter<0>>("total", "sum")).starts_with("reactor \"m\": its saved state"));
    assert!(refusal(program::<Meter<0>>("meter", "last")).starts_with("source \"a\": its saved state"));
    assert_eq!(rig.switch_to(Arc::new(program::<Meter<1>>("meter", "sum"))).write("a", 1).wave(2).get("m"), 50);
}
