//! A deterministic simulator of a Wavefront cluster.
//!
//! It runs the real node, with its real packets and files, the real logic of writers and sinks, and your reactors, on
//! a network, disks and clocks that a seed controls. It checks the runtime's promises and your own invariants.
//!
//! ```
//! use wavefront_graph::{GraphSpec, Kinds};
//! use wavefront_sim::Simulation;
//!
//! let graph = GraphSpec::from_json(r#"{
//!     "sources": [{"name": "load"}],
//!     "reactors": [{"name": "left", "kind": "linear", "inputs": ["load"], "params": {"weights": [-1], "offset": 90}},
//!                  {"name": "rating", "kind": "sum", "inputs": ["load", "left"]}]}"#).unwrap();
//!
//! Simulation::new(Kinds::standard())
//!     .graph(graph)
//!     .invariant("load and headroom add up", |wave| wave.get("rating") == Some(90_i64))
//!     .check(0..2);
//! ```

mod check;
mod clients;
mod editions;
mod hostile;
mod names;
mod panics;
mod random;
mod report;
pub mod scenario;
mod setup;
mod shrink;
mod simulation;
mod speed;
mod sweep;
mod time;
mod trace;
mod world;

pub use check::Values;
pub use report::{Counters, Enforcement, Promise, Report, Violation};
pub use scenario::Scenario;
pub use shrink::Shrunk;
pub use simulation::Simulation;
pub use speed::{Speed, WorkCounts};
pub use sweep::{Reach, Sweep};
pub use trace::{Detail, Watch};

/// Why a simulation could not be run. What a run finds is in its [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Scenario(String),
    #[error(transparent)]
    Graph(#[from] wavefront_graph::GraphError),
    #[error(transparent)]
    Traffic(#[from] wavefront_workload::TrafficError),
    #[error("cannot write the log or the timeline: {0}")]
    Output(std::io::Error),
    #[error("with seed {seed}, an invariant or the oracle {panic}")]
    Panic { seed: u64, panic: String },
}
