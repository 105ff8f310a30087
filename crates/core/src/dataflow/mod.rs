//! The runners on this node. Failover, migration, rollback and catching up are all one step: start a runner from the
//! latest checkpoint and let it pull the waves since.

mod arrears;
pub mod cell;
mod checkpoint_writer;
mod clerk;
mod costs;
pub mod deduplicator;
pub mod extracts;
mod fan;
mod former;
mod frozen;
pub mod inlet;
pub mod outlet;
pub mod paging;
pub mod record;
pub mod run;
mod runner;
pub mod saves;
mod shard_inlets;
pub mod shares;
pub mod snapshots;
mod spare;
pub mod spread;
pub mod succession;
#[cfg(test)]
mod tests_of_keys;
pub mod transfers;
mod twins;
mod votes;

use crate::context::Context;
use crate::context::bus::Route;
use crate::context::job::{Discard, JobId};
use crate::program::cell_state::Sizes;
use crate::program::plan::CellId;
use crate::program::{Program, generation};
use crate::protocol::blob::{Kept, Key};
use crate::protocol::fingerprints::{Fingerprints, recorded_cells};
use crate::protocol::message::{FollowerMessage, Message, RunnerReport, Seed, WriteOrder};
use crate::protocol::quarantine::Quarantine;
use crate::protocol::scan::{ScanPlace, ScanReply, ScanRequest};
use crate::protocol::state::ChunkEntry;
use crate::protocol::state::{Found, hash_of};
use crate::protocol::stream::{Course, Flow, Producer, Pull, Stream};
use crate::protocol::stripe::Digest;
use crate::protocol::view::ClusterState;
use crate::store::packing::Packed;
use crate::store::quorum::COPIED_BYTES_MAX;
use crate::store::sealing::Planned;
use crate::types::roster::Roster;
use crate::types::timeout::OVERDUE;
use crate::types::{Invariant, Micros, NodeId, Outlook, Usage, Wave, holds};
use deduplicator::Answers;
use former::Former;
use outlet::Outlet;

use run::Ran;
use runner::CellRunner;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::replace;
use std::sync::Arc;
use votes::Votes;
use wavefront_graph::{NewPage, SignalId, Stoppage};

/// Pulls can outrun the view or the seed that lets this node answer them. The consumer repeats one that is dropped.
const PARKED_MAX: usize = 4096;

#[derive(Default)]
pub struct Cells {
    runners: BTreeMap<CellId, CellRunner>,
    /// Cells whose state was asked for, and when.
    seeding: BTreeMap<CellId, Micros>,
    /// For those of them that came to this node while the cell had runners, those runners.
    seniors: BTreeMap<CellId, Vec<NodeId>>,
    parked: VecDeque<(Micros, NodeId, Stream, Pull)>,
    /// By epoch and cell, the last wave that an earlier runner in this process has run.
    computed: BTreeMap<(u64, CellId), Wave>,
    /// And what they have voted for.
    votes: BTreeMap<(u64, CellId), Votes>,
    /// These are kept until all cells have their seeds.
    spare: BTreeMap<(u64, CellId), spare::Spare>,
    pub succession: succession::Succession,
    former: Option<Former>,
    /// The runners of each program share one.
    outlook: Arc<Outlook>,
    pub transfers: transfers::Transfers,
    pub extracts: extracts::Extracts,
    pub warming: paging::Warming,
    /// A cell is in memory twice while it is restored, so large ones then take turns.
    pub is_memory_tight: bool,
    /// The checkpoint at the last two looks, and the time of the later.
    checkpoints: ([Wave; 2], Micros),
}

/// Freeing a large cell takes tens of milliseconds, for which the node must not fall silent.
fn discard(cx: &mut Context, cell: impl Send + 'static) {
    cx.work(Discard(Box::new(cell)));
}

