//! The registry that turns the names in a graph file into code.

mod identity;
mod migration;
mod port;
mod recipe;
mod stored;

pub use identity::{Code, check_code};
pub(crate) use migration::{Migration, widening};
pub use port::Port;
pub(crate) use recipe::{Recipe, Tuning};
pub(crate) use stored::{StateMigration, Stored};

use crate::storage::state::Codec;
use crate::types::guard::{Activity, watched};
use crate::types::reflection::misread::{self, KnownTypes};
use crate::types::zones::{ZoneRules, Zones};
use crate::{Custom, Data, Error, Result, RuleSet, Traits, Value, ValueType};
use identity::{kind_entry, type_entry};
use std::any::TypeId;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::xxh3_64;

/// The reactor kinds and value types that a program knows. Cheap to clone.
#[derive(Clone)]
pub struct Kinds(Arc<Registry>, RuleSet);

#[derive(Clone, Default)]
struct Registry {
    kinds: BTreeMap<String, Vec<Arc<Kind>>>,
    /// The standard kinds that were others under past rules.
    past: BTreeMap<String, Vec<Arc<Kind>>>,
    types: BTreeMap<&'static str, ValueType>,
    /// Between Rust types: from, to.
    migrations: Vec<(TypeId, TypeId, StateMigration)>,
    /// Between value types, by their names: from, to.
    conversions: BTreeMap<(&'static str, &'static str), Conversion>,
    zones: Zones,
    /// The names of the code that came with Wavefront and was not replaced, as in [`Kinds::code_ids`].
    built_in: BTreeSet<String>,
    chunk_bytes: Option<usize>,
    /// Set by tests that play another release.
    rule_sets: Option<[RuleSet; 2]>,
    /// Every hello between nodes carries these.
    code_ids: OnceLock<Vec<(String, u64)>>,
}

pub(crate) type Conversion = Arc<dyn Fn(&Value) -> Result<Value> + Send + Sync>;

/// One Rust type under one name.
#[derive(Clone)]
pub(crate) struct Kind {
    pub name: String,
    pub rust_type: TypeId,
    pub version: u32,
    pub ports: Vec<Port>,
    pub output: ValueType,
    pub has_increments: bool,
    pub traits: Traits,
    pub codec: Codec,
    pub tune: Tune,
    pub named: fn(&crate::Graph, &str) -> Vec<crate::types::traits::Named>,
}

type Tune = Arc<dyn Fn(&serde_json::Value, Codec) -> Result<Recipe> + Send + Sync>;

impl Kinds {
    pub(crate) fn empty() -> Self {
        Self(Arc::default(), RuleSet::NEWEST)
    }

    /// Marks all that it has as code that came with Wavefront. `past` has the kinds as they were under past rules.
    pub(crate) fn built_in(mut self, past: &Self) -> Self {
        let built_in = self.names().map(kind_entry).chain(self.type_names().map(type_entry)).collect();
        let registry = self.edit();
        (registry.built_in, registry.past) = (built_in, past.0.kinds.clone());
        self
    }

    /// Marks one kind so, whose states are then saved as a standard kind's.
    pub(crate) fn with_built_in(mut self, name: &str) -> Self {
        let registry = self.edit();
        registry.built_in.insert(kind_entry(name));
        registry.kinds.get_mut(name).into_iter().flatten().for_each(|kind| Arc::make_mut(kind).codec = Codec::STANDARD);
        self
    }

    pub(crate) fn with_migration(mut self, from: TypeId, to: TypeId, state: StateMigration) -> Self {
        self.edit().migrations.push((from, to, state));
        self
    }

    pub(crate) fn without(mut self, name: &str) -> Self {
        self.edit().kinds.remove(name);
        self.edit().past.remove(name);
        self
    }

    /// Lets tests meet many chunks with little state. All nodes must have the same.
    #[doc(hidden)]
    #[must_use]
    pub fn with_chunk_bytes(mut self, bytes: usize) -> Self {
        self.edit().chunk_bytes = Some(bytes);
        self
    }

    #[cfg(feature = "rehearsal")]
    #[doc(hidden)]
    #[must_use]
    pub fn with_rule_sets(mut self, oldest: RuleSet, newest: RuleSet) -> Self {
        self.edit().rule_sets = Some([oldest, newest]);
        self
    }

