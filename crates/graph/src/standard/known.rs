//! Kinds that leave out the inputs which have no value for lack of readings.

use crate::{Data, ExactSum, Levels, Number, Reactor, Result, Traits, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

const SKIPPING: Traits = Traits { skips_missing: true, ..Traits::NONE };

/// `sum_known`: of the inputs that have a value. Any other error passes to it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SumKnown<N: Number = i64>(PhantomData<N>);

impl<N: Number> Reactor for SumKnown<N> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = ();
    const TRAITS: Traits = SKIPPING;

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<N> {
        let mut sum = N::Sum::default();
        for input in inputs.iter().filter(|input| !input.is_missing()) {
            sum.add(input.value()?);
        }
        sum.get()
    }
}

/// `count_known`: how many inputs `sum_known` does not leave out.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct CountKnown<T: Data = f64>(PhantomData<fn(T)>);

impl<T: Data> Reactor for CountKnown<T> {
    type Inputs = Levels<T>;
    type Output = i64;
    type Params = ();
    const TRAITS: Traits = SKIPPING;

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(inputs.iter().filter(|input| !input.is_missing()).count() as i64)
    }
}
