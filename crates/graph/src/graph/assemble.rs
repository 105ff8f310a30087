//! Checks signals one by one and packs them into a graph. Specs and encoded graphs both come through here.

use super::packed::{InputLists, Names};
use super::partition::{Classes, Partition};
use super::tables::Lists;
use super::{Graph, Setup, SourceSetup, limits, order};
use crate::error::excerpt;
use crate::kinds::Kind;
use crate::{Data, Error, GraphError, Kinds, Merge, ReactorSpec, Result, SignalId, SourceSpec, Value, ValueType};
use std::borrow::Borrow;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

/// Takes a spec's entries one at a time, so that a large file's need not all be held.
pub(crate) fn from_entries(
    sources: impl ExactSizeIterator<Item = Result<impl Borrow<SourceSpec>, GraphError>>,
    reactors: impl ExactSizeIterator<Item = Result<impl Borrow<ReactorSpec>, GraphError>>,
    kinds: &Kinds,
) -> Result<Graph, GraphError> {
    let mut assembly = Assembly::new(kinds, sources.len() + reactors.len())?;
    let mut source_setups = BTreeMap::new();
    for source in sources {
        let source = source?;
        let SourceSpec { name, value_type, merge, initial } = source.borrow();
        let setup = match source_setups.entry((value_type.clone(), *merge as u8, initial.to_string())) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let initial = (!initial.is_null()).then(|| Value::from_json(initial));
                let setup = assembly.source_setup(value_type, *merge, initial);
                *new.insert(setup.map_err(|problem| GraphError::about("source", name, problem))?)
            }
        };
        assembly.source(name, setup)?;
    }
    assembly.index_names()?;
    let mut listing = order::Listing::new();
    for reactor in reactors {
        listing.push(reactor?.borrow(), &assembly.graph.names)?;
    }
    listing.sort(assembly.graph.len(), |listed, inputs| {
        assembly.reactor(&listed.name, &listed.kind, &listed.params, inputs)
    })?;
    assembly.finish()
}

/// Takes all sources, then the reactors, each after its inputs.
pub(super) struct Assembly<'a> {
    kinds: &'a Kinds,
    graph: Graph,
    /// By the kind's address and the params.
    setups: BTreeMap<usize, BTreeMap<Arc<str>, u32>>,
    /// A signal's root is twice its setup, plus one for a reactor. Its labels are its readers.
    partition: Partition,
    /// Each signal's place in `types`.
    type_of: Vec<u16>,
    types: Vec<ValueType>,
    name_bytes: usize,
    edges: usize,
}

impl<'a> Assembly<'a> {
    pub fn new(kinds: &'a Kinds, signals: usize) -> Result<Self, GraphError> {
        if signals > limits::SIGNALS_MAX {
            let limit = limits::SIGNALS_MAX;
            return Err(GraphError::new(format!("the graph has {signals} signals, over the limit of {limit}")));
        }
        let graph = Graph {
            kinds: kinds.clone(),
            names: Names::with_capacity(signals),
            source_count: 0,
            class_of: Vec::new(),
            setup_of: Vec::new(),
            source_setups: Vec::new(),
            setups: Vec::new(),
            inputs: InputLists::new(),
            readers: Lists::new(),
        };
        let (partition, type_of) = (Partition::with_capacity(signals), Vec::with_capacity(signals));
        Ok(Self {
            kinds,
            graph,
            setups: BTreeMap::new(),
            partition,
            type_of,
            types: Vec::new(),
            name_bytes: 0,
            edges: 0,
        })
    }

    pub fn source_setup(&mut self, type_name: &str, merge: Merge, initial: Option<Value>) -> Result<u32> {
        let value_type = self.kinds.find_type(type_name)?;
        if merge != Merge::Last && value_type != i64::TYPE && value_type != f64::TYPE {
            return Err(Error::new(format!(
                "only int and float can be summed, so type {type_name} needs merge \"last\""
            )));
        }
        let initial = match initial {
            Some(value) => {
                super::admit(value_type, value).map_err(|problem| Error::new(format!("initial: {problem}")))?
            }
            None => value_type.default_value()?,
        };
        self.graph.source_setups.push(SourceSetup { value_type, merge, initial });
        Ok(self.graph.source_setups.len() as u32 - 1)
    }

    pub fn source(&mut self, name: &str, setup: u32) -> Result<(), GraphError> {
        let value_type = self.graph.source_setups[setup as usize].value_type;
        self.signal(name, 2 * setup, value_type).map_err(|problem| GraphError::about("source", name, problem))?;
        self.graph.source_count += 1;
        Ok(())
    }

