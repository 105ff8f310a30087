//! Writers as handles on a pool that runs in a task of its own.

use super::cluster::Cluster;
use super::pool::check_name;
use super::{Batch, Error, WriterId, WriterPool};
use crate::logic::{BATCHES_IN_FLIGHT_MAX, Receipt};
use prost::bytes::Bytes;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

const ORDERS_PER_TURN_MAX: usize = 4096;

/// Writes batches exactly once and in order. It sends a batch again, to whichever node serves, until it is saved.
///
/// A writer is cheap: all of a client's writers share one stream to each node.
pub struct Writer {
    cluster: Arc<Cluster>,
    orders: mpsc::UnboundedSender<Order>,
    seat: Arc<Seat>,
    room: Arc<Semaphore>,
    next_seq: u64,
}

/// The pool's side of a writer, which joins it with its first batch.
struct Seat {
    name: String,
    first_seq: u64,
    id: OnceLock<Result<WriterId, Error>>,
}

/// The outcome of a batch that is on its way. Dropping it does not stop the batch.
pub struct Pending(oneshot::Receiver<Result<Receipt, Error>>);

/// The queue of these is bounded by the writers' permits.
enum Order {
    Send(Arc<Seat>, Bytes, Waiter),
    Leave(Arc<Seat>),
}

struct Waiter {
    outcome: oneshot::Sender<Result<Receipt, Error>>,
    _permit: OwnedSemaphorePermit,
}

impl Writer {
    /// Returns once the batch is saved. If this future is dropped, the batch may still be.
    pub async fn write(&mut self, batch: Batch) -> Result<Receipt, Error> {
        self.send(batch).await?.await
    }

    /// Starts a batch on its way, and waits only while 64 others are or its names are being saved.
    /// An error here leaves the writer as it was.
    pub async fn send(&mut self, batch: Batch) -> Result<Pending, Error> {
        check_name(self.name())?;
        let (batch, names) = (batch.encode()?, batch.names);
        for (space, names) in &names {
            while let Err(error) = self.cluster.save_names(space, names).await {
                matches!(error, Error::Unreachable(_)).then_some(()).ok_or(error)?;
            }
        }
        let permit = self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (outcome, pending) = oneshot::channel();
        let _ = self.orders.send(Order::Send(self.seat.clone(), batch, Waiter { outcome, _permit: permit }));
        self.next_seq += 1;
        Ok(Pending(pending))
    }

    pub fn name(&self) -> &str {
        &self.seat.name
    }

    /// The `seq` that the next batch gets.
    pub fn next_seq(&self) -> u64 {
        self.next_seq
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.orders.send(Order::Leave(self.seat.clone()));
    }
}

impl Future for Pending {
    type Output = Result<Receipt, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let ended = |_| Err(Error::Stopped("the runtime in which the client connected has ended".into()));
        Pin::new(&mut self.0).poll(context).map(|outcome| outcome.unwrap_or_else(ended))
    }
}

#[derive(Clone)]
pub(super) struct Pump(mpsc::UnboundedSender<Order>, Arc<Cluster>);

impl Pump {
    pub fn start(cluster: Arc<Cluster>) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        tokio::spawn(pump(WriterPool::on(cluster.clone()), orders));
        Self(sender, cluster)
    }

    pub fn writer(&self, name: &str, next_seq: u64) -> Writer {
        let seat = Arc::new(Seat { name: name.into(), first_seq: next_seq, id: OnceLock::new() });
        Writer {
            cluster: self.1.clone(),
            orders: self.0.clone(),
            seat,
            room: Arc::new(Semaphore::new(BATCHES_IN_FLIGHT_MAX)),
            next_seq,
        }
    }
}

/// Runs until the client and its writers are gone and every batch is settled.
async fn pump(mut pool: WriterPool<Waiter>, mut orders: mpsc::UnboundedReceiver<Order>) {
    let (mut arrived, mut is_open) = (Vec::new(), true);
    while is_open || pool.unsettled() > 0 {
        let takes_orders = is_open && !pool.is_throttled();
        tokio::select! {
            count = orders.recv_many(&mut arrived, ORDERS_PER_TURN_MAX), if takes_orders => is_open = count > 0,
            () = pool.wait() => {}
        }
        for order in arrived.drain(..) {
            match order {
                Order::Send(seat, batch, waiter) => {
                    match seat.id.get_or_init(|| pool.add(&seat.name, seat.first_seq)) {
                        Ok(id) => _ = pool.push_encoded(*id, batch, waiter).expect("the batch holds a permit"),
                        Err(error) => _ = waiter.outcome.send(Err(error.clone())),
                    }
                }
                Order::Leave(seat) => seat.id.get().into_iter().flatten().for_each(|&id| pool.remove(id)),
            }
        }
        pool.turn(|waiter, outcome| _ = waiter.outcome.send(outcome));
    }
}
