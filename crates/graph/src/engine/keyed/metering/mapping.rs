//! One key's history in a mapping.

use crate::SignalId;
use crate::engine::keyed::{KeyedWave, PartView, SourcePart};
use crate::engine::metering::prices::{Mapped, Price, Schedule, Version};
use std::ops::Range;
use std::sync::Arc;

/// The mapping of a `lookup` or a `group_sum`, over all edits of that reactor. It may be kept from wave to wave.
pub(crate) struct Mapping(Arc<Schedule>);

/// One part's mappings as they stand from each key's newest reading on, which is where most amounts lie.
pub(crate) struct Standing<'a> {
    /// With the time from which it is the mapping.
    source: Option<(&'a SourcePart, u64)>,
    /// The keys that the open wave has written, rising.
    written: Vec<u64>,
}

impl Standing<'_> {
    /// What the mapping says from this time on, before the open wave and after it. `None` if that takes a search.
    #[inline]
    pub fn of(&self, key: u64, start_ms: u64) -> Option<i64> {
        let (source, from_ms) = self.source.filter(|_| self.written.binary_search(&key).is_err())?;
        let (since_ms, to) = source.newest.of(source.series(), key);
        (since_ms.max(from_ms) <= start_ms).then_some(to)
    }
}

impl Mapping {
    pub fn prefetch(&self, part: PartView, keys: impl Iterator<Item = u64>) {
        if let Some(source) = self.0.last_source().filter(|_| self.0.is_keyed).and_then(|(id, _)| part.source(id)) {
            source.newest.prefetch(keys);
        }
    }

    pub fn standing<'a>(&self, part: PartView<'a>) -> Standing<'a> {
        let last = self.0.last_source().filter(|_| self.0.is_keyed);
        let Some((id, from_ms, source)) = last.and_then(|(id, from_ms)| Some((id, from_ms, part.source(id)?))) else {
            return Standing { source: None, written: Vec::new() };
        };
        let mut written = Vec::from_iter(part.news(id).changes.iter().map(|change| change.key));
        written.sort_unstable();
        Standing { source: Some((source, from_ms)), written }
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
