//! Takes each message to the part of the node that it is for, and drops those of past terms on the way.

use super::Node;
use crate::context::Output;
use crate::context::bundle::{Bundle, Origin};
use crate::control::Leader;
use crate::dataflow::spread::unfold;
use crate::log::election::Election;
use crate::net::{Arrival, ForeignPacket, Haste};
use crate::protocol::blob::BlobMessage;
use crate::protocol::message::{LeaderMessage, Message, Promise};
use crate::protocol::repair::RepairMessage;
use crate::protocol::stream::{Consumer, Producer, Pull, Stream};
use crate::protocol::stripe_fragment::StripeMessage;
use crate::types::rules::Mandate;
use crate::types::{Class, NodeId, Term};
use bytes::Bytes;

impl Node {
    pub(super) fn on_packet(&mut self, packet: Bytes) -> Result<(), ForeignPacket> {
        let Some(Arrival { from, class, haste, bytes }) = self.cx.bus.net.receive(packet, self.cx.now.mono_us)? else {
            return Ok(());
        };
        let (origin, body) = Origin::split(&bytes).ok_or(ForeignPacket)?;
        if !self.on_origin(from, origin, !body.is_empty()) {
            return Ok(());
        }
        let Bundle { messages, entrusted, relayed, .. } = Bundle::decode(&bytes).ok_or(ForeignPacket)?;
        let (is_foreign, is_ahead) = (self.cx.bus.is_foreign(origin), self.cx.bus.is_outgrown_by(origin));
        let is_behind = self.cx.bus.has_outgrown(origin)
            || self.store.lost_tie().is_some_and(|it| it.has_outgrown(origin.cluster, origin.era));
        let is_not_its_own = origin.cluster != 0 && self.lost_cluster().is_some_and(|own| own != origin.cluster);
        let mut is_unheard = !is_foreign && (is_behind || is_ahead) && entrusted.len() + relayed.len() > 0;
        for message in messages {
            match message {
                Message::Hello(hello) if is_foreign || self.is_stray(&hello) => {
                    let node = format!("the node at {}", self.cx.profile.address);
                    self.cx.send(from, Message::Reject(super::identity::other_cluster(&node)));
                }
                Message::Reject(cause) if is_foreign || is_not_its_own => self.on_other_cluster(from, cause),
                Message::Reject(_) => self.on_message(from, message),
                _ if is_foreign => {}
                // It learns of the members first, or that it is of a fork.
                Message::Hello(hello) if is_behind && !hello.is_of_leaver(self.store.roster()) => is_unheard = true,
                Message::Hello(_) | Message::Farewell { .. } | Message::Outgrown { .. } => {
                    self.on_message(from, message)
                }
                // An old copy of a disk may have elected itself. Until that is ruled out, neither log may touch the other.
                _ if is_behind || is_ahead => is_unheard = true,
                _ => self.on_message(from, message),
            }
        }
        if let Some(roster) = self.store.roster().filter(|_| is_unheard).cloned() {
            // Whatever an outgrown node says brings it the roster.
            let checkpoint = self.store.checkpoint();
            let answer =
                if is_behind { Message::Outgrown { roster, checkpoint } } else { Message::Outranked(Term::default()) };
            self.cx.send(from, answer);
        }
        if is_foreign || is_behind || is_ahead {
            return Ok(());
        }
        entrusted.into_iter().try_for_each(|(to, message)| self.on_entrusted(from, to, (class, haste), message))?;
        relayed.into_iter().try_for_each(|(sender, message)| self.on_relayed(sender, from, &message))
    }

    fn on_entrusted(
        &mut self,
        from: NodeId,
        nodes: Vec<NodeId>,
        manner: (Class, Haste),
        message: Bytes,
    ) -> Result<(), ForeignPacket> {
        for to in nodes {
            match to == self.cx.me {
                true => self.on_relayed(from, to, &message)?,
                false => self.cx.bus.relay(from, to, manner, message.clone(), self.cx.now.mono_us),
            }
        }
        Ok(())
    }

    fn on_relayed(&mut self, from: NodeId, relay: NodeId, message: &[u8]) -> Result<(), ForeignPacket> {
        let message = Message::decode_alone(message).ok_or(ForeignPacket)?;
        self.follower.relay = Some(relay);
        self.on_message(from, message);
        self.follower.relay = None;
        Ok(())
    }

