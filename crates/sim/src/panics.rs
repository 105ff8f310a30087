//! Turns a panic on a simulator's thread into text, and keeps it off the terminal.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::cell::{Cell, RefCell};
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static CATCHING: Cell<bool> = const { Cell::new(false) };
    static LATEST: RefCell<Option<(String, Backtrace)>> = const { RefCell::new(None) };
}

/// Also silences the panics that are caught further in, as those of reactors are.
pub(crate) fn catch<T>(run: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !CATCHING.get() {
                return previous(info);
            }
            let place = info.location().map(ToString::to_string).unwrap_or_default();
            let text = format!("panicked at {place}: {}", info.payload_as_str().unwrap_or("").replace('\n', " "));
            LATEST.set(Some((text, Backtrace::capture())));
        }));
    });
    let outer = CATCHING.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(run));
    CATCHING.set(outer);
    outcome.map_err(|_| match LATEST.take() {
        Some((text, trace)) if trace.status() == BacktraceStatus::Captured => format!("{text}\n{trace}"),
        Some((text, _)) => text,
        None => "panicked".to_string(),
    })
}
