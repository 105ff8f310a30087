//! The blocks since the checkpoint, from which the cells' shares are dealt.

use crate::protocol::block::{Block, TermLineage};
use crate::types::{Invariant, Wave, holds};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Tail {
    blocks: VecDeque<Block>,
    bytes: usize,
}

impl Tail {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, block: Block) {
        self.bytes += block.batches.len();
        self.blocks.push_back(Block { chunk: None, ..block });
    }

    pub fn after(&self, wave: Wave) -> impl Iterator<Item = &Block> {
        self.blocks.range(self.blocks.partition_point(|block| block.wave <= wave)..)
    }

    pub fn forget_through(&mut self, wave: Wave) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.wave <= wave) {
            self.bytes -= block.batches.len();
        }
    }

    pub fn invariant(&self, checkpoint: Wave, lineage: &TermLineage) -> Invariant {
        holds!((checkpoint + 1..).zip(&self.blocks).all(|(wave, block)| block.wave == wave));
        holds!(self.blocks.iter().all(|block| lineage.origin(block.wave) == Some(block.origin)));
        holds!(self.blocks.iter().is_sorted_by_key(|block| block.time_ms));
        holds!(self.bytes == self.blocks.iter().map(|block| block.batches.len()).sum::<usize>());
        Ok(())
    }
}
