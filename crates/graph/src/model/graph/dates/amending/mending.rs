//! What an edit that is dated before an upgrade says about the wiring that earlier releases did not record.

use crate::model::graph::dates::chronicle::Amendment;
use crate::types::traits::OfCombined;
use crate::{Graph, RuleSet, SignalId, Sort};
use std::collections::BTreeSet;

impl Graph {
    /// Until then an earlier release may have left no trace of a meter or an update.
    pub(crate) fn untraced_meters_ms(&self) -> Option<u64> {
        self.upgrade()?.edited_ms.max(self.unrecorded_until_ms())
    }

    /// Whether its upgrade tells periods what was [misplaced](crate::engine::plain::Facts::misplaced). Version 4's did not.
    pub(crate) fn notes_misplaced(&self) -> bool {
        self.lineage.upgraded_to.is_some() && self.untraced_meters_ms().is_some()
    }

    /// A period of the reactor that began before this time keeps what its facts do not account for. It is 0 if that
    /// cannot be told from the errors of earlier releases: they booked a `linear`'s growth when it came and an
    /// `energy`'s at the earlier sample, and took the values of a sum for amounts.
    pub(crate) fn unproven_until_ms(&self, reactor: SignalId) -> u64 {
        let went_by_values = |id| self.setup(id).kind.traits.weights.is_some() || self.adds_up_a_sum(id);
        let is_untold = |id| went_by_values(id) || self.takes_samples(id);
        let is_told = self.notes_misplaced() && !self.has_on_the_way(reactor, is_untold);
        self.untraced_meters_ms().filter(|_| is_told).unwrap_or(0)
    }

    fn takes_samples(&self, reactor: SignalId) -> bool {
        self.setup(reactor).kind.traits.of_combined == OfCombined::Refused
    }

    /// Earlier releases then took the sum's values for its amounts.
    pub(crate) fn adds_up_a_sum(&self, reactor: SignalId) -> bool {
        let is_of = |id, sort| !self.is_source(id) && self.setup(id).kind.traits.sort == sort;
        is_of(reactor, Sort::Adding) && self.meters(reactor).any(|it| is_of(it, Sort::Relaying))
    }

    /// Whether the latest edit tells which inputs a sum or a period had at such a time.
    pub(in crate::model::graph::dates) fn describes_the_past(&self) -> bool {
        let is_early = self.edited_from_ms().is_some_and(|from_ms| Some(from_ms) < self.untraced_meters_ms());
        let rewires = || self.dates.annals.amendments.iter().any(|(&id, it)| self.is_description(id, it));
        is_early && self.rule_set() >= RuleSet::Five && rewires()
    }

    /// The date from which it does so for one that the reactor's amounts pass. Its facts then count as all there were.
    pub(crate) fn described_from_ms(&self, reactor: SignalId) -> Option<u64> {
        let is_described = |id| self.dates.annals.amendments.get(&id).is_some_and(|it| self.is_description(id, it));
        self.edited_from_ms().filter(|_| self.describes_the_past() && self.has_on_the_way(reactor, is_described))
    }

    fn is_description(&self, id: SignalId, amendment: &Amendment) -> bool {
        match (!self.is_source(id)).then(|| self.setup(id).kind.traits.sort) {
            Some(Sort::Relaying) => !amendment.seats.is_empty(),
            // An amount without a fact has no date by which other periods could have it.
            Some(Sort::Following) => !amendment.seats.is_empty() || amendment.measure.is_some(),
            _ => false,
        }
    }

    /// Whether the reactor, or one whose amounts it has or had, is such.
    fn has_on_the_way(&self, reactor: SignalId, is_such: impl Fn(SignalId) -> bool) -> bool {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![reactor]);
        while let Some(id) = unvisited.pop() {
            if !self.is_source(id) && found.insert(id) {
                unvisited.extend(self.meters(id).chain(self.reseated(id)));
            }
        }
        found.into_iter().any(is_such)
    }
}
