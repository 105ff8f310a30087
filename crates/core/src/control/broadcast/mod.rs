//! What the leader tells all nodes, and by which way.

pub mod heartbeats;
mod tree;
pub mod views;