    /// The oldest and the newest by which this program takes new writes. There is none between them.
    #[doc(hidden)]
    pub fn rule_sets(&self) -> [RuleSet; 2] {
        self.0.rule_sets.unwrap_or([RuleSet::OLDEST_SPOKEN, RuleSet::NEWEST])
    }

    /// The size at which tables cut their chunks.
    #[doc(hidden)]
    pub fn chunk_bytes(&self) -> usize {
        self.0.chunk_bytes.unwrap_or(crate::storage::chunk::CHUNK_BYTES)
    }

    pub(crate) fn with_form(mut self, kind: Kind) -> Self {
        let (registry, kind) = (self.edit(), Arc::new(kind));
        registry.built_in.remove(&kind_entry(&kind.name));
        registry.past.get_mut(&kind.name).into_iter().for_each(|forms| forms.push(kind.clone()));
        kind.types().for_each(|value_type| registry.add_type(value_type));
        registry.kinds.entry(kind.name.clone()).or_default().push(kind);
        self
    }

    /// Adds a type for sources that no kind mentions.
    #[must_use]
    pub fn value_type<T: Data>(mut self) -> Self {
        self.edit().add_type(T::TYPE);
        self
    }

    /// Lets a signal keep its value when a change of the graph gives it the type `New` in place of `Old`. Adds both
    /// types, which must have different names. An error or a panic refuses the change.
    #[must_use]
    pub fn type_migration<Old: Custom, New: Custom>(self, convert: fn(Old) -> Result<New>) -> Self {
        assert_ne!(Old::NAME, New::NAME, "the new type needs a name of its own");
        let conversion = move |value: &Value| watched(Activity::Run, || convert(Old::from_value(value)?)?.into_value());
        let mut kinds = self.value_type::<Old>().value_type::<New>();
        kinds.edit().conversions.insert((Old::NAME, New::NAME), Arc::new(conversion));
        kinds
    }

    /// Adds rules for a time zone, from a TZif file such as those in `/usr/share/zoneinfo`. They count if `version`
    /// sorts after that of the bundled IANA database, as `2027a` does after `2026c`.
    #[must_use]
    pub fn time_zone(mut self, name: &str, version: &str, tzif: &[u8]) -> Self {
        self.edit().zones.insert(name.to_ascii_lowercase(), ZoneRules::new(name, version, tzif.to_vec().into()));
        self
    }

    /// Fails if the work misread a value. Whatever it has changed must then be given up.
    #[doc(hidden)]
    pub fn reading_whole<T>(&self, work: impl FnOnce() -> T) -> Result<T, String> {
        misread::reading_whole(self.0.clone(), work)
    }

    pub(crate) fn zones(&self) -> &Zones {
        &self.0.zones
    }

    pub(crate) fn conversion(&self, from: ValueType, to: ValueType) -> Option<&Conversion> {
        self.0.conversions.get(&(from.name(), to.name()))
    }

    fn edit(&mut self) -> &mut Registry {
        let registry = Arc::make_mut(&mut self.0);
        registry.code_ids.take();
        registry
    }

    /// The kinds' names, sorted.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.kinds.keys().map(String::as_str)
    }

    /// The value types' names, sorted.
    pub fn type_names(&self) -> impl Iterator<Item = &'static str> {
        self.0.types.keys().copied()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Arc<Kind>> {
        self.0.kinds.values().flatten()
    }

    /// The same, with each standard name standing for the kind that these rules have.
    pub(crate) fn under(&self, rule_set: RuleSet) -> Self {
        Self(self.0.clone(), rule_set)
    }

    pub(crate) fn are_past(&self) -> bool {
        self.1.is_past()
    }

    pub(crate) fn forms(&self, name: &str) -> Result<&[Arc<Kind>]> {
        let past = self.0.past.get(name).filter(|_| self.1.is_past());
        past.or_else(|| self.0.kinds.get(name)).map(Vec::as_slice).ok_or_else(|| unknown("kind", name, self.names()))
    }

    pub(crate) fn find_type(&self, name: &str) -> Result<ValueType> {
        self.0.types.get(name).copied().ok_or_else(|| unknown("type", name, self.type_names()))
    }
}

