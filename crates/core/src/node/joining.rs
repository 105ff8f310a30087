//! How a node finds its cluster and is taken in, also one whose roster is long out of date.

use super::Node;
use crate::context::{Context, Output};
use crate::log::store::Store;
use crate::net::LINKS_MAX;
use crate::program::{Genesis, check_code};
use crate::protocol::message::{Hello, Message};
use crate::types::roster::Roster;
use crate::types::rules::{Incarnation, continues};
use crate::types::tie::Invitation;
use crate::types::timeout::{LASTING_US, RETRY};
use crate::types::{Config, NodeId, StartError, Version, Wave};
use rand::seq::IndexedRandom;
use std::sync::Arc;

const OLD_CONTACTS_MAX: usize = 8;
const RAN_BY_ITSELF: &str = "the data folder comes from an old copy of the cluster, which had other members and has run by \
                             itself since: what it acknowledged is not in the cluster's log; move the folder and its \
                             anchor away, and join again";
const MAY_BE_DRAINED: &str = "this node is no member of the cluster any more, and its data folder is of a release that \
                              kept no record of drains; if it is to join again, remove the folder and its anchor";

/// Gives the nodes to greet, and the genesis if this node may indeed found a cluster.
pub(super) fn start(
    cx: &mut Context,
    config: &Config,
    store: &mut Store,
    genesis: Option<Genesis>,
) -> Result<(Vec<NodeId>, Option<Genesis>), StartError> {
    let old = store.old_addresses().filter(|&address| *address != *config.profile.address).take(OLD_CONTACTS_MAX);
    let join: Vec<NodeId> =
        config.join.iter().map(String::as_str).chain(old).map(|it| cx.bus.net.learn_for_good(it)).collect();
    let restores = genesis.as_ref().is_some_and(|genesis| genesis.past.is_some());
    let has_data = store.roster().is_some() || store.old_addresses().next().is_some();
    // The leader calls its members, so one that had company need not know where they are.
    let is_stranded = join.is_empty() && store.lost_tie().is_none_or(|tie| tie.is_alone);
    // It may also have lost all. But then the others, for whom it waits, tell it of their cluster.
    let was_stopped = store.is_only_begun() && genesis.as_ref().is_some_and(|genesis| genesis.nodes > 1);
    match store.roster() {
        _ if restores && has_data => return Err(StartError::RestoreOverData),
        Some(roster) => cx.bus.learn_roster(roster),
        None if genesis.is_none() && is_stranded => return Err(StartError::NothingToJoin),
        // A founder may count on this run, and only an anchor lets the next one take its place.
        None if genesis.is_none() => store.anchor_run(),
        None if restores || was_stopped || !store.has_past() => return Ok((join, genesis)),
        None if is_stranded => return Err(StartError::FoundedBefore),
        None => cx.warn("not_founding", StartError::FoundedBefore.to_string()),
    }
    Ok((join, None))
}

impl Node {
    /// Asks to be taken in, until a leader's roster describes this node as it is.
    pub(super) fn greet(&mut self) {
        let roster = self.store.roster();
        let is_listed = roster
            .and_then(|roster| roster.member(self.cx.me))
            .is_some_and(|me| me.is_as(&self.cx.profile, &self.cx.release));
        if (is_listed && (self.election.has_leader() || self.cx.is_holding() || !self.is_turn_to_greet()))
            || self.cx.mono_us() < self.hello_us
            || self.store.awaits_anchor
        {
            return;
        }
        self.hello_us = self.cx.mono_us() + RETRY.base_us;
        // Only members get the heartbeats that name a root, so an evicted node would keep its last one, dead or alive.
        self.cx.bus.root.take_if(|_| !is_listed);
        let members = roster.into_iter().flat_map(|roster| roster.members.choose_multiple(&mut self.cx.rng, 2));
        let mut contacts: Vec<NodeId> = members.map(|member| member.id).chain(self.join.iter().copied()).collect();
        let founder = self.founder().cloned().map(|address| self.cx.bus.net.learn(&address));
        contacts.extend(founder.filter(|founder| !self.join.contains(founder)));
        for node in contacts.into_iter().filter(|&node| node != self.cx.me).collect::<Vec<_>>() {
            self.cx.bus.send_to_address(node, Message::Hello(self.hello()));
        }
        if self.leader.is_some() && !is_listed {
            self.cx.send(self.cx.me, Message::Hello(self.hello()));
        }
    }

