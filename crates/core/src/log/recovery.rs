//! How a new leader finds the log in the fragments that it was promised.

use crate::protocol::block::Block;
use crate::protocol::fragment::{Fragment, Pile};
use crate::types::{Micros, Term, Wave};
use std::collections::BTreeMap;

/// Reading writers' receipts is the slowest part of a takeover, at some 30 bytes in a microsecond.
const TAKEOVER_BYTES_PER_US_MIN: usize = 2;

pub struct Recovered {
    /// Those after the checkpoint, up to the first wave that cannot be rebuilt.
    pub blocks: Vec<Block>,
    /// The last wave that any block calls saved. It lies beyond those only if too many disks have lost it.
    pub saved: Wave,
}

pub fn recover(checkpoint: Wave, fragments: impl IntoIterator<Item = Fragment>) -> Recovered {
    let mut waves = BTreeMap::<Wave, BTreeMap<(Term, Term), Pile>>::new();
    for fragment in fragments.into_iter().filter(|fragment| fragment.wave > checkpoint) {
        waves.entry(fragment.wave).or_default().entry((fragment.origin, fragment.parent)).or_default().add(fragment);
    }
    let mut blocks: Vec<Block> = vec![];
    for wave in checkpoint + 1.. {
        let follows = |parent: Term| blocks.last().is_none_or(|last| last.origin == parent);
        let rivals = waves.get(&wave).into_iter().flatten();
        // If one of these was saved, every later leader has sent that one again, so it has the highest ballot.
        let whole = rivals.filter(|((_, parent), pile)| follows(*parent) && pile.code().is_some());
        let Some(block) = whole.max_by_key(|(_, pile)| pile.ballot).and_then(|(_, pile)| pile.rebuild()) else { break };
        blocks.push(block);
    }
    let beyond = waves.range(checkpoint + blocks.len() as Wave + 1..).flat_map(|(_, rivals)| rivals.values());
    let claims = beyond.filter(|pile| pile.code().is_some()).filter_map(Pile::rebuild).map(|block| block.saved);
    let saved = blocks.iter().map(|block| block.saved).chain(claims).fold(checkpoint, Wave::max);
    Recovered { blocks, saved }
}

/// The longest that a log of this size can explain. Beyond it, the node stood still for another reason.
pub fn takeover_us_max(log_bytes: usize) -> Micros {
    (log_bytes / TAKEOVER_BYTES_PER_US_MIN) as Micros
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::block::samples::{block, term};
    use crate::protocol::erasure::Code;

    fn whole(wave: Wave, origin: u64, parent: u64, ballot: u64) -> Fragment {
        Fragment::whole(&block(wave, origin, parent), term(ballot))
    }

    fn origins(fragments: impl IntoIterator<Item = Fragment>) -> Vec<u64> {
        recover(0, fragments).blocks.iter().map(|block| block.origin.round()).collect()
    }

    #[test]
    fn the_ballot_decides_and_not_the_origin() {
        assert_eq!(origins([whole(1, 1, 0, 3), whole(1, 2, 0, 2)]), [1]);
    }

    #[test]
    fn a_block_of_an_abandoned_branch_stays_out() {
        assert_eq!(origins([whole(1, 1, 0, 1), whole(2, 1, 1, 1), whole(1, 2, 0, 2)]), [2]);
    }

    #[test]
    fn a_block_beyond_a_hole_tells_that_the_hole_was_saved() {
        let later = Fragment::whole(&Block { saved: 2, ..block(3, 1, 1) }, term(1));
        let Recovered { blocks, saved } = recover(0, [whole(1, 1, 0, 1), later]);
        assert_eq!((blocks.len(), saved), (1, 2));
    }

    #[test]
    fn fragments_of_two_codes_do_not_add_up() {
        let fragment = |k| whole(2, 1, 1, 1).cut(Code { k, n: 5 }).swap_remove(k.into());
        assert_eq!(origins([whole(1, 1, 0, 1), fragment(2), fragment(3), whole(3, 1, 1, 1)]), [1]);
    }
}
