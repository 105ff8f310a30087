//! Reactors and value types of a user's own.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::json;
use wavefront_graph::guard::Watch;
use wavefront_graph::*;

#[derive(Default, Debug, PartialEq, Serialize, Deserialize)]
struct Price {
    per_wh: i64,
}

impl Custom for Price {
    const NAME: &str = "price";
}

/// Has a list between two single inputs, and outputs what a kilowatt-hour cost on average.
#[derive(Default, Serialize, Deserialize)]
struct Average {
    owed: i64,
    used: i64,
}

impl Reactor for Average {
    type Inputs = (Input<Price>, Updates<i64>, Level<bool>);
    type Output = Price;
    type Params = ();

    fn react(&mut self, (price, meters, is_free): View<Self::Inputs>, wave: &mut Wave) -> Result<Price> {
        let used: i64 = meters.updates().sum();
        self.used += used;
        self.owed += if is_free.value()? { 0 } else { used * price.value()?.per_wh };
        Ok(Price { per_wh: if wave.is_start() { 0 } else { self.owed / self.used } })
    }
}

fn average() -> Rig {
    let mut graph = GraphBuilder::new(&Kinds::standard().kind::<Average>("average"));
    let price = graph.source_from("price", Merge::Last, Price { per_wh: 8 });
    let meters = ["a", "b"].map(|name| graph.source::<i64>(name, Merge::Last));
    let is_free = graph.source::<bool>("free", Merge::Last);
    graph.reactor::<Average>("average", (price, meters, is_free), ());
    Rig::of(graph.build().unwrap())
}

#[test]
fn own_types_are_sources_and_outputs() {
    let mut rig = average();
    rig.write("a", 1).write("b", 2).wave(1).write("price", json!({"per_wh": 4})).write("b", 1).wave(2);
    assert_eq!(rig.get("average"), json!({"per_wh": 7}));
    assert_eq!(rig.write("free", true).write("a", 10).wave(3).get("average"), json!({"per_wh": 2}));
    let refused = rig.engine.graph().admit(rig.id("price"), Value::from_json(&json!({"per_kwh": 1})));
    assert!(refused.unwrap_err().to_string().contains("missing field `per_wh`"));
}

#[test]
fn a_panic_is_an_error_value_that_clears() {
    let mut rig = average();
    assert_eq!(rig.write("a", 0).wave(1).error("average"), "average: panicked: attempt to divide by zero");
    assert_eq!(rig.write("a", 1).wave(2).get("average"), json!({"per_wh": 8}));
}

#[test]
fn the_builder_refuses_unknown_kinds_and_foreign_signals() {
    let (mut first, mut second) = (GraphBuilder::new(&Kinds::standard()), GraphBuilder::new(&Kinds::standard()));
    let signal = first.source::<i64>("a", Merge::Last);
    first.reactor::<Runs>("runs", [signal], ());
    second.reactor::<standard::Sum>("sum", [signal], ());
    assert!(first.build().unwrap_err().to_string().contains("Runs is not among the kinds"));
    assert!(second.build().unwrap_err().to_string().contains("another builder"));
}

/// A thousand for each run, and one for each changed input that it was shown.
#[derive(Default, Serialize, Deserialize)]
struct Runs(i64);

impl Reactor for Runs {
    type Inputs = Inputs<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.0 += 1000 + inputs.changed().len() as i64;
        Ok(self.0)
    }
}

#[test]
fn a_reactor_runs_only_on_news_and_is_shown_only_that() {
    let names: Vec<_> = (0..5000).map(|n| n.to_string()).collect();
    let mut signals: Vec<_> = names.iter().map(|name| source(name, "last")).collect();
    signals.push(reactor("wide", "runs", &names.iter().map(String::as_str).collect::<Vec<_>>(), json!({})));
    signals.push(reactor("narrow", "runs", &["7"], json!({})));
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Runs>("runs"), &signals).unwrap());
    rig.wave(1).write("4999", 1).write("0", 1).write("4095", 1).write("0", 2).wave(2).wave(3);
    assert_eq!([rig.get("wide"), rig.get("narrow")], [2003, 1000]);
}

#[test]
fn a_quarantine_lasts_through_failover_and_keeps_its_first_cause() {
    let signals = [
        source("a", "last"),
        reactor("total", "total", &["a"], json!({})),
        reactor("next", "sum", &["total"], json!({})),
    ];
    let mut rig = Rig::new(&signals);
    rig.engine.quarantine(rig.id("total"), "it hung");
    assert_eq!(rig.get("total"), 0);
    assert_eq!(rig.switch_to(rig.engine.graph().clone()).wave(1).changed, ["total", "next"]);
    rig.engine.quarantine(rig.id("total"), "again");
    assert_eq!(rig.write("a", 1).wave(2).error("next"), "total: it hung");
}

#[derive(Default, Serialize, Deserialize)]
struct Watchdog;

impl Reactor for Watchdog {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(Watch::of_this_thread().look().and_then(|seen| seen.signal).map_or(-1, |id| id.0.into()))
    }
}

#[test]
fn the_engine_tells_which_reactor_is_at_work() {
    let signals = [source("a", "last"), reactor("w", "watchdog", &["a"], json!({}))];
    let mut rig = Rig::of(graph(&Kinds::standard().kind::<Watchdog>("watchdog"), &signals).unwrap());
    rig.engine.begin(1, 1);
    rig.engine.write_int(rig.engine.slot(rig.id("a")).unwrap(), 0, 1, None);
    rig.engine.run(&mut |_, _| {});
    assert_eq!((rig.get("w"), Watch::of_this_thread().look()), (json!(1), None));
}

#[derive(Default, Serialize, Deserialize)]
struct Forgetful {
    #[serde(skip)]
    sum: i64,
}

impl Reactor for Forgetful {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.sum += input.value()?;
        Ok(self.sum)
    }
}

#[test]
#[should_panic(expected = "does not save all its state")]
fn the_harness_finds_state_that_is_not_saved() {
    let mut harness = Harness::<Forgetful>::new((), 1);
    assert_eq!(harness.write(0, 1).wave_at(1), Ok(1));
    _ = harness.write(0, 1).wave_at(2);
}
