//! A signal as a function of time and of sources, so that it can be worked out as of any time.

use crate::engine::live::{Board, Live, Role, SlotNames};
use crate::engine::metering::prices::{self, run_afresh};
use crate::model::graph::{Setup, SourceSetup};
use crate::types::hashes::name_hash;
use crate::types::zones::{Atlas, Zones};
use crate::{Graph, Kinds, Merge, RuleSet, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// A signal and all upstream of it, each after its inputs.
#[derive(Clone, Default)]
pub(crate) struct OldFormula(Vec<(String, OldTerm)>, RuleSet);

#[derive(Clone)]
enum OldTerm {
    Source(SignalId, Leaf),
    /// With the places of its inputs.
    Reactor(Setup, Vec<u32>),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leaf {
    pub name_hash: u64,
    pub merge: Merge,
    pub initial: Value,
    /// The value before the first update.
    pub unwritten: Value,
}

/// A formula as it is saved, so that it outlives its graph.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Definition(pub Vec<SavedTerm>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum SavedTerm {
    Source(Leaf),
    Reactor { kind: String, kind_hash: u32, params: String, inputs: Vec<u32> },
}

/// What it takes to run a [`Definition`].
pub(crate) struct Tuner {
    pub kinds: Kinds,
    pub zones: Zones,
    pub rule_set: RuleSet,
    /// See [`Graph::raised`].
    pub stopped_ms: Option<u64>,
}

/// Why a formula gives no value.
pub(crate) enum OldUnworked {
    /// A source's value is not known.
    Forgotten,
    /// An author's kind asked for updates or a previous value, which only the waves had.
    LooksBack,
    /// An author's kind has hung or crashed for this reader before.
    Barred,
}

impl OldFormula {
    /// `None` unless the signal is a source with readings, or stateless over such sources.
    pub fn of(graph: &Graph, signal: SignalId) -> Option<Self> {
        let mut formula = Self(Vec::new(), graph.rule_set());
        (graph.is_source(signal) || graph.passing(signal).sources)
            .then(|| formula.add(graph, signal, &mut BTreeMap::new()))??;
        Some(formula)
    }

    fn add(&mut self, graph: &Graph, id: SignalId, places: &mut BTreeMap<SignalId, u32>) -> Option<u32> {
        // By rule set two, a signal has a place for each path to it.
        if let Some(&place) = places.get(&id).filter(|_| self.1 > RuleSet::Two) {
            return Some(place);
        }
        let term = if graph.is_source(id) {
            let setup = Some(graph.source_setup(id)).filter(|setup| setup.merge != Merge::Sum)?;
            OldTerm::Source(id, Leaf::new(graph.name(id), setup))
        } else {
            let inputs = graph.inputs(id).iter().map(|&input| self.add(graph, input, places)).collect::<Option<_>>()?;
            OldTerm::Reactor(graph.setup(id).clone(), inputs)
        };
        self.0.push((graph.name(id).to_owned(), term));
        places.insert(id, self.0.len() as u32 - 1);
        Some(self.0.len() as u32 - 1)
    }

    pub fn definition(&self) -> Definition {
        let saved = |(_, term): &(String, OldTerm)| match term {
            OldTerm::Source(_, leaf) => SavedTerm::Source(leaf.clone()),
            OldTerm::Reactor(setup, inputs) => SavedTerm::of_reactor(setup, inputs.clone()),
        };
        Definition(self.0.iter().map(saved).collect())
    }

    pub fn sources(&self) -> impl Iterator<Item = (SignalId, &Leaf)> {
        self.0
            .iter()
            .filter_map(|(_, term)| if let OldTerm::Source(id, leaf) = term { Some((*id, leaf)) } else { None })
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.sources().map(|(_, leaf)| leaf)
    }

    pub fn leaf(&self, name_hash: u64) -> Option<&Leaf> {
        self.leaves().find(|leaf| leaf.name_hash == name_hash)
    }

    /// The signal itself, if it is a source.
    pub fn only_leaf(&self) -> Option<&Leaf> {
        self.leaves().next().filter(|_| self.0.len() == 1)
    }

    /// Whether it has only standard kinds. Of those, only a `tariff` goes by the time, and that by the minute.
    pub fn is_standard(&self, kinds: &Kinds) -> bool {
        self.0
            .iter()
            .all(|(_, term)| !matches!(term, OldTerm::Reactor(setup, _) if !kinds.is_standard(&setup.kind.name)))
    }

    /// Whether it has a calendar, which has no inputs, or a user's kind.
    pub fn may_go_by_time(&self) -> bool {
        let may = |setup: &Setup, inputs: &[u32]| inputs.is_empty() || setup.kind.codec.is_authors();
        self.0.iter().any(|(_, term)| matches!(term, OldTerm::Reactor(setup, inputs) if may(setup, inputs)))
    }

    /// Whether it may turn out that only the waves can tell its value.
    pub fn may_need_waves(&self) -> bool {
        let is_authors =
            |(_, term): &(_, OldTerm)| matches!(term, OldTerm::Reactor(it, _) if it.kind.codec.is_authors());
        self.1 > RuleSet::Two && self.0.iter().any(is_authors)
    }

    /// Runs each reactor afresh, at that time and with no updates.
    pub fn at(&self, at_ms: u64, value_of: impl Fn(&Leaf) -> Option<Value>) -> Result<Value, OldUnworked> {
        let mut board = Board { rule_set: self.1, ..Board::default() };
        for (_, term) in &self.0 {
            board.signals.push(match term {
                OldTerm::Source(_, leaf) => Live::new(value_of(leaf).ok_or(OldUnworked::Forgotten)?, Role::Readings),
                OldTerm::Reactor(setup, slots) => match run_afresh(setup, slots, &board, self, None, at_ms) {
                    Err(prices::Unworked::LooksBack(_)) if self.1 > RuleSet::Two => return Err(OldUnworked::LooksBack),
                    Err(prices::Unworked::Barred) => return Err(OldUnworked::Barred),
                    Ok((value, _)) | Err(prices::Unworked::LooksBack(value)) => Live::new(value, Role::Values),
                },
            });
        }
        board.signals.pop().map(|last| last.value).ok_or(OldUnworked::Forgotten)
    }
}

impl SavedTerm {
    pub fn of_reactor(Setup { kind, kind_hash, params, .. }: &Setup, inputs: Vec<u32>) -> Self {
        Self::Reactor { kind: kind.name.clone(), kind_hash: *kind_hash, params: params.to_string(), inputs }
    }

    pub fn inputs_mut(&mut self) -> &mut [u32] {
        if let Self::Reactor { inputs, .. } = self { inputs } else { &mut [] }
    }
}

impl Definition {
    /// It gives no value for any time.
    pub const UNKNOWN: Self = Self(Vec::new());

    pub fn hash(&self) -> u64 {
        xxh3_64(&postcard::to_stdvec(self).expect("text and values encode"))
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.0.iter().filter_map(|term| if let SavedTerm::Source(leaf) = term { Some(leaf) } else { None })
    }

    /// Whether it runs no reactor.
    pub fn is_a_leaf(&self) -> bool {
        matches!(self.0[..], [] | [SavedTerm::Source(_)])
    }

    pub fn leaves_mut(&mut self) -> impl Iterator<Item = &mut Leaf> {
        self.0.iter_mut().filter_map(|term| if let SavedTerm::Source(leaf) = term { Some(leaf) } else { None })
    }

    /// Its sources have no ids, as they may have left the graph.
    pub fn formula(&self, Tuner { kinds, zones, rule_set, .. }: &Tuner) -> Option<OldFormula> {
        let mut atlas = Atlas::pinned(kinds.zones(), zones.clone());
        let term = |saved: &SavedTerm| match saved {
            SavedTerm::Source(leaf) => Some((String::new(), OldTerm::Source(SignalId(u32::MAX), leaf.clone()))),
            SavedTerm::Reactor { kind, kind_hash, params, inputs } => {
                let setup = Setup::reopened(kinds, &mut atlas, kind, *kind_hash, params).ok()?;
                let fits = setup.is_stateless(*rule_set) && setup.kind.ports_for(inputs.len()).is_ok();
                fits.then(|| (kind.clone(), OldTerm::Reactor(setup, inputs.clone())))
            }
        };
        self.0.iter().map(term).collect::<Option<_>>().map(|terms| OldFormula(terms, *rule_set))
    }
}

impl Leaf {
    /// Whether a change of the graph keeps the updates of this source for that one.
    pub fn goes_on_as(&self, other: &Self) -> bool {
        let shape = |leaf: &Self| (leaf.name_hash, leaf.merge, std::mem::discriminant(&leaf.initial));
        shape(self) == shape(other)
    }

    /// A hash of what [`goes_on_as`](Self::goes_on_as) compares.
    pub fn identity(&self) -> u64 {
        let sort = match self.initial {
            Value::Int(_) => 0,
            Value::Float(_) => 1,
            Value::Bool(_) => 2,
            _ => 3,
        };
        xxh3_64(&[self.name_hash.to_le_bytes(), [self.merge as u8, sort, 0, 0, 0, 0, 0, 0]].concat())
    }

    pub fn new(name: &str, setup: &SourceSetup) -> Self {
        let (merge, initial) = (setup.merge, setup.initial.clone());
        Self { name_hash: name_hash(name), merge, initial, unwritten: setup.unwritten(name) }
    }
}

impl SlotNames for OldFormula {
    fn name(&self, slot: u32) -> &str {
        &self.0[slot as usize].0
    }
}
