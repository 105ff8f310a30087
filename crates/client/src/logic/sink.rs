//! A sink: subscribes, and after any failure goes on from its last wave on another node.

use super::{Micros, NodeIndex, Routes, back_off};

/// An idle cluster makes a wave every 250 ms, so a longer silence means trouble.
const SILENCE_US_MIN: Micros = 350_000;
/// How long a node that shows signs of life may take over the first frame: old history has to be computed again.
const FIRST_FRAME_US_MAX: Micros = 60_000_000;
const RETRY_PAUSE_US: (Micros, Micros) = (1_000, 40_000);

/// A subscription to open, in place of the sink's previous one. It must deliver empty frames too, as signs of life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subscription {
    /// Tells this subscription's frames from those of earlier ones.
    pub round: u32,
    pub node: NodeIndex,
    /// The wave to go on after. With none, the stream starts with a snapshot, or at a named sink's position.
    pub after: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
enum SinkState {
    Closed { until: Micros },
    Open { node: NodeIndex, opened_at: Micros, silent_at: Micros, has_frame: bool },
}

/// One sink's position. The frames that it accepts have strictly rising waves, with none left out.
///
/// Refusals that no other node would lift, such as `history_gone`, are the driver's to report. See the
/// [module](super) for the calling order.
#[derive(Debug)]
pub struct SinkLogic {
    key: u64,
    position: Option<u64>,
    round: u32,
    state: SinkState,
    /// Subscriptions, and those of them that ended in silence, since the last frame.
    failures: u32,
    silences: u32,
}

impl SinkLogic {
    /// A sink that has seen everything up to the wave `after`. `key` tells it from the client's other sinks.
    pub fn new(key: u64, after: Option<u64>) -> Self {
        Self { key, position: after, round: 0, state: SinkState::Closed { until: 0 }, failures: 0, silences: 0 }
    }

    /// The last wave accepted.
    pub fn position(&self) -> Option<u64> {
        self.position
    }

    /// When to call [`poll_subscribe`](Self::poll_subscribe) even if nothing has happened.
    pub fn deadline(&self) -> Micros {
        match self.state {
            SinkState::Closed { until } => until,
            SinkState::Open { silent_at, .. } => silent_at,
        }
    }

    pub fn poll_subscribe(&mut self, now: Micros, routes: &mut Routes) -> Option<Subscription> {
        if now < self.deadline() {
            return None;
        }
        if let SinkState::Open { node, .. } = self.state {
            routes.handle_silence(now, node);
            self.silences += 1;
        }
        Some(self.open(now, routes, routes.for_sink(self.key)))
    }

    /// Whether a node has fallen silent since the last frame. The next may be stopped too, so a driver should look for
    /// one that answers while the new subscription shows no sign of life.
    pub fn has_met_silence(&self) -> bool {
        self.silences > 0
    }

    /// That search has found this node ready. Gives the subscription that takes the place of the mute one.
    pub fn handle_found(&mut self, now: Micros, routes: &Routes, found: NodeIndex) -> Option<Subscription> {
        let SinkState::Open { node, has_frame: false, .. } = self.state else { return None };
        (node != found).then(|| self.open(now, routes, found))
    }

    fn open(&mut self, now: Micros, routes: &Routes, node: NodeIndex) -> Subscription {
        self.round = self.round.wrapping_add(1);
        // The first frame takes a round trip to the leader and one to each runner.
        let silent_at = now + (self.patience_us(now, routes) << self.silences.min(3));
        self.state = SinkState::Open { node, opened_at: now, silent_at, has_frame: false };
        Subscription { round: self.round, node, after: self.position }
    }

    fn patience_us(&self, now: Micros, routes: &Routes) -> Micros {
        routes.patience_us(now).max(SILENCE_US_MIN)
    }

    /// Whether to pass this frame on. Those of an abandoned subscription, and repeats, are not.
    pub fn handle_frame(&mut self, now: Micros, routes: &mut Routes, round: u32, wave: u64) -> bool {
        let SinkState::Open { node, opened_at, .. } = self.state else { return false };
        if round != self.round || self.position.is_some_and(|position| wave <= position) {
            return false;
        }
        routes.handle_served(now, node);
        self.state =
            SinkState::Open { node, opened_at, silent_at: now + self.patience_us(now, routes), has_frame: true };
        (self.position, self.failures, self.silences) = (Some(wave), 0, 0);
        true
    }

    /// The subscription that was given up for its silence has spoken after all, `silent_us` after its last frame, and
    /// no frame has been accepted in between. It goes on in place of the present one, in the round that this gives.
    pub fn handle_revived(&mut self, now: Micros, routes: &mut Routes, node: NodeIndex, silent_us: Micros) -> u32 {
        routes.handle_latency(now, silent_us);
        let silent_at = now + self.patience_us(now, routes);
        self.state = SinkState::Open { node, opened_at: now, silent_at, has_frame: true };
        self.round = self.round.wrapping_add(1);
        self.round
    }

    /// The node says that it is still working on the first frame, or that a new leader is taking over.
    pub fn handle_working(&mut self, now: Micros, round: u32) {
        if let SinkState::Open { opened_at, silent_at, has_frame, .. } = &mut self.state
            && round == self.round
        {
            let latest = if *has_frame { Micros::MAX } else { *opened_at + FIRST_FRAME_US_MAX };
            *silent_at = (now + SILENCE_US_MIN).min(latest).max(*silent_at);
        }
    }

    /// Part of a message arrived at this time.
    pub fn handle_arriving(&mut self, at: Micros, routes: &Routes) {
        let patience_us = self.patience_us(at, routes) << self.silences.min(3);
        if let SinkState::Open { silent_at, .. } = &mut self.state {
            *silent_at = (*silent_at).max(at + patience_us);
        }
    }

    /// The node ended the subscription because it cannot serve now.
    pub fn handle_refused(&mut self, now: Micros, routes: &mut Routes, round: u32) {
        if let Some(node) = self.close(now, round) {
            routes.handle_refused(now, node);
        }
    }

    /// The subscription's connection broke or could not be made.
    pub fn handle_lost(&mut self, now: Micros, routes: &mut Routes, round: u32) {
        if let Some(node) = self.close(now, round) {
            routes.handle_lost(now, node);
        }
    }

    /// The subscription ended through no fault of the node.
    pub fn handle_dropped(&mut self, now: Micros, round: u32) {
        self.close(now, round);
    }

    fn close(&mut self, now: Micros, round: u32) -> Option<NodeIndex> {
        let SinkState::Open { node, .. } = self.state else { return None };
        if round != self.round {
            return None;
        }
        let (first_us, max_us) = RETRY_PAUSE_US;
        self.state = SinkState::Closed { until: now + back_off(first_us, max_us, self.failures, self.key) };
        self.failures += 1;
        Some(node)
    }
}
