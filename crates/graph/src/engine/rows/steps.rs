//! Adds amounts up by steps of equal length.

use super::SeriesRow;
use crate::types::amounts::{Run, Shape};
use crate::types::piece::{Original, Piece};
use crate::{Data, Error, ExactSum, IntSum, Number, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub(super) const CUT: &str = "its amounts are kept only as sums over longer times";

/// The last step ends with the times.
#[derive(Clone)]
pub(super) struct Ruler {
    pub times: Range<u64>,
    pub step_ms: u64,
}

impl Ruler {
    pub fn around(&self, time_ms: u64) -> Range<u64> {
        let start_ms = time_ms - (time_ms - self.times.start) % self.step_ms;
        start_ms..start_ms.saturating_add(self.step_ms).min(self.times.end)
    }

    /// The steps that these times touch.
    pub fn over(&self, times: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let end_ms = times.end.min(self.times.end);
        let from = move |time_ms| (time_ms < end_ms).then(|| self.around(time_ms));
        std::iter::successors(from(times.start.max(self.times.start)), move |step| from(step.end))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct RowSteps<N: Number> {
    /// By start.
    sums: BTreeMap<u64, N::Sum>,
    /// A step whose [doubts](crate::types::amounts::Amounts::doubts) do not add up to 0 is an error.
    doubts: BTreeMap<u64, IntSum>,
    /// Each with its cause.
    unknown: Vec<(Range<u64>, Arc<str>)>,
}

impl<N: Number> RowSteps<N> {
    pub fn len(&self) -> usize {
        self.sums.len() + self.unknown.len()
    }

    /// A tree that is filled in order is half empty.
    pub fn bytes(&self) -> usize {
        2 * self.len() * size_of::<(u64, N::Sum)>()
    }

    pub fn add_piece(&mut self, piece: &Piece, ruler: &Ruler) {
        if let Some(arrival) = piece.arrival {
            // It is found by its wave's time, and lies where the clocks stood.
            if ruler.times.contains(&arrival.time_ms) {
                let step = ruler.around(piece.at_ms.clamp(ruler.times.start, ruler.times.end - 1));
                piece.add_to::<N>(self.sums.entry(step.start).or_default());
            }
            return;
        }
        for (part, step) in ruler.over(piece.window()).filter_map(|step| Some((piece.clip(step.clone())?, step))) {
            match part.original {
                Original::Unknown => self.make_unknown(step, super::FORGOTTEN),
                Original::Lump(_) if part.window() != (part.at_ms..part.until_ms) => self.make_unknown(step, CUT),
                _ => part.add_to::<N>(self.sums.entry(step.start).or_default()),
            }
        }
    }

    pub fn add_doubt(&mut self, doubt: &Piece, ruler: &Ruler) {
        let mut own = RowSteps::<i64>::default();
        own.add_piece(doubt, ruler);
        self.add(Self { sums: BTreeMap::new(), doubts: own.sums, unknown: own.unknown });
    }

    /// Its values that lie within one step are added by columns.
    pub fn add_run(&mut self, run: Run, ruler: &Ruler) {
        let mut first = (ruler.times.start.saturating_sub(run.start_ms) / run.step_ms) as usize;
        while first < run.ints.len() && run.time_ms(first) < ruler.times.end {
            let step = Some(run.time_ms(first)).filter(|&it| it >= ruler.times.start).map(|it| ruler.around(it));
            let room_ms = step.as_ref().map_or(0, |step| step.end - run.time_ms(first));
            let whole = if run.shape == Shape::Point { room_ms.div_ceil(run.step_ms) } else { room_ms / run.step_ms };
            let end = first + whole.min((run.ints.len() - first) as u64) as usize;
            match step.filter(|_| end > first) {
                Some(step) => run.steps(first..end).add_to::<N>(self.sums.entry(step.start).or_default()),
                None => self.add_piece(&run.piece(first), ruler),
            }
            first = end.max(first + 1);
        }
    }

    pub fn make_unknown(&mut self, times: Range<u64>, cause: &str) {
        match self
            .unknown
            .iter_mut()
            .find(|(it, known)| it.start <= times.end && times.start <= it.end && **known == *cause)
        {
            Some((known, _)) => *known = known.start.min(times.start)..known.end.max(times.end),
            None => self.unknown.push((times, cause.into())),
        }
    }

    pub fn add(&mut self, other: Self) {
        other.sums.iter().for_each(|(&start_ms, sum)| self.sums.entry(start_ms).or_default().add_sum(sum));
        other.doubts.iter().for_each(|(&start_ms, sum)| self.doubts.entry(start_ms).or_default().add_sum(sum));
        other.unknown.into_iter().for_each(|(times, cause)| self.make_unknown(times, &cause));
    }

    /// Without the steps of 0.
    pub fn into_rows(mut self, ruler: &Ruler, name: &str) -> Vec<SeriesRow> {
        let doubted = self.doubts.into_iter().filter(|(_, sum)| *sum != IntSum::default());
        let mut errors =
            BTreeMap::from_iter(doubted.map(|(start_ms, _)| (start_ms, Error::in_doubt().into_value(name))));
        self.unknown.sort_by(|one, other| one.1.cmp(&other.1));
        for (times, cause) in self.unknown {
            let error = Error::new(&*cause).into_value(name);
            errors.extend(ruler.over(times).map(|step| (step.start, error.clone())));
        }
        let known =
            self.sums.into_iter().filter(|(start_ms, sum)| *sum != N::Sum::default() && !errors.contains_key(start_ms));
        let value = |sum: N::Sum| sum.get().and_then(Data::into_value).unwrap_or_else(|error| error.into_value(name));
        let mut rows: Vec<(u64, Value)> = known.map(|(start_ms, sum)| (start_ms, value(sum))).collect();
        rows.extend(errors);
        rows.sort_by_key(|&(start_ms, _)| start_ms);
        rows.into_iter().map(|(at_ms, value)| SeriesRow { at_ms, value, statement: None, details: None }).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn a_run_adds_up_as_its_pieces_do() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..5000 {
            let ints = Vec::from_iter((0..rng.random_range(1..20)).map(|_| rng.random_range(-50..50)));
            let shape = [Shape::Point, Shape::Span, Shape::Rise][rng.random_range(0..3)];
            let (start_ms, step_ms, from_ms) =
                (rng.random_range(0..60), rng.random_range(1..9), rng.random_range(0..99));
            let run = Run { key: 0, start_ms, step_ms, shape, is_taken_back: rng.random(), ints: &ints };
            let ruler = Ruler { times: from_ms..from_ms + rng.random_range(0..99), step_ms: rng.random_range(1..30) };
            let (mut by_columns, mut by_pieces) = (RowSteps::<i64>::default(), RowSteps::<i64>::default());
            by_columns.add_run(run, &ruler);
            run.pieces().for_each(|piece| by_pieces.add_piece(&piece, &ruler));
            assert_eq!(by_columns.into_rows(&ruler, "x"), by_pieces.into_rows(&ruler, "x"), "{run:?}");
        }
    }
}
