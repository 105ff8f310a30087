//! Distances on a dial, and the limits that they are held to.

use crate::{Number, Value};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// Exact for ints. Stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Size {
    Exact(i128),
    Rounded(f64),
}

impl Default for Size {
    fn default() -> Self {
        Self::Exact(0)
    }
}

impl Size {
    /// `to` less `from`.
    pub fn between<N: Number>(from: N, to: N) -> Self {
        match (from.into_value(), to.into_value()) {
            (Ok(Value::Int(from)), Ok(Value::Int(to))) => Self::Exact(i128::from(to) - i128::from(from)),
            _ => Self::rounded_between(from, to),
        }
    }

    pub fn rounded_between<N: Number>(from: N, to: N) -> Self {
        Self::Rounded(to.minus(from).map_or_else(|| to.to_float() - from.to_float(), N::to_float))
    }

    /// How far a number is from 0.
    pub fn of<N: Number>(number: N) -> Self {
        Self::between(N::default(), number).abs()
    }

    fn map(self, exact: impl FnOnce(i128) -> i128, rounded: impl FnOnce(f64) -> f64) -> Self {
        match self {
            Self::Exact(size) => Self::Exact(exact(size)),
            Self::Rounded(size) => Self::Rounded(rounded(size)),
        }
    }

    pub fn abs(self) -> Self {
        self.map(i128::abs, f64::abs)
    }

    pub fn times(self, factor: u8) -> Self {
        self.map(|size| size * i128::from(factor), |size| size * f64::from(factor))
    }

    pub fn part(self, divisor: u8) -> Self {
        self.map(|size| size / i128::from(divisor), |size| size * (1.0 / f64::from(divisor)))
    }

    /// The greatest size that is less than half of this one.
    pub fn under_half(self) -> Self {
        self.map(|size| (size - 1).div_euclid(2), |size| (size / 2.0).next_down())
    }

    pub fn max(self, other: Self) -> Self {
        if other > self { other } else { self }
    }

    pub fn min(self, other: Self) -> Self {
        if other < self { other } else { self }
    }

    pub fn rounded(self) -> f64 {
        match self {
            Self::Exact(size) => size as f64,
            Self::Rounded(size) => size,
        }
    }
}

impl PartialEq for Size {
    fn eq(&self, other: &Self) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Size {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Exact(one), Self::Exact(other)) => one.partial_cmp(other),
            _ => self.rounded().partial_cmp(&other.rounded()),
        }
    }
}
