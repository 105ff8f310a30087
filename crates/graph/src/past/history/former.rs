//! Sources that have left an input's definition. Each keeps its readings under another hash, apart from any later stay.

use super::{History, OldPast, Shift};
use crate::past::formula::{Definition, Leaf};
use crate::{Change, Graph, RuleSet, SignalId, Value, Wave};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// When a definition ends.
#[derive(Clone, Copy)]
pub(super) struct DefinitionEnd {
    pub time_ms: u64,
    /// By rule set two, the wave's number gives the hash, and a source that has left is not followed.
    pub old_wave: Option<u64>,
}

impl DefinitionEnd {
    pub fn at<P>(wave: &Wave<P>) -> Self {
        Self { time_ms: wave.time_ms(), old_wave: (wave.rule_set() == RuleSet::Two).then(|| wave.number()) }
    }

    pub fn hash_of(self, leaf: &Leaf) -> u64 {
        self.old_wave.map_or_else(|| stay_hash(leaf.identity(), self.time_ms), |wave| stay_hash(leaf.name_hash, wave))
    }
}

pub(super) fn stay_hash(source: u64, end: u64) -> u64 {
    xxh3_64_with_seed(&end.to_le_bytes(), source)
}

pub(crate) fn stay_hash_of(graph: &Graph, source: SignalId, end_ms: u64) -> u64 {
    stay_hash(Leaf::new(graph.name(source), graph.source_setup(source)).identity(), end_ms)
}

/// The ends of earlier definitions, each with a hash under which it keeps a source.
pub type Stays = Vec<(u64, u64)>;

impl History {
    pub(in crate::past) fn former_stays(&self) -> Stays {
        let eras = self.past.iter().flat_map(|past| past.eras.earlier());
        eras.flat_map(|era| era.definition.iter().flat_map(Definition::leaves).map(|leaf| (era.end_ms, leaf.name_hash)))
            .collect()
    }

    /// The end of its last earlier definition that has sources, or 0. A late reading can change its value before then.
    pub(in crate::past) fn former_end_ms(&self) -> u64 {
        let mut eras = self.past.iter().flat_map(|past| past.eras.earlier().rev());
        eras.find(|era| era.definition.iter().flat_map(Definition::leaves).next().is_some()).map_or(0, |era| era.end_ms)
    }
}

impl OldPast {
    #[cold]
    pub(super) fn follow_former<P>(&mut self, changes: &[Change<Value>], wave: &Wave<P>, shift: &mut Shift) {
        for change in changes {
            let (Some(source), Some(at_ms)) = (change.origin, change.at_ms) else { continue };
            let stays = self.eras.earlier().rev().take_while(|era| at_ms < era.end_ms).filter_map(|era| {
                let hash = stay_hash(source, era.end_ms);
                Some((era.definition.as_ref()?.leaves().find(|leaf| leaf.name_hash == hash)?.clone(), era.end_ms))
            });
            for (leaf, end_ms) in Vec::from_iter(stays.take(change.via as usize)) {
                let mut own = Shift::default();
                self.note(&leaf, change, wave, &mut own);
                own.dated.into_iter().for_each(|times| shift.widen(at_ms, end_ms.min(*times.end())));
            }
        }
    }
}
