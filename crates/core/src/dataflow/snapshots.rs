//! Gives a new watch the present values of its signals, and then the frames after them.
//!
//! Keyed values may be large. The cell only sets those aside. They are encoded where no wave waits for it, and sent in
//! *parts*, each when the watch asks for it. Parts are bulk, so heartbeats and waves pass them on a link.

use super::cell::Cell;
use super::frozen::{FrozenPortion, Values, freeze};
use super::outlet::{Outlet, Want};
use crate::context::Context;
use crate::context::job::{JobId, Task};
use crate::program::Program;
use crate::protocol::stream::{Consumer, Flow, Pull, Slice, Stream};
use crate::types::timeout::{BEHIND, LASTING_US};
use crate::types::{Class, Micros, NodeId, Progress, Wave};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{SignalId, WaveTime};

const WAITING_MAX: usize = 4096;
/// Keyed values, and more values than this, are left to the cell's next job.
const FEW_SIGNALS_MAX: usize = 512;
const WORK_NS_PER_BYTE: u64 = 20;

/// With the keys that are wanted of those that are keyed.
pub type Signals = (Arc<[SignalId]>, Option<Arc<[u64]>>);

/// Each waits for the cell to come back from a job, and then for the wave of its values to be released.
#[derive(Default)]
pub struct Snapshots(BTreeMap<(NodeId, Consumer), SnapshotStream>);

struct SnapshotStream {
    stream: Stream,
    signals: Arc<[SignalId]>,
    pull: Pull,
    pulled_us: Micros,
    values: Option<(Wave, WaveTime, Values)>,
    stage: SnapshotStage,
}

/// Of the answer to the last pull.
#[derive(PartialEq)]
enum SnapshotStage {
    Due,
    Encoding(JobId),
    Encoded(Bytes),
    Sent,
}

pub struct EncodePart(FrozenPortion, Option<Arc<[u64]>>);

impl Task for EncodePart {
    type Outcome = Bytes;

    const IS_BACKGROUND: bool = true;

    fn run(self, _: &Progress, work_ns: &mut u64) -> Bytes {
        let bytes = self.0.encode(self.1.as_deref());
        *work_ns += bytes.len() as u64 * WORK_NS_PER_BYTE;
        bytes
    }
}

pub fn pack(cell: &Cell, wanted: Vec<Signals>) -> Vec<(Signals, Values)> {
    wanted
        .into_iter()
        .map(|wanted| (wanted.clone(), freeze(cell, wanted.0.iter().copied(), wanted.1.as_deref())))
        .collect()
}

impl Snapshots {
    /// As with frames, a pull that is repeated only learns that something was sent.
    pub fn on_pull(
        &mut self,
        cx: &mut Context,
        outlet: &mut Outlet,
        (node, stream): (NodeId, Stream),
        signals: Arc<[SignalId]>,
        pull: Pull,
    ) {
        if outlet.answer_repeat(cx, node, stream, &pull) {
            return;
        }
        let (key, pulled_us) = ((node, stream.consumer), cx.mono_us());
        if let Some(known) = self.0.get_mut(&key).filter(|known| known.stream == stream) {
            known.pulled_us = pulled_us;
            if known.pull.number != pull.number {
                (known.pull, known.stage) = (pull, SnapshotStage::Due);
            } else if known.stage == SnapshotStage::Sent {
                let flow = Flow::Frames { pull: pull.number, first: 0, frames: vec![], more: true };
                outlet.answer(cx, node, stream, &pull, flow);
            }
        } else if self.0.len() < WAITING_MAX {
            self.0.insert(
                key,
                SnapshotStream { stream, signals, pull, pulled_us, values: None, stage: SnapshotStage::Due },
            );
        }
    }

    /// Its watch has ended, or has the values from a twin.
    pub fn forget(&mut self, node: NodeId, stream: Stream) {
        if self.0.get(&(node, stream.consumer)).is_some_and(|known| known.stream == stream) {
            self.0.remove(&(node, stream.consumer));
        }
    }

