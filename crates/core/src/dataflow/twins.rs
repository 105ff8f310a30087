//! Holds a cell's waves back until two of its jurors have computed the same outputs.
//!
//! Each runner sends the others a *ballot* for each wave: its outputs, and the number of the jury that it knows. It
//! releases a wave once two jurors' ballots equal its own. So readers may take any copy, and one that is slow or dead
//! holds up nothing. On a wave whose outputs the log has already, that alone decides.

use super::clerk::{Clerk, Precedent};
use super::inlet::Inlet;
use super::outlet::{Outlet, Want};
use super::record::WaveRecord;
use super::saves::Save;
use super::votes::{Votes, first_difference};
use crate::context::Context;
use crate::program::codec;
use crate::program::plan::CellId;
use crate::protocol::fingerprints::{fingerprint, recorded_cells};
use crate::protocol::jury::{Juror, Jury};
use crate::protocol::message::Stuck;
use crate::protocol::stream::{Consumer, Flow, Producer, Pull, Stream};
use crate::protocol::view::ClusterState;
use crate::types::rules::{AGREEING, Incarnation};
use crate::types::timeout::LAG;
use crate::types::{Micros, NodeId, Wave, encode, planted};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use wavefront_graph::{SignalId, Value};
use xxhash_rust::xxh3::xxh3_64;

pub struct Twins {
    cell: CellId,
    is_compared: bool,
    has_keys: bool,
    is_paired: bool,
    /// There is none while it may release alone.
    jury: Option<Jury>,
    /// That of the latest jury that it has heard of.
    pub jury_number: Wave,
    /// The last wave that was let go, and those since.
    released: Wave,
    held: VecDeque<HeldOutput>,
    /// When a ballot first differed on the next wave, and in which reactor, while another may yet decide.
    doubt: Option<(Micros, SignalId)>,
    /// This runner's ballots, and those of each other juror.
    pub outlet: Outlet,
    inlets: BTreeMap<Juror, Inlet>,
    /// Only a recorded cell has one.
    pub clerk: Option<Clerk>,
}

/// What came of one wave.
pub struct Computed {
    pub record: WaveRecord,
    pub state: Option<Save>,
}

struct HeldOutput {
    computed: Computed,
    /// In the form in which they are compared.
    outputs: Bytes,
    hash: u64,
    ballot: Bytes,
}

struct Ballot<'a> {
    process: Incarnation,
    jury: Wave,
    outputs: &'a [u8],
}

impl<'a> Ballot<'a> {
    fn write(&self) -> Bytes {
        [&encode(&(self.process, self.jury)), self.outputs].concat().into()
    }

    fn read(bytes: &'a [u8]) -> Option<Self> {
        postcard::take_from_bytes(bytes).ok().map(|((process, jury), outputs)| Self { process, jury, outputs })
    }
}

impl Twins {
    pub fn new(ClusterState { view, program, .. }: &ClusterState, cell: CellId, base: Wave, jury_number: Wave) -> Self {
        Self {
            cell,
            is_compared: view.juries.contains_key(&cell),
            has_keys: program.graph().has_keys(),
            is_paired: false,
            jury: None,
            jury_number,
            released: base,
            held: VecDeque::new(),
            doubt: None,
            outlet: Outlet::new(base, false),
            inlets: BTreeMap::new(),
            clerk: recorded_cells(program).binary_search(&cell).is_ok().then(|| Clerk::new(view.course(), cell, base)),
        }
    }

    pub fn is_paired(&self) -> bool {
        self.is_paired
    }

    pub fn computed(&self) -> Wave {
        self.released + self.held.len() as Wave
    }

    pub fn follow(&mut self, cx: &Context, cluster_state: &ClusterState) {
        let (view, course) = (&cluster_state.view, cluster_state.view.course());
        self.outlet.retain_pullers(|node, stream| stream.course == course && view.is_up(node));
        self.clerk.iter_mut().for_each(|clerk| clerk.follow(course));
        let jury = view.juries.get(&self.cell);
        self.jury_number = self.jury_number.max(jury.map_or(0, |jury| jury.number));
        let jury = jury.filter(|_| self.is_compared && !planted!(cx, TwinNotAwaited));
        self.is_paired = jury.is_some() && view.is_paired;
        self.jury = match view.is_paired {
            true => jury.cloned(),
            false => jury
                .filter(|_| cx.settings.runners > 1 || self.clerk.is_some())
                .and_then(|it| it.beside_lone_runner((cx.me, cx.incarnation))),
        };
        let others = Vec::from_iter(self.jury.iter().flat_map(Jury::jurors).filter(|&(node, _)| node != cx.me));
        self.inlets.retain(|juror, inlet| inlet.stream.course == course && others.contains(juror));
        let stream = Stream { course, producer: Producer::Cell(self.cell), consumer: Consumer::Cell(self.cell) };
        for juror in others {
            self.inlets.entry(juror).or_insert_with(|| ballots_of(juror, stream, self.released));
        }
    }

