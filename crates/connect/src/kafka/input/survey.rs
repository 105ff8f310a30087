//! Looks behind the records that have come: first at their timestamps alone, and if those step back, at their readings.

use super::{SETTLE_EVERY, Session};
use crate::ingest::Ingest;
use crate::kafka::overtaking::Block;
use crate::kafka::scout::{BATCH_RECORDS, Scout};
use crate::message::Message;
use anyhow::Result;
use rdkafka::Offset;
use tokio::time::timeout;

/// Of each partition at a time. Nothing is saved meanwhile.
const SCANNED_MAX: i64 = 1 << 20;
const SCANNED_BYTES_MAX: usize = 128 << 20;

impl Session<'_> {
    /// Whether the timestamps step back somewhere ahead.
    pub(super) async fn finds_step(&mut self) -> Result<bool> {
        let mut scouting = None;
        for (at, place) in self.all.clone().iter().enumerate() {
            let (reader, steps) = (&self.readers[at], self.overtaking.steps(at));
            let partition = &reader.partition;
            let Some(&(first, _)) = partition.waiting_after(0).next().filter(|_| reader.is_dated) else { continue };
            partition.waiting_after(0).for_each(|(offset, record)| steps.add(*offset, record));
            let (from, end) = (steps.scanned_to, partition.end());
            let is_due = !partition.has_room() && from < end && partition.read_to() >= steps.renew_at;
            if is_due && !steps.has_one_from(first) {
                let (scout, ends) = match &mut scouting {
                    Some(scouting) => scouting,
                    none => none.insert((Scout::new(self.scouting.clone())?, self.ends().await?)),
                };
                scout.go_to(place, from, ends[at])?;
                let (mut next, mut bytes) = (from, 0);
                while next - from < SCANNED_MAX && bytes < SCANNED_BYTES_MAX {
                    let found = self.scouted(scout, next, end).await?;
                    let steps = self.overtaking.steps(at);
                    let Some((offset, record)) = found else {
                        steps.scanned_to = next.max(end);
                        break;
                    };
                    steps.add(offset, &record);
                    (next, bytes) = (offset + 1, bytes + record.payload.len());
                    steps.renew_at = from.midpoint(next);
                    if steps.has_one_from(first) {
                        break;
                    }
                }
            }
            if self.overtaking.steps(at).has_one_from(first) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Learns which readings lie ahead.
    pub(super) async fn survey(&mut self, ingest: &Ingest<'_>) -> Result<()> {
        let (mut scout, ends) = (Scout::new(self.scouting.clone())?, self.ends().await?);
        for (at, place) in self.all.clone().iter().enumerate() {
            let partition = &self.readers[at].partition;
            if !self.readers[at].is_dated || !self.overtaking.wants_survey(at, partition) {
                continue;
            }
            let (mut next, end) = (self.overtaking.surveyed_to(at).max(partition.read_to()), partition.end());
            scout.go_to(place, next, ends[at])?;
            let mut block = Block::default();
            loop {
                let Some((offset, record)) = self.scouted(&mut scout, next, end).await? else {
                    self.overtaking.add(at, block, next.max(end));
                    break;
                };
                block.add(offset, &record, ingest.readings(&record));
                next = offset + 1;
                if block.is_full() && !self.overtaking.add(at, std::mem::take(&mut block), next) {
                    break;
                }
            }
        }
        // What a broker that reports too early an end holds past it belongs to this round.
        for (at, reported) in self.ends().await?.into_iter().enumerate() {
            let partition = &mut self.readers[at].partition;
            let seen = self.overtaking.surveyed_to(at).max(partition.read_to());
            if seen > reported {
                partition.set_end(seen);
            }
        }
        Ok(())
    }

    /// The record from `next` on. Past the round's end, only one that is at hand and may be of its last batch.
    async fn scouted(&mut self, scout: &mut Scout, next: i64, end: i64) -> Result<Option<(i64, Message)>> {
        if next >= end + BATCH_RECORDS {
            return Ok(None);
        }
        loop {
            let found = timeout(SETTLE_EVERY, scout.next()).await;
            self.look()?;
            match found {
                Ok(found) => return found,
                Err(_) if next >= end => return Ok(None),
                Err(_) => {}
            }
        }
    }

    async fn ends(&mut self) -> Result<Vec<i64>> {
        let (log, all) = (self.log, self.all.clone());
        self.looking(log.offsets(&all, Offset::End)).await
    }
}
