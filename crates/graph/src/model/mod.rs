//! The checked graph, its kinds and its sources. Nothing here runs a wave.

pub(crate) mod calendar;
pub(crate) mod edit;
pub(crate) mod graph;
pub(crate) mod keyed;
pub(crate) mod kinds;
pub(crate) mod outputs;
pub(crate) mod source;
pub(crate) mod spec;
pub(crate) mod state;
pub(crate) mod terms;
