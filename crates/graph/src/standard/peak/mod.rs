//! The highest update, wherever in its wave it came.

pub(crate) mod candidates;
pub(crate) mod revisable;

use super::recency::{LACKING, Recency, update_ms};
use crate::types::piece::Piece;
use crate::{Error, ExactSum, Number, Reactor, Result, RuleSet, Sort, Traits, Updates, View, Wave};
use candidates::{Bound, Candidates, widen};
use revisable::{Revisable, rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What version 5 says in place of [`LACKING`].
const FORGOTTEN: &str = "unknown, until the updates that it forgot while it had no ms have expired";

/// `peak`: the greatest update of any input, so far or in the last `ms`.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Peak<N: Number = i64> {
    /// Of the final updates, those that go by wave time and those that go by the clocks.
    pub(crate) undated: Candidates<N>,
    pub(crate) dated: Candidates<N>,
    pub(crate) revisable: Revisable<N>,
    /// Undated increments, which a late reading may split. They go by wave time.
    pub(crate) revisable_undated: Option<Box<Revisable<N>>>,
    /// What the clocks showed in the last run.
    pub(crate) clock_ms: u64,
    /// By date, how many pieces tell of an update that fits no value.
    pub(crate) too_wide: BTreeMap<u64, i64>,
    /// Of the undated and of the dated updates that it has let go, in case it gets a longer `ms`. Version 5 kept none.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::types::append::take_if_any")]
    pub(crate) expired: Option<[Bound<N>; 2]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, bound = "N: Number")]
pub struct PeakParams<N: Number = i64> {
    /// For ever, unless given.
    pub ms: Option<u64>,
    /// The output while there is no update to show.
    pub empty: N,
}

impl<N: Number> Reactor for Peak<N> {
    type Inputs = Updates<N>;
    type Output = N;
    type Params = PeakParams<N>;
    const VERSION: u32 = 3;
    const TRAITS: Traits = Traits { goes_by_meter: true, ..Traits::of(Sort::Counting) };

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let &PeakParams { ms, empty } = wave.params();
        let recency = Recency::new(ms.unwrap_or(u64::MAX), wave);
        if self.expired.is_none() && wave.rule_set() >= RuleSet::Six {
            self.expired = Some(self.unrecorded(wave.time_ms()));
        }
        let is_longer = self.former_ms().is_some_and(|former_ms| ms.is_none_or(|ms| former_ms < ms));
        if std::mem::replace(&mut self.clock_ms, recency.date_ms) > recency.date_ms {
            self.too_wide = self.too_wide.split_off(&self.revisable.ranked_ms);
            let dropped = self.revisable.drop_expired();
            self.note_expired([None, dropped]);
        }
        self.revisable.count_from(recency.dated_from_ms(), ms.is_some());
        self.revisable_undated.iter_mut().for_each(|it| it.count_from(recency.undated_from_ms(), ms.is_some()));
        self.take(inputs.pieces(), recency, ms.is_some());
        if is_longer {
            self.lengthen(&inputs, recency, ms.is_some());
        }
        // Nothing was dropped after now, though an upgrade may not know when it was.
        self.undated.dropped.iter_mut().for_each(|(at_ms, _)| *at_ms = wave.time_ms().min(*at_ms));
        let expired = [self.undated.expire(recency.undated_from_ms()), self.dated.expire(recency.dated_from_ms())];
        self.note_expired(expired);
        if ms.is_none() {
            [&mut self.undated, &mut self.dated].into_iter().for_each(Candidates::drop_spares);
        }
        let [undated, dated] = [&self.undated, &self.dated].map(|candidates| candidates.list.front().copied());
        let increment = self.revisable_undated.as_mut().and_then(|it| it.highest());
        let all = [undated, dated, self.revisable.highest(), increment].into_iter().flatten();
        let peak = all.min_by_key(|&(at_ms, value)| rank(at_ms, value));
        let is_higher = |&(_, dropped): &(u64, N)| peak.is_none_or(|(_, peak)| dropped.compare(peak).is_gt());
        if ms.is_some() {
            let first = |updates: [Option<(u64, N)>; 2]| updates.into_iter().flatten().map(|(at_ms, _)| at_ms).min();
            let undated_ms = first([undated.filter(|_| undated == peak), self.undated.dropped.filter(is_higher)]);
            let undated_ms = undated_ms.into_iter().chain(increment.map(|(at_ms, _)| at_ms)).min();
            // Also for a reading that is not the peak: once the clocks have fallen, nothing tells that it had expired.
            let dated_ms = first([dated, self.dated.dropped]).into_iter().chain(self.revisable.expiring.first_key());
            recency.wake(undated_ms, dated_ms.min(), wave);
        }
        inputs.check()?;
        if self.too_wide.last_key_value().is_some_and(|(&at_ms, _)| at_ms >= recency.dated_from_ms()) {
            return Err(Error::overflow());
        }
        if self.undated.dropped.iter().chain(&self.dated.dropped).any(is_higher) {
            return Err(Error::new(if wave.rule_set() >= RuleSet::Six { LACKING } else { FORGOTTEN }));
        }
        Ok(peak.map_or(empty, |(_, peak)| peak))
    }

    fn revocable_from_ms(&self) -> u64 {
        // A final update that is not among these has expired, or gave way to one that is no earlier.
        self.dated.list.back().into_iter().chain(&self.dated.dropped).map(|&(at_ms, _)| at_ms + 1).max().unwrap_or(0)
    }

    fn upgrade(version: u32, state: &[u8]) -> Option<Result<Self>> {
        crate::past::seam::peak(version, state)
    }

    fn complete_upgrade(&mut self, params: &Self::Params) {
        crate::past::seam::complete_peak(self, params);
    }
}

