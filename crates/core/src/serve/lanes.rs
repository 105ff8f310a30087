//! A long replay is split at checkpoints. The stretches run side by side, and their frames leave in order.

use crate::context::Context;
use crate::context::job::JobId;
use crate::history::frames::FrameReplay;
use crate::history::passes::Passes;
use crate::history::replay::{Replay, ReplaySubject};
use crate::protocol::bookmark::Bookmark;
use crate::protocol::feeds::Goal;
use crate::protocol::view::ClusterState;
use crate::protocol::{Frame, Selection};
use crate::types::{Invariant, Refusal, Wave, holds};
use std::collections::VecDeque;

/// Each stretch pays for restoring a checkpoint, so there are more only if their frames would not fit in a lane.
const STRETCHES: Wave = 48;
/// A new lane takes several round trips to start. A running one fetches this many waves in less, so a stretch is
/// shorter only if it takes this many jobs, or makes many frames.
const CHEAP_STRETCH_WAVES: Wave = 1024;
const STRETCH_JOBS: Wave = 128;
const STRETCH_WAVES_MIN: Wave = 128;
/// A lane rests while this much of its frames waits.
const WAITING_BYTES_MAX: usize = 16 << 20;
/// Making this much of frames costs about as much as restoring one signal.
const RESTORE_BYTES_PER_SIGNAL: usize = 64;

pub struct Lanes {
    selection: Selection,
    /// Never empty. Each ends where the next begins.
    lanes: VecDeque<ReplayLane>,
    stretch: Wave,
    /// How many waves have been made, and the bytes of their frames.
    made: (Wave, usize),
    jobs: Wave,
    /// How often in a row the stretch has held no further checkpoint.
    misses: u32,
    /// The wave at whose checkpoint the last lane was to begin.
    sought: Wave,
    is_seeking: bool,
    is_by_cell: bool,
}

struct ReplayLane {
    replay: Replay,
    /// It has made the frames in `after + 1..=reached`.
    after: Wave,
    reached: Wave,
    waiting: VecDeque<Frame>,
    waiting_bytes: usize,
}

impl Lanes {
    pub fn new(
        cx: &Context,
        cluster_state: &ClusterState,
        selection: Selection,
        goal: Goal,
        bookmark: Bookmark,
        is_by_cell: bool,
    ) -> Self {
        let (sought, stretch) = match goal {
            Goal::FramesAfter(wave) => (wave, cluster_state.marks.checkpoint.saturating_sub(wave) / STRETCHES),
            Goal::SnapshotAt(_) => (0, Wave::MAX),
        };
        let (lanes, stretch) = (VecDeque::new(), stretch.max(STRETCH_WAVES_MIN));
        let mut lanes =
            Self { selection, lanes, stretch, made: (0, 0), jobs: 0, misses: 0, sought, is_seeking: false, is_by_cell };
        lanes.add(cx, cluster_state, goal, bookmark, sought);
        lanes
    }

    fn add(&mut self, cx: &Context, cluster_state: &ClusterState, goal: Goal, bookmark: Bookmark, after: Wave) {
        let replay = if self.is_by_cell {
            let passes =
                Passes::new(self.selection.clone(), (after, cluster_state.marks.checkpoint), bookmark, &cx.kinds);
            Replay::new(ReplaySubject::Passes(passes.into()), bookmark.wave, Wave::MAX)
        } else {
            let (frames, last) = FrameReplay::new(cluster_state, self.selection.clone(), goal, bookmark, &cx.kinds);
            Replay::new(ReplaySubject::Frames(frames), bookmark.wave, last)
        };
        self.lanes.push_back(ReplayLane { replay, after, reached: after, waiting: VecDeque::new(), waiting_bytes: 0 });
    }

    /// The wave whose checkpoint is to be located, if there is room for another lane.
    pub fn seek(&mut self, cluster_state: &ClusterState, lanes_max: usize) -> Option<Wave> {
        let wave = self.sought.max(self.lanes.back()?.reached).saturating_add(self.next_stretch());
        // A sink whose next wave is missing asks again and again, and would each time have the later ones fetched.
        let has_begun = self.lanes.len() > 1 || self.lanes[0].reached > self.lanes[0].after;
        if !has_begun || self.is_seeking || self.lanes.len() >= lanes_max || wave >= cluster_state.marks.checkpoint {
            return None;
        }
        (self.sought, self.is_seeking) = (wave, true);
        Some(wave)
    }

