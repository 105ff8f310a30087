//! The way of a write into the log: through a [`gateway`] to the leader, or to a shard.
//!
//! Shards are for a load that one leader cannot carry. The leader lends them its heaviest writers, or all
//! writers hash to them, and the log holds only references.
//!
//! A shard is a cell upstream of those that it feeds, with runners like any cell. Its first runner, the [`primary`], saves
//! batches in blobs, knowing nothing about them. Once the leader has put a blob in a wave, the deduplicator on each
//! runner drops the repeats and deals out the rest. So a primary has no state to lose.

pub mod admission;
pub mod gateway;
pub mod gauge;
pub mod inflows;
mod lane;
mod loads;
pub mod primary;
mod refusals;
pub mod unanswered;
pub mod valve;
mod waiting;

/// A writer's first batch, with so many bytes for its updates.
#[cfg(test)]
pub fn entry_of(bytes: usize) -> Vec<u8> {
    use crate::program::codec::{put_bytes, put_varint};
    let mut entry = vec![];
    put_bytes(&mut entry, b"writer");
    put_varint(&mut entry, 1);
    entry.extend([0; 8]);
    put_bytes(&mut entry, &vec![0; bytes]);
    entry
}
