//! Which of the members' fragments of old waves fit together.
//!
//! Once the members have changed, a refill gives all of them a new code. One that is away then keeps only its old
//! fragment, and cannot know that this is of no use beside the new ones.

use super::fragment::Fragment;
use crate::types::{Term, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Fragments of one wave and one cut fit together, and so do those of its blobs. The default is the cut for the
/// members that the wave was made among.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cut {
    ballot: Term,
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
    pub coded: BTreeMap<Cut, Runs>,
}

impl Cut {
    /// For a fragment that comes while the members have had their positions since that wave.
    pub fn of(fragment: &Fragment, positions_since: Wave) -> Self {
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
            let coded = |bits: &[u8; 3]| (0..).map(|k| Cut { k, ..Cut::default() }).zip(bits.map(runs)).collect();
            let nodes = Vec::from_iter(bits.iter().map(|bits| Cuts { any: Runs::new(), coded: coded(bits) }));
            let is_split = |wave: &Wave| (0..3).all(|cut| bits.iter().filter(|it| it[cut] >> wave & 1 == 1).count() < needed);
            let expected = (0..7).find(is_split).zip((0..7).rfind(is_split));
            prop_assert_eq!(split(&Vec::from_iter(&nodes), needed, (0, 6)), expected);
        }
    }
}
