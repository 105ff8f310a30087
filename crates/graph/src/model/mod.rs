//! What authors write, and the checked graph that comes of it.

pub(crate) mod author;
pub(crate) mod edit;
pub(crate) mod graph;
pub(crate) mod kinds;
pub(crate) mod live;
pub(crate) mod runner;
pub(crate) mod source;
pub(crate) mod spec;
