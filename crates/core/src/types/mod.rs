//! What every layer speaks of: ids, terms, the roster, settings and time-outs.

mod bugs;
pub mod chain;
mod config;
pub mod evicted;
mod ids;
mod invariant;
pub mod json;
mod progress;
mod receipt;
pub mod recent;
pub mod roster;
pub mod rules;
mod share;
mod status;
mod term;
pub mod tie;
pub mod timeout;
pub mod turnout;
mod version;
pub mod window;

#[cfg(feature = "planted-bugs")]
pub use bugs::Bug;
pub(crate) use bugs::planted;
pub use config::*;
pub use ids::*;
pub(crate) use invariant::{Invariant, holds};
pub(crate) use progress::Outlook;
pub use progress::Progress;
pub use receipt::*;
pub use share::is_within_share;
pub use status::*;
pub use term::Term;
pub use version::{Release, Version};

pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(256))
}

pub(crate) fn encode_onto(value: &impl serde::Serialize, mut bytes: Vec<u8>) -> Vec<u8> {
    wavefront_graph::append(&mut bytes, value).expect("the core's types always serialise");
    bytes
}

#[cfg(test)]
pub(crate) fn seeded_cases() -> proptest::test_runner::Config {
    use proptest::test_runner::{Config, RngSeed};
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
