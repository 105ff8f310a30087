//! Moves runners' pages out of memory once a checkpoint has them, and brings to this node's disk those that it lacks.

use crate::context::Context;
use crate::context::job::{JobId, Task};
use crate::context::pages::{self, Home};
use crate::protocol::message::Seed;
use crate::types::timeout::{MEMORY_US, OPERATION_US};
use crate::types::{Micros, Progress, Usage, Wave};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::{Chunk, ChunkSource, NewPage, SavedState};

const WORK_NS_PER_PAGE: u64 = 100;
/// One job fetches so much, and one survey lists so many pages for such jobs.
const WARM_BYTES: usize = 1 << 20;
const LACKING_MAX: usize = 16 << 10;

/// The pages that a runner or a replay has made and has in memory, each with a wave by which it was made.
#[derive(Default)]
pub struct NewPages(VecDeque<(Wave, Vec<NewPage>)>);

pub struct RunnerPages {
    pub new: NewPages,
    pub home: Arc<Home>,
    /// Whether it has started with any, or has evicted any since,
    pub has_any: bool,
    /// and the last checkpoint for which it did so.
    pub evicted_for: Wave,
}

pub struct PageOut(Vec<NewPage>, Arc<dyn ChunkSource>);

impl Task for PageOut {
    type Outcome = ();

    const IS_BACKGROUND: bool = true;

    fn run(self, _: &Progress, work_ns: &mut u64) {
        for page in self.0 {
            if let Some((hash, bytes)) = page.resident() {
                *work_ns += bytes.len() as u64;
                pages::store().keep(hash, bytes);
                page.evict(&self.1);
            }
        }
    }
}

impl NewPages {
    pub fn push(&mut self, wave: Wave, pages: Vec<NewPage>) {
        self.0.extend((!pages.is_empty()).then_some((wave, pages)));
    }

    pub fn has_any_by(&self, wave: Wave) -> bool {
        self.0.front().is_some_and(|&(first, _)| first <= wave)
    }

    /// A page that was made by the wave of a checkpoint, and is alive after it, is in it.
    pub fn page_out(&mut self, checkpoint: Wave, home: Arc<Home>) -> PageOut {
        let saved = self.0.drain(..self.0.partition_point(|&(wave, _)| wave <= checkpoint));
        PageOut(saved.flat_map(|(_, pages)| pages).collect(), home)
    }
}

impl RunnerPages {
    /// It takes over those of its forerunner.
    pub fn new(seed: &Seed, inherited: Option<Self>) -> Self {
        let (new, owner) = inherited.map(|it| (it.new, it.home.owner.clone())).unwrap_or_default();
        let owner = owner.unwrap_or_default();
        owner.set(seed.generation, seed.cell);
        let home = Home { states: seed.stored.states().cloned().collect(), wave: seed.wave, owner: Some(owner) };
        Self { new, home: home.into(), has_any: false, evicted_for: 0 }
    }

    pub fn tick(&mut self, cx: &mut Context, checkpoint: Wave) {
        if self.new.has_any_by(checkpoint) {
            (self.has_any, self.evicted_for) = (true, checkpoint);
            cx.debug("paged_out", String::new());
            cx.work(self.new.page_out(checkpoint, self.home.clone()));
        }
    }
}

/// Keeps the driver's store in step with the cells that run here, one job at a time.
#[derive(Default)]
pub struct Warming {
    job: Option<JobId>,
    surveyed_us: Option<Micros>,
    found: Surveyed,
}

#[derive(Default)]
pub struct Surveyed {
    bytes: u64,
    lacking_bytes: u64,
    /// Some that it lacks and has room for, the newest last.
    lacking: Vec<Chunk>,
}

pub struct PageSurvey(Vec<Arc<SavedState>>);

impl Task for PageSurvey {
    type Outcome = Surveyed;

    const IS_BACKGROUND: bool = true;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Surveyed {
        let (store, mut live, mut found) = (pages::store(), FxHashSet::default(), Surveyed::default());
        let share = if store.has_room() { LACKING_MAX.div_ceil(self.0.len().max(1)) } else { 0 };
        for saved in &self.0 {
            let pages = saved.pages().filter(|page| live.insert(page.hash()));
            let pages = pages.inspect(|page| found.bytes += page.len() as u64);
            let lacking = Vec::from_iter(pages.filter(|page| !page.is_resident() && !store.has(page.hash())));
            found.lacking_bytes += lacking.iter().map(|page| page.len() as u64).sum::<u64>();
            found.lacking.extend(lacking[lacking.len().saturating_sub(share)..].iter().copied().cloned());
        }
        *work_ns += WORK_NS_PER_PAGE * live.len() as u64;
        store.retain(live);
        found
    }
}

/// Gives whether the store has room for more.
pub struct Warm(Vec<Chunk>);

impl Task for Warm {
    type Outcome = bool;

    const IS_BACKGROUND: bool = true;

    fn run(self, _: &Progress, _: &mut u64) -> bool {
        let store = pages::store();
        self.0.iter().filter(|page| store.has_room() && !store.has(page.hash())).for_each(|page| _ = page.bytes());
        store.has_room()
    }
}

impl Warming {
    /// `saved` gives the states of the cells that run here.
    pub fn tick<'a>(&mut self, cx: &mut Context, saved: impl Iterator<Item = &'a Arc<SavedState>>, has_pages: bool) {
        if self.job.is_some() {
            return;
        }
        let (mut bytes, since_us) = (0, cx.since(*self.surveyed_us.get_or_insert(cx.mono_us())));
        let mut is_due = |page: &mut Chunk| {
            bytes += page.len();
            bytes - page.len() < WARM_BYTES
        };
        if since_us >= if has_pages || self.found.bytes > 0 { MEMORY_US } else { OPERATION_US } {
            (self.job, self.surveyed_us) = (Some(cx.work(PageSurvey(saved.cloned().collect()))), Some(cx.mono_us()));
        } else if !self.found.lacking.is_empty() {
            let pages = std::iter::from_fn(|| self.found.lacking.pop_if(&mut is_due)).collect();
            self.job = Some(cx.work(Warm(pages)));
        }
    }

    pub fn on_surveyed(&mut self, found: Surveyed) {
        (self.job, self.found) = (None, found);
    }

    /// Otherwise it waits for the next survey.
    pub fn on_warmed(&mut self, job: JobId, goes_on: bool) {
        if self.job.take_if(|own| *own == job).is_some() && !goes_on {
            self.found.lacking.clear();
        }
    }

    pub fn add_usage(&self, usage: &mut Usage) {
        (usage.page_bytes, usage.remote_page_bytes) = (self.found.bytes, self.found.lacking_bytes);
    }
}
