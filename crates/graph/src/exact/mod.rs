//! Sums that neither overflow on the way nor drift, so that adding and later removing a term leaves no trace.

mod float;
mod int;

use crate::{Data, Result};
pub use float::FloatSum;
pub use int::IntSum;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cmp::Ordering;

/// `i64` or `f64`.
pub trait Number: Data + Copy + PartialOrd + From<i8> + Serialize + DeserializeOwned + Send + Sync {
    type Sum: ExactSum<Self>;
    const LEAST: Self;
    const GREATEST: Self;

    /// A total order, in which −0.0 is below 0.0.
    fn compare(self, other: Self) -> Ordering;

    /// The engine's tally of int updates as a sum, if it stands for this type.
    #[doc(hidden)]
    fn sum_of_tally(tally: impl FnOnce() -> i128) -> Option<Self::Sum>;
}

/// A sum whose result does not depend on the order of its terms. A product of floats is rounded before it is added.
pub trait ExactSum<N>: Clone + Default + PartialEq + Serialize + DeserializeOwned + Send {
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
}

impl Number for i64 {
    type Sum = IntSum;
    const LEAST: Self = Self::MIN;
    const GREATEST: Self = Self::MAX;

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

    #[inline]
    fn compare(self, other: Self) -> Ordering {
        self.total_cmp(&other)
    }

    fn sum_of_tally(_: impl FnOnce() -> i128) -> Option<FloatSum> {
        None
    }
}
