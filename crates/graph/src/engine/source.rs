//! How a source's updates become its value.

use crate::append::append;
use crate::graph::SourceSetup;
use crate::{Error, ExactSum, FloatSum, IntSum, Merge, Result, Value};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// The latest int of a key below this is held in an array, if it fits 32 bits.
const FLAT_KEYS: usize = 8;
/// Stands in that array for an int that does not fit.
const ELSEWHERE: i32 = i32::MIN;

/// In order of first use, which is the same for every copy of the source.
type ByKey<T> = IndexMap<u64, T, FxBuildHasher>;

/// An update of an int source usually touches only this one cache line.
#[repr(align(64))]
#[derive(Default)]
pub(super) struct Source {
    /// In this wave.
    pub update_count: u32,
    /// Some of this wave's updates wait for its time.
    pub is_waiting: bool,
    /// `None` if nobody here reads the value.
    merge: Option<Merge>,
    is_int: bool,
    is_written: bool,
    /// The value of an int source.
    int: i128,
    flat: [i32; FLAT_KEYS],
    rest: Option<Box<Rest>>,
}

const _: () = assert!(size_of::<Source>() == 64);

#[derive(Default)]
struct Rest {
    keys: Keys,
    /// The value, if it is the latest of some other type.
    last: Option<Value>,
    /// The value, if it is a sum of floats.
    floats: Option<Box<FloatSum>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Keys {
    /// The latest update of each key that is not in the array. A float is held as its bits.
    latest: ByKey<i64>,
    /// As [`Dates`], for the higher keys.
    dates: ByKey<u64>,
}

/// The time of the newest dated reading of each low key, or 0.
#[repr(align(64))]
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Dates([u64; FLAT_KEYS]);

/// [`Dates`] by slot. They lie apart from the sources, so that they cost nothing until a reading has a date.
#[derive(Default)]
pub(super) struct DateTable(Vec<Dates>);

impl DateTable {
    #[inline]
    pub fn of(&mut self, slot: usize) -> &mut Dates {
        if self.0.len() <= slot {
            self.0.resize(slot + 1, Dates::default());
        }
        &mut self.0[slot]
    }

    pub fn get(&self, slot: usize) -> Option<&Dates> {
        self.0.get(slot).filter(|&dates| *dates != Dates::default())
    }
}

/// Leaves `initial` out, so that it can change.
#[derive(Serialize, Deserialize)]
enum Saved {
    Last { is_written: bool },
    IntSum(i128),
    IntByKey([i32; FLAT_KEYS]),
    FloatSum(Box<FloatSum>),
    FloatByKey,
}

impl Source {
    pub fn new(setup: &SourceSetup) -> Self {
        let mut source = Self { merge: Some(setup.merge), ..Self::default() };
        match setup.initial {
            Value::Int(initial) => (source.is_int, source.int) = (true, initial.into()),
            Value::Float(initial) if setup.merge != Merge::Last => source.floats().add(initial),
            ref initial => source.rest().last = Some(initial.clone()),
        }
        source
    }

    fn rest(&mut self) -> &mut Rest {
        self.rest.get_or_insert_default()
    }

    fn floats(&mut self) -> &mut FloatSum {
        self.rest().floats.get_or_insert_default()
    }

    pub fn is_read(&self) -> bool {
        self.merge.is_some()
    }

    /// Applies an update in wave order.
    pub fn merge(&mut self, key: u64, value: &Value) {
        match (self.merge, value) {
            (None, _) => {}
            (_, &Value::Int(int)) => self.merge_int(key, int),
            (Some(Merge::Last), _) => (self.rest().last, self.is_written) = (Some(value.clone()), true),
            (Some(merge), &Value::Float(float)) => {
                if merge == Merge::SumByKey {
                    let replaced = self.rest().keys.latest.insert(key, float.to_bits() as i64);
                    self.floats().remove(replaced.map_or(0.0, float_of));
                }
                self.floats().add(float);
            }
            _ => debug_assert!(false, "{value} was not admitted for this source"),
        }
    }

    #[inline]
    pub fn merge_int(&mut self, key: u64, int: i64) {
        if self.merge == Some(Merge::SumByKey) {
            let replaced = match (flat_entry(&mut self.flat, key), i32::try_from(int)) {
                (Some(flat), Ok(small)) if *flat != ELSEWHERE && small != ELSEWHERE => {
                    std::mem::replace(flat, small).into()
                }
                _ => self.replace_elsewhere(key, int),
            };
            self.int += i128::from(int) - i128::from(replaced);
        } else if self.merge == Some(Merge::Sum) {
            self.int += i128::from(int);
        } else {
            (self.int, self.is_written) = (int.into(), true);
        }
    }

