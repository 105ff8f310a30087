//! Keeps one holder of tokens from taking all connections of a kind.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use wavefront_core::is_within_share;

pub struct Pool {
    limit: usize,
    /// In all, and by holder. Admins have none.
    taken: Mutex<(usize, HashMap<Option<String>, usize>)>,
}

/// It is given back when dropped.
pub struct Place {
    pool: Arc<Pool>,
    holder: Option<String>,
}

impl Pool {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, taken: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>, holder: Option<&str>) -> Option<Place> {
        let ((all, by_holder), holder) = (&mut *self.taken.lock(), holder.map(String::from));
        let own = by_holder.entry(holder.clone()).or_default();
        let has_room =
            if holder.is_some() { is_within_share(*own + 1, *all + 1, self.limit) } else { *all < self.limit };
        has_room.then(|| {
            (*own, *all) = (*own + 1, *all + 1);
            Place { pool: self.clone(), holder }
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let (all, by_holder) = &mut *self.pool.taken.lock();
        *all -= 1;
        by_holder.entry(self.holder.take()).and_modify(|own| *own -= 1);
    }
}
