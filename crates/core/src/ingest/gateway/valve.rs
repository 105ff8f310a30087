//! Keeps a gateway from sending a shard more than it takes. A batch that the primary refuses has filled its link already.

use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{MEMORY_US, Timeout};
use crate::types::window::Capacity;

/// A question is to be answered in this time, well before it is asked again.
const ANSWER: Timeout = Timeout::round_trip(500_000);
const BYTES_MIN: usize = 16 << 10;

/// It is wide open until the shard refuses or is slow.
#[derive(Default)]
pub struct Valve {
    /// How much may be unanswered, and when there was last cause for a limit.
    limit: Option<(usize, Micros)>,
}

impl Valve {
    pub fn admits(&self, cx: &Context, unanswered_bytes: usize) -> bool {
        self.limit(cx).is_none_or(|(bytes, _)| unanswered_bytes <= bytes.max(BYTES_MIN))
    }

    /// `load_bytes` were unanswered once the question was made.
    pub fn on_answer(&mut self, cx: &Context, load_bytes: usize, took_us: Micros, is_overloaded: bool) {
        let shown = Capacity::shown_by(load_bytes, took_us, cx.allow(ANSWER)).bytes;
        self.limit = match is_overloaded || shown < load_bytes {
            true => Some((shown.min(load_bytes / 2), cx.mono_us())),
            false => self.limit(cx).map(|(bytes, since_us)| (bytes.max(shown.min(2 * load_bytes)), since_us)),
        };
    }

    fn limit(&self, cx: &Context) -> Option<(usize, Micros)> {
        self.limit.filter(|&(_, since_us)| cx.since(since_us) < MEMORY_US)
    }
}
