//! The last state of a runner that may be dropped. Most of its chunks recur, so a new runner need not fetch them.

use std::cell::OnceCell;
use std::sync::Arc;
use wavefront_graph::{Chunk, SavedState};

#[derive(Default)]
pub struct Spare {
    saved: Arc<SavedState>,
    hot: OnceCell<Vec<Chunk>>,
}

/// A new runner fetches no others. Old pages are most of all chunks, and the node would fall silent over listing them.
fn is_hot(chunk: &&Chunk) -> bool {
    !chunk.is_sealed() || chunk.is_resident()
}

impl Spare {
    pub fn set(&mut self, saved: &Arc<SavedState>) {
        if !Arc::ptr_eq(&self.saved, saved) {
            *self = Self { saved: saved.clone(), hot: OnceCell::new() };
        }
    }

    pub fn hot_chunks(&self) -> &[Chunk] {
        self.hot.get_or_init(|| self.saved.chunks.iter().filter(is_hot).cloned().collect())
    }
}
