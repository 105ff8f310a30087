//! One way to run the drawn signals: by key, or with a plain signal for each key.

use super::KEYS;
use super::draw::{Signals, inputs};
use crate::keys::rig::KeyedRig;
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{Edit, Edited, Graph, GraphError, GraphSpec, Kinds, RuleSet, SeriesQuery, Value};

/// By signal and key: its value, and each statement by the end of its period.
pub type Results = BTreeMap<(String, u64, Option<u64>), Json>;

pub struct World {
    pub rig: KeyedRig,
    is_plain: bool,
}

/// Whether the plain form has it.
fn has_twin(signals: &Signals, name: &str) -> bool {
    let signal = &signals[name];
    let gathers = signal["kind"] == "group_sum" || signal["kind"] == "pick";
    !gathers && signal["per"] != "group" && inputs(signal).iter().all(|input| has_twin(signals, input))
}

fn shown(value: &Value) -> Json {
    value.is_error().then(|| println!("{value}"));
    if value.is_error() { "error".into() } else { serde_json::to_value(value.as_json()).unwrap() }
}

/// A signal or a `rewire` in a world's form.
fn forms(is_plain: bool, signals: &Signals, entry: &Json) -> Vec<Json> {
    let of_key = |key| {
        let (mut entry, rename) =
            (entry.clone(), |it: &mut Json| *it = format!("{}/{key}", it.as_str().unwrap()).into());
        rename(&mut entry["name"]);
        for list in ["inputs", "add"] {
            entry.get_mut(list).and_then(Json::as_array_mut).into_iter().flatten().for_each(rename);
        }
        entry.pointer_mut("/params/lines/0/of").into_iter().for_each(rename);
        entry.as_object_mut().unwrap().remove("per");
        entry
    };
    match is_plain {
        true => KEYS.into_iter().filter(|_| has_twin(signals, entry["name"].as_str().unwrap())).map(of_key).collect(),
        false => vec![entry.clone()],
    }
}

fn lists(signals: impl Iterator<Item = Json>) -> Json {
    let (reactors, sources): (Vec<_>, Vec<_>) = signals.partition(|it| it.get("kind").is_some());
    json!({"sources": sources, "reactors": reactors})
}

impl World {
    /// Without `retain_days` it is plain.
    pub fn new(signals: &Signals, retain_days: Option<u32>, rule_set: RuleSet) -> Result<Self, GraphError> {
        let is_plain = retain_days.is_none();
        let mut spec = lists(signals.values().flat_map(|it| forms(is_plain, signals, it)));
        if let Some(days) = retain_days {
            let space = |parts| json!({"expected": 100, "retain_days": days, "parts": parts});
            spec["keys"] = json!({"meter": space(2), "group": space(1)});
        }
        let graph = Graph::new(&serde_json::from_value::<GraphSpec>(spec).unwrap(), &Kinds::standard())?;
        Ok(Self { rig: KeyedRig::of(graph.under(rule_set)), is_plain })
    }

    pub fn uncut(self) -> Self {
        Self { rig: self.rig.uncut(), ..self }
    }

    pub fn edit(&self, old: &Signals, new: &Signals, rewire: &[Json]) -> Json {
        let [before, after] =
            [old, new].map(|all| Vec::from_iter(all.values().flat_map(|it| forms(self.is_plain, all, it))));
        let mut edit = lists(after.iter().filter(|it| !before.contains(it)).cloned());
        let removed = before.iter().filter(|old| after.iter().all(|it| it["name"] != old["name"]));
        edit["remove"] = removed.map(|it| it["name"].clone()).collect();
        edit["rewire"] = rewire.iter().flat_map(|it| forms(self.is_plain, new, it)).collect();
        edit
    }

    /// As a leader would, without making the edit.
    pub fn judge(&self, edit: &Json, from_ms: Option<u64>, now_ms: u64) -> Result<Edited, GraphError> {
        let (old, saved) = (self.rig.whole.graph(), BTreeMap::from_iter(self.rig.whole.save()));
        let edited = old.edited_from(&serde_json::from_value::<Edit>(edit.clone()).unwrap(), from_ms)?;
        edited.graph.settle_by(self.rig.wave + 1, now_ms, old, |was| saved.get(&was).cloned())?;
        Ok(edited)
    }

    pub fn write(&mut self, source: &str, key: u64, int: i64, at_ms: Option<u64>) {
        let (name, graph) =
            (if self.is_plain { format!("{source}/{key}") } else { source.into() }, self.rig.whole.graph());
        if graph.find(&name).is_some_and(|id| self.is_plain || graph.space(id).is_some() || key == KEYS[0]) {
            self.rig.write(&name, key, int, at_ms);
        }
    }

    /// A plain signal shows something before its first update, and a key does not.
    pub fn has_everywhere(&self, name: &str, key: u64) -> bool {
        let (graph, id) = (self.rig.whole.graph(), self.rig.id(name));
        (graph.space(id).is_none() || self.rig.whole.key_value(id, key).is_some())
            && graph.inputs(id).iter().all(|&input| self.has_everywhere(graph.name(input), key))
    }

    /// For the plain one.
    pub fn has_the_dates_of(&self, keyed: &Self) -> bool {
        let dates =
            |graph: &Graph, id| BTreeSet::from_iter(graph.dated().wires(id).iter().map(|it| (it.from_ms, it.until_ms)));
        let graph = self.rig.whole.graph();
        let twin = |id| keyed.rig.id(graph.name(id).rsplit_once('/').unwrap().0);
        graph.ids().skip(graph.source_count()).all(|id| dates(graph, id) == dates(keyed.rig.whole.graph(), twin(id)))
    }

    pub fn results(&self) -> Results {
        let (engine, mut results) = (&self.rig.whole, Results::new());
        let graph = engine.graph();
        for id in graph.ids() {
            let mut add = |key, end_ms, json| {
                let twin = graph.name(id).rsplit_once('/').filter(|_| self.is_plain);
                let (name, key) = twin.map_or((graph.name(id), key), |(name, key)| (name, key.parse().unwrap()));
                results.insert((name.into(), key, end_ms), json);
            };
            if !graph.is_source(id) && graph.closes_periods(id) {
                let mut extract = engine.extract(&SeriesQuery::new(graph, id, None, 0..u64::MAX / 4, None).unwrap());
                let mut place = Some(Default::default());
                while let Some((page, next)) = place.map(|place| extract.page(place).unwrap()) {
                    for (key, row) in page.keys.iter().flat_map(|(key, rows)| rows.iter().map(|row| (*key, row))) {
                        add(key, row.statement.map(|(end_ms, _)| end_ms), shown(&row.value));
                    }
                    place = next;
                }
            } else if graph.space(id).is_none() {
                add(0, None, shown(engine.value(id).unwrap()));
            } else {
                let keys = KEYS.into_iter().chain([0, 1, u64::MAX]);
                keys.for_each(|key| engine.key_value(id, key).iter().for_each(|it| add(key, None, shown(it))));
            }
        }
        // Whether a key or a period without amounts shows at all depends on when it was first heard of.
        results.retain(|_, json| json.as_f64() != Some(0.0));
        results
    }
}
