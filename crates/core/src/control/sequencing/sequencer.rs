//! The leader's end of the log: the blocks since the checkpoint, and each cell's share of them.

use super::assembly::Assembly;
use super::tail::Tail;
use crate::context::Context;
use crate::dataflow::outlet::Outlet;
use crate::dataflow::record::WaveRecord;
use crate::dataflow::shares;
use crate::program::Program;
use crate::protocol::block::{Block, TermLineage};
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::quarantine::Quarantine;
use crate::types::timeout::BEHIND;
use crate::types::{Invariant, Wave, holds};

const SHARES_GRACE_BYTES: usize = 64 << 20;
/// So much of an earlier leader's log is dealt in one turn, which takes a few milliseconds. Each block counts for some.
const OLD_BYTES_MAX: usize = 256 << 10;
const BLOCK_BYTES: usize = 512;

pub struct Sequencer {
    /// The last block's wave and time.
    pub last: Wave,
    pub time_ms: u64,
    pub lineage: TermLineage,
    pub assembly: Assembly,
    pub tail: Tail,
    pub shares: Outlet,
}

impl Sequencer {
    pub fn new(checkpoint: Wave, time_ms: u64, lineage: TermLineage) -> Self {
        let (assembly, tail) = Default::default();
        Self { last: checkpoint, time_ms, lineage, assembly, tail, shares: Outlet::of_the_log(checkpoint) }
    }

    /// Takes over saved blocks. Only a runner that starts anew needs their shares, so the first waves do not wait for those.
    pub fn inherit(&mut self, blocks: impl Iterator<Item = Block>) {
        let checkpoint = self.last;
        for block in blocks {
            (self.last, self.time_ms) = (block.wave, block.time_ms);
            self.tail.push(block);
        }
        self.shares = Outlet::of_the_log(self.last);
        self.shares.unmade_after = Some(checkpoint);
    }

    /// Deals some of those, the newest first, while a runner waits for them.
    pub fn deal_inherited(&mut self, (program, shards): (&Program, usize), quarantines: &[Quarantine]) {
        let mut bytes = 0;
        while bytes < OLD_BYTES_MAX
            && let Some(wave) = self.shares.awaited_floor()
        {
            let block = self.tail.after(wave - 1).next().expect("the tail goes back to the checkpoint");
            bytes += BLOCK_BYTES + block.batches.len();
            self.shares.push_front(shares::deal(program, shards, block, quarantines));
        }
    }

    pub fn bytes(&self) -> usize {
        self.tail.bytes() + self.shares.bytes() + self.assembly.bytes
    }

    /// Gives the runners every share that they may have. Those in `ready` need not be worked out.
    pub fn deal(
        &mut self,
        cx: &Context,
        (program, shards): (&Program, usize),
        dedup_table: &DedupTable,
        saved: Wave,
        mut ready: Option<(Wave, WaveRecord)>,
    ) {
        let quarantines = dedup_table.quarantines_in_force(saved);
        ready.take_if(|(wave, _)| quarantines.iter().any(|quarantine| quarantine.strikes_in(program.graph(), *wave)));
        // No runner that has missed a quarantine gets as far as the wave that logs it.
        let fence = dedup_table.pending_rewind(saved).map_or(Wave::MAX, |quarantine| quarantine.logged - 1);
        let last = if cx.settings.speculate { fence } else { fence.min(saved) };
        for block in self.tail.after(self.shares.last()).take_while(|block| block.wave <= last) {
            let shares = match ready.take_if(|(wave, _)| *wave == block.wave) {
                Some((_, shares)) => shares,
                None => shares::deal(program, shards, block, quarantines),
            };
            self.shares.push(shares);
        }
    }

    pub fn trim_shares(&mut self, checkpoint: Wave) {
        // Shares outlive the checkpoint, for the sake of a twin that is a little slow.
        self.shares.trim(checkpoint, SHARES_GRACE_BYTES, self.time_ms.saturating_sub(BEHIND.base_us / 1000));
    }

    pub fn invariant(&self, checkpoint: Wave) -> Invariant {
        holds!(self.shares.last() <= self.last);
        self.tail.invariant(checkpoint, &self.lineage)?;
        self.shares.invariant()
    }
}
