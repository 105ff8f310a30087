//! Changes the roster. Each change is complete once a later checkpoint is saved, and the blobs that it has from before
//! the change are covered or renewed. Stripes lie outside the floor, so it also waits for those.

use super::peers::{Peer, Peers};
use crate::context::Context;
use crate::control::sequencing::writers_turn;
use crate::protocol::message::{Hello, Message};
use crate::types::evicted::{CALLED_MAX, Evicted};
use crate::types::roster::{Incarnation, MEMBERS_MAX, Member, Role, Roster, Standing, free_slot, minority};
use crate::types::timeout::{BEHIND, LASTING_US, OVERDUE};
use crate::types::{Micros, NodeId, Wave};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Fewer could not survive the loss of even one node.
const EVICT_TO_MIN: usize = 3;

pub struct Membership {
    pub roster: Arc<Roster>,
    /// The wave of the latest checkpoint that was saved in this term, and its floor.
    checkpointed: (Wave, Wave),
    /// The changes up to this wave are complete, as far as the log and the state go.
    pub settled: Wave,
    /// The first wave under the present sides. They change again only once that is settled.
    sides_since: Wave,
    /// The first under the last joint roster of this term. Each wave since was saved on the present sides.
    pub joint_since: Option<Wave>,
    /// Nodes that have said hello. They are taken in once they answer a heartbeat, which shows that both ways are open.
    applicants: BTreeMap<NodeId, Hello>,
    hellos: BTreeMap<NodeId, Hello>,
    /// Whether a change waits to be settled.
    pub is_waiting: bool,
    /// No refill will cover the state, so it is to be written again.
    pub needs_renewal: bool,
    /// No checkpoint can raise the floor now, so no change could be completed.
    pub is_put_off: bool,
    call_us: Micros,
    /// When the roster last took note that a returning node had restarted again.
    restarted_us: Micros,
    /// When the roster last changed, and since when it has done so without a pause.
    changed_us: Micros,
    restless_us: Micros,
    /// When this leader took over.
    began_us: Micros,
}

impl Membership {
    pub fn new(roster: Roster, first_wave: Wave, began_us: Micros) -> Self {
        let (roster, applicants, hellos) = (Arc::new(roster), BTreeMap::new(), BTreeMap::new());
        Self {
            joint_since: roster.members.iter().any(Member::is_changing_sides).then_some(first_wave),
            roster,
            checkpointed: (0, 0),
            settled: 0,
            sides_since: first_wave,
            applicants,
            hellos,
            is_waiting: false,
            needs_renewal: true,
            is_put_off: false,
            call_us: 0,
            restarted_us: 0,
            changed_us: 0,
            restless_us: 0,
            began_us,
        }
    }

    /// Returns whether the node is to be sent a heartbeat.
    pub fn on_hello(&mut self, cx: &mut Context, peers: &Peers, saved: Wave, hello: Hello) -> Result<bool, String> {
        let (id, incarnation) = (NodeId::of(&hello.profile.address), hello.incarnation);
        self.roster.admits(&hello.profile, |other| peers.is_up(other))?;
        if hello.is_of_leaver(Some(&self.roster)) && self.roster.member(id).is_none() {
            // Until a block is saved under the roster without it, an election may still need the leaver.
            if saved >= self.sides_since {
                cx.send(id, Message::Farewell { incarnation });
            }
            return Ok(false);
        }
        if self.roster.member(id).is_none_or(|member| !member.is_as(&hello.profile, &hello.release)) {
            if self.applicants.len() == MEMBERS_MAX {
                self.applicants.clear();
            }
            self.applicants.insert(id, hello);
        }
        Ok(true)
    }

    /// How many members are to stay.
    pub fn cluster_size(&self) -> usize {
        let members = self.roster.members.iter();
        members.filter(|member| member.role != Role::Leaving && !member.draining).count().max(1)
    }

    /// Whether only one member is to stay, and nodes that an earlier leader had let join have had time to ask again.
    pub fn shrinks_to_one(&self, cx: &Context) -> bool {
        self.cluster_size() == 1 && cx.is_past(self.changed_us.max(self.began_us), BEHIND)
    }

