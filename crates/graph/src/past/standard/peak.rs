//! The highest reading, wherever in its wave it came.

use super::spans;
use crate::standard::PeakParams;
use crate::standard::peak::candidates::Candidates;
use crate::standard::peak::revisable::{Revisable, count_in, count_out, rank};
use crate::types::hashes::name_hash;
use crate::{Change, Error, Number, Reactor, Result, RuleSet, Table, Updates, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// `peak`: the greatest update of any input, so far or in the last `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldPeak<N: Number = i64> {
    /// Of the final updates, those that go by wave time and those that go by the clocks.
    undated: Candidates<N>,
    dated: Candidates<N>,
    /// The readings that can still be revised, oldest first, by the hash of their input's name and their key.
    open: BTreeMap<(u64, u64), Table<(u64, u32), N>>,
    /// How many of those there are of each [`rank`], less some that are from before `ranked_ms`.
    ranks: Table<(u64, u64), (u32, N)>,
    /// Format 2 did not save it.
    ranked_ms: Option<u64>,
    /// The times of the open readings that have yet to expire.
    expiring: Table<u64, ()>,
    /// What the clocks showed in the last run. Rule set two leaves it at 0.
    clock_ms: u64,
    /// By date and series, for a register's rises that do not fit a value: how many parts they have beyond their first.
    too_wide: BTreeMap<(u64, u64, u64), i64>,
}

impl<N: Number> Reactor for OldPeak<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = PeakParams<N>;
    const VERSION: u32 = 2;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let (params, is_old) = (wave.params(), wave.rule_set() == RuleSet::Two);
        let span = spans::last(params.ms.unwrap_or(u64::MAX), wave);
        if !is_old && self.clock_ms == 0 && params.ms.is_none() {
            // Earlier rules kept only the highest, so any lower update up to now may be missing.
            self.undated.dropped = self.undated.list.front().map(|&(at_ms, it)| (at_ms.max(wave.time_ms()), it));
        }
        let ranked_ms = self.ranked_ms.replace(span.dated_from_ms());
        if !is_old && std::mem::replace(&mut self.clock_ms, span.date_ms) > span.date_ms {
            self.forget_before(ranked_ms.unwrap_or(0));
        }
        let revived = span.dated_from_ms()..ranked_ms.unwrap_or(if wave.inputs_are_new() { u64::MAX } else { 0 });
        self.rank_again(revived.clone());
        let sees_each_expire = !is_old && params.ms.is_some();
        if !sees_each_expire {
            self.expiring = Table::default();
        } else if self.expiring.is_empty() && !self.ranks.is_empty() {
            self.await_expiry(span.dated_from_ms()..u64::MAX);
        } else {
            self.await_expiry(revived);
        }
        let mut finals = BTreeMap::new();
        for input in inputs.changed() {
            for (split, more) in input.splits() {
                let place = (split.at_ms.unwrap_or(span.date_ms), name_hash(input.name()), split.meter());
                let parts = self.too_wide.remove(&place).unwrap_or(0) + more;
                self.too_wide.extend((parts > 0).then_some((place, parts)));
            }
            for change in input.listed_changes() {
                match change {
                    Change { at_ms, final_ms, .. } if final_ms < u64::MAX => {
                        let series = (name_hash(input.name()), change.meter());
                        finals.insert(series, final_ms);
                        let at_ms = at_ms.unwrap_or(span.date_ms);
                        self.revise(series, at_ms, change);
                        if sees_each_expire {
                            self.expiring.insert(at_ms, ());
                        }
                    }
                    Change { at_ms: Some(at_ms), new: Some(new), .. } if !is_old => self.dated.settle(at_ms, new),
                    Change { at_ms, new, .. } => {
                        new.into_iter().for_each(|new| self.undated.settle(at_ms.unwrap_or(wave.time_ms()), new))
                    }
                }
            }
        }
        for (amend, change) in inputs.amends() {
            // The change that is undone has replaced nothing.
            let (series, new) = ((name_hash(&amend.input), change.meter()), change.new.filter(|_| !amend.is_undoing()));
            let at_ms = change.at_ms.unwrap_or(span.date_ms);
            finals.insert(series, change.final_ms);
            self.revise(series, at_ms, Change { new, ..change });
            if sees_each_expire {
                self.expiring.insert(at_ms, ());
            }
        }
        // Only now, as a later change of this wave may have taken back what an earlier one calls final.
        for (series, final_ms) in finals {
            self.close(series, final_ms.max(span.dated_from_ms()), is_old);
        }
        for (candidates, from_ms) in
            [(&mut self.undated, span.undated_from_ms()), (&mut self.dated, span.dated_from_ms())]
        {
            candidates.expire(from_ms);
            match params.ms {
                None if is_old => candidates.list.truncate(1),
                None => candidates.drop_spares(),
                Some(_) => {}
            }
        }
        while self.ranks.first_key().is_some_and(|(_, age)| !age < span.dated_from_ms()) {
            self.ranks.pop_first();
        }
        while self.expiring.first_key().is_some_and(|at_ms| at_ms < span.dated_from_ms()) {
            self.expiring.pop_first();
        }
        let open = self.ranks.first().map(|((_, age), (_, value))| (!age, value));
        let highest =
            |peaks: &[Option<(u64, N)>]| peaks.iter().flatten().copied().min_by_key(|&(at_ms, it)| rank(at_ms, it));
        let (undated, dated) = (self.undated.list.front().copied(), highest(&[open, self.dated.list.front().copied()]));
        let peak = highest(&[undated, dated]);
        let is_higher = |&(_, dropped): &(u64, N)| peak.is_none_or(|(_, peak)| dropped.compare(peak).is_gt());
        let dropped = [self.undated.dropped, self.dated.dropped].map(|dropped| dropped.filter(is_higher));
        if params.ms.is_some() {
            let times = |peaks: [Option<(u64, N)>; 2]| peaks.into_iter().flatten().map(|(at_ms, _)| at_ms).min();
            let [undated, dated] = [undated, dated].map(|own| own.filter(|_| own == peak));
            // Also for a reading that is not the peak: once the clocks have fallen, nothing tells that it had expired.
            let hidden = [self.expiring.first_key(), times([self.dated.list.front().copied(), self.dated.dropped])];
            let oldest = hidden.into_iter().flatten().filter(|_| sees_each_expire).chain(times([dated, dropped[1]]));
            span.wake(times([undated, dropped[0]]), oldest.min(), wave);
        }
        inputs.check()?;
        if self.too_wide.last_key_value().is_some_and(|(&(at_ms, ..), _)| at_ms >= span.dated_from_ms()) {
            return Err(Error::overflow());
        }
        if dropped.iter().any(Option::is_some) {
            return Err(Error::new("unknown, until the updates that it forgot while it had no ms have expired"));
        }
        Ok(peak.map_or(params.empty, |(_, peak)| peak))
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        let of = |list| Self { undated: Candidates { list, dropped: None }, ..Self::default() };
        let of_format_2 = |(list, open, ranks)| Self { open, ranks, ..of(list) };
        super::saved_as(0, version, state, of).or_else(|| super::saved_as(1, version, state, of_format_2))
    }
}

