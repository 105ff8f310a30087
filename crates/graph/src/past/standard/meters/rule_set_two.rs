//! The waves of [`RuleSet::Two`](crate::RuleSet::Two), in which a late sample has all of its meter's gone through again
//! by the present params, and the state that format 2 saved.

use super::meter::{Increments, MeterMarks, MeterVisit, OldMeter, STRETCH, mark};
use super::sample::{OldSample, SampleOrigin, Tunings};
use super::{Metering, OldMetered, OldMeters, OldRule};
use crate::past::series::stamp;
use crate::types::hashes::name_hash;
use crate::{Change, Number, PerInput, SetAside, Table, Updates, View, Wave};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

/// Of a meter's updates without identity, before and after it has had one with.
const LOOSE_MAX: [usize; 2] = [8, 256];

/// [`OldMeters`] whose rule has the fields `F`, and whose total is an `S`.
#[derive(Deserialize)]
#[serde(bound = "S: DeserializeOwned, F: DeserializeOwned")]
pub(in crate::past::standard) struct Format2<N: Number, S, F>(S, PerInput<BTreeMap<u64, SavedMeter<N, F>>>, SetAside);

type SavedMeter<N, F> = (F, u64, Table<(u64, u32), OldSample<N>>, F, usize, bool);

impl<N: Number, R: OldRule<N>> OldMeters<N, R> {
    pub fn of_format_2<F: Clone>(saved: Format2<N, <R::Increment as Number>::Sum, F>, rule: fn(F) -> R) -> Self {
        let Format2(total, meters, aside) = saved;
        let meter = |(id, (base, base_stamp, samples, head, loose, has_had_dates))| {
            (
                id,
                OldMeter {
                    base: rule(base),
                    base_stamp,
                    samples,
                    head: rule(head),
                    loose,
                    has_had_dates,
                    ..OldMeter::default()
                },
            )
        };
        Self { aside, ..Self::of(total, meters.map(|meters| meters.into_iter().map(meter).collect())) }
    }

    /// Makes these the params of all samples, and marks the meters' states by them.
    pub fn retune_by_rule_set_two(&mut self, tuning: R::Tuning) {
        self.tunings = Tunings::only(tuning);
        for OldMetered { meters, marks, .. } in self.inputs.states_mut() {
            *marks = MeterMarks::default();
            for (&id, meter) in meters {
                [&mut meter.base, &mut meter.head].into_iter().for_each(|state| state.retune(tuning));
                mark_anew(meter, id, marks, &self.tunings);
            }
        }
    }

    pub(super) fn take_by_rule_set_two<P: Metering<R::Tuning>>(
        &mut self,
        inputs: &View<Updates<N>>,
        wave: &mut Wave<P>,
    ) {
        if self.tunings.last() != Some(wave.params().tuning()) {
            self.retune_by_rule_set_two(wave.params().tuning());
        }
        let (all, by, now_ms) = (self.inputs.of(inputs, wave), &self.tunings, wave.time_ms());
        for input in inputs.changed() {
            let (OldMetered { meters, marks, .. }, mut visits) = (&mut all[input.index()], BTreeMap::new());
            for change in input.changes() {
                let meter = meters.entry(change.meter()).or_default();
                match (change.at_ms, change.new.or(change.old)) {
                    (Some(at_ms), Some(value)) if stamp(change.at_ms, 0) < meter.base_stamp => {
                        wave.set_aside(&mut self.aside, change.key, at_ms, value);
                    }
                    _ => take(meter, visits.entry((change.meter(), change.key)).or_default(), change, by, now_ms),
                }
            }
            for ((id, key), mut visit) in visits {
                let meter = meters.get_mut(&id).expect("it was visited");
                if visit.is_late {
                    (meter.head, visit.new) = replay(meter, by);
                    mark_anew(meter, id, marks, by);
                }
                let final_ms = meter.forget(visit.final_ms, now_ms, LOOSE_MAX[usize::from(meter.has_had_dates)], by);
                visit.pass_on(&mut self.total, now_ms, (key, id ^ key ^ name_hash(input.name())), final_ms, wave);
            }
        }
    }
}

fn take<N: Number, R: OldRule<N>>(
    meter: &mut OldMeter<N, R>,
    visit: &mut MeterVisit<N, R>,
    change: Change<N>,
    by: &Tunings<R::Tuning>,
    now_ms: u64,
) {
    let (stamp, has_identity) = (stamp(change.at_ms, now_ms), change.final_ms != u64::MAX && change.at_ms.is_some());
    visit.has_dates |= change.at_ms.is_some();
    if has_identity {
        (visit.final_ms, meter.has_had_dates) = (change.final_ms, true);
    }
    let is_late = meter.samples.last_key().is_some_and(|(newest, _)| newest > stamp);
    if (is_late || change.old.is_some()) && !visit.is_late {
        // The increments so far, less those of this wave, which nobody has been told.
        visit.old = replay(meter, by).1;
        visit.old.truncate(visit.old.len().saturating_sub(visit.new.len()));
        visit.is_late = true;
    }
    if change.old.is_some()
        && let Some((place, sample)) = meter.samples.at_or_before((stamp, u32::MAX))
        && place.0 == stamp
        && sample.origin.has_identity()
    {
        meter.samples.remove(place);
    }
    let Some(value) = change.new else { return };
    let origin = if has_identity { SampleOrigin::ReadingByRuleSetTwo } else { SampleOrigin::LooseByRuleSetTwo };
    meter.samples.push(stamp, OldSample { origin, value });
    meter.loose += usize::from(!has_identity);
    if !visit.is_late {
        meter.head.step(by.step(stamp, OldSample { origin, value }), &mut |it| visit.new.push(it));
        meter.tail.1 += 1;
    }
}

/// Gives a meter the marks that later rules start from, so that their first late sample costs no more than any other.
fn mark_anew<N: Number, R: OldRule<N>>(
    meter: &mut OldMeter<N, R>,
    id: u64,
    marks: &mut MeterMarks<R>,
    by: &Tunings<R::Tuning>,
) {
    let unmark = |marks: &mut MeterMarks<R>| {
        let keys: Vec<_> = marks.range((id, 0)..=(id, u64::MAX)).map(|(key, _)| key).collect();
        keys.into_iter().for_each(|key| marks.remove_held(key));
    };
    unmark(marks);
    let (mut state, mut tail, mut last_stamp) = (meter.base.clone(), (0, 0), 0);
    for ((stamp, _), sample) in meter.samples.iter() {
        if stamp > std::mem::replace(&mut last_stamp, stamp) && tail.1 >= STRETCH {
            mark(marks, (id, stamp), &mut state);
            tail = (stamp, 0);
        }
        state.step(by.step(stamp, sample), &mut |_| {});
        tail.1 += 1;
    }
    let mut ends = [state.clone(), meter.head.clone()];
    ends.iter_mut().for_each(R::begin_stretch);
    if ends[0] == ends[1] {
        (meter.head, meter.tail) = (state, tail);
    } else {
        // Its samples were counted by other params, and these do not lead to the state that it has.
        unmark(marks);
        meter.tail = (0, tail.1);
    }
}

fn replay<N: Number, R: OldRule<N>>(meter: &OldMeter<N, R>, by: &Tunings<R::Tuning>) -> (R, Increments<N, R>) {
    let (mut state, mut increments) = (meter.base.clone(), Vec::new());
    for ((stamp, _), sample) in meter.samples.iter() {
        state.step(by.step(stamp, sample), &mut |it| increments.push(it));
    }
    (state, increments)
}
