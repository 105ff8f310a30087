//! The facts that an edit needs, and whether the signals still have them.

use super::chronicle::Amendment;
use super::set_back::{Hindering, advice};
use super::steps::{DatedSteps, Succession};
use super::{Dated, Era, Judgement, PriceForm, Spell, UNLISTED, Wire};
use crate::types::error::excerpt;
use crate::{Feed, Graph, GraphError, RuleSet, SignalId, Sort, WaveTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a signal's state tells of its past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub has_updates: bool,
    /// Its updates, and the amounts of its tracks, can be told again from this time on.
    pub from_ms: u64,
    /// The same for the dated ones alone.
    pub dated_from_ms: u64,
    /// A source's undated updates all lie before this time, as do the readings that a `window`, `peak` or `count` has
    /// taken for final. A reactor that adds up [levels](super::levels) tells of those here.
    pub undated_until_ms: u64,
    /// A source's dated updates lie before this.
    pub dated_until_ms: u64,
    /// When it was an error, as a plain price. Any [outages](super::outages) that it has noted follow.
    pub errors: Vec<Spell>,
    /// And its [size](super::Errors::bits).
    pub bits: u8,
}

impl Kept {
    /// What two parts of a signal tell together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let latest = |of: fn(&Self) -> u64| [&self, &other].into_iter().filter(|it| it.has_updates).map(of).max();
        Self {
            has_updates: self.has_updates || other.has_updates,
            from_ms: latest(|it| it.from_ms).unwrap_or(0),
            dated_from_ms: latest(|it| it.dated_from_ms).unwrap_or(0),
            dated_until_ms: self.dated_until_ms.max(other.dated_until_ms),
            undated_until_ms: self.undated_until_ms.max(other.undated_until_ms),
            bits: self.bits.max(other.bits),
            errors: [self.errors, other.errors].concat(),
        }
    }
}

/// A reactor cannot be worked out anew from a time without something.
pub(super) struct Need {
    pub reactor: SignalId,
    pub from_ms: u64,
    pub of: Needed,
}

#[derive(Clone, Copy)]
pub(super) enum Needed {
    /// What this signal keeps.
    Kept(SignalId),
    /// That this signal has had no such updates since the time to which the clocks have gone back.
    Ahead(SignalId, Hindering),
    /// Its updates, which nothing keeps.
    Unkept(SignalId),
    /// The values of a price in the waves.
    Waves(SignalId),
    /// The amounts of this signal of the old graph, which the edit removes.
    Removed(SignalId),
    /// Those of an input that an earlier edit has removed, which lay before this time.
    Gone(u64),
    /// How it counted this input, which an earlier release may have changed unrecorded until that time.
    Untraced(SignalId, u64),
    /// What no state has, for this reason.
    Unknowable(&'static str),
}

const OWN_KIND: &str = "it is of your own kind, whose past cannot be worked out again";
const REMOVED_PRICE: &str = "its price of that time needs a signal that has been removed";

impl Graph {
    /// The signals of the `old` graph whose [`Kept`] it takes to [judge](Self::judge) the latest edit, rising.
    #[doc(hidden)]
    pub fn asked(&self, old: &Graph) -> Vec<SignalId> {
        let mut asked = self.maybe_unused(old);
        let keyed = Vec::from_iter(asked.iter().flat_map(|&was| old.keyed_origins(was)));
        let feeding = Vec::from_iter(old.feeding(asked.iter().copied()));
        asked.extend([old.origins(asked.iter().copied()), keyed, feeding].concat());
        asked.extend(self.asked_for_outages(old));
        asked.extend(self.redated_levels(old).concat());
        asked.extend(self.asked_for_moves(old).map(|(_, was)| was));
        asked.extend(self.newly_divided(old).map(|(_, source)| source));
        asked.extend(self.dates.annals.leaving.values().map(|&(was, _)| was));
        self.each_need(old, 0, |Need { reactor, of, .. }| match of {
            Needed::Ahead(id, Hindering::Dated) => {
                asked.extend([id, reactor].into_iter().filter_map(|it| self.predecessor(it, old)))
            }
            Needed::Kept(id) | Needed::Unkept(id) | Needed::Waves(id) => asked.extend(self.predecessor(id, old)),
            Needed::Untraced(id, _) | Needed::Ahead(id, _) => asked.extend(self.predecessor(id, old)),
            Needed::Removed(_) | Needed::Gone(_) | Needed::Unknowable(_) => {}
        });
        asked.into_iter().collect()
    }

