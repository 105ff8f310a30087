//! One key's history in a mapping.

use crate::SignalId;
use crate::engine::keyed::{KeyedWave, NewestMappings, PlacedKey};
use crate::engine::metering::prices::{Mapped, Price, Schedule, Version};
use std::ops::Range;
use std::sync::Arc;

/// The mapping of a `lookup` or a `group_sum`, over all edits of that reactor. It may be kept from wave to wave.
pub(crate) struct Mapping(Arc<Schedule>);

/// A mapping as it stands from each key's newest reading on, which is where most amounts lie. It comes with the time from
/// which its source is the mapping.
pub(crate) struct StandingMapping<'a>(Option<(NewestMappings<'a>, u64)>);

impl StandingMapping<'_> {
    /// What the mapping says from this time on, before the open wave and after it. `None` if that takes a search.
    #[inline(always)]
    pub fn of(&self, key: PlacedKey, start_ms: u64) -> Option<i64> {
        let (newest, from_ms) = self.0.as_ref()?;
        let (since_ms, to) = newest.of(key);
        (since_ms <= start_ms && *from_ms <= start_ms).then_some(to)
    }
}

impl Mapping {
    pub fn standing<'a>(&self, wave: KeyedWave<'a>) -> StandingMapping<'a> {
        let last = self.0.last_source().filter(|_| self.0.is_keyed);
        StandingMapping(last.and_then(|(id, from_ms)| Some((wave.newest_mappings(id)?, from_ms))))
    }

    pub fn of(wave: KeyedWave, reader: SignalId) -> Self {
        Self(wave.facts.prices().schedule(wave.graph(), reader, 0))
    }

    /// As it was before the open wave, or as it is after it. An undated amount goes by its wave's time.
    pub fn at(&self, wave: KeyedWave, key: u64, time_ms: u64, version: Version) -> Mapped {
        Price::new(wave.facts, &self.0).of_key(&wave, key).mapped(time_ms, version)
    }

    /// The times for which the open wave may have changed it, rising and apart. Only an edit or a change of one of its
    /// sources does that.
    pub fn changed(&self, wave: KeyedWave, key: u64) -> Vec<Range<u64>> {
        Price::new(wave.facts, &self.0).of_key(&wave, key).remapped()
    }
}
