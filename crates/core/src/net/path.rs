//! The way to one peer: straight, or through a third node while the link is broken.
//!
//! A path is *stalled* when nothing that was sent on it is acknowledged. Then others are tried with pings, and one of
//! them takes over only if it answers while the present one still does not. A peer that is merely slow answers on all
//! paths at once, and a link that is merely full still carries a probe, which goes first.

use crate::types::timeout::{MEMORY_US, ROUND_TRIP_US_MAX, Retry, Timeout};
use crate::types::{Micros, NodeId};

/// The third node, if there is one.
pub type Via = Option<NodeId>;

/// On top of the round trip. An acknowledgement may wait for two ticks.
const STALL: Timeout = Timeout::one_way(160_000);
/// Until it is measured. It allows for the dial.
const ROUND_TRIP_US: Micros = 150_000;

#[derive(Default)]
pub struct Path {
    pub via: Via,
    /// The least of recent round trips: that of the path, without the queues on it.
    pub round_trip_us: Option<Micros>,
    /// Since when an acknowledgement is owed.
    owed_us: Option<Micros>,
    stall: Option<Stall>,
    /// When a stall last ended.
    recovered_us: Option<Micros>,
    /// When this detour was taken, or the straight way was last tried.
    tried_us: Micros,
}

struct Stall {
    pings: Retry,
    /// The first other path that answered.
    found: Option<Via>,
    /// Whether the present one has since had a tick in which to answer too.
    has_waited: bool,
}

pub enum Step {
    Wait,
    /// Probe this path, and ping others.
    Search {
        is_repeat: bool,
    },
    PingStraight,
    /// It has changed, so what was on its way must go again.
    Changed,
}

impl Path {
    /// The only round trip measured may have waited through a pause, and a broken link gives no better one.
    pub fn patience(&self) -> Timeout {
        STALL.plus(self.round_trip_us.unwrap_or(ROUND_TRIP_US).min(ROUND_TRIP_US_MAX))
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// Whether the straight way is broken, or has lately stalled although the peer lived.
    pub fn is_flaky(&self, now_us: Micros) -> bool {
        self.via.is_some() || self.recovered_us.is_some_and(|recovered_us| now_us < recovered_us + MEMORY_US)
    }

    pub fn on_sent(&mut self, now_us: Micros) {
        self.owed_us.get_or_insert(now_us);
    }

    pub fn excuse(&mut self, span_us: Micros) {
        self.owed_us.iter_mut().for_each(|owed_us| *owed_us += span_us);
    }

    pub fn on_ack(&mut self, now_us: Micros, sample_us: Option<Micros>, is_more_owed: bool) {
        self.owed_us = is_more_owed.then_some(now_us);
        if self.stall.take().is_some() {
            self.recovered_us = Some(now_us);
        }
        sample_us.into_iter().for_each(|sample_us| self.on_round_trip(sample_us));
    }

    pub fn on_round_trip(&mut self, sample_us: Micros) {
        self.round_trip_us = Some(super::least_of_late(self.round_trip_us, sample_us));
    }

    /// The peer's silence was no fault of the link.
    pub fn on_peer_restarted(&mut self) {
        (self.stall, self.recovered_us) = (None, None);
    }

    /// Something has come back on another path. Returns whether this one has changed.
    pub fn on_answer(&mut self, via: Via, now_us: Micros, is_prompt: bool) -> bool {
        match &mut self.stall {
            _ if via == self.via => {}
            Some(stall) => _ = stall.found.get_or_insert(via),
            None if via.is_none() && is_prompt => {
                self.take(None, now_us);
                return true;
            }
            None => {}
        }
        false
    }

    fn take(&mut self, via: Via, now_us: Micros) {
        *self = Self { via, recovered_us: Some(now_us), tried_us: now_us, ..Self::default() };
    }

    pub fn tick(&mut self, now_us: Micros, patience_us: Micros, backs_off: bool) -> Step {
        match &mut self.stall {
            Some(Stall { found: Some(via), has_waited: true, .. }) => {
                let via = *via;
                self.take(via, now_us);
                Step::Changed
            }
            Some(Stall { found: Some(_), has_waited, .. }) => {
                *has_waited = true;
                Step::Wait
            }
            Some(stall) => match stall.pings.try_again(now_us, patience_us) {
                true => {
                    stall.pings = if backs_off { stall.pings } else { Retry::after(now_us) };
                    Step::Search { is_repeat: true }
                }
                false => Step::Wait,
            },
            None if self.owed_us.is_some_and(|owed_us| now_us > owed_us + patience_us) => {
                self.stall = Some(Stall { pings: Retry::after(now_us), found: None, has_waited: false });
                Step::Search { is_repeat: false }
            }
            None if self.via.is_some() && now_us > self.tried_us + MEMORY_US => {
                self.tried_us = now_us;
                Step::PingStraight
            }
            None => Step::Wait,
        }
    }
}
