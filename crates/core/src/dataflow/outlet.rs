//! The sending end of frames: recent records, and who has pulled them.

use super::fan::{Fan, Strides};
use super::record::WaveRecord;
use crate::context::Context;
use crate::net::LINKS_MAX;
use crate::program::plan::CellId;
use crate::program::{Program, codec};
use crate::protocol::message::Message;
use crate::protocol::stream::{Consumer, Flow, Pull, Slice, Stream};
use crate::types::timeout::{GIVE_UP_US, LASTING_US, OVERDUE};
use crate::types::{Invariant, Micros, NodeId, Wave, holds};
use fixedbitset::FixedBitSet;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use wavefront_graph::SignalId;

/// Consumers that are further behind must ask for the rest. They share this, which bounds the work of one turn.
const BURST_BYTES_MAX: usize = 4 << 20;
/// While a preferred consumer is behind, the others get this part of it.
const YIELDED_PART: usize = 8;
/// Or one that is far away would never catch up.
const BURST_WAVES_MIN: usize = 8;
const BURST_WAVES_MAX: usize = 2048;

pub struct Outlet {
    /// The wave before the first record.
    floor: Wave,
    /// The records after this wave and up to the floor are made when somebody asks for them.
    pub unmade_after: Option<Wave>,
    /// The earliest such request, as of the last flush.
    asked_after: Option<Wave>,
    pub fan: Fan,
    strides: Strides,
    records: VecDeque<WaveRecord>,
    bytes: usize,
    pullers: BTreeMap<(NodeId, Consumer), Puller>,
    /// These consumers get no later wave.
    last_waves: BTreeMap<(NodeId, Consumer), Wave>,
    /// If consumers wait for only some waves, the last of those. Later ones go out with the next that is awaited.
    pub awaited: Option<Wave>,
    /// Consumers that have this wave go first, since a long replay of others is not to hold up their short one.
    pub preferred_from: Option<Wave>,
    is_dirty: bool,
}

struct Puller {
    stream: Stream,
    want: Want,
    sent: Wave,
    is_crowded: bool,
    /// It gets no more until it asks.
    is_paused: bool,
    /// The number of the pull that was granted, and when that last came.
    pull: u16,
    pulled_us: Micros,
    /// When it was last sent anything.
    told_us: Micros,
}

/// What of each record a consumer gets.
pub enum Want {
    Part(usize),
    Signals { set: FixedBitSet, has_sources: bool, keys: Option<Arc<[u64]>> },
}

impl Want {
    pub fn signals(program: &Program, signals: &[SignalId], pull: &Pull) -> Self {
        let has_sources = signals.first().is_some_and(|&first| program.graph().is_source(first));
        Self::Signals {
            set: signals.iter().map(|signal| signal.index()).collect(),
            has_sources,
            keys: pull.keys.clone(),
        }
    }

    pub fn cut(&self, record: &WaveRecord) -> Slice {
        record.slice(match self {
            Self::Part(index) => record.part(*index),
            Self::Signals { set, has_sources, keys } => {
                codec::select(record.changes(*has_sources), |signal| set.contains(signal.index()), keys.as_deref())
                    .into()
            }
        })
    }
}

fn none_after(pull: u16, sent: Wave, more: bool) -> Flow {
    Flow::Frames { pull, first: sent.saturating_add(1), frames: vec![], more }
}

impl Outlet {
    pub fn new(floor: Wave, is_hub: bool) -> Self {
        let (records, pullers, last_waves, unmade_after, asked_after) = Default::default();
        let (fan, strides) = (Fan { is_hub, lane: Some(0), keyed: None }, Strides::after(floor));
        Self {
            floor,
            unmade_after,
            asked_after,
            fan,
            strides,
            records,
            bytes: 0,
            pullers,
            last_waves,
            awaited: None,
            preferred_from: None,
            is_dirty: false,
        }
    }

    pub fn of_the_log(floor: Wave) -> Self {
        Self { fan: Fan { is_hub: true, lane: None, keyed: None }, ..Self::new(floor, true) }
    }

    pub fn last(&self) -> Wave {
        self.floor + self.records.len() as Wave
    }

    fn last_due(&self) -> Wave {
        self.last().min(self.awaited.unwrap_or(Wave::MAX))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, record: WaveRecord) {
        self.bytes += record.weight();
        self.strides.on_record(self.last() + 1, &record);
        self.records.push_back(record);
        self.is_dirty = true;
    }

