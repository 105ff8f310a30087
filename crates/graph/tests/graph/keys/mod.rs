//! Signals with `per`.

mod bills;
mod each_key;
mod edited;
mod edited;
mod frame;
mod frame;
mod groups;
mod kinds;
mod regrouped;
pub mod rig;
pub mod rig;
mod stopped;
mod stopped;
mod twins;
mod users;
