//! One node's bid to lead: a probe that disturbs nobody, then promises that seal off every earlier term, and then, if
//! the bid rests on restarted nodes while others are silent, a fence against rivals.

use super::gathering::{Gathering, GatheringStep, best_log_end, own_log_end};
use super::survey::Survey;
use crate::context::Context;
use crate::health::Symptoms;
use crate::log::store::Store;
use crate::log::time::HELD_UP_MS;
use crate::net::LINKS_MAX;
use crate::protocol::fragment::Fragment;
use crate::protocol::holdings::{Holdings, LogEnd};
use crate::protocol::message::{ClockReading, Message, Probed, Promise};
use crate::types::roster::{Incarnation, Role, Roster, RosterVersion, Standing, Testimony};
use crate::types::rules::{Mandate, continues};
use crate::types::timeout::{BEHIND, LASTING_US, RETRY, Timeout};
use crate::types::{Micros, NodeId, Term, Wave};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Those who have not answered are asked again after this.
const ASK_AGAIN: Timeout = Timeout::round_trip(120_000);
/// A bid that could do without some nodes only by trusting restarted disks waits this long for them.
const STRAGGLERS: Timeout = Timeout::round_trip(200_000);
/// A bid ends once it has had no chance for this long.
const HOPELESS: Timeout = Timeout::round_trip(600_000);
/// A scout that meets silence asks about this many more, all along the roster.
const SAMPLED: usize = 8;

pub struct Campaign {
    phase: Phase,
    pub rank: usize,
    pub began_us: Micros,
    /// This node has yet to hear a leader, so others may still be starting.
    awaits_stragglers: bool,
    /// It asks for no promises before then.
    earliest_us: Micros,
    /// Its probes pass this on, since a leader often resigns because few hear it.
    pub resigned: Option<Term>,
    /// The term whose leader has asked for this bid.
    pub succeeds: Option<Term>,
    pub absence: Option<Absence>,
    /// Since when it has called on the others, and the longest round trip to one, by the last leader.
    pub sought_us: Micros,
    pub round_trip_us: Micros,
    pub probed: Survey,
    pub log_ends: BTreeMap<NodeId, LogEnd>,
    pub is_renewed: bool,
    highest: Term,
    /// Those who have promised a later term than its own, or have forgotten their promise.
    refusers: BTreeSet<NodeId>,
    /// When it last had a chance.
    hopeful_us: Micros,
    /// When the others were last asked, or a promise last came.
    moved_us: Micros,
    restraint: Restraint,
    /// When it last asked.
    asked_us: Option<Micros>,
    pub deadline_us: Micros,
    /// What nobody need send.
    have: Holdings,
    /// While it fetches the saved blocks apart from the promises. With the time until which those stand by it.
    gathering: Option<Gathering>,
    remind_us: Micros,
    /// The next bid's promises are to bring all that follows this wave.
    pub gathered_limit: Wave,
    /// The time for the promises, and again for the fence.
    within_us: Micros,
    /// What the log in the promises so far was found to lack.
    pub lack: Option<String>,
    /// The newest roster that the probe found.
    probed_roster: RosterVersion,
    pub tally: Tally,
}

/// How a probe spares the cluster.
#[derive(Clone, Copy)]
pub struct Restraint {
    /// Of its time, and of the time between its repeats.
    pub doublings: u32,
    /// Until another node answers, it asks only the first members. Those are its rivals, to whom it may have to yield.
    /// They may all be down, so its repeats go to a sample of the others too, which each bid draws anew.
    pub is_scouting: bool,
}

/// When the last leader was last heard, and what became of it.
#[derive(Clone, Copy)]
pub struct Absence {
    pub heard_us: Micros,
    pub cause: &'static str,
}

/// A bid goes through these in order. It ends in the last two, or when its time is up.
enum Phase {
    /// From `enough_us` on, the answers are enough to ask for promises.
    Probing {
        token: u64,
        enough_us: Option<Micros>,
        /// When each answer came. `None` once the old ones have been asked for again.
        came_us: Option<BTreeMap<NodeId, Micros>>,
    },
    /// It syncs its own promise. A candidate that could forget its term might go on to help a lower one win.
    Pledging(Term),
    /// From `enough_us` on, the promises are enough to raise a fence.
    Collecting {
        term: Term,
        enough_us: Option<Micros>,
    },
    Fencing(Fence),
}

