//! Errors that have dates. A *doubt* is an int piece that travels beside the amounts, for one that nobody knows.

use crate::engine::keyed::{KeyMap, KeyedWave};
use crate::storage::store::Lost;
use crate::types::piece::{Factor, Original, Piece, Scalar};
use crate::{Error, Graph, SignalId};
use crate::{ExactSum, IntSum};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The sum of each key's doubts, for the keys that have some.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DoubtSums(KeyMap<IntSum>);

impl DoubtSums {
    pub fn has(&self, key: u64) -> bool {
        self.0.get(key).is_some()
    }

    pub fn of(&self, key: u64) -> IntSum {
        self.0.get(key).copied().unwrap_or_default()
    }

    pub fn add(&mut self, key: u64, doubts: &[Piece]) {
        doubts.iter().for_each(|doubt| self.add_sum(key, doubt.sum::<i64>()));
    }

    pub fn add_sum(&mut self, key: u64, mut sum: IntSum) {
        if sum != IntSum::default() {
            sum.add_sum(&self.of(key));
            _ = if sum == IntSum::default() { self.0.remove(key) } else { self.0.insert(key, sum) };
        }
    }
}

/// It has a share in each millisecond.
pub(crate) fn doubt_in(times: &Range<u64>) -> Piece {
    Piece::span(times.start, times.end, (times.end - times.start) as i64)
}

/// For a cost that a reader cannot be told, as its price is barred. When the bar ends, the bill takes that cost and a
/// [doubt](doubt_in) of its own back from readers that had neither, which must not cancel this one.
pub(super) fn lasting_doubt_in(times: &Range<u64>) -> Piece {
    const WEIGHT: i64 = 1009;
    Piece::span(times.start, times.end, WEIGHT.saturating_mul((times.end - times.start) as i64))
}

/// Doubts that stay, for the times in which amounts that were needed are lost.
pub(crate) fn doubts_of(lost: &Lost, wave: KeyedWave) -> impl Iterator<Item = Piece> {
    // Only what is over can be lost.
    let until_ms = wave.facts.arrival().time_ms.max(wave.facts.arrival().clock_ms()) + 1;
    let all = lost.dated.iter().chain(&lost.undated).map(move |it| it.start..it.end.min(until_ms.max(it.start + 1)));
    all.map(|times| doubt_in(&times))
}

/// A measure of a part that is above 0 unless the part is 0, and adds up however the amount is cut.
pub(super) fn doubt_about(part: Piece) -> Piece {
    let size = |int: i64| Scalar::Int(int.saturating_abs());
    let (original, factor) = match part.original {
        Original::Even(Scalar::Int(int)) => (Original::Even(size(int)), Factor::ONE),
        Original::Lump(Scalar::Int(int)) => (Original::Lump(size(int)), Factor::ONE),
        Original::Divided(_) => {
            let whole = Piece { factor: Factor::ONE, is_taken_back: false, ..part.clone() }.sum::<i64>();
            (part.original.clone(), Factor::Int(i128::from(whole.get().unwrap_or(1).signum()).into()))
        }
        _ => (Original::Even(size((part.until_ms - part.at_ms) as i64)), Factor::ONE),
    };
    Piece { original, factor, ..part }
}

/// Whether doubts have told the total's readers which amounts this error of it concerns. They pass through standard totals.
pub(crate) fn is_dated(error: &Error, graph: &Graph, total: SignalId) -> bool {
    let (Some(origin), mut unvisited) = (error.dated_by(), vec![total]) else { return false };
    while let Some(id) = unvisited.pop() {
        if graph.name(id) == origin {
            return true;
        }
        let passes_doubts = graph.space(id).is_some() && !graph.is_source(id) && !graph.has_own_kind(id);
        unvisited.extend(passes_doubts.then(|| graph.meters(id)).into_iter().flatten());
    }
    false
}
