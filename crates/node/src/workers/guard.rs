//! Keeps the process alive when a reactor overflows its stack or aborts, and stops one that never returns.
//!
//! In each case a signal handler puts that one thread to sleep for good. Nothing is unwound or freed, so no other
//! thread can see a broken value, but a lock that the reactor held stays held. That is why programs use an allocator
//! that takes no lock on ordinary calls. Any other fault is a bug that may have damaged memory, and ends the process.

#![allow(unsafe_code)]

use crate::mailbox::Mailbox;
use libc::{SIGABRT, SIGSEGV, c_int, c_void, siginfo_t};
use std::cell::Cell;
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::{mem, ptr};
pub use wavefront_graph::guard::RUN_STACK_BYTES as STACK_BYTES;
use wavefront_graph::guard::Stop;

/// How far below a stack's nominal end an overflow may strike.
const STACK_SLACK_BYTES: usize = 1 << 20;
const CRASH_SIGNALS: [c_int; 2] = [SIGSEGV, SIGABRT];

static EARLIER_HANDLERS: OnceLock<[libc::sigaction; 2]> = OnceLock::new();

thread_local! {
    /// Points into the frame of [`Guard::protect`] while that runs, and is null otherwise.
    static PROTECTED: Cell<*const Protected<'static>> = const { Cell::new(ptr::null()) };
}

struct Protected<'a> {
    guard: &'a Guard,
    is_in_reactor: &'a dyn Fn() -> bool,
}

/// The guard of one thread.
pub struct Guard {
    mailbox: Option<Arc<Mailbox>>,
    crashed_by: AtomicI32,
    is_condemned: AtomicBool,
    is_aside: AtomicBool,
    /// Counts the beginnings and the ends of waits.
    waits: AtomicU64,
}

fn with_own_guard(act: impl FnOnce(&Guard)) {
    // SAFETY: `PROTECTED` is null or points to a live frame of this same thread.
    unsafe { PROTECTED.get().as_ref() }.into_iter().zip([act]).for_each(|(protected, act)| act(protected.guard));
}

/// For what a reactor has the node do with locks that other threads need. The thread is not stopped until that is over.
pub fn aside<T>(work: impl FnOnce() -> T) -> T {
    with_own_guard(|guard| guard.is_aside.store(true, SeqCst));
    let outcome = work();
    with_own_guard(|guard| {
        guard.is_aside.store(false, SeqCst);
        if guard.is_condemned.load(SeqCst) {
            sleep_for_good();
        }
    });
    outcome
}

/// For a wait for the disk or the cluster, which is no reactor's fault.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    with_own_guard(|guard| _ = guard.waits.fetch_add(1, SeqCst));
    let outcome = wait();
    with_own_guard(|guard| _ = guard.waits.fetch_add(1, SeqCst));
    outcome
}

impl Guard {
    pub fn new(mailbox: Option<Arc<Mailbox>>) -> Self {
        Self { mailbox, crashed_by: 0.into(), is_condemned: false.into(), is_aside: false.into(), waits: 0.into() }
    }

    /// It grows with each beginning and end of a [wait](waiting).
    pub fn waits(&self) -> u64 {
        self.waits.load(SeqCst)
    }

    pub fn is_waiting(&self) -> bool {
        self.waits() % 2 == 1
    }

    /// Runs `body`. If that crashes while `is_in_reactor`, wakes the mailbox's reader and never returns.
    pub fn protect<T>(&self, is_in_reactor: &dyn Fn() -> bool, body: impl FnOnce() -> T) -> T {
        struct Reset;
        impl Drop for Reset {
            fn drop(&mut self) {
                PROTECTED.set(ptr::null());
            }
        }
        let protected = Protected { guard: self, is_in_reactor };
        let _reset = Reset;
        PROTECTED.set(ptr::from_ref(&protected).cast());
        body()
    }

    pub fn crash(&self) -> Option<Stop> {
        match self.crashed_by.load(SeqCst) {
            0 => None,
            SIGSEGV => Some(Stop::Overflowed),
            _ => Some(Stop::Aborted),
        }
    }

    /// Stops this guard's thread, if it is still inside [`Self::protect`].
    pub fn put_to_sleep(&self, thread: &JoinHandle<()>) {
        self.is_condemned.store(true, SeqCst);
        // SAFETY: a thread that is neither joined nor detached has a valid id, even if it has ended.
        unsafe { libc::pthread_kill(thread.as_pthread_t() as libc::pthread_t, sleep_signal()) };
    }
}

/// How long a thread has been on a processor. One that has ended gives 0.
pub fn processor_time_us(thread: &JoinHandle<()>) -> u64 {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: a thread that is neither joined nor detached has a valid id, and both calls write only to these locals.
    unsafe {
        if libc::pthread_getcpuclockid(thread.as_pthread_t() as libc::pthread_t, &mut clock) == 0 {
            libc::clock_gettime(clock, &mut time);
        }
    }
    // libfaketime can put it below zero.
    (time.tv_sec * 1_000_000 + time.tv_nsec / 1_000).max(0) as u64
}

fn sleep_signal() -> c_int {
    libc::SIGRTMIN() + 1
}

pub fn install_handlers() {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that SA_SIGINFO calls for. The
    // standard library gives each of its threads the spare stack that SA_ONSTACK needs.
    let install = |signal| unsafe {
        let (mut action, mut earlier): (libc::sigaction, libc::sigaction) = (mem::zeroed(), mem::zeroed());
        action.sa_sigaction = on_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigaction(signal, &action, &mut earlier);
        earlier
    };
    EARLIER_HANDLERS.get_or_init(|| {
        install(sleep_signal());
        CRASH_SIGNALS.map(install)
    });
}

/// Uses only atomics and calls that are safe in a signal handler.
extern "C" fn on_signal(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. `PROTECTED` is null or points to a live frame of this same thread.
    let (info, protected) = unsafe { (&*info, PROTECTED.get().as_ref()) };
    let Some(position) = CRASH_SIGNALS.iter().position(|crash| *crash == signal) else {
        if protected.is_some_and(|it| it.guard.is_condemned.load(SeqCst) && !it.guard.is_aside.load(SeqCst)) {
            sleep_for_good();
        }
        return;
    };
    if let Some(protected) = protected.filter(|protected| is_reactor_crash(protected, signal, info)) {
        protected.guard.crashed_by.store(signal, SeqCst);
        protected.guard.mailbox.iter().for_each(|mailbox| mailbox.wake());
        sleep_for_good();
    }
    // SAFETY: this restores what `sigaction` returned. A fault then repeats, and a signal that was sent is sent again.
    unsafe {
        libc::sigaction(signal, EARLIER_HANDLERS.get().map_or(&mem::zeroed(), |all| &all[position]), ptr::null_mut());
        if info.si_code <= 0 {
            libc::raise(signal);
        }
    }
}

fn is_reactor_crash(protected: &Protected, signal: c_int, info: &siginfo_t) -> bool {
    // SAFETY: a fault (a positive code) carries an address, and a signal sent to a thread carries the sender's pid.
    let is_own_doing = unsafe {
        if signal == SIGSEGV && info.si_code > 0 {
            let depth = ptr::from_ref(protected).addr().wrapping_sub(info.si_addr().addr());
            depth <= STACK_BYTES + STACK_SLACK_BYTES
        } else {
            signal == SIGABRT && info.si_code == libc::SI_TKILL && info.si_pid() == libc::getpid()
        }
    };
    is_own_doing && (protected.is_in_reactor)()
}

fn sleep_for_good() -> ! {
    loop {
        // SAFETY: `pause` has no preconditions.
        unsafe { libc::pause() };
    }
}
