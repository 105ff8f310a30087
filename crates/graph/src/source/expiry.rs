//! Keeps a price or a mapping from changing for a time whose amounts have expired, which nobody could work out again.

use super::logbook::{Intake, Logbook};
use crate::store::Datum;

const DAY_MS: u64 = 86_400_000;

/// When the amounts of a key space expire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Expiry {
    pub retain_ms: u64,
    /// A key of a keyed source has amounts only once it exists.
    pub is_by_key: bool,
}

/// Amounts expire by whole days. Those from before this time may have.
pub(crate) fn expired_until_ms(clock_ms: u64, retain_ms: u64) -> u64 {
    clock_ms.saturating_sub(retain_ms) / DAY_MS * DAY_MS
}

impl Logbook {
    pub fn has_noted_horizon(&self) -> bool {
        self.unusual.as_ref().is_some_and(|it| it.first_horizon_ms.is_some())
    }

    /// For the source's first wave as a price or a mapping. No amount that it concerns is older than that horizon.
    pub fn note_horizon(&mut self, intake: &Intake) {
        if let Some(Expiry { retain_ms, .. }) = intake.rules.expiry {
            self.unusual().first_horizon_ms.get_or_insert(intake.clock_ms.saturating_sub(retain_ms));
        }
    }

    /// Also notes a key that is new.
    pub(super) fn could_change_expired(&mut self, reading: &Datum, intake: &Intake) -> bool {
        let (Some(Expiry { retain_ms, is_by_key }), Some(unusual)) = (intake.rules.expiry, &mut self.unusual) else {
            return false;
        };
        let (&Datum { key, time_ms, .. }, series) = (reading, &self.series);
        let until_ms = expired_until_ms(intake.clock_ms, retain_ms);
        let Some(first_ms) = unusual.first_horizon_ms.filter(|&first_ms| first_ms < until_ms) else { return false };
        if is_by_key && series.dated.head(key).end_ms() == 0 && !series.has_undated_of(key) {
            unusual.later_horizons.insert(key, intake.clock_ms.saturating_sub(retain_ms));
        }
        let from_ms = unusual.later_horizons.get(key).unwrap_or(first_ms);
        let holds_until_ms = || series.since(key, time_ms + 1).next().map_or(u64::MAX, |next| next.time_ms);
        let before = || series.before(key, time_ms + 1).next().map(|it| it.value);
        time_ms.max(from_ms) < until_ms
            && from_ms < holds_until_ms()
            && (reading.value.is_none() || before() != reading.value)
    }
}
