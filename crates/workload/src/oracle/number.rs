//! Arithmetic that is wide enough never to lose anything.

use ethnum::I256;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub};
use wavefront_graph::Value;

/// How far a float may be off, as a share of the size of its terms.
const TOLERANCE: f64 = 1e-12;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    Int(I256),
    /// `size` is the sum of the absolute terms, which bounds what their roundings add up to.
    Float {
        value: f64,
        size: f64,
    },
}

impl Number {
    pub const ZERO: Self = Self::Int(I256::ZERO);
    pub const ONE: Self = Self::Int(I256::ONE);

    /// Stands for an update that is no number, which only a `count` takes.
    pub const NONE: Self = Self::Float { value: f64::NAN, size: 0.0 };

    /// A bool counts as 0 or 1.
    #[inline]
    pub fn of(value: &Value) -> Option<Self> {
        match *value {
            Value::Int(int) => Some(Self::Int(int.into())),
            Value::Bool(flag) => Some(Self::Int(flag.into())),
            Value::Float(float) => Some(float.into()),
            _ => None,
        }
    }

    pub fn of_json(json: &serde_json::Value) -> Option<Self> {
        Self::of(&Value::from_json(json))
    }

    pub fn as_f64(self) -> f64 {
        self.with_size().0
    }

    fn with_size(self) -> (f64, f64) {
        match self {
            Self::Int(int) => {
                let value = i128::try_from(int).map_or_else(|_| int.as_f64(), |int| int as f64);
                (value, value.abs())
            }
            Self::Float { value, size } => (value, size),
        }
    }

    pub fn to_float_if(self, is_float: bool) -> Self {
        if is_float { self + 0.0.into() } else { self }
    }

    /// `None` if it overflows.
    pub fn to_value(self) -> Option<Value> {
        match self {
            Self::Int(int) => i64::try_from(int).ok().map(Value::Int),
            Self::Float { value, .. } => value.is_finite().then_some(Value::Float(value)),
        }
    }

    /// Ints must be equal. Floats may differ by their roundings.
    pub fn agrees_with(self, other: Self) -> bool {
        match self - other {
            Self::Int(difference) => difference == 0,
            Self::Float { value, size } => value.abs() <= size * TOLERANCE || !size.is_finite(),
        }
    }

    /// A float may then differ by the roundings of that other number too.
    pub fn rounded_like(self, other: Self) -> Self {
        match self {
            Self::Float { value, size } => Self::Float { value, size: size.max(other.as_f64().abs()) },
            int => int,
        }
    }

    pub fn is_none(self) -> bool {
        matches!(self, Self::Float { value, .. } if value.is_nan())
    }

    pub fn is_zero(self) -> bool {
        self.as_f64() == 0.0
    }

    pub fn exceeds(self, other: Self) -> bool {
        (self - other).as_f64() > 0.0
    }
}

impl std::fmt::Display for Number {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Int(int) => int.fmt(out),
            Self::Float { value, .. } => value.fmt(out),
        }
    }
}

impl Default for Number {
    fn default() -> Self {
        Self::ZERO
    }
}

impl From<i128> for Number {
    fn from(int: i128) -> Self {
        Self::Int(int.into())
    }
}

impl From<f64> for Number {
    fn from(value: f64) -> Self {
        Self::Float { value, size: value.abs() }
    }
}

impl Add for Number {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        if let (Self::Int(a), Self::Int(b)) = (self, other) {
            return Self::Int(a.wrapping_add(b));
        }
        let (a, b) = (self.with_size(), other.with_size());
        Self::Float { value: a.0 + b.0, size: a.1 + b.1 }
    }
}

impl Mul for Number {
    type Output = Self;

    #[inline]
    fn mul(self, other: Self) -> Self {
        if let (Self::Int(a), Self::Int(b)) = (self, other) {
            return Self::Int(a.wrapping_mul(b));
        }
        let (a, b) = (self.with_size(), other.with_size());
        Self::Float { value: a.0 * b.0, size: a.1 * b.1 }
    }
}

/// Ints round toward zero.
impl Div for Number {
    type Output = Self;

    fn div(self, other: Self) -> Self {
        if let (Self::Int(a), Self::Int(b)) = (self, other) {
            return Self::Int(a / b);
        }
        let (a, b) = (self.with_size(), other.as_f64());
        Self::Float { value: a.0 / b, size: a.1 / b.abs() }
    }
}

impl Neg for Number {
    type Output = Self;

    fn neg(self) -> Self {
        match self {
            Self::Int(int) => Self::Int(int.wrapping_neg()),
            Self::Float { value, size } => Self::Float { value: -value, size },
        }
    }
}

impl Sub for Number {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(-other)
    }
}

impl AddAssign for Number {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl std::iter::Sum for Number {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}
