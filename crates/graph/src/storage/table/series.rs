//! Values in order of time, of which the oldest are forgotten.

use super::{Row, Table};
use serde::{Deserialize, Serialize};
use std::ops::RangeBounds;

/// A [`Table`] by time that knows what it has forgotten. Values may come late, but those in order are the cheapest,
/// and regular times take no room.
///
/// ```
/// let mut loads = wavefront_graph::TimeSeries::<i64>::default();
/// (0..100).for_each(|second| _ = loads.insert(second * 1000, second as i64));
/// loads.keep_newest(60);
/// assert_eq!(loads.as_of(70_500), Some((70_000, 70)));
/// assert_eq!((loads.as_of(20_000), loads.forgotten_before()), (None, 39_001));
/// ```
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "V: Row")]
pub struct TimeSeries<V>(Table<u64, V>, u64);

impl<V> Default for TimeSeries<V> {
    fn default() -> Self {
        Self(Table::default(), 0)
    }
}

impl<V: Row> TimeSeries<V> {
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// All that it has forgotten was before this time, which is 0 until then.
    #[inline]
    pub fn forgotten_before(&self) -> u64 {
        self.1
    }

    pub fn get(&self, time: u64) -> Option<V> {
        self.0.get(time)
    }

    /// The newest value up to this time, with its own.
    #[inline]
    pub fn as_of(&self, time: u64) -> Option<(u64, V)> {
        self.0.at_or_before(time)
    }

    /// The oldest value that is later than this time, with its own.
    #[inline]
    pub fn after(&self, time: u64) -> Option<(u64, V)> {
        self.0.at_or_after(time.checked_add(1)?)
    }

    /// These two give a time.
    #[inline]
    pub fn oldest(&self) -> Option<u64> {
        self.0.first_key()
    }

    #[inline]
    pub fn newest(&self) -> Option<u64> {
        self.0.last_key()
    }

    /// Oldest first.
    pub fn range<R: RangeBounds<u64>>(&self, times: R) -> impl Iterator<Item = (u64, V)> + use<'_, V, R> {
        self.0.range(times)
    }

    /// Gives the value that it replaces.
    #[inline]
    pub fn insert(&mut self, time: u64, value: V) -> Option<V> {
        self.0.insert(time, value)
    }

    /// Changes a value, which starts from `Default` if the time is new.
    #[inline]
    pub fn update<T>(&mut self, time: u64, change: impl FnOnce(&mut V) -> T) -> T
    where
        V: Default,
    {
        self.0.update(time, change)
    }

    /// Forgets the oldest value and gives it, if it is before this time.
    #[inline]
    pub fn pop_before(&mut self, time: u64) -> Option<(u64, V)> {
        let oldest = self.oldest().filter(|&oldest| oldest < time)?;
        self.note_forgotten(oldest + 1);
        self.0.pop_first()
    }

    #[inline]
    pub fn keep_newest(&mut self, count: usize) {
        while self.len() > count
            && let Some(oldest) = self.oldest()
        {
            self.note_forgotten(oldest.saturating_add(1));
            self.0.remove_first(oldest);
        }
    }

    /// Notes that there were values before this time.
    #[inline]
    pub(crate) fn note_forgotten(&mut self, time: u64) {
        self.1 = self.1.max(time);
    }

    /// The same, in place of a later time.
    pub(crate) fn note_forgotten_only(&mut self, time: u64) {
        self.1 = time;
    }
}
