//! What it takes to go from one graph to another. Signals are matched by name.

use super::Setup;
use crate::model::kinds::{Conversion, widening};
use crate::{Data, EditDate, Graph, KeySpace, Part, RuleSet, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The signals that differ between two graphs, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePlan {
    pub added: Vec<String>,
    pub removed: Vec<String>,
    /// Their kind, type or merge differs, so they start afresh.
    pub replaced: Vec<String>,
    /// Their kind or type differs, and their state has the same shape or a [migration](crate::Kinds::migration).
    pub migrated: Vec<String>,
    /// Their inputs differ. They keep their state.
    pub rewired: Vec<String>,
    /// Their params, the rules of their time zones, their options or `initial` differ. They keep their state.
    pub retuned: Vec<String>,
    /// Those of `removed` and `replaced` that have state to lose: sources, and reactors with a saved field or keys.
    pub drops_state: Vec<String>,
    /// The key spaces that are added, changed or removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<String>,
    /// From when the changes of running totals and prices hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dates: Vec<EditDate>,
    /// The periods from this time on that an earlier release has counted are worked out again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mends_from_ms: Option<u64>,
}

impl Graph {
    pub fn plan_change(&self, new: &Graph) -> ChangePlan {
        self.plan_by(new, &new.namesakes(self))
    }

    /// For each signal, the one of the `old` graph that has its name.
    pub(crate) fn namesakes(&self, old: &Graph) -> Vec<Option<SignalId>> {
        self.ids().map(|id| old.find(self.name(id))).collect()
    }

    pub(crate) fn plan_by(&self, new: &Graph, namesakes: &[Option<SignalId>]) -> ChangePlan {
        let (mut plan, mut is_kept) = (ChangePlan::default(), vec![false; self.len()]);
        let mut has_namesake = is_kept.clone();
        for (id, &namesake) in new.ids().zip(namesakes) {
            let name = || new.name(id).to_owned();
            namesake.into_iter().for_each(|old| has_namesake[old.index()] = true);
            let Some(old) = namesake.filter(|&old| new.inherits(id, self, old)) else {
                if namesake.is_some() { &mut plan.replaced } else { &mut plan.added }.push(name());
                continue;
            };
            is_kept[old.index()] = true;
            plan.migrated.extend((self.shape(old) != new.shape(id)).then(name));
            if !new.reads_the_same(id, self, old, namesakes) {
                plan.rewired.push(name());
            }
            let is_retuned = match new.is_source(id) {
                true => {
                    (self.initial(old), self.options(old), self.maps_to(old))
                        != (new.initial(id), new.options(id), new.maps_to(id))
                }
                false => tuning(self.setup(old)) != tuning(new.setup(id)),
            };
            let retention = |graph: &Graph, id| graph.space(id).map(|space| space.retain_days);
            plan.retuned.extend((is_retuned || retention(self, old) != retention(new, id)).then(name));
        }
        let differs = |space: &&KeySpace| self.spaces.named(&space.name) != new.spaces.named(&space.name);
        let spaces = self.spaces().iter().chain(new.spaces()).filter(differs).map(|space| space.name.clone());
        plan.keys = BTreeSet::from_iter(spaces).into_iter().collect();
        for old in self.ids().filter(|old| !is_kept[old.index()]) {
            let name = || self.name(old).to_owned();
            plan.removed.extend((!has_namesake[old.index()]).then(name));
            plan.drops_state.extend((self.is_source(old) || self.setup(old).has_state()).then(name));
        }
        plan
    }

    /// The signal of the `old` graph whose saved state [`Engine::new`](crate::Engine::new) takes for this one.
    /// Of a part id it is the same part.
    pub fn predecessor(&self, id: SignalId, old: &Graph) -> Option<SignalId> {
        match self.part(id) {
            Some(part) => Some(old.part_id(Part { signal: self.predecessor(part.signal, old)?, ..part })),
            None => old.find(self.name(id)).filter(|&namesake| self.inherits(id, old, namesake)),
        }
    }

    /// Whether the signal takes over the state of its namesake in the `old` graph.
    pub fn inherits(&self, id: SignalId, old: &Graph, namesake: SignalId) -> bool {
        if !self.is_parted_like(id, old, namesake) {
            return false;
        }
        old.shape(namesake) == self.shape(id)
            || match self.is_source(id) {
                true => old.is_source(namesake) && self.converts(id, old, namesake),
                false => {
                    (self.setup(id).migration_from(old.shape(namesake)))
                        .is_some_and(|migration| !migration.is_copy || self.takeovers.contains(&id))
                        && (self.rule_set() >= RuleSet::Five || !self.widens(id, old, namesake))
                }
            }
    }

    /// Whether it is a standard reactor of floats, and its namesake in the `old` graph one of ints.
    #[doc(hidden)]
    pub fn widens(&self, id: SignalId, old: &Graph, namesake: SignalId) -> bool {
        let is_standard = |graph: &Graph, id| !graph.is_source(id) && !graph.has_own_kind(id);
        (old.value_type(namesake), self.value_type(id)) == (i64::TYPE, f64::TYPE)
            && is_standard(old, namesake)
            && is_standard(self, id)
    }

    /// For the values of the signal that this one `was`.
    pub(crate) fn conversion(&self, id: SignalId, old: &Graph, was: SignalId) -> Option<Conversion> {
        let migration = self.kinds.conversion(old.value_type(was), self.value_type(id)).cloned();
        migration.or_else(|| self.widens(id, old, was).then(|| widening(f64::TYPE)))
    }

    /// The price of the `old` graph that this reactor replaces, and whose values in the waves it keeps for its readers.
    #[doc(hidden)]
    pub fn replaced_price(&self, id: SignalId, old: &Graph) -> Option<SignalId> {
        let is_plain =
            |graph: &Graph, id: SignalId| id.index() < graph.len() && !graph.is_source(id) && graph.space(id).is_none();
        let was = is_plain(self, id).then(|| old.find(self.name(id)))??;
        let is_alike = is_plain(old, was) && old.value_type(was) == self.value_type(id);
        (is_alike && !self.inherits(id, old, was) && old.is_price_by_waves(was)).then_some(was)
    }

    /// Whether a [migration](crate::Kinds::type_migration) converts the values of the signal that this one `was`, or it
    /// [widens](Self::widens), or now has keys, or keys of another type.
    pub fn converts(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        let (id, was) = (self.visible(id), old.visible(was));
        self.conversion(id, old, was).is_some() || self.has_other_keys(id, old, was)
    }

    pub(crate) fn has_other_keys(&self, id: SignalId, old: &Graph, was: SignalId) -> bool {
        self.value_type(id).of_keys().is_some_and(|new| old.value_type(was).of_keys() != Some(new))
    }

    pub(crate) fn reads_the_same(
        &self,
        id: SignalId,
        old: &Graph,
        was: SignalId,
        namesakes: &[Option<SignalId>],
    ) -> bool {
        self.inputs(id).iter().map(|input| namesakes[input.index()]).eq(old.inputs(was).iter().copied().map(Some))
    }
}

fn tuning(setup: &Setup) -> (&str, u32) {
    (&setup.params, setup.zone_updates)
}

impl ChangePlan {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn changes_signals(&self) -> bool {
        let Self { added, removed, replaced, migrated, rewired, retuned, keys, .. } = self;
        [added, removed, replaced, migrated, rewired, retuned, keys].iter().any(|names| !names.is_empty())
    }

    /// A line for each date, with the first few changes that hold from then.
    pub fn date_lines(&self) -> impl Iterator<Item = String> {
        let mut changes = BTreeMap::<_, Vec<_>>::new();
        for date @ EditDate { signal, inputs, .. } in &self.dates {
            let wirings = inputs.iter().map(|input| format!("{input} in {signal}"));
            changes.entry(date.when()).or_default().extend(wirings.chain(inputs.is_empty().then(|| signal.clone())));
        }
        for from_ms in self.mends_from_ms.iter().copied() {
            changes
                .entry(EditDate::since(from_ms))
                .or_default()
                .insert(0, "the periods from before the upgrade".into());
        }
        changes.into_iter().map(|(when, changes)| format!("{when}: {}", first_few(&changes)))
    }
}

fn first_few(names: &[String]) -> String {
    const SHOWN_MAX: usize = 10;
    names[..names.len().min(SHOWN_MAX)].join(", ") + if names.len() > SHOWN_MAX { ", …" } else { "" }
}

/// A line for each sort of change, with its first few names.
impl fmt::Display for ChangePlan {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { added, removed, replaced, migrated, rewired, retuned, drops_state, keys, .. } = self;
        let sorts = [
            ("change key spaces", keys),
            ("add", added),
            ("remove", removed),
            ("replace", replaced),
            ("migrate", migrated),
            ("rewire", rewired),
            ("retune", retuned),
            ("drop the state of", drops_state),
        ];
        for (verb, names) in sorts.into_iter().filter(|(_, names)| !names.is_empty()) {
            writeln!(out, "{verb} {}: {}", names.len(), first_few(names))?;
        }
        if self.is_empty() { writeln!(out, "no change") } else { Ok(()) }
    }
}
