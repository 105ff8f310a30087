//! What signals that are set up alike share.

use crate::model::kinds::Recipe;
use crate::model::kinds::{Kind, Migration};
use crate::types::error::excerpt;
use crate::types::guard::{Activity, isolate_for_a_writer, watched_if};
use crate::types::limits;
use crate::types::zones::Atlas;
use crate::{
    Data, Error, Graph, GraphError, Kinds, Merge, Result, SourceOptions, SourceSpec, Update, Value, ValueType,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(PartialEq)]
pub(crate) struct SourceSetup {
    pub value_type: ValueType,
    pub merge: Merge,
    pub initial: Value,
    pub options: SourceOptions,
    pub role: KeyRole,
}

/// What a source's values have to do with keys.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyRole {
    #[default]
    None,
    /// They are its keys' names.
    Names,
    /// They are keys of this space.
    MapsTo(String),
}

impl KeyRole {
    pub fn of(source: &SourceSpec, kinds: &Kinds) -> Self {
        let type_name = ValueType::KEY_NAME.name();
        match &source.maps_to {
            Some(space) => Self::MapsTo(space.clone()),
            None if source.value_type == type_name && kinds.find_type(type_name).is_err() => Self::Names,
            None => Self::None,
        }
    }

    pub fn maps_to(&self) -> Option<&str> {
        if let Self::MapsTo(space) = self { Some(space) } else { None }
    }
}

impl SourceSetup {
    pub fn new(
        kinds: &Kinds,
        type_name: &str,
        Merging { merge, options, role }: Merging,
        initial: Option<Value>,
    ) -> Result<Self> {
        if options.remember == Some(0) || options.ahead_ms > limits::AT_MS_MAX {
            return Err(Error::new("remember must be at least 1, and ahead_ms is in milliseconds"));
        }
        if role.maps_to().is_some() && (type_name != "int" || merge != Merge::Last) {
            return Err(Error::new("with `maps_to` it is a mapping, which has ints and the merge \"last\""));
        }
        if role == KeyRole::Names {
            return Self::of_names(kinds, Merging { merge, options, role }, initial);
        }
        let value_type = kinds.find_type(type_name)?;
        if merge != Merge::Last && value_type != i64::TYPE && value_type != f64::TYPE {
            return Err(Error::new(format!(
                "only int and float can be summed, so type {type_name} needs merge \"last\""
            )));
        }
        let initial = watched_if(value_type.is_custom(), Activity::Setup, || match initial {
            Some(value) => admit(value_type, value).map_err(|problem| Error::new(format!("initial: {problem}"))),
            None => value_type.default_value(),
        })?;
        Ok(Self { value_type, merge, initial, options, role })
    }

    fn of_names(kinds: &Kinds, Merging { merge, options, role }: Merging, given: Option<Value>) -> Result<Self> {
        let (value_type, initial) = (ValueType::KEY_NAME, ValueType::KEY_NAME.default_value()?);
        if kinds.find_type(value_type.name()).is_ok() {
            return Err(Error::new("it keeps keys' names, so no type of the program may be called \"name\""));
        }
        if merge != Merge::Last || options.ahead_ms > 0 || given.is_some_and(|given| given != initial) {
            return Err(Error::new("it keeps each key's first name, so it takes no merge, initial or ahead_ms"));
        }
        Ok(Self { value_type, merge, initial, options, role })
    }

    pub fn merging(&self) -> Merging {
        Merging { merge: self.merge, options: self.options, role: self.role.clone() }
    }

    /// The value of the source of this name before its first update.
    pub fn unwritten(&self, name: &str) -> Value {
        if self.options.starts_empty { Error::missing().into_value(name) } else { self.initial.clone() }
    }
}

/// A merge with its options. Without any, it is stored as format 1 stored the merge.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredMerging", into = "StoredMerging")]
pub(crate) struct Merging {
    pub merge: Merge,
    pub options: SourceOptions,
    pub role: KeyRole,
}

#[derive(Serialize, Deserialize)]
enum StoredMerging {
    Last,
    Sum,
    SumByKey,
    With(Merge, SourceOptions),
    /// These two have the merge `Last`, and came with version 6.
    Names(SourceOptions),
    MapsTo(SourceOptions, String),
}

