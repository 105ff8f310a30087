//! Drives many [`WriterLogic`]s over one stream to each node.

use super::aliases::DIRECTORY;
use super::cluster::{Cluster, ClusterState};
use super::error::Failure;
use super::linger::Linger;
use super::link::{Event, Link, interpret};
use super::throttle::Throttle;
use super::{Batch, Client, Error};
use crate::logic::{Answer, BATCHES_IN_FLIGHT_MAX, Micros, NodeIndex, Outcome, Receipt, Ticket, WriterLogic};
use prost::bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::AddAssign;
use std::sync::Arc;
use tokio::sync::mpsc;
use wavefront_proto::{self as proto, RefusalCode, WRITERS_PER_STREAM_MAX};

const UNREAD_RESPONSES_MAX: usize = 1024;

/// A writer of one pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterId(u32);

/// Why batches were sent again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Retries {
    /// All sendings after a batch's first, those after a silence or a move included.
    pub resent: u64,
    pub overloaded: u64,
    pub sequence_gap: u64,
    pub unavailable: u64,
    pub connections_lost: u64,
}

impl AddAssign for Retries {
    fn add_assign(&mut self, other: Self) {
        self.resent += other.resent;
        self.overloaded += other.overloaded;
        self.sequence_gap += other.sequence_gap;
        self.unavailable += other.unavailable;
        self.connections_lost += other.connections_lost;
    }
}

impl Retries {
    pub fn count(&mut self, answer: &Answer) {
        match answer {
            Answer::Overloaded => self.overloaded += 1,
            Answer::SequenceGap { .. } => self.sequence_gap += 1,
            Answer::Unavailable => self.unavailable += 1,
            Answer::Lost => self.connections_lost += 1,
            Answer::Saved(_) | Answer::AlreadySaved | Answer::Rejected(_) | Answer::Unfit(_) | Answer::Forbidden(_) => {
            }
        }
    }
}

/// Many writers in the hands of one task, for gateways that want no channel or future for each batch.
/// [`Writer`](super::Writer) is built on it.
///
/// Call [`turn`](Self::turn) after a run of pushes, and whenever [`wait`](Self::wait) returns. Each batch carries a
/// token `T` that comes back with its outcome.
pub struct WriterPool<T> {
    cluster: Arc<Cluster>,
    writers: Vec<Member<T>>,
    free: Vec<u32>,
    /// The writers that have something to do in the next turn.
    stirred: Vec<u32>,
    alarms: BinaryHeap<Reverse<(Micros, u32)>>,
    routes_version: u64,
    links: BTreeMap<NodeIndex, Link>,
    links_opened: u64,
    /// Links in a row that were given up as stuck.
    relinks: u32,
    /// The graph in force, once a node has refused the numbers of another.
    graph: Option<u64>,
    events: (mpsc::Sender<Event>, mpsc::Receiver<Event>),
    arrived: Vec<Event>,
    unsettled: usize,
    throttle: Throttle,
    linger: Linger,
    retries: Retries,
}

struct Member<T> {
    name: String,
    logic: WriterLogic<(Bytes, T)>,
    /// Tells this writer from earlier ones that had its number.
    generation: u32,
    /// The earliest of its entries in `alarms`.
    alarm: Micros,
    first_unsent: u64,
    is_stirred: bool,
    is_leaving: bool,
}

impl<T> WriterPool<T> {
    pub fn new(client: &Client) -> Self {
        Self::on(client.cluster.clone())
    }

