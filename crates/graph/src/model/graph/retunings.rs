//! Remembers which inputs' entries each recent `retune` has changed.
//!
//! A `retune` gives all weights, but dates only those that it changes. Once it is in force, only this record tells
//! which those were, so that its repeat, with the same date or an earlier one, leaves the others alone.

use crate::{Edit, Graph, RuleSet, SignalId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value as Json};
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64;

/// Of one reactor.
const KEPT_MAX: usize = 16;

/// By reactor, the oldest first.
pub(super) type Retunings = BTreeMap<String, Vec<Retuning>>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Retuning {
    params_hash: u64,
    places: BTreeSet<usize>,
}

impl Edit {
    /// By reactor, a hash of all params that it gives.
    fn retuned(&self) -> BTreeMap<&str, u64> {
        let mut all = BTreeMap::<_, Map<_, _>>::new();
        self.retune.iter().for_each(|it| all.entry(it.name.as_str()).or_default().extend(it.params.clone()));
        let hash = |params| xxh3_64(super::order::params_text(&Json::Object(params)).as_bytes());
        all.into_iter().map(|(name, params)| (name, hash(params))).collect()
    }
}

impl Graph {
    /// Each reactor for which the edit repeats a `retune`, with the places of the inputs whose entries that has changed.
    pub(super) fn repeated_retunes<'a>(&self, edit: &'a Edit) -> BTreeMap<&'a str, &BTreeSet<usize>> {
        let places = |(name, hash): (&'a str, u64)| {
            Some((name, &self.retunings.get(name)?.iter().rfind(|it| it.params_hash == hash)?.places))
        };
        edit.retuned().into_iter().filter_map(places).collect()
    }

    pub(super) fn with_retunings_after(self, old: &Graph, edit: &Edit) -> Self {
        let reactor = |graph: &Graph, name: &str| graph.find(name).filter(|&id| !graph.is_source(id));
        let both = |name: &str| reactor(old, name).zip(reactor(&self, name));
        let is_changed = |&(was, id): &(SignalId, SignalId)| old.params(was) != self.params(id);
        let (retuned, is_revert, mut retunings) = (edit.retuned(), edit.reverting.is_some(), old.retunings.clone());
        retunings.retain(|name, _| {
            let name = name.as_str();
            both(name).is_some_and(|ids| is_revert || retuned.contains_key(name) || !is_changed(&ids))
        });
        for (name, params_hash) in retuned.into_iter().filter(|_| self.rule_set() >= RuleSet::Seven && !is_revert) {
            let Some((was, id)) = both(name).filter(is_changed) else { continue };
            let (before, after) = (old.entries_of_inputs(was), self.entries_of_inputs(id));
            if !after.is_empty() {
                let places = (0..after.len()).filter(|&place| before.get(place) != after.get(place)).collect();
                let kept = retunings.entry(name.to_owned()).or_default();
                kept.retain(|it| it.params_hash != params_hash);
                kept.drain(..kept.len().saturating_sub(KEPT_MAX - 1));
                kept.push(Retuning { params_hash, places });
            }
        }
        Self { retunings, ..self }
    }

    /// What the reactor's params say of each input: its weight, or its name and its `if_missing`.
    fn entries_of_inputs(&self, id: SignalId) -> Vec<[Json; 2]> {
        let (traits, params) = (self.setup(id).kind.traits, self.setup(id).params_json());
        let list = traits.weights.or(traits.is_formula.then_some("names")).and_then(|it| params[it].as_array());
        let substitute = |entry: &Json| entry.as_str().map_or(Json::Null, |name| params["if_missing"][name].clone());
        list.into_iter().flatten().map(|entry| [entry.clone(), substitute(entry)]).collect()
    }
}