impl Cells {
    pub fn on_cluster_state(&mut self, cx: &mut Context, old: Option<&ClusterState>, new: &ClusterState) {
        let assigned: Vec<CellId> = new.view.cells_on(cx.me).collect();
        let is_same_course = old.is_some_and(|old| old.view.course() == new.view.course());
        self.remember_progress();
        // A new program may be lost with its leader, and the last one then runs again.
        self.computed.retain(|&(epoch, _), _| generation(epoch) + 1 >= new.program.generation());
        let is_new_program = old.is_none_or(|old| old.view.epoch != new.view.epoch);
        let mut dropped: Vec<_> = self.runners.extract_if(.., |_, _| is_new_program).collect();
        let outdated = self.former.take_if(|former| !former.cluster_state.view.precedes(&new.view));
        outdated.into_iter().for_each(|former| discard(cx, former));
        if let Some(old) = old.filter(|old| old.view.precedes(&new.view)) {
            let outlets = dropped.iter_mut().map(|(cell, it)| (*cell, replace(&mut it.outlet, Outlet::new(0, false))));
            self.former = Some(Former::new(cx, old.clone(), outlets.collect()));
        }
        if is_new_program {
            self.outlook = Arc::default();
        }
        let is_next = old.is_some_and(|old| old.program.generation() + 1 == new.program.generation());
        if is_next && new.view.epoch == self.succession.epoch {
            for (cell, runner) in &mut dropped {
                runner.retire().into_iter().for_each(|(retired, pages)| self.succession.keep(*cell, retired, pages));
            }
        }
        self.seeding.retain(|cell, _| is_same_course && assigned.contains(cell));
        self.seniors.retain(|cell, _| self.seeding.contains_key(cell));
        dropped.extend(self.runners.extract_if(.., |cell, runner| {
            let is_on_course = old.is_some_and(|old| old.view.lineage.agrees(&new.view.lineage, runner.taken));
            if !is_on_course {
                cx.debug("runner_rolled_back", format!("cell {cell} from wave {}", runner.taken));
            }
            if old.is_none_or(|old| old.view.term != new.view.term) {
                runner.checkpoint_writer.on_new_term();
            }
            // It could not give a runner that starts from the new leader's checkpoint the frames since, or find its pages.
            let is_ahead = old.is_none_or(|old| old.view.term != new.view.term)
                && runner.base.max(runner.pages.evicted_for) > new.view.first_checkpoint;
            !assigned.contains(cell) || is_ahead || !(is_on_course || crate::types::planted!(cx, NoRollback))
        }));
        dropped.into_iter().for_each(|(_, runner)| discard(cx, runner));
        self.votes.retain(|&(epoch, _), _| generation(epoch) + 1 >= new.program.generation());
        for votes in self.votes.values_mut().filter(|_| !is_same_course) {
            votes.retain(|wave| old.is_some_and(|old| old.view.lineage.agrees(&new.view.lineage, wave)));
        }
        let rewinds = new.view.quarantines.iter().filter(|quarantine| quarantine.rewinds());
        for quarantine in rewinds.skip(old.map_or(0, |old| old.view.course().rewinds as usize)) {
            self.rewind(cx, new, quarantine);
        }
        for cell in assigned {
            match self.runners.get_mut(&cell) {
                Some(runner) => runner.follow(cx, new),
                None if self.seeding.contains_key(&cell) => {}
                None => {
                    let before = old.filter(|_| !is_new_program).map(|old| &old.view.assignments[cell as usize]);
                    self.seniors.extend(before.filter(|it| !it.contains(&cx.me)).map(|it| (cell, it.clone())));
                    self.ask_for_seed(cx, new, cell)
                }
            }
        }
        self.unpark(cx, new);
    }

    /// See [`Succession::prepare`](succession::Succession::prepare).
    pub fn prepare_for(&mut self, cx: &mut Context, present: Option<&ClusterState>, next: &Arc<Program>) -> bool {
        let present = present.filter(|it| it.program.generation() + 1 == next.generation());
        let present = present.filter(|_| self.succession.is_on_offer(cx));
        *self.outlook.graphs() = present.map(|it| [it.program.graph().clone(), next.graph().clone()]);
        let runs_here = |cell| self.runners.get(&cell).is_some_and(|it| generation(it.epoch) + 1 == next.generation());
        self.succession.prepare(cx, next, runs_here)
    }

    /// The cluster as it was before an edit, while the frames of that time are kept.
    pub fn former(&self) -> Option<&ClusterState> {
        self.former.as_ref().map(|former| &former.cluster_state)
    }

    /// Must be called before any runner is dropped.
    fn remember_progress(&mut self) {
        for (&cell, runner) in &self.runners {
            let computed = self.computed.entry((runner.epoch, cell)).or_default();
            *computed = runner.computed().max(*computed);
            if !runner.is_seeding() {
                self.spare.entry((runner.epoch, cell)).or_default().set(&runner.checkpoint_writer.saved);
            }
        }
    }

