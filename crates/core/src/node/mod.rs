//! The node: its parts, and the order in which they act.

mod audit;
mod concealing;
mod identity;
pub(crate) mod invariant;
mod jobs;
mod joining;
mod messages;
mod problems;
mod readiness;
mod state_sizes;
mod status;
mod version;

use crate::context::job::JobId;
use crate::context::{Context, Input, Output};
use crate::control::{Cutter, Foundation, Leader};
use crate::dataflow::Cells;
use crate::history::replay::Replayed;
use crate::ingest::gateway::{Askers, Gateway};
use crate::ingest::primary::Primaries;
use crate::log::election::{Election, Voter};
use crate::log::follower::Follower;
use crate::log::founding::Founding;
use crate::log::store::{Store, Stored};
use crate::program::Genesis;
use crate::protocol::feeds::FromHub;
use crate::protocol::message::{AsOf, Message, Question};
use crate::protocol::view::Footing;
use crate::protocol::{Command, Reply, Request, RequestId};
use crate::serve::inquiries::Inquiries;
use crate::serve::{Feeds, Surroundings};
use crate::store::ColdStore;
use crate::store::PageFetches;
use crate::store::stripe_coder::StripeCoder;
use crate::types::timeout::TICK_US;
use crate::types::{Config, Memory, Micros, NodeId, Now, Refusal, StartError};
use std::collections::BTreeSet;
use std::sync::Arc;
use wavefront_graph::Kinds;

const NOT_INTACT: &str = "this node knows that its data folder is empty, old or damaged: start it on the right one, \
                          bring the silent nodes back, or risk acknowledged writes with `recover --vouch --accept-loss`. \
                          If it has logged `folder_in_doubt`, that line names a way that loses nothing";

/// One member of a cluster.
///
/// A driver calls [`Node::handle`] for all inputs that are ready, then [`Node::flush`], and carries out the outputs.
/// It calls `flush` again after further inputs, or by the time that the last call returned.
pub struct Node {
    cx: Context,
    join: Vec<NodeId>,
    /// Those of them that are of another cluster.
    strangers: BTreeSet<NodeId>,
    /// The node that is to found the cluster, if another has named it.
    founder: Option<Arc<str>>,
    /// The founder that waits for this node to sync its invitation.
    inviter: Option<NodeId>,
    store: Store,
    cold: ColdStore,
    coder: StripeCoder,
    cutter: Cutter,
    auditing: audit::Auditing,
    follower: Follower,
    election: Election,
    founding: Option<Founding>,
    foundation: Option<Box<Foundation>>,
    leader: Option<Box<Leader>>,
    gateway: Gateway,
    cells: Cells,
    page_fetches: PageFetches,
    primaries: Primaries,
    sinks: Feeds,
    inquiries: Inquiries,
    /// Whether a leader has called this run whole.
    was_whole: bool,
    tick_us: Micros,
    hello_us: Micros,
    fork_warning_us: Micros,
    /// The refusals of other releases that it has lately logged, each with when.
    refusals: Vec<(String, Micros)>,
}

