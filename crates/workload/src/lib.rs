//! What tests, benchmarks and the simulator feed to a cluster, and what they compare its outputs with.
//!
//! A [`Shape`] makes a graph and its [`Traffic`]. A [`Schedule`] turns traffic into batches. The [`Oracle`] says what
//! every signal must be after each wave.

pub mod national;
mod oracle;
mod shapes;
mod traffic;

pub use oracle::{Oracle, advised_ms, edited_engine, graph_under, raised_engine, whole_engine};
pub use shapes::{
    Accounts, KeyedAccounts, Shape, Size, Workload, billing, chain, formulas, halvard, mesh, metering, scramble,
};
pub use traffic::{Dater, Draw, KeyedTraffic, Phase, Schedule, Stream, StreamSchedule, Targets, Traffic, TrafficError};
