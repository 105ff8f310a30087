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

#[test]
fn a_rewired_reactor_runs_whatever_its_inputs_are_called() {
    let sources = (0..10).map(|n| source(&format!("tx/{n}/kw"), ["last", "sum", "sum_by_key"][n % 3]));
    let missed = |rule_set| {
        let reading = |n| {
            let load =
                |k| reactor(&format!("{k}"), "linear", &[&format!("tx/{n}/kw")], json!({"weights": [1], "offset": k}));
            let signals = Vec::from_iter(sources.clone().chain((0..20).map(load)));
            Arc::new(graph(&Kinds::standard(), &signals).unwrap().under(rule_set))
        };
        let (graphs, mut missed) = (Vec::from_iter((0..10).map(reading)), 0);
        let mut rig = Rig::of(graphs[0].clone());
        (0..10).for_each(|n| _ = rig.write(&format!("tx/{n}/kw"), n));
        for n in (0..10).flat_map(|from| (0..10).flat_map(move |to| [from, to])) {
            rig.switch_to(graphs[n].clone()).wave(1);
            missed += (0..20).filter(|k| rig.get(&k.to_string()) != n + k).count();
        }
        missed
    };
    assert!(missed(RuleSet::Two) > 0, "the waves of earlier releases keep their values");
    assert_eq!([RuleSet::Three, RuleSet::NEWEST].map(missed), [0; 2]);
}

/// Counts its runs with new inputs or params.
#[derive(Default, Serialize, Deserialize)]
struct Rebuilds(i64);

impl Reactor for Rebuilds {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, _: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.0 += i64::from(wave.inputs_are_new());
        Ok(self.0)
    }
}

#[test]
fn newer_rules_rewire_nothing() {
    let kinds = Kinds::standard().kind::<Rebuilds>("rebuilds");
    let graph = || graph(&kinds, &[source("a", "last"), reactor("r", "rebuilds", &["a"], json!({}))]).unwrap();
    let mut rig = Rig::of(graph().under(RuleSet::Two));
    let raised = || graph().under(RuleSet::Two).raised(1);
    assert_eq!(rig.wave(1).switch_to(raised().into()).write("a", 1).wave(2).get("r"), 1);
    let newest = raised().raised(2);
    newest.settle(Settlement { wave: 3, clock_ms: 3, time_ms: 3, judgement: Default::default() });
    assert_eq!(rig.switch_to(newest.into()).write("a", 2).wave(3).get("r"), 1);
}

/// An engine from a source's state as format 1 saved a `sum`.
fn upgraded(sum: i64) -> Rig {
    let graph = graph(&Kinds::standard(), &[json!({"name": "a", "merge": "sum", "starts_empty": true})]).unwrap();
    let mut rig = Rig::of(graph.under(RuleSet::Three));
    let state = postcard::to_stdvec(&(1_u8, i128::from(sum), None::<()>, None::<()>)).unwrap();
    let saved = SignalState { state, ..SignalState::of_value(Value::Int(sum)) };
    rig.engine = Engine::new(rig.engine.graph().clone(), &[SignalId(0)], &mut |_| Some(saved.clone())).unwrap();
    rig
}

#[test]
fn a_sum_that_format_1_never_had_written_starts_empty() {
    assert!(upgraded(0).wave(1).error("a").contains("lack of a reading"));
    assert_eq!(upgraded(5).wave(1).get("a"), 5);
}

#[test]
fn a_restored_source_of_format_1_takes_the_readings_since_its_last_wave() {
    let mut rig = upgraded(5);
    rig.engine.note_time_of_states(10_000);
    rig.switch_to(rig.engine.graph().clone()).reading("a", 0, 10, Some(9000)).reading("a", 0, 100, Some(20_000));
    assert_eq!(rig.wave(30_000).get("a"), 105);
}

#[test]
fn an_alarms_delay_starts_again_with_another_input_or_limit() {
    let alarm = |input, on_above, rule_set| {
        let params = json!({"on_above": on_above, "off_below": 0, "on_delay_ms": 4000});
        let signals = [source("a", "last"), source("b", "last"), reactor("alarm", "threshold", &[input], params)];
        Arc::new(graph(&Kinds::standard(), &signals).unwrap().under(rule_set))
    };
    for (input, on_above, rule_set) in [("b", 10, RuleSet::Three), ("a", 50, RuleSet::Three), ("b", 10, RuleSet::Two)] {
        let mut rig = Rig::of(alarm("a", 10, rule_set));
        rig.write("a", 20).wave(1000).switch_to(alarm(input, on_above, rule_set));
        assert_eq!(rig.write(input, 60).wave(4000).wave(5000).get("alarm"), rule_set == RuleSet::Two);
        assert_eq!(rig.wave(8000).get("alarm"), true);
    }
}

#[test]
fn an_edit_checks_an_alarm_however_much_it_rests_on() {
    let link = |n: usize| reactor(&(n + 1).to_string(), "sum", &[&n.to_string()], json!({}));
    let alarm = reactor("low", "threshold", &["5000"], json!({"on_below": 207, "off_above": 215}));
    let edit = json!({"sources": [{"name": "0"}], "reactors": Vec::from_iter((0..5000).map(link).chain([alarm]))});
    let refusal = standard(&[]).edited(&serde_json::from_value(edit).unwrap()).err().unwrap();
    assert!(refusal.to_string().contains("it would be on before any reading"), "{refusal}");
}