impl From<Merging> for StoredMerging {
    fn from(Merging { merge, options, role }: Merging) -> Self {
        match (role, merge) {
            (KeyRole::Names, _) => Self::Names(options),
            (KeyRole::MapsTo(space), _) => Self::MapsTo(options, space),
            _ if options != SourceOptions::default() => Self::With(merge, options),
            (_, Merge::Last) => Self::Last,
            (_, Merge::Sum) => Self::Sum,
            (_, Merge::SumByKey) => Self::SumByKey,
        }
    }
}

impl From<StoredMerging> for Merging {
    fn from(stored: StoredMerging) -> Self {
        let plain = |merge| Self { merge, ..Self::default() };
        match stored {
            StoredMerging::Last => plain(Merge::Last),
            StoredMerging::Sum => plain(Merge::Sum),
            StoredMerging::SumByKey => plain(Merge::SumByKey),
            StoredMerging::With(merge, options) => Self { options, ..plain(merge) },
            StoredMerging::Names(options) => Self { options, merge: Merge::Last, role: KeyRole::Names },
            StoredMerging::MapsTo(options, space) => Self { options, merge: Merge::Last, role: KeyRole::MapsTo(space) },
        }
    }
}

/// A kind with its params.
#[derive(Clone)]
pub(crate) struct Setup {
    pub kind: Arc<Kind>,
    /// Of the kind's name and types: saved state fits only a kind with the same.
    pub kind_hash: u32,
    /// JSON.
    pub params: Arc<str>,
    pub recipe: Recipe,
    pub migrations: Vec<Migration>,
    /// Changes with the rules of the time zones in its params.
    pub zone_updates: u32,
}

impl Setup {
    pub fn new(kind: Arc<Kind>, params: &str, recipe: Recipe) -> Self {
        Self { kind_hash: kind.hash(), kind, params: params.into(), recipe, migrations: Vec::new(), zone_updates: 0 }
    }

    pub fn tuned(kinds: &Kinds, atlas: &mut Atlas, kind: &Arc<Kind>, params: &str) -> Result<Self> {
        let json = serde_json::from_str(params)?;
        let (recipe, zone_updates) = atlas.open(|| kind.codec.call(Activity::Setup, || (kind.tune)(&json, kind.codec)));
        Ok(Self { migrations: kinds.migrations_to(kind), zone_updates, ..Self::new(kind.clone(), params, recipe?) })
    }

    /// From what was stored of it.
    pub fn reopened(kinds: &Kinds, atlas: &mut Atlas, name: &str, kind_hash: u32, params: &str) -> Result<Self> {
        // Forms with the same types differ in their params, and the first that took them was chosen.
        let forms = kinds.forms(name)?.iter().filter(|form| form.hash() == kind_hash);
        let tuned = forms.map(|form| Self::tuned(kinds, atlas, form, params)).reduce(Result::or);
        tuned.unwrap_or_else(|| Err(Error::new(format!("{name} has other types"))))
    }

    /// Whether it has anything to lose: a field that is saved, or keys.
    pub fn has_state(&self) -> bool {
        self.recipe.starts_with_state() || self.kind.codec.has_data() || self.kind.output.is_keyed()
    }

    /// Whether its value follows from its inputs' values and the time alone.
    pub fn is_pure(&self) -> bool {
        !self.has_state() && self.kind.ports.iter().all(|port| port.reads_value)
    }

    pub(super) fn takes_floats(&self) -> bool {
        self.kind.ports.iter().any(|port| port.value_type == f64::TYPE)
    }

    pub(crate) fn params_json(&self) -> serde_json::Value {
        serde_json::from_str(&self.params).expect("params were written as JSON")
    }

    pub fn migration_from(&self, shape: u64) -> Option<&Migration> {
        self.migrations.iter().find(|migration| u64::from(migration.from) == shape)
    }
}

impl Kinds {
    /// Checks a value for a source of the named type as the cluster will, for a client that does not hold the graph.
    pub fn admit(&self, type_name: &str, value: Value) -> Result<Value, String> {
        admit(self.find_type(type_name).map_err(|error| error.to_string())?, value)
    }

