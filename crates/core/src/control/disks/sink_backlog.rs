//! Stops writes before the disks are full of history that a named sink is owed.
//!
//! A sink is *overdue* if the disks lack the room to write all state again beside its history. Large checkpoints then
//! wait, and writes are refused unless the sink soon commits.

use crate::context::Context;
use crate::control::checkpoints::Checkpoints;
use crate::types::timeout::PROMISE;
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeMap;

/// Sinks that all commit within this time of a drain's refusal let it begin. Writes may wait as long for their next commits.
const DRAIN_ROUND_US: Micros = 120_000_000;

#[derive(Default)]
pub struct SinkBacklog {
    /// The sink that is furthest behind. And since when any has been overdue.
    pub furthest: Option<String>,
    since_us: Option<Micros>,
    refuses_writes: bool,
    /// A new leader knows none of this at first.
    pub is_reviewed: bool,
    /// When each node's drain was first refused for a sink, and the floor that sinks were to pass.
    drain_rounds: BTreeMap<NodeId, (Micros, Wave)>,
}

impl SinkBacklog {
    pub fn has_any(&self) -> bool {
        self.since_us.is_some()
    }

    /// The sink for which writes are refused.
    pub fn blocker(&self) -> Option<String> {
        self.furthest.clone().filter(|_| self.refuses_writes)
    }

    /// Whether sinks that need the log after `unowed_through` are in the way of a drain. Its repeats keep the first
    /// `floor`: of sinks that commit in turn, one is always behind the latest.
    pub fn holds_up_drain(&mut self, leaver: NodeId, now_us: Micros, unowed_through: Wave, floor: Wave) -> bool {
        self.drain_rounds.retain(|_, (since_us, _)| now_us < *since_us + DRAIN_ROUND_US);
        let (since_us, floor) = self.drain_rounds.get(&leaver).copied().unwrap_or((now_us, floor));
        if unowed_through < floor {
            self.drain_rounds.insert(leaver, (since_us, floor));
        }
        unowed_through < floor
    }

    /// A drain writes all state again, so commits from before it make no room for the next.
    pub fn on_drain(&mut self) {
        self.drain_rounds.clear();
    }

    /// Takes the waves up to which history must go for the state to fit once more, and for the log to grow at all.
    pub fn review(
        &mut self,
        cx: &mut Context,
        checkpoints: &Checkpoints,
        sinks: &BTreeMap<String, Wave>,
        (tight_through, full_through): (Wave, Wave),
    ) {
        let holding = sinks.iter().filter(|(_, position)| **position >= checkpoints.history());
        let worst = holding.map(|(sink, &position)| (position, sink)).min();
        let floor = worst.and_then(|(wave, _)| checkpoints.locate(wave)).map_or(Wave::MAX, |bookmark| bookmark.floor);
        // Nothing after the latest floor could go anyway.
        let is_in_the_way = |through: Wave| floor < through.min(checkpoints.floor());
        let since_us = self.since_us.unwrap_or(cx.mono_us());
        self.is_reviewed = true;
        self.furthest = worst.map(|(_, sink)| sink.clone());
        self.since_us = is_in_the_way(tight_through).then_some(since_us);
        let refuses = self.has_any() && (is_in_the_way(full_through) || cx.is_past(since_us, PROMISE));
        if !std::mem::replace(&mut self.refuses_writes, refuses)
            && let Some(sink) = self.blocker()
        {
            cx.warn("sink_stops_writes", format!("writes are refused until the sink {sink:?} commits or is dropped"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_drain_asks_each_sink_for_one_commit_unless_that_was_long_ago() {
        let mut backlog = SinkBacklog::default();
        let [one, other] = ["one", "other"].map(NodeId::of);
        let tries =
            [(one, 0, 10, 30), (one, 4, 20, 40), (one, 8, 30, 50), (other, 9, 30, 50), (one, DRAIN_ROUND_US, 30, 900)];
        let refusals = tries.map(|(node, now_us, unowed, floor)| backlog.holds_up_drain(node, now_us, unowed, floor));
        assert_eq!(refusals, [true, true, false, true, true]);
    }
}
