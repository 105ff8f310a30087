//! One node's bid to lead: a probe that disturbs nobody, then promises that seal off every earlier term.

use super::block::Term;
use super::holdings::Holdings;
use super::piece::Piece;
use super::roster::{Mandate, Role, Roster, RosterVersion, Testimony};
use super::store::Store;
use crate::context::Context;
use crate::time::{ClockReading, HELD_UP_MS};
use crate::timeout::Timeout;
use crate::wire::{Message, Probed, Promise};
use crate::{Micros, NodeId, Wave};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Those who have not answered are asked again after this.
const ASK_AGAIN: Timeout = Timeout::round_trip(120_000);
const PROBING_US: Micros = 1_000_000;
/// Nobody waits for a candidate while it syncs its own promise, so its disk may take long.
const SYNCING_US: Micros = 10_000_000;

pub struct Campaign {
    token: u64,
    pub rank: usize,
    probed: BTreeMap<NodeId, Testimony>,
    highest: Term,
    /// When the others were last asked, or a promise last came.
    moved_us: Micros,
    pub deadline_us: Micros,
    /// The probe has passed, and it is time to [`Self::prepare`].
    pub is_ready: bool,
    /// Set by that.
    pub term: Option<Term>,
    /// What nobody need send.
    have: Holdings,
    /// The time for the promises. It starts once this node's own is synced.
    unstarted_us: Option<Micros>,
    /// What the log in the promises so far was found to lack.
    pub lack: Option<String>,
    /// The newest roster that the probe found.
    probed_roster: RosterVersion,
    pub tally: Tally,
}

/// All that the promises brought.
#[derive(Default)]
pub struct Tally {
    pub promised: BTreeMap<NodeId, Testimony>,
    pub clocks: Clocks,
    pub pieces: Vec<Piece>,
    pub saved: Wave,
    /// When they were asked for.
    pub since_us: Micros,
    pub lost: BTreeSet<NodeId>,
}

/// The promisers' clocks, each less this node's steady one.
#[derive(Clone, Default)]
pub struct Clocks {
    /// The best of their readings of the last leader's.
    pub kept: Option<ClockReading>,
    pub walls_ms: BTreeMap<NodeId, i64>,
}

impl Clocks {
    /// It was read at some time since `asked_us`, which may be long ago if this node stood still. So it counts as
    /// agreeing with this node's clock as far as that delay can explain.
    fn add_wall(&mut self, cx: &Context, from: NodeId, wall_ms: u64, asked_us: Micros) {
        let (behind_ms, delay_ms) = (cx.now.wall_ms.saturating_sub(wall_ms), cx.since(asked_us) / 1000);
        let held_ms = if behind_ms <= delay_ms + HELD_UP_MS { behind_ms.min(delay_ms) } else { 0 };
        self.walls_ms.insert(from, cx.clock_offset_ms(wall_ms + held_ms));
    }
}

pub fn may_lead(roster: &Roster, node: NodeId) -> bool {
    roster.member(node).is_some_and(|member| member.role == Role::Full)
}

impl Campaign {
    pub fn start(cx: &mut Context, store: &Store, rank: usize) -> Self {
        cx.debug("campaign", format!("rank {rank}"));
        let mut campaign = Self {
            token: cx.rng.random(),
            rank,
            probed: BTreeMap::new(),
            highest: Term::default(),
            moved_us: 0,
            deadline_us: cx.mono_us() + PROBING_US,
            is_ready: false,
            term: None,
            have: Holdings::default(),
            unstarted_us: None,
            lack: None,
            probed_roster: RosterVersion::default(),
            tally: Tally::default(),
        };
        campaign.probe(cx, store);
        campaign
    }

    fn probe(&mut self, cx: &mut Context, store: &Store) {
        self.moved_us = cx.mono_us();
        let Some(roster) = store.roster() else { return };
        for member in roster.members.iter().filter(|member| !self.probed.contains_key(&member.id)) {
            cx.send(member.id, Message::Probe { token: self.token, rank: self.rank, roster: roster.version });
        }
    }

    pub fn tick(&mut self, cx: &mut Context, store: &Store) {
        // Promises may be large, so none is asked for again while others still come.
        if cx.since(self.moved_us) >= cx.allow(ASK_AGAIN) && self.unstarted_us.is_none() {
            match self.term {
                None => self.probe(cx, store),
                Some(term) => self.ask_for_promises(cx, store, term),
            }
        }
    }

    pub fn on_peer_lost(&mut self, node: NodeId) {
        self.tally.lost.insert(node);
    }

    pub fn on_probed(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, probed: Probed) {
        if probed.token != self.token || self.term.is_some() {
            return;
        }
        if let Some(roster) = probed.roster {
            store.adopt(cx, roster, probed.checkpoint);
        }
        self.highest = self.highest.max(probed.promised);
        self.probed.insert(from, probed.testimony);
        let roster = store.roster().filter(|roster| may_lead(roster, cx.me));
        self.is_ready =
            roster.is_some_and(|roster| roster.mandate(|id| self.probed.get(&id).copied()) != Mandate::None);
    }

    /// If this bid needs a promise from everyone, how many rounds have had no winner. The slowest disk then sets the pace,
    /// and a candidate cannot learn it from its own bids, as each round has another in front.
    pub fn rounds_failed_among_all(&self, store: &Store) -> u32 {
        let needs_all = |roster: &&Arc<Roster>| {
            roster.members.iter().all(|member| self.probed.contains_key(&member.id))
                && roster.mandate(|id| self.probed.get(&id).copied()) == Mandate::Suspects
        };
        let last_led = store.roster().filter(needs_all).map(|roster| roster.version.0);
        last_led.map_or(0, |term| self.highest.round().saturating_sub(term.round()) as u32)
    }

