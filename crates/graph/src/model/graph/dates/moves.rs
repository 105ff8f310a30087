//! Refuses to redefine a price for a time in which only an upgraded bill knows which price it had.
//!
//! The graph would give that time to the bill's present price, or leave the bill out of a change of its former one.

use super::chronicle::PricePart;
use super::needs::date;
use super::{Era, Kept, Spell};
use crate::{Graph, GraphError, RuleSet, SignalId};
use std::collections::BTreeSet;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Version 4 has fixed the fields of [`Kept`]. So each part of such a price travels as a spell that ends in no wave.
pub(crate) fn spell_of(times: Range<u64>, hash: u64) -> Spell {
    (times.start, hash)..(times.end, u64::MAX)
}

pub(super) fn is_other_price(spell: &Spell) -> bool {
    spell.end.1 == u64::MAX
}

/// Of a reactor, since a history has no names. A source has 0.
pub(crate) fn hash_of(kind: &str, params: &str) -> u64 {
    xxh3_64([kind, params].concat().as_bytes()) >> 1
}

impl Graph {
    fn redefined(&self) -> impl Iterator<Item = SignalId> {
        self.dates.annals.amendments.iter().filter(|(_, it)| it.definition.is_some()).map(|(&id, _)| id)
    }

    /// The bills that may be such, each with its id in the `old` graph. One that the edit gives another price is none.
    pub(super) fn asked_for_moves(&self, old: &Graph) -> impl Iterator<Item = (SignalId, SignalId)> {
        let edited_ms = self.upgrade().and_then(|it| it.edited_ms).filter(|_| self.rule_set() >= RuleSet::Five);
        let is_early = self.edited_from_ms().zip(edited_ms).is_some_and(|(from_ms, edited_ms)| from_ms < edited_ms);
        let priced = (is_early && self.redefined().next().is_some()).then(|| self.priced()).into_iter().flatten();
        let readers = BTreeSet::from_iter(priced.flat_map(|(_, readers)| readers).copied());
        let keeps_its_price = |id: &SignalId| self.dates.annals.amendments.get(id).is_none_or(|it| it.prices.is_none());
        let bills = readers.into_iter().filter(|&id| !self.has_parts(id) && !self.has_own_kind(id));
        bills.filter(keeps_its_price).filter_map(|id| Some((id, self.predecessor(id, old)?)))
    }

    pub(super) fn check_moves(&self, old: &Graph, kept: &impl Fn(SignalId) -> Kept) -> Result<(), GraphError> {
        let Some(from_ms) = self.asked_for_moves(old).next().and(self.edited_from_ms()) else { return Ok(()) };
        let (redefined, mut hashes) = (BTreeSet::from_iter(self.redefined()), BTreeSet::new());
        for &id in &redefined {
            hashes.extend(self.dated_before().parts(id).values().filter_map(|part| match part {
                PricePart::Reactor { kind, params, .. } => Some(hash_of(kind, params)),
                _ => None,
            }));
        }
        let repriced = BTreeSet::from_iter(self.repriced(self.dated_in(Era::Unsettled)).into_iter().map(|it| it.0));
        for (bill, was) in self.asked_for_moves(old) {
            let concerns_all =
                repriced.contains(&bill) || self.inherited_price_sources(bill).any(|it| redefined.contains(&it));
            let spells = kept(was).errors.into_iter().filter(is_other_price);
            let until_ms = spells.filter(|it| concerns_all || hashes.contains(&it.start.1)).map(|it| it.end.0).max();
            if let Some(until) = until_ms.filter(|&until_ms| from_ms < until_ms).map(date) {
                let problem = format!(
                    "the edit cannot hold from {}, as an earlier release gave it another price and kept no name of \
                     the former: date it {until} or later, or first repeat that move with dated edits",
                    date(from_ms)
                );
                return Err(GraphError::about("reactor", self.name(bill), problem));
            }
        }
        Ok(())
    }
}
