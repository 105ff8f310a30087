//! Puts a new program in force between two waves.
//!
//! All that is slow comes first, while waves go on: the program is cut, tried on the latest checkpoint, and unpacked by
//! every node. Then the leader closes no wave until it has the cells' states, cut anew. They go into the next block,
//! whole, so a log has either the old program or the new one.

use super::Leader;
use super::jobs::{Carry, Pack};
use super::placement::Placement;
use super::quarantine::Inspector;
use super::seeding::Seeding;
use crate::context::Context;
use crate::context::job::JobId;
use crate::dataflow::outlet::Outlet;
use crate::program::change::{Bridge, Prepare, STALE_PLAN, check_size};
use crate::program::{Apply, Program};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::message::{Answer, LeaderMessage, Message};
use crate::protocol::sharding;
use crate::protocol::state::{Found, Reach};
use crate::store::StateFetch;
use crate::types::timeout::{BEHIND, MEMORY_US, OPERATION_US, PROMISE};
use crate::types::{Micros, NodeId, Refusal};
use bytes::Bytes;
use rand::Rng;
use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use wavefront_graph::{SavedState, SignalId};

/// Waves go on under the old program if the states take this much longer than the trial did.
const HOLD_US: Micros = 700_000;
const HOLDS_MAX: u32 = 3;

pub struct Changes {
    stage: Stage,
    /// When the stage began.
    since_us: Micros,
    /// What was asked for, and by whom. `None` for a new cut of the same graph.
    apply: Option<Apply>,
    askers: Vec<(NodeId, u64)>,
    /// From the previous program to the present one.
    pub bridge: Option<Arc<Bridge>>,
    /// The size of cluster that the present cut suits.
    cut_for: usize,
    /// The cluster's size, and when that may be acted on.
    size: (usize, Micros),
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Fetches the latest checkpoint's blobs, for the trial.
    Fetching(Box<Checkpoint>, StateFetch),
    Preparing(JobId),
    Offering(Next),
    Holding(Next, Hold),
    Announcing,
}

struct Next {
    bridge: Arc<Bridge>,
    trial_us: Micros,
    /// When each node was last sent the program. `None` once it can run it.
    offers: BTreeMap<NodeId, Option<Micros>>,
    holds: u32,
}

enum Hold {
    Collecting,
    Fetching(Box<Checkpoint>, DedupTable, Box<StateFetch>),
    Carrying(JobId),
    Carried(Box<Checkpoint>, Bytes),
}

impl Changes {
    pub fn new(program: &Program) -> Self {
        let (stage, apply, askers, bridge) = Default::default();
        Self { stage, since_us: 0, apply, askers, bridge, cut_for: program.nodes, size: (0, 0) }
    }

    pub fn is_holding(&self) -> bool {
        matches!(self.stage, Stage::Holding(..))
    }

    fn enter(&mut self, cx: &Context, stage: Stage) {
        (self.stage, self.since_us) = (stage, cx.mono_us());
    }
}

impl Leader {
    /// A node asks again and again until it has the outcome. One whose change must wait its turn is not remembered.
    pub(super) fn on_apply(&mut self, cx: &mut Context, from: NodeId, ticket: u64, apply: Apply) {
        self.send(cx, from, LeaderMessage::Working { ticket });
        let (changes, present) = (&mut self.changes, self.program.graph_id());
        if !matches!(changes.stage, Stage::Idle) {
            changes.askers.extend((changes.apply.as_ref() == Some(&apply)).then_some((from, ticket)));
            return;
        }
        changes.askers.push((from, ticket));
        if apply.graph_id() == present {
            changes.enter(cx, Stage::Announcing);
        } else if apply.base != present {
            self.refuse_change(cx, Refusal::Invalid(STALE_PLAN.into()));
        } else {
            self.prepare(cx, Some(apply));
        }
    }

