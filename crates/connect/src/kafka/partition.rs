//! One partition's records on their way to the cluster, once the log has proved to be the one that was read before.

use super::position::{Fingerprint, Position};
use super::turns::{NEIGHBOURS, turns_ms};
use crate::message::Message;
use anyhow::{Result, bail, ensure};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::UNIX_EPOCH;

/// Turns are judged by up to this many records, or this size, so that right timestamps outweigh a run of wrong ones.
const WINDOW: usize = 4096;
const WINDOW_BYTES: usize = 1 << 20;

pub struct Partition {
    /// The source that holds its position.
    pub source: String,
    /// What that source holds.
    pub saved: i64,
    /// After the records that have been taken.
    position: Position,
    /// Of the log: records before this have come, or never will.
    read_to: i64,
    /// Until the log has been read up to the position.
    check: Option<Check>,
    is_compacted: bool,
    /// Records before this offset take their turns now.
    end: i64,
    empty_to: i64,
    waiting: VecDeque<(i64, Message)>,
    waiting_bytes: usize,
    /// Of the first records that wait.
    turns_ms: VecDeque<i64>,
}

/// Only the end of the log is sure to have no record that was counted.
#[derive(Debug, thiserror::Error)]
#[error(
    "{name} should go on at offset {next}, but the partition {sign}: it was made again, restored, cut short or \
     compacted. To skip all that it holds, run `wavefront write {name} {end}`. If you know at which offset its \
     uncounted records begin, write that instead"
)]
pub struct OtherLog {
    pub name: String,
    next: i64,
    sign: String,
    pub end: i64,
}

/// Some brokers leave out a batch if a fetch begins within it.
#[derive(Debug, thiserror::Error)]
#[error("no record came from before a position, so reading begins further back")]
pub struct BeganTooLate;

struct Check {
    /// The latest record before the position, which must be the one that was counted last.
    found: Option<Fingerprint>,
    may_have_expired: bool,
    /// The offsets from the log's start to where reading began.
    unread: Range<i64>,
}

impl Partition {
    pub fn resume(source: String, saved: i64, log: Range<i64>, is_compacted: bool) -> Result<Self> {
        let position = Position::decode(saved).unwrap_or(Position { next: log.start, last: None });
        let Position { next, last } = position;
        // A bare offset gets its fingerprint from the record before it.
        let read_to = last.map_or(next - 1, |last| last.offset).max(log.start);
        let may_have_expired = last.is_none_or(|last| last.offset < log.start);
        let check = Some(Check { found: None, may_have_expired, unread: log.start..read_to });
        let partition = Self {
            source,
            saved,
            position,
            read_to,
            check,
            is_compacted,
            end: log.end,
            empty_to: 0,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            turns_ms: VecDeque::new(),
        };
        ensure!(
            next >= log.start,
            "{0} should go on at offset {next}, but Kafka has deleted the records before {1} unread. \
             To accept the loss, run `wavefront write {0} {1}`",
            partition.source,
            log.start
        );
        if next > log.end {
            bail!(partition.other_log(&format!("ends at {}", log.end)));
        }
        Ok(partition)
    }

    fn other_log(&self, sign: &str) -> OtherLog {
        OtherLog { name: self.source.clone(), next: self.position.next, sign: sign.into(), end: self.end }
    }

    /// Before any record has come, makes reading begin no later than here, as far as the log reaches.
    pub fn begin_by(&mut self, offset: i64) {
        if let Some(Check { unread, .. }) = &mut self.check {
            unread.end = offset.clamp(unread.start, unread.end);
            self.read_to = unread.end;
        }
    }

    pub fn read_to(&self) -> i64 {
        self.read_to
    }

    pub fn end(&self) -> i64 {
        self.end
    }

    /// What has come is in the log, whatever the broker says.
    pub fn set_end(&mut self, end: i64) {
        self.end = end.max(self.read_to);
    }

    /// Whether its turn cannot be told before more of it has come.
    pub fn is_behind(&self) -> bool {
        self.turns_ms.is_empty() && self.has_room() && self.read_to.max(self.empty_to) < self.end
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < if self.waiting_bytes < WINDOW_BYTES { WINDOW } else { 2 * NEIGHBOURS }
    }

