//! Follows each meter's readings in order of time, whatever their order of arrival.

mod increment;
mod meter;
mod rule_set_two;
mod sample;

use crate::formula::name_hash;
use crate::series::stamp;
use crate::{Change, Error, ExactSum, Number, PerInput, Result, RuleSet, SetAside, Updates, View, Wave};
pub(super) use increment::Increment;
pub(super) use meter::Meter;
use meter::{Marks, Visit};
pub(super) use sample::Step;
use sample::Tunings;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What is known of one meter, and how its next reading makes increments.
pub(super) trait Rule<N>: Clone + Default + PartialEq + Serialize + DeserializeOwned {
    /// The params that decide the increments.
    type Tuning: Copy + Default + PartialEq + Serialize + DeserializeOwned;
    type Increment: Number;
    /// Whether a reading between two others only moves a part of their increment.
    const IS_CUMULATIVE: bool = false;

    /// Gives each increment, and 0 for a reading that adds nothing.
    fn step(&mut self, step: Step<N, Self::Tuning>, add: &mut dyn FnMut(Increment<Self::Increment>));

    /// The time of an earlier reading that a later one can still give an increment.
    fn open_ms(&self) -> Option<u64>;

    /// A reading's increment, if it depends on no other reading.
    fn alone(_tuning: Self::Tuning, _value: N) -> Option<Self::Increment> {
        None
    }

    /// By rule set two, new params hold for the readings so far too.
    fn retune(&mut self, _tuning: Self::Tuning) {}

    /// Forgets what it has noted for [`skip`](Self::skip).
    fn begin_stretch(&mut self) {}

    /// A stretch of readings led from `was` to `end`. Gives where it leads from this state, if it surely makes the
    /// same increments.
    fn skip(&self, _was: &Self, _end: &Self) -> Option<Self> {
        None
    }
}

/// The params of a `register` or an `energy`, whose increments follow a `T`.
pub trait Metering<T>: Default + DeserializeOwned + Send + Sync + 'static {
    fn tuning(&self) -> T;

    /// Whether it goes on without a reading that is older than all it remembers.
    fn leaves_out_forgotten(&self) -> bool {
        false
    }
}

/// A meter is one key of one input.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Meters<N: Number, R: Rule<N>> {
    pub total: <R::Increment as Number>::Sum,
    pub inputs: PerInput<Metered<N, R>>,
    pub aside: SetAside,
    tunings: Tunings<R::Tuning>,
    /// How many meters share the reactor's room. It is counted anew when it is 0.
    count: usize,
    /// The time of a reading that it could not count. While there is one, the total is unknown.
    unknown_ms: Option<u64>,
}

/// The meters of one input.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Metered<N: Number, R: Rule<N>> {
    pub meters: BTreeMap<u64, Meter<N, R>>,
    marks: Marks<R>,
}

impl<N: Number, R: Rule<N>> Meters<N, R> {
    pub fn of(total: <R::Increment as Number>::Sum, meters: PerInput<BTreeMap<u64, Meter<N, R>>>) -> Self {
        let inputs = meters.map(|meters| Metered { meters, marks: Marks::default() });
        Self { total, inputs, aside: SetAside::default(), tunings: Tunings::default(), count: 0, unknown_ms: None }
    }

    pub fn react<P: Metering<R::Tuning>>(
        &mut self,
        inputs: &View<Updates<N>>,
        wave: &mut Wave<P>,
    ) -> Result<R::Increment> {
        if wave.rule_set() == RuleSet::Two {
            self.take_by_rule_set_two(inputs, wave);
        } else {
            let is_retuned = self.tunings.follow(wave.params().tuning(), wave);
            self.take(inputs, is_retuned, wave);
        }
        self.unknown_ms.take_if(|_| wave.params().leaves_out_forgotten());
        if let Some(at_ms) = self.unknown_ms {
            return Err(Error::left_out(at_ms));
        }
        inputs.check()?;
        self.total.get()
    }

