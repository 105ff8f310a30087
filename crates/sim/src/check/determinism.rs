//! Finds the user's reactors that are not deterministic, by running further copies beside the oracle's.

use crate::hostile::{PANICS, STOPPABLE};
use rustc_hash::FxHashMap;
use wavefront_graph::{Graph, Instance, SignalId, Value, WaveTime};
use wavefront_workload::Oracle;

/// Two copies of one reactor. They get what the oracle's copy gets, so they must give what it gives.
struct Copies {
    reactor: SignalId,
    plain: Instance,
    /// Made anew from its saved state before every wave.
    restored: Instance,
}

pub(super) struct Shadows<'a> {
    graph: &'a Graph,
    /// In topological order, so that the first to differ is the cause.
    copies: Vec<Copies>,
}

const OTHER_OUTPUTS: &str = "look for a clock, entropy, a static, or a hash map";

impl<'a> Shadows<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        Self { graph, copies: Vec::new() }
    }

    /// Goes on with those that a change of the graph leaves alone, each given by its new number and its old.
    pub fn change(&mut self, graph: &'a Graph, untouched: &[(SignalId, SignalId)]) {
        let mut old: FxHashMap<_, _> = self.copies.drain(..).map(|copies| (copies.reactor, copies)).collect();
        let kept = untouched.iter().filter_map(|&(reactor, was)| Some(Copies { reactor, ..old.remove(&was)? }));
        (self.graph, self.copies) = (graph, kept.collect());
    }

    pub fn reactors(&self) -> impl Iterator<Item = SignalId> {
        self.copies.iter().map(|copies| copies.reactor)
    }

    /// A real hang would have stopped the simulator, so any other reactor is there because its twins differed.
    pub fn on_quarantine(&self, reactor: SignalId, wave: u64) -> Result<(), String> {
        if STOPPABLE.contains(&self.graph.kind(reactor)) {
            return Ok(());
        }
        let name = describe(self.graph, reactor);
        Err(format!(
            "{name} was quarantined in wave {wave}, as two copies gave different outputs or states: {OTHER_OUTPUTS}"
        ))
    }

    /// Copies those of these signals that are the user's reactors. The oracle has just started them, for this wave.
    pub fn start(&mut self, fresh: impl Iterator<Item = SignalId>, wave: u64, oracle: &Oracle) -> Result<(), String> {
        let (graph, value) = (self.graph, |signal| oracle.value(signal).clone());
        let is_hostile = |kind| kind == PANICS || STOPPABLE.contains(&kind);
        for reactor in fresh.filter(|&id| graph.has_own_kind(id) && !is_hostile(graph.kind(id))) {
            let inputs: Vec<Value> = graph.inputs(reactor).iter().map(|&input| value(input)).collect();
            let (mut plain, mut restored) = (graph.instance(reactor), graph.instance(reactor));
            for copy in [&mut plain, &mut restored] {
                if *copy.start(&inputs) != value(reactor) {
                    return Err(differs(graph, reactor, wave, &value(reactor), copy.value()));
                }
            }
            self.copies.push(Copies { reactor, plain, restored });
        }
        self.copies.sort_by_key(|copies| copies.reactor);
        Ok(())
    }

    /// The oracle has just finished this wave.
    pub fn step(&mut self, wave: u64, time: WaveTime, oracle: &Oracle) -> Result<(), String> {
        for Copies { reactor, plain, restored } in &mut self.copies {
            let (inputs, expected) = (self.graph.inputs(*reactor), oracle.value(*reactor).clone());
            let seen = || inputs.iter().map(|&input| oracle.seen(input));
            if *plain.step(wave, time, seen()) != expected {
                return Err(differs(self.graph, *reactor, wave, &expected, plain.value()));
            }
            let name = describe(self.graph, *reactor);
            restored.restore(&restored.save()).map_err(|error| format!("{name} cannot read what it saved: {error}"))?;
            if *restored.step(wave, time, seen()) != expected {
                return Err(format!(
                    "{name} gives {:?} in wave {wave} after its state was saved and restored, but {expected:?} without \
                     that: see that serde skips no field that matters, and that it does not iterate over a hash map",
                    restored.value()
                ));
            }
            if plain.save() != restored.save() {
                return Err(format!(
                    "{name} saves two different states after the same inputs in wave {wave}, for which a cluster \
                     would quarantine it: {OTHER_OUTPUTS}"
                ));
            }
        }
        Ok(())
    }
}

fn describe(graph: &Graph, reactor: SignalId) -> String {
    format!("the reactor {:?} of kind {:?}", graph.name(reactor), graph.kind(reactor))
}

pub(super) fn differs(graph: &Graph, reactor: SignalId, wave: u64, one: &Value, other: &Value) -> String {
    let name = describe(graph, reactor);
    format!("{name} gives both {one:?} and {other:?} for the same inputs in wave {wave}: {OTHER_OUTPUTS}")
}
