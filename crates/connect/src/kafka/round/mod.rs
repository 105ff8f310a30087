//! A round is all records from the saved positions to where the partitions ended at one moment.
//!
//! Kafka has no order across partitions, and a source remembers only so many readings. So a round is taken as a file:
//! read to its ends, sorted, and only then saved. A reading's [`Rank`] depends on nothing but the round's records and
//! the `[[in]]` tables, so the last one that was saved tells a later process exactly what has counted.

mod doubts;
mod rivals;
mod sorted;
mod spill;

pub use sorted::SortedRound;

use crate::folds::Folds;
use crate::message::Message;
use crate::moment::now_ms;
use crate::route::Route;
use crate::row::{Row, Rows, meter_hash};
use anyhow::{Context, Result};
use doubts::RoundDoubts;
use serde::{Deserialize, Serialize};
use spill::{Shelf, Sorter};
use std::collections::HashMap;

/// The order within a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    time_ms: u64,
    /// These two bring the values of one reading together. They are 0 for an undated update.
    meter: u64,
    revision: u64,
    /// The first `[[in]]` of the topic in the upper half, and the partition in the lower.
    partition: u64,
    offset: u64,
    index: u64,
}

/// What has counted of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedTo {
    rank: Rank,
    /// How many the round had when it was first read.
    records: u64,
}

/// A record, as it is kept for the case that it must be listed.
#[derive(Serialize, Deserialize)]
struct Shelved {
    message: Message,
    causes: Vec<String>,
    rows: Vec<(Rank, Row)>,
}

/// What is sorted: a row, or else the readings of a record that made none.
#[derive(Serialize, Deserialize)]
struct Ranked {
    rank: Rank,
    row: Option<Row>,
    shelved_at: u64,
}

/// A round that is being read. Each partition's records come in order, and it does not matter how they interleave.
pub struct Round<'a> {
    routes: &'a [Route],
    saved_to: Option<SavedTo>,
    records: u64,
    sorter: Sorter,
    shelf: Shelf,
    /// By partition and meter, the time that its last undated update sorts by.
    undated_ms: HashMap<(u64, u64), u64>,
}

impl Rank {
    fn bytes(self) -> [[u8; 8]; 6] {
        [self.time_ms, self.meter, self.revision, self.partition, self.offset, self.index].map(u64::to_be_bytes)
    }
}

impl<'a> Round<'a> {
    /// Leaves out what an earlier process has saved.
    pub fn new(routes: &'a [Route], saved_to: Option<SavedTo>) -> Self {
        Self { routes, saved_to, records: 0, sorter: Sorter::new(), shelf: Shelf::new(), undated_ms: HashMap::new() }
    }

    pub fn add(&mut self, message: Message, folds: &mut Folds) -> Result<()> {
        let topic = self.routes.iter().position(|route| route.topic == message.topic);
        let (topic, place) = topic.zip(message.place).context("a record came from a topic that was not asked for")?;
        let (partition, offset) = ((topic as u64) << 32 | place.partition as u64, place.offset as u64);
        let first = Rank { time_ms: 0, meter: 0, revision: 0, partition, offset, index: 0 };
        let Rows { rows, causes } = Rows::of(&message, self.routes, folds);
        let stamp_ms = message.timestamp_ms.unwrap_or(0).max(0) as u64;
        let undated_ms = self.undated_time(partition, stamp_ms, &rows);
        let rank = |index, row: &Row| match row.date {
            Some(date) => {
                let meter = meter_hash(&row.source, row.key).max(1);
                Rank { time_ms: date.earliest_ms, meter, revision: row.revision, index, ..first }
            }
            None => Rank { time_ms: undated_ms, index, ..first },
        };
        let rows = (1..).zip(rows).map(|(index, row)| (rank(index, &row), row)).collect();
        let record = Shelved { message, causes, rows };
        self.records += 1;
        let shelved_at = self.shelf.put(&record)?;
        let faults = (!record.causes.is_empty()).then_some((first, None));
        for (rank, row) in record.rows.into_iter().map(|(rank, row)| (rank, Some(row))).chain(faults) {
            let may_repeat = row.as_ref().is_some_and(|row| row.date.is_none() && self.routes[row.route].at_least_once);
            if may_repeat || self.saved_to.is_none_or(|saved_to| rank > saved_to.rank) {
                self.sorter.insert(rank.bytes().as_flattened(), &Ranked { rank, row, shelved_at })?;
            }
        }
        Ok(())
    }

    /// A record's undated updates go by its timestamp, but pass no earlier one of their meters in its partition.
    fn undated_time(&mut self, partition: u64, stamp_ms: u64, rows: &[Row]) -> u64 {
        let meters =
            rows.iter().filter(|row| row.date.is_none()).map(|row| (partition, meter_hash(&row.source, row.key)));
        let time_ms = meters.clone().filter_map(|meter| self.undated_ms.get(&meter).copied()).fold(stamp_ms, u64::max);
        self.undated_ms.extend(meters.map(|meter| (meter, time_ms)));
        time_ms
    }

    pub fn sort(self, folds: &mut Folds) -> Result<SortedRound<'a>> {
        let doubts = RoundDoubts::new(folds.take_unconfirmed(), self.undated_ms.into_keys(), now_ms());
        Ok(SortedRound::new(self.routes, self.sorter.finish()?, self.shelf, doubts, self.records, self.saved_to))
    }
}

#[cfg(test)]
mod tests;
