//! How much a gateway may have on its way to the leader. All gateways together could bury it within a round trip, before
//! it can tell them anything. So each begins with a part of one small allowance, and gets more only from the leader.

use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{BEHIND, OPERATION_US, Timeout};
use crate::types::window::Window;

/// Twice as much may be on its way to the leader as was lately answered in this time.
const WINDOW: Timeout = Timeout::urgent(200_000);
/// All gateways together begin with this part of a lane's second: 128 KiB by default.
const FIRST_PART: u64 = 64;

#[derive(Default)]
pub struct Share {
    pub answered: Window,
    /// What the present leader has granted, and when.
    granted: Option<(usize, Micros)>,
}

impl Share {
    pub fn on_answered(&mut self, cx: &Context, bytes: usize) {
        self.answered.count(cx.mono_us(), bytes, cx.allow(WINDOW));
    }

    pub fn on_granted(&mut self, cx: &Context, bytes: usize) {
        self.granted = Some((bytes, cx.mono_us()));
    }

    pub fn on_new_leader(&mut self) {
        self.granted = None;
    }

    /// It allows for the backlog of an election, at the rate that the last leader carried.
    pub fn covers(&self, cx: &Context, bytes: usize) -> bool {
        let first = cx.settings.lane_bytes_per_s / FIRST_PART / cx.bus.net.members.len().max(1) as u64;
        let backlog = if cx.is_holding() { self.answered.bytes_before_gap(cx.allow(BEHIND)) } else { 0 };
        bytes as u64 <= first
            || bytes <= 2 * self.answered.bytes(cx.mono_us()).max(backlog)
            || self.granted.is_some_and(|(granted, at_us)| bytes <= granted && cx.since(at_us) < OPERATION_US)
    }
}
