//! Puts a new program in force between two waves.
//!
//! All that is slow comes first, while waves go on: the program is made, and unpacked by every node. Then the leader
//! closes no wave until it has the new program's first checkpoint. That goes into the next block, whole, so a log has
//! either the old program or the new one. It is small, since it only leads to the states.

mod editors;
mod hold;
pub mod jobs;
mod raise;

use crate::context::Context;
use crate::context::job::JobId;
use crate::control::Leader;
use crate::control::checkpoints::pack::Pack;
use crate::control::disks::space::Allowance;
use crate::control::runners::placement::Placement;
use crate::control::runners::quarantine::Inspector;
use crate::control::sequencing::writers_turn::WritersTurn;
use crate::dataflow::outlet::Outlet;
use crate::program::change::Bridge;
use crate::program::moves::Evidence;
use crate::program::plan::CellId;
use crate::program::prepare::{Intent, Prepare, STALE_PLAN};
use crate::program::{Apply, Program, cell_state};
use crate::protocol::blob::Kept;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::message::{Answer, LeaderMessage, Message, TransferNews, TransferOrder};
use crate::protocol::sharding::Sharding;
use crate::protocol::state::{CellState, Found, Reach};
use crate::store::StateFetch;
use crate::types::timeout::{BEHIND, MEMORY_US, OPERATION_US, PROMISE};
use crate::types::{Micros, Moment, NodeId, Refusal, Version, Wave};
use editors::Editors;
use hold::Hold;
use jobs::{Carried, Refused};
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use wavefront_graph::{Recollections, SignalId, WaveTime};

/// Waves go on under the old program if a hold gets no further in this time, besides what its work is known to take.
/// Later holds get twice as long, in which a writer can find out which members it reaches.
const HOLD_US: Micros = 700_000;
const HOLDS_MAX: u32 = 3;
/// Every cell costs its messages in every wave, so past this many they get larger instead.
const PARTS_PER_NODE_MAX: usize = 4;
/// A hold may as well save what has changed in this time.
const UNSAVED_US_MAX: Micros = 40_000;
const EDITS_REMEMBERED: usize = 1_000;

pub struct Changes {
    stage: ChangeStage,
    /// When the stage began.
    since_us: Micros,
    /// When the nodes were last told what is on offer.
    confirmed_us: Micros,
    /// What was asked for, and by whom. `None` for a new cut of the same graph.
    apply: Option<Apply>,
    /// Or else the cluster version that was.
    raise: Option<Version>,
    askers: Vec<(NodeId, u64)>,
    editors: Editors,
    /// The editions that this leader's latest edits led from and to, the newest first.
    begun: VecDeque<(u64, u64)>,
    /// What the states told of the last edit that they refused, and when.
    refused: Option<(Evidence, Micros)>,
    /// From the previous program to the present one.
    pub bridge: Option<Arc<Bridge>>,
    /// The size of cluster that the present cut suits.
    cut_for: usize,
    /// The cluster's size, and when the cut may next be changed unasked.
    size: (usize, Micros),
    /// When a graph of an earlier release may next be put under the newest rules.
    rules_due_us: Micros,
    /// The one that began with the last change, if there are shards.
    writers_turn: Option<WritersTurn>,
    /// The size of each cell's state when it was last found to be of one piece.
    unsplit: BTreeMap<CellId, usize>,
}

#[derive(Default)]
enum ChangeStage {
    #[default]
    Idle,
    /// Fetches the heads of the cells that are to be split, for their signals' sizes.
    Weighing(BTreeMap<CellId, CellState>, Box<StateFetch>),
    Preparing(JobId),
    Offering(Next),
    Holding(Next, Box<Hold>),
    Announcing,
}

struct Next {
    bridge: Arc<Bridge>,
    /// How long the leader's jobs for it have taken.
    work_us: Micros,
    /// When each node was last sent the program. `None` once it can run it.
    offers: BTreeMap<NodeId, Option<Micros>>,
    holds: u32,
    /// How old the latest checkpoint was when the last one before the hold began.
    unsaved_us: Micros,
    /// How many checkpoints were begun while it was on offer.
    saves: u32,
    /// The job of a hold that was given up. The next hold waits for it, and allows for its time.
    late_job: Option<JobId>,
    /// Whether a hold was given up for a whole checkpoint.
    has_made_room: bool,
}

