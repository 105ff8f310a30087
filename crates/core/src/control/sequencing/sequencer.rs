//! The leader's end of the log: the blocks since the checkpoint, and each cell's share of them.

use super::assembly::Assembly;
use super::tail::Tail;
use crate::context::Context;
use crate::dataflow::outlet::Outlet;
use crate::dataflow::record::Record;
use crate::dataflow::shares;
use crate::program::Program;
use crate::protocol::block::TermLineage;
use crate::protocol::dedup_table::DedupTable;
use crate::types::timeout::BEHIND;
use crate::types::{Invariant, Wave, holds};

const SHARES_GRACE_BYTES: usize = 64 << 20;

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
        mut ready: Option<(Wave, Record)>,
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
