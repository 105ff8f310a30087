//! What the partial side of a `group_sum` or a `pick` tells the final one.

use super::books::Book;
use crate::types::append::append;
use crate::{ExactSum, Number, Value};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::hash::Hash;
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
pub(super) struct Report<N: Number> {
    shares: FxHashMap<u64, Share<N>>,
    /// Most groups have nothing but these: sums of dated ints, by group and time.
    ints: FxHashMap<(u64, u64), i128>,
}

/// Both are rising.
type Encoded<S> = (Vec<(u64, S)>, Vec<((u64, u64), i128)>);

impl<N: Number> Report<N> {
    #[inline]
    pub fn of(&mut self, group: u64) -> &mut Share<N> {
        self.shares.entry(group).or_default()
    }

    /// As [`Book::add_int`].
    #[inline]
    pub fn add_int(&mut self, group: u64, at_ms: u64, int: i64) {
        *self.ints.entry((group, at_ms)).or_default() += i128::from(int);
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty() && self.ints.is_empty()
    }

    /// Gives it encoded, and keeps its room for the next wave.
    pub fn drain(&mut self, moved: Option<BTreeSet<u64>>) -> Bytes {
        let encoded: Encoded<_> = (drain_sorted(&mut self.shares), drain_sorted(&mut self.ints));
        let mut bytes = Vec::with_capacity(16 * encoded.1.len());
        append(&mut bytes, &encoded).expect("numbers and values encode");
        if let Some(moved) = moved {
            bytes.extend(moved.iter().copied().chain([moved.len() as u64]).flat_map(u64::to_le_bytes));
        }
        bytes.into()
    }
}

fn drain_sorted<K: Copy + Ord + Hash, V>(map: &mut FxHashMap<K, V>) -> Vec<(K, V)> {
    let mut all = Vec::from_iter(map.drain());
    all.sort_unstable_by_key(|&(key, _)| key);
    map.shrink_to(4 * all.len());
    all
}

/// By group, rising.
pub(super) fn joined<N: Number>(reports: &[Bytes]) -> Vec<(u64, Box<Share<N>>)> {
    let mut all = FxHashMap::<u64, Box<Share<N>>>::default();
    for bytes in reports {
        let (shares, ints): Encoded<Share<N>> = postcard::from_bytes(bytes).expect("a partial side wrote it");
        shares.into_iter().for_each(|(group, share)| all.entry(group).or_default().join(share));
        ints.into_iter().for_each(|((group, at_ms), int)| all.entry(group).or_default().amounts.add_int(at_ms, int));
    }
    drain_sorted(&mut all)
}

/// The groups that more than an edit has changed, by the reports of its wave. If the reactor
/// [can jump](crate::Graph::can_jump), each of those ends with such groups and their count.
pub(super) fn moved_groups(reports: &[Bytes]) -> impl Iterator<Item = u64> {
    reports.iter().flat_map(|report| {
        let mut words = report.as_rchunks().1.iter().rev().map(|&word| u64::from_le_bytes(word));
        let count = words.next().unwrap_or(0);
        words.take(count as usize)
    })
}

pub(crate) fn have_moved_keys(reports: &[Bytes]) -> bool {
    moved_groups(reports).next().is_some()
}
