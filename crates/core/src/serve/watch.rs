//! One selection of signals on its way to the sinks that want it: a cell without outputs.

use super::lanes::Lanes;
use crate::context::Context;
use crate::context::job::JobId;
use crate::dataflow::inlet::Inlet;
use crate::history::frames::Goal;
use crate::history::replay::{Subject, Yield};
use crate::history::withheld::{self, Withheld};
use crate::ingest::gateway::{Asker, Gateway};
use crate::program::plan::CellId;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Answer, Consumer, Flow, Message, Producer, Question, Stream};
use crate::protocol::view::{ClusterState, Course};
use crate::protocol::{Frame, Reply, RequestId, Selection, Start};
use crate::types::timeout::RETRY;
use crate::types::{Micros, NodeId, Refusal, Wave};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::SignalId;

/// A watch that gets nowhere for this long ends, so that its sinks try another node.
const STALL_US: Micros = 4_000_000;

pub struct Watch {
    token: u64,
    pub selection: Selection,
    pub opener: RequestId,
    pub subscribers: Vec<RequestId>,
    /// A read ends with its snapshot.
    is_read: bool,
    /// The named sink that it was opened for.
    sink: Option<String>,
    /// The last wave that the subscribers have. `None` before their snapshot.
    position: Option<Wave>,
    /// The oldest wave that will do for the snapshot, once the leader has said.
    fresh: Option<Wave>,
    /// The last wave before the selection's program, and before the next program if that has taken over already.
    since: Wave,
    until: Option<Wave>,
    phase: Phase,
    withheld: Withheld,
    moved_us: Micros,
}

enum Phase {
    /// Waits for the position of a named sink, which is at least this.
    Naming(Option<Wave>),
    /// An inlet for each cell with a selected signal, in order of cell.
    Live(Vec<Inlet>),
    Locating(Goal),
    Replaying(Box<Lanes>),
    /// A named sink's history is gone, and it waits to hear whether the sink itself has let go of it.
    Doubting(Refusal),
}

/// What a watch needs from the rest of the node.
pub struct Surroundings<'a> {
    pub cx: &'a mut Context,
    pub cluster_state: &'a ClusterState,
    pub gateway: &'a mut Gateway,
}

pub enum Wish {
    Read(Option<Wave>),
    Subscribe(Start),
}

impl Watch {
    pub fn new(around: &mut Surroundings, token: u64, id: RequestId, selection: Selection, wish: Wish) -> Self {
        let (is_read, moved_us) = (matches!(wish, Wish::Read(_)), around.cx.mono_us());
        let phase = Phase::Naming(None);
        let mut watch = Self {
            token,
            selection: selection.on(&around.cluster_state.program),
            since: around.cluster_state.view.since,
            until: None,
            opener: id,
            subscribers: vec![id],
            is_read,
            sink: None,
            position: None,
            fresh: None,
            phase,
            withheld: Withheld::default(),
            moved_us,
        };
        match wish {
            Wish::Read(Some(wave)) => watch.locate(around, Goal::SnapshotAt(wave)),
            Wish::Read(None) | Wish::Subscribe(Start::Snapshot) => {
                watch.fresh = crate::types::planted!(around.cx, StaleSnapshot).then_some(0);
                watch.ask(around, Question::Fresh { sink: None });
                watch.go_live(around.cluster_state);
            }
            Wish::Subscribe(Start::After(wave)) => {
                watch.position =
                    Some(wave.min(Wave::MAX / 2) + Wave::from(crate::types::planted!(around.cx, ResumeSkipsWave)));
                watch.go_live(around.cluster_state);
            }
            Wish::Subscribe(Start::Named { sink, at_least }) => {
                watch.phase = Phase::Naming(at_least.map(|wave| wave.min(Wave::MAX / 2)));
                watch.sink = Some(sink.clone());
                watch.ask(around, Question::Fresh { sink: Some(sink) });
            }
        }
        watch
    }

    fn ask(&self, around: &mut Surroundings, question: Question) {
        around.gateway.ask(around.cx, Asker::Watch(self.token), question);
    }

    fn locate(&mut self, around: &mut Surroundings, goal: Goal) {
        self.phase = Phase::Locating(goal);
        self.ask(around, Question::Locate(goal.wave()));
    }

