//! A map that forgets what has not been used for long.

use std::collections::HashMap;

/// Keeps at least the last `MAX` keys, and at most twice as many.
#[derive(Default)]
pub struct Recent<T, const MAX: usize> {
    newer: HashMap<u64, T>,
    older: HashMap<u64, T>,
}

impl<T: Default, const MAX: usize> Recent<T, MAX> {
    pub fn entry(&mut self, key: u64) -> &mut T {
        if self.newer.len() >= MAX {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.entry(key).or_insert_with(|| self.older.remove(&key).unwrap_or_default())
    }
}