impl Changes {
    pub fn new(program: &Program) -> Self {
        let (stage, apply, askers, editors, begun, bridge, unsplit) = Default::default();
        let (since_us, refused, size, rules_due_us, writers_turn) = Default::default();
        let cut_for = program.nodes;
        Self {
            stage,
            since_us,
            confirmed_us: 0,
            refused,
            apply,
            raise: None,
            askers,
            editors,
            begun,
            bridge,
            cut_for,
            size,
            rules_due_us,
            writers_turn,
            unsplit,
        }
    }

    pub fn is_holding(&self) -> bool {
        matches!(self.stage, ChangeStage::Holding(..))
    }

    /// Whether a checkpoint is about to come for a change.
    pub fn is_near(&self) -> bool {
        matches!(self.stage, ChangeStage::Preparing(_) | ChangeStage::Offering(_))
    }

    /// Whether the checkpoint under way only has to add what has changed during the last.
    pub fn is_closing_in(&self) -> bool {
        self.is_holding() || matches!(self.stage, ChangeStage::Offering(Next { holds: 0, saves: 2.., .. }))
    }

    /// Whether checkpoints have begun that are to leave the hold little to write.
    pub fn is_saving_first(&self) -> bool {
        matches!(self.stage, ChangeStage::Offering(Next { holds: 0, saves: 1.., .. }))
    }

    pub fn on_checkpoint(&mut self, unsaved_us: Micros) {
        if let ChangeStage::Offering(next) = &mut self.stage {
            next.unsaved_us = next.unsaved_us.min(unsaved_us);
            next.saves += 1;
        }
    }

    /// The change that this job starts signals for.
    fn next_for(&mut self, job: JobId) -> Option<&mut Next> {
        match &mut self.stage {
            ChangeStage::Holding(next, hold) if hold.job() == Some(job) => Some(next),
            ChangeStage::Offering(next) if next.late_job == Some(job) => Some(next),
            _ => None,
        }
    }

    fn enter(&mut self, cx: &Context, stage: ChangeStage) {
        (self.stage, self.since_us) = (stage, cx.mono_us());
    }
}

impl Leader {
    /// Until it has, batches and edits wait, so that none meets the bugs of an earlier release.
    pub(in crate::control) fn has_newest_rules(&self) -> bool {
        self.program.graph().rule_set().is_spoken()
    }

    /// A node asks again and again until it has the outcome. Those whose changes must wait take turns.
    pub(in crate::control) fn on_apply(
        &mut self,
        cx: &mut Context,
        (from, ticket): (NodeId, u64),
        apply: Apply,
        holder: Option<String>,
    ) {
        self.send(cx, from, LeaderMessage::Working { ticket });
        let is_busy = !matches!(self.changes.stage, ChangeStage::Idle) || !self.has_newest_rules();
        let (changes, is_in_force) = (&mut self.changes, apply.is_in_force(&self.program));
        if changes.apply.as_ref() == Some(&apply) {
            return changes.askers.push((from, ticket));
        }
        let would_begin = !is_in_force && apply.base == self.program.edition();
        if (is_busy || would_begin) && !changes.editors.take_turn(cx, from, is_busy) {
            return;
        }
        changes.askers.push((from, ticket));
        if is_in_force {
            changes.enter(cx, ChangeStage::Announcing);
        } else if apply.base != self.program.edition() {
            // Only the last edit that was begun on a base can have followed it.
            let followed = changes.begun.iter().find(|(base, _)| *base == apply.base);
            match followed.is_some_and(|&(_, next)| next != apply.edition()) {
                true => self.refuse_change(cx, Refusal::Invalid(STALE_PLAN.into())),
                // An earlier copy may have been made. Only the node that asks knows if there was one.
                false => self.end_change(Answer::Refused(Refusal::Outdated { as_of: self.sequencer.last })),
            }
        } else {
            changes.begun.truncate(EDITS_REMEMBERED);
            changes.begun.push_front((apply.base, apply.edition()));
            changes.apply = Some(apply.clone());
            self.prepare(cx, Intent::Edit { apply, holder, log: self.checkpoints.latest.changes.clone() });
        }
    }

    fn prepare(&mut self, cx: &mut Context, goal: Intent) {
        let (old, nodes, leader) = (self.program.clone(), self.membership.cluster_size(), cx.profile.name.clone());
        let may_cut_anew = self.checkpoints.latest.bytes() <= cx.settings.cell_state_bytes / 2
            && self.placement.has_room_for_a_new_cut(&self.peers);
        let entropy = cx.rng.random();
        let job = cx.work(Prepare { old, goal, nodes, may_cut_anew, entropy, leader });
        self.changes.enter(cx, ChangeStage::Preparing(job));
    }