    /// Whether one member saves waves by itself, so that the cluster is to serve without all the others.
    pub fn rests_on_one(&self) -> bool {
        self.roster.members.iter().filter(|member| member.role != Role::Learner).count() == 1
    }

    /// The first wave after it. A new term counts only while a change waits.
    pub fn latest_change(&self) -> Wave {
        let sides = if self.is_waiting { self.sides_since } else { 0 };
        self.roster.members.iter().map(|member| member.since).fold(sides, Wave::max)
    }

    /// The first wave after the oldest change that is not settled.
    pub fn first_unsettled(&self) -> Wave {
        let all = self.roster.members.iter().map(|member| member.since).chain([self.sides_since]);
        all.filter(|&since| since > self.settled).min().unwrap_or(0)
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.is_waiting && (if self.needs_renewal { self.floor() } else { self.checkpointed.0 }) < self.latest_change()
    }

    /// The floor that would complete every change, if nothing else will.
    pub fn wanted_floor(&self) -> Wave {
        if self.is_waiting && self.needs_renewal { self.latest_change() } else { 0 }
    }

    pub fn on_checkpoint_saved(&mut self, wave: Wave, floor: Wave) {
        self.checkpointed = (wave, floor);
    }

    pub fn floor(&self) -> Wave {
        self.checkpointed.1
    }

    /// Takes the wave of a checkpoint, before which the state needs nothing that is not covered. Returns whether
    /// a change may have waited for that.
    pub fn settle(&mut self, wave: Wave) -> bool {
        let before = self.settled;
        self.settled = before.max(wave.min(self.checkpointed.0));
        self.is_waiting && self.settled > before
    }

    pub fn on_answer(&mut self, from: NodeId, incarnation: Incarnation) {
        self.hellos.extend(self.applicants.remove_entry(&from).filter(|(_, hello)| hello.incarnation == incarnation));
    }

    /// An evicted node that returns may know none of the present members. Any packet from a later era makes it ask for
    /// the roster.
    fn call_evicted(&mut self, cx: &mut Context) {
        if cx.mono_us() >= self.call_us {
            self.call_us = cx.mono_us() + LASTING_US;
            for Evicted { address, .. } in self.roster.evicted.iter().rev().take(CALLED_MAX) {
                let node = cx.bus.net.learn(address);
                cx.send(node, Message::Outranked(Default::default()));
            }
        }
    }

    /// Without an id, of two nodes with one name the one that is down is meant. Gives it, unless it was draining before.
    pub fn drain(
        &mut self,
        peers: &Peers,
        (name, id): (&str, Option<NodeId>),
        next_wave: Wave,
    ) -> Result<Option<NodeId>, String> {
        if id.is_some_and(|id| self.roster.member(id).is_none()) {
            return Ok(None);
        }
        let mut members = self.roster.members.clone();
        let is_meant = |member: &Member| member.profile.name == name && id.is_none_or(|id| id == member.id);
        let member = members.iter_mut().filter(|member| is_meant(member)).min_by_key(|member| peers.is_up(member.id));
        let member = member.ok_or_else(|| format!("no node is called {name:?}: the status lists their names"))?;
        let stays = |other: &Member| other.role == Role::Full && !other.draining && other.id != member.id;
        let is_last = !self.roster.members.iter().any(stays);
        if is_last && !member.draining {
            return Err(format!("{name} is the last node that is staying: add another before you drain it"));
        }
        let leaver = (!std::mem::replace(&mut member.draining, true)).then_some(member.id);
        if leaver.is_some() {
            member.since = next_wave;
            self.replace(members, &[], None, next_wave);
        }
        Ok(leaver)
    }

    pub fn is_draining(&self, name: &str) -> bool {
        self.roster.members.iter().any(|member| member.draining && member.profile.name == name)
    }

