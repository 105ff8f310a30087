//! Blocks cut into pieces, and pieces put together again.

use super::block::{Block, Term};
use crate::Wave;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Any `k` of `n` pieces rebuild a block. With `k` = 1 every piece is the whole block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Code {
    pub k: u16,
    pub n: u16,
}

/// What one node holds of a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub wave: Wave,
    pub origin: Term,
    pub parent: Term,
    /// The term of the leader that sent it.
    pub ballot: Term,
    pub code: Code,
    /// `None` for the whole block, which can stand in for any piece.
    pub index: Option<u16>,
    pub bytes: Bytes,
}

impl Piece {
    pub fn whole(block: &Block, ballot: Term) -> Self {
        let (bytes, code) = (crate::encode(block).into(), Code { k: 1, n: 1 });
        Self { wave: block.wave, origin: block.origin, parent: block.parent, ballot, code, index: None, bytes }
    }

    /// Cuts a whole piece into one piece for each of `code.n` nodes.
    pub fn cut(&self, code: Code) -> Vec<Self> {
        let (k, n) = (usize::from(code.k), usize::from(code.n));
        if k == 1 {
            return vec![Self { code, ..self.clone() }; n];
        }
        // A block's encoding ends by itself, so the padding needs no length.
        let shard_len = self.bytes.len().div_ceil(k).next_multiple_of(2);
        let mut padded = self.bytes.to_vec();
        padded.resize(shard_len * k, 0);
        let parity = match n - k {
            0 => vec![],
            count => reed_solomon_simd::encode(k, count, padded.chunks(shard_len)).expect("a roster fits the code"),
        };
        let padded = Bytes::from(padded);
        let data = (0..k).map(|index| padded.slice(index * shard_len..(index + 1) * shard_len));
        let shards = data.chain(parity.into_iter().map(Bytes::from)).zip(0..);
        shards.map(|(bytes, index)| Self { code, index: Some(index), bytes, ..*self }).collect()
    }
}

/// The pieces found so far of one block.
#[derive(Default)]
pub struct Pile {
    /// Pieces of different codes never mix.
    shards: BTreeMap<Code, BTreeMap<u16, Bytes>>,
    whole: Option<(Code, Bytes)>,
    pub ballot: Term,
}

impl Pile {
    pub fn add(&mut self, piece: Piece) {
        self.ballot = self.ballot.max(piece.ballot);
        match piece.index {
            None => (self.whole, self.shards) = (Some((piece.code, piece.bytes)), BTreeMap::new()),
            Some(_) if self.code().is_some() => {}
            Some(index) => _ = self.shards.entry(piece.code).or_default().insert(index, piece.bytes),
        }
    }

    /// The code in which the block can be rebuilt, if there are enough pieces.
    pub fn code(&self) -> Option<Code> {
        let enough = self.shards.iter().find(|(code, shards)| shards.len() >= usize::from(code.k));
        self.whole.as_ref().map(|(code, _)| code).or(enough.map(|(code, _)| code)).copied()
    }

    pub fn rebuild(&self) -> Option<Block> {
        if let Some((_, bytes)) = &self.whole {
            return postcard::from_bytes(bytes).ok();
        }
        let code = self.code()?;
        let (k, shards) = (usize::from(code.k), &self.shards[&code]);
        let mut restored = BTreeMap::new();
        if shards.range(..code.k).count() < k {
            let data = shards.range(..code.k).map(|(&index, bytes)| (usize::from(index), bytes));
            let parity = shards.range(code.k..).map(|(&index, bytes)| (usize::from(index) - k, bytes));
            restored.extend(reed_solomon_simd::decode(k, usize::from(code.n) - k, data, parity).ok()?);
        }
        let shard = |index: u16| {
            shards.get(&index).map(|bytes| &bytes[..]).or(restored.get(&index.into()).map(|bytes| &bytes[..]))
        };
        postcard::from_bytes(&(0..code.k).map(shard).collect::<Option<Vec<_>>>()?.concat()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::seeded_cases())]

        #[test]
        fn any_k_pieces_rebuild_a_block_and_fewer_do_not(
            batches in any::<Vec<u8>>(),
            order in (2..40usize).prop_flat_map(|n| Just((0..n).collect::<Vec<_>>()).prop_shuffle()),
            k in any::<prop::sample::Index>(),
        ) {
            let block = Block { batches: batches.clone().into(), ..crate::log::recovery::tests::block(1, 1, 0) };
            let k = 1 + k.index(order.len());
            let pieces = Piece::whole(&block, block.origin).cut(Code { k: k as u16, n: order.len() as u16 });
            let mut pile = Pile::default();
            for &index in &order[..k] {
                prop_assert!(pile.rebuild().is_none());
                pile.add(pieces[index].clone());
            }
            prop_assert_eq!(pile.rebuild().unwrap().batches, batches);
        }
    }
}