    fn raise_rules(&mut self, cx: &mut Context, recollections: Recollections) {
        if !self.program.graph().rule_set().is_past() {
            return self.prepare(cx, Intent::NewestVersion(recollections));
        }
        let stopped_ms = self.clock.inherited_ms;
        let edited_ms = self.checkpoints.latest.last_change_ms(stopped_ms);
        self.prepare(cx, Intent::NewestRules { stopped_ms, edited_ms, recollections });
    }

    fn sharding_for(&self, cx: &Context, program: &Program) -> Sharding {
        Sharding::new(&cx.settings, program.graph(), program.nodes, self.needs_a_shard(cx))
    }

    fn needs_a_shard(&self, cx: &Context) -> bool {
        let latest = &self.checkpoints.latest;
        let shards_bytes = latest.deduplicators.iter().map(|state| state.bytes).sum();
        cx.settings.ingest_shards.is_none() && self.dedup_table.needs_a_shard(latest.dedup_table.len(), shards_bytes)
    }

    pub fn on_prepared(&mut self, cx: &mut Context, job: JobId, bridge: Result<Arc<Bridge>, String>, took_us: Micros) {
        if !matches!(self.changes.stage, ChangeStage::Preparing(preparing) if preparing == job) {
            return;
        }
        match bridge {
            Err(cause) => self.refuse_change(cx, Refusal::Invalid(cause)),
            Ok(bridge)
                if self.changes.apply.is_none()
                    && self.has_newest_rules()
                    && !bridge.raises_rules()
                    && bridge.relinked.is_empty()
                    && bridge.new.has_the_cut_of(&bridge.old)
                    && self.sharding_for(cx, &bridge.new) == self.sharding() =>
            {
                (self.changes.cut_for, self.changes.stage) = (bridge.new.nodes, ChangeStage::Idle);
            }
            Ok(bridge) if let Some(cause) = self.foreseen_refusal(cx, &bridge) => {
                self.refuse_change(cx, Refusal::Invalid(cause))
            }
            Ok(bridge) => {
                self.changes.stage = ChangeStage::Offering(Next {
                    bridge,
                    work_us: took_us,
                    offers: [].into(),
                    holds: 0,
                    unsaved_us: Micros::MAX,
                    saves: 0,
                    late_job: None,
                    has_made_room: false,
                });
                self.review_change(cx);
            }
        }
    }

    /// No state gets back what it lacks, so an edit that is tried again and again needs no hold until time has helped it.
    fn foreseen_refusal(&self, cx: &Context, bridge: &Bridge) -> Option<String> {
        let (evidence, _) = self.changes.refused.as_ref().filter(|(_, at_us)| cx.since(*at_us) < OPERATION_US)?;
        bridge.is_answered_by(evidence).then(|| bridge.judge(evidence, self.clock.last()).err())?
    }

    /// Code that hangs or crashes as it is checked, started or migrated costs only the change.
    pub fn on_stuck(&mut self, cx: &mut Context, job: JobId, reactor: Option<SignalId>, cause: &str) {
        let is_preparing = matches!(self.changes.stage, ChangeStage::Preparing(preparing) if preparing == job);
        let cause = match (self.changes.next_for(job), reactor) {
            (Some(next), Some(id)) => {
                let graph = next.bridge.new.graph();
                format!("reactor {:?} cannot be started: {cause}", graph.name(graph.visible(id)))
            }
            (None, _) if !is_preparing => return,
            _ => cause.to_owned(),
        };
        self.refuse_change(cx, Refusal::Invalid(cause));
    }

    pub fn on_page_lost(&mut self, cx: &mut Context, job: JobId, cause: &str) {
        if self.changes.next_for(job).is_some() {
            self.refuse_change(cx, Refusal::Unavailable(cause.into()));
        }
    }

    /// A node's word on whether it can run the program that it was sent.
    pub(in crate::control) fn on_fit(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        epoch: u64,
        verdict: Result<(), String>,
    ) {
        let ChangeStage::Offering(next) = &mut self.changes.stage else { return };
        match (verdict, self.membership.roster.member(from)) {
            _ if epoch != next.bridge.new.epoch() => {}
            (Ok(()), _) => _ = next.offers.insert(from, None),
            (Err(cause), Some(member)) => {
                self.refuse_change(cx, Refusal::Invalid(format!("on {}, {cause}", member.profile.name)));
            }
            (Err(_), None) => {}
        }
    }

