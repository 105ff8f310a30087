//! Where a divisor rounds an undated amount that came while the clocks were behind wave time.
//!
//! Nothing tells when between those two times it really came. A divisor takes the start of the clocks' quarter hour. A
//! group keeps one sum up to the next edit or bound of a period, so behind a group it may take that time.

use super::Scene;
use crate::oracle::rules::calendar::QUARTER_MS;
use crate::oracle::rules::definition::Role;
use crate::oracle::rules::time::Moment;
use wavefront_graph::SignalId;

#[derive(Clone, Copy, Default)]
pub enum StrayPlace {
    #[default]
    ByClocks,
    /// At the next edit's date, or at an earlier bound of this reactor's periods.
    AfterSum(Option<SignalId>),
}

impl Scene<'_> {
    pub(super) fn stray_places(self) -> impl Iterator<Item = StrayPlace> {
        let followers = self.graph.ids().filter(move |id| self.facts.definitions[id.index()].role == Role::Follows);
        [StrayPlace::ByClocks].into_iter().chain(followers.map(Some).chain([None]).map(StrayPlace::AfterSum))
    }

    /// `None` for an amount that is rounded at its own time.
    pub(super) fn stray_ms(self, divider: SignalId, at: Moment) -> Option<u64> {
        let quarter_ms = (at.date_ms != at.time_ms).then(|| at.date_ms - at.date_ms % QUARTER_MS)?;
        let StrayPlace::AfterSum(follower) = self.stray_place else { return Some(quarter_ms) };
        let dates = self.onsets.iter().flat_map(|onset| [onset.date_ms, onset.time_ms]);
        let edited_ms = dates.filter(|ms| (quarter_ms..=at.time_ms).contains(ms)).min();
        let bound_ms = follower.map(|id| self.facts.definitions[id.index()].period_around(quarter_ms.max(1) - 1).1);
        let summed_ms = edited_ms.filter(|_| self.lies_behind_a_group(divider));
        Some(summed_ms.map_or(quarter_ms, |edited_ms| bound_ms.map_or(edited_ms, |it| it.min(edited_ms))))
    }

    fn lies_behind_a_group(self, id: SignalId) -> bool {
        let inputs = self.facts.definitions[id.index()].listings.iter().map(|listing| listing.input);
        let mut inputs = inputs.filter(|input| input.index() < self.graph.len());
        inputs.any(|input| self.is_gathering(input) || self.lies_behind_a_group(input))
    }
}
