//! Puts together the blobs that are to be written with pages which are not in memory, each when its turn is near.

use super::job::{JobId, Task};
use crate::protocol::blob::Key;
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, Progress};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::Chunk;

/// Each with when it was last wanted.
#[derive(Default)]
pub struct BlobLoads(BTreeMap<Key, (Result<Bytes, JobId>, Micros)>);

pub struct LoadBlob(pub(super) Vec<Chunk>);

impl Task for LoadBlob {
    type Outcome = Bytes;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Bytes {
        let content = Vec::from_iter(self.0.iter().map(Chunk::bytes)).concat();
        *work_ns += content.len() as u64;
        content.into()
    }
}

impl BlobLoads {
    /// Tells whether it has begun.
    pub(super) fn renew(&mut self, key: Key, now_us: Micros) -> bool {
        self.0.get_mut(&key).map(|(_, wanted_us)| *wanted_us = now_us).is_some()
    }

    pub(super) fn begin(&mut self, key: Key, job: JobId, now_us: Micros) {
        self.0.insert(key, (Err(job), now_us));
    }

    /// The parts end to end, once they are at hand.
    pub fn take(&mut self, key: Key, parts: &[Chunk]) -> Option<Bytes> {
        match self.0.get(&key) {
            Some((Err(_), _)) => None,
            Some(_) => self.0.remove(&key)?.0.ok(),
            None => Some(parts.iter().map(Chunk::resident).collect::<Option<Vec<_>>>()?.concat().concat().into()),
        }
    }

    /// Without a content, the next call for that blob tries again.
    pub fn on_loaded(&mut self, job: JobId, mut content: Option<Bytes>) {
        self.0.retain(|_, (load, _)| *load != Err(job) || content.take().map(|it| *load = Ok(it)).is_some());
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.0.retain(|_, (_, wanted_us)| now_us - *wanted_us < LASTING_US);
    }
}
