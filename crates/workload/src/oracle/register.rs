//! `register`: each meter's readings are kept in order of time, and gone through again from wherever one changes.
//!
//! It never runs out of room for updates without identity.

use super::Signals;
use super::kinds::number;
use super::signals::{SPARE_PARTS, parts};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use wavefront_graph::{Amending, Change, Graph, SignalId, Value, WaveTime};

/// A time, whether it is a wave's, and a serial number.
type Place = (u64, bool, u64);
/// A time and an amount.
type Increment = (u64, i128);
/// By key.
pub type Pasts = BTreeMap<u64, Series>;

/// Another register follows the changes of so many updates before the last that was believed.
const SHARED: usize = 16;

#[derive(Default)]
pub struct Register {
    /// By the input's name and the key: a series for each time that it was given a place in the list.
    meters: BTreeMap<(String, u64), Vec<Series>>,
    /// By the input's name, the numbers of its places.
    places: BTreeMap<String, Vec<u64>>,
    serial: u64,
    total: i128,
    dials: Vec<Dial>,
    /// The time of the first reading that came before one which was final.
    pub left_out_ms: Option<u64>,
    /// By name, the sources that are new in the next wave, with their last updates.
    joining: BTreeMap<String, Vec<Change<Value>>>,
    /// By the name of such a source and by key, the time of an undated update that it has lost.
    lost: BTreeMap<String, BTreeMap<u64, u64>>,
    /// By name, how many new places they have, and how other registers had them.
    offered: BTreeMap<String, (usize, Pasts)>,
}

/// A rollover that it has had.
struct Dial {
    size: Option<i128>,
    from_ms: u64,
    began: WaveTime,
    /// The clocks have fallen to before `began`, and have not reached it again.
    is_in_doubt: bool,
}

#[derive(Clone, Default)]
pub struct Series {
    /// The number of its place in the list.
    listing: u64,
    steps: BTreeMap<Place, Step>,
    /// The place of the last update that is final.
    forgotten: Place,
    /// It counts what the updates add that come after the first of these times, and up to the second.
    joined: Option<(u64, bool)>,
    left: Option<(u64, bool)>,
    /// The serial number as of then, and whether all its updates have since become final.
    ended: u64,
    is_over: bool,
}

#[derive(Clone, Default)]
struct Step {
    value: i64,
    has_identity: bool,
    /// It came while no register had the meter.
    is_unclaimed: bool,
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
    /// Since its high, it has jumped while no register had it.
    has_jumped_unclaimed: bool,
    /// Since its high, it may have sent updates that no register knows.
    is_behind: bool,
    /// Since then, the last update that it has doubted and that came while no register had it.
    vacant: Option<i128>,
    /// Since a new meter began, that has advanced while no register had it.
    has_advanced_unclaimed: bool,
    /// Since a new meter began: the old one's high and largest rise, and the new one's first reading.
    old: Option<(i128, i128, i128)>,
}

impl Register {
    pub fn join(&mut self, source: &str, recent: Vec<Change<Value>>) {
        let lost = recent.iter().filter(|it| it.new.is_none()).map(|it| (it.key, it.final_ms));
        self.lost.insert(source.to_owned(), lost.collect());
        self.joining.insert(source.to_owned(), recent);
    }

    /// The series in an input's first place, or else the last that it had.
    pub fn pasts(&self, name: &str) -> Pasts {
        let first = self.places.get(name).and_then(|places| places.first());
        let best = |all: &Vec<Series>| {
            let fitting = all.iter().filter(|it| first.map_or(!it.is_over, |&first| it.listing == first));
            fitting.max_by_key(|it| (it.ended, std::cmp::Reverse(it.listing))).filter(|it| it.last().is_some()).cloned()
        };
        let own = self.meters.iter().filter(|((input, _), _)| input == name);
        own.filter_map(|((_, key), all)| Some((*key, best(all)?))).collect()
    }