    /// A key that has left the array stays out of it.
    #[inline(never)]
    fn replace_elsewhere(&mut self, key: u64, int: i64) -> i64 {
        let flat = flat_entry(&mut self.flat, key).map_or(0, |flat| std::mem::replace(flat, ELSEWHERE));
        self.rest().keys.latest.insert(key, int).unwrap_or(flat.into())
    }

    #[inline]
    pub fn can_merge_now(&self, at_ms: Option<u64>, believed_ms: u64) -> bool {
        !self.is_waiting && at_ms.is_none_or(|at_ms| at_ms <= believed_ms)
    }

    /// Notes an update's believed date. False if it would replace one with a later date.
    #[inline]
    pub fn takes(&mut self, key: u64, at_ms: u64, dates: &mut Dates) -> bool {
        let key = match self.merge {
            Some(Merge::SumByKey) => key,
            Some(Merge::Last) => 0,
            Some(Merge::Sum) | None => return true,
        };
        let newest_ms = flat_entry(&mut dates.0, key).unwrap_or_else(|| self.high_date(key));
        *newest_ms = at_ms.max(*newest_ms);
        *newest_ms == at_ms
    }

    #[inline(never)]
    fn high_date(&mut self, key: u64) -> &mut u64 {
        self.rest().keys.dates.entry(key).or_default()
    }

    /// The usual case of [`Source::value`].
    #[inline]
    pub fn int(&self) -> Option<i64> {
        self.int.try_into().ok().filter(|_| self.is_int)
    }

    /// `None` if it is not read.
    pub fn value(&self) -> Option<Result<Value>> {
        if self.is_int {
            return Some(IntSum::from(self.int).get().map(Value::Int));
        }
        let Rest { last, floats, .. } = self.rest.as_deref()?;
        last.clone().map(Ok).or_else(|| Some(floats.as_ref()?.get().map(Value::Float)))
    }

    pub fn save(&self, setup: &SourceSetup, dates: Option<&Dates>, out: &mut Vec<u8>) {
        let saved = match (setup.merge, &setup.initial) {
            (Merge::Sum, &Value::Int(initial)) => Saved::IntSum(self.int - i128::from(initial)),
            (Merge::Sum, &Value::Float(initial)) => {
                let mut sum = self.rest.as_ref().and_then(|rest| rest.floats.clone()).unwrap_or_default();
                sum.remove(initial);
                Saved::FloatSum(sum)
            }
            (Merge::SumByKey, Value::Int(_)) => Saved::IntByKey(self.flat),
            (Merge::SumByKey, _) => Saved::FloatByKey,
            _ => Saved::Last { is_written: self.is_written },
        };
        let keys = self.rest.as_ref().map(|rest| &rest.keys);
        append(out, &(saved, keys, dates)).expect("numbers encode");
    }

    pub fn restore(setup: &SourceSetup, value: &Value, bytes: &[u8]) -> Result<(Self, Option<Dates>)> {
        let (saved, keys, dates): (Saved, Option<Keys>, _) = postcard::from_bytes(bytes)?;
        let latest = keys.iter().flat_map(|keys| keys.latest.values().copied());
        let mut source = Self::new(setup);
        match (setup.merge, source.is_int, saved) {
            (Merge::Last, _, Saved::Last { is_written: false }) => {}
            (Merge::Last, _, Saved::Last { is_written: true }) => {
                source.merge(0, &setup.value_type.admit(value.clone())?);
            }
            (Merge::Sum, true, Saved::IntSum(sum)) => {
                source.int = source.int.checked_add(sum).ok_or_else(Error::overflow)?;
            }
            (Merge::SumByKey, true, Saved::IntByKey(flat)) => {
                let small = flat.iter().filter(|&&int| int != ELSEWHERE).map(|&int| i64::from(int));
                source.int += small.chain(latest).map(i128::from).sum::<i128>();
                source.flat = flat;
            }
            (Merge::Sum, false, Saved::FloatSum(sum)) => source.floats().add_sum(&sum),
            (Merge::SumByKey, false, Saved::FloatByKey) => latest.for_each(|bits| source.floats().add(float_of(bits))),
            _ => return Err(Error::new("it is that of another type or merge")),
        }
        if let Some(keys) = keys {
            source.rest().keys = keys;
        }
        Ok((source, dates))
    }
}

#[inline]
fn flat_entry<T>(flat: &mut [T; FLAT_KEYS], key: u64) -> Option<&mut T> {
    flat.get_mut(usize::try_from(key).ok()?)
}

fn float_of(bits: i64) -> f64 {
    f64::from_bits(bits as u64)
}
