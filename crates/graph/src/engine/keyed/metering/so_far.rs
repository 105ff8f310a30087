//! `so_far`, by key.

use super::periods::{Doubts, Now, PeriodKind, SettledPeriod};
use crate::engine::metering::periods::{Booked, RecentPeriods};
use crate::{Error, ExactSum, Number, Result};
use std::collections::BTreeMap;

pub(crate) struct KeyedSoFar;

impl<N: Number> PeriodKind<N> for KeyedSoFar {
    type Periods = RecentPeriods<N>;

    fn sums(periods: &mut Self::Periods) -> &mut BTreeMap<u64, Booked<N::Sum>> {
        &mut periods.periods
    }

    fn settle(&self, periods: &mut Self::Periods, doubts: &mut Doubts, now: Now) -> Result<SettledPeriod> {
        let present = now.calendar.around(now.clock_ms)?;
        let (amount, is_in_doubt) = (periods.amount(&present), doubts.periods.contains_key(&present.end));
        let value =
            now.input.and_then(|()| if is_in_doubt { Err(Error::in_doubt()) } else { amount?.get()?.into_value() });
        Ok(SettledPeriod { due_ms: present.end, open: value.is_ok().then_some(present), closed: None, value })
    }

    fn grown(sum: i64) -> Option<i64> {
        Some(sum)
    }
}
