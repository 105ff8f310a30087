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

/// Counts in units of 10^−`VERSION`.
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
}

fn meter(kinds: &Kinds, kind: &str, merge: &str) -> Arc<Graph> {
    Arc::new(graph(kinds, &[source("a", merge), reactor("m", kind, &["a"], json!({}))]).unwrap())
}

#[test]
fn state_is_migrated_or_refused_but_never_zeroed() {
    let old = Kinds::standard().kind::<Meter<0>>("meter");
    let new = (old.clone().kind::<Meter<1>>("tenths").kind::<Meter<2>>("broken"))
        .migration::<Meter<0>, Meter<1>>(|old| Ok(Meter(old.0 * 10)))
        .migration::<Meter<0>, Meter<2>>(|_| panic!("no way"));
    let mut rig = Rig::of(meter(&old, "meter", "sum"));
    let saved = BTreeMap::from_iter(rig.write("a", 4).wave(1).engine.save());
    let refusal = |graph: Arc<Graph>| {
        let all: Vec<_> = graph.ids().collect();
        Engine::new(graph, &all, &mut |id| saved.get(&id).cloned()).err().unwrap().to_string()
    };
    assert!(refusal(meter(&old.clone().kind::<Meter<1>>("meter"), "meter", "sum")).contains("version 0, not 1"));
    assert!(refusal(meter(&new, "broken", "sum")).contains("the migration to broken failed: panicked: no way"));
    assert!(refusal(meter(&new, "total", "sum")).starts_with("reactor \"m\": its saved state"));
    assert!(refusal(meter(&new, "meter", "last")).starts_with("source \"a\": its saved state"));

    let tenths = meter(&new, "tenths", "sum");
    assert_eq!(rig.engine.graph().plan_change(&tenths).to_string(), "migrate 1: m\n");
    assert_eq!(tenths.plan_change(&meter(&new, "meter", "sum")).drops_state, ["m"]);
    assert_eq!(rig.switch_to(tenths.clone()).switch_to(tenths).wave(2).get("m"), 40);
    assert_eq!(rig.write("a", 1).wave(3).get("m"), 50);
}

#[test]
fn code_ids_tell_which_programs_can_run_a_graph() {
    let old = Kinds::standard().kind::<Meter<0>>("meter");
    let needed = meter(&old, "meter", "sum").code_ids();
    assert_eq!(
        needed.iter().map(|(name, _)| name).collect::<Vec<_>>(),
        ["kind meter", "state of kind meter", "type int"]
    );
    let can_run = |kinds: Kinds| needed.iter().all(|id| kinds.code_ids().binary_search(id).is_ok());
    assert!(can_run(old.clone().kind::<Meter<1>>("tenths")));
    assert!(!can_run(old.kind::<Meter<1>>("meter")) && !can_run(Kinds::standard()));
}
