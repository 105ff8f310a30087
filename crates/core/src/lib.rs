//! A Wavefront node as a state machine without I/O.
//!
//! Start at [`Node`]. One update takes this path: `gateway` sends its batch to the `leader`, which numbers a wave,
//! saves it in the `log` of every node and deals it out to the `cells`; `sinks` put their frames together.

mod admission;
mod api;
mod bugs;
mod cells;
mod checkpoint;
mod context;
mod findings;
mod follower;
mod founding;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod gateway;
mod health;
pub mod history;
mod ingest;
mod job;
mod json;
mod leader;
mod log;
mod net;
mod node;
pub mod plan;
mod post;
mod program;
mod progress;
mod recent;
mod sinks;
mod spread;
mod status;
mod succession;
mod time;
mod timeout;
mod vault;
mod view;
mod vigil;
mod window;
mod wire;

pub use api::*;
#[cfg(feature = "planted-bugs")]
pub use bugs::Bug;
pub use job::{Done, Job, JobId};
pub use log::chain::{Chain, Era};
pub use log::rules;
pub use log::store::Stored;
pub use node::Node;
pub use post::describe_packet;
pub use program::batch::{BATCH_UPDATES_MAX, Batch, Batches, WRITER_NAME_BYTES_MAX};
pub use program::{Apply, Genesis, Program};
pub use progress::Progress;

use bugs::planted;

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(256))
}

fn encode_onto(value: &impl serde::Serialize, mut bytes: Vec<u8>) -> Vec<u8> {
    wavefront_graph::append(&mut bytes, value).expect("the core's types always serialise");
    bytes
}

#[cfg(test)]
fn seeded_cases() -> proptest::test_runner::Config {
    use proptest::test_runner::{Config, RngSeed};
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
