//! Where a partition is read on, and how to tell that its log is still the same.

use crate::message::Message;
use crate::past::packed::ShortPrint;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// By topic and partition.
pub type Positions = BTreeMap<(String, i32), Position>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub next: i64,
    pub last: Last,
}

/// The last record before a position. Transactions' markers and aborted records may lie between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Last {
    /// An operator has given the offset.
    Unknown,
    Nothing,
    Record(Fingerprint),
    Past(ShortPrint),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub offset: i64,
    pub hash: u64,
}

impl Fingerprint {
    pub fn of(offset: i64, record: &Message) -> Self {
        let key = xxh3_64_with_seed(record.key.as_deref().unwrap_or_default(), record.timestamp_ms.unwrap_or(0) as u64);
        Self { offset, hash: xxh3_64_with_seed(&record.payload, key) }
    }
}

impl Last {
    /// Where the record may lie, if there is known to be one.
    pub fn offsets(self) -> Option<RangeInclusive<i64>> {
        match self {
            Self::Unknown | Self::Nothing => None,
            Self::Record(record) => Some(record.offset..=record.offset),
            Self::Past(record) => Some(record.offsets()),
        }
    }

    pub fn matches(self, found: Fingerprint) -> bool {
        match self {
            Self::Unknown => true,
            Self::Nothing => false,
            Self::Record(record) => record == found,
            Self::Past(record) => record.matches(found),
        }
    }
}
