//! Tells a busy leader from a lost one, in a large cluster. None of this bears on safety.
//!
//! A keeper whose heartbeat is late *knocks*: it sends the leader empty packets. The leader's kernel acknowledges those
//! even while its node waits for a core or is in a long turn, and that is the *pulse*. Keepers bid soon only if there is
//! none. All other nodes just stop turning keepers' bids away, and bid themselves only once the leader counts as stuck.

use crate::context::{Context, Output};
use crate::net::LINKS_MAX;
use crate::types::timeout::{ROUND_TRIP_US_MAX, Timeout};
use crate::types::{Micros, NodeId};
use std::collections::VecDeque;

/// How late a heartbeat may be while the leader's machine answers.
const STUCK: Timeout = Timeout::one_way(700_000);
/// A kernel may hold an acknowledgement back for this long, or for a round trip if that is longer.
const ACK_HELD_US: Micros = 50_000;
/// The machine may be silent for this long on top. A host's stall of 60 ms fits in, beside the wait for the next knock.
const SILENCE: Timeout = Timeout::urgent(80_000);
const FIRST_KNOCK_US: Micros = 5_000;
const KNOCK_US: Micros = 15_000;
/// A heartbeat that was this late is logged.
const NOTABLE_US: Micros = 140_000;

#[derive(Default)]
pub(super) struct Pulse {
    /// When the leader counts as stuck. 0 where no pulse is taken.
    stuck_us: Micros,
    watch: Option<PulseWatch>,
    /// The longest recent silence of a machine that then answered again.
    longest_us: Micros,
}

/// A keeper's, from one heartbeat to the next.
struct PulseWatch {
    leader: NodeId,
    due_us: Micros,
    knock_us: Micros,
    /// The knocks since the machine last answered, and for how long the first may go unanswered.
    unanswered_us: VecDeque<Micros>,
    allowed_us: Micros,
    /// This node has stood still, and must first hear what came meanwhile.
    catching_up_us: Micros,
}

impl Pulse {
    pub fn on_heartbeat(&mut self, cx: &mut Context, leader: NodeId, due_us: Micros, is_keeper: bool) {
        self.on_felt(cx, leader, 0);
        let late_us = self.watch.as_ref().filter(|it| it.leader == leader).map_or(0, |it| cx.since(it.due_us));
        if late_us > NOTABLE_US {
            let silent_ms = self.longest_us / 1000;
            cx.info("leader_late", format!("by {} ms; of late its machine was silent for {silent_ms}", late_us / 1000));
        }
        let is_taken = (cx.bus.net.members.len() > LINKS_MAX || cx.spares_live_path()) && leader != cx.me;
        self.stuck_us = if is_taken { due_us + cx.allow(STUCK) } else { 0 };
        let (knock_us, (unanswered_us, allowed_us, catching_up_us)) = (due_us + FIRST_KNOCK_US, Default::default());
        let watch = PulseWatch { leader, due_us, knock_us, unanswered_us, allowed_us, catching_up_us };
        self.watch = (is_taken && is_keeper).then_some(watch);
    }

    /// The machine last answered so long ago.
    pub fn on_felt(&mut self, cx: &Context, from: NodeId, age_us: Micros) {
        let Some(watch) = self.watch.as_mut().filter(|watch| watch.leader == from) else { return };
        let felt_us = cx.mono_us().saturating_sub(age_us);
        while let Some(knock_us) = watch.unanswered_us.pop_front_if(|knock_us| *knock_us <= felt_us) {
            self.longest_us = self.longest_us.max(felt_us - knock_us);
        }
    }

    pub fn is_taken(&self) -> bool {
        self.stuck_us > 0
    }

    /// Until then this node does not bid.
    pub fn patient_until_us(&self) -> Micros {
        let dead_us = |it: &PulseWatch| Some((it.unanswered_us.front()? + it.allowed_us).max(it.catching_up_us));
        self.watch.as_ref().and_then(dead_us).unwrap_or(Micros::MAX).min(self.stuck_us)
    }

    pub fn knock_us(&self) -> Option<Micros> {
        Some(self.watch.as_ref()?.knock_us)
    }

    pub fn knock(&mut self, cx: &mut Context) {
        let Some(watch) = self.watch.as_mut().filter(|watch| watch.knock_us <= cx.mono_us()) else { return };
        let round_trip_us = cx.bus.net.round_trip_us(watch.leader).unwrap_or(0).min(ROUND_TRIP_US_MAX);
        let usual_us = round_trip_us + round_trip_us.max(ACK_HELD_US) + cx.allow(SILENCE);
        watch.allowed_us = usual_us.max(self.longest_us + 2 * KNOCK_US);
        if cx.since(watch.knock_us) > KNOCK_US {
            watch.catching_up_us = cx.mono_us() + FIRST_KNOCK_US;
        }
        watch.unanswered_us.push_back(cx.mono_us());
        watch.knock_us = cx.mono_us() + KNOCK_US;
        cx.bus.net.knock(watch.leader);
        cx.output(Output::FeelPulse(watch.leader));
    }

    pub fn tick(&mut self) {
        self.longest_us -= self.longest_us / 200;
    }
}