    /// All members lose their leader at once, so those of a large cluster take turns. A run's first comes at its start.
    fn is_turn_to_greet(&self) -> bool {
        let turns = self.cx.bus.net.members.len().div_ceil(LINKS_MAX).max(1) as u64;
        let turn = self.cx.since(self.cx.started_us) / RETRY.base_us;
        turn == 0 || turn % turns == self.cx.me.0 % turns
    }

    fn founder(&self) -> Option<&Arc<str>> {
        let own = self.founding.as_ref().map(|_| &self.cx.profile.address);
        own.or(self.founder.as_ref()).filter(|_| self.store.roster().is_none())
    }

    /// An address to join may lead to any node, as that of a load balancer does. So those who wait tell each other.
    fn share_founder(&mut self, node: NodeId, hello: &Hello) {
        match &hello.founder {
            // A founder that has restarted without `--found` must not hear of itself.
            Some(founder) if NodeId::of(founder) == self.cx.me => {}
            Some(founder) if self.founder.is_none() || NodeId::of(founder) == node => {
                self.founder = Some(founder.clone())
            }
            None if hello.roster.is_none() && self.founder().is_some() => {
                self.cx.bus.send_to_address(node, Message::Hello(self.hello()))
            }
            _ => {}
        }
    }

    pub(super) fn hello(&self) -> Hello {
        let me = self.store.roster().and_then(|roster| roster.member(self.cx.me));
        let is_leaving = me.is_some_and(|me| me.draining);
        let (roster, had_roster) = (self.store.roster().map(|it| it.version), self.store.lost_tie().is_some());
        let (wall_ms, lost_cluster) = (self.cx.now.wall_ms, self.lost_cluster());
        Hello {
            profile: self.cx.profile.clone(),
            release: self.cx.release.clone(),
            incarnation: self.cx.incarnation,
            code: self.cx.kinds.for_peers(self.cx.kinds.code_ids()),
            roster,
            had_roster,
            lost_cluster,
            is_leaving,
            founder: self.founder().cloned(),
            invitation: self.store.synced_invitation(),
            is_forwarded: false,
            wall_ms,
        }
    }

    pub(super) fn on_invite(&mut self, founder: NodeId, invitation: Invitation, incarnation: Incarnation) {
        if self.store.roster().is_none() && continues(incarnation, self.cx.incarnation) {
            self.store.accept_invitation(invitation);
            self.inviter = Some(founder);
        }
    }

    pub(super) fn answer_invitation(&mut self) {
        if let Some(founder) = self.inviter.take_if(|_| !self.store.awaits_anchor) {
            self.cx.send(founder, Message::Hello(self.hello()));
        }
    }

