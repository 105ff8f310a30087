//! Prints names in place of keys.

use super::{AnyKey, KeyName};
use crate::types::hashes::scatter;
use crate::{Members, Value};
use rustc_hash::FxHashMap;
use serde_json::value::RawValue;
use std::collections::BTreeMap;

/// The key spaces with names that a signal's output has keys of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Naming {
    /// That of its own keys.
    pub keys: Option<String>,
    /// That of the keys in its values, for a mapping or a `top`.
    pub values: Option<String>,
}

impl Naming {
    pub fn is_empty(&self) -> bool {
        self.keys.is_none() && self.values.is_none()
    }
}

/// The names for one answer. Print it once to learn which are [wanted](Self::take_wanted), and again with those.
#[derive(Default)]
pub struct Labels(BTreeMap<String, OfSpace>);

#[derive(Default)]
struct OfSpace {
    known: FxHashMap<u64, Option<KeyName>>,
    wanted: Vec<u64>,
}

impl Labels {
    /// By key space, the keys that were printed as numbers because nothing was known of them. They are in the order
    /// of their parts, so that a request for some of them touches few.
    pub fn take_wanted(&mut self) -> Vec<(String, Vec<u64>)> {
        let all = self.0.iter_mut().filter(|(_, own)| !own.wanted.is_empty());
        let take = |(space, own): (&String, &mut OfSpace)| {
            own.wanted.sort_unstable_by_key(|&key| scatter(key));
            own.wanted.dedup();
            (space.clone(), std::mem::take(&mut own.wanted))
        };
        all.map(take).collect()
    }

    pub fn learn(&mut self, space: String, names: impl IntoIterator<Item = (u64, Option<KeyName>)>) {
        self.0.entry(space).or_default().known.extend(names);
    }

    /// A key of this space, if that has names.
    pub fn key(&mut self, space: Option<&str>, key: u64) -> AnyKey {
        let Some(space) = space else { return key.into() };
        let own = match self.0.get_mut(space) {
            Some(own) => own,
            None => self.0.entry(space.into()).or_default(),
        };
        let known = own.known.get(&key).cloned();
        own.wanted.extend(known.is_none().then_some(key));
        known.flatten().map_or(key.into(), AnyKey::Name)
    }

    /// Takes a signal's output, or the value of one of its keys. With a name in it, it is JSON.
    pub fn value(&mut self, naming: &Naming, value: &Value) -> Value {
        match (value, naming.values.as_deref()) {
            _ if naming.is_empty() => value.clone(),
            (Value::Keys(keys), _) => self.keyed(naming, keys.field(), keys.iter()),
            (&Value::Int(key @ 0..), space) => {
                self.key(space, key as u64).name().map_or(Value::Int(key), KeyName::to_value)
            }
            (Value::Json(text), Some(space))
                if let Ok(ranked) = serde_json::from_str::<Vec<(u64, &RawValue)>>(text) =>
            {
                let ranked = Vec::from_iter(ranked.into_iter().map(|(key, size)| (self.key(Some(space), key), size)));
                Value::Json(serde_json::to_string(&ranked).expect("it was JSON").into())
            }
            _ => value.clone(),
        }
    }

    /// The same for the output of a signal with `per` that came as JSON.
    pub fn keyed_json(&mut self, naming: &Naming, value: &Value) -> Value {
        let Value::Json(text) = value else { return value.clone() };
        let output = serde_json::from_str::<BTreeMap<&str, Members>>(text).ok().and_then(|mut it| it.pop_first());
        let Some((field, Members(keys))) = output else { return value.clone() };
        let of_raw = |raw: &str| raw.parse().map_or_else(|_| Value::Json(raw.into()), Value::Int);
        self.keyed(naming, field, keys.into_iter().map(|(key, raw)| (key, Some(of_raw(raw.get())))))
    }

    fn keyed(&mut self, naming: &Naming, field: &str, keys: impl Iterator<Item = (u64, Option<Value>)>) -> Value {
        let mut json = format!("{{\"{field}\":{{").into_bytes();
        self.put_members(naming, keys, &mut json, &mut false);
        Value::Json((String::from_utf8(json).expect("JSON is UTF-8") + "}}").into())
    }

    /// Appends keys as members of a JSON object, and notes whether that has any.
    pub fn put_members(
        &mut self,
        naming: &Naming,
        keys: impl Iterator<Item = (u64, Option<Value>)>,
        json: &mut Vec<u8>,
        has_any: &mut bool,
    ) {
        for (key, value) in keys {
            json.extend(std::mem::replace(has_any, true).then_some(b','));
            self.put_field(naming.keys.as_deref(), key, json);
            let value = value.map(|value| self.value(naming, &value));
            serde_json::to_writer(&mut *json, &value.as_ref().map(Value::as_json)).expect("values are JSON");
        }
    }

    /// Appends a key as the name of a member, with its colon.
    pub fn put_field(&mut self, space: Option<&str>, key: u64, json: &mut Vec<u8>) {
        match self.key(space, key) {
            AnyKey::Number(key) => {
                json.push(b'"');
                serde_json::to_writer(&mut *json, &key).expect("a number is JSON");
                json.push(b'"');
            }
            name => serde_json::to_writer(&mut *json, &name).expect("text is JSON"),
        }
        json.push(b':');
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyDelta;

    #[test]
    fn keys_mapped_values_and_rankings_are_printed_with_the_names_of_their_own_spaces() {
        let name = |text: &str| text.parse::<AnyKey>().unwrap().into_name();
        let mapping = Naming { keys: Some("meter".into()), values: Some("feeder".into()) };
        let top = Naming { keys: None, values: Some("meter".into()) };
        let values = [(1, Some(&Value::Int(2))), (2, Some(&Value::Int(-1))), (3, None)];
        let (keys, ranked) = (Value::Keys(KeyDelta::changed(values)), Value::Json("[[2,0.5],[1,0.25]]".into()));
        let (as_json, mut labels) = (Value::Json(keys.to_string().into()), Labels::default());
        assert_eq!(labels.value(&mapping, &keys), as_json);
        let mut wanted = labels.take_wanted();
        wanted[1].1.sort();
        assert_eq!(wanted, [("feeder".into(), vec![2]), ("meter".into(), vec![1, 2, 3])]);

        labels.learn("meter".into(), [(1, name("a\"b")), (2, None), (3, name("error"))]);
        labels.learn("feeder".into(), [(2, name("F"))]);
        for printed in [labels.value(&mapping, &keys), labels.keyed_json(&mapping, &as_json)] {
            assert_eq!(printed.to_string(), r#"{"changed":{"a\"b":"F","2":-1,"error":null}}"#);
        }
        assert_eq!(labels.value(&top, &ranked).to_string(), r#"[[2,0.5],["a\"b",0.25]]"#);
        assert!(labels.take_wanted().is_empty());
    }
}
