//! The periods of one key, and which of them to close next.

mod tip;

pub(crate) use tip::{MeterReach, Tip, TipWords};

use super::Invoice;
use super::coverage::{Shortfall, SourceNews};
use super::gaps::Gaps;
use super::page::{Issued, OpenPage};
use super::readings::{DoubtedUse, Known, Reported};
use super::spells::Spells;
use super::{Page, Past, Source, Terms};
use crate::engine::metering::QUARTER_HOUR_MS;
use crate::engine::metering::long_spans::LongSpans;
use crate::engine::metering::periods::{Stated, StatedPeriods};
use crate::engine::plain::{Facts, widen};
use crate::engine::rows::Asked;
use crate::limits::DUE_LEAD_MS;
use crate::model::terms::Line;
use crate::types::amounts::Amounts;
use crate::{Error, Number, Result, RuleSet, SeriesRow, SignalId};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Book<N: Number, L: StatedPeriods<Page<N>>, S: Spells> {
    pages: L,
    /// By their end, the periods that may owe a statement, each with whether it has had one.
    unstated: BTreeMap<u64, bool>,
    /// Each period since its first wave has a page, up to this bound.
    opened_ms: u64,
    /// The end of the period that was closed last.
    last_ms: u64,
    /// By the source's [hash](Source::hash).
    reported: BTreeMap<u64, Reported>,
    gaps: Gaps<S>,
    /// The periods before this bound keep those that the zone's earlier rules gave them.
    fixed_ms: u64,
    zone_updates: u32,
    number: PhantomData<fn(N)>,
}

/// The standing charges of so long are never [put off](Past::puts_off).
const RECENT_MS: u64 = 32 * 86_400_000;

/// The starts of the periods that a wave concerns, by their end.
type Touched = BTreeMap<u64, u64>;

impl<N: Number, L: StatedPeriods<Page<N>>, S: Spells> Book<N, L, S> {
    pub fn lose(&mut self, times: Option<Range<u64>>) {
        widen(&mut self.gaps.lost, times, &(0..u64::MAX));
    }

    /// Whether an earlier version has kept it, so that it must run before it takes a reading.
    pub fn is_outdated(&self, rule_set: RuleSet) -> bool {
        self.lacks_coverage(rule_set) || (rule_set >= RuleSet::Seven && self.opened_ms > 0 && !self.gaps.knows_seams)
    }

    /// Whether only versions before 6 have kept it.
    fn lacks_coverage(&self, rule_set: RuleSet) -> bool {
        self.needs_review(rule_set) || (rule_set >= RuleSet::Six && self.opened_ms > 0 && self.gaps.coverage.is_none())
    }

    /// Whether version 4 has kept it, and its statements are yet to be checked by these later rules.
    fn needs_review(&self, rule_set: RuleSet) -> bool {
        rule_set >= RuleSet::Five && self.opened_ms > 0 && self.gaps.doubted.is_none()
    }