    fn take<P>(&mut self, inputs: &View<Updates<N>>, is_retuned: bool, wave: &mut Wave<P>) {
        let joined = self.inputs.joined(inputs, wave);
        let all = self.inputs.of(inputs, wave);
        for input in joined {
            for recent in input.recent().chunk_by(|one, next| one.key == next.key) {
                all[input.index()].meters.insert(recent[0].key, Meter::joining(recent, &self.tunings, wave.time_ms()));
            }
        }
        if wave.inputs_are_new() || self.count == 0 {
            self.count = all.iter().map(|input| input.meters.len()).sum();
        }
        for input in inputs.iter().take_while(|_| is_retuned).chain(inputs.changed().take_while(|_| !is_retuned)) {
            let (Metered { meters, marks }, mut visits) = (&mut all[input.index()], BTreeMap::new());
            for (&id, meter) in meters.iter_mut().take_while(|_| is_retuned) {
                let mut visit = Visit::default();
                meter.retune(&mut visit, wave.clock_ms(), &self.tunings);
                visits.extend(visit.is_late.then_some(((id, id ^ meter.via), visit)));
            }
            for change in input.changes() {
                let meter = meters.entry(change.meter()).or_insert_with(|| {
                    self.count += 1;
                    Meter::default()
                });
                if R::IS_CUMULATIVE && change.at_ms.is_some_and(|at_ms| meter.was_counted_elsewhere(at_ms)) {
                    continue;
                }
                let visit = visits.entry((change.meter(), change.key)).or_insert_with(Visit::default);
                visit.has_dates |= change.at_ms.is_some();
                visit.heard = visit.heard.max((change.old.is_none(), change.at_ms.unwrap_or(wave.clock_ms())));
                meter.via = change.via;
                let Some(at_ms) = change.at_ms.filter(|_| stamp(change.at_ms, 0) < meter.base_stamp) else {
                    meter.take(visit, change, &self.tunings, wave);
                    continue;
                };
                let (tuning, value) = (self.tunings.as_of(at_ms), change.new.or(change.old).unwrap_or_default());
                if R::alone(tuning, value).is_none() {
                    wave.set_aside(&mut self.aside, change.key, at_ms, value);
                    self.unknown_ms.get_or_insert(at_ms);
                }
                let increment = |value: Option<N>| Some(Increment::new(at_ms, R::alone(tuning, value?)?));
                visit.old.extend(increment(change.old));
                visit.new.extend(increment(change.new));
            }
            for ((id, key), mut visit) in visits {
                let meter = meters.get_mut(&id).expect("it was visited");
                meter.follow(&mut visit, id, marks, &self.tunings);
                let report = wave.moment.reports_are_read.then(|| meter.report(&visit, id, marks, &self.tunings));
                let loose_max = meter.loose_min().max(wave.room() / self.count);
                let final_ms = meter.forget(visit.final_ms, wave.time_ms(), loose_max, &self.tunings);
                let (final_ms, via) = (final_ms.min(wave.clock_ms()), id ^ key ^ name_hash(input.name()));
                // Clocks that were set back make times fall.
                [&mut visit.old, &mut visit.new].into_iter().for_each(|list| list.sort_by_key(|it| it.at_ms));
                visit.pass_on(&mut self.total, wave.clock_ms(), (key, via), final_ms, wave);
                report.into_iter().for_each(|report| wave.pass_on(Change { key, via, ..report }));
            }
        }
        self.note_moved(inputs, wave);
    }

    /// It has forgotten the meters that it lost, so it cannot follow their corrections. Nor can it tell its own part of
    /// the correction of a reading from which it took a meter over.
    fn note_moved<P>(&mut self, inputs: &View<Updates<N>>, wave: &mut Wave<P>) {
        for (amend, change) in inputs.amends() {
            let at_ms = change.at_ms.unwrap_or(wave.clock_ms());
            let is_revised = |meter: &Meter<N, R>| {
                meter.joined_stamp > 0 && !(R::IS_CUMULATIVE && meter.was_counted_elsewhere(at_ms))
            };
            let mut listed = inputs.changed().filter(|input| input.name() == &*amend.input);
            let all = self.inputs.states_mut();
            if !amend.is_undoing || listed.any(|it| all[it.index()].meters.get(&change.meter()).is_some_and(is_revised))
            {
                let value = if amend.is_undoing { change.old.or(change.new) } else { change.new.or(change.old) };
                wave.set_aside(&mut self.aside, change.key, at_ms, value.unwrap_or_default());
                self.unknown_ms.get_or_insert(at_ms);
            }
        }
    }
}
