//! How a source's updates become its value.

use super::dates::{KeyDates, LOW_KEYS};
use crate::model::graph::SourceSetup;
use crate::model::source::merged::{FIRST_UNDATED, KEYED, SavedMerge};
use crate::past::memory::Memory;
use crate::past::series::time_of;
use crate::storage::chunk::scoped;
use crate::types::append::append;
use crate::types::guard::{Activity, watched_if};
use crate::{Change, Chunk, Error, ExactSum, FloatSum, IntSum, Merge, Result, Table, Value};
use serde::{Deserialize, Serialize};

/// The latest int of a key below this is held in an array, if it fits 32 bits.
const FLAT_KEYS: usize = 8;
/// Stands in that array for an int that does not fit.
const ELSEWHERE: i32 = i32::MIN;

/// An update of an int source usually touches only this one cache line.
#[repr(align(64))]
#[derive(Default)]
pub(crate) struct OldSource {
    /// The value of an int source.
    int: i128,
    flat: [i32; FLAT_KEYS],
    rest: Option<Box<OldHighKeys>>,
    /// In this wave.
    pub update_count: u32,
    /// A bit for each low key whose date is this wave's, and is not yet in the [`KeyDates`].
    pub undated_keys: u8,
    /// `None` if nobody here reads the value.
    merge: Option<Merge>,
    is_int: bool,
    is_written: bool,
}

const _: () = assert!(size_of::<OldSource>() == 64);

#[derive(Default)]
struct OldHighKeys {
    /// The keys that are not in the array.
    keys: Table<u64, OldStanding>,
    /// The value, if it is the latest of some other type.
    last: Option<Value>,
    /// The value, if it is a sum of floats.
    floats: Option<Box<FloatSum>>,
}

/// The update that stands for a key.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct OldStanding {
    /// As in [`KeyDates`], for the higher keys. It comes first, so that its upper bytes are the same in a whole chunk.
    date: u64,
    /// A float is held as its bits.
    bits: i64,
}

/// All that format 1 saved. The dates have since moved to the [`Tail`].
type OldSourceHead = (OldSavedSource, Option<OldKeys>, Option<[u64; LOW_KEYS]>);
/// The [`OldStanding`] of each key: the bits, and the dates.
type OldKeys = (Vec<(u64, i64)>, Vec<(u64, u64)>);

#[derive(Serialize, Deserialize)]
struct Tail<M = Memory, A = Vec<u64>> {
    is_written: bool,
    /// As in the engine.
    last_old_wave_ms: Option<u64>,
    /// The greatest date, and for each low key 0 or how far it lies before that, plus 1.
    dates: (u64, A),
    memory: Option<M>,
}

impl Tail {
    /// With what follows it.
    fn read(bytes: &[u8]) -> Result<Self> {
        let (mut tail, rest) = postcard::take_from_bytes::<Self>(bytes)?;
        if let Some(memory) = tail.memory.as_mut().filter(|_| !rest.is_empty()) {
            (memory.latecomers, memory.corrections, memory.outdone, memory.followed) = postcard::from_bytes(rest)?;
        }
        Ok(tail)
    }
}

/// What follows the [`Tail`], if anything does.
fn appendix(memory: Option<&Memory>) -> Option<impl Serialize> {
    let has_any = |it: &&Memory| {
        it.latecomers.is_some() || it.corrections.is_some() || it.outdone.is_some() || it.followed.is_some()
    };
    memory.filter(has_any).map(|it| (&it.latecomers, &it.corrections, &it.outdone, &it.followed))
}

pub(crate) struct Restored {
    pub source: OldSource,
    pub dates: Option<KeyDates>,
    pub memory: Option<Memory>,
    pub last_old_wave_ms: Option<u64>,
    /// False if a copy without the value saved it.
    pub is_unwritten: bool,
}

/// Leaves `initial` out, so that it can change.
#[derive(Serialize, Deserialize)]
enum OldSavedSource<T = Table<u64, OldStanding>> {
    Last {
        is_written: bool,
    },
    IntSum(i128),
    IntByKey([i32; FLAT_KEYS]),
    FloatSum(Box<FloatSum>),
    FloatByKey,
    /// Only its memory is kept.
    Unread,
    /// These two have the sum of all keys, so that restoring reads none.
    IntTable([i32; FLAT_KEYS], i128, T),
    FloatTable(Box<FloatSum>, T),
}

