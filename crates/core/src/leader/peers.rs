//! What the leader knows of each member, itself included.

use crate::context::Context;
use crate::log::roster::{Incarnation, Member, Roster, RosterVersion};
use crate::plan::CellId;
use crate::post::LINKS_MAX;
use crate::symptoms::Symptoms;
use crate::timeout::Timeout;
use crate::wire::{Report, RunnerReport};
use crate::{Micros, NodeId, Wave};
use std::collections::BTreeMap;

/// An idle cluster's beat, a report's delay, and some slack. The round trip comes on top.
const SILENCE: Timeout = Timeout::urgent(550_000);
/// A node is up again once it answers a beat this young.
const RECENT: Timeout = Timeout::urgent(275_000);
/// A report's delay and some slack. The round trip comes on top.
const ANSWER: Timeout = Timeout::one_way(200_000);
/// A quiet node that has not been heard since before the election is down after this.
const UNHEARD: Timeout = Timeout::one_way(50_000);
/// A node whose disk is further behind than this is not counted on when a block is cut.
const PROMPT_US: Micros = 450_000;
/// The last machines of a large cluster need this much longer than the others to unpack the program.
const LOADING: Timeout = Timeout::with_slack_percent(0, 800);
/// Anything longer is taken for a queue, and not for distance.
const ROUND_TRIP_US_MAX: Micros = 400_000;

#[derive(Default)]
pub struct Peers {
    by_id: BTreeMap<NodeId, Peer>,
    /// Whether a node has come or gone since this was last cleared.
    pub has_changed: bool,
    loading_until_us: Micros,
}

#[derive(Default)]
pub struct Peer {
    pub incarnation: Incarnation,
    pub is_up: bool,
    /// When the latest beat was sent that it has answered.
    pub heard_us: Micros,
    pub echo_us: Micros,
    /// When a beat was sent that it has yet to answer, and by when it should.
    owed: Option<(Micros, Micros)>,
    /// It is late with that answer. Nothing is taken from it yet, but nothing new is staked on it.
    pub is_quiet: bool,
    /// It has neither promised nor reported in this term.
    is_unheard: bool,
    /// The least of recent round trips: that of the path, without the queues on it.
    pub round_trip_us: Option<Micros>,
    pub symptoms: Symptoms,
    pub clock_offset_ms: Option<i64>,
    /// The latest attempt that it has synced. Attempts are numbered by the time at which they were made.
    pub synced_attempt: u64,
    /// When it was last sent the roster, and the view.
    pub roster_told_us: Micros,
    pub view_told_us: Micros,
    pub ticket: u64,
    pub is_watching: bool,
    pub generation: Option<u32>,
    /// It has a view of this term, and cannot act on it yet.
    lacks_program: bool,
    pub runners: Vec<RunnerReport>,
    /// It has its share of the history up to this wave, and room for that of the gap.
    pub whole_through: Wave,
    pub gap: Option<(Wave, Wave)>,
    /// Whether its disk has yet to lose the mark of being empty or damaged.
    pub is_damaged: bool,
    /// Whether its disk has taken anything in this run.
    pub has_synced: bool,
}

impl Peer {
    /// Whether it has been silent for long enough to be evicted.
    pub fn is_gone(&self, cx: &Context) -> bool {
        !self.is_up && cx.since(self.heard_us) > cx.settings.evict_after_s * 1_000_000
    }

    fn path_us(&self) -> Micros {
        self.round_trip_us.unwrap_or(ROUND_TRIP_US_MAX / 4).min(ROUND_TRIP_US_MAX)
    }
}

impl Peers {
    pub fn insert(&mut self, id: NodeId, incarnation: Incarnation, is_up: bool, heard_us: Micros) {
        self.by_id.insert(id, Peer { incarnation, is_up, heard_us, synced_attempt: heard_us, ..Peer::default() });
        self.has_changed = true;
    }

    /// A beat goes to all that are up.
    pub fn expect_answers(&mut self, cx: &Context) {
        for peer in self.by_id.values_mut().filter(|peer| peer.is_up && peer.owed.is_none()) {
            peer.owed = Some((cx.mono_us(), cx.mono_us() + cx.allow(ANSWER) + peer.path_us()));
        }
    }

    pub fn await_promise(&mut self, cx: &Context, id: NodeId, within_us: Micros) {
        if let Some(peer) = self.get_mut(id) {
            (peer.owed, peer.is_unheard) = (Some((cx.mono_us(), cx.mono_us() + within_us)), true);
        }
    }

    pub fn on_late_promise(&mut self, cx: &Context, id: NodeId) {
        if let Some(peer) = self.get_mut(id).filter(|peer| peer.is_up && peer.is_unheard) {
            (peer.owed, peer.is_unheard, peer.is_quiet, peer.heard_us) = (None, false, false, cx.mono_us());
        }
    }

    pub fn follow_roster(&mut self, cx: &Context, roster: &Roster) {
        self.by_id.retain(|&id, _| roster.member(id).is_some());
        for member in &roster.members {
            if !self.by_id.contains_key(&member.id) {
                self.insert(member.id, member.incarnation, false, cx.mono_us());
            }
        }
        self.has_changed = true;
    }

    pub fn get(&self, id: NodeId) -> Option<&Peer> {
        self.by_id.get(&id)
    }

