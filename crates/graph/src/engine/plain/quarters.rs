//! A running total's growth in one wave, summed by quarter hour.
//!
//! Periods begin on a quarter hour, and nothing else cuts such growth but the dates of edits. So these sums tell its
//! readers all that the amounts themselves would, and a backlog of readings takes a few bytes for each quarter hour.

use crate::Number;
use crate::types::calendar::QUARTER_HOUR_MS;
use crate::types::piece::{Factor, Original, Phase, Piece, Scalar};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A longer piece is shorter to tell as it is.
const SPAN_MS_MAX: u64 = 8 * QUARTER_HOUR_MS;

/// Amounts without a span: for each, the time since the one before, and its value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quarters {
    phase: Phase,
    runs: Vec<(u64, Vec<Scalar>)>,
}

impl Quarters {
    /// Takes the pieces that it can sum out of the list. No sum crosses one of the `cuts`, which are rising.
    pub fn take<N: Number>(pieces: &mut Vec<Piece>, cuts: &[u64]) -> Vec<Self> {
        let mut sums = BTreeMap::<(Phase, u64), N::Sum>::new();
        let is_plain = |it: &mut Piece| {
            it.arrival.is_none()
                && !it.is_unknown()
                && !matches!(it.original, Original::Lump(_))
                && it.to_ms - it.from_ms <= SPAN_MS_MAX
        };
        for piece in pieces.extract_if(.., is_plain) {
            let mut from_ms = piece.from_ms;
            while from_ms < piece.to_ms {
                let stretch = stretch_around(from_ms, cuts);
                let sum = sums.entry((piece.phase, stretch.start)).or_default();
                piece.clip(stretch.clone()).iter().for_each(|part| part.add_to::<N>(sum));
                from_ms = stretch.end;
            }
        }
        let (mut all, mut last_ms) = (Vec::<Self>::new(), 0);
        for ((phase, at_ms), sum) in sums {
            Piece::of_sum::<N>(&Piece::point(at_ms, 0), &sum, |term| {
                let Piece { original: Original::Even(value), is_taken_back: false, .. } = term else {
                    return pieces.push(term.in_phase(phase));
                };
                if term.factor != Factor::ONE {
                    return pieces.push(term.in_phase(phase));
                }
                if all.last().is_none_or(|last| last.phase != phase) {
                    all.push(Self { phase, runs: Vec::new() });
                    last_ms = 0;
                }
                let (gap_ms, runs) =
                    (at_ms - std::mem::replace(&mut last_ms, at_ms), &mut all.last_mut().expect("it was added").runs);
                match runs.last_mut() {
                    Some((run_gap_ms, values)) if *run_gap_ms == gap_ms => values.push(value),
                    _ => runs.push((gap_ms, vec![value])),
                }
            });
        }
        all
    }

    pub fn into_pieces(self) -> impl Iterator<Item = Piece> {
        let steps = self.runs.into_iter().flat_map(|(gap_ms, values)| values.into_iter().map(move |it| (gap_ms, it)));
        steps.scan(0, move |at_ms, (gap_ms, value)| {
            *at_ms += gap_ms;
            Some(Piece::point(*at_ms, value).in_phase(self.phase))
        })
    }
}

fn stretch_around(at_ms: u64, cuts: &[u64]) -> std::ops::Range<u64> {
    let (start_ms, (earlier, later)) =
        (at_ms - at_ms % QUARTER_HOUR_MS, cuts.split_at(cuts.partition_point(|&it| it <= at_ms)));
    let end_ms = start_ms.saturating_add(QUARTER_HOUR_MS);
    earlier.last().map_or(start_ms, |&cut_ms| cut_ms.max(start_ms))
        ..later.first().map_or(end_ms, |&cut_ms| cut_ms.min(end_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    fn sum_in<N: Number>(pieces: &[Piece], from_ms: u64) -> N::Sum {
        let mut sum = N::Sum::default();
        pieces.iter().filter_map(|piece| piece.clip(from_ms..u64::MAX)).for_each(|part| part.add_to::<N>(&mut sum));
        sum
    }

    fn loses_nothing<N: Number + Into<Scalar>>(factor: N) {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let mut draw = || {
            let (at_ms, length_ms) =
                (random.random_range(0..40 * QUARTER_HOUR_MS), random.random_range(0..9) * 1_000_003);
            Piece::span(at_ms, at_ms + length_ms, N::from(random.random())).times(factor)
        };
        let (original, cuts) = (Vec::from_iter((0..2000).map(|_| draw())), [17, 3 * QUARTER_HOUR_MS, 7_654_321]);
        let mut summed = original.clone();
        let quarters = Quarters::take::<N>(&mut summed, &cuts);
        summed.extend(quarters.into_iter().flat_map(Quarters::into_pieces));
        assert!(summed.len() < original.len() / 4);
        for from_ms in (0..50).map(|quarter| quarter * QUARTER_HOUR_MS).chain(cuts) {
            assert!(sum_in::<N>(&summed, from_ms) == sum_in::<N>(&original, from_ms), "from {from_ms}");
        }
    }

    #[test]
    fn the_sums_are_exact_from_every_quarter_hour_and_every_cut() {
        loses_nothing(7);
        loses_nothing(i64::MAX);
        loses_nothing(0.1);
    }
}
