//! Checks signals one by one and packs them into a graph. Specs and encoded graphs both come through here.

use super::directory::{Directory, NameRegister};
use super::keying::{self, Wired};
use super::packed::put_inputs;
use super::section::{FoldedSection, SECTION_LEN, SectionSheet, add_run};
use super::spaces::Spaces;
use super::{Graph, KeyRole, Merging, Setup, Signals, SourceSetup, alarms, order};
use crate::limits;
use crate::model::kinds::Kind;
use crate::types::error::excerpt;
use crate::types::guard::name_subject;
use crate::types::zones::{Atlas, Zones};
use crate::{
    Data, Error, GraphError, Keying, Kinds, Merge, ReactorSpec, Result, SignalId, SourceOptions, SourceSpec, Value,
    ValueType,
};
use bytes::Bytes;
use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Takes a spec's entries one at a time, so that a large file's need not all be held.
pub(crate) fn from_entries(
    spaces: Spaces,
    sources: impl ExactSizeIterator<Item = Result<impl Borrow<SourceSpec>, GraphError>>,
    reactors: impl ExactSizeIterator<Item = Result<impl Borrow<ReactorSpec>, GraphError>>,
    kinds: &Kinds,
    zones_in_force: Zones,
) -> Result<Graph, GraphError> {
    let atlas = Atlas::after(kinds.zones(), zones_in_force);
    let mut assembly = Assembly::new(kinds, atlas, spaces, sources.len() + reactors.len())?;
    for source in sources {
        assembly.listed_source(source?.borrow())?;
    }
    assembly.index_names()?;
    let mut listing = order::Listing::new();
    for reactor in reactors {
        listing.push(reactor?.borrow(), &assembly.register)?;
    }
    listing.sort(assembly.register.len(), |listed, inputs| {
        assembly.reactor(&listed.name, &listed.kind, listed.per.as_deref(), &listed.params, inputs)
    })?;
    let unset = std::mem::take(&mut assembly.unset);
    let graph = assembly.finish()?;
    graph.check_keyed_prices(&unset)?;
    alarms::check(&graph, &unset).map(|()| graph)
}

/// Takes all sources, then the reactors, each after its inputs.
pub(super) struct Assembly<'a> {
    kinds: &'a Kinds,
    atlas: Atlas,
    spaces: Spaces,
    /// The setup of each source that has `per`.
    keyed_sources: BTreeMap<SignalId, u32>,
    register: NameRegister,
    sources: usize,
    source_setups: Vec<SourceSetup>,
    /// By type, merge, `initial` as JSON, options and role.
    known_source_setups: BTreeMap<(String, u8, String, SourceOptions, KeyRole), u32>,
    /// The sources that leave out `initial`, rising.
    pub unset: Vec<SignalId>,
    /// Whether the next reactor's form leaves out the type of its [input of dates](crate::Reactor::input_of_dates).
    pub is_typed_by_amounts: bool,
    setups: Vec<Setup>,
    /// By the kind's address and the params.
    known_setups: BTreeMap<usize, BTreeMap<Arc<str>, u32>>,
    sections: Vec<FoldedSection>,
    /// These two are of the section that is not yet full.
    runs: Vec<(u32, u32)>,
    inputs: Vec<u8>,
    /// Each signal's place in `types`.
    type_of: Vec<u16>,
    types: Vec<ValueType>,
    name_bytes: usize,
    edges: usize,
}

impl<'a> Assembly<'a> {
    pub fn new(kinds: &'a Kinds, atlas: Atlas, spaces: Spaces, signals: usize) -> Result<Self, GraphError> {
        if signals > limits::SIGNALS_MAX {
            let limit = limits::SIGNALS_MAX;
            return Err(GraphError::new(format!("the graph has {signals} signals, over the limit of {limit}")));
        }
        Ok(Self {
            kinds,
            atlas,
            spaces,
            keyed_sources: BTreeMap::new(),
            register: NameRegister::with_capacity(signals),
            sources: 0,
            source_setups: Vec::new(),
            known_source_setups: BTreeMap::new(),
            unset: Vec::new(),
            is_typed_by_amounts: kinds.rule_sets()[1] >= crate::RuleSet::Five,
            setups: Vec::new(),
            known_setups: BTreeMap::new(),
            sections: Vec::new(),
            runs: Vec::new(),
            inputs: Vec::new(),
            type_of: Vec::with_capacity(signals),
            types: Vec::new(),
            name_bytes: 0,
            edges: 0,
        })
    }

    pub fn source_setup(&mut self, type_name: &str, merge: Merging, initial: Option<Value>) -> Result<u32> {
        name_subject("type", type_name);
        self.source_setups.push(SourceSetup::new(self.kinds, type_name, merge, initial)?);
        Ok(self.source_setups.len() as u32 - 1)
    }

