//! A feed from the runners: a cell without outputs. It lines up the cells' slices by wave, and leaves the hub to unpack them.

use super::{ServeStep, Surroundings, tell};
use crate::context::Context;
use crate::context::read_budget::Reservation;
use crate::dataflow::inlet::Inlet;
use crate::history::withheld::{self, Withheld};
use crate::program::plan::CellId;
use crate::protocol::feeds::{End, FeedId, FeedReply, HANDFUL_BYTES, Wish, weight_bytes};
use crate::protocol::fingerprints::recorded_upstream;
use crate::protocol::message::{Message, Question};
use crate::protocol::stream::{Consumer, Course, Flow, Producer, Slice, Stream};
use crate::protocol::view::ClusterState;
use crate::protocol::{ByCell, Selection};
use crate::types::timeout::{ANSWER, OVERDUE, RETRY};
use crate::types::{Micros, NodeId, Refusal, Wave, planted};
use std::sync::Arc;
use wavefront_graph::SignalId;

/// While the hub has this much to deal out, further waves wait here. Once too many do, its sinks are left to a replay.
const WINDOW_BYTES: usize = 8 * HANDFUL_BYTES;
const QUEUED_BYTES_MAX: usize = 32 << 20;
/// A snapshot's parts are unpacked, joined and encoded.
const SNAPSHOT_COPIES: usize = 3;

pub struct Watch {
    pub token: u64,
    id: FeedId,
    selection: Selection,
    cells: ByCell,
    /// One for each of those.
    inlets: Vec<Inlet>,
    /// The cells whose fingerprints it waits for.
    recorded: Vec<CellId>,
    /// A read ends with its snapshot.
    is_read: bool,
    /// The last wave that the hub has. `None` before the snapshot.
    position: Option<Wave>,
    /// The oldest wave that will do for the snapshot, once the leader has said.
    pub fresh: Option<Wave>,
    /// The last wave before the selection's program, and before the next program if that has taken over already.
    since: Wave,
    until: Option<Wave>,
    /// The course in force when it began, if that was of the next program already.
    began_in: Option<Course>,
    at_hub_bytes: usize,
    withheld: Withheld,
    moved_us: Micros,
    /// The latest wave that any cell had brought, and when that was.
    front: (Option<Wave>, Micros),
    /// For the copies that its readers will make of a large snapshot.
    reservation: Reservation,
}

fn behind(cluster_state: &ClusterState) -> End {
    End::Behind { kept_after: cluster_state.marks.checkpoint.max(cluster_state.view.since) }
}

impl Watch {
    /// The selection must be of the program that its first wave has, or else of the one in force.
    pub fn new(
        around: &mut Surroundings,
        (token, id): (u64, FeedId),
        selection: Selection,
        cells: ByCell,
        wish: Wish,
    ) -> Result<Self, End> {
        let after = if let Wish::Follow(after) = wish { after } else { None };
        let present = around.cluster_state;
        let has_first =
            |it: &&ClusterState| after.is_some_and(|wave| (it.view.since..present.view.since).contains(&wave));
        let has_a_runner = |former: &ClusterState, cell| {
            former.view.producers(&Producer::Cell(cell)).iter().any(|&node| present.view.is_up(node))
        };
        let cluster_state = match around.former.filter(has_first) {
            Some(former) if selection.program != former.program => return Err(End::Earlier(former.program.clone())),
            Some(former) if cells.iter().all(|(cell, _)| has_a_runner(former, *cell)) => former,
            Some(_) => return Err(behind(present)),
            None if selection.program == present.program => present,
            None => return Err(End::Done),
        };
        if after.is_none() {
            around.ask(token, Question::Fresh { sink: None });
        }
        let mut watch = Self {
            token,
            id,
            recorded: recorded_upstream(&selection.program, cells.iter().map(|&(cell, _)| cell)),
            selection,
            cells,
            inlets: vec![],
            is_read: wish == Wish::Read,
            position: after.map(|wave| wave + Wave::from(planted!(around.cx, ResumeSkipsWave))),
            fresh: planted!(around.cx, StaleSnapshot).then_some(0),
            since: cluster_state.view.since,
            until: None,
            began_in: (cluster_state.program != present.program).then(|| present.view.course()),
            at_hub_bytes: 0,
            withheld: Withheld::default(),
            moved_us: around.cx.mono_us(),
            front: (None, 0),
            reservation: around.cx.read_budget.reservation(),
        };
        watch.connect(cluster_state);
        watch.until = watch.began_in.and(Some(present.view.since));
        Ok(watch)
    }

