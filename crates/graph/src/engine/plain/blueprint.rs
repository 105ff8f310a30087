//! Starts an engine in two steps, so that waves wait only for the second when the graph changes.

use super::circuit::Circuit;
use super::facts::SignalFacts;
use super::layout::Layout;
use super::{ByRules, Engine, SignalState};
use crate::model::source::SourceState;
use crate::past::seam;
use crate::storage::chunk::set_chunk_bytes;
use crate::{Graph, GraphError, SignalId, Value};
use std::sync::Arc;

/// All of an engine that needs no state. The graph's latest edit may still lack its dates.
pub struct Blueprint {
    graph: Arc<Graph>,
    owned: Vec<SignalId>,
    /// `None` under past rules.
    layout: Option<Layout>,
}

/// An engine of the graph before, from which a new one takes the sources as they are. That spares reading their states.
pub struct Forerunner<'a> {
    /// It is of no use afterwards.
    pub engine: &'a mut Engine,
    /// A signal's id in that graph, if its saved state is the one that this engine would save.
    pub was: &'a dyn Fn(SignalId) -> Option<SignalId>,
}

/// What a signal starts from.
#[expect(clippy::large_enum_variant, reason = "it is only handed on")]
pub(super) enum Heritage {
    Saved(Option<SignalState>),
    Source { state: SourceState, facts: Option<SignalFacts>, value: Value, last_change: u64 },
}

impl Blueprint {
    /// For the `owned` signals and all that they [use](Graph::uses).
    pub fn new(graph: Arc<Graph>, owned: &[SignalId]) -> Result<Self, GraphError> {
        if let Some(id) = owned.iter().find(|&&id| id.index() >= graph.len() && graph.part(id).is_none()) {
            return Err(GraphError::new(format!("the graph has no signal number {}", id.0)));
        }
        let mut owned = owned.to_vec();
        owned.sort_unstable();
        owned.dedup();
        set_chunk_bytes(graph.kinds().chunk_bytes());
        Ok(Self { layout: (!graph.rule_set().is_past()).then(|| Layout::new(&graph, &owned)), graph, owned })
    }

    /// See [`Engine::new`]. The engine is the same with a forerunner and without.
    pub fn start(
        self,
        saved: &mut dyn FnMut(SignalId) -> Option<SignalState>,
        forerunner: Option<Forerunner>,
    ) -> Result<Engine, GraphError> {
        let Self { graph, owned, layout } = self;
        crate::IntSum::go_by(graph.rule_set());
        set_chunk_bytes(graph.kinds().chunk_bytes());
        Ok(Engine(match layout {
            None => ByRules::Past(seam::OldEngine::new(graph, &owned, saved)?.into()),
            Some(layout) => {
                let start = |saved: super::Saved| Circuit::start(layout, &owned, saved, forerunner);
                ByRules::Present(seam::converting(&graph, saved, start)?.into())
            }
        }))
    }
}

impl Forerunner<'_> {
    /// `None` unless it has the source, set up and read alike.
    pub(super) fn take_source(&mut self, graph: &Graph, id: SignalId, is_read: bool) -> Option<Heritage> {
        let (old, was) = (self.engine.present()?, (self.was)(id)?);
        let (slot, before, setup) = (old.held.slot(was)?, old.held.graph.source_setup(was), graph.source_setup(id));
        let sources = &mut old.held.sources;
        let is_alike = (&before.initial, before.options) == (&setup.initial, setup.options);
        (is_alike && sources.is_read(slot) == is_read).then(|| Heritage::Source {
            state: sources.take_state(slot),
            facts: old.held.facts.remove(&slot).filter(|facts| !facts.is_blank()),
            value: old.board.signals[slot as usize].value.clone(),
            last_change: old.source_changes[slot as usize],
        })
    }
}
