//! An alarm that holds until somebody has seen it.

use crate::{Error, Level, Reactor, Result, Traits, Updates, View, Wave};
use serde::{Deserialize, Serialize};

/// `latch`: true while its first input is, and from each time that comes on until another input has an update.
#[derive(Default, Serialize, Deserialize)]
pub struct Latch {
    /// By its last value that was no error.
    is_on: bool,
    /// When it last came on, by the clocks, unless that is acknowledged.
    raised_ms: Option<u64>,
}

impl Reactor for Latch {
    type Inputs = (Level<bool>, Updates<f64>);
    type Output = bool;
    type Params = ();
    const TRAITS: Traits = Traits { counts_updates: true, skips_jumps: true, ..Traits::NONE };

    fn react(&mut self, (alarm, acknowledgements): View<Self::Inputs>, wave: &mut Wave) -> Result<bool> {
        // Nobody can have seen an alarm that comes on in this wave, or after an acknowledgement's date.
        for reading in acknowledgements.readings() {
            self.raised_ms.take_if(|raised_ms| reading.at_ms.is_none_or(|at_ms| at_ms >= *raised_ms));
        }
        let value = alarm.value();
        if let Ok(is_on) = value
            && !std::mem::replace(&mut self.is_on, is_on)
            && is_on
        {
            self.raised_ms = Some(wave.clock_ms());
        }
        if self.raised_ms.is_some() { Ok(true) } else { value }
    }

    fn check((): &(), inputs: usize) -> Result<()> {
        let wanted = "latch takes an alarm, and then at least one source whose writes acknowledge it";
        if inputs < 2 { Err(Error::new(wanted)) } else { Ok(()) }
    }
}
