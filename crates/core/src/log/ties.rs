//! Where the blobs lie that a segment's blocks name. So the loss of another segment costs just the blocks that rest on it.

use crate::types::Wave;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// It is stored, in a summary, from version 6 on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ties {
    /// For each other segment: the first wave that names a blob there, and where the last such record ends.
    placed: BTreeMap<u64, (Wave, u64)>,
    /// The waves whose blobs had not all come, each with where its record ends.
    unplaced: BTreeMap<Wave, u64>,
}

impl Ties {
    /// A block in the record that ends there names a blob in this other segment, or one that is not known.
    pub fn add(&mut self, wave: Wave, end: u64, segment: Option<u64>) {
        match segment {
            Some(segment) => {
                let known = self.placed.entry(segment).or_insert((wave, end));
                *known = (known.0.min(wave), known.1.max(end));
            }
            None => _ = self.unplaced.insert(wave, end),
        }
    }

    /// A blob of this wave has come after its block, into this segment if that is another.
    pub fn on_late(&mut self, wave: Wave, segment: Option<u64>, is_last: bool) {
        let Some(&end) = self.unplaced.get(&wave) else { return };
        segment.into_iter().for_each(|segment| self.add(wave, end, Some(segment)));
        if is_last {
            self.unplaced.remove(&wave);
        }
    }

    /// The first wave and the end of each stretch that may name a blob in a segment that is gone.
    pub fn on(&self, is_gone: impl Fn(u64) -> bool, may_have_unplaced: bool) -> Vec<(Wave, u64)> {
        let placed = self.placed.iter().filter(|&(&segment, _)| is_gone(segment)).map(|(_, &it)| it);
        placed.chain(self.unplaced.iter().filter(|_| may_have_unplaced).map(|(&wave, &end)| (wave, end))).collect()
    }
}
