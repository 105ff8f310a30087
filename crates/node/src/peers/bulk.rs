//! Writes large queues to several peers at once. Copying into sockets would otherwise be half of a busy leader's turn.

use super::connection::Connection;
use super::wire::Outbox;
use mio::Token;
use rayon::iter::{IntoParallelRefMutIterator, ParallelIterator};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::LazyLock;
use wavefront_core::NodeId;

/// Less than this is written sooner than a thread wakes.
pub const BYTES_MIN: usize = 128 << 10;
/// One for each of the other keepers.
const THREADS_MAX: usize = 4;

/// Most nodes never start it.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let threads = THREADS_MAX.min(crate::process::cores());
    let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "bulk-writes".into());
    (threads > 1).then(|| pool.build().ok()).flatten()
});

pub struct Load {
    pub peer: NodeId,
    pub token: Token,
    pub connection: Connection,
    pub outbox: Outbox,
}

/// No socket blocks, so this returns once each has taken what it has room for.
pub fn write(loads: &mut [Load]) {
    let write = |load: &mut Load| load.connection.write(&mut load.outbox);
    match (loads.len() > 1).then(|| POOL.as_ref()).flatten() {
        Some(pool) => pool.install(|| loads.par_iter_mut().for_each(write)),
        None => loads.iter_mut().for_each(write),
    }
}