    pub fn receive(&mut self, offset: i64, record: Message) -> Result<()> {
        if offset < self.read_to {
            return Ok(());
        }
        self.pass(offset)?;
        if let Some(check) = &mut self.check {
            check.found = Some(Fingerprint::of(offset, &record));
        } else {
            self.waiting_bytes += record.payload.len();
            self.waiting.push_back((offset, record));
        }
        self.pass(offset + 1)
    }

    /// No further record will come from before this offset.
    pub fn pass(&mut self, offset: i64) -> Result<()> {
        self.read_to = self.read_to.max(offset);
        let check = self.check.take_if(|_| self.read_to >= self.position.next);
        check.map_or(Ok(()), |check| self.conclude(check))
    }

    fn conclude(&mut self, Check { found, may_have_expired, unread }: Check) -> Result<()> {
        ensure!(found.is_some() || unread.is_empty(), BeganTooLate);
        let seen = Position { last: found, ..self.position };
        let Some(counted) = self.position.last.filter(|_| seen.encode().ok() != self.position.encode().ok()) else {
            self.position = seen;
            return Ok(());
        };
        // Compaction may have taken the record, so there only another one in its very place tells anything.
        let is_in_its_place = |found: Fingerprint| self.position.is_exact() && found.offset == counted.offset;
        match found {
            Some(found) if !self.is_compacted || is_in_its_place(found) => {
                bail!(self.other_log(&format!("has another record at {} than was counted", found.offset)))
            }
            None if !self.is_compacted && !may_have_expired => {
                bail!(self.other_log("no longer has the record that was counted last"))
            }
            _ => Ok(()),
        }
    }

    /// Waits no longer for what lies before the end. If records are there after all, they still count when they come.
    pub fn give_up_on_tail(&mut self) {
        self.empty_to = self.end;
    }

    /// When its next record was produced, at the latest. None if it has none before its end.
    pub fn turn_ms(&mut self) -> Option<i64> {
        self.waiting.front().filter(|(offset, _)| *offset < self.end)?;
        if self.turns_ms.is_empty() {
            let stamps: Vec<_> = self.waiting.iter().map(|(_, record)| record.timestamp_ms.unwrap_or(0)).collect();
            let now_ms = UNIX_EPOCH.elapsed().map_or(i64::MAX, |since| since.as_millis() as i64);
            // The later half is judged again, with what follows it.
            self.turns_ms.extend(&turns_ms(&stamps, now_ms)[..stamps.len().div_ceil(2)]);
        }
        self.turns_ms.front().copied()
    }

    pub fn take(&mut self) -> Result<Message> {
        let (offset, record) = self.waiting.pop_front().expect("it is this partition's turn");
        self.turns_ms.pop_front();
        self.waiting_bytes -= record.payload.len();
        self.position = Position::after(Fingerprint::of(offset, &record));
        self.saved = self.position.encode()?;
        Ok(Message { position: self.saved, ..record })
    }

    /// The records that wait behind this many, with their offsets.
    pub fn waiting_after(&self, first: usize) -> impl Iterator<Item = &(i64, Message)> {
        self.waiting.range(first..)
    }

