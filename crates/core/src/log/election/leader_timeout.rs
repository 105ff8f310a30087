//! How long a beat keeps a leader trusted, and whether a late one was the leader's fault.
//!
//! A beat counts from when it was sent. One that was held up, on a bad link or in a pause of this node, does not show that
//! the leader lives now.

use crate::context::Context;
use crate::protocol::message::Beat;
use crate::types::timeout::Timeout;
use crate::types::{Micros, NodeId, Term};

/// How late a beat may be. The leader's recent lateness adds to it, up to the same again.
pub const PATIENCE: Timeout = Timeout::one_way(320_000);
/// How long it takes to read the newer beats that have queued up behind an old one.
const READING: Timeout = Timeout::one_way(80_000);
/// A delay that lasts is a longer path, or a clock that stood still. It is accepted at this part of the time that passes.
const ACCEPTED_PART: i64 = 10;

#[derive(Default)]
pub struct Vigil {
    /// When the next beat is due. 0 before the first.
    pub beat_due_us: Micros,
    /// The worst of recent beats.
    lateness_us: Micros,
    last_beat: Option<(Term, Beat)>,
    /// This node's clock less the leader's, for the quickest of recent beats.
    offset_us: i64,
    /// Whether the leader itself sent the last so late that others may have given it up.
    pub was_leader_late: bool,
    /// When this node last ran, and until when it may share the leader's lack of a processor.
    ran_us: Micros,
    starved_until_us: Micros,
}

impl Vigil {
    pub fn new(cx: &Context) -> Self {
        Self { ran_us: cx.mono_us(), ..Self::default() }
    }

    pub fn note_running(&mut self, cx: &Context) {
        if cx.since(self.ran_us) > PATIENCE.base_us / 2 {
            self.starved_until_us = cx.mono_us() + 4 * PATIENCE.base_us;
        }
        self.ran_us = cx.mono_us();
    }

    pub fn tick(&mut self) {
        self.lateness_us -= self.lateness_us / 200;
    }

    /// Gives the time until which the leader is now trusted, if it is.
    pub fn on_beat(
        &mut self,
        cx: &Context,
        (leader, term): (NodeId, Term),
        beat: Beat,
        has_leader: bool,
    ) -> Option<Micros> {
        self.note_running(cx);
        let offset_us = cx.mono_us().wrapping_sub(beat.sent_us) as i64;
        match self.last_beat.filter(|&(last_term, _)| last_term == term) {
            Some((_, last)) if beat.sent_us <= last.sent_us => {}
            Some((_, last)) => self.compare(cx, (last, beat), offset_us, has_leader),
            None => (self.last_beat, self.offset_us, self.was_leader_late) = (Some((term, beat)), offset_us, false),
        }
        let delay_us = offset_us.saturating_sub(self.offset_us).max(0) as Micros;
        let due_us = (cx.mono_us() + beat.next_us).saturating_sub(delay_us);
        let until_us = due_us + cx.allow(PATIENCE) + self.lateness_us;
        // A leader that was given up must first be on time, or one that crawls would stay.
        if !has_leader && leader != cx.me && (self.was_leader_late || until_us <= cx.mono_us()) {
            return None;
        }
        self.beat_due_us = due_us;
        Some(until_us.max(cx.mono_us() + cx.allow(READING)))
    }

    fn compare(&mut self, cx: &Context, (last, beat): (Beat, Beat), offset_us: i64, has_leader: bool) {
        let gap_us = beat.sent_us.saturating_sub(last.sent_us);
        let accepted_us = self.offset_us.saturating_add(gap_us as i64 / ACCEPTED_PART);
        self.offset_us = accepted_us.clamp(offset_us.saturating_sub(4 * PATIENCE.base_us as i64), offset_us);
        // Beats that were lost say nothing about how late the leader is.
        let late_us = if beat.serial <= last.serial + 1 { gap_us.saturating_sub(last.next_us) } else { 0 };
        if has_leader {
            self.lateness_us = self.lateness_us.max(late_us).min(PATIENCE.base_us);
        }
        self.was_leader_late = late_us > cx.allow(PATIENCE) && cx.mono_us() > self.starved_until_us;
        self.last_beat.iter_mut().for_each(|(_, kept)| *kept = beat);
    }
}
