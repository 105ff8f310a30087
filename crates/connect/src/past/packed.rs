//! A Kafka position as 0.3.0 packed it into one int: 14 digits of offset, and before them a sign of the last record.

use crate::kafka::position::{Fingerprint, Last, Position};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const OFFSETS: i64 = 100_000_000_000_000;
/// A position told the least of these that reached back to its last record.
const REACHES: [i64; 10] = [0, 1, 2, 3, 1 << 4, 1 << 8, 1 << 12, 1 << 16, 1 << 22, OFFSETS];
const HASHES: i64 = 10_000;
const FIRST_CODE: i64 = 2;

/// What such a position knows of its last record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortPrint {
    earliest: i64,
    latest: i64,
    digits: u64,
}

impl ShortPrint {
    pub fn offsets(self) -> RangeInclusive<i64> {
        self.earliest..=self.latest
    }

    pub fn matches(self, found: Fingerprint) -> bool {
        self.offsets().contains(&found.offset) && found.hash % HASHES as u64 == self.digits
    }
}

pub fn position(value: i64) -> Option<Position> {
    if value == OFFSETS {
        return Some(Position { next: 0, last: Last::Nothing });
    }
    let (next, code) = (value % OFFSETS, value / OFFSETS - FIRST_CODE);
    let reaches = REACHES.windows(2).nth(usize::try_from(code).ok()? / HASHES as usize)?;
    let (earliest, latest, digits) = ((next - reaches[1]).max(0), next - reaches[0] - 1, (code % HASHES) as u64);
    Some(Position { next, last: Last::Past(ShortPrint { earliest, latest, digits }) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Message;

    #[test]
    fn a_packed_position_knows_its_record_behind_any_number_of_markers() {
        let record = |payload: &'static str| Message {
            payload: payload.into(),
            key: Some("7".into()),
            timestamp_ms: Some(5),
            ..Message::default()
        };
        for (code, offsets) in [(8117, 4710..=4710), (28_117, 4708..=4708), (38_117, 4695..=4707), (68_117, 0..=614)] {
            let Some(Position { next: 4711, last: Last::Past(print) }) = position(code * OFFSETS + 4711) else {
                panic!("{code}")
            };
            assert!((0..4711).filter(|&at| print.matches(Fingerprint::of(at, &record("812")))).eq(offsets.clone()));
            assert!(!print.matches(Fingerprint::of(*offsets.end(), &record("813"))));
        }
        assert_eq!([OFFSETS + 1, i64::MAX, -1].map(position), [None; 3]);
    }
}
