//! The facts that an edit needs, and whether the signals still have them.

use super::chronicle::Amendment;
use super::steps::Steps;
use super::{Dated, Era, PriceForm, Settlement};
use crate::error::excerpt;
use crate::{Feed, Graph, GraphError, SignalId, SignalState, WaveTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a signal's state tells of its past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub has_updates: bool,
    /// Its updates, and the amounts of its tracks, can be told again from this time on.
    pub from_ms: u64,
    /// A source's undated updates all lie before this time.
    pub undated_until_ms: u64,
}

impl Kept {
    /// What two parts of a signal tell together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let from_ms = [self, other].iter().filter(|it| it.has_updates).map(|it| it.from_ms).max().unwrap_or(0);
        Self {
            has_updates: self.has_updates || other.has_updates,
            from_ms,
            undated_until_ms: self.undated_until_ms.max(other.undated_until_ms),
        }
    }
}

/// A reactor cannot be worked out anew from a time without something.
struct Need {
    reactor: SignalId,
    from_ms: u64,
    of: Needed,
}

#[derive(Clone, Copy)]
enum Needed {
    /// What this signal keeps.
    Kept(SignalId),
    /// Its updates, which nothing keeps.
    Unkept(SignalId),
    /// The values of a price in the waves.
    Waves(SignalId),
    /// The amounts of this signal of the old graph, which the edit removes.
    Removed(SignalId),
    /// How it counted this input, which an earlier release may have changed unrecorded until that time.
    Untraced(SignalId, u64),
    /// What no state has, for this reason.
    Unknowable(&'static str),
}

const OWN_KIND: &str = "it is of your own kind, whose past cannot be worked out again";
const REMOVED_INPUT: &str = "an input that it had then has been removed";
const REMOVED_PRICE: &str = "its price of that time needs a signal that has been removed";
const BY_WAVES: &str = "it is a price that goes by the waves, whose past values stand";

impl Graph {
    /// The signals of the `old` graph whose [`Kept`] it takes to [judge](Self::judge) the latest edit, rising.
    #[doc(hidden)]
    pub fn asked(&self, old: &Graph) -> Vec<SignalId> {
        let mut asked = self.maybe_unused();
        self.each_need(|Need { of, .. }| {
            if let Needed::Kept(id) | Needed::Unkept(id) | Needed::Waves(id) | Needed::Untraced(id, _) = of {
                asked.extend(self.predecessor(id, old));
            }
        });
        asked.into_iter().collect()
    }

    /// Refuses the latest edit if it needs facts from before `clock_ms` that are not kept. Gives [`Settlement::unused`].
    #[doc(hidden)]
    pub fn judge(
        &self,
        old: &Graph,
        clock_ms: u64,
        kept: impl Fn(SignalId) -> Kept,
    ) -> Result<Vec<SignalId>, GraphError> {
        let mut refusal = self.parted_ids().find(|&id| self.has_lost_a_mapping(id)).map(|id| {
            let problem = "a late reading would have no group without its former mapping: keep that source, \
                           or first let the new one hold for all times, with from_ms 0";
            GraphError::about(self.role(id), self.name(id), problem)
        });
        self.each_need(|need| {
            if refusal.is_none() && need.from_ms < clock_ms {
                refusal = self.lack(old, &need, &kept).map(|lack| {
                    let problem = format!("the edit cannot hold from {}, as {lack}", date(need.from_ms));
                    GraphError::about(self.role(need.reactor), self.name(need.reactor), problem)
                });
            }
        });
        refusal.map_or_else(|| Ok(self.maybe_unused().into_iter().filter(|&was| !kept(was).has_updates).collect()), Err)
    }

