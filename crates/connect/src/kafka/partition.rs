//! One partition's records on their way to the cluster, once the log has proved to be the one that was read before.

use super::position::{Fingerprint, Position};
use crate::message::Message;
use anyhow::{Result, bail, ensure};
use std::collections::VecDeque;
use std::ops::Range;

/// A record's turn is judged by this many, so that a few with wrong timestamps do not hold up those behind them.
const WINDOW: usize = 16;

pub struct Partition {
    /// The source that holds its position.
    pub source: String,
    /// What that source holds.
    pub saved: i64,
    /// After the records that have been taken.
    position: Position,
    /// Of the log: records before this have come, or never will.
    read_to: i64,
    /// A record that was counted, and must come first.
    awaited: Option<Fingerprint>,
    is_compacted: bool,
    /// Records before this offset take their turns now.
    end: i64,
    empty_to: i64,
    waiting: VecDeque<(i64, Message)>,
}

impl Partition {
    pub fn resume(source: String, saved: i64, log: Range<i64>, is_compacted: bool) -> Result<Self> {
        let position = Position::decode(saved).unwrap_or(Position { next: log.start, last: None });
        let Position { next, last } = position;
        let awaited = last.filter(|last| last.offset >= log.start);
        // A bare offset gets its fingerprint from the record before it.
        let read_to = awaited.map_or((next - 1).max(log.start), |last| last.offset);
        let partition = Self {
            source,
            saved,
            position,
            read_to,
            awaited,
            is_compacted,
            end: log.end,
            empty_to: 0,
            waiting: VecDeque::new(),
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

    /// Only the end of the log is sure to have no record that was counted.
    fn other_log(&self, sign: &str) -> String {
        let Self { source, end, position: Position { next, .. }, .. } = self;
        format!(
            "{source} should go on at offset {next}, but the partition {sign}: it was made again, restored, cut \
             short or compacted. To skip all that it holds, run `wavefront write {source} {end}`. If you know at which \
             offset its uncounted records begin, write that instead"
        )
    }

    pub fn read_to(&self) -> i64 {
        self.read_to
    }

    /// What has come is in the log, whatever the broker says.
    pub fn set_end(&mut self, end: i64) {
        self.end = end.max(self.read_to);
    }

    /// Whether its turn cannot be told before more of it has come.
    pub fn is_behind(&self) -> bool {
        self.has_room() && self.read_to.max(self.empty_to) < self.end
    }

    pub fn has_room(&self) -> bool {
        self.waiting.len() < WINDOW
    }

    pub fn receive(&mut self, offset: i64, record: Message) -> Result<()> {
        if offset < self.read_to {
            return Ok(());
        }
        self.pass(offset)?;
        if offset >= self.position.next {
            self.waiting.push_back((offset, record));
        } else {
            let found = Fingerprint::of(offset, &record);
            let is_counted = self.awaited.take().is_none_or(|awaited| awaited == found);
            ensure!(is_counted, self.other_log(&format!("has another record at {offset} than was counted")));
            self.position.last = Some(found);
        }
        self.pass(offset + 1)
    }

    /// No further record will come from before this offset. One that is missing from a compacted log tells nothing.
    pub fn pass(&mut self, offset: i64) -> Result<()> {
        self.read_to = self.read_to.max(offset);
        match self.awaited.take_if(|awaited| awaited.offset < self.read_to).filter(|_| !self.is_compacted) {
            Some(lost) => {
                bail!(self.other_log(&format!("no longer has the record that was counted at {}", lost.offset)))
            }
            None => Ok(()),
        }
    }

    /// Waits no longer for what lies before the end. If records are there after all, they still count when they come.
    pub fn give_up_on_tail(&mut self) {
        self.empty_to = self.end;
    }

    /// When its next record was produced, at the latest. None if it has none before its end.
    pub fn turn_ms(&self) -> Option<i64> {
        self.waiting.front().filter(|(offset, _)| *offset < self.end)?;
        self.waiting.iter().map(|(_, record)| record.timestamp_ms.unwrap_or(0)).min()
    }

    pub fn take(&mut self) -> Result<Message> {
        let (offset, record) = self.waiting.pop_front().expect("it is this partition's turn");
        self.position = Position::after(Fingerprint::of(offset, &record));
        self.saved = self.position.encode()?;
        Ok(Message { position: self.saved, ..record })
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
        let mut partition = Partition::resume("p".into(), saved, first as i64..log.len() as i64, false)?;
        let mut counted = String::new();
        for (offset, &payload) in (0..).zip(log).skip(partition.read_to() as usize).filter(|(_, it)| !it.is_empty()) {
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
