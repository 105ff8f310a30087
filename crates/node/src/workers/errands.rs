//! Watched threads for authors' code that no job calls: a client's request, the founding, and the end of a state.
//!
//! The caller waits, and is the watchdog meanwhile.

use super::guard::{self, Guard, STACK_BYTES};
use super::watchdog::{Limits, WATCH_EVERY_US, Watchdog};
use crate::process::{named, spawn_vital};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use wavefront_core::{Micros, PATIENCE};
use wavefront_graph::guard::{Errand, Isolator, Watch, set_isolator};

/// A thread that is stopped keeps its memory. So writers can cost only so many, and as many go to `Drop`.
const LOST_THREADS_MAX: u32 = 16;

static ERRANDS: Errands = Errands::new();

/// From now on, authors' code that this process calls outside jobs is stopped if it hangs or crashes.
pub fn guard_authors_code(reactor_timeout_ms: u64) {
    guard::install_handlers();
    ERRANDS.timeout_us.store(reactor_timeout_ms.saturating_mul(1_000), Relaxed);
    set_isolator(&ERRANDS);
}

struct Errands {
    timeout_us: AtomicU64,
    idle: Mutex<Vec<Helper>>,
    lost_to_writers: AtomicU32,
    /// Those that nobody waits for, and whether a thread is seeing to them.
    later: Mutex<(VecDeque<Errand>, bool)>,
    janitor: OnceLock<Option<Sender<()>>>,
}

struct Helper {
    watchdog: Watchdog,
    guard: Arc<Guard>,
    watch: Arc<Watch>,
    errands: Sender<Errand>,
    done: Receiver<()>,
}

impl Helper {
    fn hire() -> io::Result<Self> {
        let (guard, (errands, given), (report, done)) = (Arc::new(Guard::new(None)), channel::<Errand>(), channel());
        let (own_guard, (introduce, introduced)) = (guard.clone(), channel());
        let thread = spawn_vital(named("errands").stack_size(STACK_BYTES), move || {
            let watch = Watch::supervise_this_thread();
            let _ = introduce.send(watch.clone());
            for errand in given {
                own_guard.protect(&|| watch.look().is_some(), errand);
                let _ = report.send(());
            }
        })?;
        let watch = introduced.recv().map_err(io::Error::other)?;
        Ok(Self { watchdog: Watchdog::new(thread), guard, watch, errands, done })
    }
}

impl Errands {
    const fn new() -> Self {
        Self {
            timeout_us: AtomicU64::new(Micros::MAX),
            idle: Mutex::new(Vec::new()),
            lost_to_writers: AtomicU32::new(0),
            later: Mutex::new((VecDeque::new(), false)),
            janitor: OnceLock::new(),
        }
    }

    fn next_for_later(&self) -> Option<Errand> {
        let (errands, is_seen_to) = &mut *self.later.lock();
        *is_seen_to = !errands.is_empty();
        errands.pop_front()
    }

    /// Sees to the errands for later whenever it is called, until it has lost too many threads to them.
    fn tidy_up(&'static self, calls: Receiver<()>) {
        let mut lost = 0;
        for () in calls {
            let all = || std::iter::from_fn(|| self.next_for_later());
            while lost < LOST_THREADS_MAX
                && let Err(cause) = self.run(Box::new(move || all().for_each(|errand| errand())))
            {
                tracing::warn!(event = %"drop_stuck", "a state or params could not be dropped: {cause}");
                lost += 1;
            }
            if lost == LOST_THREADS_MAX {
                all().for_each(std::mem::forget);
            }
        }
    }
}

impl Isolator for Errands {
    fn run(&self, errand: Errand) -> Result<(), String> {
        let idle = self.idle.lock().pop();
        let mut helper = idle.map_or_else(Helper::hire, Ok).map_err(|error| format!("no thread to run it: {error}"))?;
        let run_us = self.timeout_us.load(Relaxed);
        let limits = Limits { run_us, state_us: None, setup_us: Some(run_us.saturating_mul(PATIENCE)) };
        helper.errands.send(errand).expect("a helper never ends");
        while helper.done.recv_timeout(Duration::from_micros(WATCH_EVERY_US)).is_err() {
            if let Some((_, stop)) = helper.watchdog.look((&helper.guard, &helper.watch), WATCH_EVERY_US, limits) {
                return Err(format!("the code of {} {stop}", helper.watch.subject()));
            }
        }
        self.idle.lock().push(helper);
        Ok(())
    }

    fn run_for_a_writer(&self, errand: Errand) -> Result<(), String> {
        if self.lost_to_writers.load(Relaxed) >= LOST_THREADS_MAX {
            let remedy = "so this node takes no more of them: mend the code, and restart the node";
            return Err(format!("{LOST_THREADS_MAX} values of custom types have hung or crashed their code, {remedy}"));
        }
        self.run(errand).inspect_err(|_| _ = self.lost_to_writers.fetch_add(1, Relaxed))
    }

    fn run_later(&self, errand: Errand) {
        let janitor = self.janitor.get_or_init(|| {
            let (call, calls) = channel();
            spawn_vital(named("janitor"), || ERRANDS.tidy_up(calls)).ok().map(|_| call)
        });
        let Some(janitor) = janitor else { return errand() };
        let (errands, is_seen_to) = &mut *self.later.lock();
        errands.push_back(errand);
        if !std::mem::replace(is_seen_to, true) {
            let _ = janitor.send(());
        }
    }
}