impl OldSource {
    pub fn new(setup: &SourceSetup) -> Self {
        let mut source = Self { merge: Some(setup.merge), ..Self::default() };
        match setup.initial {
            Value::Int(initial) => (source.is_int, source.int) = (true, initial.into()),
            Value::Float(initial) if setup.merge != Merge::Last => source.floats().add(initial),
            ref initial => source.rest().last = Some(initial.clone()),
        }
        source
    }

    fn rest(&mut self) -> &mut OldHighKeys {
        self.rest.get_or_insert_default()
    }

    fn floats(&mut self) -> &mut FloatSum {
        self.rest().floats.get_or_insert_default()
    }

    #[inline]
    pub fn is_written(&self) -> bool {
        self.is_written
    }

    /// Before an undated update with this stamp, if no reading has outdone one.
    pub fn note_if_first(&self, stamp: u64, KeyDates(dates): &mut KeyDates) {
        let has_only_readings = dates[0] > 0 && dates[0].is_multiple_of(2) && dates[FIRST_UNDATED] == 0;
        if self.merge == Some(Merge::Last) && (!self.is_written || has_only_readings) {
            dates[FIRST_UNDATED] = stamp;
        }
    }

    /// The stamp of its first undated update, if it knows that.
    pub fn first_undated(&self, KeyDates(dates): KeyDates) -> Option<u64> {
        Some(dates[FIRST_UNDATED]).filter(|&stamp| stamp > 0 && self.merge == Some(Merge::Last))
    }

    /// Whether it has one value for all keys.
    pub fn is_last(&self) -> bool {
        self.merge == Some(Merge::Last)
    }

    pub fn is_read(&self) -> bool {
        self.merge.is_some()
    }

    /// Applies an update in wave order.
    pub fn merge(&mut self, key: u64, value: &Value) {
        self.is_written = true;
        match (self.merge, value) {
            (None, _) => {}
            (_, &Value::Int(int)) => self.merge_int(key, int),
            (Some(Merge::Last), _) => self.rest().last = Some(value.clone()),
            (Some(merge), &Value::Float(float)) => {
                if merge == Merge::SumByKey {
                    let replaced = self.replace_bits(key, float.to_bits() as i64);
                    self.floats().remove(float_of(replaced));
                }
                self.floats().add(float);
            }
            _ => debug_assert!(false, "{value} was not admitted for this source"),
        }
    }

