//! Where the latest statements of a `close` are kept: in a table, or packed for each of many keys.

use super::{PERIOD_MS_MAX, Stated};
use crate::Table;
use crate::engine::metering::QUARTER_HOUR_MS;
use crate::types::append::{append, put_bytes, take_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;

/// By the end of their period.
pub(crate) trait StatedPeriods<S>: Default + Serialize + DeserializeOwned {
    fn at_or_before(&self, end_ms: u64) -> Option<(u64, Stated<S>)>;
    fn at_or_after(&self, end_ms: u64) -> Option<(u64, Stated<S>)>;
    fn insert(&mut self, end_ms: u64, stated: Stated<S>);
    /// Those that end after this time, in any order.
    fn after(&self, time_ms: u64) -> impl Iterator<Item = (u64, Stated<S>)>;

    /// In any order.
    fn all(&self) -> impl Iterator<Item = (u64, Stated<S>)> {
        self.after(0)
    }

    /// Those that end after the first time and begin before the second, in any order.
    fn touching(&self, [from_ms, to_ms]: [u64; 2]) -> impl Iterator<Item = (u64, Stated<S>)> {
        let rising = std::iter::successors(self.at_or_after(from_ms + 1), |(end_ms, _)| self.at_or_after(end_ms + 1));
        rising
            .take_while(move |(end_ms, _)| end_ms.saturating_sub(PERIOD_MS_MAX) < to_ms)
            .filter(move |(_, it)| it.start_ms < to_ms)
    }

    fn get(&self, end_ms: u64) -> Option<Stated<S>> {
        self.at_or_before(end_ms).filter(|found| found.0 == end_ms).map(|(_, stated)| stated)
    }

    fn last_key(&self) -> Option<u64> {
        self.at_or_before(u64::MAX).map(|(end_ms, _)| end_ms)
    }
}

impl<S: Clone + Serialize + DeserializeOwned> StatedPeriods<S> for Table<u64, Stated<S>> {
    fn at_or_before(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        Table::at_or_before(self, end_ms)
    }

    fn at_or_after(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        Table::at_or_after(self, end_ms)
    }

    fn insert(&mut self, end_ms: u64, stated: Stated<S>) {
        Table::insert(self, end_ms, stated);
    }

    fn after(&self, time_ms: u64) -> impl Iterator<Item = (u64, Stated<S>)> {
        self.range(time_ms + 1..)
    }

    fn get(&self, end_ms: u64) -> Option<Stated<S>> {
        Table::get(self, end_ms)
    }

    fn last_key(&self) -> Option<u64> {
        Table::last_key(self)
    }
}

/// About 12 bytes for each period of ints. The newest is first, since most changes are of recent periods.
#[derive(Default)]
pub(crate) struct PackedStatements {
    /// The entries as they were read, and then those that have been inserted since.
    bytes: Vec<u8>,
    index: RefCell<PeriodIndex>,
}

/// It grows only as far back as a period is sought.
#[derive(Default)]
struct PeriodIndex {
    /// The bytes of each period, by its end.
    places: BTreeMap<u64, Range<usize>>,
    /// Those of all periods that are older.
    rest: Range<usize>,
}

impl Serialize for PackedStatements {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (PeriodIndex { places, rest }, mut bytes) = (&*self.index.borrow(), Vec::with_capacity(self.bytes.len()));
        places.values().rev().chain([rest]).for_each(|place| bytes.extend_from_slice(&self.bytes[place.clone()]));
        put_bytes(&bytes, serializer)
    }
}

impl<'de> Deserialize<'de> for PackedStatements {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = take_bytes(deserializer)?;
        Ok(Self { index: PeriodIndex { rest: 0..bytes.len(), ..PeriodIndex::default() }.into(), bytes })
    }
}

/// Nearly every bound lies on a quarter hour.
fn shortened(ms: u64) -> u64 {
    if ms.is_multiple_of(QUARTER_HOUR_MS) { ms / QUARTER_HOUR_MS * 2 } else { ms * 2 + 1 }
}

fn lengthened(short: u64) -> u64 {
    if short.is_multiple_of(2) { short / 2 * QUARTER_HOUR_MS } else { short / 2 }
}

impl PackedStatements {
    /// The entry that begins at this byte, and where it ends.
    fn entry<S: DeserializeOwned>(&self, start: usize) -> ((u64, Stated<S>), usize) {
        crate::types::work::step();
        let ((end, length, revision, amount), rest): ((u64, u64, u64, S), _) =
            postcard::take_from_bytes(&self.bytes[start..]).expect("it has packed them");
        let stated = Stated { start_ms: lengthened(end) - lengthened(length), amount, revision };
        ((lengthened(end), stated), self.bytes.len() - rest.len())
    }

    /// Makes sure that the index has all periods that end after this time, and the one before those.
    fn index_back_to<S: DeserializeOwned>(&self, time_ms: u64) {
        let PeriodIndex { places, rest } = &mut *self.index.borrow_mut();
        while rest.start < rest.end && places.first_key_value().is_none_or(|(&end_ms, _)| end_ms > time_ms) {
            let ((end_ms, _), end) = self.entry::<S>(rest.start);
            places.insert(end_ms, std::mem::replace(&mut rest.start, end)..end);
        }
    }
}

impl<S: Serialize + DeserializeOwned> StatedPeriods<S> for PackedStatements {
    fn at_or_before(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        self.index_back_to::<S>(end_ms);
        self.index.borrow().places.range(..=end_ms).next_back().map(|(_, place)| self.entry(place.start).0)
    }

    fn at_or_after(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        self.index_back_to::<S>(end_ms);
        self.index.borrow().places.range(end_ms..).next().map(|(_, place)| self.entry(place.start).0)
    }

    fn insert(&mut self, end_ms: u64, Stated { start_ms, amount, revision }: Stated<S>) {
        self.index_back_to::<S>(end_ms);
        let start = self.bytes.len();
        append(&mut self.bytes, &(shortened(end_ms), shortened(end_ms - start_ms), revision, amount))
            .expect("numbers encode");
        self.index.get_mut().places.insert(end_ms, start..self.bytes.len());
    }

    fn after(&self, time_ms: u64) -> impl Iterator<Item = (u64, Stated<S>)> {
        let newest_first =
            std::iter::successors(self.at_or_before(u64::MAX), |(end_ms, _)| self.at_or_before(end_ms - 1));
        newest_first.take_while(move |(end_ms, _)| *end_ms > time_ms)
    }
}