    /// Does what a leader does between the `old` graph's last wave and this one's first. `saved` gives the old states.
    #[doc(hidden)]
    pub fn settle_by(
        &self,
        wave: u64,
        time: impl Into<WaveTime>,
        old: &Graph,
        mut saved: impl FnMut(SignalId) -> Option<SignalState>,
    ) -> Result<(), GraphError> {
        let mut of_unit = |id| saved(id).map(|state| old.kept(id, &state)).unwrap_or_default();
        let ask = |was| (was, old.holders_of(was).map(&mut of_unit).reduce(Kept::and).unwrap_or_default());
        let kept = BTreeMap::from_iter(self.asked(old).into_iter().map(ask));
        let time = time.into();
        let unused = self.judge(old, time.clock_ms(), |was| kept[&was])?;
        self.settle(Settlement { wave, clock_ms: time.clock_ms(), time_ms: time.time_ms, unused });
        Ok(())
    }

    /// Whether it groups the amounts of some time by a source that is gone.
    fn has_lost_a_mapping(&self, id: SignalId) -> bool {
        let is_gone = |(_, mapping): &(u64, SignalId)| mapping.index() >= self.len();
        self.gathers(id)
            && self.space(id).is_some()
            && self.is_total(id)
            && self.dated().prices(id, 0).iter().any(is_gone)
    }

    /// The old signals for which it matters whether they have had an update.
    fn maybe_unused(&self) -> BTreeSet<SignalId> {
        let mut signals = BTreeSet::new();
        for amendment in self.dates.annals.amendments.values() {
            signals.extend(amendment.removed.iter().map(|&(was, _)| was));
            signals.extend(amendment.prices_hold.condition());
            signals.extend(amendment.seats.iter().filter_map(|reseating| reseating.timeless.condition()));
        }
        signals
    }

    /// Says what is lacking, and what to do.
    fn lack(&self, old: &Graph, need: &Need, kept: &impl Fn(SignalId) -> Kept) -> Option<String> {
        const UNDATED: &str = "make it without a date";
        let (name, kept_of) = (|id| excerpt(self.name(id)), |id| self.predecessor(id, old).map(kept));
        match need.of {
            Needed::Waves(id) if kept_of(id).is_none() => {
                Some(format!("its price {:?} goes by the waves, and has been in none: {UNDATED}", name(id)))
            }
            Needed::Kept(id) | Needed::Waves(id) => {
                let Kept { from_ms, undated_until_ms, .. } = kept_of(id).filter(|it| it.has_updates)?;
                // The edit may itself end the keeping of those.
                let from_ms = if self.keeps_undated(id) { from_ms } else { from_ms.max(undated_until_ms) };
                (from_ms > need.from_ms).then_some(())?;
                let remedy = match from_ms {
                    ..=crate::limits::AT_MS_MAX => format!("date it {} or later", date(from_ms)),
                    _ => UNDATED.to_owned(),
                };
                Some(format!("{:?} has forgotten updates of that time: {remedy}", name(id)))
            }
            Needed::Unkept(id) => {
                let lack = format!("the past updates of its input {:?} are not kept: {UNDATED}", name(id));
                kept_of(id)?.has_updates.then_some(lack)
            }
            Needed::Removed(was) => kept(was).has_updates.then(|| {
                let name = excerpt(old.name(was));
                format!("that needs the past of {name:?}: disconnect that first, and remove it in a later edit")
            }),
            Needed::Untraced(id, until_ms) => {
                let lack =
                    format!("an earlier release may have changed how it counted {:?}, and kept no record", name(id));
                let has_counted = self.predecessor(need.reactor, old).is_some() && kept_of(id)?.has_updates;
                has_counted.then(|| format!("{lack}: date it {} or later", date(until_ms)))
            }
            Needed::Unknowable(reason) => Some(format!("{reason}: {UNDATED}")),
        }
    }

