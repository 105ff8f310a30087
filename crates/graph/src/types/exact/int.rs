use crate::types::piece::{Factor, Scalar, float_term};
use crate::{Amount, Error, ExactSum, Growth, Result, RuleSet};
use serde::{Deserialize, Serialize};
use std::cell::Cell;

thread_local! {
    static CARRIES_AROUND: Cell<bool> = const { Cell::new(true) };
}

/// An exact sum of `i64`s and their products: `low` + `wraps` × 2^128.
///
/// Beyond 191 bits it counts modulo 2^192 − [`CARRY`](Self::CARRY), so that huge terms still cancel exactly. No product
/// of round numbers comes near a multiple of that, so such a sum does not fit, by all but one chance in 2^128.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
// Millions of rows have one, and would have 16 bytes of padding.
#[repr(Rust, packed(8))]
pub struct IntSum {
    low: i128,
    wraps: i64,
}

impl From<i128> for IntSum {
    #[inline]
    fn from(low: i128) -> Self {
        Self { low, wraps: 0 }
    }
}

impl IntSum {
    pub(crate) const ONE: Self = Self { low: 1, wraps: 0 };
    /// Digits of π, made odd.
    const CARRY: Self = Self { low: 0x243f_6a88_85a3_08d3_1319_8a2e_0370_7345, wraps: 0xa4_0938_2229 };

    /// For what this thread is about to do with an engine. Version 4 counts modulo 2^192.
    pub(crate) fn go_by(rule_set: RuleSet) {
        CARRIES_AROUND.set(rule_set >= RuleSet::Five);
    }

    #[inline]
    fn add_wraps(&mut self, more: i128) {
        let wraps = i128::from(self.wraps) + more;
        self.wraps = wraps as i64;
        if wraps != i128::from(self.wraps) {
            self.carry_around(((wraps - i128::from(self.wraps)) >> 64) as i64);
        }
    }

    #[cold]
    fn carry_around(&mut self, carry: i64) {
        if CARRIES_AROUND.get() {
            self.add_scaled(&Self::CARRY, carry);
        }
    }

    pub(crate) fn to_float(self) -> f64 {
        self.low as f64 + self.wraps as f64 * (u128::MAX as f64)
    }

    /// Its digits of 32 bits, highest first. Only that one has a sign.
    fn digits(self) -> [i64; 6] {
        let (high, low) = (self.wraps.wrapping_sub((self.low < 0).into()), |shift: u32| (self.low >> shift) as u32);
        [high >> 32, (high as u32).into(), low(96).into(), low(64).into(), low(32).into(), low(0).into()]
    }

    fn shifted_by_a_digit(self) -> Self {
        let mut shifted = Self::default();
        shifted.add_scaled(&self, 1 << 32);
        shifted
    }

    pub(crate) fn product(self, other: Self) -> Self {
        other.digits().into_iter().fold(Self::default(), |product, digit| {
            let mut product = product.shifted_by_a_digit();
            product.add_scaled(&self, digit);
            product
        })
    }

    /// Rounded toward zero, and exact even if it does not fit a value. No graph has a divisor of 0, which gives 0.
    pub(crate) fn quotient(self, divisor: i64) -> Self {
        if divisor == 0 || (self.wraps == 0 && self.low != i128::MIN) {
            return self.low.checked_div(divisor.into()).unwrap_or(0).into();
        }
        let sign = if self.digits()[0] < 0 { -1 } else { 1 };
        let (mut quotient, mut rest, by) = (Self::default(), 0, i128::from(divisor).abs());
        for digit in self.product(sign.into()).digits() {
            rest = (rest << 32) + i128::from(digit);
            quotient = quotient.shifted_by_a_digit();
            quotient.add_wide(rest / by);
            rest %= by;
        }
        quotient.product((sign * i128::from(divisor.signum())).into())
    }

    #[inline]
    fn add_wide(&mut self, term: i128) {
        let (low, wrapped) = self.low.overflowing_add(term);
        self.low = low;
        if wrapped {
            self.add_wraps(term.signum());
        }
    }
}

