//! Finds the source and the key for what a file calls a meter.

use super::numbers::Numbers;
use super::options::{Options, matching};
use super::{excerpt, parsed};
use anyhow::{Context, Result, bail, ensure};
use std::collections::HashMap;
use wavefront_client::{SignalInfo, is_key_name, key_of};
use wavefront_graph::SignalId;

#[derive(Clone, Copy)]
pub struct Meter<'a> {
    pub source: &'a SignalInfo,
    /// `None` if the file gives none.
    pub key: Option<u64>,
}

pub struct Meters<'a> {
    options: &'a Options,
    signals: HashMap<&'a str, &'a SignalInfo>,
    /// The name, and the key's cell unless that is a number, of the meter that has each source and key.
    owners: HashMap<(SignalId, u64), (String, String)>,
}

impl<'a> Meters<'a> {
    pub fn new(options: &'a Options, signals: &'a [SignalInfo]) -> Self {
        let signals = signals.iter().map(|signal| (signal.name.as_str(), signal)).collect();
        Self { options, signals, owners: HashMap::new() }
    }

    /// `name` is a row's source, a column's name or a NEM12 channel. It is empty if the file names no meters.
    pub fn source(&self, name: &str) -> Result<&'a SignalInfo> {
        let told = matching(&self.options.map, name.trim()).or(self.options.source.as_ref());
        let told = told.map(|template| template.replace("{}", name.trim()));
        let wanted = told.as_deref().unwrap_or(name);
        let Some(&signal) = self.signals.get(wanted).or_else(|| self.signals.get(wanted.trim())) else {
            let lower = wanted.trim().to_lowercase();
            let hint = match self.signals.keys().filter(|other| other.to_lowercase() == lower).min() {
                Some(other) => format!(", but it has {other:?}: letter case counts in names"),
                None if told.is_some() || name.trim().is_empty() => String::new(),
                None => ": give this meter one with --source or --map, or leave it out with --only or --ignore".into(),
            };
            bail!("the graph has no source {}{hint}", excerpt(wanted));
        };
        ensure!(signal.is_source, "{} is a reactor, and only sources can be written", excerpt(wanted));
        Ok(signal)
    }

    /// Refuses a meter whose readings would be taken for another's.
    pub fn find(&mut self, name: &str, key_cell: &str, numbers: Numbers) -> Result<Meter<'a>> {
        let source = self.source(name)?;
        let name = name.trim();
        let is_named = is_key_name(key_cell);
        let label = if key_cell.is_empty() { name } else { key_cell };
        let key = match matching(&self.options.key, label) {
            Some(&key) => Some(key),
            None if key_cell.is_empty() && self.shares_source(name) => self.hashed(name),
            None if is_named => Some(self.hashed(key_cell).with_context(|| {
                format!("the meter {} needs a number: add --key '{key_cell}=1', or --hash-keys", excerpt(key_cell))
            })?),
            None => parsed(key_cell, "key", |text| numbers.whole(text))?,
        };
        let own = (name, if is_named { key_cell } else { "" });
        let owner = self.owners.entry((source.id, key.unwrap_or(0))).or_insert_with(|| (own.0.into(), own.1.into()));
        let quoted = |(name, key): (&str, &str)| excerpt(format!("{name} {key}").trim());
        ensure!(
            (owner.0.as_str(), owner.1.as_str()) == own,
            "{} and {} would both be key {} of {:?}: part them with --map METER=SOURCE, --key METER=KEY or \
             --hash-keys, or choose one with --only",
            quoted((&owner.0, &owner.1)),
            quoted(own),
            key.unwrap_or(0),
            source.name
        );
        Ok(Meter { source, key })
    }

    /// Whether the flags send this meter to a source that others may go to as well.
    fn shares_source(&self, name: &str) -> bool {
        let told = matching(&self.options.map, name).or(self.options.source.as_ref());
        !name.is_empty() && told.is_some_and(|template| !template.contains("{}"))
    }

    fn hashed(&self, name: &str) -> Option<u64> {
        self.options.hash_keys.then(|| key_of(name))
    }
}
