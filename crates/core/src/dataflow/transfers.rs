//! Makes the transfers that a change of the graph needs from this node's cells, once they have run the last wave.

use crate::context::Context;
use crate::context::job::{JobId, Task};
use crate::program::moves::Transfer;
use crate::program::plan::CellId;
use crate::protocol::blob::Kept;
use crate::protocol::message::{FollowerMessage, TransferNews, TransferOrder};
use crate::protocol::state::{Found, Reach};
use crate::protocol::view::ClusterState;
use crate::store::StateFetch;
use crate::store::state_write::{StatePacker, StateWrite};
use crate::types::roster::Roster;
use crate::types::{NodeId, Progress, Term, Wave};
use std::sync::Arc;
use wavefront_graph::{Graph, SavedState};

#[derive(Default)]
pub struct Transfers(Vec<(Term, TransferOrder, TransferStage)>);

enum TransferStage {
    /// For the heads of the stored states, and then for the cell.
    Learning(Box<StateFetch>),
    Waiting(StatePacker),
    Filling(JobId),
    /// With whether it has asked to write more than the order allows.
    Writing(StateWrite, bool),
}

pub struct FillTransfer(Transfer, Arc<SavedState>, StatePacker, Arc<Graph>);

impl Task for FillTransfer {
    type Outcome = Result<StateWrite, String>;

    fn run(mut self, progress: &Progress, work_ns: &mut u64) -> Self::Outcome {
        Ok(self.2.pack(self.0.fill(&self.3, &self.1)?, progress, work_ns))
    }
}

impl Transfers {
    /// An order comes again to allow more.
    pub fn on_order(&mut self, cx: &Context, term: Term, order: TransferOrder) {
        match self.0.iter_mut().find(|(of, own, _)| (*of, own.wave, own.number) == (term, order.wave, order.number)) {
            Some((_, own, _)) => own.allowed = own.allowed.max(order.allowed),
            None => {
                let fetch = StateFetch::new(cx, order.previous.clone(), Reach::Head, Found::default());
                self.0.push((term, order, TransferStage::Learning(fetch.into())))
            }
        }
    }

    /// Without the transfer, the leader takes the twin's or puts the change off.
    pub fn on_filled(&mut self, cx: &mut Context, job: JobId, filled: Result<StateWrite, String>) {
        let Some(place) =
            self.0.iter().position(|(.., stage)| matches!(stage, TransferStage::Filling(own) if *own == job))
        else {
            return;
        };
        match filled {
            Ok(write) => self.0[place].2 = TransferStage::Writing(write, false),
            Err(cause) => {
                cx.warn("state_unreadable", format!("cell {}: {cause}", self.0.remove(place).1.transfer.cell))
            }
        }
    }

    pub fn on_kept(&mut self, cx: &mut Context, cluster_state: &ClusterState, from: NodeId, kept: Kept) {
        for (_, order, stage) in &mut self.0 {
            if let TransferStage::Writing(write, _) = stage
                && write.deposits.on_kept(cx, from, kept)
            {
                tell(cx, cluster_state, order, TransferNews::Advanced);
            }
        }
    }

    pub fn bytes_under_way(&self) -> usize {
        let bytes = |stage: &TransferStage| {
            if let TransferStage::Writing(write, _) = stage { write.deposits.bytes_under_way() } else { 0 }
        };
        self.0.iter().map(|(.., stage)| bytes(stage)).sum()
    }

    /// `held` gives a cell's state after a wave. The roster and the cluster state must be of one term.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        (cluster_state, roster): (&ClusterState, &Arc<Roster>),
        held: impl Fn(CellId, Wave) -> Option<Arc<SavedState>>,
        room: &mut usize,
    ) {
        let ClusterState { view, marks, .. } = cluster_state;
        self.0.retain_mut(|(term, order, stage)| {
            if let TransferStage::Learning(fetch) = stage
                && let Some(found) = fetch.poll(cx).unwrap_or_else(|_| Some(Found::default()))
            {
                let mut packer = StatePacker::new(cx, order.wave);
                order.previous.iter().for_each(|state| packer.keep_cold_pages(state, &found));
                *stage = TransferStage::Waiting(packer);
            }
            match stage {
                _ if (*term, order.epoch) != (view.term, view.epoch) || marks.saved > order.wave => return false,
                TransferStage::Waiting(packer) => {
                    if let Some(saved) = held(order.transfer.cell, order.wave) {
                        let (packer, graph) = (packer.clone(), cluster_state.program.graph().clone());
                        *stage =
                            TransferStage::Filling(cx.work(FillTransfer(order.transfer.clone(), saved, packer, graph)));
                    }
                }
                TransferStage::Writing(write, true) if write.deposits.bytes > order.allowed => {}
                TransferStage::Writing(write, has_asked) if write.deposits.bytes > order.allowed => {
                    *has_asked = true;
                    tell(cx, cluster_state, order, TransferNews::Needs(write.deposits.bytes));
                }
                TransferStage::Writing(StateWrite { state, blob_refs, deposits }, _)
                    if roster.version >= order.roster =>
                {
                    deposits.flush(cx, view, roster, room);
                    if deposits.is_done() {
                        tell(cx, cluster_state, order, TransferNews::Made(state.clone(), std::mem::take(blob_refs)));
                        return false;
                    }
                }
                TransferStage::Learning(_) | TransferStage::Filling(_) | TransferStage::Writing(..) => {}
            }
            true
        });
    }
}

fn tell(cx: &mut Context, cluster_state: &ClusterState, order: &TransferOrder, news: TransferNews) {
    cx.tell_leader(cluster_state, FollowerMessage::Transfer { wave: order.wave, number: order.number, news });
}
