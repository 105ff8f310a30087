//! The sending end of frames: recent records, and who has pulled them.

use super::record::Record;
use crate::context::Context;
use crate::post::{BULKY_BYTES, LINKS_MAX, Lane, Route};
use crate::program::codec;
use crate::timeout::Timeout;
use crate::wire::{Consumer, Flow, Message, Pull, Slice, Stream};
use crate::{Micros, NodeId, Program, Wave};
use fixedbitset::FixedBitSet;
use std::collections::{BTreeMap, VecDeque};
use wavefront_graph::SignalId;

/// Consumers that are further behind must ask for the rest. They share this, or together they would fill the links.
const BURST_BYTES_MAX: usize = 4 << 20;
/// Or one that is far away would never catch up.
const BURST_WAVES_MIN: usize = 8;
const BURST_WAVES_MAX: usize = 2048;
/// A bulky burst that has not arrived is most likely queued, and a second would only queue behind it. So the time
/// between two tries starts at this and doubles.
const BURST_AGAIN: Timeout = Timeout::one_way(500_000);
/// A consumer that has not asked for the rest by then may be gone.
const PAUSED_US_MAX: Micros = 8_000_000;

pub struct Outlet {
    /// The wave before the first record.
    floor: Wave,
    is_hub: bool,
    records: VecDeque<Record>,
    bytes: usize,
    pullers: BTreeMap<(NodeId, Consumer), Puller>,
    is_dirty: bool,
}

struct Puller {
    stream: Stream,
    want: Want,
    sent: Wave,
    is_crowded: bool,
    /// It gets no more until it asks.
    is_paused: bool,
    /// It has asked again for frames that were sent, so one relay may not be enough.
    has_missed: bool,
    /// The last pull that was granted: where it began, when, and how many before it began there too.
    after: Wave,
    pulled_us: Micros,
    repeats: usize,
    /// What it was sent since.
    bytes: usize,
}

impl Puller {
    fn is_held_back(&self, cx: &Context, after: Wave) -> bool {
        let doublings = if after == self.after { self.repeats.min(3) } else { 0 };
        let is_due = cx.is_past(self.pulled_us, BURST_AGAIN.doubled(doublings));
        after < self.sent && self.bytes > BULKY_BYTES && !is_due
    }
}

/// What of each record a consumer gets.
pub enum Want {
    Part(usize),
    Signals { set: FixedBitSet, has_sources: bool },
}

impl Want {
    pub fn signals(program: &Program, signals: &[SignalId]) -> Self {
        let has_sources = signals.first().is_some_and(|&first| program.graph().is_source(first));
        Self::Signals { set: signals.iter().map(|signal| signal.index()).collect(), has_sources }
    }

    pub fn cut(&self, record: &Record) -> Slice {
        record.slice(match self {
            Self::Part(index) => record.part(*index),
            Self::Signals { set, has_sources } => {
                codec::select(record.changes(*has_sources), |signal| set.contains(signal.index())).into()
            }
        })
    }
}

fn route(is_hub: bool, is_crowded: bool, lane: Lane) -> Route {
    match (is_hub, is_crowded) {
        (true, _) => Route::FanOut(lane),
        (_, true) => Route::FanIn(lane),
        _ => Route::Direct,
    }
}

impl Outlet {
    /// A hub has so many consumers that it reaches them through relays.
    pub fn new(floor: Wave, is_hub: bool) -> Self {
        Self { floor, is_hub, records: VecDeque::new(), bytes: 0, pullers: BTreeMap::new(), is_dirty: false }
    }

    pub fn last(&self) -> Wave {
        self.floor + self.records.len() as Wave
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, record: Record) {
        self.bytes += record.weight();
        self.records.push_back(record);
        self.is_dirty = true;
    }

    /// Drops the oldest records, up to `wave` at most, until those left fit in `bytes` and are newer than `time_ms`.
    pub fn trim(&mut self, wave: Wave, bytes: usize, time_ms: u64) {
        while self.floor < wave {
            let Some(record) = self.records.pop_front_if(|record| self.bytes > bytes || record.time.time_ms < time_ms)
            else {
                break;
            };
            (self.floor, self.bytes) = (self.floor + 1, self.bytes - record.weight());
        }
    }

    /// Always answers, so that the consumer knows that the link works.
    pub fn on_pull(&mut self, cx: &mut Context, from: NodeId, stream: Stream, want: Want, after: Wave, pull: &Pull) {
        let is_crowded = pull.is_crowded;
        let none_after = |sent: Wave| Flow::Frames { first: sent.saturating_add(1), frames: vec![], more: false };
        let old = self.pullers.get(&(from, stream.consumer));
        if old.is_some_and(|old| old.is_held_back(cx, after)) {
            cx.debug("burst_held_back", String::new());
            return self.answer(cx, from, stream, pull, none_after(after));
        }
        if let Some(puller) = old.filter(|old| pull.is_probe && !old.is_paused) {
            cx.debug("feed_probed", String::new());
            return self.answer(cx, from, stream, pull, none_after(puller.sent));
        }
        let missed = old.filter(|old| after < old.sent);
        let puller = Puller {
            stream,
            want,
            sent: after,
            is_crowded,
            is_paused: false,
            has_missed: missed.is_some(),
            after,
            pulled_us: cx.mono_us(),
            repeats: missed.filter(|old| old.after == after).map_or(0, |old| old.repeats + 1),
            bytes: 0,
        };
        self.pullers.insert((from, stream.consumer), puller);
        self.is_dirty = true;
        if after >= self.last() {
            self.answer(cx, from, stream, pull, none_after(after));
        }
    }

