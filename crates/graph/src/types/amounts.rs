//! The dated amounts of many keys: columns of ints where they are regular, and pieces where they are not.

use crate::types::calendar::QUARTER_HOUR_MS;
use crate::types::piece::{Factor, Original, Phase, Piece, Scalar, int_part};
use crate::{Change, ExactSum, Fact, IntSum, Number, Reading, Value};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What each value of a run stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// It lies at its step's start.
    Point,
    /// It is spread over its step.
    Span,
    /// So is a dial's rise, which is one update at its step's end, unless it is 0.
    Rise,
}

/// One key's values at regular times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run<'a> {
    pub key: u64,
    pub start_ms: u64,
    pub step_ms: u64,
    pub shape: Shape,
    pub is_taken_back: bool,
    pub ints: &'a [i64],
}

impl<'a> Run<'a> {
    #[inline(always)]
    pub fn time_ms(&self, step: usize) -> u64 {
        self.start_ms + step as u64 * self.step_ms
    }

    /// The times that its values touch.
    #[inline(always)]
    pub fn times(&self) -> Range<u64> {
        let end_ms = self.time_ms(self.ints.len());
        self.start_ms..if self.shape == Shape::Point { end_ms - self.step_ms + 1 } else { end_ms }
    }

    #[must_use]
    #[inline(always)]
    pub fn steps(self, steps: Range<usize>) -> Self {
        Self { start_ms: self.time_ms(steps.start), ints: &self.ints[steps], ..self }
    }

    pub fn until_ms(&self, step: usize) -> Option<u64> {
        (self.shape != Shape::Point).then(|| self.time_ms(step + 1))
    }

