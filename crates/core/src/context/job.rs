//! Work that is too slow for the node's own thread, or that runs users' code.
//!
//! Each layer defines its own [`Task`]s. A [`Job`] hides which one it holds, and the node asks [`Done`] for the outcome.

use super::pages::{self, PageStore};
use crate::types::{Micros, Outlook, Progress};
use std::any::Any;
use std::rc::Rc;
use std::sync::Arc;
use wavefront_graph::{Kinds, NewPage, with_pages};

/// What a job costs in the simulator before it does anything.
const OVERHEAD_NS: u64 = 5_000;

/// A wave that clients may have seen is given up only after this many times `reactor_timeout_ms`.
pub const PATIENCE: u64 = 10;

/// How a job makes way for others if it turns out to be long.
#[derive(Clone, Copy)]
pub struct Manners {
    /// After this time it keeps no other job from a thread.
    pub turn_us: Micros,
    /// Whether it then goes on at a low priority. An author's code does not, as it would run out of time sooner.
    pub yields: bool,
    /// Whether it does so even if no job waits, for the sake of the node's other threads.
    pub yields_at_once: bool,
}

impl Manners {
    pub(crate) const USUAL: Self = Self { turn_us: 10_000, yields: false, yields_at_once: false };

    pub(crate) fn new(has_live_writes: bool, yields: bool, usual_us: Micros) -> Self {
        let turn_us = if has_live_writes { usual_us.max(2_000) } else { 50_000 };
        Self { turn_us, yields, yields_at_once: yields && has_live_writes }
    }
}

pub(crate) trait Task: Send + 'static {
    type Outcome: Send;

    /// See [`Job::is_urgent`].
    const IS_URGENT: bool = false;
    /// See [`Job::is_background`].
    const IS_BACKGROUND: bool = false;
    /// See [`Job::is_a_runners`].
    const IS_A_RUNNERS: bool = false;

    /// For a task that is only sometimes in the background.
    fn is_background(&self) -> bool {
        Self::IS_BACKGROUND
    }

    fn manners(&self) -> Manners {
        Manners::USUAL
    }

    /// See [`Job::brief_us`].
    fn brief_us(&self) -> Option<Micros> {
        None
    }

    /// Whether its reactors get longer than `reactor_timeout_ms`.
    fn is_patient(&self) -> bool {
        false
    }

    /// For a task that a change of the graph has to wait for.
    fn outlook(&self) -> Option<Arc<Outlook>> {
        None
    }

    /// See [`Job::patience_beside_runs`].
    fn patience_beside_runs(&self) -> Option<u64> {
        None
    }

    /// Adds an estimate of its cost to `work_ns`.
    fn run(self, progress: &Progress, work_ns: &mut u64) -> Self::Outcome;
}

/// A job that only frees memory.
pub(crate) struct Discard(pub Box<dyn Send>);

impl Task for Discard {
    type Outcome = ();

    fn run(self, _: &Progress, _: &mut u64) {
        drop(self.0);
    }
}

/// Tells apart the outcomes of tasks that have the same type of outcome.
struct Finished<T: Task>(T::Outcome);

/// Takes the place of any outcome that rests on a value which this program misreads.
struct Misread(String);

/// Takes the place of the outcome of a job that could not read a page. All that the job had is lost with it.
struct UnreadPage(String);

type JobWork = dyn FnOnce(&Progress, &mut u64) -> Box<dyn Any + Send> + Send;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

pub struct Job {
    id: JobId,
    work: Box<JobWork>,
    kinds: Kinds,
    is_a_runners: bool,
    is_urgent: bool,
    is_background: bool,
    manners: Manners,
    brief_us: Option<Micros>,
    is_patient: bool,
    patience_beside_runs: Option<u64>,
    progress: Arc<Progress>,
}

