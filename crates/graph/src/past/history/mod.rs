//! A [`History`] as rule sets up to three have it: each reader keeps its own copy of the input's past.

mod earlier;
mod eras;
mod former;
mod inherited;
mod migration;
mod moves;
mod recalled;
mod rule_set_two;
mod tape;

pub(crate) use earlier::Earlier;
pub(crate) use inherited::InheritedPrice;
pub(crate) use migration::converting_histories;
pub(crate) use recalled::Recalled;
pub(crate) use tape::Tape;

use crate::engine::author::ports::reads::OverTime;
use crate::past::formula::{Definition, Leaf, OldFormula, OldUnworked};
use crate::past::series::{OldSeries, stamp, time_of};
use crate::{Change, Data, Error, ExactSum, History, InputView, Merge, Number, Result, RuleSet, Shift, Value, Wave};
use eras::Eras;
use former::DefinitionEnd;
pub(crate) use former::{Stays, stay_hash_of};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Most graphs never date a reading, so until one comes a history keeps only this share of its room.
const UNDATED_SHARE: usize = 8;
/// An earlier definition takes about as much room as this many values.
const ERA_SIZE: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OldPast {
    /// By wave time, where the sources do not tell.
    waves: OldSeries,
    /// By the hash of a source's name and a key, and then by [`stamp`].
    readings: BTreeMap<(u64, u64), OldSeries>,
    /// The sources that have been followed from their start.
    whole: BTreeSet<u64>,
    has_met_a_date: bool,
    eras: Eras,
}

impl History {
    #[inline(always)]
    pub(in crate::past) fn follow_own<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Shift {
        if wave.has_old_rules() {
            self.start_anew(input);
            return Shift::default();
        }
        let is_redefined = wave.inputs_are_new() && self.follow_graph(input, wave);
        let room = self.room(wave);
        let mut shift = match (input.formula(), &mut self.past) {
            (Some(formula), _) => {
                let shift = self.past().follow_sources(formula, input, wave);
                Shift { is_from_now: shift.is_from_now || is_redefined, ..shift }
            }
            (None, Some(past)) => Shift { dated: None, is_from_now: past.follow_waves(input, wave) },
            (None, None) => {
                let is_blank = self.tape.is_empty();
                let note = |time_ms, value: &Value| self.tape.push(time_ms, value, room);
                return Shift { dated: None, is_from_now: follow_waves(input, wave, is_blank, note) };
            }
        };
        if !input.former_prices().is_empty() {
            self.past().follow_former(input.former_prices(), wave, &mut shift);
        }
        shift
    }

    /// Keeps only what holds now.
    #[inline(never)]
    fn start_anew<T: Data>(&mut self, input: &InputView<T, OverTime>) {
        *self = Self::default();
        match input.formula() {
            Some(formula) => self.past().eras.present = Some(formula.definition()),
            None => self.tape.push(0, &input.signal().value, 1),
        }
    }

    fn is_blank(&self) -> bool {
        self.tape.is_empty() && self.past.is_none()
    }

    /// Tells whether the input has another definition than before.
    #[cold]
    fn follow_graph<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> bool {
        if let Some(earlier) = input.earlier().filter(|earlier| earlier.has_eras() || input.formula().is_some()) {
            self.begin_with(earlier, input, wave.dated_room);
            return false;
        }
        self.recall_lacking(input.formula().into_iter().flat_map(OldFormula::leaves), input);
        let definition = input.formula().map(OldFormula::definition);
        if self.past.as_ref().and_then(|past| past.eras.present.as_ref()) == definition.as_ref() {
            return false;
        }
        let (is_blank, past) = (self.is_blank(), self.past());
        if is_blank {
            past.whole.extend(
                definition.iter().flat_map(Definition::leaves).filter(|_| wave.is_start()).map(|it| it.name_hash),
            );
            past.eras.present = definition;
        } else {
            past.begin_era(definition, DefinitionEnd::at(wave), wave.dated_room);
        }
        !is_blank
    }

    /// Whether a change of the graph has brought in this source, and its past is yet to be recalled.
    pub(in crate::past) fn lacks(&self, leaf: &Leaf) -> bool {
        let has = |past: &OldPast| {
            past.whole.contains(&leaf.name_hash) || past.eras.leaves().any(|it| it.name_hash == leaf.name_hash)
        };
        !self.is_blank() && !self.past.as_deref().is_some_and(has)
    }

