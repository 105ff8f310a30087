//! Elections, as each node's state machine.
//!
//! | from | on | to |
//! |---|---|---|
//! | any | a heartbeat that is on time | `Following` |
//! | any | a rival's request for a promise, or its fence | `Promised` |
//! | `Following`, `Promised` | that node's silence, loss, resignation or withdrawal | `Waiting` |
//! | `Waiting` | its turn | `Bidding` |
//! | `Following` | its leader's word to take over | `Bidding` |
//! | `Bidding` | a mandate and the whole log | `Promised` to itself, until its own first heartbeat |
//! | `Bidding` | the end of its time or of its chances, or a better rival's probe | `Waiting` |

mod answers;
pub mod campaign;
mod gathering;
pub mod leader_timeout;
mod pulse;
pub mod survey;
mod turns;
mod vacancy;
mod voter;
mod warming;

pub use voter::Voter;

use super::follower::Follower;
use super::store::Store;
use crate::context::Context;
use crate::net::LINKS_MAX;
use crate::protocol::holdings::LogEnd;
use crate::protocol::message::{Heartbeat, Message, Probed, Promise};
use crate::types::roster::{Incarnation, Roster};
use crate::types::rules::Mandate;
use crate::types::timeout::Timeout;
use crate::types::{Invariant, Micros, NodeId, Stall, Term, Wave, holds};
use answers::{Deferred, OwedAnswer};
use campaign::{Absence, Campaign, may_lead};
use leader_timeout::{LeaderTimeout, PATIENCE};
use pulse::Pulse;
use std::collections::BTreeMap;
use survey::Survey;
use turns::{Rounds, YIELD_US_MAX};
use vacancy::Vacancy;

/// A leader whose heartbeat is this late is asked whether it still leads.
const MISSED: Timeout = Timeout::round_trip(60_000);
/// A node that starts gives the others this long to find it, even if its disk says that there are none.
pub const LISTEN_US: Micros = 600_000;
const HANDED_OVER: &str = "the leader handed over";

/// A node that starts may have an old roster, so the present leader gets time to call it before it asks for promises.
fn listen_us(voter: &Voter) -> Micros {
    match voter.members() {
        // Its restart was verified.
        _ if voter.has_vote() => 0,
        // One or two old images would be all that such a roster needs.
        ..=2 => LISTEN_US,
        _ => PATIENCE.base_us,
    }
}

enum ElectionState {
    /// It trusts a leader, which may be itself. For the sake of its [`Pulse`] it may follow for longer, but lets others bid.
    Following { leader: NodeId, until_us: Micros },
    /// It stands by a candidate, and keeps other probes waiting.
    Promised { candidate: NodeId, until_us: Micros },
    /// It stands by nobody.
    Waiting { bid_us: Micros },
    /// A bid has phases of its own.
    Bidding(Box<Campaign>),
}

impl ElectionState {
    fn campaign(&self) -> Option<&Campaign> {
        if let Self::Bidding(campaign) = self { Some(campaign) } else { None }
    }

    fn campaign_mut(&mut self) -> Option<&mut Campaign> {
        if let Self::Bidding(campaign) = self { Some(campaign) } else { None }
    }

    fn stands_by(&self, me: NodeId) -> Option<NodeId> {
        match self {
            Self::Following { leader: node, .. } | Self::Promised { candidate: node, .. } => Some(*node),
            Self::Bidding(campaign) => campaign.has_asked_for_promises().then_some(me),
            Self::Waiting { .. } => None,
        }
    }
}

pub struct Election {
    state: ElectionState,
    rounds: Rounds,
    leader_timeout: LeaderTimeout,
    vacancy: Vacancy,
    pulse: Pulse,
    /// Its cause is the first since that heartbeat.
    absence: Option<Absence>,
    /// The longest in the cluster, by the last leader.
    round_trip_us: Micros,
    /// When this node last stopped leading.
    led_us: Option<Micros>,
    /// The term of the last leader, if that is known to have resigned. Its heartbeats may still be on their way.
    resigned: Option<Term>,
    /// Probes that came while it stood by another node.
    deferred: BTreeMap<NodeId, Deferred>,
    /// What it tells a candidate once that is synced.
    owed: Option<(NodeId, OwedAnswer)>,
    /// Why the last bid failed.
    pub obstacle: Option<String>,
    /// Who answered it, if it got no further than the probe.
    survey: Option<Survey>,
}

