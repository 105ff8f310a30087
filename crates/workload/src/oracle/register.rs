//! `register`: each meter's readings are kept in order of time, and gone through again from wherever one changes.
//!
//! It never runs out of room for updates without identity.

use super::Signals;
use super::kinds::number;
use super::signals::{SPARE_PARTS, parts};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use wavefront_graph::{Amend, Change, Graph, SignalId, Value};

/// A time, whether it is a wave's, and a serial number.
type Place = (u64, bool, u64);
/// A time and an amount.
type Increment = (u64, i128);

#[derive(Default)]
pub struct Register {
    /// By the input's name and the key.
    meters: BTreeMap<(String, u64), Series>,
    serial: u64,
    total: i128,
    /// Each rollover that it has had, with the time by the clocks from which it held.
    dials: Vec<(u64, Option<i128>)>,
    /// The time of the first reading that came before one which was final.
    pub left_out_ms: Option<u64>,
    /// By name, the sources that are new in the next wave, with their last updates.
    joining: BTreeMap<String, Vec<Change<Value>>>,
}

#[derive(Default)]
struct Series {
    steps: BTreeMap<Place, Step>,
    /// The place of the last update that is final.
    forgotten: Place,
    /// Readings up to this time are another register's business.
    joined_ms: Option<u64>,
}

#[derive(Default)]
struct Step {
    value: i64,
    has_identity: bool,
    /// By the clocks.
    date_ms: u64,
    dial: Option<i128>,
    after: Option<Meter>,
    increments: Vec<Increment>,
}

#[derive(Clone, Copy, Default)]
struct Meter {
    high: i128,
    largest_rise: i128,
    doubted: Option<(u64, i128)>,
    /// Since a new meter began: the old one's high and largest rise, and the new one's first reading.
    old: Option<(i128, i128, i128)>,
}

impl Register {
    pub fn join(&mut self, source: &str, recent: Vec<Change<Value>>) {
        self.joining.insert(source.to_owned(), recent);
    }

    fn dial_at(&self, at_ms: Option<u64>) -> Option<i128> {
        let then = self.dials.iter().rfind(|&&(from_ms, _)| at_ms.is_none_or(|at_ms| from_ms <= at_ms));
        then.unwrap_or(&self.dials[0]).1
    }

    fn take_over(&mut self, source: String, recent: &[Change<Value>], now_ms: u64) {
        let mut series = Series::default();
        for change in recent {
            let (date_ms, has_identity) = (change.at_ms.unwrap_or(change.final_ms), change.at_ms.is_some());
            let (value, dial) = (change.new.as_ref().map_or(0, number), self.dial_at(Some(date_ms)));
            series
                .steps
                .insert((date_ms, !has_identity, 0), Step { value, has_identity, date_ms, dial, ..Step::default() });
            if !has_identity || (date_ms <= now_ms && Some(change) != recent.last()) {
                series.joined_ms = Some(date_ms);
            }
        }
        series.redo((0, false, 0));
        self.meters.insert((source, recent[0].key), series);
    }

    /// It cannot follow the correction of a meter that it has lost, or of a reading from which it took one over.
    pub fn note_moved(&mut self, amends: &[Amend]) {
        for Amend { input, change, is_undoing } in amends {
            let joined_ms = self.meters.get(&(input.to_string(), change.key)).and_then(|series| series.joined_ms);
            if !is_undoing || (joined_ms.is_some() && change.at_ms > joined_ms) {
                self.left_out_ms = self.left_out_ms.or(change.at_ms);
            }
        }
    }

