use crate::{Amount, Error, ExactSum, Growth, Result};
use serde::{Deserialize, Serialize};

/// An exact sum of `i64`s and their products: `low` + `wraps` × 2^128.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    #[inline]
    fn add_wide(&mut self, term: i128) {
        let (low, wrapped) = self.low.overflowing_add(term);
        self.low = low;
        if wrapped {
            self.wraps = self.wraps.wrapping_add(term.signum() as i64);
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
        self.wraps = self.wraps.wrapping_add(other.wraps);
    }

    #[inline]
    fn remove_sum(&mut self, other: &Self) {
        // −x is !x + 1, in two steps because −i128::MIN does not fit.
        self.add_wide(!other.low);
        self.add_wide(1);
        self.wraps = self.wraps.wrapping_sub(other.wraps);
    }

    #[inline]
    fn add_scaled(&mut self, other: &Self, factor: i64) {
        // Long multiplication in digits of 64 bits. The middle one is added in two halves, each of which fits.
        let middle = (other.low >> 64) * i128::from(factor);
        self.add_wide(i128::from(other.low as u64) * i128::from(factor));
        self.add_wide(i128::from(middle as u64) << 63);
        self.add_wide(i128::from(middle as u64) << 63);
        self.wraps = self.wraps.wrapping_add((middle >> 64) as i64).wrapping_add(other.wraps.wrapping_mul(factor));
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
