//! Gets a runner's state into the checkpoint.
//!
//! A small state goes to the leader as it is. Of any other, each twin sends a hash, and the leader orders one of them to
//! write what the latest checkpoint lacks into blobs. The leader then gets only the top of the state. Before that, the
//! writer has its sealed pages put into stripes, as far as the leader sees to it.

use crate::context::Context;
use crate::context::job::JobId;
use crate::program::plan::CellId;
use crate::protocol::blob::{BlobRef, Kept, Key};
use crate::protocol::carry::Basis;
use crate::protocol::interim::{InterimState, STATE_BYTES_MAX};
use crate::protocol::message::{FollowerMessage, Saving, WriteOrder};
use crate::protocol::state::{CellState, ChunkEntry, Found, Head, Reach};
use crate::protocol::stripe::{Digest, Sealing};
use crate::protocol::view::ClusterState;
use crate::store::packing::{Limits, PackState, Packed};
use crate::store::sealing::{PlanStripes, Planned};
use crate::store::{Deposits, StateFetch};
use crate::types::roster::{Roster, RosterVersion};
use crate::types::timeout::BEHIND;
use crate::types::{Micros, NodeId, Wave};
use rand::Rng;
use std::sync::Arc;
use wavefront_graph::{Chunk, SavedState};
use xxhash_rust::xxh3::xxh3_128;

/// At this pace the runners of a large cluster take turns, since all states at once would hold up the waves.
const BYTES_PER_US: usize = 4;

pub struct CheckpointWriter {
    cell: CellId,
    /// The checkpoint that the runner started from, and the last that it came to.
    base: Wave,
    last: Wave,
    /// The state after that wave. It shares most of its bytes with the running cell.
    pub saved: Arc<SavedState>,
    /// The last state that this runner has read or written, and what that has in blobs.
    known: (CellState, Vec<ChunkEntry>),
    stage: WritingStage,
    ran_us: Micros,
    /// What it may write for this checkpoint, and whether it has asked for more since the last order.
    allowed: usize,
    has_asked: bool,
}

enum WritingStage {
    Idle,
    /// It waits for this time to speak.
    Queued(Micros),
    /// Finds out what is stored, since another runner wrote it.
    Learning(Box<(WriteOrder, StateFetch)>),
    Planning(JobId, Box<WriteOrder>),
    /// It waits to hear which of these stripes it may name beside what is stored.
    Sealing(Vec<Planned>, Vec<ChunkEntry>),
    Packing(JobId, RosterVersion),
    Depositing(Deposits, RosterVersion, Vec<BlobRef>),
    /// With the new blobs of the known state.
    Written(Vec<BlobRef>),
}

fn limits(cx: &Context, cluster_state: &ClusterState) -> Limits {
    Limits::new(&cx.settings, cx.bus.net.members.len(), cluster_state.view.assignments.len())
}

/// No leader goes on with another's round. One that lacks a state is given up.
pub fn send_interim(cx: &mut Context, cluster_state: &ClusterState, (cell, wave): (CellId, Wave), saved: &SavedState) {
    let ClusterState { view, program, .. } = cluster_state;
    if view.lineage.origin(wave) == Some(view.term)
        && saved.bytes() <= STATE_BYTES_MAX
        && saved.pages().next().is_none()
    {
        let state = InterimState { cell, wave, head: crate::types::encode(&Head::inline(saved)).into() };
        cx.tell_leader(cluster_state, FollowerMessage::Interim(program.generation(), state));
    }
}

impl CheckpointWriter {
    pub fn new(cell: CellId, base: Wave) -> Self {
        let (saved, known) = Default::default();
        Self {
            cell,
            base,
            last: base,
            saved,
            known,
            stage: WritingStage::Idle,
            ran_us: 0,
            allowed: 0,
            has_asked: false,
        }
    }

    pub fn on_restored(&mut self, Basis { saved, state, entries }: Basis) {
        (self.saved, self.known) = (saved.into(), (state, entries));
    }

    /// No leader goes on with another's checkpoint.
    pub fn on_new_term(&mut self) {
        self.stage = WritingStage::Idle;
    }

    pub fn push(&mut self, cx: &mut Context, cluster_state: &ClusterState, wave: Wave, mut saved: SavedState) {
        if crate::types::planted!(cx, StatesDiffer) && !saved.chunks.is_empty() {
            saved.root = crate::types::encode_onto(&cx.me, saved.root.to_vec()).into();
        }
        let (view, bytes) = (&cluster_state.view, saved.bytes());
        (self.last, self.saved, self.allowed) = (wave, saved.into(), 0);
        // The leader paces the states that go into blobs.
        let is_paced = view.has_relays && limits(cx, cluster_state).inlines(&self.saved);
        let wait_us = if is_paced { (self.cell as usize * bytes / BYTES_PER_US) as Micros } else { 0 };
        self.stage = WritingStage::Queued(cx.mono_us() + wait_us % BEHIND.base_us);
        self.send(cx, cluster_state, true);
    }

