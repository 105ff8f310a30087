//! Writes large queues on other threads. Copying into sockets would otherwise be half of a busy leader's turn.

use super::connection::Connection;
use super::wire::Outbox;
use crate::mailbox::{Mailbox, Message};
use mio::Token;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;
use wavefront_core::NodeId;

/// Less than this is written sooner than a thread wakes.
pub const BYTES_MIN: usize = 128 << 10;
/// One for each of the other keepers.
const THREADS_MAX: usize = 4;

/// A connection and its queue. No socket blocks, so they are back once it has taken what it has room for.
pub struct Loan {
    pub peer: NodeId,
    pub token: Token,
    pub connection: Connection,
    pub outbox: Outbox,
    /// Which certificates the peer was last checked against.
    pub certificates: u64,
}

#[derive(Default)]
pub struct Writers(Option<ThreadPool>);

impl Writers {
    /// Gives back the loans that were written on this thread. The others come back through the mailbox.
    pub fn write(&mut self, mut loans: Vec<Loan>, mailbox: &Arc<Mailbox>) -> Vec<Loan> {
        // Most nodes never have much for two peers at once, and start no threads.
        if self.0.is_none() && loans.len() > 1 && crate::process::cores() > 1 {
            let builder = ThreadPoolBuilder::new().num_threads(THREADS_MAX.min(crate::process::cores()));
            self.0 = builder.thread_name(|_| "bulk-writes".into()).build().ok();
        }
        let Some(pool) = &self.0 else {
            loans.iter_mut().for_each(Loan::write);
            return loans;
        };
        for mut loan in loans {
            let mailbox = mailbox.clone();
            pool.spawn(move || {
                loan.write();
                mailbox.send(Message::Written(Box::new(loan)));
            });
        }
        vec![]
    }
}

impl Loan {
    fn write(&mut self) {
        self.connection.write(&mut self.outbox);
    }
}