    /// Whether the next wave is to be the old program's last. Everyone would wait while some cell worked off a backlog.
    pub(in crate::control) fn is_change_due(&self, cx: &Context) -> bool {
        self.is_change_ready(cx)
            && (self.pace.backlogs.are_short() || cx.since(self.changes.since_us) > OPERATION_US / 2)
    }

    /// Whether it waits for nothing but that.
    pub(in crate::control) fn is_change_ready(&self, cx: &Context) -> bool {
        self.could_hold(cx) && !self.is_worth_saving_first(cx)
    }

    pub(in crate::control) fn change_wants_checkpoint(&self, cx: &Context) -> bool {
        (matches!(self.changes.stage, ChangeStage::Offering(_)) && self.checkpoints.is_exports_turn())
            || (self.is_worth_saving_first(cx) && self.could_hold(cx))
    }

    /// Each checkpoint leaves less to write for the next, and so for the hold. They go on for as long as that gains a third.
    fn is_worth_saving_first(&self, cx: &Context) -> bool {
        let ChangeStage::Offering(Next { holds: 0, unsaved_us, saves, .. }) = self.changes.stage else { return false };
        self.checkpoints.latest.cells.iter().any(CellState::has_blobs)
            && (UNSAVED_US_MAX..unsaved_us / 3 * 2).contains(&self.checkpoints.age_us(cx))
            && (saves == 0 || !self.checkpoints.has_written_little(cx))
            && self.may_begin_checkpoint(cx)
    }

    fn could_hold(&self, cx: &Context) -> bool {
        let ChangeStage::Offering(next) = &self.changes.stage else { return false };
        let waited_us = cx.since(self.changes.since_us);
        let is_passed_over =
            |node| waited_us > MEMORY_US + next.work_us && self.peers.is_slow(node) && self.changes.raise.is_none();
        // Between two holds, a runner that is missing can be replaced.
        (next.holds == 0 || waited_us > PROMISE.base_us)
            && next.late_job.is_none()
            && self.changes.writers_turn.is_none_or(|turn| turn.is_over(cx, &self.peers))
            && self.checkpoints.is_idle()
            && !self.checkpoints.is_exports_turn()
            && (!self.checkpoints.renewer.wants_whole || self.awaits_room())
            && !self.awaits_disks(cx)
            && self.peers.up().all(|(node, _)| next.offers.get(&node) == Some(&None) || is_passed_over(node))
    }

    pub(in crate::control) fn hold_waves(&mut self, cx: &mut Context) {
        let ChangeStage::Offering(next) = take(&mut self.changes.stage) else { return };
        let (Bridge { new, moves, .. }, wave) = (&*next.bridge, self.sequencer.last + 1);
        cx.debug("change_started", format!("after wave {wave}"));
        // Both twins are asked, so that the death of one is not waited for.
        let allowed = Allowance::new(self.space().for_change()).unasked(2 * moves.transfers.len());
        for (number, transfer) in moves.transfers.iter().enumerate() {
            for &twin in &self.placement.assignments[transfer.cell as usize] {
                self.order_transfer(cx, &next.bridge, wave, number, (twin, allowed));
            }
        }
        let rooms = self.peers.up().map(|(_, peer)| Some(peer.memory_use?.room.before_exhausted));
        let rooms = rooms.collect::<Option<_>>().unwrap_or_default();
        let hold = Hold::new(cx, (wave, self.clock.last()), next.bridge.clone(), self.sharding_for(cx, new), rooms);
        self.changes.enter(cx, ChangeStage::Holding(next, hold.into()));
    }

    fn order_transfer(&self, cx: &mut Context, bridge: &Bridge, wave: Wave, number: usize, to: (NodeId, usize)) {
        let (epoch, roster, (runner, allowed)) = (self.program.epoch(), self.membership.roster.version, to);
        let transfer = bridge.moves.transfers[number].clone();
        let stored = self.checkpoints.latest.stored(transfer.cell).unwrap_or_default();
        let previous = stored.states().filter(|state| !state.stripes.is_empty()).cloned().collect();
        let order = TransferOrder { epoch, wave, number, transfer, previous, allowed, roster };
        self.send(cx, runner, LeaderMessage::Transfer(order.into()));
    }

