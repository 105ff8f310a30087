//! What a source remembers, in the form that a history keeps. It is made once, since thousands of bills may need it.

use super::{History, OldPast};
use crate::past::formula::{Leaf, OldFormula};
use crate::past::series::{OldSeries, stamp};
use crate::{Change, Merge, Value};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Recalled {
    past: OldPast,
    dated_keys: BTreeSet<u64>,
}

impl Recalled {
    /// A reading's `final_ms` is the time before which its key's are forgotten, and an undated update's is its own time.
    /// `first` is the stamp of the source's first undated update, if that is known.
    pub fn new(leaf: &Leaf, changes: impl Iterator<Item = Change<Value>>, first: Option<u64>, room: usize) -> Self {
        let (mut past, mut dated_keys) = (OldPast::default(), BTreeSet::new());
        for change in changes {
            dated_keys.extend(change.at_ms.map(|_| change.key));
            let (series, last) = (past.enter(leaf, &change, change.final_ms, room), stamp(None, change.final_ms));
            match first.filter(|_| change.at_ms.is_none()) {
                Some(first) => series.forget_between(first, last),
                None => series.0.note_forgotten(change.final_ms << 1),
            }
        }
        Self { past, dated_keys }
    }
}

impl History {
    /// Takes all that the source remembers of the keys that it has not followed.
    pub(in crate::past) fn recall(&mut self, leaf: &Leaf, recalled: &Recalled) {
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
    pub(in crate::past) fn has_missed(&self, leaf: &Leaf) -> bool {
        let knows = |past: &OldPast| {
            past.whole.contains(&leaf.name_hash) || (leaf.merge == Merge::Last && past.keys_of(leaf).next().is_some())
        };
        !self.past.as_deref().is_some_and(knows)
    }

    /// For a source that it [has missed](Self::has_missed).
    pub(in crate::past) fn catch_up(&mut self, formula: &OldFormula, leaf: &Leaf, recalled: &Recalled) {
        if self.is_blank() {
            self.past().eras.present = Some(formula.definition());
        }
        for (_, OldSeries(followed)) in self.past().readings.range_mut((leaf.name_hash, 0)..=(leaf.name_hash, u64::MAX))
        {
            followed.note_forgotten(followed.oldest().unwrap_or(0));
        }
        self.recall(leaf, recalled);
    }
}
