//! Which blocks a candidate has already. With a large checkpoint in the log, promises that repeat them take seconds.

use super::cuts::{Runs, hold};
use super::fragment::Fragment;
use crate::types::Wave;
use serde::{Deserialize, Serialize};

/// Every member is sent the list.
pub const GAPS_MAX: usize = 512;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// All blocks up to here are saved.
    pub through: Wave,
    /// The first and last waves of the runs before that which it lacks, in order.
    gaps: Vec<(Wave, Wave)>,
}

/// What a node knows of the log after its checkpoint. It only decides whom a candidate asks for which blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    /// The last wave that it takes for saved.
    pub saved: Wave,
    /// The mean size of a block.
    pub block_bytes: u32,
}

impl Holdings {
    /// From whole, saved blocks after the checkpoint, in order. Gives those too that it covers.
    pub fn of(checkpoint: Wave, blocks: impl IntoIterator<Item = Fragment>) -> (Self, Vec<Fragment>) {
        let (mut own, mut kept) = (Self { through: checkpoint, gaps: vec![] }, vec![]);
        for block in blocks {
            if block.wave > own.through + 1 {
                if own.gaps.len() == GAPS_MAX {
                    break;
                }
                own.gaps.push((own.through + 1, block.wave - 1));
            }
            if block.wave > own.through {
                own.through = block.wave;
                kept.push(block);
            }
        }
        (own, kept)
    }

    /// Asks only for what follows this wave.
    pub fn up_to(through: Wave) -> Self {
        Self { through, gaps: vec![] }
    }

    /// Asks only for these waves, which are in order.
    pub fn all_but(waves: impl IntoIterator<Item = Wave>) -> Self {
        let mut runs = Runs::new();
        waves.into_iter().for_each(|wave| hold(&mut runs, wave, wave));
        Self { through: Wave::MAX, gaps: runs.into_iter().collect() }
    }

    pub fn lacks(&self, wave: Wave) -> bool {
        let gap = self.gaps.get(self.gaps.partition_point(|&(_, last)| last < wave));
        wave > self.through || gap.is_some_and(|&(first, _)| first <= wave)
    }
}

/// The whole blocks among these fragments, which are in order, that a later one of them calls saved.
pub fn proven_saved<'a>(fragments: impl DoubleEndedIterator<Item = &'a Fragment>) -> Vec<Fragment> {
    let mut wholes = fragments.rev().filter(|fragment| fragment.index.is_none()).peekable();
    let Some(last) = wholes.peek() else { return vec![] };
    let (saved, mut wanted) = (last.saved(), (last.wave, last.origin));
    // A term makes one line of blocks, so all of its earlier ones are ancestors too.
    let ancestors = wholes.filter(|fragment| {
        let is_ancestor = fragment.wave <= wanted.0 && fragment.origin == wanted.1;
        if is_ancestor {
            wanted = (fragment.wave - 1, fragment.parent);
        }
        is_ancestor
    });
    let mut blocks: Vec<Fragment> = ancestors.filter(|fragment| fragment.wave <= saved).cloned().collect();
    blocks.reverse();
    blocks
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::block::samples::block;
    use proptest::prelude::*;

    #[test]
    fn only_the_saved_ancestors_of_the_last_block_are_proven() {
        let blocks = [block(1, 1, 0), block(2, 1, 1), block(3, 1, 1), block(3, 2, 1), block(5, 2, 2)];
        let last = crate::protocol::block::Block { saved: 4, ..block(6, 2, 2) };
        let fragments: Vec<Fragment> = blocks.iter().chain([&last]).map(|it| Fragment::whole(it, it.origin)).collect();
        let proven = proven_saved(fragments.iter());
        assert_eq!(Vec::from_iter(proven.iter().map(|it| (it.wave, it.origin.round()))), [(1, 1), (2, 1), (3, 2)]);
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn each_wave_after_the_checkpoint_is_either_kept_or_asked_for(mut waves in prop::collection::vec(10..4000u64, 0..1500)) {
            waves.sort_unstable();
            let whole = |wave| Fragment::whole(&block(wave, 1, 1), Default::default());
            let (holdings, kept) = Holdings::of(9, waves.into_iter().map(whole));
            let kept: Vec<Wave> = kept.iter().map(|fragment| fragment.wave).collect();
            prop_assert_eq!((10..4001).filter(|&wave| !holdings.lacks(wave)).collect::<Vec<_>>(), kept);
        }
    }
}
