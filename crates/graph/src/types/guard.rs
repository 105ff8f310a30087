//! The one way into an author's code. It catches panics, and shows a watchdog what the thread is doing.
//!
//! Stopping code that hangs or overflows its stack takes threads and signals, which a node has and this crate has not.
//! A node runs its jobs on watched threads, and lends an [`Isolator`] for the calls that other threads make.

#![expect(clippy::disallowed_types, reason = "a watchdog reads the subject from its own thread")]

use crate::types::error::excerpt;
use crate::{Error, PriceBar, Result, SignalId, Stoppage};
use std::any::Any;
use std::cell::Cell;
use std::fmt::{self, Write};
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, OnceLock, mpsc};

/// Free stack for work that may nest. A node's watched threads have more, and a guard around it.
const STACK_BYTES: usize = 24 << 20;
/// What a node gives each call. It is address space, of which only the part in use takes memory.
pub const RUN_STACK_BYTES: usize = 32 << 20;
const NO_SIGNAL: u32 = u32::MAX;

/// What an author's code is called for. Each has its own limit on time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// One run of a reactor, or the check or conversion of one value.
    Run = 1,
    /// Saving, restoring or migrating, which takes as long as the state is large.
    State,
    /// Reading and checking params, and dropping them or a state.
    Setup,
}

/// Why a watchdog stopped a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Overflowed,
    Aborted,
    TimedOut { after_ms: u64 },
}

impl fmt::Display for Stop {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Overflowed => out.write_str("overflowed its stack"),
            Self::Aborted => out.write_str("tried to abort the process"),
            Self::TimedOut { after_ms } => write!(out, "ran for more than {after_ms} ms"),
        }
    }
}

/// What one thread is doing, for a watchdog on another.
pub struct Watch {
    signal: AtomicU32,
    key: AtomicU64,
    has_key: AtomicBool,
    /// A count of the calls so far, above two bits for the [`Activity`].
    call: AtomicU64,
    is_supervised: AtomicBool,
    /// The signal whose next run of an author's code is never to begin.
    halted: AtomicU32,
    /// What it runs for a reader that needs an earlier price.
    price: Mutex<Option<PriceBar>>,
    subject: Mutex<String>,
}

/// One look at a [`Watch`]. Equal ones are of the same call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// The signal that an engine is working on.
    pub signal: Option<SignalId>,
    /// The key that it runs that signal for.
    pub key: Option<u64>,
    /// `None` in Wavefront's own code, which always ends.
    pub activity: Option<Activity>,
    calls: u64,
}

