//! The step from [`RuleSet::Two`](crate::RuleSet::Two), for a bill whose price goes by the readings only from then on.

use super::OldBill;
use crate::{Number, Timeline, View, Wave};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Charged {
    /// Amounts that cost nothing leave no trace in a bill, so only its meters can tell that it had none.
    pub has_any: bool,
    /// The time of its last run in this program, or 0. Format 2 did not keep it.
    last_ms: u64,
}

impl<N: Number, P> OldBill<N, P> {
    #[cold]
    pub(super) fn note_rule_set_two(&mut self, last_ms: u64) {
        self.by_rule_set_two = Some(Charged { has_any: true, last_ms });
    }

    /// It kept no amounts for such a price, so all up to the stop count as forgotten.
    #[cold]
    pub(super) fn leave_rule_set_two(&mut self, price: &View<Timeline<N>>, wave: &Wave<P>) {
        let (charged, is_backdated) = (self.by_rule_set_two.take(), self.prices.backdate(price, wave).is_some());
        if let Some(Charged { last_ms, .. }) = charged.filter(|charged| charged.has_any && is_backdated) {
            let end_ms = price.tuner().and_then(|tuner| tuner.stopped_ms).unwrap_or(wave.time_ms()).max(last_ms);
            let forgotten = &mut self.ledger.get_or_insert_default().forgotten;
            *forgotten = Some((0, forgotten.map_or(end_ms, |(_, last_ms)| last_ms.max(end_ms))));
        }
    }
}
