//! How long a beat keeps a leader trusted, and whether a late one was the leader's fault or this node's own.

use crate::context::Context;
use crate::timeout::Timeout;
use crate::wire::Beat;
use crate::{Micros, NodeId};

/// How late a beat may be. Recent lateness adds to it, up to the same again.
pub const PATIENCE: Timeout = Timeout::one_way(320_000);
/// A node that was not run for this long has stood still, and what it reads next may be as old.
const STANDSTILL_US: Micros = 150_000;
/// Standstills closer together than this are no pause, but a lack of processor time that the leader may share.
const STARVED_US: Micros = 3_000_000;
/// How long it takes to read what has queued up meanwhile.
const WAKING: Timeout = Timeout::one_way(80_000);

#[derive(Default)]
pub struct Vigil {
    /// When the next beat is due. 0 before the first.
    pub beat_due_us: Micros,
    /// The worst of recent beats.
    lateness_us: Micros,
    /// With its sender, and when it reached this machine.
    last_beat: Option<(NodeId, Beat, Micros)>,
    /// Whether the leader itself sent that one so late that others may have given it up.
    pub was_leader_late: bool,
    /// When this node last ran, and when it last woke from a standstill.
    ran_us: Micros,
    woke_us: Micros,
    /// Until when its machine counts as starved: it has stood still twice in a short time.
    starved_until_us: Micros,
}

impl Vigil {
    pub fn new(cx: &Context) -> Self {
        Self { ran_us: cx.mono_us(), ..Self::default() }
    }

    pub fn note_running(&mut self, cx: &Context) {
        if cx.since(self.ran_us) > STANDSTILL_US {
            if self.woke_us > 0 && cx.since(self.woke_us) < STARVED_US {
                self.starved_until_us = cx.mono_us() + STARVED_US;
            }
            self.woke_us = cx.mono_us();
        }
        self.ran_us = cx.mono_us();
    }

    pub fn tick(&mut self) {
        self.lateness_us -= self.lateness_us / 200;
    }

    /// Gives the time until which the leader is now trusted, if it is.
    pub fn on_beat(&mut self, cx: &Context, leader: NodeId, beat: Beat, has_leader: bool) -> Option<Micros> {
        self.note_running(cx);
        let arrived_us = self.judge(cx, leader, &beat, has_leader);
        self.last_beat = Some((leader, beat, arrived_us));
        // A leader that was given up for its own lateness must first be on time, or one that crawls would stay.
        if !has_leader && leader != cx.me && self.was_leader_late {
            return None;
        }
        self.beat_due_us = arrived_us + beat.next_us;
        Some((self.beat_due_us + cx.allow(PATIENCE) + self.lateness_us).max(cx.mono_us() + cx.allow(WAKING)))
    }

    /// Compares a beat with the one before, and gives the time at which it reached this machine.
    fn judge(&mut self, cx: &Context, leader: NodeId, beat: &Beat, has_leader: bool) -> Micros {
        let before = self.last_beat.filter(|&(from, last, _)| from == leader && last.serial <= beat.serial);
        let Some((_, last, last_us)) = before else {
            self.was_leader_late = false;
            return cx.mono_us();
        };
        let (gap_us, is_next) = (beat.sent_us.saturating_sub(last.sent_us), beat.serial <= last.serial + 1);
        let is_starved = cx.mono_us() < self.starved_until_us;
        // A beat that has waited through a standstill of this node does not show that the leader lives now.
        let has_waited = has_leader && !is_starved && cx.since(self.woke_us) < WAKING.base_us;
        let arrived_us = if has_waited { cx.mono_us().min(last_us + gap_us) } else { cx.mono_us() };
        // Beats that were lost say nothing about how late they can be.
        if has_leader && is_next {
            self.lateness_us = self.lateness_us.max(arrived_us.saturating_sub(self.beat_due_us)).min(PATIENCE.base_us);
        }
        if gap_us > 0 {
            let has_watched = !is_starved && self.woke_us < last_us;
            self.was_leader_late = has_watched && is_next && gap_us > last.next_us + cx.allow(PATIENCE);
        }
        arrived_us
    }
}
