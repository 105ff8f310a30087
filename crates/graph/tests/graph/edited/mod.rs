//! Cases that users met around an edit, each with its right value.

mod by_name;
mod corrections;
mod false_alarms;
mod forgotten;
mod levels;
mod moves;
mod prices;
mod set_back;
mod timelines;
mod unknowns;

use crate::rig::{Rig, reactor};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, RuleSet};

const QUARTER: u64 = 900_000;
const HOUR: u64 = 4 * QUARTER;
/// A noon in UTC.
const NOW: u64 = 1_799_236_800_000;

fn plain(name: &str, kind: &str, inputs: &[&str]) -> Json {
    reactor(name, kind, inputs, json!(null))
}

/// It shows the amounts of a running total, which go by their dates.
fn this_month(name: &str, total: &str) -> Json {
    reactor(name, "so_far", &[total], json!({"zone": "UTC", "period": "month"}))
}

/// Each call is a wave, a second after the last.
struct Site(Rig);

impl Site {
    /// A signal that is only a name is a `last` source.
    fn new(names: &[&str], signals: &[Json]) -> Self {
        let sources = names.iter().map(|name| json!({"name": name}));
        let mut rig = Rig::new(&Vec::from_iter(sources.chain(signals.iter().cloned())));
        rig.wave(NOW);
        Self(rig)
    }

    /// Reactors `a` and `all` have `meter`, and `b` has not.
    fn of_readers(kind: &str, params: Json) -> Self {
        let readers = [("a", "meter"), ("all", "meter"), ("b", "spare")];
        let readers = readers.map(|(name, input)| reactor(name, kind, &["other", input], params.clone()));
        Self::new(&["meter", "other", "spare"], &readers)
    }

    /// As `upgrade finish` does.
    fn raise(&mut self) -> &mut Self {
        let old = self.0.engine.graph();
        self.0.switch_to(Graph::decode(&old.encode(), old.kinds()).unwrap().under(RuleSet::NEWEST).into());
        self.wave()
    }

    fn now(&self) -> u64 {
        self.0.time_ms
    }

    fn wave(&mut self) -> &mut Self {
        self.0.wave(self.now() + 1000);
        self
    }

    fn update(&mut self, name: &str, key: u64, value: impl Into<Json>, at_ms: Option<u64>) -> &mut Self {
        self.0.reading(name, key, value, at_ms);
        self.wave()
    }

    fn write(&mut self, name: &str, value: impl Into<Json>) -> &mut Self {
        self.update(name, 0, value, None)
    }

    fn reading(&mut self, name: &str, value: impl Into<Json>, at_ms: u64) -> &mut Self {
        self.update(name, 0, value, Some(at_ms))
    }

    fn try_edit(&mut self, edit: Json, from_ms: Option<u64>) -> Result<&mut Self, String> {
        let edit = serde_json::from_value(edit).unwrap();
        self.0.try_edit(&edit, from_ms, self.now() + 1000).map_err(|refusal| refusal.to_string())?;
        Ok(self.wave())
    }

    #[track_caller]
    fn edit(&mut self, edit: Json, from_ms: Option<u64>) -> &mut Self {
        self.try_edit(edit, from_ms).unwrap()
    }

    #[track_caller]
    fn put(&mut self, reactors: &[Json]) -> &mut Self {
        self.edit(json!({"reactors": reactors}), None)
    }

    fn connect(&mut self, input: &str, name: &str, from_ms: Option<u64>) -> &mut Self {
        self.edit(json!({"rewire": [{"name": name, "add": [input]}]}), from_ms)
    }

    fn disconnect(&mut self, input: &str, name: &str, from_ms: Option<u64>) -> &mut Self {
        self.edit(json!({"rewire": [{"name": name, "remove": [input]}]}), from_ms)
    }

    /// Moves it from `a` to `b` in one edit.
    fn hand_over(&mut self, input: &str, from_ms: Option<u64>) -> &mut Self {
        self.edit(json!({"rewire": [{"name": "a", "remove": [input]}, {"name": "b", "add": [input]}]}), from_ms)
    }

    #[track_caller]
    fn numbers<const N: usize>(&self, names: [&str; N]) -> [f64; N] {
        names.map(|name| self.0.get(name).as_f64().unwrap_or_else(|| panic!("{name} is {}", self.0.get(name))))
    }
}
