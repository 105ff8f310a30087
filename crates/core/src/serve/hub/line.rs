//! The budget. Readers wait in lines, first come first served, and each line opens feeds only so often.
//!
//! A reader joins those that wait for the same, so the longer a line rests, the more each feed serves.

use super::audience::{Audience, InterestId, ReaderGroup};
use crate::program::plan::CellId;
use crate::protocol::Selection;
use crate::protocol::feeds::{FeedRequest, Wish};
use crate::types::timeout::BURST_US;
use crate::types::{Invariant, Micros, Wave, holds};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// What one line may ask for in a second. A snapshot also has a question for the leader, as all other nodes may, so
/// that counts as a cell for each of them.
const FEEDS_PER_S: u64 = 1_000;
const CELLS_PER_S: u64 = 20_000;
const VALUES_PER_S: u64 = 1_000_000;
/// Snapshots of more signals have a line of their own.
const NARROW_SIGNALS_MAX: usize = 4_096;
/// In each such line. A replay holds a copy of the cells that it depends on, and a snapshot all their keys.
const FEW_FEEDS_MAX: usize = 4;
/// A sink that is fewer waves behind than one of these neither shares a replay with those that are more, nor waits for them.
const DISTANCES: [Wave; 3] = [1 << 12, 1 << 15, 1 << 18];

pub const FOLLOWERS: usize = 3;
/// This line and all after it open only a few feeds at a time.
const FEW: usize = 4;

/// The cells that a feed's readers all read. `None` if they differ.
pub type CellSpan = Option<Arc<[CellId]>>;

/// Readers with the same plan can share a feed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedPlan {
    pub purpose: FeedPurpose,
    /// If the feed may be refused for its signals, the only interest that it serves.
    pub alone: Option<InterestId>,
    /// A cell that all its readers read, and that has lately held up others.
    pub late: Option<CellId>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum FeedPurpose {
    Snapshot {
        is_read: bool,
        is_wide: bool,
        /// A snapshot of all keys may be too large, and must not fail those who name some.
        has_keys: bool,
    },
    Follow(CellSpan),
    /// A snapshot of all keys of keyed signals. Its size is not known beforehand, so only a few are made at a time.
    AllKeys,
    ReadAt(Wave),
    /// With the [`distance`].
    Replay(usize),
}

impl FeedPurpose {
    pub fn line(&self) -> usize {
        match *self {
            Self::Snapshot { is_wide: true, .. } => 0,
            Self::Snapshot { is_read, .. } => 1 + usize::from(is_read),
            Self::Follow(_) => FOLLOWERS,
            Self::AllKeys => FEW,
            Self::ReadAt(_) => FEW + 1,
            Self::Replay(distance) => FEW + 2 + distance,
        }
    }
}

pub fn is_wide(selection: &Selection) -> bool {
    selection.signals.len() > NARROW_SIGNALS_MAX
}

pub fn distance(waves: Wave) -> usize {
    DISTANCES.partition_point(|&distance| distance <= waves)
}

#[derive(Default)]
pub struct Lines {
    lines: [PlanLine; FEW + 3 + DISTANCES.len()],
    waiting: BTreeMap<FeedPlan, Audience>,
}

#[derive(Default)]
struct PlanLine {
    plans: VecDeque<FeedPlan>,
    /// Until when its feeds so far have used up the budget.
    spent_us: Micros,
    open: usize,
}

impl PlanLine {
    fn opens_at_us(&self) -> Micros {
        let is_ready = !self.plans.is_empty() && self.open < FEW_FEEDS_MAX;
        if is_ready { self.spent_us.saturating_sub(BURST_US) } else { Micros::MAX }
    }
}

impl Lines {
    pub fn join(&mut self, plan: FeedPlan, group: ReaderGroup) {
        let line = &mut self.lines[plan.purpose.line()];
        let enter = |plan: &FeedPlan| {
            line.plans.push_back(plan.clone());
            Audience::default()
        };
        self.waiting.entry(plan).or_insert_with_key(enter).add(group);
    }

    /// Readers whose turn has come. The caller then [`charge`](Self::charge)s what it asks for.
    pub fn next(&mut self, now_us: Micros) -> Option<(FeedPlan, Audience)> {
        let plan = self.lines.iter_mut().find(|line| line.opens_at_us() <= now_us)?.plans.pop_front()?;
        self.waiting.remove_entry(&plan)
    }

    pub fn deadline_us(&self) -> Micros {
        self.lines.iter().map(PlanLine::opens_at_us).min().unwrap_or(Micros::MAX)
    }

    pub fn charge(&mut self, now_us: Micros, line: usize, request: &FeedRequest) {
        let (cells, values) = match request {
            FeedRequest::Watch { cells, wish: Wish::Follow(Some(_)), .. } => (cells.len(), 0),
            FeedRequest::Watch { cells, selection, .. } => {
                (cells.len() + selection.program.nodes, selection.signals.len())
            }
            _ => (0, 0),
        };
        let span_us = |count: usize, per_s: u64| count as u64 * 1_000_000 / per_s;
        let cost_us = span_us(1, FEEDS_PER_S).max(span_us(cells, CELLS_PER_S)) + span_us(values, VALUES_PER_S);
        let own = &mut self.lines[line];
        (own.spent_us, own.open) = (own.spent_us.max(now_us) + cost_us, own.open + usize::from(line >= FEW));
    }

    /// A feed with this plan has ended.
    pub fn release(&mut self, plan: &FeedPlan) {
        let line = plan.purpose.line();
        self.lines[line].open -= usize::from(line >= FEW);
    }

    pub fn is_waited_in(&self, plan: &FeedPlan) -> bool {
        !self.lines[plan.purpose.line()].plans.is_empty()
    }

    pub fn take_followers(&mut self) -> Vec<(FeedPlan, Audience)> {
        self.lines[FOLLOWERS].plans.drain(..).filter_map(|plan| self.waiting.remove_entry(&plan)).collect()
    }

    pub fn plans(&self) -> impl Iterator<Item = &FeedPlan> {
        self.waiting.keys()
    }

    pub fn audiences(&self) -> impl Iterator<Item = &Audience> {
        self.waiting.values()
    }

    pub fn retain(&mut self, is_open: impl Fn(u64) -> bool) {
        self.waiting.values_mut().for_each(|audience| _ = audience.retain(&is_open));
        self.waiting.retain(|_, audience| !audience.groups().is_empty());
        self.lines.iter_mut().for_each(|line| line.plans.retain(|plan| self.waiting.contains_key(plan)));
    }

    pub fn invariant<'a>(&self, feeds: impl Iterator<Item = &'a FeedPlan>) -> Invariant {
        let lines = self.lines.iter();
        holds!(lines.clone().map(|line| line.plans.len()).sum::<usize>() == self.waiting.len());
        holds!(lines.clone().all(|line| line.open <= FEW_FEEDS_MAX));
        holds!(lines.map(|line| line.open).sum::<usize>() == feeds.filter(|it| it.purpose.line() >= FEW).count());
        Ok(())
    }
}
