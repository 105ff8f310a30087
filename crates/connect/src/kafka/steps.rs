//! Finds where a partition's timestamps step back. Where none do, they give the right order, and nothing is parsed.

use crate::message::Message;

/// One record is a step if its timestamp is its reading's time, and lies further back than producers' clocks and delays explain.
const JITTER_MS: i64 = 1000;
/// Otherwise, most of so many records must lie before as many earlier ones.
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
    latest_ms: i64,
    last: Option<i64>,
}

impl Steps {
    pub fn add(&mut self, offset: i64, record: &Message, has_time_of_reading: impl Fn(&Message) -> bool) {
        if offset < self.scanned_to {
            return;
        }
        self.scanned_to = offset + 1;
        let ms = record.timestamp_ms.unwrap_or(0);
        if ms < self.latest_ms - JITTER_MS && has_time_of_reading(record) {
            (self.last, self.latest_ms) = (Some(offset), ms);
        }
        self.latest_ms = self.latest_ms.max(ms);
        self.chunk.push(ms);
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
        scan_of(false, stamp)
    }

    fn scan_of(are_times_of_readings: bool, stamp: fn(i64) -> i64) -> [bool; 3] {
        let mut steps = Steps::default();
        let record = |offset| Message { timestamp_ms: Some(stamp(offset)), ..Message::default() };
        (0..20_000).for_each(|offset| steps.add(offset, &record(offset), |_| are_times_of_readings));
        [0, 15_000, 15_100].map(|offset| steps.has_one_from(offset))
    }

    #[test]
    fn a_step_is_found_among_mostly_live_records() {
        assert!(scan_of(true, |offset| if offset % 3 == 0 { offset % 15_000 } else { 99_000 + offset })[0]);
    }

    #[test]
    fn one_late_reading_is_a_step_wherever_it_lies_and_jitter_is_none() {
        assert_eq!(scan_of(true, |offset| if offset == 1 { 0 } else { 9000 + offset }), [true, false, false]);
        assert_eq!(scan_of(true, |offset| if offset == 19_999 { 0 } else { offset }), [true; 3]);
        assert_eq!(scan_of(true, |offset| 10_000 + offset - offset * 7919 % 1000), [false; 3]);
    }

    #[test]
    fn an_upload_that_begins_again_is_a_step_and_late_meters_are_none() {
        assert_eq!(scan(|offset| offset % 15_000), [true, true, false]);
        assert_eq!(scan(|offset| if offset % 3 == 0 { 99_000 + offset } else { offset % 15_000 }), [true, true, false]);
        assert_eq!(scan(|offset| 10_000 + offset - offset * 7919 % 5000), [false; 3]);
    }
}
