//! The kinds that go from one key space to another, or to a plain signal.
//!
//! These types declare their inputs and params. They see many keys at once, so operators of their own run them.

use crate::{
    Custom, Data, Error, Inputs, Keying, Level, Number, Reactor, Result, Sort, Timeline, Traits, View, Wave, reads,
};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// The group of the keys that have none.
pub const NO_GROUP: u64 = u64::MAX;
/// The most keys that a `top` shows.
pub const TOP_MAX: u32 = 10_000;

const GATHERS: Traits = Traits { keying: Keying::Gathers, ..Traits::of(Sort::Relaying) };

fn without_keys<T>() -> Result<T> {
    Err(Error::new("it runs only on keyed signals"))
}

/// `lookup`: for each key, the value that its mapping names.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Lookup<T: Data = i64>(PhantomData<fn(T)>);

impl<T: Data> Reactor for Lookup<T> {
    type Inputs = (Timeline<i64>, Inputs<T, reads::OverTime>);
    type Output = T;
    type Params = ();
    const TRAITS: Traits = Traits { keying: Keying::LooksUp, has_places: true, takes_any_type: true, ..Traits::NONE };

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave) -> Result<T> {
        without_keys()
    }
}

/// `group_sum` with a mapping: for each group, the sum of its keys.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct GroupSum<N: Number = i64>(PhantomData<N>);

impl<N: Number> Reactor for GroupSum<N> {
    type Inputs = (Timeline<i64>, Level<N>);
    type Output = N;
    type Params = ();
    const TRAITS: Traits = GATHERS;

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave) -> Result<N> {
        without_keys()
    }
}

/// `group_sum` without a mapping: the sum of all keys, as a plain signal.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SumOfKeys<N: Number = i64>(PhantomData<N>);

impl<N: Number> Reactor for SumOfKeys<N> {
    type Inputs = Level<N>;
    type Output = N;
    type Params = ();
    const TRAITS: Traits = GATHERS;

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave) -> Result<N> {
        without_keys()
    }
}

/// `pick`: one key, as a plain signal.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Pick<T: Data = i64>(PhantomData<fn(T)>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PickParams {
    pub key: u64,
}

impl<T: Data> Reactor for Pick<T> {
    type Inputs = Level<T>;
    type Output = T;
    type Params = PickParams;
    const TRAITS: Traits = Traits { dated_params: &["key"], takes_any_type: true, ..GATHERS };

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave<PickParams>) -> Result<T> {
        without_keys()
    }
}

/// `top`: the keys with the highest values.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Top<N: Number = i64>(PhantomData<N>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopParams {
    pub n: u32,
}

/// Keys with their values. The highest is first, and the lower key among equals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ranking<N = i64>(pub Vec<(u64, N)>);

impl Custom for Ranking<i64> {
    const NAME: &str = "key_ranking";
}

impl Custom for Ranking<f64> {
    const NAME: &str = "float_key_ranking";
}

impl<N: Number> Reactor for Top<N>
where
    Ranking<N>: Custom,
{
    type Inputs = Level<N>;
    type Output = Ranking<N>;
    type Params = TopParams;
    const TRAITS: Traits = Traits { keying: Keying::Gathers, ..Traits::NONE };

    fn react(&mut self, _: View<Self::Inputs>, _: &mut Wave<TopParams>) -> Result<Ranking<N>> {
        without_keys()
    }

    fn check(params: &TopParams, _: usize) -> Result<()> {
        let is_fine = (1..=TOP_MAX).contains(&params.n);
        if is_fine { Ok(()) } else { Err(Error::new(format!("n must be from 1 to {TOP_MAX}"))) }
    }
}
