//! Whether a reading was measured or estimated, and which of two values for it stands.
//!
//! In batches, an estimate has the top bit of its revision set. Stores keep the quality apart, since version 5 took
//! revisions with that bit, and those readings are actual.

use crate::limits::REVISION_MAX;
use crate::{RuleSet, Update};
use serde::{Deserialize, Serialize};

const ESTIMATED: u64 = REVISION_MAX + 1;

/// Every actual reading ranks above every estimate, whatever their revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Quality {
    Estimated,
    #[default]
    Actual,
}

impl Quality {
    pub fn is_actual(&self) -> bool {
        *self == Self::Actual
    }
}

/// What a reading is, and why an estimate does not count. Version 6 has the first two. Stored by number.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grade {
    #[default]
    Actual,
    Estimate,
    /// An estimate of a dial that counts. Its rise is provisional, and has no say in how actual readings are judged.
    OfDial,
    /// An estimate of a dial that is ahead of the next actual reading.
    Contradicted,
    /// An estimate that shares time with an actual reading.
    Displaced,
}

/// Of two values for one reading, and of two intervals that overlap, that with the greater one stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision {
    pub quality: Quality,
    pub number: u64,
}

impl Revision {
    /// From an update's `revision`, in a wave with these rules.
    #[inline]
    pub fn unpack(packed: u64, rule_set: RuleSet) -> Self {
        match packed > REVISION_MAX && rule_set >= RuleSet::Six {
            true => Self { quality: Quality::Estimated, number: packed - ESTIMATED },
            false => Self { quality: Quality::Actual, number: packed },
        }
    }

    /// As an update's `revision`. A number that these rules do not take becomes the highest that they do.
    #[inline]
    pub fn pack(self, rule_set: RuleSet) -> u64 {
        let number = if rule_set >= RuleSet::Six { self.number.min(REVISION_MAX) } else { self.number };
        if self.quality.is_actual() { number } else { number | ESTIMATED }
    }
}

#[cfg(test)]
impl From<u64> for Revision {
    fn from(number: u64) -> Self {
        Self { quality: Quality::Actual, number }
    }
}

/// Refuses a number that a client may not give as a revision.
pub fn check_revision(number: u64) -> Result<(), String> {
    if number > REVISION_MAX { Err(format!("revision {number} is too high: it may be {REVISION_MAX}")) } else { Ok(()) }
}

impl Update {
    /// Its `revision` must have passed [`check_revision`]. Setting that field afterwards makes it actual again.
    #[must_use]
    #[inline]
    pub fn with_quality(self, quality: Quality) -> Self {
        Self { revision: Revision { quality, number: self.revision_number() }.pack(RuleSet::NEWEST), ..self }
    }

    #[inline]
    pub fn quality(&self) -> Quality {
        Revision::unpack(self.revision, RuleSet::NEWEST).quality
    }

    /// Its revision among the values of its quality.
    #[inline]
    pub fn revision_number(&self) -> u64 {
        self.revision & REVISION_MAX
    }
}
