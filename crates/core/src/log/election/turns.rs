//! Whose turn it is to bid, and how long a bid may take. None of this bears on safety.

use super::campaign::{Campaign, Restraint};
use super::voter::FIRST_RANKS;
use super::{ElectionState, Voter};
use crate::context::Context;
use crate::log::election::Election;
use crate::log::recovery::takeover_us_max;
use crate::net::{LINKS_MAX, dials_each};
use crate::types::timeout::{MEMORY_US, OVERDUE, ROUND_TRIP_US_MAX, Timeout};
use crate::types::{Micros, NodeId, Wave};
use rand::Rng;
use std::collections::BTreeMap;

/// The time between two candidates' turns, before the network's share.
const TURN: Timeout = Timeout::one_way(15_000);
/// The time that a rival gets to sync its promise, before the network's share. It doubles with each bid that fails.
const YIELD_US: Micros = 80_000;
/// The most that a rival gets, and how long a probe waits for an answer.
pub(super) const YIELD_US_MAX: Micros = 400_000;
/// How long a candidate may take over its promises, besides the round trip. It doubles while they come late, for the sake of long logs.
const PREPARING: Timeout = Timeout::round_trip(600_000);
/// A new leader copies its log at least this fast, which its first round allows for.
const COPIED_BYTES_PER_US: usize = 400;
const EAGER_RANKS_MAX: usize = 24;
/// The time between the turns of two nodes that are not eager. It doubles with each bid of theirs that fails.
const LATE_TURN: Timeout = Timeout::one_way(250_000);
const DOUBLINGS_MAX: u32 = 4;

/// A bid dials every member. So only this many nodes are *eager*: they bid soon, and probe even while a rival does.
fn eager_ranks(voter: &Voter) -> usize {
    (dials_each(voter.members()) / 2).clamp(FIRST_RANKS, EAGER_RANKS_MAX)
}

fn late_turns(voter: &Voter) -> u64 {
    voter.place().saturating_sub(eager_ranks(voter)) as u64
}

/// What has happened since there was last a leader.
#[derive(Default)]
pub(super) struct Rounds {
    /// With their ranks, and when the first was heard.
    pub rivals: BTreeMap<NodeId, usize>,
    first_rival_us: Option<Micros>,
    /// Until then this node asks for no promises, since a rival of better rank may be about to.
    pub held_until_us: Micros,
    /// This node's failed bids, and how many in a row got a promise too late.
    pub bids: u32,
    late_bids: u32,
    pub was_promised_late: bool,
    /// The token of the last probe that ran out of time, and how many in a row were answered after that.
    expired_probe: Option<u64>,
    late_probes: u32,
    has_made_way: bool,
    /// A bid has found that promises must bring all that follows this wave.
    pub gathered_limit: Option<Wave>,
    /// The promises that it gave.
    pub promises: u32,
}

impl Rounds {
    fn is_behind(&self, own: (usize, NodeId)) -> bool {
        self.rivals.iter().any(|(&rival, &rank)| (rank, rival) < own)
    }

    /// The probe has just had enough answers.
    pub fn hold(&mut self, voter: &Voter, campaign: &Campaign, ready_us: Micros, rests_on_voters: bool) {
        // Restarted nodes all wait for the same last answers, so a rival of better rank needs its head start anew.
        if !rests_on_voters && self.is_behind((campaign.rank, voter.cx.me)) {
            let turn_us = voter.cx.allow(TURN) * (campaign.rank.min(EAGER_RANKS_MAX) as Micros) / 2;
            self.held_until_us = ready_us + YIELD_US + 2 * voter.store.sync_us + turn_us;
        }
        // It cannot know whether a keeper is back, which need fetch nothing and so is worth a part of the time.
        if voter.follower.cluster_state.is_none() && !voter.was_keeper() {
            self.held_until_us = self.held_until_us.max(ready_us + voter.fetching_us() / 4);
        }
    }

    /// A node on bad links gives up on its leader first, and would make no better one. So it lets a fitter voter go first,
    /// once. Gives the time of its next bid, which needs new answers: it may not hear of that voter's victory.
    pub fn make_way(&mut self, voter: &Voter, campaign: &Campaign) -> Option<Micros> {
        let roster = voter.store.roster().filter(|_| !self.has_made_way)?;
        self.has_made_way = campaign.knows_fitter(roster, voter.follower.symptoms);
        self.has_made_way.then(|| voter.cx.mono_us() + voter.cx.allow(OVERDUE))
    }

    pub fn on_probe_expired(&mut self, token: u64) {
        if self.expired_probe.replace(token).is_some() {
            self.late_probes = 0;
        }
    }

    pub fn on_probed(&mut self, token: u64) {
        self.late_probes += u32::from(self.expired_probe.take_if(|expired| *expired == token).is_some());
    }

    /// That of the next probe.
    pub fn restraint(&self, voter: &Voter) -> Restraint {
        let is_scouting = voter.members() > LINKS_MAX && (self.bids > 0 || late_turns(voter) > 0);
        Restraint { doublings: self.late_probes.min(DOUBLINGS_MAX), is_scouting }
    }

    /// Returns whether to yield to this probe. An eager node yields to each rival once, since that may be unable to win.
    /// The others go on while the rival hears them, each for longer than the one before.
    pub fn on_rival(&mut self, voter: &Voter, rival: NodeId, rank: usize) -> bool {
        let yielded_us = voter.cx.since(*self.first_rival_us.get_or_insert(voter.cx.mono_us()));
        self.rivals.insert(rival, rank).is_none()
            || (yielded_us < late_turns(voter) * MEMORY_US && !voter.cx.bus.net.is_stalled(rival))
    }