    /// Its values as readings.
    pub fn facts(self, revision: u64) -> impl Iterator<Item = Fact> + use<'a> {
        self.ints.iter().enumerate().map(move |(step, &int)| {
            let (at_ms, until_ms, value) = (self.time_ms(step), self.until_ms(step), Some(Value::Int(int)));
            Fact { key: self.key, at_ms, until_ms, value, revision, is_replaced: false }
        })
    }

    /// Its values as new readings.
    pub(crate) fn changes(self) -> impl Iterator<Item = Change<Value>> + use<'a> {
        self.facts(0).filter_map(|Fact { key, at_ms, until_ms, value, .. }| {
            Some(Change { until_ms, final_ms: 0, ..Reading { value: value?, key, at_ms: Some(at_ms) }.into() })
        })
    }

    pub(crate) fn piece(&self, step: usize) -> Piece {
        let piece = Piece::dated(self.time_ms(step), self.until_ms(step), self.ints[step]);
        Piece { key: self.key, is_taken_back: self.is_taken_back, is_rise: self.shape == Shape::Rise, ..piece }
    }

    pub(crate) fn pieces(self) -> impl Iterator<Item = Piece> + use<'a> {
        (0..self.ints.len())
            .filter(move |&step| self.shape != Shape::Rise || self.ints[step] != 0)
            .map(move |step| self.piece(step))
    }

    /// The parts of a long span of an int, for each of its whole quarter hours.
    pub(crate) fn of_quarters(piece: &Piece, ints: &'a mut Vec<i64>) -> Option<Self> {
        /// Of fewer the columns spare nothing, and more would take too much room.
        const QUARTERS: Range<u64> = 4..1 << 17;
        let &Piece { key, original: Original::Even(Scalar::Int(whole)), at_ms, until_ms, is_taken_back, .. } = piece
        else {
            return None;
        };
        let (start_ms, step_ms) = (piece.from_ms.checked_next_multiple_of(QUARTER_HOUR_MS)?, QUARTER_HOUR_MS);
        let (count, length_ms) = (piece.to_ms.saturating_sub(start_ms) / step_ms, u128::from(until_ms - at_ms));
        if !QUARTERS.contains(&count) || piece.factor != Factor::ONE || piece.arrival.is_some() {
            return None;
        }
        // What lies before a time is a quotient, whose rest is carried from step to step.
        let share = |ms: u64| u128::from(whole.unsigned_abs()) * u128::from(ms);
        let (each, more) = ((share(step_ms) / length_ms) as i64, share(step_ms) % length_ms);
        let mut rest = share(start_ms - at_ms) % length_ms;
        ints.clear();
        ints.extend((0..count).map(|_| {
            let has_carry = rest + more >= length_ms;
            rest = rest + more - if has_carry { length_ms } else { 0 };
            (each + i64::from(has_carry)) * whole.signum()
        }));
        Some(Self { key, start_ms, step_ms, shape: Shape::Span, is_taken_back, ints })
    }

    /// What it has in each quarter hour that it touches. `None` if those are many more than its steps, or overflow.
    pub(crate) fn by_quarters<'b>(&self, ints: &'b mut Vec<i64>) -> Option<Run<'b>> {
        const QUARTERS_PER_STEP_MAX: u64 = 100;
        let (first, times) = (self.start_ms / QUARTER_HOUR_MS, self.times());
        let count = Some(times.end.div_ceil(QUARTER_HOUR_MS) - first);
        ints.clear();
        ints.resize(count.filter(|&it| it <= QUARTERS_PER_STEP_MAX * self.ints.len() as u64)? as usize, 0);
        let length_ms = if self.shape == Shape::Point { 1 } else { self.step_ms };
        for (step, &whole) in self.ints.iter().enumerate() {
            let (at_ms, mut before) = (self.time_ms(step), 0);
            for quarter in at_ms / QUARTER_HOUR_MS..(at_ms + length_ms).div_ceil(QUARTER_HOUR_MS) {
                let elapsed_ms = (quarter + 1) * QUARTER_HOUR_MS - at_ms;
                let part = if elapsed_ms < length_ms { int_part(whole, elapsed_ms, length_ms) } else { whole };
                let int = &mut ints[(quarter - first) as usize];
                *int = int.checked_add(part - std::mem::replace(&mut before, part))?;
            }
        }
        Some(Run { start_ms: first * QUARTER_HOUR_MS, step_ms: QUARTER_HOUR_MS, shape: Shape::Rise, ints, ..*self })
    }

    /// The steps that lie wholly in these times.
    pub(crate) fn steps_in(&self, times: &Range<u64>) -> Range<usize> {
        let own = self.times();
        if times.start <= own.start && own.end <= times.end {
            return 0..self.ints.len();
        }
        let steps = |count: u64| count.min(self.ints.len() as u64) as usize;
        let [start_ms, end_ms] = [times.start, times.end].map(|time_ms| time_ms.saturating_sub(self.start_ms));
        let end = if self.shape == Shape::Point { end_ms.div_ceil(self.step_ms) } else { end_ms / self.step_ms };
        steps(start_ms.div_ceil(self.step_ms).min(end))..steps(end)
    }

    /// Gives what lies in these times: the whole steps as a run, and the parts of those at either end as pieces.
    pub(crate) fn clip(self, times: Range<u64>, mut each: impl FnMut(Result<Self, Piece>)) {
        let whole = self.steps_in(&times);
        if !whole.is_empty() {
            each(Ok(self.steps(whole.clone())));
        }
        for step in whole.start.checked_sub(1).into_iter().chain([whole.end]) {
            if self.ints.get(step).is_some_and(|&int| int != 0) && self.time_ms(step) < times.end {
                self.piece(step).clip(times.clone()).into_iter().for_each(|part| each(Err(part)));
            }
        }
    }

    /// Of its values, with its sign.
    #[inline(always)]
    pub(crate) fn total(&self) -> i128 {
        let total = if let &[only] = self.ints { only.into() } else { sum_of(self.ints) };
        if self.is_taken_back { -total } else { total }
    }

    /// The same with each value times a factor. `None` if that overflows.
    #[inline(always)]
    pub(crate) fn weighed(&self, factors: &[i64]) -> Option<i128> {
        let total = match (self.ints, factors) {
            (&[int], &[by]) => i128::from(int) * i128::from(by),
            _ => sum_of_products(self.ints, factors)?,
        };
        if self.is_taken_back { total.checked_neg() } else { Some(total) }
    }

    #[inline]
    pub(crate) fn add_to<N: Number>(&self, sum: &mut N::Sum) {
        match N::sum_of_tally(|| self.total()) {
            Some(total) => sum.add_sum(&total),
            None => self.pieces().for_each(|piece| piece.add_to::<N>(sum)),
        }
    }
}

