//! Signals with `per`.

mod bills;
mod each_key;
mod edited;
mod frame;
mod groups;
mod kinds;
mod regrouped;
mod regular;
pub mod rig;
mod stopped;
mod twins;
mod users;
