//! The step from rule set three to the present rules.
//!
//! It goes *by difference*: a total or a period keeps its value, and from then on moves as the present rules' result does.

pub(crate) mod meters;
mod signals;
pub(crate) mod sources;
mod wiring;

pub(crate) use signals::converting;
pub use wiring::FormerWiring;