    pub(in crate::control) fn on_transfer(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        wave: Wave,
        number: usize,
        news: TransferNews,
    ) {
        let ChangeStage::Holding(next, hold) = &mut self.changes.stage else { return };
        if hold.wave == wave && hold.on_transfer(cx, from, number, news) {
            let bridge = next.bridge.clone();
            match hold.allow(&mut self.checkpoints.allowance) {
                Some(all) => {
                    all.into_iter().for_each(|(number, to)| self.order_transfer(cx, &bridge, wave, number, to))
                }
                None => self.on_hold_too_large(cx),
            }
        }
    }

    /// The change is tried once more after a whole checkpoint, if that would free anything.
    pub(in crate::control) fn on_hold_too_large(&mut self, cx: &mut Context) {
        let ChangeStage::Holding(next, _) = take(&mut self.changes.stage) else { return };
        self.peers.excuse_hold(cx, self.changes.since_us);
        if next.has_made_room || !self.space().has_garbage() {
            return self.refuse_change(cx, self.refusal_of_change());
        }
        self.checkpoints.make_room(cx);
        self.changes.enter(cx, ChangeStage::Offering(Next { has_made_room: true, ..next }));
    }

    /// Every cell's state has come, for an ordinary checkpoint or for the change.
    pub(in crate::control) fn on_collected(
        &mut self,
        cx: &mut Context,
        mut draft: Box<Checkpoint>,
        dedup_table: DedupTable,
    ) {
        if let ChangeStage::Holding(_, hold) = &mut self.changes.stage {
            hold.on_collected(Pack { draft, dedup_table });
        } else if self.catalogue(cx, &mut draft) {
            self.checkpoints.pack(cx, draft, dedup_table);
        } else {
            self.checkpoints.abandon();
        }
    }

    pub fn on_carried(&mut self, cx: &mut Context, job: JobId, carried: Result<Carried, Refused>, took_us: Micros) {
        let Some(next) = self.changes.next_for(job) else { return };
        (next.late_job, next.work_us) = (None, next.work_us + took_us);
        match (carried, &mut self.changes.stage) {
            (Ok(carried), _) if !carried.recollections.is_empty() => {
                self.peers.excuse_hold(cx, self.changes.since_us);
                self.raise_rules(cx, carried.recollections);
            }
            (Ok(carried), ChangeStage::Holding(_, hold)) => {
                if !hold.on_carried(carried, &mut self.checkpoints.allowance) {
                    self.on_hold_too_large(cx);
                }
            }
            (Ok(_), _) => {}
            (Err(Refused { cause, evidence }), _) => {
                self.changes.refused = evidence.map(|evidence| (evidence, cx.mono_us()));
                self.refuse_change(cx, Refusal::Invalid(cause))
            }
        }
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, kept: Kept) {
        if let ChangeStage::Holding(_, hold) = &mut self.changes.stage {
            hold.on_kept(cx, from, kept);
        }
    }

    /// Takes the steps that must not wait for a tick.
    pub(in crate::control) fn advance_change(&mut self, cx: &mut Context) {
        self.review_raise(cx);
        match &mut self.changes.stage {
            ChangeStage::Weighing(cells, fetch) => match fetch.poll(cx) {
                Ok(Some(found)) => {
                    let sizes = |state: &CellState| Some(cell_state::sizes(&state.head(&found).ok()?.root));
                    let cells = cells.iter().filter_map(|(&cell, state)| Some((cell, sizes(state)?))).collect();
                    self.prepare(cx, Intent::Split(cells, self.part_bytes(cx) as u64));
                }
                Ok(None) => {}
                Err(_) => self.changes.stage = ChangeStage::Idle,
            },
            ChangeStage::Holding(_, hold) => {
                let is_ready =
                    self.announced.view.as_ref().is_some_and(|it| hold.advance(cx, it, &self.membership.roster));
                // With the old program's waves all saved, no later leader needs to run that program again.
                // Undated updates go by the wiring of their wave's time, so no old wave may have that of the edit.
                if is_ready
                    && self.replicator.saved == self.sequencer.last
                    && let Some(time) = self.clock.later_time(cx)
                {
                    self.switch(cx, time);
                }
            }
            ChangeStage::Announcing if self.replicator.saved > self.checkpoints.latest.since => {
                let is_known = self.peers.up().all(|(_, peer)| peer.generation == Some(self.program.generation()));
                if is_known || cx.since(self.changes.since_us) > PROMISE.base_us {
                    let settlement = self.program.graph().settlement().cloned();
                    let applied = Answer::Applied(self.checkpoints.latest.since + 1, settlement);
                    self.end_change(if self.changes.raise.is_some() { Answer::Done } else { applied });
                }
            }
            _ => {}
        }
    }

