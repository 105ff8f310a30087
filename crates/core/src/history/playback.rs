//! Goes through the waves after a checkpoint, with the graph that was in force in each.

pub use super::evaluator::{Bench, Evaluator};

use super::evaluator::{States, cone};
use crate::dataflow::deduplicator::Deduplicator;
use crate::program::Program;
use crate::protocol::Selection;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::{Bookmark, Checkpoint};
use crate::types::Wave;
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_graph::{Kinds, SignalId, WaveTime};

pub struct Playback {
    bookmark: Bookmark,
    kinds: Kinds,
    scope: Scope,
    /// Spares unpacking, wherever it is the one in force.
    known: Option<Arc<Program>>,
    /// They wait for their turn, and at first for the checkpoint that lies in them.
    blocks: VecDeque<Block>,
    pub scene: Option<Scene>,
}

/// Which signals must have values.
pub enum Scope {
    All,
    Selected(Selection),
    /// This one and all upstream of it, sources too.
    Upstream(String),
}

/// The state after one wave.
pub struct Scene {
    pub wave: Wave,
    pub time: WaveTime,
    pub program: Arc<Program>,
    pub evaluator: Evaluator,
    /// The last wave before this program, and the signals that came with it if the scene began there.
    pub since: Wave,
    pub fresh: Vec<SignalId>,
    deduplicators: Vec<Deduplicator>,
    /// The index of each batch of this wave, where shards have given them.
    pub indexes: Vec<u32>,
}

impl Scene {
    /// Puts the batches in the block that the shards let in from its blobs.
    fn take_in(&mut self, block: &mut Block) {
        let (mut batches, mut contents) = (vec![], &block.blobs.contents[..]);
        self.indexes.clear();
        for blob_refs in block.blobs.batches.chunk_by(|one, next| one.0 == next.0) {
            let blobs = contents.split_off(..blob_refs.len()).unwrap_or_default();
            self.deduplicators[blob_refs[0].0 as usize].step(
                (block.wave, block.time_ms, self.program.epoch()),
                blobs,
                |index, entry| {
                    self.indexes.push(index);
                    batches.extend_from_slice(entry.whole);
                },
            );
        }
        if !batches.is_empty() {
            block.batches = batches.into();
        }
    }
}

impl Scope {
    fn owned(&self, program: &Arc<Program>) -> Vec<SignalId> {
        let graph = program.graph();
        match self {
            Self::All => graph.ids().collect(),
            Self::Upstream(name) => cone(graph, graph.find(name)),
            Self::Selected(selection) => {
                let wanted = selection.on(program).signals.to_vec();
                let reactors = cone(graph, wanted.iter().copied()).into_iter().filter(|&it| !graph.is_source(it));
                reactors.chain(wanted).collect()
            }
        }
    }
}

impl Playback {
    pub fn new(bookmark: Bookmark, kinds: Kinds, scope: Scope, known: Option<Arc<Program>>) -> Self {
        Self { bookmark, kinds, scope, known, blocks: VecDeque::new(), scene: None }
    }

    /// Whether it has run all that it can without more blocks.
    pub fn is_hungry(&self) -> bool {
        self.scene.is_none() || self.blocks.is_empty()
    }

    /// Takes the next blocks, beginning with the one after the checkpoint's wave.
    pub fn feed(&mut self, blocks: Vec<Block>) -> Result<(), String> {
        self.blocks.extend(blocks);
        if self.scene.is_some() || self.blocks.back().is_none_or(|last| last.wave < self.bookmark.end) {
            return Ok(());
        }
        self.enter(&Checkpoint::require(self.bookmark.wave, &self.blocks)?)
    }

    fn enter(&mut self, checkpoint: &Checkpoint) -> Result<(), String> {
        let &Checkpoint { wave, time_ms, since, .. } = checkpoint;
        let program = match self.known.clone().filter(|known| known.epoch() == checkpoint.program.epoch) {
            Some(known) => known,
            None => checkpoint.program.unpack_for_any_code(&self.kinds)?,
        };
        let states = States::of(checkpoint, &program)?;
        let evaluator = Evaluator::new(program.graph(), &self.scope.owned(&program), &states, &program)?;
        let deduplicators = (0..)
            .zip(&checkpoint.deduplicators)
            .map(|(shard, state)| Deduplicator::restore(shard, state))
            .collect::<Result<_, _>>()?;
        self.scene = Some(Scene {
            wave,
            time: time_ms.into(),
            program,
            evaluator,
            since,
            fresh: states.fresh,
            deduplicators,
            indexes: vec![],
        });
        Ok(())
    }

    /// The next block, and the scene that the caller must run it in.
    pub fn advance(&mut self) -> Result<Option<(Block, &mut Scene)>, String> {
        let Some(mut block) = self.blocks.pop_front_if(|_| self.scene.is_some()) else { return Ok(None) };
        if let Some(change) = block.chunk.as_ref().filter(|it| it.is_change && it.checkpoint != self.bookmark.wave) {
            self.enter(&Checkpoint::require(change.checkpoint, [&block])?)?;
        }
        Ok(self.scene.as_mut().map(|scene| {
            (scene.wave, scene.time) = (block.wave, block.time());
            scene.take_in(&mut block);
            (block, scene)
        }))
    }
}
