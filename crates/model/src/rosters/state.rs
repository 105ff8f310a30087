//! What nodes hold, and what leaders have sent.

use std::hash::{Hash, Hasher};

use wavefront_core::rules::holders_needed;
use xxhash_rust::xxh3::xxh3_64;

use super::history::RosterHistory;
use crate::nodes::{NODES_MAX, Nodes};

pub const ELECTIONS_MAX: usize = 3;
pub const CHANGES_MAX: u8 = 6;

/// Names a roster, and the one block sent under it. A fence has the count 0, and no block. The default is below all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub term: u8,
    pub count: u8,
}

impl Version {
    /// The founder's roster, which is on every disk from the start. Its block is not.
    pub const FIRST: Version = Version { term: 0, count: 1 };

    pub fn is_fence(self) -> bool {
        self.count == 0
    }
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
    /// A count of the restarts that no anchor verified. Rules only compare two for equality.
    pub run: u8,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Roster {
    pub version: Version,
    pub history: RosterHistory,
    /// The old members and the new. They differ only in a joint roster. All other nodes are learners.
    pub sides: [Nodes; 2],
    pub seats: [Seat; NODES_MAX],
    /// The nodes whose syncs of this roster's block, or of this fence, were counted.
    pub synced: Nodes,
}

impl Roster {
    pub fn members(&self) -> Nodes {
        self.sides[0] | self.sides[1]
    }

    pub fn is_joint(&self) -> bool {
        self.sides[0] != self.sides[1]
    }

    pub fn has_voter(&self, node: usize, run: u8) -> bool {
        self.seats[node] == Seat { run, standing: Standing::Voter }
    }

    pub fn block_is_saved(&self) -> bool {
        let saves = |&side: &Nodes| (side & self.synced).count() >= holders_needed(side.count(), 1);
        !self.version.is_fence() && self.sides.iter().all(saves)
    }
}

/// A node's data folder. The default is an empty one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Folder {
    pub promised: u8,
    pub roster: Version,
    /// The newest block held. Each is a checkpoint, so it stands for all before it.
    pub block: Version,
    /// The node knows that it has lost something.
    pub damaged: bool,
}

/// What a disk has lost. The protocol cannot see this; it only limits the faults that may follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RosterHarm {
    /// It is an old copy that has escaped its anchors, and this is the roster in it.
    pub escaped_to: Option<Version>,
    /// The anchors no longer name all that the node has synced.
    pub anchors_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Unmounted {
    pub folder: Folder,
    pub harm: Option<RosterHarm>,
    pub lost_roster: Version,
    /// A run has since synced a roster that counts it, so the anchors no longer keep those of this folder.
    pub is_outdated: bool,
}

/// What a node's promise tells a candidate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Testimony {
    pub run: u8,
    pub damaged: bool,
    pub vouched: bool,
    pub lost_roster: Version,
}

