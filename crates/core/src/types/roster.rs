//! Who belongs to the cluster, and how many of them it takes to save a block or elect a leader.

use super::chain::Chain;
use super::evicted::Evicted;
use super::rules::{Census, Mandate, continues, holders_needed, is_covered, mandate};
pub use super::rules::{Incarnation, minority};
use super::tie::{Invitation, Tie};
use super::{Invariant, NodeId, Profile, Release, Term, Wave, holds};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub const MEMBERS_MAX: usize = 4096;
/// Every change of the roster sends them all.
const DRAINED_MAX: usize = 512;

pub type RosterVersion = (Term, u64);
/// Which fragment of each stripe is a member's. Unlike its position, it stays when others come and go.
pub type Slot = u16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Drawn at the founding. Never 0.
    pub cluster: u64,
    pub version: RosterVersion,
    /// The changes of the sides so far.
    pub chain: Chain,
    /// The first wave from which the members have had their present positions, and so the same fragment of each block.
    pub positions_since: Wave,
    /// In order of id.
    pub members: Vec<Member>,
    /// The latest last.
    pub evicted: Vec<Evicted>,
    /// Likewise, each with the first roster that was without it. One that was away never learns of it otherwise.
    pub drained: Vec<(NodeId, RosterVersion)>,
    /// It is of a release that listed none, so a node that has it may have been drained unnoticed.
    pub is_before_drain_lists: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub profile: Profile,
    /// `None` until a member from before there were cluster versions has said hello.
    pub release: Option<Release>,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub role: Role,
    /// The first wave after the latest change of this entry. A saved checkpoint from here on completes the change.
    pub since: Wave,
    /// The first wave after its joining ended. Until that is saved, an election may still go by the members before it.
    pub joined: Wave,
    pub draining: bool,
    pub slot: Slot,
}

/// How far an incarnation is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It may have forgotten a promise, so its acknowledgements do not count.
    Returning,
    /// It may have forgotten blocks, so its vote is no proof that a block is absent.
    Witness,
    Voter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// In no quorum yet.
    Learner,
    /// Only in the new side's quorums.
    Joining,
    Full,
    /// Only in the old side's quorums.
    Leaving,
}

/// A node's answer to a candidate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub incarnation: Incarnation,
    /// It knows that its disk has lost something.
    pub damaged: bool,
    /// Then, where its anchors last saw it.
    pub tie: Option<Tie>,
    /// An operator says that it has not.
    pub vouched: bool,
    /// It has lost nothing since this founding, whose roster may never have reached it.
    pub invitation: Option<Invitation>,
    pub checkpoint: Wave,
}

/// No code for `n` nodes has a larger `k`.
pub fn widest_k(n: usize) -> usize {
    bolder_k(k_for(n, n))
}

/// For the blobs of a large cluster.
pub fn bolder_k(k: usize) -> usize {
    k + k / 3
}

/// The lowest that none of them has.
pub fn free_slot(members: &[Member]) -> Slot {
    let taken = BTreeSet::from_iter(members.iter().map(|member| member.slot));
    (0..Slot::MAX).find(|slot| !taken.contains(slot)).expect("a roster has far fewer members")
}

pub fn k_for(n: usize, prompt: usize) -> usize {
    (prompt.saturating_sub(minority(n)) / 2).max(n - 2 * minority(n))
}

impl Member {
    pub fn newcomer(profile: Profile, release: Release, incarnation: Incarnation, since: Wave, slot: Slot) -> Self {
        let id = NodeId::of(&profile.address);
        Self {
            id,
            profile,
            release: Some(release),
            incarnation,
            standing: Standing::Returning,
            role: Role::Learner,
            since,
            joined: 0,
            draining: false,
            slot,
        }
    }

    /// Whether this entry describes the node as it is now.
    pub fn is_as(&self, profile: &Profile, release: &Release) -> bool {
        self.profile == *profile && self.release.as_ref() == Some(release)
    }

    pub fn name_is_taken(&self) -> String {
        format!("the node at {} is already called {:?}: choose another name", self.profile.address, self.profile.name)
    }

    pub fn counts(&self, incarnation: Incarnation) -> bool {
        continues(self.incarnation, incarnation) && self.standing != Standing::Returning
    }

    pub fn votes(&self, incarnation: Incarnation) -> bool {
        continues(self.incarnation, incarnation) && self.standing == Standing::Voter
    }

    /// Notes another run of the node. It keeps its standing only if its anchor has verified it.
    pub fn restart(&mut self, incarnation: Incarnation, next_wave: Wave) {
        if !continues(std::mem::replace(&mut self.incarnation, incarnation), incarnation) {
            (self.standing, self.since) = (Standing::Returning, next_wave);
        }
    }

    pub fn is_staying(&self) -> bool {
        matches!(self.role, Role::Full | Role::Joining) && !self.draining
    }

    pub fn has_joined(&self) -> bool {
        matches!(self.role, Role::Full | Role::Leaving)
    }

