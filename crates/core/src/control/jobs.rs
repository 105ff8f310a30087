//! The leader's jobs that make a checkpoint's bytes, or prepare a change of the graph.

use crate::context::job::Task;
use crate::program::change::{Bridge, Prepare};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::state::{CellState, Found};
use crate::types::Progress;
use bytes::Bytes;
use std::sync::Arc;

pub struct Pack {
    pub draft: Box<Checkpoint>,
    pub dedup_table: DedupTable,
}

/// Packs a checkpoint for the next program, with this many ingest shards.
pub struct Carry {
    pub pack: Pack,
    pub bridge: Arc<Bridge>,
    pub shards: usize,
    pub found: Found,
}

impl Task for Pack {
    type Outcome = (Box<Checkpoint>, Bytes);

    fn run(mut self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        self.draft.dedup_table = crate::types::encode(&self.dedup_table).into();
        let bytes = self.draft.encode();
        *work_ns += bytes.len() as u64;
        (self.draft, bytes)
    }
}

impl Task for Carry {
    type Outcome = Result<(Box<Checkpoint>, Bytes), String>;

    fn run(self, progress: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let Self { pack: Pack { mut draft, mut dedup_table }, bridge, shards, found } = self;
        dedup_table.absorb(&draft.shards_tables(&found)?)?;
        let cells = draft.cells.iter().map(|state| state.open(&found)).collect::<Result<Vec<_>, _>>()?;
        draft.cells = bridge.carry(&cells, progress, work_ns)?.iter().map(CellState::inline).collect();
        draft.deduplicators =
            dedup_table.share_out(shards).into_iter().map(|it| CellState::inline(&it.into())).collect();
        draft.floor = draft.wave;
        (draft.program, draft.since) = (bridge.packed.clone(), draft.wave);
        Ok(Pack { draft, dedup_table }.run(progress, work_ns))
    }
}

impl Task for Prepare {
    type Outcome = Result<Arc<Bridge>, String>;

    fn run(self, progress: &Progress, work_ns: &mut u64) -> Self::Outcome {
        self.bridge(progress, work_ns)
    }
}
