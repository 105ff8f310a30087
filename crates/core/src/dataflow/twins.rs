//! Holds a cell's waves back until a twin has computed the same outputs.
//!
//! So a value leaves a cell only if two runners agree on it, and its readers may take either copy.

use super::inlet::Inlet;
use super::outlet::{Outlet, Want};
use super::record::Record;
use super::saves::Save;
use crate::context::Context;
use crate::program::codec;
use crate::program::plan::CellId;
use crate::protocol::stream::{Consumer, Flow, Producer, Pull, Stream};
use crate::protocol::view::ClusterState;
use crate::types::{NodeId, Wave};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use wavefront_graph::SignalId;

pub struct Twins {
    cell: CellId,
    /// Whether the cell's outputs are compared wherever it has twins. This is known once it has been restored.
    is_compared: bool,
    /// The last wave that was let go, and those since.
    released: Wave,
    held: VecDeque<Computed>,
    /// The outputs that this process has released since the checkpoint, by wave. A runner that starts again for a
    /// quarantine must repeat them, since its twin may now agree with it on others by chance.
    pub emitted: BTreeMap<Wave, Bytes>,
    /// This runner's outputs, and the first copy of the others'. There is no inlet while it may release alone.
    pub outlet: Outlet,
    inlet: Option<Inlet>,
}

/// What came of one wave.
pub struct Computed {
    pub record: Record,
    pub state: Option<Save>,
}

impl Twins {
    pub fn new(cell: CellId, base: Wave) -> Self {
        let outlet = Outlet::new(base, false);
        Self {
            cell,
            is_compared: false,
            released: base,
            held: VecDeque::new(),
            emitted: BTreeMap::new(),
            outlet,
            inlet: None,
        }
    }

    pub fn compare_from_now_on(&mut self, cx: &Context, cluster_state: &ClusterState) {
        if !std::mem::replace(&mut self.is_compared, true) {
            self.follow(cx, cluster_state);
        }
    }

    pub fn is_paired(&self) -> bool {
        self.inlet.is_some()
    }

    pub fn computed(&self) -> Wave {
        self.released + self.held.len() as Wave
    }

    pub fn follow(&mut self, cx: &Context, cluster_state: &ClusterState) {
        let (view, course) = (&cluster_state.view, cluster_state.view.course());
        self.outlet.retain_pullers(|node, stream| stream.course == course && view.is_up(node));
        self.inlet.take_if(|inlet| inlet.stream.course != course || !view.is_paired);
        if self.is_compared && view.is_paired && !crate::types::planted!(cx, TwinNotAwaited) {
            let stream = Stream { course, producer: Producer::Cell(self.cell), consumer: Consumer::Cell(self.cell) };
            let others = view.assignments[self.cell as usize].iter().copied().filter(|&node| node != cx.me);
            let inlet = self.inlet.get_or_insert_with(|| Inlet::new(stream, Some(self.released), None));
            inlet.aim(&others.collect::<Vec<_>>(), None);
        }
    }

    pub fn on_pull(&mut self, cx: &mut Context, from: NodeId, stream: Stream, after: Wave, pull: &Pull) {
        self.outlet.on_pull(cx, from, stream, Want::Part(0), after, pull);
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, stream: Stream, flow: Flow) {
        if let Some(inlet) = self.inlet.as_mut().filter(|inlet| inlet.stream == stream) {
            inlet.on_flow(cx, from, flow);
        }
    }

    pub fn push(&mut self, computed: Computed) {
        if self.is_compared {
            let Computed { record, .. } = &computed;
            let bytes = record.outputs();
            let ends = [bytes.len() as u32].into();
            self.outlet.push(Record { time: record.time, checkpoint: false, bytes, ends });
        }
        self.held.push_back(computed);
    }

    /// The next wave, once it may leave. An error names the first reactor that had another value in another copy.
    pub fn release(&mut self) -> Option<Result<Computed, SignalId>> {
        let record = &self.held.front()?.record;
        if self.is_compared {
            let own = record.outputs();
            let theirs = match &mut self.inlet {
                Some(inlet) => Some(inlet.pop()?.bytes),
                None => None,
            };
            let mut others = theirs.iter().chain(self.emitted.get(&(self.released + 1))).filter(|&other| *other != own);
            if let Some(reactor) = others.find_map(|other| first_difference(&own, other)) {
                return Some(Err(reactor));
            }
            self.emitted.insert(self.released + 1, own);
        }
        self.released += 1;
        self.held.pop_front().map(Ok)
    }

    /// Whether no twin has the outputs that are needed next.
    pub fn is_left_behind(&self) -> bool {
        self.inlet.as_ref().is_some_and(Inlet::is_gone)
    }

    pub fn tick(&mut self, cx: &mut Context, checkpoint: Wave) {
        self.emitted = self.emitted.split_off(&(checkpoint + 1));
        self.inlet.iter_mut().for_each(|inlet| inlet.tick(cx, false));
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.outlet.flush(cx);
        Inlet::flush_all(cx, self.inlet.as_mut_slice());
    }

    pub fn queued_bytes(&self) -> usize {
        self.inlet.as_ref().map_or(0, Inlet::bytes)
    }
}

/// Both copies had the same inputs and ran their reactors in rising order, so the lowest that differs is a cause.
fn first_difference(own: &[u8], theirs: &[u8]) -> Option<SignalId> {
    let by_reactor = |outputs| {
        let mut changes: Vec<_> = codec::changes(outputs).collect();
        changes.sort_by_key(|(reactor, _)| *reactor);
        changes.into_iter()
    };
    let (mut own, mut theirs) = (by_reactor(own), by_reactor(theirs));
    let mut pairs = std::iter::from_fn(|| Some((own.next(), theirs.next())).filter(|pair| *pair != (None, None)));
    let (one, other) = pairs.find(|(one, other)| one != other)?;
    one.into_iter().chain(other).map(|(reactor, _)| reactor).min()
}

#[cfg(test)]
mod tests {
    use super::*;
    use wavefront_graph::Value;

    fn changes(values: &[(u32, i64)]) -> Vec<u8> {
        let mut bytes = vec![];
        values.iter().for_each(|&(signal, int)| codec::put_change(&mut bytes, SignalId(signal), &Value::Int(int)));
        bytes
    }

    #[test]
    fn the_lowest_reactor_that_differs_is_named_even_if_it_changed_in_one_copy_only() {
        let own = changes(&[(1, 5), (3, 6), (4, 7)]);
        for (theirs, named) in [(&[(1, 5), (3, 9), (4, 9)][..], 3), (&[(1, 5), (2, 1), (3, 9)], 2), (&[(1, 5)], 3)] {
            assert_eq!(first_difference(&own, &changes(theirs)), Some(SignalId(named)));
            assert_eq!(first_difference(&changes(theirs), &own), Some(SignalId(named)));
        }
        assert_eq!(first_difference(&own, &own), None);
    }
}