impl Node {
    /// `genesis` founds a cluster, unless the disk shows that this node already belongs to one.
    pub fn new(
        config: Config,
        kinds: Kinds,
        stored: Stored,
        genesis: Option<Genesis>,
        now: Now,
    ) -> Result<Self, StartError> {
        let mut cx = Context::new(&config, kinds, now);
        let mut store = Store::new(&mut cx, &config, stored)?;
        let (join, genesis) = joining::start(&mut cx, &config, &mut store, genesis)?;
        let follower = Follower::default();
        let election = Election::new(&mut Voter { cx: &mut cx, store: &mut store, follower: &follower });
        let (founding, leader, gateway, cells, primaries, sinks, inquiries) = Default::default();
        let (tick_us, hello_us) = (now.mono_us, now.mono_us);
        let mut node = Self {
            cx,
            join,
            strangers: BTreeSet::new(),
            founder: None,
            inviter: None,
            store,
            cold: ColdStore::default(),
            coder: StripeCoder::default(),
            cutter: Cutter::default(),
            auditing: Default::default(),
            follower,
            election,
            founding,
            foundation: None,
            leader,
            gateway,
            cells,
            page_fetches: PageFetches::default(),
            primaries,
            sinks,
            inquiries,
            was_whole: false,
            tick_us,
            hello_us,
            fork_warning_us: 0,
            refusals: vec![],
        };
        node.founding = genesis.map(|genesis| Founding::new(&node.cx, genesis, node.hello()));
        Ok(node)
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.cx.now = now;
        match input {
            Input::Packet { bytes, .. } => {
                let len = bytes.len();
                if self.on_packet(bytes).is_err() {
                    self.cx.warn("bad_packet", format!("dropped {len} bytes that are no packet"));
                }
            }
            Input::PeerLost(node) => self.on_peer_lost(node),
            Input::Stop => self.leader.iter_mut().for_each(|leader| leader.on_stop(&mut self.cx)),
            Input::Reconnected(node) => self.cx.bus.net.on_reconnected(node),
            Input::Pulse { from, age_us } => self.election.on_pulse(&self.cx, from, age_us),
            Input::OtherCluster(node) => {
                self.on_other_cluster(node, identity::other_cluster("a node that this one was told to join"))
            }
            Input::Appended(outcome) => {
                let attempts = self.store.on_appended(&mut self.cx, outcome);
                self.follower.on_synced(&self.cx, attempts);
                self.vote(Election::on_synced);
            }
            Input::Read { token, chunks } => self.store.on_read(&mut self.cx, token, chunks),
            Input::Measured(measure) => self.store.on_measured(&mut self.cx, measure),
            Input::FilesRead { token, contents } => self.cold.on_read(&mut self.cx, token, contents),
            Input::Filed(filed) => self.cold.on_filed(&mut self.cx, filed),
            Input::Build(build) => self.follower.build = Some(build),
            Input::MemoryLimit(bytes) => {
                self.follower.symptoms.memory_mib = (bytes >> 20).try_into().unwrap_or(u32::MAX)
            }
            Input::ReadBudget(budget) => self.cx.read_budget = budget,
            Input::MemoryUse(memory_use) => {
                self.cells.is_memory_tight = memory_use.is_tight();
                self.follower.on_memory_use(&mut self.cx, memory_use);
            }
            Input::Memory(memory) => {
                self.follower.symptoms.memory = memory;
                match memory {
                    Memory::Ample => self.cx.info("memory_ample", "this node has enough memory again".to_owned()),
                    Memory::Low => self.cx.warn("memory_low", "add nodes or memory, or drop state".to_owned()),
                    Memory::Exhausted => {
                        self.cx.warn("memory_exhausted", "cells move off, or writes are refused".to_owned())
                    }
                }
            }
            Input::Done(done) => self.on_done(done),
            Input::PageWanted { token, page, has_room } => self.page_fetches.on_wanted(&self.cx, token, page, has_room),
            Input::Stuck { job, reactor, key, wave, cause } => {
                self.cx.bus.on_job_ended(job);
                // The job may be of an earlier program.
                let cluster_state = self.follower.cluster_state.as_ref().filter(|_| self.cells.has_job(job));
                let name = cluster_state.zip(reactor).map(|(it, id)| (it.program.graph(), id));
                let name = name.map_or("a reactor", |(graph, id)| graph.name(graph.visible(id)));
                self.cx.warn("reactor_stuck", format!("{name} in wave {wave}: {cause}"));
                self.on_replayed(job, Err(Refusal::Unavailable(cause.to_string())));
                self.on_laid_out(job, None);
                self.cells.extracts.on_stuck(job, cause.as_str());
                self.leader.iter_mut().for_each(|leader| leader.on_stuck(&mut self.cx, job, reactor, cause.as_str()));
                if let Some(reactor) = reactor {
                    self.cells.on_stuck(&self.cx, job, (reactor, key), wave, cause);
                }
            }
            Input::Request { id, request } => self.on_request(id, request),
            Input::Cancel(id) => self.inquiries.cancel(&mut self.cx, id),
            Input::FromHub(request) => self.on_feed_request(request),
        }
    }

    /// Tells what it took the driver to write this many small packets. Waves are paced by that.
    pub fn note_writes(&mut self, packets: usize, took_us: Micros) {
        self.cx.packet_cost.note(packets, took_us);
    }

