//! A reading as a meter keeps it, with the params by which it counts.

use super::{Increment, OldRule};
use crate::limits::AT_MS_MAX;
use crate::past::series::time_of;
use crate::{RuleSet, Wave};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OldSample<N> {
    pub origin: SampleOrigin,
    pub value: N,
}

/// Stored. The first two read as the flag that format 2 had in their place. An era is a place in [`Tunings`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum SampleOrigin {
    LooseByRuleSetTwo,
    ReadingByRuleSetTwo,
    Reading {
        era: u32,
    },
    /// An update without identity. For an undated one, the clocks were this far behind wave time.
    Loose {
        era: u32,
        behind_ms: i64,
    },
    /// One of those two, whose increments count for another reactor or another stay.
    Foreign {
        era: u32,
        behind_ms: i64,
        has_identity: bool,
    },
    /// One from a time in which no reactor had the meter, so that its increments count for nobody.
    Unclaimed {
        era: u32,
        has_identity: bool,
    },
    /// A late one that needs no other. Its own increment is the present reader's, and that of a sample which has waited
    /// for it is the reader's of its time.
    Shared {
        era: u32,
        behind_ms: i64,
        has_identity: bool,
        is_present: bool,
    },
}

impl SampleOrigin {
    pub fn has_identity(self) -> bool {
        match self {
            Self::Foreign { has_identity, .. }
            | Self::Unclaimed { has_identity, .. }
            | Self::Shared { has_identity, .. } => has_identity,
            _ => matches!(self, Self::ReadingByRuleSetTwo | Self::Reading { .. }),
        }
    }

    pub fn is_own(self) -> bool {
        !matches!(self, Self::Foreign { .. } | Self::Unclaimed { .. })
    }

    pub fn era(self) -> u32 {
        match self {
            Self::LooseByRuleSetTwo | Self::ReadingByRuleSetTwo => 0,
            Self::Reading { era }
            | Self::Loose { era, .. }
            | Self::Foreign { era, .. }
            | Self::Unclaimed { era, .. }
            | Self::Shared { era, .. } => era,
        }
    }

    /// For a sample that takes the place of one with that origin.
    pub fn after(self, earlier: Self) -> Self {
        match earlier {
            Self::Unclaimed { .. } => Self::Unclaimed { era: self.era(), has_identity: self.has_identity() },
            Self::Shared { is_present, .. } if self.is_own() => self.shared(is_present),
            _ => self,
        }
    }

    pub fn shared(self, is_present: bool) -> Self {
        Self::Shared { era: self.era(), behind_ms: self.behind_ms(), has_identity: self.has_identity(), is_present }
    }

    pub fn behind_ms(self) -> i64 {
        if let Self::Loose { behind_ms, .. } | Self::Foreign { behind_ms, .. } | Self::Shared { behind_ms, .. } = self {
            behind_ms
        } else {
            0
        }
    }

    pub fn new(era: u32, behind_ms: i64, has_identity: bool, is_own: bool) -> Self {
        match (is_own, has_identity) {
            (true, true) => Self::Reading { era },
            (true, false) => Self::Loose { era, behind_ms },
            (false, _) => Self::Foreign { era, behind_ms, has_identity },
        }
    }
}

/// A sample as a [`Rule`](super::OldRule) sees it.
#[derive(Clone, Copy)]
pub(in crate::past::standard) struct Step<N, T> {
    pub value: N,
    /// By the clocks.
    pub at_ms: u64,
    pub tuning: T,
    pub rule_set: RuleSet,
    pub is_unclaimed: bool,
}

/// The params that a reactor has had, and any others by which the samples count that it has taken over.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tunings<T>(Vec<TuningEra<T>>, Vec<T>);

/// The eras from this one on stand for those others.
const BORROWED: u32 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct TuningEra<T> {
    tuning: T,
    /// By the clocks.
    from_ms: u64,
    /// Those of its first wave.
    clock_ms: u64,
    time_ms: u64,
    /// The clocks have fallen to before its start, and have not yet come back to `clock_ms`.
    is_moved: bool,
}

impl<T: Copy + PartialEq> Tunings<T> {
    /// Those of all samples.
    pub fn only(tuning: T) -> Self {
        Self(vec![TuningEra { tuning, from_ms: 0, clock_ms: 0, time_ms: 0, is_moved: false }], Vec::new())
    }

    pub fn last(&self) -> Option<T> {
        self.0.last().map(|era| era.tuning)
    }

