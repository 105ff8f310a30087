//! A sum over a sliding stretch of time.

use super::recency::{LACKING, Recency, update_ms};
use crate::types::piece::Piece;
use crate::{Error, ExactSum, Number, Reactor, Result, RuleSet, Sort, Tally, TimeSeries, Traits, View, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const DOUBTED: &str =
    "unknown, until a corrected reading has expired that may have left before the clocks were set back";

/// `window`: the sum of the inputs' updates whose time is after now − `ms`.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Window<N: Number = i64, P = WindowParams> {
    total: N::Sum,
    /// The sum of the undated updates of each time in the window.
    undated: TimeSeries<N::Sum>,
    /// The same for readings. Those that are older than one that has left stay out.
    dated: TimeSeries<N::Sum>,
    /// The `ms` by which the last of those left, or a newer one. If it is younger than that now, the clocks have been set back.
    left_by_ms: u64,
    /// A reading from before this time may have left before the clocks were set back.
    doubted_ms: u64,
    /// The latest such time that was corrected. Until it leaves, nobody knows whether the correction counts.
    unknown_ms: Option<u64>,
    #[serde(skip_serializing_if = "Stepping::is_unknown", deserialize_with = "crate::types::append::take_if_any")]
    stepping: Stepping,
    /// The latest time of the dated updates that a new `ms` needs, and that could not be read again.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::types::append::take_if_any")]
    lacking_ms: Option<u64>,
    #[serde(skip)]
    params: PhantomData<fn(P)>,
}

impl<N: Number, P> Default for Window<N, P> {
    fn default() -> Self {
        let (total, undated, dated, left_by_ms, doubted_ms, unknown_ms, stepping, lacking_ms, params) =
            Default::default();
        Self { total, undated, dated, left_by_ms, doubted_ms, unknown_ms, stepping, lacking_ms, params }
    }
}

/// Which step each time has. One that may have had an update keeps its step, so that a correction finds the same sum.
#[derive(Default, Serialize, Deserialize)]
struct Stepping {
    /// 0 under version 4, which kept none of this.
    step_ms: u64,
    /// All readings so far lie before this time.
    dated_until_ms: u64,
    /// Oldest first, each with the times before which it holds for undated updates and for readings.
    former: Vec<(u64, [u64; 2])>,
}

impl Stepping {
    fn is_unknown(&self) -> bool {
        self.step_ms == 0
    }

    fn follow(&mut self, step_ms: u64, time_ms: u64) {
        if !self.is_unknown() && self.step_ms != step_ms {
            self.former.push((self.step_ms, [time_ms, self.dated_until_ms]));
        }
        self.step_ms = step_ms;
    }

    /// The time by which the piece expires.
    fn place(&mut self, piece: &Piece, step_ms: u64) -> u64 {
        let (ms, is_dated) = piece.arrival.map_or((update_ms(piece), true), |arrival| (arrival.time_ms, false));
        if is_dated {
            self.dated_until_ms = self.dated_until_ms.max(ms.saturating_add(1));
        }
        let former = self.former.iter().find(|(_, until_ms)| ms < until_ms[usize::from(is_dated)]);
        end_of_step(ms, former.map_or(step_ms, |&(step_ms, _)| step_ms))
    }
}

/// The params of a [`Window`]: [`WindowParams`] or [`SteppedWindow`].
pub trait Extent: DeserializeOwned + Send + Sync + 'static {
    fn ms(&self) -> u64;
    fn step_ms(&self) -> u64;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WindowParams {
    pub ms: u64,
}

impl Extent for WindowParams {
    fn ms(&self) -> u64 {
        self.ms
    }

    fn step_ms(&self) -> u64 {
        1
    }
}

/// Dates each update at the last millisecond of its step, so a long window keeps one sum for a step, not for each wave.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SteppedWindow {
    pub ms: u64,
    pub step_ms: u64,
}

impl Extent for SteppedWindow {
    fn ms(&self) -> u64 {
        self.ms
    }

    fn step_ms(&self) -> u64 {
        self.step_ms
    }
}