    pub fn get_mut(&mut self, id: NodeId) -> Option<&mut Peer> {
        self.by_id.get_mut(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.by_id.iter().map(|(&id, peer)| (id, peer))
    }

    pub fn up(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.all().filter(|(_, peer)| peer.is_up)
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.get(id).is_some_and(|peer| peer.is_up)
    }

    /// Whether the member is up, in the incarnation whose acknowledgements count.
    pub fn counts(&self, member: &Member) -> bool {
        self.get(member.id).is_some_and(|peer| peer.is_up && member.counts(peer.incarnation))
    }

    pub fn answers(&self, member: &Member) -> bool {
        self.counts(member) && self.get(member.id).is_some_and(|peer| !peer.is_quiet)
    }

    pub fn keeps_up(&self, cx: &Context, member: &Member) -> bool {
        let has_synced_lately = |peer: &Peer| cx.since(peer.synced_attempt) < PROMPT_US + peer.path_us();
        self.answers(member) && self.get(member.id).is_some_and(has_synced_lately)
    }

    /// One that loses much syncs some recent block, but hardly the one that is waited for.
    pub fn is_prompt(&self, cx: &Context, member: &Member) -> bool {
        self.keeps_up(cx, member) && self.get(member.id).is_some_and(|peer| !peer.symptoms.is_lossy())
    }

    pub fn runner(&self, id: NodeId, cell: CellId) -> Option<&RunnerReport> {
        let runners = &self.get(id)?.runners;
        runners.binary_search_by_key(&cell, |runner| runner.cell).ok().map(|position| &runners[position])
    }

    pub fn round_trip_max_us(&self) -> Micros {
        self.up().filter_map(|(_, peer)| peer.round_trip_us).max().unwrap_or(0).min(ROUND_TRIP_US_MAX)
    }

    /// Returns whether the node is newly up, or newly restarted.
    pub fn on_report(&mut self, cx: &Context, id: NodeId, report: Report) -> bool {
        let Some(peer) = self.by_id.get_mut(&id) else { return false };
        let is_restarted = peer.incarnation != report.incarnation;
        // A report that others have overtaken may even be from an earlier incarnation.
        if report.echo_us < peer.echo_us {
            return false;
        }
        if is_restarted {
            (peer.incarnation, peer.ticket) = (report.incarnation, 0);
        }
        if report.echo_us > peer.echo_us {
            let sample_us = cx.since(report.echo_us).saturating_sub(report.held_us);
            peer.round_trip_us =
                Some(peer.round_trip_us.map_or(sample_us, |least| sample_us.min(least + least / 64 + 1)));
            peer.clock_offset_ms = (sample_us < ROUND_TRIP_US_MAX).then(|| cx.clock_offset_ms(report.wall_ms));
            (peer.echo_us, peer.heard_us) = (report.echo_us, peer.heard_us.max(report.echo_us));
        }
        if peer.owed.take_if(|(sent_us, _)| *sent_us <= report.echo_us).is_some() {
            (peer.is_quiet, peer.is_unheard) = (false, false);
        }
        // A node that only ever answers old beats is too slow to be given work.
        let is_new = (is_restarted || !peer.is_up) && cx.since(report.echo_us) < cx.allow(RECENT) + peer.path_us();
        peer.is_up |= is_new;
        (peer.is_watching, peer.runners, peer.gap) = (report.is_watching, report.runners, report.gap);
        (peer.generation, peer.symptoms) = (report.generation, report.symptoms);
        (peer.whole_through, peer.is_damaged) = (report.whole_through, report.is_damaged);
        peer.lacks_program = report.view > 0 && report.generation.is_none();
        peer.has_synced = report.roster != RosterVersion::default();
        self.has_changed |= is_new;
        is_new
    }

    /// Nobody's disk was slow just because there was nothing to sync since then.
    pub fn excuse_hold(&mut self, cx: &Context, since_us: Micros) {
        for peer in self.by_id.values_mut() {
            peer.synced_attempt = (peer.synced_attempt + cx.since(since_us)).min(cx.mono_us());
        }
    }

    pub fn forget_runners(&mut self) {
        self.by_id.values_mut().for_each(|peer| peer.runners.clear());
        self.has_changed = true;
    }

    pub fn mark_down(&mut self, cx: &mut Context, id: NodeId) {
        if let Some(peer) = self.by_id.get_mut(&id).filter(|peer| peer.is_up && id != cx.me) {
            (peer.is_up, peer.runners, self.has_changed) = (false, vec![], true);
        }
    }

    /// Whether a large cluster is unpacking the program, which leaves its machines no time for anything else.
    pub fn are_loading(&self, cx: &Context) -> bool {
        cx.mono_us() < self.loading_until_us
    }

    /// It begins only when most nodes lack the program, so a few that restart hide no failure of others.
    fn watch_loading(&mut self, cx: &Context) {
        let lacking = self.up().filter(|(_, peer)| peer.lacks_program && !cx.is_past(peer.echo_us, LOADING)).count();
        if lacking > if self.are_loading(cx) { LINKS_MAX } else { self.up().count() / 2 } {
            self.loading_until_us = cx.mono_us() + cx.allow(LOADING);
        }
    }

    /// Time in which the leader itself did not run is not held against anyone.
    pub fn tick(&mut self, cx: &mut Context, overslept_us: Micros) {
        self.watch_loading(cx);
        let mut silent = vec![];
        for (&id, peer) in &mut self.by_id {
            peer.heard_us = (peer.heard_us + overslept_us).min(cx.mono_us());
            if let Some((_, due_us)) = peer.owed.as_mut().filter(|_| peer.is_up && !peer.is_quiet) {
                *due_us += overslept_us;
                peer.is_quiet = cx.mono_us() > *due_us;
                self.has_changed |= peer.is_quiet;
            }
            let is_absent =
                peer.is_unheard && peer.is_quiet && peer.owed.is_some_and(|(_, due_us)| cx.is_past(due_us, UNHEARD));
            if peer.is_up && (is_absent || cx.since(peer.heard_us) > cx.allow(SILENCE) + peer.path_us()) {
                silent.push(id);
            }
        }
        silent.into_iter().for_each(|id| self.mark_down(cx, id));
    }
}
