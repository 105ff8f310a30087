//! A dated update as a source takes it, and what is known of who sent it.

use crate::Value;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fact {
    pub key: u64,
    pub at_ms: u64,
    /// The end of its interval, which is after `at_ms`.
    pub until_ms: Option<u64>,
    /// `None` withdraws the reading.
    pub value: Option<Value>,
    /// Of a repeatable event, it is the number among its file's equal rows.
    pub revision: u64,
    /// A later row of its file has replaced it, so it only tells that the reading has had this value.
    pub is_replaced: bool,
}

/// Where a batch comes from. The default is a plain write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sender {
    /// The id of an import or a connector, whose updates may be repeats, or else 0.
    pub origin: u64,
    /// A reading that is dated before this may have been sent before with any value.
    pub doubted_before_ms: u64,
    pub on_conflict: OnConflict,
}

/// What becomes of a repeatable update that may be a repeat as well as news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnConflict {
    #[default]
    SetAside,
    AllNew,
    SameEvents,
    /// As `SetAside`, but an event is not doubted merely for being dated before an upgrade.
    Continues,
}

/// An update with all that its writer said about it. A reactor's update has key 0 and no time.
#[derive(Clone, Debug, PartialEq)]
pub struct Reading<T> {
    pub value: T,
    pub key: u64,
    pub at_ms: Option<u64>,
}

impl<T> Reading<T> {
    /// An update with key 0 and no time.
    pub fn new(value: T) -> Self {
        Self { value, key: 0, at_ms: None }
    }

    /// `at_ms`, unless it lies more than a second after the wave's time.
    pub fn trusted_at_ms(&self, wave_time_ms: u64) -> Option<u64> {
        self.at_ms.filter(|&at_ms| at_ms <= wave_time_ms.saturating_add(crate::limits::CLOCK_LEAD_MS_MAX))
    }
}
