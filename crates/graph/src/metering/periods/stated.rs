//! Where the latest statements of a `close` are kept: in a table, or packed for each of many keys.

use super::Stated;
use crate::Table;
use crate::append::append;
use crate::metering::QUARTER_HOUR_MS;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// By the end of their period.
pub(crate) trait StatedPeriods<S>: Default + Serialize + DeserializeOwned {
    fn at_or_before(&self, end_ms: u64) -> Option<(u64, Stated<S>)>;
    fn at_or_after(&self, end_ms: u64) -> Option<(u64, Stated<S>)>;
    fn insert(&mut self, end_ms: u64, stated: Stated<S>);
    /// In any order.
    fn all(&self) -> impl Iterator<Item = (u64, Stated<S>)>;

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

    fn all(&self) -> impl Iterator<Item = (u64, Stated<S>)> {
        self.iter()
    }

    fn get(&self, end_ms: u64) -> Option<Stated<S>> {
        Table::get(self, end_ms)
    }

    fn last_key(&self) -> Option<u64> {
        Table::last_key(self)
    }
}

/// About 12 bytes for each period of ints. The newest is first, since most changes are of recent periods.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackedStatements(
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")] Vec<u8>,
);

/// Nearly every bound lies on a quarter hour.
fn shortened(ms: u64) -> u64 {
    if ms.is_multiple_of(QUARTER_HOUR_MS) { ms / QUARTER_HOUR_MS * 2 } else { ms * 2 + 1 }
}

fn lengthened(short: u64) -> u64 {
    if short.is_multiple_of(2) { short / 2 * QUARTER_HOUR_MS } else { short / 2 }
}

impl PackedStatements {
    /// Each with the place at which its bytes end.
    fn entries<S: DeserializeOwned>(&self) -> impl Iterator<Item = (u64, Stated<S>, usize)> {
        let mut bytes = &self.0[..];
        std::iter::from_fn(move || {
            let (end, length, revision, amount): (u64, u64, u64, S);
            ((end, length, revision, amount), bytes) = postcard::take_from_bytes(bytes).ok()?;
            let stated = Stated { start_ms: lengthened(end) - lengthened(length), amount, revision };
            Some((lengthened(end), stated, self.0.len() - bytes.len()))
        })
    }
}

impl<S: Serialize + DeserializeOwned> StatedPeriods<S> for PackedStatements {
    fn at_or_before(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        self.all().find(|found| found.0 <= end_ms)
    }

    fn at_or_after(&self, end_ms: u64) -> Option<(u64, Stated<S>)> {
        self.all().take_while(|found| found.0 >= end_ms).last()
    }

    fn insert(&mut self, end_ms: u64, Stated { start_ms, amount, revision }: Stated<S>) {
        let (mut replaced, mut entry) = (0..0, Vec::new());
        for (other_ms, _, end) in self.entries::<S>().take_while(|found| found.0 >= end_ms) {
            replaced = if other_ms == end_ms { replaced.end..end } else { end..end };
        }
        append(&mut entry, &(shortened(end_ms), shortened(end_ms - start_ms), revision, amount))
            .expect("numbers encode");
        self.0.splice(replaced, entry);
    }

    fn all(&self) -> impl Iterator<Item = (u64, Stated<S>)> {
        self.entries().map(|(end_ms, stated, _)| (end_ms, stated))
    }
}