    pub fn step(
        &mut self,
        dial: Option<i128>,
        graph: &Graph,
        inputs: &[SignalId],
        signals: &Signals,
        passed: &mut Vec<Change<Value>>,
    ) -> i128 {
        let (now_ms, clock_ms) = (signals.time.time_ms, signals.time.clock_ms());
        let is_retuned = self.dials.last().is_none_or(|&(_, last)| last != dial);
        if is_retuned {
            self.dials.push((clock_ms, dial));
        }
        for (source, recent) in std::mem::take(&mut self.joining) {
            recent.chunk_by(|one, next| one.key == next.key).for_each(|it| self.take_over(source.clone(), it, now_ms));
        }
        let mut seen = BTreeSet::new();
        self.meters.retain(|(name, _), _| inputs.iter().any(|&input| graph.name(input) == name));
        for input in inputs.iter().copied().filter(|&input| seen.insert(input)) {
            let times_listed = inputs.iter().filter(|&&other| other == input).count();
            let meter = |key| (graph.name(input).to_owned(), key);
            let mut stirred = BTreeMap::new();
            for ((_, key), series) in self.meters.range_mut(meter(0)..=meter(u64::MAX)).filter(|_| is_retuned) {
                stirred.extend(series.retune(clock_ms, dial).map(|from| ((*key, *key), (from, true, 0))));
            }
            for change in signals.changes_of(graph, input) {
                let (key, Change { key: own_key, at_ms, old, new, final_ms, .. }) = (change.meter(), change);
                let dial = self.dial_at(at_ms);
                let series = self.meters.entry(meter(key)).or_default();
                if at_ms.is_some() && at_ms <= series.joined_ms {
                    continue;
                }
                let has_identity = final_ms != u64::MAX && at_ms.is_some();
                self.serial += 1;
                let new_place = (at_ms.unwrap_or(now_ms), at_ms.is_none(), self.serial);
                let last = series.steps.range((new_place.0, false, 0)..new_place).next_back();
                let revised =
                    last.filter(|&(&place, step)| old.is_some() && step.has_identity && place > series.forgotten);
                let place = revised.map_or(new_place, |(&place, _)| place);
                let Some(new) = new.filter(|_| place > series.forgotten) else {
                    self.left_out_ms = self.left_out_ms.or(at_ms);
                    continue;
                };
                let date_ms = at_ms.unwrap_or(clock_ms);
                let step = series.steps.entry(place).or_insert(Step { date_ms, dial, ..Step::default() });
                (step.value, step.has_identity) = (number(&new), has_identity);
                let (from, has_dates, first_ms) = stirred.entry((key, own_key)).or_insert((place, false, 0));
                (*from, *has_dates) = (place.min(*from), *has_dates || at_ms.is_some());
                *first_ms = if has_identity { final_ms } else { *first_ms };
            }
            for ((key, own_key), (from, has_dates, first_ms)) in stirred {
                let series = self.meters.get_mut(&meter(key)).expect("it has a reading");
                // Its readers must tell apart the meters that have the same key on different inputs.
                let via = BuildHasherDefault::<DefaultHasher>::new().hash_one(meter(key));
                for (at_ms, [old, new]) in series.redo(from) {
                    self.total += (new.iter().sum::<i128>() - old.iter().sum::<i128>()) * times_listed as i128;
                    let wholes = new.len() as i64 - old.len() as i64;
                    let [old, new] = [old, new].map(|list| Vec::from_iter(list.into_iter().flat_map(parts)));
                    let plain = Change {
                        key: own_key,
                        at_ms: Some(at_ms),
                        old: None,
                        new: None,
                        final_ms: u64::MAX,
                        origin: None,
                        via,
                    };
                    let spare = new.len() as i64 - old.len() as i64 - wholes;
                    if spare != 0 {
                        let change = Change { new: Some(Value::Int(spare)), origin: SPARE_PARTS, ..plain.clone() };
                        passed.extend(std::iter::repeat_n(change, times_listed));
                    }
                    let at_ms = (has_dates || at_ms != clock_ms).then_some(at_ms);
                    for place in (0..old.len().max(new.len())).filter(|&place| old.get(place) != new.get(place)) {
                        let [old, new] = [&old, &new].map(|list| Some(Value::Int(*list.get(place)?)));
                        let change = Change { at_ms, old, new, ..plain.clone() };
                        passed.extend(std::iter::repeat_n(change, times_listed));
                    }
                }
                series.forget(first_ms, now_ms);
            }
        }
        self.total
    }
}

impl Series {
    /// The readings that are dated from this time on get this rollover. Gives the first that had another.
    fn retune(&mut self, from_ms: u64, dial: Option<i128>) -> Option<Place> {
        let is_open = |place: Place| !place.1 && place > self.forgotten && Some(place.0) > self.joined_ms;
        let steps = self.steps.range_mut((from_ms, false, 0)..).filter(|(place, _)| is_open(**place));
        steps.filter_map(|(&place, step)| (std::mem::replace(&mut step.dial, dial) != dial).then_some(place)).min()
    }

