//! Reads a route's answer that has names for keys into the types that have only numbers.

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use serde_json::value::RawValue;
use std::collections::HashMap;
use wavefront_graph::AnyKey;

/// The lists in which an answer's objects have a `key`.
const LISTS: [&str; 2] = ["updates", "readings"];
/// The fields that lead to those. Others may hold values of users' types.
const WAYS: [&str; 4] = ["signals", "alarm", "crossed", "why"];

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
