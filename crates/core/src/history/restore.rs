//! Founds a new cluster on an archive's last checkpoint.

use super::archive::{Archive, ArchiveError, Moment};
use super::evaluator::States;
use crate::leader::ledger::Ledger;
use crate::{Genesis, Wave};
use std::io::Read;
use wavefront_graph::{Graph, Kinds};

/// No cluster makes more waves than this in a millisecond.
const WAVES_PER_MS: Wave = 1000;

/// What a restored cluster takes over, beside its signals' states.
pub struct Past {
    pub end: Moment,
    pub(crate) ledger: Ledger,
}

impl Past {
    /// The wave after which the new cluster begins: the time in microseconds. The old cluster went on after its backup,
    /// and so may have others that were restored before, but none can have counted that far.
    pub fn restart(&self, wall_ms: u64) -> Moment {
        let time_ms = wall_ms.max(self.end.time_ms);
        Moment { wave: (time_ms * WAVES_PER_MS).max(self.end.wave), time_ms }
    }
}

impl<R: Read> Archive<R> {
    /// States are migrated to this program's code, or refused.
    pub fn restore(self, kinds: &Kinds, nodes: usize) -> Result<Genesis, ArchiveError> {
        let (end, checkpoint) = (self.last(), self.last_checkpoint()?);
        let program = checkpoint.program.unpack_for_any_code(kinds)?;
        let states = States::of(&checkpoint, &program)?;
        let genesis = Graph::decode(&program.graph().encode(), kinds).and_then(|graph| {
            Genesis::with_states(graph, nodes, |signal| states.get(program.graph(), signal).cloned())
        });
        let past = Some(Past { end, ledger: checkpoint.whole_ledger()? });
        Ok(Genesis { past, ..genesis.map_err(|error| error.to_string())? })
    }
}
