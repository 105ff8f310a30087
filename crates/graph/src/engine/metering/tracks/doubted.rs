//! The times in which a dial's rise is not known, for want of a reading that can be believed.

use super::dial::{Dial, NoMeter};
use super::rule::{Made, Rule, is_no_meter};
use super::walk::{Landmarks, last_before, since, stamp};
use crate::Number;
use crate::storage::store::{Sample, Series};
use itertools::Itertools;
use std::collections::BTreeSet;
use std::ops::Range;

impl<N: Number> Landmarks<Dial<N>> {
    /// Leaves the rule of version 4 to the doubted readings that a removal has followed.
    pub fn stop_confirming(&mut self, series: &Series) {
        let NoMeter::Confirming(code) = self.params.no_meter else { return };
        let pairs = self.all().tuple_windows();
        let ends = pairs.filter(|(one, next)| one.0.0 == next.0.0 && one.1.ends_in_doubt(&next.1));
        let mut confirmed =
            BTreeSet::from_iter(ends.filter_map(|((_, dial), ((key, at), _))| dial.doubt_before(key, at)));
        // The undated samples of one wave share a mark, which does not show a doubt among them.
        for ((key, at), group) in &series.all_undated().chunk_by(|sample| (sample.key, stamp(sample))) {
            let (group, is_removal) = (Vec::from_iter(group), |it: &Sample| is_no_meter(Some(code), &it.value));
            if group[1..].iter().any(is_removal) {
                let mut dial = self.state_before(series, key, at);
                for sample in &group {
                    confirmed.extend(dial.doubt_before(key, at).filter(|_| is_removal(sample)));
                    dial.step(&self.params, sample, &mut Made::default());
                }
            }
        }
        self.params.no_meter = NoMeter::ConfirmingOnly(code, confirmed);
    }

    /// The last readings that do not count, of the meters that were taken out at this time or later.
    pub fn unconfirmed(&self, series: &Series, key: u64, from_ms: u64, each: &mut dyn FnMut(Sample)) {
        let Some(code) = self.params.no_meter.code() else { return };
        // The undated samples of one wave share a mark, which need not show a removal among them.
        for (at, _) in self.since(key, from_ms).filter(|(at, dial)| dial.is_blank() || at & 1 == 1) {
            let (mut dial, mut last) = (self.state_before(series, key, at), last_before(series, key, at));
            for sample in since(series, key, at).take_while(|sample| stamp(sample) == at) {
                let ends = is_no_meter(Some(code), &sample.value)
                    && !self.params.no_meter.confirms(dial.doubt_before(key, at));
                last.filter(|last| ends && dial.doubted_from_ms(&self.params, last).is_some())
                    .into_iter()
                    .for_each(&mut *each);
                dial.step(&self.params, &sample, &mut Made::default());
                last = Some(sample);
            }
        }
    }

    /// Those that end at this time or later. Each ends when its meter is taken out, or never.
    pub fn doubted(&self, series: &Series, newest: &Sample, from_ms: u64) -> Vec<Range<u64>> {
        let start_ms = |last: &Sample| self.state_after(last).doubted_from_ms(&self.params, last);
        let removals = self.since(newest.key, from_ms).filter(|(_, state)| state.is_blank());
        let ended = removals.filter_map(|(at, _)| {
            let last = last_before(series, newest.key, at)?;
            let is_confirmed = self.params.no_meter.confirms(self.state_after(&last).doubt_before(newest.key, at));
            Some(start_ms(&last).filter(|_| !is_confirmed)?..at >> 1)
        });
        ended.chain(start_ms(newest).map(|start_ms| start_ms..u64::MAX)).collect()
    }
}