thread_local! {
    static WATCH: Arc<Watch> = Arc::new(Watch {
        signal: NO_SIGNAL.into(),
        key: 0.into(),
        has_key: false.into(),
        call: 0.into(),
        is_supervised: false.into(),
        halted: NO_SIGNAL.into(),
        price: Mutex::default(),
        subject: Mutex::default(),
    });
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

impl Watch {
    pub fn of_this_thread() -> Arc<Self> {
        WATCH.with(Arc::clone)
    }

    /// For a thread that has a watchdog, and so needs no [`Isolator`].
    pub fn supervise_this_thread() -> Arc<Self> {
        WATCH.with(|watch| watch.is_supervised.store(true, Relaxed));
        Self::of_this_thread()
    }

    /// `None` outside reactors and authors' code. It takes no lock, so a signal handler may call it.
    pub fn look(&self) -> Option<Sighting> {
        let (signal, call) = (self.signal.load(Relaxed), self.call.load(Relaxed));
        let activity = [None, Some(Activity::Run), Some(Activity::State), Some(Activity::Setup)][call as usize & 3];
        let signal = (signal != NO_SIGNAL).then_some(SignalId(signal));
        let key = self.has_key.load(Relaxed).then(|| self.key.load(Relaxed));
        (signal.is_some() || activity.is_some()).then_some(Sighting { signal, key, activity, calls: call >> 2 })
    }

    /// Whose code it was last [told of](name_subject), such as `reactor "bill"`.
    pub fn subject(&self) -> String {
        self.subject.try_lock().map_or_else(|_| "a reactor".into(), |subject| subject.clone())
    }

    /// Why the thread was stopped, if it was working out an earlier price for its reader.
    pub fn blame_price(&self, stop: Stop) -> Option<Stoppage> {
        self.price
            .try_lock()
            .ok()?
            .clone()
            .map(|price| Stoppage::of_price(price, format_args!(" {stop} for a time in the past")))
    }

    fn set_price(&self, price: Option<PriceBar>) {
        *self.price.lock().expect("setting it does not panic") = price;
    }

    /// Has the next run for this signal hang, with the whole signal to blame. Unlike a thread that is stopped between
    /// many short calls, one that hangs there holds no lock.
    pub fn halt(&self, signal: Option<SignalId>) {
        self.halted.store(signal.map_or(NO_SIGNAL, |id| id.0), Relaxed);
    }

    #[cold]
    fn hang(&self) -> ! {
        self.has_key.store(false, Relaxed);
        self.set_price(None);
        loop {
            std::thread::park();
        }
    }

    /// Gives what `call` was, unless a call is under way already.
    fn enter(&self, activity: Activity) -> Option<u64> {
        let before = Some(self.call.load(Relaxed)).filter(|call| call & 3 == 0)?;
        self.call.store(before | activity as u64, Relaxed);
        let halted = self.halted.load(Relaxed);
        if halted != NO_SIGNAL && halted == self.signal.load(Relaxed) && activity == Activity::Run {
            self.hang();
        }
        Some(before)
    }

    #[inline(always)]
    pub(crate) fn set_signal(&self, signal: Option<SignalId>) {
        self.signal.store(signal.map_or(NO_SIGNAL, |id| id.0), Relaxed);
    }
}

/// Does some work on behalf of this signal, which is to blame if the thread crashes.
pub(crate) fn on_signal<T>(signal: SignalId, work: impl FnOnce() -> T) -> T {
    let outer = WATCH.with(|watch| watch.signal.swap(signal.0, Relaxed));
    let outcome = work();
    WATCH.with(|watch| watch.signal.store(outer, Relaxed));
    outcome
}

/// Does some work for one key of that signal, which alone is to blame.
#[inline]
pub(crate) fn on_key<T>(key: u64, work: impl FnOnce() -> T) -> T {
    WATCH.with(|watch| {
        watch.key.store(key, Relaxed);
        watch.has_key.store(true, Relaxed);
        let outcome = work();
        watch.has_key.store(false, Relaxed);
        outcome
    })
}

/// For a thread whose work has been given up in the middle.
pub(crate) fn leave_all() {
    WATCH.with(|watch| {
        watch.set_signal(None);
        watch.has_key.store(false, Relaxed);
        watch.set_price(None);
        watch.call.store((watch.call.load(Relaxed) | 3) + 1, Relaxed);
    });
}

/// Names the owner of the code that this thread is about to call, for a watchdog that has no graph to look in.
pub(crate) fn name_subject(role: &str, name: &str) {
    WATCH.with(|watch| {
        let mut subject = watch.subject.lock().expect("writing text does not panic");
        subject.clear();
        let _ = write!(subject, "{role} \"{name}\"");
    });
}

/// Runs an author's kind for another reactor that needs an earlier price, and is not to blame for it.
pub(crate) fn as_a_price<T>(price: PriceBar, work: impl FnOnce() -> T) -> T {
    WATCH.with(|watch| watch.set_price(Some(price)));
    let outcome = work();
    WATCH.with(|watch| watch.set_price(None));
    outcome
}

/// Calls an author's code where a watchdog sees it. A call within another is a part of that one.
pub fn watched<T>(activity: Activity, work: impl FnOnce() -> Result<T>) -> Result<T> {
    watched_if(true, activity, work)
}

/// Wavefront's own code is only [`guarded`].
#[inline(always)]
pub(crate) fn watched_if<T>(is_authors: bool, activity: Activity, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = if is_authors { WATCH.with(|watch| watch.enter(activity)) } else { None };
    // A new leader opens the graph on a thread with less stack than the one that checked it.
    let outcome = if is_authors && activity == Activity::Setup { with_stack(|| guarded(work)) } else { guarded(work) };
    if let Some(before) = before {
        WATCH.with(|watch| watch.call.store(before + 4, Relaxed));
    }
    outcome
}

pub(crate) fn with_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(STACK_BYTES, STACK_BYTES, work)
}

