//! Elections and rosters, across restarts, power cuts, old and empty disks, vouches, joins and leaves.
//!
//! Blocks are whole here, each is a checkpoint, and one is sent under each roster. Promises are gathered one at
//! a time, by several candidates at once, while old leaders carry on.

mod disks;
mod election;
mod history;
mod leading;
mod state;

use clap::{Parser, ValueEnum, value_parser};
use stateright::{Model, Property};

pub use self::disks::Fate;
use self::state::{CHANGES_MAX, Campaign, ELECTIONS_MAX, Folder, Roster, RosterNode, RosterRole, Standing};
pub use self::state::{RosterState, Version};
use crate::{SAFETY, nodes::Nodes};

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
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=ELECTIONS_MAX as i64))]
    elections: u8,
    /// Rosters that leaders may send, besides fences and the first of each term
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=i64::from(CHANGES_MAX)))]
    changes: u8,
    /// How many of those changes come before the first restart or campaign
    #[arg(long, default_value_t = 0)]
    calm: u8,
    /// Restarts of any node
    #[arg(long, default_value_t = 2)]
    restarts: u8,
    /// What may happen while a node is down
    #[arg(long, value_delimiter = ',', default_value = "power-cut,old-image,wiped")]
    fates: Vec<Fate>,
    /// The setting old_images_max, which is also how many old copies may escape their anchors at a time
    #[arg(long)]
    old_images: Option<usize>,
    /// Let an operator vouch for every disk that has lost nothing
    #[arg(long)]
    vouching: bool,
    /// Begin when only the founder has the roster, and the others are invited
    #[arg(long)]
    founding: bool,
    /// Let a leader hear from runs that are long gone
    #[arg(long)]
    stale_reports: bool,
    /// Let messages pass between any two eras, as they might by way of other nodes
    #[arg(long)]
    relayed: bool,
    /// Assume nothing about disks. The log can then fork, and the claim is only that forks never merge
    #[arg(long)]
    strays: bool,
    /// A rule to drop
    #[arg(long)]
    without: Option<RosterRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum RosterRule {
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
    /// An election without a majority of voters counts only runs that the probe saw
    ProbedRuns,
    /// An election without a majority of voters fails on a roster newer than the probe saw
    ProbedRoster,
    /// While some are silent, restarted nodes become witnesses only behind a fence
    Fence,
    /// Members change through a joint roster
    Joint,
    /// A candidate is on both sides of a joint roster
    CandidateOnBothSides,
    /// Only a folder with all that the anchor in memory names is verified
    MemoryAnchor,
    /// The anchor on disk convicts an old copy after a power cut
    DiskAnchor,
    /// An anchor keeps the one that its run found only until that run counts
    KeptAnchor,
    /// An empty folder counts as whole only if its anchor has the founder's invitation
    Invitation,
    /// Anchors name the node's roster
    Ties,
    /// A node that has lost a change of the sides counts as silent to a candidate that lacks it
    LostChange,
    /// The anchor on disk is written with each version of a joint roster
    JointOnDisk,
    /// Changes of the sides are chained by hashes, and not only counted
    Chain,
    /// An assumption: no more copies escape their anchors than old_images_max
    FewOldImages,
    /// An assumption: escaped copies are a minority of every roster since the copy, not only of the one in it
    MinorityOfLaterRosters,
}

/// How a leader's next roster differs from its last.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RosterChange {
    /// Lists a node as returning.
    List {
        node: usize,
        run: u8,
    },
    /// Makes voters of all that a saved checkpoint allows.
    Readmit,
    /// A joint roster with these new members.
    Begin(Nodes),
    Finish,
    CallOff,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RosterStep {
    Lead {
        leader: usize,
        change: RosterChange,
    },
    Sync {
        node: usize,
        version: Version,
    },
    /// A node whose disk was harmed gets a roster without its block.
    Adopt {
        node: usize,
        version: Version,
    },
    Restart {
        node: usize,
        fate: Fate,
        copy: Version,
    },
    Campaign {
        candidate: usize,
        term: u8,
    },
    Promise {
        node: usize,
        candidate: usize,
    },
    /// The candidate takes over, or raises a fence.
    Count {
        candidate: usize,
        knows: Version,
    },
    PassFence {
        candidate: usize,
    },
}

impl Rosters {
    fn keeps(&self, rule: RosterRule) -> bool {
        self.without != Some(rule)
    }

    fn all(&self) -> Nodes {
        self.targets.iter().fold(self.members, |all, &target| all | target)
    }

