//! The times in which a dial's rise is not known, for want of a reading that can be believed.

use super::dial::{Confirmed, Dial, NoMeter};
use super::walk::{Landmarks, last_before};
use crate::Number;
use crate::store::{Sample, Series};
use itertools::Itertools;
use std::ops::Range;

impl<N: Number> Landmarks<Dial<N>> {
    /// Leaves the rule of version 4 to the removals that have followed a doubted reading.
    pub fn stop_confirming(&mut self, series: &Series) {
        let NoMeter::Confirming(code) = self.params.no_meter else { return };
        let pairs = self.all().tuple_windows();
        let ends = pairs.filter(|(one, next)| one.0.0 == next.0.0 && one.1.ends_in_doubt(&next.1));
        let dated = ends.map(|(_, ((key, at), _))| (key, at >> 1)).collect();
        // The undated samples of one wave share a mark, which does not show a doubt among them.
        let confirmed = Confirmed { dated, undated_until_ms: series.end_ms() };
        self.params.no_meter = NoMeter::ConfirmingOnly(code, Some(Box::new(confirmed)));
    }

    /// Those that end at this time or later. Each ends when its meter is taken out, or never.
    pub fn doubted(&self, series: &Series, newest: &Sample, from_ms: u64) -> Vec<Range<u64>> {
        let start_ms = |last: &Sample| self.state_after(last).doubted_from_ms(&self.params, last);
        let removals = self.since(newest.key, from_ms).filter(|(_, state)| state.is_blank());
        let unconfirmed = removals.filter(|(at, _)| !self.params.no_meter.confirms_at(newest.key, *at));
        let ended = unconfirmed.filter_map(|(at, _)| Some(start_ms(&last_before(series, newest.key, at)?)?..at >> 1));
        ended.chain(start_ms(newest).map(|start_ms| start_ms..u64::MAX)).collect()
    }
}
