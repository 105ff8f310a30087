//! Finds signals by name. Names are split into alphabetical ranges, and a range gets its hash table when first asked.

use super::packed::{NameReader, Names};
use super::tables::Lists;
use crate::SignalId;
use crate::storage::folded::{Folded, IdRuns};
use crate::types::limits::SIGNALS_MAX;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A table of this many takes a few milliseconds to make, and most graphs need only one.
const RANGE_LEN: usize = 1 << 16;
const SAMPLES_PER_RANGE: usize = 64;
const NUMBER_BITS: u32 = SIGNALS_MAX.ilog2() + 1;
const NUMBER_MASK: u32 = (1 << NUMBER_BITS) - 1;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Directory {
    /// The lowest name of each range but the first.
    bounds: Vec<NameBound>,
    ranges: Vec<Folded<IdRuns, NameTable>>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
struct NameBound {
    start: u64,
    name: String,
}

impl From<String> for NameBound {
    fn from(name: String) -> Self {
        Self { start: start_of(&name), name }
    }
}

impl From<NameBound> for String {
    fn from(bound: NameBound) -> Self {
        bound.name
    }
}

impl Directory {
    pub fn new(packed_names: &[u8], hashes: &[u32]) -> Self {
        let bounds = if hashes.len() > RANGE_LEN { choose_bounds(packed_names, hashes) } else { vec![] };
        let (mut ranges, mut names) = (vec![vec![]; bounds.len() + 1], NameReader::new(packed_names));
        for id in (0..hashes.len() as u32).map(SignalId) {
            ranges[range_of(&bounds, names.next().expect("every signal has a name"))].push(id);
        }
        Self { bounds, ranges: ranges.iter().map(|ids| Folded::new(&IdRuns::new(ids))).collect() }
    }

    /// The lowest name of each range that has its table.
    pub fn opened(&self) -> impl Iterator<Item = &str> {
        let lowest = [""].into_iter().chain(self.bounds.iter().map(|bound| &*bound.name));
        lowest.zip(&self.ranges).filter(|(_, range)| range.opened().is_some()).map(|(name, _)| name)
    }

    #[inline]
    pub fn find<'a>(&self, name: &str, name_of: impl Fn(SignalId) -> &'a str) -> Option<SignalId> {
        let unfold = |ids: IdRuns| {
            let entries: Vec<_> = ids.to_vec().into_iter().map(|id| (hash(name_of(id)), id)).collect();
            NameTable::new(entries.iter().copied())
        };
        self.ranges[range_of(&self.bounds, name)].open(unfold).find(name, name_of)
    }
}

/// Samples by hash, since names come in periodic orders.
fn choose_bounds(packed_names: &[u8], hashes: &[u32]) -> Vec<NameBound> {
    let (mut samples, mut names) = (vec![], NameReader::new(packed_names));
    for &hash in hashes {
        let name = names.next().filter(|_| (hash as usize).is_multiple_of(RANGE_LEN / SAMPLES_PER_RANGE));
        samples.extend(name.map(str::to_owned));
    }
    samples.sort_unstable();
    samples.into_iter().step_by(SAMPLES_PER_RANGE).skip(1).map(NameBound::from).collect()
}

#[inline]
fn range_of(bounds: &[NameBound], name: &str) -> usize {
    if bounds.is_empty() {
        return 0;
    }
    let start = start_of(name);
    bounds.partition_point(|bound| if bound.start == start { *bound.name <= *name } else { bound.start < start })
}

/// The first eight bytes, as a number that sorts like them. Comparing whole names would double the cost of a search.
#[inline]
fn start_of(name: &str) -> u64 {
    match name.as_bytes().first_chunk() {
        Some(&bytes) => u64::from_be_bytes(bytes),
        None => name.bytes().zip((0..8).rev()).map(|(byte, place)| u64::from(byte) << (8 * place)).sum(),
    }
}

/// A hash table. An entry is a signal's id, below a few more bits of its name's hash.
pub(super) struct NameTable(Lists<u32>);

impl NameTable {
    /// Takes each signal with its name's [`hash`]. Building it in one go lets its cache misses overlap.
    pub fn new(signals: impl ExactSizeIterator<Item = (u32, SignalId)> + Clone) -> Self {
        let count = signals.len() / 2 + 1;
        Self(Lists::grouped(count, signals.map(|(hash, id)| (bucket(hash, count), hash << NUMBER_BITS | id.0)), 0))
    }

    #[inline]
    pub fn find<'a>(&self, name: &str, name_of: impl Fn(SignalId) -> &'a str) -> Option<SignalId> {
        let hash = hash(name);
        let numbers = self.0.get(bucket(hash, self.0.len())).iter().map(|entry| entry ^ hash << NUMBER_BITS);
        numbers.filter(|&number| number <= NUMBER_MASK).map(SignalId).find(|&id| name_of(id) == name)
    }

    /// The first signal to have the name of one before it.
    pub fn first_repeat(&self, has_same_name: impl Fn(SignalId, SignalId) -> bool) -> Option<SignalId> {
        let id = |entry: u32| SignalId(entry & NUMBER_MASK);
        let is_same = |a: u32, b: u32| a ^ b <= NUMBER_MASK && has_same_name(id(a), id(b));
        let first_repeat = |bucket: &[u32]| {
            let place = (1..bucket.len()).find(|&at| bucket[..at].iter().any(|&other| is_same(other, bucket[at])))?;
            Some(id(bucket[place]))
        };
        (0..self.0.len()).filter_map(|bucket| first_repeat(self.0.get(bucket))).min()
    }
}

#[inline]
pub(super) fn hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

#[inline]
fn bucket(hash: u32, buckets: usize) -> usize {
    ((u64::from(hash) * buckets as u64) >> 32) as usize
}

/// The names of a graph that is being assembled.
pub(super) struct NameRegister {
    pub names: Names,
    pub hashes: Vec<u32>,
    table: NameTable,
}

impl NameRegister {
    pub fn with_capacity(names: usize) -> Self {
        Self { names: Names::default(), hashes: Vec::with_capacity(names), table: NameTable::new([].into_iter()) }
    }

    /// The name is found only after the next [`index`](Self::index).
    pub fn push(&mut self, name: &str) {
        self.names.push(name);
        self.hashes.push(hash(name));
    }

    /// Fails with the first name to be a repeat.
    pub fn index(&mut self) -> Result<(), SignalId> {
        self.table = NameTable::new(self.hashes.iter().enumerate().map(|(id, &hash)| (hash, SignalId(id as u32))));
        let is_same = |a: SignalId, b: SignalId| {
            self.hashes[a.index()] == self.hashes[b.index()] && self.get(a.index()) == self.get(b.index())
        };
        self.table.first_repeat(is_same).map_or(Ok(()), Err)
    }

    #[inline]
    pub fn get(&self, number: usize) -> &str {
        self.names.get(number)
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<u32> {
        self.table.find(name, |id| self.get(id.index())).map(|id| id.0)
    }

    pub fn len(&self) -> usize {
        self.hashes.len()
    }
}