/// A rival that nobody hears may hold promises that a disk has since forgotten. Once enough nodes have synced a roster
/// that names the new runs, any quorum of the rival's includes one of them, and so it learns that those are void.
struct Fence {
    roster: Arc<Roster>,
    /// The promisers that this roster names.
    counted: BTreeMap<NodeId, Testimony>,
    synced: BTreeSet<NodeId>,
}

/// All that the promises brought.
#[derive(Default)]
pub struct Tally {
    pub promised: BTreeMap<NodeId, Testimony>,
    /// From the answers to the probe.
    pub symptoms: BTreeMap<NodeId, Symptoms>,
    pub clocks: Clocks,
    pub fragments: Vec<Fragment>,
    pub saved: Wave,
    /// When they were asked for.
    pub since_us: Micros,
    pub lost: BTreeSet<NodeId>,
}

/// The promisers' clocks, each less this node's steady one.
#[derive(Clone, Default)]
pub struct Clocks {
    /// Their readings of the last leader's.
    pub kept: BTreeMap<NodeId, ClockReading>,
    pub walls_ms: BTreeMap<NodeId, i64>,
    /// The time from which this node saw them set back.
    pub former_ms: Option<i64>,
    /// What the log's last block tells of that.
    pub set_back: crate::protocol::block::SetBack,
}

impl Clocks {
    /// It was read at some time since `asked_us`, which may be long ago if this node stood still. So it counts as
    /// agreeing with this node's clock as far as that delay can explain.
    fn add_wall(&mut self, cx: &Context, from: NodeId, wall_ms: u64, asked_us: Micros) {
        let (behind_ms, delay_ms) = (cx.now.wall_ms.saturating_sub(wall_ms), cx.since(asked_us) / 1000);
        let held_ms = if behind_ms <= delay_ms + HELD_UP_MS { behind_ms.min(delay_ms) } else { 0 };
        self.walls_ms.insert(from, cx.now.clock_offset_ms(wall_ms + held_ms));
    }
}

pub fn may_lead(roster: &Roster, node: NodeId) -> bool {
    roster.member(node).is_some_and(|member| member.role == Role::Full)
}

impl Campaign {
    pub fn start(
        cx: &mut Context,
        store: &Store,
        rank: usize,
        awaits_stragglers: bool,
        earliest_us: Micros,
        [resigned, succeeds]: [Option<Term>; 2],
        restraint: Restraint,
    ) -> Self {
        let mut campaign = Self {
            phase: Phase::Probing { token: cx.rng.random(), enough_us: None, came_us: Some(BTreeMap::new()) },
            rank,
            began_us: cx.mono_us(),
            awaits_stragglers,
            earliest_us,
            resigned,
            succeeds,
            absence: None,
            sought_us: cx.mono_us(),
            round_trip_us: 0,
            probed: Survey::default(),
            log_ends: BTreeMap::new(),
            is_renewed: false,
            highest: Term::default(),
            refusers: BTreeSet::new(),
            hopeful_us: cx.mono_us(),
            moved_us: 0,
            restraint,
            asked_us: None,
            deadline_us: cx.mono_us() + (cx.allow(BEHIND) << restraint.doublings),
            have: Holdings::default(),
            gathering: None,
            remind_us: 0,
            gathered_limit: Wave::MAX,
            within_us: 0,
            lack: None,
            probed_roster: RosterVersion::default(),
            tally: Tally::default(),
        };
        campaign.ask(cx, store);
        campaign
    }

    /// `None` while it only probes.
    pub fn term(&self) -> Option<Term> {
        match &self.phase {
            Phase::Probing { .. } => None,
            Phase::Pledging(term) | Phase::Collecting { term, .. } => Some(*term),
            Phase::Fencing(fence) => Some(fence.roster.version.0),
        }
    }

    /// `Some` while it only probes.
    pub fn probe_token(&self) -> Option<u64> {
        if let Phase::Probing { token, .. } = self.phase { Some(token) } else { None }
    }

    pub fn has_asked_for_promises(&self) -> bool {
        matches!(self.phase, Phase::Collecting { .. } | Phase::Fencing(_))
    }

    /// When it is time to [`Self::prepare`].
    pub fn ready_us(&self) -> Option<Micros> {
        if let Phase::Probing { enough_us, .. } = self.phase { enough_us } else { None }
    }

    /// When it is time to [`Self::raise_fence`].
    pub fn fence_us(&self) -> Option<Micros> {
        if let Phase::Collecting { enough_us, .. } = self.phase { enough_us } else { None }
    }

