//! Old frames, computed again.

use super::doubts::{Doubts, may_doubt};
use super::playback::{Bench, Playback, PlaybackState, Scope};
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::feeds::Goal;
use crate::protocol::view::ClusterState;
use crate::protocol::{Frame, Selection};
use crate::types::{Refusal, Wave};
use fixedbitset::FixedBitSet;
use wavefront_graph::{Kinds, SignalId};

pub struct FrameReplay {
    pub playback: Playback,
    goal: Goal,
    wanted: WantedSignals,
    pub doubts: Doubts<Frame>,
    has_snapshot: bool,
}

/// The selection in the program that the playback has reached.
struct WantedSignals {
    selection: Selection,
    set: FixedBitSet,
}

impl FrameReplay {
    /// With the last wave that it needs of the log.
    pub fn new(
        cluster_state: &ClusterState,
        selection: Selection,
        goal: Goal,
        bookmark: Bookmark,
        kinds: &Kinds,
    ) -> (Self, Wave) {
        let may_doubt = may_doubt(cluster_state, bookmark);
        let (scope, known) = (Scope::Selected(selection.clone()), Some(selection.program.clone()));
        let replay = Self {
            playback: Playback::new(bookmark, kinds.clone(), scope, known),
            goal,
            wanted: WantedSignals::new(selection),
            doubts: Doubts::after(bookmark.wave, may_doubt),
            has_snapshot: false,
        };
        let last = match goal {
            Goal::SnapshotAt(wave) if !may_doubt => wave.max(bookmark.end),
            _ => Wave::MAX,
        };
        (replay, last)
    }

    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Vec<Frame>, Refusal> {
        self.playback.feed(blocks).map_err(Refusal::Invalid)?;
        let mut frames = vec![];
        loop {
            if let (Goal::SnapshotAt(wave), Some(state)) = (self.goal, &self.playback.state)
                && state.wave == wave
                && !std::mem::replace(&mut self.has_snapshot, true)
            {
                let selection = self.wanted.selection.on(&state.program);
                self.doubts.hold(wave, frame(&selection, state, true, &selection.signals));
            }
            while let Some(frame) = self.doubts.take()? {
                frames.push(frame);
            }
            let is_done = self.has_snapshot && self.doubts.awaited().is_none();
            if is_done || !bench.has_time() || !self.step(bench).map_err(Refusal::Invalid)? {
                return Ok(frames);
            }
        }
    }

    /// Runs the next wave, if it is here.
    fn step(&mut self, bench: &mut Bench) -> Result<bool, String> {
        self.playback.reads_checkpoints = self.doubts.need_evidence();
        let Some((block, state)) = self.playback.advance()? else { return Ok(false) };
        let frame = match self.goal {
            Goal::FramesAfter(wave) if block.wave > wave => Some(self.wanted.step(&block, state, bench)),
            _ => {
                state.evaluator.step(&block, bench, |_| {});
                None
            }
        };
        self.doubts.on_block(block, state)?;
        frame.into_iter().for_each(|frame| self.doubts.hold(frame.wave, frame));
        Ok(true)
    }
}

impl WantedSignals {
    fn new(selection: Selection) -> Self {
        Self { set: selection.signals.iter().map(|signal| signal.index()).collect(), selection }
    }

    fn step(&mut self, block: &Block, state: &mut PlaybackState, bench: &mut Bench) -> Frame {
        if self.selection.program.epoch() != state.program.epoch() {
            *self = Self::new(self.selection.on(&state.program));
        }
        let mut changed = vec![];
        state
            .evaluator
            .step(block, bench, |signal| changed.extend(self.set.contains(signal.index()).then_some(signal)));
        if block.wave == state.since + 1 {
            changed.extend(state.fresh.iter().filter(|signal| self.set.contains(signal.index())));
            changed.sort_unstable();
            changed.dedup();
        }
        frame(&self.selection, state, false, &changed)
    }
}

fn frame(selection: &Selection, state: &PlaybackState, snapshot: bool, signals: &[SignalId]) -> Frame {
    let is_fresh = |signal| state.wave == state.since + 1 && state.fresh.binary_search(&signal).is_ok();
    let value = |&signal| {
        let value = match snapshot || is_fresh(signal) {
            // Readers of other keys may join a replay.
            true => state.evaluator.snapshot(signal, selection.keys.as_deref().filter(|_| snapshot)),
            false => state.evaluator.value(signal).cloned(),
        };
        (signal, value.expect("the scope holds the selection"))
    };
    selection.frame(state.wave, state.time, snapshot, signals.iter().map(value).collect(), state.since)
}