impl Election {
    pub fn new(voter: &mut Voter) -> Self {
        let mut election = Self {
            state: ElectionState::Waiting { bid_us: 0 },
            rounds: Rounds::default(),
            leader_timeout: LeaderTimeout::new(voter.cx),
            vacancy: Vacancy::default(),
            pulse: Pulse::default(),
            absence: None,
            round_trip_us: 0,
            led_us: None,
            resigned: None,
            deferred: BTreeMap::new(),
            owed: None,
            obstacle: None,
            survey: None,
        };
        // A probe disturbs no leader, but it dials every member.
        let wait_us = if voter.members() <= LINKS_MAX { 0 } else { voter.cx.allow(PATIENCE).min(LISTEN_US) };
        election.wait(voter, wait_us);
        election
    }

    pub fn has_leader(&self) -> bool {
        matches!(self.state, ElectionState::Following { .. })
    }

    pub fn deadline_us(&self) -> Micros {
        let knock_us = self.pulse.knock_us().filter(|_| self.has_leader());
        let answer_us = self.trusted_until_us().filter(|_| self.owes_a_keeper());
        [self.vacancy.late_us, knock_us, answer_us].into_iter().flatten().fold(self.step_us(), Micros::min)
    }

    fn owes_a_keeper(&self) -> bool {
        self.deferred.values().any(|probe| !probe.must_wait)
    }

    fn trusted_until_us(&self) -> Option<Micros> {
        if let ElectionState::Following { until_us, .. } = self.state { Some(until_us) } else { None }
    }

    /// Whether it still follows a leader that it no longer trusts.
    fn is_in_doubt(&self, cx: &Context) -> bool {
        self.trusted_until_us().is_some_and(|until_us| until_us <= cx.mono_us())
    }

    pub fn on_pulse(&mut self, cx: &Context, from: NodeId, age_us: Micros) {
        self.pulse.on_felt(cx, from, age_us);
    }

    fn step_us(&self) -> Micros {
        match &self.state {
            ElectionState::Following { until_us, .. } => self.pulse.patient_until_us().max(*until_us),
            ElectionState::Promised { until_us, .. } => *until_us,
            ElectionState::Waiting { bid_us } => *bid_us,
            ElectionState::Bidding(campaign) => {
                let step_us = self.prepare_us(campaign).or(campaign.fence_us());
                step_us.map_or(campaign.deadline_us, |us| us.min(campaign.deadline_us))
            }
        }
    }

    fn prepare_us(&self, campaign: &Campaign) -> Option<Micros> {
        Some(campaign.ready_us()?.max(self.rounds.held_until_us))
    }

    /// A node that has bid since there was last a leader.
    pub fn candidate(&self) -> Option<NodeId> {
        self.rounds.rivals.keys().next().copied()
    }

    pub fn is_heartbeat_late(&self, cx: &Context) -> bool {
        self.has_leader() && cx.is_past(self.leader_timeout.heartbeat_due_us, MISSED)
    }

    /// Its turn comes on top.
    fn wait(&mut self, voter: &mut Voter, wait_us: Micros) {
        self.state = ElectionState::Waiting { bid_us: voter.cx.mono_us() + wait_us + self.turn_us(voter) };
    }

    pub fn on_heartbeat(&mut self, voter: &mut Voter, leader: NodeId, term: Term, heartbeat: Heartbeat) {
        let (is_keeper, cx) = (voter.keepers().contains(&voter.cx.me), &mut *voter.cx);
        self.absence.iter_mut().for_each(|absence| absence.heard_us = cx.mono_us());
        if self.resigned == Some(term) || self.state.campaign().is_some_and(|it| it.succeeds == Some(term)) {
            return;
        }
        if let Some(until_us) = self.leader_timeout.on_heartbeat(cx, (leader, term), heartbeat, self.has_leader()) {
            (self.state, self.round_trip_us) = (ElectionState::Following { leader, until_us }, heartbeat.round_trip_us);
            (self.rounds, self.owed, self.obstacle, self.survey) = Default::default();
            self.absence = Some(Absence { heard_us: cx.mono_us(), cause: "" });
            self.vacancy.on_heartbeat(cx, term, self.leader_timeout.heartbeat_due_us);
            self.pulse.on_heartbeat(cx, leader, self.leader_timeout.heartbeat_due_us, is_keeper);
        }
    }

