//! Finds the user's reactors that are not deterministic, by running further copies beside the oracle's.

use crate::editions::Editions;
use crate::hostile::{FAILS_BY_KEY, PANICS, STOPPABLE};
use std::sync::Arc;
use wavefront_graph::{Edit, Engine, Graph, RuleSet, SignalId, Update, Value, WaveTime};
use wavefront_workload::{Oracle, edited_engine, raised_engine, whole_engine};

/// Two engines that get what the oracle's witness gets, so their reactors must give what its reactors give. In the second,
/// the user's are made anew from their saved states before every wave. There are none if no graph has such a reactor.
pub(super) struct Shadows(Option<[Engine; 2]>);

const OTHER_OUTPUTS: &str = "look for a clock, entropy, a static, or a hash map";

/// In topological order, so that the first to differ is the cause.
pub(super) fn own_reactors(graph: &Graph) -> impl Iterator<Item = SignalId> {
    let is_hostile = |kind| [PANICS, FAILS_BY_KEY].contains(&kind) || STOPPABLE.contains(&kind);
    graph.ids().filter(move |&id| graph.has_own_kind(id) && !is_hostile(graph.kind(id)))
}

impl Shadows {
    pub fn new(editions: &Editions, first: &Arc<Graph>) -> Self {
        let are_needed = editions.graphs.iter().any(|(graph, _)| own_reactors(graph).next().is_some());
        Self(are_needed.then(|| [(); 2].map(|()| whole_engine(first))))
    }

    pub fn raise(&mut self, rule_set: RuleSet) {
        self.0.iter_mut().flatten().for_each(|engine| *engine = raised_engine(engine, rule_set));
    }

    pub fn edit(&mut self, edit: &Edit, from_ms: Option<u64>, wave: u64, time: WaveTime) -> Result<(), String> {
        for engine in self.0.iter_mut().flatten() {
            *engine = edited_engine(engine, edit, from_ms, wave, time).map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    /// A real hang would have stopped the simulator, so any other reactor is there because its twins differed.
    pub fn on_quarantine(&mut self, graph: &Graph, reactor: SignalId, wave: u64, cause: &str) -> Result<(), String> {
        self.0.iter_mut().flatten().for_each(|engine| engine.quarantine(reactor, cause));
        if STOPPABLE.contains(&graph.kind(reactor)) {
            return Ok(());
        }
        let name = describe(graph, reactor);
        Err(format!(
            "{name} was quarantined in wave {wave}, as two copies gave different outputs or states: {OTHER_OUTPUTS}"
        ))
    }

    /// The oracle has just started the reactors that are new in this wave.
    pub fn check_start(&self, wave: u64, oracle: &Oracle) -> Result<(), String> {
        self.0.iter().flatten().try_for_each(|engine| {
            own_reactors(oracle.graph()).try_for_each(|reactor| compare(engine, reactor, wave, oracle))
        })
    }

    /// The oracle has just finished this wave.
    pub fn step(&mut self, wave: u64, time: WaveTime, updates: &[Update], oracle: &Oracle) -> Result<(), String> {
        let (Some([plain, restored]), graph) = (&mut self.0, oracle.graph()) else { return Ok(()) };
        // A key's state is restored for each run anyway.
        let unkeyed = || own_reactors(graph).filter(|&reactor| graph.space(reactor).is_none());
        for reactor in unkeyed() {
            let failure = |error| format!("{} cannot read what it saved: {error}", describe(graph, reactor));
            restored.restore_reactor(reactor, &restored.save_reactor(reactor)).map_err(failure)?;
        }
        for engine in [&mut *plain, &mut *restored] {
            engine.begin(wave, time);
            updates.iter().for_each(|it| engine.write_update(engine.slot(it.source).expect("it has all"), it.clone()));
            engine.run(&mut |_, _| {});
        }
        for reactor in own_reactors(graph) {
            compare(plain, reactor, wave, oracle)?;
            if graph.space(reactor).is_some() {
                compare(restored, reactor, wave, oracle)?;
                continue;
            }
            let (name, expected) = (describe(graph, reactor), oracle.value(reactor));
            if let Some(value) = restored.value(reactor).filter(|&value| value != expected) {
                return Err(format!(
                    "{name} gives {value:?} in wave {wave} after its state was saved and restored, but {expected:?} without \
                     that: see that serde skips no field that matters, and that it does not iterate over a hash map"
                ));
            }
            if plain.save_reactor(reactor) != restored.save_reactor(reactor) {
                return Err(format!(
                    "{name} saves two different states after the same inputs in wave {wave}, for which a cluster \
                     would quarantine it: {OTHER_OUTPUTS}"
                ));
            }
        }
        Ok(())
    }
}

fn compare(engine: &Engine, reactor: SignalId, wave: u64, oracle: &Oracle) -> Result<(), String> {
    if oracle.graph().space(reactor).is_some() {
        let mut values = engine.key_values(reactor).flat_map(|(_, values)| values.iter());
        let other =
            values.find_map(|(key, value)| Some((oracle.key_value(reactor, key).filter(|&it| it != value)?, value)));
        return other.map_or(Ok(()), |(one, other)| Err(differs(oracle.graph(), reactor, wave, one, other)));
    }
    let other = engine.value(reactor).filter(|&value| value != oracle.value(reactor));
    other.map_or(Ok(()), |other| Err(differs(oracle.graph(), reactor, wave, oracle.value(reactor), other)))
}

fn describe(graph: &Graph, reactor: SignalId) -> String {
    format!("the reactor {:?} of kind {:?}", graph.name(reactor), graph.kind(reactor))
}

pub(super) fn differs(graph: &Graph, reactor: SignalId, wave: u64, one: &Value, other: &Value) -> String {
    let name = describe(graph, reactor);
    format!("{name} gives both {one:?} and {other:?} for the same inputs in wave {wave}: {OTHER_OUTPUTS}")
}
