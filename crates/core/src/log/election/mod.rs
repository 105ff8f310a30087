//! When a node gives up on its leader, whose bid it supports, and when it bids itself.

mod answers;
pub mod campaign;
pub mod leader_timeout;
pub mod survey;

use super::follower::Follower;
use super::recovery::takeover_us_max;
use super::store::Store;
use crate::context::Context;
use crate::protocol::fragment::Fragment;
use crate::protocol::holdings::proven_saved;
use crate::protocol::message::{Heartbeat, Message, Probed, Promise};
use crate::types::roster::{Incarnation, Roster, RosterVersion};
use crate::types::rules::Mandate;
use crate::types::timeout::{MEMORY_US, ROUND_TRIP_US_MAX, Timeout};
use crate::types::{Invariant, Micros, NodeId, Stall, Term, holds};
use answers::Owed;
use campaign::{Campaign, may_lead};
use leader_timeout::{LeaderTimeout, PATIENCE};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use survey::Survey;

/// A leader whose heartbeat is this late is asked whether it still leads.
const MISSED: Timeout = Timeout::round_trip(60_000);
/// A node that starts gives the others this long to find it, even if its disk says that there are none.
pub const LISTEN_US: Micros = 600_000;
/// The time between two candidates' turns, before the network's share.
const TURN: Timeout = Timeout::one_way(15_000);
/// The time that a rival gets to sync its promise, before the network's share. It doubles with each bid that fails.
const YIELD_US: Micros = 80_000;
/// The most that a rival gets, and how long a probe waits for an answer.
const YIELD_US_MAX: Micros = 400_000;
/// How long a candidate may take over its promises, besides the round trip. It doubles while they come late, for the sake of long logs.
const PREPARING: Timeout = Timeout::round_trip(600_000);
/// A new leader copies its log at least this fast, which its first round allows for.
const COPIED_BYTES_PER_US: usize = 400;
/// A small machine takes in promises at least this fast.
const FETCHED_BYTES_PER_US: usize = 25;
/// Nodes of later rank do not probe while a rival does, or all of a large cluster would.
const EAGER_RANKS: usize = 24;
/// The turn of each restarted node of later rank. It may be long before all are back, and a bid dials every member.
const RESTARTED_TURN_US: Micros = 250_000;
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Election {
    /// The leader or candidate that this node stands by, and until when.
    bound: Option<(NodeId, Micros)>,
    pub has_leader: bool,
    leader_timeout: LeaderTimeout,
    round_trip_us: Micros,
    /// When this node last stopped leading.
    led_us: Option<Micros>,
    /// Probes that came while this node was bound: when, and what they asked.
    deferred: BTreeMap<NodeId, (Micros, u64, usize, RosterVersion)>,
    /// Each rival is yielded to once, since it may be unable to win.
    yielded: BTreeSet<NodeId>,
    /// The best of them, with its rank.
    best_rival: Option<(usize, NodeId)>,
    /// Until then it asks for no promises, since a rival of better rank may be about to.
    held_until_us: Micros,
    /// What it tells a candidate once that is synced.
    owed: Option<(NodeId, Owed)>,
    /// Bids since there was last a leader, and how many in a row got a promise too late.
    bids: u32,
    late_bids: u32,
    was_promised_late: bool,
    /// Promises since there was last a leader.
    promises: u32,
    bid_us: Micros,
    campaign: Option<Campaign>,
    /// Why the last bid failed.
    pub obstacle: Option<String>,
    /// Who answered it, if it got no further than the probe.
    survey: Option<Survey>,
}

/// What the election needs from the rest of the node.
pub struct Voter<'a> {
    pub cx: &'a mut Context,
    pub store: &'a mut Store,
    pub follower: &'a Follower,
}

