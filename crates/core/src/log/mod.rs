//! The wave log: one erasure-coded log over all nodes. `docs/architecture.md` gives the protocol and why it is safe.

pub mod anchor;
pub mod block_fetch;
pub mod election;
pub mod follower;
pub mod footing;
pub mod founding;
mod index;
mod ledger;
pub mod recovery;
pub mod store;
mod ties;
pub mod time;
