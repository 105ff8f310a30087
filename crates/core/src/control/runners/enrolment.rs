//! Keeps in the log who may run each cell, so that any later leader can tell who may have finished a wave.
//!
//! A process gets neither a state nor a share of a cell until a saved block names it. Only programs whose reactors may
//! have to be stopped pay for this.

use crate::program::plan::CellId;
use crate::protocol::block::{Block, LogCommand, Runners};
use crate::protocol::jury::{Juror, Jury};
use crate::types::Wave;
use crate::types::roster::Incarnation;
use crate::types::rules::{AGREEING, JURORS, keeps_jurors, keeps_other_jurors, lost_jurors};

pub struct Enrolment {
    /// For each cell, since the checkpoint.
    cells: Vec<Vec<EnrolledRunners>>,
}

/// A cell's runners from one wave on.
#[derive(Clone)]
struct EnrolledRunners {
    from: Wave,
    runners: Runners,
    /// As in [`Jury`].
    number: Wave,
    since: Wave,
    /// Those that it drops after they have retired, each with the last wave that it got. Only their leader knows.
    retired: Vec<(Incarnation, Wave)>,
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
                    enrolment.push(block.wave, runners.clone(), |_| None);
                }
            }
        }
        enrolment
    }

    /// `last_of` gives the last wave of a process that has retired.
    pub fn push(&mut self, wave: Wave, runners: Runners, last_of: impl Fn(Incarnation) -> Option<Wave>) {
        let Some(entries) = self.cells.get_mut(runners.cell as usize) else { return };
        let before = entries.last().map_or(&[][..], |last| &last.runners.processes);
        let dropped = before.iter().filter(|it| !runners.processes.contains(it));
        let retired = Vec::from_iter(dropped.filter_map(|&it| Some((it, last_of(it)?))));
        let (number, since) = match entries.last() {
            None => (0, wave),
            Some(last) if keeps_jurors(before, &runners.processes) => (last.number, last.since),
            Some(last)
                if keeps_other_jurors(before, &runners.processes, |it| retired.iter().any(|(own, _)| own == it)) =>
            {
                (wave, retired.iter().map(|(_, last)| last + 1).fold(last.since, Wave::max))
            }
            Some(_) => (wave, wave),
        };
        entries.push(EnrolledRunners { from: wave, runners, number, since, retired });
    }

    pub fn latest(&self, cell: CellId) -> Option<&Runners> {
        self.cells[cell as usize].last().map(|entry| &entry.runners)
    }

    pub fn names(&self, cell: CellId, process: Incarnation) -> bool {
        self.cells[cell as usize].iter().any(|entry| entry.runners.processes.contains(&process))
    }

    /// The entry that was in force in this wave, and all later ones. `None` if the log does not reach back so far.
    fn since(&self, cell: CellId, wave: Wave) -> Option<&[EnrolledRunners]> {
        let entries = &self.cells[cell as usize];
        Some(&entries[entries.iter().rposition(|entry| entry.from <= wave)?..])
    }

    /// By the log up to this wave. It has no seats before the cell's first entry.
    pub fn jury(&self, cell: CellId, wave: Wave, find: impl Fn(Incarnation) -> Option<Juror>) -> Jury {
        let Some([EnrolledRunners { runners, number, since, .. }, ..]) = self.since(cell, wave) else {
            return Jury::default();
        };
        let seats = runners.processes.iter().copied().take(JURORS).map(find).collect();
        Jury { seats, number: *number, since: *since }
    }

    /// Whether one of the waves after `before`, up to `last`, has an entry for the cell.
    pub fn has_news(&self, cell: CellId, before: Wave, last: Wave) -> bool {
        self.since(cell, last).is_some_and(|entries| entries[0].from > before)
    }

    /// Whether the process stays enrolled, whichever of the unsaved blocks are lost.
    pub fn admits(&self, cell: CellId, process: Incarnation, saved: Wave) -> bool {
        self.since(cell, saved).is_some_and(|entries| entries.iter().all(|it| it.runners.processes.contains(&process)))
    }

    /// Whether some later leader may count on a cell's runners having waited for each other.
    pub fn counts_on_pairs(&self, saved: Wave) -> bool {
        let cells = (0..).zip(&self.cells);
        cells.flat_map(|(cell, all)| self.since(cell, saved).unwrap_or(all)).any(|entry| entry.runners.are_paired)
    }

    pub fn candidates(&self, cell: CellId, wave: Wave) -> Option<Candidates> {
        let entries = self.since(cell, wave)?;
        let mut processes = Vec::<(Incarnation, Wave)>::new();
        for entry in entries {
            processes.retain(|&(process, _)| !entry.retired.iter().any(|&(own, last)| own == process && last < wave));
            processes.extend(entry.runners.processes.iter().map(|&it| (it, entry.from)));
        }
        processes.sort_unstable();
        processes.dedup_by_key(|(process, _)| *process);
        Some(Candidates { processes, are_paired: entries.iter().all(|entry| entry.runners.are_paired) })
    }

    /// Whether all who may have agreed on this wave can have been lost by the entries after the block `after`.
    pub fn may_be_overturned(&self, cell: CellId, wave: Wave, after: Wave) -> bool {
        let mut lost = 0;
        for [old, new] in self.cells[cell as usize].array_windows().filter(|[_, new]| new.from > wave.max(after)) {
            let Runners { processes, are_paired, .. } = &old.runners;
            let has_voted = |juror: &&Incarnation| !new.retired.iter().any(|(own, last)| own == *juror && *last < wave);
            let weight = |juror| if !are_paired && Some(juror) == processes.first() { AGREEING } else { 1 };
            lost += lost_jurors(processes, &new.runners.processes).filter(has_voted).map(weight).sum::<usize>();
        }
        lost >= AGREEING
    }

    pub fn forget_before(&mut self, wave: Wave) {
        for entries in &mut self.cells {
            entries.drain(..entries.iter().rposition(|entry| entry.from <= wave).unwrap_or(0));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enrolment() -> Enrolment {
        let mut enrolment = Enrolment::new(1, &[]);
        for (wave, processes) in [(10, [1, 2]), (20, [1, 3]), (30, [1, 2])] {
            enrolment.push(wave, Runners { cell: 0, processes: processes.into(), are_paired: true }, |_| None);
        }
        enrolment
    }

    #[test]
    fn a_process_is_admitted_only_once_no_lost_block_can_unname_it() {
        let admitted = |saved| (1..=3).filter(|&process| enrolment().admits(0, process, saved)).collect::<Vec<_>>();
        assert_eq!([9, 10, 29, 30].map(admitted), [vec![], vec![1], vec![1], vec![1, 2]]);
    }

    #[test]
    fn a_jury_gets_a_new_number_only_when_a_juror_leaves() {
        let mut enrolment = Enrolment::new(1, &[]);
        let lists: [&[_]; 5] = [&[1, 2], &[1, 2, 3, 4], &[1, 2, 3], &[2, 3, 1], &[2, 3, 1]];
        for (wave, processes) in (10..).zip(lists) {
            enrolment.push(wave, Runners { cell: 0, processes: processes.into(), are_paired: true }, |_| None);
        }
        let jury = |enrolment: &Enrolment, wave| {
            let Jury { seats, number, since } = enrolment.jury(0, wave, |_| None);
            (seats.len(), number, since)
        };
        let juries = [9, 10, 11, 12, 13].map(|wave| jury(&enrolment, wave));
        assert_eq!(juries, [(0, 0, 0), (2, 0, 10), (3, 0, 10), (3, 0, 10), (3, 13, 13)]);
        enrolment.forget_before(14);
        assert_eq!(jury(&enrolment, 14), (3, 13, 13));
    }

    #[test]
    fn a_runner_that_has_retired_has_no_part_in_the_waves_that_it_never_got() {
        let after = |processes: &[_]| {
            let mut enrolment = Enrolment::new(1, &[]);
            for (wave, processes) in [(10, &[1, 2, 3, 4][..]), (20, processes)] {
                let runners = Runners { cell: 0, processes: processes.into(), are_paired: true };
                enrolment.push(wave, runners, |process| (process == 2).then_some(14));
            }
            let is_candidate = |wave| enrolment.candidates(0, wave).unwrap().processes.contains(&(2, 10));
            let Jury { number, since, .. } = enrolment.jury(0, 20, |_| None);
            (number, since, [14, 15].map(is_candidate))
        };
        assert_eq!(after(&[1, 3, 4]), (20, 15, [true, false]));
        assert_eq!(after(&[1, 4]), (20, 20, [true, false]));
    }

    #[test]
    fn whoever_was_enrolled_in_a_wave_or_later_may_have_run_it() {
        let processes = |wave| enrolment().candidates(0, wave).map(|candidates| candidates.processes);
        assert_eq!(processes(9), None);
        assert_eq!(processes(19), Some(vec![(1, 10), (2, 10), (3, 20)]));
        assert_eq!(processes(30), Some(vec![(1, 30), (2, 30)]));
    }
}
