//! The way from the nodes' questions to a saved wave. Start at `waves`.

mod allowance;
pub mod assembly;
pub mod backlogs;
pub mod caps;
pub mod clock;
mod commands;
pub mod delays;
pub mod fences;
pub mod lender;
mod median;
pub mod offers;
pub mod pace;
mod poll;
pub mod questions;
pub mod replicator;
pub mod sequencer;
mod steps;
mod tail;
pub mod turns;
mod waves;
pub mod writers_turn;
