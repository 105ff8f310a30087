//! Makes a closed wave's bytes: the whole block, its fragments and the cells' shares. That is five copies of its
//! batches, so for a bulky wave a job does it, while the leader takes in the next and stays on time with its
//! heartbeats.

use crate::context::Context;
use crate::context::job::{JobId, Task};
use crate::dataflow::record::WaveRecord;
use crate::dataflow::shares;
use crate::program::Program;
use crate::protocol::block::Block;
use crate::protocol::erasure::Code;
use crate::protocol::fragment::Fragment;
use crate::types::{Progress, Term};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;

/// About what an empty block takes, and a blob's reference.
const PRIMARY_BYTES: usize = 32;
/// A checkpoint's bytes are not dealt to cells, so it takes this many times as many to make a block bulky.
const CHUNK_TIMES: usize = 4;

pub struct Assemble {
    pub block: Block,
    /// Joined, these are the block's batches. It has only one part if it is saved already.
    pub batches: Vec<Bytes>,
    /// If it is yet to be saved: by which leader, and in which code unless roots cut it.
    pub saving: Option<(Term, Option<Code>)>,
    pub program: Arc<Program>,
    pub shards: usize,
}

pub struct Assembled {
    pub block: Block,
    /// The whole, and its fragments.
    pub fragments: Option<(Fragment, Vec<Fragment>)>,
    /// As they are unless a quarantine starts in this wave.
    pub shares: WaveRecord,
}

impl Task for Assemble {
    type Outcome = Box<Assembled>;
    const IS_URGENT: bool = true;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Box<Assembled> {
        *work_ns += self.bytes() as u64;
        self.make()
    }
}

impl Assemble {
    pub fn bytes(&self) -> usize {
        self.batches.iter().map(Bytes::len).sum()
    }

    /// Near enough to choose a code by.
    pub fn block_bytes(&self) -> usize {
        let Block { chunk, blobs, .. } = &self.block;
        PRIMARY_BYTES
            + self.bytes()
            + self.block.interim_bytes()
            + chunk.as_ref().map_or(0, |it| it.bytes.len())
            + PRIMARY_BYTES * blobs.blob_refs().count()
    }

    fn make(self) -> Box<Assembled> {
        let Self { mut block, batches, saving, program, shards } = self;
        let fragments = saving.map(|(ballot, code)| {
            let whole = Fragment::with_batches(&block, &batches, ballot);
            block.batches = whole.batches();
            let fragments = code.map(|code| whole.cut(code)).unwrap_or_default();
            (whole, fragments)
        });
        Box::new(Assembled { shares: shares::deal(&program, shards, &block, &[]), block, fragments })
    }
}

/// Blocks leave in the order in which they came.
#[derive(Default)]
pub struct Assembly {
    line: VecDeque<(usize, AssemblyStage)>,
    pub bytes: usize,
}

enum AssemblyStage {
    Working(JobId),
    Done(Box<Assembled>),
}

impl Assembly {
    pub fn len(&self) -> usize {
        self.line.len()
    }

    pub fn push(&mut self, cx: &mut Context, assemble: Assemble) {
        let bytes = assemble.bytes();
        let bulky_bytes = cx.settings.bulky_block_bytes;
        let stage = match bytes < bulky_bytes && assemble.block_bytes() / CHUNK_TIMES < bulky_bytes {
            true => AssemblyStage::Done(assemble.make()),
            false => AssemblyStage::Working(cx.work(assemble)),
        };
        self.bytes += bytes;
        self.line.push_back((bytes, stage));
    }

    pub fn on_done(&mut self, job: JobId, assembled: Box<Assembled>) {
        let is_its = |stage: &&mut AssemblyStage| matches!(stage, AssemblyStage::Working(working) if *working == job);
        if let Some(stage) = self.line.iter_mut().map(|(_, stage)| stage).find(is_its) {
            *stage = AssemblyStage::Done(assembled);
        }
    }

    pub fn pop(&mut self) -> Option<Assembled> {
        let (bytes, AssemblyStage::Done(assembled)) =
            self.line.pop_front_if(|(_, stage)| matches!(stage, AssemblyStage::Done(_)))?
        else {
            return None;
        };
        self.bytes -= bytes;
        Some(*assembled)
    }
}
