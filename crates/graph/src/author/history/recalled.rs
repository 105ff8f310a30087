//! What a source remembers, in the form that a history keeps. It is made once, since thousands of bills may need it.

use super::{History, Past};
use crate::formula::{Formula, Leaf};
use crate::series::Series;
use crate::{Change, Merge, Value};
use std::collections::BTreeSet;

pub(crate) struct Recalled {
    past: Past,
    dated_keys: BTreeSet<u64>,
}

impl Recalled {
    /// Each change has the time before which its key's are forgotten as its `final_ms`.
    pub fn new(leaf: &Leaf, changes: impl Iterator<Item = Change<Value>>, room: usize) -> Self {
        let (mut past, mut dated_keys) = (Past::default(), BTreeSet::new());
        for change in changes {
            dated_keys.extend(change.at_ms.map(|_| change.key));
            past.enter(leaf, &change, change.final_ms, room).0.note_forgotten(change.final_ms << 1);
        }
        Self { past, dated_keys }
    }
}

impl History {
    /// Takes all that the source remembers of the keys that it has not followed.
    pub(crate) fn recall(&mut self, leaf: &Leaf, recalled: &Recalled) {
        let past = self.past();
        past.whole.insert(leaf.name_hash);
        for (&place @ (_, key), series) in &recalled.past.readings {
            past.readings.entry(place).or_insert_with(|| {
                past.has_met_a_date |= recalled.dated_keys.contains(&key);
                series.clone()
            });
        }
    }

    /// Whether it began after the source did, as in a folder of format 1, and cannot tell the source's value without it.
    pub(crate) fn has_missed(&self, leaf: &Leaf) -> bool {
        let knows = |past: &Past| {
            past.whole.contains(&leaf.name_hash) || (leaf.merge == Merge::Last && past.keys_of(leaf).next().is_some())
        };
        !self.past.as_deref().is_some_and(knows)
    }

    /// For a source that it [has missed](Self::has_missed).
    pub(crate) fn catch_up(&mut self, formula: &Formula, leaf: &Leaf, recalled: &Recalled) {
        if self.is_blank() {
            self.past().eras.present = Some(formula.definition());
        }
        for (_, Series(followed)) in self.past().readings.range_mut((leaf.name_hash, 0)..=(leaf.name_hash, u64::MAX)) {
            followed.note_forgotten(followed.oldest().unwrap_or(0));
        }
        self.recall(leaf, recalled);
    }
}
