//! A checked graph. It stays compressed, and opens section by section as its signals are used.

pub mod alarms;
pub(crate) mod assemble;
mod births;
pub mod change;
pub mod codec;
mod concerns;
pub(crate) mod dates;
mod demands;
mod departed;
mod diff;
mod directory;
pub mod edited;
mod key_names;
mod keyed_divisors;
mod keyed_uses;
mod keyed_wirings;
mod keying;
pub mod lineage;
mod naming;
mod order;
mod origins;
mod own_prices;
mod packed;
pub(crate) mod partition;
mod paths;
pub mod pattern;
mod remembering;
mod retunings;
pub(crate) mod revert;
mod rewiring;
mod section;
mod select;
mod setup;
pub mod sorts;
pub mod spaces;
pub(crate) mod tables;
mod takeovers;
mod undo;
mod unset_limits;
pub mod uses;
mod wirings;

pub(crate) use setup::{KeyRole, Merging, Setup, SourceSetup};

use crate::model::kinds::Port;
use crate::past::seam::Traces;
use crate::types::zones::{Atlas, Zones};
use crate::{GraphError, GraphSpec, Kinds, Merge, ReactorSpec, SignalId, SourceOptions, SourceSpec, Value, ValueType};
use directory::Directory;
use lineage::Lineage;
use packed::NameReader;
use partition::{Classes, Partition};
use section::{FoldedSection, SECTION_LEN, Section};
use serde::{Deserialize, Serialize};
use setup::admit;
use spaces::Spaces;
use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;
use tables::Lists;
use xxhash_rust::xxh3::xxh3_64;

/// Sources and reactors whose names, kinds, params and types fit together, with no cycle.
///
/// Sources keep the order of the spec. So do reactors, except that each comes after its inputs.
pub struct Graph {
    pub(crate) kinds: Kinds,
    pub(crate) zones: Zones,
    pub(crate) lineage: Lineage,
    pub(crate) dates: dates::Dates,
    pub(crate) past: Traces,
    remembering: remembering::Remembering,
    births: births::Births,
    departed: departed::Departed,
    takeovers: takeovers::Takeovers,
    retunings: retunings::Retunings,
    spaces: Spaces,
    source_setups: Vec<SourceSetup>,
    has_only_int_sources: bool,
    has_names: bool,
    pub(crate) setups: Vec<Setup>,
    signals: Signals,
    pub(crate) readers: OnceLock<Readers>,
    natures: OnceLock<Vec<sorts::Nature>>,
    demands: OnceLock<demands::Demands>,
    metered: wirings::Metered,
}

/// All that does not depend on the program's code.
#[derive(Clone, Serialize, Deserialize)]
struct Signals {
    len: usize,
    sources: usize,
    sections: Vec<FoldedSection>,
    directory: Directory,
}

pub(crate) struct Readers {
    /// See [`Graph::class`].
    class_of: Vec<u32>,
    by_class: Lists<SignalId>,
    /// Each reactor with each signal that it uses and does not list, rising.
    further: Vec<(SignalId, SignalId)>,
}

impl Graph {
    /// Checks a spec. An error names the signal at fault, and its line if the spec was read from text.
    pub fn new(spec: &GraphSpec, kinds: &Kinds) -> Result<Self, GraphError> {
        Self::after(spec, kinds, Zones::new(), &Spaces::default())?
            .fit_to_found()
            .map_err(|error| spec.origin.locate(error))
    }

    /// As [`Graph::new`], for a graph that is to replace this one. Time zones keep their rules, unless this program
    /// has newer ones.
    pub fn successor(&self, spec: &GraphSpec) -> Result<Self, GraphError> {
        Ok(Self::after(spec, &self.kinds, self.zones.clone(), &self.spaces)?.with_lineage(self.lineage))
    }

    fn after(spec: &GraphSpec, kinds: &Kinds, zones: Zones, spaces: &Spaces) -> Result<Self, GraphError> {
        let (sources, reactors) = (spec.sources.iter().map(Ok), spec.reactors.iter().map(Ok));
        Spaces::declared(&spec.keys, spaces)
            .and_then(|spaces| assemble::from_entries(spaces, sources, reactors, kinds, zones))
            .map_err(|error| spec.origin.locate(error))
    }