    /// Sends what is due, after a wave or else on a tick. If the waves have stopped, the leader may be waiting for it.
    pub fn send(&mut self, cx: &mut Context, cluster_state: &ClusterState, is_after_wave: bool) {
        self.ran_us = if is_after_wave { cx.mono_us() } else { self.ran_us };
        let is_lull = cx.since(self.ran_us) > 3 * cx.bus.wave_gap_us;
        if !matches!(self.stage, WritingStage::Queued(due_us) if is_lull || due_us <= cx.mono_us()) {
            return;
        }
        let (view, is_large) = (&cluster_state.view, !limits(cx, cluster_state).inlines(&self.saved));
        let twins = &view.assignments[self.cell as usize];
        // The leader of a large cluster has no time for two copies.
        if is_large || (view.has_relays && twins.get(self.last as usize % twins.len().max(1)) != Some(&cx.me)) {
            self.stage = WritingStage::Idle;
            self.tell(cx, cluster_state, Saving::Held { hash: xxh3_128(&self.saved.root), is_large });
        } else {
            self.send_inline(cx, cluster_state);
        }
    }

    fn send_inline(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        self.stage = WritingStage::Idle;
        self.tell(cx, cluster_state, Saving::State { state: CellState::inline(&self.saved), blobs: vec![] });
    }

    fn tell(&self, cx: &mut Context, cluster_state: &ClusterState, saving: Saving) {
        let (Self { cell, base, last: wave, .. }, generation) = (self, cluster_state.program.generation());
        let message = FollowerMessage::Saving { generation, cell: *cell, wave: *wave, base: *base, saving };
        cx.tell_leader(cluster_state, message);
    }

    pub fn holds(&self, wave: Wave) -> bool {
        wave == self.last && wave > self.base
    }

    /// The twins' hashes differ, and the leader looks for the reactor that is to blame.
    pub fn on_root_wanted(&self, cx: &mut Context, cluster_state: &ClusterState, wave: Wave) {
        if self.holds(wave) {
            self.tell(cx, cluster_state, Saving::Root(self.saved.root.clone()));
        }
    }

    /// The leader repeats an order until it has the state.
    pub fn on_order(&mut self, cx: &mut Context, cluster_state: &ClusterState, order: &WriteOrder) {
        if !self.holds(order.wave) {
            return;
        }
        (self.allowed, self.has_asked) = (self.allowed.max(order.allowed), false);
        match &self.stage {
            WritingStage::Written(_) => self.send_written(cx, cluster_state),
            WritingStage::Sealing(..) => self.seal(cx, cluster_state, order),
            WritingStage::Learning(_)
            | WritingStage::Planning(..)
            | WritingStage::Packing(..)
            | WritingStage::Depositing(..) => {}
            _ if limits(cx, cluster_state).inlines(&self.saved) => self.send_inline(cx, cluster_state),
            _ if order.previous == std::slice::from_ref(&self.known.0) => {
                self.plan(cx, cluster_state, order, self.known.1.clone())
            }
            _ => {
                let fetch = StateFetch::new(cx, order.previous.clone(), Reach::Head, Found::default());
                self.stage = WritingStage::Learning((order.clone(), fetch).into());
            }
        }
    }

    fn plan(&mut self, cx: &mut Context, cluster_state: &ClusterState, order: &WriteOrder, stored: Vec<ChunkEntry>) {
        let Sealing { is_open, covered, lost } = &order.sealing;
        if (!is_open && covered.is_empty()) || self.saved.pages().next().is_none() {
            return self.pack(cx, cluster_state, order, stored);
        }
        let (saved, lost, stripe_bytes) = (self.saved.clone(), lost.clone(), cx.settings.stripe_bytes);
        self.stage =
            WritingStage::Planning(cx.work(PlanStripes { saved, stored, lost, stripe_bytes }), order.clone().into());
    }

    pub fn on_planned(
        &mut self,
        cx: &mut Context,
        cluster_state: &ClusterState,
        (plan, stored): (Vec<Planned>, Vec<ChunkEntry>),
    ) {
        if let WritingStage::Planning(_, order) =
            std::mem::replace(&mut self.stage, WritingStage::Sealing(plan, stored))
        {
            self.seal(cx, cluster_state, &order);
        }
    }

