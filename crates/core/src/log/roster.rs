//! Who belongs to the cluster, and how many of them it takes to save a block or elect a leader.

use super::block::Term;
use crate::{NodeId, Profile, Wave};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub const MEMBERS_MAX: usize = 4096;

/// A random number for one run of a node. What a node promised in an earlier run, its disk may have forgotten.
pub type Incarnation = u64;

pub type RosterVersion = (Term, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Drawn at the founding. Never 0.
    pub cluster: u64,
    pub version: RosterVersion,
    /// How often the sides have changed. Each change waits until the one before is settled.
    pub era: u64,
    /// The first wave from which the members have had their present positions, and so the same piece of each block.
    pub positions_since: Wave,
    /// In order of id.
    pub members: Vec<Member>,
    /// The addresses of the last members that were evicted, the latest last.
    pub evicted: Vec<Arc<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub profile: Profile,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub role: Role,
    /// The first wave after the latest change of this entry. A saved checkpoint from here on completes the change.
    pub since: Wave,
    /// The first wave after its joining ended. Until that is saved, an election may still go by the members before it.
    pub joined: Wave,
    pub draining: bool,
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
    /// An operator says that it has not.
    pub vouched: bool,
}

/// What an election rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mandate {
    None,
    /// Everyone answered, or an operator vouched for enough disks.
    Suspects,
    /// A majority of voters that never restarted.
    Voters,
}

/// Whether a roster of this era was replaced by a settled one, as a roster of the other era proves.
pub fn is_outgrown(era: u64, other: u64) -> bool {
    era.saturating_add(2) <= other
}

/// How many of `n` nodes may be lost.
pub fn minority(n: usize) -> usize {
    n.saturating_sub(1) / 2
}

/// No code for `n` nodes has a larger `k`.
pub fn widest_k(n: usize) -> usize {
    bolder_k(k_for(n, n))
}

/// For the parcels of a large cluster.
pub fn bolder_k(k: usize) -> usize {
    k + k / 3
}

fn k_for(n: usize, prompt: usize) -> usize {
    (prompt.saturating_sub(minority(n)) / 2).max(n - 2 * minority(n))
}

fn holders_needed(n: usize, k: usize) -> usize {
    (k + minority(n)).max(n - minority(n))
}

impl Member {
    pub fn newcomer(profile: Profile, incarnation: Incarnation, since: Wave) -> Self {
        let id = NodeId::of(&profile.address);
        Self {
            id,
            profile,
            incarnation,
            standing: Standing::Returning,
            role: Role::Learner,
            since,
            joined: 0,
            draining: false,
        }
    }

    pub fn name_is_taken(&self) -> String {
        format!("the node at {} is already called {:?}: choose another name", self.profile.address, self.profile.name)
    }

    pub fn counts(&self, incarnation: Incarnation) -> bool {
        self.incarnation == incarnation && self.standing != Standing::Returning
    }

    pub fn is_staying(&self) -> bool {
        matches!(self.role, Role::Full | Role::Joining) && !self.draining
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

    /// For the old side and the new: its size, and how many of its members pass the test.
    fn sides(&self, test: impl Fn(usize, &Member) -> bool) -> [(usize, usize); 2] {
        let mut sides = [(0, 0); 2];
        for (position, member) in self.members.iter().enumerate() {
            let passes = usize::from(test(position, member));
            for (side, only_here) in sides.iter_mut().zip([Role::Leaving, Role::Joining]) {
                if member.role == Role::Full || member.role == only_here {
                    *side = (side.0 + 1, side.1 + passes);
                }
            }
        }
        sides
    }

    /// Whether `k` pieces are left of those on the holders, whichever minority is lost.
    pub fn saves(&self, k: usize, holds: impl Fn(usize, &Member) -> bool) -> bool {
        self.sides(holds).iter().all(|&(n, holders)| holders >= holders_needed(n, k))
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

    /// How many of the able members can go before too few are left. `None` if too few are left now.
    pub fn spare(&self, is_able: impl Fn(usize, &Member) -> bool) -> Option<usize> {
        let [old, new] = self.sides(is_able).map(|(n, able)| able.checked_sub(n - minority(n)));
        old.min(new)
    }

    /// Whether a block that these nodes cannot rebuild was surely never saved.
    pub fn mandate(&self, testimony: impl Fn(NodeId) -> Option<Testimony>) -> Mandate {
        let is_voter = |member: &Member, said: Testimony| {
            member.incarnation == said.incarnation && member.standing == Standing::Voter
        };
        let count = |test: &dyn Fn(&Member, Testimony) -> bool| {
            self.sides(|_, member| testimony(member.id).is_some_and(|said| test(member, said)))
        };
        if count(&is_voter).iter().all(|&(n, voters)| n - voters <= minority(n)) {
            return Mandate::Voters;
        }
        let answered = count(&|_, _| true);
        let suspects = count(&|member, said| !is_voter(member, said) && !said.vouched);
        let damaged = count(&|member, said| !is_voter(member, said) && said.damaged);
        let is_sure = |side: usize| {
            let ((n, answered), f) = (answered[side], minority(answered[side].0));
            n - answered + suspects[side].1.min(f).max(damaged[side].1) <= f
        };
        // Suspects are believed because no rival can be at work unheard, so both sides must be heard in full.
        let is_heard = answered.iter().all(|(n, answered)| n == answered);
        let is_vouched = count(&|_, said| said.vouched) != count(&|_, _| false);
        if is_sure(0) && is_sure(1) && (is_heard || is_vouched) { Mandate::Suspects } else { Mandate::None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(roles: &[Role]) -> Roster {
        let member = |(id, &role)| Member {
            id: NodeId(id),
            profile: Profile { name: String::new(), address: "".into(), http: String::new(), zone: String::new() },
            incarnation: 1,
            standing: Standing::Voter,
            role,
            since: 0,
            joined: 0,
            draining: false,
        };
        Roster {
            cluster: 1,
            version: RosterVersion::default(),
            era: 0,
            positions_since: 0,
            evicted: vec![],
            members: (0..).zip(roles).map(member).collect(),
        }
    }

    /// One letter a node: silent (`-`), voter, restarted, damaged or vouched for (`o`).
    fn mandate(answers: &str) -> Mandate {
        roster(&vec![Role::Full; answers.len()]).mandate(|id| {
            let letter = answers.as_bytes()[id.0 as usize];
            let incarnation = if letter == b'v' { 1 } else { 2 };
            (letter != b'-').then_some(Testimony { incarnation, damaged: letter == b'd', vouched: letter == b'o' })
        })
    }

    #[test]
    fn restarted_nodes_prove_nothing_unless_all_answer() {
        assert_eq!(mandate("vvv--"), Mandate::Voters);
        assert_eq!(mandate("vvr--"), Mandate::None);
        assert_eq!(mandate("rrrr-"), Mandate::None);
        assert_eq!(mandate("rrrdd"), Mandate::Suspects);
        assert_eq!(mandate("vvddd"), Mandate::None);
        assert_eq!(mandate("ooor-"), Mandate::Suspects);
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
    fn a_joint_roster_needs_both_sides() {
        let roster = roster(&[Role::Leaving, Role::Leaving, Role::Full, Role::Joining, Role::Joining, Role::Learner]);
        assert!(!roster.saves(1, |position, _| position < 3));
        assert!(!roster.saves(1, |position, _| position >= 2));
        assert!(roster.saves(1, |position, _| (1..4).contains(&position)));
    }
}
