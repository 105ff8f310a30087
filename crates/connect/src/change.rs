//! Takes frames apart into what becomes one message or row.

use crate::Connector;
use crate::aside::Entry;
use crate::message::Message;
use anyhow::Result;
use serde_json::{Map, Value as Json};
use wavefront_client::Frame;
use wavefront_graph::Value;

/// What became of one signal, or one key of a keyed signal, in one wave.
pub struct Change<'a> {
    pub frame: &'a Frame,
    pub signal: &'a str,
    pub key: Option<u64>,
    /// None if it was removed.
    pub value: Option<Value>,
    /// The keys that the signal had before this wave are gone.
    pub clears_keys: bool,
}

pub fn changes(frames: &[Frame]) -> Result<Vec<Change<'_>>> {
    let mut changes = vec![];
    for frame in frames {
        let of = |signal, value| Change { frame, signal, key: None, value, clears_keys: false };
        changes.extend(frame.removed.iter().map(|signal| Change { clears_keys: true, ..of(signal, None) }));
        for (signal, value) in frame.iter() {
            let text = match value {
                Value::Json(text) if frame.value_type(signal) == Some("keyed") => text,
                _ => {
                    changes.push(of(signal, Some(value.clone())));
                    continue;
                }
            };
            // What is left without the keys is news if it says that they start afresh, or tells of an error.
            let mut rest: Map<String, Json> = serde_json::from_str(text)?;
            let keys: Map<_, _> = rest.values_mut().filter_map(Json::as_object_mut).flat_map(std::mem::take).collect();
            let clears_keys = rest.contains_key("keys");
            if clears_keys || rest.contains_key("error") {
                changes.push(Change { clears_keys, ..of(signal, Some(Value::from_json(&rest.into()))) });
            }
            for (key, json) in keys {
                let value = (!json.is_null()).then(|| Value::from_json(&json));
                changes.push(Change { key: Some(key.parse()?), ..of(signal, value) });
            }
        }
    }
    Ok(changes)
}

impl Change<'_> {
    /// The signal's name, and then its key if it has one.
    pub fn name(&self, separator: char) -> String {
        self.key.map_or_else(|| self.signal.into(), |key| format!("{}{separator}{key}", self.signal))
    }

    /// What a broker gets.
    pub fn json(&self) -> String {
        let (signal, Frame { wave, time_ms, .. }) = (Json::from(self.signal), self.frame);
        let key = self.key.map(|key| format!(r#""key":{key},"#)).unwrap_or_default();
        let rest = self.value.as_ref().map_or(r#""removed":true"#.into(), |value| format!(r#""value":{value}"#));
        format!(r#"{{"signal":{signal},{key}"wave":{wave},"time_ms":{time_ms},{rest}}}"#)
    }

    /// For a value that the broker can never take.
    pub fn set_aside(&self, connector: &Connector, topic: &str, cause: impl ToString) -> Result<()> {
        let message = Message { topic: topic.into(), payload: self.json().into(), ..Message::default() };
        connector.config.aside_file().append(&[Entry::new(&message, vec![cause.to_string()])])
    }
}
