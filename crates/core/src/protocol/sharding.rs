//! How many ingest shards a cluster has, and how writers come to belong to them.

use crate::types::Settings;
use crate::types::roster::RosterVersion;
use serde::{Deserialize, Serialize};
use wavefront_graph::{Graph, KeySpace, RuleSet};

/// A batch's index has its lane in the top byte.
const SHARDS_MAX: usize = 256;

/// Updates come in proportion to sources, or to their keys. This many make about a million a second in a storm.
const SOURCES_PER_SHARD: usize = 125_000;

const NODES_PER_SHARD: usize = 8;

/// Each costs its runners a job in every wave, even while it has no writers.
const SPARE_SHARDS_MAX: usize = 32;

pub type Shard = u32;

/// What a batch's way through a shard rests on. When that changes, all that is under way starts again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub roster: RosterVersion,
    pub generation: u32,
}

/// Without shards, all batches are in the log itself, which is a save quicker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sharding {
    pub shards: usize,
    /// Whether they have only the writers that the leader [lends](super::loans) them. If not, all are hashed to them.
    pub lends: bool,
}

impl Sharding {
    /// Writers that are a crowd get a shard at least. Its table is saved like a cell, and no new leader has to read it.
    pub fn new(settings: &Settings, graph: &Graph, nodes: usize, is_crowded: bool) -> Self {
        if graph.rule_set() < RuleSet::Six || settings.ingest_shards.is_some() || is_crowded {
            return Self { shards: hashed_shards(settings, graph, nodes).max(is_crowded.into()), lends: false };
        }
        let fitting = Some((nodes / NODES_PER_SHARD).min(SPARE_SHARDS_MAX)).filter(|&shards| shards >= 2);
        let shards = settings.spare_shards.or(fitting).unwrap_or(0).min(SHARDS_MAX - 1);
        Self { shards, lends: shards > 0 }
    }

    pub fn is_hashed(self) -> bool {
        self.shards > 0 && !self.lends
    }
}

fn hashed_shards(settings: &Settings, graph: &Graph, nodes: usize) -> usize {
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