impl Voter<'_> {
    /// Whether this run of the node has its vote. While a majority does, no other node is needed as a candidate.
    fn has_vote(&self) -> bool {
        let me = self.store.roster().and_then(|roster| roster.member(self.cx.me));
        me.is_some_and(|me| me.votes(self.cx.incarnation))
    }

    /// Keepers come first, as they hold the log already. Recent leaders and those who are not fit come last.
    fn rank(&self, has_led: bool) -> usize {
        let (me, Some(roster)) = (self.cx.me, self.store.roster()) else { return 0 };
        let keepers = self.follower.cluster_state.as_ref().map_or(&[][..], |cluster_state| &cluster_state.view.keepers);
        let successors = keepers.iter().skip(1);
        let (position, first_ranks) = (roster.position(me).unwrap_or(0), roster.members.len().min(8));
        let is_restarted_keeper = keepers.is_empty() && self.was_keeper();
        let by_roster = successors.len() + if is_restarted_keeper { position % first_ranks } else { position };
        let is_fit = !has_led
            && keepers.first() != Some(&me)
            && self.store.has_room(self.cx)
            && !self.follower.symptoms.is_any()
            && self.has_vote()
            && roster.member(me).is_some_and(|member| !member.draining);
        match is_fit {
            true => successors.clone().position(|&keeper| keeper == me).unwrap_or(by_roster),
            false => by_roster + first_ranks,
        }
    }

    /// How long the promises would take to come in, if each brings as many fragments as this node holds.
    fn fetching_us(&self) -> Micros {
        let fragments = self.store.fragments_after(self.store.checkpoint()).filter(|fragment| fragment.index.is_some());
        (fragments.map(|fragment| fragment.bytes.len() * usize::from(fragment.code.n)).sum::<usize>()
            / FETCHED_BYTES_PER_US) as Micros
    }

    /// Whether it got the latest coded block whole.
    fn was_keeper(&self) -> bool {
        let coded = self.store.fragments_after(self.store.checkpoint()).rfind(|fragment| fragment.code.k > 1);
        coded.is_some_and(|fragment| fragment.index.is_none())
    }

    /// The whole blocks after the checkpoint that are known to be saved.
    fn saved_blocks(&self) -> Vec<Fragment> {
        let Some(cluster_state) = &self.follower.cluster_state else {
            return proven_saved(self.store.fragments_after(self.store.checkpoint()));
        };
        let is_saved = |fragment: &Fragment| {
            fragment.wave <= cluster_state.marks.saved
                && cluster_state.view.lineage.origin(fragment.wave) == Some(fragment.origin)
        };
        let fragments = self.store.fragments_after(self.store.checkpoint());
        fragments.filter(|fragment| fragment.index.is_none() && is_saved(fragment)).cloned().collect()
    }
}

impl Election {
    pub fn new(voter: &mut Voter) -> Self {
        let mut election = Self { leader_timeout: LeaderTimeout::new(voter.cx), ..Self::default() };
        // A voter's restart was verified, so its roster is no old one. It waits only as it would for a silent leader.
        let wait_us = if voter.has_vote() { voter.cx.allow(PATIENCE).min(LISTEN_US) } else { LISTEN_US };
        election.schedule(voter, wait_us);
        election
    }

    pub fn deadline_us(&self) -> Micros {
        match (&self.campaign, self.bound) {
            (Some(campaign), _) => {
                let ready_us = campaign.ready_us().map(|ready_us| ready_us.max(self.held_until_us));
                ready_us.or(campaign.fence_us()).map_or(campaign.deadline_us, |us| us.min(campaign.deadline_us))
            }
            (None, Some((_, until_us))) => until_us,
            (None, None) => self.bid_us,
        }
    }

    pub fn is_bound_to(&self, node: NodeId) -> bool {
        self.bound.is_some_and(|(bound, _)| bound == node)
    }

    /// A node that has bid since there was last a leader.
    pub fn candidate(&self) -> Option<NodeId> {
        self.yielded.first().copied()
    }

    pub fn is_heartbeat_late(&self, cx: &Context) -> bool {
        self.has_leader && cx.is_past(self.leader_timeout.heartbeat_due_us, MISSED)
    }

    fn rank(&self, voter: &Voter) -> usize {
        // What made a leader give up may last, so it comes last for a while.
        voter.rank(self.led_us.is_some_and(|led_us| voter.cx.since(led_us) < MEMORY_US))
    }

    /// Far down the ranks, several share a turn, or a large cluster would wait for seconds.
    fn turn_us(&self, voter: &mut Voter) -> Micros {
        let rank = self.rank(voter) as u64;
        let turns = if rank < 2 { rank } else { u64::from(rank.ilog2()) + 1 };
        let turn_us = voter.cx.allow(TURN) + self.round_trip_us / 3;
        let jitter_us = voter.cx.rng.random_range(0..=turn_us * turns.min(2) / 2);
        let late_turns = if voter.has_vote() { 0 } else { rank.saturating_sub(EAGER_RANKS as u64) };
        turns * turn_us + jitter_us + late_turns * RESTARTED_TURN_US
    }

