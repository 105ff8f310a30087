//! Signals with `per`.

mod edited;
mod frame;
mod groups;
mod regrouped;
pub mod rig;
mod stopped;