pub struct Done {
    id: JobId,
    outcome: Option<Box<dyn Any + Send>>,
    work_ns: u64,
    /// Those that the job has made.
    pub new_pages: Vec<NewPage>,
    /// How long [`Job::run`] took. The driver sets it.
    pub took_us: Micros,
    /// For a job that gives way to others, the part of that in which it had a processor.
    pub processor_us: Option<Micros>,
}

impl Job {
    pub(crate) fn new<T: Task>(id: JobId, task: T, kinds: Kinds) -> Self {
        Self {
            id,
            is_a_runners: T::IS_A_RUNNERS,
            is_urgent: T::IS_URGENT,
            is_background: task.is_background(),
            brief_us: task.brief_us(),
            manners: task.manners(),
            is_patient: task.is_patient(),
            patience_beside_runs: task.patience_beside_runs(),
            progress: Arc::new(Progress::new(task.outlook())),
            work: Box::new(move |progress, work_ns| Box::new(Finished::<T>(task.run(progress, work_ns)))),
            kinds,
        }
    }

    pub fn id(&self) -> JobId {
        self.id
    }

    /// Whether it runs waves for a live copy of a cell, and not for a replay or an edit.
    pub fn is_a_runners(&self) -> bool {
        self.is_a_runners
    }

    /// Whether it is brief, runs no reactor, and holds up every write. Then it should not wait behind other jobs.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Whether no live wave waits for it. Then it should get only the time that other jobs leave.
    pub fn is_background(&self) -> bool {
        self.is_background
    }

    pub fn manners(&self) -> Manners {
        self.manners
    }

    /// What it is likely to take, if that is little more than waking a thread, and it runs no author's code.
    pub fn brief_us(&self) -> Option<Micros> {
        self.brief_us
    }

    /// How many times `reactor_timeout_ms` its reactors may take.
    pub fn patience(&self) -> u64 {
        if self.is_patient { PATIENCE } else { 1 }
    }

    /// The same for authors' code that reads params, or saves, restores or migrates a state. It has a limit only where
    /// giving up costs a change of the graph, and no state.
    pub fn patience_beside_runs(&self) -> Option<u64> {
        self.patience_beside_runs
    }

    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// It blocks whenever the store does.
    pub fn run_with(self, store: Rc<dyn PageStore>) -> Done {
        pages::lend(store, || self.run())
    }

    pub(crate) fn run(self) -> Done {
        let (Self { id, work, progress, kinds, .. }, mut work_ns) = (self, OVERHEAD_NS);
        let (outcome, new_pages): (Box<dyn Any + Send>, _) =
            match kinds.reading_whole(|| with_pages(|| work(&progress, &mut work_ns))) {
                Ok(Ok(finished)) => finished,
                Ok(Err(cause)) => (Box::new(UnreadPage(cause)), vec![]),
                Err(cause) => (Box::new(Misread(cause)), vec![]),
            };
        Done { id, outcome: Some(outcome), work_ns, new_pages, took_us: 0, processor_us: None }
    }
}

impl Done {
    pub fn id(&self) -> JobId {
        self.id
    }

    /// An estimate of the job's cost that depends on nothing but the job.
    pub fn work_ns(&self) -> u64 {
        self.work_ns
    }

    pub(crate) fn misreading(&self) -> Option<String> {
        self.outcome.as_ref()?.downcast_ref().map(|Misread(cause)| cause.clone())
    }

    /// For a simulator, which runs a job at once and learns only later that a page could not be fetched.
    pub fn lose_page(&mut self, cause: String) {
        self.outcome = Some(Box::new(UnreadPage(cause)));
    }

    pub(crate) fn lost_page(&self) -> Option<String> {
        self.outcome.as_ref()?.downcast_ref().map(|UnreadPage(cause)| cause.clone())
    }

    /// The outcome, if the job was such a task.
    pub(crate) fn take<T: Task>(&mut self) -> Option<T::Outcome> {
        let outcome = self.outcome.take_if(|outcome| outcome.is::<Finished<T>>())?;
        outcome.downcast::<Finished<T>>().ok().map(|finished| finished.0)
    }
}
