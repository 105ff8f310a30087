//! A price that is recorded wave by wave has the values that it showed. So it changes in an edit's wave, and at no other date.

use super::needs::date;
use super::steps::Axis;
use super::{Dated, Era, PriceForm};
use crate::types::error::excerpt;
use crate::{Graph, GraphError, SignalId};
use std::collections::BTreeSet;
use std::ops::Range;

impl Graph {
    /// Refuses the latest edit if it changes such a price, and that prices amounts between its date and this time.
    pub(super) fn check_recorded_prices(&self, old: &Graph, time_ms: u64) -> Result<(), GraphError> {
        let Some(date_ms) = self.edited_from_ms() else { return Ok(()) };
        let (dated, between) = (self.dated_in(Era::Unsettled), date_ms.min(time_ms)..date_ms.max(time_ms));
        for (price, readers) in self.priced().filter(|&(price, _)| self.is_price_by_waves(price)) {
            let Some(part) = self.redefined_part(price, old) else { continue };
            if let Some(&reader) = readers.iter().find(|&&reader| dated.reads_record(reader, price, &between)) {
                let problem = format!(
                    "the edit cannot hold from {}, as its price {:?} goes by the waves, and so takes the change of {:?} at \
                     once: make that change without a date, or add the new price under another name",
                    date(date_ms),
                    excerpt(self.name(price)),
                    excerpt(self.name(part)),
                );
                return Err(GraphError::about(self.role(reader), self.name(reader), problem));
            }
        }
        Ok(())
    }

    /// A part of the price that the edit changes. What lies behind a part with state is only that one's input.
    fn redefined_part(&self, price: SignalId, old: &Graph) -> Option<SignalId> {
        let (mut seen, mut unvisited) = (BTreeSet::new(), vec![price]);
        while let Some(id) = unvisited.pop() {
            // A part that the edit adds shows in its reader's inputs.
            let Some(was) = old.find(self.name(id)).filter(|_| seen.insert(id)) else { continue };
            if self.is_redefined(id, old, was) {
                return Some(id);
            }
            if !self.is_source(id) && self.setup(id).is_pure() && !self.has_dated_wiring(id) {
                unvisited.extend(self.inputs(id));
            }
        }
        None
    }

    /// A running total's dated wiring and params do not count, since its values follow their dates.
    fn is_redefined(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        if !self.inherits(id, old, was) {
            return true;
        }
        let amendment = self.dates.annals.amendments.get(&id);
        if self.is_source(id) {
            return self.initial(id) != old.initial(was) || amendment.is_some_and(|it| it.definition.is_some());
        }
        let had = old.inputs(was).iter().map(|&input| old.name(input));
        let is_rewired = !self.inputs(id).iter().map(|&input| self.name(input)).eq(had);
        let is_retuned = self.params(id) != old.params(was) && amendment.is_none_or(|it| it.measure.is_none());
        is_retuned || (!self.has_dated_wiring(id) && is_rewired) || amendment.is_some_and(|it| it.definition.is_some())
    }
}

impl Dated<'_> {
    /// Whether the price's values in the waves price the reader's amounts at any of these times.
    fn reads_record(self, reader: SignalId, price: SignalId, times: &Range<u64>) -> bool {
        let within = |times: &Range<u64>, from_ms: u64, until_ms: u64| {
            Some(from_ms.max(times.start)..until_ms.min(times.end)).filter(|it| !it.is_empty())
        };
        let (forms, lists, wires) = (self.forms(price), self.all_prices(reader), self.wires_by_one_time(reader));
        let recorded = forms.stretches().filter(|it| *it.2 == PriceForm::ByWaves);
        let mut listed = recorded.filter_map(|it| within(times, it.0, it.1)).flat_map(|times| {
            let lists = lists.by(Axis::Clocks).stretches().filter(|it| it.2.contains(&price));
            lists.filter_map(move |it| within(&times, it.0, it.1))
        });
        let has_amounts = |times| wires.iter().any(|wire| within(&times, wire.from_ms, wire.until_ms).is_some());
        if self.graph.takes_amounts(reader) { listed.any(has_amounts) } else { listed.next().is_some() }
    }
}
