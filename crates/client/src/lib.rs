//! Writers and sinks for a Wavefront cluster.

pub mod logic;
