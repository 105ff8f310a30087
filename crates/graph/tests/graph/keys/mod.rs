//! Signals with `per`.

mod edited;
mod frame;
pub mod rig;
mod stopped;
