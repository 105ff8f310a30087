//! One region of Halvard Grid: 10 substations, 100 feeders and 4,000 transformers of five meters each.
//!
//!     cargo run --release --example halvard -- up --nodes 5 --dir /tmp/halvard
//!     cargo run --release --example halvard -- write tx/0/7/watts 250000 --key 3 --dir /tmp/halvard
//!     cargo run --release --example halvard -- watch '*/alarm' 'feeder/0/*' 'grid/*' --dir /tmp/halvard
//!     cargo run --release --example halvard -- sim --seed 7
//!
//! A meter is a key of its transformer's two sources: `watts` for its load, and `wh` for what its dial shows.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use wavefront::standard::*;
use wavefront::{App, Error, GraphBuilder, Level, Merge, Reactor, Result, Signal, View, Wave};

const SUBSTATIONS: usize = 10;
const FEEDERS: usize = 10;
const TRANSFORMERS: usize = 40;
const FEEDER_RATING_W: i64 = 230_000;
const ZONE: &str = "Europe/Oslo";

/// How warm a cable is, in percent of its limit. It follows the square of the load, with a lag.
#[derive(Default, Serialize, Deserialize)]
struct Heat {
    percent: f64,
    /// Where the load since `time_ms` would take it in the end.
    target: f64,
    time_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Cable {
    rating_w: i64,
    lag_ms: u64,
}

impl Reactor for Heat {
    type Inputs = Level<f64>;
    type Output = i64;
    type Params = Cable;

    fn react(&mut self, load: View<Self::Inputs>, wave: &mut Wave<Cable>) -> Result<i64> {
        let cable = wave.params();
        // Only + − × ÷, which give the same bits on every machine.
        let passed_ms = (wave.time_ms() - std::mem::replace(&mut self.time_ms, wave.time_ms())) as f64;
        self.percent += (self.target - self.percent) * passed_ms / (passed_ms + cable.lag_ms as f64);
        let share = load.value()? / cable.rating_w as f64;
        self.target = 100.0 * share * share;
        if (self.target - self.percent).abs() > 0.5 {
            wave.wake_at(wave.time_ms() + 1000);
        }
        Ok(self.percent.round() as i64)
    }

    fn check(cable: &Cable, _: usize) -> Result<()> {
        let is_sound = cable.rating_w > 0 && cable.lag_ms > 0;
        if is_sound { Ok(()) } else { Err(Error::new("rating_w and lag_ms must be above 0")) }
    }
}

struct Feeder {
    load: Signal<i64>,
    heard: Signal<i64>,
    charge: Signal<i64>,
}

fn feeder(graph: &mut GraphBuilder, number: usize, price: Signal<i64>) -> Feeder {
    let name = |part: &str| format!("feeder/{number}/{part}");
    let mut sources = |part: &str, merge| -> Vec<Signal<i64>> {
        (0..TRANSFORMERS).map(|at| graph.source(format!("tx/{number}/{at}/{part}"), merge)).collect()
    };
    let (watts, dials) = (sources("watts", Merge::SumByKey), sources("wh", Merge::Last));

    let load = graph.reactor::<Sum>(name("load"), &watts, ());
    let (on_above, off_below) = (FEEDER_RATING_W, FEEDER_RATING_W - 10_000);
    let overload = ThresholdParams { on_above, off_below, on_delay_ms: 2000, off_delay_ms: 10_000 };
    graph.reactor::<Threshold>(name("alarm"), load, overload);
    graph.reactor::<Heat>(name("heat"), load, Cable { rating_w: FEEDER_RATING_W, lag_ms: 60_000 });
    graph.reactor::<Peak>(name("highest_meter"), &watts, PeakParams { ms: Some(900_000), empty: 0 });
    // A low load means little if half of the transformers are silent.
    let heard = graph.reactor::<Fresh>(name("heard"), &watts, FreshParams { ms: 30_000 });

    let used = graph.reactor::<Register>(name("used_wh"), dials, RegisterParams { rollover: Some(100_000_000) });
    Feeder { load, heard, charge: graph.reactor::<Bill>(name("charge"), (price, [used]), ()) }
}

fn grid(graph: &mut GraphBuilder) -> Result<()> {
    let night = Rate { price: 4, from: "22:00".parse()?, to: "06:00".parse()?, ..Rate::default() };
    let price =
        graph.reactor::<Tariff>("grid/price", (), TariffParams { zone: ZONE.parse()?, price: 10, rates: vec![night] });
    let feeders: Vec<_> = (0..SUBSTATIONS * FEEDERS).map(|number| feeder(graph, number, price)).collect();
    let all = |feeders: &[Feeder], part: fn(&Feeder) -> Signal<i64>| feeders.iter().map(part).collect::<Vec<_>>();
    let daily = PeriodParams { zone: ZONE.parse()?, period: Period::Day, day_from: None };

    let mut loads = Vec::new();
    for (number, own) in feeders.chunks(FEEDERS).enumerate() {
        let name = |part: &str| format!("sub/{number}/{part}");
        loads.push(graph.reactor::<Sum>(name("load"), all(own, |feeder| feeder.load), ()));
        let revenue = graph.reactor::<Sum>(name("revenue"), all(own, |feeder| feeder.charge), ());
        graph.reactor::<SoFar>(name("today"), revenue, daily.clone());
        graph.reactor::<Close>(name("yesterday"), revenue, daily.clone());
    }
    let load = graph.reactor::<Sum>("grid/load", loads, ());
    graph.reactor::<Sum>("grid/heard", all(&feeders, |feeder| feeder.heard), ());
    graph.reactor::<Sum>("grid/revenue", all(&feeders, |feeder| feeder.charge), ());
    // Both paths carry the same watts, so any value but 0 here would be a glitch.
    let direct = graph.reactor::<Sum>("grid/feeder_load", all(&feeders, |feeder| feeder.load), ());
    graph.reactor::<Linear>("grid/imbalance", [load, direct], LinearParams::weights([1, -1]));
    Ok(())
}

fn app() -> App {
    let app = App::new().kind::<Heat>("heat");
    let mut graph = GraphBuilder::new(app.kinds());
    grid(&mut graph).expect("the zone and the times are spelled right");
    app.graph(graph.into_spec().expect("the graph is sound"))
}

fn main() -> ExitCode {
    app().main()
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront::sim::Simulation;
    use wavefront::{Harness, Value};

    #[test]
    fn a_cable_warms_up_with_no_further_readings() {
        let mut heat = Harness::<Heat>::new(Cable { rating_w: 100, lag_ms: 1000 }, 1);
        assert_eq!(heat.write(0, 200.0).wave_at(5000), Ok(0));
        assert_eq!([6000, 7000].map(|time_ms| heat.wave_at(time_ms)), [Ok(200), Ok(300)]);
    }

    #[test]
    fn the_grid_balances_under_any_faults() {
        let app = app();
        Simulation::new(app.kinds().clone())
            .graph(app.own_graph().unwrap().clone())
            .readings(|_, drawn| Some(Value::Int(4 * drawn.abs())))
            .invariant("the grid balances", |wave| wave.get("grid/imbalance") == Some(0_i64))
            .invariant("revenue is never an error", |wave| wave.get::<i64>("grid/revenue").is_some())
            .check(0..2);
    }
}