    /// Whether it is on the old side, and on the new.
    pub fn sides(&self) -> [bool; 2] {
        [Role::Leaving, Role::Joining].map(|only_here| self.role == Role::Full || self.role == only_here)
    }

    pub fn is_changing_sides(&self) -> bool {
        matches!(self.role, Role::Joining | Role::Leaving)
    }
}

impl Roster {
    pub fn position(&self, id: NodeId) -> Option<usize> {
        self.members.binary_search_by_key(&id, |member| member.id).ok()
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.position(id).map(|position| &self.members[position])
    }

    pub fn zones(&self) -> Vec<(&str, NodeId)> {
        self.members.iter().map(|member| (&*member.profile.zone, member.id)).collect()
    }

    /// A name may pass to a new address only from a node that is down.
    pub fn admits(&self, profile: &Profile, is_up: impl Fn(NodeId) -> bool) -> Result<(), String> {
        let id = NodeId::of(&profile.address);
        let namesake =
            self.members.iter().find(|other| other.profile.name == profile.name && other.id != id && is_up(other.id));
        match namesake {
            Some(other) => Err(other.name_is_taken()),
            None if self.members.len() >= MEMBERS_MAX && self.member(id).is_none() => {
                Err(format!("the cluster has {MEMBERS_MAX} nodes, which is the limit"))
            }
            None => Ok(()),
        }
    }

    /// Whether the node was drained after the roster that it has. With an empty folder it may join again.
    pub fn has_drained(&self, node: NodeId, its_roster: RosterVersion) -> bool {
        self.drained.iter().any(|&(id, version)| id == node && its_roster < version)
    }

    /// The drained nodes for the next roster, which has this version and these members.
    pub fn drained_with(
        &self,
        removed: &[Member],
        members: &[Member],
        version: RosterVersion,
    ) -> Vec<(NodeId, RosterVersion)> {
        let earlier = self.drained.iter().copied().filter(|&(id, _)| members.iter().all(|member| member.id != id));
        let mut drained =
            Vec::from_iter(earlier.chain(removed.iter().filter(|it| it.draining).map(|it| (it.id, version))));
        drained.split_off(drained.len().saturating_sub(DRAINED_MAX))
    }

    /// The members of the old side, and those of the new.
    pub fn ids_by_side(&self) -> [Vec<NodeId>; 2] {
        [0, 1].map(|side| self.members.iter().filter(|member| member.sides()[side]).map(|member| member.id).collect())
    }

    /// The first wave from which the present members have saved each. While the sides change there is none, so that
    /// whatever is judged by it still holds under the next roster, which may reach a node first.
    pub fn steady_from(&self) -> Wave {
        let from = |member: &Member| if member.is_changing_sides() { Wave::MAX } else { member.joined };
        self.members.iter().map(from).fold(self.positions_since, Wave::max)
    }

    /// For the old side and the new: its size, and how many of its members pass the test.
    fn sides(&self, test: impl Fn(usize, &Member) -> bool) -> [(usize, usize); 2] {
        let mut sides = [(0, 0); 2];
        for (position, member) in self.members.iter().enumerate() {
            let passes = usize::from(test(position, member));
            for (side, is_on) in sides.iter_mut().zip(member.sides()) {
                if is_on {
                    *side = (side.0 + 1, side.1 + passes);
                }
            }
        }
        sides
    }

    /// Whether `k` fragments are left of those on the holders, whichever minority is lost.
    pub fn saves(&self, k: usize, holds: impl Fn(usize, &Member) -> bool) -> bool {
        is_covered(self.sides(holds), k)
    }

    /// No fewer holders than this save anything.
    pub fn holders_needed(&self, k: usize) -> usize {
        self.sides(|_, _| true).iter().map(|&(n, _)| holders_needed(n, k)).max().unwrap_or(k)
    }

    /// The largest `k` with which a block outlives any minority of the members that are staying, though one lacks it.
    pub fn k_max(&self) -> usize {
        let staying = self.members.iter().filter(|member| member.is_staying()).count();
        (staying - minority(staying)).saturating_sub(1).max(1)
    }

    /// A `k` that leaves half of the spare nodes free to be slow.
    pub fn code_k(&self, is_prompt: impl Fn(usize, &Member) -> bool) -> usize {
        self.sides(is_prompt).map(|(n, prompt)| k_for(n, prompt)).into_iter().min().unwrap_or(1).clamp(1, self.k_max())
    }

    /// The `k` for a state. No wave waits for it, and disks are sized by it. So it stays what it is with all members
    /// able, and 2 at least, even if that takes every one that is.
    pub fn state_k(&self, is_able: impl Fn(usize, &Member) -> bool) -> usize {
        let [old, new] = self.sides(is_able).map(|(n, able)| able.saturating_sub(minority(n)));
        self.code_k(|_, _| true).max(2).min(self.k_max()).min(old.min(new)).max(1)
    }

    /// How many of the able members can go before too few are left. `None` if too few are left now.
    pub fn spare(&self, is_able: impl Fn(usize, &Member) -> bool) -> Option<usize> {
        let [old, new] = self.sides(is_able).map(|(n, able)| able.checked_sub(n - minority(n)));
        old.min(new)
    }