    fn rewind(&mut self, cx: &mut Context, cluster_state: &ClusterState, quarantine: &Quarantine) {
        let view = &cluster_state.view;
        for &(cell, from) in quarantine.reruns() {
            // What a runner has released with lost jurors stands only if it now decides alone.
            let senior = view.juries.get(&cell).and_then(|jury| *jury.seats.first()?);
            if view.is_paired || senior != Some((cx.me, cx.incarnation)) {
                self.runners.extract_if(cell..=cell, |_, it| it.outlet.last() >= from).for_each(|it| discard(cx, it));
            }
        }
        let (program, mut changed) = (&cluster_state.program, None);
        for (cell, from) in quarantine.rewound(program) {
            self.runners.extract_if(cell..=cell, |_, it| it.taken >= from).for_each(|it| discard(cx, it));
            let votes = self.votes.entry((cluster_state.view.epoch, cell));
            // The log has lost its word on those waves, so the votes are all that holds the spared reactors to theirs.
            votes.and_modify(|votes| match quarantine.spares_some_of(program, cell) {
                true => votes.release(from, changed.get_or_insert_with(|| Arc::new(quarantine.changed(program)))),
                false => votes.retain(|wave| wave < from),
            });
            // Those waves never left the cell.
            if let Some(computed) =
                self.computed.get_mut(&(cluster_state.view.epoch, cell)).filter(|_| !quarantine.is_withheld())
            {
                *computed = (from - 1).min(*computed);
            }
        }
    }

    fn ask_for_seed(&mut self, cx: &mut Context, cluster_state: &ClusterState, cell: CellId) {
        self.seeding.insert(cell, cx.mono_us());
        cx.tell_leader(cluster_state, FollowerMessage::WantSeed(cell, cx.incarnation));
    }

    pub fn on_seed(&mut self, cx: &mut Context, cluster_state: &ClusterState, seed: Seed) {
        let cell = seed.cell;
        let is_retry = self.runners.get(&cell).is_some_and(|runner| runner.retries_with(&seed));
        if self.seeding.remove(&cell).is_some() || is_retry {
            cx.debug(
                if is_retry { "runner_given_longer" } else { "runner_started" },
                format!("cell {cell} from wave {}", seed.wave),
            );
            self.remember_progress();
            let computed_before = self.computed.get(&(cluster_state.view.epoch, cell)).copied().unwrap_or(0);
            let (head_start, pages) = self.succession.take(cluster_state.view.epoch, cell, seed.wave);
            let own = head_start.retired.as_ref().map(|retired| &retired.saved);
            own.into_iter().for_each(|_| cx.debug("runner_went_on", format!("cell {cell}")));
            let spare = self.spare.values().filter(|_| own.is_none()).flat_map(spare::Spare::hot_chunks);
            let chunks = own.into_iter().flat_map(|it| &it.chunks).chain(spare);
            let at_hand = Found { chunks: chunks.map(|it| (hash_of(it), it.clone())).collect(), ..Found::default() };
            let mut runner = CellRunner::new(
                cx,
                cluster_state,
                seed,
                (at_hand, head_start, pages),
                computed_before,
                self.outlook.clone(),
            );
            runner.stand_behind(&cluster_state.view, self.seniors.remove(&cell).unwrap_or_default());
            self.runners.insert(cell, runner);
            self.unpark(cx, cluster_state);
        }
    }

    pub fn on_pull(
        &mut self,
        cx: &mut Context,
        cluster_state: Option<&ClusterState>,
        from: NodeId,
        stream: Stream,
        pull: Pull,
    ) {
        let is_served = self.former.as_mut().is_some_and(|former| former.on_pull(cx, from, stream, &pull));
        if !is_served && self.parked.len() < PARKED_MAX {
            self.offer(cx, cluster_state, (cx.mono_us(), from, stream, pull));
        }
    }

    fn offer(&mut self, cx: &mut Context, cluster_state: Option<&ClusterState>, pull: (Micros, NodeId, Stream, Pull)) {
        let (_, from, stream, _) = pull;
        match (
            cluster_state.filter(|cluster_state| cluster_state.view.course() == stream.course),
            self.producer(stream),
        ) {
            (Some(cluster_state), Some(runner)) => runner.on_pull(cx, cluster_state, from, stream, pull.3),
            _ => self.parked.push_back(pull),
        }
    }

