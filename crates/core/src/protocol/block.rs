//! The log's entries, and how one history is told from another.

use super::blob::BlobRef;
use super::bookmark::Bookmark;
use super::fingerprints::Fingerprints;
use super::interim::InterimEntry;
use super::loans::Handover;
use super::quarantine::Quarantine;
use super::sharding::Shard;
use crate::program::cell_set::CellSet;
use crate::program::plan::CellId;
use crate::types::roster::Incarnation;
use crate::types::{Term, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wavefront_graph::{Clocks, WaveTime};

/// Where the clocks will be if it was wrong to set them back. Wave time runs slowly, and so does not tell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SetBack {
    pub by_ms: i64,
    /// It happened while all nodes were down, so the length of that outage is to be added, and nobody knows it.
    pub is_unseen: bool,
}

impl Block {
    pub fn set_back(&self) -> Option<SetBack> {
        self.log_commands.iter().find_map(|it| if let LogCommand::SetBack(it) = *it { Some(it) } else { None })
    }
}

/// One wave. `(wave, origin)` names it, and with it all blocks before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub wave: Wave,
    pub origin: Term,
    /// The origin of the block before.
    pub parent: Term,
    /// Every block up to here was saved when this one was made.
    pub saved: Wave,
    pub time_ms: u64,
    /// Whether cells save their state after this wave.
    pub checkpoint: bool,
    pub batches: Bytes,
    pub log_commands: Vec<LogCommand>,
    pub chunk: Option<CheckpointChunk>,
    pub blobs: Blobs,
}

impl Block {
    pub fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.log_commands.iter().filter_map(|it| if let LogCommand::Handover(it) = it { Some(&**it) } else { None })
    }

    pub fn interim_entries(&self) -> impl Iterator<Item = &InterimEntry> {
        self.log_commands.iter().filter_map(|it| if let LogCommand::Interim(it) = it { Some(&**it) } else { None })
    }

    pub fn interim_bytes(&self) -> usize {
        let bytes = |entry: &InterimEntry| if let InterimEntry::State(it) = entry { it.head.len() } else { 0 };
        self.interim_entries().map(bytes).sum()
    }

    pub fn time(&self) -> WaveTime {
        let mut time = WaveTime { time_ms: self.time_ms, ..WaveTime::default() };
        for log_command in &self.log_commands {
            match *log_command {
                LogCommand::Clocks(clocks) => time.clocks = Some(clocks),
                LogCommand::Outage(ms) => time.outage_ms = ms,
                _ => {}
            }
        }
        time
    }
}

/// The blobs that a block names, and which are repaired and exported with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Blobs {
    /// In order of shard.
    pub batches: Vec<(Shard, BlobRef)>,
    /// Some of those that were written for the checkpoint that is being saved.
    pub states: Vec<BlobRef>,
    /// Those of the batches, then of the states. Empty in the log. Whoever reads history fetches those that it needs.
    pub contents: Vec<Bytes>,
}

impl Blobs {
    pub fn blob_refs(&self) -> impl Iterator<Item = &BlobRef> {
        self.batches.iter().map(|(_, blob_ref)| blob_ref).chain(&self.states)
    }
}

/// A change of the log's own state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogCommand {
    CommitSink {
        sink: String,
        wave: Wave,
    },
    DropSink {
        sink: String,
    },
    Quarantine(Quarantine),
    Enrol(Runners),
    /// Every block of format 2 has one.
    Clocks(Clocks),
    /// The latest checkpoint that was saved when this block was made.
    Signpost(Bookmark),
    /// See [`WaveTime::outage_ms`].
    Outage(u64),
    QuietSink(Quiet),
    /// The nodes that run each large cell, and so have its pages.
    Homes(Vec<(crate::program::plan::CellId, Vec<crate::types::NodeId>)>),
    /// The history now begins with the checkpoint of this wave. From version 5 on.
    Expire(Wave),
    /// The members that were drained while they were away, so that nobody waits for them. From version 5 on.
    Forsake(std::collections::BTreeSet<crate::types::NodeId>),
    /// In each block whose time is ahead of clocks that may yet be mended. From version 5 on.
    SetBack(SetBack),
    /// From version 5 on.
    Outputs(Fingerprints),
    /// The cells that this shard's blobs in the block feed. No other waits for it. From version 6 on.
    Feeds(Shard, CellSet),
    /// From version 6 on.
    Handover(Box<Handover>),
    /// From version 6 on.
    Interim(Box<InterimEntry>),
}