    /// Gives the increments of each time, as they were and as they are.
    fn redo(&mut self, from: Place) -> BTreeMap<u64, [Vec<i128>; 2]> {
        let mut meter = self.steps.range(..from).next_back().and_then(|(_, step)| step.after);
        let mut by_time = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (_, step) in self.steps.range_mut(from..) {
            let (at_ms, dial) = (step.date_ms, step.dial);
            step.increments.drain(..).for_each(|(at_ms, amount)| by_time.entry(at_ms).or_default()[0].push(amount));
            let value = step.value.into();
            if dial.is_none_or(|dial| (0..dial).contains(&value)) {
                step.increments =
                    meter.get_or_insert(Meter { high: value, ..Meter::default() }).read(at_ms, value, dial);
            }
            step.increments.retain(|&(_, amount)| amount != 0);
            step.increments.iter().for_each(|&(at_ms, amount)| by_time.entry(at_ms).or_default()[1].push(amount));
            step.after = meter;
        }
        by_time
    }

    /// A reading cannot come before a final one. Those before `first_ms` are final.
    fn forget(&mut self, first_ms: u64, now_ms: u64) {
        let last_final = self.steps.range(..(first_ms.min(now_ms + 1), false, 0)).next_back();
        self.forgotten = last_final.map_or(self.forgotten, |(&place, _)| place.max(self.forgotten));
    }
}

fn reach(high: i128, largest_rise: i128) -> i128 {
    if largest_rise > 0 { 100 * largest_rise } else { (high.abs() / 2).max(10_000) }
}

impl Meter {
    /// Gives the increments that the reading makes.
    fn read(&mut self, at_ms: u64, value: i128, dial: Option<i128>) -> Vec<Increment> {
        if self.doubted.is_some_and(|(_, doubted)| doubted == value) {
            return vec![];
        }
        let (high, reach, doubted) = (self.high, reach(self.high, self.largest_rise), self.doubted.take());
        // A high from before a retune may lie outside the dial, and then no way from it leads through 0.
        let circle = dial.filter(|&dial| (0..dial).contains(&high));
        let round = |distance: i128| circle.map_or(distance, |dial| distance.rem_euclid(dial));
        let is_ordinary = |rise| (0..=dial.map_or(reach, |dial| reach.min(dial / 2))).contains(&rise);
        let (rise, fall) = (round(value - high), round(high - value));
        let is_old_meter = self.old.is_some_and(|(old, old_rise, first)| {
            let off = (value - old).abs();
            let is_young = high - first <= 3 * self.largest_rise;
            is_young && off <= self::reach(old, old_rise) && value - high > off.max(10 * old_rise)
        });
        if is_ordinary(rise) && (value >= high || value != 0) && !is_old_meter {
            return vec![self.advance(at_ms, value, rise)];
        }
        let is_dip = match circle {
            Some(dial) if value > high => fall <= reach.min(dial / 10),
            _ => value < high && 2 * fall < high.abs() && fall <= reach.max(high.abs() / 10),
        };
        if is_dip && !(is_old_meter && is_ordinary(rise)) {
            return vec![];
        }
        if let Some((old, largest_rise, first)) = self.old
            && value > high
            && (value - old).abs() <= self::reach(old, largest_rise)
        {
            *self = Self { high: old, largest_rise, ..Self::default() };
            return [vec![(at_ms, first - high)], self.read(at_ms, value, dial)].concat();
        }
        let goes_on = |&(_, doubted): &(u64, i128)| {
            value > doubted && if doubted > high { value - doubted <= 100 * (doubted - high) } else { value < high }
        };
        let Some((doubted_ms, doubted)) = doubted.filter(goes_on) else {
            self.doubted = Some((at_ms, value));
            return vec![];
        };
        let mut jump = round(doubted - high);
        if doubted < high && !is_ordinary(jump) {
            (jump, self.old) = (0, Some((high, self.largest_rise, doubted)));
        }
        vec![(doubted_ms, jump), self.advance(at_ms, value, value - doubted)]
    }

    fn advance(&mut self, at_ms: u64, value: i128, rise: i128) -> Increment {
        (self.high, self.largest_rise) = (value, self.largest_rise.max(rise));
        self.old = self.old.filter(|&(old, ..)| value < old);
        (at_ms, rise)
    }
}
