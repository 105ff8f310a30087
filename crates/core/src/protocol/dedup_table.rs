//! The log's own state: which batches each writer has had saved, named sinks' positions, and quarantines.
//! It is a function of the blocks, so a new leader arrives at the same.

use super::block::{Block, LogCommand, NamedReader, Quiet};
use super::loans::{ByWriter, Handover, Loan, Step};
use super::message::Answer;
use super::quarantine::Quarantine;
use super::sharding::Sharding;
use super::writers::{Busy, KeptReceipt, Row, Writers, has_ended};
use crate::program::batch::{self, Entry};
use crate::program::change::Bridge;
use crate::types::{Micros, Receipt, Refusal, Version, Wave};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::{SavedState, WaveTime, scoped};

/// In waves of format 1.
const WRITERS_MAX: usize = 1_000_000;
/// The leader's table is whole in every checkpoint, so it takes only this many times the busy writers.
const LEADER_TIMES: usize = 16;
/// No writer takes less in a saved table.
const WRITER_BYTES_MIN: usize = 16;
/// About what it takes to put a writer to rest, and to wake it again.
const REST_US: Micros = 15;
/// And to find a busy one among more than fit in a processor's cache.
const CROWDED_BATCH_US: Micros = 1;
pub const SINKS_MAX: usize = 10_000;

#[derive(Clone, Default)]
pub struct DedupTable {
    writers: Writers,
    /// If the leader lends writers: all that it has lent, or in a shard's table those that were lent to the shard.
    loans: Option<ByWriter<Loan>>,
    /// The wave after which each named sink is owed frames.
    pub sinks: BTreeMap<String, Wave>,
    /// For those that are past their last commit by being quiet: the reader's interest, and that commit.
    quiet_sinks: BTreeMap<String, (u64, Wave)>,
    pub quarantines: Vec<Quarantine>,
    /// Whether the wave in hand is of format 1, and must let in what it did then.
    has_old_rules: bool,
    /// Whether it is of version 6 or later. Who rests decides which ended names are still known.
    spares_active: bool,
    /// What replaying the batches would cost that were let in since this was last taken. It is not stored.
    pub work_us: Micros,
}

pub enum DedupVerdict {
    New,
    Repeat(Receipt),
    Refused(Refusal),
}

impl DedupTable {
    pub fn new(busy_writers: usize) -> Self {
        Self { writers: Writers::new(busy_writers), ..Self::default() }
    }

    /// Comes before a wave's batches.
    pub fn begin(&mut self, time: WaveTime, version: Version) {
        (self.has_old_rules, self.spares_active) = (time.clocks.is_none(), version >= Version::SEVEN);
    }