    pub fn has_records(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Moves on past what is no record, such as a transaction's marker. Tells whether that is still to be saved.
    pub fn settle(&mut self) -> Result<bool> {
        let next = self.waiting.front().map_or(self.read_to, |(offset, _)| *offset);
        self.position.next = self.position.next.max(next);
        Ok(std::mem::replace(&mut self.saved, self.position.encode()?) != self.saved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a log in which an empty payload stands for a marker. Gives what counts, and the position.
    fn read(saved: i64, first: usize, log: &[&'static str]) -> Result<(String, i64)> {
        read_batches(saved, first, log, 1)
    }

    /// The broker leaves out a batch that begins before the offset that it is asked for.
    fn read_batches(saved: i64, first: usize, log: &[&'static str], batch: usize) -> Result<(String, i64)> {
        let mut attempts = (0..).map(|power| attempt(saved, first, log, batch, (1 << power) - 1));
        attempts.find(|outcome| !outcome.as_ref().is_err_and(|error| error.is::<BeganTooLate>())).unwrap()
    }

    fn attempt(saved: i64, first: usize, log: &[&'static str], batch: usize, back: i64) -> Result<(String, i64)> {
        let mut partition = Partition::resume("p".into(), saved, first as i64..log.len() as i64, false)?;
        partition.begin_by(partition.read_to() - back);
        let (mut counted, skipped) = (String::new(), (partition.read_to() as usize).next_multiple_of(batch));
        for (offset, &payload) in (0..).zip(log).skip(skipped).filter(|(_, it)| !it.is_empty()) {
            partition.receive(offset, Message { payload: payload.into(), ..Message::default() })?;
            while partition.turn_ms().is_some() {
                counted += str::from_utf8(&partition.take()?.payload)?;
            }
        }
        partition.pass(log.len() as i64)?;
        partition.settle()?;
        Ok((counted, partition.saved))
    }

    #[test]
    fn a_log_that_only_grows_and_expires_counts_once_wherever_it_is_resumed() {
        let log = ["a", "b", "", "c", "", "", "d", "", "", "", "e"];
        for stop in 0..=log.len() {
            let (before, saved) = read(0, 0, &log[..stop]).unwrap();
            for first in 0..=stop {
                assert_eq!(before.clone() + &read(saved, first, &log).unwrap().0, "abcde");
            }
            if stop < log.len() {
                assert!(read(saved, stop + 1, &log).unwrap_err().to_string().contains("deleted"));
            }
        }
    }

    #[test]
    fn a_position_within_a_batch_that_the_broker_leaves_out_skips_nothing() {
        let log = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
        for stop in 1..=log.len() {
            for saved in [read(0, 0, &log[..stop]).unwrap().1, stop as i64] {
                assert_eq!(read_batches(saved, 0, &log, 4).unwrap().0, log[stop..].concat());
            }
        }
    }

    #[test]
    fn records_count_though_they_were_given_up_on_or_lie_past_the_reported_end() {
        let mut partition = Partition::resume("p".into(), 0, 0..1, false).unwrap();
        partition.give_up_on_tail();
        partition.settle().unwrap();
        assert!(!partition.is_behind() && Position::decode(partition.saved).unwrap().next == 0);
        for offset in 0..2 {
            partition.receive(offset, Message::default()).unwrap();
            partition.set_end(1);
            assert!(partition.turn_ms().is_some() && partition.take().is_ok());
        }
    }

    #[test]
    fn the_last_record_is_checked_behind_any_number_of_aborted_ones() {
        for gap in [0, 1, 2, 3, 4, 15, 16, 300, 5000] {
            let log = |records: &[&'static str], more| [records, &vec![""; gap], &[more]].concat();
            let (_, saved) = read(0, 0, &log(&["a", "b"], "")).unwrap();
            let grown = |records| [log(records, ""), vec!["c"]].concat();
            for first in [0, 1, 2, gap + 3] {
                assert_eq!(read(saved, first, &grown(&["a", "b"])).unwrap().0, "c");
            }
            for other in [grown(&["a", "x"]), grown(&["a", ""]), grown(&["", ""]), vec!["x"; gap + 9]] {
                assert!(read(saved, 0, &other).unwrap_err().to_string().contains("made again"), "{gap}");
            }
        }
    }

    #[test]
    fn a_compacted_log_may_lack_the_last_record_but_not_have_another() {
        let resume = || Partition::resume("p".into(), read(0, 0, &["a"]).unwrap().1, 0..2, true).unwrap();
        assert!(resume().receive(1, Message::default()).is_ok());
        assert!(resume().receive(0, Message::default()).is_err());
    }

    #[test]
    fn another_log_is_refused_at_any_length_and_the_remedy_counts_nothing() {
        let (_, adopted) = read(2, 0, &["a", "b"]).unwrap();
        for saved in [read(0, 0, &["a", "b"]).unwrap().1, read(0, 0, &["a", "b", ""]).unwrap().1, adopted] {
            for other in [["a", "x", "y", "z"], ["a", "", "b", "z"]] {
                for end in 0..=other.len() {
                    let said = read(saved, 0, &other[..end]).unwrap_err().to_string();
                    assert!(said.contains(&format!("`wavefront write p {end}`")), "{said}");
                    assert_eq!(read(end as i64, 0, &other[..end]).unwrap().0, "");
                }
            }
        }
    }
}
