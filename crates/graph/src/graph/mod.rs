//! A checked graph, in a compact form that every node holds.

pub(crate) mod assemble;
pub mod change;
mod codec;
pub mod limits;
mod order;
mod packed;
pub(crate) mod partition;
pub mod pattern;
mod select;
pub(crate) mod tables;

use crate::error::excerpt;
use crate::kinds::Kind;
use crate::runner::{Migration, Recipe};
use crate::{GraphError, GraphSpec, Kinds, Merge, ReactorSpec, SignalId, SourceSpec, Value, ValueType};
use packed::{InputLists, NameReader, Names};
use std::fmt;
use std::sync::Arc;
use tables::Lists;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Sources and reactors whose names, kinds, params and types fit together, with no cycle.
///
/// Sources keep the order of the spec. So do reactors, except that each comes after its inputs.
pub struct Graph {
    kinds: Kinds,
    names: Names,
    source_count: usize,
    /// See [`Graph::class`].
    class_of: Vec<u32>,
    /// For each class, its place in `source_setups` or `setups`.
    setup_of: Vec<u32>,
    source_setups: Vec<SourceSetup>,
    setups: Vec<Setup>,
    inputs: InputLists,
    /// By class.
    readers: Lists<SignalId>,
}

#[derive(PartialEq)]
pub(crate) struct SourceSetup {
    pub value_type: ValueType,
    pub merge: Merge,
    pub initial: Value,
}

/// A kind with its params.
#[derive(Clone)]
pub(crate) struct Setup {
    pub kind: Arc<Kind>,
    /// Of the kind's name and types: saved state fits only a kind with the same.
    pub kind_hash: u32,
    /// JSON.
    pub params: Arc<str>,
    pub recipe: Arc<dyn Recipe>,
    /// From the other kinds with these hashes.
    pub migrations: Vec<(u32, Migration)>,
}

impl Setup {
    pub fn new(kind: Arc<Kind>, params: &str, recipe: Arc<dyn Recipe>) -> Self {
        Self { kind_hash: kind.hash(), kind, params: params.into(), recipe, migrations: Vec::new() }
    }

    pub fn migration_from(&self, shape: u64) -> Option<&Migration> {
        self.migrations.iter().find(|(from, _)| u64::from(*from) == shape).map(|(_, migration)| migration)
    }
}

impl Graph {
    /// Checks a spec. An error names the signal at fault, and its line if the spec was read from text.
    pub fn new(spec: &GraphSpec, kinds: &Kinds) -> Result<Self, GraphError> {
        assemble::from_entries(spec.sources.iter().map(Ok), spec.reactors.iter().map(Ok), kinds)
            .map_err(|error| spec.origin.locate(error))
    }

    /// The number of signals.
    pub fn len(&self) -> usize {
        self.names.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// All signals, rising.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = SignalId> + DoubleEndedIterator + Clone + use<> {
        (0..self.len() as u32).map(SignalId)
    }

    /// All kinds of the program that checked this graph, used or not.
    pub fn kinds(&self) -> &Kinds {
        &self.kinds
    }

    pub fn source_count(&self) -> usize {
        self.source_count
    }

    #[inline]
    pub fn is_source(&self, id: SignalId) -> bool {
        id.index() < self.source_count
    }

    /// Unpacks the names around it for good. To look at all of them, use [`Graph::each_name`].
    #[inline]
    pub fn name(&self, id: SignalId) -> &str {
        self.names.get(id.index())
    }

