//! The times of which a book lacks something.

use super::readings::Doubted;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// By the [hash](super::Source::hash) of the meter's source. No list is empty.
type BySource = BTreeMap<u64, Vec<Doubted>>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(super) struct Gaps {
    /// The times whose amounts it has needed after they had expired.
    pub lost: Option<Range<u64>>,
    /// `None` in a book that only version 4 has kept.
    pub doubted: Option<BySource>,
}

impl Gaps {
    pub fn doubted_of(&self, source: u64) -> &[Doubted] {
        self.doubted.as_ref().and_then(|all| all.get(&source)).map_or(&[], Vec::as_slice)
    }
}

/// Version 4 has the first two.
#[derive(Serialize, Deserialize)]
enum Stored {
    None,
    Lost(Range<u64>),
    Both(Option<Range<u64>>, BySource),
}

impl From<Gaps> for Stored {
    fn from(Gaps { lost, doubted }: Gaps) -> Self {
        match doubted {
            Some(doubted) => Self::Both(lost, doubted),
            None => lost.map_or(Self::None, Self::Lost),
        }
    }
}

impl From<Stored> for Gaps {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::None => Self::default(),
            Stored::Lost(lost) => Self { lost: Some(lost), doubted: None },
            Stored::Both(lost, doubted) => Self { lost, doubted: Some(doubted) },
        }
    }
}
