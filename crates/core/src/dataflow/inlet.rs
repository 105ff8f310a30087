//! The receiving end of frames. Every runner of a producer sends the same, so the first copy of each wave is kept.
//!
//! That of a compared cell is held back until a second runner has sent it too.

use crate::context::Context;
use crate::context::bus::Route;
use crate::net::LINKS_MAX;
use crate::protocol::message::Message;
use crate::protocol::stream::{Flow, Pull, Slice, Stream};
use crate::protocol::view::ClusterState;
use crate::types::timeout::{ANSWER, GIVE_UP_US, OVERDUE, RETRY};
use crate::types::{Micros, NodeId, Wave};
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::SignalId;

const QUEUE_BYTES_MAX: usize = 64 << 20;
const QUEUE_WAVES_MAX: usize = 16_384;

pub struct Inlet {
    pub stream: Stream,
    /// Whether the producer has so many consumers that it is reached through relays.
    pub is_from_hub: bool,
    signals: Option<Arc<[SignalId]>>,
    pub keys: Option<Arc<[u64]>>,
    /// The latest wave here. `None` until the values come that a snapshot starts from.
    received: Option<Wave>,
    /// So many of the latest never came, as they are known to be empty.
    skipped: Wave,
    /// If waves need a second runner: the last that has one, and the last that a checkpoint has put beyond doubt.
    seconded: Option<Wave>,
    checkpoint: Wave,
    parts: Option<Parts>,
    queue: VecDeque<Slice>,
    bytes: usize,
    /// How many of those frames are not empty.
    pub filled: usize,
    feeds: Vec<ProducerFeed>,
    is_due: bool,
    /// Whether the consumer has so many producers that it is reached through relays.
    is_crowded: bool,
    jury: Wave,
}

/// The large values of a snapshot. One runner sends them all, and no other is pulled meanwhile.
struct Parts {
    node: NodeId,
    wave: Wave,
    slices: Vec<Slice>,
}

/// One runner of the producer.
struct ProducerFeed {
    node: NodeId,
    state: FeedState,
    is_own_lane: bool,
    /// The latest wave that it has sent.
    reached: Wave,
    /// The same for all its pulls.
    released: Wave,
    since_us: Micros,
    pulled_us: Micros,
    /// The number of the last pull.
    pull: u16,
}

#[derive(Clone, Copy, PartialEq)]
enum FeedState {
    /// Pulled only if another feed fails.
    Spare,
    /// It is to send what comes after the frames here, or only to say how far it has sent.
    Due,
    Doubted,
    Pulled,
    Flowing,
    Gone,
}

impl Inlet {
    pub fn new(stream: Stream, after: Option<Wave>, signals: Option<Arc<[SignalId]>>) -> Self {
        Self {
            stream,
            is_from_hub: false,
            signals,
            keys: None,
            received: after,
            skipped: 0,
            seconded: None,
            checkpoint: 0,
            parts: None,
            queue: VecDeque::new(),
            bytes: 0,
            filled: 0,
            feeds: vec![],
            is_due: false,
            is_crowded: false,
            jury: 0,
        }
    }

    /// Follows the runners of the view. One `lane` will not do if a second runner is needed.
    pub fn follow(&mut self, cluster_state: &ClusterState, lane: Option<usize>) {
        let needs_second = cluster_state.needs_second(self.stream.producer);
        self.seconded = needs_second.then(|| self.received().unwrap_or(0));
        self.aim(cluster_state.view.producers(&self.stream.producer), lane.filter(|_| !needs_second));
    }

    /// A runner that starts from it cannot second the waves before it, and need not.
    pub fn on_checkpoint(&mut self, wave: Wave) {
        if std::mem::replace(&mut self.checkpoint, wave) != wave {
            self.count_releases();
        }
    }

