//! What a producer made in one wave, in one buffer with a part for each consumer.

use crate::protocol::stream::Slice;
use bytes::Bytes;
use wavefront_graph::{SignalId, WaveTime};

pub struct WaveRecord {
    pub time: WaveTime,
    pub checkpoint: bool,
    pub bytes: Bytes,
    /// Where each part ends. Empty if all parts are.
    pub ends: Box<[u32]>,
    /// The first reactor whose [start](crate::program::starts) was another here than on the leader.
    pub disputed: Option<SignalId>,
}

impl WaveRecord {
    /// Leaves the parts empty, for the next wave.
    pub fn of_parts(time: WaveTime, parts: &mut [Vec<u8>]) -> Self {
        let mut bytes = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        let mut append = |part: &mut Vec<u8>| {
            bytes.append(part);
            bytes.len() as u32
        };
        let ends =
            if parts.iter().all(Vec::is_empty) { [].into() } else { parts.iter_mut().map(&mut append).collect() };
        Self { time, checkpoint: false, bytes: bytes.into(), ends, disputed: None }
    }

    pub fn part(&self, index: usize) -> Bytes {
        let end = |index: Option<usize>| index.and_then(|index| self.ends.get(index)).map_or(0, |&end| end as usize);
        self.bytes.slice(end(index.checked_sub(1))..end(Some(index)))
    }

    pub fn slice(&self, bytes: Bytes) -> Slice {
        Slice { time: self.time, checkpoint: self.checkpoint, bytes }
    }

    /// The changes of a cell's reactors, and of its sources if they are wanted.
    pub fn changes(&self, with_sources: bool) -> &[u8] {
        &self.bytes[self.end(3)..self.end(if with_sources { 1 } else { 2 })]
    }

    /// What twins compare: hashes of the reactors' dated changes, and their changes.
    pub fn outputs(&self) -> Bytes {
        self.bytes.slice(self.end(4)..self.end(2))
    }

    fn end(&self, from_last: usize) -> usize {
        self.ends.len().checked_sub(from_last).map_or(0, |index| self.ends[index] as usize)
    }

    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.bytes.len() + size_of_val(&*self.ends)
    }
}
