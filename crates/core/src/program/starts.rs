//! One node starts the users' plain reactors of a new cluster, and those that an edit adds. So that each is compared from
//! its first value on, every runner repeats its start in the first wave.

use super::moves::is_plain;
use crate::types::encode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Chunk, Engine, Graph, RuleSet, SignalId, SignalState, Value};
use xxhash_rust::xxh3::xxh3_64;

/// What the leader got from a reactor's start.
#[derive(Serialize, Deserialize)]
pub struct ReactorStart {
    pub reactor: SignalId,
    inputs: BTreeMap<SignalId, Value>,
    outcome: u64,
}

impl ReactorStart {
    /// `None` if the reactor needs no comparison. The engine has just started it.
    pub(super) fn of(engine: &Engine, reactor: SignalId) -> Option<Self> {
        let graph = engine.graph();
        (graph.rule_set() >= RuleSet::Five && graph.has_own_kind(reactor)).then_some(())?;
        let plain = graph.uses(reactor).map(|(id, _)| id).filter(|&id| id != reactor && is_plain(graph, id));
        let inputs = plain.filter_map(|id| Some((id, engine.value(id)?.clone()))).collect();
        // It runs as it will on the runners, so that nothing but the user's code can make a difference.
        Some(Self { reactor, outcome: outcome(graph, reactor, &inputs), inputs })
    }

    /// The same in a new cluster, whose sources have the values that the graph gives them.
    pub(super) fn of_founding(engine: &Engine, reactor: SignalId) -> Option<Self> {
        let graph = engine.graph();
        (graph.rule_set() >= RuleSet::Six && is_plain(graph, reactor)).then_some(())?;
        let mut start = Self::of(engine, reactor)?;
        start.inputs.retain(|&id, _| !graph.is_source(id));
        Some(start)
    }

    pub fn differs_here(&self, graph: &Arc<Graph>) -> bool {
        outcome(graph, self.reactor, &self.inputs) != self.outcome
    }
}

/// A hash of the reactor's first value and state.
fn outcome(graph: &Arc<Graph>, reactor: SignalId, inputs: &BTreeMap<SignalId, Value>) -> u64 {
    let engine = Engine::new(graph.clone(), &[reactor], &mut |id| inputs.get(&id).cloned().map(SignalState::of_value));
    engine.map_or(0, |engine| {
        let (value, state) = (engine.snapshot(reactor, None), engine.save_reactor(reactor));
        xxh3_64(&encode(&(value, &state.root[..], Vec::from_iter(state.chunks.iter().map(Chunk::hash)))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::tests_of_keys::{change, editing};
    use crate::program::{Genesis, cell_state};
    use serde_json::json;
    use wavefront_graph::{Kinds, Level, Reactor, Result, Settlement, View, Wave};

    thread_local! {
        /// What this machine adds to the output, and to the state.
        static QUIRK: std::cell::Cell<(i64, i64)> = const { std::cell::Cell::new((0, 0)) };
    }

    #[derive(Default, Serialize, Deserialize)]
    struct Quirky(i64);

    impl Reactor for Quirky {
        type Inputs = Level<i64>;
        type Output = i64;
        type Params = ();

        fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
            self.0 += QUIRK.get().1;
            Ok(input.value()? + QUIRK.get().0)
        }
    }

    #[test]
    fn a_runner_notices_another_first_value_or_state_of_an_added_reactor() {
        let graph = Graph::new(
            &serde_json::from_value(json!({"sources": [{"name": "x", "initial": 4}]})).unwrap(),
            &Kinds::standard().kind::<Quirky>("quirky"),
        );
        let Genesis { program, .. } = Genesis::new(graph.unwrap(), 3).unwrap();
        let added = json!({"sources": [{"name": "y", "initial": 7}], "reactors": [
            {"name": "sum", "kind": "sum", "inputs": ["y"]}, {"name": "own", "kind": "quirky", "inputs": ["sum"]}]});
        let bridge = change(&program, editing(&program, added, None).unwrap(), 3, false);
        let contents = vec![None; bridge.moves.transfers.len()];
        let (patches, graph) = (bridge.patches(&contents, &mut 0).unwrap(), bridge.new.graph());
        graph.settle(Settlement { wave: 20, clock_ms: 20, time_ms: 20, judgement: Default::default() });
        let starts = Vec::from_iter(patches.iter().flat_map(|it| cell_state::open(&it.saved).unwrap().starts));
        assert_eq!(Vec::from_iter(starts.iter().map(|it| graph.name(it.reactor))), ["own"]);
        let differs = |quirk| {
            QUIRK.set(quirk);
            starts[0].differs_here(graph)
        };
        assert_eq!([(0, 0), (1, 0), (0, 1)].map(differs), [false, true, true]);
    }

    #[test]
    fn so_it_does_in_a_new_cluster() {
        let spec = json!({"sources": [{"name": "x", "initial": 4}], "reactors": [
            {"name": "sum", "kind": "sum", "inputs": ["x"]}, {"name": "near", "kind": "quirky", "inputs": ["x"]},
            {"name": "far", "kind": "quirky", "inputs": ["sum"]}]});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().kind::<Quirky>("quirky"));
        let Genesis { program, cells, .. } = Genesis::new(graph.unwrap(), 3).unwrap();
        let starts = Vec::from_iter(cells.iter().flat_map(|it| cell_state::open(it).unwrap().starts));
        let differing = |quirk| {
            QUIRK.set(quirk);
            starts.iter().filter(|it| it.differs_here(program.graph())).count()
        };
        assert_eq!([(0, 0), (1, 0), (0, 1)].map(differing), [0, 2, 2]);
    }
}