    /// Sends this phase's question to those who have yet to answer it.
    fn ask(&mut self, cx: &mut Context, store: &Store) {
        let Some(roster) = store.roster() else { return };
        let reach = if self.restraint.is_scouting { LINKS_MAX } else { usize::MAX };
        let stride = roster.members.len().div_ceil(SAMPLED);
        let draw = self.probe_token().filter(|_| self.asked_us.is_some());
        let is_asked = |position| position < reach || draw.is_some_and(|it| position % stride == it as usize % stride);
        let members = (0..).zip(&roster.members).filter(|&(position, it)| is_asked(position) || it.id == cx.me);
        let (members, within_us) = (members.map(|(_, it)| it.id), self.deadline_us.saturating_sub(cx.mono_us()));
        let (question, mut asked): (_, Vec<NodeId>) = match &self.phase {
            &Phase::Probing { token, .. } => (
                Message::Probe {
                    token,
                    rank: self.rank,
                    roster: roster.version,
                    resigned: self.resigned,
                    succeeds: self.succeeds,
                },
                members.filter(|&id| self.probed.get(id).is_none()).collect(),
            ),
            Phase::Pledging(_) => return,
            &Phase::Collecting { term, .. } => (
                Message::Prepare { term, have: self.have.clone(), roster: self.probed_roster, within_us },
                members.filter(|id| !self.tally.promised.contains_key(id)).collect(),
            ),
            Phase::Fencing(Fence { roster, counted, synced }) => (
                Message::Fence { roster: roster.clone(), checkpoint: store.checkpoint(), within_us },
                counted.keys().copied().filter(|id| !synced.contains(id)).collect(),
            ),
        };
        // A repeat would only queue up behind the question.
        if let Some(asked_us) = self.asked_us.replace(cx.mono_us()) {
            asked.retain(|&node| !cx.bus.net.is_sending(node, question.class(), asked_us));
        }
        // The longer that promises are given, the longer they may be on their way.
        self.moved_us = cx.mono_us() + if self.term().is_some() { within_us / 8 } else { 0 };
        asked.into_iter().for_each(|node| cx.send(node, question.clone()));
    }

    pub fn tick(&mut self, cx: &mut Context, store: &Store) {
        // It has begun, so there is a mandate. Only an answer can end it, and that leads to the takeover.
        if self.remind_us > 0 {
            self.gather(cx, store);
        }
        // A bid may have many seconds, for slow disks and long logs. No rival gets an answer meanwhile.
        if !self.has_asked_for_promises() || store.roster().is_none_or(|roster| self.may_win(cx, roster)) {
            self.hopeful_us = cx.mono_us();
        } else if cx.is_past(self.hopeful_us, HOPELESS) {
            self.deadline_us = self.deadline_us.min(cx.mono_us());
        }
        // Promises may be large, so none is asked for again while others still come.
        if cx.since(self.moved_us) >= cx.allow(ASK_AGAIN) << self.restraint.doublings {
            self.ask(cx, store);
        }
    }

    pub fn on_peer_lost(&mut self, node: NodeId) {
        self.tally.lost.insert(node);
    }

    /// The node has promised a later term.
    pub fn on_outranked(&mut self, from: NodeId) {
        self.refusers.insert(from);
    }

    /// Whether it would win, if all did their part who have neither refused nor gone silent.
    fn may_win(&self, cx: &Context, roster: &Roster) -> bool {
        let is_willing =
            |id| !self.refusers.contains(&id) && !self.tally.lost.contains(&id) && !cx.bus.net.is_stalled(id);
        let old_images = cx.settings.old_images_max;
        if let Phase::Fencing(Fence { roster, counted, synced }) = &self.phase {
            let said = |id| counted.get(&id).copied().filter(|_| synced.contains(&id) || is_willing(id));
            return roster.mandate(old_images, said) != Mandate::None;
        }
        let awaited = |id| self.probed.get(id).filter(|_| !self.tally.promised.contains_key(&id) && is_willing(id));
        roster.mandate(old_images, |id| self.tally.promised.get(&id).copied().or_else(|| awaited(id)))
            == Mandate::Voters
            || roster.mandate(old_images, |id| self.steady(id).or_else(|| awaited(id))) != Mandate::None
    }

