//! Consumption from meters that report a running total.

mod dial;
mod handover;
#[cfg(test)]
mod tests;

use super::meters::{OldMeter, OldMeters};
use crate::past::upgrade::meters::Bequest;
use crate::standard::{Metering, RegisterParams};
use crate::{ExactSum, Number, PerInput, Reactor, Result, SetAside, Updates, View, Wave};
use dial::OldDial;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;

/// `register`: how far all meters have advanced since the first reading of each. A meter is one key of one input.
/// Its updates are its increments, each dated as the reading that made it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldRegister<N: Number = i64, P = RegisterParams>(OldMeters<N, OldDial<N>>, PhantomData<fn(P)>);

impl<N: Number, P: Metering<Option<i64>>> Reactor for OldRegister<N, P> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = P;
    const VERSION: u32 = 2;
    const HAS_INCREMENTS: bool = true;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        if wave.has_old_rules() {
            return self.react_as_format_1(&inputs, wave);
        }
        let handed = inputs.handed();
        self.0.react(&inputs, if handed.is_empty() { Vec::new() } else { handover::read(&handed) }, wave)
    }

    fn hand_over(&self, inputs: &[(u64, u32)]) -> Vec<Vec<u8>> {
        self.0.pasts(inputs).map(handover::write).collect()
    }

    fn check(params: &P, inputs: usize) -> Result<()> {
        crate::standard::Register::<N, P>::check(params, inputs)
    }

    fn set_aside(&self) -> Option<&SetAside> {
        Some(&self.0.aside)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of_format_1 = |(total, meters): (_, PerInput<BTreeMap<u64, _>>)| {
            let meter = |(key, (shows, newest_ms))| (key, OldMeter::at(OldDial::of_format_1(shows, newest_ms)));
            Self(OldMeters::of(total, meters.map(|keys| keys.into_iter().map(meter).collect())), PhantomData)
        };
        let of_format_2 = |saved| Self(OldMeters::of_format_2(saved, OldDial::of_format_2), PhantomData);
        super::saved_as(0, version, state, of_format_1).or_else(|| super::saved_as(1, version, state, of_format_2))
    }

    fn complete_upgrade(&mut self, params: &P) {
        self.0.retune_by_rule_set_two(params.tuning());
    }
}

impl<N: Number, P: Metering<Option<i64>>> OldRegister<N, P> {
    /// The rule by which the waves of format 1 got their values. It took only ints.
    fn react_as_format_1(&mut self, inputs: &View<Updates<N>>, wave: &Wave<P>) -> Result<N> {
        let (meters, rollover) = (self.0.inputs.of(inputs, wave), wave.params().tuning().map(i128::from));
        let int = |number: N| number.into_value().map_or(0, |value| i128::from(crate::engine::live::as_int(&value)));
        for input in inputs.changed() {
            for reading in
                input.readings().filter(|new| rollover.is_none_or(|dial| (0..dial).contains(&int(new.value))))
            {
                let (shows, at_ms) = (reading.value, reading.trusted_at_ms(wave.time_ms()));
                let meter = meters[input.index()].meters.entry(reading.key);
                let meter = meter.or_insert_with(|| OldMeter::at(OldDial::of_format_1(shows, at_ms)));
                let (high, newest_ms) = (meter.state().high.unwrap_or(shows), meter.state().newest_ms);
                let rise = int(shows) - int(high);
                let step = match rollover {
                    Some(dial) => Some(rise.rem_euclid(dial)).filter(|&step| step <= dial / 2),
                    None => Some(rise).filter(|&rise| rise >= 0),
                };
                let step = match (at_ms.zip(newest_ms).map(|(this_ms, newest_ms)| this_ms > newest_ms), step) {
                    (Some(false), _) | (None, None) => continue,
                    (_, Some(step)) => step,
                    (Some(true), None) => rise.max(0),
                };
                *meter = OldMeter::at(OldDial::of_format_1(shows, at_ms.or(newest_ms)));
                self.0.total.add_sum(&N::sum_of_tally(|| step).unwrap_or_default());
            }
        }
        inputs.check()?;
        self.0.total.get()
    }
}

impl<N: Number> OldRegister<N> {
    pub(crate) fn bequeath(self) -> Bequest<N> {
        self.0.bequeath(
            |dial| dial.high,
            |rollover| crate::standard::Register::<N>::tracking(&RegisterParams { rollover }),
        )
    }
}