    /// Takes a wave's amounts, by input. If a source has had news in it, `changed_ms` gives their earliest date.
    pub fn follow(
        &mut self,
        terms: &Terms<N>,
        past: &impl Past,
        facts: Facts,
        news: &[Amounts],
        changed_ms: impl Fn(SignalId) -> Option<u64>,
    ) -> Result<()> {
        let (clock_ms, is_new, mut touched) = (facts.arrival().clock_ms(), self.opened_ms == 0, Touched::new());
        let is_outdated = self.needs_review(terms.rule_set);
        if terms.rule_set >= RuleSet::Five {
            self.gaps.doubted.get_or_insert_default();
        }
        let has_new_rules =
            std::mem::replace(&mut self.zone_updates, terms.calendar.zone_updates()) < self.zone_updates;
        if has_new_rules {
            self.take_new_rules(terms, clock_ms)?;
        }
        let is_raised = self.is_outdated(terms.rule_set);
        let regapped = self.cover(terms, past, facts, has_new_rules, &changed_ms);
        self.gaps.knows_seams = terms.rule_set >= RuleSet::Seven;
        let edited_ms = terms.edited_ms.filter(|_| facts.is_edit_wave());
        let restated = edited_ms.map(|from_ms| self.restate(from_ms, terms, past, &mut touched)).transpose()?;
        let mut replanned_ms = if has_new_rules || (terms.is_replanned && facts.is_edit_wave()) { 0 } else { u64::MAX };
        for (place, source) in terms.sources.iter().enumerate() {
            let Some(id) = source.id else { continue };
            let news_ms = changed_ms(id).map(|ms| ms.min(clock_ms).min(facts.arrival().time_ms));
            let is_unknown = is_new || is_outdated || facts.is_edit_wave() || (is_raised && !source.seams.is_empty());
            let Some(changed_ms) = is_unknown.then_some(0).or(news_ms) else { continue };
            let known =
                Known { reported: self.reported(source), doubted: self.gaps.doubted_of(source.hash), changed_ms };
            let (reported, doubted) = past.readings(id).survey(source, &known, terms.rule_set);
            let has_brackets = || terms.editions().any(|(it, _)| it.params.lines.iter().any(Line::brackets_zero));
            for times in
                self.hear(place, reported, restated.is_some() || (is_outdated && has_brackets()), terms, clock_ms)?
            {
                self.touch_standing(times, terms, past, &mut touched)?;
            }
            self.doubt(source, doubted);
            if let Some(news_ms) = news_ms
                && terms.editions().any(|(edition, _)| edition.plan.as_ref().is_some_and(|all| all.contains(&place)))
            {
                replanned_ms = replanned_ms.min(if terms.rule_set >= RuleSet::Five { news_ms } else { 0 });
            }
        }
        if replanned_ms < u64::MAX {
            let later = self.pages.after(replanned_ms).filter(|(_, it)| !it.amount.is_void());
            touched.extend(later.map(|(end_ms, it)| (end_ms, it.start_ms)));
        }
        if self.opened_ms <= clock_ms {
            self.touch(if is_new { clock_ms } else { self.opened_ms }..clock_ms + 1, terms, &mut touched)?;
            let first_ms = terms.calendar.first_ms;
            self.opened_ms = if clock_ms < first_ms { first_ms } else { self.around(clock_ms, terms)?.end };
        }
        for amounts in news.iter().chain(restated.iter().flat_map(|(_, all)| all)) {
            let pieces = amounts.pieces.iter().chain(&amounts.doubts).map(|piece| piece.window());
            amounts
                .runs()
                .map(|run| run.times())
                .chain(pieces)
                .try_for_each(|it| self.touch(it, terms, &mut touched))?;
        }
        for times in self.newly_served(terms, &touched, is_outdated) {
            self.touch_standing(times, terms, past, &mut touched)?;
        }
        for (end_ms, start_ms) in touched {
            let Stated { amount: page, revision, .. } = self.pages.get(end_ms).unwrap_or_default();
            let shortfall = page.is_void().then(|| self.shortfall(start_ms..end_ms, terms));
            let mut open = OpenPage::new(page, start_ms..end_ms, terms)?;
            shortfall.into_iter().for_each(|it| open.page.set_shortfall(it));
            let all = restated.as_ref().filter(|(from_ms, _)| *from_ms < end_ms);
            open.follow(all.map_or(news, |(_, all)| all), replanned_ms < end_ms, past);
            self.put(end_ms, Stated { start_ms, amount: open.page, revision });
        }
        regapped.into_iter().for_each(|times| self.recount_gaps(times, terms));
        if is_outdated { self.review(terms, past) } else { Ok(()) }
    }

