//! What the author of a reactor sees.

pub mod data;
pub mod ports;
pub mod reactor;
pub mod view;
