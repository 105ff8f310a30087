//! Kinds that remember every update. Each takes in a wave's updates before it looks at errors, so none is skipped.

use super::growing::Growing;
use crate::{Data, Error, ExactSum, Number, Reactor, Result, Tally, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `total`: the sum of all updates of all inputs so far.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldTotal<N: Number = i64> {
    total: N::Sum,
}

impl<N: Number> Reactor for OldTotal<N> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        self.total.add_sum(&inputs.update_sum());
        if wave.is_passing_on() {
            let mut growth = Growing::new(wave);
            let undated = inputs.split_sum(|amount| growth.add(amount));
            growth.add_sum(&undated);
            growth.pass_on(wave);
        }
        inputs.check()?;
        self.total.get()
    }
}

/// `count`: how many updates all inputs have had so far. It needs no value, so no error passes to it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldCount<T: Data = i64> {
    count: u64,
    inputs: PhantomData<fn(T)>,
}

impl<T: Data> Reactor for OldCount<T> {
    type Inputs = Tally<T>;
    type Output = i64;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        let more = i128::from(inputs.update_count()) - i128::from(inputs.withdrawn_count());
        let count = i128::from(self.count) + more - i128::from(inputs.spare_part_count());
        self.count = count.clamp(0, u64::MAX.into()) as u64;
        i64::try_from(self.count).map_err(|_| Error::overflow())
    }
}
