//! Old frames, computed again.

use crate::checkpoint::Bookmark;
use crate::history::playback::{Bench, Playback, Scene, Scope};
use crate::history::study::{Study, Subject};
use crate::log::block::Block;
use crate::{Frame, Selection, Wave};
use fixedbitset::FixedBitSet;
use wavefront_graph::{Kinds, SignalId};

pub struct Replay {
    pub playback: Playback,
    goal: Goal,
    wanted: Wanted,
}

#[derive(Clone, Copy)]
pub enum Goal {
    FramesAfter(Wave),
    SnapshotAt(Wave),
}

impl Goal {
    /// The latest wave whose checkpoint it can start from.
    pub fn wave(self) -> Wave {
        let (Self::FramesAfter(wave) | Self::SnapshotAt(wave)) = self;
        wave
    }
}

/// The selection in the program that the playback has reached.
struct Wanted {
    selection: Selection,
    set: FixedBitSet,
}

impl Replay {
    pub fn study(selection: Selection, goal: Goal, bookmark: Bookmark, kinds: &Kinds) -> Study {
        let (scope, known) = (Scope::Selected(selection.clone()), Some(selection.program.clone()));
        let playback = Playback::new(bookmark, kinds.clone(), scope, known);
        let last = if let Goal::SnapshotAt(wave) = goal { wave.max(bookmark.end) } else { Wave::MAX };
        Study::new(Subject::Frames(Self { playback, goal, wanted: Wanted::new(selection) }), bookmark.wave, last)
    }

    pub fn run(&mut self, blocks: Vec<Block>, bench: &mut Bench) -> Result<Vec<Frame>, String> {
        self.playback.feed(blocks)?;
        let mut frames = vec![];
        loop {
            if let (Goal::SnapshotAt(wave), Some(scene)) = (self.goal, &self.playback.scene)
                && scene.wave == wave
            {
                let selection = self.wanted.selection.on(&scene.program);
                return Ok(vec![frame(&selection, scene, true, &selection.signals)]);
            }
            if !bench.has_time() {
                return Ok(frames);
            }
            let Some((block, scene)) = self.playback.advance()? else { return Ok(frames) };
            match self.goal {
                Goal::FramesAfter(wave) if block.wave > wave => frames.push(self.wanted.step(&block, scene, bench)),
                _ => scene.evaluator.step(&block, bench, |_| {}),
            }
        }
    }
}

impl Wanted {
    fn new(selection: Selection) -> Self {
        Self { set: selection.signals.iter().map(|signal| signal.index()).collect(), selection }
    }

    fn step(&mut self, block: &Block, scene: &mut Scene, bench: &mut Bench) -> Frame {
        if self.selection.program.epoch() != scene.program.epoch() {
            *self = Self::new(self.selection.on(&scene.program));
        }
        let mut changed = vec![];
        scene
            .evaluator
            .step(block, bench, |signal| changed.extend(self.set.contains(signal.index()).then_some(signal)));
        if block.wave == scene.since + 1 {
            changed.extend(scene.fresh.iter().filter(|signal| self.set.contains(signal.index())));
            changed.sort_unstable();
            changed.dedup();
        }
        frame(&self.selection, scene, false, &changed)
    }
}

fn frame(selection: &Selection, scene: &Scene, snapshot: bool, signals: &[SignalId]) -> Frame {
    let value = |&signal| (signal, scene.evaluator.value(signal).expect("the scope holds the selection").clone());
    selection.frame(scene.wave, scene.time, snapshot, signals.iter().map(value).collect(), scene.since)
}