    fn switch(&mut self, cx: &mut Context, time: WaveTime) {
        let ChangeStage::Holding(next, hold) = take(&mut self.changes.stage) else { return };
        if time.clock_ms() < hold.time.clock_ms() {
            // An edit would hold from an earlier time than it was judged for, so the next hold judges it again.
            self.peers.excuse_hold(cx, self.changes.since_us);
            return self.changes.enter(cx, ChangeStage::Offering(next));
        }
        let (Next { bridge, .. }, sharding @ Sharding { shards, .. }) = (next, hold.sharding);
        let (carried, blob_refs) = hold.finish().expect("it is ready");
        let Carried { mut checkpoint, judgement, .. } = *carried;
        if !self.catalogue(cx, &mut checkpoint) {
            return self.refuse_change(cx, Refusal::Unavailable("the state names stripes that are not kept".into()));
        }
        let (program, wave) = (bridge.new.clone(), self.sequencer.last + 1);
        if program.graph().is_unsettled() {
            let settlement = program.graph().settlement_in(wave, time, judgement);
            checkpoint.program = checkpoint.program.settled(&settlement);
            program.graph().settle(settlement);
        }
        if let Some(log) = bridge.log.clone() {
            checkpoint.changes = log.made_in(Moment { wave, time_ms: time.time_ms });
        }
        if checkpoint.carry.as_ref().is_some_and(|carry| carry.inherited.iter().any(|states| states.len() > 1)) {
            cx.debug("transfer_in_blobs", String::new());
        }
        if bridge.origins.windows(2).any(|pair| pair[0].is_some() && pair[0] == pair[1]) {
            cx.debug("cell_split", String::new());
        }
        let (cells, held_ms) = (program.cells.len(), cx.since(self.changes.since_us) / 1000);
        let name = match self.changes.apply {
            Some(_) => "graph_changed",
            None if bridge.raises_rules() => "rules_raised",
            None => "graph_recut",
        };
        cx.info(name, format!("from wave {wave}, in {cells} cells, after a hold of {held_ms} ms"));
        if sharding != self.sharding() {
            cx.info("shards_changed", format!("to {shards}{}", if sharding.lends { " that stand by" } else { "" }));
            self.lender = Default::default();
            self.dedup_table = DedupTable::decode(&checkpoint.dedup_table).expect("it was encoded just now");
        }
        let assignments = self.placement.after_change(&bridge, shards);
        let bytes = checkpoint.encode();
        self.checkpoints.switch(checkpoint, bytes, blob_refs);
        (self.changes.unsplit, self.changes.refused) = Default::default();
        self.changes.writers_turn =
            self.lanes(cx).has_shards.then(|| WritersTurn::new(cx, &self.peers, self.replicator.latency_us));
        self.dedup_table.lift_quarantines(&bridge, self.sequencer.last);
        (self.sequencer.tail, self.sequencer.shares) = (Default::default(), Outlet::of_the_log(self.sequencer.last));
        let placement = Placement::new(cx, &program, shards, assignments, take(&mut self.placement.keepers));
        self.placement = placement.weighed_like(&self.placement, &bridge);
        self.inspector = Inspector::new(&program, &[]);
        self.builds.on_change();
        self.interims = Default::default();
        self.seeding = self.seeding.for_change(cx, &program, self.sequencer.last);
        self.pace.restart(cells + shards, self.sequencer.last);
        self.turns.restart(cx);
        self.peers.excuse_hold(cx, self.changes.since_us);
        self.peers.forget_runners();
        (self.changes.bridge, self.changes.cut_for, self.program) = (Some(bridge), program.nodes, program);
        self.changes.enter(cx, ChangeStage::Announcing);
        self.publish(cx);
        self.review_pace(cx);
        self.close_wave(cx);
    }

