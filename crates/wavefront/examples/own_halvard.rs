//! Halvard Grid with no standard kind: a program whose own kinds take the names of all that the generated graph uses.
//!
//! They use only the public API. For undated updates they give the standard kinds' values, so `wavefront bench` checks a
//! cluster of this program against its usual oracle.
//!
//!     cargo build --release --bins --example own_halvard
//!     benchmarks/run.py own-kinds own-kinds-paused

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use wavefront::{App, Error, ExactSum, Inputs, Level, Levels, Reactor, Result, Tally, TimeSeries, View, Wave};

fn narrow(wide: i128) -> Result<i64> {
    wide.try_into().map_err(|_| Error::overflow())
}

#[derive(Default, Serialize, Deserialize)]
struct Sum;

impl Reactor for Sum {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        narrow(inputs.values().map(|value| value.map(i128::from)).sum::<Result<_>>()?)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Max;

impl Reactor for Max {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        inputs.values().try_fold(i64::MIN, |most, value| Ok(most.max(value?)))
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Linear;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Formula {
    weights: Vec<i32>,
    #[serde(default)]
    offset: i64,
    divisor: Option<i64>,
}

impl Reactor for Linear {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = Formula;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Formula>) -> Result<i64> {
        let Formula { weights, offset, divisor } = wave.params();
        let mut sum = i128::from(*offset);
        for (value, &weight) in inputs.values().zip(weights) {
            sum += i128::from(value?) * i128::from(weight);
        }
        narrow(sum / i128::from(divisor.unwrap_or(1)))
    }

    fn check(formula: &Formula, inputs: usize) -> Result<()> {
        let is_sound = formula.weights.len() == inputs && formula.divisor != Some(0);
        if is_sound { Ok(()) } else { Err(Error::new("it needs a weight for each input, and a divisor other than 0")) }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Alarm {
    is_on: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Limits {
    on_above: i64,
    off_below: i64,
}

impl Reactor for Alarm {
    type Inputs = Level<i64>;
    type Output = bool;
    type Params = Limits;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Limits>) -> Result<bool> {
        let (value, limits) = (input.value()?, wave.params());
        self.is_on = if self.is_on { value >= limits.off_below } else { value > limits.on_above };
        Ok(self.is_on)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Total {
    sum: i64,
}

impl Reactor for Total {
    type Inputs = Tally<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.sum = self.sum.checked_add(meters.update_sum().get()?).ok_or_else(Error::overflow)?;
        Ok(self.sum)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Count {
    updates: u64,
}

impl Reactor for Count {
    type Inputs = Tally<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.updates += meters.update_count();
        narrow(self.updates.into())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Bill {
    owed: i64,
}

impl Reactor for Bill {
    type Inputs = (Level<i64>, Tally<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let charge = i128::from(price.value()?) * i128::from(meters.update_sum().get()?);
        self.owed = narrow(i128::from(self.owed) + charge)?;
        Ok(self.owed)
    }
}

/// The sum of the latest updates.
#[derive(Default, Serialize, Deserialize)]
struct Rolling {
    sum: i64,
    /// Each wave's part of it, by the time at which that leaves.
    parts: TimeSeries<i64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Span {
    ms: u64,
}

impl Reactor for Rolling {
    type Inputs = Tally<i64>;
    type Output = i64;
    type Params = Span;

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave<Span>) -> Result<i64> {
        let more = meters.update_sum().get()?;
        if more != 0 {
            self.sum += more;
            self.parts.update(wave.time_ms() + wave.params().ms, |part| *part += more);
        }
        while let Some((_, part)) = self.parts.pop_before(wave.time_ms() + 1) {
            self.sum -= part;
        }
        self.parts.oldest().into_iter().for_each(|due_ms| wave.wake_at(due_ms));
        Ok(self.sum)
    }
}

/// A hash of all the values that its inputs have had, so that one glitch shows for ever.
#[derive(Default, Serialize, Deserialize)]
struct Audit {
    hash: u64,
}

impl Reactor for Audit {
    type Inputs = Inputs<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        if inputs.update_count() > 0 {
            for value in inputs.values() {
                self.hash = (self.hash ^ value? as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            }
            self.hash = (self.hash ^ (self.hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9).wrapping_add(1);
        }
        Ok((self.hash >> 33) as i64)
    }
}

fn app() -> App {
    App::new()
        .kind::<Sum>("sum")
        .kind::<Max>("max")
        .kind::<Linear>("linear")
        .kind::<Alarm>("threshold")
        .kind::<Total>("total")
        .kind::<Count>("count")
        .kind::<Bill>("bill")
        .kind::<Rolling>("window")
        .kind::<Audit>("digest")
}

fn main() -> ExitCode {
    app().main()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use wavefront::{Graph, Kinds, SignalId, Update, Value};
    use wavefront_workload::{Oracle, Shape, Size};

    #[test]
    fn every_reactor_is_its_own_and_has_the_standard_kinds_value() {
        let spec = Shape::Halvard.generate(Size { scale: 0.1, ..Size::default() }).graph;
        let graphs = [app().kinds(), &Kinds::standard()].map(|kinds| Arc::new(Graph::new(&spec, kinds).unwrap()));
        let graph = graphs[0].clone();
        assert!(graph.ids().all(|id| graph.is_source(id) || graph.own_kinds().contains(graph.kind(id))));
        let mut oracles = graphs.map(|graph| Oracle::of_fixed_graph(graph, false));
        for wave in 1..=60_u64 {
            let update = |number: u64| {
                let source = SignalId((number * wave % graph.source_count() as u64) as u32);
                Update::new(source, number % 5, Value::Int((number * 31 % 2600) as i64))
            };
            // The windows run empty at the end.
            let updates = Vec::from_iter((0..if wave < 30 { 5000 } else { 0 }).map(update));
            oracles.iter_mut().for_each(|oracle| _ = oracle.step(wave, wave * 500, &updates));
            for id in graph.ids() {
                assert_eq!(oracles[0].value(id), oracles[1].value(id), "{} in wave {wave}", graph.name(id));
            }
        }
    }
}
