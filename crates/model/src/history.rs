//! Who holds one old wave, through lost disks, replacements at new addresses, a drain and lazy repair.
//!
//! The leader judges by the members' present stocks. A lost disk is out of the replicas before it is heard of again, so
//! late news is the same as a later loss. [`crate::stripes`] checks that rule with late and lost listings.

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};
use std::collections::BTreeSet;
use wavefront_core::rules::{holders_needed, is_thin, minority};

pub const SURVIVAL: &str = "the wave outlives any minority";
pub const TRUTH: &str = "can_lose tells the truth";
pub const THRIFT: &str = "no disk keeps two fragments that the members could do with one of";

/// The repair of history
#[derive(Parser, Clone, Debug)]
pub struct History {
    #[arg(long, default_value_t = 7)]
    members: usize,
    /// Of the code that the wave was saved in
    #[arg(short, default_value_t = 2)]
    k: usize,
    /// Disks that are wiped, or replaced at a new address
    #[arg(long, default_value_t = 4)]
    losses: usize,
    /// Members that are drained, all at once
    #[arg(long, default_value_t = 0)]
    drains: usize,
    /// A rule to drop
    #[arg(long)]
    without: Option<HistoryRule>,
    /// Checks only that the wave survives
    #[arg(long)]
    survival_only: bool,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum HistoryRule {
    /// A member that lacks the wave is a replica only while it is covered
    Replicas,
    /// A repair cuts beyond the first fragments, for the member's slot
    Slots,
    /// A repair adds to a code that suits the members
    SameCode,
    /// An old code is freed only once the new one is covered
    CoverFirst,
    /// Leavers go only once those that stay cover the wave
    HandOver,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    /// The index of its fragment in the first code.
    first: Option<usize>,
    /// Whether it has the fragment for its slot in the new code.
    has_new: bool,
    /// It has lost its disk, and has not been a replica since.
    is_harmed: bool,
}

/// A member's slot is its place here, and the last ones are drained.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HistoryState {
    members: Vec<Member>,
    staying: usize,
    losses: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HistoryStep {
    Lose(usize),
    Repair(usize),
    Free(usize),
    Drain,
    Leave,
}

impl History {
    fn has(&self, rule: HistoryRule) -> bool {
        self.without != Some(rule)
    }

    /// For the first code and the new one.
    fn ks(&self) -> [usize; 2] {
        let staying = self.members - self.drains;
        [self.k, ((staying - minority(staying)) / 2).max(1)]
    }

    fn is_too_wide(&self, state: &HistoryState) -> bool {
        self.k >= state.staying - minority(state.staying)
    }

    /// Whether the member tells that it holds the first code, and the new one.
    fn stock(&self, state: &HistoryState, member: &Member) -> [bool; 2] {
        [member.first.is_some() && !self.is_too_wide(state), member.has_new]
    }

    fn holders(&self, state: &HistoryState, side: usize, code: usize) -> usize {
        state.members[..side].iter().filter(|it| self.stock(state, it)[code]).count()
    }

    fn covers(&self, state: &HistoryState, side: usize) -> bool {
        (0..2).any(|code| self.holders(state, side, code) >= holders_needed(side, self.ks()[code]))
    }

    fn is_replica(&self, state: &HistoryState, member: &Member) -> bool {
        let all = state.members.len();
        let best = usize::from(self.holders(state, all, 1) >= self.holders(state, all, 0));
        self.stock(state, member)[best] || self.covers(state, all) || !self.has(HistoryRule::Replicas)
    }

    /// Whether the fragments on these members rebuild the wave, whichever so many of them are lost.
    fn outlives(&self, members: Vec<&Member>, lost: usize) -> bool {
        let rebuilds = |left: &[&Member]| {
            BTreeSet::from_iter(left.iter().filter_map(|it| it.first)).len() >= self.k
                || left.iter().filter(|it| it.has_new).count() >= self.ks()[1]
        };
        let left =
            |gone: u32| Vec::from_iter((0..).zip(&members).filter(|(at, _)| gone >> at & 1 == 0).map(|it| *it.1));
        (0..1u32 << members.len()).filter(|gone| gone.count_ones() as usize == lost).all(|gone| rebuilds(&left(gone)))
    }

