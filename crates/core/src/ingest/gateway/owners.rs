//! Who owns each writer, as far as this node has heard. A wrong guess costs only time: it is answered with `Moved`.

use crate::context::Context;
use crate::protocol::loans::Owner;
use crate::protocol::sharding::{Shard, shard_of_hash};
use crate::protocol::view::ClusterState;
use crate::types::Micros;
use crate::types::timeout::{MEMORY_US, REVIEW_US};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// A shard's line, or else the leader's.
pub type Way = Option<Shard>;

#[derive(Default)]
pub struct Owners {
    shards: usize,
    /// `None` while the cluster has a version that lends no writers.
    is_hashed: Option<bool>,
    /// By the hash of the name, each with when it was last confirmed.
    lent: FxHashMap<u64, (Shard, Micros)>,
    swept_us: Micros,
}

impl Owners {
    pub fn on_cluster_state(&mut self, cx: &Context, cluster_state: &ClusterState) {
        if std::mem::replace(&mut self.shards, cluster_state.shards()) != self.shards {
            self.lent.clear();
        }
        let may_lend = cluster_state.program.graph().rule_set().is_spoken();
        self.is_hashed = may_lend.then(|| self.is_hashed.unwrap_or(cx.settings.ingest_shards.is_some()));
    }

    #[cfg(test)]
    pub fn of_shards(shards: usize, is_hashed: bool) -> Self {
        Self { shards, is_hashed: Some(is_hashed), ..Self::default() }
    }

    fn is_hashed(&self) -> bool {
        self.shards > 0 && self.is_hashed != Some(false)
    }

    pub fn may_lend(&self) -> bool {
        self.shards > 0 && !self.is_hashed()
    }

    /// Whether all of these can go straight to the leader.
    pub fn are_the_leaders<'a>(&self, mut writers: impl Iterator<Item = &'a [u8]>) -> bool {
        (!self.is_hashed() && self.lent.is_empty()) || writers.all(|writer| self.way(writer).is_none())
    }

    pub fn way(&self, writer: &[u8]) -> Way {
        match self.is_hashed() {
            true => Some(shard_of_hash(xxh3_64(writer), self.shards) as Shard),
            false => self.lent.get(&xxh3_64(writer)).map(|&(shard, _)| shard),
        }
    }

    pub fn on_saved_by_shard(&mut self, cx: &Context, writer: &[u8]) {
        self.lent.entry(xxh3_64(writer)).and_modify(|(_, confirmed_us)| *confirmed_us = cx.mono_us());
    }

    pub fn on_told(&mut self, cx: &Context, writer: &[u8], owner: Owner) {
        let name = xxh3_64(writer);
        self.is_hashed = self.is_hashed.map(|_| owner == Owner::Hashed);
        match owner {
            Owner::Shard(shard) if (shard as usize) < self.shards => _ = self.lent.insert(name, (shard, cx.mono_us())),
            _ => _ = self.lent.remove(&name),
        }
    }

    /// A writer that has been quiet has likely been recalled, and the leader's way is the quicker one to learn that.
    pub fn tick(&mut self, cx: &Context) {
        if cx.since(self.swept_us) > REVIEW_US {
            self.swept_us = cx.mono_us();
            self.lent.retain(|_, (_, confirmed_us)| cx.since(*confirmed_us) < MEMORY_US);
        }
    }
}
