//! Ends a move of a compared cell without forgetting what its old runner has agreed to.
//!
//! That runner may have agreed on some wave with only one other, whose loss would then leave the wave open again. So it
//! first *retires*: it gets no further wave, and keeps its seat until two others have released all that it got.

use crate::control::members::peers::Peers;
use crate::health::Verdict;
use crate::program::plan::CellId;
use crate::protocol::message::Stuck;
use crate::protocol::stream::Consumer;
use crate::types::rules::{AGREEING, JURORS};
use crate::types::{NodeId, Wave};
use std::collections::BTreeMap;

/// The last wave of each runner that retires.
#[derive(Default)]
pub struct Retirements(BTreeMap<(NodeId, Consumer), Wave>);

impl Retirements {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn last_waves(&self) -> &BTreeMap<(NodeId, Consumer), Wave> {
        &self.0
    }

    /// Those whose moves have ended, each with its cell and its last wave.
    pub fn ended(&self, assignments: &[Vec<NodeId>]) -> impl Iterator<Item = (NodeId, CellId, Wave)> {
        self.0.iter().filter_map(|(&(node, consumer), &last)| match consumer {
            Consumer::Cell(cell) if !assignments[cell as usize].contains(&node) => Some((node, cell, last)),
            _ => None,
        })
    }

    /// Whether the runner is behind only because it retires.
    pub fn has_finished(&self, peers: &Peers, node: NodeId, cell: CellId) -> bool {
        let last = self.0.get(&(node, Consumer::Cell(cell)));
        last.zip(peers.runner(node, cell)).is_some_and(|(&last, runner)| runner.wave >= last)
    }

    /// Puts off each cell's `next` assignments while they drop a runner that has yet to retire. One that could hold up
    /// the others goes at once, as if it were lost. `last` is the last wave that was closed.
    pub fn review(
        &mut self,
        peers: &Peers,
        last: Wave,
        (present, next): (&[Vec<NodeId>], &mut [Vec<NodeId>]),
        is_sound: impl Fn(NodeId, CellId) -> bool,
    ) {
        let earlier = std::mem::take(&mut self.0);
        for ((cell, present), next) in (0..).zip(present).zip(next).filter(|(_, next)| next.len() >= AGREEING) {
            let may_vote = |node| {
                peers.runner(node, cell).is_some_and(|it| it.is_paired && it.stuck.as_ref().is_none_or(Stuck::is_doubt))
            };
            let others = || next.iter().filter_map(|&node| peers.runner(node, cell));
            let dropped = || present.iter().filter(|node| !next.contains(node));
            // Two jurors stay, so they wait for one that is behind only if they differ.
            let is_spare = present.len() > JURORS && dropped().count() == 1 && others().any(|it| it.is_paired);
            let will_vote = |node| {
                let is_well = peers.verdict(node) == Verdict::Up && !peers.is_slow(node);
                is_spare && is_well && peers.runner(node, cell).is_none_or(|it| it.stuck.is_none() && !it.is_patient)
            };
            let leavers = dropped().filter(|&&node| (may_vote(node) && is_sound(node, cell)) || will_vote(node));
            let mut must_wait = false;
            for leaver in leavers.map(|&node| (node, Consumer::Cell(cell))) {
                let last = earlier.get(&leaver).copied().unwrap_or(last);
                // The others may need it to outvote one that has given up, and a verdict its word.
                let is_needed = others().any(|runner| runner.stuck.is_some());
                must_wait |= is_needed || others().filter(|runner| runner.released >= last).count() < AGREEING;
                self.0.extend((!is_needed).then_some((leaver, last)));
            }
            if must_wait {
                *next = present.iter().copied().filter(|&node| peers.is_up(node)).collect();
            }
        }
    }
}
