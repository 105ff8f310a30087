//! The writers' turn. With shards, each new program or roster makes the batches under way start again, so a run of
//! them would let none through. Each gateway tells whether its writers have had an answer since.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::types::Micros;
use crate::types::timeout::{BEHIND, MEMORY_US, OVERDUE};

/// A node hears of the change, asks a shard, and that saves a blob and offers it. Each may wait for a link and a disk.
const WRITE_STEPS: Micros = 4;

/// No other program may follow a new one until its turn is over.
#[derive(Clone, Copy)]
pub struct WritersTurn {
    since_us: Micros,
    attempt_us: Micros,
}

impl WritersTurn {
    pub fn new(cx: &Context, peers: &Peers, save_us: Micros) -> Self {
        Self { since_us: cx.mono_us(), attempt_us: attempt_us(cx, peers, save_us) }
    }

    /// It has time for one attempt, and goes on while writers are set back. A gateway that reaches no shard must not
    /// hold up every change, so that has a limit.
    pub fn is_over(self, cx: &Context, peers: &Peers) -> bool {
        cx.since(self.since_us) >= self.attempt_us + if peers.has_writers_set_back() { MEMORY_US } else { 0 }
    }
}

/// Whether a roster of that time has given the writers their turn. They may be waiting for the next, so it never gets
/// longer than the links explain.
pub fn has_stood(cx: &Context, peers: &Peers, since_us: Micros) -> bool {
    cx.is_past(since_us, BEHIND) && (cx.since(since_us) >= attempt_us(cx, peers, 0) || !peers.has_writers_set_back())
}

fn attempt_us(cx: &Context, peers: &Peers, save_us: Micros) -> Micros {
    // A longer save has waited through an outage, and tells nothing of the next.
    cx.allow(OVERDUE) + WRITE_STEPS * peers.round_trip_max_us().max(save_us.min(BEHIND.base_us))
}
