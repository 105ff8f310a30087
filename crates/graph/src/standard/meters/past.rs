//! What one reactor [hands over](crate::graph::handovers) of a meter, so that another goes on as it would have.

use super::meter::{Marks, Meter, Visit};
use super::sample::{Origin, Sample, Tunings};
use super::{Metered, Meters, Rule};
use crate::formula::name_hash;
use crate::{Number, Updates, View};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// So many samples before the last that was believed go with it, so that both reactors follow their corrections.
const EARLIER_SAMPLES: usize = 16;

/// A meter's last samples, and the state before them. Values are `N`s, the state is an `R`, and params are `T`s.
#[derive(Serialize, Deserialize)]
pub(in crate::standard) struct Past<N, R, T> {
    /// The hash of its input's name, and its number.
    meter: (u64, u64),
    /// How many places at the end of the heir's list it is for.
    places: u32,
    base: R,
    base_stamp: u64,
    has_had_dates: bool,
    via: u64,
    lag: Option<(u64, u64)>,
    samples: Vec<(u64, Origin, T, N)>,
}

pub(in crate::standard) type PastOf<N, R> = Past<N, R, <R as Rule<N>>::Tuning>;

impl<N, R, T> Past<N, R, T> {
    pub fn map<M, Q>(self, value: impl Fn(N) -> M, state: impl FnOnce(R) -> Q) -> Past<M, Q, T> {
        let Self { meter, places, base, base_stamp, has_had_dates, via, lag, samples } = self;
        let samples = samples.into_iter().map(|(stamp, origin, tuning, it)| (stamp, origin, tuning, value(it)));
        Past { meter, places, base: state(base), base_stamp, has_had_dates, via, lag, samples: samples.collect() }
    }

    fn last_stamp(&self) -> u64 {
        self.samples.last().map_or(self.base_stamp, |sample| sample.0)
    }
}

impl<N: Number, R: Rule<N>> Meters<N, R> {
    /// Of each meter of these inputs, from its last stay.
    pub fn pasts(&self, inputs: &[(u64, u32)]) -> Vec<PastOf<N, R>> {
        let (present, mut pasts) = (self.inputs.first_states(), BTreeMap::new());
        for &(name, places) in inputs {
            let former = self.former.get(&name).into_iter().flatten().rev();
            for Metered { meters, marks } in present.get(&name).map_or_else(|| former.collect(), |&stay| vec![stay]) {
                for (&id, meter) in meters {
                    pasts.entry((name, id)).or_insert_with(|| meter.past((name, id), places, marks, &self.tunings));
                }
            }
        }
        pasts.into_values().collect()
    }

    /// Puts these before the last updates of their sources, from which the new stays would else go on.
    pub(super) fn take_over(&mut self, inputs: &View<Updates<N>>, mut pasts: Vec<PastOf<N, R>>) {
        let mut places = BTreeMap::<u64, Vec<usize>>::new();
        inputs.iter().for_each(|input| places.entry(name_hash(input.name())).or_default().push(input.index()));
        pasts.sort_by_key(|past| (past.meter, std::cmp::Reverse(past.last_stamp())));
        pasts.dedup_by_key(|past| past.meter);
        for past in &pasts {
            let (name, id) = past.meter;
            for &place in places.get(&name).into_iter().flatten().rev().take(past.places as usize) {
                let Metered { meters, marks } = &mut self.inputs.states_mut()[place];
                let recent = meters.entry(id).or_default();
                *recent = Meter::after(past, recent, marks, &mut self.tunings);
            }
        }
        self.count = 0;
    }
}

impl<N: Number, R: Rule<N>> Meter<N, R> {
    fn past(&self, meter: (u64, u64), places: u32, marks: &Marks<R>, by: &Tunings<R::Tuning>) -> PastOf<N, R> {
        let (mut from, mut base) = self.mark_before(u64::MAX, meter.1, marks);
        let mut samples = Vec::from_iter(self.samples.range((from, 0)..));
        let first = loop {
            let believed = samples.iter().rposition(|(_, sample)| self.head.stands_at(sample.value));
            let first = believed.and_then(|place| place.checked_sub(EARLIER_SAMPLES));
            if first.is_some_and(|first| first > 0) || from <= self.base_stamp {
                break first.unwrap_or(0);
            }
            let to = from;
            (from, base) = self.mark_before(to - 1, meter.1, marks);
            samples.splice(..0, self.samples.range((from, 0)..(to, 0)));
        };
        let mut base_stamp = self.base_stamp;
        for ((stamp, _), sample) in samples.drain(..first) {
            base.step(by.step(stamp, sample), &mut |_| {});
            base_stamp = stamp;
        }
        let told = |((stamp, _), it): (_, Sample<N>)| (stamp, it.origin, by.step(stamp, it).tuning, it.value);
        let (&Self { has_had_dates, via, lag, .. }, samples) = (self, samples.into_iter().map(told).collect());
        Past { meter, places, base, base_stamp, has_had_dates, via, lag, samples }
    }

    /// One that goes on from a past, and from those samples of `recent` that came while nobody had the meter.
    fn after(past: &PastOf<N, R>, recent: &Self, marks: &mut Marks<R>, by: &mut Tunings<R::Tuning>) -> Self {
        let &Past { base_stamp, via, lag, .. } = past;
        let has_had_dates = past.has_had_dates || recent.has_had_dates;
        let mut meter = Self { base_stamp, has_had_dates, via, lag, ..Self::at(past.base.clone()) };
        let mut samples = Vec::new();
        for &(stamp, origin, tuning, value) in &past.samples {
            let foreign = Origin::new(by.era_with(tuning), origin.behind_ms(), origin.has_identity(), false);
            samples.push((stamp, Sample { origin: foreign.after(origin), value }));
        }
        samples.extend(recent.samples.range((past.last_stamp() + 1, 0)..).map(|((stamp, _), it)| (stamp, it)));
        meter.joined_stamp = samples.last().map_or(base_stamp, |&(stamp, _)| stamp) + 1;
        let mut visit = Visit::default();
        for (stamp, sample) in samples {
            meter.edit(&mut visit, meter.samples.next_place(stamp), None, Some(sample));
        }
        meter.follow(&mut visit, past.meter.1, marks, by);
        meter
    }
}