    fn lose_leader(&mut self, cause: &'static str) {
        self.absence.iter_mut().filter(|absence| absence.cause.is_empty()).for_each(|absence| absence.cause = cause);
    }

    /// Its leader asks it to take over.
    pub fn on_succeed(&mut self, voter: &mut Voter, term: Term) {
        if self.has_leader() {
            self.lose_leader(HANDED_OVER);
            self.vacancy.hold(voter.cx);
            self.bid(voter, Some(term));
        }
    }

    pub fn on_peer_lost(&mut self, voter: &mut Voter, node: NodeId) {
        match &mut self.state {
            ElectionState::Bidding(campaign) => campaign.on_peer_lost(node),
            state if state.stands_by(voter.cx.me) == Some(node) => {
                self.lose_leader("the leader's connection closed");
                self.release(voter)
            }
            _ => {}
        }
    }

    pub fn on_resigned(&mut self, voter: &mut Voter, term: Term, heir: Option<NodeId>) {
        if voter.follower.leader.is_some_and(|(_, followed)| followed == term) {
            self.resigned = Some(term);
            self.lose_leader(if heir.is_some() { HANDED_OVER } else { "the leader resigned" });
            if heir.is_some_and(|heir| heir != voter.cx.me) {
                self.yield_to_heir(voter);
            }
            match &mut self.state {
                ElectionState::Following { .. } => self.release(voter),
                ElectionState::Bidding(campaign) => campaign.resigned = self.resigned,
                ElectionState::Promised { .. } | ElectionState::Waiting { .. } => {}
            }
        }
    }

    pub fn on_withdrawn(&mut self, voter: &mut Voter, from: NodeId, term: Term) {
        if matches!(self.state, ElectionState::Promised { candidate, .. } if candidate == from)
            && term == voter.store.promised()
        {
            self.release(voter);
        }
    }

    pub fn on_outranked(&mut self, from: NodeId, term: Term) {
        if let Some(campaign) = self.state.campaign_mut().filter(|it| it.term().is_some_and(|own| own < term)) {
            campaign.on_outranked(from);
        }
    }

    /// Gives up on the leader or the rival that it stands by.
    pub fn release(&mut self, voter: &mut Voter) {
        match self.state {
            ElectionState::Bidding(_) => return,
            // A leader that has given up may be the cause, so it waits for those too who missed its farewell.
            ElectionState::Following { leader, .. } if leader == voter.cx.me => {
                self.led_us = Some(voter.cx.mono_us());
                self.lose_leader("this node stepped down");
                self.wait(voter, 2 * PATIENCE.base_us);
            }
            _ => self.wait(voter, 0),
        }
        self.answer_deferred(voter);
    }

    fn bid(&mut self, voter: &mut Voter, succeeds: Option<Term>) {
        if !voter.store.roster().is_some_and(|roster| may_lead(roster, voter.cx.me)) || voter.store.is_stuck(voter.cx) {
            return self.wait(voter, YIELD_US_MAX);
        }
        let is_starting = !self.leader_timeout.has_heard();
        // An operator who vouches has given up on the silent nodes.
        let awaits_stragglers = is_starting && !voter.store.testimony(voter.cx).vouched;
        let mut earliest_us = voter.cx.started_us + listen_us(voter);
        let warming_us = (2 * self.round_trip_us).min(warming::HANDOVER_US_MAX);
        if succeeds.is_some() && voter.warm_links(warming_us) {
            earliest_us = earliest_us.max(voter.cx.mono_us() + warming_us);
        }
        let rank = if succeeds.is_some() { 0 } else { self.rank(voter) };
        if !self.is_first_look() {
            voter.cx.debug("campaign", format!("rank {rank}"));
        }
        let (terms, restraint) = ([self.resigned, succeeds], self.rounds.restraint(voter));
        let mut campaign =
            Campaign::start(voter.cx, voter.store, rank, awaits_stragglers, earliest_us, terms, restraint);
        campaign.sought_us = self.vacancy.called_us().unwrap_or(campaign.began_us);
        campaign.round_trip_us = self.round_trip_us;
        self.state = ElectionState::Bidding(campaign.into());
    }

