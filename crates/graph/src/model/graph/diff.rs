//! Works out the edit between two graphs.

use super::alarms::Doubted;
use crate::{Edit, Graph, GraphError, GraphSpec, KeySpaceSpec, Rewire, RuleSet, SignalId};
use std::collections::BTreeSet;

impl Graph {
    /// The edit that leads to a whole graph. A source without an `initial` has none in the edit either.
    #[doc(hidden)]
    pub fn edit_to_file(&self, whole: &GraphSpec) -> Result<Edit, GraphError> {
        let mut edit = self.edit_to(&self.successor(whole)?);
        let unstated = whole.sources.iter().filter(|it| it.initial.is_null() && self.rule_set() >= RuleSet::Seven);
        let unstated = BTreeSet::from_iter(unstated.map(|it| &it.name));
        edit.sources.iter_mut().filter(|it| unstated.contains(&it.name)).for_each(|it| it.initial = Default::default());
        Ok(edit)
    }

    /// The edit that gives this graph the signals of the other. It leaves the order of those that stay.
    pub fn edit_to(&self, new: &Graph) -> Edit {
        let (namesakes, mut edit) = (new.namesakes(self), Edit::default());
        let mut stays = vec![false; self.len()];
        for (id, &namesake) in new.ids().zip(&namesakes) {
            namesake.into_iter().for_each(|was| stays[was.index()] = true);
            let was = namesake.filter(|&was| (self.is_source(was), self.per(was)) == (new.is_source(id), new.per(id)));
            if new.is_source(id) {
                let is_same = was.is_some_and(|was| self.source_setup(was) == new.source_setup(id));
                edit.sources.extend((!is_same).then(|| new.source_spec(id)));
                continue;
            }
            let was =
                was.filter(|&was| (self.kind(was), &self.setup(was).params) == (new.kind(id), &new.setup(id).params));
            if was.is_some_and(|was| new.reads_the_same(id, self, was, &namesakes)) {
                continue;
            }
            match was.and_then(|was| rewire(self, was, new, id)) {
                Some(rewire) => edit.rewire.push(rewire),
                None => edit.reactors.push(new.reactor_spec(id)),
            }
        }
        edit.remove = self.ids().filter(|id| !stays[id.index()]).map(|id| self.name(id).to_owned()).collect();
        let is_in_force = |name: &String, spec: &KeySpaceSpec| {
            self.spaces.named(name).is_some_and(|it| {
                (it.expected, it.retain_days, it.parts)
                    == (spec.expected, spec.retain_days, spec.parts.unwrap_or(it.parts))
            })
        };
        edit.keys = new.spaces.specs().into_iter().filter(|(name, spec)| !is_in_force(name, spec)).collect();
        edit.remove_keys = self.spaces.specs().into_keys().filter(|name| new.spaces.named(name).is_none()).collect();
        // The whole graph was checked, so it has stated these zeros.
        let listed = BTreeSet::from_iter(edit.sources.iter().map(|source| source.name.as_str()));
        let doubted = Doubted::after(new, &self.plan_by(new, &namesakes), |id| listed.contains(new.name(id)), &[]);
        let prices = new.new_zero_prices(self).into_iter().filter(|&source| !listed.contains(new.name(source)));
        let stated = BTreeSet::from_iter(doubted.unset().chain(prices));
        edit.sources.extend(stated.into_iter().map(|source| new.source_spec(source)));
        edit
    }
}

/// `None` if inputs repeat or change places, which only the whole list can say.
fn rewire(old: &Graph, was: SignalId, new: &Graph, id: SignalId) -> Option<Rewire> {
    let before: Vec<&str> = old.inputs(was).iter().map(|&input| old.name(input)).collect();
    let after: Vec<&str> = new.inputs(id).iter().map(|&input| new.name(input)).collect();
    let (had, has) = (BTreeSet::from_iter(&before), BTreeSet::from_iter(&after));
    let (kept, remove): (Vec<&str>, Vec<&str>) = before.iter().partition(|input| has.contains(input));
    let add = after.strip_prefix(&kept[..]).filter(|_| had.len() == before.len() && has.len() == after.len())?;
    new.setup(id).kind.rewired(&before, &remove, add).ok().filter(|rewired| *rewired == after)?;
    let owned = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    Some(Rewire { name: new.name(id).to_owned(), remove: owned(&remove), add: owned(add), ..Rewire::default() })
}