    /// Follows the readings of its meters. Gives the times in which a page may have another shortfall now.
    fn cover(
        &mut self,
        terms: &Terms<N>,
        past: &impl Past,
        facts: Facts,
        has_new_rules: bool,
        changed_ms: impl Fn(SignalId) -> Option<u64>,
    ) -> Vec<Range<u64>> {
        if terms.rule_set < RuleSet::Six {
            return Vec::new();
        }
        let is_raised = self.lacks_coverage(terms.rule_set);
        let has_new_terms = self.gaps.coverage.is_none() || facts.is_edit_wave() || has_new_rules;
        let (coverage, mut regapped) = (self.gaps.coverage.get_or_insert_default(), Vec::new());
        let meters = || terms.sources.iter().enumerate().filter(|&(place, _)| terms.is_meter(place)).map(|it| it.1);
        if has_new_terms {
            coverage.retain(|hash| meters().any(|it| it.hash == hash));
        }
        for source in meters() {
            let Some(id) = source.id.filter(|&id| has_new_terms || changed_ms(id).is_some()) else { continue };
            let (time_ms, first_ms) = (facts.arrival().time_ms, terms.calendar.first_ms);
            let news =
                SourceNews { changed: &past.changed(id), time_ms, is_raised, first_ms, rule_set: terms.rule_set };
            regapped.extend(coverage.follow(source, &past.readings(id), &news));
        }
        regapped.extend(has_new_terms.then(|| coverage.gap_times()).flatten());
        regapped.sort_unstable_by_key(|times| times.start);
        let join = |one: Range<u64>, next: Range<u64>| {
            if next.start <= one.end { Ok(one.start..one.end.max(next.end)) } else { Err((one, next)) }
        };
        regapped.into_iter().coalesce(join).collect()
    }

    fn shortfall(&self, period: Range<u64>, terms: &Terms<N>) -> Shortfall {
        self.gaps.coverage.as_ref().map(|it| it.shortfall(terms.meters(&period), &period)).unwrap_or_default()
    }

    fn recount_gaps(&mut self, times: Range<u64>, terms: &Terms<N>) {
        let pages = self.pages.touching([times.start, times.end]).filter(|(_, it)| !it.amount.is_void());
        for (end_ms, mut stated) in Vec::from_iter(pages) {
            let shortfall = self.shortfall(stated.start_ms..end_ms, terms);
            if shortfall != stated.amount.shortfall() {
                stated.amount.set_shortfall(shortfall);
                self.put(end_ms, stated);
            }
        }
    }

    /// Version 4 took a `flat` bracket around 0 without a `meter` or `plan`. That is charged from the first period on that
    /// has a page, so an earlier amount adds the periods in between.
    fn newly_served(&self, terms: &Terms<N>, touched: &Touched, is_outdated: bool) -> Vec<Range<u64>> {
        let uncounted = terms.editions().filter(|(it, _)| it.counted().is_none() && terms.rule_set >= RuleSet::Five);
        let bracketing = uncounted.filter(|(it, _)| it.params.lines.iter().any(Line::brackets_zero));
        let served = |(_, times): (_, Range<u64>)| {
            let known_ms = self.pages.at_or_after(0).map(|(_, first)| first.start_ms);
            let first_ms = touched.values().next().copied().into_iter().chain(known_ms).min()?;
            let until_ms = known_ms.filter(|_| !is_outdated).unwrap_or(self.opened_ms);
            Some(first_ms.max(times.start)..until_ms.min(times.end))
        };
        bracketing.filter_map(served).filter(|times| !times.is_empty()).collect()
    }

    /// For the standing charges of these times.
    fn touch_standing(
        &self,
        times: Range<u64>,
        terms: &Terms<N>,
        past: &impl Past,
        touched: &mut Touched,
    ) -> Result<()> {
        let recent = times.end.saturating_sub(RECENT_MS)..times.end;
        self.touch(if past.puts_off(&(times.start..recent.start)) { recent } else { times }, terms, touched)
    }

    /// Looks again at the periods whose lines version 4 may have got wrong. Only those that change get another statement.
    fn review(&mut self, terms: &Terms<N>, past: &impl Past) -> Result<()> {
        for (end_ms, mut stated) in Vec::from_iter(self.pages.all().filter(|(_, it)| !it.amount.is_void())) {
            let lines = &terms.edition(stated.start_ms).params.lines;
            if stated.amount.may_lack_a_plan() && lines.iter().any(|line| line.plans.is_some()) {
                let mut open = OpenPage::new(stated.amount, stated.start_ms..end_ms, terms)?;
                open.review(past);
                stated.amount = open.page;
            } else if !lines.iter().any(Line::has_a_bound_below_zero) {
                continue;
            }
            self.put(end_ms, stated);
        }
        Ok(())
    }

