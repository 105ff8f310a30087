//! What nodes hold, and what leaders have sent.

use crate::quorum::{NODES_MAX, Nodes, save_quorum};

/// Names a roster, and the one block sent under it. The default is below all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub term: u8,
    pub count: u8,
}

impl Version {
    /// The founder's roster, which is on every disk from the start. Its block is not.
    pub const FIRST: Version = Version { term: 0, count: 1 };
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing {
    #[default]
    Voter,
    /// Its acknowledgements count, but it is suspect in elections.
    Witness,
    /// Nothing that it says counts.
    Returning,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seat {
    /// A count of restarts. Rules only ever compare two for equality, as they would random numbers.
    pub incarnation: u8,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Roster {
    pub version: Version,
    /// The old members and the new. They differ only in a joint roster.
    pub halves: [Nodes; 2],
    pub seats: [Seat; NODES_MAX],
    /// The nodes whose acknowledgements of this roster's block were counted.
    pub acknowledged: Nodes,
}

impl Roster {
    pub fn members(&self) -> Nodes {
        self.halves[0] | self.halves[1]
    }

    pub fn is_joint(&self) -> bool {
        self.halves[0] != self.halves[1]
    }

    pub fn has_voter(&self, node: usize, incarnation: u8) -> bool {
        self.members().has(node) && self.seats[node] == Seat { incarnation, standing: Standing::Voter }
    }

    pub fn has(&self, standing: Standing) -> bool {
        self.members().iter().any(|node| self.seats[node].standing == standing)
    }

    pub fn block_is_saved(&self) -> bool {
        self.halves.iter().all(|&half| (half & self.acknowledged).count() >= save_quorum(half.count(), 1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub promised: u8,
    /// The newest block held, with its roster. Each is a checkpoint, so it stands for all before it.
    pub block: Version,
    pub known_damaged: bool,
}

impl Disk {
    pub const FIRST: Disk = Disk { promised: 0, block: Version { term: 0, count: 0 }, known_damaged: false };
}

/// What a candidate has heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: u8,
    /// Nodes that still run the incarnation that the probe saw.
    pub as_probed: Nodes,
    pub probed_roster: Version,
    pub promisers: Nodes,
    /// Promisers whose promise came from the incarnation that the probe saw.
    pub probed_promisers: Nodes,
    pub known_damaged: Nodes,
    pub incarnations: [u8; NODES_MAX],
    pub newest_roster: Version,
    pub newest_block: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate(Campaign),
    /// With the last roster that it sent.
    Leader(Version),
}

/// Harm to a disk. The protocol cannot see this; it only limits the faults that may follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Harm {
    pub incarnation: u8,
    pub noticed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub incarnation: u8,
    pub disk: Disk,
    pub role: Role,
    /// Lasts until the node is made a voter again.
    pub harm: Option<Harm>,
}

impl Node {
    /// Raises the promise, and gives up a campaign or a leadership in a lower term.
    pub fn promise(&mut self, term: u8) {
        self.disk.promised = term;
        if let Role::Candidate(Campaign { term: own, .. }) | Role::Leader(Version { term: own, .. }) = self.role
            && own < term
        {
            self.role = Role::Follower;
        }
    }
}

/// An election won.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Victory {
    pub term: u8,
    /// The block that the leader went on from.
    pub block: Version,
    pub joint: bool,
    /// Whether only a majority promised, and it included a node that had been readmitted.
    pub by_readmitted: bool,
    /// Whether every member was suspect.
    pub by_suspects: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: [Node; NODES_MAX],
    /// Every roster sent, by rising version. Each may reach any member at any time, or never.
    pub rosters: Vec<Roster>,
    /// By rising term.
    pub victories: Vec<Victory>,
    /// One bit for each term that a candidate has taken.
    pub terms_taken: u8,
}

impl State {
    pub fn position(&self, version: Version) -> usize {
        self.rosters.partition_point(|roster| roster.version < version)
    }

    pub fn roster(&self, version: Version) -> &Roster {
        &self.rosters[self.position(version)]
    }

    pub fn restarts(&self) -> u8 {
        self.nodes.iter().map(|node| node.incarnation).sum()
    }

    /// Whether a disk will ever be read again.
    pub fn has_elections_left(&self, elections: u8) -> bool {
        self.terms_taken.count_ones() <= elections.into()
            || self.nodes.iter().any(|node| matches!(node.role, Role::Candidate(_)))
    }

    /// Sends `roster` and a new block from `leader`.
    pub fn send(&mut self, leader: usize, mut roster: Roster) {
        roster.acknowledged = Nodes::default();
        self.nodes[leader].role = Role::Leader(roster.version);
        self.rosters.insert(self.position(roster.version), roster);
    }

    /// A leader's blocks extend the one that it recovered. So, by induction on terms, a saved block is in
    /// every later log exactly if every later leader went on from it or from a newer one.
    pub fn is_safe(&self) -> bool {
        self.rosters
            .iter()
            .filter(|roster| roster.block_is_saved())
            .all(|saved| self.victories.iter().all(|won| won.term <= saved.version.term || won.block >= saved.version))
    }
}