fn sum_of(ints: &[i64]) -> i128 {
    // Up to 2^31 ints of 32 bits need no carry, and are added several at a time.
    let (sum, wide) =
        ints.iter().fold((0_i64, 0), |(sum, wide), &int| (sum.wrapping_add(int), wide | int.wrapping_add(1 << 31)));
    if wide >> 32 == 0 && ints.len() >> 31 == 0 { sum.into() } else { ints.iter().map(|&int| i128::from(int)).sum() }
}

fn sum_of_products(ints: &[i64], factors: &[i64]) -> Option<i128> {
    let mut pairs = ints.iter().zip(factors);
    let narrow = pairs.clone().try_fold(0_i64, |sum, (&int, &by)| sum.checked_add(int.checked_mul(by)?));
    narrow
        .map(i128::from)
        .or_else(|| pairs.try_fold(0_i128, |sum, (&int, &by)| sum.checked_add(i128::from(int) * i128::from(by))))
}

/// A call of `memcpy` would take several times as long for one.
#[inline(always)]
pub(crate) fn extend_ints(list: &mut Vec<i64>, ints: &[i64]) {
    if let &[only] = ints { list.push(only) } else { list.extend_from_slice(ints) }
}

/// A run without its values, which end at `end` in the column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct RunHead {
    key: u64,
    start_ms: u64,
    step_ms: u64,
    end: u32,
    shape: Shape,
    is_taken_back: bool,
}

/// Keys come in any order, and may repeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Amounts {
    heads: Vec<RunHead>,
    ints: Vec<i64>,
    pub pieces: Vec<Piece>,
    /// Ints that are taken back, cut and summed like amounts. A key's amounts are known in the times in which these add up to 0.
    pub doubts: Vec<Piece>,
    /// Of a total that divides: for each key that has changed, the sum of all that it has divided.
    pub numerators: Vec<(u64, IntSum)>,
}

impl Amounts {
    pub const NONE: &Self =
        &Self { heads: Vec::new(), ints: Vec::new(), pieces: Vec::new(), doubts: Vec::new(), numerators: Vec::new() };

    pub fn is_empty(&self) -> bool {
        self.heads.is_empty() && self.pieces.is_empty() && self.doubts.is_empty() && self.numerators.is_empty()
    }

