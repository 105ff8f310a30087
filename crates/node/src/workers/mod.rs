//! The threads that run reactors, and the watchdog over them.
//!
//! A job that turns out to be long is *passed*: another thread takes its place in the pool, and its own ends with it.
//! A reactor that runs too long, overflows its stack or aborts costs one thread, which sleeps for good and is replaced.

mod errands;
mod guard;
mod standby;
#[cfg(test)]
mod tests;
mod watchdog;

pub use errands::guard_authors_code;
pub use guard::{aside, waiting};
pub use standby::{Turns, run_turns};

use crate::clock::NEVER;
use crate::mailbox::{Mailbox, Message};
use crate::pages::Pages;
use crate::process::{lower_priority, named, spawn_vital};
use crate::stalls::thread_processor_us;
use guard::{Guard, STACK_BYTES};
use parking_lot::Mutex;
use rustix::process::Pid;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::Instant;
use watchdog::{Limits, WATCH_EVERY_US, Watchdog};
use wavefront_core::{Input, Job, JobId, Manners, Micros, Progress, Wave};
use wavefront_graph::guard::{Activity, Sighting, Stop, Watch};
use wavefront_graph::{SignalId, Stoppage};

/// Its threads then get a tenth of a core that another thread wants too.
const BACKGROUND_NICENESS: i32 = 10;
/// How often long jobs are looked for while the node is awake anyway, and else while jobs wait.
const PASS_EVERY_US: (Micros, Micros) = (1_000, 5_000);

/// How many time-outs an edit waits for all the runs of one wave, of a reactor that it removes or replaces.
const UNWANTED_PATIENCE: u64 = 10;

/// A [`Job`], or a stand-in for one in tests.
pub trait Work: Send + 'static {
    type Probe: Probe;

    fn probe(&self) -> Self::Probe;
    fn run(self) -> Input;

    /// How many times the time-out an author's code may take for a run, and for anything else.
    fn patience(&self) -> (u64, Option<u64>) {
        (1, None)
    }

    /// Without any, it keeps its thread to its end.
    fn manners(&self) -> Option<Manners> {
        None
    }
}

/// A view of running work from outside.
pub trait Probe: Send + 'static {
    fn stuck(&self, call: Sighting, cause: Stoppage) -> Input;

    fn wave(&self) -> Wave {
        0
    }

    /// See [`Progress::timeouts`].
    fn timeouts(&self) -> u64 {
        1
    }

    fn on_slow_run(&self) {}

    /// See [`Progress::is_unwanted`].
    fn is_unwanted(&self, _: SignalId) -> bool {
        false
    }
}

impl Work for (Job, Pages) {
    type Probe = (JobId, Arc<Progress>);

    fn probe(&self) -> Self::Probe {
        (self.0.id(), self.0.progress())
    }

    fn patience(&self) -> (u64, Option<u64>) {
        (self.0.patience(), self.0.patience_beside_runs())
    }

    fn manners(&self) -> Option<Manners> {
        Some(self.0.manners())
    }

    fn run(self) -> Input {
        let start = Instant::now();
        let before_us = (self.0.manners().yields && self.0.brief_us().is_none()).then(thread_processor_us);
        let mut done = self.0.run_with(Rc::new(self.1.for_job()));
        done.took_us = start.elapsed().as_micros() as Micros;
        done.processor_us = before_us.map(|before_us| thread_processor_us().saturating_sub(before_us));
        Input::Done(done)
    }
}

impl Probe for (JobId, Arc<Progress>) {
    fn stuck(&self, call: Sighting, cause: Stoppage) -> Input {
        Input::Stuck { job: self.0, reactor: call.signal, key: call.key, wave: self.wave(), cause }
    }

    fn wave(&self) -> Wave {
        self.1.wave()
    }

    fn timeouts(&self) -> u64 {
        self.1.timeouts()
    }

    fn on_slow_run(&self) {
        self.1.on_slow_run()
    }

    fn is_unwanted(&self, reactor: SignalId) -> bool {
        self.1.is_unwanted(reactor)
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
    passed_at: Micros,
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
    /// Set while it has a job, after which it ends.
    is_passed: AtomicBool,
}

struct Running<P> {
    probe: P,
    watch: Arc<Watch>,
    patience: (u64, Option<u64>),
    manners: Option<Manners>,
    thread: Pid,
    /// When it was first seen, and its thread's time on a processor then.
    seen: Option<(Micros, Micros)>,
    /// The signal and the wave in which it was last seen, and for how long it has been.
    stay: Option<((SignalId, Wave), Micros)>,
}

impl<P: Probe> Running<P> {
    /// The time-out is for each key, so many keys can hold up a wave for hours, and with it the edit that would end that.
    fn halt_if_unwanted(&mut self, elapsed_us: Micros, timeout_us: Micros) {
        let Some(signal) = self.watch.look().and_then(|call| call.signal) else { return };
        let place = (signal, self.probe.wave());
        let stayed_us = self.stay.filter(|&(last, _)| last == place).map_or(0, |(_, us)| us + elapsed_us);
        self.stay = Some((place, stayed_us));
        if stayed_us >= timeout_us.saturating_mul(UNWANTED_PATIENCE) && self.probe.is_unwanted(signal) {
            self.watch.halt(Some(signal));
        }
    }
}

impl<W: Work> Workers<W> {
    pub fn new(mailbox: Arc<Mailbox>, workers_max: usize, timeout_us: Micros) -> Self {
        guard::install_handlers();
        let queue = Arc::new(Mutex::new(Queue { waiting: VecDeque::new(), idle: Vec::new() }));
        // With a single thread, one endless reactor would hold up every cell until its time-out.
        let workers_max = workers_max.max(2);
        Self {
            queue,
            mailbox,
            workers: Vec::new(),
            workers_max,
            niceness: 0,
            timeout_us,
            watch_at: NEVER,
            passed_at: 0,
        }
    }