    fn schedule(&mut self, voter: &mut Voter, wait_us: Micros) {
        self.bid_us = voter.cx.mono_us() + wait_us + self.turn_us(voter);
    }

    /// A rival may be deaf or dead, so it gets no more time than it needs.
    fn yield_us(&self, cx: &Context) -> Micros {
        let needed_us =
            if self.leader_timeout.heartbeat_due_us > 0 { YIELD_US + self.round_trip_us * 3 / 2 } else { YIELD_US_MAX };
        cx.allow(Timeout::round_trip((needed_us << self.bids.min(DOUBLINGS_MAX)).min(YIELD_US_MAX)))
    }

    pub fn on_heartbeat(&mut self, cx: &Context, leader: NodeId, term: Term, heartbeat: Heartbeat) {
        let Some(until_us) = self.leader_timeout.on_heartbeat(cx, (leader, term), heartbeat, self.has_leader) else {
            return;
        };
        self.bound = Some((leader, until_us));
        (self.has_leader, self.round_trip_us) = (true, heartbeat.round_trip_us);
        (self.bids, self.late_bids, self.was_promised_late, self.promises) = (0, 0, false, 0);
        (self.campaign, self.owed, self.obstacle, self.survey) = (None, None, None, None);
        self.yielded.clear();
        self.best_rival = None;
    }

    pub fn on_peer_lost(&mut self, voter: &mut Voter, node: NodeId) {
        if self.is_bound_to(node) {
            self.release(voter);
        }
        if let Some(campaign) = &mut self.campaign {
            campaign.on_peer_lost(node);
        }
    }

    pub fn release(&mut self, voter: &mut Voter) {
        // A leader that has given up may be the cause, so it waits for those too who missed its farewell.
        let has_led = self.has_leader && self.is_bound_to(voter.cx.me);
        (self.bound, self.has_leader) = (None, false);
        self.led_us = has_led.then(|| voter.cx.mono_us()).or(self.led_us);
        self.schedule(voter, if has_led { 2 * PATIENCE.base_us } else { 0 });
        for (candidate, (since_us, token, rank, roster)) in std::mem::take(&mut self.deferred) {
            if voter.cx.since(since_us) < YIELD_US_MAX {
                self.on_probe(voter, candidate, token, rank, roster);
            }
        }
    }

    pub fn on_probe(&mut self, voter: &mut Voter, from: NodeId, token: u64, rank: usize, roster: RosterVersion) {
        // It could not keep a promise, so the candidate must look for a mandate without it.
        if voter.store.is_stuck(voter.cx) {
            return;
        }
        let is_doubtful = (self.has_leader && self.leader_timeout.was_leader_late)
            || self.bound.is_some_and(|(bound, _)| voter.cx.bus.net.is_stalled(bound));
        if self.bound.is_some_and(|(bound, _)| bound != from) && !is_doubtful {
            self.deferred.insert(from, (voter.cx.mono_us(), token, rank, roster));
            return;
        }
        let Voter { cx, store, .. } = voter;
        let (testimony, promised, checkpoint) = (store.testimony(cx), store.promised(), store.checkpoint());
        let roster = store.roster().filter(|own| own.version > roster).cloned();
        cx.send(from, Message::Probed(Probed { token, testimony, promised, checkpoint, roster }));

        if from != cx.me && self.yielded.insert(from) {
            self.best_rival = Some(self.best_rival.map_or((rank, from), |best| best.min((rank, from))));
            self.yield_to(voter, (rank, from));
        }
    }

    /// The first in rank go on probing, which disturbs nobody. So they lose little if the rival is deaf.
    fn yield_to(&mut self, voter: &mut Voter, rival: (usize, NodeId)) {
        let rank = self.campaign.as_ref().map_or(self.rank(voter), |own| own.rank);
        let (is_behind, until_us) = (rival < (rank, voter.cx.me), voter.cx.mono_us() + self.yield_us(voter.cx));
        if self.campaign.as_ref().is_some_and(|own| own.term().is_some() || !is_behind) {
            return;
        }
        if is_behind && rank < EAGER_RANKS {
            return self.held_until_us = until_us;
        }
        self.campaign = None;
        if self.yielded.len() <= 2 || self.bid_us < voter.cx.mono_us() {
            // Its own turn has run meanwhile, so a part of that is enough to keep the order.
            self.bid_us = self.bid_us.max(until_us + self.turn_us(voter) / 3);
        }
    }

