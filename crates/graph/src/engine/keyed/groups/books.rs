//! What one group gains in a wave, by date.

use crate::engine::keyed::metering::Grain;
use crate::engine::plain::pieces::condense;
use crate::types::piece::{Arrival, Phase, Piece};
use crate::{ExactSum, Number};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Where a sum lies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SumPlace {
    phase: Phase,
    at_ms: u64,
    /// The number and the time of an undated one's wave.
    wave: Option<(u64, u64)>,
}

impl SumPlace {
    fn of(point: &Piece) -> Self {
        Self { phase: point.phase, at_ms: point.at_ms, wave: point.arrival.map(|it| (it.wave, it.time_ms)) }
    }

    fn point(self) -> Piece {
        let behind_ms = |time_ms: u64| time_ms.wrapping_sub(self.at_ms) as i64;
        let arrival = self.wave.map(|(wave, time_ms)| Arrival { wave, time_ms, behind_ms: behind_ms(time_ms) });
        Piece { arrival, phase: self.phase, ..Piece::point(self.at_ms, 0) }
    }
}

/// Amounts, or the doubts about them.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct GroupBook<N: Number> {
    /// Rising.
    sums: Vec<(SumPlace, N::Sum)>,
    /// Those that some reader needs one by one. Each still has the key that it came from.
    each: Vec<Piece>,
}

impl<N: Number> GroupBook<N> {
    #[inline]
    fn at(&mut self, place: SumPlace) -> &mut N::Sum {
        let nth = self.sums.binary_search_by_key(&place, |(place, _)| *place).unwrap_or_else(|nth| {
            self.sums.insert(nth, (place, N::Sum::default()));
            nth
        });
        &mut self.sums[nth].1
    }

    /// The sum of the dated amounts that no reader can tell from one of this time.
    #[inline]
    pub fn around(&mut self, time_ms: u64, phase: Phase, grain: &Grain) -> &mut N::Sum {
        self.at(SumPlace { phase, at_ms: grain.stretch(time_ms).start, wave: None })
    }

    /// Adds an int at the start of a stretch.
    pub fn add_int(&mut self, at_ms: u64, int: i128) {
        let sum = N::sum_of_tally(|| int).expect("only a sum of ints gets some");
        self.at(SumPlace { phase: Phase::Now, at_ms, wave: None }).add_sum(&sum);
    }

    /// If it is dated, it lies within one stretch of the grain.
    pub fn add(&mut self, piece: Piece, grain: &Grain) {
        let is_like_dated = |it: Arrival| grain.has_one_time && grain.stretch(piece.at_ms).contains(&it.time_ms);
        match piece.arrival.is_none_or(is_like_dated) {
            _ if grain.keeps(&piece) => self.each.push(piece),
            true => piece.add_to::<N>(self.around(piece.from_ms, piece.phase, grain)),
            false => piece.add_to::<N>(self.at(SumPlace::of(&piece))),
        }
    }

    pub fn join(&mut self, other: Self) {
        other.sums.iter().for_each(|(place, sum)| self.at(*place).add_sum(sum));
        self.each.extend(other.each);
    }

    /// In an order that does not depend on that of the joins. `rename` is for those that came one by one.
    pub fn into_pieces(mut self, rename: impl Fn(Piece) -> Piece) -> Vec<Piece> {
        self.each.sort_by_key(|piece| piece.key);
        let mut pieces = Vec::from_iter(self.each.into_iter().map(rename));
        self.sums.iter().for_each(|(place, sum)| Piece::of_sum::<N>(&place.point(), sum, |it| pieces.push(it)));
        pieces
    }
}

/// Adds to an edit's pieces what takes back all that stands in these times, and states it again.
pub(super) fn state_again(times: Range<u64>, kept: &[Piece], pieces: &mut Vec<Piece>) {
    let standing = Vec::from_iter(kept.iter().chain(pieces.iter()).filter_map(|piece| piece.wired_in(times.clone())));
    for piece in standing {
        pieces.extend([piece.clone().undone().in_phase(Phase::Former), piece.in_phase(Phase::Restated)]);
    }
}

/// Adds to an edit's pieces what leaves nothing but the restated ones from its date on. `kept` has those of earlier waves.
///
/// They may have been summed by other bounds than are now taken back, and a sum may have reached across the date. What
/// is left over thus belongs before it.
pub(super) fn clear_from<N: Number>(from_ms: u64, kept: &[Piece], pieces: &mut Vec<Piece>) {
    let (mut points, mut spans, mut rest) = (GroupBook::<N>::default(), Vec::new(), N::Sum::default());
    let standing = kept.iter().chain(pieces.iter()).filter(|piece| piece.phase != Phase::Restated);
    for piece in standing.filter_map(|piece| piece.wired_in(from_ms..u64::MAX)) {
        piece.add_to::<N>(&mut rest);
        let undone = Piece { key: 0, via: 0, phase: Phase::Former, ..piece.undone() };
        if undone.is_point() { undone.add_to::<N>(points.at(SumPlace::of(&undone))) } else { spans.push(undone) }
    }
    pieces.extend(condense(spans, true).into_iter().chain(points.into_pieces(|piece| piece)));
    Piece::of_sum::<N>(&Piece::point(from_ms.saturating_sub(1), 0), &rest, |piece| pieces.push(piece));
}
