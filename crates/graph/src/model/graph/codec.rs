//! The two forms in which a graph travels: encoded, which anyone may send, and folded, which nodes trust.

use super::assemble::Assembly;
use super::births::Births;
use super::dates::{Annals, Dates, FormerLevels, Handovers, Seatings, UntracedMarks, Unwired};
use super::departed::Departed;
use super::lineage::Lineage;
use super::packed::{NameReader, read_inputs};
use super::remembering::Remembering;
use super::retunings::Retunings;
use super::section::{FoldedSection, SECTION_LEN, Section, add_run, each_setup};
use super::spaces::Spaces;
use super::takeovers::Takeovers;
use super::{Merging, Setup, Signals, SourceSetup};
use crate::RuleSet;
use crate::past::seam::{Former, FormerPrices, Tenure, Traces, Untraced};
use crate::types::zones::{Atlas, Zones};
use crate::{Data, Graph, GraphError, Kinds, Settlement, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
struct EncodedGraph<'a> {
    format: u8,
    sources: usize,
    #[serde(borrow)]
    source_setups: Vec<(&'a str, Merging, Value)>,
    /// Kinds and params.
    setups: Vec<(&'a str, &'a str)>,
    /// For each run of signals that are set up alike, the setup and the run's length.
    runs: Vec<(u32, u32)>,
    #[serde(serialize_with = "crate::types::append::put_bytes")]
    names: &'a [u8],
    #[serde(serialize_with = "crate::types::append::put_bytes")]
    inputs: &'a [u8],
}

/// A graph that was checked, ready for use without a look at each signal. It must travel under a checksum.
#[derive(Serialize, Deserialize)]
pub struct FoldedGraph {
    source_setups: Vec<(String, Merging, Value)>,
    /// Each with its kind's name and hash, and its params.
    setups: Vec<(String, u32, String)>,
    signals: Signals,
    /// They are stored after all that format 1 stored.
    #[serde(skip)]
    pub extras: Extras,
}

/// What format 1 did not have. With nothing in it, it takes no bytes.
pub struct Extras {
    pub(super) zones: Zones,
    spaces: Spaces,
    lineage: Lineage,
    remembering: Remembering,
    births: Births,
    departed: Departed,
    takeovers: Takeovers,
    retunings: Retunings,
    annals: Arc<Annals>,
    settlement: Option<Settlement>,
    past: Traces,
    /// The setups that go by ints though they have a float for their dates. Version 4 chose floats for those.
    typed_by_amounts: Vec<u32>,
}

/// Stored, so variants may only be appended.
#[derive(Serialize, Deserialize)]
enum Extra {
    Zones(Zones),
    Lineage(RuleSet, u64),
    Tenures(Vec<Tenure>),
    Formers(Vec<Former>),
    Remembering(Remembering),
    Stopped(u64),
    FormerPrices(FormerPrices),
    Untraced(Untraced),
    Dates(Arc<Annals>, Option<Settlement>),
    Spaces(Spaces),
    /// Follows the dates.
    Handovers(Handovers),
    TypedByAmounts(Vec<u32>),
    UpgradedTo(RuleSet),
    /// Follows the dates.
    Successors(std::collections::BTreeMap<SignalId, bool>),
    /// Follows the dates.
    Unwired(Unwired),
    /// Follows the dates.
    NewlyWatched(std::collections::BTreeSet<SignalId>),
    MadeBy(u64),
    Births(Births),
    /// Follows the dates.
    Marks(UntracedMarks),
    /// Follows the dates.
    FormerLevels(FormerLevels),
    Departed(Departed),
    JoinsFloatsEarly,
    Takeovers(Takeovers),
    /// Follows the dates.
    Seatings(Seatings),
    Retunings(Retunings),
}

impl Default for Extras {
    fn default() -> Self {
        Self::of_zones(Zones::new())
    }
}

impl Extras {
    pub(super) fn of_zones(zones: Zones) -> Self {
        Self {
            zones,
            spaces: Spaces::default(),
            lineage: Lineage::UNSTATED,
            remembering: Vec::new(),
            births: Vec::new(),
            departed: Departed::new(),
            takeovers: Takeovers::new(),
            retunings: Retunings::new(),
            annals: Arc::default(),
            settlement: None,
            past: Traces::default(),
            typed_by_amounts: Vec::new(),
        }
    }

    /// Of the encoding that they end. It tells of a lineage and of key spaces, so that those are missed if cut off.
    fn format(&self) -> u8 {
        1 + u8::from(self.lineage != Lineage::UNSTATED) + 2 * u8::from(!self.spaces.is_empty())
    }

    pub fn append_to(&self, out: &mut Vec<u8>) {
        let zones = (!self.zones.is_empty()).then(|| Extra::Zones(self.zones.clone()));
        let Lineage { rule_set, edits, stopped_ms, upgraded_to, made_by, joins_floats_early } = self.lineage;
        let lineage = (self.lineage != Lineage::UNSTATED).then_some(Extra::Lineage(rule_set, edits));
        let tenures = (!self.past.tenures.is_empty()).then(|| Extra::Tenures(self.past.tenures.clone()));
        let formers = (!self.past.formers.is_empty()).then(|| Extra::Formers(self.past.formers.clone()));
        let remembering = (!self.remembering.is_empty()).then(|| Extra::Remembering(self.remembering.clone()));
        let prices =
            (!self.past.former_prices.is_empty()).then(|| Extra::FormerPrices(self.past.former_prices.clone()));
        let (untraced, stopped) = (self.past.untraced.clone().map(Extra::Untraced), stopped_ms.map(Extra::Stopped));
        let upgraded = upgraded_to.map(Extra::UpgradedTo);
        let dates = (!self.annals.is_blank()).then(|| Extra::Dates(self.annals.clone(), self.settlement.clone()));
        let spaces = (!self.spaces.is_empty()).then(|| Extra::Spaces(self.spaces.clone()));
        let handovers = (!self.annals.handovers.is_empty()).then(|| Extra::Handovers(self.annals.handovers.clone()));
        let successors =
            (!self.annals.successors.is_empty()).then(|| Extra::Successors(self.annals.successors.clone()));
        let unwired = (!self.annals.unwired.is_empty()).then(|| Extra::Unwired(self.annals.unwired.clone()));
        let watched = Some(self.annals.newly_watched.clone()).filter(|it| !it.is_empty()).map(Extra::NewlyWatched);
        let typed = (!self.typed_by_amounts.is_empty()).then(|| Extra::TypedByAmounts(self.typed_by_amounts.clone()));
        let all = [
            zones,
            typed,
            spaces,
            dates,
            handovers,
            successors,
            unwired,
            watched,
            Some(self.annals.untraced.clone()).filter(|it| !it.is_empty()).map(Extra::Marks),
            Some(self.annals.former_levels.clone()).filter(|it| !it.is_empty()).map(Extra::FormerLevels),
            Some(self.annals.seatings()).filter(|it| !it.is_empty()).map(Extra::Seatings),
            tenures,
            formers,
            prices,
            remembering,
            (!self.births.is_empty()).then(|| Extra::Births(self.births.clone())),
            (!self.departed.is_empty()).then(|| Extra::Departed(self.departed.clone())),
            (!self.takeovers.is_empty()).then(|| Extra::Takeovers(self.takeovers.clone())),
            (!self.retunings.is_empty()).then(|| Extra::Retunings(self.retunings.clone())),
            untraced,
            stopped,
            upgraded,
            made_by.map(Extra::MadeBy),
            joins_floats_early.then_some(Extra::JoinsFloatsEarly),
            lineage,
        ];
        for extra in all.iter().flatten() {
            crate::types::append::append(out, extra).expect("text and numbers encode");
        }
    }

    pub fn read(mut bytes: &[u8]) -> Result<Self, GraphError> {
        let mut extras = Self::default();
        while !bytes.is_empty() {
            let extra;
            (extra, bytes) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
            match extra {
                Extra::Zones(zones) => extras.zones = zones,
                Extra::Lineage(rule_set, edits) => extras.lineage = Lineage { rule_set, edits, ..extras.lineage },
                Extra::Spaces(spaces) => extras.spaces = spaces,
                Extra::Tenures(tenures) => extras.past.tenures = tenures,
                Extra::Formers(formers) => extras.past.formers = formers,
                Extra::FormerPrices(prices) => extras.past.former_prices = prices,
                Extra::Remembering(remembering) => extras.remembering = remembering,
                Extra::Untraced(untraced) => extras.past.untraced = Some(untraced),
                Extra::Dates(annals, settlement) => (extras.annals, extras.settlement) = (annals, settlement),
                Extra::Handovers(all) => Arc::get_mut(&mut extras.annals).expect("they are new").handovers = all,
                Extra::Successors(all) => Arc::get_mut(&mut extras.annals).expect("they are new").successors = all,
                Extra::Unwired(all) => Arc::get_mut(&mut extras.annals).expect("they are new").unwired = all,
                Extra::NewlyWatched(all) => Arc::get_mut(&mut extras.annals).expect("they are new").newly_watched = all,
                Extra::Marks(all) => Arc::get_mut(&mut extras.annals).expect("they are new").untraced = all,
                Extra::FormerLevels(all) => Arc::get_mut(&mut extras.annals).expect("they are new").former_levels = all,
                Extra::Seatings(all) => Arc::get_mut(&mut extras.annals).expect("they are new").set_seatings(all),
                Extra::TypedByAmounts(setups) => extras.typed_by_amounts = setups,
                Extra::UpgradedTo(rule_set) => extras.lineage.upgraded_to = Some(rule_set),
                Extra::Births(births) => extras.births = births,
                Extra::Departed(departed) => extras.departed = departed,
                Extra::Takeovers(takeovers) => extras.takeovers = takeovers,
                Extra::Retunings(retunings) => extras.retunings = retunings,
                Extra::JoinsFloatsEarly => extras.lineage.joins_floats_early = true,
                Extra::MadeBy(hash) => extras.lineage.made_by = Some(hash),
                Extra::Stopped(stopped_ms) => extras.lineage.stopped_ms = Some(stopped_ms),
            }
        }
        Ok(extras)
    }
}

impl FoldedGraph {
    /// The kinds must have the graph's [code](Graph::code_ids). For any others, decode its encoding.
    pub fn open(self, kinds: &Kinds) -> Result<Graph, GraphError> {
        let mut atlas = Atlas::pinned(kinds.zones(), self.extras.zones);
        let source_setup =
            |(type_name, merge, initial): (String, _, _)| SourceSetup::new(kinds, &type_name, merge, Some(initial));
        let setup =
            |(name, hash, params): (String, u32, String)| Setup::reopened(kinds, &mut atlas, &name, hash, &params);
        let refusal = |problem| GraphError::new(format!("the graph does not suit this program: {problem}"));
        let source_setups = self.source_setups.into_iter().map(source_setup).collect::<Result<_, _>>();
        let setups = self.setups.into_iter().map(setup).collect::<Result<_, _>>();
        let (source_setups, setups) = (source_setups.map_err(refusal)?, setups.map_err(refusal)?);
        let graph = Graph::of(kinds, atlas.into_used(), source_setups, setups, self.signals);
        Ok(Graph {
            dates: Dates::new(self.extras.annals, self.extras.settlement),
            remembering: self.extras.remembering,
            births: self.extras.births,
            departed: self.extras.departed,
            takeovers: self.extras.takeovers,
            retunings: self.extras.retunings,
            spaces: self.extras.spaces,
            past: self.extras.past,
            ..graph
        }
        .with_lineage(self.extras.lineage))
    }

    /// Unpacks only the names around it.
    pub fn name(&self, id: SignalId) -> Option<&str> {
        let section = self.signals.sections.get(id.index() / SECTION_LEN).filter(|_| id.index() < self.signals.len)?;
        Some(section.open(Section::unfold).names.get(id.index() % SECTION_LEN))
    }

    pub fn encode(&self) -> Vec<u8> {
        let (mut runs, mut names, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
        for sheet in self.signals.sections.iter().map(FoldedSection::read) {
            sheet.runs.into_iter().for_each(|run| add_run(&mut runs, run));
            names.extend_from_slice(&sheet.names);
            inputs.extend_from_slice(&sheet.inputs);
        }
        let encoded = EncodedGraph {
            format: self.extras.format(),
            sources: self.signals.sources,
            source_setups: self
                .source_setups
                .iter()
                .map(|(name, merge, initial)| (&**name, merge.clone(), initial.clone()))
                .collect(),
            setups: self.setups.iter().map(|(kind, _, params)| (&**kind, &**params)).collect(),
            runs,
            names: &names,
            inputs: &inputs,
        };
        let mut bytes = postcard::to_stdvec(&encoded).expect("text and numbers encode");
        self.extras.append_to(&mut bytes);
        bytes
    }
}

impl Graph {
    #[doc(hidden)]
    pub fn fold(&self) -> FoldedGraph {
        let source_setup = |it: &SourceSetup| (it.value_type.name().to_owned(), it.merging(), it.initial.clone());
        FoldedGraph {
            source_setups: self.source_setups.iter().map(source_setup).collect(),
            setups: self.setups.iter().map(|it| (it.kind.name.clone(), it.kind_hash, it.params.to_string())).collect(),
            signals: self.signals.clone(),
            extras: Extras {
                zones: self.zones.clone(),
                spaces: self.spaces.clone(),
                lineage: self.lineage,
                annals: self.dates.annals.clone(),
                settlement: self.settlement().cloned(),
                remembering: self.remembering.clone(),
                births: self.births.clone(),
                departed: self.departed.clone(),
                takeovers: self.takeovers.clone(),
                retunings: self.retunings.clone(),
                past: self.past.clone(),
                typed_by_amounts: self.typed_by_amounts(),
            },
        }
    }

    fn typed_by_amounts(&self) -> Vec<u32> {
        let dates_type = |setup: &Setup| Some(self.value_type(self.find(setup.recipe.input_of_dates()?)?));
        let all = (0..).zip(&self.setups).filter(|(_, it)| dates_type(it) == Some(f64::TYPE) && !it.takes_floats());
        all.map(|(place, _)| place).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        self.fold().encode()
    }

    /// Without its lineage, which clients of earlier releases cannot read.
    #[doc(hidden)]
    pub fn encode_for_clients(&self) -> Vec<u8> {
        self.encode_with_only(self.zones.clone())
    }

    /// Without the rules of its time zones, so that every program makes the same of one graph file.
    pub fn encode_as_written(&self) -> Vec<u8> {
        self.encode_with_only(Zones::new())
    }

    fn encode_with_only(&self, zones: Zones) -> Vec<u8> {
        let extras = Extras {
            spaces: self.spaces.clone(),
            typed_by_amounts: self.typed_by_amounts(),
            ..Extras::of_zones(zones)
        };
        FoldedGraph { extras, ..self.fold() }.encode()
    }

    /// A hash of the graph file, and of the updates of time zones' rules since the cluster first had those zones.
    pub fn digest(&self) -> u64 {
        let mut zones = self.zones.clone();
        zones.retain(|_, rules| rules.is_updated());
        xxhash_rust::xxh3::xxh3_64(&self.encode_with_only(zones))
    }

    /// Checks the graph again, against this program's kinds. Signals keep their ids.
    pub fn decode(bytes: &[u8], kinds: &Kinds) -> Result<Self, GraphError> {
        let (mut encoded, rest): (EncodedGraph, _) = postcard::take_from_bytes(bytes).map_err(|_| damaged())?;
        let signals = encoded.runs.iter().map(|&(_, len)| len as usize).sum();
        let extras = Extras::read(rest)?;
        if encoded.format != extras.format() || encoded.sources > signals || signals > encoded.names.len() {
            return Err(damaged());
        }
        let spaces = Spaces::declared(&extras.spaces.specs(), &Spaces::default())?;
        let mut assembly = Assembly::new(kinds, Atlas::pinned(kinds.zones(), extras.zones), spaces, signals)?;
        let source_setups = encoded.source_setups.len() as u32;
        for (type_name, merge, initial) in encoded.source_setups {
            let refusal = |problem| GraphError::new(format!("a source does not suit this program: {problem}"));
            assembly.source_setup(type_name, merge, Some(initial)).map_err(refusal)?;
        }
        let (mut names, mut inputs) = (NameReader::new(encoded.names), Vec::new());
        for (setup, id) in each_setup(&encoded.runs).zip(0..) {
            let name = names.next().ok_or_else(damaged)?;
            let per = extras.spaces.of(SignalId(id)).map(|space| space.name.as_str());
            if (id as usize) < encoded.sources {
                assembly.source(name, per, Some(setup).filter(|&setup| setup < source_setups).ok_or_else(damaged)?)?;
                continue;
            }
            inputs.clear();
            read_inputs(&mut encoded.inputs, id, &mut inputs).ok_or_else(damaged)?;
            let (kind, params) = encoded.setups.get(setup as usize).ok_or_else(damaged)?;
            assembly.is_typed_by_amounts = extras.typed_by_amounts.binary_search(&setup).is_ok();
            assembly.reactor(name, kind, per, params, &inputs)?;
        }
        if !encoded.inputs.is_empty() {
            return Err(damaged());
        }
        let (remembering, dates) = (extras.remembering, Dates::new(extras.annals, extras.settlement));
        let graph = Graph {
            remembering,
            births: extras.births,
            departed: extras.departed,
            takeovers: extras.takeovers,
            retunings: extras.retunings,
            dates,
            ..assembly.finish()?
        }
        .with_lineage(extras.lineage);
        let fits = graph.spaces == extras.spaces && graph.dates.annals.fits(&graph);
        if fits { Ok(graph.with_traces(extras.past)) } else { Err(damaged()) }
    }
}

fn damaged() -> GraphError {
    GraphError::new("the encoded graph is damaged, or from another version of Wavefront")
}
