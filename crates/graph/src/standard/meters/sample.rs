//! A reading as a meter keeps it, with the params by which it counts.

use crate::series::time_of;
use crate::{RuleSet, Wave};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sample<N> {
    pub origin: Origin,
    pub value: N,
}

/// Stored. The first two read as the flag that format 2 had in their place. An era is a place in [`Tunings`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Origin {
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
}

impl Origin {
    pub fn has_identity(self) -> bool {
        matches!(self, Self::ReadingByRuleSetTwo | Self::Reading { .. })
    }

    pub fn era(self) -> u32 {
        if let Self::Reading { era } | Self::Loose { era, .. } = self { era } else { 0 }
    }
}

/// A sample as a [`Rule`](super::Rule) sees it.
#[derive(Clone, Copy)]
pub(in crate::standard) struct Step<N, T> {
    pub value: N,
    /// By the clocks.
    pub at_ms: u64,
    pub tuning: T,
    pub rule_set: RuleSet,
}

/// The params that a reactor has had, each with the time by the clocks from which it held.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tunings<T>(Vec<(u64, T)>);

impl<T: Copy + PartialEq> Tunings<T> {
    /// Those of all samples.
    pub fn only(tuning: T) -> Self {
        Self(vec![(0, tuning)])
    }

    pub fn last(&self) -> Option<T> {
        self.0.last().map(|&(_, tuning)| tuning)
    }

    /// Call it first in every run. Tells whether an era begins.
    pub fn follow<P>(&mut self, tuning: T, wave: &Wave<P>) -> bool {
        let is_new = self.last() != Some(tuning);
        if is_new {
            self.0.push((if self.0.is_empty() { 0 } else { wave.clock_ms() }, tuning));
        }
        is_new
    }

    pub fn era_at(&self, at_ms: u64) -> u32 {
        self.0.iter().rposition(|&(from_ms, _)| from_ms <= at_ms).unwrap_or(0) as u32
    }

    pub fn as_of(&self, at_ms: u64) -> T {
        self.0[self.era_at(at_ms) as usize].1
    }

    pub fn step<N>(&self, stamp: u64, Sample { origin, value }: Sample<N>) -> Step<N, T> {
        let (rule_set, behind_ms) = match origin {
            Origin::LooseByRuleSetTwo | Origin::ReadingByRuleSetTwo => (RuleSet::Two, 0),
            Origin::Reading { .. } => (RuleSet::Three, 0),
            Origin::Loose { behind_ms, .. } => (RuleSet::Three, behind_ms),
        };
        let at_ms = time_of(stamp).saturating_sub_signed(behind_ms);
        Step { value, at_ms, tuning: self.0[origin.era() as usize].1, rule_set }
    }
}