    pub fn offer_pasts(&mut self, name: String, places: usize, pasts: Pasts) {
        let (_, known) = self.offered.entry(name).or_insert((places, Pasts::new()));
        for (key, past) in pasts {
            if known.get(&key).and_then(Series::last) < past.last() {
                known.insert(key, past);
            }
        }
    }

    pub fn take_pasts(&mut self) {
        for (name, (places, pasts)) in std::mem::take(&mut self.offered) {
            for (&listing, (&key, past)) in
                self.places[&name].iter().rev().take(places).flat_map(|it| std::iter::repeat(it).zip(&pasts))
            {
                let all = self.meters.entry((name.clone(), key)).or_default();
                let recent = all.iter().position(|it| it.listing == listing).map(|place| all.remove(place));
                let last = recent.as_ref().and_then(Series::last);
                let lost = self.lost.get(&name).and_then(|lost| lost.get(&key).or(lost.get(&u64::MAX)));
                let has_lost_none = last.is_none() && lost.is_some_and(|&ms| Some((ms, true)) <= past.last());
                if last == past.last() || (past.left.is_none() && last < past.last()) || has_lost_none {
                    all.push(past.copy(listing));
                } else if last.is_none() || last > past.last() {
                    all.push(past.after_vacancy(listing, recent.unwrap_or_default()));
                } else {
                    all.extend(recent);
                }
                self.serial = past.steps.keys().fold(self.serial, |serial, place| serial.max(place.2));
            }
        }
    }

    fn dial_at(&self, at_ms: Option<u64>) -> Option<i128> {
        let then = self.dials.iter().rfind(|dial| at_ms.is_none_or(|at_ms| dial.from_ms <= at_ms));
        then.unwrap_or(&self.dials[0]).size
    }

    /// Gives the earliest date whose rollover may have changed.
    fn follow_dials(&mut self, size: Option<i128>, time: WaveTime) -> Option<u64> {
        let (clock_ms, mut moved) = (time.clock_ms(), Vec::new());
        for dial in self.dials.iter_mut().skip(1) {
            let is_before = clock_ms < dial.began.clock_ms();
            if if is_before { time.clocks.is_some_and(|it| it.fell) } else { dial.is_in_doubt } {
                let from_ms = clock_ms.saturating_sub(time.time_ms - dial.began.time_ms).min(dial.began.clock_ms());
                moved.extend((from_ms != dial.from_ms).then_some(from_ms.min(dial.from_ms)));
                (dial.from_ms, dial.is_in_doubt) = (from_ms, is_before);
            }
        }
        if self.dials.last().is_none_or(|last| last.size != size) {
            self.dials.push(Dial { size, from_ms: clock_ms, began: time, is_in_doubt: false });
            moved.push(clock_ms);
        }
        moved.into_iter().min()
    }

    fn take_over(&mut self, source: &str, listing: u64, recent: &[Change<Value>]) {
        let mut series = Series { listing, ..Series::default() };
        for change in recent {
            let (date_ms, has_identity) = (change.at_ms.unwrap_or(change.final_ms), change.at_ms.is_some());
            let (value, dial) = (change.new.as_ref().map_or(0, number), self.dial_at(Some(date_ms)));
            series.steps.insert(
                (date_ms, !has_identity, 0),
                Step { value, has_identity, is_unclaimed: true, date_ms, dial, ..Step::default() },
            );
            series.joined = Some((date_ms, !has_identity));
        }
        series.redo((0, false, 0));
        self.meters.entry((source.to_owned(), recent[0].key)).or_default().push(series);
    }