    /// Takes the evicted nodes whose names match out of the status. It can be repeated.
    pub fn dismiss(&mut self, pattern: &str, next_wave: Wave) -> Result<(), String> {
        if self.roster.members.iter().any(|member| member.profile.name == pattern) {
            return Err(format!("{pattern} is a member, and only an evicted node can be dismissed: drain it instead"));
        }
        let is_meant = |evicted: &Evicted| wavefront_graph::pattern_matches(pattern, &evicted.name);
        if self.roster.undismissed().any(is_meant) {
            let evicted = Arc::make_mut(&mut self.roster).evicted.iter_mut();
            evicted.for_each(|evicted| evicted.is_dismissed |= is_meant(evicted));
            self.replace(self.roster.members.clone(), &[], None, next_wave);
        }
        Ok(())
    }

    /// `changed_ms` is the time, if the sides change.
    fn replace(&mut self, mut members: Vec<Member>, removed: &[Member], changed_ms: Option<u64>, next_wave: Wave) {
        members.sort_by_key(|member| member.id);
        let is_same = members.iter().map(|member| member.id).eq(self.roster.members.iter().map(|member| member.id));
        let positions_since = if is_same { self.roster.positions_since } else { next_wave };
        let newly_evicted = removed.iter().filter(|member| !member.draining && member.role != Role::Learner);
        let mut evicted = self.roster.evicted.clone();
        evicted.extend(newly_evicted.map(|member| Evicted::new(member, changed_ms.unwrap_or(0))));
        Evicted::prune(&mut evicted, &members);
        let (term, count) = self.roster.version;
        let (version, chain) = ((term, count + 1), &self.roster.chain);
        let drained = self.roster.drained_with(removed, &members, version);
        self.sides_since = changed_ms.map_or(self.sides_since, |_| next_wave);
        if changed_ms.is_some() && members.iter().any(Member::is_changing_sides) {
            self.joint_since = Some(next_wave);
        }
        self.roster = Arc::new(Roster {
            cluster: self.roster.cluster,
            version,
            chain: changed_ms.map_or_else(|| chain.clone(), |wall_ms| chain.extended(version, wall_ms)),
            positions_since,
            members,
            evicted,
            drained,
            is_before_drain_lists: false,
        });
    }

    /// Whether the roster has changed so often that it must now stand for a while. With shards, each change makes the
    /// batches that are under way start again, so a run of them would let none through.
    pub fn needs_pause(&self, cx: &Context, peers: &Peers) -> bool {
        self.changed_us - self.restless_us > cx.allow(BEHIND) && !writers_turn::has_stood(cx, peers, self.changed_us)
    }

    /// Makes every change that is now safe. `is_needed` tells whether a draining node still has cells or history to pass on.
    /// The stripes need `members_min` on each side, and `is_handed_over` tells whether a side holds them.
    pub fn review(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        next_wave: Wave,
        is_needed: impl Fn(&Member) -> bool,
        (members_min, mut is_handed_over): (usize, impl FnMut(&Context, Vec<NodeId>) -> bool),
    ) {
        let new_side = |members: &[Member]| {
            Vec::from_iter(BTreeSet::from_iter(members.iter().filter(|it| it.sides()[1]).map(|it| it.id)))
        };
        self.call_evicted(cx);
        let mut changes_sides = false;
        let mut draft = MembersDraft { members: Cow::Borrowed(&self.roster.members), next_wave, is_waiting: false };
        draft.greet(cx, std::mem::take(&mut self.hellos));
        draft.follow_incarnations(cx, peers, self.settled, &mut self.restarted_us);

        let is_gone = |member: &Member| peers.get(member.id).is_some_and(|peer| peer.is_gone(cx));
        let is_drained = |member: &Member| member.draining && !is_needed(member) && member.id != cx.me;
        let mut removed =
            draft.remove(|member| member.role == Role::Learner && (is_gone(member) || is_drained(member)));
        if draft.members.iter().any(Member::is_changing_sides) {
            draft.is_waiting |= self.settled < self.sides_since;
            let is_held = |member: &Member| member.role == Role::Leaving && member.draining && is_needed(member);
            if self.settled >= self.sides_since && draft.call_off_eviction(cx, peers) {
                changes_sides = true;
            } else if self.settled >= self.sides_since
                && (!draft.members.iter().any(is_held) || draft.only_learners_stay())
                && is_handed_over(cx, new_side(&draft.members))
            {
                draft.admit_joiners();
                removed.extend(draft.remove(|member| member.role == Role::Leaving));
                changes_sides = true;
            }
        } else if !self.is_put_off
            && (cx.is_past(self.changed_us, OVERDUE) || !draft.awaits_joiner(peers))
            && let Some(joint) = draft.joint(cx, (&self.roster, members_min), peers, is_gone, is_drained)
            // Repair goes first, so that the joint roster stays brief.
            && is_handed_over(cx, new_side(&joint))
        {
            match self.settled >= self.sides_since {
                true => (draft.members, changes_sides) = (Cow::Owned(joint), true),
                false => draft.is_waiting = true,
            }
        }
        if changes_sides {
            cx.debug("sides_changed", String::new());
        }
        self.is_waiting = draft.is_waiting && !self.is_put_off;
        if let Cow::Owned(members) = draft.members {
            if self.changed_us == 0 || writers_turn::has_stood(cx, peers, self.changed_us) {
                self.restless_us = cx.mono_us();
            }
            self.changed_us = cx.mono_us();
            self.replace(members, &removed, changes_sides.then_some(cx.now.wall_ms), next_wave);
        }
        for member in removed {
            cx.info(if member.draining { "node_left" } else { "node_evicted" }, member.profile.name);
        }
    }
}

