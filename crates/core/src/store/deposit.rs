//! Sends one blob's fragments out and counts who has synced them.

use super::quorum::Quorum;
use crate::context::Context;
use crate::context::bus::Route;
use crate::protocol::blob::{BlobFragment, BlobMessage, BlobRef, Key};
use crate::protocol::fragment::Code;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::view::View;
use crate::types::roster::{Incarnation, Member, Roster};
use crate::types::timeout::{RETRY, Timeout};
use crate::types::{Micros, NodeId};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const LIMPING: Timeout = Timeout::round_trip(800_000);

pub struct Deposit {
    pub blob_ref: BlobRef,
    pub roster: Arc<Roster>,
    pub is_saved: bool,
    pub made_us: Micros,
    bytes: Bytes,
    is_awaited: bool,
    /// One for each code that was tried.
    quorums: Vec<Quorum>,
    sent_us: Micros,
    /// The fragments of this try that had no room yet, and the bytes of those that are sent and not answered.
    unsent: VecDeque<(NodeId, BlobFragment)>,
    unanswered: BTreeMap<NodeId, usize>,
    tries: usize,
    /// Whether anyone has answered since the last try began.
    has_news: bool,
}

impl Deposit {
    pub fn new(cx: &Context, roster: &Arc<Roster>, blob_ref: BlobRef, bytes: Bytes, is_awaited: bool) -> Self {
        let (roster, made_us) = (roster.clone(), cx.mono_us());
        let (quorums, unsent, unanswered) = Default::default();
        Self {
            blob_ref,
            roster,
            is_saved: false,
            made_us,
            bytes,
            is_awaited,
            quorums,
            sent_us: made_us,
            unsent,
            unanswered,
            tries: 0,
            has_news: false,
        }
    }

    /// Sends the fragments, at first or when the quorum is late. Any `k` of them are to rebuild the blob.
    /// With a `room`, it sends only while that lasts, and takes their bytes from it.
    pub fn flush(&mut self, cx: &mut Context, view: &View, k: usize, lane: usize, mut room: Option<&mut usize>) {
        if self.is_saved {
            return;
        }
        if !self.is_sent() || cx.since(self.sent_us) > Self::patience_us(cx, self.tries) {
            self.unanswered.clear();
            if self.unsent.is_empty() && room.as_deref() != Some(&0) {
                self.cut(cx, view, k);
            }
        }
        while let Some((to, blob_fragment)) = self.unsent.pop_front_if(|_| room.as_deref() != Some(&0)) {
            if let Some(room) = room.as_deref_mut() {
                *room = room.saturating_sub(blob_fragment.bytes.len());
                self.unanswered.insert(to, blob_fragment.bytes.len());
            }
            let (is_keeper, is_first) = (blob_fragment.index.is_none(), self.tries == 1);
            let route = if is_first && !is_keeper { Route::FanOut(lane) } else { Route::Direct };
            // A second try takes the other relay back.
            let (lane, is_awaited) = (lane + usize::from(!is_first), is_keeper && self.is_awaited);
            cx.bus.send_by(
                route,
                to,
                Message::Blob(BlobMessage::Keep { blob_fragment, is_awaited, is_bulk: !self.is_awaited, lane }),
            );
            self.sent_us = cx.mono_us();
        }
    }

    /// Begins a try, with a fragment for each member that lacks one.
    fn cut(&mut self, cx: &mut Context, view: &View, k: usize) {
        let code = Code::fitting(self.bytes.len(), k.min(self.k_in_reach(cx)), self.roster.members.len());
        let position = self.quorums.iter().position(|quorum| quorum.code == code).unwrap_or_else(|| {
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
        for ((index, member), shard) in (0..).zip(&self.roster.members).zip(code.cut(&self.bytes)) {
            if !self.quorums[position].holds(index.into()) && view.is_up(member.id) {
                let is_keeper = self.blob_ref.keepers.contains(&member.id);
                let (index, bytes) = if is_keeper { (None, self.bytes.clone()) } else { (Some(index), shard) };
                self.unsent.push_back((member.id, BlobFragment { key: self.blob_ref.key, code, index, bytes }));
            }
        }
    }

    /// The leader chooses `k` for the nodes that it reaches. This node may reach fewer, as the answers so far show.
    fn k_in_reach(&self, cx: &Context) -> usize {
        let has_answered = |position, _: &Member| self.has_answered(position);
        let is_telling = cx.since(self.made_us) > Self::patience_us(cx, 2) && self.roster.saves(1, has_answered);
        if is_telling { self.roster.code_k(has_answered) } else { usize::MAX }
    }

    fn has_answered(&self, position: usize) -> bool {
        self.quorums.iter().any(|quorum| quorum.holds(position))
    }

    fn patience_us(cx: &Context, tries: usize) -> Micros {
        cx.allow(RETRY.doubled(tries.clamp(1, 3) - 1))
    }

    /// What it has taken from a room and not yet got an answer for.
    pub fn bytes_under_way(&self) -> usize {
        if self.is_saved { 0 } else { self.unanswered.values().sum() }
    }

    pub fn is_sent(&self) -> bool {
        self.tries > 0
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, key: Key, code: Code, incarnation: Incarnation) {
        if key == self.blob_ref.key
            && !self.is_saved
            && let Some(quorum) = self.quorums.iter_mut().find(|quorum| quorum.code == code)
        {
            self.unanswered.remove(&from);
            self.has_news = true;
            self.is_saved = quorum.count_in(cx, from, incarnation);
        }
    }
}
