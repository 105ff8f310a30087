//! How a source's updates become its value.

use super::dates::{KeyDates, LOW_KEYS};
use crate::model::graph::SourceSetup;
use crate::types::guard::{Activity, watched_if};
use crate::{Error, ExactSum, FloatSum, IntSum, Merge, Result, Table, Value};
use serde::{Deserialize, Serialize};

/// Where among its dates a source with one value for all keys notes its last undated update whose key was not 0.
pub(crate) const KEYED: usize = 1;
/// And where it notes its first undated update.
pub(crate) const FIRST_UNDATED: usize = 2;

/// Stands for the key of an undated update that an earlier release took. Users have `u64::MAX` as a key, but not this.
pub(crate) const UNKNOWN_KEY: u64 = 0xD6E8_FEB8_6659_FD93;
/// Stands in the array of low keys for an int that does not fit 32 bits.
const ELSEWHERE: i32 = i32::MIN;

/// An undated update of an int source usually touches only this one cache line.
#[repr(align(64))]
#[derive(Default)]
pub(crate) struct Merged {
    /// The value of an int source.
    int: i128,
    /// The ints that stand for the low keys. A source with one value for all keys has its last undated key here.
    flat: [i32; LOW_KEYS],
    rest: Option<Box<HighKeys>>,
    /// In this wave.
    pub update_count: u32,
    /// A bit for each date that is this wave's, and is not yet in the [`KeyDates`].
    pub undated_keys: u8,
    /// `None` if nobody here reads the value.
    pub merge: Option<Merge>,
    is_int: bool,
    pub stage: MergeStage,
}

const _: () = assert!(size_of::<Merged>() == 64);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum MergeStage {
    #[default]
    Unwritten,
    Written,
    /// It has had only undated updates and keeps none, so the next one stands, and nothing else is done with it.
    Plain,
}

#[derive(Default)]
struct HighKeys {
    /// The keys that are not in the array.
    keys: Table<u64, Standing>,
    /// The value, if it is the latest of some other type.
    last: Option<Value>,
    /// The value, if it is a sum of floats.
    floats: Option<Box<FloatSum>>,
}

/// The update that stands for a key.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// As in [`KeyDates`], for the higher keys. It comes first, so that its upper bytes are the same in a whole chunk.
    date: u64,
    /// A float is held as its bits.
    bits: i64,
}

/// Leaves `initial` out, so that it can change. A sum by key has its sum, so that restoring reads no key.
#[derive(Serialize, Deserialize)]
pub(crate) enum SavedMerge<T = Table<u64, Standing>> {
    /// Or else not read.
    Unwritten,
    /// The value is saved beside it. These three have the last undated key.
    Last(u64),
    IntSum(u64, i128),
    FloatSum(u64, Box<FloatSum>),
    IntByKey([i32; LOW_KEYS], i128, Option<T>),
    FloatByKey(Box<FloatSum>, Option<T>),
}

impl Merged {
    pub fn new(setup: &SourceSetup) -> Self {
        let mut merged = Self { merge: Some(setup.merge), ..Self::default() };
        match setup.initial {
            Value::Int(initial) => (merged.is_int, merged.int) = (true, initial.into()),
            Value::Float(initial) if setup.merge != Merge::Last => merged.floats().add(initial),
            _ => {}
        }
        merged
    }

    fn rest(&mut self) -> &mut HighKeys {
        self.rest.get_or_insert_default()
    }

    fn floats(&mut self) -> &mut FloatSum {
        self.rest().floats.get_or_insert_default()
    }

    fn keys(&self) -> Option<&Table<u64, Standing>> {
        self.rest.as_ref().map(|rest| &rest.keys).filter(|keys| !keys.is_empty())
    }

    #[inline]
    pub fn is_by_key(&self) -> bool {
        self.merge == Some(Merge::SumByKey)
    }

    /// The key under which an update stands and has its date.
    #[inline]
    pub fn standing_key(&self, key: u64) -> u64 {
        if self.is_by_key() { key } else { 0 }
    }

    /// An undated update in the stage [`Plain`](MergeStage::Plain).
    #[inline(always)]
    pub fn write_plain(&mut self, key: u64, int: i64, stamp: u64) {
        self.update_count += 1;
        self.merge_int(key, int);
        if !self.is_by_key() {
            self.set_undated_key(key);
            self.undated_keys |= 1 | u8::from(key != 0) << KEYED;
        } else if key < LOW_KEYS as u64 {
            self.undated_keys |= 1 << key;
        } else {
            self.set_high_date(key, stamp);
        }
    }

