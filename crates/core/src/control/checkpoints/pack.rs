//! The job that makes a checkpoint's bytes.

use crate::context::job::Task;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::sharding::Sharding;
use crate::types::Progress;
use bytes::Bytes;

pub struct Pack {
    pub draft: Box<Checkpoint>,
    pub dedup_table: DedupTable,
}

impl Pack {
    pub fn sharding(&self) -> Sharding {
        self.dedup_table.sharding(self.draft.deduplicators.len())
    }
}

impl Task for Pack {
    type Outcome = (Box<Checkpoint>, Bytes);

    fn run(mut self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        self.draft.dedup_table = self.dedup_table.encode();
        let bytes = self.draft.encode();
        *work_ns += bytes.len() as u64;
        (self.draft, bytes)
    }
}
