//! Energy from samples of power.

use super::rule::{Made, Rule, is_no_meter};
use crate::storage::store::Sample;
use crate::types::piece::Piece;
use crate::{Data, Tracking, Value};
use serde::{Deserialize, Serialize};

const HOUR_MS: f64 = 3_600_000.0;

/// `None` if it is 0.
fn energy(power: f64, ms: u64) -> Option<f64> {
    Some(power * (ms as f64 / HOUR_MS)).filter(|&energy| energy != 0.0)
}

/// The energy of a sample that is the mean of an interval, and so needs no other.
pub(super) fn mean(of: Tracking, sample: &Sample) -> Option<Piece> {
    let ms = match (of, sample.until_ms) {
        _ if is_no_meter(of.no_meter(), &sample.value) => return None,
        (Tracking::Held { .. } | Tracking::Mean { .. }, Some(until_ms)) => until_ms - sample.time_ms,
        (Tracking::Mean { interval_ms, .. }, None) => interval_ms,
        _ => return None,
    };
    let energy = energy(f64::from_value(&sample.value).ok()?, ms)?;
    // `interval_ms` gives no span, or samples from before a retune would count again by the new params.
    let dated = || Piece::dated(sample.time_ms, sample.until_ms, energy);
    Some(sample.arrival.map_or_else(dated, |arrival| Piece::undated(arrival, energy)).of_key(sample.key))
}

/// The sample that waits for the next, with its date.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Hold(Option<(u64, f64)>);

impl Rule for Hold {
    /// For how long a sample holds at most, and the code for no meter.
    type Params = (u64, Option<i64>);

    fn step(&mut self, &(gap_ms, no_meter): &Self::Params, sample: &Sample, made: &mut Made) {
        let held = self.0.filter(|&(_, power)| !is_no_meter(no_meter, &Value::Float(power)));
        let held = held.and_then(|(since_ms, power)| {
            let ms = sample.at_ms().saturating_sub(since_ms).min(gap_ms);
            Some(Piece::span(since_ms, since_ms + ms, energy(power, ms)?).of_key(sample.key))
        });
        made.own = usize::from(held.is_some());
        made.pieces.extend(held);
        self.coast(sample);
    }

    fn coast(&mut self, last: &Sample) {
        self.0 = f64::from_value(&last.value).ok().filter(|_| last.until_ms.is_none()).map(|it| (last.at_ms(), it));
    }

    fn open_from_ms(&self) -> u64 {
        self.0.map_or(u64::MAX, |(since_ms, _)| since_ms)
    }
}