    pub fn on_pull(&mut self, cx: &mut Context, from: NodeId, stream: Stream, after: Wave, pull: &Pull) {
        self.outlet.on_pull(cx, from, stream, Want::Part(0), after, pull);
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, stream: Stream, flow: Flow) {
        let first = if let Flow::Frames { frames, .. } = &flow { frames.first() } else { None };
        let sender = first.and_then(|frame| Ballot::read(&frame.bytes)).map(|ballot| ballot.process);
        let is_sender = |&(node, process): &Juror| node == from && sender.is_none_or(|sender| sender == process);
        if let Some((_, inlet)) = self.inlets.iter_mut().find(|(juror, it)| is_sender(juror) && it.stream == stream) {
            inlet.on_flow(cx, from, flow);
            self.drop_late_ballots();
        }
    }

    fn drop_late_ballots(&mut self) {
        for inlet in self.inlets.values_mut() {
            while inlet.front() <= Some(self.released) && inlet.pop().is_some() {}
        }
    }

    pub fn push(&mut self, cx: &Context, computed: Computed, votes: &mut Votes) {
        let (mut outputs, mut ballot) = Default::default();
        if self.is_compared {
            let Computed { record, .. } = &computed;
            outputs = if self.has_keys { with_keys_hashed(&record.outputs()) } else { record.outputs() };
            let vote = votes.cast(self.computed() + 1, &outputs, record.disputed);
            ballot = Ballot { process: cx.incarnation, jury: self.jury_number, outputs: &vote }.write();
            let ends = [ballot.len() as u32].into();
            self.outlet.push(WaveRecord {
                time: record.time,
                checkpoint: false,
                bytes: ballot.clone(),
                ends,
                disputed: None,
            });
        }
        self.held.push_back(HeldOutput { computed, hash: fingerprint(&outputs), outputs, ballot });
    }

    /// The next wave, once it may leave. An error names the first reactor that had another value in another copy,
    /// or none if only the log has other outputs.
    pub fn release(
        &mut self,
        cx: &Context,
        cluster_state: &ClusterState,
    ) -> Option<Result<Computed, Option<SignalId>>> {
        let hash = self.held.front()?.hash;
        let is_as_logged = match self.clerk.as_ref().map_or(Precedent::None, |it| it.precedent(cluster_state)) {
            Precedent::None => None,
            Precedent::Binding(logged) => Some(logged == hash),
            Precedent::Awaited | Precedent::Forgotten => return None,
        };
        if self.is_compared
            && is_as_logged != Some(true)
            && let Err(reactor) = self.count(cx)?
        {
            return Some(Err(Some(reactor)));
        }
        self.doubt = None;
        if is_as_logged == Some(false) {
            return Some(Err(None));
        }
        self.clerk.iter_mut().for_each(|clerk| clerk.on_released(hash));
        let HeldOutput { computed, .. } = self.held.pop_front()?;
        self.released += 1;
        self.drop_late_ballots();
        Some(Ok(computed))
    }

    /// The first reactor that differs from the log in the next wave, once some juror's ballot has the logged outputs.
    pub fn deviant(&self, cluster_state: &ClusterState) -> Option<SignalId> {
        let Precedent::Binding(logged) = self.clerk.as_ref()?.precedent(cluster_state) else { return None };
        let mut ballots = self.inlets.values().filter_map(|inlet| Ballot::read(&inlet.peek()?.bytes));
        first_difference(&self.held.front()?.outputs, ballots.find(|it| fingerprint(it.outputs) == logged)?.outputs)
    }