    /// The open period ends by the zone's new rules, unless it may have amounts beyond that end.
    fn take_new_rules(&mut self, terms: &Terms<N>, clock_ms: u64) -> Result<()> {
        let Some(last) = self.periods().max_by_key(|period| period.end) else { return Ok(()) };
        let end_ms = terms.calendar.around(last.start.midpoint(last.end))?.end;
        self.fixed_ms = last.end;
        if clock_ms < last.end && clock_ms + DUE_LEAD_MS < end_ms {
            let stated = self.pages.get(last.end).expect("it has a page");
            self.put(last.end, Stated { amount: stated.amount.voided(), ..stated });
            self.put(end_ms, stated);
            (self.fixed_ms, self.opened_ms) = (end_ms, self.opened_ms.min(clock_ms));
        }
        Ok(())
    }

    fn put(&mut self, end_ms: u64, stated: Stated<Page<N>>) {
        self.unstated.insert(end_ms, stated.amount.issued.is_some());
        self.pages.insert(end_ms, stated);
    }

    /// In any order.
    fn periods(&self) -> impl Iterator<Item = Range<u64>> {
        self.pages.all().filter(|(_, it)| !it.amount.is_void()).map(|(end_ms, it)| it.start_ms..end_ms)
    }

    fn around(&self, time_ms: u64, terms: &Terms<N>) -> Result<Range<u64>> {
        let mut period = terms.calendar.around(time_ms)?;
        if time_ms >= self.fixed_ms {
            return Ok(period.start.max(self.fixed_ms)..period.end);
        }
        // One that has no page fills no more than the gap between its neighbours.
        for other in self.periods() {
            period = match (other.start <= time_ms, time_ms < other.end) {
                (true, true) => return Ok(other),
                (true, false) => period.start.max(other.end)..period.end,
                (false, _) => period.start..period.end.min(other.start),
            };
        }
        Ok(period.start..period.end.min(self.fixed_ms))
    }

    fn touch(&self, times: Range<u64>, terms: &Terms<N>, touched: &mut Touched) -> Result<()> {
        let mut from_ms = times.start.max(terms.calendar.first_ms);
        while from_ms < times.end {
            let known = touched.range(from_ms + 1..).next().filter(|&(_, &start_ms)| start_ms <= from_ms);
            let period =
                known.map_or_else(|| self.around(from_ms, terms), |(&end_ms, &start_ms)| Ok(start_ms..end_ms))?;
            touched.insert(period.end, period.start);
            from_ms = period.end;
        }
        Ok(())
    }

    /// An edit gives it other periods or lines from a bound on. Gives that bound, and each input's amounts from there.
    fn restate(
        &mut self,
        from_ms: u64,
        terms: &Terms<N>,
        past: &impl Past,
        touched: &mut Touched,
    ) -> Result<(u64, Vec<Amounts>)> {
        let outdated =
            Vec::from_iter(self.pages.all().filter(|(end_ms, it)| *end_ms > from_ms && !it.amount.is_void()));
        let from_ms = outdated.iter().map(|(_, stated)| stated.start_ms).fold(from_ms, u64::min);
        let first_ms = outdated.iter().map(|(_, stated)| stated.start_ms).min().unwrap_or(self.opened_ms);
        (self.fixed_ms, self.opened_ms) = (self.fixed_ms.min(from_ms), self.opened_ms.min(first_ms.max(1)));
        for (end_ms, stated) in outdated {
            // One that ends when a former one did takes over its revision, even if nothing else calls for a page.
            if stated.amount.issued.is_some() && terms.calendar.around(end_ms - 1)?.end == end_ms {
                self.touch(end_ms - 1..end_ms, terms, touched)?;
            }
            self.put(end_ms, Stated { amount: stated.amount.voided(), ..stated });
        }
        let mut all = vec![Amounts::default(); terms.inputs.len()];
        for (place, (input, amounts)) in terms.inputs.iter().zip(&mut all).enumerate() {
            // No period lacks what a former input has lost since its last line.
            let last = terms.editions().filter(|(edition, _)| edition.inputs.contains(&Some(place))).last();
            let charged = 0..last.map_or(0, |(_, times)| times.end);
            widen(&mut self.gaps.lost, past.amounts(input, from_ms..u64::MAX, amounts), &charged);
        }
        Ok((from_ms, all))
    }

