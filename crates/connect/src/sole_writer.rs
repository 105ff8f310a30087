//! A writer's name that one process holds at a time.
//!
//! It has one batch under way. Each `seq` is saved once, so it works as a compare-and-swap: a batch is saved only if no
//! other process has saved one under that name since this one last did. Its batches carry a number of its own, or
//! another's equal one would pass for a resend.

use crate::retry::{awaiting, patiently};
use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use std::hash::{BuildHasher, RandomState};
use wavefront_client::{Batch, Client, Error};

const FIRST_SEQ: u64 = 1;
const CLAIMS_GROWTH: u64 = 4;
const CLAIMS_MAX: u64 = 4096;

pub struct SoleWriter<'a> {
    client: &'a Client,
    name: String,
    seq: u64,
    process: u64,
    /// No process has had this name before.
    is_first: bool,
}

impl<'a> SoleWriter<'a> {
    /// A busy holder uses the next `seq` before a claim to it arrives. So ever more are claimed at once, until one is won.
    pub async fn take_over(client: &'a Client, name: String) -> Result<Self, Error> {
        let process = RandomState::new().hash_one(()).max(1);
        let (mut writer, mut count) = (Self { client, name, seq: 0, process, is_first: false }, 1);
        writer.seq = writer.next_seq().await?;
        loop {
            let seqs = writer.seq..writer.seq + count;
            let claims = seqs.clone().map(async |seq| {
                client.named_writer(&writer.name, seq).write(Batch::new().with_process(process)).await
            });
            let mut outcomes = awaiting("it to save a batch", join_all(claims)).await;
            if outcomes.last().is_some_and(Result::is_ok) {
                return Ok(Self { seq: seqs.end, is_first: seqs.start == FIRST_SEQ, ..writer });
            }
            count = if outcomes.iter().any(Result::is_ok) { 1 } else { CLAIMS_MAX.min(count * CLAIMS_GROWTH) };
            writer.seq = writer.next_seq().await?;
            if writer.seq == seqs.start {
                outcomes.swap_remove(0)?;
            }
        }
    }

    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// The last that any process has saved under this name.
    pub async fn note(&self) -> Result<Option<Vec<u8>>> {
        let (next_seq, note) = patiently(async || self.client.last_note(&self.name).await).await?;
        self.check_seq(next_seq)?;
        Ok(Some(note).filter(|note| !note.is_empty()))
    }

    pub async fn save_note(&mut self, note: Vec<u8>) -> Result<()> {
        let mut batch = Batch::new();
        batch.set_note(note);
        let Err(error) = self.write(batch).await else { return Ok(()) };
        self.check().await.and(Err(error.into()))
    }

    /// Saves the batch, or gives its refusal once it can no longer be saved.
    ///
    /// A slow node may hold an earlier sending, and accept it by another graph or release. So an empty batch takes the
    /// `seq`. If that comes too late, a resend tells whether it was this batch that took it.
    pub async fn settle(&mut self, batch: &Batch) -> Result<Result<(), Error>> {
        let mut outcome = self.write(batch.clone()).await;
        if matches!(outcome, Err(Error::Rejected(_) | Error::Stopped(_))) {
            if self.write(Batch::new()).await.is_ok() {
                return Ok(outcome);
            }
            outcome = self.write(batch.clone()).await;
        }
        let Err(error) = outcome else { return Ok(Ok(())) };
        self.check().await?;
        // It is open whether the batch is saved, which only the next start can find out.
        bail!("the cluster refused a batch: {error}")
    }

    pub async fn write(&mut self, batch: Batch) -> Result<(), Error> {
        awaiting(
            "it to save a batch",
            self.client.named_writer(&self.name, self.seq).write(batch.with_process(self.process)),
        )
        .await?;
        self.seq += 1;
        Ok(())
    }

    pub async fn check(&self) -> Result<()> {
        self.check_seq(self.next_seq().await?)
    }

    fn check_seq(&self, next_seq: u64) -> Result<()> {
        ensure!(next_seq <= self.seq, "another connector with this `name` has taken over");
        Ok(())
    }

    async fn next_seq(&self) -> Result<u64, Error> {
        patiently(async || self.client.next_seq(&self.name).await).await
    }
}
