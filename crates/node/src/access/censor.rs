//! Keeps errors and the status from telling a token of signals and keys that it may not read.
//!
//! An error spreads with its text, which names the signal in which it arose, and the keys by which it reached a group.

use super::Caller;
use serde_json::Value as Json;
use std::sync::Arc;
use wavefront_core::{Frame, Status};
use wavefront_graph::{Graph, GraphError, KeyDelta, RowPage, SignalId, Value};

const WITHHELD: &str = "the cause lies in a signal that this token may not read";

#[derive(Clone)]
pub struct Censor(Caller);

impl Censor {
    /// `None` for one who may read all.
    pub fn of(caller: &Caller) -> Option<Self> {
        (!caller.may_read("*")).then(|| Self(caller.clone()))
    }

    /// What to show in place of this error of the signal, if it tells too much.
    fn cause(&self, graph: &Graph, signal: SignalId, cause: &str) -> Option<Arc<str>> {
        match graph.error_within(signal, cause, |name| self.0.may_read(name)) {
            Some(shown) => (shown != cause).then(|| shown.into()),
            None => Some(format!("{}: {WITHHELD}", graph.name(signal)).into()),
        }
    }

    fn value(&self, graph: &Graph, signal: SignalId, value: &Value) -> Option<Value> {
        match value {
            Value::Error(cause) => self.cause(graph, signal, cause).map(Value::Error),
            Value::Keys(keys) => KeyDelta::reworded(keys, |cause| self.cause(graph, signal, cause)).map(Value::Keys),
            Value::Json(text) if has_error(graph, signal, value) => {
                let mut output: Json = serde_json::from_str(text).ok()?;
                let reword = |cause: &mut Json| {
                    let shown = cause.as_str().and_then(|text| self.cause(graph, signal, text));
                    shown.into_iter().for_each(|shown| *cause = (*shown).into());
                };
                for field in output.as_object_mut()?.values_mut() {
                    reword(field);
                    let keys = field.as_object_mut().into_iter().flat_map(|keys| keys.values_mut());
                    let errors = keys.filter_map(|it| it.as_object_mut().filter(|it| it.len() == 1)?.get_mut("error"));
                    errors.for_each(reword);
                }
                Some(Value::Json(output.to_string().into()))
            }
            _ => None,
        }
    }

    /// `None` if it may be shown as it is.
    pub fn frame(&self, frame: &Frame) -> Option<Frame> {
        let mut shown = None;
        for (nth, (signal, value)) in frame.values.iter().enumerate() {
            if let Some(value) = self.value(frame.program.graph(), *signal, value) {
                shown.get_or_insert_with(|| frame.clone()).values[nth].1 = value;
            }
        }
        shown
    }

    /// What to say in its place, if it would name signals beyond the token.
    pub fn refusal_of_series(&self, graph: &Graph, signal: SignalId) -> Option<GraphError> {
        let is_shown = match graph.is_computed_level(signal) {
            true => self.0.may_read(graph.name(graph.obstacle_to_series(signal)?.0)),
            false => graph.rounding_problem(signal)?.names.iter().all(|name| self.0.may_read(name)),
        };
        (!is_shown).then(|| GraphError::new(format!("{:?} has no series: {WITHHELD}", graph.name(signal))))
    }

    pub fn rows(&self, graph: &Graph, signal: SignalId, page: &mut RowPage) {
        for row in page.keys.iter_mut().flat_map(|(_, rows)| rows).filter(|row| row.value.is_error()) {
            self.value(graph, signal, &row.value).into_iter().for_each(|shown| row.value = shown);
        }
    }
}

pub fn status(status: Status, caller: &Caller) -> Status {
    match caller.may_read("*") {
        true => status,
        false => status.naming_only(|signal| caller.may_read(signal), |sink| caller.owns(sink)),
    }
}

/// It may also hold for a keyed output that has none.
pub fn has_error(graph: &Graph, signal: SignalId, value: &Value) -> bool {
    match value {
        Value::Keys(keys) => keys.has_error(),
        Value::Json(text) => graph.value_type(signal).is_keyed() && text.contains(r#""error":""#),
        other => other.is_error(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Grant;
    use wavefront_graph::{GraphSpec, Kinds};

    #[test]
    fn an_error_names_nothing_beyond_the_token() {
        let spec = r#"{"sources": [{"name": "secret", "merge": "sum"}, {"name": "public/a"}, {"name": "public/a: b"}],
            "reactors": [{"name": "public/keys", "kind": "total_by_key", "inputs": ["secret"]}]}"#;
        let graph = Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap();
        let read = vec!["public/a".into(), "public/keys".into()];
        let censor = Censor::of(&Arc::new(Grant { read, ..Grant::default() })).unwrap();
        let shown = |name, value: Value| {
            let value = censor.value(&graph, graph.find(name).unwrap(), &value).unwrap_or(value);
            serde_json::to_string(&value.as_json()).unwrap()
        };
        let undated =
            "public/a: it has no right value, since dated readings move secret, and a level's changes have no dates; x";
        for (cause, expected) in [
            ("secret: no value", WITHHELD),
            ("key 777 of key 778 of secret: no value", WITHHELD),
            ("public/a: b: no value", WITHHELD),
            (undated, WITHHELD),
            ("public/keys: its mapping names signal 777, but the last is 1", WITHHELD),
            ("key 777 of public/a: no value", "public/a: no value"),
            ("public/a: overflow: too large", "public/a: overflow: too large"),
        ] {
            let error = Value::Error(cause.into());
            let output = serde_json::json!({"error": cause, "keys": {"1": {"error": cause}, "2": 5}});
            for text in [
                shown("public/a", Value::Keys(KeyDelta::whole([(1, &error), (2, &Value::Int(5))]))),
                shown("public/keys", Value::Json(output.to_string().into())),
                shown("public/a", error.clone()),
            ] {
                assert!(text.contains(expected) && !text.contains("secret") && !text.contains("777"), "{text}");
            }
        }
    }
}
