//! How many ingest shards a cluster has, and which one a writer belongs to.

use crate::types::Settings;
use crate::types::roster::RosterVersion;
use serde::{Deserialize, Serialize};
use wavefront_graph::{Graph, KeySpace};

/// A batch's index has its shard in the top byte.
const SHARDS_MAX: usize = 256;

/// Updates come in proportion to sources, or to their keys. This many make about a million a second in a storm.
const SOURCES_PER_SHARD: usize = 125_000;

const NODES_PER_SHARD: usize = 8;

pub type Shard = u32;

/// What a batch's way through a shard rests on. When that changes, all that is under way starts again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub roster: RosterVersion,
    pub generation: u32,
}

/// 0 leaves the batches in the log itself, which is a round trip quicker.
pub fn shard_count(settings: &Settings, graph: &Graph, nodes: usize) -> usize {
    let has_source =
        |space: &&KeySpace| graph.parted_ids().any(|id| graph.is_source(id) && graph.space(id) == Some(space));
    let keys = graph.spaces().iter().filter(has_source).map(|space| space.expected as usize);
    let fitting =
        (keys.fold(graph.source_count(), usize::saturating_add) / SOURCES_PER_SHARD).min(nodes / NODES_PER_SHARD);
    settings.ingest_shards.unwrap_or(if fitting < 2 { 0 } else { fitting }).min(SHARDS_MAX)
}

pub fn shard_of(writer: &[u8], shards: usize) -> usize {
    shard_of_hash(xxhash_rust::xxh3::xxh3_64(writer), shards)
}

pub fn shard_of_hash(writer: u64, shards: usize) -> usize {
    (writer % shards as u64) as usize
}