/// For running reactors outside a node, with as much stack as they have there. Nested calls share the spare part.
pub fn with_run_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(RUN_STACK_BYTES, 2 * RUN_STACK_BYTES, work)
}

/// A reactor's panic prints nothing, as it may recur in every wave.
pub(crate) fn silence_guarded_panics() {
    static QUIET_HOOK: Once = Once::new();
    QUIET_HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_GUARDED.get() {
                usual(info);
            }
        }));
    });
}

/// Turns a panic into an error.
#[inline(always)]
pub(crate) fn guarded<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let outer = IS_GUARDED.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(outer);
    outcome.unwrap_or_else(|payload| Err(panic_error(payload)))
}

/// The place of the panic is left out: paths differ between builds, and twins compare values.
#[cold]
fn panic_error(payload: Box<dyn Any + Send>) -> Error {
    if payload.is::<Unreadable>() {
        panic::resume_unwind(payload);
    }
    let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    let error = Error::new(format!("panicked: {}", excerpt(text.unwrap_or("no message"))));
    // Any other payload has an author's `Drop`.
    if text.is_none() {
        std::mem::forget(payload);
    }
    error
}

pub type Errand = Box<dyn FnOnce() + Send>;

/// Runs errands on watched threads.
pub trait Isolator: Send + Sync {
    /// Waits for the errand. It fails with the cause if the thread had to be stopped.
    fn run(&self, errand: Errand) -> Result<(), String>;

    /// The same for work that any writer can bring about, and that must not cost thread after thread.
    fn run_for_a_writer(&self, errand: Errand) -> Result<(), String>;

    /// Does not wait. The errand may be leaked.
    fn run_later(&self, errand: Errand);
}

static ISOLATOR: OnceLock<&'static dyn Isolator> = OnceLock::new();

/// For the rest of the process. Without one, as in the simulator, all is done on the caller's thread.
pub fn set_isolator(isolator: &'static dyn Isolator) {
    ISOLATOR.get_or_init(|| isolator);
}

/// Does work that calls authors' code on a watched thread, and fails if that code hangs or crashes.
pub fn isolate<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    isolate_by(<dyn Isolator>::run, work)
}

/// See [`Isolator::run_for_a_writer`].
pub(crate) fn isolate_for_a_writer<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    isolate_by(<dyn Isolator>::run_for_a_writer, work)
}

fn isolate_by<T: Send + 'static>(
    run: fn(&'static dyn Isolator, Errand) -> Result<(), String>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let Some(&isolator) = ISOLATOR.get().filter(|_| !WATCH.with(|watch| watch.is_supervised.load(Relaxed))) else {
        return Ok(work());
    };
    let (sender, outcome) = mpsc::sync_channel(1);
    run(isolator, Box::new(move || _ = sender.send(panic::catch_unwind(AssertUnwindSafe(work)))))
        .map_err(Error::new)?;
    Ok(outcome.recv().expect("the errand has run").unwrap_or_else(|payload| panic::resume_unwind(payload)))
}

/// Drops what an author's code made. Nothing waits for that, and nothing comes of its failure.
pub(crate) fn dispose<T: Send + 'static>(made: T) {
    if !std::mem::needs_drop::<T>() {
        return;
    }
    let end = move || {
        drop(made);
        Ok(())
    };
    match ISOLATOR.get() {
        // A key's state is dropped in each of its runs, and only that key pays for a fault.
        _ if WATCH.with(|watch| watch.has_key.load(Relaxed)) => _ = watched(Activity::Run, end),
        Some(isolator) => isolator.run_later(Box::new(|| {
            name_subject("type", std::any::type_name::<T>());
            let _ = watched(Activity::Setup, end);
        })),
        None => _ = guarded(end),
    }
}

/// Why a page could not be read. Unlike a panic, it must never become a signal's value.
pub(crate) struct Unreadable(pub String);
