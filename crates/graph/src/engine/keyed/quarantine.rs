//! What a part of a keyed reactor no longer runs. Its state stays, and so do all other parts.

use super::{KeyMap, News};
use crate::engine::metering::prices::{Barred, add_bar};
use crate::{Error, Stoppage, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Quarantine {
    /// What each of the part's keys shows, if none of them runs.
    all: Option<Value>,
    keys: BTreeMap<u64, Value>,
    /// The users' prices that it does not run.
    pub price_kinds: Option<Barred>,
    /// The part has not run since the last was added.
    is_new: bool,
}

impl Quarantine {
    /// The first cause stays.
    pub fn add(&mut self, reactor: &str, key: Option<u64>, cause: &Stoppage) {
        let shown = || Error::new(cause).into_value(reactor);
        self.is_new = true;
        match (cause.price().cloned(), key) {
            (Some(bar), _) => add_bar(&mut self.price_kinds, bar),
            (None, Some(key)) => _ = self.keys.entry(key).or_insert_with(shown),
            (None, None) => _ = self.all.get_or_insert_with(shown),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_none() && self.keys.is_empty() && self.price_kinds.is_none()
    }

    pub fn stops_all(&self) -> bool {
        self.all.is_some()
    }

    /// Whether it stops all keys, and has yet to show that.
    pub fn is_stopping(&self) -> bool {
        self.stops_all() && self.is_new
    }

    pub fn stops(&self, key: u64) -> bool {
        self.keys.contains_key(&key)
    }

    /// Comes after a run, in place of what that gave these keys. A key exists once an input has it.
    pub fn overrule<'a>(
        &mut self,
        shown: &KeyMap<Value>,
        inputs: impl Iterator<Item = &'a News>,
        given: &mut Vec<(u64, Option<Value>)>,
    ) {
        let is_new = std::mem::take(&mut self.is_new);
        if let Some(error) = &self.all {
            let known = shown.keys_if(is_new);
            let keys = known.chain(inputs.flat_map(|news| &news.changed).map(|&(key, _)| key));
            given.extend(keys.map(|key| (key, Some(error.clone()))));
        }
        given.extend(self.keys.iter().map(|(&key, error)| (key, Some(error.clone()))));
    }
}
