//! The one form in which amounts travel between reactors.

use crate::{ExactSum, IntSum, Number, Value, WaveTime};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;

/// A number whose type shows only at run time, since an int meter may feed a float bill.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    Int(i64),
    Float(f64),
}

impl From<i64> for Scalar {
    fn from(int: i64) -> Self {
        Self::Int(int)
    }
}

impl From<f64> for Scalar {
    fn from(float: f64) -> Self {
        Self::Float(float)
    }
}

impl Scalar {
    /// A bool counts as 0 or 1.
    pub fn of_value(value: &Value) -> Option<Self> {
        match *value {
            Value::Int(int) => Some(Self::Int(int)),
            Value::Bool(flag) => Some(Self::Int(flag.into())),
            Value::Float(float) => Some(Self::Float(float)),
            _ => None,
        }
    }

    pub fn to_float(self) -> f64 {
        match self {
            Self::Int(int) => int as f64,
            Self::Float(float) => float,
        }
    }
}

/// The wave in which an undated amount came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub wave: u64,
    pub time_ms: u64,
    /// How far the clocks were behind that time.
    pub behind_ms: i64,
}

impl Arrival {
    pub fn new(wave: u64, time: WaveTime) -> Self {
        Self { wave, time_ms: time.time_ms, behind_ms: time.clocks.unwrap_or_default().behind_ms }
    }

    pub fn clock_ms(self) -> u64 {
        self.time_ms.saturating_sub_signed(self.behind_ms)
    }

    /// From when a record of values that begins in this wave tells them. Version 5 claimed the time since the clocks.
    pub(crate) fn known_from_ms(self, rule_set: crate::RuleSet) -> u64 {
        if rule_set >= crate::RuleSet::Six { self.time_ms } else { self.time_ms.min(self.clock_ms()) }
    }
}

/// What a piece is cut from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Original {
    /// It is spread evenly over its span.
    Even(Scalar),
    /// Nobody knows where in its span it lies. It counts at the start, but has a price only if all its span has the same.
    Lump(Scalar),
    Divided(Arc<Divided>),
    /// It adds nothing, and says that the amounts of its times could not all be restated.
    Unknown,
}

/// The growth of (`base` + `terms`) ÷ `divisor`, rounded toward zero at every moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Divided {
    pub base: IntSum,
    pub terms: Vec<Piece>,
    pub divisor: i64,
}

impl Divided {
    fn before(&self, time_ms: u64) -> IntSum {
        let mut sum = self.base;
        self.terms.iter().filter_map(|term| term.clip(0..time_ms)).for_each(|part| part.add_to::<i64>(&mut sum));
        sum.quotient(self.divisor)
    }
}

/// The product of the prices and weights that a piece has passed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Factor {
    Int(IntSum),
    Float(f64),
    /// A power of two, for a sum that is beyond all floats.
    Doublings(u16),
}

impl Factor {
    pub const ONE: Self = Self::Int(IntSum::ONE);

    pub(crate) fn to_float(self) -> f64 {
        match self {
            Self::Int(int) => int.to_float(),
            Self::Doublings(count) => (0..count).fold(1.0, |power, _| power * 2.0),
            Self::Float(float) => float,
        }
    }
}

/// Which graph a piece goes by, in the first wave of an edit. The pieces of all phases together are the wave's growth.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Now,
    /// By the graph before the edit.
    Former,
    /// One of all the amounts from the edit's date on, by the new graph.
    Restated,
}

/// A part of an amount, times a factor. It keeps the original, so parts add up exactly however it is cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub key: u64,
    pub original: Original,
    /// The original's span. An amount without one fills its millisecond, so `at_ms` < `until_ms`.
    pub at_ms: u64,
    pub until_ms: u64,
    /// The window that counts: `at_ms` ≤ `from_ms` < `to_ms` ≤ `until_ms`.
    pub from_ms: u64,
    pub to_ms: u64,
    /// Only of an undated amount, which lies at that wave's clock.
    pub arrival: Option<Arrival>,
    pub factor: Factor,
    pub is_taken_back: bool,
    pub phase: Phase,
    /// Tells apart the meters that have the same key on different inputs.
    pub via: u64,
    /// No amount of its meter that begins before this time will be taken back.
    pub final_ms: u64,
    /// A dial's rise, which is one update at its span's end.
    pub is_rise: bool,
    /// A further part of an amount that fits no value, and so no update of its own.
    pub is_rest: bool,
}

impl Piece {
    pub fn point(at_ms: u64, value: impl Into<Scalar>) -> Self {
        Self::span(at_ms, at_ms, value)
    }

