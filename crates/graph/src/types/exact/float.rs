use crate::types::piece::{Factor, Scalar, float_term};
use crate::{Amount, Error, ExactSum, Growth, Result};
use serde::{Deserialize, Serialize};

/// Finite floats span 2,098 bits. The rest is room for carries and the sign.
const LIMBS: usize = 34;
const FRACTION_BITS: usize = 52;

type Limbs = [u64; LIMBS];

/// An exact sum of `f64`s, rounded only when it is read: a two's-complement count of the smallest float.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedSum", into = "PackedSum")]
pub struct FloatSum {
    limbs: Limbs,
    /// How many of the terms are infinite or NaN.
    overflows: i64,
}

impl Default for FloatSum {
    fn default() -> Self {
        Self { limbs: [0; LIMBS], overflows: 0 }
    }
}

impl FloatSum {
    fn shift(&mut self, term: f64, is_removal: bool) {
        if !term.is_finite() {
            self.overflows += if is_removal { -1 } else { 1 };
            return;
        }
        let exponent = (term.abs().to_bits() >> FRACTION_BITS) as usize;
        let significand = term.to_bits() & ((1 << FRACTION_BITS) - 1) | u64::from(exponent > 0) << FRACTION_BITS;
        let lowest_bit = exponent.saturating_sub(1);
        let magnitude = i128::from(significand) << (lowest_bit % 64);
        let mut carry = if term.is_sign_negative() == is_removal { magnitude } else { -magnitude };
        for limb in &mut self.limbs[lowest_bit / 64..] {
            carry += i128::from(*limb);
            (*limb, carry) = (carry as u64, carry >> 64);
            if carry == 0 {
                break;
            }
        }
    }

    fn sign_and_magnitude(&self) -> (bool, Limbs) {
        let is_negative = self.limbs[LIMBS - 1] >> 63 == 1;
        (is_negative, if is_negative { negated(self.limbs) } else { self.limbs })
    }

    /// The nearest float, ties to even, or infinity.
    fn rounded(&self) -> f64 {
        if self.overflows != 0 {
            return f64::INFINITY;
        }
        let (is_negative, limbs) = self.sign_and_magnitude();
        let Some(top) = limbs.iter().rposition(|&limb| limb != 0) else { return 0.0 };
        let dropped = (top * 64 + limbs[top].ilog2() as usize).saturating_sub(FRACTION_BITS);
        let bit = |place: usize| limbs[place / 64] >> (place % 64) & 1 == 1;
        let any_below = |place: usize| {
            limbs[place / 64] & ((1 << (place % 64)) - 1) != 0 || limbs[..place / 64].iter().any(|&limb| limb != 0)
        };
        let pair = u128::from(limbs[dropped / 64]) | u128::from(*limbs.get(dropped / 64 + 1).unwrap_or(&0)) << 64;
        let rounds_up = dropped > 0 && bit(dropped - 1) && (bit(dropped) || any_below(dropped - 1));
        // The significand's leading bit, and a carry out of it, both land in the exponent, as they should.
        let bits = ((dropped as u64) << FRACTION_BITS) + (pair >> (dropped % 64)) as u64 + u64::from(rounds_up);
        let magnitude = f64::from_bits(bits.min(f64::INFINITY.to_bits()));
        if is_negative { -magnitude } else { magnitude }
    }
}

fn negated(limbs: Limbs) -> Limbs {
    let mut carry = true;
    limbs.map(|limb| {
        let negated;
        (negated, carry) = (!limb).overflowing_add(carry.into());
        negated
    })
}

fn finite(float: f64) -> Result<f64> {
    if float.is_finite() { Ok(float) } else { Err(Error::overflow()) }
}

impl ExactSum<f64> for FloatSum {
    fn add(&mut self, term: f64) {
        self.shift(term, false);
    }

    fn remove(&mut self, term: f64) {
        self.shift(term, true);
    }

    fn add_product(&mut self, a: f64, b: f64) {
        self.add(a * b);
    }

    fn remove_product(&mut self, a: f64, b: f64) {
        self.remove(a * b);
    }

