//! The edges of a reactor with `per`, on a board that has only what it reads.

use crate::engine::keyed::{KeyedWave, PartView};
use crate::engine::live::Role;
use crate::engine::plain::taps::{Feeding, TapForm};
use crate::engine::plain::{Edge, Edges};
use crate::{Data, Error, Graph, SignalId, Sort, Tracking, Value, ValueType};

pub(super) struct StageWiring {
    pub id: SignalId,
    pub value_type: ValueType,
    /// By slot, and rising.
    pub signals: Vec<WiredSignal>,
    /// Those of its inputs, and then the hidden ones.
    pub edges: Vec<Edge>,
    pub slots: Vec<u32>,
    pub input_count: usize,
    pub feedings: Vec<Feeding>,
    pub is_users: bool,
    /// It takes whole updates, as pieces.
    pub counts: bool,
    pub skips_jumps: bool,
    /// It goes by when its meters last reported.
    pub watches_ages: bool,
    pub passes_on: bool,
    /// What it does not pass on of its growth lies at its wave.
    pub tells_all_growth: bool,
}

pub(super) struct WiredSignal {
    pub id: SignalId,
    pub role: Role,
    pub keying: InputKeying,
    pub is_input: bool,
    /// The reactor can tell its amounts from their sum.
    pub is_heard: bool,
    /// It reads those as changes.
    pub is_logged: bool,
}

#[derive(PartialEq)]
pub(super) enum InputKeying {
    Plain,
    /// With the value of a key that it lacks.
    Own(Value),
    /// It lies behind a lookup.
    OtherSpace,
}

/// An absent running total is 0, and an absent level an error. `None` for a plain signal.
pub(crate) fn absent_value(graph: &Graph, id: SignalId) -> Option<Value> {
    graph.space(id).map(|_| match graph.is_source(id) {
        true => graph.source_setup(id).unwritten(graph.name(id)),
        false if !graph.is_total(id) => Error::missing().into_value(graph.name(id)),
        false if graph.value_type(id) == f64::TYPE => Value::Float(0.0),
        false if graph.value_type(id) == i64::TYPE => Value::Int(0),
        false => Error::missing().into_value(graph.name(id)),
    })
}

impl StageWiring {
    /// Of the reactor that runs.
    pub fn of(wave: KeyedWave) -> Self {
        let (graph, id) = (wave.graph(), wave.facts.reactor());
        let (Edges { edges, input_count, feedings, passes_on }, setup) = (Edges::of(graph, id), graph.setup(id));
        let restated = if wave.facts.is_edit_wave() { graph.restated(id) } else { &[] };
        let mut ids = Vec::from_iter(edges.iter().flat_map(|edge| edge.signal).chain(restated.iter().map(|it| it.0)));
        ids.sort_unstable();
        ids.dedup();
        let slot = |edge: &Edge| ids.partition_point(|&id| Some(id) < edge.signal) as u32;
        let (slots, traits, is_users) = (Vec::from_iter(edges.iter().map(slot)), setup.kind.traits, graph.is_users(id));
        let (counts, watches_ages) = (traits.sort == Sort::Counting, setup.recipe.tracking() == Some(Tracking::Newest));
        let signal = |&input: &SignalId| WiredSignal {
            id: input,
            role: Role::in_graph(graph, input),
            keying: match absent_value(graph, input) {
                None => InputKeying::Plain,
                Some(absent) if graph.space(input) == graph.space(id) => InputKeying::Own(absent),
                Some(_) => InputKeying::OtherSpace,
            },
            is_input: false,
            is_heard: graph.is_source(input) || restated.iter().any(|&(id, _)| id == input),
            is_logged: is_users && restated.iter().any(|&(id, _)| id == input),
        };
        let mut signals = Vec::from_iter(ids.iter().map(signal));
        for (nth, (edge, &slot)) in edges.iter().zip(&slots).enumerate() {
            let (signal, feeding) = (&mut signals[slot as usize], feedings.get(edge.feeding as usize));
            let reads_changes = is_users || traits.counts_updates;
            let is_watched = watches_ages && !graph.is_tracking(signal.id);
            let is_heard = edge.hears.amounts
                && (reads_changes || is_watched || feeding.is_some_and(|it| it.form != TapForm::Nothing));
            signal.is_input |= nth < input_count;
            signal.is_heard |= is_heard;
            signal.is_logged |= reads_changes && (is_heard || edge.needs_each_update || edge.is_tallied);
        }
        Self {
            id,
            value_type: graph.value_type(id),
            signals,
            edges,
            slots,
            input_count,
            feedings,
            is_users,
            counts,
            skips_jumps: traits.skips_jumps,
            watches_ages,
            passes_on,
            tells_all_growth: passes_on && !graph.has_increments(id),
        }
    }

    /// Those that the reactor reads key by key, each with its slot and the value of a key that it lacks.
    pub fn own_signals(&self) -> impl Iterator<Item = (u32, &WiredSignal, &Value)> {
        (0..).zip(&self.signals).filter_map(|(slot, signal)| match &signal.keying {
            InputKeying::Own(absent) => Some((slot, signal, absent)),
            _ => None,
        })
    }

    pub fn slot(&self, id: SignalId) -> u32 {
        self.signals.partition_point(|signal| signal.id < id) as u32
    }

    /// Whether one of its inputs has the key, or has had it until this wave.
    pub fn has_key(&self, part: PartView, key: u64) -> bool {
        let mut inputs = self.own_signals().filter(|(_, signal, _)| signal.is_input).map(|(_, signal, _)| signal.id);
        inputs.any(|id| part.values(id).get(key).is_some() || part.news(id).previous(key).is_some())
    }
}
