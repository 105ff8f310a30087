//! The latest values of a signal, for when they are written in every wave and hardly ever read.

use crate::Value;
use crate::past::series::OldSeries;
use crate::types::append::append;
use serde::{Deserialize, Serialize};

/// Begins an entry in postcard. Any other takes three bytes: one for the time, and two for an int.
const LONG: u8 = u8::MAX;

/// Entries are held encoded, so that many tapes fit the cache and saving one is a copy.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tape {
    /// For each entry, the time since the one before, and the value.
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "crate::types::append::take_bytes")]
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
    #[inline(always)]
    pub fn push(&mut self, time_ms: u64, value: &Value, count: usize) {
        if self.recent as usize >= count {
            self.bytes.drain(..self.bytes.len().min(self.mark.0 as usize));
            (self.base_ms, self.mark, self.recent) = (self.mark.1, (self.bytes.len() as u32, self.newest_ms), 0);
        }
        let gap_ms = time_ms.saturating_sub(self.newest_ms);
        match (u8::try_from(gap_ms), value) {
            (Ok(gap_ms), &Value::Int(int)) if gap_ms != LONG && i16::try_from(int).is_ok() => {
                self.bytes.extend_from_slice(&[gap_ms, int as u8, (int >> 8) as u8]);
            }
            _ => self.push_long(gap_ms, value),
        }
        (self.newest_ms, self.recent) = (self.newest_ms + gap_ms, self.recent + 1);
    }

    #[inline(never)]
    fn push_long(&mut self, gap_ms: u64, value: &Value) {
        append(&mut self.bytes, &(LONG, gap_ms, value)).expect("numbers and values encode");
    }

    pub fn into_series(self) -> OldSeries {
        let (mut series, mut time_ms, mut bytes) = (OldSeries::default(), self.base_ms, &self.bytes[..]);
        while let Some(((gap_ms, value), rest)) = take_entry(bytes) {
            (time_ms, bytes) = (time_ms + gap_ms, rest);
            series.set(time_ms, &value, 0, usize::MAX);
        }
        series
    }
}

fn take_entry(bytes: &[u8]) -> Option<((u64, Value), &[u8])> {
    match *bytes {
        [LONG, ref rest @ ..] => postcard::take_from_bytes(rest).ok(),
        [gap_ms, low, high, ref rest @ ..] => {
            Some(((gap_ms.into(), Value::Int(i16::from_le_bytes([low, high]).into())), rest))
        }
        _ => None,
    }
}
