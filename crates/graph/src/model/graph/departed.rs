//! Remembers the sources of users' types that edits have removed or given another type.
//!
//! A resent batch is known by its values in the form that their types gave them. Once such a type has left the program,
//! nothing can give that form again, and only this record tells such a batch from one that never fitted.

use crate::{Graph, RuleSet, Value};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// By the name of each type, the hashes of its sources' names.
pub(super) type Departed = BTreeMap<String, BTreeSet<u64>>;

/// In place of a type's name: edits by earlier versions, which kept no such record, may have removed any.
const UNRECORDED: &str = "";

impl Graph {
    /// Whether a source of this name may have had a type that this program lacks.
    #[doc(hidden)]
    pub fn has_lost_type_of(&self, source: &str) -> bool {
        let is_lost = |name: &str| !self.kinds.type_names().any(|known| known == name);
        self.has_unrecorded_edits()
            || self
                .departed
                .iter()
                .any(|(name, sources)| sources.contains(&xxh3_64(source.as_bytes())) && is_lost(name))
    }

    /// Whether a version before 6 has edited it.
    pub(super) fn has_unrecorded_edits(&self) -> bool {
        self.departed.contains_key(UNRECORDED)
    }

    /// Whether an earlier type of the source may have taken this value, and given it another form.
    #[doc(hidden)]
    #[inline]
    pub fn may_have_had_another_form(&self, source: &str, value: &Value) -> bool {
        let has_departed = || self.departed.values().any(|sources| sources.contains(&xxh3_64(source.as_bytes())));
        let is_custom = || self.source(source).is_ok_and(|id| self.value_type(id).is_custom());
        let has_custom = || self.source_setups.iter().any(|it| it.value_type.is_custom());
        self.lineage.edits > 0
            && match *value {
                Value::Int(int) if int as f64 as i128 != i128::from(int) => true,
                Value::Json(_) => has_departed(),
                _ => has_departed() || (!self.has_only_int_sources && has_custom() && is_custom()),
            }
    }

    /// For a graph that has just come to version 6.
    pub(super) fn noting_unrecorded_departures(mut self) -> Self {
        self.departed.extend((self.lineage.edits > 0).then(|| (UNRECORDED.into(), BTreeSet::new())));
        self
    }

    pub(super) fn with_departed_after(self, old: &Graph) -> Self {
        let mut departed = old.departed.clone();
        let may_have_any =
            self.rule_set() >= RuleSet::Six && old.source_setups.iter().any(|it| it.value_type.is_custom());
        for source in old.ids().take(if may_have_any { old.source_count() } else { 0 }) {
            let (name, value_type) = (old.name(source), old.value_type(source));
            if value_type.is_custom() && !self.source(name).is_ok_and(|it| self.value_type(it) == value_type) {
                departed.entry(value_type.name().into()).or_default().insert(xxh3_64(name.as_bytes()));
            }
        }
        Self { departed, ..self }
    }
}
