//! Which nodes have the memory for another runner.

use super::{CellShape, Host};
use serde::{Deserialize, Serialize};

/// The bytes that a node can take before its memory is low, and before it is exhausted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoryRoom {
    pub before_low: u64,
    pub before_exhausted: u64,
}

impl MemoryRoom {
    pub fn less(self, bytes: u64) -> Self {
        let [before_low, before_exhausted] =
            [self.before_low, self.before_exhausted].map(|it| it.saturating_sub(bytes));
        Self { before_low, before_exhausted }
    }
}

/// A runner that is to go frees nothing here, since the new one starts beside it.
pub(super) struct Rooms {
    hosts: Vec<Tenancy>,
    /// The highest [fill](Tenancy::fill) before any new runner.
    fullest: u128,
}

struct Tenancy {
    room: MemoryRoom,
    size: u64,
    is_leaving: bool,
    /// By the runners that it had, and by new ones.
    held: u64,
    added: u64,
}

impl Tenancy {
    /// How much of its memory the cells would have with so many bytes more.
    fn fill(&self, bytes: u64) -> u128 {
        (u128::from(self.held + self.added + bytes) << 32).checked_div(self.size.into()).unwrap_or(0)
    }
}

impl Rooms {
    /// Takes the present runners, each as its host and its cell.
    pub fn new<'a>(hosts: &[&Host], runners: impl Iterator<Item = (usize, &'a CellShape)>) -> Self {
        let tenancy = |host: &&Host| {
            let room = host.room.unwrap_or(MemoryRoom { before_low: u64::MAX, before_exhausted: u64::MAX });
            Tenancy { room, size: host.memory_bytes, is_leaving: host.is_leaving, held: 0, added: 0 }
        };
        let mut hosts = Vec::from_iter(hosts.iter().map(tenancy));
        runners.for_each(|(host, shape)| hosts[host].held += shape.memory_bytes);
        Self { fullest: hosts.iter().map(|host| host.fill(0)).max().unwrap_or(0), hosts }
    }

    /// Checkpoints need what is left of a low memory. So a node gets there only to end a drain, or to bear what the
    /// others do, as when it returns to a cluster that is low throughout.
    pub fn fits(&self, shape: &CellShape, giver: Option<usize>, taker: usize) -> bool {
        let (host, bytes) = (&self.hosts[taker], shape.memory_bytes);
        let is_due = || giver.is_some_and(|it| self.hosts[it].is_leaving) || host.fill(bytes / 2) <= self.fullest;
        bytes == 0
            || host.added + bytes <= host.room.before_low
            || (host.added + bytes <= host.room.before_exhausted && is_due())
    }

    /// What these can take together before any is low.
    pub fn spare(&self, hosts: impl Iterator<Item = usize>) -> u64 {
        hosts.map(|host| self.hosts[host].room.before_low).fold(0, u64::saturating_add)
    }

    pub fn left(&self, host: usize) -> i128 {
        i128::from(self.hosts[host].room.before_exhausted) - i128::from(self.hosts[host].added)
    }

    pub fn take(&mut self, shape: &CellShape, host: usize) {
        self.hosts[host].added += shape.memory_bytes;
    }

    pub fn give_back(&mut self, shape: &CellShape, host: usize) {
        self.hosts[host].added -= shape.memory_bytes;
    }
}