    /// Tells whether a node's folder is known to lack something. That of a founder which missed the roster is empty, but
    /// whole. Once there is a second checkpoint, it is more likely an old image.
    pub fn damage_test(&self, testimony: impl Fn(NodeId) -> Option<Testimony>) -> impl Fn(Testimony) -> bool {
        let newest = move || self.members.iter().filter_map(|it| testimony(it.id)).map(|said| said.checkpoint).max();
        let newest = std::cell::LazyCell::new(newest);
        move |said| {
            said.damaged && !said.invitation.is_some_and(|it| it.cluster == self.cluster && *newest <= Some(it.wave))
        }
    }

    /// What these answers amount to, if at most `old_images` machines have gone back to old images.
    pub fn mandate(&self, old_images: Option<usize>, testimony: impl Fn(NodeId) -> Option<Testimony>) -> Mandate {
        let (mut sides, is_damaged) = ([Census::default(); 2], self.damage_test(&testimony));
        for member in &self.members {
            let said = testimony(member.id);
            for side in sides.iter_mut().zip(member.sides()).filter_map(|(side, is_on)| is_on.then_some(side)) {
                side.members += 1;
                match said {
                    None => {}
                    Some(said) if member.votes(said.incarnation) => side.voters += 1,
                    Some(said) if said.vouched => side.vouched += 1,
                    // It has lost a roster that the candidate lacks, so it proves no more than if it were silent.
                    Some(said) if said.tie.is_some_and(|tie| tie.is_past(self)) => {}
                    Some(said) if is_damaged(said) => side.damaged += 1,
                    Some(_) => side.unverified += 1,
                }
            }
        }
        mandate(sides, old_images)
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.cluster != 0);
        holds!(self.members.is_sorted_by(|first, second| first.id < second.id));
        holds!(self.members.iter().all(|member| member.id == NodeId::of(&member.profile.address)));
        holds!(self.members.iter().any(|member| member.role != Role::Learner));
        holds!(BTreeSet::from_iter(self.members.iter().map(|member| member.slot)).len() == self.members.len());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(roles: &[Role]) -> Roster {
        let member = |(id, &role)| Member {
            id: NodeId(id),
            profile: Profile { name: String::new(), address: "".into(), http: String::new(), zone: String::new() },
            release: None,
            incarnation: 1,
            standing: Standing::Voter,
            role,
            since: 0,
            joined: 0,
            draining: false,
            slot: id as Slot,
        };
        Roster {
            cluster: 1,
            version: RosterVersion::default(),
            chain: Chain::default(),
            positions_since: 0,
            evicted: vec![],
            drained: vec![],
            is_before_drain_lists: false,
            members: (0..).zip(roles).map(member).collect(),
        }
    }

    #[test]
    fn a_block_outlives_any_minority_of_150() {
        let roster = roster(&[Role::Full; 150]);
        let k = roster.code_k(|_, _| true);
        assert!(roster.saves(k, |position, _| position < k + 74));
        assert!(!roster.saves(k, |position, _| position < k + 73));
        assert_eq!(roster.code_k(|position, _| position < 76), 2);
    }

    #[test]
    fn a_share_of_the_state_grows_only_once_over_a_quarter_are_away() {
        for n in 1..200 {
            let roster = roster(&vec![Role::Full; n]);
            let usual = roster.state_k(|_, _| true);
            assert!(4 * usual + 2 >= n, "{usual} of {n}");
            for able in n - minority(n)..=n {
                let (is_able, k) = (|at, _: &Member| at < able, roster.state_k(|at, _| at < able));
                assert!(roster.saves(k, is_able) && (k == usual || 4 * (n - able) > n), "{k} on {able} of {n}");
            }
        }
    }

    #[test]
    fn an_invited_folder_is_whole_until_the_second_checkpoint_of_its_cluster() {
        let mandate = |cluster, checkpoint| {
            let sound =
                Testimony { incarnation: 1, damaged: false, tie: None, vouched: false, invitation: None, checkpoint };
            let invitation = Some(Invitation { cluster, wave: 7 });
            let invited = Testimony { incarnation: 1 << 32, damaged: true, invitation, checkpoint: 0, ..sound };
            roster(&[Role::Full; 3]).mandate(None, |id| Some(if id.0 == 0 { sound } else { invited }))
        };
        assert_eq!([mandate(1, 7), mandate(1, 8), mandate(2, 7)], [Mandate::Everyone, Mandate::None, Mandate::None]);
    }

    #[test]
    fn a_joint_roster_needs_both_sides() {
        let roster = roster(&[Role::Leaving, Role::Leaving, Role::Full, Role::Joining, Role::Joining, Role::Learner]);
        assert!(!roster.saves(1, |position, _| position < 3));
        assert!(!roster.saves(1, |position, _| position >= 2));
        assert!(roster.saves(1, |position, _| (1..4).contains(&position)));
    }
}