    fn seal(&mut self, cx: &mut Context, cluster_state: &ClusterState, order: &WriteOrder) {
        let WritingStage::Sealing(plan, stored) = &mut self.stage else { return };
        if order.sealing.is_open && !plan.is_empty() {
            let asked = plan.iter().map(|planned| (planned.digest, planned.len)).collect();
            return self.tell(cx, cluster_state, Saving::Stripes(asked));
        }
        let mut stored = std::mem::take(stored);
        for &(digest, id) in &order.sealing.covered {
            stored
                .extend(plan.iter().filter(|planned| planned.digest == digest).flat_map(|planned| planned.entries(id)));
        }
        self.pack(cx, cluster_state, order, stored);
    }

    /// The pages of a stripe that it has asked for.
    pub fn planned(&self, digest: Digest) -> Option<Vec<Chunk>> {
        let WritingStage::Sealing(plan, _) = &self.stage else { return None };
        plan.iter().find(|planned| planned.digest == digest).map(|planned| planned.pages.clone())
    }

    fn pack(&mut self, cx: &mut Context, cluster_state: &ClusterState, order: &WriteOrder, stored: Vec<ChunkEntry>) {
        let (saved, limits) = (SavedState::clone(&self.saved), limits(cx, cluster_state));
        let key = Key::for_state(self.last, cx.rng.random());
        self.stage = WritingStage::Packing(
            cx.work(PackState { saved, stored, renewal: order.renewal, limits, key }),
            order.roster,
        );
    }

    pub fn is_packing(&self, job: JobId) -> bool {
        matches!(self.stage, WritingStage::Planning(own, _) | WritingStage::Packing(own, _) if own == job)
    }

    pub fn on_packed(&mut self, cx: &mut Context, Packed { state, entries, blobs }: Packed) {
        let WritingStage::Packing(_, roster) = self.stage else { return };
        if state.floor < self.last {
            cx.debug("chunks_reused", format!("cell {} from wave {}", self.cell, state.floor));
        }
        let blob_refs = blobs.iter().map(|(blob_ref, _)| blob_ref.clone()).collect();
        (self.known, self.stage) =
            ((state, entries), WritingStage::Depositing(Deposits::new(blobs), roster, blob_refs));
    }

    pub fn on_kept(&mut self, cx: &mut Context, cluster_state: &ClusterState, from: NodeId, kept: Kept) {
        if let WritingStage::Depositing(deposits, ..) = &mut self.stage
            && deposits.on_kept(cx, from, kept)
            && !deposits.is_done()
        {
            self.tell(cx, cluster_state, Saving::Advanced);
        }
    }

    pub fn bytes_under_way(&self) -> usize {
        if let WritingStage::Depositing(deposits, ..) = &self.stage { deposits.bytes_under_way() } else { 0 }
    }

    /// The roster and the cluster state must be of one term.
    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState, roster: &Arc<Roster>, room: &mut usize) {
        match &mut self.stage {
            // A twin's state was taken.
            _ if cluster_state.marks.checkpoint >= self.last => self.stage = WritingStage::Idle,
            WritingStage::Depositing(..) if cluster_state.marks.given_up.has(Key::for_state(self.last, 0)) => {
                self.stage = WritingStage::Idle
            }
            WritingStage::Learning(learning) => {
                let (order, fetch) = &mut **learning;
                // What cannot be found is written again.
                let Some(found) = fetch.poll(cx).unwrap_or_else(|_| Some(Found::default())) else { return };
                let stored =
                    order.previous.iter().flat_map(|state| state.entries(&found).unwrap_or_default()).collect();
                let order = order.clone();
                self.plan(cx, cluster_state, &order, stored);
            }
            &mut WritingStage::Depositing(Deposits { bytes, .. }, ..) if bytes > self.allowed && !self.has_asked => {
                self.has_asked = true;
                self.tell(cx, cluster_state, Saving::Needs(bytes));
            }
            WritingStage::Depositing(deposits, least, blob_refs)
                if roster.version >= *least && deposits.bytes <= self.allowed =>
            {
                let is_leaving = deposits.flush(cx, &cluster_state.view, roster, room);
                if deposits.is_done() {
                    self.stage = WritingStage::Written(std::mem::take(blob_refs));
                    self.send_written(cx, cluster_state);
                } else if is_leaving {
                    self.tell(cx, cluster_state, Saving::Advanced);
                }
            }
            _ => {}
        }
    }

    fn send_written(&self, cx: &mut Context, cluster_state: &ClusterState) {
        if let WritingStage::Written(blobs) = &self.stage {
            self.tell(cx, cluster_state, Saving::State { state: self.known.0.clone(), blobs: blobs.clone() });
        }
    }
}