impl<N: Number> OldPeak<N> {
    /// Drops the open readings that had expired before the clocks fell, as the final ones have been.
    fn forget_before(&mut self, from_ms: u64) {
        self.too_wide.retain(|&(at_ms, ..), _| at_ms >= from_ms);
        for readings in self.open.values_mut() {
            while readings.first_key().is_some_and(|(at_ms, _)| at_ms < from_ms)
                && let Some(((at_ms, _), value)) = readings.pop_first()
            {
                count_out(&mut self.ranks, at_ms, value);
            }
        }
    }

    fn await_expiry(&mut self, times: Range<u64>) {
        if times.is_empty() {
            return;
        }
        let readings = self.open.values().flat_map(|series| series.range((times.start, 0)..(times.end, 0)));
        readings.for_each(|((at_ms, _), _)| _ = self.expiring.insert(at_ms, ()));
    }

    /// Counts the open readings of these times anew, which had expired by a shorter `ms`.
    fn rank_again(&mut self, times: Range<u64>) {
        if times.is_empty() {
            return;
        }
        let readings = || self.open.values().flat_map(|series| series.range((times.start, 0)..(times.end, 0)));
        readings().for_each(|((at_ms, _), value)| _ = self.ranks.remove(rank(at_ms, value)));
        readings().for_each(|((at_ms, _), value)| count_in(&mut self.ranks, at_ms, value));
    }

    fn revise(&mut self, series: (u64, u64), at_ms: u64, change: Change<N>) {
        let readings = self.open.entry(series).or_default();
        let find = |old: N| readings.range((at_ms, 0)..=(at_ms, u32::MAX)).find(|(_, it)| old.compare(*it).is_eq());
        if let Some((place, old)) = change.old.and_then(find) {
            readings.remove(place);
            count_out(&mut self.ranks, at_ms, old);
        }
        if let Some(new) = change.new {
            readings.push(at_ms, new);
            count_in(&mut self.ranks, at_ms, new);
        }
    }

    fn close(&mut self, series: (u64, u64), final_ms: u64, is_old: bool) {
        let candidates = if is_old { &mut self.undated } else { &mut self.dated };
        while let Some(readings) = self.open.get_mut(&series)
            && readings.first_key().is_some_and(|(at_ms, _)| at_ms < final_ms)
            && let Some(((at_ms, _), value)) = readings.pop_first()
        {
            count_out(&mut self.ranks, at_ms, value);
            candidates.settle(at_ms, value);
        }
    }
}

impl<N: Number> From<OldPeak<N>> for crate::standard::Peak<N> {
    fn from(OldPeak { undated, dated, open, ranks, ranked_ms, expiring, clock_ms, too_wide }: OldPeak<N>) -> Self {
        let meters = open.into_iter().map(|((input, meter), updates)| (input ^ meter, updates)).collect();
        let revisable = Revisable { meters, ranks, ranked_ms: ranked_ms.unwrap_or(u64::MAX), expiring };
        let mut peak = Self { undated, dated, revisable, clock_ms, ..Self::default() };
        too_wide.into_iter().for_each(|((at_ms, ..), parts)| *peak.too_wide.entry(at_ms).or_default() += parts);
        peak
    }
}
