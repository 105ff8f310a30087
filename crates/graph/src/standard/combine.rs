//! Functions of the inputs' present values. They save nothing: each keeps a cache, so as to visit only what changed.

use crate::engine::keyed::metering::KeyedLinear;
use crate::engine::keyed::{Operators, Site};
use crate::model::terms::LinearParams;
use crate::{Error, ExactSum, Levels, Number, Reactor, Result, Sort, Traits, View, Wave};
use serde::{Deserialize, Serialize};

/// `sum`: of the inputs' values.
#[derive(Default, Serialize, Deserialize)]
pub struct Sum<N: Number = i64> {
    /// An input that is an error counts as 0 here, and shows in place of the result.
    #[serde(skip)]
    cache: Option<N::Sum>,
}

impl<N: Number> Sum<N> {
    #[inline]
    pub(crate) fn of(&mut self, inputs: &View<Levels<N>>) -> Result<N> {
        let is_cached = self.cache.is_some();
        let sum = self.cache.get_or_insert_default();
        if is_cached {
            for input in inputs.changed() {
                sum.remove(input.previous().unwrap_or_default());
                sum.add(input.value().unwrap_or_default());
            }
        } else {
            inputs.values().flatten().for_each(|value| sum.add(value));
        }
        inputs.check()?;
        sum.get()
    }
}

impl<N: Number> Reactor for Sum<N> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = ();
    const TRAITS: Traits = Traits::of(Sort::Relaying);

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        if inputs.follows_an_edit() {
            rebase(&inputs, &LinearParams::weights(vec![N::from(1); inputs.len()]), wave);
        }
        self.of(&inputs)
    }

    fn operators(_: &(), Site { graph, id }: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedLinear::<N>::new(LinearParams::weights(vec![N::from(1); graph.input_count(id)]))))
    }
}

/// Lets readers tell growth from the step that an edit makes.
#[cold]
fn rebase<N: Number, P>(inputs: &View<Levels<N>>, params: &LinearParams<N>, wave: &Wave<P>) {
    if wave.inputs_are_new() || inputs.changed().any(|input| input.rebased().is_some()) {
        let bases = inputs.iter().map(|it| it.rebased().unwrap_or_else(|| it.previous()).or_else(|_| it.value()));
        wave.rebase(bases.collect::<Result<Vec<_>>>().and_then(|it| params.numerator(it).divided_by(params.divisor)));
    }
}

/// `linear`: (offset + Σ weight × value) / divisor. Ints round toward zero.
#[derive(Default, Serialize, Deserialize)]
pub struct Linear<N: Number = i64> {
    #[serde(skip)]
    cache: Option<N::Sum>,
}

impl<N: Number> Linear<N> {
    /// An input that is an error counts as 0.
    #[inline]
    pub(crate) fn numerator(&mut self, inputs: &View<Levels<N>>, params: &LinearParams<N>) -> &N::Sum {
        if let Some(sum) = &mut self.cache {
            for input in inputs.changed() {
                sum.remove_product(params.weights[input.index()], input.previous().unwrap_or_default());
                sum.add_product(params.weights[input.index()], input.value().unwrap_or_default());
            }
        }
        self.cache.get_or_insert_with(|| params.numerator(inputs.values().map(Result::unwrap_or_default)))
    }
}

impl<N: Number> Reactor for Linear<N> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = LinearParams<N>;
    const TRAITS: Traits = Traits {
        weights: Some("weights"),
        divisor: Some("divisor"),
        dated_params: &["offset", "divisor"],
        has_places: true,
        ..Traits::of(Sort::Relaying)
    };

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        if inputs.follows_an_edit() {
            rebase(&inputs, wave.params(), wave);
        }
        let sum = self.numerator(&inputs, wave.params());
        inputs.check()?;
        sum.divided_by(wave.params().divisor)
    }

    fn operators(params: &Self::Params, _: Site) -> Result<Operators> {
        Ok(Operators::of(KeyedLinear::new(params.clone())))
    }

    fn check(params: &Self::Params, inputs: usize) -> Result<()> {
        if params.weights.len() != inputs {
            return Err(Error::new(format!("weights has {} entries for {inputs} inputs", params.weights.len())));
        }
        if params.divisor == N::default() { Err(Error::new("divisor must not be 0")) } else { Ok(()) }
    }
}

impl<N: Number> LinearParams<N> {
    /// With offset 0 and divisor 1.
    pub fn weights(weights: impl Into<Vec<N>>) -> Self {
        Self { weights: weights.into(), offset: N::default(), divisor: N::from(1) }
    }

    pub(crate) fn numerator(&self, values: impl IntoIterator<Item = N>) -> N::Sum {
        let mut sum = N::Sum::default();
        sum.add(self.offset);
        values.into_iter().zip(&self.weights).for_each(|(value, &weight)| sum.add_product(weight, value));
        sum
    }
}

/// `min`: the least of the inputs' values.
pub type Min<N = i64> = Extreme<N, false>;
/// `max`: the greatest of the inputs' values.
pub type Max<N = i64> = Extreme<N, true>;

/// [`Min`] or [`Max`].
#[derive(Default, Serialize, Deserialize)]
pub struct Extreme<N: Number, const IS_MAX: bool> {
    /// A tournament: the second half is the inputs, and entry `n` is the winner of entries `2n` and `2n + 1`.
    #[serde(skip)]
    cache: Vec<N>,
}

impl<N: Number, const IS_MAX: bool> Extreme<N, IS_MAX> {
    const LOSER: N = if IS_MAX { N::LEAST } else { N::GREATEST };

    /// Tells whether the match has a new winner.
    fn play(&mut self, entry: usize) -> bool {
        let (left, right) = (self.cache[2 * entry], self.cache[2 * entry + 1]);
        let winner = if left.compare(right).is_gt() == IS_MAX { left } else { right };
        std::mem::replace(&mut self.cache[entry], winner).compare(winner).is_ne()
    }
}

impl<N: Number, const IS_MAX: bool> Reactor for Extreme<N, IS_MAX> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<N> {
        if self.cache.is_empty() {
            self.cache.resize(inputs.len(), Self::LOSER);
            self.cache.extend(inputs.values().map(|value| value.unwrap_or(Self::LOSER)));
            (1..inputs.len()).rev().for_each(|entry| _ = self.play(entry));
        }
        for input in inputs.changed() {
            let mut entry = inputs.len() + input.index();
            self.cache[entry] = input.value().unwrap_or(Self::LOSER);
            while entry > 1 && self.play(entry / 2) {
                entry /= 2;
            }
        }
        inputs.check()?;
        Ok(self.cache[1])
    }
}
