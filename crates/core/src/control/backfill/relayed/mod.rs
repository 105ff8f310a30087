//! The way of version 5, which can go with it. Each gap is filled at once, and through the leader. Once the members have
//! changed, everyone gets a fragment of a new code.
//!
//! A sweep goes through the nodes' gaps a stretch at a time. While one stretch is sent, the next is read.

mod cutter;
mod errands;
mod plan;
mod refill;

pub use cutter::RelayedCutter;

use super::recode::{Cutting, Recoded};
use super::stretch::{STRETCH_BYTES, Stretch, StretchNews};
use super::{can_take, history_k};
use crate::context::Context;
use crate::context::blob_cache::Lost;
use crate::context::job::JobId;
use crate::control::members::peers::{Peer, Peers};
use crate::control::sequencing::replicator::{Recipients, Replicator};
use crate::protocol::backfill::{Plan, Portion, StretchStart, Taker};
use crate::protocol::cuts::{self, Cuts};
use crate::protocol::erasure::Code;
use crate::protocol::fragment::Fragment;
use crate::protocol::view::{Recut, View};
use crate::types::roster::{Member, Roster};
use crate::types::rules::holders_needed;
use crate::types::timeout::{OVERDUE, PROMISE, RETRY, TICK_US};
use crate::types::{Micros, NodeId, Wave};
use errands::Errands;
use refill::Refill;
use std::collections::BTreeMap;

/// A smaller stretch does not tell whether the next are worth giving away.
const TELLING_BYTES_MIN: usize = 256 << 10;
const STRETCH_WAVES_MIN: Wave = 128;
const STRETCH_WAVES_MAX: Wave = 4096;
/// The leader's thread handles each byte, and must have time for live waves.
const BYTES_PER_US: usize = 48;
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Relayed {
    /// The one that the leader reads itself. Only that can show a wave to be lost.
    stretch: Option<Stretch>,
    errands: Errands,
    /// Whether the next stretches go to other members, as far more has been read than cut.
    delegates: bool,
    refill: Refill,
    /// This sweep has dealt with all waves before this one.
    cursor: Wave,
    /// What each node lacks ahead of the cursor. A node reports only its oldest gap, and one that comes in during
    /// a sweep has that behind the cursor as soon as it has got a stretch.
    gaps: BTreeMap<NodeId, (Wave, Wave)>,
    stretch_waves: Wave,
    /// When the next stretch may begin.
    resume_us: Micros,
    /// Whether this sweep has met waves that could not be found, and how many sweeps in a row did before.
    has_failed: bool,
    failures: u32,
    /// Whether this sweep, and the last, went on without some answer. That proves nothing of the waves.
    has_timed_out: [bool; 2],
    /// After a time-out, a stretch has no more waves than the links have lately carried in time.
    waves_max: Option<Wave>,
    /// All get these waves again in this sweep, as their fragments do not fit together.
    split: Option<(Wave, Wave)>,
    /// How many sweeps have done that, and when the next may. Each takes room on every disk.
    split_rest: (u32, Micros),
    nodes_up: usize,
    /// A wave that a reader could not get. It is looked for like a gap, since no node may know that it has one.
    pub unreadable: Option<Wave>,
}

/// Nodes keep an old code until enough of them have the new one. Else the survivors of a minority may have too few of each.
pub fn recut(roster: &Roster, peers: &Peers) -> Recut {
    let k_max = history_k(roster, peers).unwrap_or(roster.k_max());
    let staying = || roster.members.iter().filter(|member| member.is_staying());
    let holders = || staying().filter_map(|it| peers.get(it.id)).filter(|peer| peer.widest_k <= k_max);
    let needed = holders_needed(staying().count(), holders().map(|peer| peer.widest_k).fold(1, usize::max));
    let mut waves: Vec<Wave> = holders().map(|peer| peer.whole_through).collect();
    waves.sort_unstable();
    Recut { k_max, through: waves.into_iter().nth_back(needed - 1).unwrap_or(0) }
}

impl Relayed {
    pub fn is_fetching(&self, token: u64) -> bool {
        self.stretch.as_ref().is_some_and(|stretch| stretch.is_fetching(token))
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, fragments: Vec<Fragment>) {
        if let Some(stretch) = &mut self.stretch {
            stretch.on_fetched(view, from, fragments);
        }
    }