    /// Whether it waits for a checkpoint before this wave. If not, a refusal is for a lane that it can do without.
    fn seeks_before(&self, oldest: Wave) -> bool {
        match self.phase {
            Phase::Locating(Goal::FramesAfter(wave)) => wave < oldest,
            Phase::Locating(Goal::SnapshotAt(wave)) => wave <= oldest,
            _ => false,
        }
    }

    /// A commit that was still under way when the sink subscribed may have released the history that this watch needs.
    fn refuse(&mut self, around: &mut Surroundings, refusal: Refusal) -> Result<(), Refusal> {
        match (&refusal, &self.phase) {
            (Refusal::HistoryGone { .. }, Phase::Doubting(_)) => {}
            (Refusal::HistoryGone { .. }, _) if self.sink.is_some() => {
                self.phase = Phase::Doubting(refusal);
                self.ask(around, Question::Fresh { sink: self.sink.clone() });
            }
            _ => return Err(refusal),
        }
        Ok(())
    }

    fn go_live(&mut self, cluster_state: &ClusterState) {
        (self.selection, self.since, self.until) =
            (self.selection.on(&cluster_state.program), cluster_state.view.since, None);
        // With no signal left, any cell can tell that the waves go on.
        let mut by_cell =
            BTreeMap::<CellId, Vec<SignalId>>::from_iter(self.selection.signals.is_empty().then_some((0, vec![])));
        for &signal in self.selection.signals.iter() {
            by_cell.entry(cluster_state.program.cell_of(signal)).or_default().push(signal);
        }
        let inlet = |(cell, signals): (CellId, Vec<SignalId>)| {
            let stream = Stream {
                course: cluster_state.view.course(),
                producer: Producer::Cell(cell),
                consumer: Consumer::Watch(self.token),
            };
            Inlet::new(stream, self.position, Some(signals.into()))
        };
        self.phase = Phase::Live(by_cell.into_iter().map(inlet).collect());
        self.follow(cluster_state);
    }

    pub fn follow(&mut self, cluster_state: &ClusterState) {
        let Phase::Live(inlets) = &mut self.phase else { return };
        let (own, view) = (inlets[0].stream.course, &cluster_state.view);
        if own != view.course() {
            let is_next = view.course() == Course { generation: own.generation + 1, ..own };
            return match is_next && self.position.is_some_and(|position| position < view.since) {
                true => self.until = Some(view.since),
                false => self.go_live(cluster_state),
            };
        }
        inlets.iter_mut().for_each(|inlet| inlet.aim(cluster_state.view.producers(&inlet.stream.producer), None));
    }

    /// The wave at which it stands, if it follows the present and could serve other subscribers too.
    pub fn live_position(&self) -> Option<Wave> {
        self.position.filter(|_| !self.is_read && matches!(self.phase, Phase::Live(_)))
    }

    pub fn is_replaying(&self) -> bool {
        matches!(self.phase, Phase::Replaying(_))
    }

