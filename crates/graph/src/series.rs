//! Signals' values in order of time, as sources remember readings and bills remember prices.

use crate::{Result, TimeSeries, Value};
use serde::{Deserialize, Serialize};

/// A value with its revision. The usual one is kept small.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Revised {
    Int(i64),
    Other(Box<(u64, Value)>),
}

impl Revised {
    #[inline]
    pub fn new(value: &Value, revision: u64) -> Self {
        match (value, revision) {
            (&Value::Int(int), 0) => Self::Int(int),
            _ => Self::Other(Box::new((revision, value.clone()))),
        }
    }

    #[inline]
    pub fn into_parts(self) -> (Value, u64) {
        match self {
            Self::Int(int) => (Value::Int(int), 0),
            Self::Other(other) => (other.1, other.0),
        }
    }

    pub fn convert(self, convert: &impl Fn(&Value) -> Result<Value>) -> Result<Self> {
        let (value, revision) = self.into_parts();
        Ok(Self::new(&convert(&value)?, revision))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Series(pub TimeSeries<Revised>);

impl Series {
    /// What was before this time is forgotten.
    pub fn first(&self) -> u64 {
        self.0.forgotten_before()
    }

    pub fn is_blank(&self) -> bool {
        self.0.is_empty() && self.first() == 0
    }

    #[inline]
    pub fn newest(&self) -> Option<u64> {
        self.0.newest()
    }

    #[inline]
    pub fn as_of(&self, time: u64) -> Option<(u64, Value)> {
        self.0.as_of(time).map(|(time, revised)| (time, revised.into_parts().0))
    }

    /// The time of the first entry after this one.
    pub fn after(&self, time: u64) -> Option<u64> {
        self.0.after(time).map(|(time, _)| time)
    }

    pub fn convert(&mut self, convert: &impl Fn(&Value) -> Result<Value>) -> Result<()> {
        for (time, revised) in self.0.clone().range(..) {
            self.0.insert(time, revised.convert(convert)?);
        }
        Ok(())
    }

    /// Adds or replaces an entry, and then forgets all but the newest `count`.
    #[inline(always)]
    pub fn set(&mut self, time: u64, value: &Value, revision: u64, count: usize) {
        self.0.insert(time, Revised::new(value, revision));
        self.0.keep_newest(count);
    }
}

/// Orders updates by time. An undated one stands at its wave's time, after any reading of that millisecond.
#[inline]
pub(crate) fn stamp(at_ms: Option<u64>, wave_time_ms: u64) -> u64 {
    at_ms.map_or(wave_time_ms << 1 | 1, |at_ms| at_ms << 1)
}

#[inline]
pub(crate) fn time_of(stamp: u64) -> u64 {
    stamp >> 1
}
