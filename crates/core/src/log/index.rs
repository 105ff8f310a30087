//! Which waves a node has pieces of, and where on its disk.

use crate::{DiskRange, Wave};
use std::collections::BTreeMap;

/// Neighbouring records share an entry up to this size, which keeps the index small.
const EXTENT_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub struct Index {
    segments: BTreeMap<u64, Segment>,
    /// Disjoint runs of waves, as first and last.
    held: BTreeMap<Wave, Wave>,
}

#[derive(Default)]
struct Segment {
    bytes: u64,
    last_wave: Wave,
    extents: Vec<Extent>,
}

struct Extent {
    first: Wave,
    last: Wave,
    offset: u64,
    end: u64,
}

impl Index {
    /// Notes a record with pieces of these waves.
    pub fn add(&mut self, at: DiskRange, mut waves: Vec<Wave>) {
        let (segment, end) = (self.segments.entry(at.segment).or_default(), at.offset + at.len);
        segment.bytes = segment.bytes.max(end);
        waves.sort_unstable();
        for run in waves.chunk_by(|before, after| after - before <= 1) {
            let (first, last) = (run[0], run[run.len() - 1]);
            segment.last_wave = segment.last_wave.max(last);
            match segment.extents.last_mut() {
                Some(extent) if extent.last + 1 == first && end - extent.offset <= EXTENT_BYTES => {
                    (extent.last, extent.end) = (last, end);
                }
                _ => segment.extents.push(Extent { first, last, offset: at.offset, end }),
            }
            hold(&mut self.held, first, last);
        }
    }

    /// Where to read the pieces from `first` on: up to `last`, or until `bytes_max` are reached.
    pub fn locate(&self, first: Wave, last: Wave, bytes_max: u64) -> Vec<DiskRange> {
        let segments = self.segments.iter().filter(|(_, segment)| segment.last_wave >= first);
        let mut found: Vec<(u64, &Extent)> = segments
            .flat_map(|(&id, segment)| segment.extents.iter().map(move |extent| (id, extent)))
            .filter(|(_, extent)| extent.first <= last && extent.last >= first)
            .collect();
        found.sort_by_key(|(_, extent)| extent.first);
        let mut bytes = 0;
        let within_limit = found.into_iter().take_while(|(_, extent)| {
            let is_needed = bytes < bytes_max || extent.first <= first;
            bytes += extent.end - extent.offset;
            is_needed
        });
        within_limit.map(|(segment, at)| DiskRange { segment, offset: at.offset, len: at.end - at.offset }).collect()
    }

    /// The first run of waves in `first..=last` of which there is no piece.
    pub fn gap(&self, first: Wave, last: Wave) -> Option<(Wave, Wave)> {
        let start = self.held.range(..=first).next_back().map_or(first, |(_, &end)| first.max(end + 1));
        let end = self.held.range(start..).next().map_or(last, |(&next, _)| last.min(next - 1));
        (start <= end).then_some((start, end))
    }

    pub fn bytes(&self) -> u64 {
        self.segments.values().map(|segment| segment.bytes).sum()
    }

    pub fn newest_segment(&self) -> Option<u64> {
        self.segments.iter().rev().find(|(_, segment)| segment.bytes > 0).map(|(&id, _)| id)
    }

    /// Forgets the oldest segment before `current` that holds no wave after `wave`, and gives its id and last wave.
    pub fn drop_segment(&mut self, wave: Wave, current: u64) -> Option<(u64, Wave)> {
        let unneeded = self.segments.range(..current).map(|(&id, segment)| (segment.last_wave, id));
        let (last_wave, id) = unneeded.filter(|&(last_wave, _)| last_wave <= wave).min()?;
        self.segments.remove(&id);
        self.held.clear();
        for extent in self.segments.values().flat_map(|segment| &segment.extents) {
            hold(&mut self.held, extent.first, extent.last);
        }
        Some((id, last_wave))
    }
}

fn hold(held: &mut BTreeMap<Wave, Wave>, mut first: Wave, mut last: Wave) {
    while let Some((&start, &end)) = held.range(..=last + 1).next_back().filter(|&(_, &end)| end + 1 >= first) {
        held.remove(&start);
        (first, last) = (first.min(start), last.max(end));
    }
    held.insert(first, last);
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(crate::seeded_cases())]

        #[test]
        fn every_wave_is_either_located_or_in_a_gap(records in prop::collection::vec(prop::collection::vec(1..40u64, 0..6), 0..12)) {
            let mut index = Index::default();
            for (offset, waves) in (0..).zip(&records) {
                index.add(DiskRange { segment: 0, offset, len: 1 }, waves.clone());
            }
            for wave in 1..40 {
                let ranges = index.locate(wave, wave, 0);
                for (offset, _) in (0..).zip(&records).filter(|(_, waves)| waves.contains(&wave)) {
                    prop_assert!(ranges.iter().any(|range| (range.offset..range.offset + range.len).contains(&offset)));
                }
                prop_assert_eq!(index.gap(wave, wave).is_none(), records.concat().contains(&wave));
            }
        }
    }
}
