//! `total_by_key`, and the form of a keyed value.

use super::kinds::{Verdict, View};
use super::number::Number;
use super::rules::growth::Part;
use super::rules::time::NEVER;
use serde_json::Value as Json;
use std::collections::BTreeMap;
use wavefront_graph::{Error, Value};

#[derive(Default)]
pub struct KeyTotals {
    totals: BTreeMap<u64, Number>,
    reach_ms: u64,
    /// As of the last output that was no error.
    shown: BTreeMap<u64, Value>,
    value: Option<Value>,
}

fn object<'a>(values: impl Iterator<Item = (&'a u64, &'a Value)>) -> String {
    let text = |value: &Value| serde_json::to_string(&value.as_json()).expect("a value is JSON");
    format!("{{{}}}", values.map(|(key, value)| format!("\"{key}\":{}", text(value))).collect::<Vec<_>>().join(","))
}

impl KeyTotals {
    pub fn judge(&mut self, view: &View) -> Verdict {
        self.totals.values_mut().filter(|_| view.books().is_afresh).for_each(|total| *total = Number::ZERO);
        if !view.is_start {
            let is_float = view.inputs().iter().any(|&input| super::is_float(view.graph, input));
            let add = |part: Part| *self.totals.entry(part.key).or_default() += part.value.to_float_if(is_float);
            view.books().new_growth(view.id, &mut self.reach_ms, &|_| NEVER, add);
        }
        if let Some(error) = view.input_error(0) {
            return Verdict::Is(self.value.insert(error).clone());
        }
        // The witness tells how floats are rounded, and whether a key is there whose readings came and went in one wave.
        let told: Json =
            view.witnessed.and_then(|value| serde_json::to_value(value.as_json()).ok()).unwrap_or_default();
        for key in told["changed"].as_object().into_iter().flatten().filter_map(|(key, _)| key.parse().ok()) {
            self.totals.entry(key).or_default();
        }
        let old = std::mem::take(&mut self.shown);
        for (&key, total) in &self.totals {
            let told = told["changed"].get(key.to_string()).map(Value::from_json).or_else(|| old.get(&key).cloned());
            let value =
                told.filter(|it| Number::of(it).is_some_and(|it| it.agrees_with(*total))).or_else(|| total.to_value());
            self.shown.insert(key, value.unwrap_or_else(|| Value::Error(Error::overflow().to_string().into())));
        }
        let changed = object(self.shown.iter().filter(|&(key, value)| old.get(key) != Some(value)));
        let json = match &self.value {
            Some(Value::Error(_)) => format!(r#"{{"error":null,"changed":{changed}}}"#),
            Some(value) if old == self.shown => return Verdict::Is(value.clone()),
            _ => format!(r#"{{"changed":{changed}}}"#),
        };
        Verdict::Is(self.value.insert(Value::Json(json.into())).clone())
    }

    pub fn snapshot(&self, keys: Option<&[u64]>) -> Value {
        let keys = object(self.shown.iter().filter(|(key, _)| keys.is_none_or(|keys| keys.contains(key))));
        Value::Json(match &self.value {
            Some(Value::Error(cause)) => format!(r#"{{"error":{},"keys":{keys}}}"#, serde_json::json!(**cause)).into(),
            _ => format!(r#"{{"keys":{keys}}}"#).into(),
        })
    }
}
