//! Limits on batches that do not come from their regions' queues: from the checkpoints' debt, and from the log that
//! piles up behind a cell.

use crate::ingest::admission::{BySize, Size};
use crate::program::regions::Regions;

#[derive(Clone, Copy, Default)]
pub struct BatchCaps {
    /// These take no batch.
    pub late: Regions,
    /// The open wave may have so many bytes that reach these, and has so many.
    pub keyed: Regions,
    pub room: BySize<usize>,
    pub taken: BySize<usize>,
}

impl BatchCaps {
    /// The regions that take no further batch of this size.
    pub fn shut(&self, size: Size) -> Regions {
        self.late | if self.taken[size] < self.room[size] { Regions::NONE } else { self.keyed }
    }

    pub fn have_room_for(&self, reach: Regions, bytes: BySize<usize>) -> bool {
        let fits = |(size, &bytes): (Size, &usize)| bytes <= self.room[size].saturating_sub(self.taken[size]);
        !reach.meets(self.late) && (!reach.meets(self.keyed) || bytes.iter().all(fits))
    }

    pub fn feed(&mut self, reach: Regions, size: Size, bytes: usize) {
        self.taken[size] += if reach.meets(self.keyed) { bytes } else { 0 };
    }
}
