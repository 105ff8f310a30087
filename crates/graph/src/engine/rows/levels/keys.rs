//! Which keys of each signal a level needs, and which of its own rest on updates that are not kept.

use super::SourcePast;
use crate::engine::keyed::groups::group_of;
use crate::{Engine, Graph, SignalId, Value};
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// By signal of the [upstream](super::Upstream), those that it may have and that are needed, rising.
/// A plain source has its meters, and a plain reactor the key 0.
pub(super) struct WantedKeys(Vec<Vec<u64>>);

/// How a reactor's keys come from those of its inputs.
enum KeyLink<'a> {
    /// From the same key of each keyed one, and from all plain ones.
    Aligned(&'a [SignalId]),
    LooksUp {
        mapping: SignalId,
        choices: &'a [SignalId],
    },
    Groups {
        mapping: SignalId,
        members: SignalId,
    },
    Gathers {
        members: SignalId,
        picked: Option<u64>,
    },
}

impl<'a> KeyLink<'a> {
    fn of(graph: &'a Graph, id: SignalId) -> Self {
        match *graph.inputs(id) {
            [mapping, ..] if graph.looks_up(id) => Self::LooksUp { mapping, choices: &graph.inputs(id)[1..] },
            [mapping, members] if graph.gathers(id) => Self::Groups { mapping, members },
            [members] if graph.gathers(id) => {
                Self::Gathers { members, picked: graph.setup(id).params_json()["key"].as_u64() }
            }
            _ => Self::Aligned(graph.inputs(id)),
        }
    }
}

/// `None` stands for all keys.
type NeededKeys = Option<BTreeSet<u64>>;

/// Each key of each of these sources, with the source of the real graph that lacks its updates.
type UnknownKeys = BTreeMap<u64, SignalId>;

/// What a mapping shows for a key that has had no update.
fn unmapped(graph: &Graph, mapping: SignalId) -> Option<&Value> {
    Some(graph.initial(mapping)).filter(|_| !graph.options(mapping).starts_empty)
}

impl WantedKeys {
    pub fn new(
        graph: &Graph,
        level: SignalId,
        key: Option<u64>,
        pasts: &BTreeMap<SignalId, SourcePast>,
        from_ms: u64,
    ) -> Self {
        // A group stays a key once it has had a member, so former ones count too.
        let named = |mapping: SignalId, key: u64| {
            let values = pasts[&mapping].of_key(key).values_from(0);
            values.iter().map(Some).chain([unmapped(graph, mapping)]).map(group_of).collect_vec()
        };
        let needed = needed(graph, level, key, pasts, from_ms, &named);
        let mut all = Vec::<Vec<u64>>::new();
        for (id, needed) in graph.ids().zip(needed) {
            let mut keys = match () {
                () if graph.is_source(id) => pasts[&id].keys(),
                () if graph.space(id).is_none() => vec![0],
                () => match KeyLink::of(graph, id) {
                    KeyLink::Groups { mapping, members } => {
                        let groups = all[members.index()].iter().flat_map(|&key| named(mapping, key));
                        BTreeSet::from_iter(groups.chain(needed.iter().flatten().copied())).into_iter().collect()
                    }
                    KeyLink::LooksUp { mapping, .. } => all[mapping.index()].clone(),
                    _ => {
                        let keyed = graph.inputs(id).iter().filter(|&&input| graph.space(input).is_some());
                        keyed.map(|input| all[input.index()].iter().copied()).kmerge().dedup().collect()
                    }
                },
            };
            if let Some(needed) = needed.filter(|_| graph.space(id).is_some()) {
                keys.retain(|key| needed.contains(key));
            }
            all.push(keys);
        }
        Self(all)
    }

    /// Times at which groups had members that none of these steps would see. A step then makes those groups known.
    pub fn former_groups(
        &self,
        graph: &Graph,
        pasts: &BTreeMap<SignalId, SourcePast>,
        (times, step_ms): (&Range<u64>, u64),
    ) -> BTreeSet<u64> {
        let mut found = BTreeSet::new();
        for id in graph.ids().skip(graph.source_count()) {
            let KeyLink::Groups { mapping, .. } = KeyLink::of(graph, id) else { continue };
            let (mut ends, mut seen) = (BTreeMap::<u64, [u64; 2]>::new(), BTreeSet::new());
            for past in self.of(mapping).iter().map(|&key| pasts[&mapping].of_key(key)) {
                let mut present = past.values_from(u64::MAX - 1).pop().map(|it| group_of(Some(&it)));
                for (value, stood) in past.former_values() {
                    let (group, last_ms) = (group_of(value.as_ref().or(unmapped(graph, mapping))), stood.end - 1);
                    present = if stood.contains(&times.start) { Some(group) } else { present };
                    let since_step_ms = last_ms.checked_sub(times.start).map(|it| it % step_ms);
                    if last_ms < times.end && since_step_ms.is_none_or(|it| last_ms - it < stood.start) {
                        let [first_ms, latest_ms] = ends.entry(group).or_insert([last_ms; 2]);
                        (*first_ms, *latest_ms) = (last_ms.min(*first_ms), last_ms.max(*latest_ms));
                    }
                }
                seen.extend(present);
            }
            ends.retain(|group, _| !seen.contains(group) && self.of(id).binary_search(group).is_ok());
            found.extend(ends.into_values().flatten());
        }
        found
    }