    pub(super) fn on_hello(&mut self, hello: Hello) {
        let (node, leader) = (self.cx.bus.net.learn(&hello.profile.address), self.heard_leader());
        // The cluster exists already: this node was its founder, and has lost its disk.
        if self.founding.take_if(|founding| founding.gives_way_to(&hello)).is_some() {
            let name = &hello.profile.name;
            let text = format!(
                "{name} belongs to a cluster, which this node joins; to start anew, remove every node's data folder and the anchor beside it"
            );
            self.cx.warn("not_founding", text);
        }
        self.share_founder(node, &hello);
        self.foundation.iter_mut().for_each(|foundation| foundation.on_hello(node, &hello));
        let founded = self.founding.as_ref().map(|founding| &founding.genesis.program);
        let version = founded.map(|it| Version::of(it.graph())).or(self.store.roster().map(|_| self.cx.bus.version()));
        if let Some(Err(cause)) = version.map(|version| hello.release.check(&hello.profile.name, version)) {
            self.note_refusal(cause.clone());
            return self.cx.send(node, Message::Reject(cause));
        }
        let program = founded.or(self.leader.as_ref().map(|leader| leader.program()));
        let program = program.or(self.follower.current().map(|cluster_state| &cluster_state.program));
        let needed = program.map(|program| self.cx.kinds.for_peers(program.graph().code_ids()));
        let fits = needed.map_or(Ok(()), |needed| check_code(&needed, &hello.code));
        let verdict = match (&mut self.founding, &mut self.leader, leader) {
            (None, None, None) => Ok(()),
            _ if fits.is_err() => fits,
            (Some(founding), ..) => founding.on_hello(&mut self.cx, hello),
            (_, Some(leader), _) => leader.on_hello(&mut self.cx, hello),
            (.., Some(leader)) => {
                let roster = self.store.roster().zip(self.follower.cluster_state.as_ref());
                let verdict = roster.map_or(Ok(()), |(roster, cluster_state)| {
                    roster.admits(&hello.profile, |id| cluster_state.view.is_up(id))
                });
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

    pub(super) fn on_outgrown(&mut self, from: NodeId, roster: Arc<Roster>, checkpoint: Wave) {
        let Some(own) = self.store.roster() else { return };
        if let Some(is_later) = own.chain.fork_from(&roster.chain) {
            if !is_later {
                self.cx.send(from, Message::Outgrown { roster: own.clone(), checkpoint: self.store.checkpoint() });
            }
            return self.on_fork(&roster, is_later);
        }
        if !own.chain.era().is_outgrown_by(roster.chain.era()) {
            return;
        }
        // The other roster rests on a checkpoint that is later than all that was rightly saved under this one.
        let has_led = self.follower.leader.is_some_and(|(leader, _)| leader == self.cx.me);
        let saved = self.store.checkpoint().max(if has_led { self.follower.marks.saved } else { 0 });
        if own.version > roster.version || saved > checkpoint {
            self.cx.debug(
                "roster_doubted",
                format!("{:?} at {saved}, not {:?} at {checkpoint}", own.version, roster.version),
            );
            return self.cx.output(Output::Halt(Err(RAN_BY_ITSELF.into())));
        }
        if roster.member(self.cx.me).is_none() {
            // A node that was drained keeps its roster from before, or it would join again.
            if own.member(self.cx.me).is_some_and(|me| me.draining) || roster.has_drained(self.cx.me, own.version) {
                return;
            }
            if own.is_before_drain_lists && roster.evicted.iter().all(|it| it.address != self.cx.profile.address) {
                return self.cx.output(Output::Halt(Err(MAY_BE_DRAINED.into())));
            }
        }
        self.cx.debug("roster_outgrown", String::new());
        self.step_down("the cluster has other members by now");
        self.store.adopt(&mut self.cx, roster, checkpoint);
    }

    /// Neither side of a fork ever follows the other. The later one began with disks that had forgotten the earlier.
    /// Clocks tell which that is, and may be wrong, so a node whose side works and that the other can spare goes on.
    fn on_fork(&mut self, other: &Roster, is_later: bool) {
        if is_later && (other.member(self.cx.me).is_some() || !self.election.has_leader()) {
            self.cx.output(Output::Halt(Err(RAN_BY_ITSELF.into())));
        } else if self.cx.mono_us() >= self.fork_warning_us {
            self.fork_warning_us = self.cx.mono_us() + LASTING_US;
            let names: Vec<_> = other.members.iter().map(|member| member.profile.name.as_str()).collect();
            self.cx.warn("fork_found", format!("old copies have made a second cluster, of {}", names.join(", ")));
        }
    }
}
