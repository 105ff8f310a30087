//! Knows the readings that wait in each partition, to order records where their timestamps cannot.
//!
//! Those of the records that have come are all known. Further ahead, a survey keeps each meter's earliest in each
//! block of records. Once that one has come, so has the rest of its block.

use super::partition::Partition;
use super::steps::Steps;
use crate::ingest::Reading;
use crate::message::Message;
use std::collections::{BTreeMap, VecDeque};

/// Fewer may be just late, and no sign of where the partitions stand.
pub const OVERTAKEN_MIN: usize = 16;
const LOOKED_AT_MAX: usize = 4 * OVERTAKEN_MIN;
/// A quarter of a partition's window.
const BLOCK_RECORDS: usize = 1024;
const BLOCK_BYTES: usize = 256 << 10;
/// Of all partitions together. A survey goes on when half of a partition's share has come.
const SAMPLES_MAX: usize = 1 << 19;

#[derive(Default)]
pub struct Overtaking {
    /// Each with its partition and offset, and how many it stands for.
    readings: BTreeMap<(Reading, usize, i64), usize>,
    partitions: Vec<Ahead>,
    /// The graph that numbers the sources.
    graph: u64,
}

#[derive(Clone, Default)]
struct Ahead {
    /// Its first records, by offset.
    records: VecDeque<(i64, Vec<Reading>)>,
    /// Behind those, by offset.
    samples: VecDeque<(i64, Reading)>,
    surveyed_to: i64,
    steps: Steps,
}

/// Records of a partition that follow one another.
#[derive(Default)]
pub struct Block {
    /// For each meter, the time and offset of its earliest reading, and how many it has.
    meters: BTreeMap<Reading, (u64, i64, usize)>,
    records: usize,
    bytes: usize,
}

impl Block {
    pub fn add(&mut self, offset: i64, record: &Message, readings: Vec<Reading>) {
        (self.records, self.bytes) = (self.records + 1, self.bytes + record.payload.len());
        for reading @ Reading { at_ms, .. } in readings {
            let (earliest, its_offset, count) =
                self.meters.entry(Reading { at_ms: 0, ..reading }).or_insert((at_ms, offset, 0));
            (*earliest, *its_offset) = (*earliest, *its_offset).min((at_ms, offset));
            *count += 1;
        }
    }

    pub fn is_full(&self) -> bool {
        self.records >= BLOCK_RECORDS || self.bytes >= BLOCK_BYTES
    }
}

impl Overtaking {
    /// Begins anew for another graph or number of partitions.
    pub fn keep_for(&mut self, graph: u64, partitions: usize) {
        if (self.graph, self.partitions.len()) != (graph, partitions) {
            *self = Self { readings: BTreeMap::new(), partitions: vec![Ahead::default(); partitions], graph };
        }
    }

    /// A new session fetches them again. The survey stands, or a long one might never end.
    pub fn forget_records(&mut self) {
        for at in 0..self.partitions.len() {
            while !self.partitions[at].records.is_empty() {
                self.pass(at);
            }
        }
    }

    pub fn learn(&mut self, at: usize, partition: &Partition, read: impl Fn(&Message) -> Vec<Reading>) {
        let Ahead { records, samples, .. } = &mut self.partitions[at];
        for (offset, record) in partition.waiting_after(records.len()) {
            while let Some((offset, reading)) = samples.pop_front_if(|sample| sample.0 <= *offset) {
                self.readings.remove(&(reading, at, offset));
            }
            let readings = read(record);
            self.readings.extend(readings.iter().map(|&reading| ((reading, at, *offset), 1)));
            records.push_back((*offset, readings));
        }
        // They have come, or never will.
        while let Some((offset, reading)) = samples.pop_front_if(|sample| sample.0 < partition.read_to()) {
            self.readings.remove(&(reading, at, offset));
        }
    }

    pub fn steps(&mut self, at: usize) -> &mut Steps {
        &mut self.partitions[at].steps
    }

    pub fn surveyed_to(&self, at: usize) -> i64 {
        self.partitions[at].surveyed_to
    }

    pub fn wants_survey(&self, at: usize, partition: &Partition) -> bool {
        let Ahead { samples, surveyed_to, .. } = &self.partitions[at];
        !partition.has_room() && *surveyed_to < partition.end() && 2 * samples.len() < self.share()
    }

    /// Takes the block that ends before this offset. Tells whether there is room for more.
    pub fn add(&mut self, at: usize, block: Block, end: i64) -> bool {
        let sample = |(meter, (at_ms, offset, count))| (offset, Reading { at_ms, ..meter }, count);
        let mut samples: Vec<_> = block.meters.into_iter().map(sample).collect();
        samples.sort_unstable();
        for (offset, reading, count) in samples {
            self.readings.insert((reading, at, offset), count);
            self.partitions[at].samples.push_back((offset, reading));
        }
        self.partitions[at].surveyed_to = end;
        self.partitions[at].samples.len() < self.share()
    }

    fn share(&self) -> usize {
        SAMPLES_MAX.div_ceil(self.partitions.len())
    }

    /// How many earlier readings of one of its meters this partition's next record would pass in other partitions.
    pub fn overtaken_by(&self, at: usize) -> usize {
        let passed = |&reading| {
            let earlier = self.readings.range((Reading { at_ms: 0, ..reading }, 0, 0)..(reading, 0, 0));
            earlier.rev().take(LOOKED_AT_MAX).filter(|((_, other, _), _)| *other != at).map(|(_, count)| count).sum()
        };
        self.partitions[at]
            .records
            .front()
            .into_iter()
            .flat_map(|(_, readings)| readings)
            .map(passed)
            .max()
            .unwrap_or(0)
    }

    /// This partition's next record was taken.
    pub fn pass(&mut self, at: usize) {
        if let Some((offset, readings)) = self.partitions[at].records.pop_front() {
            readings.into_iter().for_each(|reading| _ = self.readings.remove(&(reading, at, offset)));
        }
    }
}