    /// Returns the time by which it must be called again.
    pub fn flush(&mut self, now: Now, outputs: &mut Vec<Output>) -> Micros {
        self.cx.now = now;
        if now.mono_us >= self.tick_us {
            self.tick();
        }
        loop {
            while let Some(message) = self.cx.bus.local.pop_front() {
                self.on_message(self.cx.me, message);
            }
            self.advance();
            if self.cx.bus.local.is_empty() {
                break;
            }
        }
        self.follow_logged_version();
        self.store.flush(&mut self.cx);
        outputs.append(&mut self.cx.outputs);
        self.cx.bus.flush(now.mono_us, outputs);
        let wave_us = self.leader.as_ref().map_or(Micros::MAX, |leader| leader.deadline_us(&self.cx));
        self.tick_us
            .min(if self.foundation.is_none() { self.election.deadline_us() } else { Micros::MAX })
            .min(wave_us)
            .min(self.cx.bus.deadline_us())
            .min(self.primaries.deadline_us.unwrap_or(Micros::MAX))
    }

    fn advance(&mut self) {
        self.answer_invitation();
        if let Some(founding) = self.founding.take_if(|founding| founding.is_ready(&self.cx)) {
            let founders = founding.finish(&mut self.cx);
            self.foundation = Some(Foundation::new(&mut self.cx, founders).into());
        }
        if let Some(foundation) =
            self.foundation.take_if(|foundation| foundation.flush(&mut self.cx, &mut self.store, &mut self.coder))
        {
            let leader = Leader::found(&mut self.cx, *foundation);
            self.lead(leader);
        }
        if let Some(Err(reason)) = self.leader.as_mut().map(|leader| leader.flush(&mut self.cx)) {
            self.step_down(reason);
        }
        if !self.cx.bus.local.is_empty() {
            return;
        }
        if self.foundation.is_none() {
            self.vote(Election::flush);
        }
        if let Some(cluster_state) = &self.follower.cluster_state {
            self.cells.flush(&mut self.cx, cluster_state);
        }
        self.serve(|sinks, inquiries, around| {
            for (token, answer) in std::mem::take(&mut around.gateway.for_watches) {
                match inquiries.takes(token, &answer) {
                    true => inquiries.on_answer(around, token, answer),
                    false => sinks.on_answer(around, token, answer),
                }
            }
            sinks.flush(around);
            inquiries.flush(around);
        });
        let cluster = self.follower.current().filter(|_| self.election.has_leader()).zip(self.store.roster());
        let cluster = cluster.filter(|(cluster_state, roster)| roster.version.0 == cluster_state.view.term);
        self.primaries.deadline_us = None;
        self.page_fetches.flush(&mut self.cx, cluster.map(|(cluster_state, _)| cluster_state));
        if let Some((cluster_state, roster)) = cluster {
            self.primaries.flush(&mut self.cx, cluster_state, roster);
            self.cells.write_states(&mut self.cx, cluster_state, roster);
            self.coder.flush(&mut self.cx, roster.cluster, |digest| self.cells.planned(digest));
            self.cutter.flush(&mut self.cx, &cluster_state.view, roster);
            self.cx.blob_cache.flush(&mut self.cx.bus, &cluster_state.view, self.cx.now.mono_us);
            self.cx.stripe_cache.flush(&mut self.cx.bus, (&cluster_state.view, roster), self.cx.now.mono_us);
        }
        let leader = self.follower.leader.filter(|_| self.election.has_leader());
        self.cold.flush(&mut self.cx, self.store.roster().map(Arc::as_ref), leader);
        self.gateway.flush(&mut self.cx, leader, cluster.map(|(cluster_state, roster)| (cluster_state, &**roster)));
        self.store.on_cold_bytes(self.cold.filed_bytes());
        self.answer_audit();
        self.store.answer_cutters(&mut self.cx);
        let is_watching =
            self.sinks.is_watching() || self.inquiries.scans.is_watching() || self.primaries.is_watching(&self.cx);
        if self.follower.is_report_due(&self.cx, is_watching) {
            let runners = self.cells.reports(&self.cx);
            self.follower.report(&mut self.cx, &mut self.store, runners, is_watching, self.gateway.is_set_back());
        }
    }

