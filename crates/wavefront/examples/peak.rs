// A program with a reactor of its own. It has every command of `wavefront`:
//
//     cargo run --release --example peak -- up --dir /tmp/peak
//     cargo run --release --example peak -- sim --seed 7

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use wavefront::standard::Sum;
use wavefront::{App, GraphBuilder, GraphError, Input, Merge, Reactor, Result, View, Wave};

const HOUR_MS: u64 = 3_600_000;

/// The highest load since the full hour. The struct is the state, which the cluster saves and moves.
#[derive(Default, Serialize, Deserialize)]
struct HourlyPeak {
    hour: u64,
    watts: i64,
}

impl Reactor for HourlyPeak {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, load: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        let (hour, watts) = (wave.time_ms() / HOUR_MS, load.value()?);
        self.watts = if hour == self.hour { self.watts.max(watts) } else { watts };
        self.hour = hour;
        wave.wake_at((hour + 1) * HOUR_MS);
        Ok(self.watts)
    }
}

fn main() -> Result<ExitCode, GraphError> {
    let app = App::new().kind::<HourlyPeak>("hourly_peak");

    let mut graph = GraphBuilder::new(app.kinds());
    let meters = ["meter/a", "meter/b"].map(|name| graph.source::<i64>(name, Merge::Last));
    // Power that one batch shifts from one meter to the other is never counted twice, so it makes no false peak.
    let load = graph.reactor::<Sum>("load", meters, ());
    graph.reactor::<HourlyPeak>("peak", load, ());

    Ok(app.graph(graph.into_spec()?).main())
}
