//! Turns what a cell has frozen into its saved state, one checkpoint after another, while the cell runs on.

use crate::context::Context;
use crate::context::job::{JobId, Manners, Task};
use crate::program::cell_state::{self, ChangedStates, Sizes, StateSaver};
use crate::types::{Progress, Wave};
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::{Graph, SavedState};

/// With so many in line, the cell waits. That happens only to a twin that is far slower than the other.
const WAITING_MAX: usize = 2;
/// Packing and hashing cost about this many times what encoding did.
const WORK_TO_ENCODING: u64 = 2;

/// What a runner has after a wave that asked for its state.
pub enum Save {
    Whole(SavedState),
    Frozen(ChangedStates, Occasion),
}

/// Why a state is saved. Waves may wait only for a checkpoint that was not announced.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Sudden,
    Announced,
    Interim,
}

#[derive(Default)]
pub struct Saves {
    /// A job has it meanwhile.
    pub saver: StateSaver,
    job: Option<(JobId, Wave, Occasion)>,
    waiting: VecDeque<(Wave, ChangedStates, Occasion)>,
}

pub struct StateSeal {
    graph: Arc<Graph>,
    saver: StateSaver,
    changes: ChangedStates,
    is_background: bool,
}

pub struct Sealed {
    saver: StateSaver,
    saved: SavedState,
    sizes: Sizes,
}

impl Task for StateSeal {
    type Outcome = Sealed;

    fn is_background(&self) -> bool {
        self.is_background
    }

    fn manners(&self) -> Manners {
        Manners::new(true, self.is_background, 0)
    }

    fn run(mut self, _: &Progress, work_ns: &mut u64) -> Sealed {
        *work_ns += WORK_TO_ENCODING * self.changes.work_ns();
        let saved = self.saver.save(&self.graph, self.changes);
        Sealed { saver: self.saver, sizes: cell_state::sizes(&saved.root), saved }
    }
}

impl Saves {
    pub fn push(&mut self, wave: Wave, changes: ChangedStates, occasion: Occasion) {
        self.waiting.push_back((wave, changes, occasion));
    }

    pub fn is_busy(&self) -> bool {
        self.job.is_some() || !self.waiting.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_MAX
    }

    pub fn flush(&mut self, cx: &mut Context, graph: &Arc<Graph>) {
        if let Some((wave, changes, occasion)) = self.waiting.pop_front_if(|_| self.job.is_none()) {
            let (saver, is_background) =
                (std::mem::take(&mut self.saver), occasion != Occasion::Sudden && self.waiting.is_empty());
            self.job =
                Some((cx.work(StateSeal { graph: graph.clone(), saver, changes, is_background }), wave, occasion));
        }
    }

    pub fn has_job(&self, id: JobId) -> bool {
        self.job.is_some_and(|(job, ..)| job == id)
    }

    pub fn on_sealed(&mut self, Sealed { saver, saved, sizes }: Sealed) -> (Wave, Occasion, SavedState, Sizes) {
        self.saver = saver;
        let (_, wave, occasion) = self.job.take().expect("the job is its own");
        (wave, occasion, saved, sizes)
    }
}