    /// Gives the batch this receipt if it is its writer's next and there is room.
    pub fn admit(&mut self, entry: &Entry, receipt: Receipt, has_room: bool) -> DedupVerdict {
        let known = self.writers.get(entry.writer);
        if known.is_none() && has_ended(entry.writer, receipt.time_ms) {
            return DedupVerdict::Refused(Refusal::Invalid(format!(
                "this writer's name has ended, as the cluster's time is {} ms: nothing is saved under it any more, \
                 and what was is no longer known",
                receipt.time_ms
            )));
        }
        let seq = known.as_ref().map_or(0, |(_, writer)| writer.seq);
        if entry.seq == u64::MAX
            && let Some(note) = self.writers.note(entry.writer)
        {
            return DedupVerdict::Refused(Refusal::Noted { expected: seq + 1, note });
        }
        if entry.seq == 0 || entry.seq > seq + 1 {
            // Behind a batch that was turned away, a gap is no fault of the writer's.
            let is_gap = has_room || entry.seq == 0;
            return DedupVerdict::Refused(if is_gap {
                Refusal::SequenceGap { expected: seq + 1 }
            } else {
                Refusal::Overloaded
            });
        }
        if let Some((_, writer)) = known.as_ref().filter(|_| entry.seq <= seq) {
            return match writer.receipts.iter().rev().nth((seq - entry.seq) as usize) {
                Some(kept) if entry.repeats(kept.digest) => DedupVerdict::Repeat(kept.receipt),
                Some(_) => DedupVerdict::Refused(Refusal::SequenceReused),
                None => DedupVerdict::Refused(Refusal::AlreadySaved),
            };
        }
        if !has_room {
            return DedupVerdict::Refused(Refusal::Overloaded);
        }
        let place = known.map(|(place, _)| place);
        if place.is_none() {
            // If it forgets one there is room, so only a batch that goes into the log changes the table.
            let before = self.writers.len();
            self.writers.sweep_busy(entry.writer, receipt.time_ms);
            if self.has_old_rules && self.writers.len() >= WRITERS_MAX.max(before) {
                return DedupVerdict::Refused(Refusal::Overloaded);
            }
        }
        self.writers.push(entry.writer, place.flatten(), KeptReceipt { receipt, digest: entry.digest });
        if !entry.note.is_empty() {
            self.writers.set_note(entry.writer, entry.note);
        }
        if self.spares_active && place.flatten().is_some() {
            // The busy have not become more, and to look for one that has paused would cost more than the batch.
            self.work_us += if self.writers.busy.len() > self.writers.busy_max() { CROWDED_BATCH_US } else { 0 };
        } else if !self.has_old_rules {
            self.work_us += REST_US * self.writers.thin_out(entry.writer, receipt.time_ms, self.spares_active);
        }
        DedupVerdict::New
    }

    /// Whether the writers are too many for the leader, given the bytes that it and the shards last saved of them.
    ///
    /// Resting writers are slow to replay, so they need frequent checkpoints, and those are of a small table only.
    pub fn needs_a_shard(&self, own_bytes: usize, shards_bytes: usize) -> bool {
        let (writers, busy_max) = (self.writers.len(), self.writers.busy_max());
        // Those that are lent may all come back, but their receipts are no burden until they do.
        let others = self.loans.as_ref().map_or(shards_bytes / WRITER_BYTES_MIN, |loans| loans.len());
        let own = if writers > busy_max { writers.max(own_bytes / WRITER_BYTES_MIN) } else { writers };
        own + others > LEADER_TIMES * busy_max
    }

    /// How many more writers it takes with ease.
    pub fn room(&self) -> usize {
        (self.writers.busy_max() / 2).saturating_sub(self.writers.len())
    }

    /// Answers a batch that cannot be let in. It may have been saved when it could.
    pub fn recall(&mut self, entry: &Entry, refusal: Refusal) -> Answer {
        match self.admit(entry, Receipt { wave: 0, time_ms: 0, index: 0 }, false) {
            DedupVerdict::Repeat(receipt) => Answer::Saved(receipt),
            DedupVerdict::Refused(Refusal::AlreadySaved) => Answer::Refused(Refusal::AlreadySaved),
            DedupVerdict::Refused(Refusal::SequenceReused) if entry.is_incomparable() => {
                Answer::Refused(Refusal::AlreadySaved)
            }
            _ => Answer::Refused(refusal),
        }
    }

    pub fn sharding(&self, shards: usize) -> Sharding {
        Sharding { shards, lends: self.loans.is_some() }
    }

    pub fn loans(&self) -> Option<&ByWriter<Loan>> {
        self.loans.as_ref()
    }

    pub fn row(&self, writer: &[u8]) -> Row {
        self.writers.row(writer)
    }

    /// The leader's table and the shard's take each step together. The row is in the shard's for as long as the loan.
    pub fn hand_over(&mut self, Handover { writer, shard, step }: &Handover, is_shard: bool) {
        let loans = self.loans.as_mut().expect("only a table with loans is handed writers");
        match step {
            Step::Lend(_) => _ = loans.insert(Bytes::copy_from_slice(writer), Loan { shard: *shard, recalled: None }),
            Step::Recall(wave) => _ = loans[writer].recalled.get_or_insert(*wave),
            Step::Return(_) => _ = loans.swap_remove(writer),
        }
        match (step, is_shard) {
            (Step::Lend(row), true) | (Step::Return(row), false) => self.writers.insert(writer, row),
            (Step::Lend(_), false) | (Step::Return(_), true) => self.writers.remove(writer),
            (Step::Recall(_), _) => {}
        }
    }

