//! What the simulator does for an author's own reactors.

use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::time::SystemTime;
use wavefront_graph::{GraphSpec, Input, Kinds, Reactor, Result, Value, View, Wave};
use wavefront_sim::{Promise, Scenario, Simulation, Violation, Watch};

macro_rules! reactor {
    ($name:ident { $($fields:tt)* } |$this:ident, $input:ident| $body:expr) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name { $($fields)* }

        impl Reactor for $name {
            type Inputs = Input<i64>;
            type Output = i64;
            type Params = ();

            fn react(&mut self, $input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
                let $this = self;
                Ok($body)
            }
        }
    };
}

reactor!(
    Peak { peak: i64 } | this,
    input | {
        this.peak = input.updates().fold(this.peak, i64::max);
        this.peak
    }
);

reactor!(
    Forgetful {
        #[serde(skip)]
        total: i64
    } | this,
    input | {
        this.total += input.value()?;
        this.total
    }
);

reactor!(Unordered { seen: HashMap<i64, ()> } |this, input| {
    this.seen.insert(input.value()?, ());
    *this.seen.keys().next().unwrap()
});

reactor!(Distinct { seen: HashMap<i64, ()> } |this, input| {
    this.seen.insert(input.value()?, ());
    this.seen.len() as i64
});

reactor!(Doubled {} | _this, input | input.value()?.saturating_mul(2));

reactor!(Punctual {} | _this, _input | SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64);

#[derive(Serialize, Deserialize)]
enum Secret {
    #[serde(skip)]
    Kept,
}

reactor!(Unsavable { secret: Option<Secret> } |this, input| {
    this.secret = input.updates().next().map(|_| Secret::Kept);
    input.value()?
});

fn simulation<R: Reactor>(scenario: &str) -> Simulation {
    let graph = r#"{"sources": [{"name": "meter"}],
                    "reactors": [{"name": "mine", "kind": "own", "inputs": ["meter"]},
                                 {"name": "after", "kind": "sum", "inputs": ["mine", "meter"]}]}"#;
    Simulation::new(Kinds::standard().kind::<R>("own"))
        .graph(GraphSpec::from_json(graph).unwrap())
        .scenario(Scenario::from_toml(scenario).unwrap())
}

const QUIET: &str = "nodes = 3\nseconds = 4";
const STORMY: &str = r#"
    seconds = 10
    fault = [{ at = 2, do = "kill", nodes = "leader", for = 1 }, { at = 6, do = "pause", for = 1 }]
"#;

fn first_violation(simulation: &Simulation) -> Violation {
    simulation.run(1, Watch::default()).unwrap().violations.into_iter().next().expect("a violation")
}

#[test]
fn a_sound_reactor_passes_with_its_invariant_and_its_own_readings() {
    let sweep = simulation::<Peak>(STORMY)
        .readings(|_, number| Some(Value::Int(number.rem_euclid(10))))
        .invariant("the peak is a digit", |wave| wave.get::<i64>("mine").is_some_and(|peak| peak < 10))
        .invariant("the peak is not below the meter", |wave| wave.get::<i64>("mine") >= wave.get("meter"))
        .check(0..2);
    assert!(sweep.values_checked > 100);
}

#[test]
fn a_broken_invariant_is_named_and_shrinks_to_no_faults() {
    let simulation = simulation::<Peak>(STORMY).invariant("small", |wave| wave.get("mine") < Some(900_i64));
    let violation = first_violation(&simulation);
    assert_eq!(violation.promise, Promise::Invariant);
    assert!(violation.message.contains("\"small\""), "{violation}");

    let shrunk = simulation.shrink(1, &violation).unwrap();
    assert_eq!((shrunk.scenario.faults.len(), shrunk.scenario.nodes), (0, 1));
    let scenario = Scenario::from_toml(&shrunk.scenario.to_toml().unwrap()).unwrap();
    let replayed = simulation.scenario(scenario.clone()).run(scenario.seed.unwrap(), Watch::default()).unwrap();
    assert_eq!(replayed.violations, [shrunk.violation]);
}

fn assert_is_named<R: Reactor>(hint: &str) {
    let violation = first_violation(&simulation::<R>(QUIET));
    assert_eq!(violation.promise, Promise::Deterministic, "{violation}");
    assert!(violation.message.contains("\"mine\" of kind \"own\"") && violation.message.contains(hint), "{violation}");
}

#[test]
fn state_that_is_not_saved_is_named() {
    assert_is_named::<Forgetful>("serde skips");
}

#[test]
fn state_that_cannot_be_saved_is_named() {
    assert_is_named::<Unsavable>("its state cannot be saved");
}

#[test]
fn hash_order_is_named() {
    assert_is_named::<Unordered>("hash map");
}

#[test]
fn hash_order_that_shows_only_in_the_saved_state_is_named() {
    assert_is_named::<Distinct>("hash map");
}

#[test]
fn a_clock_is_named() {
    assert_is_named::<Punctual>("clock");
}

/// A graph with one reactor of this kind, named `mine`.
fn graph_with(kind: &str) -> String {
    format!(
        r#"{{"sources": [{{"name": "meter"}}], "reactors": [{{"name": "mine", "kind": "{kind}", "inputs": ["meter"]}}]}}"#
    )
}

fn violations_as<R: Reactor>(kind: &str, graph: &str, scenario: &str) -> Vec<Violation> {
    let simulation = Simulation::new(Kinds::standard().kind::<R>(kind)).graph(GraphSpec::from_json(graph).unwrap());
    simulation.scenario(Scenario::from_toml(scenario).unwrap()).run(1, Watch::default()).unwrap().violations
}

#[test]
fn a_sound_reactor_passes_under_the_name_of_a_standard_kind() {
    let named = |kind| violations_as::<Doubled>(kind, &graph_with(kind), QUIET);
    assert_eq!(named("my_peak"), []);
    assert_eq!(named("peak"), [], "it is judged as the standard kind");
}

#[test]
fn a_faulty_reactor_is_named_under_the_name_of_a_standard_kind() {
    assert_eq!(violations_as::<Forgetful>("total", &graph_with("total"), QUIET)[0].promise, Promise::Deterministic);
}

#[test]
fn a_generated_graph_gets_the_standard_kind_of_a_name() {
    let simulation = Simulation::new(Kinds::standard().kind::<Doubled>("sum"));
    simulation.scenario(Scenario::from_toml(QUIET).unwrap()).check(0..1);
}

#[test]
fn a_faulty_reactor_that_an_edit_adds_is_named() {
    let file = tempfile::Builder::new().suffix(".json").tempfile().unwrap();
    std::fs::write(&file, graph_with("own")).unwrap();
    let scenario = format!("{QUIET}\ngraph.changes = [{{ at = 1, file = {:?} }}]", file.path());
    let violations = violations_as::<Forgetful>("own", r#"{"sources": [{"name": "meter"}]}"#, &scenario);
    assert!(violations[0].message.contains("serde skips"), "{violations:?}");
}