    pub(super) fn on_message(&mut self, from: NodeId, message: Message) {
        let cx = &mut self.cx;
        match message {
            Message::Hello(hello) => self.on_hello(hello),
            Message::Invite(invitation, incarnation) => self.on_invite(from, invitation, incarnation),
            // An old member's address may have passed to a stranger, so only one that this node was told of is believed.
            Message::Reject(reason) if self.follower.leader.is_none() && self.join.contains(&from) => {
                cx.output(Output::Halt(Err(reason)));
            }
            Message::Farewell { incarnation } if incarnation == cx.incarnation => cx.output(Output::Halt(Ok(()))),
            Message::Reject(_) | Message::Farewell { .. } => {}
            Message::Outgrown { roster, checkpoint } => self.on_outgrown(from, roster, checkpoint),

            Message::Missed(term) => self.vote(|election, voter| election.on_missed(voter, from, term)),
            Message::Vacant(term) => self.election.on_vacant(cx, term),
            Message::Probe { token, rank, roster, resigned, succeeds } => {
                (self.founding, self.foundation) = (None, None);
                resigned
                    .into_iter()
                    .for_each(|term| self.vote(|election, voter| election.on_resigned(voter, term, None)));
                self.vote(|election, voter| election.on_probe(voter, from, (token, rank, roster), succeeds));
            }
            Message::LogEnd(end) => self.election.on_log_end(from, end),
            Message::Probed(probed) => self.vote(|election, voter| election.on_probed(voter, from, probed)),
            Message::Prepare { term, have, roster, within_us } => {
                if !self.has_lost_its_round(term) && self.heed(from, term) {
                    self.vote(|election, voter| election.on_prepare(voter, from, term, have, roster, within_us));
                }
            }
            Message::Withdrawn(term) => self.vote(|election, voter| election.on_withdrawn(voter, from, term)),
            Message::Promise(promise) => self.on_promise(from, promise),
            Message::Fence { roster, checkpoint, within_us } => {
                if self.heed(from, roster.version.0) {
                    self.vote(|election, voter| election.on_fence(voter, from, roster, checkpoint, within_us));
                }
            }
            Message::Fenced(term, incarnation) => {
                if let Some(mandate) = self.vote(|it, voter| it.on_fenced(voter, from, term, incarnation)) {
                    self.take_over(mandate);
                }
            }
            Message::Vouch(incarnation) => self.store.vouch(cx, incarnation),
            Message::Outranked(term) => {
                if self.leader.as_ref().is_some_and(|leader| leader.term < term) {
                    self.heed(from, term);
                }
                self.election.on_outranked(from, term);
            }

            Message::FromLeader(term, message) => self.on_leader_message(from, term, message),
            Message::ToLeader(term, message) => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) {
                    leader.on_follower_message(cx, from, message);
                } else {
                    // It has restarted, or its resignation was lost.
                    cx.send(from, Message::FromLeader(term, LeaderMessage::Resign { heir: None }));
                }
            }

            Message::ToPrimary(shard, message) => {
                if let Some(cluster_state) = &self.follower.cluster_state {
                    self.primaries.on_message(cx, cluster_state, from, shard, message);
                }
            }
            Message::FromPrimary { ticket, answers } => self.gateway.on_answers(cx, ticket, answers),
            Message::Padding(_) => {}
            Message::Overload(message) => self.gateway.turnouts.on_message(cx, from, message),
            Message::Blob(message) => self.on_blob(from, message),
            Message::Stripe(message) => self.on_stripe(from, message),

            Message::Fetch { token, asked, first, last } => self.store.on_fetch(cx, from, token, asked, (first, last)),
            Message::Fetched { token, fragments } => match &self.follower.cluster_state {
                Some(cluster_state) if self.cutter.is_fetching(token) => {
                    self.cutter.on_fetched(&cluster_state.view, from, fragments)
                }
                Some(cluster_state) if self.inquiries.is_fetching(token) => {
                    self.inquiries.on_fetched(cluster_state, from, token, fragments)
                }
                Some(cluster_state) => self.sinks.on_fetched(cluster_state, from, token, fragments),
                None => {}
            },

            Message::Repair(RepairMessage::Burst(token, portions)) => self.store.on_burst(cx, from, token, portions),
            Message::Repair(RepairMessage::Taken(token)) => self.cutter.on_taken(from, token),

            Message::Scan(id, request) => {
                let mut request = Some(request);
                self.serve(|_, inquiries, around| {
                    request = request.take().and_then(|it| inquiries.on_scan(around, (from, id), it))
                });
                if let Some(request) = request {
                    self.cells.on_scan(&mut self.cx, self.follower.cluster_state.as_ref(), (from, id), request);
                }
            }
            Message::Scanned(id, cell, reply) => self.inquiries.scans.on_reply(cx, from, id, cell, reply),

