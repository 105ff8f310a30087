//! What the author of a reactor sees.

mod amounts;
pub mod builder;
pub mod data;
pub(crate) mod former_inputs;
pub mod growth;
pub mod history;
pub mod keyed;
pub mod per_input;
pub mod ports;
pub mod reactor;
pub mod view;
