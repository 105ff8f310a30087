//! Cuts a running total's amounts into the periods of a local calendar. One [`Calendar`] serves any number of keys, each
//! of which keeps only its periods' sums.

mod recent;
mod stated;
mod statements;

pub(crate) use crate::model::calendar::Calendar;
pub(crate) use recent::RecentPeriods;
pub(crate) use stated::{PackedStatements, StatedPeriods};
pub(crate) use statements::{Stated, Statements};

use crate::types::piece::{Phase, Piece};
use crate::{ExactSum, Number, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// No period is longer. Those of a former calendar may overlap the present ones, so their starts are in no order.
const PERIOD_MS_MAX: u64 = 368 * 86_400_000;

/// What lies in a period. It is kept under the period's end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Booked<S> {
    pub start_ms: u64,
    pub amount: S,
}

/// The sums of one key's periods.
pub(crate) trait Periods<N: Number> {
    /// Call it before a wave's amounts.
    fn begin(&mut self, calendar: &Calendar, clock_ms: u64) -> Result<()>;

    fn around(&self, time_ms: u64, calendar: &Calendar) -> Result<Range<u64>>;

    fn add(&mut self, piece: &Piece, calendar: &Calendar) -> Result<()>;

    /// An edit gives it other periods from this bound on. Their amounts have been taken back, and will come again.
    fn start_anew(&mut self, from_ms: u64, calendar: &Calendar) -> Result<()>;

    /// All that each period has.
    fn amounts(&self) -> BTreeMap<u64, Booked<N::Sum>>;
}

/// Adds each part of a piece to its period.
pub(crate) fn book<N: Number>(
    piece: &Piece,
    periods: &mut BTreeMap<u64, Booked<N::Sum>>,
    around: impl Fn(u64) -> Result<Range<u64>>,
) -> Result<()> {
    let mut from_ms = piece.from_ms;
    while from_ms < piece.to_ms && !piece.is_unknown() {
        let period = around(from_ms)?;
        let booked =
            periods.entry(period.end).or_insert_with(|| Booked { start_ms: period.start, ..Booked::default() });
        if piece.phase != Phase::Former {
            booked.start_ms = period.start;
        }
        piece.clip(from_ms..period.end).into_iter().for_each(|part| part.add_to::<N>(&mut booked.amount));
        from_ms = period.end;
    }
    Ok(())
}

impl Calendar {
    /// Gives the periods that end after this time the bounds that they have by the zone's new rules.
    fn move_bounds<N: Number>(&self, after_ms: u64, periods: &mut BTreeMap<u64, Booked<N::Sum>>) -> Result<()> {
        for (end_ms, Booked { start_ms, amount }) in periods.split_off(&(after_ms + 1)) {
            let period = self.around(start_ms.midpoint(end_ms))?;
            let booked = periods.entry(period.end).or_default();
            booked.start_ms = period.start;
            booked.amount.add_sum(&amount);
        }
        Ok(())
    }
}
