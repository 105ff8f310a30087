//! The names that a file has for keys, where their key space keeps names.

use anyhow::{Result, anyhow, bail};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use wavefront_client::SignalInfo;
use wavefront_graph::{AnyKey, KeyName, NameTaken, Value, key_of};

/// By key space and key.
#[derive(Default)]
pub struct Names<'a>(BTreeMap<&'a str, FxHashMap<u64, KeyName>>);

impl<'a> Names<'a> {
    pub fn add(&mut self, space: &'a str, name: KeyName) -> Result<()> {
        let owner = self.0.entry(space).or_default().entry(name.key()).or_insert_with(|| name.clone());
        if *owner == name { Ok(()) } else { Err(NameTaken { name, owner: owner.clone() }.into()) }
    }

    /// Takes the text whose hash is a meter's key. With `--hash-keys`, that may be one which cannot be a name.
    pub fn add_hashed(&mut self, space: &'a str, text: &str, is_hashing_asked: bool) -> Result<()> {
        match text.parse() {
            Ok(AnyKey::Name(name)) => self.add(space, name),
            _ if is_hashing_asked => Ok(()),
            Ok(AnyKey::Number(key)) => bail!("the meter {text:?} may be the number {key}: write it so, or add --key"),
            Err(cause) => bail!("{cause}. Give that meter another with --key"),
        }
    }

    /// A cell that is no number, as the value of a source with `maps_to`.
    pub fn mapped(&mut self, source: &'a SignalInfo, text: &str) -> Option<Result<Value>> {
        let (space, key) = (source.naming.values.as_deref()?, key_of(text));
        if self.0.get(space).and_then(|names| names.get(&key)).is_some_and(|name| name.as_str() == text) {
            return Some(Ok(Value::Int(key as i64)));
        }
        let name = text.parse().map(AnyKey::into_name).transpose()?.map_err(|cause| anyhow!("the value {cause}"));
        Some(name.and_then(|name| self.add(space, name)).map(|()| Value::Int(key as i64)))
    }

    pub fn into_lists(self) -> BTreeMap<String, Vec<KeyName>> {
        self.0.into_iter().map(|(space, names)| (space.into(), names.into_values().collect())).collect()
    }
}
