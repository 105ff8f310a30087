//! Who owns each writer, as far as this node has heard. A wrong guess costs only time: it is answered with `Moved`.
//!
//! A writer that has moved is held until its earlier batches have come back from the old way, so none overtakes another.

use super::BatchPlace;
use super::line::Sort;
use crate::context::Context;
use crate::protocol::loans::Owner;
use crate::protocol::sharding::{Shard, shard_of_hash};
use crate::protocol::view::ClusterState;
use crate::types::Micros;
use crate::types::timeout::{MEMORY_US, REVIEW_US};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_64;

/// A batch of this part of a lane's second is worth a question: 32 KiB by default.
const ASKED_PART: u64 = 256;

/// A shard's line, or else the leader's.
pub type Way = Option<Shard>;

#[derive(Default)]
pub struct Owners {
    shards: usize,
    /// `None` while the cluster has a version that lends no writers.
    is_hashed: Option<bool>,
    /// By the hash of the name, each with when it was last confirmed.
    lent: FxHashMap<u64, (Shard, Micros)>,
    moving: IndexMap<u64, Move, FxBuildHasher>,
    swept_us: Micros,
}

struct Move {
    /// The way that may still have batches of the writer, which came up to this time.
    from: Way,
    since_us: Micros,
    /// Whether the leader has yet to say who owns the writer.
    is_asking: bool,
    held: Vec<HeldBatch>,
}

pub struct HeldBatch {
    pub place: BatchPlace,
    pub sort: Sort,
    pub entry: Bytes,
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
        let is_own = |writer| self.way(writer).is_none() && !self.moving.contains_key(&xxh3_64(writer));
        (!self.is_hashed() && self.lent.is_empty() && self.moving.is_empty()) || writers.all(is_own)
    }

    pub fn way(&self, writer: &[u8]) -> Way {
        match self.is_hashed() {
            true => Some(shard_of_hash(xxh3_64(writer), self.shards) as Shard),
            false => self.lent.get(&xxh3_64(writer)).map(|&(shard, _)| shard),
        }
    }

    /// Where a writer's batches wait while it moves.
    pub fn held(&mut self, writer: &[u8]) -> Option<&mut Vec<HeldBatch>> {
        let moving = Some(&mut self.moving).filter(|moving| !moving.is_empty())?;
        moving.get_mut(&xxh3_64(writer)).map(|it| &mut it.held)
    }

    pub fn on_saved_by_shard(&mut self, cx: &Context, writer: &[u8]) {
        self.lent.entry(xxh3_64(writer)).and_modify(|(_, confirmed_us)| *confirmed_us = cx.mono_us());
    }

    pub fn on_moved(&mut self, cx: &Context, writer: &[u8], (from, owner): (Way, Owner), batch: Option<HeldBatch>) {
        let name = xxh3_64(writer);
        self.is_hashed = self.is_hashed.map(|_| owner == Owner::Hashed);
        match owner {
            Owner::Shard(shard) if (shard as usize) < self.shards => _ = self.lent.insert(name, (shard, cx.mono_us())),
            _ => _ = self.lent.remove(&name),
        }
        let new = Move { from, since_us: cx.mono_us(), is_asking: false, held: vec![] };
        self.moving.entry(name).or_insert(new).held.extend(batch);
    }

    /// Whether to ask for the owner before a batch of this size goes to the leader. When a load begins, the first batches
    /// of all its writers would else reach the leader together, only to be sent back.
    pub fn asks_first(&self, cx: &Context, batch_bytes: usize) -> bool {
        self.may_lend() && cx.spares_live_path() && batch_bytes as u64 > cx.settings.lane_bytes_per_s / ASKED_PART
    }

    /// Holds the batches of a writer that is not moving, until [`Self::on_told`].
    pub fn on_asking(&mut self, cx: &Context, writer: &[u8]) {
        self.moving.insert(xxh3_64(writer), Move { from: None, since_us: cx.mono_us(), is_asking: true, held: vec![] });
    }

    /// Without an owner, the batches go where they would have.
    pub fn on_told(&mut self, cx: &Context, writer: &[u8], owner: Option<Owner>) {
        owner.into_iter().for_each(|owner| self.on_moved(cx, writer, (None, owner), None));
        self.moving.entry(xxh3_64(writer)).and_modify(|it| it.is_asking = false);
    }

    /// The batches that may go on, in the order in which they came. `oldest_us` tells of a way's unanswered writes.
    pub fn release(&mut self, oldest_us: impl Fn(Way) -> Option<Micros>) -> Vec<HeldBatch> {
        let mut released = vec![];
        self.moving.retain(|_, Move { from, since_us, is_asking, held }| {
            let must_wait = *is_asking || oldest_us(*from).is_some_and(|oldest_us| oldest_us <= *since_us);
            if !must_wait {
                released.append(held);
            }
            must_wait
        });
        released.sort_by_key(|held| held.place);
        released
    }

    /// A writer that has been quiet has likely been recalled, and the leader's way is the quicker one to learn that.
    pub fn tick(&mut self, cx: &Context) {
        if cx.since(self.swept_us) > REVIEW_US {
            self.swept_us = cx.mono_us();
            self.lent.retain(|_, (_, confirmed_us)| cx.since(*confirmed_us) < MEMORY_US);
        }
    }
}
