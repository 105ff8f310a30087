//! Decides where reactors run: [`cut`] groups them into cells, [`KeptCut`] follows an edit of the graph, and
//! [`place`] keeps assigning cells to nodes.
//!
//! All are pure functions of their arguments.

mod cut;
mod place;

pub use cut::{Cut, CutReach, KeptCut, cut, estimate_ns, hops};
pub use place::{
    Assignment, CellShape, Host, LiveDemand, MemoryRoom, NodePurpose, count_live_nodes, dedicate, place,
    place_what_fits,
};

/// A cell's number. Every cell upstream of it has a lower one.
pub type CellId = u32;

/// The most reactors that a cell or a node should run, unless the cluster is too small for that.
const CROWD_REACTORS: u64 = 400;