    fn prepare(&mut self, cx: &mut Context, apply: Option<Apply>) {
        let latest = self.checkpoints.latest.clone();
        let (bytes, fetch) =
            (latest.bytes(), StateFetch::new(cx, latest.cells.clone(), Reach::Chunks, Found::default()));
        self.changes.apply = apply;
        self.changes.enter(cx, Stage::Fetching(latest, fetch));
        // Fetching that much would only burden the cluster.
        if let Err(cause) = check_size(bytes / 2) {
            self.refuse_change(cx, Refusal::Invalid(cause));
        }
    }

    fn try_out(&mut self, cx: &mut Context, cells: Option<Vec<SavedState>>) {
        let (old, apply) = (self.program.clone(), self.changes.apply.clone());
        let (nodes, entropy) = (self.membership.cluster_size(), cx.rng.random());
        let leader = cx.profile.name.clone();
        let job = cx.work(Prepare { old, apply, nodes, entropy, leader, cells });
        self.changes.enter(cx, Stage::Preparing(job));
    }

    pub fn on_prepared(&mut self, cx: &mut Context, job: JobId, bridge: Result<Arc<Bridge>, String>, took_us: Micros) {
        if !matches!(self.changes.stage, Stage::Preparing(preparing) if preparing == job) {
            return;
        }
        match bridge {
            Err(cause) => self.refuse_change(cx, Refusal::Invalid(cause)),
            Ok(bridge) if self.changes.apply.is_none() && bridge.new.has_the_cut_of(&bridge.old) => {
                (self.changes.cut_for, self.changes.stage) = (bridge.new.nodes, Stage::Idle);
            }
            Ok(bridge) => {
                self.changes.stage = Stage::Offering(Next { bridge, trial_us: took_us, offers: [].into(), holds: 0 });
                self.review_change(cx);
            }
        }
    }

    /// A reactor that hangs or crashes as it starts or migrates costs only the change.
    pub fn on_stuck(&mut self, cx: &mut Context, job: JobId, reactor: SignalId, cause: &str) {
        if !matches!(self.changes.stage, Stage::Preparing(own) | Stage::Holding(_, Hold::Carrying(own)) if own == job) {
            return;
        }
        let edited = self.changes.apply.as_ref().and_then(|it| self.program.graph().edited_as_packed(&it.edit).ok());
        let name = edited.map(|edited| edited.graph.name(reactor).to_string()).unwrap_or_default();
        self.refuse_change(cx, Refusal::Invalid(format!("reactor {name:?} cannot be started: {cause}")));
    }

    /// A node's word on whether it can run the program that it was sent.
    pub(super) fn on_fit(&mut self, cx: &mut Context, from: NodeId, epoch: u64, verdict: Result<(), String>) {
        let Stage::Offering(next) = &mut self.changes.stage else { return };
        match (verdict, self.membership.roster.member(from)) {
            _ if epoch != next.bridge.new.epoch() => {}
            (Ok(()), _) => _ = next.offers.insert(from, None),
            (Err(cause), Some(member)) => {
                self.refuse_change(cx, Refusal::Invalid(format!("on {}, {cause}", member.profile.name)));
            }
            (Err(_), None) => {}
        }
    }

    /// Whether the next wave is to be the old program's last.
    pub(super) fn is_change_due(&self, cx: &Context) -> bool {
        let Stage::Offering(next) = &self.changes.stage else { return false };
        let waited_us = cx.since(self.changes.since_us);
        let is_passed_over = |node| waited_us > MEMORY_US + next.trial_us && self.peers.is_slow(node);
        // Between two holds, a runner that is missing can be replaced.
        (next.holds == 0 || waited_us > PROMISE.base_us)
            && self.checkpoints.is_idle()
            && self.peers.up().all(|(node, _)| next.offers.get(&node) == Some(&None) || is_passed_over(node))
    }

    pub(super) fn hold_waves(&mut self, cx: &mut Context) {
        if let Stage::Offering(next) = take(&mut self.changes.stage) {
            cx.debug("change_started", format!("after wave {}", self.sequencer.last + 1));
            self.changes.enter(cx, Stage::Holding(next, Hold::Collecting));
        }
    }