    /// The wave before the first record, if a consumer waits for it to be made.
    pub fn awaited_floor(&self) -> Option<Wave> {
        (self.unmade_after?..self.floor).contains(&self.asked_after?).then_some(self.floor)
    }

    /// Adds the record of that wave.
    pub fn push_front(&mut self, record: WaveRecord) {
        (self.floor, self.bytes, self.is_dirty) = (self.floor - 1, self.bytes + record.weight(), true);
        self.records.push_front(record);
    }

    /// Drops the oldest records, up to `wave` at most, until those left fit in `bytes` and are newer than `time_ms`.
    pub fn trim(&mut self, wave: Wave, bytes: usize, time_ms: u64) {
        if let Some(after) = self.unmade_after.as_mut().filter(|after| **after < wave) {
            (*after, self.is_dirty) = (wave, true);
        }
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
        if self.answer_repeat(cx, from, stream, pull) {
            return;
        }
        let (is_crowded, pulled_us, told_us) = (pull.is_crowded, cx.mono_us(), cx.mono_us());
        let puller =
            Puller { stream, want, sent: after, is_crowded, is_paused: false, pull: pull.number, pulled_us, told_us };
        self.pullers.insert((from, stream.consumer), puller);
        (self.is_dirty, self.fan.is_hub) = (true, self.fan.is_hub || self.pullers.len() > LINKS_MAX);
        if after >= self.last_due().min(self.strides.limit(&self.fan, stream, is_crowded)) {
            self.answer(cx, from, stream, pull, none_after(pull.number, after, false));
        }
    }

    /// Says whether the pull was granted before.
    pub fn answer_repeat(&mut self, cx: &mut Context, from: NodeId, stream: Stream, pull: &Pull) -> bool {
        let old = self.pullers.get_mut(&(from, stream.consumer));
        let Some(old) = old.filter(|old| (old.stream, old.pull) == (stream, pull.number)) else { return false };
        cx.debug("feed_probed", String::new());
        (old.pulled_us, old.told_us) = (cx.mono_us(), cx.mono_us());
        let position = none_after(pull.number, old.sent, old.is_paused);
        self.answer(cx, from, stream, pull, position);
        true
    }

    /// It takes the way of the frames, and so overtakes none.
    pub fn answer(&self, cx: &mut Context, to: NodeId, stream: Stream, pull: &Pull, flow: Flow) {
        cx.bus.send_by(self.fan.route(stream, pull.is_crowded), to, Message::Flow(stream, flow));
    }

    pub fn retain_pullers(&mut self, keep: impl Fn(NodeId, Stream) -> bool) {
        self.pullers.retain(|&(node, _), puller| keep(node, puller.stream));
    }

    pub fn set_last_waves(&mut self, last_waves: BTreeMap<(NodeId, Consumer), Wave>) {
        self.is_dirty |= self.last_waves != last_waves;
        self.last_waves = last_waves;
    }