    /// Ends the series that have lost their places, and keeps them if their inputs can still be corrected.
    fn relist(&mut self, names: &[&str], tenured: &BTreeSet<&str>) {
        let joining = std::mem::take(&mut self.joining);
        self.serial += 1;
        for name in BTreeSet::from_iter(self.places.keys().cloned().chain(names.iter().map(|&it| it.into()))) {
            let (mut places, times) =
                (self.places.remove(&name).unwrap_or_default(), names.iter().filter(|&&it| it == name).count());
            places.truncate(times);
            while places.len() < times {
                self.serial += 1;
                places.push(self.serial);
                let keys = joining.get(&name).into_iter().flat_map(|it| it.chunk_by(|one, next| one.key == next.key));
                keys.filter(|it| it[0].new.is_some()).for_each(|recent| self.take_over(&name, self.serial, recent));
            }
            self.places.insert(name, places);
        }
        for ((name, _), all) in &mut self.meters {
            for series in all.iter_mut().filter(|it| it.left.is_none() && !self.places[name].contains(&it.listing)) {
                (series.left, series.ended) = (series.last(), self.serial);
            }
            all.retain(|series| series.left.is_none() || tenured.contains(name.as_str()));
        }
        self.take_pasts();
    }

    pub fn step(
        &mut self,
        dial: Option<i128>,
        graph: &Graph,
        id: SignalId,
        signals: &Signals,
        passed: &mut Vec<Change<Value>>,
    ) -> i128 {
        let (now_ms, clock_ms, amends) = (signals.time.time_ms, signals.time.clock_ms(), signals.amends_of(id));
        let (retuned_ms, inputs) = (self.follow_dials(dial, signals.time), graph.inputs(id));
        if retuned_ms.is_none() && !signals.has_news(id) {
            return self.total;
        }
        if self.places.is_empty() || signals.stirred.contains(&id) {
            let tenured = amends.iter().map(|amend| &*amend.input).collect();
            self.relist(&Vec::from_iter(inputs.iter().map(|&input| graph.name(input))), &tenured);
        }
        for (name, places) in self.places.clone() {
            let listed = inputs.iter().find(|&&input| graph.name(input) == name);
            let relayed = amends.iter().filter(|it| it.sort == Amending::Relays && *it.input == name);
            let changes = listed.into_iter().flat_map(|&input| signals.changes_of(graph, input));
            let meter = |key| (name.clone(), key);
            let mut stirred = BTreeMap::new();
            if let Some(from_ms) = retuned_ms {
                for key in Vec::from_iter(self.meters.range(meter(0)..=meter(u64::MAX)).map(|(it, _)| it.1)) {
                    let mut all = self.meters.remove(&meter(key)).expect("it was listed");
                    for (nth, series) in all.iter_mut().enumerate() {
                        let from = series.retune(from_ms, |at_ms| self.dial_at(Some(at_ms)));
                        stirred.extend(from.map(|from| ((key, nth), (from, true, 0))));
                    }
                    self.meters.insert(meter(key), all);
                }
            }
            for Change { key, at_ms, old, new, final_ms, .. } in changes.chain(relayed.map(|it| it.change.clone())) {
                let dial = self.dial_at(at_ms);
                let all = self.meters.entry(meter(key)).or_default();
                let lacking = Vec::from_iter(places.iter().filter(|&&place| all.iter().all(|it| it.listing != place)));
                all.extend(
                    lacking
                        .into_iter()
                        .filter(|_| old.is_none())
                        .map(|&listing| Series { listing, ..Series::default() }),
                );
                let has_identity = final_ms != u64::MAX && at_ms.is_some();
                self.serial += 1;
                let new_place = (at_ms.unwrap_or(now_ms), at_ms.is_none(), self.serial);
                for (nth, series) in all.iter_mut().enumerate() {
                    series.is_over |= has_identity && series.left.is_some_and(|left| left.0 < final_ms.min(now_ms));
                    let mut same = series.steps.range((new_place.0, false, 0)..new_place);
                    let revised = same.next_back().filter(|(_, step)| step.has_identity).map(|(&place, _)| place);
                    let place = if old.is_some() { revised } else { Some(new_place) };
                    let Some(place) = place.filter(|it| series.left.is_none_or(|left| (it.0, it.1) <= left)) else {
                        continue;
                    };
                    let Some(new) = new.as_ref().filter(|_| place > series.forgotten) else {
                        let is_own = Some((place.0, place.1)) > series.joined;
                        self.left_out_ms = self.left_out_ms.or(at_ms.filter(|_| is_own));
                        continue;
                    };
                    let date_ms = at_ms.unwrap_or(clock_ms);
                    let step = series.steps.entry(place).or_insert(Step { date_ms, dial, ..Step::default() });
                    (step.value, step.has_identity) = (number(new), has_identity);
                    let (from, has_dates, first_ms) = stirred.entry((key, nth)).or_insert((place, false, 0));
                    (*from, *has_dates) = (place.min(*from), *has_dates || at_ms.is_some());
                    *first_ms = if has_identity { final_ms } else { *first_ms };
                }
            }
            for ((key, nth), (from, has_dates, first_ms)) in stirred {
                let series = &mut self.meters.get_mut(&meter(key)).expect("it has a reading")[nth];
                // Its readers must tell apart the meters that have the same key on different inputs.
                let via = BuildHasherDefault::<DefaultHasher>::new().hash_one(meter(key));
                for (at_ms, [old, new]) in series.redo(from) {
                    self.total += new.iter().sum::<i128>() - old.iter().sum::<i128>();
                    let wholes = new.len() as i64 - old.len() as i64;
                    let [old, new] = [old, new].map(|list| Vec::from_iter(list.into_iter().flat_map(parts)));
                    let plain = Change {
                        until_ms: None,
                        key,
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
                        passed.push(change);
                    }
                    let at_ms = (has_dates || at_ms != clock_ms).then_some(at_ms);
                    for place in (0..old.len().max(new.len())).filter(|&place| old.get(place) != new.get(place)) {
                        let [old, new] = [&old, &new].map(|list| Some(Value::Int(*list.get(place)?)));
                        let change = Change { at_ms, old, new, ..plain.clone() };
                        passed.push(change);
                    }
                }
                series.forget(first_ms, now_ms);
            }
        }
        self.total
    }
}

