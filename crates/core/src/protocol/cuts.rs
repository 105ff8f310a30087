//! Which of the members' fragments of old waves fit together.
//!
//! A repair adds to the code that a wave was saved in where it can, and else begins a cut by slot. Before version 6 it
//! gave all members a new code once they had changed. One that is away keeps only its old fragment, and cannot know
//! that this is of no use beside the new ones.

use super::fragment::Fragment;
use crate::types::roster::Slot;
use crate::types::{Term, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Fragments of one wave and one cut fit together, and so do those of its blobs. The default is the cut for the
/// members that the wave was made among.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId {
    ballot: Term,
    /// For a fragment that was cut for a slot, the largest wave less that slot. `k` is then 0 if it adds to the first cut.
    positions_since: Wave,
    k: u16,
}

/// Disjoint runs of waves, as first and last.
pub type Runs = BTreeMap<Wave, Wave>;

/// What one node holds. Only the leaders of version 5 read it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts {
    /// Some of the waves that fit any cut, as whole copies do.
    pub any: Runs,
    /// Each with all such waves.
    pub coded: BTreeMap<CutId, Runs>,
}

impl CutId {
    pub const FIRST: Self = Self { ballot: Term::NONE, positions_since: 0, k: 0 };
    /// Of the first cut, for a wave that was sent in more than one code. Only version 6 goes by it, and version 7 by the codes.
    pub const CONTESTED: Self = Self { k: 1, ..Self::FIRST };

    pub fn by_slot(k: u16) -> Self {
        Self { positions_since: Wave::MAX, k, ..Self::FIRST }
    }

    /// Whether a fragment with this cut is of the code that its wave was saved in, or of one that version 5 gave all
    /// members in its place. Its code and index then tell what it fits.
    pub fn is_by_code(self) -> bool {
        self.k == 0 || Slot::try_from(Wave::MAX - self.positions_since).is_err()
    }

    pub fn k_by_slot(self) -> Option<u16> {
        (self == Self::by_slot(self.k)).then_some(self.k)
    }

    /// Takes the cut of a fragment, and gives the one that it counts for on a member with this slot. A node that has
    /// left and joined again may have fragments for a slot that is now another's.
    pub fn on_slot(self, slot: Slot) -> Option<Self> {
        match Slot::try_from(Wave::MAX - self.positions_since) {
            Ok(own) => (own == slot).then(|| if self.k == 0 { Self::FIRST } else { Self::by_slot(self.k) }),
            Err(_) => Some(if self == Self::CONTESTED { Self::FIRST } else { self }),
        }
    }

    /// For a fragment that comes while the members have had their positions since that wave.
    pub fn of(fragment: &Fragment, positions_since: Wave) -> Self {
        if let Some(slot) = fragment.code.slot_of(fragment.index) {
            let k = if fragment.code.n == fragment.code.k { fragment.code.k } else { 0 };
            return Self { positions_since: Wave::MAX - Wave::from(slot), k, ..Self::FIRST };
        }
        let later = Self { ballot: fragment.ballot, positions_since, k: fragment.code.k };
        if fragment.wave < positions_since { later } else { Self::default() }
    }
}

pub fn hold(runs: &mut Runs, mut first: Wave, mut last: Wave) {
    while let Some((&start, &end)) =
        runs.range(..=last.saturating_add(1)).next_back().filter(|&(_, &end)| end.saturating_add(1) >= first)
    {
        runs.remove(&start);
        (first, last) = (first.min(start), last.max(end));
    }
    runs.insert(first, last);
}

pub fn has(runs: &Runs, wave: Wave) -> bool {
    has_all(runs, wave, wave)
}

pub fn has_all(runs: &Runs, first: Wave, last: Wave) -> bool {
    runs.range(..=first).next_back().is_some_and(|(_, &end)| end >= last)
}

pub fn release_run(runs: &mut Runs, first: Wave, last: Wave) {
    while let Some((&start, &end)) = runs.range(..=last).next_back().filter(|&(_, &end)| end >= first) {
        runs.remove(&start);
        runs.extend((last < end).then(|| (last + 1, end)));
        runs.extend((start < first).then(|| (start, first - 1)));
    }
}
