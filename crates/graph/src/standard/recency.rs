//! The last so many milliseconds, as `window` and `peak` see them.

use crate::Wave;
use crate::types::piece::Piece;

/// The error of one that was made longer.
pub(super) const LACKING: &str = "unknown, until the updates that it had dropped before its `ms` changed have expired";

/// The date of an amount as one update.
pub(super) fn update_ms(piece: &Piece) -> u64 {
    if piece.is_rise { piece.until_ms } else { piece.at_ms }
}

/// An undated update ages by wave time, and a reading by the clocks. They differ after most clocks were set back.
#[derive(Clone, Copy)]
pub(crate) struct Recency {
    ms: u64,
    time_ms: u64,
    /// The time from which readings' ages count.
    pub date_ms: u64,
}

impl Recency {
    #[inline]
    pub fn new<P>(ms: u64, wave: &Wave<P>) -> Self {
        Self { ms, time_ms: wave.time_ms(), date_ms: wave.clock_ms() }
    }

    /// These two give the earliest time that has not expired.
    #[inline]
    pub fn undated_from_ms(self) -> u64 {
        (self.time_ms + 1).saturating_sub(self.ms)
    }

    #[inline]
    pub fn dated_from_ms(self) -> u64 {
        (self.date_ms + 1).saturating_sub(self.ms)
    }

    /// Asks for a run when an update of either time expires.
    #[inline]
    pub fn wake<P>(self, undated_ms: Option<u64>, dated_ms: Option<u64>, wave: &mut Wave<P>) {
        // Nobody knows at which wave time the clocks will show a given time, while the two differ.
        if dated_ms.is_some() && self.date_ms != self.time_ms {
            wave.wake_at(self.time_ms);
        } else if let Some(oldest_ms) = undated_ms.into_iter().chain(dated_ms).min() {
            wave.wake_at(oldest_ms.saturating_add(self.ms));
        }
    }
}