    /// Every cell's state has come, for an ordinary checkpoint or for the change.
    pub(super) fn on_collected(&mut self, cx: &mut Context, draft: Box<Checkpoint>, mut dedup_table: DedupTable) {
        let Stage::Holding(next, hold) = &mut self.changes.stage else {
            return self.checkpoints.pack(cx, draft, dedup_table);
        };
        dedup_table.lift_quarantines(&next.bridge);
        let fetch = StateFetch::new(cx, draft.states().cloned().collect(), Reach::Chunks, Found::default());
        *hold = Hold::Fetching(draft, dedup_table, fetch.into());
    }

    pub fn on_carried(&mut self, cx: &mut Context, job: JobId, carried: Result<(Box<Checkpoint>, Bytes), String>) {
        let Stage::Holding(_, hold) = &mut self.changes.stage else { return };
        match carried {
            _ if !matches!(hold, Hold::Carrying(carrying) if *carrying == job) => {}
            Ok((checkpoint, bytes)) => *hold = Hold::Carried(checkpoint, bytes),
            Err(cause) => {
                self.peers.excuse_hold(cx, self.changes.since_us);
                self.refuse_change(cx, Refusal::Invalid(cause));
            }
        }
    }

    /// Takes the steps that must not wait for a tick.
    pub(super) fn advance_change(&mut self, cx: &mut Context) {
        match &mut self.changes.stage {
            Stage::Fetching(latest, fetch) => {
                if let Ok(Some(found)) = fetch.poll(cx) {
                    // A cluster's first states leave out all that starts afresh.
                    let cells =
                        latest.cells.iter().map(|state| state.open(&found).ok().filter(|_| latest.wave > 0)).collect();
                    self.try_out(cx, cells);
                }
            }
            Stage::Holding(Next { bridge, .. }, hold @ Hold::Fetching(..)) => {
                if let Hold::Fetching(_, _, fetch) = hold
                    && let Ok(Some(found)) = fetch.poll(cx)
                    && let Hold::Fetching(draft, dedup_table, _) = std::mem::replace(hold, Hold::Collecting)
                {
                    let shards = sharding::shard_count(&cx.settings, bridge.new.graph(), bridge.new.nodes);
                    *hold = Hold::Carrying(cx.work(Carry {
                        pack: Pack { draft, dedup_table },
                        bridge: bridge.clone(),
                        shards,
                        found,
                    }));
                }
            }
            // With the old program's waves all saved, no later leader needs to run that program again.
            Stage::Holding(_, Hold::Carried(..)) if self.saver.saved == self.sequencer.last => self.switch(cx),
            Stage::Announcing if self.saver.saved > self.checkpoints.latest.since => {
                let is_known = self.peers.up().all(|(_, peer)| peer.generation == Some(self.program.generation()));
                if is_known || cx.since(self.changes.since_us) > PROMISE.base_us {
                    self.end_change(Answer::Applied(self.checkpoints.latest.since + 1));
                }
            }
            _ => {}
        }
    }

    fn switch(&mut self, cx: &mut Context) {
        let Stage::Holding(Next { bridge, .. }, Hold::Carried(checkpoint, bytes)) = take(&mut self.changes.stage)
        else {
            return;
        };
        let (program, held_ms) = (bridge.new.clone(), cx.since(self.changes.since_us) / 1000);
        let (wave, cells) = (self.sequencer.last + 1, program.cells.len());
        let name = if self.changes.apply.is_some() { "graph_changed" } else { "graph_recut" };
        cx.info(name, format!("from wave {wave}, in {cells} cells, after a hold of {held_ms} ms"));
        let shards = checkpoint.deduplicators.len();
        if shards != self.shards() {
            self.dedup_table = DedupTable::decode(&checkpoint.dedup_table).expect("it was encoded just now");
        }
        let assignments = self.placement.after_change(&bridge, shards);
        self.checkpoints.switch(checkpoint, bytes);
        self.dedup_table.lift_quarantines(&bridge);
        (self.sequencer.tail, self.sequencer.shares) = (Default::default(), Outlet::new(self.sequencer.last, true));
        self.placement = Placement::new(cx, &program, shards, assignments, take(&mut self.placement.keepers));
        self.inspector = Inspector::new(&program, &[]);
        self.seeding = Seeding::new(cx, &program, &[]);
        self.pace.restart(cells + shards, self.sequencer.last);
        self.peers.excuse_hold(cx, self.changes.since_us);
        self.peers.forget_runners();
        (self.changes.bridge, self.changes.cut_for, self.program) = (Some(bridge), program.nodes, program);
        self.changes.enter(cx, Stage::Announcing);
        self.publish(cx);
        self.close_wave(cx);
    }

