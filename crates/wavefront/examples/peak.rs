// The program that docs/tutorial.md builds. It has every command of `wavefront`:
//
//     cargo run --release --example peak -- up --dir /tmp/peak
//     cargo run --release --example peak -- sim --seed 7

use serde::{Deserialize, Serialize};
use wavefront::standard::Sum;
use wavefront::{App, GraphBuilder, Level, Merge, Reactor, Result, View, Wave};

const HOUR_MS: u64 = 3_600_000;

/// The highest load since the full hour.
#[derive(Default, Serialize, Deserialize)]
struct HourlyPeak {
    hour: u64,
    watts: i64,
}

impl Reactor for HourlyPeak {
    type Inputs = Level<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, load: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let (hour, watts) = (wave.clock_ms() / HOUR_MS, load.value()?);
        self.watts = if hour == self.hour { self.watts.max(watts) } else { watts };
        self.hour = hour;
        wave.wake_at_clock((hour + 1) * HOUR_MS);
        Ok(self.watts)
    }
}

fn app() -> App {
    let app = App::new().kind::<HourlyPeak>("hourly_peak");
    let mut graph = GraphBuilder::new(app.kinds());
    let meters = ["meter/a", "meter/b"].map(|name| graph.source::<i64>(name, Merge::Last));
    let load = graph.reactor::<Sum>("load", meters, ());
    graph.reactor::<HourlyPeak>("peak", load, ());
    app.graph(graph.into_spec().expect("the graph is sound"))
}

fn main() -> std::process::ExitCode {
    app().main()
}

#[test]
fn the_peak_starts_again_each_hour() {
    let mut peak = wavefront::Harness::<HourlyPeak>::new((), 1);
    assert_eq!(peak.write(0, 900).wave_at(1000), Ok(900));
    assert_eq!(peak.write(0, 400).wave_at(2000), Ok(900));
    assert_eq!(peak.wave_at(HOUR_MS), Ok(400));
}

#[test]
fn the_peak_is_never_below_the_load() {
    let app = app();
    wavefront::sim::Simulation::new(app.kinds().clone())
        .graph(app.own_graph().unwrap().clone())
        .invariant("peak >= load", |wave| wave.get::<i64>("peak") >= wave.get("load"))
        .check(0..5);
}
