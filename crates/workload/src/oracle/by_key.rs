//! `total_by_key`, and the form of a keyed value.

use super::Signals;
use super::signals::amounts;
use std::collections::BTreeMap;
use wavefront_graph::{Error, Graph, SignalId, Value};

#[derive(Default)]
pub struct TotalByKey {
    totals: BTreeMap<u64, i128>,
    /// As JSON, as of the last output that was no error.
    shown: BTreeMap<u64, String>,
    value: Option<Value>,
}

fn object<'a>(values: impl Iterator<Item = (&'a u64, &'a String)>) -> String {
    format!("{{{}}}", values.map(|(key, json)| format!("\"{key}\":{json}")).collect::<Vec<_>>().join(","))
}

impl TotalByKey {
    pub fn step(&mut self, graph: &Graph, id: SignalId, signals: &Signals, error: Option<&Value>) -> Value {
        let listed = graph.inputs(id).iter().flat_map(|&input| signals.changes_of(graph, input));
        for change in listed.chain(signals.amends_of(id).iter().map(|amend| amend.change.clone())) {
            let total = self.totals.entry(change.key).or_default();
            *total +=
                amounts(change).map(|it| i128::from(it.value) * if it.is_taken_back { -1 } else { 1 }).sum::<i128>();
        }
        if let Some(error) = error {
            return self.value.insert(error.clone()).clone();
        }
        let overflow = |_| Value::Error(Error::overflow().to_string().into());
        let json =
            |(&key, &total): (_, &i128)| (key, i64::try_from(total).map_or_else(overflow, Value::Int).to_string());
        let old = std::mem::replace(&mut self.shown, self.totals.iter().map(json).collect());
        let changed = object(self.shown.iter().filter(|&(key, json)| old.get(key) != Some(json)));
        let json = match &self.value {
            Some(Value::Error(_)) => format!(r#"{{"error":null,"changed":{changed}}}"#),
            Some(value) if old == self.shown => return value.clone(),
            _ => format!(r#"{{"changed":{changed}}}"#),
        };
        self.value.insert(Value::Json(json.into())).clone()
    }

    pub fn snapshot(&self, keys: Option<&[u64]>) -> Value {
        let keys = object(self.shown.iter().filter(|(key, _)| keys.is_none_or(|keys| keys.contains(key))));
        Value::Json(match &self.value {
            Some(Value::Error(cause)) => format!(r#"{{"error":{},"keys":{keys}}}"#, serde_json::json!(**cause)).into(),
            _ => format!(r#"{{"keys":{keys}}}"#).into(),
        })
    }
}
