//! Signals' values in order of time, as sources remember readings and bills remember prices.

pub(crate) use crate::model::source::dates::{stamp, time_of};
use crate::{Result, TimeSeries, Value};
use serde::{Deserialize, Serialize};

impl Value {
    /// Stands in a history for a value that is not known. No real error is without a cause.
    pub(super) fn forgotten() -> Self {
        Self::Error("".into())
    }

    pub(super) fn is_forgotten(&self) -> bool {
        matches!(self, Self::Error(cause) if cause.is_empty())
    }
}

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
pub(crate) struct OldSeries(pub TimeSeries<Revised>);

impl OldSeries {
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

    /// Notes that what held from one undated update's [`stamp`] until another's is forgotten. It marks both ends, since
    /// the first may have to make room.
    pub fn forget_between(&mut self, first: u64, last: u64) {
        let ends = [first, last.saturating_sub(1)].into_iter().filter(|&end| first < last && end >= self.first());
        Vec::from_iter(ends).into_iter().for_each(|end| self.set(end, &Value::forgotten(), 0, usize::MAX));
    }

    /// Whether a reading with this stamp lies in such a stretch, where nothing tells how long it held.
    #[inline]
    pub fn has_forgotten_around(&self, stamp: u64) -> bool {
        let is_end = |(next, value): (u64, Revised)| next.is_multiple_of(2) && value.into_parts().0.is_forgotten();
        self.newest() > Some(stamp) && self.0.after(stamp.saturating_sub(1)).is_some_and(is_end)
    }

    /// Adds or replaces an entry, and then forgets all but the newest `count`.
    #[inline(always)]
    pub fn set(&mut self, time: u64, value: &Value, revision: u64, count: usize) {
        self.0.insert(time, Revised::new(value, revision));
        self.0.keep_newest(count);
    }
}
