//! One row of a store, and the order of rows.

use crate::types::quality::Grade;
use crate::{Quality, Revision, Value};
use serde::{Deserialize, Serialize};

/// A field that is the same in a whole page takes no room there, so all stores share this one form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Datum {
    pub key: u64,
    pub time_ms: u64,
    /// 0 for a point in time. An undated update has here how far the clocks were behind.
    pub span_ms: u64,
    /// A reading's revision, an undated update's wave, or an imported event's origin.
    pub tag: u64,
    /// How many times it counts.
    pub count: u64,
    /// Of a reading, its [`Grade`]. Of any other datum, its place among its like.
    pub number: u32,
    pub known_by: KnownBy,
    /// `None` if it is withdrawn.
    pub value: Option<Value>,
}

/// What tells apart, and orders, the data of one key and time. Stored, so variants may only be appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum KnownBy {
    #[default]
    Span,
    /// The value, and then the span, the number and the tag.
    Content,
    /// The tag and the number.
    Arrival,
}

/// Where a datum lies in its store. Another of the same place replaces it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub key: u64,
    pub time_ms: u64,
    rest: [u64; 4],
}

impl Place {
    pub const MIN: Self = Self::first(0, 0);
    pub const MAX: Self = Self::last(u64::MAX, u64::MAX);

    pub const fn first(key: u64, time_ms: u64) -> Self {
        Self { key, time_ms, rest: [0; 4] }
    }

    pub const fn last(key: u64, time_ms: u64) -> Self {
        Self { key, time_ms, rest: [u64::MAX; 4] }
    }

    /// The last place before its key and time, which are not both 0.
    pub fn last_before(self) -> Self {
        self.time_ms.checked_sub(1).map_or_else(|| Self::last(self.key - 1, u64::MAX), |it| Self::last(self.key, it))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Rising,
    Falling,
}

impl Direction {
    /// `Less` if a scan meets the first before the second.
    #[inline]
    pub fn compare<T: Ord>(self, one: T, other: T) -> std::cmp::Ordering {
        if self == Self::Rising { one.cmp(&other) } else { other.cmp(&one) }
    }

    #[inline]
    pub fn next<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        if self == Self::Rising { items.next() } else { items.next_back() }
    }
}

const SIGN: u64 = 1 << 63;

impl Datum {
    #[inline]
    pub fn place(&self) -> Place {
        let rest = match self.known_by {
            KnownBy::Span => [0, self.span_ms, 0, 0],
            KnownBy::Content => [self.value.as_ref().map_or(0, rank), self.span_ms, self.number.into(), self.tag],
            KnownBy::Arrival => [self.tag, 0, self.number.into(), 0],
        };
        Place { key: self.key, time_ms: self.time_ms, rest }
    }

    /// Of a reading.
    #[inline]
    pub fn revision(&self) -> Revision {
        Revision { quality: if self.number == 0 { Quality::Actual } else { Quality::Estimated }, number: self.tag }
    }

    #[inline]
    pub fn with_revision(self, Revision { quality, number }: Revision) -> Self {
        Self { tag: number, number: (!quality.is_actual()).into(), ..self }
    }

    /// Any other datum than a reading is actual.
    #[inline]
    pub fn grade(&self) -> Grade {
        match self.number {
            _ if self.known_by != KnownBy::Span => Grade::Actual,
            0 => Grade::Actual,
            1 => Grade::Estimate,
            2 => Grade::OfDial,
            3 => Grade::Contradicted,
            _ => Grade::Displaced,
        }
    }

    pub fn set_grade(&mut self, grade: Grade) {
        self.number = grade as u32;
    }

    #[inline]
    pub fn int(&self) -> Option<i64> {
        if let Some(Value::Int(int)) = self.value { Some(int) } else { None }
    }

    /// An int, or the bits of a float, as a column has them.
    #[inline]
    pub fn bits(&self) -> Option<i64> {
        if let Some(Value::Float(float)) = self.value { Some(float.to_bits() as i64) } else { self.int() }
    }

    /// The same datum at another time, with another number of its sort.
    #[inline]
    pub fn with_bits(&self, time_ms: u64, bits: i64) -> Self {
        let is_float = matches!(self.value, Some(Value::Float(_)));
        let value = if is_float { Value::Float(f64::from_bits(bits as u64)) } else { Value::Int(bits) };
        Self { time_ms, value: Some(value), ..*self }
    }

    /// Whether the two are numbers of one sort that differ in nothing else but their times.
    #[inline]
    pub fn joins(&self, other: &Self) -> bool {
        let sort = |it: &Self| (it.key, it.span_ms, it.tag, it.count, it.number, it.known_by, it.int().is_some());
        sort(self) == sort(other) && self.known_by == KnownBy::Span && self.bits().and(other.bits()).is_some()
    }

    #[inline]
    pub fn until_ms(&self) -> Option<u64> {
        (self.span_ms > 0 && self.known_by != KnownBy::Arrival).then(|| self.time_ms.saturating_add(self.span_ms))
    }

    /// The first time after it.
    #[inline]
    pub fn end_ms(&self) -> u64 {
        self.until_ms().unwrap_or(self.time_ms.saturating_add(1))
    }
}

/// Rises with a number's value.
fn rank(value: &Value) -> u64 {
    match *value {
        Value::Float(float) if float.is_sign_negative() => !float.to_bits(),
        _ => value.stable_hash() ^ SIGN,
    }
}
