//! What an input's value was at an earlier time.

use super::ports::reads::OverTime;
use crate::formula::{Formula, Leaf};
use crate::series::{Series, stamp, time_of};
use crate::tape::Tape;
use crate::{Change, Data, ExactSum, InputView, Merge, Number, Result, Value, Wave};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// Most graphs never date a reading, so until one comes a history keeps only this share of what it may.
const UNDATED_SHARE: usize = 8;

/// A field for a reactor that needs a [`Timeline`](crate::Timeline) input as of some time, as a bill needs its price.
///
/// For a `last` or `sum_by_key` source, a stateless reactor without inputs, and stateless reactors over only those,
/// the value follows from the sources' readings up to that time. For any other signal it is that of the wave then.
#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// The values by wave time, until `past` is needed.
    tape: Tape,
    past: Option<Box<Past>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Past {
    /// By wave time, where the sources do not tell.
    waves: Series,
    /// By the hash of a source's name and a key, and then by [`stamp`].
    readings: BTreeMap<(u64, u64), Series>,
    /// The sources that have been followed from their start.
    whole: BTreeSet<u64>,
    has_met_a_date: bool,
}

/// The times for which a wave may have changed an input's value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Shift {
    /// By readings, which may be late.
    pub dated: Option<RangeInclusive<u64>>,
    /// Otherwise, and so from the wave's time on.
    pub is_from_now: bool,
}

impl History {
    /// Call it in every run, before any early return.
    #[inline(always)]
    pub fn follow<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Shift {
        if wave.has_old_rules() {
            *self = Self::default();
            return Shift::default();
        }
        let room = self.room(wave);
        let is_from_now = match (input.formula(), &mut self.past) {
            (Some(formula), _) => return self.past().follow_sources(formula, input, wave),
            (None, Some(past)) => past.follow_waves(input, wave),
            (None, None) => {
                let is_blank = self.tape.is_empty();
                follow_waves(input, wave, is_blank, |time_ms, value| self.tape.push(time_ms, value, room))
            }
        };
        Shift { dated: None, is_from_now }
    }

    fn past(&mut self) -> &mut Past {
        let new = || Box::new(Past { waves: std::mem::take(&mut self.tape).into_series(), ..Past::default() });
        self.past.get_or_insert_with(new)
    }

    /// How many changes it keeps for now. What depends on them need be kept no longer.
    #[inline]
    pub fn room<P>(&self, wave: &Wave<P>) -> usize {
        self.past.as_ref().map_or(wave.room() / UNDATED_SHARE, |past| past.room(wave))
    }

    /// The value as of that time, or the error that it was. `None` if it is forgotten.
    pub fn at<T: Data>(&mut self, input: &InputView<T, OverTime>, at_ms: u64) -> Option<Result<T>> {
        let past = self.past();
        past.has_met_a_date = true;
        let value = match input.formula() {
            Some(formula) if formula.leaves().all(|leaf| past.knows(leaf, at_ms)) => {
                formula.at(at_ms, |leaf| past.value_of(leaf, at_ms))
            }
            _ => past.waves.as_of(at_ms).map(|(_, value)| value),
        };
        value.map(|value| T::from_value(&value))
    }

    /// The value as of the wave's time. It differs from the input's while a reading is dated ahead.
    #[inline(always)]
    pub fn now<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Result<T> {
        let is_ahead = |series: &Series| series.newest() > Some(stamp(None, wave.time_ms()));
        let is_ahead = self.past.as_ref().is_some_and(|past| past.readings.values().any(is_ahead));
        is_ahead.then(|| self.at(input, wave.time_ms())).flatten().unwrap_or_else(|| input.value())
    }

    /// The first later time at which something that the value depends on has changed.
    pub fn next_change(&mut self, at_ms: u64) -> Option<u64> {
        let Past { waves, readings, .. } = self.past();
        let readings = readings.values().filter_map(|series| series.after(stamp(None, at_ms)).map(time_of));
        readings.chain(waves.after(at_ms)).min()
    }
}

/// Notes the input's value if it has moved, and tells whether it has.
#[inline(always)]
fn follow_waves<T: Data, P>(
    input: &InputView<T, OverTime>,
    wave: &Wave<P>,
    is_blank: bool,
    mut note: impl FnMut(u64, &Value),
) -> bool {
    let signal = input.signal();
    if is_blank {
        note(0, signal.previous());
    }
    let has_moved = signal.has_changed() || wave.inputs_are_new();
    if has_moved {
        note(wave.time_ms(), &signal.value);
    }
    has_moved
}