    fn reported(&self, source: &Source) -> Reported {
        self.reported.get(&source.hash).copied().unwrap_or(Reported::NEVER)
    }

    /// Notes that the periods which end after a time may owe a statement, as long as they pass the test.
    fn reconsider(&mut self, mut after_ms: u64, is_meant: impl Fn(Range<u64>) -> bool) {
        while let Some((end_ms, stated)) = self.pages.at_or_after(after_ms + 1)
            && is_meant(stated.start_ms..end_ms)
        {
            self.unstated.insert(end_ms, stated.amount.issued.is_some());
            after_ms = end_ms;
        }
    }

    fn doubt(&mut self, source: &Source, new: Vec<DoubtedUse>) {
        let Some(all) = &mut self.gaps.doubted else { return };
        let old = if new.is_empty() { all.remove(&source.hash) } else { all.insert(source.hash, new.clone()) };
        let old = old.unwrap_or_default();
        for DoubtedUse { times, .. } in old.iter().chain(&new).filter(|it| old.contains(it) != new.contains(it)) {
            self.reconsider(times.start, |period| period.start < times.end);
        }
    }

    /// Notes the periods that this makes complete or incomplete. Gives the times whose standing charges it changes.
    fn hear(
        &mut self,
        source: usize,
        new: Reported,
        is_edited: bool,
        terms: &Terms<N>,
        clock_ms: u64,
    ) -> Result<Vec<Range<u64>>> {
        let Source { hash, ref times, .. } = terms.sources[source];
        let known = self.reported.insert(hash, new);
        let old = known.unwrap_or(Reported::NEVER);
        if old.until_ms != new.until_ms && (terms.is_meter(source) || terms.rule_set < RuleSet::Five) {
            self.reconsider(old.until_ms.min(new.until_ms), |period| period.end <= old.until_ms.max(new.until_ms));
        }
        // Until it reports, a source that has replaced another goes by that one.
        let takes_over = times.start > 0 && (known.is_none() || old.first_quarter != new.first_quarter);
        if takes_over {
            self.reconsider(times.start, |_| true);
        }
        let quarter = match is_edited || old.first_quarter != new.first_quarter {
            true if takes_over => old.first_quarter.min(new.first_quarter).min(times.start / QUARTER_HOUR_MS),
            true => old.first_quarter.min(new.first_quarter),
            false if old.end_quarter == new.end_quarter => return Ok(Vec::new()),
            false => old.end_quarter.into_iter().chain(new.end_quarter).min().expect("they differ"),
        };
        let mut changed = Vec::new();
        let is_standing =
            |line: &Line<N>| line.of.is_none() || (terms.rule_set >= RuleSet::Five && line.brackets_zero());
        for (edition, times) in terms.editions() {
            if edition.counted().is_some_and(|all| all.contains(&source))
                && edition.params.lines.iter().any(is_standing)
            {
                let from_ms = (quarter * QUARTER_HOUR_MS).max(times.start);
                // Its last period may reach beyond its times.
                let end_ms = if times.end <= clock_ms { self.around(times.end - 1, terms)?.end } else { u64::MAX };
                changed.push(from_ms..end_ms.min(self.opened_ms.max(clock_ms + 1)));
            }
        }
        Ok(changed)
    }