    /// Refuses the latest edit if it needs facts from before this `time` that are not kept.
    #[doc(hidden)]
    pub fn judge(
        &self,
        old: &Graph,
        time: impl Into<WaveTime>,
        kept: impl Fn(SignalId) -> Kept,
    ) -> Result<Judgement, GraphError> {
        self.check_unwired_pasts(old)?;
        let time = time.into();
        self.check_misfits(self.edited_from_ms().unwrap_or(self.moment_ms(time)))?;
        let reach_ms = |was| {
            let all = old.origins([was].into_iter()).into_iter().chain([was]);
            all.map(|id| kept(id).dated_until_ms).max().unwrap_or(0)
        };
        let mut refusal = self.parted_ids().find(|&id| self.has_lost_a_mapping(id)).map(|id| {
            let problem = "a late reading would have no group without its former mapping: keep that source, \
                           or first let the new one hold for all times, with from_ms 0";
            GraphError::about(self.role(id), self.name(id), problem)
        });
        if let Some((id, source)) = self.newly_divided(old).find(|&(_, source)| kept(source).from_ms > 0) {
            let lack = format!("its first divisor needs readings of {:?} that have expired", excerpt(old.name(source)));
            let problem = format!("{lack}: add another reactor with that divisor");
            refusal.get_or_insert(GraphError::about(self.role(id), self.name(id), problem));
        }
        let counted_until_ms = |need: &Need| {
            // A reading counts from a minute before its time.
            let ahead_ms = match need.of {
                Needed::Removed(was) => reach_ms(was),
                Needed::Gone(until_ms) => until_ms,
                _ => 0,
            };
            // Without a date, only dated amounts get another price.
            let is_priced_anew = self.edited_from_ms().is_none() && self.read_over_time(need.reactor).next().is_some();
            match need.of {
                Needed::Removed(_) if is_priced_anew => ahead_ms,
                // Of a key's updates, only those are missed that have expired.
                Needed::Ahead(id, Hindering::Forgotten) if self.has_parts(id) => {
                    let retain_ms = self.predecessor(id, old).and_then(|was| old.retain_ms(was));
                    time.time_ms.saturating_sub(retain_ms.unwrap_or(0))
                }
                _ => time.time_ms.max(time.clock_ms()).max(ahead_ms),
            }
        };
        self.each_need(old, self.moment_ms(time), |need| {
            if refusal.is_none() && need.from_ms < counted_until_ms(&need) {
                refusal = self.lack(old, &need, time, &kept).map(|lack| {
                    let problem = format!("the edit cannot hold from {}, as {lack}", date(need.from_ms));
                    GraphError::about(self.role(need.reactor), self.name(need.reactor), problem)
                });
            }
        });
        let removed = self.dates.annals.amendments.values().flat_map(|amendment| &amendment.removed);
        let removed_until_ms = BTreeSet::from_iter(removed.map(|it| it.0)).into_iter().map(reach_ms).max().unwrap_or(0);
        let errors = [self.errors_at_changes(&kept), self.judge_outages(old, &kept)].concat();
        let bits = self.dates.annals.leaving.values().map(|&(was, _)| (was, kept(was).bits)).collect();
        refusal.map_or(Ok(()), Err)?;
        self.check_recorded_prices(old, time.time_ms)?;
        self.check_moves(old, &kept)?;
        self.check_redated_levels(old, time.time_ms, &kept)?;
        let judgement = Judgement { unused: self.unused(old, &kept), removed_until_ms, errors, bits };
        self.check_replacements(old, &judgement.unused)?;
        let settlement = self.settlement_in(0, time, judgement.clone());
        self.check_divided_inputs(old, time.time_ms, |was| !settlement.is_unused(was))?;
        self.check_whole_periods(&settlement).map(|()| judgement)
    }

