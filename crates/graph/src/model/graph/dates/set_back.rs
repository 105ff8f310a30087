//! Edits while the clocks are set back.
//!
//! An edit without a date holds from the clocks, and so before what earlier waves have counted. It counts that anew, or is
//! refused. A date after wave time needs nothing of the past.

use super::needs::{Kept, Need, Needed, date};
use super::steps::DatedSteps;
use super::{Era, Judgement, PriceForm, Settlement, UNLISTED};
use crate::limits::DUE_LEAD_MS;
use crate::types::calendar::QUARTER_HOUR_MS;
use crate::{Graph, SignalId, Sort, WaveTime};
use std::collections::{BTreeMap, BTreeSet};

/// Time enough to make the edit again before wave time reaches the advised date.
const ADVICE_LEAD_MS: u64 = 120_000;

/// The updates that stand in an edit's way.
#[derive(Clone, Copy)]
pub(super) enum Hindering {
    Forgotten,
    ForgottenDated,
    Dated,
    Undated,
    /// Readings that lie further ahead than live ones do.
    Early,
    /// The changes of a price that goes by the waves, from before its record begins.
    Unrecorded,
    /// Those that a source did not keep, as long as it was no price or mapping.
    Unkept,
}

/// What to do about an edit that cannot hold from the clocks.
pub(super) fn advice(time: WaveTime) -> String {
    let later = date((time.time_ms + ADVICE_LEAD_MS).next_multiple_of(60_000));
    format!(
        "the clocks have been set back, so date it {later} or later, and remove or replace no signal before that date"
    )
}

impl Graph {
    /// The date of the parts of the latest edit that hold from its moment. Any date from the clocks up to wave time is that
    /// moment, so the edit's own chooses among those.
    pub(super) fn moment_ms(&self, time: WaveTime) -> u64 {
        self.edited_from_ms().unwrap_or(0).min(time.time_ms).max(time.clock_ms())
    }

    /// What puts the latest edit in force in this wave.
    #[doc(hidden)]
    pub fn settlement_in(&self, wave: u64, time: WaveTime, mut judgement: Judgement) -> Settlement {
        let (clock_ms, moment_ms) = (time.clock_ms(), self.moment_ms(time));
        judgement.errors.extend((clock_ms < moment_ms).then_some((UNLISTED, (clock_ms, 0)..(moment_ms, 0))));
        Settlement { wave, clock_ms, time_ms: time.time_ms, judgement }
    }

    /// Of a [need ahead](Self::each_need_ahead): from when all that it takes is there.
    pub(super) fn lacking_until_ms(&self, old: &Graph, need: &Need, kept: &impl Fn(SignalId) -> Kept) -> u64 {
        let kept_of = |id| self.predecessor(id, old).map(kept);
        let Needed::Ahead(id, hindering) = need.of else { return u64::MAX };
        // A source's value also changes with its `initial`.
        let has_changed =
            |it: &Kept| it.has_updates || (matches!(hindering, Hindering::Unrecorded) && self.is_source(id));
        let Some((was, kept)) = self.predecessor(id, old).zip(kept_of(id).filter(has_changed)) else { return 0 };
        // A track may have made dated amounts of undated updates, but only its own readers get those.
        let is_read_as_it_is = self.is_source(id)
            && !self.is_tracking(need.reactor)
            && !self.origins(self.ever_metered(need.reactor)).contains(&id);
        let forgotten_ms = kept.dated_from_ms.min(if is_read_as_it_is { kept.dated_until_ms } else { u64::MAX });
        match hindering {
            Hindering::Forgotten => self.kept_from_ms(id, kept),
            Hindering::ForgottenDated => forgotten_ms,
            Hindering::Dated => {
                let final_ms = kept_of(need.reactor).map_or(u64::MAX, |it| it.undated_until_ms);
                kept.dated_until_ms.min(final_ms).max(forgotten_ms)
            }
            Hindering::Undated if self.is_source(id) => kept.undated_until_ms,
            Hindering::Undated => u64::MAX,
            Hindering::Early if self.has_parts(id) => u64::MAX,
            Hindering::Early => kept.dated_until_ms.saturating_sub(DUE_LEAD_MS + 1),
            Hindering::Unrecorded if old.is_price_by_waves(was) => self.kept_from_ms(id, kept),
            Hindering::Unrecorded => u64::MAX,
            Hindering::Unkept if old.is_price_source(was) => 0,
            Hindering::Unkept => self.kept_from_ms(id, kept),
        }
    }

