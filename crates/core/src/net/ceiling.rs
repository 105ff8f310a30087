//! Keeps bulk from queueing in the sockets of a slow link, where heartbeats would wait behind it.
//!
//! What has left cannot be taken back, so the ceiling starts low, and rises only to what the link has carried in the
//! time that bulk may take. It falls whenever bulk takes longer.
//!
//! Once a link has proved fast, lateness is no longer enough, since a peer may only be busy. Such a peer acknowledges
//! all that it was sent at once. If it has answered, and what left long ago has still not reached it, the queue is on
//! the link.

use super::channel::SEGMENT_BYTES_MIN;
use crate::types::Micros;
use crate::types::timeout::BURST_US;
use crate::types::window::Window;

/// Beside two round trips.
pub const QUEUE_US_MAX: Micros = 4 * BURST_US;
const FIRST_BYTES: usize = 2 * SEGMENT_BYTES_MIN;

pub struct Ceiling {
    /// The most bulk that may be on its way, while that is less than usual.
    bytes: Option<usize>,
    carried: Window,
}

/// The bulk that an acknowledgement is for.
#[derive(Clone, Copy, Default)]
pub struct Arrived {
    pub bytes: usize,
    /// How long it took, and how long bulk may take on that path.
    pub took_us: Micros,
    pub allowed_us: Micros,
    /// Whether the bulk after it is overdue.
    pub leaves_queue: bool,
}

impl Default for Ceiling {
    fn default() -> Self {
        Self { bytes: Some(FIRST_BYTES), carried: Window::default() }
    }
}

impl Ceiling {
    pub fn on_arrived(&mut self, arrived: Arrived, usual: usize, now_us: Micros) {
        let Arrived { bytes, took_us, allowed_us, leaves_queue } = arrived;
        // One acknowledgement shows no rate, so this one counts only from the next on.
        let (limit, carried) = (self.limit(usual), self.carried.bytes(now_us));
        self.carried.count(now_us, bytes, allowed_us);
        let is_queued = leaves_queue || (self.bytes.is_some() && took_us > allowed_us);
        let next = if is_queued { limit.saturating_sub(bytes) } else { carried.clamp(limit, limit + bytes) };
        self.bytes = (next < usual).then_some(next.max(SEGMENT_BYTES_MIN));
    }

    /// Whether bulk has lately come near it, and so may have delayed the rest.
    pub fn is_approached(&self, now_us: Micros) -> bool {
        self.bytes.is_some_and(|bytes| self.carried.bytes(now_us) > bytes / 4)
    }

    pub fn limit(&self, usual: usize) -> usize {
        self.bytes.map_or(usual, |bytes| bytes.min(usual))
    }
}