    fn tick(&mut self) {
        let overslept_us = self.cx.since(self.tick_us);
        self.tick_us = self.cx.mono_us() + TICK_US;
        self.cx.bus.net.leader = self.follower.leader.map(|(leader, _)| leader);
        for _ in 0..self.cx.bus.tick(self.cx.now.mono_us, overslept_us, &mut self.cx.rng) {
            self.cx.debug("detour", String::new());
        }
        self.follower.on_tick(&mut self.cx, overslept_us);
        self.follower.symptoms.poor_links_percent = self.cx.bus.net.poor_links_percent(self.cx.now.mono_us);
        if let Some(leader) = &mut self.leader {
            leader.tick(&mut self.cx, overslept_us, self.follower.symptoms);
        }
        self.vote(Election::tick);
        if self.election.is_heartbeat_late(&self.cx) {
            self.follower.on_heartbeat_missed(&self.cx);
        }
        self.store.trim(&mut self.cx, self.follower.marks);
        self.store.scrub(&mut self.cx, self.follower.marks);
        self.gateway.tick(&mut self.cx);
        self.cx.blob_cache.tick(self.cx.now.mono_us);
        self.cx.stripe_cache.tick(self.cx.now.mono_us);
        self.cx.blob_loads.tick(self.cx.now.mono_us);
        self.page_fetches.tick(&self.cx);
        self.store.roster().into_iter().for_each(|roster| self.primaries.tick(&self.cx, roster));
        self.adopt_cluster_state();
        if let Some(cluster_state) = self.follower.current().filter(|_| self.election.has_leader()) {
            self.cells.tick(&mut self.cx, cluster_state);
        }
        match self.cut_off() {
            Some(refusal) => {
                self.sinks.refuse_all(&mut self.cx, &refusal);
                self.inquiries.on_cut_off(&mut self.cx, &refusal);
            }
            None => self.serve(|sinks, _, around| sinks.tick(around)),
        }
        self.greet();
    }

    fn on_request(&mut self, id: RequestId, request: Request) {
        if let Request::Command(command @ (Command::Vouch { .. } | Command::Recover { .. })) = &request {
            match command {
                Command::Recover { nodes, accepts_loss } => {
                    self.vote(|it, voter| it.recover(voter, nodes, *accepts_loss))
                }
                Command::Vouch { accepts_loss: false } if self.store.testimony(&self.cx).damaged => {
                    return self.cx.reply(id, Reply::Refused(Refusal::Invalid(NOT_INTACT.into())));
                }
                _ => {
                    self.cx.send(self.cx.me, Message::Vouch(self.cx.incarnation));
                    self.vote(Election::probe_again);
                }
            }
            return self.cx.reply(id, Reply::Done);
        }
        let needs_waves = match &request {
            Request::Inquire(inquiry) => !self.inquiries.continues_scan(inquiry),
            _ => !(request.is_for_a_sink() && self.are_waves_held()),
        };
        if let Some(refusal) = self.cut_off().filter(|_| needs_waves) {
            let is_write = matches!(request, Request::Write(_) | Request::WriteMany(_));
            let refusal = if is_write && self.lacks_disks() { Refusal::OutOfDisk } else { refusal };
            return self.cx.reply(id, Reply::Refused(refusal));
        }
        match request {
            Request::Write(_) | Request::WriteMany(_) if let Some(refusal) = self.refusal_of_writes() => {
                self.cx.reply(id, Reply::Refused(refusal))
            }
            Request::Write(batch) => self.gateway.write(&mut self.cx, (id, None), batch.epoch, batch.entry),
            Request::WriteMany(many) => {
                self.gateway.write(&mut self.cx, (id, Some(many.count)), many.epoch, many.entries)
            }
            Request::Command(command) => {
                self.ask(id, Question::Command(command, AsOf::Node(self.follower.marks.saved)))
            }
            Request::CommandAsOf(command, wave) => self.ask(id, Question::Command(command, AsOf::Client(wave))),
            Request::Apply(apply, Some(holder)) => self.ask(id, Question::ApplyBy(apply, holder)),
            Request::Apply(apply, None) => self.ask(id, Question::Apply(apply)),
            Request::ChangeLog => self.ask(id, Question::ChangeLog),
            Request::Raise(version) => self.ask(id, Question::Raise(version)),
            Request::Inquire(inquiry) => self.serve(|_, inquiries, around| inquiries.open(around, id, inquiry)),
        }
    }

