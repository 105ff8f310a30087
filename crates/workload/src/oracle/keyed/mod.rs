//! Judges the signals that rest on keys: each key's value in each wave, against what the facts give from scratch.
//!
//! | | |
//! |---|---|
//! | `retention` | which readings may be set aside as too old |
//! | `amounts`, `quotes` | one key's growth, and its prices and mappings |
//! | `strays` | where a divisor rounds what came while the clocks were behind |
//! | `sums` | that growth by periods, kept until a fact behind it changes |
//! | `values`, `statements`, `series`, `levels` | what a key may show |
//! | `twins` | the same for other kinds, by a plain engine for each key |
//!
//! The values themselves are the witness's, so the first that is not allowed is the oracle's [`fault`](super::Oracle::fault).

mod amounts;
mod levels;
mod quotes;
mod retention;
mod series;
mod statements;
mod strays;
mod sums;
mod twins;
mod values;

pub use amounts::{Share, Walk};
pub use retention::limits_of;
pub use strays::StrayPlace;

use super::doubts::Doubt;
use super::rules::Facts;
use super::rules::time::{Moment, NEVER, Onset};
use retention::Retention;
use statements::Statements;
use std::collections::{BTreeMap, BTreeSet};
use sums::{Memo, Sums};
use twins::Twins;
use wavefront_graph::{Engine, Graph, KeyDelta, SignalId, Update, Value, WaveTime};

/// What the witness shows of one signal with `per`.
#[derive(Clone, Default)]
pub struct Shown {
    pub values: BTreeMap<u64, Value>,
    last_change: Option<Value>,
    /// The keys that have come in this wave.
    new_keys: Vec<u64>,
}

/// A wave, once all its facts and values are in. A plain signal's only key is 0.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub graph: &'a Graph,
    pub facts: &'a Facts,
    pub now: Moment,
    /// Of the plain signals.
    pub values: &'a [Value],
    pub shown: &'a [Shown],
    pub doubts: &'a [Doubt],
    pub onsets: &'a [Onset],
    pub stray_place: StrayPlace,
}

#[derive(Default)]
pub struct KeyJudge {
    retention: Retention,
    memo: Memo,
    twins: Twins,
    /// The last that fitted, of the keys that have needed another than the first.
    stray_places: BTreeMap<(SignalId, u64), StrayPlace>,
    statements: BTreeMap<(SignalId, u64), Statements>,
    /// By space, the keys that have been written to or grouped into.
    keys: BTreeMap<String, BTreeSet<u64>>,
    /// Those of all spaces together.
    pub members: BTreeSet<u64>,
    pub quarantined: BTreeSet<(SignalId, u64)>,
    pub fault: Option<String>,
}

impl Shown {
    /// Gives the last change, with rising keys.
    pub fn hear(&mut self, witness: &Engine, id: SignalId) -> Value {
        let all = || witness.key_values(id).flat_map(|(_, values)| values.iter());
        self.new_keys.clear();
        if all().count() != self.values.len() || all().any(|(key, value)| self.values.get(&key) != Some(value)) {
            let old = std::mem::replace(&mut self.values, all().map(|(key, value)| (key, value.clone())).collect());
            let keys = BTreeSet::from_iter(old.keys().chain(self.values.keys()).copied());
            self.new_keys.extend(keys.iter().filter(|key| !old.contains_key(key)));
            let changed = keys.into_iter().filter(|key| old.get(key) != self.values.get(key));
            self.last_change = Some(Value::Keys(KeyDelta::changed(changed.map(|key| (key, self.values.get(&key))))));
        }
        self.last_change.clone().unwrap_or_else(|| Value::Keys(KeyDelta::none()))
    }

    /// As for a plain signal, an edit that makes floats of its ints does not change them.
    pub fn widened(mut self) -> Self {
        for value in self.values.values_mut() {
            if let Value::Int(int) = *value {
                *value = Value::Float(int as f64);
            }
        }
        self
    }

    pub fn snapshot(&self, keys: Option<&[u64]>) -> Value {
        let wanted = self.values.iter().filter(|(key, _)| keys.is_none_or(|keys| keys.contains(key)));
        Value::Keys(KeyDelta::whole(wanted.map(|(&key, value)| (key, value))))
    }
}

impl KeyJudge {
    pub fn new(graph: &Graph) -> Self {
        Self { twins: Twins::of(graph), ..Self::default() }
    }

    /// A cluster may have let go of any signal's amounts from before this time.
    pub fn horizon_ms(&self, graph: &Graph) -> u64 {
        graph.ids().map(|id| self.retention.horizon_ms(graph, id)).max().unwrap_or(0)
    }

    pub fn shares(&self, scene: Scene, id: SignalId, group: u64) -> BTreeMap<u64, Option<Value>> {
        let walk = Walk { scene, members: &self.members, is_open: false.into() };
        let share = |&member: &u64| {
            let sums = Sums::of(&walk, id, group, Share::Member(member), |_| (0, NEVER));
            let amount = Some(sums.amount(NEVER)).filter(|_| sums.unpriced.is_empty());
            (!sums.is_open && !amount.is_some_and(|it| it.is_zero()))
                .then(|| (member, amount.and_then(|it| it.to_value())))
        };
        self.members.iter().filter_map(share).collect()
    }

