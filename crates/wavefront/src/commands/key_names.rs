//! Keys' names for the commands that work with types which have only numbers.

use crate::operator::Remote;
use anyhow::Result;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use serde_json::value::RawValue;
use std::collections::HashMap;
use wavefront_graph::limits::NAMES_PER_REQUEST_MAX;
use wavefront_graph::{AnyKey, Labels, Naming, Value};

/// The lists in which an answer's objects have a `key`.
const LISTS: [&str; 3] = ["updates", "readings", "steady"];
/// The fields that lead to those. Others may hold values of users' types.
const WAYS: [&str; 4] = ["signals", "alarm", "crossed", "why"];

/// Those that were in a route's answer.
#[derive(Default)]
pub struct KeyNames(HashMap<u64, AnyKey>);

impl KeyNames {
    pub fn split_off<T: DeserializeOwned>(answer: &RawValue) -> Result<(T, Self)> {
        let (mut names, mut json) = (Self::default(), serde_json::from_str(answer.get())?);
        names.take(&mut json);
        Ok((serde_json::from_str(&json.to_string())?, names))
    }

    fn take(&mut self, json: &mut Json) {
        json.as_array_mut().into_iter().flatten().for_each(|item| self.take(item));
        for (field, json) in json.as_object_mut().into_iter().flatten() {
            match json.as_str().filter(|_| field == "key").and_then(|text| text.parse::<AnyKey>().ok()) {
                Some(name) => *json = self.0.entry(name.key()).or_insert(name).key().into(),
                None if LISTS.iter().chain(&WAYS).any(|way| way == field) => self.take(json),
                None => {}
            }
        }
    }

    pub fn add(&mut self, key: AnyKey) {
        self.0.insert(key.key(), key);
    }

    /// A name is in quotes.
    pub fn of(&self, key: u64) -> String {
        self.0.get(&key).map_or_else(|| key.to_string(), |name| serde_json::json!(name).to_string())
    }
}

/// Asks a node for the names in values that were worked out here. Without one, the values keep their numbers.
pub struct Labeller {
    node: Option<Remote>,
    labels: Labels,
}

impl Labeller {
    pub fn new(node: Option<Remote>) -> Self {
        Self { node, labels: Labels::default() }
    }

    pub fn value(&mut self, naming: &Naming, value: &Value) -> Value {
        #[derive(Deserialize)]
        struct Answer {
            names: Vec<Option<AnyKey>>,
        }

        let Some(node) = self.node.as_ref().filter(|_| !naming.is_empty()) else { return value.clone() };
        self.labels.value(naming, value);
        for (space, keys) in self.labels.take_wanted() {
            for keys in keys.chunks(NAMES_PER_REQUEST_MAX) {
                let listed = Vec::from_iter(keys.iter().map(u64::to_string)).join(",");
                let answer =
                    node.answer::<Answer>(node.get("names").query("space", &space).query("keys", listed).call());
                // The cluster's graph may lack the names that the other has.
                let mut names = answer.into_iter().flat_map(|it| it.names).map(|name| name?.into_name());
                self.labels.learn(space.clone(), keys.iter().map(|&key| (key, names.next().flatten())));
            }
        }
        self.labels.value(naming, value)
    }
}
