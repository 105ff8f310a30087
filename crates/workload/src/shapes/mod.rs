//! Graphs of several shapes, each with traffic to match.

mod accounts;
pub mod billing;
pub mod formulas;
mod halvard;
mod keyed;
mod mesh;
mod metering;
mod scramble;
mod simple;

use crate::{Phase, Stream, Traffic};
pub use accounts::Accounts;
pub use halvard::halvard;
pub use keyed::KeyedAccounts;
pub use mesh::mesh;
pub use metering::metering;
pub use scramble::scramble;
use serde_json::Value as Json;
pub use simple::chain;
use wavefront_graph::{GraphSpec, Merge, ReactorSpec, SourceSpec};

/// A graph and three kinds of weather. A storm brings five times the updates, and a day is calm, stormy and calm again.
#[derive(Clone, Debug)]
pub struct Workload {
    pub graph: GraphSpec,
    pub calm: Traffic,
    pub storm: Traffic,
    pub day: Traffic,
}

#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// Multiplies the graph's size.
    pub scale: f64,
    /// Multiplies the rate of updates.
    pub load: f64,
    pub seconds: u32,
    pub seed: u64,
}

impl Default for Size {
    fn default() -> Self {
        Self { scale: 1.0, load: 1.0, seconds: 30, seed: 1 }
    }
}

impl Size {
    fn scaled(&self, count: usize) -> usize {
        ((count as f64 * self.scale).round_ties_even() as usize).max(1)
    }
}

/// The sizes given are for scale 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Halvard Grid: 40,000 sources and 6,000 reactors.
    Halvard,
    /// The same, with names and order that tell nothing.
    Scrambled,
    /// 400 reactors in a row.
    Chain,
    /// 2,000 reactors of all kinds, wired at random.
    Mesh,
    /// Reactors with 50,000 inputs each.
    Wide,
    /// 300 windows of up to an hour.
    Windows,
    /// 256 digests of uneven cost, with a hot spot that moves.
    Costly,
}

impl Shape {
    pub const ALL: [Self; 7] =
        [Self::Halvard, Self::Scrambled, Self::Chain, Self::Mesh, Self::Wide, Self::Windows, Self::Costly];

    pub fn name(self) -> &'static str {
        match self {
            Self::Halvard => "halvard",
            Self::Scrambled => "scrambled",
            Self::Chain => "chain",
            Self::Mesh => "mesh",
            Self::Wide => "wide",
            Self::Windows => "windows",
            Self::Costly => "costly",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|shape| shape.name() == name)
    }

    pub fn generate(self, size: Size) -> Workload {
        match self {
            Self::Halvard => halvard(size),
            Self::Scrambled => scramble(halvard(size), size.seed),
            Self::Chain => chain(size.scaled(400), size),
            Self::Mesh => mesh(size.scaled(1000), size.scaled(2000), size),
            Self::Wide => simple::wide(size.scaled(50_000), size),
            Self::Windows => simple::windows(size.scaled(100), size),
            Self::Costly => simple::costly(size.scaled(64), size),
        }
    }
}

/// A stretch of seconds, and whether it is stormy.
type Spell = (u32, bool);

impl Workload {
    fn new(draft: Draft, size: Size, sinks: &[&str], streams: impl Fn(&[Spell]) -> Vec<Stream>) -> Self {
        let sinks: Vec<String> = sinks.iter().map(|&pattern| pattern.into()).collect();
        let traffic = |spells: &[Spell]| Traffic { seed: size.seed, sinks: sinks.clone(), streams: streams(spells) };
        let third = size.seconds / 3;
        Self {
            graph: draft.0,
            calm: traffic(&[(size.seconds, false)]),
            storm: traffic(&[(size.seconds, true)]),
            day: traffic(&[(third, false), (third, true), (size.seconds - 2 * third, false)]),
        }
    }
}

/// One gateway that writes small numbers evenly, at five times `calm_rate` in a storm.
fn stream(sources: &str, batch: usize, calm_rate: f64, spells: &[Spell]) -> Stream {
    let phase = |&(seconds, is_storm): &Spell| Phase {
        seconds: seconds.into(),
        rate: calm_rate * if is_storm { 5.0 } else { 1.0 },
        values: None,
    };
    let phases = spells.iter().map(phase).collect();
    Stream { sources: sources.into(), dated: false, gateways: 1, zipf: 0.0, keys: 1, values: [0, 1000], batch, phases }
}

/// A graph being written. Each method gives back the new signal's name.
#[derive(Default)]
struct Draft(GraphSpec);

impl Draft {
    fn source(&mut self, name: impl Into<String>, merge: Merge) -> String {
        let name = name.into();
        self.0.sources.push(SourceSpec::new(name.clone(), "int", merge, 0.into()));
        name
    }

    fn plain(&mut self, name: impl Into<String>, kind: &str, inputs: impl IntoIterator<Item: Into<String>>) -> String {
        self.tuned(name, kind, inputs, serde_json::json!({}))
    }

    fn tuned(
        &mut self,
        name: impl Into<String>,
        kind: &str,
        inputs: impl IntoIterator<Item: Into<String>>,
        params: Json,
    ) -> String {
        let (name, inputs) = (name.into(), inputs.into_iter().map(Into::into).collect());
        self.0.reactors.push(ReactorSpec { name: name.clone(), kind: kind.into(), per: None, inputs, params });
        name
    }
}