    /// The errors of the removed parts of prices that last until some price has another definition.
    fn errors_at_changes(&self, kept: &impl Fn(SignalId) -> Kept) -> Vec<(SignalId, Spell)> {
        let (annals, mut changes) = (&self.dates.annals, BTreeSet::from([u64::MAX]));
        changes.extend(self.edited_from_ms());
        for chronicle in annals.chronicles.values().filter(|_| !annals.leaving.is_empty()) {
            changes.extend(chronicle.prices.iter().flat_map(Succession::times));
            changes.extend(chronicle.definition.iter().flat_map(Succession::times));
        }
        let lasts = |spell: &Spell| {
            !super::outages::is_outage(spell)
                && !super::moves::is_other_price(spell)
                && changes.range(spell.start.0..).next().is_some_and(|&at_ms| at_ms <= spell.end.0)
        };
        let signals = BTreeSet::from_iter(annals.leaving.values().map(|&(was, _)| was)).into_iter();
        signals.flat_map(|was| kept(was).errors.into_iter().filter(lasts).map(move |spell| (was, spell))).collect()
    }

    /// A running total may have had amounts though its value never changed. If some of those may be forgotten, it
    /// counts as used, since a wiring for all times would lack them.
    fn unused(&self, old: &Graph, kept: &impl Fn(SignalId) -> Kept) -> Vec<SignalId> {
        // A mapping or a price may give a total a key, or end its error, before it has had any amount. And a sum that
        // an edit with a date has added has amounts before its value changes.
        let (asked, mut idle) = (self.maybe_unused(old), BTreeSet::new());
        for was in old.feeding(asked.iter().copied()) {
            let is_unfed =
                || old.dated().removed_until_ms(was) == 0 && old.ever_metered(was).all(|it| idle.contains(&it));
            let is_idle = match old.is_fed(was).then(|| old.setup(was).kind.traits.sort) {
                Some(Sort::Relaying) => is_unfed(),
                Some(_) => is_unfed() || !kept(was).has_updates,
                None => !kept(was).has_updates,
            };
            idle.extend(is_idle.then_some(was));
        }
        let mut unused = Vec::from_iter(asked.into_iter().filter(|&was| idle.contains(&was)));
        let mut partial = BTreeSet::new();
        for was in old.totals_behind(unused.iter().copied()) {
            let lacks_some = |input: SignalId| match old.tells_again(was, input) {
                true => partial.contains(&input),
                false => match self.find(old.name(input)) {
                    Some(id) => self.kept_from_ms(id, kept(input)) > 0,
                    None => kept(input).has_updates,
                },
            };
            if old.dated().removed_until_ms(was) > 0 || old.ever_metered(was).any(lacks_some) {
                partial.insert(was);
            }
        }
        let has_expired = |was| {
            let kept_ms = old.keyed_origins(was).into_iter().map(|source| kept(source).from_ms).max();
            kept_ms.is_some_and(|kept_ms| kept_ms > old.first_wired_ms(was))
        };
        unused.retain(|&was| !partial.contains(&was) && !has_expired(was));
        unused
    }

    /// No amount of a total lies before this time.
    fn first_wired_ms(&self, total: SignalId) -> u64 {
        let mut firsts = BTreeMap::new();
        for id in self.feeding([total].into_iter()).into_iter().filter(|&id| self.is_fed(id) && self.rests_on_keys(id))
        {
            let first_ms =
                |wire: Wire| wire.from_ms.min(wire.undated.start).max(*firsts.get(&wire.input).unwrap_or(&0));
            firsts.insert(id, self.dated().wires(id).into_iter().map(first_ms).min().unwrap_or(0));
        }
        firsts.remove(&total).unwrap_or(0)
    }

    pub(super) fn kept_from_ms(&self, id: SignalId, Kept { has_updates, from_ms, undated_until_ms, .. }: Kept) -> u64 {
        // The edit may itself end the keeping of those.
        let drops_them = self.is_source(id) && !self.has_parts(id) && !self.keeps_undated(id);
        let unkept_ms = if drops_them { undated_until_ms } else { 0 };
        if has_updates { from_ms.max(unkept_ms) } else { 0 }
    }

    /// The inputs from which it takes amounts, or once did.
    pub(super) fn ever_metered(&self, id: SignalId) -> impl Iterator<Item = SignalId> {
        self.meters(id).chain(self.reseated(id))
    }

