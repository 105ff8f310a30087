//! The number of a leader's reign.

use serde::{Deserialize, Serialize};

/// One leader's reign. The round is in the high half; the low half is random, so no two reigns share a term, even when
/// a disk forgets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(#[serde(with = "postcard::fixint::le")] u64);

impl Term {
    /// No leader has it.
    pub const NONE: Self = Self(0);

    pub fn next(self, entropy: u32) -> Self {
        Self((self.round() + 1) << 32 | u64::from(entropy))
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    pub fn to_bits(self) -> u64 {
        self.0
    }

    pub fn round(self) -> u64 {
        self.0 >> 32
    }
}
