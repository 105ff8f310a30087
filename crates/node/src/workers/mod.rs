//! The threads that run reactors, and the watchdog over them.
//!
//! A reactor that runs too long, overflows its stack or aborts costs one thread, which sleeps for good and is replaced.

mod guard;
#[cfg(test)]
mod tests;

use crate::clock::NEVER;
use crate::mailbox::{Mailbox, Message};
use crate::process::{lower_priority, named, spawn_vital};
use guard::Guard;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle, Thread};
use std::time::Instant;
use wavefront_core::{Input, Job, JobId, Micros, Progress, Wave};
use wavefront_graph::SignalId;

/// Address space, of which only the part in use takes memory.
const STACK_BYTES: usize = 32 << 20;
const WATCH_EVERY_US: Micros = 100_000;
/// A reactor that gets only a share of a processor has up to this many times as long.
const STARVED_FACTOR: Micros = 4;

/// A [`Job`], or a stand-in for one in tests.
pub trait Work: Send + 'static {
    type Probe: Probe;

    fn probe(&self) -> Self::Probe;
    fn run(self) -> Input;

    /// How many times the time-out its reactors may take.
    fn patience(&self) -> u64 {
        1
    }
}

/// A view of running work from outside.
pub trait Probe: Clone + Send + 'static {
    /// The reactor call under way. This must take no lock, since a signal handler calls it.
    fn running(&self) -> Option<(SignalId, Wave)>;
    fn stuck(&self, reactor: SignalId, wave: Wave, cause: String) -> Input;
}

impl Work for Job {
    type Probe = (JobId, Arc<Progress>);

    fn probe(&self) -> Self::Probe {
        (self.id(), self.progress())
    }

    fn patience(&self) -> u64 {
        Job::patience(self)
    }

    fn run(self) -> Input {
        let start = Instant::now();
        let mut done = Job::run(self);
        done.took_us = start.elapsed().as_micros() as Micros;
        Input::Done(done)
    }
}

impl Probe for (JobId, Arc<Progress>) {
    fn running(&self) -> Option<(SignalId, Wave)> {
        self.1.running()
    }

    fn stuck(&self, reactor: SignalId, wave: Wave, cause: String) -> Input {
        Input::Stuck { job: self.0, reactor, wave, cause }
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
    thread: JoinHandle<()>,
    desk: Arc<Desk<P>>,
    /// The job and reactor call seen at the last look, and for how long they have been seen.
    seen: Option<(u64, SignalId, Wave)>,
    seen_for_us: Micros,
    /// The thread's time on a processor at the last look.
    ran_us: Micros,
}

/// What a worker shares with the watchdog.
struct Desk<P> {
    /// The running job, with its serial number and patience. Whoever takes it out reports it as done or as stuck.
    job: Mutex<Option<(u64, u64, P)>>,
    guard: Guard,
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
            None if self.workers.len() < self.workers_max => self.hire()?,
            None => {}
        }
        Ok(())
    }

    fn hire(&mut self) -> io::Result<()> {
        let desk = Arc::new(Desk { job: Mutex::new(None), guard: Guard::new(self.mailbox.clone(), STACK_BYTES) });
        let (own_desk, queue, mailbox) = (desk.clone(), self.queue.clone(), self.mailbox.clone());
        let (name, niceness) = (if self.niceness > 0 { "replays" } else { "reactors" }, self.niceness);
        let run = move || {
            lower_priority(niceness);
            work(&own_desk, &queue, &mailbox)
        };
        match spawn_vital(named(name).stack_size(STACK_BYTES), run) {
            Ok(thread) => self.workers.push(Worker { thread, desk, seen: None, seen_for_us: 0, ran_us: 0 }),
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
    ///
    /// Time is counted in looks rather than read from the clock, so a pause of the whole process counts as one look.
    pub fn watch(&mut self, now: Micros, inputs: &mut Vec<Input>) -> io::Result<()> {
        let is_due = self.watch_at <= now;
        if !is_due && !self.workers.iter().any(|worker| worker.desk.guard.crash().is_some()) {
            return Ok(());
        }
        let (before, elapsed_us) = (inputs.len(), if is_due { WATCH_EVERY_US } else { 0 });
        self.workers.retain_mut(|worker| worker.look(elapsed_us, self.timeout_us).map(|it| inputs.push(it)).is_none());
        for _ in before..inputs.len() {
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
        let mut job = self.desk.job.lock();
        // Read first: after a crash, the reactor that runs no longer changes.
        let crash = self.desk.guard.crash();
        let (serial, patience, probe) = job.as_ref()?;
        let timeout_us = timeout_us.saturating_mul(*patience);
        let (reactor, wave) = probe.running()?;
        let call = Some((*serial, reactor, wave));
        let before_us = std::mem::replace(&mut self.ran_us, guard::processor_time_us(&self.thread));
        let charged_us = charged_us(elapsed_us, self.ran_us.saturating_sub(before_us));
        self.seen_for_us = if self.seen == call { self.seen_for_us + charged_us } else { 0 };
        self.seen = call;
        let cause = match crash {
            Some(cause) => cause.to_string(),
            None if self.seen_for_us >= timeout_us => {
                self.desk.guard.put_to_sleep(&self.thread);
                format!("the reactor ran for more than {} ms in one wave", timeout_us / 1_000)
            }
            None => return None,
        };
        job.take().map(|(.., probe)| probe.stuck(reactor, wave, cause))
    }
}

/// Waiting for a busy processor is not the reactor's fault. One that did not run at all waits for something else.
fn charged_us(elapsed_us: Micros, ran_us: Micros) -> Micros {
    if ran_us == 0 { elapsed_us } else { ran_us.clamp(elapsed_us / STARVED_FACTOR, elapsed_us) }
}

fn work<W: Work>(desk: &Desk<W::Probe>, queue: &Mutex<Queue<W>>, mailbox: &Mailbox) {
    let mut next = next_or_enlist(queue);
    for serial in 0.. {
        let work = next.unwrap_or_else(|| wait_for_work(queue));
        let probe = work.probe();
        *desk.job.lock() = Some((serial, work.patience(), probe.clone()));
        let done = desk.guard.protect(&|| probe.running().is_some(), || work.run());
        if desk.job.lock().take().is_none() {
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