    /// How many amounts and doubts it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.ints.len() + self.pieces.len() + self.doubts.len()
    }

    /// Its amounts one by one, those of the runs first.
    pub fn each(&self) -> impl Iterator<Item = Piece> {
        self.runs().flat_map(Run::pieces).chain(self.pieces.iter().cloned())
    }

    pub fn add_to<N: Number>(&self, sum: &mut N::Sum) {
        self.runs().for_each(|run| run.add_to::<N>(sum));
        self.pieces.iter().for_each(|piece| piece.add_to::<N>(sum));
    }

    /// Of all its runs together.
    pub fn step_count(&self) -> usize {
        self.ints.len()
    }

    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let mut start = 0;
        self.heads.iter().map(move |&RunHead { key, start_ms, step_ms, end, shape, is_taken_back }| {
            let ints = &self.ints[std::mem::replace(&mut start, end as usize)..end as usize];
            Run { key, start_ms, step_ms, shape, is_taken_back, ints }
        })
    }

    /// Those of its runs, which may repeat.
    #[inline]
    pub fn run_keys(&self) -> impl ExactSizeIterator<Item = u64> + Clone {
        self.heads.iter().map(|head| head.key)
    }

    pub fn reserve(&mut self, runs: usize, steps: usize) {
        self.heads.reserve(runs);
        self.ints.reserve(steps);
    }

    /// Adds an int that has no span, unless it is 0.
    #[inline]
    pub fn push_sum(&mut self, key: u64, start_ms: u64, int: i64) {
        if int != 0 {
            self.push_with(
                Run { key, start_ms, step_ms: 1, shape: Shape::Point, is_taken_back: false, ints: &[] },
                [int],
            );
        }
    }

    #[inline(always)]
    pub fn push(&mut self, run: Run) {
        let start = self.ints.len();
        extend_ints(&mut self.ints, run.ints);
        self.add_head(run, start);
    }

    /// Adds a run like this one that has other values.
    #[inline]
    pub fn push_with(&mut self, like: Run, ints: impl IntoIterator<Item = i64>) {
        let start = self.ints.len();
        self.ints.extend(ints);
        self.add_head(like, start);
    }

    /// The same, given the first apart.
    #[inline(always)]
    pub fn push_after(&mut self, like: Run, first: i64, more: impl ExactSizeIterator<Item = i64>) {
        let start = self.ints.len();
        self.ints.push(first);
        if more.len() > 0 {
            self.ints.extend(more);
        }
        self.add_head(like, start);
    }

    /// For the values from `start` on.
    #[inline(always)]
    fn add_head(&mut self, Run { key, start_ms, step_ms, shape, is_taken_back, .. }: Run, start: usize) {
        if self.ints.len() > start {
            let end = u32::try_from(self.ints.len()).expect("a part's amounts of one wave fit memory");
            if let [before @ .., head] = &mut self.heads[..]
                && head.key == key
                && (head.step_ms, head.shape, head.is_taken_back) == (step_ms, shape, is_taken_back)
                && head.start_ms + (start - before.last().map_or(0, |it| it.end as usize)) as u64 * step_ms == start_ms
            {
                return head.end = end;
            }
            self.heads.push(RunHead { key, start_ms, step_ms, end, shape, is_taken_back });
        }
    }

    /// Adds a piece, as a step of a run if it is a whole rise of ints.
    pub fn push_piece(&mut self, piece: Piece) {
        match piece {
            Piece {
                key,
                original: Original::Even(Scalar::Int(int)),
                at_ms: start_ms,
                until_ms,
                from_ms,
                to_ms,
                arrival: None,
                factor,
                is_taken_back,
                phase: Phase::Now,
                via: 0,
                final_ms: _,
                is_rise: true,
                is_rest: false,
            } if (from_ms, to_ms, factor) == (start_ms, until_ms, Factor::ONE) && start_ms < until_ms => {
                self.push(Run {
                    key,
                    start_ms,
                    step_ms: until_ms - start_ms,
                    shape: Shape::Rise,
                    is_taken_back,
                    ints: &[int],
                })
            }
            other => self.pieces.push(other),
        }
    }

    pub fn clear(&mut self) {
        self.clear_runs();
        self.pieces.clear();
        self.doubts.clear();
        self.numerators.clear();
    }

    /// How long each of its lists is.
    pub fn lens(&self) -> [usize; 4] {
        [self.heads.len(), self.ints.len(), self.pieces.len(), self.doubts.len()]
    }

    /// Drops all that has been added since it had these [lengths](Self::lens).
    pub fn truncate(&mut self, [heads, ints, pieces, doubts]: [usize; 4]) {
        self.heads.truncate(heads);
        self.heads.last_mut().into_iter().for_each(|last| last.end = ints as u32);
        self.ints.truncate(ints);
        self.pieces.truncate(pieces);
        self.doubts.truncate(doubts);
    }

    pub fn end_wave(&mut self) {
        empty_for_next_wave(&mut self.heads);
        empty_for_next_wave(&mut self.ints);
        (self.pieces, self.doubts, self.numerators) = Default::default();
    }

    #[inline]
    pub fn clear_runs(&mut self) {
        self.heads.clear();
        self.ints.clear();
    }

    pub fn extend(&mut self, other: &Self) {
        other.runs().for_each(|run| self.push(run));
        self.pieces.extend_from_slice(&other.pieces);
        self.doubts.extend_from_slice(&other.doubts);
    }

    /// Turns the sign of each.
    pub fn undo(&mut self) {
        self.heads.iter_mut().for_each(|head| head.is_taken_back ^= true);
        self.pieces.iter_mut().chain(&mut self.doubts).for_each(|piece| piece.is_taken_back ^= true);
    }

    /// The hull of the times by which they are [wired](Piece::wired_in). It is empty if there are none.
    pub fn times(&self) -> Range<u64> {
        let all = self.runs().map(|run| run.times()).chain(self.pieces.iter().map(Piece::wired_times));
        all.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end)).unwrap_or_default()
    }
}