    /// Gives the place of its setup.
    pub fn listed_source(&mut self, source: &SourceSpec) -> Result<u32, GraphError> {
        let (SourceSpec { name, per, value_type, merge, initial, .. }, mut options) = (source, source.options());
        options.starts_empty |= per.is_some() && initial.is_null() && *merge != Merge::Sum;
        if initial.is_null() && *merge != Merge::Sum && !options.starts_empty {
            self.unset.push(SignalId(self.sources as u32));
        }
        let role = KeyRole::of(source, self.kinds);
        let key = (value_type.clone(), *merge as u8, initial.to_string(), options, role.clone());
        let setup = match self.known_source_setups.get(&key) {
            Some(&known) => known,
            None => {
                let initial = (!initial.is_null()).then(|| Value::from_json(initial));
                let setup = self.source_setup(value_type, Merging { merge: *merge, options, role }, initial);
                let setup = setup.map_err(|problem| GraphError::about("source", name, problem))?;
                *self.known_source_setups.entry(key).or_insert(setup)
            }
        };
        self.source(name, per.as_deref(), setup).map(|()| setup)
    }

    pub fn source(&mut self, name: &str, per: Option<&str>, setup: u32) -> Result<(), GraphError> {
        self.try_source(name, per, setup).map_err(|problem| GraphError::about("source", name, problem))
    }

    fn try_source(&mut self, name: &str, per: Option<&str>, setup: u32) -> Result<()> {
        let (id, own) = (SignalId(self.sources as u32), &self.source_setups[setup as usize]);
        if own.role != KeyRole::None {
            self.check_role(&own.role, per)?;
        }
        if per.is_some() {
            keying::check_source(own.merging())?;
            self.spaces.add(id, per, None)?;
            self.keyed_sources.insert(id, setup);
        }
        self.sources += 1;
        self.signal(name, setup, own.value_type)
    }

    fn check_role(&self, role: &KeyRole, per: Option<&str>) -> Result<()> {
        let per = per.ok_or_else(|| Error::new("with `maps_to` or the type \"name\" it needs a `per`"))?;
        if let Some(space) = role.maps_to() {
            return self.spaces.place_of(space).map(drop);
        }
        let is_rival = |id: SignalId| self.keeps_names(id) && self.spaces.of(id).is_some_and(|it| it.name == per);
        self.keyed_sources.keys().find(|&&id| is_rival(id)).map_or(Ok(()), |rival| {
            let rival = excerpt(self.register.get(rival.index()));
            Err(Error::new(format!("a key space has one source of names, and {per:?} has {rival:?}")))
        })
    }

    fn keeps_names(&self, id: SignalId) -> bool {
        self.types[self.type_of[id.index()] as usize] == ValueType::KEY_NAME
    }

    pub fn reactor(
        &mut self,
        name: &str,
        kind: &str,
        per: Option<&str>,
        params: &str,
        inputs: &[SignalId],
    ) -> Result<(), GraphError> {
        self.try_reactor(name, kind, per, params, inputs).map_err(|problem| GraphError::about("reactor", name, problem))
    }

    fn try_reactor(
        &mut self,
        name: &str,
        kind: &str,
        per: Option<&str>,
        params: &str,
        inputs: &[SignalId],
    ) -> Result<()> {
        if self.types.contains(&ValueType::KEY_NAME)
            && let Some(names) = inputs.iter().find(|&&input| self.keeps_names(input))
        {
            let names = excerpt(self.register.get(names.index()));
            return Err(Error::new(format!("input {names:?} keeps names, which no reactor can read")));
        }
        let setup = self.choose_form(name, kind, params, inputs)?;
        let form = &self.setups[setup as usize].kind;
        if !self.spaces.is_empty() || per.is_some() || form.traits.keying != Keying::EachKey {
            let wired = |&input: &SignalId| Wired {
                name: self.register.get(input.index()),
                per: self.spaces.of(input).map(|space| space.name.as_str()),
                source: self.keyed_sources.get(&input).map(|&setup| &self.source_setups[setup as usize]),
            };
            let gathered = keying::check_reactor(form, per, inputs.iter().map(wired))?.map(str::to_owned);
            self.spaces.add(SignalId(self.register.len() as u32), per, gathered.as_deref())?;
        }
        self.edges += inputs.len();
        if self.edges > limits::EDGES_MAX {
            return Err(Error::new(format!("all inputs together pass the limit of {}", limits::EDGES_MAX)));
        }
        put_inputs(&mut self.inputs, inputs);
        self.signal(name, setup, self.setups[setup as usize].kind.output)
    }