    fn add_sum(&mut self, other: &Self) {
        let mut carry = false;
        for (limb, term) in self.limbs.iter_mut().zip(other.limbs) {
            (*limb, carry) = limb.carrying_add(term, carry);
        }
        self.overflows = self.overflows.wrapping_add(other.overflows);
    }

    fn remove_sum(&mut self, other: &Self) {
        self.add_sum(&Self { limbs: negated(other.limbs), overflows: other.overflows.wrapping_neg() });
    }

    fn add_scaled(&mut self, other: &Self, factor: f64) {
        self.add(other.rounded() * factor);
    }

    fn get(&self) -> Result<f64> {
        finite(self.rounded())
    }

    fn divided_by(&self, divisor: f64) -> Result<f64> {
        finite(self.rounded() / divisor)
    }

    fn add_term(&mut self, value: Scalar, factor: Factor, is_removal: bool) {
        let Factor::Doublings(count) = factor else { return self.shift(float_term(value, factor), is_removal) };
        Growth::from(Amount { is_taken_back: is_removal, ..Amount::undated(value.to_float()) })
            .doubled(count)
            .add_to(self);
    }

    fn products(&self, mut each: impl FnMut(Scalar, Factor, bool)) {
        let terms = |term: Growth<f64>| match term.product_and_doublings() {
            (Amount { value: 0.0, .. }, _) => {}
            (Amount { value, is_taken_back, .. }, 0) => each(value.into(), Factor::ONE, is_taken_back),
            (Amount { value, is_taken_back, .. }, count) => each(value.into(), Factor::Doublings(count), is_taken_back),
        };
        self.terms(terms);
    }

    fn terms(&self, mut each: impl FnMut(Growth<f64>)) {
        /// From this limb on, a sum may be beyond all floats. Its lowest bit is worth 2^974.
        const HIGH: usize = 32;
        let signed = |value, is_taken_back| Amount { until_ms: None, at_ms: None, value, is_taken_back };
        let infinity = Growth::product(signed(f64::MAX, self.overflows < 0), f64::MAX);
        let count = self.overflows.unsigned_abs();
        (0..64).filter(|bit| count >> bit & 1 == 1).for_each(|bit| each(infinity.doubled(bit)));
        let mut rest = Self { overflows: 0, ..*self };
        if rest.get().is_err() {
            let (is_negative, mut limbs) = rest.sign_and_magnitude();
            let halves = limbs[HIGH..].iter().flat_map(|&limb| [limb as u32, (limb >> 32) as u32]);
            for (half, place) in halves.zip((974..).step_by(32)) {
                each(Growth::from(signed(half.into(), is_negative)).doubled(place));
            }
            limbs[HIGH..].fill(0);
            rest.limbs = if is_negative { negated(limbs) } else { limbs };
        }
        loop {
            let value = rest.rounded();
            each(Amount::undated(value).into());
            rest.remove(value);
            if rest == Self::default() {
                return;
            }
        }
    }
}

/// The saved form leaves out the zero limbs at both ends.
#[derive(Serialize, Deserialize)]
struct PackedSum {
    is_negative: bool,
    skipped: u8,
    limbs: Vec<u64>,
    overflows: i64,
}

impl From<FloatSum> for PackedSum {
    fn from(sum: FloatSum) -> Self {
        let (is_negative, limbs) = sum.sign_and_magnitude();
        let start = limbs.iter().position(|&limb| limb != 0).unwrap_or(0);
        let end = limbs.iter().rposition(|&limb| limb != 0).map_or(0, |top| top + 1);
        Self { is_negative, skipped: start as u8, limbs: limbs[start..end].to_vec(), overflows: sum.overflows }
    }
}

impl From<PackedSum> for FloatSum {
    fn from(packed: PackedSum) -> Self {
        let mut limbs = [0; LIMBS];
        limbs.iter_mut().skip(packed.skipped.into()).zip(packed.limbs).for_each(|(limb, saved)| *limb = saved);
        Self { limbs: if packed.is_negative { negated(limbs) } else { limbs }, overflows: packed.overflows }
    }
}
