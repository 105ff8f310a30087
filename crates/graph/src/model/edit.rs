//! A change of a graph that names only what differs.

use crate::model::spec::SpecText;
use crate::{GraphError, KeySpaceSpec, ReactorSpec, Reverting, SourceSpec};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use std::path::Path;

/// What [`Graph::edited`](crate::Graph::edited) does to a graph. New signals come after those that there are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Edit {
    /// Each of these key spaces is added, or takes the place of the one with its name, whose parts it keeps.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub keys: BTreeMap<String, KeySpaceSpec>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub remove_keys: Vec<String>,
    /// Each of these and of `reactors` is added, or takes the place of the signal with its name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<SourceSpec>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reactors: Vec<ReactorSpec>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub remove: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rewire: Vec<Rewire>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub retune: Vec<Retune>,
    /// These of `reactors` start afresh, though their new kind could take over their state.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub afresh: Vec<String>,
    /// Only a node sets it, from the log of changes.
    #[doc(hidden)]
    #[serde(skip)]
    pub reverting: Option<Reverting>,
}

/// Takes inputs out of a reactor's list, and adds others at its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rewire {
    pub name: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remove: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub add: Vec<String>,
    /// Inputs, each with the one that takes its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replace: BTreeMap<String, String>,
}

/// Sets some of a reactor's params, and leaves the others. Null takes one out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retune {
    pub name: String,
    pub params: Map<String, Value>,
}

impl Edit {
    /// Reads JSON or TOML, as [`GraphSpec::load`](crate::GraphSpec::load) does.
    pub fn load(path: &Path) -> Result<Self, GraphError> {
        SpecText::load(path)?.deserialize()
    }
}
