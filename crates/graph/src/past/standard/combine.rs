//! How `sum` and `linear` told of their growth.

use super::growing::Growing;
use crate::standard::{self, LinearParams};
use crate::{Amount, Change, ExactSum, Growth, Levels, Number, Reactor, Result, RuleSet, View, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// `sum`: of the inputs' values.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldSum<N: Number = i64>(#[serde(skip)] standard::Sum<N>);

impl<N: Number> Reactor for OldSum<N> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = ();

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave) -> Result<N> {
        if wave.is_passing_on() {
            pass_on_growth(&inputs, wave);
        }
        self.0.of(&inputs)
    }
}

/// A sum of running totals grows when they do.
#[inline(never)]
fn pass_on_growth<N: Number>(inputs: &View<Levels<N>>, wave: &mut Wave) {
    let mut growth = Growing::new(wave);
    if wave.rule_set() == RuleSet::Two {
        for input in inputs.changed() {
            growth.follows_error |= input.previous().is_err();
            if input.growth().inspect(|&amount| growth.add(amount)).count() == 0
                && !N::IS_EXACT
                && let (Ok(before), Ok(now)) = (input.previous(), input.value())
            {
                step(before, now).for_each(|term| growth.add(term));
            }
        }
    } else if must_tell(inputs, wave) || inputs.changed().any(|input| input.growth().next().is_some()) {
        each_growth(inputs, |_, term| growth.add(term));
    }
    growth.pass_on(wave);
}

fn step<N: Number>(before: N, now: N) -> impl Iterator<Item = Growth<N>> {
    [Amount::undated(before).undone(), Amount::undated(now)].into_iter().map(Growth::from)
}

/// Whether the change of a value that is made of these inputs does not say how much it has grown, because of an error or
/// a change of the graph. Its readers are told of the latter.
fn must_tell<N: Number, P>(inputs: &View<Levels<N>>, wave: &mut Wave<P>) -> bool {
    let has_jumped = wave.inputs_are_new() || inputs.changed().any(|input| input.has_jumped());
    wave.passed.iter_mut().filter(|_| has_jumped).for_each(|passed| passed.push(Change::JUMP));
    has_jumped || inputs.check().is_err() || inputs.changed().any(|input| input.previous().is_err())
}

/// What each input tells of its growth, or else the change of its value.
fn each_growth<N: Number>(inputs: &View<Levels<N>>, mut each: impl FnMut(usize, Growth<N>)) {
    for input in inputs.changed() {
        let has_told = input.growth().inspect(|&term| each(input.index(), term)).count() > 0 || input.has_jumped();
        let before = input.previous().ok().or_else(|| input.start_of_events());
        if let (false, Some(before), Ok(now)) = (has_told, before, input.value()) {
            step(before, now).for_each(|term| each(input.index(), term));
        }
    }
}

/// `linear`: (offset + Σ weight × value) / divisor. Ints round toward zero.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct OldLinear<N: Number = i64>(#[serde(skip)] standard::Linear<N>);

impl<N: Number> Reactor for OldLinear<N> {
    type Inputs = Levels<N>;
    type Output = N;
    type Params = LinearParams<N>;

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<N> {
        let sum = self.0.numerator(&inputs, wave.params());
        if wave.is_passing_on() && wave.rule_set() > RuleSet::Two && must_tell(&inputs, wave) {
            pass_on_weighted_growth(&inputs, sum, wave);
        }
        inputs.check()?;
        sum.divided_by(wave.params().divisor)
    }

    fn check(params: &Self::Params, inputs: usize) -> Result<()> {
        standard::Linear::<N>::check(params, inputs)
    }
}

/// As the difference of two results, so that the roundings of many waves do not add up.
#[inline(never)]
fn pass_on_weighted_growth<N: Number>(inputs: &View<Levels<N>>, sum: &N::Sum, wave: &mut Wave<LinearParams<N>>) {
    let (LinearParams { weights, divisor, .. }, mut grown) = (wave.params(), BTreeMap::<usize, N::Sum>::new());
    each_growth(inputs, |index, term| term.add_to(grown.entry(index).or_default()));
    let (mut weighted, mut before, mut growth) = (N::Sum::default(), sum.clone(), Growing::new(wave));
    grown.iter().for_each(|(&index, grown)| weighted.add_scaled(grown, weights[index]));
    before.remove_sum(&weighted);
    if let (Ok(before), Ok(now)) = (before.divided_by(*divisor), sum.divided_by(*divisor)) {
        step(before, now).for_each(|term| growth.add(term));
    }
    growth.pass_on(wave);
}
