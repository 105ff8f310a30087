//! The running totals that version 4 has put in the place of others.
//!
//! It wired each to its inputs only from then on, but to its readers for all times. Those hold what the former gave. So
//! another reader would lack that, and earlier wires to the inputs would count it twice.

use super::Era;
use super::chronicle::PricePart;
use super::needs::date;
use super::steps::Axis;
use crate::{Graph, GraphError, RuleSet, SignalId};
use itertools::Itertools;

impl Graph {
    /// Refuses the latest edit if it rests on the time before such a replacement.
    pub(super) fn check_unwired_pasts(&self, old: &Graph) -> Result<(), GraphError> {
        if self.rule_set() < RuleSet::Five || self.edited_from_ms().is_none() {
            return Ok(());
        }
        let restated = self.dated_in(Era::Unsettled).restating().restated.iter();
        let needs = restated.flat_map(|(&reactor, all)| all.iter().flat_map(move |&it| [it, (reactor, it.1)]));
        for (id, from_ms) in needs.sorted().dedup_by(|one, next| one.0 == next.0) {
            let replaced_ms = self.predecessor(id, old).and_then(|was| old.unwired_until_ms(was));
            if let Some(replaced) = replaced_ms.filter(|&it| from_ms < it).map(date) {
                let problem = format!(
                    "the edit cannot hold from {}, as this has none of the past of the total that it replaced: \
                     add one like it under another name in the same edit and read that, or date it {replaced} or later",
                    date(from_ms)
                );
                return Err(GraphError::about(self.role(id), self.name(id), problem));
            }
        }
        Ok(())
    }

    fn unwired_until_ms(&self, id: SignalId) -> Option<u64> {
        let dated = self.dated();
        let definitions = dated.chronicle(id)?.definition.as_ref().filter(|_| self.is_fed(id))?.by(Axis::Clocks);
        let firsts = Vec::from_iter(dated.wires_by_one_time(id).into_iter().dedup_by(|a, b| a.input == b.input));
        let follows_another = |input: SignalId, from_ms: u64| match definitions.at(from_ms - 1) {
            (PricePart::Reactor { inputs, .. }, until_ms) => until_ms == from_ms && inputs.contains(&input),
            (part, until_ms) => until_ms == from_ms && *part == PricePart::Gone,
        };
        let cut = firsts.iter().filter(|wire| wire.from_ms > 0 && follows_another(wire.input, wire.from_ms));
        let replaced_ms = cut.map(|wire| wire.from_ms).max()?;
        let holds_the_past = |&reader: &SignalId| {
            dated.removed_until_ms(reader) >= replaced_ms
                && dated.wires_by_one_time(reader).iter().any(|wire| wire.input == id && wire.from_ms == 0)
        };
        self.readers(id).iter().any(holds_the_past).then_some(replaced_ms)
    }
}
