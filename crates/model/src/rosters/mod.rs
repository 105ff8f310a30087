//! Elections and rosters, across restarts, lying disks, joins and leaves.
//!
//! Blocks are whole here, each is a checkpoint, and one is sent under each roster. Promises are gathered one at
//! a time, by several candidates at once, while old leaders carry on.

mod election;
mod leading;
mod state;

use clap::{Parser, ValueEnum, value_parser};
use stateright::{Model, Property};

use self::state::{Disk, Harm, Node, Role, Roster, Standing};
pub use self::state::{State, Version};
use crate::{
    SAFETY,
    quorum::{NODES_MAX, Nodes, minority},
};

/// Elections and rosters
#[derive(Parser, Clone, Debug)]
pub struct Rosters {
    /// The first members, as digits. The lowest leads
    #[arg(long, default_value = "012")]
    members: Nodes,
    /// Sets of members that a leader may change to
    #[arg(long, value_delimiter = ',')]
    targets: Vec<Nodes>,
    /// Campaigns after the first leader's
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..8))]
    elections: u8,
    /// Rosters that leaders may send, besides the first of each term
    #[arg(long, default_value_t = 2)]
    changes: u8,
    /// Restarts of any node
    #[arg(long, default_value_t = 2)]
    restarts: u8,
    /// What a restart may do to the disk
    #[arg(long, value_delimiter = ',', default_value = "intact,rolled-back")]
    disks: Vec<Fate>,
    /// Let a leader hear from incarnations that are long gone
    #[arg(long)]
    stale_hellos: bool,
    /// A rule to drop
    #[arg(long)]
    without: Option<Rule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A restarted node's promise does not show that a block is absent
    Suspects,
    /// A returning node's acknowledgements do not count
    Returning,
    /// A change is complete only once a checkpoint is saved
    Checkpoint,
    /// A node remembers that its disk was wiped, across further restarts
    LastingDamage,
    /// A candidate promises to itself before it asks anyone else
    OwnPromiseFirst,
    /// An election that needs everyone counts only incarnations that the probe saw
    ProbedIncarnations,
    /// An election that needs everyone fails on a roster newer than the probe saw
    ProbedRoster,
    /// Members change through a joint roster
    Joint,
    /// A candidate belongs to both halves of a joint roster
    CandidateInBothHalves,
    /// An assumption: rolled-back disks are a minority of past rosters too, not only of the newest
    MinorityOfPastRosters,
}

/// What a restart does to the disk.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Intact,
    /// Back to the start, unnoticed. Old messages can then bring it to any later point.
    RolledBack,
    /// Back to the start, and the node knows.
    Wiped,
}

/// How a leader's next roster differs from its last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// Only a further block, once the last is saved.
    Nothing,
    /// Lists a node as returning.
    List {
        node: usize,
        incarnation: u8,
    },
    Members(Nodes),
    Settle,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Lead {
        leader: usize,
        change: Change,
    },
    Sync {
        node: usize,
        version: Version,
    },
    /// A wiped node hears that it is a voter again.
    ClearDamage {
        node: usize,
    },
    Restart {
        node: usize,
        disk: Fate,
    },
    Campaign {
        candidate: usize,
        term: u8,
    },
    /// A roster that came without its block matters only here, so the node `knows` any that it could have had.
    Promise {
        node: usize,
        candidate: usize,
        knows: Version,
    },
    Elect {
        candidate: usize,
    },
}

impl Rosters {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn all(&self) -> Nodes {
        self.targets.iter().fold(self.members, |all, &target| all | target)
    }

    fn restart(&self, state: &mut State, node: usize, fate: Fate) -> Option<()> {
        for other in &mut state.nodes {
            if let Role::Candidate(campaign) = &mut other.role {
                campaign.as_probed.set(node, false);
            }
        }
        let node = &mut state.nodes[node];
        node.incarnation += 1;
        node.role = Role::Follower;
        if fate == Fate::Intact {
            node.disk.known_damaged &= self.keeps(Rule::LastingDamage);
            return Some(());
        }
        if fate == Fate::RolledBack && node.disk == Disk::FIRST && self.disks.contains(&Fate::Intact) {
            // Nothing to lose, so an intact restart does the same and leaves more faults to come.
            return None;
        }
        node.disk = Disk { known_damaged: fate == Fate::Wiped, ..Disk::FIRST };
        node.harm = Some(Harm { incarnation: node.incarnation, noticed: fate == Fate::Wiped });
        self.harm_is_fair(state).then_some(())
    }

    /// Harmed disks are a minority, or else all of them know it, and then the cluster must stall.
    fn harm_is_fair(&self, state: &State) -> bool {
        let harmed = self.all().filter(|node| state.nodes[node].harm.is_some());
        let is_minority = |members: &Nodes| (*members & harmed).count() <= minority(members.count());
        let a_minority = match self.keeps(Rule::MinorityOfPastRosters) {
            true => self.targets.iter().chain([&self.members]).all(is_minority),
            false => state.rosters.last().is_some_and(|newest| newest.halves.iter().all(is_minority)),
        };
        a_minority || state.nodes.iter().filter_map(|node| node.harm).all(|harm| harm.noticed)
    }

