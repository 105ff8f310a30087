//! A graph as its file has it, in JSON or TOML.

use crate::model::graph::assemble;
use crate::model::graph::spaces::Spaces;
use crate::{Graph, GraphError, Kinds, limits};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::fmt;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use toml::de::{DeTable, DeValue};

pub(crate) const NOT_FINITE: &str = "a graph takes only finite numbers, and no NaN or infinity";

/// A graph that is not checked yet. [`Graph::new`](crate::Graph::new) checks it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GraphSpec {
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub keys: BTreeMap<String, KeySpaceSpec>,
    pub sources: Vec<SourceSpec>,
    pub reactors: Vec<ReactorSpec>,
    #[serde(skip)]
    pub origin: Origin,
}

/// A key space, which signals name in their `per`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySpaceSpec {
    /// About how many keys it will have. More still work.
    pub expected: u64,
    /// How long a reading can be added, corrected and priced anew.
    pub retain_days: u32,
    /// Into how many parts its keys are divided, for good. The default follows from `expected`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceSpec {
    pub name: String,
    /// The key space, if it is one source for each key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub per: Option<String>,
    /// The key space whose keys its values are, if it is a mapping.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maps_to: Option<String>,
    /// `int` unless given.
    #[serde(rename = "type", default = "int")]
    pub value_type: String,
    #[serde(default)]
    pub merge: Merge,
    /// Null stands for 0, false or the type's default.
    #[serde(default, skip_serializing_if = "serde_json::Value::is_null")]
    pub initial: serde_json::Value,
    /// These three are its [`SourceOptions`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub remember: Option<u32>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub ahead_ms: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub starts_empty: bool,
}

/// How a source treats readings, and the lack of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceOptions {
    /// How many readings of each key it remembers. The default depends on the size of the graph.
    pub remember: Option<u32>,
    /// It takes readings this far in advance, and holds them until their time.
    pub ahead_ms: u64,
    /// It has no value until its first update.
    pub starts_empty: bool,
}

impl SourceSpec {
    /// With the default options.
    pub fn new(name: impl Into<String>, value_type: &str, merge: Merge, initial: serde_json::Value) -> Self {
        let (name, value_type) = (name.into(), value_type.to_owned());
        let (per, maps_to) = (None, None);
        Self { name, per, maps_to, value_type, merge, initial, remember: None, ahead_ms: 0, starts_empty: false }
    }

    pub fn options(&self) -> SourceOptions {
        SourceOptions { remember: self.remember, ahead_ms: self.ahead_ms, starts_empty: self.starts_empty }
    }

    pub fn set_options(&mut self, options: SourceOptions) {
        SourceOptions { remember: self.remember, ahead_ms: self.ahead_ms, starts_empty: self.starts_empty } = options;
    }
}

fn is_default<T: Default + PartialEq>(field: &T) -> bool {
    *field == T::default()
}

fn int() -> String {
    "int".to_owned()
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReactorSpec {
    pub name: String,
    pub kind: String,
    /// The key space, if it is one reactor for each key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub per: Option<String>,
    #[serde(default)]
    pub inputs: Vec<String>,
    #[serde(default, skip_serializing_if = "serde_json::Value::is_null")]
    pub params: serde_json::Value,
}

/// How a source's updates make its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Merge {
    /// The latest update, or `initial` before the first.
    #[default]
    Last,
    /// `initial` plus every update so far.
    Sum,
    /// `initial` plus the latest update of each key.
    SumByKey,
}

impl GraphSpec {
    /// Reads TOML if the file's name ends in `.toml`, and JSON if it has another extension. Without one, the text tells.
    pub fn load(path: &Path) -> Result<Self, GraphError> {
        SpecText::load(path)?.parse()
    }

    pub fn from_json(text: &str) -> Result<Self, GraphError> {
        SpecText { file: None, text: text.to_owned(), is_toml: false }.parse()
    }

    pub fn from_toml(text: &str) -> Result<Self, GraphError> {
        SpecText { file: None, text: text.to_owned(), is_toml: true }.parse()
    }
}

impl Graph {
    /// The same as [`GraphSpec::load`] and [`Graph::new`], in a third of the memory for JSON.
    pub fn load(path: &Path, kinds: &Kinds) -> Result<Self, GraphError> {
        #[derive(Default, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        struct Entries<'a> {
            keys: BTreeMap<String, KeySpaceSpec>,
            #[serde(borrow)]
            sources: Vec<&'a RawValue>,
            reactors: Vec<&'a RawValue>,
        }

        let text = SpecText::load(path)?;
        let Some(Entries { keys, sources, reactors }) =
            serde_json::from_str(text.body()).ok().filter(|_| !text.is_toml)
        else {
            return Self::new(&text.parse()?, kinds);
        };
        let sources = sources.into_iter().map(|entry| text.parse_entry::<SourceSpec>(entry));
        let reactors = reactors.into_iter().map(|entry| text.parse_entry::<ReactorSpec>(entry));
        Spaces::declared(&keys, &Spaces::default())
            .and_then(|spaces| assemble::from_entries(spaces, sources, reactors, kinds, [].into()))
            .and_then(Self::fit_to_found)
            .map_err(|error| text.locate(error))
    }
}

