//! What evaluates a graph, wave by wave.

pub(crate) mod keyed;
pub(crate) mod metering;
pub(crate) mod plain;
pub(crate) mod rows;
