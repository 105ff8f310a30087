//! How much a gateway sends the leader unasked. The gateways of a large cluster could bury it within a round trip, before
//! it can tell them anything. So each has a share of its lane, and past that holds a writer's batches and asks who owns it.

use crate::context::Context;
use crate::types::timeout::{BEHIND, TICK_US, Timeout};
use crate::types::window::Window;

/// As much may be on its way to the leader as was lately answered in this time.
const WINDOW: Timeout = Timeout::urgent(200_000);
/// All gateways together begin with this many seconds of the lane.
const LANE_SECONDS: u64 = 2;

#[derive(Default)]
pub struct Share {
    pub answered: Window,
    offered: Window,
}

impl Share {
    pub fn on_offered(&mut self, cx: &Context, bytes: usize) {
        self.offered.count(cx.mono_us(), bytes, TICK_US);
    }

    pub fn on_answered(&mut self, cx: &Context, bytes: usize) {
        self.answered.count(cx.mono_us(), bytes, cx.allow(WINDOW));
    }

    pub fn offered_bytes_per_s(&self, cx: &Context) -> u64 {
        self.offered.bytes_in(cx.mono_us(), 1_000_000) as u64
    }

    /// The share grows with what the leader answers, and allows for the backlog of an election.
    pub fn covers(&self, cx: &Context, bytes: usize) -> bool {
        let least = LANE_SECONDS.saturating_mul(cx.settings.lane_bytes_per_s) / cx.bus.net.members.len().max(1) as u64;
        let held = if cx.is_holding() { self.answered.bytes_before_gap(cx.allow(BEHIND)) } else { 0 };
        !cx.bus.net.slack.is_large_cluster()
            || bytes as u64 <= least
            || bytes <= 2 * self.answered.bytes(cx.mono_us()).max(held)
    }
}
