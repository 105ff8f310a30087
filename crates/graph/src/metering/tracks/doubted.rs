//! The times in which a dial's rise is not known, for want of a reading that can be believed.

use super::dial::Dial;
use super::walk::{Landmarks, last_before};
use crate::Number;
use crate::store::{Sample, Series};
use std::ops::Range;

impl<N: Number> Landmarks<Dial<N>> {
    /// Those that end at this time or later. Each ends when its meter is taken out, or never.
    pub fn doubted(&self, series: &Series, newest: &Sample, from_ms: u64) -> Vec<Range<u64>> {
        let start_ms = |last: &Sample| self.state_after(last).doubted_from_ms(self.params, last);
        let removals = self.since(newest.key, from_ms).filter(|(_, state)| state.is_blank());
        let unconfirmed = removals.filter(|(at, _)| !self.params.no_meter.confirms_at(at >> 1));
        let ended = unconfirmed.filter_map(|(at, _)| Some(start_ms(&last_before(series, newest.key, at)?)?..at >> 1));
        ended.chain(start_ms(newest).map(|start_ms| start_ms..u64::MAX)).collect()
    }
}