/// A named sink, as one reader follows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedReader {
    pub sink: String,
    /// A hash of all that decides which frames it is owed.
    pub interest: u64,
}

/// A named sink's reader has had no frame to commit in a span of waves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Quiet {
    pub reader: NamedReader,
    pub after: Wave,
    pub through: Wave,
}

impl LogCommand {
    /// Those from which a block tells its [time](Block::time).
    pub fn of_time(time: WaveTime) -> impl Iterator<Item = Self> {
        time.clocks.map(Self::Clocks).into_iter().chain((time.outage_ms > 0).then_some(Self::Outage(time.outage_ms)))
    }
}

/// The processes that may run a cell from this block on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runners {
    pub cell: CellId,
    /// The most senior first.
    pub processes: Vec<Incarnation>,
    /// If the cell's outputs are compared, none of them releases a wave without a twin.
    pub are_paired: bool,
}

/// A part of a checkpoint. The parts come in order, in blocks of one origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckpointChunk {
    pub checkpoint: Wave,
    pub is_last: bool,
    /// This is the whole first checkpoint of a new program, which is in force from this block on.
    pub is_change: bool,
    pub bytes: Bytes,
}

/// The origin of every block of one history, as the first wave of each term. The last term has no end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TermLineage(Vec<(Wave, Term)>);

impl TermLineage {
    pub fn origin(&self, wave: Wave) -> Option<Term> {
        self.0.iter().rev().find(|(first, _)| *first <= wave).map(|&(_, term)| term)
    }

    /// The first and the last wave of that origin.
    pub fn span(&self, origin: Term) -> Option<(Wave, Wave)> {
        let position = self.0.iter().rposition(|&(_, term)| term == origin)?;
        Some((self.0[position].0, self.0.get(position + 1).map_or(Wave::MAX, |(next, _)| next - 1)))
    }

    /// Whether both histories are known to hold the same blocks up to this wave.
    pub fn agrees(&self, other: &Self, wave: Wave) -> bool {
        wave == 0 || self.origin(wave).is_some_and(|origin| other.origin(wave) == Some(origin))
    }

    pub fn extend(&mut self, wave: Wave, origin: Term) {
        if self.0.last().is_none_or(|&(_, last)| last != origin) {
            self.0.push((wave, origin));
        }
    }

    pub fn forget_before(&mut self, wave: Wave) {
        let needed = self.0.partition_point(|&(first, _)| first <= wave).saturating_sub(1);
        self.0.drain(..needed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histories_agree_up_to_their_fork() {
        let (first, mut old) = (Term::default().next(7), TermLineage::default());
        old.extend(1, first);
        let mut new = old.clone();
        new.extend(10, first.next(3));
        assert!(old.agrees(&new, 9));
        assert!(!old.agrees(&new, 10));
        new.forget_before(10);
        assert!(!old.agrees(&new, 9), "a forgotten origin proves nothing");
    }
}

#[cfg(test)]
pub mod samples {
    use super::*;

    pub fn term(round: u64) -> Term {
        (0..round).fold(Term::default(), |term, _| term.next(0))
    }

    pub fn block(wave: Wave, origin: u64, parent: u64) -> Block {
        let (origin, parent, batches) = (term(origin), term(parent), bytes::Bytes::new());
        Block {
            wave,
            origin,
            parent,
            saved: 0,
            time_ms: 0,
            checkpoint: false,
            batches,
            log_commands: vec![],
            chunk: None,
            blobs: Default::default(),
        }
    }
}
