//! Keeps in the log who may run each cell, so that any later leader can tell who may have finished a wave.
//!
//! A process gets neither a state nor a share of a cell until a saved block names it. Only programs whose reactors may
//! have to be stopped pay for this.

use crate::program::plan::CellId;
use crate::protocol::block::{Block, LogCommand, Runners};
use crate::types::Wave;
use crate::types::roster::Incarnation;

pub struct Enrolment {
    /// For each cell, its runners from each of these waves on, since the checkpoint.
    cells: Vec<Vec<(Wave, Runners)>>,
}

/// The processes that may have run a wave.
pub struct Candidates {
    /// Each with the wave of the first entry that names it, of those that matter.
    pub processes: Vec<(Incarnation, Wave)>,
    /// Whether none of them could release it without a twin.
    pub are_paired: bool,
}

impl Enrolment {
    pub fn new(cells: usize, blocks: &[Block]) -> Self {
        let mut enrolment = Self { cells: vec![vec![]; cells] };
        for block in blocks {
            for log_command in &block.log_commands {
                if let LogCommand::Enrol(runners) = log_command {
                    enrolment.push(block.wave, runners.clone());
                }
            }
        }
        enrolment
    }

    pub fn push(&mut self, wave: Wave, runners: Runners) {
        if let Some(entries) = self.cells.get_mut(runners.cell as usize) {
            entries.push((wave, runners));
        }
    }

    pub fn latest(&self, cell: CellId) -> Option<&Runners> {
        self.cells[cell as usize].last().map(|(_, runners)| runners)
    }

    pub fn names(&self, cell: CellId, process: Incarnation) -> bool {
        self.cells[cell as usize].iter().any(|(_, runners)| runners.processes.contains(&process))
    }

    /// The entry that was in force in this wave, and all later ones. `None` if the log does not reach back so far.
    fn since(&self, cell: CellId, wave: Wave) -> Option<&[(Wave, Runners)]> {
        let entries = &self.cells[cell as usize];
        Some(&entries[entries.iter().rposition(|&(from, _)| from <= wave)?..])
    }

    /// Whether the process stays enrolled, whichever of the unsaved blocks are lost.
    pub fn admits(&self, cell: CellId, process: Incarnation, saved: Wave) -> bool {
        self.since(cell, saved).is_some_and(|entries| entries.iter().all(|(_, it)| it.processes.contains(&process)))
    }

    /// Whether some later leader may count on a cell's runners having waited for each other.
    pub fn counts_on_pairs(&self, saved: Wave) -> bool {
        let cells = (0..).zip(&self.cells);
        cells.flat_map(|(cell, all)| self.since(cell, saved).unwrap_or(all)).any(|(_, runners)| runners.are_paired)
    }

    pub fn candidates(&self, cell: CellId, wave: Wave) -> Option<Candidates> {
        let entries = self.since(cell, wave)?;
        let named = entries.iter().flat_map(|(from, runners)| runners.processes.iter().map(|&it| (it, *from)));
        let mut processes: Vec<_> = named.collect();
        processes.sort_unstable();
        processes.dedup_by_key(|(process, _)| *process);
        Some(Candidates { processes, are_paired: entries.iter().all(|(_, runners)| runners.are_paired) })
    }

    pub fn forget_before(&mut self, wave: Wave) {
        for entries in &mut self.cells {
            entries.drain(..entries.iter().rposition(|&(from, _)| from <= wave).unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enrolment() -> Enrolment {
        let mut enrolment = Enrolment::new(1, &[]);
        for (wave, processes) in [(10, [1, 2]), (20, [1, 3]), (30, [1, 2])] {
            enrolment.push(wave, Runners { cell: 0, processes: processes.into(), are_paired: true });
        }
        enrolment
    }

    #[test]
    fn a_process_is_admitted_only_once_no_lost_block_can_unname_it() {
        let admitted = |saved| (1..=3).filter(|&process| enrolment().admits(0, process, saved)).collect::<Vec<_>>();
        assert_eq!([9, 10, 29, 30].map(admitted), [vec![], vec![1], vec![1], vec![1, 2]]);
    }

    #[test]
    fn whoever_was_enrolled_in_a_wave_or_later_may_have_run_it() {
        let processes = |wave| enrolment().candidates(0, wave).map(|candidates| candidates.processes);
        assert_eq!(processes(9), None);
        assert_eq!(processes(19), Some(vec![(1, 10), (2, 10), (3, 20)]));
        assert_eq!(processes(30), Some(vec![(1, 30), (2, 30)]));
    }
}
