//! The dated amounts of many keys: columns of ints where they are regular, and pieces where they are not.

use crate::metering::piece::{Original, Piece, Scalar};
use crate::{Change, ExactSum, Fact, Number, Reading, Value};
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
    pub fn time_ms(&self, step: usize) -> u64 {
        self.start_ms + step as u64 * self.step_ms
    }

    /// The times that its values touch.
    pub fn times(&self) -> Range<u64> {
        let end_ms = self.time_ms(self.ints.len());
        self.start_ms..if self.shape == Shape::Point { end_ms - self.step_ms + 1 } else { end_ms }
    }

    #[must_use]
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

    pub(crate) fn add_to<N: Number>(&self, sum: &mut N::Sum) {
        let total: i128 = self.ints.iter().map(|&int| i128::from(int)).sum();
        match N::sum_of_tally(|| if self.is_taken_back { -total } else { total }) {
            Some(total) => sum.add_sum(&total),
            None => self.pieces().for_each(|piece| piece.add_to::<N>(sum)),
        }
    }
}

/// A run without its values, which end at `end` in the column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Head {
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
    heads: Vec<Head>,
    ints: Vec<i64>,
    pub pieces: Vec<Piece>,
}

impl Amounts {
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty() && self.pieces.is_empty()
    }

    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let mut start = 0;
        self.heads.iter().map(move |&Head { key, start_ms, step_ms, end, shape, is_taken_back }| {
            let ints = &self.ints[std::mem::replace(&mut start, end as usize)..end as usize];
            Run { key, start_ms, step_ms, shape, is_taken_back, ints }
        })
    }

    pub fn push(&mut self, run: Run) {
        self.push_with(run, run.ints.iter().copied());
    }

    /// Adds a run like this one that has other values.
    pub fn push_with(&mut self, like: Run, ints: impl IntoIterator<Item = i64>) {
        let (Run { key, start_ms, step_ms, shape, is_taken_back, .. }, start) = (like, self.ints.len());
        self.ints.extend(ints);
        if self.ints.len() > start {
            let end = u32::try_from(self.ints.len()).expect("a part's amounts of one wave fit memory");
            let len = |last: usize| start - last.checked_sub(1).map_or(0, |before| self.heads[before].end as usize);
            if let Some((last, head)) = self.heads.iter().enumerate().next_back()
                && (head.key, head.step_ms, head.shape, head.is_taken_back) == (key, step_ms, shape, is_taken_back)
                && head.start_ms + len(last) as u64 * step_ms == start_ms
            {
                return self.heads[last].end = end;
            }
            self.heads.push(Head { key, start_ms, step_ms, end, shape, is_taken_back });
        }
    }

    /// Adds a piece, as a step of a run if it is a whole rise of ints.
    pub fn push_piece(&mut self, piece: Piece) {
        let &Piece { key, at_ms: start_ms, until_ms, is_taken_back, .. } = &piece;
        if let Original::Even(Scalar::Int(int)) = piece.original {
            let run =
                Run { key, start_ms, step_ms: until_ms - start_ms, shape: Shape::Rise, is_taken_back, ints: &[int] };
            if run.piece(0) == (Piece { final_ms: 0, ..piece.clone() }) {
                return self.push(run);
            }
        }
        self.pieces.push(piece);
    }

    pub fn clear(&mut self) {
        self.heads.clear();
        self.ints.clear();
        self.pieces.clear();
    }

    pub fn extend(&mut self, other: &Self) {
        other.runs().for_each(|run| self.push(run));
        self.pieces.extend_from_slice(&other.pieces);
    }
}
