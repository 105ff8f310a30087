//! One plain engine with the whole graph. The oracle takes from it what the contract leaves open.

use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Edit, Engine, Graph, GraphError, RuleSet, SignalId, WaveTime};

fn all_ids(graph: &Graph) -> impl Iterator<Item = SignalId> {
    graph.ids().chain(graph.part_ids())
}

/// An engine that owns every signal, before the first wave.
pub fn whole_engine(graph: &Arc<Graph>) -> Engine {
    Engine::new(graph.clone(), &Vec::from_iter(all_ids(graph)), &mut |_| None).expect("there is no state to restore")
}

/// What becomes of such an engine at an edit whose first wave is this one.
pub fn edited_engine(
    engine: &Engine,
    edit: &Edit,
    from_ms: Option<u64>,
    wave: u64,
    time: WaveTime,
) -> Result<Engine, GraphError> {
    let (old, saved) = (engine.graph(), BTreeMap::from_iter(engine.save()));
    let new = Arc::new(old.edited_from(edit, from_ms)?.graph);
    new.settle_by(wave, time, old, |id| saved.get(&id).cloned())?;
    let carry = |id| {
        if let Some(was) = new.replaced_price(id, old) {
            return Some(new.carry_record(id, saved.get(&was)?).map(|state| (id, state)));
        }
        let was = new.predecessor(id, old)?;
        Some(new.carry_state(id, old, was, saved.get(&was)?.clone()).map(|state| (id, state)))
    };
    let carried = all_ids(&new).filter_map(carry).collect::<Result<BTreeMap<_, _>, _>>()?;
    Engine::new(new.clone(), &Vec::from_iter(all_ids(&new)), &mut |id| carried.get(&id).cloned())
}

/// A copy of the graph with these rules.
pub fn graph_under(graph: &Graph, rule_set: RuleSet) -> Arc<Graph> {
    Graph::decode(&graph.encode(), graph.kinds()).expect("a graph decodes from its own encoding").under(rule_set).into()
}

/// What becomes of such an engine when its rules are raised.
pub fn raised_engine(engine: &Engine, rule_set: RuleSet) -> Engine {
    let (graph, mut saved) = (graph_under(engine.graph(), rule_set), BTreeMap::from_iter(engine.save()));
    let all = Vec::from_iter(all_ids(&graph));
    Engine::new(graph, &all, &mut |id| saved.remove(&id)).expect("newer rules read the states of older ones")
}
