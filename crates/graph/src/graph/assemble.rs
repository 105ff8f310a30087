//! Checks signals one by one and packs them into a graph. Specs and encoded graphs both come through here.

use super::tables::{Lists, Names};
use super::{Graph, Setup, SourceSetup, limits, order};
use crate::error::excerpt;
use crate::kinds::Kind;
use crate::{Data, Error, GraphError, GraphSpec, Kinds, Merge, Result, SignalId, Value};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) fn from_spec(spec: &GraphSpec, kinds: &Kinds) -> Result<Graph, GraphError> {
    let mut assembly = Assembly::new(kinds, spec.sources.len() + spec.reactors.len())?;
    let mut source_setups = BTreeMap::new();
    for source in &spec.sources {
        let initial = (!source.initial.is_null()).then(|| source.initial.to_string());
        let key = (source.value_type.as_str(), source.merge as u8, initial);
        let setup = match source_setups.get(&key) {
            Some(&setup) => setup,
            None => {
                let initial = key.2.is_some().then(|| Value::from_json(&source.initial));
                let setup = (assembly.source_setup(&source.value_type, source.merge, initial))
                    .map_err(|problem| GraphError::about("source", &source.name, problem))?;
                *source_setups.entry(key).or_insert(setup)
            }
        };
        assembly.source(&source.name, setup)?;
    }
    let order::Order { reactors, inputs } = order::sort(&spec.reactors, &assembly.graph.names)?;
    for (place, reactor) in reactors.into_iter().enumerate() {
        let has_params = !reactor.params.is_null() && reactor.params.as_object().is_none_or(|map| !map.is_empty());
        let params = if has_params { reactor.params.to_string() } else { "null".to_owned() };
        assembly.reactor(&reactor.name, &reactor.kind, &params, inputs.get(place))?;
    }
    Ok(assembly.finish())
}

/// Takes all sources, then the reactors, each after its inputs.
pub(super) struct Assembly<'a> {
    kinds: &'a Kinds,
    graph: Graph,
    /// By the kind's address and the params.
    setups: BTreeMap<usize, BTreeMap<Arc<str>, u32>>,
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
            setup_of: Vec::with_capacity(signals),
            source_setups: Vec::new(),
            setups: Vec::new(),
            inputs: Lists::new(),
            readers: Lists::new(),
        };
        Ok(Self { kinds, graph, setups: BTreeMap::new() })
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
        self.signal(name, setup, &[]).map_err(|problem| GraphError::about("source", name, problem))?;
        self.graph.source_count += 1;
        Ok(())
    }

    pub fn reactor(&mut self, name: &str, kind: &str, params: &str, inputs: &[SignalId]) -> Result<(), GraphError> {
        (self.choose_form(kind, params, inputs).and_then(|setup| self.signal(name, setup, inputs)))
            .map_err(|problem| GraphError::about("reactor", name, problem))
    }

    fn signal(&mut self, name: &str, setup: u32, inputs: &[SignalId]) -> Result<()> {
        let graph = &mut self.graph;
        check_name(name)?;
        if graph.names.bytes() + name.len() > limits::NAMES_BYTES_MAX {
            return Err(Error::new(format!("all names together pass the limit of {} bytes", limits::NAMES_BYTES_MAX)));
        }
        if graph.inputs.item_count() + inputs.len() > limits::EDGES_MAX {
            return Err(Error::new(format!("all inputs together pass the limit of {}", limits::EDGES_MAX)));
        }
        if !graph.names.push(name) {
            return Err(Error::new(order::DUPLICATE));
        }
        graph.setup_of.push(setup);
        graph.inputs.push(inputs.iter().copied());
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
        for (port, &input) in form.ports_for(inputs.len())?.zip(inputs) {
            let found = self.graph.value_type(input);
            if !found.feeds(port.value_type) {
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

    pub fn finish(self) -> Graph {
        let mut graph = self.graph;
        let mut last_reader = vec![u32::MAX; graph.len()];
        let mut distinct = Lists::new();
        for reader in graph.ids() {
            let is_first = |input: &SignalId| std::mem::replace(&mut last_reader[input.index()], reader.0) != reader.0;
            distinct.push(graph.inputs(reader).iter().copied().filter(is_first));
        }
        let edges = graph.ids().flat_map(|id| distinct.get(id.index()).iter().map(move |input| (input.index(), id)));
        graph.readers = Lists::grouped(graph.len(), edges, SignalId(0));
        graph.names.shrink_to_fit();
        graph.inputs.shrink_to_fit();
        graph
    }
}

fn check_name(name: &str) -> Result<()> {
    if name.is_empty() || name.len() > limits::NAME_BYTES_MAX {
        return Err(Error::new(format!("a name takes 1 to {} bytes", limits::NAME_BYTES_MAX)));
    }
    match name.chars().find(|&letter| letter == '*' || letter == ',' || letter.is_control()) {
        Some(letter) => Err(Error::new(format!("a name may not contain {letter:?}"))),
        None => Ok(()),
    }
}