    fn connect(&mut self, cluster_state: &ClusterState) {
        let (view, consumer) = (&cluster_state.view, Consumer::Watch(self.token));
        let inlet = |(cell, signals): &(CellId, Arc<[SignalId]>)| {
            let stream = Stream { course: view.course(), producer: Producer::Cell(*cell), consumer };
            let mut inlet = Inlet::new(stream, self.position, Some(signals.clone()));
            inlet.keys = self.selection.keys.clone();
            inlet.follow(cluster_state, None);
            inlet
        };
        (self.inlets, self.since, self.until) = (self.cells.iter().map(inlet).collect(), view.since, None);
    }

    /// Asks the runners anew, unless their program is another.
    fn reconnect(&mut self, cluster_state: &ClusterState) -> ServeStep {
        if cluster_state.program != self.selection.program {
            return Err(Some(End::Done));
        }
        self.connect(cluster_state);
        Ok(())
    }

    pub fn follow(&mut self, cluster_state: &ClusterState) -> ServeStep {
        let (own, view) = (self.inlets[0].stream.course, &cluster_state.view);
        let is_next = view.course() == self.began_in.unwrap_or(Course { generation: own.generation + 1, ..own });
        if own == view.course() {
            self.inlets.iter_mut().for_each(|inlet| inlet.follow(cluster_state, None));
        } else if is_next && self.position.is_some_and(|position| position < view.since) {
            self.until = Some(view.since);
        } else {
            return self.reconnect(cluster_state);
        }
        Ok(())
    }

    pub fn on_more(&mut self) {
        self.at_hub_bytes = self.at_hub_bytes.saturating_sub(HANDFUL_BYTES);
    }

    pub fn inlets(&self) -> usize {
        self.inlets.len()
    }

    pub fn on_flow(&mut self, cx: &mut Context, from: NodeId, stream: Stream, flow: Flow) {
        match self.inlets.binary_search_by_key(&stream.producer, |inlet| inlet.stream.producer) {
            Ok(place) if self.inlets[place].stream == stream => {
                let (had, inlet) = (self.inlets[place].parts().len(), &mut self.inlets[place]);
                inlet.on_flow(cx, from, flow);
                if inlet.parts().len() > had {
                    self.moved_us = cx.mono_us();
                }
            }
            _ => cx.send(from, Message::Stop(stream)),
        }
    }

    pub fn tick(&mut self, around: &mut Surroundings) -> ServeStep {
        if self.until.is_none() {
            self.inlets.iter_mut().for_each(|inlet| inlet.tick(around.cx, false));
            self.report_late_cells(around.cx);
        }
        around.check_progress(self.moved_us)
    }

    fn report_late_cells(&mut self, cx: &mut Context) {
        let (front, since_us) = self.front;
        if front > self.position && !cx.is_past(since_us, ANSWER) {
            return;
        }
        let late = self.cells.iter().zip(&self.inlets).filter(|(_, inlet)| inlet.received() < front);
        let late: Vec<_> = late.map(|((cell, _), _)| *cell).collect();
        if !late.is_empty() && front > self.position {
            tell(cx, self.id, FeedReply::Late(late));
        }
        self.front = (self.inlets.iter().map(Inlet::received).max().flatten(), cx.mono_us());
    }