    /// The time that the bid gets for its promises.
    pub fn allow(&mut self, voter: &Voter, campaign: &Campaign) -> Micros {
        self.late_bids = if std::mem::take(&mut self.was_promised_late) { self.late_bids + 1 } else { 0 };
        let doublings = self.late_bids.max(campaign.rounds_failed_among_all(voter.cx, voter.store)).min(DOUBLINGS_MAX);
        // The last winner may have been deposed while it read a long log, and so would this one be.
        let earned_us = PREPARING.base_us << self.promises.saturating_mul(2).min(DOUBLINGS_MAX);
        let log_bytes = voter.store.usage().log_bytes;
        let reading_us = takeover_us_max(log_bytes).min(earned_us + (log_bytes / COPIED_BYTES_PER_US) as Micros);
        let round_trips_us = campaign.probed.nodes().filter_map(|node| voter.cx.bus.net.round_trip_us(node));
        let path_us = round_trips_us.max().unwrap_or(0).min(ROUND_TRIP_US_MAX) + voter.fetching_us();
        (voter.cx.allow(PREPARING) << doublings).max(reading_us) + path_us
    }

    /// The rest after a bid that has failed.
    pub fn rest_us(&self, cx: &mut Context, failed: &Campaign) -> Micros {
        // Those far down the ranks try ever more rarely, so that a cluster that must wait does so quietly.
        let doublings = self.bids.min(failed.rank as u32 / 16).min(DOUBLINGS_MAX);
        let rest_us = cx.rng.random_range(0..=failed.rank as Micros * 20_000) << doublings;
        // One that held the others' promises in vain lets them go first.
        rest_us + if failed.term().is_some() { YIELD_US_MAX } else { 0 }
    }
}

impl Election {
    pub(super) fn rank(&self, voter: &Voter) -> usize {
        // What made a leader give up may last, so it comes last for a while.
        voter.rank(self.led_us.is_some_and(|led_us| voter.cx.since(led_us) < MEMORY_US))
    }

    /// Eager nodes share turns, and each of the others has its own. The roster's order is as good as random, so a minority
    /// of the nodes hardly ever holds many of its first places.
    pub(super) fn turn_us(&self, voter: &mut Voter) -> Micros {
        self.eager_turn_us(voter) + self.late_turn_us(voter)
    }

    fn eager_turn_us(&self, voter: &mut Voter) -> Micros {
        let rank = self.rank(voter) as u64;
        let turns = if rank < 2 { rank } else { u64::from(rank.ilog2()) + 1 };
        let turn_us = voter.cx.allow(TURN) + self.round_trip_us / 3;
        let jitter_us = voter.cx.rng.random_range(0..=turn_us * turns.min(2) / 2);
        // In a small cluster the probes may overlap, and show who is first.
        let later_us = if voter.members() <= LINKS_MAX { voter.cx.allow(TURN) } else { turn_us };
        turns.min(1) * turn_us + turns.saturating_sub(1) * later_us + jitter_us
    }

    fn late_turn_us(&self, voter: &Voter) -> Micros {
        (late_turns(voter) * voter.cx.allow(LATE_TURN)) << self.rounds.bids.min(DOUBLINGS_MAX)
    }

    /// A rival may be deaf or dead, so it gets no more time than it needs.
    fn yield_us(&self, cx: &Context) -> Micros {
        let needed_us =
            if self.leader_timeout.has_heard() { YIELD_US + self.round_trip_us * 3 / 2 } else { YIELD_US_MAX };
        cx.allow(Timeout::round_trip((needed_us << self.rounds.bids.min(DOUBLINGS_MAX)).min(YIELD_US_MAX)))
    }

    /// A leader steps down as soon as its heir pledges a term, which that has yet to sync.
    pub(super) fn yield_to_heir(&mut self, voter: &Voter) {
        let until_us = voter.cx.mono_us() + self.yield_us(voter.cx) + voter.store.sync_us.min(YIELD_US_MAX);
        self.rounds.held_until_us = self.rounds.held_until_us.max(until_us);
    }

    /// The first in rank go on probing, which disturbs nobody. So they lose little if the rival is deaf.
    pub(super) fn yield_to(&mut self, voter: &mut Voter, rival: (usize, NodeId)) {
        let (now_us, own) = (voter.cx.mono_us(), self.state.campaign());
        let rank = own.map_or(self.rank(voter), |own| own.rank);
        let (is_behind, until_us) = (rival < (rank, voter.cx.me), now_us + self.yield_us(voter.cx));
        if own.is_some_and(|own| own.term().is_some() || !is_behind) {
            return;
        }
        let is_late = late_turns(voter) > 0;
        if is_behind && rank < eager_ranks(voter) {
            return self.rounds.held_until_us = self.rounds.held_until_us.max(until_us);
        }
        let bid_us = match self.state {
            ElectionState::Waiting { bid_us } if is_late || self.rounds.rivals.len() <= 2 || bid_us < now_us => bid_us,
            ElectionState::Bidding(_) => now_us,
            _ => return,
        };
        // An eager node's turn has run meanwhile, so a part of that is enough to keep the order.
        self.state = ElectionState::Waiting {
            bid_us: bid_us.max(until_us + self.eager_turn_us(voter) / 3 + self.late_turn_us(voter)),
        };
    }
}
