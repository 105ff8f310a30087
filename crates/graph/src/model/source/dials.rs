//! The estimates of a dial that its next actual reading contradicts. They are ahead of it, and do not count.

use super::logbook::{FactIntake, Logbook};
use super::overlaps::counted;
use super::ranking::is_actual;
use crate::storage::store::{Datum, Direction};
use crate::types::piece::Scalar;
use crate::types::quality::Grade;
use crate::{Cause, Graph, RuleSet, SignalId, Tracking};
use itertools::Itertools;
use serde::Serialize;
use std::ops::Range;

/// How a source's registers read it. If they differ, it has what any of them has.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct DialRules {
    rollover: Option<i64>,
    is_net: bool,
    pub no_meter: Option<i64>,
}

/// The times of one key that the open wave has changed.
pub(super) struct Turned {
    times: Range<u64>,
    /// The estimates before them may have another next reading.
    reaches_back: bool,
}

impl DialRules {
    /// `None` if it has none, and before version 7.
    pub fn of(graph: &Graph, source: SignalId) -> Option<Self> {
        let trackings = if graph.rule_set() >= RuleSet::Seven { graph.tracks(source) } else { &[] };
        let dials = trackings.iter().filter_map(|of| match *of {
            Tracking::Dial { rollover, is_net, no_meter, .. } => Some(Self { rollover, is_net, no_meter }),
            _ => None,
        });
        dials.reduce(|one, other| Self {
            rollover: one.rollover.max(other.rollover),
            is_net: one.is_net || other.is_net,
            no_meter: one.no_meter.max(other.no_meter),
        })
    }

    pub fn is_removal(self, reading: &Datum) -> bool {
        self.no_meter.is_some_and(|code| number(reading).is_some_and(|it| it.to_float() == code as f64))
    }

    /// `None` if the dial cannot show it.
    fn shown(self, reading: &Datum) -> Option<Scalar> {
        number(reading).filter(|it| self.rollover.is_none_or(|all| (0.0..all as f64).contains(&it.to_float())))
    }

    /// Whether the estimates before it answer to no later reading. A dial at 0 may be blank.
    fn is_bound(self, reading: &Datum) -> bool {
        let is_read = || is_actual(reading) && self.shown(reading).is_some_and(|it| it.to_float() != 0.0);
        reading.count > 0 && (self.is_removal(reading) || is_read())
    }

    fn contradicts(self, bound: &Datum, estimate: &Datum) -> bool {
        let lead = match (self.shown(estimate), self.shown(bound)) {
            _ if self.is_net || self.is_removal(bound) => return false,
            (Some(Scalar::Int(estimate)), Some(Scalar::Int(actual))) => {
                (i128::from(estimate) - i128::from(actual)) as f64
            }
            (Some(estimate), Some(actual)) => estimate.to_float() - actual.to_float(),
            _ => return false,
        };
        self.rollover.map_or(lead > 0.0, |all| lead != 0.0 && 2.0 * lead.rem_euclid(all as f64) < all as f64)
    }
}

fn number(reading: &Datum) -> Option<Scalar> {
    Scalar::of_value(reading.value.as_ref()?)
}

impl Logbook {
    /// Whether an actual reading of these times may be the next after an estimate.
    #[inline]
    pub(super) fn is_near_estimates(&self, key: u64, times: Range<u64>) -> bool {
        let estimated = self.unshown.as_ref().and_then(|it| it.estimated.get(key));
        estimated.is_some_and(|(first_ms, last_ms)| first_ms < times.end && times.start <= last_ms)
    }

    /// Stores a reading as it is ranked, in place of the `old` one, and makes the change.
    #[inline]
    pub(super) fn show(&mut self, old: Option<&Datum>, mut new: Datum, final_ms: u64, intake: &mut FactIntake) {
        if let Some(dial) = intake.rules.dial.filter(|_| !is_actual(&new) || self.unshown.is_some()) {
            self.note_turn(dial, old, &mut new);
        }
        intake.replace(old, &new, final_ms);
        match old {
            Some(old) if *old == new => {}
            Some(_) => self.series.dated.replace(new),
            None => self.insert_reading(new),
        }
    }

