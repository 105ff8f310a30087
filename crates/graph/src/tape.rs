//! The latest values of a signal, for when they are written in every wave and hardly ever read.

use crate::Value;
use crate::append::append;
use crate::series::Series;
use serde::{Deserialize, Serialize};

/// Entries are held encoded, at about three bytes each, so that many tapes fit the cache and saving one is a copy.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tape {
    /// For each entry, the time since the one before, and the value.
    #[serde(serialize_with = "crate::append::put_bytes", deserialize_with = "crate::append::take_bytes")]
    bytes: Vec<u8>,
    /// The time from which the first entry counts, which is 0 until some are dropped, and that of the last.
    base_ms: u64,
    newest_ms: u64,
    /// The entries after this many bytes, and after this time, are `recent` in number.
    mark: (u32, u64),
    recent: u32,
}

impl Tape {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Time never falls. It keeps at least `count` entries, and at most twice that.
    #[inline]
    pub fn push(&mut self, time_ms: u64, value: &Value, count: usize) {
        if self.recent as usize >= count {
            self.bytes.drain(..self.bytes.len().min(self.mark.0 as usize));
            (self.base_ms, self.mark, self.recent) = (self.mark.1, (self.bytes.len() as u32, self.newest_ms), 0);
        }
        let gap_ms = time_ms.saturating_sub(self.newest_ms);
        append(&mut self.bytes, &(gap_ms, value)).expect("numbers and values encode");
        (self.newest_ms, self.recent) = (self.newest_ms + gap_ms, self.recent + 1);
    }

    pub fn into_series(self) -> Series {
        let (mut series, mut time_ms, mut bytes) = (Series::default(), self.base_ms, &self.bytes[..]);
        while let Ok(((gap_ms, value), rest)) = postcard::take_from_bytes::<(u64, Value)>(bytes) {
            (time_ms, bytes) = (time_ms + gap_ms, rest);
            series.set(time_ms, &value, 0, usize::MAX);
        }
        series
    }
}