    fn count_releases(&mut self) {
        let (Some(before), Some(received)) = (self.seconded, self.received) else { return };
        let top_two = |(first, second): (Wave, Wave), it: &ProducerFeed| {
            (first.max(it.released), second.max(first.min(it.released)))
        };
        let (_, second) = self.feeds.iter().fold((0, 0), top_two);
        let seconded = second.max(self.checkpoint).min(received).max(before);
        self.seconded = Some(seconded);
        if before < self.checkpoint && seconded >= self.checkpoint {
            for feed in self.feeds.iter_mut().filter(|feed| feed.state == FeedState::Gone) {
                (feed.state, self.is_due) = (FeedState::Due, true);
            }
        }
    }

    /// Follows the producer's runners: all of them, or at first only the one in `lane`.
    pub fn aim(&mut self, nodes: &[NodeId], lane: Option<usize>) {
        self.feeds.retain(|feed| nodes.contains(&feed.node));
        self.parts.take_if(|parts| self.received.is_none() && !nodes.contains(&parts.node));
        for (assignment, &node) in nodes.iter().enumerate() {
            let is_own_lane = lane.is_none_or(|lane| lane % nodes.len() == assignment);
            let state = if is_own_lane { FeedState::Due } else { FeedState::Spare };
            match self.feeds.iter_mut().find(|feed| feed.node == node) {
                Some(feed) if feed.state == FeedState::Spare => (feed.state, feed.is_own_lane) = (state, is_own_lane),
                Some(feed) => feed.is_own_lane = is_own_lane,
                None => {
                    let (reached, released, since_us, pulled_us, pull) = Default::default();
                    self.feeds.push(ProducerFeed {
                        node,
                        state,
                        is_own_lane,
                        reached,
                        released,
                        since_us,
                        pulled_us,
                        pull,
                    })
                }
            }
        }
        self.is_due = true;
    }

    /// The leader ignores a pull that names an earlier jury than its own, so one that has no answer is made again.
    pub fn name_jury(&mut self, number: Wave) {
        if std::mem::replace(&mut self.jury, number) < number {
            for feed in self.feeds.iter_mut().filter(|feed| feed.state == FeedState::Pulled) {
                (feed.state, self.is_due) = (FeedState::Doubted, true);
            }
        }
    }

    /// The latest wave that may be taken.
    pub fn received(&self) -> Option<Wave> {
        self.received.map(|wave| self.seconded.unwrap_or(wave))
    }

    /// How many frames may.
    pub fn len(&self) -> usize {
        self.queue.len() - self.received.zip(self.seconded).map_or(0, |(all, seconded)| (all - seconded) as usize)
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.parts().iter().map(|part| part.bytes.len()).sum::<usize>()
    }

    pub fn parts(&self) -> &[Slice] {
        self.parts.as_ref().map_or(&[], |parts| &parts.slices)
    }

    /// They belong to the first frame.
    pub fn take_parts(&mut self) -> Vec<Slice> {
        self.parts.take().map_or(vec![], |parts| parts.slices)
    }

    /// Says whether all before this place are here. The first begins anew, unless another runner is sending.
    fn reaches(&mut self, from: NodeId, wave: Wave, place: usize) -> bool {
        self.parts.take_if(|parts| place == 0 && parts.node == from);
        self.parts.as_ref().map_or(place == 0, |parts| (parts.wave, parts.slices.len()) == (wave, place))
    }

    /// The wave of the frame that [`Self::pop`] gives next.
    pub fn front(&self) -> Option<Wave> {
        Some(self.received? + 1 - self.queue.len() as Wave)
    }

    /// The wave time between the oldest and the newest frame that wait here.
    pub fn span_ms(&self) -> u64 {
        self.queue
            .back()
            .zip(self.queue.front())
            .map_or(0, |(last, first)| last.time.time_ms.saturating_sub(first.time.time_ms))
    }

    pub fn peek(&self) -> Option<&Slice> {
        self.queue.front()
    }