    /// A new `step_ms` holds only after a window's newest reading, so live ones would keep the old step.
    pub(super) fn each_need_of_steps(&self, old: &Graph, from_ms: u64, each: &mut impl FnMut(Need)) {
        let step = |graph: &Graph, id| graph.setup(id).params_json()["step_ms"].take();
        let windows = self.ids().skip(self.source_count()).filter(|&id| self.is_wired_by_the_wave(id));
        for (reactor, was) in windows.filter_map(|id| Some((id, self.predecessor(id, old)?))) {
            if old.params(was) != self.params(reactor) && step(old, was) != step(self, reactor) {
                let sources = self.feeding(self.ever_metered(reactor)).into_iter().filter(|&id| self.is_source(id));
                sources.for_each(|id| each(Need { reactor, from_ms, of: Needed::Ahead(id, Hindering::Early) }));
            }
        }
    }

    fn each_new_price_need(
        &self,
        reactor: SignalId,
        clock_ms: u64,
        forms: &mut BTreeMap<SignalId, DatedSteps<PriceForm>>,
        each: &mut impl FnMut(Need),
    ) {
        self.dated_in(Era::Always).each_price_need(reactor, clock_ms, forms, &mut |from_ms, of| {
            let of = match of {
                Needed::Kept(id) => Needed::Ahead(id, Hindering::Unkept),
                Needed::Waves(id) => Needed::Ahead(id, Hindering::Unrecorded),
                of => of,
            };
            each(Need { reactor, from_ms, of });
        });
    }

