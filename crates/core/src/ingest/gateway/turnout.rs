//! Lets every node know while any node refuses most batches. Some refusals are only how fast writers are slowed.
//!
//! If the cluster refuses most batches, so does some node. That node tells the leader once a second, and the leader
//! tells all. The news lapses by itself, so a lost message or a new leader needs no care.

use crate::context::Context;
use crate::context::bus::Route;
use crate::protocol::message::{Answer, Message};
use crate::protocol::view::ClusterState;
use crate::types::roster::Roster;
use crate::types::timeout::{GIVE_UP_US, MEMORY_US, REVIEW_US};
use crate::types::turnout::{Overload, OverloadMessage, Turnout};
use crate::types::{Micros, NodeId, Refusal};
use std::collections::BTreeMap;

const SPANS: usize = (MEMORY_US / REVIEW_US) as usize;

#[derive(Default)]
pub struct Turnouts {
    /// This node's own, between one review and the next. The present one comes first.
    spans: [Turnout; SPANS],
    reviewed_us: Micros,
    /// On the leader, those that have told it since the last review.
    reported: BTreeMap<NodeId, Turnout>,
    /// The latest news, with when it came.
    known: Option<(Overload, Micros)>,
}

impl Turnouts {
    pub fn on_refused(&mut self, batches: usize) {
        self.spans[0] = self.spans[0].plus(Turnout { batches: batches as u64, refused: batches as u64 });
    }

    /// Under a great overload, batches are given up before anything refuses them.
    pub fn on_answer(&mut self, answer: &Answer) {
        let is_refused = matches!(answer, Answer::Refused(Refusal::Overloaded | Refusal::Unavailable(_)));
        self.spans[0] = self.spans[0].plus(Turnout { batches: 1, refused: is_refused.into() });
    }

    pub fn on_message(&mut self, cx: &Context, from: NodeId, message: OverloadMessage) {
        match message {
            OverloadMessage::ToLeader(turnout) => _ = self.reported.insert(from, turnout),
            OverloadMessage::ToAll(overload) => self.known = Some((overload, cx.mono_us())),
        }
    }

    pub fn review(&mut self, cx: &mut Context, cluster_state: Option<&ClusterState>) {
        let passed = (cx.since(self.reviewed_us) / REVIEW_US).min(SPANS as Micros) as usize;
        if passed == 0 {
            return;
        }
        self.reviewed_us = cx.mono_us();
        let own = self.spans[..=SPANS - passed].iter().copied().fold(Turnout::default(), Turnout::plus);
        self.spans.rotate_right(passed);
        self.spans[..passed].fill(Turnout::default());
        let mut reported = std::mem::take(&mut self.reported);
        reported.extend(own.is_mostly_refused().then_some((cx.me, own)));
        let Some((&node, _)) = reported.iter().max_by_key(|(_, turnout)| turnout.refused) else { return };
        let turnout = reported.values().copied().fold(Turnout::default(), Turnout::plus);
        let overload = Overload { node, others: reported.len() - 1, turnout };
        // The leader's word includes this node's, and is not replaced by a part of itself.
        if self.overload(cx.mono_us()).is_none_or(|known| known.node == cx.me && known.others == 0) {
            self.known = Some((overload, cx.mono_us()));
        }
        match cluster_state.map(|it| &it.view) {
            Some(view) if view.leader == cx.me => {
                cx.bus.multicast(view.up.iter().copied(), &Message::Overload(OverloadMessage::ToAll(overload)))
            }
            Some(view) if own.is_mostly_refused() => {
                cx.bus.send_by(Route::Root, view.leader, Message::Overload(OverloadMessage::ToLeader(own)))
            }
            _ => {}
        }
    }

    fn overload(&self, now_us: Micros) -> Option<Overload> {
        self.known.filter(|&(_, heard_us)| now_us < heard_us + GIVE_UP_US).map(|(overload, _)| overload)
    }

    /// In words for the status.
    pub fn problem(&self, now_us: Micros, roster: Option<&Roster>) -> Option<String> {
        let Overload { node, others, turnout: Turnout { batches, refused } } = self.overload(now_us)?;
        let name = roster.and_then(|roster| roster.member(node)).map_or("a node", |member| &member.profile.name);
        let nodes = if others == 0 { format!("{name} has") } else { format!("{name} and {others} more have") };
        Some(format!("The cluster is behind: {nodes} just refused {refused} of {batches} batches"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a node knows after each second, in which it refuses so many of five batches.
    fn warnings<const N: usize>(refusals: [usize; N]) -> [bool; N] {
        let (cx, mut turnouts) = (&mut Context::for_tests(), Turnouts::default());
        turnouts.review(cx, None);
        refusals.map(|refused| {
            turnouts.on_refused(refused);
            (refused..5).for_each(|_| turnouts.on_answer(&Answer::Done));
            cx.now.mono_us += REVIEW_US;
            turnouts.review(cx, None);
            turnouts.problem(cx.mono_us(), None).is_some()
        })
    }

    #[test]
    fn only_a_majority_of_refusals_is_a_problem_and_it_lapses() {
        assert_eq!(warnings([2; 8]), [false; 8]);
        assert_eq!(warnings([4, 0, 0, 0, 0]), [true, true, true, false, false]);
    }

    #[test]
    fn reports_add_up_and_each_node_counts_once() {
        let (cx, mut turnouts) = (&mut Context::for_tests(), Turnouts::default());
        for (node, refused) in [(1, 6), (2, 9), (1, 7)] {
            turnouts.on_message(cx, NodeId(node), OverloadMessage::ToLeader(Turnout { batches: 10, refused }));
        }
        cx.now.mono_us += REVIEW_US;
        turnouts.review(cx, None);
        let all = Overload { node: NodeId(2), others: 1, turnout: Turnout { batches: 20, refused: 16 } };
        assert_eq!(turnouts.overload(cx.mono_us()), Some(all));
    }
}
