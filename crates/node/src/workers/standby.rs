//! Lets the node's thread run brief jobs itself, which spares two wake-ups for each.
//!
//! Nobody can know that a job will be brief: one new price may reprice a month. So the thread lays the driver down while it
//! runs one. If it lies there too long, a new thread goes on with it, and the old one ends with its job.

use super::guard::processor_time_us;
use super::{BACKGROUND_NICENESS, Work};
use crate::mailbox::{Mailbox, Message};
use crate::process::{named, spawn_vital};
use parking_lot::{Condvar, Mutex};
use rustix::process::Pid;
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use wavefront_core::{Input, Manners, Micros};

/// As a main thread has. No author's code runs here, and each stack counts toward a limit on the process's data.
const STACK_BYTES: usize = 8 << 20;
/// A job that computes holds up the node for twice this at most.
const LOOK_EVERY: Duration = Duration::from_millis(3);
/// One that has had less of a processor between two looks most likely waits for one, as a new thread would have to.
const RAN_US_MIN: Micros = 1_000;
const LOOKS_MAX: u32 = 8;

/// The driver, or a stand-in for it in tests.
pub trait Turns: Send + 'static {
    type Work: Work;
    type End: Send;

    fn turn(&mut self) -> Option<Self::End>;
    fn next_brief(&mut self) -> Option<Self::Work>;
    fn on_done(&mut self, done: Input);
}

struct SharedTurns<D: Turns> {
    state: Mutex<TurnState<D>>,
    call: Condvar,
    mailbox: Arc<Mailbox>,
}

struct TurnState<D: Turns> {
    /// With the thread that runs a job meanwhile.
    laid_down: Option<(Box<D>, Pid, Option<Manners>)>,
    jobs: u64,
    is_watched: bool,
    end: Option<(Box<D>, D::End)>,
}

/// A thread that has lost the driver, and the time on a processor from which it gets a low priority.
struct Relieved(JoinHandle<()>, Pid, Micros);

/// Takes turns until one ends it all. The calling thread stands by.
pub fn run_turns<D: Turns>(driver: D, mailbox: Arc<Mailbox>) -> io::Result<(Box<D>, D::End)> {
    let state = Mutex::new(TurnState { laid_down: None, jobs: 0, is_watched: false, end: None });
    let shared = Arc::new(SharedTurns { state, call: Condvar::new(), mailbox });
    let start = |driver| {
        let shared = shared.clone();
        spawn_vital(named("node").stack_size(STACK_BYTES), move || take_turns(driver, &shared))
    };
    let (mut thread, mut relieved) = (start(Box::new(driver))?, Vec::<Relieved>::new());
    let (mut seen, mut looks, mut ran_us) = (0, 0, 0);
    loop {
        let mut state = shared.state.lock();
        if let Some(end) = state.end.take() {
            return Ok(end);
        }
        let is_same_job = std::mem::replace(&mut seen, state.jobs) == state.jobs;
        let before_us = std::mem::replace(&mut ran_us, processor_time_us(&thread));
        looks = if is_same_job { looks + 1 } else { 0 };
        let is_long = looks >= LOOKS_MAX || (is_same_job && ran_us >= before_us + RAN_US_MIN);
        if let Some((driver, id, manners)) = state.laid_down.take_if(|_| is_long) {
            drop(state);
            let old = std::mem::replace(&mut thread, start(driver)?);
            let until_us = manners.filter(|it| it.yields_at_once).map(|it| ran_us + it.turn_us);
            relieved.extend(until_us.map(|until_us| Relieved(old, id, until_us)));
            continue;
        }
        state.is_watched = !is_same_job || state.laid_down.is_some() || !relieved.is_empty();
        match state.is_watched {
            true => _ = shared.call.wait_for(&mut state, LOOK_EVERY),
            false => shared.call.wait(&mut state),
        }
        drop(state);
        relieved.retain(Relieved::has_turn_left);
    }
}

impl Relieved {
    fn has_turn_left(&self) -> bool {
        let Self(thread, id, until_us) = self;
        if thread.is_finished() || processor_time_us(thread) < *until_us {
            return !thread.is_finished();
        }
        if let Err(error) = rustix::process::setpriority_process(Some(*id), BACKGROUND_NICENESS) {
            tracing::debug!(%error, "cannot lower a thread's priority");
        }
        false
    }
}

fn take_turns<D: Turns>(mut driver: Box<D>, shared: &SharedTurns<D>) {
    let own = rustix::thread::gettid();
    loop {
        while let Some(work) = driver.next_brief() {
            let mut state = shared.state.lock();
            (state.laid_down, state.jobs) = (Some((driver, own, work.manners())), state.jobs + 1);
            if !std::mem::replace(&mut state.is_watched, true) {
                shared.call.notify_one();
            }
            drop(state);
            let done = work.run();
            let Some((back, ..)) = shared.state.lock().laid_down.take_if(|(_, thread, _)| *thread == own) else {
                return shared.mailbox.send(Message::Input(done));
            };
            driver = back;
            driver.on_done(done);
        }
        if let Some(end) = driver.turn() {
            shared.state.lock().end = Some((driver, end));
            shared.call.notify_one();
            return;
        }
    }
}