    /// The time zones whose rules a [successor](Self::successor) would update.
    pub fn outdated_zones(&self) -> Vec<String> {
        Atlas::after(self.kinds.zones(), self.zones.clone()).outdated()
    }

    fn of(kinds: &Kinds, zones: Zones, source_setups: Vec<SourceSetup>, setups: Vec<Setup>, signals: Signals) -> Self {
        let has_only_int_sources = source_setups.iter().all(|setup| setup.value_type.name() == "int");
        Self {
            kinds: kinds.clone(),
            zones,
            lineage: Lineage { rule_set: kinds.rule_sets()[1], ..Lineage::default() },
            dates: Default::default(),
            past: Traces::default(),
            remembering: Vec::new(),
            births: Vec::new(),
            departed: Default::default(),
            retunings: Default::default(),
            takeovers: Default::default(),
            spaces: Spaces::default(),
            has_names: source_setups.iter().any(|setup| setup.role == KeyRole::Names),
            source_setups,
            has_only_int_sources,
            setups,
            signals,
            readers: OnceLock::new(),
            natures: OnceLock::new(),
            demands: OnceLock::new(),
            metered: Default::default(),
        }
    }

    /// The number of signals.
    pub fn len(&self) -> usize {
        self.signals.len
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
        self.signals.sources
    }

    #[inline]
    pub fn is_source(&self, id: SignalId) -> bool {
        id.index() < self.signals.sources
    }

    /// Unpacks the names around it for good. To look at all of them, use [`Graph::each_name`].
    #[inline]
    pub fn name(&self, id: SignalId) -> &str {
        let (section, place) = self.locate(id);
        section.names.get(place)
    }

    /// Visits all signals, rising.
    pub fn each_name(&self, each: impl FnMut(SignalId, &str)) {
        self.each_name_in(0..self.len(), each);
    }

