//! Notices that the whole process has stood still, however long its own work takes.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const BEAT_EVERY: Duration = Duration::from_millis(50);

/// The last beat, and the longest time between two.
pub struct Pauses(Arc<Mutex<(Instant, Duration)>>);

impl Pauses {
    /// Its thread ends when it is dropped.
    pub fn watch() -> Self {
        let beats = Arc::new(Mutex::new((Instant::now(), Duration::ZERO)));
        let watched = Arc::downgrade(&beats);
        std::thread::spawn(move || {
            while watched.upgrade().map(|beats| Self(beats).longest()).is_some() {
                std::thread::sleep(BEAT_EVERY);
            }
        });
        Self(beats)
    }

    pub fn longest(&self) -> Duration {
        let (last, longest) = &mut *self.0.lock().expect("no holder panics");
        *longest = std::mem::replace(last, Instant::now()).elapsed().max(*longest);
        *longest
    }
}
