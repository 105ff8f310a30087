//! Consumption from meters that report a running total.

use crate::{Error, ExactSum, IntSum, PerInput, Reactor, Result, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// `register`: how far all meters have advanced since the first reading of each. A meter is one key of one input.
#[derive(Default, Serialize, Deserialize)]
pub struct Register {
    consumed: IntSum,
    meters: PerInput<BTreeMap<u64, Meter>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegisterParams {
    /// The reading at which a meter shows 0 again, such as 100000 for five digits.
    pub rollover: Option<i64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Meter {
    shows: i64,
    /// The newest date of any reading.
    at_ms: Option<u64>,
}

impl Meter {
    /// Gives the consumption that the reading adds.
    fn advance(&mut self, shows: i64, at_ms: Option<u64>, rollover: Option<i64>) -> i128 {
        let is_newer = at_ms.zip(self.at_ms).map(|(this_ms, newest_ms)| this_ms > newest_ms);
        let rise = i128::from(shows) - i128::from(self.shows);
        // Without dates, the shorter way round the dial tells a rollover from an old reading.
        let step = match rollover.map(i128::from) {
            Some(dial) => Some(rise.rem_euclid(dial)).filter(|&step| step <= dial / 2),
            None => Some(rise).filter(|&rise| rise >= 0),
        };
        let step = match (is_newer, step) {
            (Some(false), _) | (None, None) => return 0,
            (_, Some(step)) => step,
            // It is known to be newer: a long silence if it rose, and a new meter if it fell.
            (Some(true), None) => rise.max(0),
        };
        *self = Self { shows, at_ms: at_ms.or(self.at_ms) };
        step
    }
}

impl Reactor for Register {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = RegisterParams;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<RegisterParams>) -> Result<i64> {
        let (meters, rollover) = (self.meters.of(&inputs, wave), wave.params().rollover);
        for input in inputs.changed() {
            // No dial shows a value outside its range. The next good reading makes up for it.
            for reading in input.readings().filter(|new| rollover.is_none_or(|dial| (0..dial).contains(&new.value))) {
                let (shows, at_ms) = (reading.value, reading.trusted_at_ms(wave.time_ms()));
                let meter = meters[input.index()].entry(reading.key).or_insert(Meter { shows, at_ms });
                self.consumed.add_sum(&meter.advance(shows, at_ms, rollover).into());
            }
        }
        inputs.check()?;
        self.consumed.get()
    }

    fn check(params: &RegisterParams, _: usize) -> Result<()> {
        if params.rollover.is_some_and(|dial| dial < 2) {
            Err(Error::new("rollover must be at least 2"))
        } else {
            Ok(())
        }
    }
}