    fn follower_steps(&self, state: &RosterState, node: usize, steps: &mut Vec<RosterStep>) {
        let own = &state.nodes[node];
        for roster in &state.rosters {
            let version = roster.version;
            if self.would_count(state, node, roster) && self.accepts(state, own, roster) {
                steps.push(RosterStep::Sync { node, version });
            }
            // One that waits for its volume may forget any roster, so it matters which it has heard of.
            let matters = roster.has_voter(node, own.run) || (own.unmounted.is_some() && version > own.folder.roster);
            if own.harm.is_some() && matters && self.accepts(state, own, roster) {
                steps.push(RosterStep::Adopt { node, version });
            }
        }
        if state.changes() < self.calm {
            return;
        }
        // At the very end, a new run could neither promise nor be listed.
        let is_too_late = state.are_elections_over(self.elections)
            && state.changes() == self.changes
            && self.keeps(RosterRule::MemoryAnchor);
        for &fate in self.fates.iter().filter(|_| state.restarts < self.restarts && !is_too_late) {
            steps.extend(self.copies(state, node, fate).into_iter().map(|copy| RosterStep::Restart {
                node,
                fate,
                copy,
            }));
        }
        let free_terms = (own.folder.promised + 1..=self.elections).filter(|term| state.terms_taken >> term & 1 == 0);
        steps.extend(free_terms.map(|term| RosterStep::Campaign { candidate: node, term }));
    }

    fn candidate_steps(&self, state: &RosterState, candidate: usize, campaign: Campaign, steps: &mut Vec<RosterStep>) {
        if campaign.is_fencing {
            return steps.push(RosterStep::PassFence { candidate });
        }
        let term = campaign.term;
        let may_promise = |node: &RosterNode| node.folder.promised <= term && node.answer(term).promise.is_none();
        let promisers = self.all().filter(|node| may_promise(&state.nodes[node]));
        steps.extend(promisers.iter().map(|node| RosterStep::Promise { node, candidate }));
        let known =
            state.rosters.iter().map(|roster| roster.version).filter(|it| *it >= campaign.roster && it.term < term);
        steps.extend(known.map(|knows| RosterStep::Count { candidate, knows }));
    }

    fn leader_steps(&self, state: &RosterState, leader: usize, steps: &mut Vec<RosterStep>) {
        if state.changes() >= self.changes {
            return;
        }
        let reports = self.all().iter().flat_map(|node| {
            let newest = state.nodes[node].run;
            (if self.stale_reports { 0 } else { newest }..=newest).map(move |run| RosterChange::List { node, run })
        });
        let targets = self.targets.iter().map(|&target| RosterChange::Begin(target));
        let changes = [RosterChange::Readmit, RosterChange::Finish, RosterChange::CallOff]
            .into_iter()
            .chain(reports)
            .chain(targets);
        steps.extend(changes.map(|change| RosterStep::Lead { leader, change }));
    }

    /// The claim that is checked.
    fn holds(&self, state: &RosterState) -> bool {
        if self.strays { !self.forks_can_merge(state) } else { state.is_safe() }
    }
}

/// Whether some roster fits `test`, and its block is saved.
fn saved_under(state: &RosterState, test: impl Fn(&Roster) -> bool) -> bool {
    state.rosters.iter().any(|roster| roster.block_is_saved() && test(roster))
}

fn has_witness(roster: &Roster) -> bool {
    roster.seats.iter().any(|seat| seat.standing == Standing::Witness)
}

/// Whether a later leader has found a block that is saved.
fn has_recovered(state: &RosterState) -> bool {
    state.recovered.iter().flatten().any(|&block| saved_under(state, |roster| roster.version == block))
}

impl Model for Rosters {
    type State = RosterState;
    type Action = RosterStep;

    fn init_states(&self) -> Vec<RosterState> {
        let (version, sides) = (Version::FIRST, [self.members; 2]);
        let founder = self.members.iter().next().expect("parsing refuses an empty set");
        let known = |node| if self.founding && node != founder { Version::default() } else { version };
        let mut nodes = std::array::from_fn(|node| RosterNode {
            targets: self.targets.iter().fold(0, |bits, target| bits << 1 | u8::from(target.has(node))),
            folder: Folder { roster: known(node), ..Folder::default() },
            anchored_on_disk: known(node),
            ..RosterNode::default()
        });
        nodes[founder].role = RosterRole::Leader(version);
        let first =
            Roster { version, history: Default::default(), sides, seats: Default::default(), synced: Nodes::default() };
        let mut state =
            RosterState { nodes, rosters: vec![first], recovered: Default::default(), terms_taken: 1, restarts: 0 };
        state.tidy(self.elections, self.changes);
        vec![state]
    }

