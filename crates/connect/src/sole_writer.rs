//! A writer's name that one process holds at a time.
//!
//! It has one batch under way. Each `seq` is saved once, so it works as a compare-and-swap: a batch is saved only if no
//! other process has saved one under that name since this one last did. Its batches carry a number of its own, or
//! another's equal one would pass for a resend.

use crate::retry::{awaiting, patiently};
use anyhow::{Result, ensure};
use futures_util::future::join_all;
use std::hash::{BuildHasher, RandomState};
use wavefront_client::{Batch, Client, Error};

const CLAIMS_GROWTH: u64 = 4;
const CLAIMS_MAX: u64 = 4096;

pub struct SoleWriter<'a> {
    client: &'a Client,
    name: String,
    seq: u64,
    sender: u64,
    /// All batches before this one are other processes'.
    first_seq: u64,
}

impl<'a> SoleWriter<'a> {
    /// A busy holder uses the next `seq` before a claim to it arrives. So ever more are claimed at once, until one is won.
    pub async fn take_over(client: &'a Client, name: String) -> Result<Self, Error> {
        let sender = RandomState::new().hash_one(()).max(1);
        let (mut writer, mut count) = (Self { client, name, seq: 0, sender, first_seq: u64::MAX }, 1);
        writer.seq = writer.next_seq().await?;
        loop {
            let seqs = writer.seq..writer.seq + count;
            let claims = seqs
                .clone()
                .map(async |seq| client.named_writer(&writer.name, seq).write(Batch::new().with_process(sender)).await);
            let mut outcomes = awaiting("it to save a batch", join_all(claims)).await;
            let won = seqs.clone().zip(&outcomes).find(|(_, outcome)| outcome.is_ok());
            writer.first_seq = won.map_or(writer.first_seq, |(seq, _)| seq.min(writer.first_seq));
            if outcomes.last().is_some_and(Result::is_ok) {
                return Ok(Self { seq: seqs.end, ..writer });
            }
            count = if outcomes.iter().any(Result::is_ok) { 1 } else { CLAIMS_MAX.min(count * CLAIMS_GROWTH) };
            writer.seq = writer.next_seq().await?;
            if writer.seq == seqs.start {
                outcomes.swap_remove(0)?;
            }
        }
    }

    pub fn first_seq(&self) -> u64 {
        self.first_seq
    }

    /// That of the next batch.
    pub fn seq(&self) -> u64 {
        self.seq
    }

    pub async fn write(&mut self, batch: Batch) -> Result<(), Error> {
        awaiting(
            "it to save a batch",
            self.client.named_writer(&self.name, self.seq).write(batch.with_process(self.sender)),
        )
        .await?;
        self.seq += 1;
        Ok(())
    }

    pub async fn check(&self) -> Result<()> {
        ensure!(self.next_seq().await? <= self.seq, "another connector with this `name` has taken over");
        Ok(())
    }

    async fn next_seq(&self) -> Result<u64, Error> {
        patiently(async || self.client.next_seq(&self.name).await).await
    }
}