    fn unpark(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        std::mem::take(&mut self.parked).into_iter().for_each(|pull| self.offer(cx, Some(cluster_state), pull));
    }

    fn producer(&mut self, stream: Stream) -> Option<&mut CellRunner> {
        let Producer::Cell(cell) = stream.producer else { return None };
        self.runners.get_mut(&cell)
    }

    pub fn on_scan(
        &mut self,
        cx: &mut Context,
        cluster_state: Option<&ClusterState>,
        asker: extracts::Scanner,
        request: ScanRequest,
    ) {
        match request {
            ScanRequest::Open(order) => {
                let is_on_course = cluster_state.is_some_and(|it| it.view.course() == order.course);
                if !self.extracts.on_wanted(cx, (asker, order.cell), None, ScanPlace::default())
                    && let Some(runner) = self.runners.get_mut(&order.cell).filter(|_| is_on_course)
                {
                    // A cell that has run no wave since it was restored does not know the time.
                    runner.orders.add(cx, asker, *order, runner.taken.max(runner.base + 1));
                }
            }
            ScanRequest::Page { cell, wave, place } => {
                // A twin that lags has yet to set its share aside, and is asked again.
                let is_coming = self.runners.get(&cell).is_some_and(|runner| runner.orders.has(asker));
                if !self.extracts.on_wanted(cx, (asker, cell), Some(wave), place) && !is_coming {
                    cx.send(asker.0, Message::Scanned(asker.1, cell, ScanReply::Lost));
                }
            }
            ScanRequest::Keep => self.extracts.keep(cx, asker),
            ScanRequest::End => {
                self.runners.values_mut().for_each(|runner| runner.orders.forget(asker));
                self.extracts.forget(cx, asker);
            }
        }
    }

    pub fn on_logged(&mut self, course: Course, saved: Wave, logged: Fingerprints) {
        if let Some(clerk) = self.runners.get_mut(&logged.cell).and_then(|runner| runner.twins.clerk.as_mut()) {
            clerk.on_logged(course, saved, logged);
        }
    }

    pub fn on_stop(&mut self, from: NodeId, stopped: Stream) {
        if let Some(runner) = self.producer(stopped) {
            runner.on_stop(from, stopped);
        }
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, cell: CellId, stream: Stream, flow: Flow) {
        match self.runners.get_mut(&cell) {
            Some(runner) => runner.on_flow(cx, from, stream, flow),
            // A stop could overtake the new runner's pull.
            None if self.seeding.contains_key(&cell) => {}
            None => cx.bus.send_by(Route::Scatter, from, Message::Stop(stream)),
        }
    }

    /// Gives a deduplicator's answers to each blob, with its wave.
    pub fn on_ran(
        &mut self,
        cx: &mut Context,
        cluster_state: &ClusterState,
        job: JobId,
        ran: Result<Ran, String>,
        times_us: (Micros, Option<Micros>),
    ) -> Vec<(Wave, Key, Answers)> {
        let Some((&cell, runner)) = self.runners.iter_mut().find(|(_, runner)| runner.has_job(job)) else {
            discard(cx, ran);
            return vec![];
        };
        runner.on_ran(cx, cluster_state, ran, times_us, self.votes.entry((runner.epoch, cell)).or_default())
    }

    pub fn on_sealed(&mut self, cx: &mut Context, cluster_state: &ClusterState, job: JobId, sealed: saves::Sealed) {
        match self.runners.values_mut().find(|runner| runner.saves.has_job(job)) {
            Some(runner) => runner.on_sealed(cx, cluster_state, sealed),
            None => discard(cx, sealed),
        }
    }

    /// Comes before [`Self::on_ran`].
    pub fn on_new_pages(&mut self, job: JobId, pages: Vec<NewPage>) {
        if let Some(runner) = self.runners.values_mut().find(|runner| runner.has_job(job)) {
            runner.pages.new.push(runner.taken, pages);
        }
    }

    /// The job has ended without an outcome.
    pub fn on_page_lost(&mut self, cx: &mut Context, job: JobId, cause: &str) {
        self.runners.values_mut().filter(|runner| runner.has_job(job)).for_each(|it| it.on_page_lost(cx, cause));
        self.transfers.on_filled(cx, job, Err(cause.into()));
        self.extracts.on_page_lost(job);
        self.warming.on_warmed(job, false);
    }