    pub fn on_probed(&mut self, voter: &mut Voter, from: NodeId, probed: Probed) {
        if let Some(campaign) = &mut self.campaign {
            let was_ready = campaign.ready_us().is_some();
            let mandate = campaign.on_probed(voter.cx, voter.store, from, probed);
            // Restarted nodes all wait for the same last answers, so a rival of better rank needs its head start anew.
            let Some(ready_us) = campaign.ready_us().filter(|_| !was_ready) else { return };
            if mandate != Mandate::Voters && self.best_rival.is_some_and(|rival| rival < (campaign.rank, voter.cx.me)) {
                let turn_us = voter.cx.allow(TURN) * (campaign.rank.min(EAGER_RANKS) as Micros) / 2;
                self.held_until_us = ready_us + YIELD_US + 2 * voter.store.sync_us + turn_us;
            }
            // It cannot know whether a keeper is back, which need fetch nothing and so is worth a part of the time.
            if voter.follower.cluster_state.is_none() && !voter.was_keeper() {
                self.held_until_us = self.held_until_us.max(ready_us + voter.fetching_us() / 4);
            }
            campaign.deadline_us = campaign.deadline_us.max(self.held_until_us + 1);
        }
    }

    fn prepare(&mut self, voter: &mut Voter) {
        let Some(campaign) = self.campaign.as_mut().filter(|campaign| campaign.ready_us().is_some()) else { return };
        if Some(voter.cx.mono_us()) >= campaign.ready_us().max(Some(self.held_until_us)) {
            let own = voter.saved_blocks();
            self.late_bids = if std::mem::take(&mut self.was_promised_late) { self.late_bids + 1 } else { 0 };
            let doublings =
                self.late_bids.max(campaign.rounds_failed_among_all(voter.cx, voter.store)).min(DOUBLINGS_MAX);
            // The last winner may have been deposed while it read a long log, and so would this one be.
            let earned_us = PREPARING.base_us << self.promises.saturating_mul(2).min(DOUBLINGS_MAX);
            let log_bytes = voter.store.usage().log_bytes;
            let reading_us = takeover_us_max(log_bytes).min(earned_us + (log_bytes / COPIED_BYTES_PER_US) as Micros);
            let round_trips_us = campaign.probed.nodes().filter_map(|node| voter.cx.bus.net.round_trip_us(node));
            let path_us = round_trips_us.max().unwrap_or(0).min(ROUND_TRIP_US_MAX) + voter.fetching_us();
            let within_us = (voter.cx.allow(PREPARING) << doublings).max(reading_us) + path_us;
            campaign.prepare(voter.cx, voter.store, own, within_us);
        }
    }

    /// Gives the mandate so far, for [`Self::take_over`].
    pub fn on_promise(&mut self, voter: &mut Voter, from: NodeId, promise: Promise) -> Option<Mandate> {
        Some(self.open_campaign(voter, promise.term)?.on_promise(voter.cx, voter.store, from, promise))
    }

    pub fn on_fenced(&mut self, voter: &mut Voter, from: NodeId, term: Term, run: Incarnation) -> Option<Mandate> {
        Some(self.open_campaign(voter, term)?.on_fenced(voter.cx, from, run))
    }

    /// The bid that an answer for this term can still help.
    fn open_campaign(&mut self, voter: &Voter, term: Term) -> Option<&mut Campaign> {
        // One that waited through a pause of this node would understate the time.
        let is_open = |it: &&mut Campaign| it.term() == Some(term) && voter.cx.mono_us() <= it.deadline_us;
        let campaign = self.campaign.as_mut().filter(is_open);
        self.was_promised_late |= campaign.is_none();
        campaign.filter(|_| term == voter.store.promised())
    }