    /// Whether it is a running total that has no amount unless a meter of its own has had an update.
    pub(super) fn is_fed(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.is_total(id) && !self.has_own_kind(id) && self.rule_set() >= RuleSet::Five
    }

    /// These signals, and all that [feed](Self::is_fed) them.
    pub(super) fn feeding(&self, signals: impl Iterator<Item = SignalId>) -> BTreeSet<SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(signals));
        while let Some(id) = unvisited.pop() {
            if found.insert(id) && self.is_fed(id) {
                unvisited.extend(self.ever_metered(id));
            }
        }
        found
    }

    /// Whether it is a plain running total whose amounts follow from those of its inputs.
    fn has_only_amounts_of_inputs(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.is_total(id) && !self.has_own_kind(id) && !self.has_parts(id)
    }

    /// Whether the input works its amounts out again for the reader. If not, they must be kept.
    pub(super) fn tells_again(&self, reader: SignalId, input: SignalId) -> bool {
        self.has_only_amounts_of_inputs(input) && self.feed(reader, input) == Feed::Amounts
    }

    /// Those of these signals that work their amounts out again, and all such that they ask in turn.
    fn totals_behind(&self, signals: impl Iterator<Item = SignalId>) -> BTreeSet<SignalId> {
        let mut found = BTreeSet::new();
        let mut unvisited = Vec::from_iter(signals.filter(|&id| self.has_only_amounts_of_inputs(id)));
        while let Some(id) = unvisited.pop() {
            if found.insert(id) {
                unvisited.extend(self.ever_metered(id).filter(|&input| self.tells_again(id, input)));
            }
        }
        found
    }

    /// The signals whose kept updates those rest on. One may come several times.
    pub(super) fn origins(&self, signals: impl Iterator<Item = SignalId>) -> Vec<SignalId> {
        let of_total = |id| self.ever_metered(id).filter(move |&input| !self.tells_again(id, input));
        self.totals_behind(signals).into_iter().flat_map(of_total).collect()
    }

    /// The keyed sources from which a running total has its amounts.
    fn keyed_origins(&self, total: SignalId) -> Vec<SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(self.is_total(total).then_some(total)));
        while let Some(id) = unvisited.pop() {
            if !self.is_source(id) && self.rests_on_keys(id) {
                unvisited.extend(self.ever_metered(id).filter(|&input| found.insert(input)));
            }
        }
        found.into_iter().filter(|&id| self.is_source(id) && self.rests_on_keys(id)).collect()
    }

    /// A plain total with its first divisor gets all its amounts again, in version 4 from the keys themselves. Gives each
    /// with the `old` keyed sources of those.
    fn newly_divided(&self, old: &Graph) -> impl Iterator<Item = (SignalId, SignalId)> {
        let plain = self.new_dividers().filter(|&id| !self.has_parts(id) && self.rule_set() < RuleSet::Five);
        let all = plain.flat_map(|id| self.keyed_origins(id).into_iter().map(move |source| (id, source)));
        all.filter_map(|(id, source)| Some((id, self.predecessor(source, old)?)))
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
    fn maybe_unused(&self, old: &Graph) -> BTreeSet<SignalId> {
        let mut signals = BTreeSet::from_iter(self.unsummed_dividers(old).map(|(_, was)| was));
        signals.extend(self.dropped_inputs().chain(self.starved_readers(old)).map(|(_, was)| was));
        signals.extend(self.ended_levels());
        for amendment in self.dates.annals.amendments.values() {
            signals.extend(amendment.added_prices.values().filter_map(|timeless| timeless.condition()));
            signals.extend(amendment.seats.iter().filter_map(|reseating| reseating.timeless.condition()));
        }
        signals
    }

    /// Says what is lacking, and what to do.
    fn lack(&self, old: &Graph, need: &Need, time: WaveTime, kept: &impl Fn(SignalId) -> Kept) -> Option<String> {
        const UNDATED: &str = "make it without a date";
        let (name, kept_of) = (|id| excerpt(self.name(id)), |id| self.predecessor(id, old).map(kept));
        let is_for_clocks = need.from_ms < time.time_ms && need.from_ms == self.moment_ms(time);
        match need.of {
            Needed::Removed(was) if is_for_clocks && kept(was).has_updates => {
                Some(format!("that needs the past of {:?}, which it removes: {}", excerpt(old.name(was)), advice(time)))
            }
            Needed::Gone(_) if is_for_clocks => {
                Some(format!("an input of that time has been removed: {}", advice(time)))
            }
            Needed::Waves(id) if kept_of(id).is_none() => {
                Some(format!("its price {:?} goes by the waves, and has been in none: {UNDATED}", name(id)))
            }
            Needed::Kept(id) | Needed::Waves(id) => {
                let from_ms = self.kept_from_ms(id, kept_of(id)?);
                (from_ms > need.from_ms).then_some(())?;
                let remedy = match from_ms {
                    ..=crate::limits::AT_MS_MAX => format!("date it {} or later", date(from_ms)),
                    _ => UNDATED.to_owned(),
                };
                Some(format!("{:?} has forgotten updates of that time: {remedy}", name(id)))
            }
            Needed::Ahead(id, _) => (self.lacking_until_ms(old, need, kept) > need.from_ms)
                .then(|| format!("the updates of {:?} cannot be counted anew: {}", name(id), advice(time))),
            Needed::Unkept(id) => {
                let lack = format!("the past updates of its input {:?} are not kept: {UNDATED}", name(id));
                kept_of(id)?.has_updates.then_some(lack)
            }
            Needed::Removed(was) => kept(was).has_updates.then(|| {
                let name = excerpt(old.name(was));
                let lack =
                    if self.edited_from_ms().is_some() { "the past of" } else { "what lies ahead of the clocks in" };
                format!("that needs {lack} {name:?}: disconnect that first, and remove it in a later edit")
            }),
            Needed::Gone(until_ms) => {
                Some(format!("an input that it had then has been removed: make it from {} on", date(until_ms)))
            }
            Needed::Untraced(id, until_ms) => {
                let lack =
                    format!("an earlier release may have changed how it counted {:?}, and kept no record", name(id));
                let has_counted = self.predecessor(need.reactor, old).is_some() && kept_of(id)?.has_updates;
                has_counted.then(|| format!("{lack}: date it {} or later", date(until_ms)))
            }
            Needed::Unknowable(reason) if self.edited_from_ms().is_none() => {
                Some(format!("{reason}: {}", advice(time)))
            }
            Needed::Unknowable(REMOVED_PRICE) if self.rule_set() >= RuleSet::Seven && self.removes_a_price() => {
                Some(format!("{REMOVED_PRICE}: disconnect that first, and remove it in a later edit"))
            }
            Needed::Unknowable(reason) => Some(format!("{reason}: {UNDATED}")),
        }
    }

    /// Whether the latest edit removes a source of some price, and adds none of that name.
    fn removes_a_price(&self) -> bool {
        self.dates.annals.leaving.keys().any(|&part| self.find(self.part_name(part)).is_none())
    }

    fn each_need(&self, old: &Graph, clock_ms: u64, mut each: impl FnMut(Need)) {
        self.each_need_of_steps(old, clock_ms, &mut each);
        self.each_need_ahead(clock_ms, &mut each);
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
            if !self.takes_amounts(reactor) {
                continue;
            }
            let removed = amendment.into_iter().flat_map(|it| &it.removed).filter(|(_, until_ms)| date_ms < *until_ms);
            removed.for_each(|&(was, _)| need(date_ms, Needed::Removed(was)));
            let until_ms = self.dated_before().removed_until_ms(reactor);
            if let Some(from_ms) = all_ms.filter(|&it| it < until_ms) {
                need(from_ms, Needed::Gone(until_ms));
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
    pub(super) fn each_price_need(
        self,
        reactor: SignalId,
        first_ms: u64,
        known: &mut BTreeMap<SignalId, DatedSteps<PriceForm>>,
        need: &mut impl FnMut(u64, Needed),
    ) {
        for (begin_ms, end_ms, prices) in self.all_prices(reactor).by(self.axis).stretches() {
            for &price in prices.iter().filter(|&&price| price != UNLISTED) {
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
                        PriceForm::Forgotten(_) if self.graph.part_name(price).is_empty() => {}
                        PriceForm::Forgotten(_) => need(from_ms, Needed::Unknowable(REMOVED_PRICE)),
                    }
                }
            }
        }
    }
}

pub(in crate::model::graph) fn date(at_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or(jiff::Timestamp::MAX)
}
