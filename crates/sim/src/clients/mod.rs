//! The cluster's clients. Writers and sinks run the client library's own logic, and tell the ledger all that they hear.
//!
//! Clients reach every machine that has power, whatever the faults between nodes.

mod changes;
mod guides;
mod inquiries;
mod scans;
mod series;
mod sinks;
mod visits;
mod wire;
mod writers;

pub(crate) use wire::{Call, Response};

use crate::random::{Random, stream};
use crate::scenario::Scenario;
use crate::setup::{Batches, Setup};
use crate::time::{Micros, from_millis, from_seconds};
use crate::trace::{Actor, Kind};
use crate::world::{ClientEnv, Due, Stage};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use wavefront_client::logic::{Routes, Ticket};
use wavefront_core::{Refusal, Reply, RequestId};

pub(crate) struct Clients<'a> {
    /// One way, between any client and any node.
    pub delay: Micros,
    scenario: &'a Scenario,
    setup: &'a Setup<'a>,
    random: Random,
    scan_random: Random,
    batches: Peekable<Batches<'a>>,
    /// When the traffic began, and when it ends.
    traffic_span: [Micros; 2],
    /// Client 0 makes the one-off visits. The sinks follow, and then the writers.
    seats: Vec<Seat>,
    sinks: Vec<sinks::Sink>,
    writers: Vec<writers::Writer>,
    /// When each node last acknowledged a write.
    acknowledged_at: BTreeMap<usize, Micros>,
    operator: changes::Operator,
    calls: BTreeMap<RequestId, OpenCall>,
    calls_made: RequestId,
    final_read: visits::FinalRead,
}

/// What every client has.
struct Seat {
    routes: Routes,
    /// The earliest timer on the agenda.
    timer: Micros,
    /// The only node that it asks for now, if it is one of those that [`guides`] leads.
    guided_to: Option<usize>,
}

struct OpenCall {
    client: usize,
    node: usize,
    purpose: Purpose,
}

#[derive(Clone)]
enum Purpose {
    Write { writer: usize, ticket: Ticket },
    Stream { sink: usize, round: u32 },
    Visit(visits::Visit),
    Change(changes::Step),
}

const VISITOR: usize = 0;
pub(crate) const FIRST_SINK: usize = 1;

impl<'a> Clients<'a> {
    pub fn new(seed: u64, scenario: &'a Scenario, setup: &'a Setup<'a>) -> Self {
        Self {
            delay: from_millis(scenario.clients.delay_ms).max(1),
            scenario,
            setup,
            random: stream(seed, "clients", 0),
            scan_random: stream(seed, "scans", 1),
            batches: setup.batches().peekable(),
            traffic_span: [0, from_seconds(scenario.seconds)],
            seats: Vec::new(),
            sinks: Vec::new(),
            writers: Vec::new(),
            acknowledged_at: BTreeMap::new(),
            operator: Default::default(),
            calls: BTreeMap::new(),
            calls_made: 0,
            final_read: visits::FinalRead::NotAsked,
        }
    }

    pub fn start(&mut self, env: &mut ClientEnv) {
        self.traffic_span[0] = env.stage.now;
        self.add_seat(env, false);
        self.add_sinks(env);
        self.add_writers(env);
        self.add_operator(env);
        self.plan_visit(env);
    }

    fn add_seat(&mut self, env: &ClientEnv, guided: bool) -> usize {
        let mut routes = Routes::new(if guided { 1 } else { env.health.node_count() }, self.random.random());
        if !guided && self.random.random_bool(self.scenario.clients.at_leader) {
            routes.set_leader(env.health.leader());
        }
        (0..routes.usable()).for_each(|node| routes.set_zone(node, &(node % self.scenario.zones).to_string()));
        let guided_to = guided.then(|| self.serving_node(env));
        self.seats.push(Seat { routes, timer: Micros::MAX, guided_to });
        self.seats.len() - 1
    }

    pub fn add_node(&mut self) {
        for seat in self.seats.iter_mut().filter(|seat| seat.guided_to.is_none()) {
            seat.routes.add_node();
        }
    }

    fn is_storm_over(&self, env: &ClientEnv) -> bool {
        env.stage.now >= self.traffic_span[1]
    }

    fn call(&mut self, env: &mut ClientEnv, client: usize, node: usize, call: Call, purpose: Purpose) -> RequestId {
        self.calls_made += 1;
        let id = self.calls_made;
        env.stage
            .record(Actor::Client(client), Kind::Request, [id, node as u64], || format!("{call} (#{id} to n{node})"));
        env.stage.after(self.delay, Due::Call { node, id, call });
        self.calls.insert(id, OpenCall { client, node, purpose });
        id
    }