impl<N: Number> Peak<N> {
    /// That of its last run, if anything could expire by it.
    fn former_ms(&self) -> Option<u64> {
        (self.clock_ms + 1).checked_sub(self.revisable.ranked_ms).filter(|_| self.revisable.ranked_ms > 0)
    }

    /// Under earlier versions, any update that was old enough may have expired.
    fn unrecorded(&self, time_ms: u64) -> [Bound<N>; 2] {
        [time_ms, self.clock_ms].map(|now_ms| Some((now_ms.checked_sub(self.former_ms()?)?, N::GREATEST)))
    }

    fn note_expired(&mut self, more: [Bound<N>; 2]) {
        for (all, more) in self.expired.iter_mut().flatten().zip(more) {
            more.into_iter().for_each(|more| widen(all, more));
        }
    }

    /// Takes all its readings anew, if the new `ms` reaches any that has expired. What it cannot get back is dropped.
    fn lengthen(&mut self, inputs: &View<Updates<N>>, recency: Recency, do_expire: bool) {
        let (Some([undated, dated]), from_ms) = (&mut self.expired, recency.dated_from_ms()) else { return };
        undated.iter().for_each(|&bound| widen(&mut self.undated.dropped, bound));
        let Some(bound @ (_, greatest)) = dated.filter(|&(at_ms, _)| at_ms >= from_ms) else { return };
        let mut anew = Self { revisable: Revisable { ranked_ms: from_ms, ..Revisable::default() }, ..Self::default() };
        if inputs.recall(from_ms, &mut |piece| anew.take(&[piece], recency, do_expire)) {
            *dated = from_ms.checked_sub(1).map(|at_ms| (at_ms, greatest));
            (self.dated, self.revisable) = (anew.dated, anew.revisable);
        } else {
            widen(&mut self.dated.dropped, bound);
        }
    }

    fn take(&mut self, pieces: &[Piece], recency: Recency, do_expire: bool) {
        let mut finals = BTreeMap::<u64, u64>::new();
        // What a wave takes back may be among what it adds.
        let [added, taken_back] = [false, true].map(|is| pieces.iter().filter(move |it| it.is_taken_back == is));
        for piece in added.chain(taken_back) {
            let (meter, at_ms) = (piece.key ^ piece.via, update_ms(piece));
            let value = Piece { is_taken_back: false, ..piece.clone() }.sum::<N>().get().ok();
            match (value.filter(|_| !piece.is_rest), piece.arrival.filter(|_| piece.final_ms == u64::MAX)) {
                (None, _) => {
                    let count = self.too_wide.remove(&at_ms).unwrap_or(0) + if piece.is_taken_back { -1 } else { 1 };
                    self.too_wide.extend((count > 0).then_some((at_ms, count)));
                }
                (Some(value), _) if piece.is_taken_back => {
                    let undated = self.revisable_undated.as_mut().zip(piece.arrival);
                    // An earlier release kept undated increments with the dated ones.
                    if !undated.is_some_and(|(all, arrival)| all.take_back(meter, arrival.time_ms, value)) {
                        self.revisable.take_back(meter, at_ms, value);
                    }
                }
                (Some(value), Some(arrival)) => self.undated.settle(arrival.time_ms, value),
                (Some(value), None) => {
                    let new = || Box::new(Revisable { ranked_ms: recency.undated_from_ms(), ..Revisable::default() });
                    let (revisable, at_ms) = match piece.arrival {
                        Some(arrival) => (&mut **self.revisable_undated.get_or_insert_with(new), arrival.time_ms),
                        None => (&mut self.revisable, at_ms),
                    };
                    revisable.add(meter, at_ms, value);
                    if do_expire {
                        revisable.expiring.insert(at_ms, ());
                    }
                    // An edit takes back what is dated ahead of it.
                    finals.insert(meter, piece.final_ms.min(recency.date_ms));
                }
            }
        }
        for (meter, final_ms) in finals {
            self.revisable.settle(meter, final_ms.max(recency.dated_from_ms()), &mut self.dated);
            let final_ms = final_ms.max(recency.undated_from_ms());
            self.revisable_undated.iter_mut().for_each(|it| it.settle(meter, final_ms, &mut self.undated));
        }
    }
}
