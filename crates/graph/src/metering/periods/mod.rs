//! Cuts a running total's amounts into the periods of a local calendar. One [`Calendar`] serves any number of keys, each
//! of which keeps only its periods' sums.

mod calendar;
mod recent;
mod statements;

pub(crate) use calendar::Calendar;
pub(crate) use recent::RecentPeriods;
pub(crate) use statements::{Stated, Statements};

use serde::{Deserialize, Serialize};

/// What lies in a period. It is kept under the period's end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Booked<S> {
    pub start_ms: u64,
    pub amount: S,
}
