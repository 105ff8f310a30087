//! The blobs that primaries have saved, until the next wave takes them.

use crate::protocol::blob::BlobRef;
use crate::protocol::message::Offer;
use crate::protocol::sharding::{Shard, Stamp};
use crate::types::roster::Incarnation;
use crate::types::{NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Offers {
    waiting: Vec<Offer>,
    /// The last blob of each primary under this stamp. One that was refused a batch must not come again and save it.
    last: BTreeMap<(NodeId, Incarnation, Shard), u64>,
    stamp: Option<Stamp>,
    /// The shards that were in the last wave, and have offered nothing since.
    missing: BTreeSet<Shard>,
}

impl Offers {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_any_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn push(&mut self, from: NodeId, offer: Offer, present: Stamp) {
        if self.stamp.replace(present) != Some(present) {
            self.last.clear();
        }
        let last = self.last.entry((from, offer.incarnation, offer.shard)).or_default();
        if offer.stamp == present && offer.blob_ref.key.id > *last {
            *last = offer.blob_ref.key.id;
            self.missing.remove(&offer.shard);
            self.waiting.push(offer);
        }
    }

    /// A blob under an older roster is left out: a later checkpoint would be taken to have replaced it.
    pub fn take(&mut self, wave: Wave, present: Stamp) -> Vec<(Shard, BlobRef)> {
        self.missing = self.waiting.iter().map(|offer| offer.shard).collect();
        self.waiting.sort_by_key(|offer| offer.shard);
        let fitting = self.waiting.drain(..).filter(|offer| offer.stamp == present && wave <= offer.blob_ref.key.until);
        fitting.map(|offer| (offer.shard, offer.blob_ref)).collect()
    }
}
