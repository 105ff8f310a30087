//! Wirings with keys that have no right answer once readings have dates.
//!
//! A plain reactor may have some of them, and shows an error once a dated reading moves its level. That news does not
//! pass through keyed signals, so here they are refused.

use crate::types::error::excerpt;
use crate::{Feed, Graph, GraphError, Merge, SignalId, Sort, Value};
use std::collections::{BTreeMap, BTreeSet};

impl Graph {
    pub(super) fn check_keyed_wirings(&self) -> Result<(), GraphError> {
        let first = self.parted_ids().find(|&id| !self.is_source(id)).map_or(self.len(), SignalId::index);
        for reactor in self.ids().skip(first).filter(|&id| self.rests_on_keys(id) && !self.has_own_kind(id)) {
            let (kind, refusal) =
                (self.kind(reactor), |problem| GraphError::about("reactor", self.name(reactor), problem));
            let remedy = match self.setup(reactor).kind.traits.sort {
                Sort::Adding if self.is_tracking(reactor) => "list the keyed source itself",
                Sort::Adding => "list a source, a register, an energy, or a sum of those",
                _ if self.setup(reactor).kind.traits.names_inputs => continue,
                Sort::Following => "give it a running total, such as a total, a register or a bill",
                _ => continue,
            };
            let has_keys = |input| self.space(reactor).is_some() || self.rests_on_keys(input);
            let is_undated = |&input: &SignalId| self.feed(reactor, input) == Feed::Values && has_keys(input);
            if let Some(input) = self.meters(reactor).find(is_undated) {
                let (name, what) = (excerpt(self.name(input)), if self.is_total(input) { "values" } else { "level" });
                return Err(refusal(format!(
                    "{kind} would take the {what} of {name:?}, whose changes have no dates: {remedy}"
                )));
            }
            if self.prices_own_meters(reactor) {
                let problem = "its price reads a running total of its own meters, which a late reading would change";
                return Err(refusal(format!("{problem}: give it a price that rests on sources and tariffs")));
            }
        }
        self.check_keyed_divisors(first)
    }

    /// Refuses a keyed bill that would take one of these sources, which are rising, for a price of 0 before its first reading.
    pub(super) fn check_keyed_prices(&self, unset: &[SignalId]) -> Result<(), GraphError> {
        let is_unset = |(source, _): &(SignalId, _)| unset.binary_search(source).is_ok();
        let Some((source, bill)) = self.keyed_price_sources().into_iter().find(is_unset) else { return Ok(()) };
        let problem = format!("its price reads the source {:?}, which starts at 0", excerpt(self.name(source)));
        let remedy = "give that an `initial`, or `\"starts_empty\": true` so that amounts wait for a price";
        Err(GraphError::about("reactor", self.name(bill), format!("{problem}: {remedy}")))
    }

    /// Refuses a reader whose price had keys that the reader has not, unless the `old` graph had that already. Version 4
    /// gives a signal the past formulas of the one that it replaces, whatever their keys.
    pub(super) fn check_keys_of_prices(&self, old: &Graph) -> Result<(), GraphError> {
        let had = BTreeSet::from_iter(old.foreign_prices());
        let Some([reader, price]) = self.foreign_prices().find(|it| !had.contains(it)) else { return Ok(()) };
        let problem = format!("its price {:?} had another `per` before: give that another name", excerpt(price));
        Err(GraphError::about("reactor", reader, problem))
    }

    /// The names of each such reader and price.
    fn foreign_prices(&self) -> impl Iterator<Item = [&str; 2]> {
        let priced = (self.has_keys() && self.has_redefinitions()).then(|| self.priced()).into_iter().flatten();
        let all = priced.flat_map(|(price, readers)| readers.iter().map(move |&reader| [reader, price]));
        let is_foreign = |&[reader, price]: &[SignalId; 2]| {
            let own = self.gathered_space(reader).or(self.space(reader));
            let sees_all = self.looks_up(reader) && self.space(price) != own;
            let uses = self.price_uses(reader).filter(|&(other, _)| other == price && !sees_all);
            let mut parts = uses.flat_map(|(_, used)| used.sources.iter().chain(&used.lookups));
            parts.any(|&part| self.space(part).is_some_and(|space| Some(space) != own))
        };
        all.filter(is_foreign).map(|ids| ids.map(|id| self.part_name(id)))
    }

    /// The plain sources that start at 0 and come into a keyed bill's price only now, rising. A stored graph does not
    /// tell which zeros were stated, so an edit must list them.
    pub(super) fn new_zero_prices(&self, old: &Graph) -> Vec<SignalId> {
        let known = BTreeSet::from_iter(old.keyed_price_sources().into_keys().map(|source| old.name(source)));
        let is_new = |source: &SignalId| self.starts_at_zero(*source) && !known.contains(self.name(*source));
        self.keyed_price_sources().into_keys().filter(is_new).collect()
    }

    /// Whether the source may have left out `initial`, and shows a value all the same.
    pub(super) fn starts_at_zero(&self, source: SignalId) -> bool {
        let zeros = [Value::Int(0), Value::Float(0.0), Value::Bool(false)];
        self.merge(source) != Merge::Sum && !self.options(source).starts_empty && zeros.contains(self.initial(source))
    }

    /// The plain sources in the prices of keyed bills, each with one of those.
    fn keyed_price_sources(&self) -> BTreeMap<SignalId, SignalId> {
        let is_bill = |&id: &SignalId| !self.is_source(id) && self.setup(id).kind.traits.sort == Sort::Adding;
        let (mut sources, mut seen) = (BTreeMap::new(), BTreeSet::new());
        for bill in self.parted_ids().filter(is_bill) {
            let mut readers = vec![bill];
            while let Some(reader) = readers.pop() {
                for (_, price) in self.price_uses(reader) {
                    sources.extend(price.sources.iter().filter(|&&id| self.space(id).is_none()).map(|&id| (id, bill)));
                    readers.extend(price.lookups.iter().filter(|&&lookup| seen.insert(lookup)));
                }
            }
        }
        sources
    }
}
