//! Sends one blob's fragments out and counts who has synced them.

use super::quorum::Quorum;
use crate::context::Context;
use crate::context::bus::Route;
use crate::net::Cargo;
use crate::protocol::blob::{BlobFragment, BlobMessage, BlobRef, Kept};
use crate::protocol::erasure::Code;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::view::View;
use crate::types::roster::{Member, Roster};
use crate::types::timeout::{BEHIND, OVERDUE, RETRY, Timeout};
use crate::types::{Class, Micros, NodeId};
use bytes::Bytes;
use std::sync::Arc;

const LIMPING: Timeout = Timeout::round_trip(800_000).plus_load();

/// A fragment up to this size costs little more than its packet, so it travels with the waves, which relays gather.
const SMALL_FRAGMENT_BYTES: usize = 2 << 10;

pub struct Deposit {
    pub blob_ref: BlobRef,
    pub roster: Arc<Roster>,
    pub is_saved: bool,
    pub made_us: Micros,
    /// The largest `k` that was in reach at the last try.
    pub k_max: usize,
    /// Fragments that a job has made for the first try.
    pub ready_cut: Option<(Code, Vec<Bytes>)>,
    bytes: Bytes,
    is_awaited: bool,
    /// One for each code that was tried.
    quorums: Vec<Quorum>,
    sent_us: Micros,
    /// Since when answers are waited for. The wait for this node's own link does not count.
    waiting_us: Micros,
    was_leaving: bool,
    /// Those that got nothing in the first try, while that is the last.
    skipped: Vec<NodeId>,
    tries: usize,
    /// Whether anyone has answered since the last try began.
    has_news: bool,
}

/// Whether bulk from by then is still in line for the member, or for its relay.
fn is_sending_bulk(cx: &Context, member: NodeId, then_us: Micros) -> bool {
    let mut hops = cx.bus.relay_for(Route::Scatter, member).into_iter().chain([member]);
    hops.any(|hop| cx.bus.net.is_sending(hop, Class::Bulk, then_us))
}

impl Deposit {
    pub fn new(cx: &Context, roster: &Arc<Roster>, blob_ref: BlobRef, bytes: Bytes, is_awaited: bool) -> Self {
        let (roster, made_us) = (roster.clone(), cx.mono_us());
        Self {
            blob_ref,
            roster,
            is_saved: false,
            made_us,
            k_max: usize::MAX,
            ready_cut: None,
            bytes,
            is_awaited,
            quorums: vec![],
            sent_us: made_us,
            waiting_us: made_us,
            was_leaving: false,
            skipped: vec![],
            tries: 0,
            has_news: false,
        }
    }

    /// Starts again if the roster is another, since the old one's quorum may be gone.
    pub fn follow(&mut self, cx: &Context, roster: &Arc<Roster>) {
        if self.roster.version != roster.version {
            *self = Self::new(cx, roster, self.blob_ref.clone(), self.bytes.clone(), self.is_awaited);
        }
    }

    /// Sends the fragments, at first or when the quorum is late. Any `k` of them are to rebuild the blob.
    ///
    /// Returns whether the quorum has turned out to be late only because the fragments are still leaving.
    pub fn flush(&mut self, cx: &mut Context, view: &View, k: usize, lane: usize) -> bool {
        if self.is_saved || (self.is_sent() && cx.since(self.waiting_us) <= Self::patience_us(cx, self.tries)) {
            return false;
        }
        self.waiting_us = cx.mono_us();
        let is_leaving = self.is_leaving(cx, view);
        // The last fragment may only just have left.
        if !std::mem::replace(&mut self.was_leaving, is_leaving) && !is_leaving {
            self.cut(cx, view, k, lane);
        }
        is_leaving
    }

    /// Whether the quorum needs a member whose fragment is in line behind other bulk, on a path that flows.
    fn is_leaving(&self, cx: &Context, view: &View) -> bool {
        let Some(quorum) = self.quorums.last().filter(|_| !self.is_awaited) else { return false };
        let saves = |counts_those_in_line: bool| {
            self.roster.saves(quorum.code.k.into(), |position, &Member { id, .. }| {
                let is_in_reach = view.is_up(id) && !cx.bus.net.is_stalled(id) && !self.skipped.contains(&id);
                let has_left = !is_sending_bulk(cx, id, self.sent_us);
                quorum.holds(position) || (is_in_reach && (has_left || counts_those_in_line))
            })
        };
        saves(true) && !saves(false)
    }