    /// A node that starts probes whether or not there is a leader, so that is no campaign until another answers.
    fn is_first_look(&self) -> bool {
        !self.leader_timeout.has_heard() && self.rounds.bids == 0
    }

    pub fn on_log_end(&mut self, from: NodeId, end: LogEnd) {
        self.state.campaign_mut().into_iter().for_each(|campaign| _ = campaign.log_ends.insert(from, end));
    }

    pub fn on_probed(&mut self, voter: &mut Voter, from: NodeId, probed: Probed) {
        self.rounds.on_probed(probed.token);
        let is_first_look = self.is_first_look();
        let ElectionState::Bidding(campaign) = &mut self.state else { return };
        if is_first_look && from != voter.cx.me && campaign.probed.nodes().all(|node| node == voter.cx.me) {
            voter.cx.debug("campaign", format!("rank {}", campaign.rank));
        }
        let was_ready = campaign.ready_us().is_some();
        let mandate = campaign.on_probed(voter.cx, voter.store, from, probed);
        if let Some(ready_us) = campaign.ready_us().filter(|_| !was_ready && !campaign.is_renewed) {
            if let Some(bid_us) = self.rounds.make_way(voter, campaign) {
                return self.state = ElectionState::Waiting { bid_us };
            }
            self.rounds.hold(voter, campaign, ready_us, mandate == Mandate::Voters);
            campaign.deadline_us = campaign.deadline_us.max(self.rounds.held_until_us + 1);
        }
    }

    /// Gives the mandate so far, for [`Self::take_over`].
    pub fn on_promise(&mut self, voter: &mut Voter, from: NodeId, promise: Promise) -> Option<Mandate> {
        Some(self.open_campaign(voter, from, promise.term)?.on_promise(voter.cx, voter.store, from, promise))
    }

    pub fn on_fenced(&mut self, voter: &mut Voter, from: NodeId, term: Term, run: Incarnation) -> Option<Mandate> {
        Some(self.open_campaign(voter, from, term)?.on_fenced(voter.cx, from, run))
    }

