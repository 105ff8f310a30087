//! The running totals that have taken the place of others, and have none of their past.
//!
//! Version 4 wired each to its inputs only from then on, and kept no record of the former's wirings. The amounts of a user's
//! kind went with its state. So nothing can count what comes late for those times, and the successor sets it aside.
//! After version 4, the sources do so [first](super::untraced).
//!
//! Version 4 also wired each to its readers for all times. Those hold what the former gave. So another reader would lack
//! that, and earlier wires to the inputs would count it twice.

use super::chronicle::PricePart;
use super::needs::date;
use super::steps::Axis;
use super::{Annals, Dated, Dates, Era, Wire};
use crate::{Graph, GraphError, RuleSet, SignalId};
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet};

/// Each such total with the date of the replacement. `None` for that of the latest edit.
pub(crate) type Unwired = BTreeMap<SignalId, Option<u64>>;

/// What such a total sets aside.
pub(crate) struct Lapse {
    pub until_ms: u64,
    /// The first wire of each input that the former may have had, rising.
    pub wires: Vec<Wire>,
    /// The sources of its prices and mappings.
    pub prices: BTreeSet<SignalId>,
}

impl Graph {
    /// For a graph that leaves version 4. Only the definitions that it kept for prices tell of its replacements.
    pub(in crate::model::graph) fn noting_replacements(self) -> Self {
        let Annals { chronicles, amendments, .. } = &*self.dates.annals;
        let edited = chronicles.keys().chain(amendments.keys()).copied();
        let totals = edited.filter(|&id| id.index() < self.len() && !self.is_source(id) && self.is_total(id));
        let unwired = Unwired::from_iter(totals.filter_map(|id| Some((id, Some(self.last_replaced_ms(id)?)))));
        if unwired.is_empty() {
            return self;
        }
        let annals = Annals { unwired, ..Annals::clone(&self.dates.annals) };
        Self { dates: Dates::new(annals.into(), self.settlement().cloned()), ..self }
    }

    pub(super) fn last_replaced_ms(&self, id: SignalId) -> Option<u64> {
        let was_another = |part: &PricePart| match part {
            PricePart::Reactor { kind_hash, .. } => self.is_source(id) || *kind_hash != self.setup(id).kind_hash,
            part => *part == PricePart::Gone,
        };
        let parts = self.dated().parts(id);
        parts.by(Axis::Clocks).stretches().filter(|it| was_another(it.2)).map(|(_, until_ms, _)| until_ms).max()
    }

    /// Whether the signal is such a total to its namesake in the `old` graph, whose state or wirings it may have.
    pub(super) fn unwired_after(&self, id: SignalId, old: &Graph, was: SignalId, goes_on: bool) -> Option<Option<u64>> {
        if goes_on {
            // One that has all wires since version 5 replaced it lacks nothing.
            let date_ms = old.dates.annals.unwired.get(&was)?;
            return date_ms.or_else(|| Some(old.lapse(was)?.until_ms)).map(Some);
        }
        let is_of_users = self.rule_set() >= RuleSet::Five && old.is_users_total(was) && self.has_dated_wiring(id);
        (is_of_users && !self.readers_going_on(old, was).is_empty()).then_some(None)
    }

    pub(super) fn is_users_total(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.is_total(id) && self.has_own_kind(id)
    }

    pub(crate) fn unwired(&self) -> impl Iterator<Item = SignalId> {
        self.dates.annals.unwired.keys().copied()
    }

    /// The graph has been settled.
    #[inline]
    pub(crate) fn lapse(&self, id: SignalId) -> Option<&Lapse> {
        self.dates.annals.unwired.get(&id)?;
        let all = || self.dates.annals.unwired.keys().filter_map(|&id| Some((id, self.dated().lapse(id)?))).collect();
        self.dates.lapses.get_or_init(all).get(&id)
    }

    /// Refuses the latest edit if it rests on the time before such a replacement.
    pub(super) fn check_unwired_pasts(&self, old: &Graph) -> Result<(), GraphError> {
        let (annals, dated) = (&self.dates.annals, self.dated_in(Era::Unsettled));
        let wires_more =
            annals.amendments.values().flat_map(|it| &it.seats).any(|it| it.later().values().any(|it| !it.is_empty()));
        for (&id, &replaced_ms) in annals.unwired.iter().take_while(|_| self.edited_from_ms().is_some()) {
            let Some((was, replaced_ms)) = old.find(self.name(id)).zip(replaced_ms) else { continue };
            let restating = dated.restating();
            let own = restating.restated.get(&id).into_iter().flatten().map(|(_, from_ms)| from_ms);
            let needed_ms = own.chain(restating.recounted.get(&id)).min().filter(|&&it| it < replaced_ms);
            let is_missed = || wires_more && restating.from_ms.contains_key(&id) && dated.lapse(id).is_some();
            if let Some(&from_ms) = needed_ms.filter(|_| old.has_a_holder(was, replaced_ms) || is_missed()) {
                let problem = format!(
                    "the edit cannot hold from {}, as this has none of the past of the total that it replaced: \
                     add one like it under another name in the same edit and read that, or date it {} or later",
                    date(from_ms),
                    date(replaced_ms)
                );
                return Err(GraphError::about(self.role(id), self.name(id), problem));
            }
        }
        Ok(())
    }

    /// Whether a reader is wired to it for times of which it has what the former gave, maybe through others.
    pub(super) fn has_a_holder(&self, id: SignalId, replaced_ms: u64) -> bool {
        let dated = self.dated();
        let readers = |id| {
            let is_timeless = |&it: &_| dated.wires_by_one_time(it).iter().any(|it| it.input == id && it.from_ms == 0);
            Vec::from_iter(self.readers(id).iter().copied().filter(is_timeless))
        };
        let holds = |reader| reader != id && dated.removed_until_ms(reader) >= replaced_ms;
        super::forebears::search(id, readers, holds, &mut BTreeSet::new()).is_some()
    }
}

impl Dated<'_> {
    /// When it took the place of a total whose past it lacks.
    pub(crate) fn unwired_until_ms(self, id: SignalId) -> Option<u64> {
        let latest_ms = self.graph.edited_from_ms().or(self.graph.settlement().map(|it| it.clock_ms));
        self.graph.dates.annals.unwired.get(&id)?.or(latest_ms)
    }

    fn lapse(self, id: SignalId) -> Option<Lapse> {
        let until_ms = self.unwired_until_ms(id).filter(|&it| it > 0 && self.graph.has_dated_wiring(id))?;
        let parts = self.parts(id);
        let may_have_had = |input| match parts.by(Axis::Clocks).at(until_ms - 1).0 {
            PricePart::Reactor { inputs, .. } => inputs.contains(&input),
            _ => true,
        };
        let firsts = self.wires_by_one_time(id).into_iter().dedup_by(|one, next| one.input == next.input);
        let wires = Vec::from_iter(firsts.filter(|wire| wire.from_ms == until_ms && may_have_had(wire.input)));
        let (mut prices, mut unvisited) = (BTreeSet::new(), BTreeSet::from([id]));
        while let Some(reader) = unvisited.pop_last() {
            for (_, price) in self.graph.price_uses(reader) {
                prices.extend(&price.sources);
                unvisited.extend(price.lookups.iter().filter(|&&lookup| lookup < reader));
            }
        }
        (!wires.is_empty()).then_some(Lapse { until_ms, wires, prices })
    }
}