    fn each_need(&self, mut each: impl FnMut(Need)) {
        let Some(date_ms) = self.edited_from_ms() else { return };
        let (dated, mut forms) = (self.dated_in(Era::Unsettled), <[BTreeMap<_, _>; 2]>::default());
        let untraced_ms = self.upgrade().map_or(0, |upgrade| upgrade.untraced_ms);
        for (&reactor, restated) in &dated.restating().restated {
            let mut need = |from_ms, of| each(Need { reactor, from_ms, of });
            let amendment = self.dates.annals.amendments.get(&reactor).filter(|it| !it.goes_by_the_wave);
            let remeasured_ms = amendment.and_then(|it| it.measure.as_ref()).map(|_| date_ms);
            let all_ms = dated.restating().recounted.get(&reactor).copied().into_iter().chain(remeasured_ms).min();
            let first_ms = restated.iter().map(|&(_, from_ms)| from_ms).min();
            if self.has_own_kind(reactor) {
                first_ms.into_iter().chain(all_ms).for_each(|from_ms| need(from_ms, Needed::Unknowable(OWN_KIND)));
            }
            if amendment.is_some_and(|it| it.definition.is_some()) && self.is_price(reactor) {
                let own_forms = dated.forms(reactor);
                for (from_ms, ..) in own_forms.stretches().filter(|it| it.1 > date_ms && *it.2 == PriceForm::ByWaves) {
                    need(from_ms.max(date_ms), Needed::Unknowable(BY_WAVES));
                }
            }
            if !self.takes_amounts(reactor) {
                continue;
            }
            let removed = amendment.into_iter().flat_map(|it| &it.removed).filter(|(_, until_ms)| date_ms < *until_ms);
            removed.for_each(|&(was, _)| need(date_ms, Needed::Removed(was)));
            if let Some(from_ms) = all_ms.filter(|&it| it < self.dated_before().removed_until_ms(reactor)) {
                need(from_ms, Needed::Unknowable(REMOVED_INPUT));
            }
            for &(input, from_ms) in restated {
                let is_reseated = |it: &Amendment| it.seats.binary_search_by_key(&input, |it| it.input).is_ok();
                if from_ms < untraced_ms && amendment.is_some_and(|it| it.measure.is_some() || is_reseated(it)) {
                    need(from_ms, Needed::Untraced(input, untraced_ms));
                }
                if self.is_source(input) || self.is_tracking(reactor) {
                    need(from_ms, Needed::Kept(input));
                } else if self.feed(reactor, input) == Feed::Values {
                    need(from_ms, Needed::Unkept(input));
                }
            }
            for (side, forms) in [self.dated_before(), dated].into_iter().zip(&mut forms) {
                first_ms.into_iter().for_each(|from_ms| side.each_price_need(reactor, from_ms, forms, &mut need));
            }
        }
    }
}

impl Dated<'_> {
    /// What it takes to price the reactor's amounts from a time on. `known` has the forms that were worked out.
    fn each_price_need(
        self,
        reactor: SignalId,
        first_ms: u64,
        known: &mut BTreeMap<SignalId, Steps<PriceForm>>,
        need: &mut impl FnMut(u64, Needed),
    ) {
        for (begin_ms, end_ms, prices) in self.all_prices(reactor).by(self.axis).stretches() {
            for &price in prices {
                let forms = known.entry(price).or_insert_with(|| self.forms(price)).clone();
                for (from_ms, until_ms, form) in forms.stretches() {
                    let from_ms = from_ms.max(begin_ms).max(first_ms);
                    match form {
                        _ if from_ms >= until_ms.min(end_ms) => {}
                        PriceForm::Formula(_) => {
                            form.sources().for_each(|id| need(from_ms, Needed::Kept(id)));
                            form.lookups().for_each(|lookup| self.each_price_need(lookup, from_ms, known, need));
                        }
                        PriceForm::ByWaves => need(from_ms, Needed::Waves(price)),
                        // Nothing was priced by a price that was never known.
                        PriceForm::Forgotten if self.graph.part_name(price).is_empty() => {}
                        PriceForm::Forgotten => need(from_ms, Needed::Unknowable(REMOVED_PRICE)),
                    }
                }
            }
        }
    }
}

pub(super) fn date(at_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or(jiff::Timestamp::MAX)
}
