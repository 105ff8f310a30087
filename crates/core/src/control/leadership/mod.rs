//! How a term begins and ends, and what its leader says of itself.

pub mod foundation;
mod gauges;
pub mod resignation;
mod takeover;
pub mod timeline;