    /// Format 1 ends before the resting writers, a table without notes or quiet sinks before those, and one that lends
    /// none before the loans.
    pub fn encode(&self) -> Bytes {
        let Writers { busy, resting, notes } = &self.writers;
        let mut bytes = crate::types::encode(&(busy, &self.sinks, &self.quarantines, resting));
        if !notes.is_empty() || !self.quiet_sinks.is_empty() || self.loans.is_some() {
            bytes = crate::types::encode_onto(&(notes, &self.quiet_sinks), bytes);
        }
        self.loans.iter().fold(bytes, |bytes, loans| crate::types::encode_onto(loans, bytes)).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let unreadable = |error| format!("the writers' saved receipts are unreadable: {error}");
        let ((busy, sinks, quarantines), rest): ((Busy, _, _), _) =
            postcard::take_from_bytes(bytes).map_err(unreadable)?;
        let (resting, rest) =
            if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest).map_err(unreadable)? };
        let ((notes, quiet_sinks), rest) =
            if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest).map_err(unreadable)? };
        let loans = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(unreadable)?;
        let writers = Writers { busy, resting, notes };
        Ok(Self { writers, loans, sinks, quiet_sinks, quarantines, ..Self::default() })
    }

    /// As a deduplicator's state, with the resting writers in chunks.
    pub fn save(&self) -> SavedState {
        let (root, chunks) = scoped(&[], || self.encode());
        SavedState { root, chunks }
    }

    pub fn restore(saved: &SavedState) -> Result<Self, String> {
        scoped(&saved.chunks, || Self::decode(&saved.root)).0
    }

    /// Takes the writers over from the deduplicators with these states, which ends all loans.
    pub fn absorb(&mut self, deduplicators: &[SavedState]) -> Result<(), String> {
        self.loans = None;
        deduplicators.iter().try_for_each(|state| Self::restore(state).map(|shard| self.writers.absorb(shard.writers)))
    }

    /// For a table that has all writers. Gives the states of the new deduplicators, with the writers that hash to them.
    pub fn share_out(&mut self, sharding: Sharding) -> Vec<SavedState> {
        self.loans = sharding.lends.then(ByWriter::default);
        let shares = match sharding.is_hashed() {
            true => self.writers.share_out(sharding.shards),
            false => vec![Writers::new(self.writers.busy_max()); sharding.shards],
        };
        shares
            .into_iter()
            .map(|writers| Self { writers, loans: self.loans.clone(), ..Self::default() }.save())
            .collect()
    }

    /// Where a named sink goes on. What was quiet for one reader may not be for another, who gets the last commit.
    pub fn position(&self, NamedReader { sink, interest }: &NamedReader) -> Option<Wave> {
        match self.quiet_sinks.get(sink) {
            Some(&(quiet_for, committed)) if quiet_for != *interest => Some(committed),
            _ => self.sinks.get(sink).copied(),
        }
    }

    /// Whether the span leaves no gap after the reader's position, and reaches past the sink's.
    pub fn is_advanced_by(&self, Quiet { reader, after, through }: &Quiet) -> bool {
        self.position(reader).is_some_and(|position| *after <= position && self.sinks[&reader.sink] < *through)
    }

    pub fn enact(&mut self, log_command: &LogCommand) {
        match log_command {
            LogCommand::CommitSink { sink, wave } => {
                let position = self.sinks.entry(sink.clone()).or_default();
                *position = (*position).max(*wave);
                if *position == *wave {
                    self.quiet_sinks.remove(sink);
                } else if let Some((_, committed)) = self.quiet_sinks.get_mut(sink) {
                    *committed = (*committed).max(*wave);
                }
            }
            LogCommand::QuietSink(quiet) if self.is_advanced_by(quiet) => {
                let NamedReader { sink, interest } = &quiet.reader;
                let before = self.sinks.insert(sink.clone(), quiet.through).expect("it has a position");
                self.quiet_sinks.entry(sink.clone()).or_insert((*interest, before)).0 = *interest;
            }
            LogCommand::QuietSink(_) => {}
            LogCommand::Handover(handover) => self.hand_over(handover, false),
            LogCommand::Clocks(_) | LogCommand::Signpost(_) | LogCommand::Outage(_) | LogCommand::Homes(_) => {}
            LogCommand::Expire(_) | LogCommand::Forsake(_) | LogCommand::SetBack(_) => {}
            LogCommand::DropSink { sink } => _ = (self.sinks.remove(sink), self.quiet_sinks.remove(sink)),
            LogCommand::Quarantine(quarantine) => self.quarantines.push(quarantine.clone()),
            LogCommand::Enrol(_) | LogCommand::Outputs(_) | LogCommand::Feeds(..) | LogCommand::Interim(_) => {}
        }
    }

    /// Catches up with a block that an earlier leader made.
    pub fn replay(&mut self, block: &Block, version: Version) {
        self.begin(block.time(), version);
        for (index, entry) in (0..).zip(batch::entries(&block.batches)) {
            self.admit(&entry, Receipt { wave: block.wave, time_ms: block.time_ms, index }, true);
        }
        self.has_old_rules = false;
        block.log_commands.iter().for_each(|log_command| self.enact(log_command));
    }

    /// A quarantine that rewinds changes waves that may be saved already, so it waits until it is saved itself.
    pub fn quarantines_in_force(&self, saved: Wave) -> &[Quarantine] {
        let unsaved = self.quarantines.iter().enumerate().rev().take_while(|(_, it)| it.logged > saved);
        let pending = unsaved.filter(|(_, it)| it.rewinds()).last();
        &self.quarantines[..pending.map_or(self.quarantines.len(), |(place, _)| place)]
    }

    /// The first of those. No further reactor is quarantined until it is saved.
    pub fn pending_rewind(&self, saved: Wave) -> Option<&Quarantine> {
        self.quarantines.get(self.quarantines_in_force(saved).len())
    }

    /// A quarantine is part of a reactor's state, and goes where that goes.
    pub fn lift_quarantines(&mut self, bridge: &Bridge, wave: Wave) {
        self.quarantines.iter_mut().for_each(|known| known.end_bars(bridge.new.graph(), wave));
        self.quarantines.iter_mut().filter(|known| !bridge.keeps_state(&known.reactor)).for_each(Quarantine::lift);
    }

    pub fn without_writers(self) -> Self {
        Self { writers: Writers::new(self.writers.busy_max()), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(dedup_table: &mut DedupTable, seq: u64, digest: u64) -> Result<Wave, Refusal> {
        let entry = Entry { writer: b"gateway", seq, digest, note: &[], runs: &[], whole: &[] };
        match dedup_table.admit(&entry, Receipt { wave: 1000 + seq, time_ms: 0, index: 0 }, true) {
            DedupVerdict::New => Ok(0),
            DedupVerdict::Repeat(receipt) => Ok(receipt.wave),
            DedupVerdict::Refused(refusal) => Err(refusal),
        }
    }

    proptest::proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        /// Each step is a commit, or a true span of one of two readers. Those come late, twice and in any order.
        #[test]
        fn a_quiet_sink_never_skips_a_frame_that_it_has_not_committed(
            frames in proptest::collection::vec((0..2u64, 1..60u64), 0..6),
            steps in proptest::collection::vec((0..5u64, 0..60u64, 0..60u64), 0..40),
        ) {
            let reader = |interest| NamedReader { sink: "s".into(), interest };
            let next_frame = |interest, after| frames.iter().filter(|it| it.0 == interest && it.1 > after).map(|it| it.1).min();
            let (mut table, mut committed) = (DedupTable::default(), 0);
            table.enact(&LogCommand::CommitSink { sink: "s".into(), wave: 0 });
            for (kind, after, length) in steps {
                let (interest, after) = (kind % 2, if length % 2 == 0 { committed } else { after });
                let through = next_frame(interest, after).map_or(Wave::MAX, |wave| wave - 1).min(after + length);
                let is_next = table.position(&reader(interest)) >= Some(after);
                if kind == 4 {
                    committed = committed.max(after);
                    table.enact(&LogCommand::CommitSink { sink: "s".into(), wave: after });
                } else {
                    table.enact(&LogCommand::QuietSink(Quiet { reader: reader(interest), after, through }));
                    assert!(!is_next || table.sinks["s"] >= through);
                }
                table = DedupTable::decode(&table.encode()).unwrap();
                for interest in 0..2 {
                    let position = table.position(&reader(interest)).unwrap();
                    assert!(position >= committed && next_frame(interest, committed).is_none_or(|wave| position < wave));
                }
            }
        }
    }

    #[test]
    fn each_row_of_the_write_table_survives_a_checkpoint() {
        for busy_writers in [0, 1] {
            check_each_row(DedupTable::new(busy_writers));
        }
    }

    fn check_each_row(mut dedup_table: DedupTable) {
        (1..=70).for_each(|seq| assert_eq!(admit(&mut dedup_table, seq, seq), Ok(0)));
        let mut dedup_table = DedupTable::decode(&dedup_table.encode()).unwrap();
        assert_eq!(admit(&mut dedup_table, 7, 7), Ok(1007));
        assert_eq!(admit(&mut dedup_table, 6, 6), Err(Refusal::AlreadySaved));
        assert_eq!(admit(&mut dedup_table, 70, 1), Err(Refusal::SequenceReused));
        assert_eq!(admit(&mut dedup_table, 72, 72), Err(Refusal::SequenceGap { expected: 71 }));
        assert_eq!(admit(&mut dedup_table, 71, 71), Ok(0));
    }

    #[test]
    fn the_last_note_outlasts_rest_shards_and_checkpoints_but_not_its_writers_name() {
        let send = |table: &mut DedupTable, writer: &str, seq, note: &str, time_ms| {
            let entry =
                Entry { writer: writer.as_bytes(), seq, digest: seq, note: note.as_bytes(), runs: &[], whole: &[] };
            table.admit(&entry, Receipt { wave: 1, time_ms, index: 0 }, true)
        };
        for busy_writers in [0, 100] {
            let mut table = DedupTable::new(busy_writers);
            for (seq, note) in [(1, "first"), (2, "last"), (3, ""), (1, "repeat"), (5, "gap"), (u64::MAX, "question")] {
                send(&mut table, "import", seq, note, 0);
            }
            send(&mut table, "cron@until-5", 1, "brief", 0);
            let shards = table.share_out(Sharding { shards: 3, lends: false });
            table.absorb(&shards).unwrap();
            let mut table = DedupTable::decode(&table.encode()).unwrap();
            assert_eq!(table.writers.notes.len(), 2);
            (0..50).for_each(|number| _ = send(&mut table, &number.to_string(), 1, "", 10));
            let DedupVerdict::Refused(answer) = send(&mut table, "import", u64::MAX, "", 10) else {
                panic!("it was let in")
            };
            assert_eq!((answer, table.writers.notes.len()), (Refusal::Noted { expected: 4, note: "last".into() }, 1));
        }
    }

    fn first_batch(dedup_table: &mut DedupTable, writer: &str, time_ms: u64) -> DedupVerdict {
        let entry = Entry { writer: writer.as_bytes(), seq: 1, digest: 0, note: &[], runs: &[], whole: &[] };
        dedup_table.admit(&entry, Receipt { wave: time_ms, time_ms, index: 0 }, true)
    }

    #[test]
    fn more_than_a_million_names_are_taken_and_each_applies_once() {
        let (mut dedup_table, name) = (DedupTable::default(), |number: u64| format!("job-{number}"));
        let is_new = |table: &mut DedupTable, n| matches!(first_batch(table, &name(n), n), DedupVerdict::New);
        assert!((0..1_050_000).all(|number| is_new(&mut dedup_table, number)));
        assert!(dedup_table.needs_a_shard(0, 0));

        let shards = dedup_table.share_out(Sharding { shards: 3, lends: false });
        dedup_table.absorb(&shards).unwrap();
        for number in (0..1_050_000).step_by(997) {
            let verdict = first_batch(&mut dedup_table, &name(number), 2_000_000);
            assert!(matches!(verdict, DedupVerdict::Repeat(receipt) if receipt.time_ms == number));
        }
    }

    #[test]
    fn writers_that_take_turns_count_as_work_and_get_a_shard_for_their_receipts() {
        for (writers, is_crowd) in [(100, false), (1000, true)] {
            let mut dedup_table = DedupTable::new(100);
            for (seq, name) in (1..=10).flat_map(|seq| (0..writers).map(move |number| (seq, number.to_string()))) {
                let entry = Entry { writer: name.as_bytes(), seq, digest: seq, note: &[], runs: &[], whole: &[] };
                dedup_table.admit(&entry, Receipt { wave: seq, time_ms: seq, index: 0 }, true);
            }
            let needs_a_shard = dedup_table.needs_a_shard(dedup_table.encode().len(), 0);
            assert_eq!((dedup_table.work_us > 100_000, needs_a_shard), (is_crowd, is_crowd));
        }
    }

    #[test]
    fn from_version_6_on_writers_rest_only_once_they_pause_or_are_far_too_many() {
        // The work of ten rounds that are so far apart, counted in writers that are put to rest.
        let rests = |version, writers: u64, round_ms: u64| {
            let mut table = DedupTable { spares_active: version >= Version::SEVEN, ..DedupTable::new(100) };
            for turn in 0..10 * writers {
                let (name, seq, time_ms) =
                    ((turn % writers).to_string(), 1 + turn / writers, turn * round_ms / writers);
                let entry = Entry { writer: name.as_bytes(), seq, digest: seq, note: &[], runs: &[], whole: &[] };
                assert!(matches!(
                    table.admit(&entry, Receipt { wave: seq, time_ms, index: 0 }, true),
                    DedupVerdict::New
                ));
            }
            table.work_us / REST_US
        };
        assert_eq!(rests(Version::SEVEN, 1000, 100), 9000 * CROWDED_BATCH_US / REST_US);
        let others =
            [rests(Version::SIX, 1000, 100), rests(Version::SEVEN, 1000, 60_000), rests(Version::SEVEN, 4000, 100)];
        assert!(others.iter().all(|&rests| rests > 9000), "{others:?}");
    }

    #[test]
    fn the_receipts_of_lent_writers_are_no_reason_to_hash_all() {
        let mut dedup_table = DedupTable::new(100);
        dedup_table.share_out(Sharding { shards: 3, lends: true });
        let mut lend = |numbers: std::ops::Range<u32>| {
            for writer in numbers.map(|number| Bytes::from(number.to_string())) {
                let step = Step::Lend(dedup_table.row(&writer));
                dedup_table.hand_over(&Handover { writer, shard: 0, step }, false);
            }
            dedup_table.needs_a_shard(0, 1 << 20)
        };
        assert_eq!([lend(0..120), lend(120..2000)], [false, true]);
    }

    #[test]
    fn a_shards_checkpoint_has_few_new_bytes() {
        let mut dedup_table = DedupTable::new(100);
        (0..100_000).for_each(|number| _ = first_batch(&mut dedup_table, &format!("job-{number}"), number));
        let before = dedup_table.save();
        (0..100).for_each(|number| _ = first_batch(&mut dedup_table, &format!("late-{number}"), 100_000));
        let after = dedup_table.save();
        let shared: usize = after.chunks.iter().filter(|it| before.chunks.contains(it)).map(|it| it.len()).sum();
        assert!(after.bytes() < 50 * 100_000 && shared > after.bytes() / 10 * 8, "{shared} of {}", after.bytes());
    }

    #[test]
    fn a_writer_that_is_long_unused_keeps_its_last_receipt_and_its_place() {
        let (mut dedup_table, later_ms) = (DedupTable::new(0), 36 * 86_400_000);
        (1..=9).for_each(|seq| assert_eq!(admit(&mut dedup_table, seq, seq), Ok(0)));
        first_batch(&mut dedup_table, "another", later_ms);
        assert_eq!(admit(&mut dedup_table, 1, 1), Err(Refusal::AlreadySaved));
        assert_eq!(admit(&mut dedup_table, 9, 9), Ok(1009));
        assert_eq!(admit(&mut dedup_table, 10, 10), Ok(0));
    }

    #[test]
    fn writers_that_have_ended_are_forgotten_and_never_apply_again() {
        for (busy_writers, kept_max) in [(8192, 1300), (100, 1500)] {
            check_ending_names(DedupTable::new(busy_writers), kept_max);
        }
    }

    fn check_ending_names(mut dedup_table: DedupTable, kept_max: usize) {
        let name = |born_ms: u64| format!("cron@until-{}", born_ms + 1000);
        assert!(matches!(first_batch(&mut dedup_table, "gateway", 0), DedupVerdict::New));
        (0..20_000).for_each(|now_ms| {
            assert!(matches!(first_batch(&mut dedup_table, &name(now_ms), now_ms), DedupVerdict::New))
        });
        assert!(dedup_table.writers.len() < kept_max, "{}", dedup_table.writers.len());

        assert!(matches!(first_batch(&mut dedup_table, "gateway", 20_000), DedupVerdict::Repeat(_)));
        for born_ms in 0..20_000 {
            match first_batch(&mut dedup_table, &name(born_ms), 20_000) {
                DedupVerdict::Repeat(receipt) => assert_eq!(receipt.time_ms, born_ms),
                DedupVerdict::Refused(Refusal::Invalid(_)) => assert!(born_ms < 19_000),
                _ => panic!("the writer of {born_ms} ms got another verdict"),
            }
        }
    }

    #[test]
    fn a_saved_batch_is_not_called_invalid_once_its_type_has_left_the_program() {
        use crate::program::{Genesis, batch::entries};
        use serde_json::json;
        use wavefront_graph::{Custom, Graph, Kinds, SignalId, Update, Value};

        #[derive(Default, serde::Serialize, serde::Deserialize)]
        struct Price {
            per_wh: f64,
        }

        impl Custom for Price {
            const NAME: &str = "price";
        }

        let spec = json!({"sources": [{"name": "p", "type": "price"}, {"name": "other"}]});
        let graph =
            Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().value_type::<Price>()).unwrap();
        let edited = graph.edited(&serde_json::from_value(json!({"remove": ["p"]})).unwrap()).unwrap().graph;
        let later = Genesis::new(Graph::decode(&edited.encode(), &Kinds::standard()).unwrap(), 1).unwrap().program;
        let named = |name| [(name, Update::new(SignalId(0), 0, Value::from_json(&json!({"per_wh": 3}))))];
        let saved = Genesis::new(graph, 1).unwrap().program.batch_by_name("w", 1, &named("p")).unwrap();
        let mut table = DedupTable::new(8);
        table.admit(&entries(&saved.entry).next().unwrap(), Receipt { wave: 1, time_ms: 1, index: 0 }, true);

        let invalid = Refusal::Invalid(String::new());
        for (name, seq, told) in [("p", 1, &Refusal::AlreadySaved), ("p", 2, &invalid), ("typo", 1, &invalid)] {
            let again = later.misfit("w", seq, &named(name));
            let answer = table.recall(&entries(&again.entry).next().unwrap(), invalid.clone());
            assert!(matches!(answer, Answer::Refused(it) if it == *told), "{name} {seq}");
        }
    }
}