    pub fn on_probed(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, probed: Probed) -> Mandate {
        let Phase::Probing { token, enough_us, came_us } = &mut self.phase else { return Mandate::None };
        if probed.token != *token {
            return Mandate::None;
        }
        if let Some(roster) = probed.roster {
            store.adopt(cx, roster, probed.checkpoint);
        }
        self.highest = self.highest.max(probed.promised);
        self.probed.insert(from, probed.testimony);
        came_us.iter_mut().for_each(|came_us| _ = came_us.insert(from, cx.mono_us()));
        self.tally.symptoms.insert(from, probed.symptoms);
        let roster = store.roster().filter(|roster| may_lead(roster, cx.me));
        let mandate = roster.map_or(Mandate::None, |roster| self.probed.mandate(cx, roster));
        *enough_us = match mandate {
            Mandate::None => None,
            Mandate::Most if self.awaits_stragglers => enough_us.or(Some(cx.mono_us() + cx.allow(STRAGGLERS))),
            // A restarted node that misses the probe does not count until a checkpoint, so those on their way are awaited.
            Mandate::Most => enough_us.or(Some(cx.mono_us() + cx.since(self.began_us).min(cx.allow(STRAGGLERS) / 2))),
            _ => Some(cx.mono_us()),
        }
        .map(|us| us.max(self.earliest_us));
        self.deadline_us = self.deadline_us.max(enough_us.map_or(0, |enough_us| enough_us + 1));
        if from != cx.me && std::mem::take(&mut self.restraint.is_scouting) {
            self.ask(cx, store);
        }
        mandate
    }

    /// Whether a voter has answered that is far better off than this node.
    pub fn knows_fitter(&self, roster: &Roster, own: Symptoms) -> bool {
        let votes =
            |id| roster.member(id).zip(self.probed.get(id)).is_some_and(|(it, said)| it.votes(said.incarnation));
        self.tally
            .symptoms
            .iter()
            .any(|(&id, other)| own.are_far_worse_than(other) && votes(id) && may_lead(roster, id))
    }

    /// Asks again, once, if it rests on voters that answered long ago. They may have a leader by now, whom a pledge would depose.
    pub fn renews_probe(&mut self, cx: &mut Context, store: &Store) -> bool {
        let (Phase::Probing { enough_us, came_us, .. }, Some(roster)) = (&mut self.phase, store.roster()) else {
            return false;
        };
        let Some(came_us) = came_us.take() else { return false };
        let mut fresh = Survey::default();
        for (node, _) in came_us.into_iter().filter(|&(node, us)| node == cx.me || !cx.is_past(us, RETRY)) {
            self.probed.get(node).into_iter().for_each(|said| fresh.insert(node, said));
        }
        if self.probed.mandate(cx, roster) != Mandate::Voters || fresh.mandate(cx, roster) != Mandate::None {
            return false;
        }
        (*enough_us, self.probed, self.is_renewed) = (None, fresh, true);
        self.asked_us = None;
        self.deadline_us = self.deadline_us.max(cx.mono_us() + (cx.allow(RETRY) << self.restraint.doublings));
        self.ask(cx, store);
        true
    }

    /// If this bid needs promises from nearly everyone, how many rounds have had no winner. The slowest disk then sets the
    /// pace, and a candidate cannot learn it from its own bids, as each round has another in front.
    pub fn rounds_failed_among_all(&self, cx: &Context, store: &Store) -> u32 {
        let needs_all = |roster: &&Arc<Roster>| self.probed.mandate(cx, roster) != Mandate::Voters;
        let last_led = store.roster().filter(needs_all).map(|roster| roster.version.0);
        last_led.map_or(0, |term| self.highest.round().saturating_sub(term.round()) as u32)
    }

    /// Asks for promises. `own` are whole, saved blocks after the checkpoint, which nobody need send.
    pub fn prepare(&mut self, cx: &mut Context, store: &mut Store, own: Vec<Fragment>, within_us: Micros) {
        let term = self.highest.max(store.promised()).next(cx.rng.random());
        store.promise(term);
        cx.debug("pledged", format!("round {}", term.round()));
        // Nobody waits for a candidate while it syncs its own promise, so its disk may take long.
        (self.phase, self.within_us, self.deadline_us) = (Phase::Pledging(term), within_us, cx.mono_us() + LASTING_US);
        (self.have, self.tally.fragments) = Holdings::of(store.checkpoint(), own);
        self.tally.saved = self.have.through;
        self.probed_roster = store.roster().map(|roster| roster.version).unwrap_or_default();
    }