/// Keeps its room if that is little, since a wave's few items would cost less than their allocation.
pub(crate) fn empty_for_next_wave<T>(list: &mut Vec<T>) {
    const KEPT_BYTES_MAX: usize = 256;
    if list.capacity() * size_of::<T>() <= KEPT_BYTES_MAX { list.clear() } else { *list = Vec::new() }
}

/// For a list of all parts, which the next wave is likely to fill again. Keeps room for a few times as much.
pub(crate) fn empty_for_like_wave<T>(list: &mut Vec<T>) {
    list.shrink_to(4 * list.len());
    list.clear();
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn a_run_has_in_each_quarter_hour_the_parts_of_its_pieces() {
        let (mut random, mut room) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), Vec::new());
        for shape in [Shape::Point, Shape::Span, Shape::Rise].repeat(300) {
            let ints = Vec::from_iter(
                (0..random.random_range(1..6)).map(|_| random.random::<i64>() >> random.random_range(3..64)),
            );
            let [start_ms, step_ms] =
                [0, 1].map(|least| random.random_range(0..9) * 450_000 + random.random_range(least..3));
            let run = Run { key: 1, start_ms, step_ms, shape, is_taken_back: false, ints: &ints };
            let quarters = run.by_quarters(&mut room).unwrap();
            assert_eq!(quarters.total(), run.total());
            for (step, &int) in quarters.ints.iter().enumerate() {
                let parts = run.pieces().filter_map(|piece| piece.clip(quarters.steps(step..step + 1).times()));
                assert_eq!(parts.map(|part| part.sum::<i64>().get().unwrap()).sum::<i64>(), int, "{run:?}");
            }
        }
    }

    #[test]
    fn the_quarters_of_a_span_are_its_parts() {
        let (mut random, mut ints) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), Vec::new());
        for _ in 0..500 {
            let whole = [i64::MIN, i64::MAX, 0, random.random::<i64>() >> random.random_range(0..64)];
            let (at_ms, length_ms) = (random.random_range(0..1 << 42), random.random_range(7..99) * 900_001);
            let span = Piece::span(at_ms, at_ms + length_ms, whole[random.random_range(0..8).min(3)]);
            let piece = span.clip(at_ms + random.random_range(0..QUARTER_HOUR_MS)..u64::MAX).unwrap();
            let run = Run::of_quarters(&piece, &mut ints).unwrap();
            for (step, &int) in run.ints.iter().enumerate() {
                assert_eq!(piece.clip(run.steps(step..step + 1).times()).unwrap().sum::<i64>().get().unwrap(), int);
            }
        }
    }
}