    pub fn of(&self, id: SignalId) -> &[u64] {
        &self.0[id.index()]
    }

    /// The level's keys that depend on these keys of sources, in the wave that the engine has run.
    pub fn unknown(&self, engine: &Engine, level: SignalId, sources: Vec<(SignalId, u64, SignalId)>) -> UnknownKeys {
        if sources.is_empty() {
            return UnknownKeys::new();
        }
        let graph = engine.graph();
        let mut all = vec![UnknownKeys::new(); graph.len()];
        for (id, key, cause) in sources {
            all[id.index()].insert(if graph.space(id).is_some() { key } else { 0 }, cause);
        }
        for id in graph.ids().skip(graph.source_count()) {
            let of = |input: SignalId, key: u64| {
                all[input.index()].get(&if graph.space(input).is_some() { key } else { 0 }).copied()
            };
            let any = |input: SignalId| all[input.index()].values().next().copied();
            let named = |mapping, key| group_of(engine.key_value(mapping, key).as_ref().or(unmapped(graph, mapping)));
            let each = |cause: &dyn Fn(u64) -> Option<SignalId>| {
                self.of(id).iter().filter_map(|&key| Some((key, cause(key)?))).collect()
            };
            all[id.index()] = match KeyLink::of(graph, id) {
                KeyLink::Aligned(inputs) => each(&|key| inputs.iter().find_map(|&input| of(input, key))),
                KeyLink::Gathers { members, picked } => each(&|_| picked.map_or(any(members), |key| of(members, key))),
                KeyLink::Groups { mapping, .. } if any(mapping).is_some() => each(&|_| any(mapping)),
                KeyLink::Groups { mapping, members } => {
                    all[members.index()].iter().rev().map(|(&key, &cause)| (named(mapping, key), cause)).collect()
                }
                KeyLink::LooksUp { mapping, choices } => each(&|key| {
                    let to = || Some(group_of(Some(&engine.key_value(mapping, key)?)));
                    of(mapping, key).or_else(|| match graph.space(choices[0]) {
                        Some(_) => of(choices[0], to()?),
                        None => of(*choices.get(usize::try_from(to()?).ok()?)?, 0),
                    })
                }),
            };
        }
        all.swap_remove(level.index())
    }
}

/// By signal. It means nothing for a plain one.
fn needed(
    graph: &Graph,
    level: SignalId,
    key: Option<u64>,
    pasts: &BTreeMap<SignalId, SourcePast>,
    from_ms: u64,
    named: &dyn Fn(SignalId, u64) -> Vec<u64>,
) -> Vec<NeededKeys> {
    let mut all = vec![Some(BTreeSet::new()); graph.len()];
    all[level.index()] = key.map(|key| [key].into());
    for id in graph.ids().skip(graph.source_count()).rev() {
        let own = all[id.index()].clone();
        let mut add = |input: SignalId, more: &NeededKeys| match (&mut all[input.index()], more) {
            (Some(known), Some(more)) => known.extend(more),
            (known, _) => *known = None,
        };
        match KeyLink::of(graph, id) {
            KeyLink::Aligned(inputs) => inputs.iter().for_each(|&input| add(input, &own)),
            KeyLink::Gathers { members, picked } => add(members, &picked.map(|key| [key].into())),
            KeyLink::LooksUp { mapping, choices } => {
                add(mapping, &own);
                add(choices[0], &own.map(|keys| keys.into_iter().flat_map(|key| named(mapping, key)).collect()));
            }
            KeyLink::Groups { mapping, members } => {
                // The keys that the mapping lacks have a group too.
                let groups = own.filter(|groups| !groups.contains(&group_of(unmapped(graph, mapping))));
                let keys = groups.map(|groups| {
                    let is_unkept = |key| pasts[&mapping].of_key(key).unkept().any(|times| times.end > from_ms);
                    let may_belong =
                        |&key: &u64| is_unkept(key) || named(mapping, key).iter().any(|it| groups.contains(it));
                    pasts[&mapping].keys().into_iter().filter(may_belong).collect()
                });
                [mapping, members].into_iter().for_each(|input| add(input, &keys));
            }
        }
    }
    all
}
