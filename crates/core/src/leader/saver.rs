//! Sends each block's pieces out and counts who has synced them.

use super::peers::Peers;
use crate::context::Context;
use crate::log::block::Term;
use crate::log::piece::{Code, Piece};
use crate::log::roster::{Member, Roster};
use crate::post::{Lane, Route};
use crate::wire::{Message, Order, Report};
use crate::{Micros, NodeId, Wave};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const UNSAVED_BLOCKS_MAX: usize = 512;
const UNSAVED_BYTES_MAX: usize = 64 << 20;
/// Below this a piece's header would outweigh what coding saves.
const CODED_BYTES_MIN: usize = 48;
const RETRY_US_MIN: Micros = 200_000;
const RETRY_US_MAX: Micros = 1_000_000;
/// Earlier attempts stay open, or a disk slower than the retries would never save anything.
const ATTEMPTS_MAX: usize = 4;

pub struct Saver {
    pub saved: Wave,
    /// From `saved + 1` on.
    pending: VecDeque<Pending>,
    bytes: usize,
    waves_by_attempt: BTreeMap<u64, Wave>,
    last_attempt: u64,
    /// A running mean of the time from sending a block until it has its quorum.
    pub latency_us: Micros,
}

struct Pending {
    whole: Piece,
    attempts: Vec<Attempt>,
    made_us: Micros,
    sent_us: Micros,
    retries: u32,
    has_quorum: bool,
}

/// One encoding of a block, for one roster.
struct Attempt {
    id: u64,
    roster: Arc<Roster>,
    k: usize,
    holders: Vec<bool>,
    count: usize,
}

/// Who gets pieces.
#[derive(Clone, Copy)]
pub struct Audience<'a> {
    pub term: Term,
    pub roster: &'a Arc<Roster>,
    pub peers: &'a Peers,
    pub keepers: &'a [NodeId],
}

impl Audience<'_> {
    pub fn code(&self, cx: &Context, bytes: usize) -> Code {
        let is_coded = bytes >= CODED_BYTES_MIN && self.peers.up().nth(self.keepers.len()).is_some();
        let k = if is_coded { self.roster.code_k(|_, member| self.peers.is_prompt(cx, member)) } else { 1 };
        Code { k: k as u16, n: self.roster.members.len() as u16 }
    }

    /// Sends each chosen member that is up its piece, or the whole block if it is a keeper.
    pub fn send(
        &self,
        cx: &mut Context,
        whole: &Piece,
        pieces: Vec<Piece>,
        attempt: Option<u64>,
        is_chosen: impl Fn(usize, &Member) -> bool,
    ) {
        for (position, (member, piece)) in self.roster.members.iter().zip(pieces).enumerate() {
            if self.peers.is_up(member.id) && is_chosen(position, member) {
                let (piece, route) = match self.keepers.contains(&member.id) {
                    true => (Piece { code: piece.code, ..whole.clone() }, Route::Direct),
                    false => (piece, Route::FanOut(Lane::Both)),
                };
                cx.post.send_by(route, member.id, Message::FromLeader(self.term, Order::Store { piece, attempt }));
            }
        }
    }
}

impl Saver {
    pub fn new(saved: Wave) -> Self {
        Self {
            saved,
            pending: VecDeque::new(),
            bytes: 0,
            waves_by_attempt: BTreeMap::new(),
            last_attempt: 0,
            latency_us: 0,
        }
    }

    /// How long the oldest block that is not saved has waited.
    pub fn waiting_us(&self, cx: &Context) -> Micros {
        self.pending.front().map_or(0, |oldest| cx.since(oldest.made_us))
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= UNSAVED_BLOCKS_MAX || self.bytes >= UNSAVED_BYTES_MAX
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, cx: &mut Context, audience: Audience, whole: Piece) {
        self.bytes += whole.bytes.len();
        self.pending.push_back(Pending {
            whole,
            attempts: vec![],
            made_us: cx.mono_us(),
            sent_us: 0,
            retries: 0,
            has_quorum: false,
        });
        self.scatter(cx, audience, self.pending.len() - 1);
    }

