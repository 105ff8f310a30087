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
    /// It also concerns amounts that the [meters](Intake::meters) do not tell of, and must take them to exist.
    pub has_unseen_amounts: bool,
    /// Amounts before its first reading wait for that.
    pub is_borrowed: bool,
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

    pub(super) fn could_change_expired(&mut self, reading: &Datum, intake: &Intake) -> bool {
        let Some(expiry) = intake.rules.expiry else { return false };
        let (&Datum { key, time_ms, .. }, until_ms) = (reading, expired_until_ms(intake.clock_ms, expiry.retain_ms));
        let unseen = self.unseen_from_ms(key, expiry, intake).map(|from_ms| from_ms..until_ms);
        let series = &self.series;
        let before = || series.before(key, time_ms + 1).next().map(|it| it.value);
        let may_be_borrowed =
            || expiry.is_borrowed && time_ms < until_ms && series.before(key, time_ms).next().is_none();
        // Copies may get a wave's writes to two sources in either order, so it goes only by what has expired before.
        let seen = intake.meters.iter().flat_map(|meter| meter.expired_times(key));
        let seen = seen.map(|times| if may_be_borrowed() { times.start..until_ms } else { times });
        let holds_until_ms = || series.since(key, time_ms + 1).next().map_or(u64::MAX, |next| next.time_ms);
        seen.chain(unseen).any(|expired| time_ms.max(expired.start) < expired.end && expired.start < holds_until_ms())
            && (reading.value.is_none() || before() != reading.value)
    }

    /// From when the key may have had amounts that no meter tells of, once any have expired. Also notes a key that is new.
    fn unseen_from_ms(&mut self, key: u64, expiry: Expiry, intake: &Intake) -> Option<u64> {
        let (Expiry { retain_ms, is_by_key, has_unseen_amounts, .. }, series) = (expiry, &self.series);
        let unusual = self.unusual.as_mut().filter(|_| has_unseen_amounts)?;
        let first_ms = unusual.first_horizon_ms.filter(|&it| it < expired_until_ms(intake.clock_ms, retain_ms))?;
        if is_by_key && series.dated.head(key).end_ms() == 0 && !series.has_undated_of(key) {
            unusual.later_horizons.insert(key, intake.clock_ms.saturating_sub(retain_ms));
        }
        Some(unusual.later_horizons.get(key).unwrap_or(first_ms))
    }
}
