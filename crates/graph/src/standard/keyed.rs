//! The kinds that go from one key space to another, or to a plain signal.
//!
//! They see many keys at once, so operators of their own run them. A plain one takes what those tell.

use crate::engine::keyed::groups::{GroupSums, Groups, KeyedLookup, PartialSum, PartialTop, TopCandidates};
use crate::engine::keyed::{Operators, Site};
use crate::engine::plain::Facts;
use crate::model::terms::PickParams;
use crate::{
    Custom, Data, Error, Inputs, Keying, Level, Number, Reactor, Result, RuleSet, Sort, Timeline, Traits, Value, View,
    Wave, reads,
};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;

/// The most keys that a `top` shows.
pub const TOP_MAX: u32 = 10_000;

const GATHERS: Traits = Traits { keying: Keying::Gathers, ..Traits::of(Sort::Relaying) };

fn without_keys<T>() -> Result<T> {
    Err(Error::new("it runs only on keyed signals"))
}

/// Takes what the partial sides have told, and passes its amounts on.
fn gather<N: Number, P>(groups: &mut Groups<N>, facts: Option<Facts>, wave: &Wave<P>) -> Result<()> {
    let facts = facts.map_or_else(without_keys, Ok)?;
    if !wave.is_start() {
        groups.gather(facts).into_iter().for_each(|piece| wave.emit(piece));
    }
    Ok(())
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

    fn operators(_: &(), _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedLookup::default()))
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

    fn operators(_: &(), _: Site) -> Result<Operators> {
        Ok(Operators::of(GroupSums::<N>::default()).with_partial(PartialSum::<N>::new(None)))
    }
}

/// `group_sum` without a mapping: the sum of all keys, as a plain signal.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct SumOfKeys<N: Number = i64>(Groups<N>);

impl<N: Number> Reactor for SumOfKeys<N> {
    type Inputs = Level<N>;
    type Output = N;
    type Params = ();
    const TRAITS: Traits = GATHERS;

    fn react(&mut self, keys: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        gather(&mut self.0, keys.facts(), wave)?;
        // An edit adds it to keys that have values, which only its first wave tells. A 0 could raise an alarm.
        let is_untold = |it: Facts| it.graph().edits() > 0 && !it.graph().is_total(it.reactor());
        if wave.is_start() && wave.rule_set() >= RuleSet::Five && keys.facts().is_some_and(is_untold) {
            return Err(Error::missing());
        }
        self.0.level(0)
    }

    fn operators(_: &(), _: Site) -> Result<Operators> {
        Ok(Operators::default().with_partial(PartialSum::<N>::new(None)))
    }
}

/// `pick`: one key, as a plain signal.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Pick<T: Data = i64> {
    /// It uses the second if its input has floats.
    ints: Groups<i64>,
    floats: Groups<f64>,
    #[serde(skip)]
    input: PhantomData<fn(T)>,
}

impl<T: Data> Reactor for Pick<T> {
    type Inputs = Level<T>;
    type Output = T;
    type Params = PickParams;
    const TRAITS: Traits = Traits { dated_params: &["key"], takes_any_type: true, ..GATHERS };

    fn react(&mut self, keys: View<Self::Inputs>, wave: &mut Wave<PickParams>) -> Result<T> {
        match T::TYPE == f64::TYPE {
            true => gather(&mut self.floats, keys.facts(), wave)?,
            false => gather(&mut self.ints, keys.facts(), wave)?,
        }
        let is_total = || keys.facts().is_some_and(|facts| facts.graph().is_total(facts.reactor()));
        match self.relayed() {
            Some(Value::Error(cause)) => Err(Error::passed_on(cause.clone())),
            None if !is_total() => Err(Error::missing()),
            _ => self.ints.check(0).and(self.floats.check(0)).map(|()| T::default()),
        }
    }

    fn relayed(&self) -> Option<&Value> {
        self.ints.picked.as_ref().or(self.floats.picked.as_ref())
    }

    fn operators(&PickParams { key }: &PickParams, _: Site) -> Result<Operators> {
        Ok(match T::TYPE == f64::TYPE {
            true => Operators::default().with_partial(PartialSum::<f64>::new(Some(key))),
            false => Operators::default().with_partial(PartialSum::<i64>::new(Some(key))),
        })
    }
}

/// `top`: the keys with the highest values.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Top<N: Number = i64>(TopCandidates, PhantomData<N>);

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

    fn react(&mut self, keys: View<Self::Inputs>, wave: &mut Wave<TopParams>) -> Result<Ranking<N>> {
        self.0.gather(keys.facts().map_or_else(without_keys, Ok)?);
        Ok(Ranking(self.0.best(wave.params().n)))
    }

    fn operators(params: &TopParams, _: Site) -> Result<Operators> {
        Ok(Operators::default().with_partial(PartialTop::<N>::new(params.n)))
    }

    fn check(params: &TopParams, _: usize) -> Result<()> {
        let is_fine = (1..=TOP_MAX).contains(&params.n);
        if is_fine { Ok(()) } else { Err(Error::new(format!("n must be from 1 to {TOP_MAX}"))) }
    }
}
