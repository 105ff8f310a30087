//! The one mark for all that earlier releases did not record.
//!
//! When a graph comes under rule set six, each signal whose past may be incomplete gets a time before which it is
//! *untraced*. A source sets aside what is dated before that time, and no edit works such a reactor's amounts out anew.
//! The marks go by traces, so some are needless. Those cost a listed entry or a refusal, and never a value.

use super::chronicle::PricePart;
use super::needs::date;
use super::{Annals, Dates, Era};
use crate::{ChangePlan, Feed, Graph, GraphError, RuleSet, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) type UntracedMarks = BTreeMap<SignalId, u64>;

const UNTIL_THE_RAISE: u64 = u64::MAX;

impl Graph {
    /// 0 for a signal whose past is whole.
    #[inline]
    pub(crate) fn untraced_before_ms(&self, id: SignalId) -> u64 {
        self.dates.annals.untraced.get(&id).copied().unwrap_or(0)
    }

    /// For a graph that has just been raised. `before` are the rules that it had.
    pub(crate) fn marking_the_untraced(self, before: RuleSet) -> Self {
        if before >= RuleSet::Six || self.rule_set() < RuleSet::Six {
            return self;
        }
        let marks = [self.of_removed_meters(), self.of_replaced_totals(before), self.of_lapses()].concat();
        self.with_marks(marks)
    }

    /// For a graph that has just left version 6. The raise by 0.6.0 missed such a total once version 5 had made an edit.
    pub(in crate::model::graph) fn marking_the_held_totals(self) -> Self {
        let marks = if self.has_unrecorded_edits() { self.of_replaced_totals(RuleSet::Six) } else { Vec::new() };
        self.with_marks(marks)
    }

    /// For a graph that is about to leave version 4, whose plain divisions of ints gave their amounts by quarter hour.
    /// A reader that takes each as an update is marked until the raise, whose time only its own state will tell.
    pub(in crate::model::graph) fn marking_the_readers_of_sums(self) -> Self {
        let mut summed = BTreeSet::new();
        for id in self.reactors_of(Sort::Relaying).into_iter().filter(|&id| !self.has_parts(id)) {
            let is_summed = (self.divides(id) && !self.is_priced(id)) || self.meters(id).any(|it| summed.contains(&it));
            summed.extend(is_summed.then_some(id));
        }
        let takes_sums = |id| self.meters(id).any(|it| summed.contains(&it) && self.feed(id, it) == Feed::Amounts);
        let readers = self.reactors_of(Sort::Counting).into_iter().filter(|&id| !self.has_parts(id) && takes_sums(id));
        let marks = Vec::from_iter(readers.map(|id| (id, UNTIL_THE_RAISE)));
        self.with_marks(marks)
    }

    /// Whether it is such a reader.
    pub(crate) fn has_taken_sums(&self, id: SignalId) -> bool {
        self.untraced_before_ms(id) == UNTIL_THE_RAISE
    }

    fn with_marks(self, marks: Vec<(SignalId, u64)>) -> Self {
        let mut untraced = self.dates.annals.untraced.clone();
        for (id, until_ms) in marks {
            untraced.entry(id).and_modify(|marked_ms| *marked_ms = until_ms.max(*marked_ms)).or_insert(until_ms);
        }
        if untraced.is_empty() {
            return self;
        }
        let annals = Annals { untraced, ..Annals::clone(&self.dates.annals) };
        Self { dates: Dates::new(annals.into(), self.settlement().cloned()), ..self }
    }

    /// Releases up to 0.3.0 left no trace of a meter that they removed, but in the amounts of its readers.
    fn of_removed_meters(&self) -> Vec<(SignalId, u64)> {
        let (Some(upgrade), Some(until_ms)) = (self.upgrade(), self.untraced_meters_ms()) else { return Vec::new() };
        // No such release had keys.
        let plain = |sort| self.reactors_of(sort).into_iter().filter(|&id| !self.rests_on_keys(id));
        let is_untold = |&id: &SignalId| !self.setup(id).kind.traits.names_inputs && self.unproven_until_ms(id) == 0;
        let mut marks = Vec::from_iter(plain(Sort::Following).filter(is_untold).map(|id| (id, until_ms)));
        // An upgrade by version 4 dropped the bills' ledgers, which alone had the dates of those amounts.
        if let Some(edited_ms) = upgrade.edited_ms.filter(|_| self.lineage.upgraded_to.is_none()) {
            for bill in plain(Sort::Adding).filter(|&id| self.read_over_time(id).next().is_some()) {
                let sources = self.price_uses(bill).flat_map(|(_, price)| &price.sources).copied();
                let all = sources.chain(self.inherited_price_sources(bill)).chain([bill]);
                marks.extend(all.map(|id| (id, edited_ms)));
            }
        }
        marks
    }

