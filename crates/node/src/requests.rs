//! The open writes and commands, as the node's thread sees them.

use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use wavefront_core::{Reply, RequestId};

const OPEN_REQUESTS_MAX: usize = 1 << 20;

pub type Recipient = oneshot::Sender<Reply>;

#[derive(Default)]
pub struct Requests {
    open: FxHashMap<RequestId, Recipient>,
    replies: Vec<(RequestId, Reply)>,
}

impl Requests {
    /// Returns false if the request was refused.
    pub fn open(&mut self, id: RequestId, recipient: Recipient) -> bool {
        if self.open.len() >= OPEN_REQUESTS_MAX {
            drop(recipient.send(Reply::Refused(crate::metrics::overloaded())));
            return false;
        }
        self.open.insert(id, recipient);
        true
    }

    pub fn close(&mut self, id: RequestId) -> Option<Recipient> {
        self.open.remove(&id)
    }

    pub fn queue(&mut self, id: RequestId, reply: Reply) {
        self.replies.push((id, reply));
    }

    /// Hands out the queued replies in one burst.
    pub fn deliver(&mut self) {
        for (id, reply) in self.replies.drain(..) {
            drop(self.open.remove(&id).map(|asker| asker.send(reply)));
        }
    }
}
