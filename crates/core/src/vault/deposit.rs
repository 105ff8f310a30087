//! Sends one parcel's scraps out and counts who has synced them.

use super::{Key, Label, Scrap, VaultMessage};
use crate::context::Context;
use crate::log::piece::Code;
use crate::log::quorum::Quorum;
use crate::log::roster::{Incarnation, Roster};
use crate::post::{Lane, Route};
use crate::view::View;
use crate::wire::Message;
use crate::{Micros, NodeId};
use bytes::Bytes;
use std::sync::Arc;

/// It doubles with each try, since the scraps may only be queued, and more would lengthen the queue.
const RETRY_US: Micros = 300_000;

pub struct Deposit {
    pub label: Label,
    pub roster: Arc<Roster>,
    pub is_saved: bool,
    pub made_us: Micros,
    bytes: Bytes,
    is_awaited: bool,
    /// One for each code that was tried.
    quorums: Vec<Quorum>,
    sent_us: Micros,
    retries: u32,
}

impl Deposit {
    pub fn new(cx: &Context, roster: &Arc<Roster>, label: Label, bytes: Bytes, is_awaited: bool) -> Self {
        let (roster, made_us) = (roster.clone(), cx.mono_us());
        Self {
            label,
            roster,
            is_saved: false,
            made_us,
            bytes,
            is_awaited,
            quorums: vec![],
            sent_us: made_us,
            retries: 0,
        }
    }

    /// Sends the scraps, at first or when the quorum is late. Any `k` of them are to rebuild the parcel.
    pub fn flush(&mut self, cx: &mut Context, view: &View, k: usize, lane: usize) {
        let is_first = !self.is_sent();
        if self.is_saved
            || !(is_first || cx.since(self.sent_us) > (RETRY_US << self.retries.min(2)) + 2 * cx.post.slack_us)
        {
            return;
        }
        let code = Code::fitting(self.bytes.len(), k, self.roster.members.len());
        let position = self.quorums.iter().position(|quorum| quorum.code == code).unwrap_or_else(|| {
            self.quorums.push(Quorum::new(&self.roster, code));
            self.quorums.len() - 1
        });
        if !is_first {
            cx.debug("parcel_sent_again", String::new());
            self.retries += 1;
        }
        self.sent_us = cx.mono_us();
        let Self { label: Label { key, keepers, .. }, quorums, .. } = self;
        for ((index, member), shard) in (0..).zip(&self.roster.members).zip(code.cut(&self.bytes)) {
            if quorums[position].holds(index.into()) || !view.is_up(member.id) {
                continue;
            }
            let is_keeper = keepers.contains(&member.id);
            let (index, bytes) = if is_keeper { (None, self.bytes.clone()) } else { (Some(index), shard) };
            let (scrap, is_awaited) = (Scrap { key: *key, code, index, bytes }, is_keeper && self.is_awaited);
            let route = if is_first && !is_keeper { Route::FanOut(Lane::One(lane)) } else { Route::Direct };
            // A second try takes the other relay back.
            let lane = lane + usize::from(!is_first);
            cx.post.send_by(route, member.id, Message::Vault(VaultMessage::Keep { scrap, is_awaited, lane }));
        }
    }

    pub fn is_sent(&self) -> bool {
        !self.quorums.is_empty()
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, key: Key, code: Code, incarnation: Incarnation) {
        if key == self.label.key
            && !self.is_saved
            && let Some(quorum) = self.quorums.iter_mut().find(|quorum| quorum.code == code)
        {
            self.is_saved = quorum.count_in(cx, from, incarnation);
        }
    }
}