    /// Call it first in every run. Gives the date from which readings may now have other params.
    pub fn follow<P>(&mut self, tuning: T, wave: &mut Wave<P>) -> Option<u64> {
        let (clock_ms, time_ms) = (wave.clock_ms(), wave.time_ms());
        let mut changed_ms = self.0.iter_mut().filter_map(|era| era.follow_clocks(wave)).min();
        if self.0.is_empty() {
            *self = Self::only(tuning);
        } else if self.last() != Some(tuning) {
            self.0.push(TuningEra { tuning, from_ms: clock_ms, clock_ms, time_ms, is_moved: false });
            changed_ms = Some(changed_ms.map_or(clock_ms, |ms| ms.min(clock_ms)));
        }
        if self.0.len() > 1 {
            let moved = self.0.iter().filter(|era| era.is_moved);
            wave.wake_at_clock(moved.map(|era| era.clock_ms).min().unwrap_or(AT_MS_MAX));
        }
        changed_ms
    }

    pub fn era_at(&self, at_ms: u64) -> u32 {
        self.0.iter().rposition(|era| era.from_ms <= at_ms).unwrap_or(0) as u32
    }

    /// Some era that has these params.
    pub fn era_with(&mut self, tuning: T) -> u32 {
        if let Some(era) = self.0.iter().position(|era| era.tuning == tuning) {
            return era as u32;
        }
        self.1.extend((!self.1.contains(&tuning)).then_some(tuning));
        BORROWED + self.1.iter().position(|&it| it == tuning).expect("it was added") as u32
    }

    pub fn of(&self, era: u32) -> T {
        era.checked_sub(BORROWED).map_or_else(|| self.0[era as usize].tuning, |nth| self.1[nth as usize])
    }

    /// Its own params, each with the date from which later ones hold.
    pub fn spans(&self) -> impl Iterator<Item = (u64, T)> {
        let until_ms = |era: usize| self.0[era + 1..].iter().map(|later| later.from_ms).min().unwrap_or(u64::MAX);
        self.0.iter().enumerate().map(move |(era, it)| (until_ms(era), it.tuning))
    }

    /// Whether all of these are the only params that it has had.
    pub fn has_only(&self, spans: &[(u64, T)]) -> bool {
        spans.iter().all(|(_, tuning)| self.0.iter().all(|era| era.tuning == *tuning))
    }

    pub fn step<N>(&self, stamp: u64, OldSample { origin, value }: OldSample<N>) -> Step<N, T> {
        let is_old = matches!(origin, SampleOrigin::LooseByRuleSetTwo | SampleOrigin::ReadingByRuleSetTwo);
        let rule_set = if is_old { RuleSet::Two } else { RuleSet::Three };
        let at_ms = time_of(stamp).saturating_sub_signed(origin.behind_ms());
        let tuning = self.of(origin.era());
        Step { value, at_ms, tuning, rule_set, is_unclaimed: matches!(origin, SampleOrigin::Unclaimed { .. }) }
    }

    /// Takes a step, and gives its increments if the sample is the meter's own.
    pub fn count<N, R: OldRule<N, Tuning = T>>(
        &self,
        state: &mut R,
        (stamp, sample): (u64, OldSample<N>),
        mut add: impl FnMut(Increment<R::Increment>),
    ) {
        let (origin, step) = (sample.origin, self.step(stamp, sample));
        let at_ms = step.at_ms;
        state.step(step, &mut |increment| {
            let is_own = match origin {
                SampleOrigin::Shared { is_present, .. } => is_present == (increment.at_ms == at_ms),
                origin => origin.is_own(),
            };
            is_own.then_some(increment).into_iter().for_each(&mut add)
        });
    }
}

impl<T> TuningEra<T> {
    /// One that began by clocks which were ahead begins as long ago as wave time says. If it was their fall that was
    /// wrong, it moves back when they do. Gives the earlier of its two starts, if it moves.
    fn follow_clocks<P>(&mut self, wave: &Wave<P>) -> Option<u64> {
        let has_fallen = wave.moment.time.clocks.is_some_and(|clocks| clocks.fell);
        let is_ahead = self.clock_ms > wave.clock_ms();
        if !(has_fallen && is_ahead || self.is_moved && !is_ahead) {
            return None;
        }
        let from_ms = self.clock_ms.min(self.time_ms.saturating_sub_signed(wave.behind_ms()));
        self.is_moved = is_ahead;
        Some(std::mem::replace(&mut self.from_ms, from_ms)).filter(|&ms| ms != from_ms).map(|ms| ms.min(from_ms))
    }
}