    pub fn reactor(&mut self, name: &str, kind: &str, params: &str, inputs: &[SignalId]) -> Result<(), GraphError> {
        self.try_reactor(name, kind, params, inputs).map_err(|problem| GraphError::about("reactor", name, problem))
    }

    fn try_reactor(&mut self, name: &str, kind: &str, params: &str, inputs: &[SignalId]) -> Result<()> {
        let (id, setup) = (self.graph.len() as u32, self.choose_form(kind, params, inputs)?);
        self.edges += inputs.len();
        if self.edges > limits::EDGES_MAX {
            return Err(Error::new(format!("all inputs together pass the limit of {}", limits::EDGES_MAX)));
        }
        self.signal(name, 2 * setup + 1, self.graph.setups[setup as usize].kind.output)?;
        self.graph.inputs.push(inputs);
        inputs.iter().for_each(|input| self.partition.label_once(input.index(), id));
        Ok(())
    }

    fn signal(&mut self, name: &str, root: u32, value_type: ValueType) -> Result<()> {
        check_name(name)?;
        self.name_bytes += name.len();
        if self.name_bytes > limits::NAMES_BYTES_MAX {
            return Err(Error::new(format!("all names together pass the limit of {} bytes", limits::NAMES_BYTES_MAX)));
        }
        self.graph.names.push(name);
        let place = self.types.iter().position(|&known| known == value_type).unwrap_or(self.types.len());
        self.types.extend((place == self.types.len()).then_some(value_type));
        self.type_of.push(place as u16);
        self.partition.push(root);
        Ok(())
    }

    /// If no form fits, the complaint is about params where the types of some form fit, and else about types.
    fn choose_form(&mut self, kind: &str, params: &str, inputs: &[SignalId]) -> Result<u32> {
        let (mut bad_params, mut bad_types) = (None, None);
        for form in self.kinds.forms(kind)? {
            if let Err(error) = self.check_types(form, inputs) {
                bad_types = Some(error);
                continue;
            }
            match self.tune(form, params) {
                Ok(setup) => return self.graph.setups[setup as usize].recipe.check(inputs.len()).map(|()| setup),
                Err(error) => _ = bad_params.get_or_insert(error),
            }
        }
        Err(bad_params.or(bad_types).expect("a kind has at least one form"))
    }

    fn check_types(&self, form: &Kind, inputs: &[SignalId]) -> Result<()> {
        let mut checked = None;
        for (port, &input) in form.ports_for(inputs.len())?.zip(inputs) {
            let (place, found) = (self.type_of[input.index()], self.types[self.type_of[input.index()] as usize]);
            let pair = Some((std::ptr::from_ref(port), place));
            if std::mem::replace(&mut checked, pair) != pair && !found.feeds(port.value_type) {
                let (input, found, wanted) = (excerpt(self.graph.name(input)), found.name(), port.value_type.name());
                return Err(Error::new(format!(
                    "input {input:?} is of type {found}, but {} takes {wanted}",
                    form.name
                )));
            }
        }
        Ok(())
    }

    fn tune(&mut self, kind: &Arc<Kind>, params: &str) -> Result<u32> {
        let known = self.setups.entry(Arc::as_ptr(kind).addr()).or_default();
        if let Some(&setup) = known.get(params) {
            return Ok(setup);
        }
        let mut setup = Setup::new(kind.clone(), params, (kind.tune)(&serde_json::from_str(params)?)?);
        setup.migrations = self.kinds.migrations_to(kind);
        let place = self.graph.setups.len() as u32;
        known.insert(setup.params.clone(), place);
        self.graph.setups.push(setup);
        Ok(place)
    }

    fn index_names(&mut self) -> Result<(), GraphError> {
        self.graph.names.index().map_err(|repeat| {
            let id = SignalId(repeat as u32);
            GraphError::about(self.graph.role(id), self.graph.name(id), order::DUPLICATE)
        })
    }

    pub fn finish(mut self) -> Result<Graph, GraphError> {
        self.index_names()?;
        let mut graph = self.graph;
        let Classes { class_of, roots, labels } = self.partition.finish();
        (graph.class_of, graph.readers) = (class_of, labels.map(SignalId));
        graph.setup_of = roots.iter().map(|root| root / 2).collect();
        graph.names.shrink_to_fit();
        graph.inputs.shrink_to_fit();
        Ok(graph)
    }
}

fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > limits::NAME_BYTES_MAX {
        return Err(Error::new(format!("a name takes 1 to {} bytes", limits::NAME_BYTES_MAX)));
    }
    if name.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'*' && byte != b',') {
        return Ok(());
    }
    match name.chars().find(|&letter| letter == '*' || letter == ',' || letter.is_control()) {
        Some(letter) => Err(Error::new(format!("a name may not contain {letter:?}"))),
        None => Ok(()),
    }
}
