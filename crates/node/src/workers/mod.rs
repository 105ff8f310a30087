//! The threads that run reactors, and the watchdog over them.
//!
//! A reactor that runs too long, overflows its stack or aborts costs one thread, which sleeps for good and is replaced.

mod errands;
mod guard;
#[cfg(test)]
mod tests;
mod watchdog;

pub use errands::guard_authors_code;
pub use guard::{aside, waiting};

use crate::clock::NEVER;
use crate::mailbox::{Mailbox, Message};
use crate::pages::Pages;
use crate::process::{lower_priority, named, spawn_vital};
use guard::{Guard, STACK_BYTES};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Instant;
use watchdog::{Limits, WATCH_EVERY_US, Watchdog};
use wavefront_core::{Input, Job, JobId, Micros, Progress};
use wavefront_graph::guard::{Activity, Sighting, Stop, Watch};

/// A [`Job`], or a stand-in for one in tests.
pub trait Work: Send + 'static {
    type Probe: Probe;

    fn probe(&self) -> Self::Probe;
    fn run(self) -> Input;

    /// How many times the time-out an author's code may take for a run, and for anything else.
    fn patience(&self) -> (u64, Option<u64>) {
        (1, None)
    }
}

/// A view of running work from outside.
pub trait Probe: Send + 'static {
    fn stuck(&self, call: Sighting, cause: String) -> Input;
}

impl Work for (Job, Pages) {
    type Probe = (JobId, Arc<Progress>);

    fn probe(&self) -> Self::Probe {
        (self.0.id(), self.0.progress())
    }

    fn patience(&self) -> (u64, Option<u64>) {
        (self.0.patience(), self.0.patience_beside_runs())
    }

    fn run(self) -> Input {
        let start = Instant::now();
        let mut done = self.0.run_with(Rc::new(self.1));
        done.took_us = start.elapsed().as_micros() as Micros;
        Input::Done(done)
    }
}

impl Probe for (JobId, Arc<Progress>) {
    fn stuck(&self, call: Sighting, cause: String) -> Input {
        Input::Stuck { job: self.0, reactor: call.signal, key: call.key, wave: self.1.wave(), cause }
    }
}

pub struct Workers<W: Work> {
    queue: Arc<Mutex<Queue<W>>>,
    mailbox: Arc<Mailbox>,
    workers: Vec<Worker<W::Probe>>,
    workers_max: usize,
    niceness: i32,
    timeout_us: Micros,
    watch_at: Micros,
}

/// It holds only jobs that the node waits on.
struct Queue<W> {
    waiting: VecDeque<W>,
    /// The last to finish is woken first, since its cache is warm.
    idle: Vec<Thread>,
}

struct Worker<P> {
    watchdog: Watchdog,
    watched: Arc<Watched<P>>,
}

/// What a worker shares with the watchdog.
struct Watched<P> {
    /// Whoever takes it out reports it as done or as stuck.
    job: Mutex<Option<Running<P>>>,
    guard: Guard,
}

struct Running<P> {
    probe: P,
    watch: Arc<Watch>,
    patience: (u64, Option<u64>),
}

impl<W: Work> Workers<W> {
    pub fn new(mailbox: Arc<Mailbox>, workers_max: usize, timeout_us: Micros) -> Self {
        guard::install_handlers();
        let queue = Arc::new(Mutex::new(Queue { waiting: VecDeque::new(), idle: Vec::new() }));
        // With a single thread, one endless reactor would hold up every cell until its time-out.
        let workers_max = workers_max.max(2);
        Self { queue, mailbox, workers: Vec::new(), workers_max, niceness: 0, timeout_us, watch_at: NEVER }
    }

    /// Its threads then get a tenth of a core that another thread wants too.
    pub fn in_background(self) -> Self {
        Self { niceness: 10, ..self }
    }

    pub fn submit(&mut self, work: W, now: Micros) -> io::Result<()> {
        self.watch_at = self.watch_at.min(now + WATCH_EVERY_US);
        let idle = {
            let mut queue = self.queue.lock();
            queue.waiting.push_back(work);
            queue.idle.pop()
        };
        match idle {
            Some(thread) => thread.unpark(),
            None if self.working() < self.workers_max => self.hire()?,
            None => {}
        }
        Ok(())
    }

    /// One that waits for a page needs no processor, and may need the outcome of another job.
    fn working(&self) -> usize {
        self.workers.iter().filter(|worker| !worker.watched.guard.is_waiting()).count()
    }

