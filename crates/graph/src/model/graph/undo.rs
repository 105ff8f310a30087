//! Works out the edit that takes another back.

use crate::model::kinds::Kind;
use crate::{Edit, Graph, Retune, Rewire, RuleSet, SignalId};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};

impl Graph {
    /// `new` is what `edit` has made of this graph. The undo names no more than the edit did, so it leaves later changes
    /// of other inputs and params as they are.
    pub fn undo_of(&self, edit: &Edit, new: &Graph) -> Edit {
        let (mut undo, spaces) = (Edit::default(), self.spaces.specs());
        for name in edit.keys.keys().chain(&edit.remove_keys) {
            match spaces.get(name) {
                Some(spec) => _ = undo.keys.insert(name.clone(), *spec),
                None => undo.remove_keys.push(name.clone()),
            }
        }
        let defined = edit.sources.iter().map(|it| &it.name).chain(edit.reactors.iter().map(|it| &it.name));
        let whole = BTreeSet::from_iter(defined.chain(&edit.remove));
        for &name in &whole {
            match self.find(name) {
                Some(was) if self.is_source(was) => undo.sources.push(self.source_spec(was)),
                Some(was) => undo.reactors.push(self.reactor_spec(was)),
                None => undo.remove.push(name.clone()),
            }
        }
        let mut parts = BTreeMap::<&String, (Vec<&Rewire>, Vec<&String>)>::new();
        edit.rewire.iter().for_each(|it| parts.entry(&it.name).or_default().0.push(it));
        edit.retune.iter().for_each(|it| parts.entry(&it.name).or_default().1.extend(it.params.keys()));
        for (name, (rewires, params)) in parts.into_iter().filter(|(name, _)| !whole.contains(name)) {
            let (was, id) = self.find(name).zip(new.find(name)).expect("the edit is checked");
            match self.rewire_back(was, new, id, &rewires) {
                Ok(rewire) => {
                    undo.rewire.extend(rewire);
                    undo.retune.extend(self.retune_back(was, &params));
                }
                Err(Tangled) => undo.reactors.push(self.reactor_spec(was)),
            }
        }
        undo
    }

    /// The edit with only the inputs and params that differ, in place of each whole reactor that keeps its state.
    pub(super) fn narrowed(&self, mut edit: Edit, new: &Graph) -> Edit {
        for spec in std::mem::take(&mut edit.reactors) {
            match self.narrowing(new, &spec.name) {
                Some((rewire, retune)) => {
                    edit.rewire.retain(|it| it.name != spec.name);
                    edit.rewire.extend(rewire);
                    edit.retune.extend(retune);
                }
                None => edit.reactors.push(spec),
            }
        }
        edit
    }

    fn narrowing(&self, new: &Graph, name: &str) -> Option<(Option<Rewire>, Option<Retune>)> {
        let (was, id) = self.find(name).filter(|&was| !self.is_source(was)).zip(new.find(name))?;
        let (before, after) = (self.reactor_spec(was), new.reactor_spec(id));
        ((&before.kind, &before.per) == (&after.kind, &after.per)).then_some(())?;
        let [then, now] = [before.params, after.params].map(serde_json::from_value::<Option<Map<_, _>>>);
        let (then, now) = (then.ok()?.unwrap_or_default(), now.ok()?.unwrap_or_default());
        // A `retune` takes null for the lack of a param.
        then.values().chain(now.values()).all(|value| !value.is_null()).then_some(())?;
        let changed = then.keys().chain(now.keys()).filter(|&key| then.get(key) != now.get(key));
        let params = Map::from_iter(changed.map(|key| (key.clone(), now.get(key).cloned().unwrap_or_default())));
        let retune = (!params.is_empty()).then(|| Retune { name: name.to_owned(), params });
        let by_sets = new.rewire_back(id, self, was, &[]).ok();
        Some((by_sets.or_else(|| replacing(name, &before.inputs, &after.inputs).map(Some))?, retune))
    }

    fn retune_back(&self, was: SignalId, params: &[&String]) -> Option<Retune> {
        let former = (!params.is_empty()).then(|| self.reactor_spec(was).params)?;
        let params =
            Map::from_iter(params.iter().map(|&it| (it.clone(), former.get(it).cloned().unwrap_or(Value::Null))));
        Some(Retune { name: self.name(was).to_owned(), params })
    }

    fn rewire_back(
        &self,
        was: SignalId,
        new: &Graph,
        id: SignalId,
        rewires: &[&Rewire],
    ) -> Result<Option<Rewire>, Tangled> {
        let before = Vec::from_iter(self.inputs(was).iter().map(|&input| self.name(input)));
        let after = Vec::from_iter(new.inputs(id).iter().map(|&input| new.name(input)));
        if before == after {
            return Ok(None);
        }
        let (had, has) = (BTreeSet::from_iter(&before), BTreeSet::from_iter(&after));
        if had.len() < before.len() || has.len() < after.len() {
            let back = replacing(self.name(was), &after, &before).filter(|_| self.rule_set() >= RuleSet::Seven);
            return back.map(Some).ok_or(Tangled);
        }
        let pairs = rewires.iter().flat_map(|it| &it.replace).map(|(old, new)| (new.as_str(), old.as_str()));
        let replace = BTreeMap::from_iter(pairs.filter(|(new, old)| has.contains(new) && !has.contains(old)));
        let replaced = Vec::from_iter(after.iter().map(|input| *replace.get(input).unwrap_or(input)));
        let stays = BTreeSet::from_iter(&replaced);
        let remove = Vec::from_iter(replaced.iter().copied().filter(|input| !had.contains(input)));
        let add = Vec::from_iter(before.iter().copied().filter(|input| !stays.contains(input)));
        // Inputs may come back in another order where all places mean the same.
        let kind = &self.setup(was).kind;
        if !kind
            .rewired(&replaced, &remove, &add)
            .is_ok_and(|back| canonical(kind, back) == canonical(kind, before.clone()))
        {
            return Err(Tangled);
        }
        let owned = |names: Vec<&str>| names.into_iter().map(String::from).collect();
        let replace = replace.into_iter().map(|(new, old)| (new.to_owned(), old.to_owned())).collect();
        Ok(Some(Rewire { name: self.name(was).to_owned(), remove: owned(remove), add: owned(add), replace }))
    }
}

/// The inputs, sorted in the places that all mean the same.
pub(super) fn canonical<T: Ord>(kind: &Kind, mut inputs: Vec<T>) -> Vec<T> {
    let free = kind.free_places(inputs.len());
    inputs[free].sort_unstable();
    inputs
}

/// The rewiring that only puts new inputs in the places of others, if one leads from the first list to the second.
fn replacing(name: &str, before: &[impl AsRef<str>], after: &[impl AsRef<str>]) -> Option<Rewire> {
    let pairs = || before.iter().map(AsRef::as_ref).zip(after.iter().map(AsRef::as_ref));
    let replace = BTreeMap::from_iter(pairs().filter(|(old, new)| old != new));
    let (had, successor) = (BTreeSet::from_iter(pairs().map(|(old, _)| old)), |old| *replace.get(old).unwrap_or(&old));
    let leads_there = before.len() == after.len() && pairs().all(|(old, new)| successor(old) == new);
    (leads_there && replace.values().all(|new| !had.contains(new))).then(|| {
        let replace = replace.iter().map(|(&old, &new)| (old.to_owned(), new.to_owned())).collect();
        Rewire { name: name.to_owned(), replace, ..Rewire::default() }
    })
}

/// Only the whole list of inputs can say it, as when one of them was listed twice.
struct Tangled;
