//! The way from the nodes' questions to a saved wave. Start at `waves`.

pub mod assembly;
pub mod clock;
mod commands;
pub mod fences;
pub mod offers;
pub mod pace;
pub mod questions;
pub mod replicator;
pub mod sequencer;
mod tail;
mod waves;
pub mod writers_turn;