    pub fn pop(&mut self) -> Option<Slice> {
        let frame = self.queue.pop_front()?;
        (self.bytes, self.filled) =
            (self.bytes - frame.bytes.len(), self.filled - usize::from(!frame.bytes.is_empty()));
        Some(frame)
    }

    /// The frames up to this wave are known to be empty, and are not waited for.
    pub fn skip_through(&mut self, wave: Wave) {
        while self.front().is_some_and(|front| front <= wave) && self.pop().is_some() {}
        if let Some(received) = self.received.filter(|&received| received < wave) {
            (self.received, self.skipped) = (Some(wave), self.skipped + wave - received);
            for feed in self.feeds.iter_mut().filter(|feed| feed.state == FeedState::Gone) {
                (feed.state, self.is_due) = (FeedState::Due, true);
            }
        }
    }

    /// Frames are due from now on. The silence before was no fault.
    pub fn expect_frames(&mut self, cx: &Context) {
        self.feeds.iter_mut().filter(|it| it.state == FeedState::Flowing).for_each(|it| it.since_us = cx.mono_us());
    }

    /// Those after this wave, which must not be later than the last here, nor earlier than the last that was taken.
    pub fn frames_after(&self, wave: Wave) -> impl Iterator<Item = &Slice> {
        self.queue.range(self.queue.len() - self.received.map_or(0, |received| received - wave) as usize..)
    }

    pub fn bytes_at(&self, place: usize) -> usize {
        self.queue.get(place).map_or(0, |frame| frame.bytes.len())
    }

    /// Whether no runner has the frames that are needed next.
    pub fn is_gone(&self) -> bool {
        !self.feeds.is_empty() && self.feeds.iter().all(|feed| feed.state == FeedState::Gone)
    }

    /// Whether some runner began after the frames that are needed next.
    pub fn is_gone_somewhere(&self) -> bool {
        self.feeds.iter().any(|feed| feed.state == FeedState::Gone)
    }

    /// It never is for the runner whose word its first frame waits for.
    fn is_full_for(&self, feed: &ProducerFeed) -> bool {
        (self.bytes > QUEUE_BYTES_MAX || self.queue.len() > QUEUE_WAVES_MAX)
            && (self.len() > 0 || Some(feed.released) > self.seconded)
    }

    fn wanted_after(&self, feed: &ProducerFeed) -> Option<Wave> {
        self.received.map(|wave| self.seconded.map_or(wave, |seconded| seconded.max(feed.released).min(wave)))
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, flow: Flow) {
        let Some(position) = self.feeds.iter().position(|feed| feed.node == from && feed.state != FeedState::Spare)
        else {
            return cx.bus.send_by(self.route(), from, Message::Stop(self.stream));
        };
        let (is_full, wanted_after) =
            (self.is_full_for(&self.feeds[position]), self.wanted_after(&self.feeds[position]));
        let feed = &mut self.feeds[position];
        let state = match (flow, self.received) {
            (Flow::Part { wave, place, values }, None) => {
                if self.reaches(from, wave, place) {
                    self.parts.get_or_insert(Parts { node: from, wave, slices: vec![] }).slices.push(values);
                }
                FeedState::Due
            }
            (Flow::Values { wave, parts, values }, None) => {
                feed.released = feed.released.max(wave);
                if parts == 0 || self.reaches(from, wave, parts) {
                    self.is_due |= self.parts.is_some();
                    self.parts.take_if(|_| parts == 0);
                    (self.received, self.seconded) = (Some(wave), self.seconded.and(Some(wave.saturating_sub(1))));
                    self.push(values);
                }
                if self.received.is_some() { FeedState::Flowing } else { FeedState::Due }
            }
            (Flow::Part { .. }, Some(_)) => FeedState::Due,
            (Flow::Values { wave, .. }, Some(_)) => {
                feed.released = feed.released.max(wave);
                FeedState::Flowing
            }
            (Flow::Gone { after }, _) if Some(after) == wanted_after => FeedState::Gone,
            (Flow::Gone { .. }, _) => FeedState::Due,
            (Flow::Frames { .. }, _) if is_full => FeedState::Due,
            (Flow::Frames { pull, first, frames, more }, Some(received)) if first <= received.saturating_add(1) => {
                feed.reached = (first + frames.len() as Wave).saturating_sub(1);
                feed.released = feed.released.max(feed.reached);
                let is_answer = pull == feed.pull;
                let fresh = frames.into_iter().skip((received.saturating_add(1) - first) as usize);
                self.received = Some(received + fresh.len() as Wave);
                fresh.for_each(|frame| self.push(frame));
                match (is_answer, more) {
                    (false, _) => return self.count_releases(),
                    (true, true) => FeedState::Due,
                    (true, false) => FeedState::Flowing,
                }
            }
            // They were on their way when the gap was reported.
            (Flow::Frames { pull, .. }, _) if pull != feed.pull => return,
            // None is missing, but this runner's snapshot was later than its twin's, which came first.
            (Flow::Frames { first, .. }, Some(_)) if first == feed.released + 1 => FeedState::Due,
            (Flow::Frames { .. }, _) => {
                cx.debug("frames_missed", format!("from {:?} to {:?}", self.stream.producer, self.stream.consumer));
                FeedState::Due
            }
        };
        (self.feeds[position].state, self.feeds[position].since_us) = (state, cx.mono_us());
        self.is_due |= state == FeedState::Due;
        if state == FeedState::Gone {
            self.call_spares();
        }
        self.count_releases();
    }