    /// Applies an update that stands.
    pub fn apply(&mut self, key: u64, value: &Value) {
        self.stage = MergeStage::Written;
        match *value {
            Value::Int(int) => self.merge_int(key, int),
            _ if self.merge == Some(Merge::Last) => self.rest().last = Some(value.clone()),
            Value::Float(float) => {
                if self.is_by_key() {
                    let replaced = self.replace_bits(key, float.to_bits() as i64);
                    self.floats().remove(f64::from_bits(replaced as u64));
                }
                self.floats().add(float);
            }
            _ => debug_assert!(false, "{value} was not admitted for this source"),
        }
    }

    #[inline(always)]
    fn merge_int(&mut self, key: u64, int: i64) {
        if self.is_by_key() {
            let replaced = match (low(&mut self.flat, key), i32::try_from(int)) {
                (Some(flat), Ok(small)) if *flat != ELSEWHERE && small != ELSEWHERE => {
                    std::mem::replace(flat, small).into()
                }
                _ => self.replace_elsewhere(key, int),
            };
            self.int += i128::from(int) - i128::from(replaced);
        } else if self.merge == Some(Merge::Sum) {
            self.int += i128::from(int);
        } else {
            self.int = int.into();
        }
    }

    /// A key that has left the array stays out of it.
    #[inline(never)]
    fn replace_elsewhere(&mut self, key: u64, int: i64) -> i64 {
        let flat = low(&mut self.flat, key).map(|flat| std::mem::replace(flat, ELSEWHERE));
        let replaced = self.replace_bits(key, int);
        flat.filter(|&flat| flat != ELSEWHERE).map_or(replaced, i64::from)
    }

    fn replace_bits(&mut self, key: u64, bits: i64) -> i64 {
        self.rest().keys.update(key, |standing| std::mem::replace(&mut standing.bits, bits))
    }

    /// Nothing stands for this key any more.
    pub fn clear(&mut self, key: u64, dates: &mut KeyDates) {
        self.set_date(key, 0, dates);
        if self.is_by_key() {
            self.apply(key, &self.number(0));
            self.rest.iter_mut().for_each(|rest| _ = rest.keys.remove(key));
        }
        if !self.is_by_key() || (self.keys().is_none() && dates.0 == [0; LOW_KEYS]) {
            self.stage = MergeStage::Unwritten;
            self.flat = Default::default();
        }
        // As a restore would leave it.
        self.rest.iter_mut().filter(|rest| rest.keys.is_empty()).for_each(|rest| rest.keys = Table::default());
    }

    /// The stamp of the update that stands for this key, or 0.
    pub fn date(&self, key: u64, KeyDates(mut dates): KeyDates) -> u64 {
        low(&mut dates, key).copied().or_else(|| Some(self.keys()?.get(key)?.date)).unwrap_or(0)
    }

    pub fn set_date(&mut self, key: u64, stamp: u64, dates: &mut KeyDates) {
        match low(&mut dates.0, key) {
            Some(date) => *date = stamp,
            None => self.set_high_date(key, stamp),
        }
    }

    #[inline(never)]
    fn set_high_date(&mut self, key: u64, stamp: u64) {
        self.rest().keys.update(key, |standing| standing.date = stamp);
    }

    /// Each key for which an update stands, with its stamp.
    pub fn dates(&self, KeyDates(dates): KeyDates) -> impl Iterator<Item = (u64, u64)> {
        let low = (0..).zip(dates).take(if self.is_by_key() { LOW_KEYS } else { 1 });
        let high = self.keys().into_iter().flat_map(|keys| keys.range(LOW_KEYS as u64..));
        low.chain(high.map(|(key, standing)| (key, standing.date))).filter(|&(_, date)| date > 0)
    }

    /// The value of the update that stands for this key. A `sum` has none.
    pub fn standing(&self, key: u64) -> Option<Value> {
        if !self.is_by_key() {
            return self.value()?.ok().filter(|_| self.merge == Some(Merge::Last));
        }
        let flat = low(&mut { self.flat }, key).copied().filter(|&int| self.is_int && int != ELSEWHERE);
        Some(self.number(flat.map(i64::from).or_else(|| Some(self.keys()?.get(key)?.bits))?))
    }