impl ExactSum<i64> for IntSum {
    #[inline]
    fn add(&mut self, term: i64) {
        self.add_wide(term.into());
    }

    #[inline]
    fn remove(&mut self, term: i64) {
        self.add_wide(-i128::from(term));
    }

    #[inline]
    fn add_product(&mut self, a: i64, b: i64) {
        self.add_wide(i128::from(a) * i128::from(b));
    }

    #[inline]
    fn remove_product(&mut self, a: i64, b: i64) {
        self.add_wide(-(i128::from(a) * i128::from(b)));
    }

    #[inline]
    fn add_sum(&mut self, other: &Self) {
        self.add_wide(other.low);
        self.add_wraps(other.wraps.into());
    }

    #[inline]
    fn remove_sum(&mut self, other: &Self) {
        // −x is !x + 1, in two steps because −i128::MIN does not fit.
        self.add_wide(!other.low);
        self.add_wide(1);
        self.add_wraps(-i128::from(other.wraps));
    }

    #[inline]
    fn add_scaled(&mut self, other: &Self, factor: i64) {
        // Long multiplication in digits of 64 bits. The middle one is added in two halves, each of which fits.
        let middle = (other.low >> 64) * i128::from(factor);
        self.add_wide(i128::from(other.low as u64) * i128::from(factor));
        self.add_wide(i128::from(middle as u64) << 63);
        self.add_wide(i128::from(middle as u64) << 63);
        self.add_wraps((middle >> 64) + i128::from(other.wraps) * i128::from(factor));
    }

    #[inline]
    fn get(&self) -> Result<i64> {
        i64::try_from(self.low).ok().filter(|_| self.wraps == 0).ok_or_else(Error::overflow)
    }

    #[inline]
    fn divided_by(&self, divisor: i64) -> Result<i64> {
        if let (0, Ok(narrow)) = (self.wraps, i64::try_from(self.low)) {
            return narrow.checked_div(divisor).ok_or_else(Error::overflow);
        }
        // Past 2^127, no divisor of 64 bits gives a quotient that fits.
        Self { low: self.low.checked_div(divisor.into()).ok_or_else(Error::overflow)?, ..*self }.get()
    }

    #[inline]
    fn add_term(&mut self, value: Scalar, factor: Factor, is_removal: bool) {
        let mut term = Self::default();
        match (value, factor) {
            (Scalar::Int(value), Factor::Int(factor)) => term.add_scaled(&factor, value),
            // No checked graph gives a float to a kind of ints.
            _ => term.low = float_term(value, factor) as i128,
        }
        if is_removal { self.remove_sum(&term) } else { self.add_sum(&term) }
    }

    #[inline]
    fn products(&self, mut each: impl FnMut(Scalar, Factor, bool)) {
        match self.get() {
            Ok(0) => {}
            Ok(value) => each(Scalar::Int(value), Factor::ONE, false),
            Err(_) => each(Scalar::Int(1), Factor::Int(*self), false),
        }
    }

    #[inline]
    fn terms(&self, mut each: impl FnMut(Growth<i64>)) {
        const DIGIT: i128 = 1 << 62;
        if let Ok(value) = self.get() {
            return each(Amount::undated(value).into());
        }
        let digits = [self.low % DIGIT, self.low / DIGIT % DIGIT, self.low / DIGIT / DIGIT, self.wraps.into()];
        for (digit, place) in digits.into_iter().zip([0, 62, 124, 128]).filter(|&(digit, _)| digit != 0) {
            each(Growth::from(Amount::undated(digit as i64)).doubled(place));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quotient_beyond_128_bits_undoes_a_product_and_rounds_toward_zero() {
        for (wide, divisor) in [(i128::MAX, 1000), (i128::MIN, 7), (-(1 << 100), i64::MIN), (12, -5)] {
            let mut product = IntSum::from(wide).product(i128::from(divisor).into());
            product.add(wide.signum() as i64 * divisor.signum());
            assert_eq!(product.quotient(divisor), wide.into());
        }
    }
}
