//! Keeps a price or a mapping from changing for a time whose amounts have expired, which nobody could work out again.

use super::Rules;
use super::logbook::{FactIntake, Logbook};
use crate::RuleSet;
use crate::storage::store::Datum;

pub(crate) const DAY_MS: u64 = 86_400_000;

/// When the amounts of a key space expire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Expiry {
    pub retain_ms: u64,
    /// A key of a keyed source has amounts only once it exists.
    pub is_by_key: bool,
    /// It also concerns amounts that the [meters](FactIntake::meters) do not tell of, and must take them to exist.
    pub has_unseen_amounts: bool,
    /// Amounts before its first reading wait for that.
    pub is_borrowed: bool,
}

/// Amounts expire by whole days. Those from before this time may have.
pub(crate) fn expired_until_ms(clock_ms: u64, retain_ms: u64) -> u64 {
    clock_ms.saturating_sub(retain_ms) / DAY_MS * DAY_MS
}

impl FactIntake<'_> {
    fn expired_until_ms(&self, retain_ms: u64) -> u64 {
        expired_until_ms(self.clock_ms, retain_ms).max(self.expired_ms)
    }
}

impl Logbook {
    pub fn has_noted_horizon(&self) -> bool {
        self.unusual.as_ref().is_some_and(|it| it.first_horizon_ms.is_some())
    }

    /// For the source's first wave as a price or a mapping. No amount that it concerns is older than that horizon.
    pub fn note_horizon(&mut self, intake: &FactIntake) {
        if let Some(Expiry { retain_ms, .. }) = intake.rules.expiry {
            self.unusual().first_horizon_ms.get_or_insert(intake.clock_ms.saturating_sub(retain_ms));
        }
    }

    /// Of a plain price, until when amounts had expired by the clocks of the last wave. It has no keys with horizons of
    /// their own, and version 4 has fixed the fields, so that table holds it.
    fn noted_expiry_ms(&self) -> Option<u64> {
        self.unusual.as_ref()?.later_horizons.get(0)
    }

    /// What that should be now. `None` while none of its amounts can have expired.
    pub fn expiry_ms(&self, rules: &Rules, clock_ms: u64) -> Option<u64> {
        let Expiry { retain_ms, .. } = rules.expiry.filter(|_| rules.rule_set >= RuleSet::Five)?;
        let first_ms = self.unusual.as_ref()?.first_horizon_ms?;
        Some(expired_until_ms(clock_ms, retain_ms)).filter(|&until_ms| first_ms < until_ms)
    }

    pub(super) fn has_followed_clocks(&self, rules: &Rules, clock_ms: u64) -> bool {
        self.has_noted_horizon() && self.noted_expiry_ms() == self.expiry_ms(rules, clock_ms)
    }

    /// For a plain price's first wave of each day. Amounts stay expired when the clocks go back, but those that are
    /// dated from now on are new.
    pub(super) fn follow_clocks(&mut self, intake: &mut FactIntake) {
        self.note_horizon(intake);
        let (before_ms, now_ms) = (self.noted_expiry_ms(), self.expiry_ms(&intake.rules, intake.clock_ms));
        let unusual = self.unusual();
        if let Some(before_ms) = before_ms.filter(|_| now_ms < before_ms) {
            unusual.forgotten_before_ms = unusual.forgotten_before_ms.max(before_ms.min(intake.clock_ms));
            unusual.later_horizons.remove(0);
        }
        now_ms.into_iter().for_each(|now_ms| _ = unusual.later_horizons.insert(0, now_ms));
    }

    pub(super) fn could_change_expired(&mut self, reading: &Datum, intake: &FactIntake) -> bool {
        let Some(expiry) = intake.rules.expiry else { return false };
        let (&Datum { key, time_ms, .. }, until_ms) = (reading, intake.expired_until_ms(expiry.retain_ms));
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
    fn unseen_from_ms(&mut self, key: u64, expiry: Expiry, intake: &FactIntake) -> Option<u64> {
        let (Expiry { retain_ms, is_by_key, has_unseen_amounts, .. }, series) = (expiry, &self.series);
        let unusual = self.unusual.as_mut().filter(|_| has_unseen_amounts)?;
        let first_ms = unusual.first_horizon_ms.filter(|&it| it < intake.expired_until_ms(retain_ms))?;
        if is_by_key && series.dated.head(key).end_ms() == 0 && !series.has_undated_of(key) {
            unusual.later_horizons.insert(key, intake.clock_ms.saturating_sub(retain_ms).max(intake.expired_ms));
        }
        Some(unusual.later_horizons.get(key).filter(|_| is_by_key).unwrap_or(first_ms))
    }
}