    /// Makes the new leader once the mandate suffices. If the promises lack part of the log, a later one may bring it.
    pub fn take_over<L>(
        &mut self,
        voter: &mut Voter,
        mandate: Mandate,
        lead: impl FnOnce(&mut Context, &mut Store, &Follower, &mut Campaign, Mandate) -> Result<L, String>,
    ) -> Option<L> {
        // The last answer may have brought the roster of a later term.
        let campaign = self
            .campaign
            .as_mut()
            .filter(|it| mandate != Mandate::None && it.term() == Some(voter.store.promised()))?;
        match lead(voter.cx, voter.store, voter.follower, campaign, mandate) {
            Ok(leader) => {
                self.campaign = None;
                Some(leader)
            }
            Err(obstacle) => {
                if self.obstacle.as_ref() != Some(&obstacle) {
                    voter.cx.warn("takeover_failed", obstacle.clone());
                }
                (campaign.lack, self.obstacle) = (Some(obstacle.clone()), Some(obstacle));
                None
            }
        }
    }

    pub fn stall(&self, cx: &Context, roster: &Roster) -> Option<Stall> {
        self.survey.as_ref()?.stall(cx, roster)
    }

    /// Passes on an operator's word for these nodes' disks, and bids at once.
    pub fn recover(&mut self, voter: &mut Voter, names: &[String], accepts_loss: bool) {
        if let Some((survey, roster)) = self.survey.take().zip(voter.store.roster()) {
            for (node, incarnation) in survey.vouched(roster, names, accepts_loss) {
                voter.cx.send(node, Message::Vouch(incarnation));
            }
        }
        self.probe_again(voter);
        self.bid_us = voter.cx.mono_us();
    }

    /// An operator's word outdates the answers to a probe, so the next comes without the usual rest.
    pub fn probe_again(&mut self, voter: &mut Voter) {
        self.campaign.take_if(|campaign| campaign.term().is_none());
        self.schedule(voter, 0);
    }

    pub fn tick(&mut self, voter: &mut Voter) {
        self.leader_timeout.tick();
        self.deferred.retain(|_, (since_us, ..)| voter.cx.since(*since_us) < YIELD_US_MAX);
        if let Some(campaign) = &mut self.campaign {
            campaign.tick(voter.cx, voter.store);
        }
    }

    pub fn flush(&mut self, voter: &mut Voter) {
        self.leader_timeout.note_running(voter.cx);
        self.prepare(voter);
        if let Some(campaign) =
            self.campaign.as_mut().filter(|it| it.fence_us().is_some_and(|us| us <= voter.cx.mono_us()))
        {
            campaign.raise_fence(voter.cx, voter.store);
        }
        if self.deadline_us() > voter.cx.mono_us() {
            return;
        }
        if let Some(campaign) = self.campaign.take() {
            self.obstacle = voter.store.roster().map(|roster| campaign.obstacle(voter.cx, roster));
            self.release(voter);
            // Those far down the ranks try ever more rarely, so that a cluster that must wait does so quietly.
            let doublings = self.bids.min(campaign.rank as u32 / 16).min(DOUBLINGS_MAX);
            let rest_us = voter.cx.rng.random_range(0..=campaign.rank as Micros * 20_000) << doublings;
            // One that held the others' promises in vain lets them go first.
            self.schedule(voter, rest_us + if campaign.term().is_some() { YIELD_US_MAX } else { 0 });
            self.survey = campaign.term().is_none().then_some(campaign.probed);
        } else if self.bound.is_some() {
            voter.cx.debug("leader_silent", String::new());
            self.release(voter);
        } else if voter.store.roster().is_some_and(|roster| may_lead(roster, voter.cx.me))
            && !voter.store.is_stuck(voter.cx)
        {
            let rank = self.rank(voter);
            // An operator who vouches has given up on the silent nodes.
            let awaits_stragglers =
                self.leader_timeout.heartbeat_due_us == 0 && !voter.store.testimony(voter.cx).vouched;
            let campaign = Campaign::start(voter.cx, voter.store, rank, awaits_stragglers);
            (self.campaign, self.bids) = (Some(campaign), self.bids + 1);
        } else {
            self.schedule(voter, YIELD_US_MAX);
        }
    }

    pub fn invariant(&self) -> Invariant {
        holds!(!self.has_leader || self.bound.is_some());
        holds!(!self.has_leader || self.campaign.is_none());
        Ok(())
    }
}
