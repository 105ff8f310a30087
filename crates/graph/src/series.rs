//! Values in order of time. Every remembered reading and price lies in one of these.

use crate::Value;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::{BTreeMap, VecDeque};

const TAG_BITS: u32 = 2;
const INT: u64 = 0;
const FLOAT: u64 = 1;
const BOOL: u64 = 2;
const TEXT: u64 = 3;
const RECENT: usize = 16;

/// At most one value for each time, which is below 2^62. An entry takes 16 bytes, and about 5 when saved.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Saved")]
pub(crate) struct Series {
    entries: VecDeque<Entry>,
    /// What was before this time is forgotten.
    first: u64,
    rare: Option<Box<Rare>>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The time, above the value's tag.
    head: u64,
    bits: i64,
}

/// What most entries lack, by time.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Rare {
    texts: BTreeMap<u64, Value>,
    revisions: BTreeMap<u64, u64>,
}

impl Entry {
    #[inline]
    fn time(self) -> u64 {
        self.head >> TAG_BITS
    }
}

impl Series {
    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn is_blank(&self) -> bool {
        self.entries.is_empty() && self.first == 0
    }

    #[inline]
    pub fn newest(&self) -> Option<u64> {
        self.entries.back().map(|entry| entry.time())
    }

    /// How many entries are no later than this time.
    #[inline]
    fn count_through(&self, time: u64) -> usize {
        // Most questions are about the last few, and a binary search would miss the cache on its way there.
        let recent = self.entries.iter().rev().take(RECENT).position(|entry| entry.time() <= time);
        recent.map_or_else(
            || self.entries.partition_point(|entry| entry.time() <= time),
            |back| self.entries.len() - back,
        )
    }

    /// The newest entry that is no later than this time.
    #[inline]
    pub fn as_of(&self, time: u64) -> Option<(u64, Value)> {
        Some(self.unpack(self.entries[self.count_through(time).checked_sub(1)?]))
    }

    /// The time of the first entry after this one.
    pub fn after(&self, time: u64) -> Option<u64> {
        self.entries.get(self.count_through(time)).map(|entry| entry.time())
    }

    /// The value and the revision at just this time.
    #[inline]
    pub fn get(&self, time: u64) -> Option<(Value, u64)> {
        let entry = self.entries[self.count_through(time).checked_sub(1)?];
        let revision = || self.rare.as_ref().and_then(|rare| rare.revisions.get(&time).copied()).unwrap_or(0);
        (entry.time() == time).then(|| (self.unpack(entry).1, revision()))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Value)> {
        self.entries.iter().map(|&entry| self.unpack(entry))
    }

    #[inline]
    fn unpack(&self, entry: Entry) -> (u64, Value) {
        let text = || self.rare.as_ref().and_then(|rare| rare.texts.get(&entry.time()).cloned());
        let value = match entry.head % (1 << TAG_BITS) {
            INT => Value::Int(entry.bits),
            FLOAT => Value::Float(f64::from_bits(entry.bits as u64)),
            BOOL => Value::Bool(entry.bits != 0),
            _ => text().unwrap_or_else(|| Value::Error("a remembered value is damaged".into())),
        };
        (entry.time(), value)
    }

    /// Fetches what [`push_int`](Self::push_int) will touch.
    #[inline]
    pub fn warm(&self) -> u64 {
        self.entries.front().zip(self.entries.back()).map_or(0, |(oldest, newest)| oldest.head | newest.head)
    }

    /// The usual case of [`set`](Self::set). It does nothing, and gives false, unless this is the newest entry.
    #[inline(always)]
    pub fn push_int(&mut self, time: u64, int: i64, count: usize) -> bool {
        let is_usual = self.newest().is_some_and(|newest| newest < time) && self.rare.is_none();
        if is_usual {
            self.push(Entry { head: time << TAG_BITS | INT, bits: int }, count);
        }
        is_usual
    }

    /// Forgetting first keeps a full buffer from doubling.
    #[inline(always)]
    fn push(&mut self, entry: Entry, count: usize) {
        self.keep(count - 1);
        self.entries.push_back(entry);
    }

    /// Adds or replaces an entry, and then forgets all but the newest `count`, which is at least 1.
    #[inline(always)]
    pub fn set(&mut self, time: u64, value: &Value, revision: u64, count: usize) {
        if !matches!((value, revision), (&Value::Int(int), 0) if self.push_int(time, int, count)) {
            self.set_any(time, value, revision, count);
        }
    }

    #[inline(never)]
    fn set_any(&mut self, time: u64, value: &Value, revision: u64, count: usize) {
        let (tag, bits) = match *value {
            Value::Int(int) => (INT, int),
            Value::Float(float) => (FLOAT, float.to_bits() as i64),
            Value::Bool(flag) => (BOOL, flag.into()),
            _ => (TEXT, 0),
        };
        if tag == TEXT || revision > 0 || self.rare.is_some() {
            self.set_rare(time, (tag == TEXT).then_some(value), revision);
        }
        let entry = Entry { head: time << TAG_BITS | tag, bits };
        match self.count_through(time) {
            place @ 1.. if self.entries[place - 1].time() == time => self.entries[place - 1] = entry,
            place if place == self.entries.len() => self.push(entry, count),
            place => self.entries.insert(place, entry),
        }
        self.keep(count);
    }

    #[cold]
    fn set_rare(&mut self, time: u64, text: Option<&Value>, revision: u64) {
        let rare = self.rare.get_or_insert_default();
        rare.texts.remove(&time);
        rare.texts.extend(text.map(|text| (time, text.clone())));
        rare.revisions.remove(&time);
        rare.revisions.extend((revision > 0).then_some((time, revision)));
    }

    #[inline(always)]
    fn keep(&mut self, count: usize) {
        while self.entries.len() > count
            && let Some(oldest) = self.entries.pop_front()
        {
            self.forget_before(oldest.time() + 1);
            if self.rare.is_some() {
                self.set_rare(oldest.time(), None, 0);
            }
        }
    }

    /// Those that are neither numbers nor bools.
    pub fn texts_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        self.rare.iter_mut().flat_map(|rare| rare.texts.values_mut())
    }

    /// Notes that there were entries before this time.
    #[inline]
    pub fn forget_before(&mut self, time: u64) {
        self.first = self.first.max(time);
    }
}

/// `first`, each entry's head less the time before it, its bits, and the rest.
type Saved = (u64, Vec<(u64, i64)>, Option<Box<Rare>>);

impl Serialize for Series {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Steps<'a>(&'a Series);

        impl Serialize for Steps<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut time = self.0.first;
                let step = |entry: &Entry| {
                    (entry.head.wrapping_sub(std::mem::replace(&mut time, entry.time()) << TAG_BITS), entry.bits)
                };
                serializer.collect_seq(self.0.entries.iter().map(step))
            }
        }

        (self.first, Steps(self), &self.rare).serialize(serializer)
    }
}

impl From<Saved> for Series {
    fn from((first, steps, rare): Saved) -> Self {
        let mut time = first;
        let entry = |(step, bits): (u64, i64)| {
            let entry = Entry { head: step.wrapping_add(time << TAG_BITS), bits };
            time = entry.time();
            entry
        };
        Self { entries: steps.into_iter().map(entry).collect(), first, rare }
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
