//! Amounts that no series has, and so must be kept where they are needed.

use super::QUARTER_HOUR_MS;
use crate::types::exact::widened;
use crate::types::piece::{Arrival, Piece};
use crate::{ExactSum, Number, Table};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Pieces by their dates. One that is taken back leaves no trace.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Pile<N: Number> {
    /// By time and wave.
    points: Table<(u64, u64), Lump<N::Sum>>,
    /// By the end of their window.
    spans: Table<(u64, u32), Piece>,
    /// By their start. Each lies within a quarter hour, and none overlaps another.
    lumps: Table<u64, Lump<N::Sum>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Lump<S> {
    sum: S,
    length_ms: u64,
    /// That of its first amount.
    arrival: Option<Arrival>,
}

pub(crate) fn quarter_hour_of(time_ms: u64) -> Range<u64> {
    let start_ms = time_ms - time_ms % QUARTER_HOUR_MS;
    start_ms..start_ms.saturating_add(QUARTER_HOUR_MS)
}

impl<N: Number> Pile<N> {
    /// How many it keeps with their own dates.
    pub fn exact_count(&self) -> usize {
        self.points.len() + self.spans.len()
    }

    pub fn first_ms(&self) -> Option<u64> {
        self.first_exact().map(|window| window.start).into_iter().chain(self.lumps.first_key()).min()
    }

    pub fn lumps_until_ms(&self) -> u64 {
        self.lumps.at_or_before(u64::MAX).map_or(0, |(start_ms, lump)| start_ms + lump.length_ms)
    }

    /// One of the earliest among those that are no lumps.
    pub fn first(&self) -> Option<Piece> {
        let mut pieces = Vec::from_iter(self.spans.first().map(|(_, span)| span));
        self.points.first().into_iter().for_each(|((at_ms, _), point)| point.pieces::<N>(at_ms, &mut pieces));
        pieces.into_iter().min_by_key(|piece| piece.from_ms)
    }

    /// The window that ends first among those that are no lumps.
    pub fn first_exact(&self) -> Option<Range<u64>> {
        let point = self.points.first_key().map(|(at_ms, _)| at_ms..at_ms + 1);
        point.into_iter().chain(self.spans.first().map(|(_, span)| span.window())).min_by_key(|window| window.end)
    }

    pub fn add(&mut self, piece: Piece) {
        if !self.join(&piece) {
            self.enter(piece);
        }
    }

    /// Beyond `room`, it keeps only a lump for each quarter hour. Tells whether the piece has kept its dates.
    pub fn add_within(&mut self, piece: Piece, room: usize) -> bool {
        if self.join(&piece) {
            return true;
        }
        let lump = self.lumps.at_or_before(piece.to_ms - 1);
        let is_exact =
            self.exact_count() < room && lump.is_none_or(|(at_ms, it)| at_ms + it.length_ms <= piece.from_ms);
        if is_exact {
            self.enter(piece)
        } else {
            self.add_coarsely(&piece, quarter_hour_of)
        }
        is_exact
    }

    /// For an amount that is taken back once its price is mended. Sums cancel however it is cut by then, and need no room.
    pub fn add_failed(&mut self, piece: &Piece) {
        self.add_coarsely(piece, quarter_hour_of);
    }

    fn enter(&mut self, piece: Piece) {
        if !piece.is_point() {
            return self.spans.push(piece.to_ms, bare(piece));
        }
        let point = Lump { sum: piece.sum::<N>(), length_ms: 1, arrival: piece.arrival };
        if point.sum != N::Sum::default() {
            self.points.insert(place_of(&piece), point);
        }
    }

    /// Adds it to a point of its time, or lets it cancel its opposite. Tells whether there was one.
    fn join(&mut self, piece: &Piece) -> bool {
        if !piece.is_point() {
            let (opposite, ends) = (bare(piece.clone().undone()), (piece.to_ms, 0)..=(piece.to_ms, u32::MAX));
            let found = self.spans.range(ends).find(|(_, span)| *span == opposite);
            return found.and_then(|(place, _)| self.spans.remove(place)).is_some();
        }
        let Some(mut point) = self.points.remove(place_of(piece)) else { return false };
        piece.add_to::<N>(&mut point.sum);
        if point.sum != N::Sum::default() {
            self.points.insert(place_of(piece), point);
        }
        true
    }

    /// Adds its parts to the lumps of their stretches, which must not cross a quarter hour.
    pub fn add_coarsely(&mut self, piece: &Piece, stretch_of: impl Fn(u64) -> Range<u64>) {
        let mut stretch = stretch_of(piece.from_ms);
        while let Some(part) = piece.clip(stretch.clone()) {
            let (mut sum, mut window, mut arrival) = (part.sum::<N>(), part.window(), part.arrival);
            let found = self.lumps.range(stretch.clone()).next();
            if let Some((start_ms, lump)) = found {
                self.lumps.remove(start_ms);
                sum.add_sum(&lump.sum);
                arrival = if start_ms <= window.start { lump.arrival } else { arrival };
                window = start_ms.min(window.start)..window.end.max(start_ms + lump.length_ms);
            }
            if sum != N::Sum::default() {
                self.lumps.insert(window.start, Lump { sum, length_ms: window.end - window.start, arrival });
            }
            stretch = stretch_of(stretch.end);
        }
    }

    /// Turns the pieces that end by this time into lumps.
    pub fn coarsen(&mut self, until_ms: u64, stretch_of: impl Fn(u64) -> Range<u64>) {
        let mut pieces = Vec::new();
        while let Some(((at_ms, _), point)) = self.points.first().filter(|((at_ms, _), _)| *at_ms < until_ms) {
            self.points.pop_first();
            point.pieces::<N>(at_ms, &mut pieces);
        }
        while self.spans.first_key().is_some_and(|(to_ms, _)| to_ms <= until_ms) {
            pieces.extend(self.spans.pop_first().map(|(_, span)| span));
        }
        pieces.iter().for_each(|piece| self.add_coarsely(piece, &stretch_of));
    }

    /// Notes that the lump around this time has nothing from then on.
    pub fn end_lump_at(&mut self, time_ms: u64) {
        if let Some((start_ms, lump)) = time_ms.checked_sub(1).and_then(|last_ms| self.lumps.at_or_before(last_ms)) {
            self.lumps.insert(start_ms, Lump { length_ms: lump.length_ms.min(time_ms - start_ms), ..lump });
        }
    }

    /// All that lies from this time on, by the starts of their windows.
    pub fn since(&self, from_ms: u64) -> Vec<Piece> {
        let mut pieces = Vec::new();
        self.lumps.range(from_ms..).for_each(|(start_ms, lump)| lump.pieces::<N>(start_ms, &mut pieces));
        self.points.range((from_ms, 0)..).for_each(|((at_ms, _), point)| point.pieces::<N>(at_ms, &mut pieces));
        pieces.extend(self.spans.range((from_ms, 0)..).filter_map(|(_, span)| span.clip(from_ms..u64::MAX)));
        pieces.sort_by_key(|piece| piece.from_ms);
        pieces
    }
}

impl Pile<i64> {
    pub fn widened<N: Number>(self) -> Pile<N> {
        let widen = |Lump { sum, length_ms, arrival }| Lump { sum: widened::<N>(&sum), length_ms, arrival };
        Pile {
            points: self.points.iter().map(|(place, point)| (place, widen(point))).collect(),
            spans: self.spans,
            lumps: self.lumps.iter().map(|(start_ms, lump)| (start_ms, widen(lump))).collect(),
        }
    }
}

impl<S> Lump<S> {
    fn pieces<N: Number<Sum = S>>(&self, start_ms: u64, pieces: &mut Vec<Piece>) {
        let place = Piece { arrival: self.arrival, ..Piece::span(start_ms, start_ms + self.length_ms, 0) };
        Piece::of_sum::<N>(&place, &self.sum, |piece| pieces.push(piece));
    }
}

fn place_of(point: &Piece) -> (u64, u64) {
    (point.at_ms, point.arrival.map_or(0, |arrival| arrival.wave))
}

/// Without what only says where it came from.
fn bare(piece: Piece) -> Piece {
    Piece { key: 0, via: 0, final_ms: 0, phase: Default::default(), ..piece }
}
