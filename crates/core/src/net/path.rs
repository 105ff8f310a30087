//! The way to one peer: straight, or through third nodes while the link is broken.
//!
//! A path is *stalled* when nothing that was sent on it is acknowledged. Then other routes are sought, and one of them
//! takes over only if it works while the present one still does not. A peer that is merely slow answers on all routes
//! at once, and a link that is merely full still carries a probe, which goes first.

use crate::types::timeout::{BEHIND, MEMORY_US, ROUND_TRIP_US_MAX, Retry, Timeout};
use crate::types::{Micros, NodeId};

/// The third nodes on a route, in order. The straight way has none.
pub type Via = Vec<NodeId>;

/// On top of the round trip. An acknowledgement may wait for two ticks.
pub const STALL: Timeout = Timeout::one_way(160_000).plus_load();
/// Until it is measured. It allows for the dial.
const ROUND_TRIP_US: Micros = 150_000;
/// The mean delay is of about this many round trips.
const DELAY_SAMPLES: u64 = 8;

#[derive(Default)]
pub struct Path {
    pub via: Via,
    /// The least of recent round trips: that of the path, without the queues on it.
    pub round_trip_us: Option<Micros>,
    /// A running mean of how much longer they took.
    delay_us: Micros,
    /// Since when an acknowledgement is owed.
    owed_us: Option<Micros>,
    stall: Option<PathStall>,
    /// When a stall last ended.
    recovered_us: Option<Micros>,
    /// When the straight way last took over from a detour.
    returned_us: Option<Micros>,
    /// When this detour was taken, or the straight way was last tried.
    tried_us: Micros,
}

struct PathStall {
    probes: Retry,
    /// The shortest other route that is known to work.
    found: Option<Via>,
    /// Whether the present one has since had a tick in which to answer too.
    has_waited: bool,
}

pub enum PathStep {
    Wait,
    /// Probe this path, and seek others.
    Search {
        repeats: u32,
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

    pub fn is_detour(&self) -> bool {
        !self.via.is_empty()
    }

    pub fn is_owed(&self) -> bool {
        self.owed_us.is_some()
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    /// Whether the straight way is broken, or has lately stalled although the peer lived.
    pub fn is_flaky(&self, now_us: Micros) -> bool {
        self.is_detour() || self.recovered_us.max(self.returned_us).is_some_and(|then_us| now_us < then_us + MEMORY_US)
    }

    /// Whether it is of little use just now. TCP hides losses, which show as delays long before they add up to a stall.
    pub fn is_poor(&self, now_us: Micros) -> bool {
        let has_just_stalled = self.recovered_us.is_some_and(|recovered_us| now_us < recovered_us + BEHIND.base_us);
        // That is more than any one late answer can add.
        let is_delayed = self.delay_us > STALL.base_us / DELAY_SAMPLES;
        self.is_stalled() || has_just_stalled || is_delayed
    }

    /// An acknowledgement is owed from then on.
    pub fn on_sent(&mut self, from_us: Micros) {
        self.owed_us = Some(self.owed_us.map_or(from_us, |owed_us| owed_us.min(from_us)));
    }

    /// Only the part of the span counts in which something was owed.
    pub fn excuse(&mut self, span_us: Micros, now_us: Micros) {
        self.owed_us.iter_mut().for_each(|owed_us| *owed_us = (*owed_us + span_us).min(now_us.max(*owed_us)));
        self.delay_us = self.delay_us.saturating_sub(span_us);
    }

    /// This node's own queues may have caused it.
    pub fn forget_delay(&mut self) {
        self.delay_us = 0;
    }

    /// `grace_us` is that of the segments that are still on their way.
    pub fn on_ack(&mut self, now_us: Micros, sample_us: Option<Micros>, grace_us: Option<Micros>) {
        self.owed_us = grace_us.map(|grace_us| now_us + grace_us);
        if self.stall.take().is_some() {
            self.recovered_us = Some(now_us);
        }
        sample_us.into_iter().for_each(|sample_us| self.on_round_trip(sample_us));
    }

    pub fn on_round_trip(&mut self, sample_us: Micros) {
        let least_us = super::least_of_late(self.round_trip_us, sample_us);
        self.round_trip_us = Some(least_us);
        self.delay_us =
            ((DELAY_SAMPLES - 1) * self.delay_us + (sample_us - least_us).min(STALL.base_us)) / DELAY_SAMPLES;
    }

    /// The peer's silence was no fault of the link.
    pub fn on_peer_restarted(&mut self) {
        (self.stall, self.recovered_us) = (None, None);
    }

    /// Another route is known to work.
    pub fn on_found(&mut self, via: &Via) {
        if let Some(PathStall { found, .. }) = self.stall.as_mut().filter(|_| *via != self.via)
            && found.as_ref().is_none_or(|found| via.len() < found.len())
        {
            *found = Some(via.clone());
        }
    }

    pub fn take(&mut self, via: Via, now_us: Micros) {
        let recovered_us = if self.is_stalled() { Some(now_us) } else { self.recovered_us };
        let returned_us = if via.is_empty() { Some(now_us) } else { self.returned_us };
        *self = Self { via, recovered_us, returned_us, tried_us: now_us, ..Self::default() };
    }

    pub fn tick(&mut self, now_us: Micros, patience_us: Micros, backs_off: bool) -> PathStep {
        match &mut self.stall {
            Some(PathStall { found: Some(via), has_waited: true, .. }) => {
                let via = std::mem::take(via);
                self.take(via, now_us);
                PathStep::Changed
            }
            Some(PathStall { found: Some(_), has_waited, .. }) => {
                *has_waited = true;
                PathStep::Wait
            }
            Some(PathStall { probes, .. }) => {
                if !probes.try_again(now_us, patience_us) {
                    return PathStep::Wait;
                }
                let repeats = probes.repeats;
                *probes = if backs_off { *probes } else { Retry::after(now_us) };
                PathStep::Search { repeats }
            }
            None if self.owed_us.is_some_and(|owed_us| now_us > owed_us + patience_us) => {
                self.stall = Some(PathStall { probes: Retry::after(now_us), found: None, has_waited: false });
                PathStep::Search { repeats: 0 }
            }
            // A detour that outlasts its cause breaks with the next cut. But a link that has just failed again must wait.
            None if !self.via.is_empty()
                && now_us > self.tried_us + patience_us
                && self.returned_us.is_none_or(|returned_us| now_us > returned_us + MEMORY_US) =>
            {
                self.tried_us = now_us;
                PathStep::PingStraight
            }
            None => PathStep::Wait,
        }
    }
}
