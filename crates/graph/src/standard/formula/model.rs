//! A formula with a state that steps in time.

use super::params::SLOTS_MAX;
use super::{ModelParams, Yield};
use crate::{Error, Levels, Reactor, Result, RuleSet, Traits, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

/// `model`: an expression of the inputs' values, and of a few numbers that each step works out anew.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Model<T: Yield = f64> {
    /// Sorted by name.
    state: Vec<(String, f64)>,
    /// It runs only while the inputs are good.
    clock: Option<Clock>,
    output: PhantomData<T>,
}

#[derive(Serialize, Deserialize)]
struct Clock {
    /// The wave time of its start, or of the last step.
    since_ms: u64,
    failure: Option<Failure>,
}

/// The last try at a step.
#[derive(Serialize, Deserialize)]
struct Failure {
    at_ms: u64,
    /// A run for an update that changes no value is no reason to try again.
    inputs: Vec<f64>,
    cause: Arc<str>,
}

impl Clock {
    fn last_try_ms(&self) -> u64 {
        self.failure.as_ref().map_or(self.since_ms, |failure| failure.at_ms)
    }
}

impl<T: Yield> Model<T> {
    fn keep_only(&mut self, first: &BTreeMap<String, f64>) {
        if !self.state.iter().map(|(name, _)| name).eq(first.keys()) {
            let kept = BTreeMap::from_iter(self.state.drain(..));
            self.state.extend(first.iter().map(|(name, first)| (name.clone(), *kept.get(name).unwrap_or(first))));
        }
    }

    /// The slots have the inputs and the state.
    fn step_if_due(&mut self, slots: &mut [f64], wave: &mut Wave<ModelParams<T>>) -> Result<()> {
        let (params, now_ms) = (wave.params(), wave.time_ms());
        let (input_count, state_count) = (params.formula.input_count(), self.state.len());
        let clock = self.clock.get_or_insert(Clock { since_ms: now_ms, failure: None });
        let has_news = |failure: &Failure| wave.inputs_are_new() || failure.inputs != slots[..input_count];
        if now_ms >= clock.last_try_ms() + params.every_ms() || clock.failure.as_ref().is_some_and(has_news) {
            slots[input_count + state_count] = (now_ms - clock.since_ms) as f64 / 1000.0;
            match params.next(slots) {
                Ok(next) => {
                    slots[input_count..][..state_count].copy_from_slice(&next[..state_count]);
                    self.state.iter_mut().zip(next).for_each(|((_, own), next)| *own = next);
                    *clock = Clock { since_ms: now_ms, failure: None };
                }
                Err(Error { cause, .. }) => {
                    clock.failure = Some(Failure { at_ms: now_ms, inputs: slots[..input_count].to_vec(), cause });
                }
            }
        }
        wave.wake_at(clock.last_try_ms() + params.every_ms());
        clock.failure.as_ref().map_or(Ok(()), |failure| Err(Error::new(&failure.cause)))
    }
}

impl<T: Yield> Reactor for Model<T> {
    type Inputs = Levels<f64>;
    type Output = T;
    type Params = ModelParams<T>;
    const TRAITS: Traits = T::TRAITS;

    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<T> {
        let (params, mut slots) = (wave.params(), [0.0; SLOTS_MAX]);
        self.keep_only(params.first_state());
        if let Err(error) = params.formula.read(&inputs, &mut slots) {
            self.clock = None;
            wave.cancel_wake();
            return Err(error);
        }
        slots[inputs.len()..].iter_mut().zip(&self.state).for_each(|(slot, (_, own))| *slot = *own);
        if wave.is_start() {
            // There is no time yet, so the clock starts in the first wave.
            wave.wake_at(0);
        } else {
            self.step_if_due(&mut slots, wave)?;
        }
        params.formula.value(&slots)
    }

    fn check(params: &Self::Params, inputs: usize) -> Result<()> {
        params.formula.check(inputs)
    }

    fn since(_: &Self::Params) -> RuleSet {
        RuleSet::Six
    }

    fn step_ms(params: &Self::Params) -> Option<u64> {
        Some(params.every_ms())
    }

    fn cost_ns(params: &Self::Params, _: usize) -> u64 {
        params.cost_ns()
    }
}