    fn signal(&mut self, name: &str, setup: u32, value_type: ValueType) -> Result<()> {
        check_name(name)?;
        self.name_bytes += name.len();
        if self.name_bytes > limits::NAMES_BYTES_MAX {
            return Err(Error::new(format!("all names together pass the limit of {} bytes", limits::NAMES_BYTES_MAX)));
        }
        self.register.push(name);
        let place = self.types.iter().position(|&known| known == value_type).unwrap_or(self.types.len());
        self.types.extend((place == self.types.len()).then_some(value_type));
        self.type_of.push(place as u16);
        add_run(&mut self.runs, (setup, 1));
        if self.register.len().is_multiple_of(SECTION_LEN) {
            self.close_section();
        }
        Ok(())
    }

    fn close_section(&mut self) {
        let names = self.register.names.packed_range(self.sections.len() * SECTION_LEN..self.register.len());
        let (runs, inputs) = (std::mem::take(&mut self.runs), std::mem::take(&mut self.inputs).into());
        self.sections.push(FoldedSection::new(&SectionSheet { runs, names: Bytes::copy_from_slice(names), inputs }));
    }

    /// If no form fits, the complaint is about params where the types of some form fit, and else about types.
    fn choose_form(&mut self, name: &str, kind: &str, params: &str, inputs: &[SignalId]) -> Result<u32> {
        let (mut bad_params, mut bad_types) = (Vec::new(), None);
        for form in self.kinds.forms(kind)? {
            if let Err(error) = self.check_types(form, inputs)
                && !self.fits_but_for_dates(form, params, inputs)
            {
                bad_types = Some(error);
                continue;
            }
            if form.codec.is_authors() {
                name_subject("reactor", name);
            }
            match self.tune(form, params) {
                Ok(setup) => return self.setups[setup as usize].recipe.check(inputs.len()).map(|()| setup),
                Err(error) => bad_params.push(error),
            }
        }
        Err(crate::model::kinds::nearest_miss(bad_params, params).or(bad_types).expect("a kind has at least one form"))
    }

    fn fits_but_for_dates(&mut self, form: &Arc<Kind>, params: &str, inputs: &[SignalId]) -> bool {
        let is_asked = self.is_typed_by_amounts && form.traits.names_inputs;
        let Some(Ok(setup)) = is_asked.then(|| Setup::tuned(self.kinds, &mut self.atlas, form, params)) else {
            return false;
        };
        inputs.iter().all(|&input| {
            let is_float = self.types[self.type_of[input.index()] as usize] == f64::TYPE;
            let is_for_dates = setup.recipe.input_of_dates() == Some(self.register.get(input.index()));
            (is_float && is_for_dates) || self.check_types(form, &[input]).is_ok()
        })
    }

    fn check_types(&self, form: &Kind, inputs: &[SignalId]) -> Result<()> {
        let mut checked = None;
        for (port, &input) in form.ports_for(inputs.len())?.zip(inputs) {
            let (place, found) = (self.type_of[input.index()], self.types[self.type_of[input.index()] as usize]);
            let pair = Some((std::ptr::from_ref(port), place));
            if std::mem::replace(&mut checked, pair) != pair && !found.feeds(port.value_type) {
                let (input, found, wanted) =
                    (excerpt(self.register.get(input.index())), found.name(), port.value_type.name());
                return Err(Error::new(format!(
                    "input {input:?} is of type {found}, but {} takes {wanted}",
                    form.name
                )));
            }
        }
        Ok(())
    }

    fn tune(&mut self, kind: &Arc<Kind>, params: &str) -> Result<u32> {
        let known = self.known_setups.entry(Arc::as_ptr(kind).addr()).or_default();
        if let Some(&setup) = known.get(params) {
            return Ok(setup);
        }
        let (setup, place) = (Setup::tuned(self.kinds, &mut self.atlas, kind, params)?, self.setups.len() as u32);
        known.insert(setup.params.clone(), place);
        self.setups.push(setup);
        Ok(place)
    }

    fn index_names(&mut self) -> Result<(), GraphError> {
        self.register.index().map_err(|repeat| {
            let role = if repeat.index() < self.sources { "source" } else { "reactor" };
            GraphError::about(role, self.register.get(repeat.index()), order::DUPLICATE)
        })
    }

    pub fn finish(mut self) -> Result<Graph, GraphError> {
        self.index_names()?;
        if !self.runs.is_empty() {
            self.close_section();
        }
        let Self { kinds, atlas, spaces, register, sources, source_setups, setups, sections, .. } = self;
        let directory = Directory::new(register.names.packed(), &register.hashes);
        let signals = Signals { len: register.len(), sources, sections, directory };
        Ok(Graph { spaces, ..Graph::of(kinds, atlas.into_used(), source_setups, setups, signals) })
    }
}

pub(super) fn check_name(name: &str) -> Result<()> {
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
