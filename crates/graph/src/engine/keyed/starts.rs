//! The values with which a keyed reactor begins that an edit adds.
//!
//! A plain one is evaluated before the edit's wave, so its first value is no update. A keyed one finds its keys only in
//! that wave. So it tells its readers what they would have shown before it.

use super::{KeyMap, absent_value};
use crate::{Graph, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Of one part. It has only the keys that the wave itself has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyStarts(BTreeMap<u64, Value>);

impl KeyStarts {
    /// `noted` is what the operator [knows](super::PartView::start). Any other key of a running total begins at 0, and of a
    /// level with the value that it is `given`.
    pub(super) fn new(graph: &Graph, id: SignalId, noted: &KeyMap<Value>, given: &[(u64, Option<Value>)]) -> Self {
        let zero = absent_value(graph, id).filter(|_| graph.is_total(id));
        let changed = given.iter().filter_map(|(key, value)| {
            let start = noted.get(*key).or(zero.as_ref()).filter(|&start| Some(start) != value.as_ref())?;
            Some((*key, start.clone()))
        });
        Self(changed.collect())
    }

    pub(super) fn get(&self, key: u64) -> Option<&Value> {
        self.0.get(&key)
    }
}