    pub fn in_background(self) -> Self {
        Self { niceness: BACKGROUND_NICENESS, ..self }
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

    /// One that waits for a page needs no processor, and may need the outcome of another job. One that is
    /// passed takes no other.
    fn working(&self) -> usize {
        self.workers.iter().filter(|worker| !worker.watched.guard.is_waiting() && !worker.is_passed()).count()
    }

    fn hire(&mut self) -> io::Result<()> {
        let watched = Arc::new(Watched {
            job: Mutex::new(None),
            guard: Guard::new(Some(self.mailbox.clone())),
            is_passed: AtomicBool::new(false),
        });
        let (own_watched, queue, mailbox) = (watched.clone(), self.queue.clone(), self.mailbox.clone());
        let (name, niceness) = (if self.niceness > 0 { "background" } else { "reactors" }, self.niceness);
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
        if self.queue.lock().waiting.is_empty() {
            self.watch_at
        } else {
            self.watch_at.min(self.passed_at + PASS_EVERY_US.1)
        }
    }

    fn pass_long_jobs(&mut self, now: Micros) -> io::Result<()> {
        self.passed_at = now;
        self.workers.retain(|worker| !worker.watchdog.thread.is_finished());
        let waiting = self.queue.lock().waiting.len();
        let passed = self.workers.iter_mut().map(|worker| usize::from(worker.pass(now, waiting > 0))).sum::<usize>();
        (0..passed.min(waiting)).try_for_each(|_| self.hire())
    }

    /// Reports the reactors that crashed or ran out of time, and replaces their threads.
    pub fn watch(&mut self, now: Micros, inputs: &mut Vec<Input>) -> io::Result<()> {
        if self.watch_at != NEVER && now >= self.passed_at + PASS_EVERY_US.0 {
            self.pass_long_jobs(now)?;
        }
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
        let held_up =
            self.workers.iter().filter(|worker| worker.is_held_up(self.timeout_us) && !worker.is_passed()).count();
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
    fn is_passed(&self) -> bool {
        self.watched.is_passed.load(Relaxed)
    }

    /// Returns whether its job has had its turn just now.
    fn pass(&mut self, now: Micros, is_awaited: bool) -> bool {
        let mut job = self.watched.job.lock();
        let unpassed = job.as_mut().filter(|_| !self.is_passed());
        let Some(Running { manners, thread, seen, .. }) = unpassed else { return false };
        let Some(Manners { turn_us, yields, .. }) = manners.filter(|it| is_awaited || it.yields_at_once) else {
            return false;
        };
        let ran_us = guard::processor_time_us(&self.watchdog.thread);
        let (seen_at, before_us) = *seen.get_or_insert((now, ran_us));
        // A brief job that waits for a processor would only wait longer at a low priority.
        if now < seen_at + turn_us || (yields && ran_us < before_us + turn_us / 2) {
            return false;
        }
        if yields && let Err(error) = rustix::process::setpriority_process(Some(*thread), BACKGROUND_NICENESS) {
            tracing::debug!(%error, "cannot lower a thread's priority");
        }
        self.watched.is_passed.store(true, Relaxed);
        true
    }

    /// Returns a report if this worker is lost.
    fn look(&mut self, elapsed_us: Micros, timeout_us: Micros) -> Option<Input> {
        let mut job = self.watched.job.lock();
        job.iter_mut().for_each(|job| job.halt_if_unwanted(elapsed_us, timeout_us));
        let Some(Running { probe, watch, patience: (for_runs, beside_runs), manners, .. }) = job.as_ref() else {
            self.watchdog.seen_for_us = 0;
            return None;
        };
        let beside_us = beside_runs.map(|patience| timeout_us.saturating_mul(patience));
        let run_us = timeout_us.saturating_mul(for_runs.saturating_mul(probe.timeouts()));
        let limits = Limits { run_us, state_us: beside_us, setup_us: beside_us };
        self.watchdog.has_low_priority = manners.is_some_and(|manners| manners.yields);
        let was_held_up = self.is_held_up(timeout_us);
        let Some((call, stop)) = self.watchdog.look((&self.watched.guard, watch), elapsed_us, limits) else {
            // A run has begun up to one look before it is first seen, and may end up to one after the last.
            if self.watchdog.seen_for_us > 0 && self.watchdog.seen_for_us + 2 * WATCH_EVERY_US > timeout_us / 2 {
                probe.on_slow_run();
            }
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
        let report = probe.stuck(call, watch.blame_price(stop).unwrap_or_else(|| cause.into()));
        job.take().map(|_| report)
    }

    /// Whether it has been in one call for longer than a run may take.
    fn is_held_up(&self, timeout_us: Micros) -> bool {
        self.watchdog.seen_for_us > timeout_us
    }
}

fn work<W: Work>(watched: &Watched<W::Probe>, queue: &Mutex<Queue<W>>, mailbox: &Mailbox) {
    let (mut next, watch) = (next_or_enlist(queue), Watch::supervise_this_thread());
    let thread = rustix::thread::gettid();
    loop {
        let work = next.unwrap_or_else(|| wait_for_work(queue));
        let (probe, patience, manners) = (work.probe(), work.patience(), work.manners());
        watch.halt(None);
        *watched.job.lock() =
            Some(Running { probe, watch: watch.clone(), patience, manners, thread, seen: None, stay: None });
        let done = watched.guard.protect(&|| watch.look().is_some(), || work.run());
        if watched.job.lock().take().is_none() {
            return;
        }
        if watched.is_passed.load(Relaxed) {
            return mailbox.send(Message::Input(done));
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