    /// Looks at time-outs, and at the cluster's size.
    pub(in crate::control) fn review_change(&mut self, cx: &mut Context) {
        let (size, waited_us) = (self.membership.cluster_size(), cx.since(self.changes.since_us));
        if size != self.changes.size.0 {
            // The graph is cut anew only for a size that stands.
            self.changes.size = (size, cx.mono_us() + PROMISE.base_us);
        }
        if let ChangeStage::Offering(next) | ChangeStage::Holding(next, _) = &self.changes.stage
            && !next.offers.is_empty()
            && cx.since(self.changes.confirmed_us) > PROMISE.base_us / 4
        {
            self.tell_what_is_offered(cx, Some(next.bridge.new.epoch()));
        }
        let is_misfit = size >= 2 * self.changes.cut_for || 2 * size <= self.changes.cut_for;
        let wants_resize = is_misfit && self.placement.has_room_for_a_new_cut(&self.peers);
        // A new runner is not started beside one that hangs, so only those that exist count.
        let hangs = |(cell, nodes): (_, &Vec<NodeId>)| {
            let runners = nodes.iter().filter_map(|&node| self.peers.runner(node, cell));
            runners.map(|runner| runner.stuck.is_some()).min() == Some(true)
        };
        // Nor is one started before a wave names it.
        let lacks_runner = |(cell, nodes): (_, &Vec<NodeId>)| {
            let mut runners = nodes.iter().filter_map(|&node| self.peers.runner(node, cell));
            runners.next().is_none_or(|first| first.is_paired && runners.next().is_none())
        };
        let cells = || (0..).zip(&self.placement.assignments);
        let lacks_jurors = |(cell, _)| self.seeding.lacks_jurors(crate::control::overview::overview!(self), cell);
        let is_unnamed = || {
            self.checkpoints.is_collecting()
                && ((self.seeding.wants_wave() && cells().any(lacks_runner)) || cells().any(lacks_jurors))
        };
        let needs_wave = self.changes.is_holding() && (cells().any(hangs) || is_unnamed());
        let lacks_a_shard = !self.sharding().is_hashed() && self.needs_a_shard(cx);
        let has_earlier_rules = !self.has_newest_rules();
        // Only a loss that an operator has accepted takes a saved raise out of the log.
        let has_lost_raise = Version::of(self.program.graph()) < cx.bus.version();
        match &mut self.changes.stage {
            ChangeStage::Idle if has_earlier_rules && cx.mono_us() >= self.changes.rules_due_us => {
                self.raise_rules(cx, [].into())
            }
            ChangeStage::Idle if has_lost_raise && cx.mono_us() >= self.changes.rules_due_us => {
                cx.warn("raise_lost", "the log has lost a raise of the version, which is now made again".into());
                self.prepare(cx, Intent::NewestVersion([].into()))
            }
            ChangeStage::Idle if lacks_a_shard && cx.mono_us() >= self.changes.size.1 => {
                self.prepare(cx, Intent::Split([].into(), 1))
            }
            ChangeStage::Idle if wants_resize && cx.mono_us() >= self.changes.size.1 => {
                self.changes.size.1 = cx.mono_us() + OPERATION_US / 2;
                self.prepare(cx, Intent::Resize);
            }
            ChangeStage::Idle if cx.mono_us() >= self.changes.size.1 => self.weigh_heavy_cells(cx),
            // A migration has its own limit, which grows with the state. The next hold is timed from its end.
            ChangeStage::Offering(Next { late_job: Some(_), .. }) if waited_us > OPERATION_US / 2 => {
                self.changes.since_us = cx.mono_us() - OPERATION_US / 2;
            }
            ChangeStage::Weighing(..) | ChangeStage::Preparing(_) | ChangeStage::Offering(_)
                if waited_us > OPERATION_US =>
            {
                self.refuse_change(cx, Refusal::Unavailable("the nodes did not get ready for the change".into()));
            }
            ChangeStage::Offering(Next { bridge, offers, work_us, .. }) => {
                let is_due = |sent_us: &Micros| cx.since(*sent_us) > BEHIND.base_us + *work_us;
                let is_owed = |node: &NodeId| offers.get(node).is_none_or(|sent| sent.as_ref().is_some_and(is_due));
                let owed: Vec<NodeId> = self.peers.up().map(|(node, _)| node).filter(is_owed).collect();
                offers.extend(owed.iter().map(|&node| (node, Some(cx.mono_us()))));
                if !owed.is_empty() {
                    cx.bus.multicast(
                        owed,
                        &Message::FromLeader(
                            self.term,
                            LeaderMessage::NextProgram(bridge.packed.clone(), bridge.origins.clone()),
                        ),
                    );
                }
            }
            // Only a new wave can quarantine the reactor, or enrol the runner.
            ChangeStage::Holding(..) if needs_wave => self.give_up_hold(cx),
            ChangeStage::Holding(next, hold) => {
                let work_us = next.work_us + self.checkpoints.writing_us() + 2 * self.peers.round_trip_max_us();
                // The last hold waits for a slow save, or else no change could ever be made beside it.
                let is_patient = next.holds + 1 == HOLDS_MAX && waited_us < OPERATION_US;
                let stalled_us = hold.stalled_us().max(if is_patient { self.checkpoints.slow_us } else { 0 });
                if cx.since(stalled_us) > (HOLD_US << next.holds.min(1)) + work_us {
                    self.give_up_hold(cx);
                }
            }
            _ => {}
        }
    }