    pub(super) fn on(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            writers: Vec::new(),
            free: Vec::new(),
            stirred: Vec::new(),
            alarms: BinaryHeap::new(),
            routes_version: 0,
            links: BTreeMap::new(),
            links_opened: 0,
            relinks: 0,
            graph: None,
            events: mpsc::channel(UNREAD_RESPONSES_MAX),
            arrived: Vec::new(),
            unsettled: 0,
            throttle: Throttle::new(),
            linger: Linger::default(),
            retries: Retries::default(),
        }
    }

    /// Adds a writer whose next batch is `next_seq`, which is 1 for a new name.
    pub fn add(&mut self, name: &str, next_seq: u64) -> Result<WriterId, Error> {
        check_name(name)?;
        let number = self.free.pop().unwrap_or(self.writers.len() as u32);
        if number >= WRITERS_PER_STREAM_MAX {
            return Err(Error::Invalid(format!("a client may have {WRITERS_PER_STREAM_MAX} writers at a time")));
        }
        let member = Member {
            name: name.into(),
            logic: WriterLogic::new(number.into(), next_seq, BATCHES_IN_FLIGHT_MAX),
            generation: self.writers.get(number as usize).map_or(0, |old| old.generation.wrapping_add(1)),
            alarm: Micros::MAX,
            first_unsent: next_seq,
            is_stirred: false,
            is_leaving: false,
        };
        match self.writers.get_mut(number as usize) {
            Some(old) => *old = member,
            None => self.writers.push(member),
        }
        Ok(WriterId(number))
    }

    /// Lets the writer go once its batches are settled. Its id must not be used again.
    pub fn remove(&mut self, writer: WriterId) {
        self.writers[writer.0 as usize].is_leaving = true;
        self.stir(writer.0);
    }

    /// Whether the writer has fewer than 64 batches unsettled.
    pub fn has_room(&self, writer: WriterId) -> bool {
        !self.writers[writer.0 as usize].logic.is_full()
    }

    /// Whether the cluster is overloaded and this pool has its share of batches unsettled. Wait with further ones, or
    /// drop them, so that those which were refused get through.
    pub fn is_throttled(&self) -> bool {
        !self.throttle.allows_more(self.unsettled)
    }

    /// Gives the batch its `seq`. Fails if it is invalid or the writer has no room.
    pub fn push(&mut self, writer: WriterId, batch: &Batch, token: T) -> Result<u64, Error> {
        if !batch.names.is_empty() {
            return Err(Error::Invalid(
                "a pool saves no names: call `Client::save_names`, and write their keys".into(),
            ));
        }
        self.push_encoded(writer, batch.encode()?, token)
    }

    pub(super) fn push_encoded(&mut self, writer: WriterId, batch: Bytes, token: T) -> Result<u64, Error> {
        let logic = &mut self.writers[writer.0 as usize].logic;
        logic.set_batch_bytes(batch.len());
        let seq = logic.push((batch, token));
        let seq =
            seq.map_err(|_| Error::Invalid(format!("the writer has {BATCHES_IN_FLIGHT_MAX} batches unsettled")))?;
        self.unsettled += 1;
        self.stir(writer.0);
        Ok(seq)
    }

    /// Batches of all writers that have no outcome yet.
    pub fn unsettled(&self) -> usize {
        self.unsettled
    }

    pub fn retries(&self) -> Retries {
        self.retries
    }

    /// Returns when there is work for a turn. Dropping this future loses nothing.
    pub async fn wait(&mut self) {
        if !self.stirred.is_empty() {
            return;
        }
        let receive = self.events.1.recv_many(&mut self.arrived, UNREAD_RESPONSES_MAX);
        match self.alarms.peek().map(|&Reverse((at, _))| at).into_iter().chain(self.linger.deadline()).min() {
            Some(at) => _ = tokio::time::timeout_at(self.cluster.instant(at), receive).await,
            None => _ = receive.await,
        }
    }

    /// Takes in answers, reports each writer's outcomes in order of `seq`, and sends what is due.
    pub fn turn(&mut self, mut settle: impl FnMut(T, Result<Receipt, Error>)) {
        let cluster = self.cluster.clone();
        let mut outcomes = Vec::new();
        self.work(cluster.now(), &mut cluster.lock(), &mut outcomes);
        for ((_, token), outcome) in outcomes {
            settle(token, outcome.into());
        }
    }

    fn work(&mut self, now: Micros, state: &mut ClusterState, outcomes: &mut Vec<((Bytes, T), Outcome)>) {
        self.throttle.review(now, self.unsettled);
        self.arrived.extend(std::iter::from_fn(|| self.events.1.try_recv().ok()));
        for event in std::mem::take(&mut self.arrived) {
            self.on_event(now, state, event);
        }
        while let Some(&Reverse((at, number))) = self.alarms.peek().filter(|alarm| alarm.0.0 <= now) {
            self.alarms.pop();
            if self.writers[number as usize].alarm == at {
                self.writers[number as usize].alarm = Micros::MAX;
                self.stir(number);
            }
        }
        self.drop_stuck_links(now, state);
        let mut stirred = std::mem::take(&mut self.stirred);
        stirred.drain(..).for_each(|number| self.serve(now, state, number, outcomes));
        self.stirred = stirred;
        if self.linger.poll_send(now) {
            let clogged: Vec<_> =
                self.links.iter_mut().filter_map(|(&node, link)| (!link.flush()).then_some(node)).collect();
            clogged.into_iter().for_each(|node| self.on_lost(now, state, node));
        }
        if std::mem::replace(&mut self.routes_version, state.routes.version()) != state.routes.version() {
            (0..self.writers.len() as u32).for_each(|number| self.stir_if_busy(number));
        }
    }

    fn on_event(&mut self, now: Micros, state: &mut ClusterState, Event { node, link, response }: Event) {
        let response = match response {
            Ok(response) => response,
            Err(_) if self.links.get(&node).is_none_or(|open| open.id != link) => return,
            Err(Failure::Final(Error::Denied(cause))) => return self.on_denied(node, &cause),
            Err(Failure::OtherCluster(cause)) if state.routes.handle_other_cluster(now, node) => {
                return self.on_denied(node, &cause);
            }
            Err(_) => return self.on_lost(now, state, node),
        };
        if response.is_holding {
            self.links.entry(node).and_modify(|link| link.stuck_since = Some((now, state.routes.patience_us(now))));
            return self.writers.iter_mut().for_each(|member| member.logic.handle_holding(now, node));
        }
        if response.answers.is_empty() {
            return self.on_arriving(now, state, node);
        }
        let is_served =
            |answer: &proto::Answer| answer.refusal.as_ref().is_none_or(|it| it.code() != RefusalCode::Unavailable);
        if let Some(link) = self.links.get_mut(&node).filter(|_| response.answers.iter().any(is_served)) {
            (link.stuck_since, self.relinks) = (None, 0);
        }
        if response.is_crowded {
            state.handle_crowded(now);
        }
        for answer in response.answers {
            let (number, generation) = (answer.writer, (answer.tag >> 32) as u32);
            let member = self.writers.get_mut(number as usize);
            let Some(member) = member.filter(|member| member.generation == generation) else { continue };
            let ticket = Ticket { node, seq: answer.seq, round: answer.tag as u32 };
            if let Some(refusal) = answer.refusal.as_ref().filter(|it| it.code() == RefusalCode::OtherGraph) {
                self.graph = Some(refusal.expected);
                self.links.entry(node).and_modify(|link| link.told.clear());
            }
            if let Some(refusal) = &answer.refusal
                && matches!(refusal.code(), RefusalCode::Overloaded | RefusalCode::Unavailable)
            {
                state.last_deferral.clone_from(&refusal.message);
            }
            let answer = interpret(answer);
            self.retries.count(&answer);
            match answer {
                Answer::Saved(_) => {
                    self.throttle.handle_saved();
                    self.linger.handle_saved(now, (number, ticket.seq));
                }
                Answer::Overloaded => {
                    self.throttle.handle_overloaded(now, self.unsettled, state.routes.patience_us(now));
                }
                _ => {}
            }
            member.logic.handle_answer(now, &mut state.routes, ticket, answer);
            self.stir(number);
        }
    }

    fn on_arriving(&mut self, now: Micros, state: &mut ClusterState, node: NodeIndex) {
        self.writers.iter_mut().for_each(|member| member.logic.handle_arriving(now, &mut state.routes, node));
        self.links.entry(node).and_modify(|link| link.stuck_since = Some((now, state.routes.patience_us(now))));
    }

    /// Behind a load balancer, only a new connection leads to another node. Each gets twice as long as the last, in
    /// case the whole cluster is slow.
    fn drop_stuck_links(&mut self, now: Micros, state: &mut ClusterState) {
        let is_over = |(since, patience_us): (Micros, Micros)| {
            since + (patience_us.max(state.routes.patience_us(now)) << (1 + self.relinks.min(4))) <= now
        };
        let is_stuck = |link: &Link| link.stuck_since.is_some_and(is_over);
        let is_doubted = |node| state.may_be_a_balancer(node) && state.routes.is_blamed(node);
        let stuck = self.links.iter().find(|&(&node, link)| is_doubted(node) && is_stuck(link));
        if let Some((&node, _)) = stuck {
            self.relinks += 1;
            self.on_lost(now, state, node);
        }
    }

    fn on_denied(&mut self, node: NodeIndex, cause: &str) {
        self.links.remove(&node);
        for number in 0..self.writers.len() as u32 {
            self.writers[number as usize].logic.handle_denied(node, cause);
            self.stir_if_busy(number);
        }
    }

    fn on_lost(&mut self, now: Micros, state: &mut ClusterState, node: NodeIndex) {
        self.links.remove(&node);
        self.retries.count(&Answer::Lost);
        state.routes.handle_lost(now, node);
        for number in 0..self.writers.len() as u32 {
            self.writers[number as usize].logic.handle_lost(now, &mut state.routes, node);
            self.stir_if_busy(number);
        }
    }

    fn serve(&mut self, now: Micros, state: &mut ClusterState, number: u32, outcomes: &mut Vec<((Bytes, T), Outcome)>) {
        let member = &mut self.writers[number as usize];
        member.is_stirred = false;
        while let Some(settled) = member.logic.poll_settled() {
            self.unsettled -= 1;
            outcomes.push((settled.batch, settled.outcome));
        }
        while let Some(attempt) = member.logic.poll_send(now, &mut state.routes) {
            let Ticket { node, seq, round } = attempt.ticket;
            self.retries.resent += u64::from(seq < member.first_unsent);
            member.first_unsent = member.first_unsent.max(seq + 1);
            let link = self.links.entry(node).or_insert_with(|| {
                self.links_opened += 1;
                Link::open(self.links_opened, node, state.dial(node), self.events.0.clone())
            });
            link.stuck_since.get_or_insert_with(|| (now, state.routes.patience_us(now)));
            self.linger.handle_batch(now, (number, seq));
            if let Some(graph) = self.graph {
                let aliases = DIRECTORY.lock().aliases(&attempt.batch.0, graph, &mut link.told);
                aliases.into_iter().for_each(|alias| link.add_alias(alias));
            }
            let writer_name = link.introduce(number, member.generation, &member.name);
            let tag = u64::from(member.generation) << 32 | u64::from(round);
            link.add(proto::Batch { writer: number, writer_name, seq, tag, updates: attempt.batch.0.clone() });
        }
        if let Some(at) = member.logic.deadline().filter(|&at| at < member.alarm) {
            member.alarm = at;
            self.alarms.push(Reverse((at, number)));
        }
        if member.is_leaving && member.logic.unsettled() == 0 {
            member.is_leaving = false;
            self.free.push(number);
        }
    }

    fn stir_if_busy(&mut self, number: u32) {
        if self.writers[number as usize].logic.unsettled() > 0 {
            self.stir(number);
        }
    }

    fn stir(&mut self, number: u32) {
        if !std::mem::replace(&mut self.writers[number as usize].is_stirred, true) {
            self.stirred.push(number);
        }
    }
}

/// On a stream, an empty name stands for the last one that the writer's number had, which may be another writer's.
pub(super) fn check_name(name: &str) -> Result<(), Error> {
    if name.is_empty() { Err(Error::Invalid("a writer's name must not be empty".into())) } else { Ok(()) }
}

impl From<Outcome> for Result<Receipt, Error> {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Saved(receipt) => Ok(receipt),
            Outcome::AlreadySaved => Err(Error::AlreadySaved),
            Outcome::Rejected(cause) => Err(Error::Rejected(cause)),
            Outcome::Abandoned(cause) => Err(Error::Stopped(cause)),
        }
    }
}
