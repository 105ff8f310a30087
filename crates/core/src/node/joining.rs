//! How a node finds its cluster and is taken in, also one whose roster is long out of date.

use super::Node;
use crate::log::roster::{Roster, is_outgrown};
use crate::program::check_code;
use crate::wire::{Hello, Message};
use crate::{Micros, NodeId, Output, Wave};
use rand::seq::IndexedRandom;
use std::sync::Arc;

const HELLO_US: Micros = 300_000;

impl Node {
    /// Asks to be taken in, until a leader's roster describes this node as it is.
    pub(super) fn greet(&mut self) {
        let roster = self.store.roster();
        let is_listed =
            roster.and_then(|roster| roster.member(self.cx.me)).is_some_and(|me| me.profile == self.cx.profile);
        if (is_listed && self.succession.has_leader) || self.cx.mono_us() < self.hello_us {
            return;
        }
        self.hello_us = self.cx.mono_us() + HELLO_US;
        let members = roster.into_iter().flat_map(|roster| roster.members.choose_multiple(&mut self.cx.rng, 2));
        let contacts: Vec<NodeId> = members.map(|member| member.id).chain(self.join.iter().copied()).collect();
        for node in contacts.into_iter().filter(|&node| node != self.cx.me).collect::<Vec<_>>() {
            self.cx.send(node, Message::Hello(self.hello()));
        }
    }

    pub(super) fn hello(&self) -> Hello {
        let me = self.store.roster().and_then(|roster| roster.member(self.cx.me));
        let is_leaving = me.is_some_and(|me| me.draining);
        let (profile, incarnation, code) = (self.cx.profile.clone(), self.cx.incarnation, self.cx.kinds.code_ids());
        Hello {
            profile,
            incarnation,
            code,
            has_roster: self.store.roster().is_some(),
            is_leaving,
            is_forwarded: false,
            wall_ms: self.cx.now.wall_ms,
        }
    }

    pub(super) fn on_hello(&mut self, hello: Hello) {
        let (node, leader) = (self.cx.post.learn(&hello.profile.address), self.heard_leader());
        // The cluster exists already: this node was its founder, and has lost its disk.
        self.founding.take_if(|_| hello.has_roster);
        let founded = self.founding.as_ref().map(|founding| &founding.genesis.program);
        let program = founded.or(self.leader.as_ref().map(|leader| leader.program()));
        let program = program.or(self.follower.current().map(|outlook| &outlook.program));
        let fits = program.map_or(Ok(()), |program| check_code(&program.graph().code_ids(), &hello.code));
        let verdict = match (&mut self.founding, &mut self.leader, leader) {
            (None, None, None) => Ok(()),
            _ if fits.is_err() => fits,
            (Some(founding), ..) => founding.on_hello(&self.cx, hello),
            (_, Some(leader), _) => leader.on_hello(&mut self.cx, hello),
            (.., Some(leader)) => {
                let roster = self.store.roster().zip(self.follower.outlook.as_ref());
                let verdict = roster
                    .map_or(Ok(()), |(roster, outlook)| roster.admits(&hello.profile, |id| outlook.view.is_up(id)));
                if verdict.is_ok() && !hello.is_forwarded {
                    self.cx.send(leader, Message::Hello(Hello { is_forwarded: true, ..hello }));
                }
                verdict
            }
        };
        if let Err(reason) = verdict {
            self.cx.send(node, Message::Reject(reason));
        }
    }

    pub(super) fn on_outgrown(&mut self, roster: Arc<Roster>, checkpoint: Wave) {
        let Some(own) = self.store.roster().filter(|own| is_outgrown(own.era, roster.era)) else { return };
        // The other roster rests on a checkpoint that is later than all that was rightly saved under this one.
        let has_led = self.follower.leader.is_some_and(|(leader, _)| leader == self.cx.me);
        let saved = self.store.checkpoint().max(if has_led { self.follower.marks.saved } else { 0 });
        if own.version > roster.version || saved > checkpoint {
            let reason = "the data folder is an old copy from when the cluster had other members, and has run by itself \
                          since: what it acknowledged is not in the cluster's log; empty the folder, and join again";
            return self.cx.output(Output::Halt(Err(reason.into())));
        }
        // A node that was drained keeps the roster that says so, or it would join again.
        if roster.member(self.cx.me).is_some() || own.member(self.cx.me).is_none_or(|me| !me.draining) {
            self.cx.debug("roster_outgrown", String::new());
            self.step_down("the cluster has other members by now");
            self.store.adopt(&mut self.cx, roster, checkpoint);
        }
    }
}
