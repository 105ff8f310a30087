//! Notices the parcels that a block names and that this node missed, so that the block counts as a gap in its history.

use super::Key;
use crate::Wave;
use std::collections::{BTreeMap, BTreeSet};

/// A parcel is named soon after it is saved, so only the latest need be remembered.
const RECENT_MIN: usize = 8192;
/// How many blocks may overtake a parcel.
const OVERTAKING_MAX: usize = 64;

#[derive(Default)]
pub struct Inventory {
    /// The newer set first.
    recent: [BTreeSet<Key>; 2],
    missing: BTreeMap<Wave, Vec<Key>>,
}

impl Inventory {
    pub fn on_scrap(&mut self, key: Key) {
        if self.recent[0].len() == RECENT_MIN {
            self.recent = [BTreeSet::new(), std::mem::take(&mut self.recent[0])];
        }
        self.recent[0].insert(key);
        // It may have been overtaken by its block.
        for (_, keys) in self.missing.iter_mut().rev().take(OVERTAKING_MAX) {
            keys.retain(|missing| *missing != key);
        }
        while self.missing.last_entry().filter(|last| last.get().is_empty()).map(|last| last.remove()).is_some() {}
    }

    /// The latest piece of a wave decides, as an earlier one may be of an abandoned branch.
    pub fn on_piece(&mut self, wave: Wave, parcels: &[Key]) {
        let is_missing = |key: &Key| !self.recent.iter().any(|recent| recent.contains(key));
        match parcels.iter().copied().filter(is_missing).collect::<Vec<_>>() {
            keys if keys.is_empty() => self.missing.remove(&wave),
            keys => self.missing.insert(wave, keys),
        };
    }

    pub fn forget_through(&mut self, wave: Wave) {
        self.missing = self.missing.split_off(&(wave + 1));
    }

    /// The first wave in `first..=last` that lacks parcels, as a run of one.
    pub fn gap(&self, first: Wave, last: Wave) -> Option<(Wave, Wave)> {
        let (&wave, _) = self.missing.range(first..).find(|(_, keys)| !keys.is_empty())?;
        (wave <= last).then_some((wave, wave))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_is_a_gap_until_its_parcels_are_here() {
        let (mut inventory, key) = (Inventory::default(), |id| Key { until: 9, id });
        inventory.on_scrap(key(1));
        inventory.on_piece(3, &[key(1)]);
        inventory.on_piece(4, &[key(2)]);
        inventory.on_piece(6, &[key(3)]);
        assert_eq!((inventory.gap(1, 9), inventory.gap(5, 9)), (Some((4, 4)), Some((6, 6))));
        inventory.on_scrap(key(2));
        assert_eq!((inventory.gap(1, 9), inventory.gap(1, 5)), (Some((6, 6)), None));
    }
}