    /// It takes the way of the frames that follow.
    pub fn answer(&self, cx: &mut Context, to: NodeId, stream: Stream, pull: &Pull, flow: Flow) {
        cx.post.send_by(route(self.is_hub, pull.is_crowded, Lane::Both), to, Message::Flow(stream, flow));
    }

    pub fn retain_pullers(&mut self, keep: impl Fn(NodeId, Stream) -> bool) {
        self.pullers.retain(|&(node, _), puller| keep(node, puller.stream));
    }

    pub fn flush(&mut self, cx: &mut Context, lane: Lane) {
        if !std::mem::take(&mut self.is_dirty) {
            return;
        }
        let last = self.last();
        let is_hub = self.is_hub || self.pullers.len() > LINKS_MAX;
        let behind = self.pullers.values().filter(|puller| last.saturating_sub(puller.sent) > BURST_WAVES_MIN as Wave);
        let share = BURST_BYTES_MAX / behind.count().max(1);
        self.pullers.retain(|&(node, _), puller| {
            let Puller { stream, want, sent, is_crowded, is_paused, .. } = puller;
            if *sent >= last || *is_paused {
                return !*is_paused || cx.since(puller.pulled_us) < PAUSED_US_MAX;
            }
            let Some(skipped) = sent.checked_sub(self.floor) else {
                cx.send(node, Message::Flow(*stream, Flow::Gone { after: *sent }));
                return false;
            };
            let (first, mut frames, mut bytes) = (*sent + 1, vec![], 0);
            for record in self.records.range(skipped as usize..).take(BURST_WAVES_MAX) {
                let frame = want.cut(record);
                // A filter reads the whole record, however little of it is wanted.
                bytes += if matches!(want, Want::Part(_)) { frame.bytes.len() } else { record.bytes.len() };
                frames.push(frame);
                if bytes > BURST_BYTES_MAX || (bytes > share && frames.len() >= BURST_WAVES_MIN) {
                    break;
                }
            }
            *sent += frames.len() as Wave;
            let more = *sent < last;
            *is_paused = more;
            puller.bytes += frames.iter().map(|frame| frame.bytes.len()).sum::<usize>();
            let route = route(is_hub, *is_crowded, if puller.has_missed { Lane::Both } else { lane });
            cx.post.send_by(route, node, Message::Flow(*stream, Flow::Frames { first, frames, more }));
            true
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::Course;
    use crate::wire::{Producer, Way};

    const FRAME_BYTES: usize = 16 << 10;

    fn long_backlog() -> (Context, Outlet) {
        let mut outlet = Outlet::new(0, false);
        (0..1000).for_each(|_| outlet.push(Record::of_parts(0.into(), &mut [vec![0; FRAME_BYTES]])));
        (Context::for_tests(), outlet)
    }

    /// How many frames these consumers get together.
    fn pull(cx: &mut Context, outlet: &mut Outlet, consumers: u32, after: Wave) -> usize {
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let pull = Pull { after: Some(after), signals: None, is_crowded: false, way: Way::Usual, is_probe: false };
        for consumer in (0..consumers).map(Consumer::Cell) {
            let stream = Stream { course, producer: Producer::Log, consumer };
            outlet.on_pull(cx, cx.me, stream, Want::Part(0), after, &pull);
        }
        outlet.flush(cx, Lane::Both);
        let count =
            |message| if let Message::Flow(_, Flow::Frames { frames, .. }) = message { frames.len() } else { 0 };
        cx.post.local.drain(..).map(count).sum()
    }

    #[test]
    fn consumers_that_are_behind_share_one_burst() {
        let (mut cx, mut outlet) = long_backlog();
        let frames = pull(&mut cx, &mut outlet, 10, 0);
        assert!(frames.abs_diff(BURST_BYTES_MAX / FRAME_BYTES) <= 10, "{frames}");
    }

    #[test]
    fn a_bulky_burst_is_repeated_ever_more_slowly_but_the_next_comes_at_once() {
        let (mut cx, mut outlet) = long_backlog();
        let burst = pull(&mut cx, &mut outlet, 1, 0);
        for (now_ms, frames) in [(400, 0), (600, burst), (1500, 0), (1700, burst)] {
            cx.now.mono_us = now_ms * 1000;
            assert_eq!(pull(&mut cx, &mut outlet, 1, 0), frames, "at {now_ms} ms");
        }
        assert_eq!(pull(&mut cx, &mut outlet, 1, burst as Wave), burst);
    }

    #[test]
    fn earlier_losses_do_not_delay_the_repair_of_a_later_one() {
        let (mut cx, mut outlet) = long_backlog();
        for after in 0..5 {
            cx.now.mono_us += 600_000;
            assert!(pull(&mut cx, &mut outlet, 1, after) > 0);
        }
    }
}
