//! Kinds that remember every update. Each takes in a wave's updates before it looks at errors, so none is skipped.

use crate::{Amount, Data, Error, ExactSum, Growth, Levels, Number, Reactor, Result, Tally, View, Wave};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// `total`: the sum of all updates of all inputs so far.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Total<N: Number = i64> {
    total: N::Sum,
}

impl<N: Number> Reactor for Total<N> {
    type Inputs = Tally<N>;
    type Output = N;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        self.total.add_sum(&inputs.update_sum());
        if wave.is_passing_on() {
            let mut growth = Growing::new(wave);
            let undated = inputs.split_sum(|amount| growth.add(amount));
            growth.add_undated(&undated, N::from(1));
            growth.pass_on(wave);
        }
        inputs.check()?;
        self.total.get()
    }
}

/// `count`: how many updates all inputs have had so far. It needs no value, so no error passes to it.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Count<T: Data = i64> {
    count: u64,
    inputs: PhantomData<fn(T)>,
}

impl<T: Data> Reactor for Count<T> {
    type Inputs = Tally<T>;
    type Output = i64;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        self.count = self.count.saturating_add(inputs.update_count()).saturating_sub(inputs.withdrawn_count());
        i64::try_from(self.count).map_err(|_| Error::overflow())
    }
}

/// One wave's growth of a running total, on its way to the readers that want it by date.
pub(super) struct Growing<N> {
    /// `None` if there are no such readers.
    amounts: Option<Vec<Growth<N>>>,
    /// The total had no value before this wave, so the change of its value tells nothing.
    pub follows_error: bool,
}

impl<N: Number> Growing<N> {
    #[inline]
    pub fn new<P>(wave: &Wave<P>) -> Self {
        Self { amounts: wave.is_passing_on().then(Vec::new), follows_error: false }
    }

    #[inline]
    pub fn add(&mut self, growth: impl Into<Growth<N>>) {
        if let Some(amounts) = &mut self.amounts {
            amounts.push(growth.into());
        }
    }

    #[inline]
    pub fn add_undated(&mut self, sum: &N::Sum, factor: N) {
        if let Some(amounts) = &mut self.amounts {
            amounts.extend(parts::<N>(sum.clone()).map(|part| Growth::product(Amount::undated(part), factor)));
        }
    }

    /// Floats without a date are left to the change of the value, which is rounded once.
    #[inline]
    pub fn pass_on<P>(self, wave: &mut Wave<P>) {
        let has_date = |amounts: &Vec<Growth<N>>| amounts.iter().any(|amount| amount.at_ms().is_some());
        if let Some(amounts) = self.amounts.filter(|amounts| N::IS_EXACT || self.follows_error || has_date(amounts)) {
            wave.passed.iter_mut().for_each(|passed| passed.extend(amounts.iter().flat_map(|it| it.into_change())));
        }
    }
}

/// Values that add up to a sum of values, and no more of them than that had. Floats that overflow give none.
pub(super) fn parts<N: Number>(sum: N::Sum) -> impl Iterator<Item = N> {
    let mut rest = Some(sum);
    std::iter::from_fn(move || {
        let mut sum = rest.take()?;
        if sum.get().is_ok() || !N::IS_EXACT {
            return sum.get().ok();
        }
        let is_positive = sum.divided_by(N::GREATEST).is_ok_and(|parts| parts > N::default());
        let part = if is_positive { N::GREATEST } else { N::LEAST };
        sum.remove(part);
        rest = Some(sum);
        Some(part)
    })
}

/// `digest`: a hash of the inputs' values in every wave in which one had an update. An error is hashed as 0.
#[derive(Default, Serialize, Deserialize)]
pub struct Digest {
    hash: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DigestParams {
    /// Makes it as costly as a real solver.
    pub rounds: u32,
}

impl Default for DigestParams {
    fn default() -> Self {
        Self { rounds: 1 }
    }
}

impl Reactor for Digest {
    type Inputs = Levels<i64>;
    type Output = i64;
    type Params = DigestParams;

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<DigestParams>) -> Result<i64> {
        if inputs.update_count() > 0 {
            for value in inputs.values() {
                self.hash = (self.hash ^ value.unwrap_or(0) as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            }
            for _ in 0..wave.params().rounds {
                self.hash = (self.hash ^ (self.hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9).wrapping_add(1);
            }
        }
        inputs.check()?;
        Ok((self.hash >> 33) as i64)
    }

    fn cost_ns(params: &DigestParams, inputs: usize) -> u64 {
        40 + 4 * inputs as u64 + 2 * u64::from(params.rounds)
    }
}
