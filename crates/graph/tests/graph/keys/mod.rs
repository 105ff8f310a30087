//! Signals with `per`.

mod frame;
pub mod rig;