    /// Visits the signals with these numbers, rising.
    pub fn each_name_in(&self, numbers: Range<usize>, mut each: impl FnMut(SignalId, &str)) {
        for section in numbers.start / SECTION_LEN..numbers.end.div_ceil(SECTION_LEN) {
            let sheet = self.signals.sections[section].read();
            let mut names = NameReader::new(&sheet.names);
            for number in (section * SECTION_LEN..numbers.end).take(SECTION_LEN) {
                let name = names.next().expect("every signal has a name");
                if number >= numbers.start {
                    each(SignalId(number as u32), name);
                }
            }
        }
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<SignalId> {
        self.signals.directory.find(name, |id| self.name(id))
    }

    /// In the order listed, repeats included. A source has none. Like [`Graph::name`], it unpacks a page for good.
    #[inline]
    pub fn inputs(&self, id: SignalId) -> &[SignalId] {
        if self.is_source(id) {
            return &[];
        }
        let (section, place) = self.locate(id);
        section.inputs.get(section.reactor(place))
    }

    #[inline]
    pub fn input_count(&self, id: SignalId) -> usize {
        if self.is_source(id) {
            return 0;
        }
        let (section, place) = self.locate(id);
        section.inputs.count(section.reactor(place))
    }

    /// Signals of one class have the same readers, so what follows from those can be held once.
    #[inline]
    pub fn class(&self, id: SignalId) -> usize {
        self.all_readers().class_of[id.index()] as usize
    }

    /// The reactors that [use](Self::uses) this signal, rising, each once. The first call finds and keeps those of all signals.
    #[inline]
    pub fn readers(&self, id: SignalId) -> &[SignalId] {
        self.all_readers().by_class.get(self.class(id))
    }

    /// Opens about what has been opened of the graph that this one is to replace, so that no wave waits for that.
    #[doc(hidden)]
    pub fn open_like(&self, old: &Graph) {
        for (section, first) in old.signals.sections.iter().zip((0..).step_by(SECTION_LEN)) {
            let Some(section) = section.opened() else { continue };
            let id = |place: usize| Some(SignalId((first + place) as u32)).filter(|id| id.index() < self.len());
            let first_reactor = section.setup_of.len() - section.inputs.len();
            section.names.opened().filter_map(id).for_each(|id| _ = self.name(id));
            section.inputs.opened().filter_map(|place| id(first_reactor + place)).for_each(|id| _ = self.inputs(id));
        }
        old.signals.directory.opened().for_each(|name| _ = self.find(name));
        if old.demands.get().is_some() {
            self.demands();
        }
    }

    /// How many signals are in the sections that have been opened.
    pub fn open_len(&self) -> usize {
        (SECTION_LEN * self.signals.sections.iter().filter(|section| section.opened().is_some()).count())
            .min(self.len())
    }

    /// A reactor's kind, or `source`.
    pub fn kind(&self, id: SignalId) -> &str {
        if self.is_source(id) { "source" } else { &self.setup(id).kind.name }
    }

    /// As JSON.
    pub fn params(&self, reactor: SignalId) -> &str {
        &self.setup(reactor).params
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

    /// # Panics
    /// If the signal is a reactor.
    pub fn options(&self, source: SignalId) -> SourceOptions {
        self.source_setup(source).options
    }

    /// See [`Wave::room`](crate::Wave::room).
    pub fn room(&self) -> usize {
        crate::types::limits::room(self.len() - self.source_count())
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

    /// Whether it is a source of type `int`.
    #[inline]
    pub fn takes_int(&self, id: SignalId) -> bool {
        self.is_source(id) && (self.has_only_int_sources || self.source_setup(id).value_type.name() == "int")
    }

    /// Checks a value that a client writes, and gives the form in which the source holds it.
    #[inline]
    pub fn admit(&self, source: SignalId, value: Value) -> Result<Value, GraphError> {
        self.check_source(source)?;
        if matches!(value, Value::Int(_)) && self.takes_int(source) {
            return Ok(value);
        }
        let value_type = self.source_setup(source).value_type;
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
        let types = self.source_setups.iter().map(|setup| setup.value_type);
        let types = types.chain(self.setups.iter().flat_map(|setup| setup.kind.types()));
        self.kinds.code_ids_of(&kinds, &types.map(ValueType::name).collect())
    }

    /// Whether it has a kind or a type that did not come with Wavefront. A standard kind may call their code too, for a price.
    pub fn has_authors_code(&self) -> bool {
        !self.own_kinds().is_empty() || self.source_setups.iter().any(|setup| setup.value_type.is_custom())
    }

    /// Whether it is a reactor whose kind did not come with Wavefront, whatever its name.
    pub fn has_own_kind(&self, id: SignalId) -> bool {
        !self.is_source(id) && !self.kinds.is_standard(self.kind(id))
    }

    /// The least time between two steps, if it has `per` and a wave may leave it [asleep](crate::Clocks::asleep).
    #[doc(hidden)]
    pub fn step_ms(&self, id: SignalId) -> Option<u64> {
        self.space(id).filter(|_| !self.is_source(id)).and_then(|_| self.setup(id).recipe.step_ms())
    }

    /// Whether the reactor's value follows from its inputs' values alone.
    #[doc(hidden)]
    pub fn is_stateless(&self, reactor: SignalId) -> bool {
        self.setup(reactor).is_stateless(self.rule_set())
    }

    /// The kinds in use that did not come with Wavefront.
    pub fn own_kinds(&self) -> std::collections::BTreeSet<&str> {
        self.setups.iter().map(|setup| setup.kind.name.as_str()).filter(|kind| !self.kinds.is_standard(kind)).collect()
    }

    /// The signal and all that it reads, directly or not.
    pub(crate) fn upstream_of(&self, id: SignalId) -> std::collections::BTreeSet<SignalId> {
        alarms::upstream(self, [id].into_iter())
    }

    /// A spec from which [`Graph::new`] makes this graph again, with the same ids.
    pub fn to_spec(&self) -> GraphSpec {
        let sources = self.ids().take(self.source_count()).map(|id| self.source_spec(id)).collect();
        let reactors = self.ids().skip(self.source_count()).map(|id| self.reactor_spec(id)).collect();
        GraphSpec { keys: self.spaces.specs(), sources, reactors, ..GraphSpec::default() }
    }

    pub(crate) fn source_spec(&self, id: SignalId) -> SourceSpec {
        let SourceSetup { value_type, merge, initial, options, role } = self.source_setup(id);
        let initial = serde_json::to_value(initial.as_json()).expect("an admitted value is JSON");
        let mut source = SourceSpec::new(self.name(id), value_type.name(), *merge, initial);
        source.set_options(*options);
        SourceSpec { per: self.per(id).map(str::to_owned), maps_to: role.maps_to().map(str::to_owned), ..source }
    }

    pub(crate) fn reactor_spec(&self, id: SignalId) -> ReactorSpec {
        let inputs = self.inputs(id).iter().map(|&input| self.name(input).to_owned()).collect();
        let (per, params) = (self.per(id).map(str::to_owned), self.setup(id).params_json());
        ReactorSpec { name: self.name(id).to_owned(), kind: self.kind(id).to_owned(), per, inputs, params }
    }

    pub(crate) fn role(&self, id: SignalId) -> &'static str {
        if self.is_source(id) { "source" } else { "reactor" }
    }

    #[inline]
    pub(crate) fn source_setup(&self, source: SignalId) -> &SourceSetup {
        assert!(self.is_source(source), "signal {} is not a source", source.0);
        let (section, place) = self.locate(source);
        &self.source_setups[section.setup_of[place] as usize]
    }

    #[inline]
    pub(crate) fn setup(&self, reactor: SignalId) -> &Setup {
        assert!(!self.is_source(reactor), "{} is a source, not a reactor", self.name(reactor));
        let (section, place) = self.locate(reactor);
        &self.setups[section.setup_of[place] as usize]
    }

    #[inline]
    fn locate(&self, id: SignalId) -> (&Section, usize) {
        (self.signals.sections[id.index() / SECTION_LEN].open(Section::unfold), id.index() % SECTION_LEN)
    }

    #[inline]
    fn all_readers(&self) -> &Readers {
        self.readers.get_or_init(|| {
            let (mut partition, mut reactor) = (Partition::with_capacity(self.len()), self.source_count() as u32);
            self.ids().for_each(|_| partition.push(0));
            let mut further = Vec::new();
            self.each_reactor(|_, inputs| {
                inputs.iter().for_each(|input| _ = partition.label_once(input.index(), reactor));
                let held =
                    self.held(SignalId(reactor)).into_iter().filter(|it| partition.label_once(it.index(), reactor));
                further.extend(held.map(|held| (SignalId(reactor), held)));
                reactor += 1;
            });
            let Classes { class_of, labels, .. } = partition.finish();
            further.sort_unstable();
            Readers { class_of, by_class: labels.map(SignalId), further }
        })
    }

    /// A reactor's inputs, each with its port.
    pub(crate) fn ported(&self, reactor: SignalId) -> impl Iterator<Item = (SignalId, &Port)> {
        let inputs = self.inputs(reactor);
        inputs.iter().copied().zip(self.setup(reactor).kind.ports_for(inputs.len()).expect("the graph is checked"))
    }

    /// Those of the inputs that the reactor reads over time.
    pub(crate) fn read_over_time(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        let has_any = self.setup(reactor).kind.ports.iter().any(|port| port.reads_past);
        let ported = has_any.then(|| self.ported(reactor)).into_iter().flatten();
        ported.filter(|(_, port)| port.reads_past).map(|(input, _)| input)
    }

    /// The other inputs.
    pub(crate) fn meters(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.ported(reactor).filter(|(_, port)| !port.reads_past).map(|(input, _)| input)
    }

    /// A hash of a source's type and merge, or of a reactor's kind. State carries over only to the same shape.
    #[doc(hidden)]
    pub fn shape(&self, id: SignalId) -> u64 {
        if self.is_source(id) {
            xxh3_64(self.value_type(id).name().as_bytes()) ^ self.merge(id) as u64
        } else {
            self.setup(id).kind_hash.into()
        }
    }
}

impl fmt::Debug for Graph {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Graph({} sources, {} reactors)", self.source_count(), self.len() - self.source_count())
    }
}
