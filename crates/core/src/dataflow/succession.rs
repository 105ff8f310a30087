//! Lets a cell go on through a change of the graph, at a small part of the cost of starting it from the checkpoint.
//!
//! While the next program is on offer, jobs lay out the cells that will run here. After the hold, each takes over from the
//! cell that it continues. Both steps are only shortcuts: a runner that lacks either comes to the same cell without it.

use super::cell::{Cell, CellBlueprint};
use super::paging::RunnerPages;
use crate::context::Context;
use crate::context::job::{Discard, JobId, Task};
use crate::program::Program;
use crate::program::cell_state::{self, Opened, Sizes, StateSaver};
use crate::program::plan::CellId;
use crate::protocol::carry::{Basis, StoredCell};
use crate::protocol::state::{CellState, Found};
use crate::types::timeout::{OPERATION_US, PROMISE};
use crate::types::{Micros, Progress, Wave};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::SavedState;

const LAYOUT_NS_PER_REACTOR: u64 = 1_000;

/// A cell that has saved its state, and run no wave since.
pub struct Retired {
    pub wave: Wave,
    pub cell: Box<Cell>,
    pub saver: StateSaver,
    pub saved: Arc<SavedState>,
}

/// What a new runner has beside its seed.
#[derive(Default)]
pub struct HeadStart {
    pub blueprint: Option<Box<CellBlueprint>>,
    pub retired: Option<Box<Retired>>,
}

/// The last change that was offered to this node.
#[derive(Default)]
pub struct Succession {
    pub epoch: u64,
    /// For each of that program's cells, the present one that it continues.
    origins: Vec<Option<CellId>>,
    offered_us: Micros,
    /// The offer lapses then, unless the leader says again that it stands.
    stands_until_us: Micros,
    /// Whether the leader waits to hear that the node is ready.
    is_asked: bool,
    /// `None` until they are begun.
    jobs: Option<BTreeMap<JobId, CellId>>,
    blueprints: BTreeMap<CellId, Box<CellBlueprint>>,
    /// By their old numbers.
    retired: BTreeMap<CellId, (Box<Retired>, RunnerPages)>,
}

pub struct LayOut(Arc<Program>, CellId);

impl Task for LayOut {
    type Outcome = Box<CellBlueprint>;

    const IS_BACKGROUND: bool = true;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        *work_ns += LAYOUT_NS_PER_REACTOR * u64::from(self.0.cells[self.1 as usize].reactors);
        CellBlueprint::new(&self.0, self.1).into()
    }
}

impl Succession {
    pub fn on_offer(&mut self, cx: &mut Context, epoch: u64, origins: Vec<Option<CellId>>) {
        if epoch != self.epoch {
            self.end(cx);
        }
        (self.epoch, self.origins, self.offered_us, self.is_asked) = (epoch, origins, cx.mono_us(), true);
        self.on_still_offered(cx, Some(epoch));
    }

    pub fn on_still_offered(&mut self, cx: &Context, epoch: Option<u64>) {
        self.stands_until_us = if epoch == Some(self.epoch) { cx.mono_us() + cx.allow(PROMISE) } else { 0 };
    }

    pub fn is_on_offer(&self, cx: &Context) -> bool {
        cx.mono_us() < self.stands_until_us
    }

    /// Lays out the heirs of the cells that run here. Gives `true` once for each offer, when that is done.
    pub fn prepare(&mut self, cx: &mut Context, program: &Arc<Program>, runs_here: impl Fn(CellId) -> bool) -> bool {
        let heirs = (0..).zip(&self.origins).filter(|(_, origin)| origin.is_some_and(&runs_here));
        let begin = || heirs.map(|(cell, _)| (cx.work(LayOut(program.clone(), cell)), cell)).collect();
        self.is_asked && self.jobs.get_or_insert_with(begin).is_empty() && std::mem::take(&mut self.is_asked)
    }

    /// Without a blueprint, the job was given up.
    pub fn on_laid_out(&mut self, cx: &mut Context, job: JobId, blueprint: Option<Box<CellBlueprint>>) {
        match (self.jobs.as_mut().and_then(|jobs| jobs.remove(&job)), blueprint) {
            (Some(cell), Some(blueprint)) => _ = self.blueprints.insert(cell, blueprint),
            (None, Some(blueprint)) => _ = cx.work(Discard(blueprint)),
            _ => {}
        }
    }