    fn actions(&self, state: &RosterState, steps: &mut Vec<RosterStep>) {
        for node in self.all().iter() {
            self.follower_steps(state, node, steps);
            match state.nodes[node].role {
                RosterRole::Follower => {}
                RosterRole::Leader(_) => self.leader_steps(state, node, steps),
                RosterRole::Candidate(campaign) => self.candidate_steps(state, node, campaign, steps),
            }
        }
    }

    fn next_state(&self, before: &RosterState, step: RosterStep) -> Option<RosterState> {
        let mut state = before.clone();
        match step {
            RosterStep::Lead { leader, change } => self.lead(&mut state, leader, change)?,
            RosterStep::Sync { node, version } => self.sync(&mut state, node, version),
            RosterStep::Adopt { node, version } => self.adopt(&mut state, node, version),
            RosterStep::Restart { node, fate, copy } => self.restart(&mut state, node, fate, copy)?,
            RosterStep::Campaign { candidate, term } => self.campaign(&mut state, candidate, term)?,
            RosterStep::Promise { node, candidate } => self.promise(&mut state, node, candidate)?,
            RosterStep::Count { candidate, knows } => self.count(&mut state, candidate, knows)?,
            RosterStep::PassFence { candidate } => self.pass_fence(&mut state, candidate)?,
        }
        // A bid that ends with nothing sent has only made nodes refuse more, so it might as well not have begun.
        let was_in_vain = |bid: Campaign| {
            !bid.is_fencing
                && state.recovered[usize::from(bid.term) - 1].is_none()
                && state.campaigns().all(|open| open.term != bid.term)
        };
        if before.campaigns().any(was_in_vain) || !(self.strays || self.harm_is_fair(&state)) {
            return None;
        }
        state.tidy(self.elections, self.changes);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::holds),
            Property::<Self>::sometimes("a readmitted node holds a recovered block", |_, state| {
                let is_holder = |node: &RosterNode| node.run > 0 && state.recovered.contains(&Some(node.folder.roster));
                has_recovered(state) && state.nodes.iter().any(is_holder)
            }),
            Property::<Self>::sometimes("witnesses save a block", |_, state| saved_under(state, has_witness)),
            Property::<Self>::sometimes("witnesses save a block behind a fence", |_, state| {
                let is_fenced = |term| state.rosters.iter().any(|roster| roster.version == Version { term, count: 0 });
                saved_under(state, |roster| has_witness(roster) && is_fenced(roster.version.term))
            }),
            Property::<Self>::sometimes("a block is recovered beside an escaped copy", |_, state| {
                has_recovered(state)
                    && state.nodes.iter().any(|node| node.harm.is_some_and(|it| it.escaped_to.is_some()))
            }),
            Property::<Self>::sometimes("a majority is wiped after saving a block", |model, state| {
                let wiped = model.members.filter(|node| state.nodes[node].folder.damaged);
                wiped.count() * 2 > model.members.count() && saved_under(state, |_| true)
            }),
            Property::<Self>::sometimes("a block is recovered once most volumes are mounted late", |model, state| {
                let is_back =
                    |node: &RosterNode| node.run > 1 && node.harm.is_none() && node.folder.roster <= Version::FIRST;
                has_recovered(state) && state.nodes.iter().filter(|it| is_back(it)).count() * 2 > model.members.count()
            }),
            Property::<Self>::sometimes("a leader is elected though most missed the first roster", |model, state| {
                let has_missed = |node: &RosterNode| node.run > 0 && node.folder.roster == Version::default();
                model.founding
                    && state.recovered[0].is_some()
                    && state.nodes.iter().filter(|it| has_missed(it)).count() * 2 > model.members.count()
            }),
            Property::<Self>::sometimes("a joint roster's block is recovered", |_, state| {
                saved_under(state, |roster| roster.is_joint() && state.recovered.contains(&Some(roster.version)))
            }),
            Property::<Self>::sometimes("new members save a block alone", |model, state| {
                saved_under(state, |roster| !roster.is_joint() && roster.members() != model.members)
            }),
            Property::<Self>::sometimes("a change is called off", |model, state| {
                saved_under(state, |roster| roster.sides == [model.members; 2] && roster.history != Default::default())
            }),
            Property::<Self>::sometimes("rosters fork", |model, state| model.strays && history::has_fork(state)),
        ]
    }
}
