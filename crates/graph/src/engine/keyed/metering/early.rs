//! The amounts from before a key's first price. They take a later one, which can come or change after they have expired.

use super::{KeyedIntake, Sought};
use crate::engine::keyed::{Amounts, KeyMap};
use crate::engine::metering::prices::{Price, UnitCost, Version, parts};
use crate::storage::store::Lost;
use crate::types::piece::{Phase, Piece};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// For all keys of a part together, since a price may never come.
const PIECES_MAX: usize = 8192;
const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct EarlyAmounts {
    by_key: KeyMap<Early>,
    count: usize,
}

/// All amounts of one key before a time.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Early {
    pub until_ms: u64,
    pieces: Vec<Piece>,
}

impl Early {
    fn add(&mut self, amounts: &Amounts) {
        let runs = amounts.runs().filter(|run| run.start_ms < self.until_ms).flat_map(|run| run.pieces());
        let all = runs.chain(amounts.pieces.iter().cloned()).filter_map(|piece| piece.wired_in(0..self.until_ms));
        self.pieces.extend(all.map(|piece| piece.in_phase(Phase::Now)).take(PIECES_MAX + 1 - self.pieces.len()));
    }

    /// Whether none had a price before this wave.
    pub fn has_waited(&self, price: Price) -> bool {
        let mut costs = self.pieces.iter().flat_map(|piece| parts(piece, price, [Version::Former]));
        costs.all(|(_, [cost])| cost == UnitCost::Awaited)
    }

    pub fn pieces_in(&self, times: &Range<u64>) -> impl Iterator<Item = Piece> {
        self.pieces.iter().filter_map(|piece| piece.wired_in(times.clone()))
    }
}

impl EarlyAmounts {
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    #[inline]
    pub fn of(&self, key: u64) -> Option<&Early> {
        self.by_key.get(key)
    }

    /// Whether it takes further keys.
    pub fn has_room(&self) -> bool {
        self.count < PIECES_MAX / 2
    }

    /// If need be, it drops the keys whose first price is from before this time, and gives them.
    pub fn make_room(&mut self, final_ms: impl FnOnce() -> u64) -> Vec<u64> {
        let final_ms = if self.has_room() { return Vec::new() } else { final_ms() };
        let spent =
            Vec::from_iter(self.by_key.unordered().filter(|(_, it)| it.until_ms < final_ms).map(|(key, _)| key));
        spent.iter().for_each(|&key| _ = self.remove(key));
        spent
    }

    pub fn remove(&mut self, key: u64) -> Option<Early> {
        self.of(key)?;
        self.by_key.remove(key).inspect(|it| self.count -= it.pieces.len())
    }

    fn insert(&mut self, key: u64, early: Early) {
        if !early.pieces.is_empty() && self.count + early.pieces.len() <= PIECES_MAX {
            self.count += early.pieces.len();
            self.by_key.insert(key, early);
        }
    }

    /// Takes a key whose amounts lie in the sought times, if it had no price of its own at their start.
    pub fn begin(&mut self, intake: &KeyedIntake, sought: &Sought, price: Price) {
        let Some(until_ms) = price.borrows_until_ms(sought.times.start) else { return };
        let (mut early, mut amounts) = (Early { until_ms, pieces: Vec::new() }, Amounts::default());
        // A busy key has too many in its first days already, and may ask again in every wave.
        let lengths_ms = std::iter::successors(Some(DAY_MS), |length_ms| length_ms.checked_mul(4));
        let ends_ms = lengths_ms.map(|length_ms| sought.times.start.saturating_add(length_ms));
        let has_too_many = |end_ms| {
            let (sought, mut count) = (Sought { times: sought.times.start..end_ms, ..*sought }, 0);
            intake.in_batches(&sought, &mut amounts, |amounts| count += amounts.each().count());
            count > PIECES_MAX
        };
        if ends_ms.take_while(|&end_ms| end_ms < until_ms.min(sought.times.end)).any(has_too_many) {
            return;
        }
        let sought = Sought { times: sought.times.start..until_ms, ..*sought };
        if intake.in_batches(&sought, &mut amounts, |amounts| early.add(amounts)) == Lost::default() {
            self.insert(sought.key, early);
        }
    }

    /// Takes a wave's amounts of a key that it has.
    pub fn add(&mut self, key: u64, news: &Amounts) {
        if let Some(mut early) = self.remove(key) {
            early.add(news);
            self.insert(key, early);
        }
    }

    /// Once a key is priced anew, drops the amounts that have got a price of their own. The first is of this time.
    pub fn trim(&mut self, key: u64, first_ms: u64, price: Price) {
        let Some(early) = self.of(key) else { return };
        let until_ms = price.borrows_until_ms(first_ms).unwrap_or(0);
        if until_ms < early.until_ms {
            let pieces = early.pieces_in(&(0..until_ms)).collect();
            self.remove(key);
            self.insert(key, Early { until_ms, pieces });
        }
    }
}
