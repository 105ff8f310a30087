//! The leader's end of the [fingerprints](crate::protocol::fingerprints): what runners have released, and how much of
//! that is in the log.

use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::block::{Block, LogCommand};
use crate::protocol::fingerprints::{Fingerprints, UNCHANGED, recorded_cells};
use crate::protocol::quarantine::Quarantine;
use crate::types::{NodeId, Wave};
use std::collections::{BTreeMap, VecDeque};

pub struct Register {
    cells: BTreeMap<CellId, RegisterEntry>,
    /// The last wave that a client may be waiting for, and the last that was not closed just for fingerprints.
    awaited: Wave,
    regular: Wave,
    pub wants_wave: bool,
}

struct RegisterEntry {
    known: Fingerprints,
    /// The last of those that each runner has released in this course.
    released: BTreeMap<NodeId, Wave>,
    /// The last that is to be logged, that is logged, and that is saved.
    agreed: Wave,
    logged: Wave,
    saved: Wave,
    /// Each unsaved block, with the last wave that it records.
    unsaved: VecDeque<(Wave, Wave)>,
    /// The last that was logged before a quarantine had it run again.
    voided: Wave,
    /// The block of the last such quarantine.
    rerun_in: Wave,
}

impl Register {
    /// `blocks` are those after the checkpoint.
    pub fn new(program: &Program, checkpoint: Wave, blocks: &[Block]) -> Self {
        let entry = |cell| RegisterEntry {
            known: Fingerprints::new(cell, checkpoint),
            released: BTreeMap::new(),
            agreed: checkpoint,
            logged: checkpoint,
            saved: checkpoint,
            unsaved: VecDeque::new(),
            voided: 0,
            rerun_in: 0,
        };
        let cells = recorded_cells(program).iter().map(|&cell| (cell, entry(cell))).collect();
        let first = blocks.last().map_or(checkpoint, |block| block.wave) + 1;
        let mut register = Self { cells, awaited: first, regular: first, wants_wave: false };
        for (wave, log_command) in blocks.iter().flat_map(|it| it.log_commands.iter().map(|own| (it.wave, own))) {
            match log_command {
                LogCommand::Outputs(logged) if let Some(entry) = register.cells.get_mut(&logged.cell) => {
                    entry.known.extend(logged);
                    entry.log_through(entry.known.last(), wave);
                }
                LogCommand::Quarantine(quarantine) => register.on_quarantine(program, quarantine),
                _ => {}
            }
        }
        register
    }

    /// A wave is logged once so many runners have released it as a consumer `needs`.
    pub fn on_released(&mut self, from: NodeId, news: &Fingerprints, needs: usize) {
        let Some(entry) = self.cells.get_mut(&news.cell) else { return };
        if !entry.known.extend(news) {
            return;
        }
        let own = entry.released.entry(from).or_default();
        *own = news.last().max(*own);
        let is_enough = |wave: &Wave| entry.released.values().filter(|&it| it >= wave).count() >= needs;
        entry.agreed = entry.released.values().copied().filter(is_enough).fold(entry.agreed, Wave::max);
        self.wants_wave |= entry.logged < entry.agreed.min(self.awaited)
            || entry.known.between(entry.logged, entry.agreed.min(self.regular)).iter().any(|&it| it != UNCHANGED);
    }

    /// Has the next block log all that any runner has released up to this wave, and gives the last of that.
    pub fn settle(&mut self, cell: CellId, wave: Wave) -> Option<Wave> {
        let entry = self.cells.get_mut(&cell)?;
        entry.agreed = entry.agreed.max(wave.min(entry.known.last()));
        Some(entry.agreed)
    }

    /// The entries for the block of this wave.
    pub fn log(&mut self, wave: Wave) -> Vec<LogCommand> {
        let due = self.cells.values_mut().filter(|entry| entry.logged < entry.agreed);
        due.map(|entry| LogCommand::Outputs(entry.log_through(entry.agreed, wave))).collect()
    }

    /// Each wave has fingerprints in its turn, so one that is closed only for others' calls for no further wave.
    pub fn on_closed(&mut self, wave: Wave, has_writes: bool, has_questions: bool) {
        // A read gets the runners' present values once its question is answered, which may be a wave later.
        let awaited = (has_writes || has_questions).then_some(wave + Wave::from(has_questions));
        self.awaited = self.awaited.max(awaited.unwrap_or(0));
        self.regular = if std::mem::take(&mut self.wants_wave) { self.regular } else { wave };
    }

    /// It is in the log.
    pub fn on_quarantine(&mut self, program: &Program, quarantine: &Quarantine) {
        if self.cells.is_empty() || !quarantine.rewinds() {
            return;
        }
        for (cell, from) in quarantine.rewound(program) {
            self.cells.entry(cell).and_modify(|entry| entry.void_from(from));
        }
        for &(cell, _) in quarantine.reruns() {
            self.cells.entry(cell).and_modify(|entry| entry.rerun_in = quarantine.logged);
        }
        let withheld = quarantine.rewound(program).into_keys().filter(|_| quarantine.is_withheld());
        withheld.for_each(|cell| _ = self.cells.entry(cell).and_modify(|it| it.voided = quarantine.logged - 1));
    }

    pub fn on_saved(&mut self, saved: Wave) {
        for entry in self.cells.values_mut() {
            while let Some((_, last)) = entry.unsaved.pop_front_if(|&mut (block, _)| block <= saved) {
                entry.saved = last;
            }
        }
    }

    pub fn forget_through(&mut self, wave: Wave) {
        self.cells.values_mut().for_each(|entry| entry.known.forget_through(wave));
    }

    /// The last wave of each cell whose fingerprint is in the blocks up to this one.
    pub fn saved(&self, saved: Wave) -> impl Iterator<Item = Wave> {
        let last =
            move |it: &RegisterEntry| it.unsaved.iter().rfind(|(block, _)| *block <= saved).map_or(it.saved, |it| it.1);
        self.cells.values().map(last)
    }

    pub fn last_logged(&self, cell: CellId) -> Option<Wave> {
        Some(self.cells.get(&cell)?.logged)
    }

    pub fn logged(&self, cell: CellId) -> Option<Fingerprints> {
        self.cells.get(&cell).map(|entry| entry.known.part(0, entry.logged))
    }

    /// No client has seen a later wave of the cell, or of any that waits for it. `None` if it is not recorded.
    pub fn shown(&self, cell: CellId) -> Option<Wave> {
        self.cells.get(&cell).map(|entry| entry.logged.max(entry.voided))
    }

    pub fn rerun_in(&self, cell: CellId) -> Wave {
        self.cells.get(&cell).map_or(0, |entry| entry.rerun_in)
    }
}

impl RegisterEntry {
    fn log_through(&mut self, last: Wave, block: Wave) -> Fingerprints {
        self.agreed = last;
        self.unsaved.push_back((block, last));
        self.known.part(std::mem::replace(&mut self.logged, last), last)
    }

    fn void_from(&mut self, wave: Wave) {
        self.known.forget_after(wave - 1);
        let Self { known, released, agreed, logged, saved, unsaved, .. } = self;
        let marks = released.values_mut().chain([agreed, logged, saved]).chain(unsaved.iter_mut().map(|(_, it)| it));
        marks.for_each(|mark| *mark = known.last().min(*mark));
    }
}