impl<N: Number, P: Extent> Reactor for Window<N, P> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = P;
    const VERSION: u32 = 2;
    const TRAITS: Traits = Traits { skips_jumps: true, ..Traits::of(Sort::Counting) };

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<P>) -> Result<N> {
        let (extent, recency) = (wave.params(), Recency::new(wave.params().ms(), wave));
        if wave.rule_set() >= RuleSet::Five {
            if self.stepping.is_unknown() {
                // Version 4 kept only the end of the newest reading's step, most of which may be still to come.
                let latest_ms = |end_ms: u64| recency.date_ms.clamp(end_ms - end_ms % extent.step_ms(), end_ms);
                let newest_ms = self.dated.newest().map_or(0, |end_ms| latest_ms(end_ms).saturating_add(1));
                self.stepping.dated_until_ms = newest_ms.max(self.revocable_from_ms());
            }
            self.stepping.follow(extent.step_ms(), wave.time_ms());
        }
        let sum = inputs.take::<N>(|piece| self.take(piece, extent, recency));
        let tells_lacks = wave.rule_set() >= RuleSet::Six;
        if tells_lacks && inputs.follows_an_edit() && ![0, extent.ms()].contains(&self.left_by_ms) {
            self.follow_length(&inputs, extent, recency);
        }
        let Self { total, undated, dated, left_by_ms, unknown_ms, lacking_ms, .. } = self;
        unknown_ms.take_if(|at_ms| *at_ms < recency.dated_from_ms());
        lacking_ms.take_if(|at_ms| *at_ms < recency.dated_from_ms());
        // Wave time never falls, so only a longer `ms` reaches an undated update that has left.
        let left_ms = undated.forgotten_before().checked_sub(1);
        let undated_lacking_ms = left_ms.filter(|&at_ms| tells_lacks && at_ms >= recency.undated_from_ms());
        if sum != N::Sum::default() {
            undated.update(end_of_step(wave.time_ms(), extent.step_ms()), |earlier| earlier.add_sum(&sum));
            total.add_sum(&sum);
        }
        if dated.oldest().is_some_and(|at_ms| at_ms < recency.dated_from_ms()) {
            *left_by_ms = extent.ms();
        }
        let starts = [(undated, recency.undated_from_ms()), (dated, recency.dated_from_ms())];
        let [undated_ms, dated_ms] = starts.map(|(series, start_ms)| {
            while let Some((_, sum)) = series.pop_before(start_ms) {
                total.remove_sum(&sum);
            }
            series.oldest()
        });
        let first = |times_ms: [Option<u64>; 2]| times_ms.into_iter().flatten().min();
        recency.wake(first([undated_ms, undated_lacking_ms]), first([dated_ms, *lacking_ms]), wave);
        inputs.check()?;
        if undated_lacking_ms.or(*lacking_ms).is_some() {
            return Err(Error::new(LACKING));
        }
        if unknown_ms.is_some() { Err(Error::new(DOUBTED)) } else { total.get() }
    }

    fn is_outdated(&self, rule_set: RuleSet) -> bool {
        rule_set >= RuleSet::Five && self.stepping.is_unknown()
    }

    fn revocable_from_ms(&self) -> u64 {
        self.dated.forgotten_before().max(self.doubted_ms)
    }

    fn check(params: &P, _: usize) -> Result<()> {
        let fits = (1..=params.ms().max(1)).contains(&params.step_ms());
        if fits { Ok(()) } else { Err(Error::new("step_ms must be at least 1 and at most ms")) }
    }
}

fn end_of_step(time_ms: u64, step_ms: u64) -> u64 {
    (time_ms - time_ms % step_ms).saturating_add(step_ms - 1)
}

impl<N: Number, P: Extent> Window<N, P> {
    fn take(&mut self, piece: &Piece, extent: &P, recency: Recency) {
        let at_ms = self.stepping.place(piece, extent.step_ms());
        if piece.arrival.is_none() {
            self.follow_clocks(extent, recency);
        }
        let series = if piece.arrival.is_some() { &mut self.undated } else { &mut self.dated };
        if at_ms < series.forgotten_before() {
            return;
        }
        series.update(at_ms, |sum| piece.add_to::<N>(sum));
        piece.add_to::<N>(&mut self.total);
        let is_doubted = piece.arrival.is_none() && (recency.dated_from_ms()..self.doubted_ms).contains(&at_ms);
        if piece.is_taken_back && is_doubted {
            self.unknown_ms = self.unknown_ms.max(Some(at_ms));
        }
    }

    /// Takes all its readings anew, if a new `ms` reaches any that has left.
    fn follow_length(&mut self, inputs: &View<Tally<N>>, extent: &P, recency: Recency) {
        let (from_ms, left_ms) = (recency.dated_from_ms(), self.revocable_from_ms());
        self.left_by_ms = extent.ms();
        if left_ms <= from_ms {
            return;
        }
        let steps_ms = self.stepping.former.iter().map(|&(step_ms, _)| step_ms).chain([extent.step_ms()]);
        let first_ms = steps_ms.map(|step_ms| from_ms - from_ms % step_ms).min().unwrap_or(from_ms);
        let mut dated = TimeSeries::<N::Sum>::default();
        let mut take = |piece: Piece| {
            let at_ms = self.stepping.place(&piece, extent.step_ms());
            (at_ms >= from_ms).then(|| dated.update(at_ms, |sum| piece.add_to::<N>(sum)));
        };
        if !inputs.recall(first_ms, &mut take) {
            return self.lacking_ms = self.lacking_ms.max(Some(left_ms - 1));
        }
        self.dated.range(..).for_each(|(_, sum)| self.total.remove_sum(&sum));
        dated.range(..).for_each(|(_, sum)| self.total.add_sum(&sum));
        dated.note_forgotten(from_ms);
        (self.dated, self.doubted_ms, self.unknown_ms, self.lacking_ms) = (dated, 0, None, None);
    }

    /// Only when a reading comes, so that it does not matter in which other waves it runs.
    fn follow_clocks(&mut self, extent: &P, recency: Recency) {
        let left_ms = self.dated.forgotten_before();
        if left_ms.saturating_add(self.left_by_ms) > recency.date_ms + 1 {
            self.dated.note_forgotten_only(left_ms.min(recency.dated_from_ms()));
            (self.left_by_ms, self.doubted_ms) = (extent.ms(), left_ms.max(self.doubted_ms));
        }
    }
}