    /// A period as its next statement would have it, and its page after that.
    fn current(&self, end_ms: u64, mut stated: Stated<Page<N>>, terms: &Terms<N>) -> Current<N> {
        let (start_ms, before) = (stated.start_ms, stated.amount.issued);
        let is_doubted = |source: &Source| {
            self.gaps.doubted_of(source.hash).iter().any(|it| it.times.start < end_ms && start_ms < it.times.end)
        };
        let statement = match &self.gaps.lost {
            _ if stated.amount.is_void() => Ok(Invoice { start_ms, end_ms, ..Invoice::default() }),
            Some(lost) if lost.start < end_ms && start_ms < lost.end => Err(Error::in_doubt()),
            _ => OpenPage::new(stated.amount.clone(), start_ms..end_ms, terms)
                .and_then(|open| open.statement(|source| self.reported(source), is_doubted)),
        };
        let (period, shortfall) = (start_ms..end_ms, stated.amount.shortfall());
        // One that version 5 has issued is not issued again merely to say that it has no gaps.
        let is_as_issued = || before.is_some_and(|before| before.hash == hash_of(&statement));
        let has_counts = self.gaps.coverage.as_ref().is_some_and(|it| it.knows(terms.meters(&period), &period))
            && shortfall != Shortfall::UNKNOWN
            && (shortfall != Shortfall::default() || !is_as_issued());
        let statement = statement.map(|it| if has_counts { with_shortfall(it, shortfall) } else { it });
        let hash = hash_of(&statement);
        let same = before.filter(|before| before.hash == hash);
        let last = before.map_or(N::default(), |before| before.amount);
        stated.revision += u64::from(before.is_some() && same.is_none());
        let statement = statement.and_then(|it| {
            let difference = same.filter(|same| same.amount == it.amount).map(|same| same.difference);
            let difference = difference.or(it.amount.minus(last)).ok_or_else(Error::overflow)?;
            Ok(Invoice { revision: Some(stated.revision), difference, ..it })
        });
        let (amount, difference) = statement.as_ref().map_or((last, N::default()), |it| (it.amount, it.difference));
        let is_owed = same.is_none() && (before.is_some() || !stated.amount.is_void());
        stated.amount.issued = Some(Issued { hash, amount, difference });
        Current { statement, stated, is_owed }
    }

    /// If its periods have no beginning, those that end by this time get a first statement only for an amount.
    pub fn pass_over(&mut self, until_ms: u64, terms: &Terms<N>) {
        let ends =
            Vec::from_iter(self.unstated.range(..=until_ms).filter(|(_, has_closed)| !**has_closed).map(|it| *it.0));
        if ends.is_empty() || self.pages.at_or_after(0).is_none_or(|(_, first)| first.start_ms > 0) {
            return;
        }
        for (end_ms, stated) in Vec::from_iter(self.pages.all().filter(|(it, _)| ends.binary_search(it).is_ok())) {
            if !self.current(end_ms, stated, terms).statement.is_ok_and(|it| it.amount != N::default()) {
                self.unstated.remove(&end_ms);
            }
        }
    }

    /// Closes at most one period, since a signal has one value a wave. Tells by the clocks when to ask again.
    /// Here and below, the periods that end by `waiting_ms` lack parts of [long spans](LongSpans).
    pub fn close_one(
        &mut self,
        terms: &Terms<N>,
        clock_ms: u64,
        settle_after_ms: u64,
        waiting_ms: u64,
    ) -> (Option<Result<Invoice<N>>>, u64) {
        let due_ms =
            |(&end_ms, &has_closed): (&u64, &bool)| if has_closed { 0 } else { end_ms.saturating_add(settle_after_ms) };
        let (mut closed, turn_ms) = (None, self.last_ms.max(waiting_ms) + 1);
        // Periods take turns, so that none waits for ever behind older ones that keep changing.
        while closed.is_none()
            && let Some((&end_ms, _)) = self
                .unstated
                .range(turn_ms..)
                .chain(self.unstated.range(waiting_ms + 1..turn_ms))
                .find(|&it| due_ms(it) <= clock_ms)
        {
            self.unstated.remove(&end_ms);
            let current = self.current(end_ms, self.pages.get(end_ms).expect("it has a page"), terms);
            if current.is_owed {
                (self.last_ms, closed) = (end_ms, Some(as_issued(current.statement, end_ms, &current.stated, terms)));
                self.pages.insert(end_ms, current.stated);
            }
        }
        // Any that is due already is as good as the first, and very many may be waiting.
        let goes_on = |&due_ms: &u64| due_ms > clock_ms || terms.rule_set < RuleSet::Five;
        (
            closed,
            self.unstated
                .range(waiting_ms + 1..)
                .map(due_ms)
                .take_while_inclusive(goes_on)
                .fold(self.opened_ms, u64::min),
        )
    }

