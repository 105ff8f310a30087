//! The rosters that are in force: the last one under which a wave was saved, and those that leaders have made since.

use std::collections::{BTreeMap, BTreeSet};
use wavefront_core::Term;

type Version = (Term, u64);
pub(super) type Side = BTreeSet<usize>;

#[derive(Default)]
pub(super) struct Rosters {
    saved: Version,
    /// Each with its sides, which differ only while the members change.
    made: BTreeMap<Version, Vec<Side>>,
}

impl Rosters {
    pub fn on_led(&mut self, version: Version, is_saved: bool, sides: impl FnOnce() -> Vec<Side>) {
        if version < self.saved {
            return;
        }
        self.made.entry(version).or_insert_with(sides);
        if is_saved && version > self.saved {
            (self.saved, self.made) = (version, self.made.split_off(&version));
        }
    }

    /// Each set of members whose majority may be needed.
    pub fn sides(&self) -> BTreeSet<&Side> {
        self.made.values().flatten().collect()
    }
}
