//! Runs another graph beside the real one, from the same states and on the same updates.

use super::evaluator::{Bench, Evaluator};
use super::playback::Scene;
use crate::protocol::block::Block;
use crate::types::{Wave, json};
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{ChangePlan, Graph, SignalId, Value};

pub struct WhatIf<'a> {
    pub graph: Arc<Graph>,
    /// Those of its signals that are compared with their namesakes.
    pub signals: Vec<SignalId>,
    /// Hears of each wave in which a signal changed on either side, if the sides differed before it or after.
    pub on_difference: &'a mut dyn FnMut(&str, &Difference),
}

/// One signal after one wave.
#[derive(Clone, Debug, Serialize)]
pub struct Difference {
    pub wave: Wave,
    pub time_ms: u64,
    /// `None` where the real graph had no such signal.
    #[serde(serialize_with = "json::serialize_option")]
    pub was: Option<Value>,
    #[serde(with = "json")]
    pub would_be: Value,
}

/// A signal that would have differed.
#[derive(Debug, Serialize)]
pub struct Divergence {
    pub signal: String,
    /// After how many waves it differed.
    pub waves: u64,
    pub first: Difference,
    /// How it stood at the end, since that wave.
    pub last: Difference,
}

impl Difference {
    pub fn differs(&self) -> bool {
        self.was.as_ref() != Some(&self.would_be)
    }
}

pub struct Rival<'a> {
    what_if: WhatIf<'a>,
    plan: ChangePlan,
    evaluator: Evaluator,
    /// The real graph's epoch, its signals' namesakes here, and the reverse. Only compared signals have an entry.
    epoch: Option<u64>,
    own: Vec<Option<SignalId>>,
    real: Vec<Option<Option<SignalId>>>,
    divergences: BTreeMap<SignalId, Divergence>,
    wave: Wave,
}

impl<'a> Rival<'a> {
    pub fn new(what_if: WhatIf<'a>, scene: &Scene) -> Result<Self, String> {
        let (graph, states) = (&what_if.graph, scene.evaluator.states());
        let evaluator = Evaluator::new(graph, &graph.ids().collect::<Vec<_>>(), &states, &scene.program)?;
        let (plan, (own, real, divergences)) = (states.graph.plan_change(graph), Default::default());
        Ok(Self { what_if, plan, evaluator, epoch: None, own, real, divergences, wave: scene.wave })
    }

    /// The scene has run this block already, and `changed` in it.
    pub fn step(
        &mut self,
        block: &Block,
        bench: &mut Bench,
        scene: &Scene,
        changed: &[SignalId],
    ) -> Result<(), String> {
        let mut stirred = vec![];
        if self.epoch.replace(scene.program.epoch()) != Some(scene.program.epoch()) {
            self.follow(scene)?;
            stirred.clone_from(&self.what_if.signals);
        }
        stirred.extend(changed.iter().filter_map(|signal| self.own[signal.index()]));
        self.evaluator.step(block, bench, |signal| stirred.push(signal));
        stirred.sort_unstable();
        stirred.dedup();
        stirred.into_iter().for_each(|signal| self.compare(signal, scene));
        self.wave = block.wave;
        Ok(())
    }

    fn follow(&mut self, scene: &Scene) -> Result<(), String> {
        let (own, real) = (&self.what_if.graph, scene.program.graph());
        (self.own, self.real) = (vec![None; real.len()], vec![None; own.len()]);
        for &signal in &self.what_if.signals {
            let namesake = real.find(own.name(signal));
            self.real[signal.index()] = Some(namesake);
            namesake.into_iter().for_each(|namesake| self.own[namesake.index()] = Some(signal));
        }
        self.evaluator.listen_to(&scene.program)
    }

    fn compare(&mut self, signal: SignalId, scene: &Scene) {
        let (Some(namesake), Some(would_be)) = (self.real[signal.index()], self.evaluator.value(signal)) else {
            return;
        };
        let was = namesake.and_then(|namesake| scene.evaluator.value(namesake)).cloned();
        let now = Difference { wave: scene.wave, time_ms: scene.time.time_ms, was, would_be: would_be.clone() };
        let name = self.what_if.graph.name(signal);
        let known = self.divergences.get_mut(&signal);
        if now.differs() || known.as_ref().is_some_and(|known| known.last.differs()) {
            (self.what_if.on_difference)(name, &now);
        }
        match known {
            Some(known) => {
                known.count_before(now.wave);
                known.last = now;
            }
            None if now.differs() => {
                self.divergences
                    .insert(signal, Divergence { signal: name.into(), waves: 0, first: now.clone(), last: now });
            }
            None => {}
        }
    }

    /// The divergences come in the order in which they began.
    pub fn finish(self) -> (ChangePlan, Vec<Divergence>) {
        let mut divergences: Vec<_> = self.divergences.into_values().collect();
        divergences.iter_mut().for_each(|divergence| divergence.count_before(self.wave + 1));
        divergences.sort_by_key(|divergence| divergence.first.wave);
        (self.plan, divergences)
    }
}

impl Divergence {
    fn count_before(&mut self, wave: Wave) {
        self.waves += if self.last.differs() { wave - self.last.wave } else { 0 };
    }
}