    /// `None` while the next wave is undecided.
    fn count(&mut self, cx: &Context) -> Option<Result<(), SignalId>> {
        let (HeldOutput { outputs, ballot: own, .. }, doubt) = (self.held.front()?, self.doubt.take());
        let with_itself = first_difference(outputs, Ballot::read(own)?.outputs);
        let (Some(jury), None) = (&self.jury, with_itself) else { return Some(with_itself.map_or(Ok(()), Err)) };
        let wave = if planted!(cx, NewcomerVotesOnThePast) { jury.since } else { self.released + 1 };
        let (mut agreeing, mut awaited, mut differing) = (0, jury.vacancies(wave), vec![]);
        for juror in jury.voters(wave) {
            let theirs = self.inlets.get(&juror).and_then(Inlet::peek).map(|frame| &frame.bytes);
            let ballot = if juror == (cx.me, cx.incarnation) { Some(own) } else { theirs };
            // A runner that knows of a later jury may have lost this seat, and come back without one.
            match ballot.and_then(|bytes| Ballot::read(bytes)).filter(|ballot| jury.has_heard_of(ballot.jury)) {
                None => awaited += 1,
                Some(ballot) => match first_difference(outputs, ballot.outputs) {
                    None => agreeing += 1,
                    Some(reactor) => differing.push(reactor),
                },
            }
        }
        if agreeing >= AGREEING {
            return Some(Ok(()));
        }
        let reactor = differing.into_iter().min()?;
        let is_open = agreeing + awaited >= AGREEING;
        self.doubt = is_open.then(|| (doubt.map_or(cx.mono_us(), |(since_us, _)| since_us), reactor));
        (!is_open).then_some(Err(reactor))
    }

    /// The juror that could decide is late. Only the leader can tell whether it has given up.
    pub fn overdue_doubt(&self, cx: &Context) -> Option<Stuck> {
        let (_, reactor) = self.doubt.filter(|&(since_us, _)| cx.is_past(since_us, LAG))?;
        Some(Stuck::doubt(reactor, self.released + 1))
    }

    /// Whether too few jurors still have their ballots on the next wave, or a leader with other settings has come.
    pub fn is_left_behind(&self, cluster_state: &ClusterState) -> bool {
        let is_gone = |juror: &Juror| self.inlets.get(juror).is_some_and(|it| gone_after(it) == Some(self.released));
        let voters = || self.jury.iter().flat_map(|jury| jury.voters(self.released + 1));
        (voters().any(|juror| is_gone(&juror)) && voters().filter(|juror| !is_gone(juror)).count() < AGREEING)
            || self.is_compared != cluster_state.view.juries.contains_key(&self.cell)
            || self.clerk.as_ref().is_some_and(|it| it.precedent(cluster_state) == Precedent::Forgotten)
    }

    pub fn tick(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        self.clerk.iter_mut().for_each(|clerk| clerk.tick(cx, cluster_state));
        for (&juror, inlet) in &mut self.inlets {
            if gone_after(inlet).is_some_and(|wave| wave < self.released) {
                *inlet = ballots_of(juror, inlet.stream, self.released);
            }
            inlet.tick(cx, false);
        }
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) {
        self.clerk.iter_mut().for_each(|clerk| clerk.flush(cx, cluster_state));
        self.outlet.flush(cx);
        self.inlets.values_mut().for_each(|inlet| Inlet::flush_among(cx, [inlet], 1));
    }

    pub fn queued_bytes(&self) -> usize {
        self.inlets.values().map(Inlet::bytes).sum()
    }
}

fn ballots_of((node, _): Juror, stream: Stream, after: Wave) -> Inlet {
    let mut inlet = Inlet::new(stream, Some(after), None);
    inlet.aim(&[node], None);
    inlet
}

/// The wave after which the juror no longer has the next ballot.
fn gone_after(inlet: &Inlet) -> Option<Wave> {
    inlet.received().filter(|_| inlet.is_gone())
}

/// Keyed deltas may be large, and each ballot goes to two other nodes.
fn with_keys_hashed(outputs: &[u8]) -> Bytes {
    let mut bytes = vec![];
    for (reactor, value) in codec::changes(outputs) {
        let value = if let Value::Keys(delta) = value { Value::Int(xxh3_64(delta.as_bytes()) as i64) } else { value };
        codec::put_change(&mut bytes, reactor, &value);
    }
    bytes.into()
}
