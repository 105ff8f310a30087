//! What the partial side of a `group_sum` or a `pick` tells the final one.

use super::books::GroupBook;
use crate::types::append::append;
use crate::{ExactSum, Number, Value};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
    pub amounts: GroupBook<N>,
    pub doubts: GroupBook<i64>,
}

impl<N: Number> Share<N> {
    #[must_use]
    pub fn with(mut self, ints: &[Int]) -> Self {
        ints.iter().for_each(|&((_, at_ms), int)| self.amounts.add_int(at_ms, int));
        self
    }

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
    /// What those lack of the last that was added to.
    last: Option<Int>,
}

/// Both are rising.
type EncodedReport<S> = (Vec<(u64, S)>, Vec<Int>);

impl<N: Number> Report<N> {
    #[inline]
    pub fn of(&mut self, group: u64) -> &mut Share<N> {
        self.shares.entry(group).or_default()
    }

    /// As [`GroupBook::add_int`].
    #[inline(always)]
    pub fn add_int(&mut self, group: u64, at_ms: u64, int: i64) {
        match &mut self.last {
            Some((place, sum)) if *place == (group, at_ms) => *sum += i128::from(int),
            _ => self.replace_last(Some(((group, at_ms), int.into()))),
        }
    }

    #[inline(always)]
    fn replace_last(&mut self, new: Option<Int>) {
        if let Some((place, sum)) = std::mem::replace(&mut self.last, new) {
            *self.ints.entry(place).or_default() += sum;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.shares.is_empty() && self.last.is_none()
    }

    /// Gives it encoded, and keeps its room for the next wave.
    pub fn drain(&mut self, moved: Option<BTreeSet<u64>>) -> Bytes {
        self.replace_last(None);
        encode(&(drain_sorted(&mut self.shares), drain_sorted(&mut self.ints)), moved)
    }
}

fn encode<N: Number>(encoded: &EncodedReport<Share<N>>, moved: Option<BTreeSet<u64>>) -> Bytes {
    let mut bytes = Vec::with_capacity(16 * encoded.1.len());
    append(&mut bytes, encoded).expect("numbers and values encode");
    if let Some(moved) = moved {
        bytes.extend(moved.iter().copied().chain([moved.len() as u64]).flat_map(u64::to_le_bytes));
    }
    bytes.into()
}

fn drain_sorted<K: Copy + Ord + Hash, V>(map: &mut FxHashMap<K, V>) -> Vec<(K, V)> {
    let mut all = Vec::from_iter(map.drain());
    all.sort_unstable_by_key(|&(key, _)| key);
    map.shrink_to(4 * all.len());
    all
}

/// A sum of dated ints, with its group and its time.
pub(super) type Int = ((u64, u64), i128);

/// All reports of a wave.
#[derive(Default)]
pub(super) struct Joined<N: Number> {
    /// By part and group.
    shares: BTreeMap<u32, BTreeMap<u64, Box<Share<N>>>>,
    /// By part. Those of an engine's own are yet to be put in order.
    ints: Vec<Vec<Int>>,
}

impl<N: Number> Joined<N> {
    pub fn of(reports: &[Bytes], part_count: u32, part_of: impl Fn(u64) -> u32) -> Self {
        let mut all = Self { shares: BTreeMap::new(), ints: Vec::new() };
        for bytes in reports {
            let (shares, ints): EncodedReport<Share<N>> = postcard::from_bytes(bytes).expect("a partial side wrote it");
            for (group, share) in shares {
                all.shares.entry(part_of(group)).or_default().entry(group).or_default().join(share);
            }
            if all.ints.is_empty() && !ints.is_empty() {
                // Nearly every part then needs one allocation.
                let room = (3 * reports.len() * ints.len() / 2 / part_count as usize).min(ints.len());
                all.ints.resize_with(part_count as usize, || Vec::with_capacity(room));
            }
            ints.into_iter().for_each(|int @ ((group, _), _)| all.ints[part_of(group) as usize].push(int));
        }
        all
    }

    /// Those that have news. They may repeat.
    pub fn parts(&self) -> impl Iterator<Item = u32> {
        let with_ints = (0..).zip(&self.ints).filter(|(_, ints)| !ints.is_empty());
        self.shares.keys().copied().chain(with_ints.map(|(index, _)| index))
    }

    /// A part's shares, and its further ints, rising.
    pub fn take(&mut self, index: u32) -> (BTreeMap<u64, Box<Share<N>>>, Vec<Int>) {
        let mut ints = self.ints.get_mut(index as usize).map(std::mem::take).unwrap_or_default();
        ints.sort_unstable_by_key(|&(place, _)| place);
        ints.dedup_by(|later, earlier| (later.0 == earlier.0).then(|| earlier.1 += later.1).is_some());
        (self.shares.remove(&index).unwrap_or_default(), ints)
    }
}

/// Divides a report among so many hands. Each gets the groups that `hand_of` gives it.
pub(crate) fn deal_report<N: Number>(
    report: &Bytes,
    hands: usize,
    hand_of: impl Fn(u64) -> Option<usize>,
) -> Vec<Bytes> {
    let ((shares, ints), rest): (EncodedReport<Share<N>>, _) =
        postcard::take_from_bytes(report).expect("a partial side wrote it");
    let mut dealt =
        Vec::from_iter((0..hands).map(|_| (EncodedReport::default(), (!rest.is_empty()).then(BTreeSet::new))));
    for (group, share) in shares {
        if let Some(hand) = hand_of(group) {
            dealt[hand].0.0.push((group, share));
        }
    }
    for own in ints.chunk_by(|one, next| one.0.0 == next.0.0) {
        hand_of(own[0].0.0).into_iter().for_each(|hand| dealt[hand].0.1.extend(own));
    }
    for group in moved_groups(&[report.slice_ref(rest)]) {
        hand_of(group).into_iter().for_each(|hand| _ = dealt[hand].1.get_or_insert_default().insert(group));
    }
    dealt.into_iter().map(|(own, moved)| encode(&own, moved)).collect()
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