    fn recall_lacking<'a, T: Data>(&mut self, leaves: impl Iterator<Item = &'a Leaf>, input: &InputView<T, OverTime>) {
        for leaf in leaves {
            if let Some(recalled) = input.recalled(leaf).filter(|_| self.lacks(leaf)) {
                self.recall(leaf, recalled);
            }
        }
    }

    fn past(&mut self) -> &mut OldPast {
        let new = || Box::new(OldPast { waves: std::mem::take(&mut self.tape).into_series(), ..OldPast::default() });
        self.past.get_or_insert_with(new)
    }

    /// How many changes it keeps for now, under these rules.
    #[inline]
    pub(in crate::past) fn own_room<P>(&self, wave: &Wave<P>) -> Option<usize> {
        let room = self.past.as_ref().map_or(wave.dated_room / UNDATED_SHARE, |past| past.room(wave));
        wave.rule_set().is_past().then_some(room)
    }

    pub(in crate::past) fn own_value<T: Data>(
        &mut self,
        input: &InputView<T, OverTime>,
        at_ms: u64,
        clock_ms: u64,
    ) -> Option<Value> {
        let past = self.past();
        past.has_met_a_date = true;
        let formula = match past.eras.at(at_ms) {
            _ if past.eras.has_forgotten(at_ms) => return None,
            Some(era) if era.definition.is_some() => Some(era.formula(input.tuner())?),
            Some(_) => None,
            None => input.formula(),
        };
        past.value_at(formula, at_ms, clock_ms)
    }

    #[inline(always)]
    pub(in crate::past) fn own_now<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> Result<T> {
        let is_ahead = |series: &OldSeries| series.newest() > Some(stamp(None, wave.time_ms()));
        let is_ahead = self.past.as_ref().is_some_and(|past| past.readings.values().any(is_ahead));
        match is_ahead.then(|| self.at_wave(input, wave.time_ms(), wave.clock_ms())) {
            Some(None) if wave.rule_set() > RuleSet::Two => Err(Error::unknown(wave.clock_ms())),
            then => then.flatten().unwrap_or_else(|| input.value()),
        }
    }

    /// Up to which later time the value stays for sure, as long as the clocks show the same minute.
    pub(in crate::past) fn steady_until<T: Data>(&mut self, input: &InputView<T, OverTime>, at_ms: u64) -> u64 {
        let era = self.past().eras.at(at_ms);
        let formula = era.map_or(input.formula(), |era| era.formula(input.tuner()));
        let is_standard = formula.is_none_or(|it| input.tuner().is_some_and(|tuner| it.is_standard(&tuner.kinds)));
        if is_standard { self.own_next_change(at_ms).unwrap_or(u64::MAX) } else { at_ms + 1 }
    }

    pub(in crate::past) fn own_next_change(&mut self, at_ms: u64) -> Option<u64> {
        self.past().next_change(at_ms)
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

impl OldPast {
    fn value_at(&self, formula: Option<&OldFormula>, at_ms: u64, clock_ms: u64) -> Option<Value> {
        let shown = || self.waves.as_of(at_ms).map(|(_, value)| value);
        match formula {
            Some(formula) if formula.leaves().all(|leaf| self.knows(leaf, at_ms)) => {
                match formula.at(clock_ms, |leaf| self.value_of(leaf, at_ms)) {
                    Ok(value) => Some(value),
                    Err(OldUnworked::LooksBack) => shown(),
                    Err(OldUnworked::Barred) if formula.leaves().all(|leaf| self.was_shown(leaf, at_ms)) => shown(),
                    Err(_) => None,
                }
            }
            _ => shown(),
        }
    }

    /// The first later time at which something that the value depends on has changed.
    fn next_change(&self, at_ms: u64) -> Option<u64> {
        let era = self.eras.at(at_ms);
        let leaves = era.map_or(&self.eras.present, |era| &era.definition).iter().flat_map(Definition::leaves);
        let readings = leaves.flat_map(|leaf| self.keys_of(leaf)).filter_map(|series| series.after(stamp(None, at_ms)));
        readings.map(time_of).chain(self.waves.after(at_ms)).chain(era.map(|era| era.end_ms)).min()
    }

    fn begin_era(&mut self, definition: Option<Definition>, end: DefinitionEnd, room: usize) {
        let goes_on = |old: &Leaf| definition.iter().flat_map(Definition::leaves).any(|new| old.goes_on_as(new));
        let old = self.eras.present.iter().flat_map(Definition::leaves);
        let left: BTreeMap<_, _> =
            old.filter(|old| !goes_on(old)).map(|old| (old.name_hash, end.hash_of(old))).collect();
        self.eras.begin(definition, end.time_ms, room / ERA_SIZE);
        // What is known of a source that has left must not mix with a later source of its name.
        for (name_hash, retired) in left {
            self.eras.rename(name_hash, retired);
            let keys: Vec<_> = self.readings.extract_if((name_hash, 0)..=(name_hash, u64::MAX), |_, _| true).collect();
            self.readings.extend(keys.into_iter().map(|((_, key), series)| ((retired, key), series)));
            // One that is still there has been replaced, and starts afresh.
            if !self.whole.insert(name_hash) {
                self.whole.insert(retired);
            }
        }
        let used: BTreeSet<_> = self.eras.leaves().map(|leaf| leaf.name_hash).collect();
        self.whole.retain(|source| used.contains(source));
        self.readings.retain(|(source, _), _| used.contains(source));
    }

    #[inline(never)]
    fn follow_waves<T: Data, P>(&mut self, input: &InputView<T, OverTime>, wave: &Wave<P>) -> bool {
        let room = self.room(wave);
        follow_waves(input, wave, self.waves.is_blank(), |time_ms, value| self.waves.set(time_ms, value, 0, room))
    }

    #[inline(never)]
    fn follow_sources<T: Data, P>(
        &mut self,
        formula: &OldFormula,
        input: &InputView<T, OverTime>,
        wave: &Wave<P>,
    ) -> Shift {
        let own = formula.only_leaf();
        // Of a source that is the input itself, at least the last value is known.
        if let Some(leaf) = own.filter(|leaf| leaf.merge == Merge::Last && self.keys_of(leaf).next().is_none())
            && !self.whole.contains(&leaf.name_hash)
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
        } else if formula.may_need_waves() && !input.earlier().is_some_and(|earlier| earlier.lacks_waves) {
            // One that earlier rules began, or that began after its input, cannot tell what was shown before.
            if self.waves.is_blank() && !wave.is_start() {
                self.waves.set(wave.time_ms(), &input.signal().value, 0, 1);
            }
            self.follow_waves(input, wave);
        }
        shift
    }

    fn note<P>(&mut self, leaf: &Leaf, change: &Change<Value>, wave: &Wave<P>, shift: &mut Shift) {
        self.has_met_a_date |= change.at_ms.is_some();
        let (stamp, room) = (stamp(change.at_ms, wave.time_ms()), self.room(wave));
        let series = self.enter(leaf, change, wave.time_ms(), room);
        let Some(from_ms) = change.at_ms else { return shift.is_from_now = true };
        shift.widen(from_ms, series.after(stamp).map_or(u64::MAX, time_of));
    }

    fn enter(&mut self, leaf: &Leaf, change: &Change<Value>, wave_time_ms: u64, room: usize) -> &mut OldSeries {
        let key = if leaf.merge == Merge::Last && change.at_ms.is_none() { 0 } else { change.key };
        let (stamp, series) =
            (stamp(change.at_ms, wave_time_ms), self.readings.entry((leaf.name_hash, key)).or_default());
        if let Some(value) =
            change.new.as_ref().filter(|_| stamp >= series.first() && !series.has_forgotten_around(stamp))
        {
            series.set(stamp, value, 0, room);
        }
        series
    }

    fn room<P>(&self, wave: &Wave<P>) -> usize {
        if self.has_met_a_date { wave.dated_room } else { wave.dated_room / UNDATED_SHARE }
    }

    fn keys_of(&self, leaf: &Leaf) -> impl Iterator<Item = &OldSeries> {
        self.readings.range((leaf.name_hash, 0)..=(leaf.name_hash, u64::MAX)).map(|(_, series)| series)
    }

    fn knows(&self, leaf: &Leaf, at_ms: u64) -> bool {
        let has_reading = |series: &OldSeries| series.as_of(stamp(None, at_ms)).is_some();
        self.whole.contains(&leaf.name_hash) || (leaf.merge == Merge::Last && self.keys_of(leaf).any(has_reading))
    }

    /// Whether the source's value as of that time is the one that it had then, since no date has moved it.
    fn was_shown(&self, leaf: &Leaf, at_ms: u64) -> bool {
        let is_undated = |(when, _): (u64, Value)| when == stamp(None, time_of(when));
        self.keys_of(leaf).all(|series| series.as_of(stamp(None, at_ms)).map_or(series.first() == 0, is_undated))
    }

    fn value_of(&self, leaf: &Leaf, at_ms: u64) -> Option<Value> {
        let mut newest = Vec::new();
        for series in self.keys_of(leaf) {
            match series.as_of(stamp(None, at_ms)) {
                None if series.first() > 0 => return None,
                Some((_, value)) if value.is_forgotten() => return None,
                entry => newest.extend(entry),
            }
        }
        Some(match (leaf.merge, &leaf.initial) {
            _ if newest.is_empty() => Some(leaf.unwritten.clone()).filter(|value| !value.is_forgotten())?,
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
