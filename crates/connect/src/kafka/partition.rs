//! Hands out one partition's records, once its log has proved to be the one that was read before.

use super::position::{Fingerprint, Last, Position};
use crate::message::Message;
use anyhow::{Result, bail, ensure};
use std::collections::VecDeque;
use std::ops::Range;

pub struct Partition {
    /// The source that holds its offset.
    source: String,
    /// After the records that have been taken.
    position: Position,
    /// Of the log: records before this have come, or never will.
    read_to: i64,
    /// Until the log has been read up to the position.
    check: Option<Check>,
    is_compacted: bool,
    /// As the broker gave it at the start.
    end: i64,
    gaps: Option<Range<i64>>,
    waiting: VecDeque<(i64, Message)>,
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
    pub fn resume(source: String, position: Position, log: Range<i64>, is_compacted: bool) -> Result<Self> {
        let Position { next, last } = position;
        ensure!(
            next >= log.start,
            "{source} should go on at offset {next}, but Kafka has deleted the records before {0} unread. \
             To accept the loss, run `wavefront write {source} {0}`",
            log.start
        );
        let earliest = last.offsets().map(|offsets| *offsets.start());
        let read_to = earliest.unwrap_or(next - 1).max(log.start);
        let may_have_expired = earliest.is_none_or(|offset| offset < log.start);
        let check = Some(Check { found: None, may_have_expired, unread: log.start..read_to });
        let (end, waiting) = (log.end, VecDeque::new());
        let mut partition = Self { source, position, read_to, check, is_compacted, end, gaps: None, waiting };
        ensure!(next <= end, partition.other_log(&format!("ends at {end}")));
        partition.pass(read_to)?;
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

    pub fn receive(&mut self, offset: i64, record: Message) -> Result<()> {
        if offset < self.read_to {
            return Ok(());
        }
        self.skip_to(offset)?;
        match &mut self.check {
            Some(check) => check.found = Some(Fingerprint::of(offset, &record)),
            None => self.waiting.push_back((offset, record)),
        }
        self.pass(offset + 1)
    }

    /// The log has a transaction's marker here, unless it has a record that has come.
    pub fn receive_marker(&mut self, offset: i64) -> Result<()> {
        self.skip_to(offset)?;
        self.pass(offset + 1)
    }

    fn skip_to(&mut self, offset: i64) -> Result<()> {
        let unseen = self.read_to.max(self.position.next)..offset;
        if !unseen.is_empty() {
            self.gaps.get_or_insert(unseen).end = offset;
        }
        self.pass(offset)
    }

    /// No further record will come from before this offset.
    fn pass(&mut self, offset: i64) -> Result<()> {
        self.read_to = self.read_to.max(offset);
        let check = self.check.take_if(|_| self.read_to >= self.position.next);
        check.map_or(Ok(()), |check| self.conclude(check))
    }

    fn conclude(&mut self, Check { found, may_have_expired, unread }: Check) -> Result<()> {
        let counted = self.position.last;
        match found {
            Some(found) if counted.matches(found) => self.position.last = Last::Record(found),
            // Compaction may have taken the record, and left an earlier one.
            Some(found) if self.is_compacted && counted.offsets().is_some_and(|it| found.offset < *it.end()) => {}
            Some(found) => bail!(self.other_log(&format!("has another record at {} than was counted", found.offset))),
            None if !unread.is_empty() => bail!(BeganTooLate),
            None if may_have_expired || self.is_compacted => self.position.last = Last::Nothing,
            None => bail!(self.other_log("no longer has the record that was counted last")),
        }
        Ok(())
    }

    pub fn has_records(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn take_before(&mut self, end: i64) -> Option<Message> {
        let (offset, record) = self.waiting.pop_front_if(|(offset, _)| *offset < end)?;
        self.position = Position { next: offset + 1, last: Last::Record(Fingerprint::of(offset, &record)) };
        Some(record)
    }

    /// It is also past what is no record, such as a transaction's marker.
    pub fn position(&self) -> Position {
        let next = self.waiting.front().map_or(self.read_to, |(offset, _)| *offset);
        Position { next: self.position.next.max(next), ..self.position }
    }

    /// The hull of the offsets that have gone by unseen since the last call. Transactions leave such gaps, and so does compaction.
    pub fn take_gaps(&mut self) -> Option<Range<i64>> {
        self.gaps.take()
    }

    /// Whether the log had this offset before reading began.
    pub fn is_backlog(&self, offset: i64) -> bool {
        offset < self.end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(next: usize) -> Position {
        Position { next: next as i64, last: Last::Unknown }
    }

    /// Reads a log in which an empty payload stands for a marker. Gives what counts, and the position.
    fn read(saved: Position, first: usize, log: &[&'static str]) -> Result<(String, Position)> {
        read_batches(saved, first, log, 1)
    }

    fn after(log: &[&'static str]) -> Position {
        read(at(0), 0, log).unwrap().1
    }

    /// The broker leaves out a batch that begins before the offset that it is asked for.
    fn read_batches(saved: Position, first: usize, log: &[&'static str], batch: usize) -> Result<(String, Position)> {
        let mut attempts = (0..).map(|power| attempt(saved, first, log, batch, (1 << power) - 1));
        attempts.find(|outcome| !outcome.as_ref().is_err_and(|error| error.is::<BeganTooLate>())).unwrap()
    }

    fn attempt(
        saved: Position,
        first: usize,
        log: &[&'static str],
        batch: usize,
        back: i64,
    ) -> Result<(String, Position)> {
        let mut partition = Partition::resume("p".into(), saved, first as i64..log.len() as i64, false)?;
        partition.begin_by(partition.read_to() - back);
        let (mut counted, skipped) = (String::new(), (partition.read_to() as usize).next_multiple_of(batch));
        for (offset, &payload) in (0..).zip(log).skip(skipped).filter(|(_, it)| !it.is_empty()) {
            partition.receive(offset, Message { payload: payload.into(), ..Message::default() })?;
            if let Some(record) = partition.take_before(i64::MAX) {
                counted += str::from_utf8(&record.payload)?;
            }
        }
        partition.receive_marker(log.len() as i64 - 1)?;
        Ok((counted, partition.position()))
    }

    #[test]
    fn a_log_that_only_grows_and_expires_counts_once_wherever_it_is_resumed() {
        let log = ["a", "b", "", "c", "", "", "d", "", "", "", "e"];
        for stop in 0..=log.len() {
            let (before, saved) = read(at(0), 0, &log[..stop]).unwrap();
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
            for saved in [after(&log[..stop]), at(stop)] {
                assert_eq!(read_batches(saved, 0, &log, 4).unwrap().0, log[stop..].concat());
            }
        }
    }

    #[test]
    fn the_last_record_is_checked_behind_any_number_of_aborted_ones() {
        for gap in [0, 1, 2, 3, 4, 15, 16, 300, 5000] {
            let log = |records: &[&'static str], more| [records, &vec![""; gap], &[more]].concat();
            let saved = after(&log(&["a", "b"], ""));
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
    fn another_log_is_noticed_after_all_records_had_expired() {
        let (_, emptied) = read(after(&["a", "b"]), 2, &["a", "b"]).unwrap();
        assert!(read(emptied, 0, &["x", "y", "z"]).unwrap_err().to_string().contains("made again"));
    }

    #[test]
    fn a_compacted_log_may_lack_the_last_record_but_not_have_another() {
        let resume = || Partition::resume("p".into(), after(&["a"]), 0..2, true).unwrap();
        assert!(resume().receive(1, Message::default()).is_ok());
        assert!(resume().receive(0, Message::default()).is_err());
    }

    #[test]
    fn only_unseen_offsets_behind_the_position_are_a_gap() {
        let mut partition = Partition::resume("p".into(), after(&["a", "", ""]), 0..9, false).unwrap();
        partition.receive(0, Message { payload: "a".into(), ..Message::default() }).unwrap();
        partition.receive(3, Message::default()).unwrap();
        partition.receive_marker(4).unwrap();
        assert_eq!(partition.take_gaps(), None);
        partition.receive(6, Message::default()).unwrap();
        assert_eq!(partition.take_gaps(), Some(5..6));
        partition.receive_marker(8).unwrap();
        assert_eq!(partition.take_gaps(), Some(7..8));
    }

    #[test]
    fn another_log_is_refused_at_any_length_and_the_remedy_counts_nothing() {
        let (_, adopted) = read(at(2), 0, &["a", "b"]).unwrap();
        for saved in [after(&["a", "b"]), after(&["a", "b", ""]), adopted] {
            for other in [["a", "x", "y", "z"], ["a", "", "b", "z"]] {
                for end in 0..=other.len() {
                    let said = read(saved, 0, &other[..end]).unwrap_err().to_string();
                    assert!(said.contains(&format!("`wavefront write p {end}`")), "{said}");
                    assert_eq!(read(at(end), 0, &other[..end]).unwrap().0, "");
                }
            }
        }
    }
}