    /// What holds from the clocks lies before earlier waves, if those have been set back.
    pub(super) fn each_need_ahead(&self, clock_ms: u64, each: &mut impl FnMut(Need)) {
        let (dated, [mut forms, mut new_forms]) = (self.dated_in(Era::Unsettled), Default::default());
        let repriced = BTreeMap::from_iter(self.repriced(dated));
        // A price that goes by the waves before and after may still get a part that was another signal until wave time.
        let is_undated = self.edited_from_ms().is_none();
        for (reactor, _) in is_undated.then(|| self.repriced(self.dated_in(Era::Always))).into_iter().flatten() {
            if !dated.restating().restated.contains_key(&reactor) {
                self.each_new_price_need(reactor, clock_ms, &mut new_forms, each);
            }
        }
        for (&reactor, restated) in &dated.restating().restated {
            let amendment = self.dates.annals.amendments.get(&reactor);
            let goes_by_the_wave = amendment.is_some_and(|it| it.goes_by_the_wave);
            if self.edited_from_ms().is_some() && !goes_by_the_wave {
                continue;
            }
            let is_retuned = amendment.is_some_and(|it| it.measure.is_some());
            let counts_all_anew = is_retuned || dated.restating().recounted.contains_key(&reactor);
            // An input that it lost while the clocks were ahead still counts for the times up to then.
            let had = counts_all_anew.then(|| self.dated_before().wires(reactor));
            let lost = had.into_iter().flatten().filter(|wire| clock_ms < wire.until_ms && wire.until_ms < u64::MAX);
            let lost = Vec::from_iter(lost.map(|wire| wire.input));
            let inputs = Vec::from_iter(restated.iter().map(|&(input, _)| input).chain(lost.iter().copied()));
            for &id in inputs.iter().filter(|&&id| self.is_source(id) && self.has_parts(id)) {
                each(Need { reactor, from_ms: clock_ms, of: Needed::Ahead(id, Hindering::Forgotten) });
            }
            let cuts_periods_anew = is_retuned && self.setup(reactor).kind.traits.sort == Sort::Following;
            let mut need_no_undated = |inputs: Vec<SignalId>| {
                let origins = self.feeding(inputs.into_iter()).into_iter().filter(|&id| !self.is_fed(id));
                origins.for_each(|id| {
                    each(Need { reactor, from_ms: clock_ms, of: Needed::Ahead(id, Hindering::Undated) })
                });
            };
            // A mapping has one date for all amounts, so another would also take the undated ones of earlier waves.
            if self.gathers(reactor) && repriced.contains_key(&reactor) {
                need_no_undated(self.ever_metered(reactor).collect());
            }
            // A group has one sum for the readings between those amounts, and nothing tells how each of them rounds.
            if self.divides(reactor) && self.feeding(self.ever_metered(reactor)).into_iter().any(|id| self.gathers(id))
            {
                need_no_undated(inputs.clone());
            }
            // An input that was lost for readings before that time is not asked again, though its undated amounts went on.
            if cuts_periods_anew {
                let had = self.dated_before().wires(reactor).into_iter().filter(|wire| clock_ms < wire.undated.end);
                // What is asked for the time 0 must cover every other time.
                let is_left_out = |input: &SignalId| clock_ms == 0 || !inputs.contains(input);
                need_no_undated(had.map(|wire| wire.input).filter(is_left_out).collect());
            }
            self.each_new_price_need(reactor, clock_ms, &mut new_forms, each);
            if self.has_parts(reactor) {
                continue;
            }
            if self.takes_amounts(reactor) && counts_all_anew {
                let mut need = |of| each(Need { reactor, from_ms: clock_ms, of });
                let removed = amendment.into_iter().flat_map(|it| &it.removed).filter(|it| clock_ms < it.1);
                removed.for_each(|&(was, _)| need(Needed::Removed(was)));
                let until_ms = self.dated_before().removed_until_ms(reactor);
                if clock_ms < until_ms {
                    need(Needed::Gone(until_ms));
                }
            }
            let mut need = |from_ms, signals: &[SignalId], hindering| {
                let plain = signals.iter().filter(|&&id| !self.has_parts(id));
                plain.for_each(|&id| each(Need { reactor, from_ms, of: Needed::Ahead(id, hindering) }));
            };
            let origins = |inputs: &[SignalId]| {
                let (totals, own): (Vec<_>, Vec<_>) = inputs.iter().partition(|&&it| self.tells_again(reactor, it));
                [own, self.origins(totals.into_iter())].concat()
            };
            need(clock_ms, &origins(&lost), Hindering::ForgottenDated);
            let own = inputs.iter().copied().filter(|&it| self.is_source(it) || self.is_tracking(reactor));
            need(clock_ms, &Vec::from_iter(own), Hindering::ForgottenDated);
            if let Some(amendment) = amendment.filter(|_| goes_by_the_wave) {
                need(clock_ms, &origins(&inputs), Hindering::ForgottenDated);
                // It may have taken them for final.
                let had = BTreeSet::from_iter(self.dated_before().wires(reactor).into_iter().map(|wire| wire.input));
                let former = amendment.seats.iter().map(|it| it.input).filter(|it| had.contains(it));
                need(clock_ms, &origins(&Vec::from_iter(former)), Hindering::Dated);
            }
            // Undated amounts keep their wiring, but lie in the periods of their clocks. The open one runs to its end.
            if cuts_periods_anew {
                need(
                    clock_ms.div_ceil(QUARTER_HOUR_MS).saturating_mul(QUARTER_HOUR_MS),
                    &origins(&inputs),
                    Hindering::Forgotten,
                );
            }
            // It has summed those with the dated ones of their time, whose wiring changes.
            if self.divides(reactor) {
                need(clock_ms, &origins(&inputs), Hindering::Undated);
            }
            // What it takes back goes by its former prices.
            self.dated_before().each_price_need(reactor, clock_ms, &mut forms, &mut |from_ms, of| {
                if let Needed::Waves(price) = of {
                    need(from_ms, &[price], Hindering::Unrecorded);
                }
            });
        }
    }
}