    /// An estimate that was contradicted stays so until the end of the wave's writes.
    #[inline(never)]
    fn note_turn(&mut self, dial: DialRules, old: Option<&Datum>, new: &mut Datum) {
        let is_estimate = new.count > 0 && !is_actual(new);
        if is_estimate {
            let is_contradicted = old.is_some_and(|old| old.grade() == Grade::Contradicted) && !dial.is_removal(new);
            new.set_grade(if is_contradicted { Grade::Contradicted } else { Grade::OfDial });
            new.count = (!is_contradicted).into();
        }
        let times = new.time_ms..new.time_ms + 1;
        let reaches_back = old.is_some_and(|old| dial.is_bound(old)) || dial.is_bound(new);
        if old != Some(new) && (is_estimate || (reaches_back && self.is_near_estimates(new.key, times.clone()))) {
            self.turn(new.key, times, reaches_back);
        }
    }

    pub(super) fn turn(&mut self, key: u64, times: Range<u64>, reaches_back: bool) {
        let turned = self.unshown().turned.entry(key).or_insert(Turned { times: times.clone(), reaches_back });
        turned.times = turned.times.start.min(times.start)..turned.times.end.max(times.end);
        turned.reaches_back |= reaches_back;
    }

    /// Comes after a wave's writes.
    pub(super) fn settle_dials(&mut self, intake: &mut FactIntake) {
        while let Some(((key, turned), dial)) =
            self.unshown.as_mut().and_then(|it| it.turned.pop_first()).zip(intake.rules.dial)
        {
            self.settle_dial(dial, key, turned, intake);
        }
    }

    fn settle_dial(
        &mut self,
        dial: DialRules,
        key: u64,
        Turned { times, reaches_back }: Turned,
        intake: &mut FactIntake,
    ) {
        let (store, head) = (&self.series.dated, self.series.dated.head(key));
        let mut bound = store.range((key, head), times.end..=u64::MAX, Direction::Rising).find(|it| dial.is_bound(it));
        let end_ms = bound.as_ref().map_or(u64::MAX, |it| it.time_ms);
        let first_ms = if reaches_back { 0 } else { times.start };
        let readings = store.range((key, head), first_ms..=end_ms - 1, Direction::Falling);
        let whole_from_ms = self.series.whole_from_ms(key);
        let (mut judged, mut estimated) = (Vec::new(), None::<(u64, u64)>);
        for reading in readings.take_while_inclusive(|it| it.time_ms >= times.start || !dial.is_bound(it)) {
            if dial.is_bound(&reading) {
                bound = Some(reading);
            } else if matches!(reading.grade(), Grade::OfDial | Grade::Contradicted) {
                let bound_ms = bound.as_ref().map_or(u64::MAX, |it| it.time_ms);
                estimated = Some((reading.time_ms, estimated.map_or(bound_ms, |(_, last_ms)| last_ms)));
                let counts = !bound.as_ref().is_some_and(|bound| dial.contradicts(bound, &reading));
                // Beyond an undated update that is no longer kept, no reading is its next.
                let is_cut_off = reading.time_ms < whole_from_ms && whole_from_ms <= bound_ms;
                let is_final = reading.time_ms < head.horizon_ms() || is_cut_off;
                judged.extend((counts != (reading.count > 0) && !is_final).then_some(reading));
            }
        }
        let known = self.unshown().estimated.get(key);
        let now = match (known, estimated) {
            (Some((first_ms, last_ms)), Some(own)) => {
                Some((first_ms.min(own.0), if last_ms > end_ms { last_ms } else { own.1 }))
            }
            (Some((first_ms, last_ms)), None) if reaches_back && last_ms <= end_ms => {
                Some((first_ms, bound.map_or(0, |it| it.time_ms).min(last_ms)))
            }
            (known, own) => known.or(own),
        };
        now.filter(|_| now != known).into_iter().for_each(|now| _ = self.unshown().estimated.insert(key, now));
        for old in judged.iter().rev() {
            let mut new = Datum { count: counted(old).is_none().into(), ..old.clone() };
            new.set_grade(if new.count > 0 { Grade::OfDial } else { Grade::Contradicted });
            if new.count == 0 {
                self.set_aside(&new, new.until_ms().map_or(Cause::Overlap, Cause::OverlapUntil), intake);
            }
            intake.replace(Some(old), &new, head.horizon_ms());
            self.series.dated.replace(new);
        }
    }
}