    /// `all_inlets` counts those of the node's other watches too.
    pub fn flush(&mut self, around: &mut Surroundings, all_inlets: usize) -> ServeStep {
        let cluster_state = around.cluster_state;
        let saved = match self.until {
            _ if planted!(around.cx, UnsavedWaveEmitted) => Wave::MAX,
            None => cluster_state.shown(&self.recorded),
            // The next program's first checkpoint stands for the fingerprints of this one's last waves.
            Some(until) if !self.recorded.is_empty() && cluster_state.marks.saved <= until => {
                self.moved_us = around.cx.mono_us();
                0
            }
            Some(_) => cluster_state.marks.saved,
        };
        if self.position.is_none() {
            self.reserve_snapshot(around.cx).map_err(|it| around.refuse(it))?;
        }
        self.inlets.iter_mut().for_each(|inlet| inlet.on_checkpoint(cluster_state.marks.checkpoint));
        while self.at_hub_bytes < WINDOW_BYTES
            && let Some((wave, slices)) = self.next_wave(cluster_state, saved)
        {
            let (since, is_snapshot) = (self.since, self.position.is_none());
            self.withheld.learn_of(cluster_state, &self.selection, wave);
            self.withheld.check(cluster_state, wave, is_snapshot).map_err(|it| around.refuse(it))?;
            (self.position, self.moved_us) = (Some(wave), around.cx.mono_us());
            self.at_hub_bytes += weight_bytes(&slices);
            tell(around.cx, self.id, FeedReply::Slices { wave, since, is_snapshot, slices });
            if self.is_read {
                return Err(None);
            }
            self.reservation.reserve(0);
        }
        let is_held = self.at_hub_bytes >= WINDOW_BYTES;
        if is_held {
            self.moved_us = around.cx.mono_us();
        }
        // An old program's last frames are on their way when the next takes over. If they are late, a new watch asks
        // for them once more, and then they are computed again.
        let is_late = self.until.is_some() && around.cx.is_past(self.moved_us, RETRY);
        if self.until.is_some_and(|until| self.position >= Some(until)) || (is_late && self.began_in.is_none()) {
            self.reconnect(cluster_state)?;
        }
        // A runner that has yet to get there may never, while its twin has gone on from a later checkpoint.
        let is_stuck = self.position.is_some() && around.cx.is_past(self.moved_us, OVERDUE);
        let is_gone = |inlet: &Inlet| inlet.is_gone() || (is_stuck && inlet.is_gone_somewhere());
        let is_stranded = |inlet: &Inlet| is_gone(inlet) && (inlet.len() == 0 || self.position.is_none());
        // No runner has the frames before its program, so asking would only cost a round trip.
        let is_too_old = self.position.is_some_and(|position| position < self.since) || is_late;
        let is_overrun = is_held && self.queued_bytes() > QUEUED_BYTES_MAX;
        match (is_too_old || is_overrun || self.inlets.iter().any(is_stranded), self.position) {
            (false, _) => Inlet::flush_among(around.cx, &mut self.inlets, all_inlets),
            (true, None) => self.reconnect(cluster_state)?,
            (true, Some(_)) => return Err(Some(behind(cluster_state))),
        }
        Ok(())
    }

    fn reserve_snapshot(&mut self, cx: &Context) -> Result<(), Refusal> {
        let bytes = self.inlets.iter().flat_map(Inlet::parts).map(|part| part.bytes.len()).sum::<usize>();
        match self.reservation.reserve(bytes * SNAPSHOT_COPIES) {
            true => Ok(()),
            false if cx.read_budget.is_beyond(bytes * (SNAPSHOT_COPIES + 1)) => Err(Refusal::Invalid(
                "this node lacks the memory for a snapshot of all those keys: name fewer signals, or some keys".into(),
            )),
            false => Err(Refusal::TooManyReaders),
        }
    }

    fn next_wave(&mut self, cluster_state: &ClusterState, saved: Wave) -> Option<(Wave, Vec<Slice>)> {
        let wave = match self.position {
            Some(position) => position + 1,
            // Each cell sent its values at a wave of its own. The frames since bring them all to the latest of those.
            None => {
                let oldest = self.fresh?.max(self.since + 1).max(withheld::end(cluster_state));
                self.inlets.iter().try_fold(oldest, |wave, inlet| Some(wave.max(inlet.front()?)))?
            }
        };
        if wave > saved || self.inlets.iter().any(|inlet| inlet.received() < Some(wave)) {
            return None;
        }
        let mut slices = Vec::with_capacity(self.inlets.len());
        for inlet in &mut self.inlets {
            slices.extend(inlet.take_parts());
            while inlet.front() <= Some(wave) {
                slices.push(inlet.pop()?);
            }
        }
        Some((wave, slices))
    }

    pub fn queued_bytes(&self) -> usize {
        self.inlets.iter().map(Inlet::bytes).sum()
    }
}