    /// A lane that fills up rests until its turn comes, so a wide selection needs short stretches to keep all at work.
    fn next_stretch(&self) -> Wave {
        let (waves, bytes) = self.made;
        let room = (WAITING_BYTES_MAX / 2).max(RESTORE_BYTES_PER_SIGNAL * self.selection.program.graph().len());
        let fitting = waves.saturating_mul(room as Wave).checked_div(bytes as Wave).unwrap_or(Wave::MAX);
        let worthwhile = (waves * STRETCH_JOBS / self.jobs.max(1)).min(CHEAP_STRETCH_WAVES);
        self.stretch.max(worthwhile).min(fitting.max(STRETCH_WAVES_MIN)).saturating_mul(1 << self.misses.min(8))
    }

    pub fn on_located(&mut self, cx: &mut Context, cluster_state: &ClusterState, bookmark: Bookmark) {
        self.misses += 1;
        if std::mem::take(&mut self.is_seeking) && self.lanes.back().is_some_and(|last| bookmark.wave > last.reached) {
            cx.debug("replay_split", format!("at wave {}", bookmark.wave));
            self.add(cx, cluster_state, Goal::FramesAfter(bookmark.wave), bookmark, bookmark.wave);
            self.misses = 0;
        }
    }

    pub fn replays(&self) -> impl Iterator<Item = &Replay> {
        self.lanes.iter().map(|lane| &lane.replay)
    }

    pub fn replays_mut(&mut self) -> impl Iterator<Item = &mut Replay> {
        self.lanes.iter_mut().map(|lane| &mut lane.replay)
    }

    /// Whether its replay has ended, and all its frames have left.
    pub fn is_spent(&self) -> bool {
        self.lanes.iter().all(|lane| lane.replay.is_done() && lane.waiting.is_empty())
    }

    /// The last wave of a lane.
    fn end(&self, place: usize) -> Wave {
        self.lanes.get(place + 1).map_or(Wave::MAX, |next| next.after)
    }

    pub fn on_replayed(&mut self, job: JobId, subject: Box<ReplaySubject>, frames: Vec<Frame>) {
        let Some(place) = self.replays().position(|replay| replay.job() == Some(job)) else { return };
        let (end, lane) = (self.end(place), &mut self.lanes[place]);
        lane.replay.resume(subject);
        self.jobs += Wave::from(!frames.is_empty());
        for frame in frames.into_iter().take_while(|frame| frame.wave <= end) {
            let bytes = frame.weight_bytes();
            self.made = (self.made.0 + 1, self.made.1 + bytes);
            (lane.reached, lane.waiting_bytes) = (frame.wave, lane.waiting_bytes + bytes);
            lane.waiting.push_back(frame);
        }
    }

    /// The frames whose turn has come, until they have this many bytes.
    pub fn take(&mut self, bytes_max: usize) -> Vec<Frame> {
        let (mut frames, mut bytes) = (vec![], 0);
        while bytes < bytes_max {
            if let Some(frame) = self.lanes[0].waiting.pop_front() {
                let weight = frame.weight_bytes();
                (bytes, self.lanes[0].waiting_bytes) = (bytes + weight, self.lanes[0].waiting_bytes - weight);
                frames.push(frame);
            } else if self.lanes[0].reached >= self.end(0) {
                self.lanes.pop_front();
            } else {
                break;
            }
        }
        frames
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> Result<(), Refusal> {
        for place in 0..self.lanes.len() {
            let (end, lane) = (self.end(place), &mut self.lanes[place]);
            if place > 0 {
                lane.replay.excuse_wait(cx);
            }
            if lane.reached < end && lane.waiting_bytes < WAITING_BYTES_MAX {
                lane.replay.flush(cx, cluster_state)?;
            }
        }
        Ok(())
    }

    pub fn queued_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.waiting_bytes).sum()
    }

    pub fn invariant(&self, lanes_max: usize) -> Invariant {
        holds!((1..=lanes_max).contains(&self.lanes.len()));
        for (place, lane) in self.lanes.iter().enumerate() {
            holds!(lane.reached <= self.end(place));
            holds!(lane.waiting.back().is_none_or(|last| last.wave == lane.reached));
            lane.replay.invariant()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::program::Genesis;
    use wavefront_graph::{Graph, GraphSpec, Kinds};

    /// For a short replay whose first 512 waves took so many jobs and made so many bytes.
    fn stretch(jobs: Wave, bytes: usize) -> Wave {
        let graph = Graph::new(&GraphSpec::default(), &Kinds::standard()).unwrap();
        let selection = Selection::lenient(Genesis::new(graph, 1).unwrap().program().clone(), [].into());
        let (lanes, stretch, made) = (VecDeque::new(), STRETCH_WAVES_MIN, (512, bytes));
        Lanes { selection, lanes, stretch, made, jobs, misses: 0, sought: 0, is_seeking: false, is_by_cell: false }
            .next_stretch()
    }

    #[test]
    fn only_costly_or_wide_waves_are_split_finely() {
        assert_eq!([stretch(3, 50_000), stretch(512, 50_000), stretch(3, WAITING_BYTES_MAX)], [1024, 128, 256]);
    }
}
