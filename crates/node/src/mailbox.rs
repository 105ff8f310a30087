//! How other threads reach the node's thread: in batches, with a system call only when it sleeps.

use crate::peers::Loan;
use crate::requests::Recipient;
use mio::Waker;
use parking_lot::Mutex;
use std::io;
use std::net::SocketAddr;
use tokio::sync::oneshot;
use wavefront_core::{Input, NodeId, Request, RequestId, Status};

/// Past this many unread messages, clients' requests are refused. All others answer something that the node asked for.
const UNREAD_MAX: usize = 1 << 18;

pub enum Message {
    Input(Input),
    Request { id: RequestId, request: Request, recipient: Recipient },
    Cancel(RequestId),
    Stop,
    Status(oneshot::Sender<Status>),
    Written(Box<Loan>),
    Resolved { peer: NodeId, addresses: io::Result<Vec<SocketAddr>> },
}

pub struct Mailbox {
    state: Mutex<MailboxState>,
    waker: Waker,
}

#[derive(Default)]
struct MailboxState {
    unread: Vec<Message>,
    last_request: RequestId,
    asleep: bool,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    pub fn send(&self, message: Message) {
        self.push(self.state.lock(), message);
    }

    /// Returns `None` if the mailbox is full. Ids are drawn under the lock, so the node sees them rise.
    pub fn send_request(&self, request: Request, recipient: Recipient) -> Option<RequestId> {
        let mut state = self.state.lock();
        if state.unread.len() >= UNREAD_MAX {
            return None;
        }
        state.last_request += 1;
        let id = state.last_request;
        self.push(state, Message::Request { id, request, recipient });
        Some(id)
    }

    fn push(&self, mut state: parking_lot::MutexGuard<MailboxState>, message: Message) {
        state.unread.push(message);
        let was_asleep = std::mem::take(&mut state.asleep);
        drop(state);
        if was_asleep {
            self.wake();
        }
    }

    /// One `write` and no lock, so a signal handler may call it.
    pub fn wake(&self) {
        // Writing to an eventfd fails only when its counter is full, which wakes the reader as well.
        let _ = self.waker.wake();
    }

    /// Whether the reader may sleep. If so, the next message wakes it.
    pub fn try_sleep(&self) -> bool {
        let mut state = self.state.lock();
        state.asleep = state.unread.is_empty();
        state.asleep
    }

    /// Moves the unread messages into `empty`.
    pub fn take(&self, empty: &mut Vec<Message>) {
        let mut state = self.state.lock();
        state.asleep = false;
        std::mem::swap(&mut state.unread, empty);
    }
}

#[cfg(test)]
pub mod testing {
    use super::*;
    use std::sync::Arc;
    use std::time::Duration;

    /// A mailbox with its reader's poll.
    pub struct Reader {
        pub poll: mio::Poll,
        pub mailbox: Arc<Mailbox>,
    }

    impl Reader {
        pub fn new() -> Self {
            let poll = mio::Poll::new().unwrap();
            let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), mio::Token(0)).unwrap()));
            Self { poll, mailbox }
        }

        pub fn next_input(&mut self) -> Input {
            while self.mailbox.try_sleep() {
                let mut events = mio::Events::with_capacity(1);
                self.poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
                assert!(!events.is_empty(), "no message came");
            }
            let Message::Input(input) = self.mailbox.state.lock().unread.remove(0) else { panic!("not an input") };
            input
        }
    }
}