    #[inline]
    pub fn merge_int(&mut self, key: u64, int: i64) {
        self.is_written = true;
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
            self.int = int.into();
        }
    }

    /// A key that has left the array stays out of it.
    #[inline(never)]
    fn replace_elsewhere(&mut self, key: u64, int: i64) -> i64 {
        let flat = flat_entry(&mut self.flat, key).map(|flat| std::mem::replace(flat, ELSEWHERE));
        let replaced = self.replace_bits(key, int);
        flat.filter(|&flat| flat != ELSEWHERE).map_or(replaced, i64::from)
    }

    fn replace_bits(&mut self, key: u64, bits: i64) -> i64 {
        self.rest().keys.update(key, |latest| std::mem::replace(&mut latest.bits, bits))
    }

    /// The key under which an update's date is kept, if it is.
    #[inline]
    pub fn date_key(&self, key: u64) -> Option<u64> {
        match self.merge? {
            Merge::SumByKey => Some(key),
            Merge::Last => Some(0),
            Merge::Sum => None,
        }
    }

    /// For an undated update with this stamp that is known to be the newest.
    #[inline]
    pub fn set_date(&mut self, key: u64, stamp: u64) {
        if self.merge != Some(Merge::SumByKey) {
            self.undated_keys |= u8::from(self.merge == Some(Merge::Last)) * (1 | u8::from(key != 0) << KEYED);
        } else if key < LOW_KEYS as u64 {
            self.undated_keys |= 1 << key;
        } else {
            self.replace_high_date(key, |_| stamp);
        }
    }

    /// Notes an update's date, and gives that of the one which it replaces, or 0. `None` if that is later, and stays.
    #[inline]
    pub fn takes(&mut self, key: u64, date: u64, dates: &mut KeyDates) -> Option<u64> {
        if self.merge == Some(Merge::Last) && key != 0 {
            dates.0[KEYED] = date;
        }
        let Some(key) = self.date_key(key) else { return Some(0) };
        let newest = match flat_entry(&mut dates.0, key) {
            Some(newest) => std::mem::replace(newest, date.max(*newest)),
            None => self.replace_high_date(key, |newest| date.max(newest)),
        };
        (newest <= date).then_some(newest)
    }

    /// The same for a reading. Of two at one time on a `last` source, that with the higher key stands.
    #[inline]
    pub fn takes_reading(&mut self, key: u64, date: u64, dates: &mut KeyDates, newest_key: &mut u64) -> Option<u64> {
        if self.merge == Some(Merge::Last) && (date, key) >= (dates.0[0], *newest_key) {
            *newest_key = key;
            return Some(std::mem::replace(&mut dates.0[0], date));
        }
        if self.merge == Some(Merge::Last) { None } else { self.takes(key, date, dates) }
    }

    /// The undated update that stands under this [key](Self::date_key) and date. Format 1 left 0 as the date.
    #[inline(never)]
    pub fn undated(&self, key: u64, date: u64) -> Option<Value> {
        if self.merge == Some(Merge::Last) {
            return self.value()?.ok();
        }
        let flat = self.flat.get(key as usize).filter(|&&int| self.is_int && int != ELSEWHERE);
        let bits = flat.map(|&int| int.into()).or_else(|| Some(self.rest.as_ref()?.keys.get(key)?.bits))?;
        (bits != 0 || date > 0).then(|| self.number(bits))
    }

    fn number(&self, bits: i64) -> Value {
        if self.is_int { Value::Int(bits) } else { Value::Float(float_of(bits)) }
    }

    /// The stamp of the last undated update whose key was not 0, if it keeps no such keys.
    pub fn lost_key_stamp(&self, KeyDates(dates): KeyDates) -> Option<u64> {
        Some(dates[KEYED]).filter(|&stamp| stamp > 0 && self.merge == Some(Merge::Last))
    }

    pub fn forget_high_dates(&mut self) {
        for OldHighKeys { keys, .. } in self.rest.as_deref_mut().into_iter() {
            *keys = keys.iter().map(|(key, latest)| (key, OldStanding { date: 0, ..latest })).collect();
        }
    }

    /// The update that stands for each key, unless it is a reading. Its time is its `final_ms`, as what came before it
    /// is not known.
    pub fn recall(&self, KeyDates(dates): KeyDates) -> Vec<Change<Value>> {
        let keys = self.rest.iter().map(|rest| &rest.keys);
        let low = (0..).zip(self.flat).filter(|&(key, int)| int != ELSEWHERE && (int != 0 || dates[key] > 0));
        let low = low.map(|(key, int)| (key as u64, int.into())).filter(|_| self.is_int);
        let latest: Vec<_> = match self.merge {
            Some(Merge::Last) => self.value().into_iter().flatten().map(|value| (0, value)).collect(),
            _ => {
                let high = keys.clone().flat_map(Table::iter).map(|(key, latest)| (key, latest.bits));
                low.chain(high).map(|(key, bits)| (key, self.number(bits))).collect()
            }
        };
        let date = |key| dates.get(key as usize).copied().or_else(|| Some(keys.clone().next()?.get(key)?.date));
        let undated = latest.into_iter().map(|(key, value)| (key, value, date(key).unwrap_or(0)));
        let change = |(key, value, date)| Change {
            until_ms: None,
            key,
            at_ms: None,
            old: None,
            new: Some(value),
            final_ms: time_of(date),
            origin: None,
            is_paired: false,
            grades: Default::default(),
            via: 0,
        };
        undated.filter(|&(.., date)| date % 2 == 1 || date == 0).map(change).collect()
    }

    #[inline(never)]
    fn replace_high_date(&mut self, key: u64, new: impl FnOnce(u64) -> u64) -> u64 {
        self.rest().keys.update(key, |OldStanding { date, .. }| std::mem::replace(date, new(*date)))
    }

    /// The usual case of [`OldSource::value`].
    #[inline]
    pub fn int(&self) -> Option<i64> {
        self.int.try_into().ok().filter(|_| self.is_int & self.is_written)
    }

    /// `None` if it is not read, or was never written.
    pub fn value(&self) -> Option<Result<Value>> {
        if !self.is_written {
            return None;
        }
        if self.is_int {
            return Some(IntSum::from(self.int).get().map(Value::Int));
        }
        let OldHighKeys { last, floats, .. } = self.rest.as_deref()?;
        last.clone().map(Ok).or_else(|| Some(floats.as_ref()?.get().map(Value::Float)))
    }

    pub fn save(
        &self,
        setup: &SourceSetup,
        KeyDates(dates): KeyDates,
        memory: Option<&Memory>,
        last_old_wave_ms: Option<u64>,
        out: &mut Vec<u8>,
    ) {
        let keys = self.rest.as_ref().map(|rest| &rest.keys).filter(|keys| !keys.is_empty());
        let floats_less = |initial| {
            let mut sum = self.rest.as_ref().and_then(|rest| rest.floats.clone()).unwrap_or_default();
            sum.remove(initial);
            sum
        };
        let saved = match (setup.merge, &setup.initial) {
            _ if !self.is_read() => OldSavedSource::Unread,
            (Merge::Sum, &Value::Int(initial)) => OldSavedSource::IntSum(self.int - i128::from(initial)),
            (Merge::Sum, &Value::Float(initial)) => OldSavedSource::FloatSum(floats_less(initial)),
            (Merge::SumByKey, &Value::Int(initial)) => keys.map_or(OldSavedSource::IntByKey(self.flat), |keys| {
                OldSavedSource::IntTable(self.flat, self.int - i128::from(initial), keys)
            }),
            (Merge::SumByKey, &Value::Float(initial)) => {
                keys.map_or(OldSavedSource::FloatByKey, |keys| OldSavedSource::FloatTable(floats_less(initial), keys))
            }
            _ => OldSavedSource::Last { is_written: self.is_written },
        };
        let newest = dates.into_iter().max().unwrap_or(0);
        let used = dates.iter().rposition(|&date| date > 0).map_or(0, |last| last + 1);
        let ages = dates.map(|date| if date == 0 { 0 } else { newest - date + 1 });
        let is_written = self.is_written && self.is_read();
        let tail = Tail { is_written, last_old_wave_ms, dates: (newest, &ages[..used]), memory };
        append(out, &(saved, None::<()>, None::<()>, tail)).expect("numbers encode");
        appendix(memory).iter().for_each(|it| append(out, it).expect("numbers encode"));
    }

    /// A `sum` source's updates, as the present rules save them.
    pub fn sum_less(&self, initial: &Value) -> SavedMerge {
        let mut floats = self.rest.as_ref().and_then(|rest| rest.floats.clone()).unwrap_or_default();
        match *initial {
            Value::Int(initial) => return SavedMerge::IntSum(0, self.int - i128::from(initial)),
            Value::Float(initial) => floats.remove(initial),
            _ => {}
        }
        SavedMerge::FloatSum(0, floats)
    }

    /// Without `is_read`, only the memory is restored.
    pub fn restore(setup: &SourceSetup, is_read: bool, value: &Value, bytes: &[u8]) -> Result<Restored> {
        let ((saved, keys, mut dates), rest): (OldSourceHead, _) = postcard::take_from_bytes(bytes)?;
        // Format 1 did not note whether a sum was written. One that has left no trace shows the same either way.
        let mut is_written = match &saved {
            OldSavedSource::IntSum(sum) => *sum != 0,
            OldSavedSource::FloatSum(sum) => *sum != Default::default(),
            OldSavedSource::IntByKey(flat) => flat.iter().any(|&int| int != 0),
            _ => false,
        };
        let has_keys = keys.as_ref().is_some_and(|(bits, dates)| !bits.is_empty() || !dates.is_empty());
        is_written |=
            setup.merge != Merge::Last && (has_keys || dates.is_some_and(|dates| dates.iter().any(|&it| it > 0)));
        let (mut last_old_wave_ms, mut memory) = (Some(0), None::<Memory>);
        if !rest.is_empty() {
            let (newest, ages): (u64, Vec<u64>);
            Tail { is_written, last_old_wave_ms, dates: (newest, ages), memory } = Tail::read(rest)?;
            let date = |key| ages.get(key).filter(|&&age| age > 0).map_or(0, |age| newest.wrapping_sub(age - 1));
            dates = Some(std::array::from_fn(date));
        }
        let is_unwritten =
            !is_written && !matches!(saved, OldSavedSource::Unread | OldSavedSource::Last { is_written: true });
        let mut source = if is_read { Self::of_saved(setup, value, saved, keys)? } else { Self::default() };
        if is_read {
            source.is_written |= is_written;
        }
        Ok(Restored { source, dates: dates.filter(|_| is_read).map(KeyDates), memory, last_old_wave_ms, is_unwritten })
    }

    fn of_saved(setup: &SourceSetup, value: &Value, saved: OldSavedSource, keys: Option<OldKeys>) -> Result<Self> {
        let (old_bits, old_dates) = keys.unwrap_or_default();
        let latest = old_bits.iter().map(|&(_, bits)| bits);
        let mut source = Self::new(setup);
        match (setup.merge, source.is_int, saved) {
            (Merge::Last, _, OldSavedSource::Last { is_written: false }) => {}
            (Merge::Last, _, OldSavedSource::Last { is_written: true }) => {
                let admit = || setup.value_type.admit_stored(value.clone());
                source.merge(0, &watched_if(setup.value_type.is_custom(), Activity::State, admit)?);
            }
            (Merge::Sum, true, OldSavedSource::IntSum(sum)) => {
                source.int = source.int.checked_add(sum).ok_or_else(Error::overflow)?;
            }
            (Merge::SumByKey, true, OldSavedSource::IntByKey(flat)) => {
                let small = flat.iter().filter(|&&int| int != ELSEWHERE).map(|&int| i64::from(int));
                source.int += small.chain(latest).map(i128::from).sum::<i128>();
                source.flat = flat;
            }
            (Merge::Sum, false, OldSavedSource::FloatSum(sum)) => source.floats().add_sum(&sum),
            (Merge::SumByKey, false, OldSavedSource::FloatByKey) => {
                latest.for_each(|bits| source.floats().add(float_of(bits)))
            }
            (Merge::SumByKey, true, OldSavedSource::IntTable(flat, sum, keys)) => {
                source.int = source.int.checked_add(sum).ok_or_else(Error::overflow)?;
                (source.flat, source.rest().keys) = (flat, keys);
            }
            (Merge::SumByKey, false, OldSavedSource::FloatTable(sum, keys)) => {
                source.floats().add_sum(&sum);
                source.rest().keys = keys;
            }
            _ => return Err(Error::new("it is that of another type or merge")),
        }
        old_bits.into_iter().for_each(|(key, bits)| _ = source.replace_bits(key, bits));
        old_dates.into_iter().for_each(|(key, date)| _ = source.replace_high_date(key, |_| date));
        Ok(source)
    }
}

