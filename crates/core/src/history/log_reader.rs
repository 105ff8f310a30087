//! The full content of old waves, in order. All of history reads the log through here.

use crate::context::Context;
use crate::context::blob_cache::{BlobFetch, Lost};
use crate::log::block_fetch::{BlockFetch, FetchState};
use crate::protocol::blob::BlobRef;
use crate::protocol::block::Block;
use crate::protocol::fragment::{Fragment, Pile};
use crate::protocol::view::ClusterState;
use crate::types::{Invariant, NodeId, Refusal, Wave, holds};
use std::collections::VecDeque;

const HAUL_WAVES_MAX: Wave = 512;
/// The blobs of one haul, unless its first block has more.
const HAUL_BYTES_MAX: usize = 16 << 20;

pub struct LogReader {
    /// The last wave that was handed out, and the last that is wanted.
    read: Wave,
    last: Wave,
    block_fetch: Option<BlockFetch>,
    /// Blocks that name blobs, and the fetch for the first so many.
    unfilled: VecDeque<Block>,
    blob_fetch: Option<Box<(usize, BlobFetch)>>,
}

/// Some waves in a row, as they came from the disks.
pub enum Haul {
    Piles { first: Wave, piles: Vec<Pile> },
    Filled(Vec<Block>),
}

/// Those that a reader needs to have in the block.
pub fn blobs_of(block: &Block) -> impl Iterator<Item = &BlobRef> {
    block.blobs.blob_refs().take(block.blobs.batches.len())
}

impl LogReader {
    pub fn new(after: Wave, last: Wave) -> Self {
        Self { read: after, last, block_fetch: None, unfilled: VecDeque::new(), blob_fetch: None }
    }

    /// The next waves, once they are here. It then asks for more, which come while the caller works on these.
    pub fn poll(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> Result<Option<Haul>, Refusal> {
        if !self.unfilled.is_empty() {
            return self.fill(cx, cluster_state);
        }
        self.ask(cx, cluster_state);
        let Some(block_fetch) = &mut self.block_fetch else { return Ok(None) };
        let (first, oldest) = (self.read + 1, cluster_state.marks.history);
        let is_gone = first <= oldest;
        match block_fetch.poll(cx, &cluster_state.view) {
            // Every node deletes expired waves, so one that is out of reach is not worth waiting for.
            FetchState::Waiting if is_gone && block_fetch.awaits_stragglers() => Err(Refusal::HistoryGone { oldest }),
            FetchState::Waiting => Ok(None),
            FetchState::Missing { .. } if is_gone => Err(Refusal::HistoryGone { oldest }),
            FetchState::Missing { .. } => {
                Err(Refusal::Unavailable(format!("too few nodes that hold wave {first} answered")))
            }
            FetchState::Blocks(piles) => {
                (self.read, self.block_fetch) = (self.read + piles.len() as Wave, None);
                self.ask(cx, cluster_state);
                Ok(Some(Haul::Piles { first, piles }))
            }
        }
    }

    /// Takes a haul's blocks back, to hand them out again with the contents of their blobs.
    pub fn refill(&mut self, blocks: Vec<Block>) {
        self.unfilled = blocks.into();
    }

    fn fill(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> Result<Option<Haul>, Refusal> {
        let marks = cluster_state.marks;
        let (count, blob_fetch) = &mut **self.blob_fetch.get_or_insert_with(|| {
            let (mut blob_refs, mut bytes, mut count) = (vec![], 0, 0);
            while let Some(block) = self.unfilled.get(count).filter(|_| bytes < HAUL_BYTES_MAX) {
                blob_refs.extend(blobs_of(block).inspect(|blob_ref| bytes += blob_ref.len).cloned());
                count += 1;
            }
            Box::new((count, BlobFetch::new(blob_refs)))
        });
        let (first, gone) = (self.unfilled[0].wave, marks.history);
        let mut contents = match blob_fetch.poll(&mut cx.blob_cache, cx.now.mono_us) {
            Ok(Some(contents)) => contents.into_iter(),
            // An expired blob that nobody has is not on its way either.
            Ok(None) if first > gone || !blob_fetch.is_in_doubt(&cx.blob_cache) => return Ok(None),
            Ok(None) => return Err(Refusal::HistoryGone { oldest: marks.history }),
            Err(_) if first <= gone => return Err(Refusal::HistoryGone { oldest: marks.history }),
            Err(Lost { for_good }) => {
                let mut waves = self.unfilled.iter().flat_map(|block| blobs_of(block).map(|_| block.wave));
                let wave = waves.nth(blob_fetch.found()).unwrap_or(first);
                // Only the leader gives history up, so that the status, the warnings and every node's answers agree.
                if for_good {
                    cx.unreadable_wave = cx.unreadable_wave.max(Some(wave));
                }
                return Err(Refusal::Unavailable(format!("too few nodes that hold wave {wave} answered")));
            }
        };
        let mut blocks: Vec<Block> = self.unfilled.drain(..*count).collect();
        for block in &mut blocks {
            block.blobs.contents = contents.by_ref().take(blobs_of(block).count()).collect();
        }
        self.blob_fetch = None;
        Ok(Some(Haul::Filled(blocks)))
    }

    fn ask(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        let last = self.last.min(cluster_state.marks.released).min(self.read + HAUL_WAVES_MAX);
        if self.block_fetch.is_none() && self.read < last {
            self.block_fetch = Some(BlockFetch::start(cx, &cluster_state.view, self.read + 1, last));
        }
    }

    /// The last wave that its caller has, and has not given back.
    pub fn handed_out(&self) -> Wave {
        self.unfilled.front().map_or(self.read, |first| first.wave - 1)
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.block_fetch.as_ref().is_none_or(|it| it.first == self.read + 1 && it.last <= self.last));
        holds!(self.unfilled.iter().map(|block| block.wave).eq(self.handed_out() + 1..=self.read));
        Ok(())
    }

    pub fn awaits(&self, token: u64) -> bool {
        self.block_fetch.as_ref().is_some_and(|block_fetch| block_fetch.token == token)
    }

    pub fn on_fetched(&mut self, cluster_state: &ClusterState, from: NodeId, fragments: Vec<Fragment>) {
        if let Some(block_fetch) = &mut self.block_fetch {
            block_fetch.on_fetched(&cluster_state.view, from, fragments);
        }
    }
}

impl Haul {
    /// This is slow enough to belong in a job.
    pub fn blocks(self) -> Result<Vec<Block>, String> {
        let rebuild =
            |(wave, block): (Wave, Option<Block>)| block.ok_or_else(|| format!("wave {wave} cannot be rebuilt"));
        match self {
            Self::Piles { first, piles } => (first..).zip(Pile::rebuild_all(&piles)).map(rebuild).collect(),
            Self::Filled(blocks) => Ok(blocks),
        }
    }
}