impl Past {
    #[inline(never)]
    fn follow_waves<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> bool {
        let room = self.room(wave);
        follow_waves(input, wave, self.waves.is_blank(), |time_ms, value| self.waves.set(time_ms, value, 0, room))
    }

    #[inline(never)]
    fn follow_sources<T: Data, P>(
        &mut self,
        formula: &Formula,
        input: &InputView<T, OverTime>,
        wave: &Wave<P>,
    ) -> Shift {
        if wave.inputs_are_new() {
            self.whole.retain(|&source| formula.leaf(source).is_some());
            self.readings.retain(|&(source, _), _| formula.leaf(source).is_some());
            self.whole.extend(formula.leaves().filter(|_| wave.is_start()).map(|leaf| leaf.name_hash));
        }
        let own = formula.only_leaf();
        // Of a source that is the input itself, at least the last value is known.
        if let Some(leaf) = own.filter(|leaf| leaf.merge == Merge::Last && self.readings.is_empty())
            && input.logged().all(|change| change.origin.is_none())
        {
            self.whole.insert(leaf.name_hash);
            self.readings.entry((leaf.name_hash, 0)).or_default().set(0, input.signal().previous(), 0, 1);
        }
        let mut shift = Shift::default();
        for change in input.logged() {
            if let Some(leaf) = change.origin.map_or(own, |source| formula.leaf(source)) {
                self.note(leaf, change, wave, &mut shift);
            }
        }
        if formula.leaves().any(|leaf| !self.whole.contains(&leaf.name_hash)) {
            shift.is_from_now |= self.follow_waves(input, wave);
        }
        shift
    }

    fn note<P>(&mut self, leaf: &Leaf, change: &Change<Value>, wave: &Wave<P>, shift: &mut Shift) {
        self.has_met_a_date |= change.at_ms.is_some();
        let (stamp, room) = (stamp(change.at_ms, wave.time_ms()), self.room(wave));
        let key = if leaf.merge == Merge::Last && change.at_ms.is_none() { 0 } else { change.key };
        let series = self.readings.entry((leaf.name_hash, key)).or_default();
        if let Some(value) = change.new.as_ref().filter(|_| stamp >= series.first()) {
            series.set(stamp, value, 0, room);
        }
        if wave.is_start() {
            series.forget_before(change.final_ms << 1);
        }
        let Some(from_ms) = change.at_ms else { return shift.is_from_now = true };
        let to_ms = series.after(stamp).map_or(u64::MAX, time_of);
        let (start_ms, end_ms) = shift.dated.take().map_or((from_ms, to_ms), RangeInclusive::into_inner);
        shift.dated = Some(start_ms.min(from_ms)..=end_ms.max(to_ms));
    }

    fn room<P>(&self, wave: &Wave<P>) -> usize {
        if self.has_met_a_date { wave.room() } else { wave.room() / UNDATED_SHARE }
    }

    fn keys_of(&self, leaf: &Leaf) -> impl Iterator<Item = &Series> {
        self.readings.range((leaf.name_hash, 0)..=(leaf.name_hash, u64::MAX)).map(|(_, series)| series)
    }

    fn knows(&self, leaf: &Leaf, at_ms: u64) -> bool {
        let has_reading = |series: &Series| series.as_of(stamp(None, at_ms)).is_some();
        self.whole.contains(&leaf.name_hash) || (leaf.merge == Merge::Last && self.keys_of(leaf).any(has_reading))
    }

    fn value_of(&self, leaf: &Leaf, at_ms: u64) -> Option<Value> {
        let mut newest = Vec::new();
        for series in self.keys_of(leaf) {
            match series.as_of(stamp(None, at_ms)) {
                None if series.first() > 0 => return None,
                entry => newest.extend(entry),
            }
        }
        Some(match (leaf.merge, &leaf.initial) {
            _ if newest.is_empty() => leaf.unwritten.clone(),
            (Merge::Last, _) => newest.into_iter().max_by_key(|(stamp, _)| *stamp)?.1,
            (_, Value::Int(_)) => sum_of::<i64>(leaf, &newest),
            _ => sum_of::<f64>(leaf, &newest),
        })
    }
}

fn sum_of<N: Number>(leaf: &Leaf, newest: &[(u64, Value)]) -> Value {
    let mut sum = N::Sum::default();
    newest.iter().map(|(_, value)| value).chain([&leaf.initial]).flat_map(N::from_value).for_each(|term| sum.add(term));
    sum.get().and_then(N::into_value).unwrap_or_else(|error| error.into_value("a price"))
}
