//! Follows each meter's readings in order of time, whatever their order of arrival.

mod increment;
mod meter;
mod past;
mod rule_set_two;
mod sample;
mod stays;
mod upgrade;

use crate::past::series::stamp;
use crate::standard::Metering;
use crate::{Change, Error, ExactSum, Number, PerInput, Result, RuleSet, SetAside, Updates, View, Wave};
pub(super) use increment::Increment;
pub(super) use meter::OldMeter;
use meter::{MeterMarks, MeterVisit};
pub(super) use past::{MeterPast, PastOf, read_pasts, write_pasts};
pub(super) use sample::Step;
use sample::Tunings;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What is known of one meter, and how its next reading makes increments.
pub(super) trait OldRule<N>: Clone + Default + PartialEq + Serialize + DeserializeOwned {
    /// The params that decide the increments.
    type Tuning: Copy + Default + PartialEq + Serialize + DeserializeOwned;
    type Increment: Number;
    /// Whether the params decide who counts a late reading, so that a meter takes those of its past to its next reader.
    const HANDS_OVER_TUNINGS: bool = false;
    /// Whether its state depends on the last sample alone, so that a meter takes only that to its next reader.
    const FOLLOWS_LAST_SAMPLE: bool = false;

    /// Gives each increment, and 0 for a reading that adds nothing.
    fn step(&mut self, step: Step<N, Self::Tuning>, add: &mut dyn FnMut(Increment<Self::Increment>));

    /// The time of an earlier reading that a later one can still give an increment.
    fn open_ms(&self) -> Option<u64>;

    /// A reading's increment, if it depends on no other reading.
    fn alone(_tuning: Self::Tuning, _value: N) -> Option<Self::Increment> {
        None
    }

    /// Whether this is the last value that it has believed.
    fn stands_at(&self, _value: N) -> bool {
        true
    }