    fn cancel(&mut self, env: &mut ClientEnv, id: RequestId) {
        if let Some(OpenCall { client, node, .. }) = self.calls.remove(&id) {
            env.stage.record(Actor::Client(client), Kind::Request, [id, u64::MAX], || format!("cancel: #{id}"));
            env.stage.after(self.delay, Due::Call { node, id, call: Call::Cancel });
        }
    }

    /// All connections to the node close.
    pub fn on_node_lost(&mut self, stage: &mut Stage, node: usize) {
        for (&id, _) in self.calls.iter().filter(|(_, call)| call.node == node) {
            stage.after(self.delay, Due::Response { id, response: Response::Lost });
            stage.after(0, Due::Call { node, id, call: Call::Cancel });
        }
    }

    /// Clients over gRPC hear that a new leader is taking over.
    pub fn on_node_holding(&mut self, stage: &mut Stage, node: usize) {
        let mut told = BTreeSet::new();
        for (&id, call) in self.calls.iter().rev().filter(|(_, call)| call.node == node) {
            let listens = match call.purpose {
                Purpose::Write { writer, .. } => self.writers[writer].pipelined,
                Purpose::Stream { .. } => true,
                Purpose::Visit(_) | Purpose::Change(_) => false,
            };
            if listens && told.insert(call.client) {
                stage.after(self.delay, Due::Response { id, response: Response::Working });
            }
        }
    }

    pub fn on_response(&mut self, env: &mut ClientEnv, id: RequestId, response: Response) {
        let Some(OpenCall { client, node, purpose }) = self.calls.get(&id) else { return };
        let (client, node, purpose) = (*client, *node, purpose.clone());
        env.stage.record(Actor::Client(client), Kind::Reply, [id, response.digest()], || {
            format!("{response} (#{id} from n{node})")
        });
        if !matches!(
            (&purpose, &response),
            (Purpose::Stream { .. }, Response::Frame(_))
                | (Purpose::Stream { .. } | Purpose::Write { .. }, Response::Working)
        ) {
            self.calls.remove(&id);
        }
        if let Response::Reply(Reply::Refused(Refusal::SinkBehind(name))) = &response {
            let is_drain = matches!(purpose, Purpose::Visit(visits::Visit::Drain(_)));
            self.on_sink_blamed(env, name, node, is_drain);
        }
        env.health.lacks_room |= matches!(response, Response::Reply(Reply::Refused(Refusal::OutOfDisk)));
        match purpose {
            Purpose::Write { writer, ticket } => self.on_write_answered(env, writer, ticket, node, response),
            Purpose::Stream { sink, round } => self.on_stream(env, sink, round, response),
            Purpose::Change(step) => self.on_step_answered(env, step, node, response),
            Purpose::Visit(visit) => self.on_visit_answered(env, visit, node, response),
        }
    }

    fn set_timer(&mut self, env: &mut ClientEnv, client: usize, deadline: Micros) {
        let (timer, deadline) = (&mut self.seats[client].timer, deadline.max(env.stage.now));
        if deadline < *timer {
            *timer = deadline;
            env.stage.agenda.add(deadline, Due::ClientTimer(client));
        }
    }

    pub fn on_timer(&mut self, env: &mut ClientEnv, client: usize) {
        if self.seats[client].timer != env.stage.now {
            return;
        }
        self.seats[client].timer = Micros::MAX;
        match (client - 1).checked_sub(self.sinks.len()) {
            None => self.poll_sink(env, client - 1),
            Some(writer) => self.poll_writer(env, writer),
        }
    }

    /// The two promises that have a time limit.
    pub fn check_progress(&mut self, env: &mut ClientEnv) {
        self.guide(env);
        (0..self.sinks.len()).for_each(|sink| self.check_sink_lag(env, sink));
        (0..self.writers.len()).for_each(|writer| self.check_acknowledgements(env, writer));
    }

    pub fn final_wave(&self) -> Option<wavefront_core::Wave> {
        self.final_read.wave()
    }

    pub fn unsettled_batch(&self) -> Option<String> {
        let writer = self.writers.iter().find(|writer| writer.logic.unsettled() > 0)?;
        let seq = writer.logic.next_seq() - writer.logic.unsettled() as u64;
        Some(format!("batch {seq} of c{} is still not acknowledged", writer.client))
    }

    /// What some client still waits for, once the traffic has ended.
    pub fn unfinished_business(&mut self, env: &mut ClientEnv) -> Option<String> {
        if let Some(open) = self.unsettled_batch().or_else(|| self.unfinished_change()) {
            return Some(open);
        }
        if !self.read_everything(env) {
            return Some("no node has answered a read of all signals".into());
        }
        let goal = self.final_read.wave();
        let sink = self.sinks.iter().find(|sink| !sink.is_excused() && sink.logic.position() < goal)?;
        Some(format!("the sink c{} is at wave {:?}, not yet at {goal:?}", sink.client, sink.logic.position()))
    }
}