    pub fn on_order(&mut self, cx: &mut Context, cluster_state: &ClusterState, order: &WriteOrder) {
        self.runners
            .get_mut(&order.cell)
            .into_iter()
            .for_each(|it| it.checkpoint_writer.on_order(cx, cluster_state, order));
    }

    pub fn on_root_wanted(&self, cx: &mut Context, cluster_state: &ClusterState, cell: CellId, wave: Wave) {
        self.runners.get(&cell).into_iter().for_each(|it| it.checkpoint_writer.on_root_wanted(cx, cluster_state, wave));
    }

    pub fn on_packed(&mut self, cx: &mut Context, job: JobId, packed: Packed) {
        if let Some(runner) = self.runners.values_mut().find(|runner| runner.checkpoint_writer.is_packing(job)) {
            runner.checkpoint_writer.on_packed(cx, packed);
        }
    }

    pub fn on_planned(
        &mut self,
        cx: &mut Context,
        cluster_state: &ClusterState,
        job: JobId,
        plan: (Vec<Planned>, Vec<ChunkEntry>),
    ) {
        if let Some(runner) = self.runners.values_mut().find(|runner| runner.checkpoint_writer.is_packing(job)) {
            runner.checkpoint_writer.on_planned(cx, cluster_state, plan);
        }
    }

    pub fn planned(&self, digest: Digest) -> Option<Vec<wavefront_graph::Chunk>> {
        self.runners.values().find_map(|runner| runner.checkpoint_writer.planned(digest))
    }

    pub fn on_encoded(&mut self, job: JobId, part: &bytes::Bytes) {
        self.runners.values_mut().for_each(|runner| runner.snapshots.on_encoded(job, part));
    }

    pub fn on_kept(&mut self, cx: &mut Context, cluster_state: &ClusterState, from: NodeId, kept: Kept) {
        self.runners.values_mut().for_each(|runner| runner.checkpoint_writer.on_kept(cx, cluster_state, from, kept));
        self.transfers.on_kept(cx, cluster_state, from, kept);
    }

    /// The runners share one window, so that the disks' syncs stay short.
    pub fn write_states(&mut self, cx: &mut Context, cluster_state: &ClusterState, roster: &Arc<Roster>) {
        let under_way = self.runners.values().map(|runner| runner.checkpoint_writer.bytes_under_way()).sum::<usize>();
        // A blob comes to four times its size. With one at a time, the link rests while far sites answer.
        let window = if cx.spares_live_path() { 3 * COPIED_BYTES_MAX } else { COPIED_BYTES_MAX };
        let mut room = window.saturating_sub(under_way + self.transfers.bytes_under_way());
        self.runners
            .values_mut()
            .for_each(|runner| runner.checkpoint_writer.flush(cx, cluster_state, roster, &mut room));
        let held = |cell, wave| {
            self.runners
                .get(&cell)
                .filter(|it| it.checkpoint_writer.holds(wave))
                .map(|it| it.checkpoint_writer.saved.clone())
        };
        self.transfers.flush(cx, (cluster_state, roster), held, &mut room);
    }

    pub fn has_job(&self, job: JobId) -> bool {
        self.runners.values().any(|runner| runner.has_job(job))
    }

    pub fn on_stuck(
        &mut self,
        cx: &Context,
        job: JobId,
        culprit: (SignalId, Option<u64>),
        wave: Wave,
        cause: Stoppage,
    ) {
        if let Some(runner) = self.runners.values_mut().find(|runner| runner.has_job(job)) {
            runner.on_stuck(cx, culprit, wave, cause);
        }
    }