    /// The signals of those that have no values yet.
    pub fn wanted(&self) -> Vec<Signals> {
        self.0
            .values()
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

    pub fn put(&mut self, packed: Vec<(Signals, Values)>, wave: Wave, time: WaveTime) {
        for ((signals, keys), values) in packed {
            let is_owed = |it: &&mut SnapshotStream| {
                it.values.is_none() && Arc::ptr_eq(&it.signals, &signals) && it.pull.keys == keys
            };
            if let Some(snapshot) = self.0.values_mut().find(is_owed) {
                snapshot.values = Some((wave, time, values));
            }
        }
    }

    pub fn on_encoded(&mut self, job: JobId, bytes: &Bytes) {
        if let Some(snapshot) = self.0.values_mut().find(|snapshot| snapshot.stage == SnapshotStage::Encoding(job)) {
            snapshot.stage = SnapshotStage::Encoded(bytes.clone());
        }
    }

    pub fn send(&mut self, cx: &mut Context, program: &Program, outlet: &mut Outlet) {
        self.0.retain(|&(node, _), SnapshotStream { stream, signals, pull, pulled_us, values, stage }| {
            let is_wanted = cx.since(*pulled_us) < LASTING_US;
            let Some((wave, time, Values { portions: parts, rest })) =
                values.as_ref().filter(|it| it.0 <= outlet.last())
            else {
                return is_wanted;
            };
            let (wave, slice) = (*wave, |bytes: &Bytes| Slice { time: *time, checkpoint: false, bytes: bytes.clone() });
            let place = pull.parts.filter(|&(of, _)| of == wave).map_or(0, |(_, had)| had);
            // A part that waits here ends with its watch. In the link's queue, those of readers who gave up would pile up.
            let is_swamped = cx.bus.net.is_sending(node, Class::Bulk, cx.mono_us().saturating_sub(cx.allow(BEHIND)));
            match (parts.get(place), &stage) {
                (None, _) => {
                    let flow = Flow::Values { wave, parts: parts.len(), values: slice(rest) };
                    outlet.answer(cx, node, *stream, pull, flow);
                    outlet.on_pull(cx, node, *stream, Want::signals(program, signals, pull), wave, pull);
                    return false;
                }
                (Some(part), SnapshotStage::Due) => {
                    *stage = SnapshotStage::Encoding(cx.work(EncodePart(part.clone(), pull.keys.clone())))
                }
                (_, SnapshotStage::Encoded(bytes)) if !is_swamped => {
                    outlet.answer(cx, node, *stream, pull, Flow::Part { wave, place, values: slice(bytes) });
                    *stage = SnapshotStage::Sent;
                }
                (_, SnapshotStage::Encoding(_) | SnapshotStage::Encoded(_) | SnapshotStage::Sent) => {}
            }
            is_wanted
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Output;
    use crate::dataflow::frozen::PORTION_KEYS_MAX;
    use crate::dataflow::inlet::Inlet;
    use crate::dataflow::shares;
    use crate::program::{Genesis, batch, cell_state, codec};
    use crate::protocol::message::Message;
    use crate::protocol::stream::Course;
    use crate::protocol::stream::Producer;
    use rand::Rng;
    use wavefront_graph::{Graph, GraphSpec, Kinds, Update, Value};

    /// With several signals, each too large to share a part.
    fn keyed_cell() -> (Arc<Program>, Cell) {
        let reactor =
            |name: usize| serde_json::json!({"name": name.to_string(), "kind": "total_by_key", "inputs": ["m"]});
        let spec = serde_json::json!({"sources": [{"name": "m"}], "reactors": Vec::from_iter((0..12).map(reactor))});
        let graph = Graph::new(&GraphSpec::from_json(&spec.to_string()).unwrap(), &Kinds::standard()).unwrap();
        let Genesis { program, cells, .. } = Genesis::new(graph, 1).unwrap();
        let progress = Progress::default();
        let mut cell = Cell::restore(&program, 0, cell_state::open(&cells[0]).unwrap()).unwrap();
        let update = |key| Update::new(SignalId(0), key, Value::Int(7));
        let batch = program.batch("w", 1, &Vec::from_iter((0..=PORTION_KEYS_MAX as u64).map(update)));
        let record = shares::deal_batches(&program, 1.into(), batch::entries(&batch.entry).collect());
        cell.step(1, &Want::Part(0).cut(&record), &[], &progress, &mut 0);
        (program, cell)
    }

    fn own(program: &Program) -> impl Iterator<Item = SignalId> {
        program.graph().ids().filter(|&signal| program.cell_of(signal) == 0)
    }

    /// Over a link that takes a second each way. Gives the values that arrive, and the number of parts that were sent.
    fn fetch(program: &Program, cell: &Cell, mut is_lost: impl FnMut() -> bool) -> (Vec<(SignalId, Value)>, usize) {
        let (mut cx, mut snapshots, mut outlet) = (Context::for_tests(), Snapshots::default(), Outlet::new(1, false));
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let stream = Stream { course, producer: Producer::Cell(0), consumer: Consumer::Watch(1) };
        let (me, mut inlet) = (cx.me, Inlet::new(stream, None, Some(own(program).collect())));
        let (mut link, mut parts) = (std::collections::VecDeque::from([vec![], vec![], vec![]]), 0);
        inlet.aim(&[me], None);
        while inlet.received().is_none() {
            cx.now.mono_us += 300_000;
            assert!(cx.now.mono_us < 600_000_000, "it never ends");
            for message in link.pop_front().unwrap().into_iter().filter(|_| !is_lost()) {
                match message {
                    Message::Pull(_, pull) => {
                        snapshots.on_pull(&mut cx, &mut outlet, (me, stream), pull.signals.clone().unwrap(), pull)
                    }
                    Message::Flow(_, flow) => {
                        parts += usize::from(matches!(flow, Flow::Part { .. }));
                        inlet.on_flow(&mut cx, me, flow);
                    }
                    _ => unreachable!(),
                }
            }
            let packed = pack(cell, snapshots.wanted());
            assert!(packed.iter().all(|(_, values)| values.rest.len() < 100), "the cell's job has encoded keys");
            snapshots.put(packed, 1, 1.into());
            snapshots.send(&mut cx, program, &mut outlet);
            for output in cx.outputs.drain(..) {
                if let Output::Work(job) = output {
                    snapshots.on_encoded(job.id(), &job.run().take::<EncodePart>().unwrap());
                }
            }
            inlet.tick(&mut cx, false);
            Inlet::flush_among(&mut cx, [&mut inlet], 1);
            link.push_back(cx.bus.local.drain(..).collect());
        }
        let slices = inlet.take_parts().into_iter().chain(inlet.pop());
        let mut values: Vec<_> = slices.flat_map(|slice| Vec::from_iter(codec::changes(&slice.bytes))).collect();
        values.sort_by_key(|&(signal, _)| signal);
        (values, parts)
    }

    #[test]
    fn large_values_are_sent_once_in_parts_and_arrive_whole_whatever_is_lost() {
        let (program, cell) = keyed_cell();
        let whole = Vec::from_iter(own(&program).map(|signal| (signal, cell.snapshot(signal, None).unwrap())));
        let keyed = own(&program).filter(|&signal| cell.is_keyed(signal)).count();
        assert!(keyed > 1 && fetch(&program, &cell, || false) == (whole.clone(), keyed), "{keyed}");
        let mut rng = Context::for_tests().rng;
        (0..10).for_each(|_| assert!(fetch(&program, &cell, || rng.random_bool(0.3)).0 == whole));
    }

    #[test]
    fn parts_wait_for_credit_and_do_not_pile_up_for_a_slow_link() {
        let (program, cell) = keyed_cell();
        let (mut cx, mut snapshots, mut outlet) = (Context::for_tests(), Snapshots::default(), Outlet::new(1, false));
        let (reader, signals) = (cx.bus.net.learn("n1"), Arc::<[SignalId]>::from_iter(own(&program)));
        let course = Course { term: Default::default(), generation: 0, rewinds: 0 };
        let mut queued = vec![];
        // Each reader gives up before anything arrives, and the next comes.
        for watch in 0..10 {
            cx.now.mono_us += BEHIND.base_us;
            let stream = Stream { course, producer: Producer::Cell(0), consumer: Consumer::Watch(watch) };
            let pull = Pull { number: 1, after: None, ..Pull::default() };
            snapshots.on_pull(&mut cx, &mut outlet, (reader, stream), signals.clone(), pull);
            snapshots.put(pack(&cell, snapshots.wanted()), 1, 1.into());
            for _ in 0..2 {
                snapshots.send(&mut cx, &program, &mut outlet);
                cx.bus.flush(cx.now.mono_us, &mut cx.outputs);
                for output in cx.outputs.drain(..) {
                    match output {
                        Output::Work(job) => snapshots.on_encoded(job.id(), &job.run().take::<EncodePart>().unwrap()),
                        Output::Send { class, .. } => assert_eq!(class, Class::Bulk),
                        _ => {}
                    }
                }
            }
            snapshots.forget(reader, stream);
            queued.push(cx.bus.net.bytes());
        }
        assert!(queued[0] > PORTION_KEYS_MAX && queued[9] == queued[0], "{queued:?}");
    }
}