    fn hire(&mut self) -> io::Result<()> {
        let watched = Arc::new(Watched { job: Mutex::new(None), guard: Guard::new(Some(self.mailbox.clone())) });
        let (own_watched, queue, mailbox) = (watched.clone(), self.queue.clone(), self.mailbox.clone());
        let (name, niceness) = (if self.niceness > 0 { "replays" } else { "reactors" }, self.niceness);
        let run = move || {
            lower_priority(niceness);
            work(&own_watched, &queue, &mailbox)
        };
        match spawn_vital(named(name).stack_size(STACK_BYTES), run) {
            Ok(thread) => self.workers.push(Worker { watchdog: Watchdog::new(thread), watched }),
            Err(error) if self.workers.is_empty() => return Err(error),
            Err(error) => {
                tracing::warn!(%error, workers = self.workers.len(), "cannot start another thread for reactors");
                self.workers_max = self.workers.len();
            }
        }
        Ok(())
    }

    /// When to call [`Self::watch`] again.
    pub fn deadline(&self) -> Micros {
        self.watch_at
    }

    /// Reports the reactors that crashed or ran out of time, and replaces their threads.
    pub fn watch(&mut self, now: Micros, inputs: &mut Vec<Input>) -> io::Result<()> {
        let is_due = self.watch_at <= now;
        if !is_due && !self.workers.iter().any(|worker| worker.watched.guard.crash().is_some()) {
            return Ok(());
        }
        let (before, elapsed_us) = (inputs.len(), if is_due { WATCH_EVERY_US } else { 0 });
        self.workers.retain_mut(|worker| worker.look(elapsed_us, self.timeout_us).map(|it| inputs.push(it)).is_none());
        for _ in before..inputs.len() {
            self.hire()?;
        }
        // Slow calls must not keep other cells from running.
        let held_up = self.workers.iter().filter(|worker| worker.is_held_up(self.timeout_us)).count();
        if self.working() < self.workers_max + held_up.min(self.workers_max)
            && (held_up > 0 || self.working() < self.workers.len())
            && !self.queue.lock().waiting.is_empty()
        {
            self.hire()?;
        }
        if is_due {
            let is_idle = self.queue.lock().idle.len() == self.workers.len();
            self.watch_at = if is_idle { NEVER } else { now + WATCH_EVERY_US };
        }
        Ok(())
    }
}

impl<P: Probe> Worker<P> {
    /// Returns a report if this worker is lost.
    fn look(&mut self, elapsed_us: Micros, timeout_us: Micros) -> Option<Input> {
        let mut job = self.watched.job.lock();
        let Some(Running { probe, watch, patience: (for_runs, beside_runs) }) = job.as_ref() else {
            self.watchdog.seen_for_us = 0;
            return None;
        };
        let beside_us = beside_runs.map(|patience| timeout_us.saturating_mul(patience));
        let limits = Limits { run_us: timeout_us.saturating_mul(*for_runs), state_us: beside_us, setup_us: beside_us };
        let was_held_up = self.is_held_up(timeout_us);
        let Some((call, stop)) = self.watchdog.look((&self.watched.guard, watch), elapsed_us, limits) else {
            if !was_held_up && self.is_held_up(timeout_us) && watch.look()?.activity == Some(Activity::State) {
                tracing::warn!(event = %"state_slow", "the state of {} is slow to save or restore", watch.subject());
            }
            return None;
        };
        let cause = match (call.signal, call.activity, stop) {
            (None, ..) => format!("the code of {} {stop}", watch.subject()),
            (_, Some(Activity::Run), Stop::TimedOut { .. }) => format!("the reactor {stop} in one wave"),
            _ => format!("the reactor {stop}"),
        };
        let report = probe.stuck(call, watch.blame_price(stop).unwrap_or(cause));
        job.take().map(|_| report)
    }

    /// Whether it has been in one call for longer than a run may take.
    fn is_held_up(&self, timeout_us: Micros) -> bool {
        self.watchdog.seen_for_us > timeout_us
    }
}

fn work<W: Work>(watched: &Watched<W::Probe>, queue: &Mutex<Queue<W>>, mailbox: &Mailbox) {
    let (mut next, watch) = (next_or_enlist(queue), Watch::supervise_this_thread());
    loop {
        let work = next.unwrap_or_else(|| wait_for_work(queue));
        *watched.job.lock() = Some(Running { probe: work.probe(), watch: watch.clone(), patience: work.patience() });
        let done = watched.guard.protect(&|| watch.look().is_some(), || work.run());
        if watched.job.lock().take().is_none() {
            return;
        }
        // Enlisting before reporting lets this thread take the job that its report causes.
        next = next_or_enlist(queue);
        mailbox.send(Message::Input(done));
    }
}

fn next_or_enlist<W>(queue: &Mutex<Queue<W>>) -> Option<W> {
    let mut queue = queue.lock();
    let next = queue.waiting.pop_front();
    if next.is_none() {
        queue.idle.push(thread::current());
    }
    next
}

/// For a thread that is enlisted as idle.
fn wait_for_work<W>(queue: &Mutex<Queue<W>>) -> W {
    let own = thread::current().id();
    loop {
        thread::park();
        let was_called = !queue.lock().idle.iter().any(|idle| idle.id() == own);
        if was_called && let Some(work) = next_or_enlist(queue) {
            return work;
        }
    }
}