impl Registry {
    fn add_type(&mut self, value_type: ValueType) {
        let Entry::Vacant(entry) = self.types.entry(value_type.name()) else { return };
        entry.insert(value_type);
        for forms in self.kinds.values_mut().filter(|forms| forms[0].traits.takes_any_type && value_type.is_custom()) {
            let mut form = Kind { output: value_type, ..Kind::clone(&forms[0]) };
            form.ports.last_mut().expect("it has an input").value_type = value_type;
            forms.push(form.into());
        }
    }
}

impl KnownTypes for Registry {
    fn named(&self, name: &str) -> Vec<ValueType> {
        let of_kinds = self.kinds.values().flatten().flat_map(|kind| kind.types()).map(|it| it.of_keys().unwrap_or(it));
        self.types.values().copied().chain(of_kinds).filter(|it| it.name() == name).collect()
    }
}

fn hash(described: &impl serde::Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(described).expect("text and numbers encode"))
}

fn unknown<'a>(what: &str, name: &str, known: impl Iterator<Item = &'a str>) -> Error {
    let (name, known) = (crate::types::error::excerpt(name), known.collect::<Vec<_>>().join(", "));
    Error::new(format!("unknown {what} {name:?}; this program has {known}"))
}

impl fmt::Debug for Kinds {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_list().entries(self.names()).finish()
    }
}

impl Kind {
    /// Of its inputs and its output.
    pub fn types(&self) -> impl Iterator<Item = ValueType> {
        self.ports.iter().map(|port| port.value_type).chain([self.output])
    }

    /// Such as `bill(int, int…) -> int`.
    pub fn signature(&self) -> String {
        let port = |port: &Port| format!("{}{}", port.value_type.name(), if port.is_list { "…" } else { "" });
        let ports: Vec<_> = self.ports.iter().map(port).collect();
        format!("{}({}) -> {}", self.name, ports.join(", "), self.output.name())
    }

    pub fn hash(&self) -> u32 {
        Self::hash_of(&self.signature())
    }

    pub fn hash_of(signature: &str) -> u32 {
        hash(&signature) as u32
    }

    /// The port of each of that many inputs.
    pub fn ports_for(&self, inputs: usize) -> Result<impl Iterator<Item = &Port>> {
        let singles = self.ports.iter().filter(|port| !port.is_list).count();
        let has_list = singles < self.ports.len();
        if has_list && inputs < singles.max(1) {
            return Err(Error::new(format!("{} takes at least {} input(s), not {inputs}", self.name, singles.max(1))));
        }
        if !has_list && inputs != singles {
            return Err(Error::new(format!("{} takes exactly {singles} input(s), not {inputs}", self.name)));
        }
        let list = self.ports.iter().position(|port| port.is_list).unwrap_or(singles);
        let place = move |input: usize| {
            if input < list { input } else { (input + 1).saturating_sub(inputs - singles).max(list) }
        };
        Ok((0..inputs).map(move |input| &self.ports[place(input)]))
    }
}

/// Of the forms' complaints about these params, that of the form which has read furthest. It is the one that was meant.
pub(crate) fn nearest_miss(errors: Vec<Error>, params: &str) -> Option<Error> {
    /// How each complaint would begin, in the order in which they can arise.
    fn list_paths(json: &serde_json::Value, path: String, paths: &mut Vec<String>) {
        let dot = if path.is_empty() { "" } else { "." };
        let fields = json.as_object().into_iter().flatten().map(|(name, it)| (it, format!("{path}{dot}{name}")));
        let items = json.as_array().into_iter().flatten().enumerate().map(|(nth, it)| (it, format!("{path}[{nth}]")));
        paths.push(format!("bad params: {path}: unknown field"));
        fields.chain(items).for_each(|(part, path)| list_paths(part, path, paths));
        paths.push(format!("bad params: {path}: "));
    }
    let mut paths = Vec::new();
    list_paths(&serde_json::from_str(params).unwrap_or_default(), String::new(), &mut paths);
    errors.into_iter().rev().max_by_key(|error| {
        let cause = error.to_string();
        paths.iter().position(|path| cause.starts_with(path)).unwrap_or(usize::MAX)
    })
}
