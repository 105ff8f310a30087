//! Founds a new cluster on an archive's last checkpoint.

use super::archive::{Archive, ArchiveError};
use super::evaluator::States;
use crate::program::{Genesis, Past};
use std::io::Read;
use wavefront_graph::{Graph, Kinds, RuleSet};

impl<R: Read> Archive<R> {
    /// States are migrated to this program's code, or refused.
    pub fn restore(self, kinds: &Kinds, nodes: usize) -> Result<Genesis, ArchiveError> {
        let (end, (checkpoint, found)) = (self.last(), self.last_checkpoint()?);
        let program = checkpoint.program.unpack_for_any_code(kinds)?;
        let states = States::of(&checkpoint, &program, &Vec::from_iter(0..program.cells.len() as u32), &found)?;
        let dedup_table = checkpoint.whole_dedup_table(&found)?.encode();
        drop(found);
        let genesis = Graph::decode(&program.graph().encode(), kinds).and_then(|graph| {
            Genesis::with_states(graph.under(RuleSet::NEWEST), nodes, |signal| {
                states.get(program.graph(), signal).cloned()
            })
        });
        let past = Some(Past { end, dedup_table });
        Ok(Genesis { past, ..genesis.map_err(|error| error.to_string())? })
    }
}
