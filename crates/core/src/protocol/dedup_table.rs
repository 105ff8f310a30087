//! The log's own state: which batches each writer has had saved, named sinks' positions, and quarantines.
//! It is a function of the blocks, so a new leader arrives at the same.

use super::block::{Block, LogCommand, Quarantine};
use super::message::Answer;
use super::sharding;
use crate::program::batch::{self, Entry};
use crate::program::change::Bridge;
use crate::types::{Receipt, Refusal, Wave};
use bytes::Bytes;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const RECEIPTS_MAX: usize = 64;
const WRITERS_MAX: usize = 1_000_000;
const WRITERS_CROWDED: usize = WRITERS_MAX / 2;
/// Each new writer looks at this many others, so about one in this many is kept past its end.
const SWEEP_DRAWS: u64 = 8;
pub const SINKS_MAX: usize = 10_000;

/// A clone shares the writers' receipts, so a checkpoint takes one without holding up the wave.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DedupTable {
    writers: IndexMap<Bytes, Arc<Writer>, FxBuildHasher>,
    pub sinks: BTreeMap<String, Wave>,
    pub quarantines: Vec<Quarantine>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Writer {
    seq: u64,
    /// Of the latest batches, ending with `seq`.
    receipts: VecDeque<Kept>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Kept {
    receipt: Receipt,
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
}

pub enum Verdict {
    New,
    Repeat(Receipt),
    Refused(Refusal),
}

impl DedupTable {
    /// Gives the batch this receipt if it is its writer's next and there is room.
    pub fn admit(&mut self, entry: &Entry, receipt: Receipt, has_room: bool) -> Verdict {
        let known = self.writers.get_index_of(entry.writer);
        if known.is_none() && has_ended(entry.writer, receipt.time_ms) {
            return Verdict::Refused(Refusal::Invalid(format!(
                "this writer's name has ended, as the cluster's time is {} ms: nothing is saved under it any more, \
                 and what was is no longer known",
                receipt.time_ms
            )));
        }
        let seq = known.map_or(0, |position| self.writers[position].seq);
        if entry.seq == 0 || entry.seq > seq + 1 {
            // Behind a batch that was turned away, a gap is no fault of the writer's.
            let is_gap = has_room || entry.seq == 0;
            return Verdict::Refused(if is_gap {
                Refusal::SequenceGap { expected: seq + 1 }
            } else {
                Refusal::Overloaded
            });
        }
        if let Some(position) = known.filter(|_| entry.seq <= seq) {
            return match self.writers[position].receipts.iter().rev().nth((seq - entry.seq) as usize) {
                Some(kept) if kept.digest == entry.digest => Verdict::Repeat(kept.receipt),
                Some(_) => Verdict::Refused(Refusal::SequenceReused),
                None => Verdict::Refused(Refusal::AlreadySaved),
            };
        }
        if !has_room {
            return Verdict::Refused(Refusal::Overloaded);
        }
        if known.is_none() && !self.make_room(entry.writer, receipt.time_ms) {
            let cause = format!("the cluster knows {WRITERS_MAX} writers, which is the limit: reuse a writer's name");
            return Verdict::Refused(Refusal::Invalid(cause));
        }
        let position =
            known.unwrap_or_else(|| self.writers.insert_full(Bytes::copy_from_slice(entry.writer), Arc::default()).0);
        let writer = Arc::make_mut(&mut self.writers[position]);
        if writer.receipts.len() == RECEIPTS_MAX {
            writer.receipts.pop_front();
        }
        writer.seq = entry.seq;
        writer.receipts.push_back(Kept { receipt, digest: entry.digest });
        Verdict::New
    }

    /// Forgets some writers that have ended, and tells whether there is room. If it forgets one there is, so only a
    /// batch that goes into the log changes the deduplication table.
    fn make_room(&mut self, newcomer: &[u8], time_ms: u64) -> bool {
        let before = self.writers.len();
        for draw in 0..SWEEP_DRAWS {
            let place = xxh3_64_with_seed(newcomer, draw).checked_rem(self.writers.len() as u64).unwrap_or(0) as usize;
            let is_over = |(name, _): (&Bytes, _)| has_ended(name, time_ms);
            if self.writers.get_index(place).is_some_and(is_over) {
                self.writers.swap_remove_index(place);
            }
        }
        self.writers.len() < WRITERS_MAX.max(before)
    }

    /// A warning, once few names are left.
    pub fn crowding(&self) -> Option<String> {
        let known = self.writers.len();
        (known >= WRITERS_CROWDED)
            .then(|| format!("{known} writers' names are taken, of {WRITERS_MAX}: reuse names, or give them an end"))
    }

    /// Answers a batch that cannot be let in. It may have been saved when it could.
    pub fn recall(&mut self, entry: &Entry, refusal: Refusal) -> Answer {
        match self.admit(entry, Receipt { wave: 0, time_ms: 0, index: 0 }, false) {
            Verdict::Repeat(receipt) => Answer::Saved(receipt),
            Verdict::Refused(Refusal::AlreadySaved) => Answer::Refused(Refusal::AlreadySaved),
            _ => Answer::Refused(refusal),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        postcard::from_bytes(bytes).map_err(|error| format!("the writers' saved receipts are unreadable: {error}"))
    }

    /// Takes the writers over from the deduplicators with these states.
    pub fn absorb(&mut self, deduplicators: &[Bytes]) -> Result<(), String> {
        deduplicators
            .iter()
            .try_for_each(|state| Self::decode(state).map(|deduplicator| self.writers.extend(deduplicator.writers)))
    }

    /// Hands the writers to this many deduplicators, if any, and gives their states.
    pub fn share_out(&mut self, shards: usize) -> Vec<Bytes> {
        let mut deduplicators = vec![Self::default(); shards];
        if shards > 0 {
            for (name, writer) in self.writers.drain(..) {
                deduplicators[sharding::shard_of(&name, shards)].writers.insert(name, writer);
            }
        }
        deduplicators.iter().map(|deduplicator| crate::types::encode(deduplicator).into()).collect()
    }

    pub fn enact(&mut self, log_command: &LogCommand) {
        match log_command {
            LogCommand::CommitSink { sink, wave } => {
                let position = self.sinks.entry(sink.clone()).or_default();
                *position = (*position).max(*wave);
            }
            LogCommand::Clocks(_) | LogCommand::Signpost(_) => {}
            LogCommand::DropSink { sink } => _ = self.sinks.remove(sink),
            LogCommand::Quarantine(quarantine) => self.quarantines.push(quarantine.clone()),
            LogCommand::Enrol(_) => {}
        }
    }

    /// Catches up with a block that an earlier leader made.
    pub fn replay(&mut self, block: &Block) {
        for (index, entry) in (0..).zip(batch::entries(&block.batches)) {
            self.admit(&entry, Receipt { wave: block.wave, time_ms: block.time_ms, index }, true);
        }
        block.log_commands.iter().for_each(|log_command| self.enact(log_command));
    }

    /// A quarantine that rewinds changes waves that may be saved already, so it waits until it is saved itself.
    pub fn quarantines_in_force(&self, saved: Wave) -> &[Quarantine] {
        &self.quarantines[..self.quarantines.len() - usize::from(self.pending_rewind(saved).is_some())]
    }

    /// No further quarantine is logged until this one is saved.
    pub fn pending_rewind(&self, saved: Wave) -> Option<&Quarantine> {
        self.quarantines.last().filter(|quarantine| quarantine.rewinds() && quarantine.logged > saved)
    }

    /// A quarantine is part of a reactor's state, and goes where that goes.
    pub fn lift_quarantines(&mut self, bridge: &Bridge) {
        self.quarantines.iter_mut().filter(|known| !bridge.keeps_state(&known.reactor)).for_each(Quarantine::lift);
    }

    pub fn without_writers(self) -> Self {
        Self { writers: IndexMap::default(), ..self }
    }
}

/// Whether the name ends in `@until-` and a Unix time in milliseconds that has passed. Wave time never falls, so such a
/// writer can be forgotten: a late copy of one of its batches is refused, not applied again.
fn has_ended(writer: &[u8], time_ms: u64) -> bool {
    let end_ms = || str::from_utf8(writer).ok()?.rsplit_once("@until-")?.1.parse::<u64>().ok();
    end_ms().is_some_and(|end_ms| end_ms < time_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(dedup_table: &mut DedupTable, seq: u64, digest: u64) -> Result<Wave, Refusal> {
        let entry = Entry { writer: b"gateway", seq, digest, runs: &[], whole: &[] };
        match dedup_table.admit(&entry, Receipt { wave: 1000 + seq, time_ms: 0, index: 0 }, true) {
            Verdict::New => Ok(0),
            Verdict::Repeat(receipt) => Ok(receipt.wave),
            Verdict::Refused(refusal) => Err(refusal),
        }
    }

    #[test]
    fn each_row_of_the_write_table_survives_a_checkpoint() {
        let mut dedup_table = DedupTable::default();
        (1..=70).for_each(|seq| assert_eq!(admit(&mut dedup_table, seq, seq), Ok(0)));
        let mut dedup_table: DedupTable = postcard::from_bytes(&crate::types::encode(&dedup_table)).unwrap();
        assert_eq!(admit(&mut dedup_table, 7, 7), Ok(1007));
        assert_eq!(admit(&mut dedup_table, 6, 6), Err(Refusal::AlreadySaved));
        assert_eq!(admit(&mut dedup_table, 70, 1), Err(Refusal::SequenceReused));
        assert_eq!(admit(&mut dedup_table, 72, 72), Err(Refusal::SequenceGap { expected: 71 }));
        assert_eq!(admit(&mut dedup_table, 71, 71), Ok(0));
    }

    fn first_batch(dedup_table: &mut DedupTable, writer: &str, time_ms: u64) -> Verdict {
        let entry = Entry { writer: writer.as_bytes(), seq: 1, digest: 0, runs: &[], whole: &[] };
        dedup_table.admit(&entry, Receipt { wave: time_ms, time_ms, index: 0 }, true)
    }

    fn knowing(names: impl Iterator<Item = String>) -> DedupTable {
        let writer = Arc::<Writer>::default();
        DedupTable { writers: names.map(|name| (name.into(), writer.clone())).collect(), ..DedupTable::default() }
    }

    /// Shards that were merged can bring more names than the limit.
    #[test]
    fn a_refused_batch_leaves_an_overfull_dedup_table_as_it_was() {
        let mut dedup_table = knowing((0..WRITERS_MAX + 100).map(|n| format!("{n}@until-{}", n % 16)));
        assert!(dedup_table.crowding().is_some_and(|warning| warning.contains("1000100")));
        let mut refused = 0;
        for newcomer in 0..50 {
            let before = dedup_table.writers.len();
            if let Verdict::Refused(_) = first_batch(&mut dedup_table, &format!("new-{newcomer}"), 1) {
                assert_eq!(dedup_table.writers.len(), before);
                refused += 1;
            }
        }
        assert!((1..50).contains(&refused), "{refused}");
    }

    #[test]
    fn writers_that_have_ended_are_forgotten_and_never_apply_again() {
        let (mut dedup_table, name) = (DedupTable::default(), |born_ms: u64| format!("cron@until-{}", born_ms + 1000));
        assert!(matches!(first_batch(&mut dedup_table, "gateway", 0), Verdict::New));
        (0..20_000)
            .for_each(|now_ms| assert!(matches!(first_batch(&mut dedup_table, &name(now_ms), now_ms), Verdict::New)));
        assert!(dedup_table.writers.len() < 1300, "{}", dedup_table.writers.len());
        assert_eq!(dedup_table.crowding(), None);

        assert!(matches!(first_batch(&mut dedup_table, "gateway", 20_000), Verdict::Repeat(_)));
        for born_ms in 0..20_000 {
            match first_batch(&mut dedup_table, &name(born_ms), 20_000) {
                Verdict::Repeat(receipt) => assert_eq!(receipt.time_ms, born_ms),
                Verdict::Refused(Refusal::Invalid(_)) => assert!(born_ms < 19_000),
                _ => panic!("the writer of {born_ms} ms got another verdict"),
            }
        }
    }
}
