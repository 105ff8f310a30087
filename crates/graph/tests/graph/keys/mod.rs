//! Signals with `per`.

mod bills;
mod edited;
mod frame;
mod groups;
mod regrouped;
pub mod rig;
mod stopped;
mod twins;