    /// Each value in the form that its named type gives it, if any. A `Custom` type's code that hangs or crashes gives none.
    #[doc(hidden)]
    pub fn forms_of<'a>(&self, values: impl Iterator<Item = Option<(&'a str, Value)>>) -> Vec<Option<Value>> {
        let typed = |(type_name, value)| Some((self.find_type(type_name).ok()?, value));
        let values: Vec<_> = values.map(|named| named.and_then(typed)).collect();
        let (count, has_custom) = (values.len(), values.iter().flatten().any(|(value_type, _)| value_type.is_custom()));
        let forms = || values.into_iter().map(|it| it.and_then(|(of, value)| admit(of, value).ok())).collect();
        if has_custom { isolate_for_a_writer(forms).unwrap_or_else(|_| vec![None; count]) } else { forms() }
    }
}

impl Graph {
    /// Adds an update for its source. Only a source of numbers takes a series as it is.
    #[doc(hidden)]
    pub fn push_update(&self, updates: &mut Vec<Update>, update: Update) {
        match update.steps.is_none() || [i64::TYPE, f64::TYPE].contains(&self.value_type(update.source)) {
            true => updates.push(update),
            false => updates.extend(update.singles()),
        }
    }

    /// As [`admit`](Self::admit) for each update, and safe from a `Custom` type's code that hangs or crashes.
    pub fn admit_all(&self, updates: &mut [Update]) -> Result<(), GraphError> {
        let mut custom = Vec::new();
        for (place, update) in updates.iter_mut().enumerate() {
            let source = update.source;
            if self.keeps_names(source) {
                self.admit_name(update)?;
            }
            if !update.quality().is_actual() {
                self.admit_estimate(source)?;
            }
            let Some(value) = update.value.take() else {
                self.admit_withdrawal(source)?;
                continue;
            };
            match self.is_source(source) && !self.takes_int(source) && self.value_type(source).is_custom() {
                true => custom.push((place, self.value_type(source), value)),
                false => update.value = Some(self.admit(source, value)?),
            }
        }
        if custom.is_empty() {
            return Ok(());
        }
        let check =
            |(place, value_type, value)| admit(value_type, value).map(|it| (place, it)).map_err(|it| (place, it));
        let admitted = isolate_for_a_writer(move || custom.into_iter().map(check).collect::<Result<Vec<_>, _>>());
        let admitted = admitted.map_err(|error| GraphError::new(format!("a value cannot be read: {error}")))?;
        let refusal =
            |(place, problem): (usize, _)| GraphError::about("source", self.name(updates[place].source), problem);
        admitted.map_err(refusal)?.into_iter().for_each(|(place, value)| updates[place].value = Some(value));
        Ok(())
    }

    /// Whether it is a source that may be written an [estimate](crate::Quality) now.
    pub fn takes_estimates(&self, id: crate::SignalId) -> bool {
        self.is_source(id) && self.merge(id) != Merge::Sum && self.rule_set() >= crate::RuleSet::Six
    }

    fn admit_estimate(&self, source: crate::SignalId) -> Result<(), GraphError> {
        if !self.is_source(source) {
            return self.admit(source, Value::Int(0)).map(drop);
        }
        let problem = match self.merge(source) {
            _ if self.takes_estimates(source) => return Ok(()),
            Merge::Sum => "its updates are events, which nothing replaces, so it takes no estimates",
            _ => "estimates need version 6: upgrade every node, and run `wavefront upgrade finish`",
        };
        Err(GraphError::about("source", self.name(source), problem))
    }

    fn admit_withdrawal(&self, source: crate::SignalId) -> Result<(), GraphError> {
        if !self.is_source(source) {
            return self.admit(source, Value::Int(0)).map(drop);
        }
        let problem = "its updates are events, which cannot be withdrawn: send the opposite amount";
        if self.merge(source) == Merge::Sum {
            Err(GraphError::about("source", self.name(source), problem))
        } else {
            Ok(())
        }
    }
}

pub(super) fn admit(value_type: ValueType, value: Value) -> Result<Value, String> {
    if matches!(&value, Value::Json(text) if text.len() > limits::VALUE_BYTES_MAX) {
        return Err(format!("the value is over the limit of {} bytes", limits::VALUE_BYTES_MAX));
    }
    value_type.admit(value.clone()).map_err(|error| {
        let (value, error) = (excerpt(&value.to_string()), excerpt(&error.to_string()));
        format!("{value} is not of type {}: {error}", value_type.name())
    })
}