    /// A start for the readings that follow some which no reactor has seen, if those before help to judge them.
    fn after_vacancy(&self) -> Option<Self> {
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

/// A meter is one key of one input.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct OldMeters<N: Number, R: OldRule<N>> {
    pub total: <R::Increment as Number>::Sum,
    pub inputs: PerInput<OldMetered<N, R>>,
    /// By the hash of its name, the [stays] of an input that have ended, oldest first.
    former: BTreeMap<u64, Vec<OldMetered<N, R>>>,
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
pub(super) struct OldMetered<N: Number, R: OldRule<N>> {
    pub meters: BTreeMap<u64, OldMeter<N, R>>,
    marks: MeterMarks<R>,
    /// Until its first change: by key, the stamps of the last undated updates that its source had lost when it joined.
    lost: BTreeMap<u64, u64>,
}

impl<N: Number, R: OldRule<N>> OldMeters<N, R> {
    pub fn of(total: <R::Increment as Number>::Sum, meters: PerInput<BTreeMap<u64, OldMeter<N, R>>>) -> Self {
        let inputs = meters.map(|meters| OldMetered { meters, ..OldMetered::default() });
        Self { total, inputs, ..Self::default() }
    }

    pub fn react<P: Metering<R::Tuning>>(
        &mut self,
        inputs: &View<Updates<N>>,
        handed: Vec<PastOf<N, R>>,
        wave: &mut Wave<P>,
    ) -> Result<R::Increment> {
        if wave.rule_set() == RuleSet::Two {
            self.take_by_rule_set_two(inputs, wave);
        } else {
            let retuned_ms = self.tunings.follow(wave.params().tuning(), wave);
            self.take(inputs, handed, retuned_ms, wave);
        }
        self.unknown_ms.take_if(|_| wave.params().leaves_out_forgotten());
        if let Some(at_ms) = self.unknown_ms {
            return Err(Error::left_out(at_ms));
        }
        inputs.check()?;
        self.total.get()
    }
}

/// One wave's work on a reactor's meters.
struct Round<'a, 'w, N: Number, R: OldRule<N>, P> {
    total: &'a mut <R::Increment as Number>::Sum,
    aside: &'a mut SetAside,
    count: &'a mut usize,
    unknown_ms: &'a mut Option<u64>,
    tunings: &'a Tunings<R::Tuning>,
    /// The date from which readings may have other params than in the last run.
    retuned_ms: Option<u64>,
    wave: &'a mut Wave<'w, P>,
}

impl<N: Number, R: OldRule<N>, P> Round<'_, '_, N, R, P> {
    /// Takes the changes of one stay of the input whose name has this hash. `has_readings` is for those of a source.
    /// Readers cannot tell it from the input's `others`, so an increment is final only if it is so in all.
    fn take(
        &mut self,
        stay: &mut OldMetered<N, R>,
        others: &[&OldMetered<N, R>],
        name: u64,
        has_readings: bool,
        changes: impl Iterator<Item = Change<N>>,
    ) {
        let (OldMetered { meters, marks, lost }, mut visits) = (stay, BTreeMap::new());
        if let Some(from_ms) = self.retuned_ms {
            for (&id, meter) in meters.iter_mut() {
                let mut visit = MeterVisit::default();
                meter.retune(&mut visit, from_ms, self.tunings);
                visits.extend(visit.is_late.then_some(((id, id ^ meter.via), visit)));
            }
        }
        for change in changes {
            lost.clear();
            let (when, corrected) = (stamp(change.at_ms, self.wave.time_ms()), change.old.filter(|_| has_readings));
            let known = meters.get(&change.meter());
            let is_forgotten = change.at_ms.is_some()
                && known.is_some_and(|it| when < it.base_stamp || (when == it.base_stamp && corrected.is_some()));
            if !is_forgotten && corrected.is_some_and(|old| !known.is_some_and(|it| it.has_reading(when, old))) {
                // The reading came before the reactor had the meter.
                continue;
            }
            if change.at_ms.is_none() && known.is_some_and(|it| when < it.base_stamp.min(it.joined_stamp)) {
                // An earlier reader has readings that are dated ahead of it.
                continue;
            }
            let meter = meters.entry(change.meter()).or_insert_with(|| {
                *self.count += 1;
                OldMeter::default()
            });
            let visit = visits.entry((change.meter(), change.key)).or_insert_with(MeterVisit::default);
            visit.has_dates |= change.at_ms.is_some();
            visit.heard = visit.heard.max((change.old.is_none(), change.at_ms.unwrap_or(self.wave.clock_ms())));
            meter.via = change.via;
            // Clocks that were ahead at a handover may have been mended.
            meter.earlier.iter_mut().for_each(|(until_ms, _)| *until_ms = self.wave.clock_ms().min(*until_ms));
            match change.at_ms.filter(|_| is_forgotten) {
                Some(at_ms) => self.take_forgotten(meter, visit, at_ms, &change),
                None => meter.take(visit, change, self.tunings, self.wave),
            }
        }
        let Self { tunings, wave, .. } = self;
        for ((id, key), mut visit) in visits {
            let meter = meters.get_mut(&id).expect("it was visited");
            meter.follow(&mut visit, id, marks, tunings);
            let is_reported = wave.moment.reports_are_read && meter.left_stamp.is_none();
            let report = is_reported.then(|| meter.report(&visit, id, marks, tunings));
            let loose_max = meter.loose_min().max(wave.room() / (*self.count).max(1));
            let final_ms = meter.forget(visit.final_ms, wave.time_ms(), loose_max, tunings);
            let final_ms = others.iter().filter_map(|it| it.meters.get(&id)?.open_from_ms()).fold(final_ms, u64::min);
            let (final_ms, via) = (final_ms.min(wave.clock_ms()), id ^ key ^ name);
            // Clocks that were set back make times fall.
            [&mut visit.old, &mut visit.new].into_iter().for_each(|list| list.sort_by_key(|it| it.at_ms));
            visit.pass_on(self.total, wave.clock_ms(), (key, via), final_ms, wave);
            report.into_iter().for_each(|report| wave.pass_on(Change { key, via, ..report }));
        }
    }

    /// A change that is dated before the samples that its meter keeps.
    fn take_forgotten(&mut self, meter: &OldMeter<N, R>, visit: &mut MeterVisit<N, R>, at_ms: u64, change: &Change<N>) {
        let (tuning, value) =
            (self.tunings.of(meter.era_at(at_ms, self.tunings)), change.new.or(change.old).unwrap_or_default());
        let is_alone = R::alone(tuning, value).is_some();
        if !meter.owns(stamp(change.at_ms, 0), is_alone && change.old.is_none()) {
            return;
        }
        if !is_alone {
            self.wave.set_aside(self.aside, change.key, at_ms, value);
            self.unknown_ms.get_or_insert(at_ms);
        }
        let increment = |value: Option<N>| Some(Increment::new(at_ms, R::alone(tuning, value?)?));
        visit.old.extend(increment(change.old));
        visit.new.extend(increment(change.new));
    }
}
