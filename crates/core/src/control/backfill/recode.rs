//! The slow steps of a backfill, as jobs: old blocks are rebuilt, and then cut again with their blobs.

use crate::context::job::Task;
use crate::protocol::backfill::Portion;
use crate::protocol::blob::{BlobFragment, BlobRef};
use crate::protocol::block::Block;
use crate::protocol::cuts;
use crate::protocol::erasure::Code;
use crate::protocol::fragment::{Fragment, Pile};
use crate::protocol::repair::RepairOrder;
use crate::types::roster::Slot;
use crate::types::{NodeId, Progress, Term};
use bytes::Bytes;

pub enum Recode {
    /// With the ballot for the new fragments.
    Rebuild(Vec<Pile>, Term),
    /// With the contents of all their blobs, each with the code that it was found in.
    Cut(Vec<Rebuilt>, Vec<(Bytes, Code)>, RepairOrder),
}

pub enum Recoded {
    Rebuilt(Vec<Rebuilt>),
    Cut(Vec<Portion>),
}

pub struct Rebuilt {
    /// In the code that it was found in.
    pub whole: Fragment,
    pub blob_refs: Vec<BlobRef>,
}

impl Task for Recode {
    type Outcome = Recoded;

    fn run(self, _: &Progress, _: &mut u64) -> Recoded {
        match self {
            Self::Rebuild(piles, ballot) => {
                let rebuild = |(block, pile): (Option<Block>, &Pile)| {
                    let (block, code) = block.zip(pile.code())?;
                    let blob_refs = block.blobs.blob_refs().cloned().collect();
                    Some(Rebuilt { whole: Fragment { code, ..Fragment::whole(&block, ballot) }, blob_refs })
                };
                Recoded::Rebuilt(Pile::rebuild_all(&piles).zip(&piles).map_while(rebuild).collect())
            }
            Self::Cut(blocks, blobs, order) => {
                let mut blobs = &blobs[..];
                let cut = |block: &Rebuilt| {
                    let own = blobs.split_off(..block.blob_refs.len()).unwrap_or_default();
                    order.cut(block, own)
                };
                Recoded::Cut(blocks.iter().flat_map(cut).collect())
            }
        }
    }
}

impl Rebuilt {
    pub fn bytes(&self) -> usize {
        self.whole.bytes.len() + self.blob_refs.iter().map(|blob_ref| blob_ref.len).sum::<usize>()
    }
}

impl RepairOrder {
    /// The fragment of a member's slot lies beyond those that the wave was saved in. So it fits them, and is no one else's.
    fn cut(&self, Rebuilt { whole, blob_refs }: &Rebuilt, blobs: &[(Bytes, Code)]) -> Vec<Portion> {
        let lacking = self.takers.iter().filter(|(_, lacks)| cuts::has(lacks, whole.wave));
        let (nodes, slots): (Vec<NodeId>, Vec<Slot>) = lacking.map(|(&taker, _)| taker).unzip();
        let can_grow = |code: Code| code.k <= self.k_max && code.is_first_and_can_grow();
        let keeps_code = self.keeps_code && can_grow(whole.code) && blobs.iter().all(|&(_, code)| can_grow(code));
        // The block's code tells the cut, however small the block is.
        let code = if keeps_code { Code { n: whole.code.n.max(2), ..whole.code } } else { Code::by_slot(self.k) };
        let portion = |(node, (index, bytes)): (NodeId, (u16, Bytes))| {
            let fragment = Fragment { code, index: Some(index), bytes, blobs: whole.blobs.clone(), ..*whole };
            Portion { node, fragment, blob_fragments: vec![] }
        };
        let mut portions = Vec::from_iter(nodes.into_iter().zip(code.cut_for(&whole.bytes, &slots)).map(portion));
        for (&BlobRef { key, .. }, (content, found)) in blob_refs.iter().zip(blobs) {
            let k = self.k.into();
            let code = if keeps_code { *found } else { Code::fitting(content.len(), k, k) };
            for (portion, (index, bytes)) in portions.iter_mut().zip(code.cut_for(content, &slots)) {
                portion.blob_fragments.push(BlobFragment { key, code, index: (code.k > 1).then_some(index), bytes });
            }
        }
        portions
    }
}
