//! What the partial side of a `group_sum` or a `pick` tells the final one.

use super::books::Book;
use crate::{ExactSum, Number, Value};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

/// What some keys change in one group. In an edit's wave, all but the amounts are told anew, from nothing.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Share<N: Number> {
    /// Of the keys' values, if it goes by those.
    pub level: N::Sum,
    pub key_count: i64,
    /// The keys whose error has changed, each with the one that it now has.
    pub errors: Vec<(u64, Option<Arc<str>>)>,
    /// Of a `pick`.
    pub picked: Option<Value>,
    pub amounts: Book<N>,
    pub doubts: Book<i64>,
}

impl<N: Number> Share<N> {
    fn join(&mut self, other: Self) {
        self.level.add_sum(&other.level);
        self.key_count += other.key_count;
        self.errors.extend(other.errors);
        self.picked = self.picked.take().or(other.picked);
        self.amounts.join(other.amounts);
        self.doubts.join(other.doubts);
    }
}

/// By group. A plain signal is group 0.
#[derive(Default)]
pub(super) struct Report<N: Number>(FxHashMap<u64, Share<N>>);

impl<N: Number> Report<N> {
    #[inline]
    pub fn of(&mut self, group: u64) -> &mut Share<N> {
        self.0.entry(group).or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives it encoded, and keeps its room for the next wave.
    pub fn drain(&mut self) -> Bytes {
        let mut shares = Vec::from_iter(&self.0);
        shares.sort_unstable_by_key(|&(group, _)| *group);
        let (bytes, len) = (postcard::to_stdvec(&shares).expect("numbers and values encode"), shares.len());
        self.0.clear();
        self.0.shrink_to(4 * len);
        bytes.into()
    }
}

pub(super) fn joined<N: Number>(reports: &[Bytes]) -> BTreeMap<u64, Share<N>> {
    let decode = |bytes: &Bytes| postcard::from_bytes::<Vec<(u64, Share<N>)>>(bytes).expect("a partial side wrote it");
    let mut all = BTreeMap::new();
    for (group, share) in reports.iter().flat_map(decode) {
        match all.entry(group) {
            Entry::Vacant(entry) => _ = entry.insert(share),
            Entry::Occupied(entry) => entry.into_mut().join(share),
        }
    }
    all
}