/// A node's part in one campaign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Answer {
    /// It restarted between the probe and its promise.
    pub is_unsteady: bool,
    pub promise: Option<Testimony>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: u8,
    /// The rosters that the probe could have found, as [`RosterHistory::bit`]s.
    pub probed: u32,
    /// The newest in the promises.
    pub roster: Version,
    pub block: Version,
    pub is_fencing: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum RosterRole {
    #[default]
    Follower,
    Candidate(Campaign),
    /// With the last roster that it sent.
    Leader(Version),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RosterNode {
    /// One bit for each set of members that it is in, of those that a leader may change to.
    pub targets: u8,
    pub run: u8,
    pub folder: Folder,
    /// The roster that its anchors name, if that is later than the folder's.
    pub lost_roster: Version,
    /// The roster that its anchor on disk names, which lags as far as it may.
    pub anchored_on_disk: Version,
    pub role: RosterRole,
    /// Lasts until the node has synced a roster in which it is a voter.
    pub harm: Option<RosterHarm>,
    /// The folder that it has run without, while that was not mounted.
    pub unmounted: Option<Unmounted>,
    /// To the campaigns of terms 1, 2 and so on.
    pub answers: [Answer; ELECTIONS_MAX],
}

impl RosterNode {
    /// Raises the promise, and gives up a campaign or a leadership in a lower term.
    pub fn promise(&mut self, term: u8) {
        self.folder.promised = term;
        if let RosterRole::Candidate(Campaign { term: own, .. }) | RosterRole::Leader(Version { term: own, .. }) =
            self.role
            && own < term
        {
            self.role = RosterRole::Follower;
        }
    }

    /// Starts a run that no anchor has verified. Its first anchor goes to disk.
    pub fn begin_run(&mut self) {
        (self.run, self.anchored_on_disk, self.role) = (self.run + 1, self.tie(), RosterRole::Follower);
        self.answers.iter_mut().for_each(|answer| answer.is_unsteady |= answer.promise.is_none());
    }

    /// The roster that its anchors name.
    pub fn tie(&self) -> Version {
        self.lost_roster.max(self.folder.roster)
    }

    pub fn answer(&self, term: u8) -> Answer {
        self.answers[usize::from(term) - 1]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterState {
    pub nodes: [RosterNode; NODES_MAX],
    /// Every roster sent, by rising version. Each may reach any node at any time, more than once, or never.
    pub rosters: Vec<Roster>,
    /// For terms 1, 2 and so on: the block that its leader went on from.
    pub recovered: [Option<Version>; ELECTIONS_MAX],
    /// One bit for each term that a candidate has taken.
    pub terms_taken: u8,
    pub restarts: u8,
}

impl RosterState {
    pub fn position(&self, version: Version) -> usize {
        self.rosters.partition_point(|roster| roster.version < version)
    }

    pub fn roster(&self, version: Version) -> &Roster {
        &self.rosters[self.position(version)]
    }

    pub fn campaigns(&self) -> impl Iterator<Item = Campaign> {
        self.nodes
            .iter()
            .filter_map(|node| if let RosterRole::Candidate(campaign) = node.role { Some(campaign) } else { None })
    }

    pub fn send(&mut self, roster: Roster) {
        self.rosters.insert(self.position(roster.version), Roster { synced: Nodes::default(), ..roster });
    }

    /// How many rosters were sent, besides fences and the first of each term.
    pub fn changes(&self) -> u8 {
        self.rosters.iter().map(|roster| u8::from(roster.version.count > 1)).sum()
    }

    pub fn are_elections_over(&self, elections: u8) -> bool {
        self.terms_taken.count_ones() > elections.into() && self.campaigns().next().is_none()
    }

    /// Clears what no step will read again, which merges states.
    pub fn tidy(&mut self, elections: u8, changes: u8) {
        let open = self.campaigns().fold(0u8, |terms, campaign| terms | 1 << campaign.term);
        let (are_elections_over, are_changes_over) = (self.are_elections_over(elections), self.changes() == changes);
        for node in &mut self.nodes {
            for (term, answer) in (1..).zip(&mut node.answers) {
                if open >> term & 1 == 0 {
                    *answer = Answer::default();
                }
            }
            if are_changes_over && matches!(node.role, RosterRole::Leader(_)) {
                node.role = RosterRole::Follower;
            }
            if are_elections_over {
                node.folder.block = Version::default();
            }
        }
    }

    /// A leader's blocks extend the one that it recovered. So, by induction on terms, a saved block is in
    /// every later log exactly if every later leader went on from it or from a newer one.
    pub fn is_safe(&self) -> bool {
        self.rosters.iter().filter(|roster| roster.block_is_saved()).all(|saved| {
            self.recovered[saved.version.term.into()..].iter().flatten().all(|&block| block >= saved.version)
        })
    }
}

/// States that differ only in the nodes' numbers hash alike, so the search visits one of them.
impl Hash for RosterState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut columns: [u64; NODES_MAX] = std::array::from_fn(|node| {
            let mut column = Digest::default();
            self.nodes[node].hash(&mut column);
            for Roster { sides: [old, new], seats, synced, .. } in &self.rosters {
                (old.has(node), new.has(node), seats[node], synced.has(node)).hash(&mut column);
            }
            column.finish()
        });
        columns.sort_unstable();
        let mut shared = Digest::default();
        (self.recovered, self.terms_taken, self.restarts).hash(&mut shared);
        self.rosters.iter().for_each(|roster| (roster.version, roster.history).hash(&mut shared));
        (columns, shared.finish()).hash(hasher);
    }
}

/// Gathers many tiny fields and hashes them at once, which is several times quicker.
struct Digest {
    bytes: [u8; 192],
    len: usize,
}

impl Default for Digest {
    fn default() -> Self {
        Self { bytes: [0; _], len: 0 }
    }
}

impl Hasher for Digest {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.bytes[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    /// The only ones are the tags of small enums.
    #[inline]
    fn write_isize(&mut self, tag: isize) {
        self.write_u8(tag as u8);
    }

    fn finish(&self) -> u64 {
        xxh3_64(&self.bytes[..self.len])
    }
}
