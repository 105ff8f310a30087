//! Which of the members' fragments of old waves fit together.
//!
//! A repair adds to the code that a wave was saved in where it can, and else begins a cut by slot. Before version 6 it
//! gave all members a new code once they had changed. One that is away keeps only its old fragment, and cannot know
//! that this is of no use beside the new ones.

use super::fragment::Fragment;
use crate::types::roster::Slot;
use crate::types::{Term, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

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

/// What one node holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cuts {
    /// Some of the waves that fit any cut, as whole copies do.
    pub any: Runs,
    /// Each with all such waves.
    pub coded: BTreeMap<CutId, Runs>,
}

impl CutId {
    pub const FIRST: Self = Self { ballot: Term::NONE, positions_since: 0, k: 0 };
    /// Of the first cut, for a wave that was sent in more than one code. No node knows which of them was saved.
    pub const CONTESTED: Self = Self { k: 1, ..Self::FIRST };

    pub fn by_slot(k: u16) -> Self {
        Self { positions_since: Wave::MAX, k, ..Self::FIRST }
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
    runs.range(..=wave).next_back().is_some_and(|(_, &last)| last >= wave)
}

pub fn release(runs: &mut Runs, wave: Wave) {
    if let Some((&first, &last)) = runs.range(..=wave).next_back().filter(|&(_, &last)| last >= wave) {
        runs.remove(&first);
        runs.extend(
            (first < wave).then(|| (first, wave - 1)).into_iter().chain((wave < last).then(|| (wave + 1, last))),
        );
    }
}

/// From the first to the last of these waves of which too few of the nodes hold any one cut.
pub fn split(nodes: &[&Cuts], needed: usize, (first, last): (Wave, Wave)) -> Option<(Wave, Wave)> {
    let (cuts, mut safe) = (BTreeSet::from_iter(nodes.iter().flat_map(|node| node.coded.keys())), Runs::new());
    if cuts.len() < 2 {
        return None;
    }
    for cut in cuts {
        let runs = nodes.iter().flat_map(|node| node.coded.get(cut).unwrap_or(&node.any));
        let (mut starts, mut ends): (Vec<Wave>, Vec<Wave>) = runs.unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        // Enough runs are open wherever that many more have started than have ended.
        let overlaps = starts.into_iter().skip(needed - 1).zip(ends).filter(|(start, end)| start <= end);
        overlaps.for_each(|(start, end)| hold(&mut safe, start, end));
    }
    let around = |wave| safe.range(..=wave).next_back().filter(|&(_, &end)| end >= wave);
    let first = around(first).map_or(Some(first), |(_, end)| end.checked_add(1))?;
    let last = around(last).map_or(Some(last), |(start, _)| start.checked_sub(1))?;
    (first <= last).then_some((first, last))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        /// Each node has a bit for each wave and cut.
        #[test]
        fn a_split_spans_just_the_waves_that_no_cut_covers(bits in prop::collection::vec([any::<u8>(); 3], 1..6), needed in 1..5usize) {
            let runs = |bits: u8| {
                let mut runs = Runs::new();
                (0..8).filter(|wave| bits >> wave & 1 == 1).for_each(|wave| hold(&mut runs, wave, wave));
                runs
            };
            let coded = |bits: &[u8; 3]| (0..).map(|k| CutId { k, ..CutId::default() }).zip(bits.map(runs)).collect();
            let nodes = Vec::from_iter(bits.iter().map(|bits| Cuts { any: Runs::new(), coded: coded(bits) }));
            let is_split = |wave: &Wave| (0..3).all(|cut| bits.iter().filter(|it| it[cut] >> wave & 1 == 1).count() < needed);
            let expected = (0..7).find(is_split).zip((0..7).rfind(is_split));
            prop_assert_eq!(split(&Vec::from_iter(&nodes), needed, (0, 6)), expected);
        }
    }
}