    /// The state that each part of a split cell is to have.
    fn part_bytes(&self, cx: &Context) -> usize {
        let parts_max = PARTS_PER_NODE_MAX * self.membership.cluster_size();
        (cx.settings.cell_state_bytes / 2).max(self.checkpoints.latest.bytes() / parts_max).max(1)
    }

    /// Begins to split the cells with too much state. One that cannot be split is tried again once it has grown.
    fn weigh_heavy_cells(&mut self, cx: &Context) {
        let bytes_max = 2 * self.part_bytes(cx);
        let (latest, unsplit) = (&self.checkpoints.latest, &mut self.changes.unsplit);
        let is_heavy = |(cell, state): &(CellId, &CellState)| {
            state.bytes > bytes_max.max(unsplit.get(cell).map_or(0, |bytes| bytes + bytes / 4))
        };
        let heavy = (0..).zip(&latest.cells).filter(is_heavy).filter(|_| latest.wave > latest.since);
        let cells: BTreeMap<CellId, CellState> = heavy.map(|(cell, state)| (cell, state.clone())).collect();
        if !cells.is_empty() {
            unsplit.extend(cells.iter().map(|(&cell, state)| (cell, state.bytes)));
            let fetch = StateFetch::new(cx, cells.values().cloned().collect(), Reach::Head, Found::default());
            self.changes.enter(cx, ChangeStage::Weighing(cells, fetch.into()));
        }
    }

    fn give_up_hold(&mut self, cx: &mut Context) {
        let ChangeStage::Holding(next, hold) = take(&mut self.changes.stage) else { return };
        cx.debug("change_put_off", format!("after wave {}", self.sequencer.last));
        self.checkpoints.abandon();
        self.peers.excuse_hold(cx, self.changes.since_us);
        match next.holds + 1 {
            HOLDS_MAX => self.refuse_change(cx, Refusal::Unavailable("the cells are too far behind to change".into())),
            holds => self.changes.enter(cx, ChangeStage::Offering(Next { holds, late_job: hold.job(), ..next })),
        }
    }

    /// Nodes halt the slow reactors that an offer drops, but only for as long as they hear that it stands.
    fn tell_what_is_offered(&mut self, cx: &mut Context, epoch: Option<u64>) {
        self.changes.confirmed_us = cx.mono_us();
        let message = Message::FromLeader(self.term, LeaderMessage::StillOffered(epoch));
        cx.bus.multicast(self.peers.up().map(|(node, _)| node), &message);
    }

    fn refuse_change(&mut self, cx: &mut Context, refusal: Refusal) {
        cx.info("change_refused", refusal.to_string());
        self.tell_what_is_offered(cx, None);
        if self.changes.is_holding() {
            self.peers.excuse_hold(cx, self.changes.since_us);
        }
        if self.changes.apply.is_none() {
            self.changes.size.1 = cx.mono_us() + OPERATION_US / 2;
            self.changes.rules_due_us = cx.mono_us() + PROMISE.base_us;
            self.changes.unsplit.clear();
        }
        self.end_change(Answer::Refused(refusal));
    }

    fn end_change(&mut self, answer: Answer) {
        (self.changes.stage, self.changes.apply, self.changes.raise) = (ChangeStage::Idle, None, None);
        for (node, ticket) in take(&mut self.changes.askers) {
            self.questions.answer_after(self.sequencer.last + 1, node, ticket, vec![answer.clone()]);
        }
    }
}