    /// An empty span is a point.
    pub fn span(at_ms: u64, until_ms: u64, value: impl Into<Scalar>) -> Self {
        let (original, until_ms) = (Original::Even(value.into()), until_ms.max(at_ms + 1));
        let (from_ms, to_ms, factor) = (at_ms, until_ms, Factor::ONE);
        Self {
            key: 0,
            original,
            at_ms,
            until_ms,
            from_ms,
            to_ms,
            arrival: None,
            factor,
            is_taken_back: false,
            phase: Phase::Now,
            via: 0,
            final_ms: 0,
            is_rise: false,
            is_rest: false,
        }
    }

    pub fn dated(at_ms: u64, until_ms: Option<u64>, value: impl Into<Scalar>) -> Self {
        Self::span(at_ms, until_ms.unwrap_or(at_ms), value)
    }

    pub fn undated(arrival: Arrival, value: impl Into<Scalar>) -> Self {
        Self { arrival: Some(arrival), final_ms: u64::MAX, ..Self::point(arrival.clock_ms(), value) }
    }

    pub fn lump(times: Range<u64>, value: Scalar) -> Self {
        let even = Self::span(times.start, times.end, value);
        if even.is_point() { even } else { Self { original: Original::Lump(value), ..even } }
    }

    pub fn unknown(times: Range<u64>) -> Self {
        Self { original: Original::Unknown, phase: Phase::Restated, ..Self::span(times.start, times.end, 0) }
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self.original, Original::Unknown)
    }

    /// Gives pieces that add up to a sum exactly, however large it is: lumps in the window of `place`. 0 has none.
    pub fn of_sum<N: Number>(place: &Self, sum: &N::Sum, mut each: impl FnMut(Self)) {
        let &Self { key, arrival, phase, from_ms, to_ms, .. } = place;
        sum.products(|value, factor, is_taken_back| {
            each(Self { key, arrival, factor, is_taken_back, phase, ..Self::lump(from_ms..to_ms, value) });
        });
    }

    #[must_use]
    pub fn of_key(self, key: u64) -> Self {
        Self { key, ..self }
    }

    #[must_use]
    pub fn in_phase(self, phase: Phase) -> Self {
        Self { phase, ..self }
    }

    /// With its sign turned.
    #[must_use]
    pub fn undone(self) -> Self {
        Self { is_taken_back: !self.is_taken_back, ..self }
    }

    #[must_use]
    pub fn times(self, by: impl Into<Scalar>) -> Self {
        let factor = match (self.factor, by.into()) {
            (Factor::Int(factor), Scalar::Int(by)) => {
                let mut product = IntSum::default();
                product.add_scaled(&factor, by);
                Factor::Int(product)
            }
            (factor, by) => Factor::Float(factor.to_float() * by.to_float()),
        };
        Self { factor, ..self }
    }

    /// A whole rise as earlier releases had it: at its end.
    pub(crate) fn unspread(&self) -> Option<Self> {
        let (at_ms, until_ms) = (self.until_ms, self.until_ms + 1);
        (self.is_rise && self.arrival.is_none()).then(|| Self {
            at_ms,
            until_ms,
            from_ms: at_ms,
            to_ms: until_ms,
            is_rise: false,
            ..self.clone()
        })
    }

    pub fn window(&self) -> Range<u64> {
        self.from_ms..self.to_ms
    }

    /// Whether its original has no span.
    pub fn is_point(&self) -> bool {
        self.until_ms.saturating_sub(self.at_ms) <= 1
    }

    /// The part in these times, if it has one.
    pub fn clip(&self, times: Range<u64>) -> Option<Self> {
        crate::types::work::step();
        let (from_ms, to_ms) = (self.from_ms.max(times.start), self.to_ms.min(times.end));
        (from_ms < to_ms).then(|| Self { from_ms, to_ms, ..self.clone() })
    }

    /// Its window, or an undated one's millisecond of wave time.
    pub fn wired_times(&self) -> Range<u64> {
        self.arrival.map_or(self.window(), |arrival| arrival.time_ms..arrival.time_ms + 1)
    }

    /// The same by the times for which wiring holds, where an undated amount has its wave's time and not its clock.
    pub fn wired_in(&self, times: Range<u64>) -> Option<Self> {
        match self.arrival {
            Some(arrival) => times.contains(&arrival.time_ms).then(|| self.clone()),
            None => self.clip(times),
        }
    }

    /// Adds what lies before the window's end, and removes what lies before its start. So a needless cut cancels, also
    /// for floats.
    pub fn add_to<N: Number>(&self, sum: &mut N::Sum) {
        for (time_ms, is_removal) in [(self.to_ms, self.is_taken_back), (self.from_ms, !self.is_taken_back)] {
            match &self.original {
                Original::Even(_) | Original::Lump(_) if time_ms <= self.at_ms => {}
                Original::Unknown => {}
                Original::Lump(whole) => sum.add_term(*whole, self.factor, is_removal),
                Original::Even(whole) => sum.add_term(self.part_before(*whole, time_ms), self.factor, is_removal),
                Original::Divided(divided) => {
                    let factor = match (divided.before(time_ms), self.factor) {
                        (part, Factor::Int(factor)) => Factor::Int(part.product(factor)),
                        (part, factor) => Factor::Float(part.to_float() * factor.to_float()),
                    };
                    sum.add_term(Scalar::Int(1), factor, is_removal);
                }
            }
        }
    }

    pub fn sum<N: Number>(&self) -> N::Sum {
        let mut sum = N::Sum::default();
        self.add_to::<N>(&mut sum);
        sum
    }

    fn part_before(&self, whole: Scalar, time_ms: u64) -> Scalar {
        if time_ms >= self.until_ms {
            return whole;
        }
        let (elapsed_ms, length_ms) = (time_ms - self.at_ms, self.until_ms - self.at_ms);
        match whole {
            Scalar::Int(whole) => Scalar::Int(int_part(whole, elapsed_ms, length_ms)),
            Scalar::Float(whole) => Scalar::Float(whole * elapsed_ms as f64 / length_ms as f64),
        }
    }
}

