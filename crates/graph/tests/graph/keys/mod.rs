//! Signals with `per`.

mod bills;
mod busy;
mod drawn_edits;
mod each_key;
mod edited;
mod first_prices;
mod frame;
mod groups;
mod irregular;
mod joined;
mod jumps;
mod kinds;
mod lapsed;
mod late;
mod lengthened;
mod levels;
mod names;
mod regrouped;
mod regular;
pub mod replaced;
pub mod rig;
mod rises;
mod rows;
mod stopped;
mod twins;
mod unconfirmed;
mod users;
