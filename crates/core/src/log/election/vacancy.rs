//! Tells a lost leader from a lost link, well before anyone gives the leader up. None of this bears on safety.
//!
//! Keepers lie in different zones. If most of them miss a heartbeat, the first of those tells every node, which also opens
//! the connections that its bid will need. The nodes then *hold*: they keep their clients' writes, and ask them to wait.
//! In a large cluster they also give the leader up sooner, since its silence is then known to be no link's fault.

use super::{Election, ElectionState, Voter};
use crate::context::Context;
use crate::protocol::message::Message;
use crate::types::timeout::{BEHIND, Timeout};
use crate::types::{Micros, NodeId, Term};
use std::collections::BTreeSet;

/// A keeper tells the others of a heartbeat that is this late.
const LATE: Timeout = Timeout::urgent(60_000);
/// How long a node holds after a new leader's first heartbeat, while that works off the backlog.
const CATCHING_UP: Timeout = Timeout::one_way(700_000);

#[derive(Default)]
pub(super) struct Vacancy {
    /// The term of the last heartbeat, when that came, and when the next is late.
    term: Option<Term>,
    heard_us: Micros,
    pub late_us: Option<Micros>,
    /// The keepers that have missed it.
    missed_by: BTreeSet<NodeId>,
    /// When this node last told all the others.
    announced_us: Option<Micros>,
    is_holding: bool,
}

impl Vacancy {
    pub fn on_heartbeat(&mut self, cx: &mut Context, term: Term, due_us: Micros) {
        let was_holding = std::mem::take(&mut self.is_holding);
        if self.term.replace(term).is_some_and(|last| last != term) {
            cx.holds_until_us = cx.mono_us() + cx.allow(CATCHING_UP);
        } else if was_holding {
            cx.holds_until_us = cx.mono_us();
        }
        (self.heard_us, self.late_us) = (cx.mono_us(), Some(due_us + cx.allow(LATE)));
        self.missed_by.clear();
    }

    /// Another leader is on its way.
    pub fn hold(&mut self, cx: &mut Context) {
        if self.term.is_some() {
            (self.is_holding, cx.holds_until_us) = (true, cx.mono_us() + cx.allow(BEHIND));
        }
    }

    /// When it called on every node, if that was for the present lack of a leader.
    pub fn called_us(&self) -> Option<Micros> {
        self.announced_us.filter(|&announced_us| announced_us > self.heard_us)
    }
}

impl Election {
    pub(super) fn report_late_leader(&mut self, Voter { cx, follower, .. }: &mut Voter) {
        if self.vacancy.late_us.take_if(|late_us| *late_us <= cx.mono_us()).is_none() || !self.has_leader() {
            return;
        }
        let Some(view) = follower.current().map(|cluster_state| &cluster_state.view) else { return };
        let heirs = view.keepers.iter().filter(|&&keeper| keeper != view.leader);
        if heirs.clone().any(|&keeper| keeper == cx.me) {
            heirs.for_each(|&keeper| cx.send(keeper, Message::Missed(view.term)));
        }
    }

    pub fn on_missed(&mut self, voter: &mut Voter, from: NodeId, term: Term) {
        let Voter { cx, follower, .. } = voter;
        let Some(view) = follower.current().map(|it| &it.view).filter(|it| it.term == term && self.has_leader()) else {
            return;
        };
        let Vacancy { missed_by, announced_us, is_holding, .. } = &mut self.vacancy;
        missed_by.insert(from);
        let is_first = view.keepers.iter().find(|keeper| missed_by.contains(keeper)) == Some(&cx.me);
        // A leader that is often late must not set all nodes to work each time.
        let is_rested = announced_us.is_none_or(|announced_us| cx.is_past(announced_us, BEHIND));
        if is_first && 2 * missed_by.len() > view.keepers.len() && is_rested && !*is_holding {
            *announced_us = Some(cx.mono_us());
            cx.debug("leader_missed", String::new());
            view.up.iter().filter(|&&node| node != view.leader).for_each(|&node| cx.send(node, Message::Vacant(term)));
            voter.warm_links(super::warming::VACANCY_US);
        }
    }

    pub fn on_vacant(&mut self, cx: &mut Context, term: Term) {
        if self.vacancy.term == Some(term) {
            self.vacancy.hold(cx);
            if let ElectionState::Following { until_us, .. } = &mut self.state
                && cx.spares_live_path()
            {
                *until_us = self.leader_timeout.confirmed_until_us(cx).min(*until_us);
            }
        }
    }
}
