//! Where a partition is read on, as one int that a source can hold.
//!
//! The last 14 digits are the next offset. Those before them tell the last record that was counted, so that another log
//! with the same offsets is noticed. An offset alone is a position too, as an operator writes it.

use crate::message::Message;
use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const OFFSETS: i64 = 100_000_000_000_000;
/// Markers and aborted records take offsets. A position tells the least of these that reaches back to its last record.
const REACHES: [i64; 9] = [1, 2, 3, 1 << 4, 1 << 8, 1 << 12, 1 << 16, 1 << 22, OFFSETS];
const EXACT_REACH_MAX: i64 = 3;
const HASHES: i64 = 10_000;
/// In place of a record, it tells the offset 0 from a partition that was never read.
const BEGUN: i64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub next: i64,
    pub last: Option<Fingerprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// In a position that was decoded, the earliest that the record may have.
    pub offset: i64,
    hash: i64,
}

impl Fingerprint {
    pub fn of(offset: i64, record: &Message) -> Self {
        let key = xxh3_64_with_seed(record.key.as_deref().unwrap_or_default(), record.timestamp_ms.unwrap_or(0) as u64);
        Self { offset, hash: (xxh3_64_with_seed(&record.payload, key) % HASHES as u64) as i64 }
    }
}

impl Position {
    pub fn after(last: Fingerprint) -> Self {
        Self { next: last.offset + 1, last: Some(last) }
    }

    /// None for a partition that was never read.
    pub fn decode(value: i64) -> Option<Self> {
        let (next, code) = (value % OFFSETS, value / OFFSETS - (BEGUN + 1));
        let reach = REACHES.get((code / HASHES) as usize).filter(|_| code >= 0);
        let last = reach.map(|reach| Fingerprint { offset: (next - reach).max(0), hash: code % HASHES });
        (value != 0).then_some(Self { next, last })
    }

    /// Whether its number tells the very offset of its last record.
    pub fn is_exact(self) -> bool {
        self.last.is_some_and(|last| self.next - last.offset <= EXACT_REACH_MAX)
    }

    pub fn encode(self) -> Result<i64> {
        ensure!(self.next < OFFSETS, "the offset {} has more than 14 digits: go on in a new topic", self.next);
        let code = match self.last {
            Some(Fingerprint { offset, hash }) => {
                BEGUN + 1 + REACHES.partition_point(|&reach| reach < self.next - offset) as i64 * HASHES + hash
            }
            None if self.next == 0 => BEGUN,
            None => 0,
        };
        Ok(code * OFFSETS + self.next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_comes_back_and_shows_its_offset() {
        for next in [0, 3, 4711, OFFSETS - 1] {
            let lasts =
                (1..=next.min(EXACT_REACH_MAX)).flat_map(|back| [0, HASHES - 1].map(|hash| (next - back, hash)));
            for last in lasts.map(|(offset, hash)| Some(Fingerprint { offset, hash })).chain([None]) {
                let value = Position { next, last }.encode().unwrap();
                assert_eq!((Position::decode(value), value % OFFSETS), (Some(Position { next, last }), next));
            }
        }
        assert_eq!((Position::decode(0), Position::decode(7)), (None, Some(Position { next: 7, last: None })));
        for next in REACHES.into_iter().flat_map(|reach| [reach - 1, reach + 1]).filter(|it| (2..OFFSETS).contains(it))
        {
            let value = Position { next, last: Some(Fingerprint { offset: 1, hash: HASHES - 1 }) }.encode().unwrap();
            let back = Position::decode(value).unwrap();
            assert!(back.last.unwrap().offset <= 1 && back.encode().unwrap() == value);
            assert_eq!((back.next, value % OFFSETS, back.last.unwrap().hash), (next, next, HASHES - 1));
        }
        assert!(Position { next: OFFSETS, last: None }.encode().is_err());
    }

    /// Saved positions depend on it.
    #[test]
    fn the_fingerprint_stays_the_same() {
        let record =
            Message { payload: "812".into(), key: Some("7".into()), timestamp_ms: Some(5), ..Message::default() };
        assert_eq!(Fingerprint::of(0, &record).hash, 8115);
    }
}