#[expect(clippy::disallowed_types, reason = "a graph file is read before any wave")]
fn read(path: &Path) -> std::io::Result<String> {
    let file = std::fs::File::open(path)?;
    let too_large = || std::io::Error::other(format!("it is over the limit of {} bytes", limits::FILE_BYTES_MAX));
    if file.metadata()?.len() > limits::FILE_BYTES_MAX {
        return Err(too_large());
    }
    let mut bytes = Vec::new();
    if file.take(limits::FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 > limits::FILE_BYTES_MAX {
        return Err(too_large());
    }
    String::from_utf8(bytes).map_err(|_| std::io::Error::other("it is not UTF-8 text: save it as UTF-8"))
}

/// The text that a spec was read from, if any, so that errors can point at a line. Comparisons ignore it.
#[derive(Clone, Default)]
pub struct Origin(Option<Arc<SpecText>>);

impl Origin {
    pub fn text(&self) -> Option<&str> {
        self.0.as_ref().map(|text| text.body())
    }

    /// Adds the file, and the line that defines the signal at fault.
    pub(crate) fn locate(&self, error: GraphError) -> GraphError {
        let Some(text) = &self.0 else { return error };
        text.locate(error)
    }
}

impl PartialEq for Origin {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for Origin {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().and_then(|text| text.file.as_ref()).fmt(out)
    }
}

pub(crate) struct SpecText {
    file: Option<String>,
    text: String,
    is_toml: bool,
}

/// Just the names of a file, each with its place.
#[derive(Deserialize)]
#[serde(bound = "N: Deserialize<'de>")]
struct Outline<N> {
    #[serde(default)]
    sources: Vec<NamedSpec<N>>,
    #[serde(default)]
    reactors: Vec<NamedSpec<N>>,
}

#[derive(Deserialize)]
struct NamedSpec<N> {
    name: N,
}

impl<N> Outline<N> {
    fn names(self) -> impl DoubleEndedIterator<Item = N> {
        self.sources.into_iter().chain(self.reactors).map(|entry| entry.name)
    }
}

/// Where it is. A JSON value cannot hold it, and would become null, which stands for a default.
fn first_non_finite(value: &toml::Spanned<DeValue>) -> Option<usize> {
    match value.get_ref() {
        DeValue::Float(float) => (!float.as_str().parse().is_ok_and(f64::is_finite)).then_some(value.span().start),
        DeValue::Array(items) => items.iter().find_map(first_non_finite),
        DeValue::Table(table) => table.values().filter_map(first_non_finite).min(),
        _ => None,
    }
}

impl SpecText {
    pub fn load(path: &Path) -> Result<Self, GraphError> {
        let text = read(path).map_err(|error| GraphError::new(format!("cannot read {}: {error}", path.display())))?;
        // A pipe has no extension. Empty text is good TOML, but is what a program that failed leaves there.
        let looks_like_toml = text.trim_start_matches('\u{feff}').trim_start().starts_with(|first| first != '{');
        let is_toml = path.extension().map_or(looks_like_toml, |extension| extension.eq_ignore_ascii_case("toml"));
        Ok(Self { file: Some(path.display().to_string()), text, is_toml })
    }

    fn parse_entry<T: DeserializeOwned>(&self, entry: &RawValue) -> Result<T, GraphError> {
        serde_json::from_str(entry.get()).map_err(|error| {
            // Only an error from the whole text has the right line and column.
            GraphError::new(serde_json::from_str::<GraphSpec>(self.body()).err().unwrap_or(error).to_string())
        })
    }

    fn locate(&self, error: GraphError) -> GraphError {
        let line = error.signal().and_then(|name| self.offset_of(name)).map(|offset| self.line_at(offset));
        self.point(error, line)
    }

    fn body(&self) -> &str {
        self.text.trim_start_matches('\u{feff}')
    }

    fn parse(self) -> Result<GraphSpec, GraphError> {
        let spec = self.deserialize()?;
        Ok(GraphSpec { origin: Origin(Some(Arc::new(self))), ..spec })
    }

    pub fn deserialize<T: DeserializeOwned>(&self) -> Result<T, GraphError> {
        let parsed = if self.is_toml {
            self.deserialize_toml()
        } else {
            // The message ends in the line and column.
            serde_json::from_str(self.body()).map_err(|error| {
                let hint = "; it is read as JSON, which has no comments, and a TOML file's name must end in .toml";
                (format!("{error}{}", if error.is_syntax() && self.file.is_some() { hint } else { "" }), None)
            })
        };
        parsed.map_err(|(message, line)| self.point(GraphError::new(message), line))
    }

    fn deserialize_toml<T: DeserializeOwned>(&self) -> Result<T, (String, Option<usize>)> {
        let located = |error: toml::de::Error| (error.message().into(), error.span().map(|it| self.line_at(it.start)));
        let table = DeTable::parse(self.body()).map_err(located)?;
        match table.get_ref().values().filter_map(first_non_finite).min() {
            Some(offset) => Err((NOT_FINITE.into(), Some(self.line_at(offset)))),
            None => T::deserialize(toml::de::Deserializer::from(table)).map_err(located),
        }
    }

    fn point(&self, error: GraphError, line: Option<usize>) -> GraphError {
        match (&self.file, line) {
            (Some(file), Some(line)) => error.at(format!("{file}, line {line}")),
            (Some(file), None) => error.at(file),
            (None, Some(line)) => error.at(format!("line {line}")),
            (None, None) => error,
        }
    }

    fn line_at(&self, offset: usize) -> usize {
        self.body().bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1
    }

    /// Parses again, so that a good file does not pay for the places. Of duplicates, it gives the last.
    fn offset_of(&self, name: &str) -> Option<usize> {
        if self.is_toml {
            let outline: Outline<toml::Spanned<String>> = toml::from_str(self.body()).ok()?;
            Some(outline.names().rfind(|found| found.get_ref() == name)?.span().start)
        } else {
            let outline: Outline<&RawValue> = serde_json::from_str(self.body()).ok()?;
            let is_it = |raw: &&RawValue| serde_json::from_str::<String>(raw.get()).is_ok_and(|found| found == name);
            Some(outline.names().rfind(is_it)?.get().as_ptr().addr() - self.body().as_ptr().addr())
        }
    }
}
