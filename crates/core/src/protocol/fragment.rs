//! Blocks cut into fragments, and fragments put together again.

use super::blob::Key;
use super::block::{Block, CheckpointChunk};
use super::erasure::{self, Code, Shards};
use crate::program::codec::put_varint;
use crate::types::{Term, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// What one node holds of a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    pub wave: Wave,
    pub origin: Term,
    pub parent: Term,
    /// The term of the leader that sent it.
    pub ballot: Term,
    pub code: Code,
    /// `None` for the whole block, which can stand in for any fragment.
    pub index: Option<u16>,
    /// Those that the block names, by which a node can tell that it missed one. Before version 6, a cluster of
    /// over 32 nodes left them out.
    pub blobs: Option<Vec<Key>>,
    pub bytes: Bytes,
}

/// The fields of a [`Block`] before its batches.
type BlockHead = (Wave, Term, Term, Wave, u64, bool);

impl Fragment {
    pub fn whole(block: &Block, ballot: Term) -> Self {
        Self::with_batches(block, std::slice::from_ref(&block.batches), ballot)
    }

    /// The whole of a block that has these parts, joined, for its batches. They are copied once.
    pub fn with_batches(block: &Block, parts: &[Bytes], ballot: Term) -> Self {
        let bare = crate::types::encode(&Block { batches: Bytes::new(), ..block.clone() });
        let ((_, _), tail) = postcard::take_from_bytes::<(BlockHead, &[u8])>(&bare).expect("a block starts like this");
        let (head, len) = (&bare[..bare.len() - tail.len() - 1], parts.iter().map(Bytes::len).sum::<usize>());
        let mut bytes = Vec::with_capacity(bare.len() + len + 8);
        bytes.extend_from_slice(head);
        put_varint(&mut bytes, len as u64);
        parts.iter().for_each(|part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(tail);
        let (bytes, code) = (bytes.into(), Code { k: 1, n: 1 });
        let blobs = Some(block.blobs.blob_refs().map(|blob_ref| blob_ref.key).collect());
        Self { wave: block.wave, origin: block.origin, parent: block.parent, ballot, code, index: None, blobs, bytes }
    }

    /// The batches in a whole fragment, without a copy.
    pub fn batches(&self) -> Bytes {
        let ((_, batches), _) =
            postcard::take_from_bytes::<(BlockHead, &[u8])>(&self.bytes).expect("a block starts like this");
        self.bytes.slice_ref(batches)
    }

    /// The last wave that the block in a whole fragment calls saved.
    pub fn saved(&self) -> Wave {
        postcard::take_from_bytes::<BlockHead>(&self.bytes).map_or(0, |((_, _, _, saved, ..), _)| saved)
    }

    /// The block in a whole fragment.
    pub fn block(&self) -> Option<Block> {
        decode(&self.bytes)
    }

    /// Cuts a whole fragment into one fragment for each of `code.n` nodes.
    pub fn cut(&self, code: Code) -> Vec<Self> {
        let fragment = |(bytes, index)| Self {
            code,
            index: (code.k > 1).then_some(index),
            blobs: self.blobs.clone(),
            bytes,
            ..*self
        };
        code.cut(&self.bytes).into_iter().zip(0..).map(fragment).collect()
    }
}

/// The fragments found so far of one block.
#[derive(Default)]
pub struct Pile {
    shards: Shards,
    pub ballot: Term,
}

impl Pile {
    pub fn add(&mut self, fragment: Fragment) {
        self.ballot = self.ballot.max(fragment.ballot);
        self.shards.add(fragment.code, fragment.index, fragment.bytes);
    }

    pub fn code(&self) -> Option<Code> {
        self.shards.code()
    }

    pub fn rebuild(&self) -> Option<Block> {
        Self::rebuild_all(std::slice::from_ref(self)).next()?
    }

    /// A block's encoding ends by itself, so the padding needs no length.
    pub fn rebuild_all(piles: &[Self]) -> impl Iterator<Item = Option<Block>> {
        let joined = erasure::join(&piles.iter().map(|pile| &pile.shards).collect::<Vec<_>>());
        joined.into_iter().map(|bytes| decode(&bytes?))
    }
}

/// Without a copy of the batches or the chunk.
fn decode(bytes: &Bytes) -> Option<Block> {
    let (head, batches, log_commands, chunk, blobs): (BlockHead, &[u8], _, Option<(_, _, _, &[u8])>, _) =
        postcard::from_bytes(bytes).ok()?;
    let (wave, origin, parent, saved, time_ms, checkpoint) = head;
    let chunk = chunk.map(|(checkpoint, is_last, is_change, part)| CheckpointChunk {
        checkpoint,
        is_last,
        is_change,
        bytes: bytes.slice_ref(part),
    });
    Some(Block {
        wave,
        origin,
        parent,
        saved,
        time_ms,
        checkpoint,
        batches: bytes.slice_ref(batches),
        log_commands,
        chunk,
        blobs,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn any_k_fragments_rebuild_a_block_and_fewer_do_not(
            (seed, len) in (any::<u8>(), prop_oneof![4 => 0..200usize, 1 => 0..400_000usize]),
            order in (2..40usize).prop_flat_map(|n| Just((0..n).collect::<Vec<_>>()).prop_shuffle()),
            k in any::<prop::sample::Index>(),
        ) {
            let batches: Vec<u8> = (0..len).map(|at| (at % 251 + at / 4093) as u8 ^ seed).collect();
            let block = Block { batches: batches.clone().into(), ..crate::protocol::block::samples::block(1, 1, 0) };
            let k = 1 + k.index(order.len());
            let fragments = Fragment::whole(&block, block.origin).cut(Code { k: k as u16, n: order.len() as u16 });
            let mut pile = Pile::default();
            for &index in &order[..k] {
                prop_assert!(pile.rebuild().is_none());
                pile.add(fragments[index].clone());
            }
            prop_assert_eq!(pile.rebuild().unwrap().batches, batches);
        }
    }
}
