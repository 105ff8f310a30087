//! The sums of the periods around the present one.

use super::{Booked, Calendar, Periods, book};
use crate::types::piece::Piece;
use crate::{Error, Number, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// It keeps this many periods that have ended, since they come back if the clocks were wrong.
const ENDED_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct RecentPeriods<N: Number> {
    pub periods: BTreeMap<u64, Booked<N::Sum>>,
    /// The periods before this time are dropped.
    pub first_ms: u64,
    pub zone_updates: u32,
}

impl<N: Number> RecentPeriods<N> {
    /// What lies in the present period. Old ones are dropped.
    pub fn amount(&mut self, present: &Range<u64>) -> Result<N::Sum> {
        while self.periods.len() > ENDED_MAX
            && self.periods.range(..=present.start).nth(ENDED_MAX).is_some()
            && let Some((end_ms, _)) = self.periods.pop_first()
        {
            self.first_ms = end_ms;
        }
        if present.start < self.first_ms {
            return Err(Error::new("unknown, since the clocks have gone back to a period that it no longer keeps"));
        }
        Ok(self.periods.get(&present.end).map(|booked| booked.amount.clone()).unwrap_or_default())
    }
}

impl<N: Number> Periods<N> for RecentPeriods<N> {
    fn begin(&mut self, calendar: &Calendar, _: u64) -> Result<()> {
        let has_new_rules = std::mem::replace(&mut self.zone_updates, calendar.zone_updates()) < self.zone_updates;
        if has_new_rules { calendar.move_bounds::<N>(0, &mut self.periods) } else { Ok(()) }
    }

    fn around(&self, time_ms: u64, calendar: &Calendar) -> Result<Range<u64>> {
        calendar.around(time_ms)
    }

    fn add(&mut self, piece: &Piece, calendar: &Calendar) -> Result<()> {
        let Some(kept) = piece.clip(self.first_ms..u64::MAX) else { return Ok(()) };
        book::<N>(&kept, &mut self.periods, |time_ms| calendar.around(time_ms))
    }

    fn start_anew(&mut self, from_ms: u64, _: &Calendar) -> Result<()> {
        self.periods.retain(|&end_ms, _| end_ms <= from_ms);
        self.first_ms = self.first_ms.min(from_ms);
        Ok(())
    }

    fn amounts(&self) -> BTreeMap<u64, Booked<N::Sum>> {
        self.periods.clone()
    }
}
