//! Keeps one holder of tokens from taking all of a node's connections, scans, replays, or memory for readers.

use crate::metrics::too_many_readers;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use tokio::sync::Notify;
use wavefront_core::history::Cost;
use wavefront_core::{ReadBudget, Refusal, Reservation, is_within_share};

const READERS_BYTES_MAX: usize = 1 << 30;
/// A frame or an answer of no more goes into its socket at once, and is never refused for its size.
pub const LIGHT_BYTES_MAX: usize = 64 << 10;

/// A process runs one node.
pub static READ_BUDGET: LazyLock<ReadBudget> = LazyLock::new(ReadBudget::default);
/// The part of that which is held for readers until they take it.
pub static MEMORY: LazyLock<Arc<Pool>> = LazyLock::new(|| Pool::within(READERS_BYTES_MAX, READ_BUDGET.clone()));
static INQUIRIES: LazyLock<[Arc<Pool>; 3]> = LazyLock::new(|| Cost::ALL.map(|cost| Pool::new(cost.limit())));

pub struct Pool {
    limit_max: usize,
    budget: ReadBudget,
    /// In all, and by holder. Admins have none.
    taken: Mutex<(usize, HashMap<Option<String>, usize>)>,
    refused: Notify,
}

/// It is given back when dropped.
pub struct Place {
    pool: Arc<Pool>,
    holder: Option<String>,
    size: usize,
    reservation: Reservation,
}

/// One thing counts as half of the limit at most, or some could never be read.
pub fn hold_bytes(holder: Option<&str>, bytes: usize) -> Result<Place, Refusal> {
    let mut place = MEMORY.empty_place(holder);
    place.hold_bytes(bytes).map(|()| place)
}

pub fn admit(holder: Option<&str>, costs: &[Cost]) -> Result<Vec<Place>, Refusal> {
    costs.iter().map(|&cost| INQUIRIES[cost as usize].take(holder).ok_or_else(too_many_readers)).collect()
}

impl Pool {
    pub fn new(limit: usize) -> Arc<Self> {
        Self::within(limit, ReadBudget::default())
    }

    fn within(limit_max: usize, budget: ReadBudget) -> Arc<Self> {
        Arc::new(Self { limit_max, budget, taken: Mutex::default(), refused: Notify::new() })
    }

    pub fn limit(&self) -> usize {
        self.limit_max.min(self.budget.limit())
    }

    pub fn empty_place(self: &Arc<Self>, holder: Option<&str>) -> Place {
        Place { pool: self.clone(), holder: holder.map(String::from), size: 0, reservation: self.budget.reservation() }
    }

    pub fn take(self: &Arc<Self>, holder: Option<&str>) -> Option<Place> {
        let mut place = self.empty_place(holder);
        place.resize(1).then_some(place)
    }

    /// Returns when someone next finds no room.
    pub async fn shortage(&self) {
        self.refused.notified().await;
    }
}

impl Place {
    /// Tells whether there was room.
    pub fn resize(&mut self, size: usize) -> bool {
        if size == self.size {
            return true;
        }
        let (all, by_holder) = &mut *self.pool.taken.lock();
        let (own, limit) = (by_holder.entry(self.holder.clone()).or_default(), self.pool.limit());
        let wanted = (*own - self.size + size, *all - self.size + size);
        let has_room =
            if self.holder.is_some() { is_within_share(wanted.0, wanted.1, limit) } else { wanted.1 <= limit };
        if (size > self.size && !has_room) || !self.reservation.hold(size) {
            self.pool.refused.notify_waiters();
            return false;
        }
        ((*own, *all), self.size) = (wanted, size);
        true
    }

    pub fn fit_bytes(&mut self, bytes: usize) -> bool {
        self.resize(if bytes > LIGHT_BYTES_MAX { bytes.min(self.pool.limit() / 2) } else { 0 })
    }

    pub fn hold_bytes(&mut self, bytes: usize) -> Result<(), Refusal> {
        if self.fit_bytes(bytes) { Ok(()) } else { Err(too_many_readers()) }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_leaves_memory_for_others_and_gets_back_what_it_drops() {
        let pool = Pool::new(64 << 20);
        let hold = |holder, bytes| {
            let mut place = pool.empty_place(holder);
            place.fit_bytes(bytes).then_some(place)
        };
        let taken = Vec::from_iter((0..100).map_while(|_| hold(Some("a"), 1 << 20)));
        assert_eq!(taken.len(), 56);
        assert!(hold(Some("a"), LIGHT_BYTES_MAX).is_some());
        assert!(hold(Some("b"), 7 << 20).is_some() && hold(None, 8 << 20).is_some() && hold(None, 9 << 20).is_none());
        drop(taken);
        assert!(hold(Some("a"), usize::MAX).is_some());
    }

    #[test]
    fn answers_get_only_what_the_node_has_free_beside_its_replays() {
        let budget = ReadBudget::default();
        let (pool, mut replay) = (Pool::within(READERS_BYTES_MAX, budget.clone()), budget.reservation());
        budget.gauge(1000 << 20, 100 << 20);
        assert!(replay.hold(70 << 20));
        assert!(!pool.empty_place(None).fit_bytes(31 << 20) && pool.empty_place(None).fit_bytes(30 << 20));
    }

    #[test]
    fn a_holder_leaves_scans_and_replays_for_others() {
        for cost in Cost::ALL {
            let taken = Vec::from_iter((0..cost.limit()).map_while(|_| admit(Some("a"), &[cost]).ok()));
            assert_eq!(taken.len(), cost.limit() / 8 * 7);
            assert!(admit(Some("b"), &[cost]).is_ok());
        }
    }
}