/// What lies in the beginning of an int's span. It rounds toward zero.
#[inline]
pub(crate) fn int_part(whole: i64, elapsed_ms: u64, length_ms: u64) -> i64 {
    match u64::try_from(whole).ok().and_then(|whole| whole.checked_mul(elapsed_ms)) {
        Some(product) => (product / length_ms) as i64,
        None => (i128::from(whole) * i128::from(elapsed_ms) / i128::from(length_ms)) as i64,
    }
}

/// One rounded term of a sum of floats.
pub(crate) fn float_term(value: Scalar, factor: Factor) -> f64 {
    value.to_float() * factor.to_float()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts_add_up<N: Number>(piece: &Piece) {
        for step in [1, 7, 333, 999] {
            let mut sum = N::Sum::default();
            let parts = (0..3000).step_by(step).filter_map(|from_ms| piece.clip(from_ms..from_ms + step as u64));
            parts.for_each(|part| part.add_to::<N>(&mut sum));
            assert!(sum == piece.sum::<N>(), "{piece:?} in steps of {step}");
            piece.clone().undone().add_to::<N>(&mut sum);
            assert!(sum == N::Sum::default());
        }
    }

    #[test]
    fn parts_add_up_exactly_however_a_piece_is_cut() {
        for value in [1, -10, 997, i64::MAX, i64::MIN] {
            parts_add_up::<i64>(&Piece::span(500, 2500, value).times(i64::MAX).times(-3));
            parts_add_up::<f64>(&Piece::span(500, 2500, value).times(0.1));
            parts_add_up::<f64>(&Piece::span(500, 2500, value as f64 / 3.0).times(0.7));
        }
    }

    #[test]
    fn a_part_is_taken_from_the_original_and_rounds_toward_zero() {
        for (value, parts) in [(10, [3, 3, 4]), (-10, [-3, -3, -4])] {
            let part = |nth: u64| Piece::span(0, 3, value).clip(nth..3).unwrap().clip(0..nth + 1).unwrap();
            assert_eq!([0, 1, 2].map(|nth| part(nth).sum::<i64>().get().unwrap()), parts);
        }
    }

    fn travels_whole<N: Number>(terms: &[N]) {
        let (mut sum, mut again) = (N::Sum::default(), N::Sum::default());
        terms.iter().for_each(|&term| sum.add(term));
        Piece::of_sum::<N>(&Piece::point(5, 0), &sum, |piece| piece.add_to::<N>(&mut again));
        assert!(sum == again);
    }

    #[test]
    fn a_sum_that_fits_no_value_travels_whole() {
        travels_whole(&[i64::MAX, i64::MAX, 7]);
        travels_whole(&[1e300, 1.0, -1e-300]);
        travels_whole(&[f64::MIN, f64::MIN, f64::MIN, 0.1]);
        travels_whole(&[f64::INFINITY, f64::INFINITY, 0.1]);
    }
}