impl Series {
    fn last(&self) -> Option<(u64, bool)> {
        self.steps.keys().next_back().map(|place| (place.0, place.1))
    }

    fn end(&self) -> Option<Meter> {
        self.steps.values().next_back()?.after
    }

    /// For another register.
    fn copy(&self, listing: u64) -> Self {
        let mut copy = Self { listing, steps: self.steps.clone(), ..Self::default() };
        let is_believed = |step: &Step| self.end().is_some_and(|end| end.high == step.value.into());
        let unshared = self.steps.iter().rev().skip_while(|(_, step)| !is_believed(step)).nth(SHARED + 1);
        copy.forgotten = unshared.map_or(self.forgotten, |(&place, _)| place.max(self.forgotten));
        copy.steps.values_mut().for_each(|step| step.increments.clear());
        copy.joined = copy.last();
        copy
    }

    /// For another register, with the source's last updates. There may be others unless those are readings that reach back here.
    fn after_vacancy(&self, listing: u64, recent: Self) -> Self {
        let (mut series, count) = (self.copy(listing), recent.steps.len());
        let newer =
            Vec::from_iter(recent.steps.into_iter().filter(|(place, _)| Some((place.0, place.1)) > self.last()));
        if newer.len() == count || newer.iter().any(|(_, step)| !step.has_identity) {
            let (&place, last) = series.steps.iter_mut().next_back().expect("a past has an update");
            last.after.iter_mut().for_each(|it| (it.is_behind, it.doubted, it.vacant) = (true, None, None));
            series.forgotten = place;
        }
        if let Some(&(first, _)) = newer.first() {
            series.steps.extend(newer);
            series.joined = series.last();
            series.redo(first);
        }
        series
    }

    /// The readings that are dated from this time on get the rollovers of their dates. Gives the first that had another.
    fn retune(&mut self, from_ms: u64, dial_at: impl Fn(u64) -> Option<i128>) -> Option<Place> {
        let steps =
            self.steps.range_mut((from_ms, false, 0)..).filter(|(place, _)| !place.1 && **place > self.forgotten);
        let differs = |place: Place, step: &mut Step| std::mem::replace(&mut step.dial, dial_at(place.0)) != step.dial;
        steps.filter_map(|(&place, step)| differs(place, step).then_some(place)).min()
    }

