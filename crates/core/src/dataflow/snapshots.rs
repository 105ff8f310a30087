//! Gives a new watch the present values of its signals, and then the frames after them.

use super::cell::Cell;
use super::outlet::{Outlet, Want};
use crate::context::Context;
use crate::program::{Program, codec};
use crate::protocol::message::{Flow, Pull, Slice, Stream};
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use std::sync::Arc;
use wavefront_graph::{SignalId, WaveTime};

const WAITING_MAX: usize = 4096;
/// Keyed values, and more values than this, are left to the cell's next job.
const FEW_SIGNALS_MAX: usize = 512;

/// With the keys that are wanted of those that are keyed.
pub type Signals = (Arc<[SignalId]>, Option<Arc<[u64]>>);

/// Each waits for the cell to come back from a job, and then for the wave of its values to be released.
#[derive(Default)]
pub struct Snapshots(Vec<Snapshot>);

struct Snapshot {
    node: NodeId,
    stream: Stream,
    signals: Arc<[SignalId]>,
    pull: Pull,
    values: Option<(Wave, Slice)>,
}

pub fn pack(cell: &Cell, wanted: Vec<Signals>) -> Vec<(Signals, Bytes)> {
    let pack_one = |(signals, keys): Signals| {
        let mut bytes = vec![];
        let values = signals.iter().filter_map(|&signal| Some((signal, cell.snapshot(signal, keys.as_deref())?)));
        values.for_each(|(signal, value)| codec::put_change(&mut bytes, signal, &value));
        ((signals, keys), bytes.into())
    };
    wanted.into_iter().map(pack_one).collect()
}

impl Snapshots {
    pub fn push(&mut self, node: NodeId, stream: Stream, signals: Arc<[SignalId]>, pull: Pull) {
        if self.0.len() < WAITING_MAX {
            self.0.push(Snapshot { node, stream, signals, pull, values: None });
        }
    }

    /// The signals of those that have no values yet.
    pub fn wanted(&self) -> Vec<Signals> {
        self.0
            .iter()
            .filter(|snapshot| snapshot.values.is_none())
            .map(|snapshot| (snapshot.signals.clone(), snapshot.pull.keys.clone()))
            .collect()
    }

    /// The cell has just run this wave.
    pub fn take_if_few(&mut self, cell: &Cell, wave: Wave, time: WaveTime) {
        let wanted = self.wanted();
        let has_keyed = || wanted.iter().flat_map(|(signals, _)| signals.iter()).any(|&signal| cell.is_keyed(signal));
        if wanted.iter().map(|(signals, _)| signals.len()).sum::<usize>() <= FEW_SIGNALS_MAX && !has_keyed() {
            self.put(pack(cell, wanted), wave, time);
        }
    }

    pub fn put(&mut self, packed: Vec<(Signals, Bytes)>, wave: Wave, time: WaveTime) {
        for ((signals, keys), bytes) in packed {
            let is_owed =
                |it: &&mut Snapshot| it.values.is_none() && Arc::ptr_eq(&it.signals, &signals) && it.pull.keys == keys;
            if let Some(snapshot) = self.0.iter_mut().find(is_owed) {
                snapshot.values = Some((wave, Slice { time, checkpoint: false, bytes }));
            }
        }
    }

    pub fn send(&mut self, cx: &mut Context, program: &Program, outlet: &mut Outlet) {
        self.0.retain_mut(|Snapshot { node, stream, signals, pull, values }| {
            let Some((wave, values)) = values.take_if(|(wave, _)| *wave <= outlet.last()) else { return true };
            outlet.answer(cx, *node, *stream, pull, Flow::Values { wave, values });
            outlet.on_pull(cx, *node, *stream, Want::signals(program, signals), wave, pull);
            false
        });
    }
}
