//! How a checkpoint is found in the log.

use crate::types::{Moment, Wave};
use serde::{Deserialize, Serialize};

/// A block whose wave is a multiple of this logs the bookmark of the latest saved checkpoint.
pub const SIGNPOST_WAVES: Wave = 64;

/// Where in the log a checkpoint lies.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bookmark {
    pub wave: Wave,
    pub time_ms: u64,
    /// The block with its last chunk.
    pub end: Wave,
    pub since: Wave,
    pub floor: Wave,
}

impl Bookmark {
    pub fn moment(&self) -> Moment {
        Moment { wave: self.wave, time_ms: self.time_ms }
    }

    /// A new program's first checkpoint has the old one's last wave, but is not how things were in that wave.
    pub fn is_carried(&self) -> bool {
        self.since == self.wave && self.wave > 0
    }
}

/// What is known of a place in the log, while blocks are read to find it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bracket {
    /// A late checkpoint that is not after the wave.
    Before { wave: Wave, best: Bookmark },
    /// An early one that is not before it. The signposts in `low + 1..=high` may name a better one.
    From { wave: Wave, low: Wave, high: Wave, best: Bookmark },
    /// The last wave that is not after the time. It is in `low..high`.
    Time { time_ms: u64, low: Wave, high: Wave },
}
