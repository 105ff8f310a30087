//! The wave log: one erasure-coded log over all nodes. `docs/architecture.md` gives the protocol and why it is safe.

pub mod anchor;
pub mod block;
pub mod chain;
pub mod election;
pub mod gather;
pub mod holdings;
mod index;
pub mod piece;
pub mod quorum;
pub mod record;
pub mod recovery;
pub mod roster;
pub mod rules;
pub mod shards;
pub mod store;
pub mod survey;
