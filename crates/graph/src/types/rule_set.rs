//! The generations of rules, one for each release that changed a result or a layout.

use serde::{Deserialize, Serialize};

/// The rules by which a graph's waves are computed. History is replayed, so a wave keeps the rules that it had.
///
/// Stored, so variants may only be appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RuleSet {
    /// Of graphs that were stored in format 1 or 2.
    Two,
    Three,
    Four,
    Five,
    Six,
    #[default]
    Seven,
    #[cfg(feature = "rehearsal")]
    Rehearsed,
}

impl RuleSet {
    pub const NEWEST: Self = Self::Seven;
    /// Graphs with earlier rules are only replayed, or raised before they take a write.
    pub const OLDEST_SPOKEN: Self = Self::Six;

    /// That of the cluster version whose rules these are.
    pub const fn number(self) -> u8 {
        self as u8 + 2
    }

    pub fn is_spoken(self) -> bool {
        self >= Self::OLDEST_SPOKEN
    }

    /// Whether the code in [`past`](crate::past) runs it.
    pub fn is_past(self) -> bool {
        self <= Self::Three
    }
}
