//! The dated amounts of many keys: columns of ints where they are regular, and pieces where they are not.

use crate::metering::piece::Piece;
use crate::{ExactSum, Number};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What each value of a run stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// It lies at its step's start.
    Point,
    /// It is spread over its step.
    Span,
    /// So is a dial's rise, which is one update at its step's end.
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

    pub(crate) fn piece(&self, step: usize) -> Piece {
        let until_ms = (self.shape != Shape::Point).then(|| self.time_ms(step + 1));
        let piece = Piece::dated(self.time_ms(step), until_ms, self.ints[step]);
        Piece { key: self.key, is_taken_back: self.is_taken_back, is_rise: self.shape == Shape::Rise, ..piece }
    }

    pub(crate) fn pieces(self) -> impl Iterator<Item = Piece> + use<'a> {
        (0..self.ints.len()).map(move |step| self.piece(step))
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
            self.heads.push(Head { key, start_ms, step_ms, end, shape, is_taken_back });
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.runs().for_each(|run| self.push(run));
        self.pieces.extend_from_slice(&other.pieces);
    }
}
