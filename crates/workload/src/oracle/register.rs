//! `register`: each meter's readings are kept in order of time, and gone through again from wherever one changes.

use super::Signals;
use super::kinds::number;
use super::signals::parts;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use wavefront_graph::{Change, Graph, SignalId, Value};

/// How many updates without identity a meter remembers, before and after it has had one with.
const LOOSE_MAX: [usize; 2] = [8, 256];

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
}

#[derive(Default)]
struct Series {
    steps: BTreeMap<Place, Step>,
    /// The places of the remembered updates without identity, and that of the last update that is forgotten.
    loose: BTreeSet<Place>,
    forgotten: Place,
    has_identities: bool,
}

#[derive(Default)]
struct Step {
    value: i64,
    has_identity: bool,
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
    pub fn step(
        &mut self,
        dial: Option<i128>,
        graph: &Graph,
        inputs: &[SignalId],
        signals: &Signals,
        passed: &mut Vec<Change<Value>>,
    ) -> i128 {
        let now_ms = signals.time.time_ms;
        self.meters.retain(|(name, _), _| inputs.iter().any(|&input| graph.name(input) == name));
        for input in BTreeSet::from_iter(inputs.iter().copied()) {
            let times_listed = inputs.iter().filter(|&&other| other == input).count();
            let meter = |key| (graph.name(input).to_owned(), key);
            let mut stirred = BTreeMap::new();
            for change in signals.changes_of(graph, input) {
                let (key, Change { key: own_key, at_ms, old, new, final_ms, .. }) = (change.meter(), change);
                let series = self.meters.entry(meter(key)).or_default();
                let has_identity = final_ms != u64::MAX && at_ms.is_some();
                self.serial += 1;
                let new_place = (at_ms.unwrap_or(now_ms), at_ms.is_none(), self.serial);
                let last = series.steps.range((new_place.0, false, 0)..new_place).next_back();
                let revised =
                    last.filter(|&(&place, step)| old.is_some() && step.has_identity && place > series.forgotten);
                let place = revised.map_or(new_place, |(&place, _)| place);
                let Some(new) = new.filter(|_| place > series.forgotten) else { continue };
                let step = series.steps.entry(place).or_default();
                (step.value, step.has_identity) = (number(&new), has_identity);
                series.loose.extend((!has_identity).then_some(place));
                series.has_identities |= has_identity;
                let (from, has_dates, first_ms) = stirred.entry((key, own_key)).or_insert((place, false, 0));
                (*from, *has_dates) = (place.min(*from), *has_dates || at_ms.is_some());
                *first_ms = if has_identity { final_ms } else { *first_ms };
            }
            for ((key, own_key), (from, has_dates, first_ms)) in stirred {
                let series = self.meters.get_mut(&meter(key)).expect("it has a reading");
                // Its readers must tell apart the meters that have the same key on different inputs.
                let via = BuildHasherDefault::<DefaultHasher>::new().hash_one(meter(key));
                for (at_ms, [old, new]) in series.redo(from, dial) {
                    self.total += (new.iter().sum::<i128>() - old.iter().sum::<i128>()) * times_listed as i128;
                    let at_ms = (has_dates || at_ms != now_ms).then_some(at_ms);
                    for place in (0..old.len().max(new.len())).filter(|&place| old.get(place) != new.get(place)) {
                        let [old, new] = [&old, &new].map(|list| Some(Value::Int(*list.get(place)? as i64)));
                        let change = Change { key: own_key, at_ms, old, new, final_ms: u64::MAX, origin: None, via };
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
    /// Gives the increments of each time, as they were and as they are.
    fn redo(&mut self, from: Place, dial: Option<i128>) -> BTreeMap<u64, [Vec<i128>; 2]> {
        let mut meter = self.steps.range(..from).next_back().and_then(|(_, step)| step.after);
        let mut by_time = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (&(at_ms, ..), step) in self.steps.range_mut(from..) {
            step.increments.drain(..).for_each(|(at_ms, amount)| by_time.entry(at_ms).or_default()[0].push(amount));
            let value = step.value.into();
            if dial.is_none_or(|dial| (0..dial).contains(&value)) {
                step.increments =
                    meter.get_or_insert(Meter { high: value, ..Meter::default() }).read(at_ms, value, dial);
            }
            let whole = step.increments.iter().copied();
            step.increments = whole.flat_map(|(at_ms, sum)| parts(sum).map(move |part| (at_ms, part.into()))).collect();
            step.increments.iter().for_each(|&(at_ms, amount)| by_time.entry(at_ms).or_default()[1].push(amount));
            step.after = meter;
        }
        by_time
    }

    /// A reading that would come before a forgotten update is set aside. Those before `first_ms` are final.
    fn forget(&mut self, first_ms: u64, now_ms: u64) {
        let loose_max = LOOSE_MAX[usize::from(self.has_identities)];
        let last_final = self.steps.range(..(first_ms.min(now_ms + 1), false, 0)).next_back();
        self.forgotten = last_final.map_or(self.forgotten, |(&place, _)| place.max(self.forgotten));
        while let Some(&place @ (at_ms, ..)) = self.loose.first()
            && at_ms <= now_ms
            && (at_ms < first_ms || self.loose.len() > loose_max)
        {
            self.forgotten = place.max(self.forgotten);
            self.loose.pop_first();
        }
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
        let round = |distance: i128| dial.map_or(distance, |dial| distance.rem_euclid(dial));
        let is_ordinary = |rise| (0..=dial.map_or(reach, |dial| reach.min(dial / 2))).contains(&rise);
        let (rise, fall) = (round(value - high), round(high - value));
        if is_ordinary(rise) && (value >= high || value != 0) {
            return vec![self.advance(at_ms, value, rise)];
        }
        let is_dip = match dial {
            Some(dial) if value > high => fall <= reach.min(dial / 10),
            _ => value < high && 2 * fall < high.abs() && fall <= reach.max(high.abs() / 10),
        };
        if is_dip {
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
