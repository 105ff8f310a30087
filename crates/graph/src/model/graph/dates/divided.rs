//! The inputs without which a keyed division of ints cannot round.
//!
//! It rounds an amount by all that lie before it, and keeps none of those. So it needs each input of a time for as long as
//! another can bring an amount for that time. Each dial's next rise does, since it begins before the edit.

use super::forebears::search;
use super::needs::date;
use crate::types::error::excerpt;
use crate::{Graph, GraphError, RuleSet, SignalId};
use std::collections::BTreeSet;

impl Graph {
    /// `is_used` tells whether a signal of the `old` graph has had an update.
    pub(super) fn check_divided_inputs(
        &self,
        old: &Graph,
        now_ms: u64,
        is_used: impl Fn(SignalId) -> bool,
    ) -> Result<(), GraphError> {
        let matters = self.rule_set() >= RuleSet::Five && self.removes_inputs();
        for id in self.parted_ids().filter(|&id| matters && self.space(id).is_some() && self.divides(id)) {
            let retain_ms = self.space(id).map_or(0, |space| space.retain_ms());
            let from_ms = self.undivided_until_ms(id).max(now_ms.saturating_sub(retain_ms));
            let amendments = self.pulled_by(id).into_iter().filter_map(|it| self.dates.annals.amendments.get(&it));
            let removed = amendments.flat_map(|it| &it.removed).map(|&(was, until_ms)| (until_ms.min(now_ms), was));
            if let Some((until_ms, was)) = removed.filter(|&(until_ms, was)| from_ms < until_ms && is_used(was)).max()
                && self.can_get_amounts(id, until_ms)
                && self.keeper(old, id, &mut BTreeSet::new()).is_some()
            {
                let (name, free) = (excerpt(old.name(was)), date(until_ms.saturating_add(retain_ms)));
                let problem = format!(
                    "its divisor needs the amounts of {name:?} to round late readings: \
                     disconnect that now, and remove it after {free}"
                );
                return Err(GraphError::about(self.role(id), self.name(id), problem));
            }
        }
        Ok(())
    }

    fn can_get_amounts(&self, id: SignalId, before_ms: u64) -> bool {
        let inputs =
            |id| self.dated().wires(id).into_iter().filter(|it| it.from_ms < before_ms).map(|it| it.input).collect();
        search(id, inputs, |it| self.is_source(it), &mut BTreeSet::new()).is_some()
    }
}