    /// Looks at time-outs, and at the cluster's size.
    pub(super) fn review_change(&mut self, cx: &mut Context) {
        let (size, waited_us) = (self.membership.cluster_size(), cx.since(self.changes.since_us));
        if size != self.changes.size.0 {
            // The graph is cut anew only for a size that stands.
            self.changes.size = (size, cx.mono_us() + PROMISE.base_us);
        }
        let is_misfit = size >= 2 * self.changes.cut_for || 2 * size <= self.changes.cut_for;
        // A new runner is not started beside one that hangs, so only those that exist count.
        let hangs = |(cell, nodes): (_, &Vec<NodeId>)| {
            let runners = nodes.iter().filter_map(|&node| self.peers.runner(node, cell));
            runners.map(|runner| runner.stuck.is_some()).min() == Some(true)
        };
        let is_hung = self.changes.is_holding() && (0..).zip(&self.placement.assignments).any(hangs);
        match &mut self.changes.stage {
            Stage::Idle if is_misfit && cx.mono_us() >= self.changes.size.1 => {
                self.changes.size.1 = cx.mono_us() + OPERATION_US / 2;
                self.prepare(cx, None);
            }
            Stage::Fetching(..) | Stage::Preparing(_) | Stage::Offering(_) if waited_us > OPERATION_US => {
                self.refuse_change(cx, Refusal::Unavailable("the nodes did not get ready for the change".into()));
            }
            Stage::Offering(Next { bridge, offers, trial_us, .. }) => {
                let is_due = |sent_us: &Micros| cx.since(*sent_us) > BEHIND.base_us + *trial_us;
                let is_owed = |node: &NodeId| offers.get(node).is_none_or(|sent| sent.as_ref().is_some_and(is_due));
                let owed: Vec<NodeId> = self.peers.up().map(|(node, _)| node).filter(is_owed).collect();
                offers.extend(owed.iter().map(|&node| (node, Some(cx.mono_us()))));
                if !owed.is_empty() {
                    cx.bus.multicast(
                        owed,
                        &Message::FromLeader(self.term, LeaderMessage::Program(bridge.packed.clone())),
                    );
                }
            }
            // Only a new wave can quarantine the reactor.
            Stage::Holding(..) if is_hung => self.give_up_hold(cx),
            Stage::Holding(next, _) if waited_us > HOLD_US + next.trial_us + 2 * self.peers.round_trip_max_us() => {
                self.give_up_hold(cx);
            }
            _ => {}
        }
    }

    fn give_up_hold(&mut self, cx: &mut Context) {
        let Stage::Holding(next, _) = take(&mut self.changes.stage) else { return };
        cx.debug("change_put_off", format!("after wave {}", self.sequencer.last));
        self.checkpoints.abandon();
        self.peers.excuse_hold(cx, self.changes.since_us);
        match next.holds + 1 {
            HOLDS_MAX => self.refuse_change(cx, Refusal::Unavailable("the cells are too far behind to change".into())),
            holds => self.changes.enter(cx, Stage::Offering(Next { holds, ..next })),
        }
    }

    fn refuse_change(&mut self, cx: &mut Context, refusal: Refusal) {
        cx.info("change_refused", refusal.to_string());
        self.end_change(Answer::Refused(refusal));
    }

    fn end_change(&mut self, answer: Answer) {
        (self.changes.stage, self.changes.apply) = (Stage::Idle, None);
        for (node, ticket) in take(&mut self.changes.askers) {
            self.desk.answer_after(self.sequencer.last + 1, node, ticket, vec![answer.clone()]);
        }
    }
}