    /// The updates that count as facts, one for each reading. The witness has run the wave.
    pub fn admit(
        &mut self,
        graph: &Graph,
        (witness, facts): (&Engine, &Facts),
        wave: u64,
        time: WaveTime,
        updates: Vec<Update>,
    ) -> Vec<Update> {
        for update in &updates {
            graph.per(update.source).map(|space| self.keys.entry(space.into()).or_default().insert(update.key));
        }
        let (admitted, fault) = self.retention.admit(graph, (witness, facts), Moment::of_wave(wave, time), updates);
        self.twins.step(graph, wave, time, &admitted);
        self.fault = self.fault.take().or(fault);
        admitted
    }

    pub fn carry(&mut self, old: &Graph, new: &Graph) {
        let heirs = BTreeMap::from_iter(new.ids().filter_map(|id| Some((new.predecessor(id, old)?, id))));
        let carried = std::mem::take(&mut self.statements).into_iter();
        self.statements = carried.filter_map(|((was, key), it)| Some(((*heirs.get(&was)?, key), it))).collect();
        self.quarantined = self.quarantined.iter().filter_map(|(was, key)| Some((*heirs.get(was)?, *key))).collect();
        self.twins.carry(old, new);
        self.memo = Memo::default();
        self.stray_places.clear();
    }

    pub fn judge(&mut self, scene: Scene) {
        let graph = scene.graph;
        self.memo.forget_what_is_outdated(scene);
        if self.fault.is_some() {
            return;
        }
        for id in graph.ids().filter(|&id| graph.rests_on_keys(id)) {
            let keys = match graph.per(id) {
                Some(space) => {
                    let keys = self.keys.entry(space.into()).or_default();
                    keys.extend(scene.groups(id));
                    self.members.extend(&*keys);
                    Vec::from_iter(keys.iter().copied())
                }
                None => vec![0],
            };
            let stranger = scene.shown[id.index()].new_keys.iter().find(|key| !keys.contains(key));
            let judged = match stranger {
                Some(&key) => Err((key, "nothing has that key".into())),
                None => keys
                    .into_iter()
                    .try_for_each(|key| self.judge_in_any_order(scene, id, key).map_err(|why| (key, why))),
            };
            if let Err((key, why)) = judged {
                let (name, kind) = (graph.name(id), graph.kind(id));
                let shown = scene.shown_of(id, key).map_or("absent".into(), Value::to_string);
                let which = graph.per(id).map_or(String::new(), |_| format!("key {key} of "));
                self.fault = Some(format!("a {kind} has a wrong value; {which}{name:?} is {shown}, but {why}"));
                return;
            }
        }
    }

    /// A value behind a divided group must be exact for one of the [places](StrayPlace).
    fn judge_in_any_order(&mut self, scene: Scene, id: SignalId, key: u64) -> Result<(), String> {
        if !self.memo.divides_groups(scene, id) {
            return self.judge_key(scene, id, key);
        }
        let statements = self.statements.get(&(id, key)).cloned().unwrap_or_default();
        let stray_place = self.stray_places.get(&(id, key)).copied().unwrap_or_default();
        self.judge_key(Scene { stray_place, ..scene }, id, key).or_else(|fault| {
            let fits = |&stray_place: &StrayPlace| {
                self.memo.forget(id, key);
                self.statements.insert((id, key), statements.clone());
                self.judge_key(Scene { stray_place, ..scene }, id, key).is_ok()
            };
            let found = scene.stray_places().find(fits).ok_or(fault)?;
            self.stray_places.insert((id, key), found);
            Ok(())
        })
    }
}

impl<'a> Scene<'a> {
    pub fn shown_of(self, id: SignalId, key: u64) -> Option<&'a Value> {
        match self.graph.space(id) {
            Some(_) => self.shown[id.index()].values.get(&key),
            None => Some(&self.values[id.index()]),
        }
    }

    pub fn kind(self, id: SignalId) -> &'a str {
        super::standard_kind(self.graph, id)
    }

    /// Whether it is a `group_sum` or a `pick`.
    fn is_gathering(self, id: SignalId) -> bool {
        matches!(self.kind(id), "group_sum" | "pick")
    }

    /// Every group that a mapping of this `group_sum` has named.
    fn groups(self, id: SignalId) -> BTreeSet<u64> {
        let mappings = self.facts.definitions[id.index()].price.iter().filter(|_| self.kind(id) == "group_sum");
        let mappings = mappings.flat_map(|steps| steps.all()).filter(|mapping| mapping.index() < self.graph.len());
        let named = |&mapping: &SignalId| {
            let entries = self.facts.written[mapping.index()].meters.values().flat_map(|it| it.entries.items());
            let values = entries.filter_map(|entry| entry.value.as_ref()).chain([self.graph.initial(mapping)]);
            values.map(|value| quotes::target(Some(value))).chain([None]).map(amounts::group_or_none)
        };
        mappings.flat_map(named).collect()
    }
}