    pub fn has_job(&self, id: JobId) -> bool {
        matches!(&self.phase, Phase::Replaying(lanes) if lanes.replays().any(|replay| replay.job() == Some(id)))
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, answer: Answer) -> Result<(), Refusal> {
        match (answer, &self.phase) {
            (Answer::Refused(Refusal::HistoryGone { oldest }), _) if !self.seeks_before(oldest) => {}
            (Answer::Refused(refusal), _) => return self.refuse(around, refusal),
            (Answer::Fresh { position, .. }, Phase::Doubting(_)) if position > self.position => {
                around.cx.debug("commit_overtook_subscription", String::new());
                return Err(Refusal::Unavailable("the sink has since committed a later wave".into()));
            }
            (Answer::Fresh { .. }, Phase::Doubting(refusal)) => return Err(refusal.clone()),
            (Answer::Fresh { wave, position }, &Phase::Naming(at_least)) => {
                (self.fresh, self.position) = (Some(wave), position.max(at_least));
                self.go_live(around.cluster_state);
            }
            (Answer::Fresh { wave, .. }, _) => self.fresh = Some(wave),
            (Answer::Located(bookmark), &Phase::Locating(Goal::SnapshotAt(wave)))
                if bookmark.wave == wave && bookmark.is_carried() =>
            {
                self.ask(around, Question::Locate(wave - 1));
            }
            // An answer for an earlier replay's lanes may come late.
            (Answer::Located(bookmark), &Phase::Locating(goal)) if bookmark.wave <= goal.wave() => {
                around.cx.debug("replay", format!("from wave {}", bookmark.wave));
                let lanes = Lanes::new(around.cx, around.cluster_state, self.selection.clone(), goal, bookmark);
                self.phase = Phase::Replaying(Box::new(lanes));
            }
            (Answer::Located(bookmark), _) => {
                if let Phase::Replaying(lanes) = &mut self.phase {
                    lanes.on_located(around.cx, around.cluster_state, bookmark);
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, stream: Stream, flow: Flow) {
        let inlets = if let Phase::Live(inlets) = &mut self.phase { &mut inlets[..] } else { &mut [] };
        match inlets.binary_search_by_key(&stream.producer, |inlet| inlet.stream.producer) {
            Ok(position) if inlets[position].stream == stream => inlets[position].on_flow(cx, from, flow),
            _ => cx.send(from, Message::Stop(stream)),
        }
    }

    pub fn is_fetching(&self, token: u64) -> bool {
        matches!(&self.phase, Phase::Replaying(lanes) if lanes.replays().any(|replay| replay.log_reader.awaits(token)))
    }

    pub fn on_fetched(&mut self, cluster_state: &ClusterState, from: NodeId, token: u64, fragments: Vec<Fragment>) {
        if let Phase::Replaying(lanes) = &mut self.phase
            && let Some(replay) = lanes.replays_mut().find(|replay| replay.log_reader.awaits(token))
        {
            replay.log_reader.on_fetched(cluster_state, from, fragments);
        }
    }

    pub fn on_replayed(
        &mut self,
        around: &mut Surroundings,
        job: JobId,
        subject: Box<Subject>,
        found: Yield,
    ) -> Result<(), Refusal> {
        let Phase::Replaying(lanes) = &mut self.phase else { return Ok(()) };
        let frames = if let Yield::Frames(frames) = found { frames } else { vec![] };
        let frames = lanes.on_replayed(job, subject, frames);
        self.moved_us = around.cx.mono_us();
        let has_emitted = !frames.is_empty();
        if let Err(refusal) = frames.into_iter().try_for_each(|frame| self.offer(around, frame)) {
            return self.refuse(around, refusal);
        }
        // Runners keep at least the frames since the checkpoint.
        if has_emitted && self.position >= Some(around.cluster_state.marks.checkpoint) {
            self.go_live(around.cluster_state);
        }
        Ok(())
    }

    fn offer(&mut self, around: &mut Surroundings, frame: Frame) -> Result<(), Refusal> {
        // A replay may have begun under an earlier graph.
        let signals = || self.selection.on(&around.cluster_state.program).signals;
        self.withheld.check(around.cluster_state, signals, frame.wave, frame.snapshot)?;
        self.emit(around.cx, frame);
        Ok(())
    }

    fn emit(&mut self, cx: &mut Context, frame: Frame) {
        (self.position, self.moved_us) = (Some(frame.wave), cx.mono_us());
        let frame = Arc::new(frame);
        self.subscribers.iter().for_each(|&id| cx.reply(id, Reply::Frame(frame.clone())));
        if self.is_read {
            self.subscribers.clear();
        }
    }

    pub fn tick(&mut self, cx: &mut Context) -> Result<(), Refusal> {
        match &mut self.phase {
            Phase::Replaying(lanes) if lanes.replays().any(|replay| replay.job().is_some()) => return Ok(()),
            Phase::Live(inlets) if self.until.is_none() => inlets.iter_mut().for_each(|inlet| inlet.tick(cx, false)),
            _ => {}
        }
        match cx.since(self.moved_us) > STALL_US {
            true => Err(Refusal::Unavailable("no frames are reaching this node".into())),
            false => Ok(()),
        }
    }

    pub fn flush(&mut self, around: &mut Surroundings) -> Result<(), Refusal> {
        let saved = if crate::types::planted!(around.cx, UnsavedWaveEmitted) {
            Wave::MAX
        } else {
            around.cluster_state.marks.saved
        };
        while let Some(frame) = self.next_frame(around.cluster_state, saved) {
            if let Err(refusal) = self.offer(around, frame) {
                return self.refuse(around, refusal);
            }
        }
        if self
            .until
            .is_some_and(|until| self.position >= Some(until) || around.cx.since(self.moved_us) > RETRY.base_us)
            && matches!(self.phase, Phase::Live(_))
        {
            self.go_live(around.cluster_state);
        }
        match &mut self.phase {
            Phase::Live(inlets) => {
                let is_stranded = |inlet: &Inlet| inlet.is_gone() && (inlet.len() == 0 || self.position.is_none());
                // No runner has the frames of an earlier program, so asking would only cost a round trip.
                let is_too_old = self.position.is_some_and(|position| position < self.since);
                match (is_too_old || inlets.iter().any(is_stranded), self.position) {
                    (false, _) => Inlet::flush_all(around.cx, inlets),
                    (true, None) => self.go_live(around.cluster_state),
                    (true, Some(wave)) => self.locate(around, Goal::FramesAfter(wave)),
                }
                Ok(())
            }
            Phase::Replaying(lanes) if !self.subscribers.is_empty() => {
                if let Err(refusal) = lanes.flush(around.cx, around.cluster_state) {
                    return self.refuse(around, refusal);
                }
                if let Some(wave) = lanes.seek(around.cluster_state) {
                    self.ask(around, Question::Locate(wave));
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn next_frame(&mut self, cluster_state: &ClusterState, saved: Wave) -> Option<Frame> {
        let Phase::Live(inlets) = &mut self.phase else { return None };
        let wave = match self.position {
            Some(position) => position + 1,
            // Each cell sent its values at a wave of its own. The frames since bring them all to the latest of those.
            None => {
                let oldest = self.fresh?.max(self.since + 1).max(withheld::end(cluster_state));
                inlets.iter().try_fold(oldest, |wave, inlet| Some(wave.max(inlet.front()?)))?
            }
        };
        if wave > saved || inlets.is_empty() || inlets.iter().any(|inlet| inlet.received() < Some(wave)) {
            return None;
        }
        let mut slices = Vec::with_capacity(inlets.len());
        for inlet in inlets {
            while inlet.front() <= Some(wave) {
                slices.push(inlet.pop()?);
            }
        }
        Some(super::merge(&self.selection, self.since, wave, self.position.is_none(), slices))
    }

    pub fn queued_bytes(&self) -> usize {
        match &self.phase {
            Phase::Live(inlets) => inlets.iter().map(Inlet::bytes).sum(),
            Phase::Replaying(lanes) => lanes.queued_bytes(),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Output;
    use crate::program::Genesis;
    use crate::serve::Sinks;
    use crate::types::{Config, Now, Profile};
    use wavefront_graph::{Graph, GraphSpec, Kinds};

    /// A read of a recent wave turns to the present once it has its frame, and lasts until the next flush.
    #[test]
    fn a_subscription_outlives_a_finished_read_of_the_same_wave() {
        let profile = Profile { name: "n0".into(), address: "n0".into(), http: String::new(), zone: String::new() };
        let config = Config { cluster: String::new(), profile, join: vec![], seed: 0, settings: Default::default() };
        let cx = &mut Context::new(&config, Kinds::standard(), Now::default());
        let graph = Graph::new(&GraphSpec::from_json(r#"{"sources": [{"name": "a"}]}"#).unwrap(), &cx.kinds).unwrap();
        let selection = Selection::new(Genesis::new(graph, 1).unwrap().program().clone(), &["a"]).unwrap();
        let mut sinks = Sinks::default();
        for (token, is_read, subscribers) in [(1, true, vec![]), (2, false, vec![2])] {
            let watch = Watch {
                token,
                selection: selection.clone(),
                opener: token,
                subscribers,
                is_read,
                sink: None,
                position: Some(7),
                fresh: None,
                since: 0,
                until: None,
                phase: Phase::Live(vec![]),
                withheld: Withheld::default(),
                moved_us: 0,
            };
            sinks.watches.insert(token, watch);
        }
        sinks.tick(cx);
        for wave in [8, 9] {
            sinks
                .watches
                .values_mut()
                .for_each(|watch| watch.emit(cx, selection.frame(wave, 0.into(), false, vec![], 0)));
        }
        assert_eq!(cx.outputs.iter().filter(|output| matches!(output, Output::Reply { id: 2, .. })).count(), 2);
    }
}