    /// Leaves the saved blocks out of the promises, if those would be large.
    pub fn spare_promises(&mut self, cx: &Context, store: &Store, (saved, limit): (Wave, Wave), keepers: &[NodeId]) {
        let end = best_log_end(own_log_end(store, saved), self.log_ends.values().copied());
        self.gathering = Gathering::new(cx, store, &self.have, (end, limit), keepers);
        if let Some(gathering) = &self.gathering {
            (self.have, self.tally.fragments) = (Holdings::up_to(gathering.through), vec![]);
        }
    }

    /// Call it once there is a mandate. Returns whether the tally has the log.
    pub fn gather(&mut self, cx: &mut Context, store: &Store) -> bool {
        let (Some(term), Some(gathering)) = (self.term(), &mut self.gathering) else { return true };
        let Tally { promised, fragments, saved, .. } = &mut self.tally;
        match gathering.advance(cx, (store.checkpoint(), *saved), fragments, promised.keys().copied()) {
            GatheringStep::Wait => {}
            GatheringStep::Done(blocks) => {
                fragments.extend(blocks);
                self.gathering = None;
            }
            GatheringStep::Failed(limit) => (self.gathered_limit, self.deadline_us) = (limit, cx.mono_us()),
            GatheringStep::Ask(nodes, have, patience_us) => {
                cx.debug("log_gathered", format!("from {} nodes", nodes.len()));
                let needed_us = patience_us + self.within_us.max(gathering.reading_us(store.checkpoint()));
                let are_reminded = cx.mono_us() + needed_us > self.remind_us;
                if are_reminded {
                    self.remind_us = cx.mono_us() + needed_us + needed_us / 4;
                    self.deadline_us = self.remind_us;
                }
                let (me, roster, within_us) = (cx.me, self.probed_roster, self.remind_us - cx.mono_us());
                for &node in promised.keys().filter(|node| (are_reminded && **node != me) || nodes.contains(node)) {
                    let have = if nodes.contains(&node) { have.clone() } else { Holdings::up_to(Wave::MAX) };
                    cx.send(node, Message::Prepare { term, have, roster, within_us });
                }
            }
        }
        self.gathering.is_none()
    }

    fn enter(&mut self, cx: &mut Context, store: &Store, phase: Phase) {
        (self.phase, self.deadline_us, self.asked_us) = (phase, cx.mono_us() + self.within_us, None);
        self.ask(cx, store);
    }

    pub fn on_synced(&mut self, cx: &mut Context, store: &Store) {
        if let Phase::Pledging(term) = self.phase
            && store.synced.promised >= term
        {
            self.tally.since_us = cx.mono_us();
            self.enter(cx, store, Phase::Collecting { term, enough_us: None });
        }
    }

    /// Gives the mandate with which it may take over now.
    pub fn on_promise(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, mut promise: Promise) -> Mandate {
        self.gathering.iter_mut().for_each(|gathering| gathering.on_promise(from, &mut promise.fragments));
        store.advance_checkpoint(promise.checkpoint);
        if let Some(roster) = promise.roster {
            store.adopt(cx, roster, promise.checkpoint);
        }
        self.moved_us = self.moved_us.max(cx.mono_us());
        let tally = &mut self.tally;
        tally.promised.insert(from, promise.testimony);
        tally.lost.remove(&from);
        tally.clocks.kept.extend(promise.clock.map(|clock| (from, clock.kept(cx.now))));
        tally.clocks.add_wall(cx, from, promise.wall_ms, tally.since_us);
        tally.saved = tally.saved.max(promise.saved);
        tally.fragments.extend(promise.fragments);

        let roster = store.roster().filter(|roster| may_lead(roster, cx.me));
        let mandate = roster.map_or(Mandate::None, |roster| self.mandate(cx, roster));
        let are_all_in = self.probed.nodes().all(|id| self.tally.promised.contains_key(&id));
        match &mut self.phase {
            Phase::Collecting { enough_us, .. } if mandate == Mandate::Most && !crate::types::planted!(cx, NoFence) => {
                let due_us = cx.mono_us() + if are_all_in { 0 } else { cx.allow(STRAGGLERS) };
                *enough_us = Some(enough_us.unwrap_or(self.deadline_us).min(due_us));
                Mandate::None
            }
            Phase::Collecting { enough_us, .. } => {
                *enough_us = None;
                // Something has changed since the probe, and only a new probe can take that in.
                if mandate == Mandate::None && are_all_in {
                    let may_grow = |roster: &Arc<Roster>| {
                        roster.version == self.probed_roster && roster.members.len() > self.tally.promised.len()
                    };
                    let wait_us = if roster.is_some_and(may_grow) { cx.allow(STRAGGLERS) } else { 0 };
                    self.deadline_us = self.deadline_us.min(cx.mono_us() + wait_us);
                }
                mandate
            }
            _ => self.fenced(cx),
        }
    }