    /// Version 4 dropped the wires of a total that it replaced. A reader that holds the total's amounts does not hear the
    /// inputs that the successor lacks.
    fn of_replaced_totals(&self, before: RuleSet) -> Vec<(SignalId, u64)> {
        let Annals { chronicles, amendments, lost, unwired, .. } = &*self.dates.annals;
        let was_upgraded_by_four = self.upgrade().is_some() && self.lineage.upgraded_to.is_none();
        let was_edited_by_four = before == RuleSet::Four || was_upgraded_by_four || self.lineage.made_by.is_none();
        let edited = BTreeSet::from_iter(chronicles.keys().chain(amendments.keys()).copied());
        let mut marks = Vec::new();
        for id in edited.into_iter().filter(|&id| id.index() < self.len() && !before.is_past()) {
            let Some(until_ms) = self.last_replaced_ms(id).filter(|&it| self.is_held_until(id, it)) else { continue };
            let heard = BTreeSet::from_iter(self.lapse(id).into_iter().flat_map(|it| &it.wires).map(|it| it.input));
            // Only version 4 wired a successor to such a reader for all times, unless an edit asked for that.
            let has_a_holder = self.has_a_holder(id, until_ms);
            if before >= RuleSet::Six && !has_a_holder {
                continue;
            }
            let was_edited_by_four = was_edited_by_four || has_a_holder;
            // Version 5 leaves like traces of sound edits, but keeps the wires of a `sum` or `linear`.
            let is_by_four = |end_ms| was_edited_by_four || unwired.get(&id) == Some(&Some(end_ms));
            let may_have_had = |input: &SignalId| {
                self.dated().parts(id).by(super::Axis::Clocks).stretches().any(|(from_ms, end_ms, part)| match part {
                    _ if from_ms >= until_ms => false,
                    PricePart::Reactor { inputs, .. } if inputs.iter().all(|it| it.index() < self.len()) => {
                        inputs.contains(input) && self.is_total(*input) && is_by_four(end_ms)
                    }
                    _ => was_edited_by_four && (self.is_source(*input) || self.is_total(*input)),
                })
            };
            let unheard = lost.iter().filter(|it| **it != id && !heard.contains(it)).copied().filter(may_have_had);
            marks.extend(self.sources_reaching(unheard).map(|source| (source, until_ms)));
        }
        marks
    }

    /// The successor's own inputs reach such a reader only from the replacement on.
    fn of_lapses(&self) -> Vec<(SignalId, u64)> {
        let lapses = self.unwired().filter_map(|id| self.lapse(id).filter(|it| self.has_a_holder(id, it.until_ms)));
        let marks = lapses.flat_map(|lapse| {
            let inputs = lapse.wires.iter().map(|wire| wire.input).chain(lapse.prices.iter().copied());
            self.sources_reaching(inputs).map(|source| (source, lapse.until_ms))
        });
        marks.collect()
    }

    /// Whether a reader of the signal's amounts has had a removed input until that time.
    fn is_held_until(&self, id: SignalId, replaced_ms: u64) -> bool {
        let holds = |&reader: &SignalId| self.dated().removed_until_ms(reader) >= replaced_ms;
        self.readers(id).iter().any(holds)
    }

    fn sources_reaching(&self, signals: impl Iterator<Item = SignalId>) -> impl Iterator<Item = SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(signals));
        while let Some(id) = unvisited.pop() {
            if found.insert(id) && !self.is_source(id) {
                let prices = self.price_uses(id).flat_map(|(_, price)| &price.sources).copied();
                unvisited.extend(self.meters(id).chain(self.reseated(id)).chain(prices));
            }
        }
        found.into_iter().filter(|&id| self.is_source(id))
    }

    /// Refuses the latest edit if it would work out a reactor's untraced times from the facts that are left.
    pub(in crate::model::graph) fn check_untraced(&self, old: &Graph, plan: &ChangePlan) -> Result<(), GraphError> {
        let Some(from_ms) = self.edited_from_ms().filter(|_| self.rule_set() >= RuleSet::Six) else { return Ok(()) };
        let marks = self.dates.annals.untraced.iter().map(|(&id, &until_ms)| (id, until_ms));
        let marked = Vec::from_iter(marks.filter(|&(id, until_ms)| !self.is_source(id) && from_ms < until_ms));
        let repriced = if marked.is_empty() { Vec::new() } else { self.repriced(self.dated_in(Era::Unsettled)) };
        // Any other edit moves those periods only by what it changes.
        let only_mends = !plan.changes_signals() && plan.dates.is_empty();
        let needs_all = |&(id, until_ms): &(SignalId, u64)| match self.setup(id).kind.traits.sort {
            Sort::Following => only_mends,
            _ => repriced.iter().any(|&(bill, from_ms)| bill == id && from_ms < until_ms),
        };
        // Such an edit has the kept facts stand for all, also in periods that know what else they have.
        let is_described = |&id: &SignalId| {
            !self.rests_on_keys(id) && self.predecessor(id, old).is_some() && self.described_from_ms(id).is_some()
        };
        let described = || {
            let until_ms = self.untraced_meters_ms().filter(|_| self.describes_the_past())?;
            Some((self.reactors_of(Sort::Following).into_iter().find(is_described)?, until_ms))
        };
        let Some((id, until_ms)) = marked.into_iter().find(needs_all).or_else(described) else { return Ok(()) };
        let problem = format!(
            "the edit cannot hold from {}, as an earlier release kept no record of all amounts that this had then: \
             date it {} or later, or add a reactor like this under another name, which counts the kept readings",
            date(from_ms),
            date(until_ms)
        );
        Err(GraphError::about(self.role(id), self.name(id), problem))
    }
}
