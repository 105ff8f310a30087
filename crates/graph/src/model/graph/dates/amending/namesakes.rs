//! What an edit says of a part of a price holds, from its date, for all parts that have had that name.
//!
//! A tariff that goes to floats is replaced, so the earlier prices of its readers name a retired part. An edit that is
//! dated back into those times has them name the present signal instead. Where one cannot read that, it is refused.

use super::DateAmending;
use crate::model::graph::dates::chronicle::PricePart;
use crate::model::graph::dates::needs::date;
use crate::model::graph::dates::steps::{Axis, Succession};
use crate::model::graph::dates::{Dated, Era, UNLISTED};
use crate::types::error::excerpt;
use crate::{Data, Graph, GraphError, RuleSet, SignalId};
use std::collections::BTreeSet;
use std::ops::Range;

impl DateAmending<'_> {
    pub(super) fn note_redefined(&mut self, id: SignalId) {
        let has_namesakes = || self.annals.from_ms.is_some() || self.predecessors[id.index()].is_some();
        if self.new.rule_set() >= RuleSet::Six && has_namesakes() && is_formula(&self.new.present_part(id)) {
            self.redefined.insert(id);
        }
    }

    /// The reader's lists of prices, for the times from the edit's date on.
    pub(super) fn renewed_prices(
        &self,
        reader: SignalId,
        lists: Succession<Vec<SignalId>>,
    ) -> Succession<Vec<SignalId>> {
        self.if_it_matters(lists, |own| self.renewed(reader, own))
    }

    /// The same for its own definitions.
    pub(super) fn renewed_parts(&self, id: SignalId, parts: Succession<PricePart>) -> Succession<PricePart> {
        let renewed = |part: &PricePart| {
            let PricePart::Reactor { kind, kind_hash, params, inputs } = part else { return None };
            let inputs = Some(self.renewed(id, inputs)).filter(|it| it != inputs && kind == self.new.kind(id))?;
            self.defined(id, *kind_hash, params, inputs)
        };
        self.if_it_matters(parts, |part| renewed(part).unwrap_or_else(|| part.clone()))
    }

    fn if_it_matters<T: Clone + PartialEq>(&self, steps: Succession<T>, renew: impl Fn(&T) -> T) -> Succession<T> {
        let from_ms = self.annals.from_ms.unwrap_or(self.last_edit_ms());
        let matters = !self.redefined.is_empty() && steps.end_of(|it| renew(it) != *it) > Some(from_ms);
        if matters { steps.map(renew) } else { steps }
    }

    fn renewed(&self, reader: SignalId, parts: &[SignalId]) -> Vec<SignalId> {
        let new = self.new;
        let can_read = |&id: &SignalId| {
            let types = [id, reader].map(|it| new.value_type(it));
            let is_alike = types[0] == types[1] || types == [i64::TYPE, f64::TYPE];
            new.inputs(reader).contains(&id) || (id < reader && is_alike && !new.rests_on_keys(id))
        };
        let successor = |part: &SignalId| {
            let id = new.find(self.part_name(*self.retired_formulas.get(part)?));
            id.filter(|id| self.redefined.contains(id)).filter(can_read)
        };
        parts.iter().map(|part| successor(part).unwrap_or(*part)).collect()
    }
}

pub(super) fn is_formula(part: &PricePart) -> bool {
    matches!(part, PricePart::Reactor { .. })
}

impl Graph {
    /// Refuses the latest edit if some price after its date still reads a retired namesake of what it redefines.
    pub(in crate::model::graph) fn check_retired_prices(&self) -> Result<(), GraphError> {
        let Some(from_ms) = self.edited_from_ms().filter(|_| self.rule_set() >= RuleSet::Six) else { return Ok(()) };
        let (annals, dated) = (&self.dates.annals, self.dated_in(Era::Unsettled));
        let is_outdated = |&part: &SignalId| {
            let is_redefined = |id| annals.amendments.get(&id).is_some_and(|it| it.definition.is_some());
            let namesake = self.find(self.part_name(part)).filter(|&id| is_redefined(id));
            namesake.is_some_and(|id| is_formula(&self.present_part(id))) && is_formula(dated.parts(part).latest())
        };
        let retired = (self.len()..self.len() + annals.retired.len()).map(|it| SignalId(it as u32));
        let outdated = BTreeSet::from_iter(retired.filter(is_outdated));
        let priced = self.priced().take_while(|_| !outdated.is_empty());
        for reader in BTreeSet::from_iter(priced.flat_map(|(_, readers)| readers).copied()) {
            let read = dated.parts_read(reader, from_ms).into_iter().filter(|(part, ..)| outdated.contains(part));
            if let Some((part, _, until_ms)) = read.max_by_key(|&(.., until_ms)| until_ms) {
                let problem = format!(
                    "the edit cannot hold from {}, as its price of that time reads a former {:?}, and cannot take the \
                     present one: rewire it from the same date, or date the edit {} or later",
                    date(from_ms),
                    excerpt(self.part_name(part)),
                    date(until_ms)
                );
                return Err(GraphError::about(self.role(reader), self.name(reader), problem));
            }
        }
        Ok(())
    }
}

impl Dated<'_> {
    /// The parts of the reader's prices after a time, each with the times from and until which it is one.
    pub(in crate::model::graph::dates) fn parts_read(
        self,
        reader: SignalId,
        from_ms: u64,
    ) -> BTreeSet<(SignalId, u64, u64)> {
        let during = |times: &Range<u64>, (from_ms, until_ms): (u64, u64), parts: &[SignalId]| {
            let (from_ms, until_ms) = (from_ms.max(times.start), until_ms.min(times.end));
            let listed = parts.iter().filter(|&&part| part != UNLISTED && from_ms < until_ms);
            Vec::from_iter(listed.map(|&part| (part, from_ms, until_ms)))
        };
        let (prices, mut found) = (self.all_prices(reader), BTreeSet::new());
        let lists = prices.by(Axis::Clocks).stretches();
        let mut unvisited = Vec::from_iter(lists.flat_map(|it| during(&(from_ms..u64::MAX), (it.0, it.1), it.2)));
        while let Some((part, from_ms, until_ms)) = unvisited.pop() {
            if found.insert((part, from_ms, until_ms)) {
                for (begin_ms, end_ms, definition) in self.parts(part).by(Axis::Clocks).stretches() {
                    if let PricePart::Reactor { inputs, .. } = definition {
                        unvisited.extend(during(&(from_ms..until_ms), (begin_ms, end_ms), inputs));
                    }
                }
            }
        }
        found
    }
}
