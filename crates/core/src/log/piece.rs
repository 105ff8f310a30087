//! Blocks cut into pieces, and pieces put together again.

use super::block::{Block, Term};
use crate::Wave;
use crate::vault::Key;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In a larger cluster so many hold each parcel that a few who missed it do not matter.
const NAMING_NODES_MAX: u16 = 32;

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
    /// Those that the block names, by which a node can tell that it missed one. `None` if they are left out.
    pub parcels: Option<Vec<Key>>,
    pub bytes: Bytes,
}

impl Piece {
    pub fn whole(block: &Block, ballot: Term) -> Self {
        // A buffer that grew to this size would be copied again, and kept at twice its length.
        let len = postcard::experimental::serialized_size(block).expect("the core's types always serialise");
        let (bytes, code) = (crate::encode_onto(block, Vec::with_capacity(len)).into(), Code { k: 1, n: 1 });
        let parcels = Some(block.parcels.labels().map(|label| label.key).collect());
        Self { wave: block.wave, origin: block.origin, parent: block.parent, ballot, code, index: None, parcels, bytes }
    }

    /// The batches in a whole piece, without a copy.
    pub fn batches(&self) -> Bytes {
        type Start<'a> = (Wave, Term, Term, Wave, u64, bool, &'a [u8]);
        let ((.., batches), _) = postcard::take_from_bytes::<Start>(&self.bytes).expect("a block starts like this");
        self.bytes.slice_ref(batches)
    }

    /// Cuts a whole piece into one piece for each of `code.n` nodes.
    pub fn cut(&self, code: Code) -> Vec<Self> {
        let parcels = || self.parcels.as_ref().filter(|keys| keys.is_empty() || code.n <= NAMING_NODES_MAX).cloned();
        let piece =
            |(bytes, index)| Self { code, index: (code.k > 1).then_some(index), parcels: parcels(), bytes, ..*self };
        code.cut(&self.bytes).into_iter().zip(0..).map(piece).collect()
    }
}

impl Code {
    /// Below this a piece's header would outweigh what coding saves.
    const BYTES_MIN: usize = 48;

    pub fn fitting(bytes: usize, k: usize, n: usize) -> Self {
        Self { k: if bytes < Self::BYTES_MIN { 1 } else { k.clamp(1, n) as u16 }, n: n as u16 }
    }

    /// One shard for each node. Joined again, they end in some zeros.
    pub fn cut(self, bytes: &Bytes) -> Vec<Bytes> {
        let (k, n) = (usize::from(self.k), usize::from(self.n));
        if k == 1 {
            return vec![bytes.clone(); n];
        }
        let shard_len = bytes.len().div_ceil(k).next_multiple_of(2);
        let mut padded = Vec::with_capacity(shard_len * k);
        padded.extend_from_slice(bytes);
        padded.resize(shard_len * k, 0);
        let parity = match n - k {
            0 => vec![],
            count => reed_solomon_simd::encode(k, count, padded.chunks(shard_len)).expect("a roster fits the code"),
        };
        let padded = Bytes::from(padded);
        let data = (0..k).map(|index| padded.slice(index * shard_len..(index + 1) * shard_len));
        data.chain(parity.into_iter().map(Bytes::from)).collect()
    }
}

/// The pieces found so far of one block.
#[derive(Default)]
pub struct Pile {
    shards: Shards,
    pub ballot: Term,
}

impl Pile {
    pub fn add(&mut self, piece: Piece) {
        self.ballot = self.ballot.max(piece.ballot);
        self.shards.add(piece.code, piece.index, piece.bytes);
    }

    pub fn code(&self) -> Option<Code> {
        self.shards.code()
    }

    /// A block's encoding ends by itself, so the padding needs no length.
    pub fn rebuild(&self) -> Option<Block> {
        postcard::from_bytes(&self.shards.join()?).ok()
    }
}

/// What is at hand of some bytes that were cut.
#[derive(Default)]
pub struct Shards {
    /// Those of different codes never mix.
    by_code: BTreeMap<Code, BTreeMap<u16, Bytes>>,
    whole: Option<(Code, Bytes)>,
}

impl Shards {
    pub fn add(&mut self, code: Code, index: Option<u16>, bytes: Bytes) {
        match index.filter(|_| code.k > 1) {
            None => (self.whole, self.by_code) = (Some((code, bytes)), BTreeMap::new()),
            Some(_) if self.code().is_some() => {}
            Some(index) => _ = self.by_code.entry(code).or_default().insert(index, bytes),
        }
    }

    /// The code in which they can be joined, if there are enough.
    pub fn code(&self) -> Option<Code> {
        let enough = self.by_code.iter().find(|(code, shards)| shards.len() >= usize::from(code.k));
        self.whole.as_ref().map(|(code, _)| code).or(enough.map(|(code, _)| code)).copied()
    }

    pub fn join(&self) -> Option<Bytes> {
        if let Some((_, bytes)) = &self.whole {
            return Some(bytes.clone());
        }
        let code = self.code()?;
        let (k, shards) = (usize::from(code.k), &self.by_code[&code]);
        let mut restored = BTreeMap::new();
        if shards.range(..code.k).count() < k {
            let data = shards.range(..code.k).map(|(&index, bytes)| (usize::from(index), bytes));
            let parity = shards.range(code.k..).map(|(&index, bytes)| (usize::from(index) - k, bytes));
            restored.extend(reed_solomon_simd::decode(k, usize::from(code.n).checked_sub(k)?, data, parity).ok()?);
        }
        let shard = |index: u16| {
            shards.get(&index).map(|bytes| &bytes[..]).or(restored.get(&index.into()).map(|bytes| &bytes[..]))
        };
        Some((0..code.k).map(shard).collect::<Option<Vec<_>>>()?.concat().into())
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
