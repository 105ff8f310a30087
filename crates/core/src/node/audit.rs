//! This node's part of the audit that goes before a member leaves: it reads all that it holds, and then says so.

use super::Node;
use crate::context::bus::Route;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::stripe::Audited;
use crate::types::{NodeId, Term};

#[derive(Default)]
pub struct Auditing {
    /// The last that it has begun.
    begun: (Term, u64),
    /// The leader that waits to hear of its end.
    asker: Option<NodeId>,
}

impl Node {
    /// The leader asks again and again, for as long as a member is to leave.
    pub(super) fn on_audit(&mut self, leader: NodeId, audit: (Term, u64)) {
        if audit > self.auditing.begun && self.cold.begin_audit() {
            self.store.begin_audit();
            self.auditing.begun = audit;
        }
        if audit == self.auditing.begun {
            self.auditing.asker = Some(leader);
        }
    }

    pub(super) fn answer_audit(&mut self) {
        if let Some(leader) = self.auditing.asker.take_if(|_| self.cold.is_audited() && self.store.is_audited()) {
            let (term, number) = self.auditing.begun;
            self.store.on_audited((term, number));
            let (whole_through, cuts) = Default::default();
            let (incarnation, serial) = (self.cx.incarnation, self.cold.serial());
            let audited = Audited { number, incarnation, serial, whole_through, cuts };
            self.cx.bus.send_by(Route::Root, leader, Message::ToLeader(term, FollowerMessage::Audited(audited)));
        }
    }
}