            Message::Pull(stream, pull) => self.on_pull(from, stream, pull),
            Message::Stop(stream) => self.cells.on_stop(from, stream),
            Message::Flow(stream, flow) => match stream.consumer {
                // It checks the course itself, which may be that before an edit and an election.
                Consumer::Watch(token) => self.sinks.on_flow(cx, from, token, stream, flow),
                _ if self
                    .follower
                    .cluster_state
                    .as_ref()
                    .is_none_or(|cluster_state| cluster_state.view.term != stream.course.term) => {}
                Consumer::Cell(cell) => self.cells.on_flow(cx, from, cell, stream, flow),
            },
        }
    }

    fn on_pull(&mut self, from: NodeId, stream: Stream, pull: Pull) {
        let cx = &mut self.cx;
        match (stream.producer, &mut self.leader) {
            (Producer::Log, Some(leader)) if leader.course() == stream.course => leader.on_pull(cx, from, stream, pull),
            (Producer::Log, _) => {}
            (Producer::Cell(_), _) => self.cells.on_pull(cx, self.follower.cluster_state.as_ref(), from, stream, pull),
        }
    }

    fn on_blob(&mut self, from: NodeId, message: BlobMessage) {
        let cx = &mut self.cx;
        match message {
            BlobMessage::Keep { blob_fragment, is_awaited, lane, .. } => {
                if is_awaited {
                    cx.blob_cache.put(
                        blob_fragment.key,
                        blob_fragment.bytes.clone(),
                        blob_fragment.code,
                        cx.now.mono_us,
                    );
                }
                self.store.accept_blob_fragment(from, blob_fragment, lane);
            }
            BlobMessage::Kept(kept) if kept.key.is_of_state() => {
                self.leader.iter_mut().for_each(|leader| leader.on_kept(cx, from, kept));
                self.foundation.iter_mut().for_each(|foundation| foundation.on_kept(cx, from, kept));
                self.follower.current().into_iter().for_each(|it| self.cells.on_kept(cx, it, from, kept))
            }
            BlobMessage::Kept(kept) => self.primaries.on_kept(cx, from, kept),
            BlobMessage::Fetch(_) if cx.bus.net.is_swamped(cx.bus.first_hop(from), cx.now.mono_us) => {}
            BlobMessage::Fetch(keys) => self.store.blob_index().on_fetch(cx, from, keys),
            BlobMessage::Fetched { keys, blob_fragments } => {
                let joins = cx.blob_cache.on_fetched(from, &keys, blob_fragments, cx.now.mono_us);
                joins.into_iter().for_each(|join| _ = cx.work(join));
            }
        }
    }

    fn on_stripe(&mut self, from: NodeId, message: StripeMessage) {
        let cx = &mut self.cx;
        match message {
            StripeMessage::Keep(file) => self.cold.on_keep(cx, file, |cx, bytes| self.store.make_room_for(cx, bytes)),
            StripeMessage::List(cluster, slot) => {
                if from == cx.me || self.store.synced_invitation().is_some_and(|it| it.cluster == cluster) {
                    self.cold.on_founder(from, (cluster, slot));
                }
            }
            StripeMessage::Listed(listing) => {
                if let Some(foundation) = &mut self.foundation {
                    foundation.stripes.on_listing(from, listing);
                }
            }
            StripeMessage::Fetch(_) if cx.bus.net.is_swamped(from, cx.now.mono_us) => {}
            StripeMessage::Fetch(wanted) => self.cold.on_fetch(from, wanted),
            StripeMessage::Fetched(wanted, fragments) => {
                let join = cx.stripe_cache.on_fetched(from, wanted, fragments, cx.now.mono_us);
                join.into_iter().for_each(|join| _ = cx.work(join))
            }
        }
    }

    /// A bid that comes after a rival has won its round is too slow to be waited for.
    fn has_lost_its_round(&self, bid: Term) -> bool {
        let led = self.follower.leader.filter(|_| self.heard_leader().is_some());
        led.is_some_and(|(_, term)| term < bid && term.round() == bid.round())
    }

    /// Whether this node may still act for that term. If so, it never again acts for a lower one.
    fn heed(&mut self, from: NodeId, term: Term) -> bool {
        if term < self.store.promised() {
            self.cx.send(from, Message::Outranked(self.store.promised()));
            return false;
        }
        self.store.promise(term);
        (self.founding, self.foundation) = (None, None);
        if self.leader.as_ref().is_some_and(|leader| leader.term < term) {
            self.step_down("a later term has begun");
            self.vote(Election::release);
        }
        true
    }

    fn on_promise(&mut self, from: NodeId, promise: Promise) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == promise.term) {
            leader.on_late_promise(&self.cx, from);
        } else if let Some(mandate) = self.vote(|election, voter| election.on_promise(voter, from, promise)) {
            self.take_over(mandate);
        }
    }

    fn take_over(&mut self, mandate: Mandate) {
        let lead = |cx: &mut _, store: &mut _, follower: &_, campaign: &mut _, mandate| {
            Leader::take_over(cx, store, follower, campaign, mandate)
        };
        if let Some(leader) = self.vote(|election, voter| election.take_over(voter, mandate, lead)) {
            self.lead(leader);
        }
    }

    fn on_leader_message(&mut self, from: NodeId, term: Term, message: LeaderMessage) {
        if let LeaderMessage::Resign { heir } = message {
            if self.follower.leader == Some((from, term)) {
                self.vote(|election, voter| election.on_resigned(voter, term, heir));
            }
            return;
        }
        if !self.heed(from, term) {
            return;
        }
        let cx = &mut self.cx;
        self.follower.follow(cx, from, term);
        match message {
            LeaderMessage::Heartbeat(heartbeat) => {
                self.vote(|election, voter| election.on_heartbeat(voter, from, term, heartbeat));
                let cx = &mut self.cx;
                self.follower.on_heartbeat(cx, term, heartbeat);
                self.primaries.on_heartbeat(cx, heartbeat);
                self.store.advance_checkpoint(heartbeat.marks.checkpoint);
                self.store.advance_floor(heartbeat.marks.floor);
                self.store.on_grant(cx, (term, heartbeat.sent_us), heartbeat.disk_grant);
            }
            LeaderMessage::Roster { roster, checkpoint, floor } => {
                self.store.adopt(cx, roster, checkpoint);
                self.store.advance_floor(floor);
            }
            LeaderMessage::View(view) => {
                self.follower.on_view(view);
                self.adopt_cluster_state();
            }
            LeaderMessage::Recorded(recorded) => self.follower.on_recorded(recorded),
            LeaderMessage::Fingerprints(course, saved, logged) => self.cells.on_logged(course, saved, logged),
            LeaderMessage::Program(packed) => self.follower.on_program(cx, packed),
            LeaderMessage::NextProgram(packed, origins) => {
                self.cells.succession.on_offer(cx, packed.epoch, origins);
                self.follower.on_program(cx, packed);
                self.prepare_for_change();
            }
            LeaderMessage::Misfits(misfits) => self.follower.misfits = misfits,
            LeaderMessage::StillOffered(epoch) => {
                self.cells.succession.on_still_offered(cx, epoch);
                self.prepare_for_change();
            }
            LeaderMessage::Store { fragment, attempt } => {
                if crate::types::planted!(cx, AckBeforeSync) {
                    self.follower.on_synced(cx, [(term, attempt)]);
                }
                self.store.accept(fragment, attempt);
            }
            LeaderMessage::Spread(spread) => {
                for (to, message) in unfold(*spread, self.follower.cluster_state.as_ref()) {
                    match to == self.cx.me {
                        true => self.on_message(from, message),
                        false => {
                            let (class, bytes) = (message.class(), message.encode_alone(self.cx.bus.version()));
                            self.cx.bus.relay(from, to, (class, Haste::Prompt), bytes, self.cx.now.mono_us);
                        }
                    }
                }
            }
            LeaderMessage::Seed(seed) => {
                if let Some(cluster_state) =
                    self.follower.current().filter(|it| it.program.generation() == seed.generation)
                {
                    self.cells.on_seed(cx, cluster_state, seed);
                }
            }
            LeaderMessage::Latest(latest) => self.page_fetches.on_latest(&latest),
            LeaderMessage::Write(order) => {
                self.follower.current().into_iter().for_each(|it| self.cells.on_order(cx, it, &order))
            }
            LeaderMessage::Transfer(order) => self.cells.transfers.on_order(cx, term, *order),
            LeaderMessage::WantRoot(cell, wave) => {
                self.follower.current().into_iter().for_each(|it| self.cells.on_root_wanted(cx, it, cell, wave))
            }
            LeaderMessage::Answers { ticket, answers } => self.gateway.on_answers(cx, ticket, answers),
            LeaderMessage::Working { ticket } => self.gateway.on_working(ticket),
            LeaderMessage::Heard(serial, verdict) => self.cold.on_heard(term, serial, verdict),
            LeaderMessage::Audit(number) => self.on_audit(from, (term, number)),
            LeaderMessage::Code(order) => self.coder.on_order(cx, order),
            LeaderMessage::WantStock => self.follower.on_stock_wanted(cx),
            LeaderMessage::Surplus(waves) => self.store.give_up_surplus(cx, &waves),
            LeaderMessage::Repair(order) => self.cutter.on_order(*order),
            LeaderMessage::Succeed => self.vote(|election, voter| election.on_succeed(voter, term)),
            LeaderMessage::Resign { .. } | LeaderMessage::Refill { .. } | LeaderMessage::Cut(_) => {}
        }
    }
}