    fn candidate_steps(&self, state: &State, candidate: usize, term: u8, steps: &mut Vec<Step>) {
        for roster in state.rosters.iter().filter(|roster| roster.version.term < term) {
            let knows = roster.version;
            let promisers = if knows == Version::FIRST { self.all() } else { roster.members() };
            steps.extend(promisers.iter().map(|node| Step::Promise { node, candidate, knows }));
        }
        steps.push(Step::Elect { candidate });
    }

    fn leader_steps(&self, state: &State, leader: usize, steps: &mut Vec<Step>) {
        if state.rosters.iter().filter(|roster| roster.version.count > 1).count() >= self.changes as usize {
            return;
        }
        let hellos = self.all().iter().flat_map(|node| {
            let newest = state.nodes[node].incarnation;
            (if self.stale_hellos { 0 } else { newest }..=newest)
                .map(move |incarnation| Change::List { node, incarnation })
        });
        let targets = self.targets.iter().map(|&target| Change::Members(target));
        let changes = [Change::Nothing, Change::Settle].into_iter().chain(hellos).chain(targets);
        steps.extend(changes.map(|change| Step::Lead { leader, change }));
    }
}

/// Whether some roster fits `test`, and its block is saved.
fn saved_under(state: &State, test: impl Fn(&Roster) -> bool) -> bool {
    state.rosters.iter().any(|roster| roster.block_is_saved() && test(roster))
}

impl Model for Rosters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let nodes = [Node { incarnation: 0, disk: Disk::FIRST, role: Role::Follower, harm: None }; NODES_MAX];
        let mut state = State { nodes, rosters: Vec::new(), victories: Vec::new(), terms_taken: 1 };
        let (halves, seats) = ([self.members; 2], Default::default());
        let founder = self.members.iter().next().expect("parsing refuses an empty set");
        state.send(founder, Roster { version: Version::FIRST, halves, seats, acknowledged: Nodes::default() });
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for node in self.all().iter() {
            let promised = state.nodes[node].disk.promised;
            for roster in state.rosters.iter().filter(|r| r.version.term >= promised && r.members().has(node)) {
                steps.extend(
                    self.would_count(state, node, roster).then_some(Step::Sync { node, version: roster.version }),
                );
                if state.nodes[node].disk.known_damaged && roster.has_voter(node, state.nodes[node].incarnation) {
                    steps.push(Step::ClearDamage { node });
                }
            }
            if state.restarts() < self.restarts {
                steps.extend(self.disks.iter().map(|&disk| Step::Restart { node, disk }));
            }
            let free_terms = (promised + 1..=self.elections).filter(|term| state.terms_taken >> term & 1 == 0);
            steps.extend(free_terms.map(|term| Step::Campaign { candidate: node, term }));
            match state.nodes[node].role {
                Role::Follower => {}
                Role::Leader(_) => self.leader_steps(state, node, steps),
                Role::Candidate(campaign) => self.candidate_steps(state, node, campaign.term, steps),
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Lead { leader, change } => self.lead(&mut state, leader, change)?,
            Step::Sync { node, version } => self.sync(&mut state, node, version),
            Step::ClearDamage { node } => state.nodes[node].disk.known_damaged = false,
            Step::Restart { node, disk } => self.restart(&mut state, node, disk)?,
            Step::Campaign { candidate, term } => self.campaign(&mut state, candidate, term)?,
            Step::Promise { node, candidate, knows } => election::promise(&mut state, node, candidate, knows)?,
            Step::Elect { candidate } => self.elect(&mut state, candidate)?,
        }
        if !state.has_elections_left(self.elections) {
            state.nodes.iter_mut().for_each(|node| node.disk.block = Version::default());
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.is_safe()),
            Property::<Self>::sometimes("a readmitted node is in a majority", |_, state| {
                state.victories.iter().any(|won| won.by_readmitted)
            }),
            Property::<Self>::sometimes("witnesses save a block", |_, state| {
                saved_under(state, |roster| roster.has(Standing::Witness))
            }),
            Property::<Self>::sometimes("the whole cluster restarts and recovers a block", |_, state| {
                state.victories.iter().any(|won| won.by_suspects && won.block >= Version::FIRST)
            }),
            Property::<Self>::sometimes("a majority is wiped after saving a block", |model, state| {
                let wiped = state.nodes.iter().filter(|node| node.disk.known_damaged).count();
                wiped > minority(model.members.count()) && saved_under(state, |_| true)
            }),
            Property::<Self>::sometimes("a joint roster elects a leader", |_, state| {
                state.victories.iter().any(|won| won.joint)
            }),
            Property::<Self>::sometimes("new members save a block alone", |model, state| {
                saved_under(state, |roster| !roster.is_joint() && roster.members() != model.members)
            }),
        ]
    }
}
