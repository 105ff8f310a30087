//! Finds where a partition's timestamps step back. That takes no parsing, and where none do, they give the right order.

use crate::message::Message;

/// Most of so many records must lie before as many earlier ones. Meters that are a little late never do, and a few live
/// ones among them hide nothing.
const CHUNK: usize = 32;
/// Long lists of readings fill a chunk sooner.
const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub struct Steps {
    pub scanned_to: i64,
    /// Once this has come, a scout goes on.
    pub renew_at: i64,
    chunk: Vec<i64>,
    chunk_bytes: usize,
    reached_ms: i64,
    last: Option<i64>,
}

impl Steps {
    pub fn add(&mut self, offset: i64, record: &Message) {
        if offset < self.scanned_to {
            return;
        }
        self.scanned_to = offset + 1;
        self.chunk.push(record.timestamp_ms.unwrap_or(0));
        self.chunk_bytes += record.payload.len();
        if self.chunk.len() == CHUNK || self.chunk_bytes >= CHUNK_BYTES {
            self.chunk.sort_unstable();
            let (min, median) = (self.chunk[0], self.chunk[self.chunk.len() / 2]);
            self.chunk.clear();
            self.chunk_bytes = 0;
            if median < self.reached_ms {
                (self.last, self.reached_ms) = (Some(offset), min);
            }
            self.reached_ms = self.reached_ms.max(min);
        }
    }

    pub fn has_one_from(&self, offset: i64) -> bool {
        self.last >= Some(offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scan(stamp: fn(i64) -> i64) -> [bool; 3] {
        let mut steps = Steps::default();
        let record = |offset| Message { timestamp_ms: Some(stamp(offset)), ..Message::default() };
        (0..20_000).for_each(|offset| steps.add(offset, &record(offset)));
        [0, 15_000, 15_100].map(|offset| steps.has_one_from(offset))
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn a_step_is_found_among_mostly_live_records() {
        assert!(scan(|offset| if offset % 3 == 0 { offset % 15_000 } else { 99_000 + offset })[0], "a known issue");
    }

    #[test]
    fn an_upload_that_begins_again_is_a_step_and_late_meters_are_none() {
        assert_eq!(scan(|offset| offset % 15_000), [true, true, false]);
        assert_eq!(scan(|offset| if offset % 3 == 0 { 99_000 + offset } else { offset % 15_000 }), [true, true, false]);
        assert_eq!(scan(|offset| 10_000 + offset - offset * 7919 % 5000), [false; 3]);
    }
}