    fn can_lose(&self, state: &HistoryState) -> Option<usize> {
        let replicas = state.members.iter().filter(|it| self.is_replica(state, it)).count();
        replicas.checked_sub(state.members.len() - minority(state.members.len()))
    }

    fn repair(&self, state: &HistoryState, slot: usize) -> Option<Member> {
        let (member, all) = (state.members[slot], state.members.len());
        let is_ample =
            |code| [all, state.staying].iter().all(|&n| !is_thin(n, n - self.holders(state, n, code), self.ks()[code]));
        let is_recut = self.is_too_wide(state) || !self.has(HistoryRule::SameCode);
        let index = if self.has(HistoryRule::Slots) { self.members + slot } else { (slot + 1) % self.members };
        let repaired = match is_recut {
            true => Member { has_new: true, ..member },
            false => Member { first: member.first.or(Some(index)), ..member },
        };
        (!is_ample(0) && !is_ample(1) && self.outlives(state.members.iter().collect(), 0)).then_some(repaired)
    }
}

impl Model for History {
    type State = HistoryState;
    type Action = HistoryStep;

    fn init_states(&self) -> Vec<HistoryState> {
        let member = |position| Member { first: Some(position), ..Member::default() };
        vec![HistoryState { members: (0..self.members).map(member).collect(), staying: self.members, losses: 0 }]
    }

    fn actions(&self, state: &HistoryState, steps: &mut Vec<HistoryStep>) {
        steps.extend(
            (0..state.members.len())
                .flat_map(|slot| [HistoryStep::Lose(slot), HistoryStep::Repair(slot), HistoryStep::Free(slot)]),
        );
        steps.extend([HistoryStep::Drain, HistoryStep::Leave]);
    }

    fn next_state(&self, before: &HistoryState, step: HistoryStep) -> Option<HistoryState> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        match step {
            HistoryStep::Lose(slot) => {
                (state.members[slot], state.losses) =
                    (Member { is_harmed: true, ..Member::default() }, state.losses + 1);
                only_if(state.losses <= self.losses)?;
            }
            HistoryStep::Repair(slot) => state.members[slot] = self.repair(before, slot)?,
            HistoryStep::Free(slot) => {
                let is_covered = self.covers(before, before.staying) || !self.has(HistoryRule::CoverFirst);
                only_if(self.is_too_wide(before) && is_covered)?;
                state.members[slot].first = None;
            }
            HistoryStep::Drain => state.staying = self.members - self.drains,
            HistoryStep::Leave => {
                only_if(self.covers(before, before.staying) || !self.has(HistoryRule::HandOver))?;
                state.members.truncate(state.staying);
            }
        }
        // The promise is for a minority of those that stay.
        only_if(state.members.iter().filter(|it| it.is_harmed).count() <= minority(state.staying))?;
        let replicas = Vec::from_iter(state.members.iter().map(|it| self.is_replica(&state, it)));
        state.members.iter_mut().zip(replicas).for_each(|(member, is_replica)| member.is_harmed &= !is_replica);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVAL, |model: &Self, state: &HistoryState| {
                model.outlives(state.members.iter().collect(), 0)
            }),
            Property::always(TRUTH, |model: &Self, state: &HistoryState| {
                let replicas = state.members.iter().filter(|it| model.is_replica(state, it)).collect();
                model.survival_only || model.can_lose(state).is_none_or(|lost| model.outlives(replicas, lost))
            }),
            Property::always(THRIFT, |model: &Self, state: &HistoryState| {
                let has_both = state.members.iter().any(|it| it.first.is_some() && it.has_new);
                model.survival_only || model.is_too_wide(state) || !has_both
            }),
            Property::sometimes(
                "can_lose is whole, though a member lacks its fragment",
                |model: &Self, state: &HistoryState| {
                    model.can_lose(state) == Some(minority(state.members.len()))
                        && state.members.iter().any(|it| model.stock(state, it) == [false; 2])
                },
            ),
            Property::sometimes(
                "the old code is freed, and the leavers are gone",
                |model: &Self, state: &HistoryState| {
                    state.members.len() < model.members
                        && state.members.iter().all(|it| it.first.is_none() && it.has_new)
                },
            ),
        ]
    }
}
