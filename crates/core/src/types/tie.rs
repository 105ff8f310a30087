//! What an anchor remembers of a node's cluster.

use super::Wave;
use super::chain::Era;
use super::roster::{Member, Roster, RosterVersion};
use super::rules::has_lost_change;
use serde::{Deserialize, Serialize};

/// A founder's word that a node's empty folder is all that it needs, in a cluster that is about to begin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Invitation {
    pub cluster: u64,
    /// That of the first checkpoint.
    pub wave: Wave,
}

/// The cluster that a node belongs to, as it last knew it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tie {
    pub cluster: u64,
    pub era: Era,
    pub version: RosterVersion,
    pub is_alone: bool,
    is_joint: bool,
}

impl Tie {
    pub fn of(roster: &Roster) -> Self {
        Self {
            cluster: roster.cluster,
            era: roster.chain.era(),
            version: roster.version,
            is_alone: roster.members.len() == 1,
            is_joint: roster.members.iter().any(Member::is_changing_sides),
        }
    }

    pub fn has_outgrown(&self, cluster: u64, era: Era) -> bool {
        cluster == self.cluster && era.is_outgrown_by(self.era)
    }

    /// Whether the node has helped to change the sides since this roster.
    pub fn is_past(&self, roster: &Roster) -> bool {
        self.cluster == roster.cluster
            && has_lost_change((self.version, self.era), (roster.version, roster.chain.era()))
    }

    pub fn sides(self) -> Sides {
        (self.cluster, self.era, self.is_joint.then_some(self.version))
    }
}

/// What the anchor on disk must never lag in. A joint roster that a later leader takes up outranks rosters that it did
/// not outrank before, so its version is part of that.
pub type Sides = (u64, Era, Option<RosterVersion>);