    /// The bid that an answer for this term can still help.
    fn open_campaign(&mut self, voter: &mut Voter, from: NodeId, term: Term) -> Option<&mut Campaign> {
        // One that waited through a pause of this node would understate the time.
        let is_open = |it: &&mut Campaign| it.term() == Some(term) && voter.cx.mono_us() <= it.deadline_us;
        let campaign = self.state.campaign_mut().filter(is_open);
        if campaign.is_none() {
            self.rounds.was_promised_late = true;
            // The request may have waited out a partition. Else that node would stand by a bid that is over.
            voter.cx.send(from, Message::Withdrawn(term));
        }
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
        let has_won = |it: &&mut Campaign| mandate != Mandate::None && it.term() == Some(voter.store.promised());
        let campaign = self.state.campaign_mut().filter(has_won)?;
        campaign.gather(voter.cx, voter.store).then_some(())?;
        campaign.absence = self.absence;
        match lead(voter.cx, voter.store, voter.follower, campaign, mandate) {
            Ok(leader) => {
                self.state = ElectionState::Promised { candidate: voter.cx.me, until_us: campaign.deadline_us };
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

    fn give_up(&mut self, voter: &mut Voter) {
        let ElectionState::Bidding(campaign) = &mut self.state else { return };
        self.obstacle = voter.store.roster().map(|roster| campaign.obstacle(voter.cx, roster));
        self.survey = campaign.term().is_none().then(|| std::mem::take(&mut campaign.probed));
        campaign.withdraw(voter.cx);
        campaign.probe_token().into_iter().for_each(|token| self.rounds.on_probe_expired(token));
        let rest_us = self.rounds.rest_us(voter.cx, campaign);
        self.rounds.bids += 1;
        self.rounds.gathered_limit = Some(campaign.gathered_limit.min(self.rounds.gathered_limit.unwrap_or(Wave::MAX)));
        self.wait(voter, rest_us);
        self.answer_deferred(voter);
    }

    pub fn stall(&self, cx: &Context, roster: &Roster) -> Option<Stall> {
        self.survey.as_ref()?.stall(cx, roster)
    }

    /// Whether no majority answered the last probe, so that the others may have a leader of whom this node knows nothing.
    pub fn is_apart(&self, roster: &Roster) -> bool {
        self.survey.as_ref().is_some_and(|survey| roster.spare(|_, member| survey.get(member.id).is_some()).is_none())
    }

    /// Passes on an operator's word for these nodes' disks, and bids at once.
    pub fn recover(&mut self, voter: &mut Voter, names: &[String], accepts_loss: bool) {
        if let Some((survey, roster)) = self.survey.take().zip(voter.store.roster()) {
            for (node, incarnation) in survey.vouched(roster, names, accepts_loss) {
                voter.cx.send(node, Message::Vouch(incarnation));
            }
        }
        self.probe_again(voter);
        if let ElectionState::Waiting { bid_us } = &mut self.state {
            *bid_us = voter.cx.mono_us();
        }
    }

    /// An operator's word outdates the answers to a probe, so the next comes without the usual rest.
    pub fn probe_again(&mut self, voter: &mut Voter) {
        match &self.state {
            ElectionState::Bidding(campaign) if campaign.term().is_some() => {}
            ElectionState::Bidding(_) | ElectionState::Waiting { .. } => self.wait(voter, 0),
            ElectionState::Following { .. } | ElectionState::Promised { .. } => {}
        }
    }

    pub fn tick(&mut self, voter: &mut Voter) {
        self.leader_timeout.tick();
        self.pulse.tick();
        if self.has_leader() {
            voter.keep_in_touch();
        }
        self.deferred.retain(|_, probe| probe.is_fresh(voter.cx));
        if let ElectionState::Bidding(campaign) = &mut self.state {
            campaign.tick(voter.cx, voter.store);
        }
    }

    /// Takes the step that is due.
    pub fn flush(&mut self, voter: &mut Voter) {
        self.leader_timeout.note_running(voter.cx);
        self.report_late_leader(voter);
        if self.has_leader() {
            self.pulse.knock(voter.cx);
        }
        if self.is_in_doubt(voter.cx) && self.owes_a_keeper() && voter.cx.mono_us() < self.step_us() {
            self.answer_deferred(voter);
        }
        let now_us = voter.cx.mono_us();
        if now_us < self.step_us() {
            return;
        }
        let prepare_us = self.state.campaign().and_then(|campaign| self.prepare_us(campaign));
        match &mut self.state {
            ElectionState::Following { .. } | ElectionState::Promised { .. } => {
                voter.cx.debug("leader_silent", String::new());
                self.lose_leader("the leader fell silent");
                self.release(voter);
            }
            ElectionState::Waiting { .. } => self.bid(voter, None),
            ElectionState::Bidding(campaign) if prepare_us.is_some_and(|us| us <= now_us) => {
                if !campaign.renews_probe(voter.cx, voter.store) {
                    let (own, within_us) = (voter.saved_blocks(), self.rounds.allow(voter, campaign));
                    campaign.prepare(voter.cx, voter.store, own, within_us);
                    let waves = (voter.follower.marks.saved, self.rounds.gathered_limit.unwrap_or(Wave::MAX));
                    campaign.spare_promises(voter.cx, voter.store, waves, voter.follower.keepers());
                }
            }
            ElectionState::Bidding(campaign) if campaign.fence_us().is_some_and(|us| us <= now_us) => {
                campaign.raise_fence(voter.cx, voter.store)
            }
            ElectionState::Bidding(_) => self.give_up(voter),
        }
    }

    pub fn invariant(&self) -> Invariant {
        holds!(!self.has_leader() || (self.rounds.bids == 0 && self.owed.is_none() && self.survey.is_none()));
        Ok(())
    }
}
