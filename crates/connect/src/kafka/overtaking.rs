//! Orders records by their meters' readings, where timestamps step back and so cannot tell which partition is next.

use super::partition::Partition;
use crate::ingest::Reading;
use crate::message::Message;
use std::collections::{BTreeSet, VecDeque};

/// Fewer are just late, and no sign of where the partitions stand.
const OVERTAKEN_MIN: usize = 16;
const LOOKED_AT_MAX: usize = 4 * OVERTAKEN_MIN;

/// The readings of the records that wait, as far as they have been learnt.
pub struct Overtaking {
    /// Each with its partition and offset.
    readings: BTreeSet<(Reading, usize, i64)>,
    /// For each partition, those of its first records.
    records: Vec<VecDeque<(i64, Vec<Reading>)>>,
}

impl Overtaking {
    pub fn new(partitions: usize) -> Self {
        Self { readings: BTreeSet::new(), records: vec![VecDeque::new(); partitions] }
    }

    pub fn learn(&mut self, at: usize, partition: &Partition, read: impl Fn(&Message) -> Vec<Reading>) {
        for (offset, record) in partition.waiting_after(self.records[at].len()) {
            let readings = read(record);
            self.readings.extend(readings.iter().map(|&reading| (reading, at, *offset)));
            self.records[at].push_back((*offset, readings));
        }
    }

    /// Whether this partition's next record would pass earlier readings of one of its meters in other partitions.
    pub fn overtakes(&self, at: usize) -> bool {
        self.records[at].front().into_iter().flat_map(|(_, readings)| readings).any(|&reading| {
            let earlier = self.readings.range((Reading { at_ms: 0, ..reading }, 0, 0)..(reading, 0, 0));
            earlier.rev().take(LOOKED_AT_MAX).filter(|(_, other, _)| *other != at).count() >= OVERTAKEN_MIN
        })
    }

    /// This partition's next record was taken.
    pub fn pass(&mut self, at: usize) {
        if let Some((offset, readings)) = self.records[at].pop_front() {
            readings.into_iter().for_each(|reading| _ = self.readings.remove(&(reading, at, offset)));
        }
    }
}
