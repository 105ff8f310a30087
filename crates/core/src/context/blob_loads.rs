//! Puts together and codes the blobs that are to be written, each when its turn is near. It may read pages for that.

use super::job::{JobId, Task};
use crate::protocol::blob::Key;
use crate::protocol::erasure::Code;
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, Progress};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::Chunk;

/// A blob up to this size is not worth a job, if it is in memory.
const SMALL_BYTES: usize = 16 << 10;

/// Each with when it was last wanted.
#[derive(Default)]
pub struct BlobLoads(BTreeMap<Key, (Result<Loaded, JobId>, Micros)>);

pub struct LoadBlob(pub(super) Vec<Chunk>, pub(super) Code);

/// A blob, and maybe its fragments in the code that it is likely to get.
pub struct Loaded {
    pub content: Bytes,
    pub cut: Option<(Code, Vec<Bytes>)>,
}

impl Task for LoadBlob {
    type Outcome = Loaded;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Loaded {
        let content = join(&self.0);
        *work_ns += content.len() as u64;
        Loaded { cut: Some((self.1, self.1.cut(&content))), content }
    }
}

fn join(parts: &[Chunk]) -> Bytes {
    let mut content = Vec::with_capacity(parts.iter().map(Chunk::len).sum());
    for part in parts {
        match part.is_pageable() {
            true => content.extend_from_slice(&part.bytes()),
            false => part.pieces().iter().for_each(|piece| content.extend_from_slice(piece)),
        }
    }
    content.into()
}

pub(super) fn needs_job(parts: &[Chunk]) -> bool {
    parts.iter().any(Chunk::is_pageable) || parts.iter().map(Chunk::len).sum::<usize>() > SMALL_BYTES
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
    pub fn take(&mut self, key: Key, parts: &[Chunk]) -> Option<Loaded> {
        match self.0.get(&key) {
            Some((Err(_), _)) => None,
            Some(_) => self.0.remove(&key)?.0.ok(),
            None => (!needs_job(parts)).then(|| Loaded { content: join(parts), cut: None }),
        }
    }

    /// Without a content, the next call for that blob tries again.
    pub fn on_loaded(&mut self, job: JobId, mut content: Option<Loaded>) {
        self.0.retain(|_, (load, _)| {
            !matches!(load, Err(own) if *own == job) || content.take().map(|it| *load = Ok(it)).is_some()
        });
    }

    pub fn tick(&mut self, now_us: Micros) {
        self.0.retain(|_, (_, wanted_us)| now_us - *wanted_us < LASTING_US);
    }
}