    /// Asks for promises. `own` are whole, saved blocks after the checkpoint, which nobody need send.
    pub fn prepare(&mut self, cx: &mut Context, store: &mut Store, own: Vec<Piece>, within_us: Micros) {
        let term = self.highest.max(store.promised()).next(cx.rng.random());
        store.promise(term);
        (self.is_ready, self.term, self.deadline_us) = (false, Some(term), cx.mono_us() + SYNCING_US);
        (self.have, self.tally.pieces) = Holdings::of(store.checkpoint(), own);
        self.tally.saved = self.have.through;
        self.probed_roster = store.roster().map(|roster| roster.version).unwrap_or_default();
        self.unstarted_us = Some(within_us);
    }

    /// A candidate that could forget its own term might go on to help a lower one win behind its back.
    pub fn on_synced(&mut self, cx: &mut Context, store: &Store) {
        let synced = self.term.filter(|&term| store.synced.promised >= term);
        if let Some((term, within_us)) = synced.zip(self.unstarted_us) {
            (self.deadline_us, self.tally.since_us) = (cx.mono_us() + within_us, cx.mono_us());
            self.unstarted_us = None;
            self.ask_for_promises(cx, store, term);
        }
    }

    fn ask_for_promises(&mut self, cx: &mut Context, store: &Store, term: Term) {
        // The longer that promises are given, the longer they may be on their way.
        let within_us = self.deadline_us.saturating_sub(cx.mono_us());
        self.moved_us = cx.mono_us() + within_us / 8;
        let members = store.roster().into_iter().flat_map(|roster| &roster.members);
        for member in members.filter(|member| !self.tally.promised.contains_key(&member.id)) {
            cx.send(
                member.id,
                Message::Prepare { term, have: self.have.clone(), roster: self.probed_roster, within_us },
            );
        }
    }

    /// Gives the mandate that the promises so far amount to.
    pub fn on_promise(&mut self, cx: &mut Context, store: &mut Store, from: NodeId, promise: Promise) -> Mandate {
        if Some(promise.term) != self.term {
            return Mandate::None;
        }
        store.advance_checkpoint(promise.checkpoint);
        if let Some(roster) = promise.roster {
            store.adopt(cx, roster, promise.checkpoint);
        }
        self.moved_us = self.moved_us.max(cx.mono_us());
        let tally = &mut self.tally;
        tally.promised.insert(from, promise.testimony);
        tally.lost.remove(&from);
        tally.clocks.kept = tally.clocks.kept.max(promise.clock.map(|clock| clock.kept(cx)));
        tally.clocks.add_wall(cx, from, promise.wall_ms, tally.since_us);
        tally.saved = tally.saved.max(promise.saved);
        tally.pieces.extend(promise.pieces);
        store.roster().filter(|roster| may_lead(roster, cx.me)).map_or(Mandate::None, |roster| self.mandate(cx, roster))
    }

    fn mandate(&self, cx: &Context, roster: &Arc<Roster>) -> Mandate {
        let promised = |id| self.tally.promised.get(&id).copied();
        if crate::planted!(cx, RestartedNodesTrusted) {
            return roster.mandate(|id| promised(id).map(|said| Testimony { vouched: true, damaged: false, ..said }));
        }
        // A node that restarted since the probe may have promised a rival before, and forgotten it.
        let was_probed =
            |id, said: &Testimony| self.probed.get(&id).is_some_and(|then| then.incarnation == said.incarnation);
        match roster.mandate(promised) {
            Mandate::Suspects if roster.version != self.probed_roster => Mandate::None,
            Mandate::Suspects => roster.mandate(|id| promised(id).filter(|said| was_probed(id, said))),
            mandate => mandate,
        }
    }

    /// The promisers that were running before the first promise was asked for.
    pub fn steady(&self) -> BTreeSet<NodeId> {
        let is_same = |(id, then): &(&NodeId, &Testimony)| {
            self.tally.promised.get(id).is_some_and(|now| now.incarnation == then.incarnation)
        };
        self.probed.iter().filter(is_same).map(|(&id, _)| id).collect()
    }

    /// Says why the answers to the probe are not enough.
    pub fn obstacle(&self, roster: &Roster) -> String {
        let names = |test: &dyn Fn(Option<&Testimony>) -> bool| {
            let members = roster.members.iter().filter(|member| test(self.probed.get(&member.id)));
            members.map(|member| member.profile.name.as_str()).collect::<Vec<_>>().join(", ")
        };
        let (silent, damaged) = (names(&|said| said.is_none()), names(&|said| said.is_some_and(|said| said.damaged)));
        let remedy = "if the disks that are left are sure to be current, vouch for them with `wavefront recover`";
        if self.term.is_some() {
            self.lack.clone().unwrap_or_else(|| "the nodes' promises to a new leader".into())
        } else if silent.is_empty() {
            format!("an operator: too many disks are empty or damaged ({damaged}) to be sure of the log; {remedy}")
        } else if roster.spare(|_, member| self.probed.contains_key(&member.id)).is_none() {
            format!("a majority of the nodes; no answer from {silent}")
        } else {
            format!("{silent}: too many of the others have restarted to be sure of the log without them; {remedy}")
        }
    }
}
