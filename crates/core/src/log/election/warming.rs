//! Keeps the heir of a large cluster ready, so that its first waves wait for no dial and no slow start.
//!
//! Connections last, so they are made early. Linux closes a window that is idle, so those are opened only when the leader
//! is missed, or hands over.

use super::Voter;
use crate::protocol::message::Message;
use crate::protocol::view::ClusterState;
use crate::types::Micros;
use crate::types::timeout::{OPERATION_US, TICK_US};

/// The heir has called on all members within so many ticks.
const ROUND_TICKS: usize = 200;
/// A root's padding is at most what the leader has lately saved in this time, which is about the backlog to come.
const PADDED_US: usize = 250_000;
const ALL_BYTES_MAX: usize = 2 << 20;
/// What a new connection may send in its first round trip. Each further one doubles it.
const FIRST_WINDOW_BYTES: usize = 14_600;
/// From the keepers' word that the leader is missed until the heir's first wave.
pub const VACANCY_US: Micros = 100_000;
/// The longest that a leader which hands over leads on for this.
pub const HANDOVER_US_MAX: Micros = 200_000;

impl<'a> Voter<'a> {
    fn state_to_warm(&self) -> Option<&'a ClusterState> {
        self.follower.current().filter(|it| self.cx.spares_live_path() && it.view.has_relays)
    }

    /// Calls on a few nodes in each tick, unless it has lately heard from them. Keepers call each other, and the first calls all.
    pub(super) fn keep_in_touch(&mut self) {
        let Some(ClusterState { view, .. }) = self.state_to_warm() else { return };
        let nodes = match view.keepers.iter().position(|&keeper| keeper == self.cx.me) {
            None | Some(0) => return,
            Some(1) => &view.up,
            Some(_) => &view.keepers,
        };
        let now_us = self.cx.mono_us();
        let next = nodes.iter().skip((now_us / TICK_US) as usize % nodes.len().clamp(1, ROUND_TICKS));
        let lately_us = now_us.saturating_sub(OPERATION_US / 2).max(1);
        for &node in next.step_by(ROUND_TICKS) {
            let net = &self.cx.bus.net;
            if node != self.cx.me && !net.has_heard_since(node, lately_us) && !net.is_stalled(node) {
                self.cx.send(node, Message::Padding(Default::default()));
            }
        }
    }

    /// Sends each of its future roots as much as will have passed within this time. Returns whether it sent any.
    pub(super) fn warm_links(&mut self, within_us: Micros) -> bool {
        let (Some(cluster_state), Some(roster)) = (self.state_to_warm(), self.store.roster()) else { return false };
        let (groups, cx, mut sent) = (cluster_state.groups_under(roster, self.cx.me), &mut *self.cx, 0);
        let most =
            (cx.tempo.bytes_per_s.saturating_mul(PADDED_US) / 1_000_000).min(ALL_BYTES_MAX / groups.len().max(1));
        for root in groups.roots().filter(|_| most > FIRST_WINDOW_BYTES) {
            let rounds = cx.bus.net.round_trip_us(root).map_or(0, |us| within_us / us.max(1)).min(16);
            let bytes = most.min(FIRST_WINDOW_BYTES * ((2 << rounds) - 1));
            cx.send(root, Message::Padding(vec![0; bytes].into()));
            sent += bytes;
        }
        if sent > 0 {
            cx.debug("links_warmed", format!("with {sent} bytes"));
        }
        sent > 0
    }
}