impl crate::control::Leader {
    /// Its roster, and whether a wave is saved under the present sides. Until then an election may go by earlier ones.
    pub fn roster_in_force(&self) -> (&Roster, bool) {
        (&self.membership.roster, self.replicator.saved >= self.membership.sides_since)
    }
}

fn may_join(member: &Member, peers: &Peers) -> bool {
    member.role == Role::Learner && member.standing == Standing::Voter && !member.draining && peers.counts(member)
}

fn is_sound(member: &Member, peers: &Peers) -> bool {
    peers.get(member.id).is_some_and(|peer| peer.has_synced && !peer.is_damaged)
}

/// The next roster's members, copied only if something changes.
struct MembersDraft<'a> {
    members: Cow<'a, [Member]>,
    next_wave: Wave,
    /// Whether a change waits for a checkpoint.
    is_waiting: bool,
}

impl MembersDraft<'_> {
    fn greet(&mut self, cx: &mut Context, hellos: BTreeMap<NodeId, Hello>) {
        for (id, Hello { profile, release, incarnation, .. }) in hellos {
            match self.members.to_mut().iter_mut().find(|member| member.id == id) {
                Some(member) => (member.profile, member.release) = (profile, Some(release)),
                None => {
                    cx.info("node_joined", profile.name.clone());
                    let slot = free_slot(&self.members);
                    self.members.to_mut().push(Member::newcomer(profile, release, incarnation, self.next_wave, slot));
                }
            }
        }
    }

    fn follow_incarnations(&mut self, cx: &mut Context, peers: &Peers, settled: Wave, restarted_us: &mut Micros) {
        // Each roster goes to all, so nodes that restart over and over must not fill the leader's links with them.
        let is_recent = cx.since(*restarted_us) < cx.allow(BEHIND);
        for position in 0..self.members.len() {
            let member = &self.members[position];
            let Some(peer) = peers.get(member.id).filter(|peer| peer.is_up()) else { continue };
            if peer.incarnation != member.incarnation {
                match member.standing {
                    Standing::Returning if is_recent => continue,
                    Standing::Returning => *restarted_us = cx.mono_us(),
                    Standing::Witness | Standing::Voter => {}
                }
                cx.info("node_returned", member.profile.name.clone());
                self.members.to_mut()[position].restart(peer.incarnation, self.next_wave);
                self.is_waiting |= self.members[position].standing != Standing::Voter;
            } else if member.since > settled {
                self.is_waiting |= member.standing != Standing::Voter || member.draining;
            } else if member.standing != Standing::Voter && peer.has_synced {
                cx.debug("node_readmitted", member.profile.name.clone());
                self.members.to_mut()[position].standing = Standing::Voter;
            }
        }
    }

    fn remove(&mut self, test: impl Fn(&Member) -> bool) -> Vec<Member> {
        match self.members.iter().any(&test) {
            true => self.members.to_mut().extract_if(.., |member| test(member)).collect(),
            false => vec![],
        }
    }

    /// Leavers would then wait in vain to hand over, since learners can join only once they have left.
    fn only_learners_stay(&self) -> bool {
        !self.members.iter().any(Member::is_staying)
            && self.members.iter().any(|member| member.role == Role::Learner && !member.draining)
    }

    /// To evict a node that has come back would lower how many can be lost. A joint roster leads only to one of its
    /// sides, so the others stay too, until the next change.
    fn call_off_eviction(&mut self, cx: &mut Context, peers: &Peers) -> bool {
        let is_back = |member: &&Member| member.role == Role::Leaving && !member.draining && peers.is_up(member.id);
        let Some(back) = self.members.iter().find(is_back) else { return false };
        cx.info("eviction_called_off", back.profile.name.clone());
        for member in self.members.to_mut().iter_mut().filter(|member| member.is_changing_sides()) {
            member.role = if member.role == Role::Leaving { Role::Full } else { Role::Learner };
        }
        true
    }

    /// Whether a learner has yet to sync the vote that it was given. If the others joined without it, it would wait
    /// for two more changes to be settled.
    fn awaits_joiner(&self, peers: &Peers) -> bool {
        self.members.iter().any(|member| may_join(member, peers) && !is_sound(member, peers))
    }

    fn admit_joiners(&mut self) {
        for member in self.members.to_mut().iter_mut().filter(|member| member.role == Role::Joining) {
            (member.role, member.joined) = (Role::Full, self.next_wave);
        }
    }

    /// The members of a joint roster that adds nodes, or else of one that removes some. It does both only with one
    /// leaver, so that every quorum holds a full member, who can lead.
    fn joint(
        &self,
        cx: &Context,
        (roster, members_min): (&Roster, usize),
        peers: &Peers,
        is_gone: impl Fn(&Member) -> bool,
        is_drained: impl Fn(&Member) -> bool,
    ) -> Option<Vec<Member>> {
        let joins = |member: &Member| may_join(member, peers) && is_sound(member, peers);
        let leaves = |member: &Member| member.role == Role::Full && (is_drained(member) || is_gone(member));
        let is_joining = self.members.iter().any(joins);
        if !is_joining && !self.members.iter().any(leaves) {
            return None;
        }
        let mut joint = Roster {
            members: self.members.to_vec(),
            evicted: vec![],
            drained: vec![],
            chain: Default::default(),
            ..*roster
        };
        let mut full = joint.members.iter().filter(|member| member.role == Role::Full).count();
        for member in &mut joint.members {
            if is_joining && joins(member) {
                member.role = Role::Joining;
            } else if !is_joining && leaves(member) && (member.draining || full > EVICT_TO_MIN.max(members_min)) {
                (member.role, member.since, full) = (Role::Leaving, self.next_wave, full - 1);
            }
        }
        // Beside a dead member, two of three must not become three of four: the newcomer takes its place instead.
        let staying = joint.members.iter().filter(|member| member.role != Role::Learner);
        let (size, up) =
            staying.fold((0, 0), |(size, up), member| (size + 1, up + usize::from(peers.is_up(member.id))));
        if is_joining && size % 2 == 0 && up < size && up == size - minority(size) {
            let replace_us = LASTING_US.min(cx.settings.evict_after_s.saturating_mul(1_000_000));
            let is_dead = |peer: &Peer| !peer.is_up() && cx.since(peer.health.heard_us) > replace_us;
            let mut fulls = joint.members.iter_mut().filter(|member| member.role == Role::Full);
            let dead = fulls.find(|member| peers.get(member.id).is_some_and(is_dead))?;
            (dead.role, dead.since) = (Role::Leaving, self.next_wave);
        }
        let can_go_on = joint.spare(|_, member| peers.keeps_up(cx, member)).is_some();
        (can_go_on && joint.members.iter().any(Member::is_changing_sides)).then_some(joint.members)
    }
}