    pub fn keep(&mut self, origin: CellId, retired: Retired, pages: RunnerPages) {
        self.retired.insert(origin, (retired.into(), pages));
    }

    /// For a runner that starts after this wave. The first part of a cell that is split takes over from it.
    pub fn take(&mut self, epoch: u64, cell: CellId, wave: Wave) -> (HeadStart, Option<RunnerPages>) {
        if epoch != self.epoch {
            return Default::default();
        }
        let origin = self.origins.get(cell as usize).copied().flatten();
        let origin = origin.filter(|origin| self.retired.get(origin).is_some_and(|(retired, _)| retired.wave == wave));
        let (retired, pages) = origin.and_then(|origin| self.retired.remove(&origin)).unzip();
        (HeadStart { blueprint: self.blueprints.remove(&cell), retired }, pages)
    }

    /// `seeded` is the epoch of the program in force, once all its runners have their seeds.
    pub fn tick(&mut self, cx: &mut Context, seeded: Option<u64>) {
        if self.epoch != 0 && (seeded == Some(self.epoch) || cx.since(self.offered_us) > 2 * OPERATION_US) {
            self.end(cx);
        }
    }

    fn end(&mut self, cx: &mut Context) {
        let Self { blueprints, retired, .. } = std::mem::take(self);
        if !blueprints.is_empty() || !retired.is_empty() {
            cx.work(Discard(Box::new((blueprints, retired))));
        }
    }
}

impl Retired {
    /// Gives what [`CellBlueprint::restore`] would, unless the stored state does not rest on this cell's.
    fn pass_on(
        &mut self,
        blueprint: impl FnOnce() -> CellBlueprint,
        stored: &StoredCell,
        found: &Found,
    ) -> Result<Option<(Cell, Basis, StateSaver)>, String> {
        let is_own = |state: &&CellState| state.head(found).is_ok_and(|it| it.root == self.saved.root);
        let Some(state) = stored.inherited.first().filter(is_own) else { return Ok(None) };
        let Opened { states, fresh, starts, .. } = stored.open_additions(found)?;
        let (added, predecessors) = (FxHashMap::from_iter(states), stored.renumbering.reversed());
        let was = |signal| predecessors.heir(signal).filter(|_| !added.contains_key(&signal));
        let mut listed = FxHashMap::from_iter(cell_state::listed(&self.saved.root)?);
        let mut saved = |signal| match was(signal) {
            Some(was) => listed.remove(&was).or_else(|| self.saver.state_of(was)),
            None => added.get(&signal).cloned(),
        };
        let Sizes { total, largest } = cell_state::sizes(&self.saved.root);
        let sizes = Sizes { total, largest: stored.renumbered(largest).collect() };
        let cell = blueprint().start(&mut saved, Some(self.cell.as_forerunner(&was)), (fresh, starts), sizes)?;
        let basis =
            Basis { saved: SavedState::clone(&self.saved), entries: state.entries(found)?, state: state.clone() };
        Ok(Some((cell, basis, std::mem::take(&mut self.saver).renumbered())))
    }
}

impl HeadStart {
    /// Starts a cell by the shortest way that it has. What is left of it should then be freed in a job.
    pub fn start(
        &mut self,
        (program, id): (&Arc<Program>, CellId),
        stored: &StoredCell,
        found: Found,
    ) -> Result<(Cell, Basis, StateSaver), String> {
        let mut blueprint = || self.blueprint.take().map_or_else(|| CellBlueprint::new(program, id), |it| *it);
        if let Some(retired) = &mut self.retired
            && let Some(started) = retired.pass_on(&mut blueprint, stored, &found)?
        {
            return Ok(started);
        }
        let basis = stored.basis(&found)?;
        let mut opened = stored.open(&basis.saved, &found)?;
        let saver = std::mem::take(&mut opened.saver);
        drop(found);
        Ok((blueprint().restore(opened)?, basis, saver))
    }
}