    fn push(&mut self, frame: Slice) {
        self.bytes += frame.bytes.len();
        (self.filled, self.skipped) = (self.filled + usize::from(!frame.bytes.is_empty()), 0);
        self.queue.push_back(frame);
    }

    pub fn call_spares(&mut self) {
        for feed in self.feeds.iter_mut().filter(|feed| feed.state == FeedState::Spare) {
            (feed.state, self.is_due) = (FeedState::Due, true);
        }
    }

    /// Or every hiccup would double some shares for good.
    pub fn release_spares(&mut self, cx: &mut Context) {
        let is_current = |feed: &ProducerFeed| {
            feed.state == FeedState::Flowing && Some(feed.reached + self.skipped) >= self.received
        };
        if self.feeds.iter().any(|feed| feed.is_own_lane && is_current(feed)) {
            for feed in self.feeds.iter_mut().filter(|feed| !feed.is_own_lane && feed.state == FeedState::Flowing) {
                if cx.since(feed.pulled_us) > GIVE_UP_US {
                    cx.debug("spare_released", String::new());
                    feed.state = FeedState::Spare;
                }
            }
        }
    }

    /// Pulls again from feeds that have gone quiet.
    /// `is_owed` says that the producer is known to have had waves to run.
    pub fn tick(&mut self, cx: &mut Context, is_owed: bool) {
        self.release_spares(cx);
        let mut is_starving = false;
        let has_spare = self.feeds.iter().any(|feed| feed.state == FeedState::Spare);
        let silence_us = if is_owed && has_spare { ANSWER.base_us } else { cx.allow(OVERDUE) };
        let silence_us = silence_us + cx.bus.net.slack.load_us();
        for feed in &mut self.feeds {
            is_starving |= match feed.state {
                FeedState::Flowing | FeedState::Gone if cx.since(feed.since_us) > silence_us => {
                    is_owed || !cx.bus.net.slack.is_large_cluster()
                }
                FeedState::Pulled if cx.is_past(feed.since_us, RETRY) => true,
                _ => continue,
            };
            (feed.state, self.is_due) = (FeedState::Doubted, true);
        }
        if is_starving {
            self.call_spares();
        }
    }

