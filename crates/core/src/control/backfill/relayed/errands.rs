//! The stretches that the leader has given to other members.
//!
//! To cut one node's fragment, somebody has to read the whole. The members take turns at that, several at a time, and
//! the leader passes on only what they have cut.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::health::Verdict;
use crate::protocol::backfill::{CutOrder, Plan};
use crate::protocol::message::{LeaderMessage, Message};
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId, Term, Wave};

/// One more stretch is under way for so many nodes.
const NODES_PER_ERRAND: usize = 4;
/// A busy member may give up on a stretch that the next one finds.
const TRIES_MAX: u32 = 3;

#[derive(Default)]
pub struct Errands {
    open: Vec<CutErrand>,
    turn: usize,
}

#[derive(Clone)]
struct CutErrand {
    /// With the waves that are left.
    order: CutOrder,
    /// Who is at it, and since when.
    member: Option<(NodeId, Micros)>,
    failures: u32,
}

impl Errands {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_room(&self, peers: &Peers) -> bool {
        self.open.iter().filter(|it| it.member.is_some()).count() <= peers.up().count() / NODES_PER_ERRAND
    }

    pub fn push(&mut self, first: Wave, last: Wave, plan: Plan) {
        let order = CutOrder { token: 0, first, last, plan };
        self.open.push(CutErrand { order, member: None, failures: 0 });
    }

    /// Gives out those that wait, so many waves to each member.
    pub fn deal(&mut self, cx: &mut Context, peers: &Peers, term: Term, waves: Wave) {
        while let Some(place) = self.open.iter().position(|it| it.member.is_none() && it.failures < TRIES_MAX)
            && self.has_room(peers)
        {
            let CutOrder { first, last, .. } = self.open[place].order;
            if first + waves <= last {
                self.open.insert(place, self.open[place].clone());
                (self.open[place].order.last, self.open[place + 1].order.first) = (first + waves - 1, first + waves);
            }
            let is_busy = |id| id == cx.me || self.open.iter().any(|it| it.member.is_some_and(|(own, _)| own == id));
            let free = |verdict| {
                let fit = peers.up().filter(|(_, peer)| peer.health.verdict() == verdict && peer.gap.is_none());
                Some(Vec::from_iter(fit.map(|(id, _)| id).filter(|&id| !is_busy(id)))).filter(|it| !it.is_empty())
            };
            // On busy machines all seem slow, and the leader has least time of all.
            let free = free(Verdict::Up).or_else(|| free(Verdict::Slow)).unwrap_or_default();
            if free.is_empty() && self.open.iter().any(|it| it.member.is_some()) {
                return;
            }
            let (errand, member) = (&mut self.open[place], self.turn.checked_rem(free.len()).map(|turn| free[turn]));
            errand.member = member.map(|id| (id, cx.mono_us()));
            errand.failures = member.map_or(TRIES_MAX, |_| errand.failures);
            (errand.order.token, self.turn) = (cx.token(), self.turn + 1);
            if let Some(member) = member {
                cx.send(member, Message::FromLeader(term, LeaderMessage::Cut(errand.order.clone().into())));
            }
        }
    }

    /// Returns whether a cut of so many waves is of use.
    pub fn on_cut(&mut self, token: u64, waves: Wave, positions_since: Wave) -> bool {
        let is_meant = |it: &&mut CutErrand| {
            it.order.token == token && it.member.is_some() && it.order.plan.positions_since == positions_since
        };
        let Some(errand) = self.open.iter_mut().find(is_meant) else { return false };
        (errand.member, errand.failures) = (None, if waves == 0 { errand.failures + 1 } else { 0 });
        errand.order.first = errand.order.first.saturating_add(waves);
        self.open.retain(|it| it.order.first <= it.order.last);
        waves > 0
    }

    /// If one keeps failing, or the members' positions change, all are called off. Gives the first wave that is left undone.
    pub fn call_off(&mut self, cx: &Context, peers: &Peers, positions_since: Wave) -> Option<Wave> {
        let is_lost = |&mut (member, since_us): &mut _| !peers.is_up(member) || cx.since(since_us) > LASTING_US;
        self.open.iter_mut().for_each(|it| it.failures += u32::from(it.member.take_if(is_lost).is_some()));
        self.open.iter().find(|it| it.failures >= TRIES_MAX || it.order.plan.positions_since != positions_since)?;
        self.open.drain(..).map(|it| it.order.first).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::erasure::Code;

    fn plan() -> Plan {
        Plan { takers: vec![], code: Code { k: 2, n: 5 }, k_max: 2, positions_since: 1 }
    }

    #[test]
    fn a_stretch_goes_to_other_members_before_all_are_called_off() {
        let (mut cx, mut peers, mut errands) = (Context::for_tests(), Peers::default(), Errands::default());
        (0..5).for_each(|id| peers.insert(NodeId(id), 1, true, cx.mono_us()));
        errands.push(7, 9, plan());
        let outcomes = [(); 3].map(|()| {
            errands.deal(&mut cx, &peers, Term::default(), 100);
            let (member, token) = (errands.open[0].member.unwrap().0, errands.open[0].order.token);
            assert!(!errands.on_cut(token, 0, 1));
            (member.0, errands.call_off(&cx, &peers, 1))
        });
        assert_eq!(outcomes, [(0, None), (1, None), (2, Some(7))]);
    }

    #[test]
    fn a_stretch_waits_for_a_member_that_is_busy_or_slow() {
        let (mut cx, mut peers, mut errands) = (Context::for_tests(), Peers::default(), Errands::default());
        for id in (0..9).map(NodeId) {
            peers.insert(id, 1, true, cx.mono_us());
            peers.get_mut(id).unwrap().gap = (id.0 > 1).then_some((1, 1));
        }
        peers.mark_slow(&mut cx, NodeId(0), "node_slow");
        errands.push(7, 9, plan());
        errands.deal(&mut cx, &peers, Term::default(), 1);
        let members = Vec::from_iter(errands.open.iter().map(|it| it.member.map(|(id, _)| id.0)));
        assert_eq!((members, errands.call_off(&cx, &peers, 1)), (vec![Some(1), Some(0), None], None));
    }
}
