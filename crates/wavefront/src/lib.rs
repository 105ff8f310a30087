//! A distributed runtime for glitch-free reactive programs.
//!
//! Write [`Reactor`]s, wire them into a graph, and hand both to an [`App`]. The program then has the whole command
//! line: it starts a cluster of itself with `up`, joins one with `node`, and runs in the simulator with `sim`.

mod app;
#[cfg(feature = "bench")]
mod bench;
mod commands;
mod courier;
mod import;
pub mod keys;
pub mod local;
mod log;
mod operator;
mod rereadable;
mod runtime;
mod whole_file;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/clients.md")]
mod clients_manual {}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/reactors.md")]
mod reactors_manual {}

pub use app::App;
pub use wavefront_client as client;
pub use wavefront_graph::*;
pub use wavefront_sim as sim;

// A reactor that is stopped inside the system's allocator would keep that allocator's lock for ever.
#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn random() -> u64 {
    getrandom::u64().expect("the system has a source of randomness")
}
