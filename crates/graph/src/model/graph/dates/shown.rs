//! The dates of an edit, as its plan and its answer show them.

use super::Settlement;
use super::chronicle::{Amendment, Timeless};
use crate::{Graph, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// From when a part of an edit holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditDate {
    pub signal: String,
    /// Those that it gets or loses. With none, the date is that of its params or its definition.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inputs: Vec<String>,
    /// 0 for all times. A plan has none for the clock of the edit's wave.
    pub from_ms: Option<u64>,
    /// In a plan: it holds for all times for each input that has had no update when the edit is saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub always_if_unused: bool,
}

impl EditDate {
    pub(crate) fn since(from_ms: u64) -> String {
        if from_ms == 0 { "for all times".into() } else { format!("from {}", super::needs::date(from_ms)) }
    }

    /// Such as `from 2027-01-01T00:00:00Z`.
    pub(crate) fn when(&self) -> String {
        match (self.from_ms, self.always_if_unused) {
            (Some(from_ms), _) => Self::since(from_ms),
            (None, false) => "from the edit's wave".into(),
            (None, true) => "from the edit's wave, or for all times if the input has had no update".into(),
        }
    }
}

impl Graph {
    /// Those of the latest edit, as that settlement has them, or else as planned.
    #[doc(hidden)]
    pub fn edit_dates(&self, settlement: Option<&Settlement>) -> Vec<EditDate> {
        let mut dates = Vec::new();
        for (&id, amendment) in &self.dates.annals.amendments {
            let from_ms = amendment.date(self.edited_from_ms()).or(settlement.map(Settlement::date_ms));
            let mut groups = BTreeMap::<_, Vec<SignalId>>::new();
            let prices = self.new_prices(id, amendment);
            for (input, timeless) in prices.chain(amendment.seats.iter().map(|it| (it.input, it.timeless))) {
                let when = match (timeless, settlement) {
                    (timeless, Some(settlement)) if timeless.holds(settlement) => (Some(0), false),
                    (Timeless::Yes, None) => (Some(0), false),
                    (Timeless::IfUnused(_), None) => (from_ms, true),
                    _ => (from_ms, false),
                };
                groups.entry(when).or_default().push(input);
            }
            let is_redefined = amendment.measure.is_some() || (amendment.definition.is_some() && groups.is_empty());
            let own = is_redefined.then_some(((from_ms, false), Vec::new()));
            for ((from_ms, always_if_unused), inputs) in own.into_iter().chain(groups) {
                let inputs = inputs.into_iter().map(|input| self.name(input).to_owned()).collect();
                dates.push(EditDate { signal: self.name(id).to_owned(), inputs, from_ms, always_if_unused });
            }
        }
        dates
    }

    fn new_prices(&self, id: SignalId, amendment: &Amendment) -> impl Iterator<Item = (SignalId, Timeless)> {
        let before = amendment.prices.as_ref().map(|_| self.dated_before().all_prices(id).latest().clone());
        let kept = before.filter(|before| before.len() < self.read_over_time(id).count()).unwrap_or_default();
        let prices = amendment.prices.is_some().then(|| self.read_over_time(id)).into_iter().flatten();
        let new = prices.enumerate().filter(move |(_, price)| !kept.contains(price));
        new.map(|(place, price)| (price, amendment.added_prices.get(&place).copied().unwrap_or_default()))
    }
}
