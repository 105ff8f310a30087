//! What the author of a reactor sees.

mod amounts;
pub mod builder;
pub(crate) mod former_inputs;
pub mod history;
pub mod per_input;
pub mod ports;
pub mod reactor;
pub(crate) mod registering;
pub mod view;
