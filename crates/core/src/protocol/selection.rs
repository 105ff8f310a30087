//! The signals that a sink asks for.

use super::Frame;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::types::Wave;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use wavefront_graph::{GraphError, KeyIndex, KeyedParts, PatternSet, SignalId, Value, WaveTime};

/// Some signals in each of their cells, in order of cell. Never empty.
pub type ByCell = Vec<(CellId, Arc<[SignalId]>)>;

/// Patterns, and the signals of one program that they match.
#[derive(Clone)]
pub struct Selection {
    pub program: Arc<Program>,
    pub patterns: Arc<[String]>,
    /// In rising order.
    pub signals: Arc<[SignalId]>,
    /// Of those that are keyed, it wants only these keys. In rising order.
    pub keys: Option<Arc<[u64]>>,
}

impl fmt::Debug for Selection {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.patterns.fmt(out)
    }
}

impl Selection {
    /// Every pattern must match a signal.
    pub fn new(program: Arc<Program>, patterns: &[&str]) -> Result<Self, GraphError> {
        let signals = program.graph().select(patterns)?.into();
        Ok(Self {
            program,
            patterns: patterns.iter().map(|&pattern| pattern.to_owned()).collect(),
            signals,
            keys: None,
        })
    }

    /// A pattern may match nothing here, since it may in the graph before or after.
    pub fn lenient(program: Arc<Program>, patterns: Arc<[String]>) -> Self {
        let (signals, _) = program.graph().search(&PatternSet::new(&patterns), |_| true);
        Self { program, patterns, signals: signals.into(), keys: None }
    }

    /// With no keys, it wants all.
    pub fn with_keys(self, mut keys: Vec<u64>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        Self { keys: (!keys.is_empty()).then(|| keys.into()), ..self }
    }

    /// The same patterns in another program.
    pub fn on(&self, program: &Arc<Program>) -> Self {
        match program.graph_id() == self.program.graph_id() {
            true => Self { program: program.clone(), ..self.clone() },
            false => Self { keys: self.keys.clone(), ..Self::lenient(program.clone(), self.patterns.clone()) },
        }
    }

    /// The same for a replay, which brings every key where there are no key spaces.
    pub(crate) fn replayed_on(&self, program: &Arc<Program>) -> Self {
        Self { keys: self.keys.clone().filter(|_| self.program.graph().has_keys()), ..self.on(program) }
    }

    pub(crate) fn wants_all_keys(&self) -> bool {
        let graph = self.program.graph();
        self.keys.is_none() && self.signals.iter().any(|&signal| graph.is_keyed(signal))
    }

    /// Its plain signals, and those parts of its keyed ones that have the keys which it wants.
    pub(crate) fn holders(&self) -> Vec<SignalId> {
        let (graph, mut holders) = (self.program.graph(), Vec::new());
        for &signal in self.signals.iter() {
            match self.keys.as_ref().filter(|_| graph.space(signal).is_some()) {
                Some(keys) => holders.extend(keys.iter().map(|&key| graph.id_of_key(signal, key))),
                None => holders.extend(graph.holders_of(signal)),
            }
        }
        holders.sort_unstable();
        holders.dedup();
        holders
    }

    /// Whether its cells and its replays bring all keys that the other wants. Without key spaces, they bring every key.
    pub(crate) fn has_keys_of(&self, other: &Self) -> bool {
        let Some(own) = self.keys.as_ref().filter(|_| self.program.graph().has_keys()) else { return true };
        other.keys.as_ref().is_some_and(|keys| keys.iter().all(|key| own.binary_search(key).is_ok()))
    }

    /// With no signal left, any cell can tell that the waves go on.
    pub(crate) fn by_cell(&self) -> ByCell {
        self.by_cells_of(self.holders())
    }

    /// The same with the cells that only gather for them, which may set readings aside.
    pub(crate) fn by_every_cell(&self) -> ByCell {
        self.by_cells_of(self.signals.iter().flat_map(|&signal| self.program.graph().units_of(signal)))
    }

    fn by_cells_of(&self, units: impl IntoIterator<Item = SignalId>) -> ByCell {
        let mut by_cell = BTreeMap::<CellId, Vec<SignalId>>::from_iter(self.signals.is_empty().then_some((0, vec![])));
        for id in units {
            let (signals, signal) =
                (by_cell.entry(self.program.cell_of(id)).or_default(), self.program.graph().visible(id));
            signals.extend((signals.last() != Some(&signal)).then_some(signal));
        }
        by_cell.into_iter().map(|(cell, signals)| (cell, signals.into())).collect()
    }

    /// Its own part of a snapshot of more signals, of the same program.
    pub fn part_of(&self, snapshot: &Frame) -> Frame {
        let mut rest = &snapshot.values[..];
        let values = self.signals.iter().filter_map(|signal| {
            // Most selections are runs of neighbours.
            if rest.first().is_some_and(|(next, _)| next < signal) {
                rest = &rest[rest.partition_point(|(next, _)| next < signal)..];
            }
            rest.first().filter(|(next, _)| next == signal).cloned().inspect(|_| rest = &rest[1..])
        });
        let parts = &mut Default::default();
        snapshot.with(values.filter_map(|value| self.own_keys(snapshot, &value, parts)).collect(), vec![])
    }

    /// Its own part of one of the frame's values, if it has one. The last argument is shared by all who cut this frame.
    pub(crate) fn own_keys(
        &self,
        frame: &Frame,
        (signal, value): &(SignalId, Value),
        (outputs, deltas): &mut (BTreeMap<SignalId, KeyedParts>, BTreeMap<SignalId, KeyIndex>),
    ) -> Option<(SignalId, Value)> {
        match (self.keys.as_ref().filter(|_| frame.program.graph().is_keyed(*signal)), value) {
            (Some(keys), Value::Keys(delta)) => {
                Some((*signal, Value::Keys(deltas.entry(*signal).or_insert_with(|| KeyIndex::of(delta)).select(keys)?)))
            }
            (Some(keys), _) => {
                Some((*signal, outputs.entry(*signal).or_insert_with(|| KeyedParts::of(value)).select(keys)?))
            }
            (None, _) => Some((*signal, value.clone())),
        }
    }

    /// Those of these names that it matches.
    pub(crate) fn matching(&self, names: &[String]) -> Vec<String> {
        if names.is_empty() {
            return vec![];
        }
        let patterns = PatternSet::new(&self.patterns);
        names.iter().filter(|name| patterns.matches(name)).cloned().collect()
    }

    pub(crate) fn globs(&self) -> impl Iterator<Item = &str> {
        self.patterns.iter().map(String::as_str).filter(|pattern| pattern.contains('*'))
    }

    /// `since` is the last wave before this program.
    pub(crate) fn frame(
        &self,
        wave: Wave,
        time: WaveTime,
        snapshot: bool,
        values: Vec<(SignalId, Value)>,
        since: Wave,
    ) -> Frame {
        let removed = self.matching(if wave == since + 1 && !snapshot { &self.program.removed } else { &[] });
        let clock_ms = Some(time.clock_ms()).filter(|&clock_ms| clock_ms != time.time_ms && !snapshot);
        Frame { program: self.program.clone(), wave, time_ms: time.time_ms, clock_ms, snapshot, values, removed }
    }
}
