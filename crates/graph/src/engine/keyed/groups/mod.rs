//! The kinds that go from one key space to another, or to a plain signal.
//!
//! A kind that gathers has two sides. The partial one runs with its input's parts, and tells one report for each engine
//! and wave. The final one joins all reports before it looks at any, so nothing depends on how the parts are cut.

mod books;
mod bounds;
mod grouping;
mod lookup;
mod partial;
mod report;
mod routing;
mod strays;
mod sums;
mod top;

pub(crate) use bounds::KeptBounds;
pub(crate) use lookup::KeyedLookup;
pub(crate) use partial::{PartialSum, group_of};
pub(crate) use report::{deal_report, have_moved_keys};
pub(crate) use routing::Routing;
pub(crate) use sums::{GroupSums, Groups};
pub(crate) use top::{PartialTop, TopCandidates};
