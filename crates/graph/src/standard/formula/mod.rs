//! Kinds whose logic is text in their params. It is deterministic and bounded by construction, so they need no jury.

mod model;
mod params;
mod parse;
mod tokens;
mod tree;

pub use model::Model;
pub use params::{FormulaParams, ModelParams};

use crate::{Data, Error, Levels, Reactor, Result, RuleSet, Traits, View, Wave};
use params::{SLOTS_MAX, WHOLE_MAX};
use parse::Tree;
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::marker::PhantomData;
use tree::{Condition, Numeric};

/// Why an expression is refused, and where.
struct Refusal {
    column: u16,
    problem: String,
}

impl Refusal {
    fn new(column: u16, problem: impl Display) -> Self {
        Self { column, problem: problem.to_string() }
    }

    fn of(self, param: impl Display) -> String {
        format!("{param}, column {}: {}", self.column, self.problem)
    }
}

/// The type of a [`Formula`] or a [`Model`]: `f64`, `i64` or `bool`.
pub trait Yield: Data + Send + Sync {
    #[doc(hidden)]
    type Tree: Send + Sync;
    #[doc(hidden)]
    const TRAITS: Traits = Traits { has_places: true, is_formula: true, ..Traits::NONE };

    #[doc(hidden)]
    fn tree(tree: Tree) -> Option<Self::Tree>;
    #[doc(hidden)]
    fn of(tree: &Self::Tree, slots: &[f64]) -> Result<Self>;
}

impl Yield for f64 {
    type Tree = Numeric;

    fn tree(tree: Tree) -> Option<Numeric> {
        if let Tree::Number(number) = tree { Some(number) } else { None }
    }

    #[inline]
    fn of(tree: &Numeric, slots: &[f64]) -> Result<Self> {
        // The sum turns -0 into 0.
        tree.value(slots).map(|value| value + 0.0).map_err(|fault| fault.of("value"))
    }
}

impl Yield for i64 {
    type Tree = Numeric;

    fn tree(tree: Tree) -> Option<Numeric> {
        f64::tree(tree)
    }

    #[inline]
    fn of(tree: &Numeric, slots: &[f64]) -> Result<Self> {
        match f64::of(tree, slots)? {
            value if value.abs() > WHOLE_MAX as f64 => Err(Error::new("value: the result is beyond ±2^53")),
            value if value as Self as f64 == value => Ok(value as Self),
            _ => Err(Error::new("value: the result is not whole, but type is \"int\": use round()")),
        }
    }
}

impl Yield for bool {
    type Tree = Condition;
    const TRAITS: Traits = Traits { is_alarm: true, ..<f64 as Yield>::TRAITS };

    fn tree(tree: Tree) -> Option<Condition> {
        if let Tree::Condition(condition) = tree { Some(condition) } else { None }
    }

    #[inline]
    fn of(tree: &Condition, slots: &[f64]) -> Result<Self> {
        tree.holds(slots).map_err(|fault| fault.of("value"))
    }
}

/// `formula`: an expression of the inputs' values.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Formula<T: Yield = f64>(PhantomData<T>);

impl<T: Yield> Reactor for Formula<T> {
    type Inputs = Levels<f64>;
    type Output = T;
    type Params = FormulaParams<T>;
    const TRAITS: Traits = T::TRAITS;

    #[inline]
    fn react(&mut self, inputs: View<Self::Inputs>, wave: &mut Wave<Self::Params>) -> Result<T> {
        // Clearing all slots would take longer than most formulas do.
        const FEW: usize = 8;
        let slots: &mut [f64] = if inputs.len() <= FEW { &mut [0.0; FEW] } else { &mut [0.0; SLOTS_MAX] };
        wave.params().read(&inputs, slots)?;
        wave.params().value(slots)
    }

    fn check(params: &Self::Params, inputs: usize) -> Result<()> {
        params.check(inputs)
    }

    fn since(_: &Self::Params) -> RuleSet {
        RuleSet::Six
    }

    fn cost_ns(params: &Self::Params, _: usize) -> u64 {
        params.cost_ns()
    }
}
