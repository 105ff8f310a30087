//! Gives a new watch the present values of its signals, and then the frames after them.

use super::cell::Cell;
use super::outlet::{Outlet, Want};
use crate::context::Context;
use crate::program::{Program, codec};
use crate::protocol::message::{Flow, Pull, Slice, Stream};
use crate::types::{NodeId, Wave};
use std::sync::Arc;
use wavefront_graph::{SignalId, WaveTime};

const WAITING_MAX: usize = 4096;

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

impl Snapshots {
    pub fn push(&mut self, node: NodeId, stream: Stream, signals: Arc<[SignalId]>, pull: Pull) {
        if self.0.len() < WAITING_MAX {
            self.0.push(Snapshot { node, stream, signals, pull, values: None });
        }
    }

    /// The cell has just run this wave.
    pub fn take(&mut self, cell: &Cell, wave: Wave, time: WaveTime) {
        for snapshot in self.0.iter_mut().filter(|snapshot| snapshot.values.is_none()) {
            let mut bytes = vec![];
            let values = snapshot.signals.iter().filter_map(|&signal| Some((signal, cell.value(signal)?)));
            values.for_each(|(signal, value)| codec::put_change(&mut bytes, signal, value));
            snapshot.values = Some((wave, Slice { time, checkpoint: false, bytes: bytes.into() }));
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
