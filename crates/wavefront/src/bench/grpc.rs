//! The benchmark's writers on gRPC.

use super::connect;
use super::load::{BatchId, Load, Writers};
use anyhow::{Context, Result};
use std::collections::VecDeque;
use std::sync::Arc;
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Receipt, Retries, WriterId, WriterPool};

pub struct GrpcWriters {
    load: Arc<Load>,
    /// Is here to keep its memory.
    batch: Batch,
    pool: WriterPool<(WriterId, BatchId)>,
    /// Each writer is listed once for each further batch that it has room for.
    room: VecDeque<WriterId>,
}

impl GrpcWriters {
    pub async fn new(load: Arc<Load>) -> Result<Self> {
        let client = connect(&load.entry, &load.addresses, load.sending.spread).await?;
        let (mut pool, prefix) = (WriterPool::new(&client), super::writer_prefix());
        let writers = (0..load.sending.writers)
            .map(|at| pool.add(&format!("{prefix}{at:x}"), 1))
            .collect::<Result<Vec<_>, _>>()?;
        Ok(Self { load, batch: Batch::new(), pool, room: writers.repeat(BATCHES_IN_FLIGHT_MAX).into() })
    }
}

impl Writers for GrpcWriters {
    fn has_room(&self) -> bool {
        !self.room.is_empty() && !self.pool.is_throttled()
    }

    fn push(&mut self, id: BatchId) -> Result<()> {
        let writer = self.room.pop_front().context("no writer has room")?;
        self.batch.refill(self.load.graph_number, self.load.schedule.streams[id.stream as usize].updates(id.number));
        self.pool.push(writer, &self.batch, (writer, id))?;
        Ok(())
    }

    async fn wait(&mut self) {
        self.pool.wait().await;
    }

    fn turn(&mut self, mut saved: impl FnMut(BatchId, Receipt)) -> Result<()> {
        let mut failure = None;
        self.pool.turn(|(writer, id), outcome| {
            self.room.push_back(writer);
            match outcome {
                Ok(receipt) => saved(id, receipt),
                Err(error) => _ = failure.get_or_insert(error),
            }
        });
        failure.map_or(Ok(()), Err).context("a batch got no receipt")
    }

    fn retries(&self) -> Retries {
        self.pool.retries()
    }
}