    /// Whether the history up to this member's latest change has yet to reach enough of those that stay.
    /// Only those count that have read theirs, and only with fragments that fit together.
    pub fn needs<'a>(
        &mut self,
        cx: &Context,
        (roster, peers): (&Roster, &Peers),
        leaver: &Member,
        kept: Wave,
        read: impl Fn(NodeId) -> Option<&'a Cuts>,
    ) -> bool {
        let (mut staying, mut holders, mut filling, mut k) = (0, vec![], 0, 1);
        for member in roster.members.iter().filter(|member| member.is_staying()) {
            let whole = peers.get(member.id).filter(|it| it.is_up() && it.whole_through + 1 >= leaver.since);
            staying += 1;
            filling += usize::from(whole.is_none() && peers.keeps_up(cx, member));
            if let Some((peer, cuts)) = whole.zip(read(member.id)) {
                holders.push(cuts);
                k = k.max(peer.widest_k);
            }
        }
        let needed = holders_needed(staying, k);
        if holders.len() < needed || 4 * filling >= staying {
            return true;
        }
        let split = cuts::split(&holders, needed, (kept + 1, leaver.since.saturating_sub(1)));
        if split.is_some() && self.cursor == 0 && self.split.is_none() && cx.mono_us() >= self.split_rest.1 {
            self.split = split;
        }
        split.is_some()
    }

    /// Whether all have answered, sweep after sweep, and had too little.
    pub fn is_in_vain(&self) -> bool {
        self.failures >= 2 && self.has_timed_out == [false; 2]
    }

    /// Only a sweep that is under way needs a finer clock than the ticks.
    pub fn deadline_us(&self, cx: &Context) -> Micros {
        let is_paced = self.stretch.is_none() && self.cursor > 0 && self.resume_us > cx.mono_us();
        self.refill.deadline_us().min(if is_paced { self.resume_us } else { Micros::MAX })
    }

    /// Gives a wave that no member has enough of, so that history cannot reach back past it.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        audience: Recipients,
        replicator: &mut Replicator,
        view: &View,
        kept: Wave,
    ) -> Option<Wave> {
        self.refill.flush(cx, audience, replicator);
        // Sinks may be waiting to learn whether the node that is back has what the others lack.
        if std::mem::replace(&mut self.nodes_up, view.up.len()) < view.up.len() {
            (self.failures, self.resume_us) = (0, self.resume_us.min(cx.mono_us() + RETRY.base_us));
        }
        if let Some(first) = self.errands.call_off(cx, audience.peers, audience.roster.positions_since) {
            (self.cursor, self.delegates) = (self.cursor.min(first), false);
        }
        if let Some(stretch) = &mut self.stretch {
            let (last, began_us) = (stretch.last, stretch.began_us);
            let news = stretch.poll(cx, view, |cx| Cutting::ByPosition(plan(cx, audience, &self.gaps, self.split)));
            match news {
                StretchNews::Nothing => {}
                StretchNews::Read => self.pace_reads(cx, audience.peers, began_us),
                StretchNews::NoBlock { wave, lost, has_timed_out }
                | StretchNews::NoBlob { wave, lost, has_timed_out } => {
                    self.has_timed_out[0] |= has_timed_out;
                    if has_timed_out && matches!(news, StretchNews::NoBlock { .. }) {
                        self.waves_max = Some(1);
                    }
                    return self.skip(cx, wave, last, lost);
                }
            }
        } else if cx.mono_us() >= self.resume_us && self.refill.is_hungry(audience.peers) {
            self.errands.deal(cx, audience.peers, audience.term, self.stretch_waves * 3 / 2 + 1);
            if self.errands.has_room(audience.peers) {
                self.begin(cx, audience, view, kept);
            }
        }
        None
    }

    /// Call it when a stretch has been read. A late answer is asked for again, so it takes the link several times.
    fn pace_reads(&mut self, cx: &Context, peers: &Peers, began_us: Micros) {
        let is_late = cx.since(began_us) > cx.allow(OVERDUE) + 2 * peers.round_trip_max_us();
        let next = |waves: Wave| if is_late { waves.div_ceil(2) } else { 2 * waves };
        self.waves_max = self.waves_max.map(next).filter(|&waves| waves < STRETCH_WAVES_MAX);
    }

    fn begin(&mut self, cx: &mut Context, audience: Recipients, view: &View, kept: Wave) {
        let cursor = self.cursor.max(kept + 1);
        let ahead = |(id, peer): (NodeId, &Peer)| {
            peer.gap.or(self.split).filter(|_| can_take(cx, peer))?;
            let mut known = [self.split, peer.gap, self.gaps.get(&id).copied()].into_iter().flatten();
            known.find(|&(_, last)| last >= cursor).map(|gap| (id, gap))
        };
        self.gaps = audience.peers.all().filter_map(ahead).collect();
        let gaps = self.gaps.values().copied().chain(self.unreadable.map(|wave| (wave, wave)));
        match gaps.map(|(first, last)| (first.max(cursor), last)).filter(|(first, last)| first <= last).min() {
            Some((first, last)) => {
                let waves = self.stretch_waves.max(STRETCH_WAVES_MIN).min(self.waves_max.unwrap_or(Wave::MAX));
                let last = last.min(first + waves - 1);
                let is_in_doubt = self.unreadable.is_some_and(|wave| (first..=last).contains(&wave));
                if self.delegates && self.waves_max.is_none() && !is_in_doubt {
                    self.errands.push(first, last, plan(cx, audience, &self.gaps, self.split));
                    self.cursor = last + 1;
                } else if self.errands.is_empty() {
                    self.unreadable.take_if(|wave| (first..=last).contains(wave));
                    self.stretch = Some(Stretch::start(cx, view, first, last));
                }
            }
            // Only then do the nodes' reports show their next gaps.
            None if self.refill.is_done() && self.errands.is_empty() => {
                if let Some((first, last)) = self.split.take() {
                    cx.debug("history_reunited", format!("waves {first} to {last}"));
                    let (count, _) = self.split_rest;
                    self.split_rest = (count + 1, cx.mono_us() + (cx.allow(PROMISE) << count.min(DOUBLINGS_MAX)));
                }
                self.failures = if std::mem::take(&mut self.has_failed) { self.failures + 1 } else { 0 };
                (self.cursor, self.stretch_waves, self.has_timed_out) = (0, 0, [false, self.has_timed_out[0]]);
                self.resume_us = cx.mono_us() + (RETRY.base_us << self.failures.min(DOUBLINGS_MAX));
            }
            None => {}
        }
    }

    /// Goes on after a wave that was not found, or after its stretch if it may yet be.
    fn skip(&mut self, cx: &mut Context, wave: Wave, last: Wave, Lost { for_good }: Lost) -> Option<Wave> {
        cx.debug("history_missing", format!("wave {wave}"));
        // If the wave is lost for good, the history before it expires meanwhile.
        (self.has_failed, self.resume_us) = (self.has_failed || !for_good, cx.mono_us() + TICK_US);
        (self.cursor, self.stretch) = (if for_good { wave } else { last } + 1, None);
        for_good.then_some(wave)
    }

    pub fn on_recoded(&mut self, cx: &mut Context, job: JobId, recoded: Recoded) {
        let Some(stretch) = self.stretch.as_mut().filter(|stretch| stretch.has_job(job)) else { return };
        let Some(cut) = stretch.on_recoded(recoded) else { return };
        if cut.waves == 0 {
            self.resume_us = cx.mono_us() + RETRY.base_us;
        } else {
            (self.cursor, self.resume_us) = (stretch.last + 1, stretch.began_us + (cut.bytes / BYTES_PER_US) as Micros);
            self.pass_on(cx, cut);
        }
        self.stretch = None;
    }

    pub fn on_cut(&mut self, cx: &mut Context, roster: &Roster, token: u64, cut: StretchStart) {
        if self.errands.on_cut(token, cut.waves, roster.positions_since) {
            cx.debug("history_cut_by_member", String::new());
            self.pass_on(cx, cut);
        }
    }

    fn pass_on(&mut self, cx: &mut Context, StretchStart { waves, bytes, portions }: StretchStart) {
        cx.debug("history_backfilled", format!("{} pieces before wave {}", portions.len(), self.cursor));
        let fitting = waves.saturating_mul(STRETCH_BYTES as Wave) / bytes.max(1) as Wave;
        self.stretch_waves = fitting.min(2 * self.stretch_waves.max(STRETCH_WAVES_MIN)).min(STRETCH_WAVES_MAX);
        let cut_bytes: usize = portions.iter().map(Portion::weight).sum();
        if bytes > TELLING_BYTES_MIN {
            self.delegates = bytes > 2 * cut_bytes;
        }
        self.refill.push(portions);
    }
}

fn plan(
    cx: &Context,
    audience: Recipients,
    gaps: &BTreeMap<NodeId, (Wave, Wave)>,
    split: Option<(Wave, Wave)>,
) -> Plan {
    let Recipients { roster, peers, .. } = audience;
    let takers = (0..).zip(&roster.members).filter_map(|(position, &Member { id, .. })| {
        let peer = peers.get(id).filter(|peer| can_take(cx, peer))?;
        let gap = peer.gap.or(split).and(gaps.get(&id).copied());
        Some(Taker { id, position, is_keeper: audience.gets_whole_copy(id), gap })
    });
    let (code, k_max) = (audience.code(cx, usize::MAX), history_k(roster, peers).unwrap_or(roster.k_max()));
    let code = Code { k: code.k.min(k_max as u16), ..code };
    Plan { takers: takers.collect(), code, k_max, positions_since: roster.positions_since }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_outs_let_no_leaver_go() {
        let relayed =
            |has_timed_out| Relayed { failures: 9, has_timed_out: [false, has_timed_out], ..Relayed::default() };
        assert_eq!([true, false].map(|it| relayed(it).is_in_vain()), [false, true]);
    }
}
