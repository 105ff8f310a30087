//! A signal's past as rows: a source's readings, a running total's growth or a level's values by steps, or a `close`'s statements.
//!
//! An engine sets an [`Extract`] aside between two waves. Its pages can then be made on any thread.

mod coarse;
mod extract;
mod gaps;
mod levels;
mod query;
mod sheet;
mod steps;

pub use extract::{Extract, PagePlace};
pub use gaps::{Gap, GapCause};
pub use levels::LevelRows;
pub(crate) use levels::{KeyPast, SourcePast};
pub use query::{Asked, GapQuery, Holders, SeriesQuery};
pub use sheet::{EstimateRow, Gathering, RowPage, SeriesRow};
pub(crate) use sheet::{FORGOTTEN, Sheet, UNPRICED};