    fn mandate(&self, cx: &Context, roster: &Roster) -> Mandate {
        let (promised, old_images) = (|id| self.tally.promised.get(&id).copied(), cx.settings.old_images_max);
        match roster.mandate(old_images, promised) {
            Mandate::Voters => Mandate::Voters,
            _ if roster.version != self.probed_roster => Mandate::None,
            _ => roster.mandate(old_images, |id| self.steady(id)),
        }
    }

    /// The promise of a node that has forgotten nothing since the probe. Any other may have promised a rival meanwhile.
    fn steady(&self, id: NodeId) -> Option<Testimony> {
        let (then, now) = (self.probed.get(id)?, self.tally.promised.get(&id)?);
        continues(then.incarnation, now.incarnation).then_some(*now)
    }

    pub fn raise_fence(&mut self, cx: &mut Context, store: &Store) {
        let Some((term, roster)) = self.term().zip(store.roster()) else { return };
        cx.debug("fence_raised", format!("{} promises", self.tally.promised.len()));
        let counted = self.probed.nodes().filter_map(|id| Some((id, self.steady(id)?))).collect();
        // Whoever leads next begins the changes that are under way again, so any wave will do here.
        let roster = self.first_roster(roster, term, store.checkpoint() + 1, Mandate::None).into();
        self.enter(cx, store, Phase::Fencing(Fence { roster, counted, synced: BTreeSet::new() }));
    }

    pub fn on_fenced(&mut self, cx: &Context, from: NodeId, incarnation: Incarnation) -> Mandate {
        if let Phase::Fencing(fence) = &mut self.phase {
            let is_steady = fence.counted.get(&from).is_some_and(|said| continues(said.incarnation, incarnation));
            if is_steady { &mut fence.synced } else { &mut self.refusers }.insert(from);
        }
        self.fenced(cx)
    }

    /// The fence holds once those who have synced it would be enough for the election by themselves.
    fn fenced(&self, cx: &Context) -> Mandate {
        let Phase::Fencing(Fence { roster, counted, synced }) = &self.phase else { return Mandate::None };
        let said = |id| counted.get(&id).copied().filter(|_| synced.contains(&id));
        roster.mandate(cx.settings.old_images_max, said).min(Mandate::Most)
    }

    /// The roster under the new term. Changes that were under way start again, since their waves may have been cut off.
    pub fn first_roster(&self, roster: &Roster, term: Term, next_wave: Wave, mandate: Mandate) -> Roster {
        let fence = if let Phase::Fencing(fence) = &self.phase { Some(fence) } else { None };
        let roster = fence.map_or(roster, |fence| &fence.roster);
        let mut roster =
            Roster { version: (term, fence.is_some().into()), is_before_drain_lists: false, ..roster.clone() };
        for member in &mut roster.members {
            member.since = next_wave;
            if let Some(said) = self.tally.promised.get(&member.id) {
                member.restart(said.incarnation, next_wave);
            }
            // Without a majority of voters, the syncs of the others must count.
            let is_witness = matches!(mandate, Mandate::Most | Mandate::Everyone)
                && self.steady(member.id).is_some()
                && fence.is_none_or(|fence| fence.counted.contains_key(&member.id));
            if member.standing == Standing::Returning && is_witness {
                member.standing = Standing::Witness;
            }
        }
        roster
    }

    pub fn withdraw(&self, cx: &mut Context) {
        if let Some(term) = self.term() {
            self.tally.promised.keys().for_each(|&node| cx.send(node, Message::Withdrawn(term)));
        }
    }

    /// Says why the bid has failed.
    pub fn obstacle(&self, cx: &Context, roster: &Roster) -> String {
        match self.term() {
            Some(_) => self.lack.clone().unwrap_or_else(|| "the nodes' promises to a new leader".into()),
            None => self.probed.obstacle(cx, roster),
        }
    }
}