    pub fn tick(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        self.extracts.tick(cx);
        self.former.take_if(|former| former.has_expired(cx)).into_iter().for_each(|former| discard(cx, former));
        self.votes.retain(|_, votes| {
            votes.forget_through(cluster_state.marks.checkpoint);
            !votes.is_empty()
        });
        self.parked.retain(|(since_us, ..)| cx.since(*since_us) < OVERDUE.base_us);
        let late = self.seeding.iter().filter(|(_, asked_us)| cx.since(**asked_us) > OVERDUE.base_us);
        let mut unseeded: Vec<CellId> = late.map(|(&cell, _)| cell).collect();
        if self.seeding.is_empty() {
            self.spare.clear();
        }
        if !self.succession.is_on_offer(cx) {
            self.outlook.graphs().take().into_iter().for_each(|graphs| discard(cx, graphs));
        }
        self.succession.tick(cx, self.seeding.is_empty().then_some(cluster_state.view.epoch));
        if self.seeding.is_empty() && !self.runners.values().any(CellRunner::is_seeding) {
            let saved = self.runners.values().map(|runner| &runner.checkpoint_writer.saved);
            self.warming.tick(cx, saved, self.runners.values().any(|runner| runner.pages.has_any));
        }
        let mut dropped = vec![];
        let shown = self.shown_checkpoint(cx, cluster_state);
        let history_bytes = cx.settings.history_memory_bytes / self.runners.len().max(1);
        for (&cell, runner) in &mut self.runners {
            let reason = runner.reason_to_restart(cx, cluster_state);
            match reason {
                Some(reason) => cx.debug(reason, format!("cell {cell} at wave {}", runner.taken)),
                None => runner.tick(cx, cluster_state, (shown, history_bytes)),
            }
            dropped.extend(reason.and(Some(cell)));
            // One that gave up stays until the seed comes, since a verdict may need its word.
            if reason.is_some() || (runner.wants_another_try(cx) && !self.seeding.contains_key(&cell)) {
                unseeded.push(cell);
            }
        }
        if !dropped.is_empty() {
            self.remember_progress();
            dropped.iter().filter_map(|cell| self.runners.remove(cell)).for_each(|runner| discard(cx, runner));
        }
        unseeded.into_iter().for_each(|cell| self.ask_for_seed(cx, cluster_state, cell));
    }

    /// A checkpoint may be saved as soon as its wave's fingerprints are, and sinks then need time to ask for that wave.
    fn shown_checkpoint(&mut self, cx: &Context, ClusterState { program, marks, .. }: &ClusterState) -> Wave {
        let ([earlier, later], looked_us) = self.checkpoints;
        if cx.is_past(looked_us, OVERDUE) {
            self.checkpoints = ([later, marks.checkpoint], cx.mono_us());
        }
        if recorded_cells(program).is_empty() { marks.checkpoint } else { earlier.min(marks.checkpoint) }
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        let mut is_turn_taken = self.is_memory_tight && self.runners.values().any(|it| it.restores_much(cx));
        let has_spare = self.runners.values().any(|runner| runner.is_spare(cx));
        let is_any_awaited = has_spare && self.runners.values().any(|runner| runner.is_awaited(cx));
        for runner in self.runners.values_mut() {
            runner.flush(cx, cluster_state, is_turn_taken, is_any_awaited);
            is_turn_taken |= self.is_memory_tight && runner.restores_much(cx);
            runner.orders.hand_over(cx, runner.outlet.last(), &mut self.extracts);
        }
        self.former.iter_mut().for_each(|former| former.flush(cx));
        self.extracts.flush(cx);
    }

    pub fn reports(&self, cx: &Context) -> Vec<RunnerReport> {
        self.runners.values().map(|runner| runner.report(cx)).collect()
    }

    pub fn sizes(&self) -> impl Iterator<Item = &Sizes> {
        self.runners.values().map(|runner| &*runner.sizes)
    }

    pub fn add_usage(&self, usage: &mut Usage) {
        self.warming.add_usage(usage);
        usage.history_bytes += self.former.as_ref().map_or(0, Former::bytes);
        for runner in self.runners.values() {
            usage.history_bytes += runner.outlet.bytes();
            usage.queued_bytes += runner.queued_bytes();
        }
    }

    pub fn invariant(&self, me: NodeId, cluster_state: &ClusterState) -> Invariant {
        let assigned: BTreeSet<CellId> = cluster_state.view.cells_on(me).collect();
        holds!(self.runners.keys().chain(self.seeding.keys()).all(|cell| assigned.contains(cell)));
        holds!(assigned.iter().all(|cell| self.runners.contains_key(cell) || self.seeding.contains_key(cell)));
        holds!(self.seeding.keys().filter_map(|cell| self.runners.get(cell)).all(CellRunner::is_stopped));
        holds!(self.runners.values().all(|runner| runner.epoch == cluster_state.view.epoch));
        self.runners.values().try_for_each(CellRunner::invariant)
    }
}