    /// Visits all signals, rising.
    pub fn each_name(&self, mut each: impl FnMut(SignalId, &str)) {
        let mut names = NameReader::new(self.names.packed());
        self.ids().for_each(|id| each(id, names.next().expect("every signal has a name")));
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<SignalId> {
        self.names.find(name).map(SignalId)
    }

    /// In the order listed, repeats included. A source has none. Like [`Graph::name`], it unpacks a page for good.
    #[inline]
    pub fn inputs(&self, id: SignalId) -> &[SignalId] {
        id.index().checked_sub(self.source_count).map_or(&[], |reactor| self.inputs.get(reactor))
    }

    #[inline]
    pub fn input_count(&self, id: SignalId) -> usize {
        id.index().checked_sub(self.source_count).map_or(0, |reactor| self.inputs.count(reactor))
    }

    /// Signals of one class have the same setup and the same readers, so what follows from those can be held once.
    /// Classes are numbered in the order of their first signals, and none has both sources and reactors.
    #[inline]
    pub fn class(&self, id: SignalId) -> usize {
        self.class_of[id.index()] as usize
    }

    /// The reactors that read this signal, rising, each once.
    #[inline]
    pub fn readers(&self, id: SignalId) -> &[SignalId] {
        self.readers.get(self.class(id))
    }

    /// A reactor's kind, or `source`.
    pub fn kind(&self, id: SignalId) -> &str {
        if self.is_source(id) { "source" } else { &self.setup(id).kind.name }
    }

    pub fn value_type(&self, id: SignalId) -> ValueType {
        if self.is_source(id) { self.source_setup(id).value_type } else { self.setup(id).kind.output }
    }

    /// # Panics
    /// If the signal is a reactor.
    pub fn merge(&self, source: SignalId) -> Merge {
        self.source_setup(source).merge
    }

    /// # Panics
    /// If the signal is a reactor.
    pub fn initial(&self, source: SignalId) -> &Value {
        &self.source_setup(source).initial
    }

    /// A guess at the time that one evaluation takes.
    pub fn cost_hint_ns(&self, id: SignalId) -> u64 {
        const SOURCE_NS: u64 = 10;
        if self.is_source(id) { SOURCE_NS } else { self.setup(id).recipe.cost_ns(self.input_count(id)) }
    }

    /// Finds a source that a client names.
    #[inline]
    pub fn source(&self, name: &str) -> Result<SignalId, GraphError> {
        let id = self.find(name).ok_or_else(|| GraphError::about("source", name, "the graph has no such source"))?;
        self.check_source(id)?;
        Ok(id)
    }

    /// Checks a value that a client writes, and gives the form in which the source holds it.
    #[inline]
    pub fn admit(&self, source: SignalId, value: Value) -> Result<Value, GraphError> {
        self.check_source(source)?;
        let value_type = self.source_setup(source).value_type;
        if matches!(value, Value::Int(_)) && value_type.name() == "int" {
            return Ok(value);
        }
        admit(value_type, value).map_err(|problem| GraphError::about("source", self.name(source), problem))
    }

    #[inline]
    fn check_source(&self, id: SignalId) -> Result<(), GraphError> {
        if self.is_source(id) { Ok(()) } else { Err(self.not_a_source(id)) }
    }

    #[cold]
    fn not_a_source(&self, id: SignalId) -> GraphError {
        if id.index() < self.len() {
            GraphError::about("reactor", self.name(id), "only sources can be written")
        } else {
            GraphError::new(format!("the graph has no source number {}", id.0))
        }
    }

    /// Those of [`Kinds::code_ids`] that this graph uses. A node needs the same to run it.
    pub fn code_ids(&self) -> Vec<(String, u64)> {
        let kinds = self.setups.iter().map(|setup| setup.kind.name.as_str()).collect();
        self.kinds.code_ids_of(&kinds, &self.source_setups.iter().map(|setup| setup.value_type.name()).collect())
    }

    /// A spec from which [`Graph::new`] makes this graph again, with the same ids.
    pub fn to_spec(&self) -> GraphSpec {
        let mut spec = GraphSpec::default();
        for id in self.ids() {
            let name = self.name(id).to_owned();
            if self.is_source(id) {
                let SourceSetup { value_type, merge, initial } = self.source_setup(id);
                let initial = serde_json::to_value(initial.as_json()).expect("an admitted value is JSON");
                spec.sources.push(SourceSpec {
                    name,
                    value_type: value_type.name().to_owned(),
                    merge: *merge,
                    initial,
                });
            } else {
                let inputs = self.inputs(id).iter().map(|&input| self.name(input).to_owned()).collect();
                let params = serde_json::from_str(&self.setup(id).params).expect("params were written as JSON");
                spec.reactors.push(ReactorSpec { name, kind: self.kind(id).to_owned(), inputs, params });
            }
        }
        spec
    }

    pub(crate) fn role(&self, id: SignalId) -> &'static str {
        if self.is_source(id) { "source" } else { "reactor" }
    }

    #[inline]
    pub(crate) fn source_setup(&self, source: SignalId) -> &SourceSetup {
        &self.source_setups[self.setup_of[self.class_of[..self.source_count][source.index()] as usize] as usize]
    }

    pub(crate) fn setup(&self, reactor: SignalId) -> &Setup {
        assert!(!self.is_source(reactor), "{} is a source, not a reactor", self.name(reactor));
        &self.setups[self.setup_of[self.class(reactor)] as usize]
    }

    /// A hash of a reactor's kind, params and inputs, which means the same in another graph.
    pub(crate) fn wiring(&self, reactor: SignalId) -> u32 {
        let params = xxh3_64_with_seed(self.setup(reactor).params.as_bytes(), self.shape(reactor));
        let add = |hash, &input| xxh3_64_with_seed(self.name(input).as_bytes(), hash ^ self.shape(input));
        self.inputs(reactor).iter().fold(params, add) as u32
    }

    /// A hash of a source's type and merge, or of a reactor's kind. State carries over only to the same shape.
    pub(crate) fn shape(&self, id: SignalId) -> u64 {
        if self.is_source(id) {
            xxh3_64(self.value_type(id).name().as_bytes()) ^ self.merge(id) as u64
        } else {
            self.setup(id).kind_hash.into()
        }
    }
}

fn admit(value_type: ValueType, value: Value) -> Result<Value, String> {
    if matches!(&value, Value::Json(text) if text.len() > limits::VALUE_BYTES_MAX) {
        return Err(format!("the value is over the limit of {} bytes", limits::VALUE_BYTES_MAX));
    }
    value_type.admit(value.clone()).map_err(|error| {
        let (value, error) = (excerpt(&value.to_string()), excerpt(&error.to_string()));
        format!("{value} is not of type {}: {error}", value_type.name())
    })
}

impl fmt::Debug for Graph {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Graph({} sources, {} reactors)", self.source_count, self.len() - self.source_count)
    }
}