    /// Gives the increments of each time, as they were and as they are.
    fn redo(&mut self, from: Place) -> BTreeMap<u64, [Vec<i128>; 2]> {
        let mut meter = self.steps.range(..from).next_back().and_then(|(_, step)| step.after);
        let mut by_time = BTreeMap::<_, [Vec<_>; 2]>::new();
        for (place, step) in self.steps.range_mut(from..) {
            let (at_ms, dial) = (step.date_ms, step.dial);
            step.increments.drain(..).for_each(|(at_ms, amount)| by_time.entry(at_ms).or_default()[0].push(amount));
            let value = step.value.into();
            if dial.is_none_or(|dial| (0..dial).contains(&value)) {
                let meter = meter.get_or_insert(Meter { high: value, ..Meter::default() });
                step.increments = meter.read(at_ms, value, dial, step.is_unclaimed);
            }
            step.increments.retain(|&(_, amount)| amount != 0 && Some((place.0, place.1)) > self.joined);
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
    fn read(&mut self, at_ms: u64, value: i128, dial: Option<i128>, is_unclaimed: bool) -> Vec<Increment> {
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
            return vec![self.advance(at_ms, value, if self.is_behind { 0 } else { rise }, is_unclaimed)];
        }
        let is_dip = match circle {
            Some(dial) if value > high => fall <= reach.min(dial / 10),
            _ => value < high && 2 * fall < high.abs() && fall <= reach.max(high.abs() / 10),
        };
        let usual = 10 * self.largest_rise;
        let vacant = self.vacant.filter(|vacant| (1..=usual).contains(&(value - vacant)));
        let doubted = vacant.map(|vacant| (at_ms, vacant)).or(doubted);
        let is_next = doubted.is_some_and(|(_, doubted)| (1..=usual).contains(&(value - doubted)));
        let may_be_new = self.is_behind && (dial.is_some() || is_next || fall > usual);
        if is_dip && !may_be_new && !(is_old_meter && is_ordinary(rise)) {
            return vec![];
        }
        if let Some((old, largest_rise, first)) = self.old
            && value > high
            && (value - old).abs() <= self::reach(old, largest_rise)
        {
            let is_behind = self.has_advanced_unclaimed;
            *self = Self { high: old, largest_rise, is_behind, ..Self::default() };
            let taken_back = if is_behind { 0 } else { first - high };
            return [vec![(at_ms, taken_back)], self.read(at_ms, value, dial, is_unclaimed)].concat();
        }
        let goes_on = |&(_, doubted): &(u64, i128)| {
            value > doubted && if doubted > high { value - doubted <= 100 * (doubted - high) } else { value < high }
        };
        let Some((doubted_ms, doubted)) = doubted.filter(goes_on) else {
            self.doubted = Some((at_ms, value));
            self.vacant = if self.is_behind && is_unclaimed { Some(value) } else { self.vacant };
            self.has_jumped_unclaimed |= is_unclaimed && value > high;
            return vec![];
        };
        let mut jump = round(doubted - high);
        let start = if self.is_behind && value - doubted > usual { value } else { doubted };
        if doubted < high && !is_ordinary(jump) {
            (jump, self.old, self.has_advanced_unclaimed) = (0, Some((high, self.largest_rise, start)), false);
        }
        vec![
            (doubted_ms, if self.has_jumped_unclaimed || self.is_behind { 0 } else { jump }),
            self.advance(at_ms, value, value - start, is_unclaimed),
        ]
    }

    fn advance(&mut self, at_ms: u64, value: i128, rise: i128, is_unclaimed: bool) -> Increment {
        (self.high, self.largest_rise) = (value, self.largest_rise.max(rise));
        (self.has_jumped_unclaimed, self.is_behind, self.vacant) = (false, false, None);
        self.has_advanced_unclaimed |= is_unclaimed;
        self.old = self.old.filter(|&(old, ..)| value < old);
        (at_ms, rise)
    }
}
