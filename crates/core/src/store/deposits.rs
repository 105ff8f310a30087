//! Saves many blobs, a few at a time.

use super::Deposit;
use crate::context::Context;
use crate::context::blob_loads::Loaded;
use crate::protocol::blob::{BlobRef, Kept};
use crate::protocol::erasure::Code;
use crate::protocol::view::View;
use crate::types::NodeId;
use crate::types::roster::Roster;
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::Chunk;

/// So many blobs are joined and coded before their turn.
const READ_AHEAD: usize = 3;

pub struct Deposits {
    waiting: VecDeque<(BlobRef, Vec<Chunk>)>,
    under_way: Vec<Deposit>,
    /// This node may reach fewer members than the leader does. What one blob has shown of that goes for the rest.
    k_max: usize,
    /// Of all the blobs.
    pub bytes: usize,
}

impl Deposits {
    pub fn new(blobs: Vec<(BlobRef, Vec<Chunk>)>) -> Self {
        let bytes = blobs.iter().map(|(blob_ref, _)| blob_ref.len).sum();
        Self { waiting: blobs.into(), under_way: vec![], k_max: usize::MAX, bytes }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.under_way.is_empty()
    }

    pub fn bytes_waiting(&self) -> usize {
        self.waiting.iter().map(|(blob_ref, _)| blob_ref.len).sum()
    }

    /// Counting all fragments.
    pub fn bytes_under_way(&self) -> usize {
        self.under_way.iter().map(Deposit::coded_bytes).sum()
    }

    /// Returns whether a blob is now saved.
    pub fn on_kept(&mut self, cx: &Context, from: NodeId, kept: Kept) -> bool {
        self.under_way.iter_mut().for_each(|deposit| deposit.on_kept(cx, from, kept));
        let saved = self.under_way.extract_if(.., |deposit| deposit.is_saved);
        saved.map(|deposit| self.k_max = self.k_max.min(deposit.k_max)).count() > 0
    }

    fn next_blob(&mut self, cx: &mut Context, k: usize, members: usize) -> Option<(BlobRef, Loaded)> {
        for (blob_ref, parts) in self.waiting.iter().take(READ_AHEAD) {
            cx.prepare_blob(blob_ref.key, parts, Code::fitting(blob_ref.len, k, members));
        }
        let (blob_ref, parts) = self.waiting.front()?;
        let content = cx.blob_loads.take(blob_ref.key, parts)?;
        Some((self.waiting.pop_front()?.0, content))
    }

    /// Begins further blobs while `room` lasts, and takes their bytes from it. Returns whether a blob that is late has
    /// turned out to be still leaving.
    pub fn flush(&mut self, cx: &mut Context, view: &View, roster: &Arc<Roster>, room: &mut usize) -> bool {
        if self.under_way.is_empty() && (self.waiting.is_empty() || *room == 0) {
            return false;
        }
        let k = roster.state_k(|_, member| view.takes_states(member.id)).min(self.k_max);
        // All cells take the same relays, which then gather their small fragments.
        let flush = |cx: &mut Context, it: &mut Deposit| it.flush(cx, view, k, 0);
        let mut is_leaving = false;
        for deposit in &mut self.under_way {
            deposit.follow(cx, roster);
            is_leaving |= flush(cx, deposit);
        }
        while *room > 0
            && let Some((blob_ref, Loaded { content, cut })) = self.next_blob(cx, k, roster.members.len())
        {
            let deposit = self.under_way.push_mut(Deposit::new(cx, roster, blob_ref, content, false));
            deposit.ready_cut = cut;
            flush(cx, deposit);
            *room = room.saturating_sub(deposit.coded_bytes());
        }
        is_leaving
    }
}
