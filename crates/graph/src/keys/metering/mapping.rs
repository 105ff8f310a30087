//! One key's history in a mapping.

use crate::SignalId;
use crate::keys::KeyedWave;
use crate::metering::prices::{Mapped, Price, Schedule, Version};
use std::ops::Range;
use std::sync::Arc;

/// The mapping of a `lookup` or a `group_sum`, over all edits of that reactor. It may be kept from wave to wave.
pub(crate) struct Mapping(Arc<Schedule>);

impl Mapping {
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
