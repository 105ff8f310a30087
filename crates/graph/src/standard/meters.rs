//! Follows each meter's readings in order of time, whatever their order of arrival.

use crate::formula::name_hash;
use crate::series::{stamp, time_of};
use crate::{Change, ExactSum, Number, PerInput, Result, SetAside, Table, Updates, View, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A source bounds the readings that a meter must keep. Of updates without identity it keeps this many, in case a
/// reading is dated before them, and more once it has had one.
const LOOSE_MAX: [usize; 2] = [8, 256];

/// What is known of one meter, and how its next reading makes increments.
pub(super) trait Rule<N>: Clone + Default + Serialize + DeserializeOwned {
    type Params;
    type Increment: Number;

    /// Gives each increment with its time. Those times never fall.
    fn step(&mut self, params: &Self::Params, at_ms: u64, value: N, add: &mut dyn FnMut(u64, Self::Increment));

    /// The time of an earlier reading that a later one can still give an increment.
    fn open_ms(&self) -> Option<u64>;
}

/// A meter is one key of one input.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Meters<N: Number, R: Rule<N>> {
    pub total: <R::Increment as Number>::Sum,
    pub meters: PerInput<BTreeMap<u64, Meter<N, R>>>,
    pub aside: SetAside,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Meter<N: Number, R: Rule<N>> {
    /// After all readings that are forgotten, the last of which has the stamp `base_stamp`.
    base: R,
    base_stamp: u64,
    /// By stamp, and then in order of arrival.
    samples: Table<(u64, u32), Sample<N>>,
    /// After all of them.
    head: R,
    loose: usize,
    has_identities: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sample<N> {
    has_identity: bool,
    value: N,
}

type Increments<N, R> = Vec<(u64, <R as Rule<N>>::Increment)>;

/// What one wave does to one meter.
struct Visit<N, R: Rule<N>> {
    /// The increments that it takes back, and those that it makes. Equal ones cancel.
    old: Increments<N, R>,
    new: Increments<N, R>,
    /// A reading came out of order, so both lists begin at the base.
    is_replayed: bool,
    final_ms: u64,
    has_dates: bool,
}

impl<N: Number, R: Rule<N>> Meters<N, R> {
    pub fn react(&mut self, inputs: &View<Updates<N>>, wave: &mut Wave<R::Params>) -> Result<R::Increment> {
        let (meters, params, now_ms) = (self.meters.of(inputs, wave), wave.params(), wave.time_ms());
        for input in inputs.changed() {
            let (meters, mut visits) = (&mut meters[input.index()], BTreeMap::new());
            for change in input.changes() {
                let meter = meters.entry(change.meter()).or_default();
                match (change.at_ms, change.new.or(change.old)) {
                    (Some(at_ms), Some(value)) if stamp(change.at_ms, 0) < meter.base_stamp => {
                        wave.set_aside(&mut self.aside, change.key, at_ms, value);
                    }
                    _ => {
                        let visit = visits.entry((change.meter(), change.key)).or_insert_with(Visit::new);
                        meter.take(visit, change, params, now_ms)
                    }
                }
            }
            for ((id, key), mut visit) in visits {
                let meter = meters.get_mut(&id).expect("it was visited");
                if visit.is_replayed {
                    (meter.head, visit.new) = meter.replay(params);
                }
                let (final_ms, has_dates) = (meter.forget(visit.final_ms, now_ms, params), visit.has_dates);
                let via = id ^ key ^ name_hash(input.name());
                visit.each_difference(|at_ms, old, new| {
                    let at_ms = (has_dates || at_ms != now_ms).then_some(at_ms);
                    let change = Change { key, at_ms, old, new, final_ms, origin: None, via };
                    change.clone().amounts().for_each(|amount| amount.add_to(&mut self.total));
                    wave.pass_on(change);
                });
            }
        }
        inputs.check()?;
        self.total.get()
    }
}

impl<N: Number, R: Rule<N>> Meter<N, R> {
    /// One that has forgotten all its readings.
    pub fn at(state: R) -> Self {
        Self { base: state.clone(), head: state, ..Self::default() }
    }

    pub fn state(&self) -> &R {
        &self.head
    }

    fn take(&mut self, visit: &mut Visit<N, R>, change: Change<N>, params: &R::Params, now_ms: u64) {
        let (stamp, has_identity) =
            (stamp(change.at_ms, now_ms), change.final_ms != u64::MAX && change.at_ms.is_some());
        visit.has_dates |= change.at_ms.is_some();
        if has_identity {
            (visit.final_ms, self.has_identities) = (change.final_ms, true);
        }
        let is_late = self.samples.last_key().is_some_and(|(newest, _)| newest > stamp);
        if (is_late || change.old.is_some()) && !visit.is_replayed {
            // The increments so far, less those of this wave, which nobody has been told.
            visit.old = self.replay(params).1;
            visit.old.truncate(visit.old.len().saturating_sub(visit.new.len()));
            visit.is_replayed = true;
        }
        if change.old.is_some()
            && let Some((place, sample)) = self.samples.at_or_before((stamp, u32::MAX))
            && place.0 == stamp
            && sample.has_identity
        {
            self.samples.remove(place);
        }
        let Some(value) = change.new else { return };
        self.samples.push(stamp, Sample { value, has_identity });
        self.loose += usize::from(!has_identity);
        if !visit.is_replayed {
            self.head.step(params, time_of(stamp), value, &mut |at_ms, increment| visit.new.push((at_ms, increment)));
        }
    }

    fn replay(&self, params: &R::Params) -> (R, Increments<N, R>) {
        let (mut state, mut increments) = (self.base.clone(), Vec::new());
        for ((stamp, _), sample) in self.samples.iter() {
            state.step(params, time_of(stamp), sample.value, &mut |at_ms, it| increments.push((at_ms, it)));
        }
        (state, increments)
    }

    /// Gives the time before which no increment can change any more.
    fn forget(&mut self, final_ms: u64, now_ms: u64, params: &R::Params) -> u64 {
        let loose_max = LOOSE_MAX[usize::from(self.has_identities)];
        // An undated update can still come before a reading that is dated ahead.
        let is_final = |at_ms, loose| at_ms <= now_ms && (at_ms < final_ms || loose > loose_max);
        while self.samples.first_key().is_some_and(|(stamp, _)| is_final(time_of(stamp), self.loose))
            && let Some(((stamp, _), sample)) = self.samples.pop_first()
        {
            self.base.step(params, time_of(stamp), sample.value, &mut |_, _| {});
            self.base_stamp = stamp;
            self.loose -= usize::from(!sample.has_identity);
        }
        self.base.open_ms().unwrap_or(time_of(self.base_stamp))
    }
}

impl<N: Number, R: Rule<N>> Visit<N, R> {
    fn new() -> Self {
        Self { old: Vec::new(), new: Vec::new(), is_replayed: false, final_ms: 0, has_dates: false }
    }

    fn each_difference(self, mut each: impl FnMut(u64, Option<R::Increment>, Option<R::Increment>)) {
        let counted = |list: Increments<N, R>| list.into_iter().filter(|(_, it)| *it != Default::default()).peekable();
        let (mut old, mut new) = (counted(self.old), counted(self.new));
        while let Some(at_ms) = old.peek().into_iter().chain(new.peek()).map(|&(at_ms, _)| at_ms).min() {
            let [was, is] = [&mut old, &mut new].map(|list| list.next_if(|it| it.0 == at_ms).map(|(_, it)| it));
            if was != is {
                each(at_ms, was, is);
            }
        }
    }
}
