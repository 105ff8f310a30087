//! Signals with `per`.

mod edited;
mod frame;
mod regrouped;
pub mod rig;
mod stopped;
