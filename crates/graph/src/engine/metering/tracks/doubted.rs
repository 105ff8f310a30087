//! The times in which a dial's rise is not known, for want of a reading that can be believed.

use super::dial::{Dial, NoMeter};
use super::rule::{Made, Rule, is_no_meter};
use super::walk::{Landmarks, last_before, since, stamp};
use crate::storage::store::{Sample, Series};
use crate::{Number, RuleSet};
use itertools::Itertools;
use std::collections::BTreeSet;
use std::ops::Range;

pub(crate) struct Doubt {
    pub times: Range<u64>,
    /// No reading after this time bears on it.
    pub settled_ms: u64,
}

impl<N: Number> Landmarks<Dial<N>> {
    /// For a new track. Expired readings stay as another track of the dial has judged them, if there is one.
    pub fn take_over(&mut self, other: Option<&Self>, series: &Series, rule_set: RuleSet) {
        self.begin(series, |face, floor| match other {
            Some(other) => other.state_after(floor).adopted([&other.params, face], floor),
            None if rule_set >= RuleSet::Seven => {
                Dial::unproven(face, floor).paced_by(face, since(series, floor.key, stamp(floor) + 1))
            }
            None => Dial::unproven(face, floor),
        });
    }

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

    /// The readings whose rises do not count, if that has shown at this time or later. Those are the last of meters that
    /// were taken out, and the first that an [unproven](Dial::unproven) dial goes on from.
    pub fn unconfirmed(&self, series: &Series, key: u64, from_ms: u64, each: &mut dyn FnMut(Sample)) {
        let code = self.params.no_meter.code();
        // The undated samples of one wave share a mark, which need not show a removal among them.
        let may_end = |at: u64, dial: &Dial<N>| code.is_some() && (dial.is_blank() || at & 1 == 1);
        for (at, _) in self.since(key, from_ms).filter(|(at, dial)| may_end(*at, dial) || dial.has_left_out()) {
            let (mut dial, mut last) = (self.state_before(series, key, at), last_before(series, key, at));
            for sample in since(series, key, at).take_while(|sample| stamp(sample) == at) {
                let ends = is_no_meter(code, &sample.value)
                    && !self.params.no_meter.confirms(dial.doubt_before(key, at))
                    && last.as_ref().is_some_and(|last| dial.doubted_from_ms(&self.params, last).is_some());
                dial.step(&self.params, &sample, &mut Made::default());
                last.replace(sample).filter(|_| ends || dial.has_left_out()).into_iter().for_each(&mut *each);
            }
        }
    }

    /// Those that end at this time or later. Each ends when its meter is taken out, when its dial restarts, or never.
    pub fn doubted(&self, series: &Series, newest: &Sample, from_ms: u64) -> Vec<Doubt> {
        let start_ms = |last: &Sample| self.state_after(last).doubted_from_ms(&self.params, last);
        let ends = self.since(newest.key, from_ms).filter(|(_, state)| state.is_blank() || state.has_left_out());
        let ended = ends.filter_map(|(at, state)| {
            let (last, settled_ms) = (last_before(series, newest.key, at)?, at >> 1);
            if state.has_left_out() {
                return Some(Doubt { times: start_ms(&last)?..last.time_ms, settled_ms });
            }
            let is_confirmed = self.params.no_meter.confirms(self.state_after(&last).doubt_before(newest.key, at));
            Some(Doubt { times: start_ms(&last).filter(|_| !is_confirmed)?..settled_ms, settled_ms })
        });
        let open = start_ms(newest).map(|start_ms| Doubt { times: start_ms..u64::MAX, settled_ms: u64::MAX });
        ended.chain(open).collect()
    }
}
