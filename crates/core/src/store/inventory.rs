//! Notices the blobs that a block names and that this node missed, so that the block counts as a gap in its history.

use crate::protocol::blob::{BlobFragment, Key};
use crate::protocol::erasure::{Code, HeldCode, are_rivals};
use crate::types::Wave;
use std::collections::{BTreeMap, BTreeSet};

/// A blob is named soon after it is saved, so only the latest need be remembered.
const RECENT_MIN: usize = 8192;
/// How many blocks may overtake a blob.
const OVERTAKING_MAX: usize = 64;

#[derive(Default)]
pub struct Inventory {
    /// The newer map first.
    recent: [BTreeMap<Key, HeldStripe>; 2],
    /// Those of old history in the last record. They come with their blocks, and would crowd out the recent ones.
    old: BTreeMap<Key, usize>,
    pub missing: BTreeMap<Wave, Vec<Key>>,
    /// The waves whose missed blobs have come only in a later cut. Their first fragments here are of no use without them.
    pub recut: BTreeSet<Wave>,
}

#[derive(Clone, Copy)]
struct HeldStripe {
    /// How many such fragments rebuild it.
    k: usize,
    /// Of the last fragment.
    coding: HeldCode,
    is_contested: bool,
    /// Those of its first fragment and of its last.
    segments: [u64; 2],
}

impl Inventory {
    /// Takes a fragment that a repair has brought with all its blobs, before those.
    pub fn on_repaired(&mut self, wave: Wave, code: Code) {
        if code.k == 1 || code != Code::by_slot(code.k) {
            self.recut.remove(&wave);
        } else if self.lacks_blobs_of(wave) {
            self.recut.insert(wave);
        }
    }

    /// Takes those of one record, with the checkpoint that it knew of. For each that came after its block, it gives
    /// the block's wave and its own `k`.
    pub fn on_blob_fragments(
        &mut self,
        blob_fragments: &[BlobFragment],
        segment: u64,
        checkpoint: Wave,
    ) -> Vec<(Wave, usize)> {
        let mut late = vec![];
        if self.recent[0].len() >= RECENT_MIN {
            self.recent = [BTreeMap::new(), std::mem::take(&mut self.recent[0])];
        }
        self.old.clear();
        for &BlobFragment { key, code, index, .. } in blob_fragments {
            let k = if index.is_none() { 1 } else { code.k.into() };
            let k = self.k(&key).map_or(k, |held| held.min(k));
            match key.until <= checkpoint {
                true => _ = self.old.insert(key, k),
                false => self.on_new(key, (code, index), (k, segment), &mut late),
            }
        }
        late
    }

    fn on_new(&mut self, key: Key, coding: HeldCode, (k, segment): (usize, u64), late: &mut Vec<(Wave, usize)>) {
        let is_contested = self.held(&key).is_some_and(|held| held.is_contested || are_rivals(held.coding, coding));
        let segments = [self.held(&key).map_or(segment, |held| held.segments[0]), segment];
        self.recent[0].insert(key, HeldStripe { k, coding, is_contested, segments });
        // It may have been overtaken by its block.
        let named = self.missing.iter_mut().rev().take(OVERTAKING_MAX).filter(|(_, keys)| keys.contains(&key));
        for (&wave, keys) in named {
            keys.retain(|missing| *missing != key);
            late.push((wave, k));
        }
        while self.missing.last_entry().filter(|last| last.get().is_empty()).map(|last| last.remove()).is_some() {}
    }

    /// How many nodes it takes to rebuild a blob, going by the best fragment here.
    pub fn k(&self, key: &Key) -> Option<usize> {
        self.old.get(key).copied().or_else(|| Some(self.held(key)?.k))
    }

    /// Whether a recent blob has come in codes that do not fit together.
    pub fn is_contested(&self, key: &Key) -> bool {
        self.held(key).is_some_and(|held| held.is_contested)
    }

    /// The segments with the fragments of a blob that a block in this one names.
    pub fn place(&self, key: &Key, segment: u64) -> Option<[u64; 2]> {
        if self.old.contains_key(key) { Some([segment; 2]) } else { Some(self.held(key)?.segments) }
    }

    pub fn lacks_blobs_of(&self, wave: Wave) -> bool {
        self.missing.get(&wave).is_some_and(|keys| !keys.is_empty())
    }

    fn held(&self, key: &Key) -> Option<&HeldStripe> {
        self.recent.iter().find_map(|recent| recent.get(key))
    }

    /// The latest fragment of a wave decides, as an earlier one may be of an abandoned branch.
    pub fn on_fragment(&mut self, wave: Wave, blobs: &[Key]) {
        let is_missing = |key: &Key| self.k(key).is_none();
        match blobs.iter().copied().filter(is_missing).collect::<Vec<_>>() {
            keys if keys.is_empty() => self.missing.remove(&wave),
            keys => self.missing.insert(wave, keys),
        };
    }

    /// The disk may have lost any of them.
    pub fn forget_blobs(&mut self) {
        self.recent = Default::default();
    }

    pub fn forget_through(&mut self, wave: Wave) {
        self.missing = self.missing.split_off(&(wave + 1));
        self.recut = self.recut.split_off(&(wave + 1));
    }

    /// The first wave in `first..=last` that lacks blobs, as a run of one.
    pub fn gap(&self, first: Wave, last: Wave) -> Option<(Wave, Wave)> {
        let (&wave, _) = self.missing.range(first..).find(|(_, keys)| !keys.is_empty())?;
        (wave <= last).then_some((wave, wave))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_is_a_gap_until_its_blobs_are_here() {
        let (mut inventory, key) = (Inventory::default(), |id| Key { until: 9, id });
        let blob_fragment =
            |id| BlobFragment { key: key(id), code: Code { k: 1, n: 1 }, index: None, bytes: Default::default() };
        inventory.on_blob_fragments(&[blob_fragment(1)], 0, 0);
        inventory.on_fragment(3, &[key(1)]);
        inventory.on_fragment(4, &[key(2)]);
        inventory.on_fragment(6, &[key(3)]);
        assert_eq!((inventory.gap(1, 9), inventory.gap(5, 9)), (Some((4, 4)), Some((6, 6))));
        inventory.on_blob_fragments(&[blob_fragment(2)], 0, 0);
        assert_eq!((inventory.gap(1, 9), inventory.gap(1, 5)), (Some((6, 6)), None));
    }
}
