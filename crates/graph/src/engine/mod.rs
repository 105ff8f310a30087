//! What evaluates a graph, wave by wave, and what a reactor sees of that.

pub(crate) mod author;
mod carrying;
pub(crate) mod keyed;
pub(crate) mod live;
pub(crate) mod metering;
pub(crate) mod plain;
pub(crate) mod rows;
pub(crate) mod runner;
mod typed;
