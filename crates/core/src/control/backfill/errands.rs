//! The stretches that the leader has given to other members.
//!
//! To cut one node's fragment, somebody has to read the whole. The members take turns at that, several at a time, and
//! the leader passes on only what they have cut.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::health::Verdict;
use crate::protocol::backfill::{CutOrder, Plan};
use crate::protocol::message::{LeaderMessage, Message};
use crate::types::roster::RosterVersion;
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId, Term, Wave};

/// One more stretch is under way for so many nodes.
const NODES_PER_ERRAND: usize = 4;

#[derive(Default)]
pub struct Errands {
    open: Vec<Errand>,
    turn: usize,
}

#[derive(Clone)]
struct Errand {
    /// With the waves that are left.
    order: CutOrder,
    /// That of its plan.
    roster: RosterVersion,
    /// Who is at it, and since when.
    member: Option<(NodeId, Micros)>,
    has_failed: bool,
}

impl Errands {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn has_room(&self, peers: &Peers) -> bool {
        self.open.iter().filter(|it| it.member.is_some()).count() <= peers.up().count() / NODES_PER_ERRAND
    }

    pub fn push(&mut self, first: Wave, last: Wave, plan: Plan, roster: RosterVersion) {
        let order = CutOrder { token: 0, first, last, plan };
        self.open.push(Errand { order, roster, member: None, has_failed: false });
    }

    /// Gives out those that wait, so many waves to each member.
    pub fn deal(&mut self, cx: &mut Context, peers: &Peers, term: Term, waves: Wave) {
        while let Some(place) = self.open.iter().position(|it| it.member.is_none() && !it.has_failed)
            && self.has_room(peers)
        {
            let CutOrder { first, last, .. } = self.open[place].order;
            if first + waves <= last {
                self.open.insert(place, self.open[place].clone());
                (self.open[place].order.last, self.open[place + 1].order.first) = (first + waves - 1, first + waves);
            }
            let is_busy = |id| id == cx.me || self.open.iter().any(|it| it.member.is_some_and(|(own, _)| own == id));
            let fit = peers.up().filter(|(_, peer)| peer.health.verdict() == Verdict::Up && peer.gap.is_none());
            let free = Vec::from_iter(fit.map(|(id, _)| id).filter(|&id| !is_busy(id)));
            let (errand, member) = (&mut self.open[place], self.turn.checked_rem(free.len()).map(|turn| free[turn]));
            (errand.member, errand.has_failed) = (member.map(|id| (id, cx.mono_us())), member.is_none());
            (errand.order.token, self.turn) = (cx.token(), self.turn + 1);
            if let Some(member) = member {
                cx.send(member, Message::FromLeader(term, LeaderMessage::Cut(errand.order.clone().into())));
            }
        }
    }

    /// Returns whether a cut of so many waves is of use.
    pub fn on_cut(&mut self, token: u64, waves: Wave, roster: RosterVersion) -> bool {
        let is_meant = |it: &&mut Errand| it.order.token == token && it.member.is_some() && it.roster == roster;
        let Some(errand) = self.open.iter_mut().find(is_meant) else { return false };
        (errand.member, errand.has_failed) = (None, waves == 0);
        errand.order.first = errand.order.first.saturating_add(waves);
        self.open.retain(|it| it.order.first <= it.order.last);
        waves > 0
    }

    /// If one has failed, all are called off. Gives the first wave that is left undone.
    pub fn call_off(&mut self, cx: &Context, peers: &Peers, roster: RosterVersion) -> Option<Wave> {
        let is_lost = |(member, since_us)| !peers.is_up(member) || cx.since(since_us) > LASTING_US;
        self.open.iter().find(|it| it.has_failed || it.roster != roster || it.member.is_some_and(is_lost))?;
        self.open.drain(..).map(|it| it.order.first).min()
    }
}