    /// Leaves it to others to send the newest record to the cells that have all before it. `delegate` says whether one will.
    pub fn delegate(&mut self, mut delegate: impl FnMut(NodeId, CellId, u16) -> bool) {
        let last = self.last();
        let current = self.pullers.iter_mut().filter(|(_, it)| it.sent + 1 == last && !it.is_paused);
        for (&(node, consumer), puller) in current.filter(|(key, _)| !self.last_waves.contains_key(key)) {
            if matches!(consumer, Consumer::Cell(cell) if delegate(node, cell, puller.pull)) {
                puller.sent = last;
            }
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.is_dirty |= self.fan.keyed.is_some() && self.strides.ends_by_time(cx, self.last());
        if !std::mem::take(&mut self.is_dirty) {
            return;
        }
        self.asked_after = None;
        let last = self.last_due();
        let behind = self.pullers.values().filter(|puller| last.saturating_sub(puller.sent) > BURST_WAVES_MIN as Wave);
        let is_preferred = |sent: Wave| self.preferred_from.is_none_or(|wave| sent >= wave);
        let (all, preferred) = (behind.clone().count(), behind.filter(|puller| is_preferred(puller.sent)).count());
        let others_bytes = BURST_BYTES_MAX / if preferred > 0 { YIELDED_PART } else { 1 };
        let shares = [others_bytes / (all - preferred).max(1), BURST_BYTES_MAX / preferred.max(1)];
        self.pullers.retain(|key @ &(node, _), puller| {
            let last = last.min(self.strides.limit(&self.fan, puller.stream, puller.is_crowded));
            let last = self.last_waves.get(key).map_or(last, |&own| own.min(last));
            let Puller { stream, want, sent, is_crowded, is_paused, told_us, .. } = puller;
            // A watch that has ended says so only in answer to a message, and the next frame may never come.
            if *sent >= last && matches!(want, Want::Signals { .. }) && cx.since(*told_us) > GIVE_UP_US {
                let message = Message::Flow(*stream, none_after(puller.pull, *sent, *is_paused));
                cx.bus.send_by(self.fan.route(*stream, *is_crowded), node, message);
                *told_us = cx.mono_us();
            }
            if *sent >= last || *is_paused {
                // A consumer that does not ask for the rest may be gone.
                return !*is_paused || cx.since(puller.pulled_us) < LASTING_US;
            }
            let Some(skipped) = sent.checked_sub(self.floor) else {
                if self.unmade_after.is_some_and(|after| after <= *sent) {
                    self.asked_after = Some(self.asked_after.map_or(*sent, |after| after.min(*sent)));
                    return true;
                }
                cx.send(node, Message::Flow(*stream, Flow::Gone { after: *sent }));
                return false;
            };
            let (first, share, mut frames, mut bytes) =
                (*sent + 1, shares[usize::from(is_preferred(*sent))], vec![], 0);
            for record in self.records.range(skipped as usize..).take(BURST_WAVES_MAX.min((last - *sent) as usize)) {
                let frame = want.cut(record);
                // A filter reads the whole record, however little of it is wanted.
                bytes += if matches!(want, Want::Part(_)) { frame.bytes.len() } else { record.bytes.len() };
                frames.push(frame);
                if bytes > BURST_BYTES_MAX || (bytes > share && frames.len() >= BURST_WAVES_MIN) {
                    break;
                }
            }
            *sent += frames.len() as Wave;
            // Behind a full link, a consumer of a hub's cell asks for each burst too. Else writes would queue behind them.
            let is_jammed =
                self.fan.is_hub && self.fan.lane.is_some() && cx.bus.net.is_jammed(node, cx.mono_us(), OVERDUE);
            // The end of a backlog is bulk too, unless the link takes it at once, or it would overtake a relay.
            let route = self.fan.route(*stream, *is_crowded);
            let is_backlog = frames.len() > BURST_WAVES_MIN
                && node != cx.me
                && cx.bus.relay_for(route, node).is_none()
                && frames.iter().map(|it| it.bytes.len()).sum::<usize>() > cx.bus.net.bulk_window(cx.mono_us());
            let more = *sent < last || is_jammed || is_backlog;
            (*is_paused, *told_us) = (more, cx.mono_us());
            let flow = Flow::Frames { pull: puller.pull, first, frames, more };
            cx.bus.send_frames(route, node, Message::Flow(*stream, flow), cx.now.mono_us);
            true
        });
    }

    pub fn invariant(&self) -> Invariant {
        holds!(self.bytes == self.records.iter().map(WaveRecord::weight).sum::<usize>());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::stream::Course;
    use crate::protocol::stream::Producer;
    use crate::types::Class;

    const FRAME_BYTES: usize = 16 << 10;

    fn long_backlog() -> (Context, Outlet) {
        let mut outlet = Outlet::new(0, false);
        (0..1000).for_each(|_| outlet.push(WaveRecord::of_parts(0.into(), &mut [vec![0; FRAME_BYTES]])));
        (Context::for_tests(), outlet)
    }

    /// How many frames these consumers get together.
    fn pull(cx: &mut Context, outlet: &mut Outlet, consumers: u32, number: u16, after: Wave) -> usize {
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let pull = Pull { number, after: Some(after), ..Pull::default() };
        for consumer in (0..consumers).map(Consumer::Cell) {
            let stream = Stream { course, producer: Producer::Log, consumer };
            outlet.on_pull(cx, cx.me, stream, Want::Part(0), after, &pull);
        }
        outlet.flush(cx);
        let count =
            |message| if let Message::Flow(_, Flow::Frames { frames, .. }) = message { frames.len() } else { 0 };
        cx.bus.local.drain(..).map(count).sum()
    }

    #[test]
    fn old_records_are_awaited_only_as_far_back_as_a_consumer_asks() {
        let (mut cx, mut outlet) = (Context::for_tests(), Outlet::of_the_log(10));
        outlet.unmade_after = Some(3);
        assert_eq!((pull(&mut cx, &mut outlet, 1, 1, 10), outlet.awaited_floor()), (0, None));
        assert_eq!(pull(&mut cx, &mut outlet, 1, 2, 7), 0);
        while outlet.awaited_floor().is_some() {
            outlet.push_front(WaveRecord::of_parts(0.into(), &mut []));
        }
        assert_eq!((pull(&mut cx, &mut outlet, 1, 2, 7), outlet.floor), (3, 7));
        outlet.trim(6, usize::MAX, 0);
        assert_eq!((pull(&mut cx, &mut outlet, 1, 3, 5), outlet.awaited_floor(), outlet.pullers.len()), (0, None, 0));
    }

    #[test]
    fn consumers_that_are_behind_share_one_burst() {
        let (mut cx, mut outlet) = long_backlog();
        let frames = pull(&mut cx, &mut outlet, 10, 1, 0);
        assert!(frames.abs_diff(BURST_BYTES_MAX / FRAME_BYTES) <= 10, "{frames}");
    }

    #[test]
    fn a_consumer_with_a_long_replay_yields_to_a_preferred_one() {
        let (mut cx, mut outlet) = long_backlog();
        outlet.preferred_from = Some(500);
        let burst = BURST_BYTES_MAX / FRAME_BYTES + 1;
        assert_eq!(pull(&mut cx, &mut outlet, 2, 1, 500), burst + 1);
        assert_eq!(pull(&mut cx, &mut outlet, 1, 2, 0), burst / YIELDED_PART + 1);
    }

    #[test]
    fn a_consumer_that_is_behind_gets_nothing_after_its_last_wave() {
        let (mut cx, mut outlet) = long_backlog();
        outlet.set_last_waves([((cx.me, Consumer::Cell(0)), 5)].into());
        assert_eq!(pull(&mut cx, &mut outlet, 1, 1, 2), 3);
    }

    #[test]
    fn the_end_of_a_backlog_is_live_only_if_the_link_takes_it_at_once() {
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let stream = Stream { course, producer: Producer::Log, consumer: Consumer::Cell(0) };
        for (behind, class) in [(100, Class::Bulk), (BURST_WAVES_MIN as Wave, Class::Live)] {
            let (mut cx, mut outlet) = long_backlog();
            let (peer, after) = (cx.bus.net.learn("peer"), outlet.last() - behind);
            outlet.on_pull(&mut cx, peer, stream, Want::Part(0), after, &Pull::default());
            outlet.flush(&mut cx);
            cx.bus.flush(0, &mut vec![]);
            assert!(cx.bus.net.is_sending(peer, class, 0), "{behind}");
        }
    }

    #[test]
    fn a_watch_that_waits_for_a_far_wave_is_asked_whether_it_is_still_there() {
        let (mut cx, mut outlet) = long_backlog();
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let stream = Stream { course, producer: Producer::Cell(0), consumer: Consumer::Watch(1) };
        let pull = Pull { number: 1, after: Some(9999), ..Pull::default() };
        let (me, want) = (cx.me, Want::Signals { set: FixedBitSet::new(), has_sources: false, keys: None });
        outlet.on_pull(&mut cx, me, stream, want, 9999, &pull);
        cx.bus.local.clear();
        for now_s in 1..=10 {
            cx.now.mono_us = now_s * 1_000_000;
            outlet.push(WaveRecord::of_parts(0.into(), &mut [vec![]]));
            outlet.flush(&mut cx);
        }
        assert_eq!(cx.bus.local.len(), 2);
    }

    #[test]
    fn a_burst_is_sent_again_at_once_for_a_new_pull_and_never_for_a_repeated_one() {
        let (mut cx, mut outlet) = long_backlog();
        let burst = pull(&mut cx, &mut outlet, 1, 1, 0);
        assert!(burst > 0);
        for now_ms in [400, 600, 1500, 60_000] {
            cx.now.mono_us = now_ms * 1000;
            assert_eq!(pull(&mut cx, &mut outlet, 1, 1, 0), 0, "at {now_ms} ms");
        }
        assert_eq!(pull(&mut cx, &mut outlet, 1, 2, 0), burst);
        assert_eq!(pull(&mut cx, &mut outlet, 1, 3, burst as Wave), burst);
    }
}
