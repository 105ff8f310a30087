//! The step from [`RuleSet::Two`](crate::RuleSet::Two), for a bill whose price goes by the readings only from then on.

use super::Bill;
use crate::{Number, Timeline, View, Wave};

impl<N: Number, P> Bill<N, P> {
    #[cold]
    pub(super) fn note_rule_set_two(&mut self) {
        self.has_charged_by_rule_set_two = Some(self.owed != N::Sum::default() || self.prices.has_met_a_date());
    }

    /// It kept no amounts for such a price, so they count as forgotten.
    #[cold]
    pub(super) fn leave_rule_set_two(&mut self, price: &View<Timeline<N>>, wave: &Wave<P>) {
        let (has_charged, changed_ms) = (self.has_charged_by_rule_set_two.take(), self.prices.backdate(price, wave));
        if let (Some(true), Some(changed_ms)) = (has_charged, changed_ms) {
            let forgotten = &mut self.ledger.get_or_insert_default().forgotten;
            *forgotten = Some((0, forgotten.map_or(changed_ms, |(_, last_ms)| last_ms.max(changed_ms))));
        }
    }
}