    /// The statement that was issued last, once none is owed.
    pub fn last(&self, terms: &Terms<N>, waiting_ms: u64) -> Result<Invoice<N>> {
        let Some(stated) = self.pages.get(self.last_ms) else { return Ok(Invoice::default()) };
        let Current { statement, stated, is_owed } = self.current(self.last_ms, stated, terms);
        if is_owed && self.last_ms <= waiting_ms {
            Err(LongSpans::error())
        } else {
            as_issued(statement, self.last_ms, &stated, terms)
        }
    }

    /// Each period that has closed or is due, as its next statement would have it.
    pub fn rows(
        &self,
        terms: &Terms<N>,
        Asked { clock_ms, starts_ms }: Asked,
        settle_after_ms: u64,
        waiting_ms: u64,
        name: &str,
    ) -> Vec<SeriesRow> {
        let is_due = |(end_ms, Stated { amount: page, .. }): &(u64, Stated<Page<N>>)| {
            page.issued.is_some() || (!page.is_void() && end_ms.saturating_add(settle_after_ms) <= clock_ms)
        };
        let row = |(end_ms, stated)| {
            crate::types::work::step();
            let Current { statement, stated, .. } = self.current(end_ms, stated, terms);
            let statement = if end_ms <= waiting_ms { Err(LongSpans::error()) } else { statement };
            let details = statement.as_ref().ok().map(|it| details(it, terms.rule_set));
            let value = statement.and_then(|it| it.amount.into_value()).unwrap_or_else(|error| error.into_value(name));
            SeriesRow { at_ms: stated.start_ms, value, statement: Some((end_ms, stated.revision)), details }
        };
        self.pages.touching(starts_ms).filter(is_due).map(row).collect()
    }
}

struct Current<N: Number> {
    statement: Result<Invoice<N>>,
    stated: Stated<Page<N>>,
    /// It differs from the last.
    is_owed: bool,
}

fn hash_of<N: Number>(statement: &Result<Invoice<N>>) -> u64 {
    xxh3_64(&postcard::to_stdvec(&statement.as_ref().ok()).expect("numbers and names encode"))
}

fn with_shortfall<N>(invoice: Invoice<N>, Shortfall { missing_ms, estimated_ms }: Shortfall) -> Invoice<N> {
    let Some(has_reported) = invoice.complete else { return invoice };
    let complete = Some(has_reported && missing_ms == 0);
    Invoice { complete, missing_ms: Some(missing_ms), estimated_ms: Some(estimated_ms), ..invoice }
}

fn as_issued<N: Number>(
    statement: Result<Invoice<N>>,
    end_ms: u64,
    stated: &Stated<Page<N>>,
    terms: &Terms<N>,
) -> Result<Invoice<N>> {
    statement.map_err(|error| error.of_period([stated.start_ms, end_ms, stated.revision], terms.rule_set))
}

fn details<N: Number>(invoice: &Invoice<N>, rule_set: RuleSet) -> std::sync::Arc<str> {
    #[derive(Serialize)]
    struct Details<N, L> {
        difference: N,
        #[serde(skip_serializing_if = "Option::is_none")]
        complete: Option<bool>,
        #[serde(flatten)]
        counts: Option<Counts>,
        lines: L,
    }
    #[derive(Serialize)]
    struct Counts {
        missing_ms: Option<u64>,
        estimated_ms: Option<u64>,
    }
    let &Invoice { difference, complete, missing_ms, estimated_ms, ref lines, .. } = invoice;
    let counts = (complete.is_some() && rule_set >= RuleSet::Six).then_some(Counts { missing_ms, estimated_ms });
    serde_json::to_string(&Details { difference, complete, counts, lines }).expect("numbers and names encode").into()
}