    fn number(&self, bits: i64) -> Value {
        if self.is_int { Value::Int(bits) } else { Value::Float(f64::from_bits(bits as u64)) }
    }

    /// These two are for a source with one value for all keys.
    #[inline(always)]
    pub fn set_undated_key(&mut self, key: u64) {
        (self.flat[0], self.flat[1]) = (key as i32, (key >> 32) as i32);
    }

    pub fn undated_key(&self) -> u64 {
        u64::from(self.flat[0] as u32) | u64::from(self.flat[1] as u32) << 32
    }

    /// The usual case of [`value`](Self::value).
    #[inline]
    pub fn int(&self) -> Option<i64> {
        self.int.try_into().ok().filter(|_| self.is_int & (self.stage != MergeStage::Unwritten))
    }

    /// `None` if it is not read, or no update stands.
    pub fn value(&self) -> Option<Result<Value>> {
        if self.stage == MergeStage::Unwritten {
            return None;
        }
        if self.is_int {
            return Some(IntSum::from(self.int).get().map(Value::Int));
        }
        let HighKeys { last, floats, .. } = self.rest.as_deref()?;
        last.clone().map(Ok).or_else(|| Some(floats.as_ref()?.get().map(Value::Float)))
    }

    pub fn save(&self, setup: &SourceSetup) -> SavedMerge<&Table<u64, Standing>> {
        let ints_less = |initial| self.int - i128::from(initial);
        let floats_less = |initial| {
            let mut sum = self.rest.as_ref().and_then(|rest| rest.floats.clone()).unwrap_or_default();
            sum.remove(initial);
            sum
        };
        match (setup.merge, &setup.initial) {
            _ if self.stage == MergeStage::Unwritten => SavedMerge::Unwritten,
            (Merge::Sum, &Value::Int(initial)) => SavedMerge::IntSum(self.undated_key(), ints_less(initial)),
            (Merge::Sum, &Value::Float(initial)) => SavedMerge::FloatSum(self.undated_key(), floats_less(initial)),
            (Merge::SumByKey, &Value::Int(initial)) => SavedMerge::IntByKey(self.flat, ints_less(initial), self.keys()),
            (Merge::SumByKey, &Value::Float(initial)) => SavedMerge::FloatByKey(floats_less(initial), self.keys()),
            _ => SavedMerge::Last(self.undated_key()),
        }
    }

    pub fn restore(setup: &SourceSetup, value: &Value, saved: SavedMerge) -> Result<Self> {
        let mut merged = Self { stage: MergeStage::Written, ..Self::new(setup) };
        let (mut ints, mut floats, mut keys, mut undated_key) = (0, None, None, None);
        match (setup.merge, merged.is_int, saved) {
            (.., SavedMerge::Unwritten) => merged.stage = MergeStage::Unwritten,
            (Merge::Last, _, SavedMerge::Last(key)) => {
                let admit = || setup.value_type.admit_stored(value.clone());
                merged.apply(0, &watched_if(setup.value_type.is_custom(), Activity::State, admit)?);
                undated_key = Some(key);
            }
            (Merge::Sum, true, SavedMerge::IntSum(key, sum)) => (undated_key, ints) = (Some(key), sum),
            (Merge::Sum, false, SavedMerge::FloatSum(key, sum)) => (undated_key, floats) = (Some(key), Some(sum)),
            (Merge::SumByKey, true, SavedMerge::IntByKey(flat, sum, rest)) => {
                (merged.flat, ints, keys) = (flat, sum, rest)
            }
            (Merge::SumByKey, false, SavedMerge::FloatByKey(sum, all)) => (floats, keys) = (Some(sum), all),
            _ => return Err(Error::new("it is that of another type or merge")),
        }
        merged.int = merged.int.checked_add(ints).ok_or_else(Error::overflow)?;
        floats.into_iter().for_each(|floats| merged.floats().add_sum(&floats));
        keys.into_iter().for_each(|keys| merged.rest().keys = keys);
        undated_key.into_iter().for_each(|key| merged.set_undated_key(key));
        Ok(merged)
    }
}

#[inline(always)]
fn low<T>(of_low_keys: &mut [T; LOW_KEYS], key: u64) -> Option<&mut T> {
    of_low_keys.get_mut(usize::try_from(key).ok()?)
}
