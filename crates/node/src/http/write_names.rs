//! The names in the body of a write.

use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::collections::BTreeMap;
use wavefront_graph::{AnyKey, Graph, KeyName, SignalId, Value};

/// Its text is judged later, so that a bad name is `invalid` and not `malformed`.
pub enum KeyJson<'a> {
    Number(u64),
    Text(Cow<'a, str>),
}

/// The names that a batch has been given so far.
pub struct Given<'a> {
    graph: &'a Graph,
    /// By the source that they are written to, and by whether they are its values.
    names: BTreeMap<(&'a str, bool), Vec<KeyName>>,
}

impl<'a> Given<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        Self { graph, names: BTreeMap::new() }
    }

    #[inline]
    pub fn key(&mut self, source: &'a str, json: &KeyJson) -> Result<u64, String> {
        let key = match json {
            KeyJson::Number(key) => return Ok(*key),
            KeyJson::Text(text) => {
                text.parse::<AnyKey>().map_err(|cause| format!("the update for {source:?}: {cause}"))?
            }
        };
        self.note((source, false), key.name().cloned());
        Ok(key.key())
    }

    /// `None` unless it is a text for a source with `maps_to`.
    #[inline]
    pub fn mapped(&mut self, source: &'a str, json: &RawValue) -> Option<Result<Value, String>> {
        json.get().starts_with('"').then(|| self.graph.maps_to(self.graph.find(source)?))??;
        let mapped = AnyKey::mapped(&serde_json::from_str::<String>(json.get()).ok()?);
        Some(mapped.map_err(|cause| format!("the value for {source:?}: {cause}")).map(|(int, name)| {
            self.note((source, true), name);
            Value::Int(int)
        }))
    }

    fn note(&mut self, place: (&'a str, bool), name: Option<KeyName>) {
        name.into_iter().for_each(|name| self.names.entry(place).or_default().push(name));
    }

    /// Fails if the graph has nowhere to keep one of them.
    pub fn by_name_source(self) -> Result<BTreeMap<SignalId, Vec<KeyName>>, String> {
        let (graph, mut all) = (self.graph, BTreeMap::<_, Vec<_>>::new());
        for ((source, is_value), names) in self.names {
            let id = graph.source(source).map_err(|error| error.to_string())?;
            let space = if is_value { graph.maps_to(id) } else { graph.per(id) };
            let keeper = space.and_then(|space| graph.name_source(space).ok());
            all.entry(keeper.ok_or_else(|| format!("source {source:?}: {}", names[0].unasked_for()))?)
                .or_default()
                .extend(names);
        }
        Ok(all)
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for KeyJson<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either;

        impl<'de> Visitor<'de> for Either {
            type Value = KeyJson<'de>;

            fn expecting(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                out.write_str("u64 or a name")
            }

            fn visit_u64<E>(self, key: u64) -> Result<Self::Value, E> {
                Ok(KeyJson::Number(key))
            }

            fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
                Ok(KeyJson::Text(text.into()))
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
                Ok(KeyJson::Text(text.to_owned().into()))
            }
        }

        deserializer.deserialize_any(Either)
    }
}