    fn ask(&mut self, id: RequestId, question: Question) {
        self.gateway.ask(&self.cx, Askers::Clients(vec![(id, None)]), question);
    }

    fn on_feed_request(&mut self, request: FromHub) {
        match self.cut_off() {
            Some(refusal) => self.sinks.on_request(Err((&mut self.cx, refusal)), request),
            None => self.serve(|sinks, _, around| sinks.on_request(Ok(around), request)),
        }
    }

    fn on_replayed(&mut self, job: JobId, replayed: Replayed) {
        self.serve(|sinks, inquiries, around| {
            if let Some(replayed) = inquiries.on_replayed(around, job, replayed) {
                sinks.on_replayed(around, job, replayed);
            }
        });
    }

    fn on_peer_lost(&mut self, node: NodeId) {
        if !self.cx.bus.net.on_disconnected(node) {
            return;
        }
        if let Some(leader) = &mut self.leader {
            leader.on_peer_lost(&mut self.cx, node);
        }
        if self.heard_leader() == Some(node) {
            self.gateway.on_leader_lost();
        }
        self.vote(|election, voter| election.on_peer_lost(voter, node));
    }

    fn lead(&mut self, leader: Leader) {
        self.follower.learn(leader.program().clone());
        self.leader = Some(Box::new(leader));
    }

    fn step_down(&mut self, reason: &str) {
        if let Some(leader) = self.leader.take() {
            self.cx.info("stepped_down", reason.into());
            self.cx.bus.tree.clear();
            leader.resign(&mut self.cx);
        }
    }

    fn adopt_cluster_state(&mut self) {
        let Some(new) = self.follower.next_cluster_state(&mut self.cx) else { return };
        let old = self.follower.cluster_state.as_ref();
        self.sinks.on_cluster_state(&mut self.cx, old, &new);
        if old.is_none_or(|old| old.view.epoch != new.view.epoch) {
            self.cx.output(Output::Program(new.program.clone()));
        }
        let roster = self.store.roster().filter(|_| new.view.has_relays);
        self.cx.bus.groups = roster.map(|roster| new.groups(roster)).unwrap_or_default();
        for &node in old.iter().flat_map(|old| &old.view.up).filter(|&&node| !new.view.is_up(node)) {
            self.cx.bus.net.on_down(node);
        }
        let members = self.cx.bus.net.members.iter().copied();
        self.cx.bus.net.unwell = members.filter(|&node| !new.view.is_up(node) || new.view.is_slow(node)).collect();
        self.store.follow(&new.view);
        self.was_whole = self.was_whole || new.view.footing(self.cx.me).min(self.own_footing()) == Footing::Whole;
        self.cells.on_cluster_state(&mut self.cx, old, &new);
        self.primaries.on_cluster_state(&self.cx, old, &new);
        self.gateway.on_cluster_state(&mut self.cx, &new);
        self.follower.cluster_state = Some(new);
    }

    fn vote<T>(&mut self, act: impl FnOnce(&mut Election, &mut Voter) -> T) -> T {
        act(&mut self.election, &mut Voter { cx: &mut self.cx, store: &mut self.store, follower: &self.follower })
    }

    fn serve(&mut self, act: impl FnOnce(&mut Feeds, &mut Inquiries, &mut Surroundings)) {
        if let Some(cluster_state) = &self.follower.cluster_state {
            act(
                &mut self.sinks,
                &mut self.inquiries,
                &mut Surroundings {
                    cx: &mut self.cx,
                    cluster_state,
                    former: self.cells.former(),
                    gateway: &mut self.gateway,
                },
            );
        }
    }

    fn heard_leader(&self) -> Option<NodeId> {
        self.follower.leader.filter(|_| self.election.has_leader()).map(|(node, _)| node)
    }
}
