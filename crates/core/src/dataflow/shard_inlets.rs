//! A cell's inlets from the deduplicators. The cell waits for a shard only in the waves whose shares name it.
//!
//! An inlet is opened when its shard is first named, and closed once that has long had nothing for the cell.

use super::inlet::Inlet;
use super::shares;
use crate::context::Context;
use crate::context::bus::Route;
use crate::program::plan::CellId;
use crate::protocol::message::Message;
use crate::protocol::sharding::Shard;
use crate::protocol::stream::{Consumer, Flow, Producer, Stream};
use crate::protocol::view::ClusterState;
use crate::types::timeout::LASTING_US;
use crate::types::{Micros, NodeId, Wave};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct ShardInlets {
    /// By deduplicator.
    open: BTreeMap<CellId, ShardInlet>,
    /// The last wave whose share has been read. There is no last if no shard can feed the cell.
    read: Wave,
    lane: usize,
}

struct ShardInlet {
    inlet: Inlet,
    /// The waves that name the shard and have yet to be taken.
    named: VecDeque<Wave>,
    named_us: Micros,
}

impl ShardInlet {
    fn new(cx: &Context, cluster_state: &ClusterState, stream: Stream, (after, lane): (Wave, usize)) -> Self {
        let mut inlet = Inlet::new(stream, Some(after), None);
        inlet.is_from_hub = true;
        // Shares are most of all bytes, and a twin on the other lane covers for a deduplicator that fails.
        inlet.follow(cluster_state, Some(lane));
        Self { inlet, named: VecDeque::new(), named_us: cx.mono_us() }
    }

    /// The first wave that waits for this shard.
    fn awaited(&self) -> Option<Wave> {
        self.named.get(self.named.partition_point(|&wave| Some(wave) <= self.inlet.received())).copied()
    }

    fn skip(&mut self, read: Wave) {
        self.inlet.skip_through(self.named.front().map_or(read, |named| named - 1));
    }
}

impl ShardInlets {
    /// For a new course, whose shares follow this wave. The shards that fed the cell are likely to go on.
    pub fn restart(&mut self, cx: &Context, cluster_state: &ClusterState, taken: Wave) {
        self.read = taken;
        for own in self.open.values_mut() {
            let stream = Stream { course: cluster_state.view.course(), ..own.inlet.stream };
            *own = ShardInlet::new(cx, cluster_state, stream, (taken, self.lane));
        }
    }

    pub fn follow(&mut self, cluster_state: &ClusterState, lane: usize) {
        self.lane = lane;
        self.inlets_mut().for_each(|inlet| inlet.follow(cluster_state, Some(lane)));
    }

    /// Looks which shards the new shares of the log name.
    pub fn read(&mut self, cx: &Context, cluster_state: &ClusterState, log: &Inlet) {
        let is_of_reactors = matches!(log.stream.consumer, Consumer::Cell(cell) if cluster_state.shard(cell).is_none());
        if cluster_state.shards() == 0 || !is_of_reactors {
            self.read = Wave::MAX;
            return;
        }
        for share in log.frames_after(self.read) {
            self.read += 1;
            for shard in shares::feeding_shards(&cluster_state.program, cluster_state.shards(), &share.bytes) {
                self.name(cx, cluster_state, log.stream, shard);
            }
        }
        self.open.values_mut().for_each(|own| own.skip(self.read));
    }

    fn name(&mut self, cx: &Context, cluster_state: &ClusterState, log: Stream, shard: Shard) {
        let deduplicator = cluster_state.deduplicator(shard);
        let stream = Stream { producer: Producer::Cell(deduplicator), ..log };
        let open = || ShardInlet::new(cx, cluster_state, stream, (self.read - 1, self.lane));
        let own = self.open.entry(deduplicator).or_insert_with(open);
        if own.awaited().is_none() {
            own.inlet.expect_frames(cx);
        }
        own.named.push_back(self.read);
        own.named_us = cx.mono_us();
    }

    /// The last wave that waits for no shard.
    pub fn complete_through(&self) -> Wave {
        self.open.values().filter_map(ShardInlet::awaited).min().map_or(self.read, |awaited| awaited - 1)
    }

    /// Whether they bring anything in this wave, which must be complete.
    pub fn feed(&self, wave: Wave) -> bool {
        let place = |inlet: &Inlet| wave.checked_sub(inlet.front()?);
        self.inlets().any(|inlet| place(inlet).is_some_and(|place| inlet.bytes_at(place as usize) > 0))
    }

    /// The frames of the next wave, which must be complete, in order of shard.
    pub fn take(&mut self, wave: Wave) -> impl Iterator<Item = Bytes> {
        let read = self.read;
        self.open.values_mut().filter_map(move |own| {
            own.named.pop_front_if(|named| *named == wave)?;
            let frame = own.inlet.pop();
            own.skip(read);
            Some(frame?.bytes)
        })
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, stream: Stream, flow: Flow) {
        let Producer::Cell(deduplicator) = stream.producer else { return };
        match self.open.get_mut(&deduplicator) {
            Some(own) => own.inlet.on_flow(cx, from, flow),
            None => cx.bus.send_by(Route::FanIn(0), from, Message::Stop(stream)),
        }
    }

    /// `held_up` is the next wave, if that has waited long.
    pub fn tick(&mut self, cx: &mut Context, held_up: Option<Wave>) {
        self.open.retain(|_, own| !own.named.is_empty() || cx.since(own.named_us) < LASTING_US);
        for own in self.open.values_mut() {
            let Some(awaited) = own.awaited() else {
                own.inlet.release_spares(cx);
                continue;
            };
            if held_up == Some(awaited) {
                own.inlet.call_spares();
            }
            // A deduplicator waits for nothing but the log, so one that is waves behind it and silent has failed.
            own.inlet.tick(cx, awaited < self.read);
        }
    }

    pub fn inlets(&self) -> impl ExactSizeIterator<Item = &Inlet> {
        self.open.values().map(|own| &own.inlet)
    }

    pub fn inlets_mut(&mut self) -> impl Iterator<Item = &mut Inlet> {
        self.open.values_mut().map(|own| &mut own.inlet)
    }
}
