//! A checked expression, and its value.
//!
//! Twins compare bits, and history is replayed. So operations are never reordered or fused, and the functions come from
//! a pinned `libm`, whose results depend on neither the processor nor the C library.

use std::cmp::Ordering;

/// An expression whose value is a number. It is always finite.
pub enum Numeric {
    Constant(f64),
    /// A place among the values of the names.
    Slot(u8),
    /// Operations from left to right. As a list they do not nest, so a long sum needs no deep stack.
    Chain(Box<Self>, Box<[Link]>),
    Unary(Unary, u16, Box<Self>),
    Clamp(u16, Box<[Self; 3]>),
    If(Box<Condition>, Box<[Self; 2]>),
    Missing,
}

/// An expression whose value is a bool.
pub enum Condition {
    Constant(bool),
    Not(Box<Self>),
    All(Box<[Self]>),
    Any(Box<[Self]>),
    /// Whether the first number compares with the second in one of these ways.
    Compares(&'static [Ordering], Box<[Numeric; 2]>),
    If(Box<[Self; 3]>),
}

pub struct Link {
    pub operation: Binary,
    pub column: u16,
    pub operand: Numeric,
}

#[derive(Clone, Copy)]
pub enum Unary {
    Negate,
    Abs,
    Sqrt,
    Exp,
    Ln,
    Round,
}

#[derive(Clone, Copy)]
pub enum Binary {
    Add,
    Subtract,
    Multiply,
    Divide,
    Pow,
    Hypot,
    Min,
    Max,
}

/// Why an expression has no value, with the column of the operation.
#[derive(Clone, Copy)]
pub enum Fault {
    NotFinite(u16),
    EmptyRange(u16),
    Missing,
}

impl Unary {
    #[inline]
    fn of(self, x: f64) -> f64 {
        match self {
            Self::Negate => -x,
            Self::Abs => x.abs(),
            Self::Sqrt => libm::sqrt(x),
            Self::Exp => libm::exp(x),
            Self::Ln => libm::log(x),
            Self::Round => libm::round(x),
        }
    }
}

impl Binary {
    #[inline]
    fn of(self, x: f64, y: f64) -> f64 {
        match self {
            Self::Add => x + y,
            Self::Subtract => x - y,
            Self::Multiply => x * y,
            Self::Divide => x / y,
            Self::Pow => libm::pow(x, y),
            Self::Hypot => libm::hypot(x, y),
            // They may give either of 0 and -0, which no finite result tells apart.
            Self::Min => x.min(y),
            Self::Max => x.max(y),
        }
    }
}

#[inline]
fn finite(result: f64, column: u16) -> Result<f64, Fault> {
    if result.is_finite() { Ok(result) } else { Err(Fault::NotFinite(column)) }
}

impl Numeric {
    /// Half of a tree is leaves, which this spares a call.
    #[inline(always)]
    pub(super) fn value(&self, slots: &[f64]) -> Result<f64, Fault> {
        match *self {
            Self::Slot(slot) => Ok(slots[usize::from(slot)]),
            Self::Constant(constant) => Ok(constant),
            _ => self.work_out(slots),
        }
    }

    fn work_out(&self, slots: &[f64]) -> Result<f64, Fault> {
        match self {
            Self::Slot(_) | Self::Constant(_) => unreachable!("`value` has taken the leaves"),
            Self::Chain(first, links) => links.iter().try_fold(first.value(slots)?, |x, link| {
                finite(link.operation.of(x, link.operand.value(slots)?), link.column)
            }),
            Self::Unary(operation, column, x) => finite(operation.of(x.value(slots)?), *column),
            Self::Clamp(column, operands) => {
                let [x, low, high] = &**operands;
                let (x, low, high) = (x.value(slots)?, low.value(slots)?, high.value(slots)?);
                if low <= high { Ok(x.clamp(low, high)) } else { Err(Fault::EmptyRange(*column)) }
            }
            Self::If(condition, branches) => branches[usize::from(!condition.holds(slots)?)].value(slots),
            Self::Missing => Err(Fault::Missing),
        }
    }

    /// The same, and then one more operation.
    pub(super) fn then(self, link: Link) -> Self {
        let (first, mut links) = match self {
            Self::Chain(first, links) => (first, links.into_vec()),
            other => (other.into(), Vec::new()),
        };
        links.push(link);
        Self::Chain(first, links.into())
    }
}

impl Condition {
    pub(super) fn holds(&self, slots: &[f64]) -> Result<bool, Fault> {
        let has = |all: &[Self], wanted: bool| {
            all.iter().try_fold(false, |is_found, next| Ok(is_found || next.holds(slots)? == wanted))
        };
        match self {
            Self::Constant(constant) => Ok(*constant),
            Self::Not(inner) => Ok(!inner.holds(slots)?),
            Self::All(all) => Ok(!has(all, false)?),
            Self::Any(all) => has(all, true),
            Self::Compares(ways, sides) => {
                let ordering = sides[0].value(slots)?.partial_cmp(&sides[1].value(slots)?);
                Ok(ordering.is_some_and(|it| ways.contains(&it)))
            }
            Self::If(parts) => parts[if parts[0].holds(slots)? { 1 } else { 2 }].holds(slots),
        }
    }
}