    fn scatter(&mut self, cx: &mut Context, audience: Audience, position: usize) {
        let pending = &mut self.pending[position];
        let code = audience.code(cx, pending.whole.bytes.len());
        let k = usize::from(code.k);
        if pending.attempts.last().is_none_or(|last| last.k != k || last.roster.version != audience.roster.version) {
            if pending.attempts.len() == ATTEMPTS_MAX {
                self.waves_by_attempt.remove(&pending.attempts.remove(0).id);
            }
            self.last_attempt = cx.mono_us().max(self.last_attempt + 1);
            self.waves_by_attempt.insert(self.last_attempt, pending.whole.wave);
            let (id, roster, holders) = (self.last_attempt, audience.roster.clone(), vec![false; code.n.into()]);
            pending.attempts.push(Attempt { id, roster, k, holders, count: 0 });
        }
        pending.sent_us = cx.mono_us();
        let attempt = &pending.attempts[pending.attempts.len() - 1];
        audience.send(cx, &pending.whole, pending.whole.cut(code), Some(attempt.id), |position, _| {
            !attempt.holders[position]
        });
    }

    /// Sends blocks again that are late, or that cannot reach their quorum with the nodes that are left.
    pub fn retry(&mut self, cx: &mut Context, audience: Audience) {
        for position in 0..self.pending.len() {
            let pending = &mut self.pending[position];
            let Some(Attempt { roster, k, holders, .. }) = pending.attempts.last().filter(|_| !pending.has_quorum)
            else {
                continue;
            };
            let patience_us = ((4 * self.latency_us).max(RETRY_US_MIN) << pending.retries.min(4)).min(RETRY_US_MAX);
            let is_doomed = || !roster.saves(*k, |position, member| holders[position] || audience.peers.counts(member));
            if cx.since(pending.sent_us) > patience_us || (pending.retries < 2 && is_doomed()) {
                pending.retries += 1;
                cx.debug("block_sent_again", format!("wave {}", pending.whole.wave));
                self.scatter(cx, audience, position);
            }
        }
    }

    pub fn on_report(&mut self, cx: &Context, from: NodeId, report: &Report) {
        for id in &report.synced_attempts {
            let Some(&wave) = self.waves_by_attempt.get(id) else { continue };
            let pending = &mut self.pending[(wave - self.saved - 1) as usize];
            let Some(attempt) = pending.attempts.iter_mut().find(|attempt| attempt.id == *id) else { continue };
            if !pending.has_quorum && attempt.count_in(cx, from, report) {
                pending.has_quorum = true;
                self.latency_us = (7 * self.latency_us + cx.since(attempt.id)) / 8;
            }
        }
        while let Some(pending) = self.pending.pop_front_if(|pending| pending.has_quorum) {
            (self.saved, self.bytes) = (self.saved + 1, self.bytes - pending.whole.bytes.len());
            pending.attempts.iter().for_each(|attempt| _ = self.waves_by_attempt.remove(&attempt.id));
        }
    }
}

impl Attempt {
    /// Returns whether the attempt now has its quorum.
    fn count_in(&mut self, cx: &Context, from: NodeId, report: &Report) -> bool {
        let position =
            self.roster.position(from).filter(|&position| self.roster.members[position].counts(report.incarnation));
        // A saved block also proves that its roster is on a quorum of disks.
        let Some(position) = position.filter(|_| report.roster >= self.roster.version) else { return false };
        self.count += usize::from(!std::mem::replace(&mut self.holders[position], true));
        if crate::planted!(cx, SavedOnTwoNodes) && self.count >= 2 {
            return true;
        }
        let k = if crate::planted!(cx, CodeIgnoredInQuorum) { 1 } else { self.k };
        self.count >= k && self.roster.saves(k, |position, _| self.holders[position])
    }
}
