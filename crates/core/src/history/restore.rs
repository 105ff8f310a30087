//! Founds a new cluster on an archive's last checkpoint.

use super::archive::{Archive, reading};
use super::evaluator::States;
use super::format::ArchiveError;
use crate::program::{Genesis, Past};
use crate::protocol::quarantine::Quarantine;
use crate::types::{Release, Version};
use std::io::Read;
use wavefront_graph::{Graph, Kinds};

impl<R: Read> Archive<R> {
    /// States are migrated to this program's code, or refused. Pages stay on the shelf until the founder writes them.
    pub fn restore(self, kinds: &Kinds, nodes: usize) -> Result<Genesis, ArchiveError> {
        reading(|| self.genesis(kinds, nodes))
    }

    fn genesis(self, kinds: &Kinds, nodes: usize) -> Result<Genesis, ArchiveError> {
        let quarantines = self.contents.quarantines.clone();
        let (end, (checkpoint, found)) = (self.last(), self.last_checkpoint()?);
        let program = checkpoint.program.unpack_for_any_code(kinds)?;
        Release::of(kinds).check("this program", Version::of(program.graph()))?;
        let states = States::of(&checkpoint, &program, &Vec::from_iter(0..program.cells.len() as u32), &found)?;
        let mut dedup_table = checkpoint.whole_dedup_table(&found)?;
        // One that was logged while the checkpoint was collected may reach back into its states.
        let late = quarantines.into_iter().filter(|it| it.from <= end.wave && it.logged > end.wave);
        let in_force = |it: Quarantine| {
            Quarantine::new(it.reactor.clone(), it.from, it.logged, it.cause.clone(), it.is_withheld())
                .of(it.extent().clone())
                .barring(it.bars().cloned().collect())
        };
        dedup_table.quarantines.extend(late.map(in_force));
        drop(found);
        let edited_ms = checkpoint.last_change_ms(end.time_ms);
        let genesis = Graph::decode(&program.graph().encode(), kinds).and_then(|graph| {
            Genesis::with_states(
                graph.last_edited_by(edited_ms).raised_without_a_wave(end.time_ms),
                nodes,
                end.time_ms,
                |signal| states.get(program.graph(), signal).cloned(),
            )
        });
        let past = Some(Past { end, dedup_table: dedup_table.encode(), changes: checkpoint.changes });
        Ok(Genesis { past, ..genesis.map_err(|error| error.to_string())? })
    }
}
