//! Sums that neither overflow on the way nor drift, so that adding and later removing a term leaves no trace.

mod float;
mod int;

use crate::types::piece::{Factor, Scalar};
use crate::{Data, Growth, Result};
pub use float::FloatSum;
pub use int::IntSum;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cmp::Ordering;

/// `i64` or `f64`.
pub trait Number:
    Data + Copy + PartialOrd + From<i8> + Into<Scalar> + Serialize + DeserializeOwned + Send + Sync
{
    type Sum: ExactSum<Self>;
    const LEAST: Self;
    const GREATEST: Self;

    /// Whether a sum that fits is never rounded.
    const IS_EXACT: bool;

    /// These two give `None` if the result does not fit.
    fn minus(self, other: Self) -> Option<Self>;
    fn times(self, other: Self) -> Option<Self>;
    /// These two may round.
    fn from_int(int: i64) -> Self;
    fn to_float(self) -> f64;

    /// A total order, in which −0.0 is below 0.0.
    fn compare(self, other: Self) -> Ordering;

    /// The engine's tally of int updates as a sum, if it stands for this type.
    #[doc(hidden)]
    fn sum_of_tally(tally: impl FnOnce() -> i128) -> Option<Self::Sum>;
}

/// A sum whose result does not depend on the order of its terms. A product of floats is rounded before it is added.
pub trait ExactSum<N>: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + Sync {
    fn add(&mut self, term: N);
    fn remove(&mut self, term: N);
    fn add_product(&mut self, a: N, b: N);
    fn remove_product(&mut self, a: N, b: N);
    fn add_sum(&mut self, other: &Self);
    fn remove_sum(&mut self, other: &Self);
    /// Adds `other` × `factor`.
    fn add_scaled(&mut self, other: &Self, factor: N);
    /// Fails if the sum does not fit `N`.
    fn get(&self) -> Result<N>;
    /// Ints round toward zero. Fails if the quotient does not fit `N`.
    fn divided_by(&self, divisor: N) -> Result<N>;
    /// A few undated terms that add up to it exactly, however large it is. There is at least one.
    #[doc(hidden)]
    fn terms(&self, each: impl FnMut(Growth<N>));
    /// Adds or removes one term of a piece.
    #[doc(hidden)]
    fn add_term(&mut self, value: Scalar, factor: Factor, is_removal: bool);
    /// The arguments of the calls of `add_term` that make this sum.
    #[doc(hidden)]
    fn products(&self, each: impl FnMut(Scalar, Factor, bool));
}

/// A sum of ints as one of any type.
pub(crate) fn widened<N: Number>(ints: &IntSum) -> N::Sum {
    let mut sum = N::Sum::default();
    ints.products(|value, factor, is_removal| sum.add_term(value, factor, is_removal));
    sum
}

/// Values that add up to a sum of values, and no more of them than that had. Floats that overflow give none.
pub(crate) fn parts<N: Number>(sum: N::Sum) -> impl Iterator<Item = N> {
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

impl Number for i64 {
    type Sum = IntSum;
    const LEAST: Self = Self::MIN;
    const GREATEST: Self = Self::MAX;
    const IS_EXACT: bool = true;

    fn minus(self, other: Self) -> Option<Self> {
        self.checked_sub(other)
    }

    fn times(self, other: Self) -> Option<Self> {
        self.checked_mul(other)
    }

    #[inline]
    fn from_int(int: i64) -> Self {
        int
    }

    fn to_float(self) -> f64 {
        self as f64
    }

    #[inline]
    fn compare(self, other: Self) -> Ordering {
        self.cmp(&other)
    }

    #[inline]
    fn sum_of_tally(tally: impl FnOnce() -> i128) -> Option<IntSum> {
        Some(tally().into())
    }
}

impl Number for f64 {
    type Sum = FloatSum;
    const LEAST: Self = Self::MIN;
    const GREATEST: Self = Self::MAX;
    const IS_EXACT: bool = false;

    fn minus(self, other: Self) -> Option<Self> {
        Some(self - other).filter(|difference| difference.is_finite())
    }

    fn times(self, other: Self) -> Option<Self> {
        Some(self * other).filter(|product| product.is_finite())
    }

    fn from_int(int: i64) -> Self {
        int as f64
    }

    fn to_float(self) -> f64 {
        self
    }

    #[inline]
    fn compare(self, other: Self) -> Ordering {
        self.total_cmp(&other)
    }

    fn sum_of_tally(_: impl FnOnce() -> i128) -> Option<FloatSum> {
        None
    }
}
