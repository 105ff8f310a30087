//! A writer's name that one process holds at a time.
//!
//! It has one batch under way. Each `seq` is saved once, so it works as a compare-and-swap: a batch is saved only if no
//! other process has saved one under that name since this one last did.

use crate::retry::{awaiting, patiently};
use anyhow::{Result, ensure};
use wavefront_client::{Batch, Client, Error};

pub struct SoleWriter<'a> {
    client: &'a Client,
    name: String,
    seq: u64,
}

impl<'a> SoleWriter<'a> {
    pub async fn take_over(client: &'a Client, name: String) -> Result<Self, Error> {
        let mut writer = Self { client, name, seq: 0 };
        loop {
            writer.seq = writer.next_seq().await?;
            match writer.write(Batch::new()).await {
                Ok(()) => return Ok(writer),
                Err(error) if writer.next_seq().await? == writer.seq => return Err(error),
                Err(_) => {}
            }
        }
    }

    pub async fn write(&mut self, batch: Batch) -> Result<(), Error> {
        awaiting("it to save a batch", self.client.named_writer(&self.name, self.seq).write(batch)).await?;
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