/// A saved source, with each reading in it converted to another `Custom` type.
pub(crate) fn convert_readings(
    root: &[u8],
    chunks: &[Chunk],
    convert: impl Fn(&Value) -> Result<Value>,
) -> Result<(Vec<u8>, Vec<Chunk>)> {
    let read = || -> Result<(OldSourceHead, Option<Tail>)> {
        let (head, rest) = postcard::take_from_bytes(root)?;
        Ok((head, (!rest.is_empty()).then(|| Tail::read(rest)).transpose()?))
    };
    let (head, Some(mut tail)) = scoped(chunks, read).0? else { return Ok((root.to_vec(), Vec::new())) };
    tail.memory.iter_mut().try_for_each(|memory| memory.convert(&convert))?;
    let (root, chunks) = scoped(&[], || match appendix(tail.memory.as_ref()) {
        Some(appendix) => postcard::to_stdvec(&(head, &tail, appendix)),
        None => postcard::to_stdvec(&(head, &tail)),
    });
    Ok((root?, chunks))
}

#[inline]
fn flat_entry<T>(flat: &mut [T; FLAT_KEYS], key: u64) -> Option<&mut T> {
    flat.get_mut(usize::try_from(key).ok()?)
}

fn float_of(bits: i64) -> f64 {
    f64::from_bits(bits as u64)
}
