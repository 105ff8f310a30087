//! A long replay is split at checkpoints. The stretches run side by side, and their frames leave in order.

use crate::context::Context;
use crate::context::job::JobId;
use crate::history::frames::{FrameReplay, Goal};
use crate::history::replay::{Replay, Subject};
use crate::protocol::checkpoint::Bookmark;
use crate::protocol::view::ClusterState;
use crate::protocol::{Frame, Selection};
use crate::types::{Refusal, Wave};
use std::collections::VecDeque;

const LANES_MAX: usize = 4;
/// Each stretch pays for restoring a checkpoint.
const STRETCHES_MAX: Wave = 32;
const STRETCH_WAVES_MIN: Wave = 128;
/// A lane that is not the first rests while this much of its frames waits.
const WAITING_BYTES_MAX: usize = 12 << 20;

pub struct Lanes {
    selection: Selection,
    /// Never empty. Each ends where the next begins.
    lanes: VecDeque<Lane>,
    stretch: Wave,
    /// The wave at whose checkpoint the last lane was to begin.
    sought: Wave,
    is_seeking: bool,
}

struct Lane {
    replay: Replay,
    /// It has made the frames in `after + 1..=reached`.
    after: Wave,
    reached: Wave,
    waiting: Vec<Frame>,
    waiting_bytes: usize,
}

impl Lanes {
    pub fn new(
        cx: &Context,
        cluster_state: &ClusterState,
        selection: Selection,
        goal: Goal,
        bookmark: Bookmark,
    ) -> Self {
        let (sought, stretch) = match goal {
            Goal::FramesAfter(wave) => (wave, cluster_state.marks.checkpoint.saturating_sub(wave) / STRETCHES_MAX),
            Goal::SnapshotAt(_) => (0, Wave::MAX),
        };
        let (lanes, stretch) = (VecDeque::new(), stretch.max(STRETCH_WAVES_MIN));
        let mut lanes = Self { selection, lanes, stretch, sought, is_seeking: false };
        lanes.add(cx, cluster_state, goal, bookmark, sought);
        lanes
    }

    fn add(&mut self, cx: &Context, cluster_state: &ClusterState, goal: Goal, bookmark: Bookmark, after: Wave) {
        let replay = FrameReplay::replay(cluster_state, self.selection.clone(), goal, bookmark, &cx.kinds);
        self.lanes.push_back(Lane { replay, after, reached: after, waiting: vec![], waiting_bytes: 0 });
    }

    /// The wave whose checkpoint is to be located, if there is room for another lane.
    pub fn seek(&mut self, cluster_state: &ClusterState) -> Option<Wave> {
        let wave = self.sought.max(self.lanes.back()?.reached).saturating_add(self.stretch);
        // A sink whose next wave is missing asks again and again, and would each time have the later ones fetched.
        let has_begun = self.lanes.len() > 1 || self.lanes[0].reached > self.lanes[0].after;
        if !has_begun || self.is_seeking || self.lanes.len() == LANES_MAX || wave >= cluster_state.marks.checkpoint {
            return None;
        }
        (self.sought, self.is_seeking) = (wave, true);
        Some(wave)
    }

    pub fn on_located(&mut self, cx: &mut Context, cluster_state: &ClusterState, bookmark: Bookmark) {
        if std::mem::take(&mut self.is_seeking) && self.lanes.back().is_some_and(|last| bookmark.wave > last.reached) {
            cx.debug("replay_split", format!("at wave {}", bookmark.wave));
            self.add(cx, cluster_state, Goal::FramesAfter(bookmark.wave), bookmark, bookmark.wave);
        }
    }

    pub fn replays(&self) -> impl Iterator<Item = &Replay> {
        self.lanes.iter().map(|lane| &lane.replay)
    }

    pub fn replays_mut(&mut self) -> impl Iterator<Item = &mut Replay> {
        self.lanes.iter_mut().map(|lane| &mut lane.replay)
    }

    /// The last wave of a lane.
    fn end(&self, place: usize) -> Wave {
        self.lanes.get(place + 1).map_or(Wave::MAX, |next| next.after)
    }

    /// Gives the frames whose turn has come.
    pub fn on_replayed(&mut self, job: JobId, subject: Box<Subject>, frames: Vec<Frame>) -> Vec<Frame> {
        let Some(place) = self.replays().position(|replay| replay.job() == Some(job)) else { return vec![] };
        let (end, lane) = (self.end(place), &mut self.lanes[place]);
        lane.replay.resume(subject);
        for frame in frames.into_iter().take_while(|frame| frame.wave <= end) {
            lane.reached = frame.wave;
            lane.waiting_bytes += frame.weight_bytes();
            lane.waiting.push(frame);
        }
        let mut due = vec![];
        loop {
            due.append(&mut self.lanes[0].waiting);
            self.lanes[0].waiting_bytes = 0;
            if self.lanes[0].reached < self.end(0) {
                return due;
            }
            self.lanes.pop_front();
        }
    }

    pub fn flush(&mut self, cx: &mut Context, cluster_state: &ClusterState) -> Result<(), Refusal> {
        for place in 0..self.lanes.len() {
            let (end, lane) = (self.end(place), &mut self.lanes[place]);
            if lane.reached < end && lane.waiting_bytes < WAITING_BYTES_MAX {
                lane.replay.flush(cx, cluster_state)?;
            }
        }
        Ok(())
    }

    pub fn queued_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.waiting_bytes).sum()
    }
}