    /// Sends the pulls that are due, for some of `all` inlets that end on this node together.
    pub fn flush_among<'a>(cx: &mut Context, inlets: impl IntoIterator<Item = &'a mut Self>, all: usize) {
        let is_crowded = 2 * all > LINKS_MAX;
        inlets.into_iter().for_each(|inlet| inlet.flush(cx, is_crowded));
    }

    /// Towards the producer.
    fn route(&self) -> Route {
        match (self.is_from_hub, self.is_crowded) {
            (true, _) => Route::FanIn(0),
            (_, true) => Route::FanOut(0),
            _ => Route::Direct,
        }
    }

    fn flush(&mut self, cx: &mut Context, is_crowded: bool) {
        if !self.is_due || self.feeds.iter().all(|feed| self.is_full_for(feed)) {
            return;
        }
        (self.is_due, self.is_crowded) = (self.feeds.iter().any(|feed| self.is_full_for(feed)), is_crowded);
        let route = self.route();
        let parts = self.parts.as_ref().filter(|_| self.received.is_none());
        for place in 0..self.feeds.len() {
            let feed = &self.feeds[place];
            if self.is_full_for(feed) || parts.is_some_and(|parts| parts.node != feed.node) {
                continue;
            }
            let (after, feed) = (self.wanted_after(feed), &mut self.feeds[place]);
            match feed.state {
                FeedState::Due => (feed.pull, feed.pulled_us) = (cx.token() as u16, cx.mono_us()),
                FeedState::Doubted => {}
                _ => continue,
            }
            (feed.state, feed.since_us) = (FeedState::Pulled, cx.mono_us());
            let keys = self.keys.clone();
            let (signals, parts) = (self.signals.clone(), parts.map(|parts| (parts.wave, parts.slices.len())));
            let pull = Pull { number: feed.pull, after, signals, keys, parts, is_crowded, jury: self.jury };
            cx.bus.send_by(route, feed.node, Message::Pull(self.stream, pull));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::stream::{Consumer, Course, Producer};

    fn of_three(after: Option<Wave>) -> (Context, Inlet) {
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let stream = Stream { course, producer: Producer::Cell(0), consumer: Consumer::Watch(1) };
        let mut inlet = Inlet { seconded: Some(after.unwrap_or(0)), ..Inlet::new(stream, after, None) };
        inlet.aim(&[0, 1, 2].map(NodeId), None);
        (Context::for_tests(), inlet)
    }

    fn slice() -> Slice {
        Slice { time: 0.into(), checkpoint: false, bytes: Default::default() }
    }

    fn frames(first: Wave, count: usize) -> Flow {
        Flow::Frames { pull: 0, first, frames: vec![slice(); count], more: false }
    }

    #[test]
    fn a_wave_waits_for_a_second_runner_or_for_a_checkpoint() {
        let (mut cx, mut inlet) = of_three(None);
        inlet.on_flow(&mut cx, NodeId(0), Flow::Values { wave: 5, parts: 0, values: slice() });
        inlet.on_flow(&mut cx, NodeId(0), frames(6, 4));
        inlet.on_flow(&mut cx, NodeId(1), Flow::Values { wave: 4, parts: 0, values: slice() });
        assert_eq!((inlet.received(), inlet.len()), (Some(4), 0));
        inlet.on_flow(&mut cx, NodeId(1), frames(5, 2));
        assert_eq!((inlet.received(), inlet.len()), (Some(6), 2));
        inlet.on_checkpoint(8);
        assert_eq!((inlet.received(), inlet.len()), (Some(8), 4));
    }

    #[test]
    fn a_queue_that_one_runner_has_filled_still_hears_the_second() {
        let (mut cx, mut inlet) = of_three(Some(0));
        inlet.on_flow(&mut cx, NodeId(0), frames(1, QUEUE_WAVES_MAX + 1));
        assert!(inlet.is_full_for(&inlet.feeds[0]) && inlet.wanted_after(&inlet.feeds[1]) == Some(0));
        inlet.on_flow(&mut cx, NodeId(1), frames(1, 3));
        assert_eq!(inlet.len(), 3);
    }
}
