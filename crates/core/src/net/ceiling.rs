//! Keeps bulk from queueing in the sockets of a slow link, where heartbeats would wait behind it.
//!
//! A peer that was only busy acknowledges all that it was sent at once. If it has answered, and what left long ago has
//! still not reached it, the queue is on the link.

use crate::types::Micros;
use crate::types::timeout::BURST_US;

/// Beside two round trips.
pub const QUEUE_US_MAX: Micros = 4 * BURST_US;
const BYTES_MIN: usize = 32 << 10;

/// The most bulk that may be on its way, while that is less than usual.
#[derive(Default)]
pub struct Ceiling(Option<usize>);

/// The bulk that an acknowledgement is for.
#[derive(Clone, Copy, Default)]
pub struct Arrived {
    pub bytes: usize,
    /// Whether the bulk after it is overdue.
    pub leaves_queue: bool,
}

impl Ceiling {
    pub fn on_arrived(&mut self, Arrived { bytes, leaves_queue }: Arrived, usual: usize) {
        let next = if leaves_queue { self.limit(usual).saturating_sub(bytes) } else { self.limit(usual) + bytes / 2 };
        self.0 = (next < usual).then_some(next.max(BYTES_MIN));
    }

    pub fn limit(&self, usual: usize) -> usize {
        self.0.map_or(usual, |bytes| bytes.min(usual))
    }
}