    /// Begins a try, with a fragment for each member that lacks one.
    fn cut(&mut self, cx: &mut Context, view: &View, k: usize, lane: usize) {
        self.k_max = self.k_in_reach(cx);
        let code = Code::fitting(self.bytes.len(), k.min(self.k_max), self.roster.members.len());
        let known = self.quorums.iter().position(|quorum| quorum.code == code);
        let tried_us = known.map(|_| self.sent_us);
        let position = known.unwrap_or_else(|| {
            self.quorums.push(Quorum::new(&self.roster, code));
            self.quorums.len() - 1
        });
        if self.is_sent() {
            cx.debug("parcel_sent_again", String::new());
        }
        // Answers that are only slow keep coming. So do a few for each new way that is tried, but batches cannot wait.
        let is_hopeless = (self.tries >= 2 && !self.has_news) || (self.tries >= 3 && self.is_awaited);
        // If each blob needs a second try, all are saved in the end, but ever later.
        let is_limping = self.is_awaited && self.is_sent() && cx.is_past(self.made_us, LIMPING);
        if is_limping || (is_hopeless && !self.roster.saves(k, |position, _| self.has_answered(position))) {
            cx.send(view.leader, Message::ToLeader(view.term, FollowerMessage::Stranded));
        }
        (self.sent_us, self.tries, self.has_news) = (cx.mono_us(), self.tries + 1, false);
        let (is_first, stale_us) = (self.tries == 1, cx.mono_us().saturating_sub(cx.allow(BEHIND)));
        let ready = self.ready_cut.take().filter(|(ready, _)| *ready == code);
        let shards = ready.map_or_else(|| code.cut(&self.bytes), |(_, shards)| shards);
        // Batches come as fast as a quorum saves them, so the queue of a fuller link would grow without end.
        let is_jammed = |cx: &Context, member: &Member| cx.bus.net.is_jammed(member.id, cx.mono_us(), OVERDUE);
        let may_skip = is_first
            && self.is_awaited
            && self.roster.saves(code.k.into(), |_, member| view.is_up(member.id) && !is_jammed(cx, member));
        self.skipped.clear();
        let has_backlog = |cx: &Context, member: &Member| is_sending_bulk(cx, member.id, stale_us);
        let may_skip_bulk = !self.is_awaited
            && self.roster.saves(code.k.into(), |at, member| {
                self.quorums[position].holds(at) || (view.is_up(member.id) && !has_backlog(cx, member))
            });
        for ((index, member), shard) in (0..).zip(&self.roster.members).zip(shards) {
            let is_bulk = !self.is_awaited && shard.len() > SMALL_FRAGMENT_BYTES;
            let is_keeper = self.blob_ref.keepers.contains(&member.id);
            let route = match self.tries {
                _ if is_keeper => Route::Direct,
                // A second try is usual in a checkpoint, and would dial every member.
                1 | 2 if is_bulk => Route::Scatter,
                1 if shard.len() > SMALL_FRAGMENT_BYTES && cx.spares_live_path() => Route::Haul(Cargo::Fragments),
                1 if cx.spares_live_path() => Route::Haul(Cargo::Scraps(lane)),
                1 => Route::FanOut(lane),
                2 if cx.bus.net.is_sparse() => Route::FanOut(lane + 1),
                _ if cx.bus.net.is_sparse() => Route::Scatter,
                _ => Route::Direct,
            };
            // Without this, all of a large state would pile up for a member that the quorum does without.
            let is_swamped = (is_bulk && (may_skip_bulk || !is_first) && has_backlog(cx, member))
                || (may_skip && is_jammed(cx, member));
            self.skipped.extend((is_first && is_swamped).then_some(member.id));
            // A second copy would only follow the first, and make the next blobs late too.
            let is_in_line =
                self.is_awaited && tried_us.is_some_and(|then_us| cx.bus.net.is_in_line(member.id, then_us));
            if self.quorums[position].holds(index.into()) || !view.is_up(member.id) || is_swamped || is_in_line {
                continue;
            }
            let (index, bytes) = if is_keeper { (None, self.bytes.clone()) } else { (Some(index), shard) };
            cx.repair.spend(if is_first { 0 } else { bytes.len() });
            // A second try takes the other relay back.
            let (lane, is_awaited) = (lane + usize::from(!is_first), is_keeper && self.is_awaited);
            let blob_fragment = BlobFragment { key: self.blob_ref.key, code, index, bytes };
            let keep = BlobMessage::Keep { blob_fragment, is_awaited, is_bulk, lane };
            cx.bus.send_by(route, member.id, Message::Blob(keep));
        }
    }

    /// The leader chooses `k` for the nodes that it reaches. This node may reach fewer, as the answers so far show.
    fn k_in_reach(&self, cx: &Context) -> usize {
        let has_answered = |position, _: &Member| self.has_answered(position);
        let is_telling = cx.since(self.made_us) > Self::patience_us(cx, 2) && self.roster.saves(1, has_answered);
        match self.is_awaited {
            true if is_telling => self.roster.code_k(has_answered),
            // Answers that are only slow keep coming, and a lower `k` would cost every disk its room. A lull in them
            // may deceive, so each try at most doubles the bytes.
            false if is_telling && !self.has_news => {
                self.roster.state_k(has_answered).max(self.quorums.last().map_or(1, |it| usize::from(it.code.k) / 2))
            }
            _ => usize::MAX,
        }
    }

    fn has_answered(&self, position: usize) -> bool {
        self.quorums.iter().any(|quorum| quorum.holds(position))
    }

    fn patience_us(cx: &Context, tries: usize) -> Micros {
        cx.allow(RETRY.doubled(tries.clamp(1, 3) - 1))
    }

    /// Of all fragments in the latest code.
    pub fn coded_bytes(&self) -> usize {
        self.quorums.last().map_or(0, |it| self.bytes.len() * usize::from(it.code.n) / usize::from(it.code.k))
    }

    pub fn is_sent(&self) -> bool {
        self.tries > 0
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, Kept { key, code, index, incarnation }: Kept) {
        if key == self.blob_ref.key
            && !self.is_saved
            // Under an earlier roster it may have had the fragment that is now another's.
            && index.is_none_or(|index| self.roster.position(from) == Some(index.into()))
            && let Some(quorum) = self.quorums.iter_mut().find(|quorum| quorum.code == code)
        {
            self.has_news = true;
            self.is_saved = quorum.count_in_for_blob(cx, from, incarnation);
        }
    }
}
