//! How many batches were turned away, and where.

use super::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turnout {
    pub batches: u64,
    pub refused: u64,
}

impl Turnout {
    pub fn is_mostly_refused(self) -> bool {
        self.refused > self.batches / 2
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            batches: self.batches.saturating_add(other.batches),
            refused: self.refused.saturating_add(other.refused),
        }
    }
}

/// Some nodes have each refused most of their latest batches. Its size does not grow with their number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overload {
    /// The one that refused the most.
    pub node: NodeId,
    pub others: usize,
    /// Of them all.
    pub turnout: Turnout,
}

/// Neither is sent while writes get through.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum OverloadMessage {
    ToLeader(Turnout),
    ToAll(Overload),
}
