//! What is kept of one period of one key.

use super::coverage::Shortfall;
use super::grid::{Grid, by_quarters};
use super::readings::{ReadingPlan, Reported};
use super::terms::Edition;
use super::{Invoice, Item};
use super::{Past, Source, Terms};
use crate::engine::metering::{QUARTER_HOUR_MS, first_difference, step_at};
use crate::types::amounts::Amounts;
use crate::types::piece::{Original, Piece};
use crate::{Error, ExactSum, IntSum, Number, Result, RuleSet};
use itertools::Itertools;
use prefetch_index::prefetch_index;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

const UNPLANNED: &str = "unknown, since an amount in it has no plan: send the plan of its time";

/// Each from its [place](Grid) on, and the first from 0.
type PagePlans = Vec<(u64, ReadingPlan)>;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Page<N: Number> {
    /// By line, and then any about missing plans, huge intervals or gaps. A period that a later calendar has done away with
    /// has none.
    tallies: Vec<LineTally<N>>,
    plans: PagePlans,
    /// The sum of its [doubts](Amounts::doubts).
    doubts: IntSum,
    /// It has needed what was no longer kept.
    is_lost: bool,
    pub(super) issued: Option<Issued<N>>,
}

/// What the next statement must know of the last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Issued<N> {
    pub hash: u64,
    /// The last that was no error.
    pub amount: N,
    pub difference: N,
}

/// Stored, so variants may only be appended.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
enum LineTally<N: Number> {
    Sum(N::Sum),
    /// By their first place, the intervals that rank among those up to themselves. So it has the highest of any
    /// beginning of the period, and a correction needs no amount from before its own interval.
    Records(Vec<(u32, N)>),
    /// The same, with the place and the growth of an interval after which none has grown. So what comes in order needs no
    /// earlier amount at all.
    RecordsUpTo(Vec<(u32, N)>, u32, N::Sum),
    /// What the input of this line has grown by while a line needed a plan, and none had been sent. It is not 0.
    Unplanned(u32, N::Sum),
    /// Use without a plan stays free, as version 4 left it. Some had expired by the upgrade, so no plan could end an error.
    Waived,
    /// The growth of this line's interval at this place, for which its records have only the greatest int.
    Huge(u32, u32, N::Sum),
    /// It is not 0.
    Shortfall(Shortfall),
}

impl<N: Number> LineTally<N> {
    fn records(&self) -> &[(u32, N)] {
        if let Self::Records(records) | Self::RecordsUpTo(records, ..) = self { records } else { &[] }
    }

    fn take_records(&mut self) -> Vec<(u32, N)> {
        if let Self::Records(all) | Self::RecordsUpTo(all, ..) = self { std::mem::take(all) } else { Vec::new() }
    }
}

/// The greatest and the least number stand for any that does not fit.
fn saturated<N: Number>(sum: &N::Sum) -> N {
    let is_positive = || sum.divided_by(N::GREATEST).ok().is_none_or(|parts| parts > N::default());
    sum.get().unwrap_or_else(|_| if is_positive() { N::GREATEST } else { N::LEAST })
}

/// The highest intervals so far, each with its heat.
struct HighestIntervals<N> {
    best: Vec<(usize, N)>,
    len: usize,
}

impl<N: Number> HighestIntervals<N> {
    /// Tells whether it ranks. One of 0 or less never does.
    fn offer(&mut self, heat: impl FnOnce() -> usize, growth: N) -> bool {
        if growth <= self.best.get(self.len - 1).map_or(N::default(), |least| least.1) {
            return false;
        }
        let heat = heat();
        if self.best.iter().any(|&(own, best)| own == heat && best >= growth) {
            return false;
        }
        self.best.retain(|&(own, _)| own != heat);
        self.best.insert(self.best.partition_point(|&(_, best)| best >= growth), (heat, growth));
        self.best.truncate(self.len);
        true
    }
}

impl<N: Number> Page<N> {
    pub(super) fn is_void(&self) -> bool {
        self.tallies.is_empty()
    }

    /// Whether version 4 may have taken a missing plan for one that no line lists.
    pub(super) fn may_lack_a_plan(&self) -> bool {
        self.plans.iter().any(|&(_, plan)| plan == ReadingPlan::Other)
    }

    pub(super) fn shortfall(&self) -> Shortfall {
        let own = |tally: &LineTally<N>| if let LineTally::Shortfall(it) = *tally { Some(it) } else { None };
        self.tallies.iter().find_map(own).unwrap_or_default()
    }

    /// It must not be void.
    pub(super) fn set_shortfall(&mut self, shortfall: Shortfall) {
        self.tallies.retain(|tally| !matches!(tally, LineTally::Shortfall(_)));
        self.tallies.extend((shortfall != Shortfall::default()).then_some(LineTally::Shortfall(shortfall)));
    }

    /// Fetches what lies behind its pointers.
    #[inline]
    pub(super) fn prefetch(&self) {
        (0..self.tallies.len()).for_each(|line| prefetch_index(&self.tallies[..], line));
    }

    /// Adds to the sums of some lines.
    pub(super) fn grow(&mut self, is_meant: impl Fn(usize) -> bool, int: i64) {
        for (line, tally) in self.tallies.iter_mut().enumerate() {
            match tally {
                LineTally::Sum(sum) if is_meant(line) => sum.add(N::from_int(int)),
                _ => {}
            }
        }
    }

    pub(super) fn voided(&self) -> Self {
        Self { issued: self.issued, ..Self::default() }
    }
}

/// A page that is not void, with the terms of its period.
pub(super) struct OpenPage<'a, N: Number> {
    pub page: Page<N>,
    pub period: Range<u64>,
    terms: &'a Terms<N>,
    edition: &'a Edition<N>,
    grid: Arc<Grid>,
}

impl<'a, N: Number> OpenPage<'a, N> {
    pub fn new(mut page: Page<N>, period: Range<u64>, terms: &'a Terms<N>) -> Result<Self> {
        let edition = terms.edition(period.start);
        if page.is_void() {
            let blank = |ranks| match ranks {
                true if terms.rule_set >= RuleSet::Five => LineTally::RecordsUpTo(Vec::new(), 0, N::Sum::default()),
                true => LineTally::Records(Vec::new()),
                false => LineTally::Sum(N::Sum::default()),
            };
            page.tallies = edition.params.lines.iter().map(|line| blank(line.highest.is_some())).collect();
        }
        Ok(Self { page, grid: terms.grid(&period)?, period, terms, edition })
    }

    fn counts(&self, line: usize, place: u32, plans: &PagePlans) -> bool {
        let has_plan = |wanted: &Vec<u32>| matches!(step_at(plans, place.into()).0, ReadingPlan::Numbered(it) if wanted.contains(it));
        self.grid.lines[line].holds_at(place) && self.edition.params.lines[line].plans.as_ref().is_none_or(has_plan)
    }

    fn lacks_a_plan(&self, input: usize, place: u32, plans: &PagePlans) -> bool {
        let needs_one =
            |line: usize| self.edition.params.lines[line].plans.is_some() && self.grid.lines[line].holds_at(place);
        *step_at(plans, place.into()).0 == ReadingPlan::Missing && self.lines_of(input).any(needs_one)
    }

    fn add_unplanned(&mut self, input: usize, mut growth: N::Sum) {
        let Some(line) = self.lines_of(input).next().filter(|_| growth != N::Sum::default()) else { return };
        self.page.tallies.retain(|tally| match tally {
            LineTally::Unplanned(own, earlier) if *own as usize == line => {
                growth.add_sum(earlier);
                false
            }
            _ => true,
        });
        self.page.tallies.extend((growth != N::Sum::default()).then_some(LineTally::Unplanned(line as u32, growth)));
    }

    /// Finds the use without a plan that version 4 has left free, if a plan can still be applied to it.
    pub fn review(&mut self, past: &impl Past) {
        let plans = self.read_plans(past);
        let as_before = |&(place, plan): &(u64, ReadingPlan)| {
            (place, if plan == ReadingPlan::Missing { ReadingPlan::Other } else { plan })
        };
        if first_difference(&Vec::from_iter(plans.iter().map(as_before)), &self.page.plans).is_some() {
            return;
        }
        let mut found = Vec::new();
        for &(place, _) in plans.iter().filter(|(_, plan)| *plan == ReadingPlan::Missing) {
            let end = step_at(&plans, place).1.end.min(self.grid.len() as u64);
            let [start_ms, end_ms] =
                [place, end].map(|it| self.grid.time_ms(it as u32).clamp(self.period.start, self.period.end));
            for input in (0..self.terms.inputs.len()).filter(|&input| self.edition.inputs.contains(&Some(input))) {
                let (mut amounts, mut unplanned) = (Amounts::default(), N::Sum::default());
                let lost = past.amounts(&self.terms.inputs[input], start_ms..end_ms, &mut amounts);
                let has_plans = self.lines_of(input).any(|line| self.edition.params.lines[line].plans.is_some());
                if has_plans && lost.is_some_and(|lost| lost.start < end_ms && start_ms < lost.end) {
                    return self.page.tallies.push(LineTally::Waived);
                }
                by_quarters::<N>(&amounts, start_ms..end_ms, |quarter, growth| {
                    if self.lacks_a_plan(input, self.grid.place(quarter), &plans) {
                        unplanned.add_sum(growth);
                    }
                });
                found.push((input, unplanned));
            }
        }
        found.into_iter().for_each(|(input, unplanned)| self.add_unplanned(input, unplanned));
        self.page.plans = plans;
    }

    fn lines_of(&self, input: usize) -> impl Iterator<Item = usize> + Clone + use<'a, N> {
        self.edition.inputs.iter().enumerate().filter(move |(_, it)| **it == Some(input)).map(|(line, _)| line)
    }

    /// Books a wave's `news`, by input. If `replans`, the plans may have changed.
    pub fn follow(&mut self, news: &[Amounts], replans: bool, past: &impl Past) {
        let is_new = self.page.plans.is_empty();
        let mut plans = (is_new || replans).then(|| self.read_plans(past));
        plans.take_if(|_| is_new).into_iter().for_each(|plans| self.page.plans = plans);
        let replanned = plans.as_ref().and_then(|plans| first_difference(plans, &self.page.plans)).map(|it| it as u32);
        let former = plans.map(|plans| std::mem::replace(&mut self.page.plans, plans));
        let (present, lines) = (std::mem::take(&mut self.page.plans), &self.edition.params.lines);
        let former = former.as_ref().unwrap_or(&present);
        for (input, amounts) in news.iter().enumerate().filter(|(input, _)| self.edition.inputs.contains(&Some(*input)))
        {
            let doubts = amounts.doubts.iter().filter_map(|doubt| doubt.clip(self.period.clone()));
            doubts.for_each(|doubt| doubt.add_to::<i64>(&mut self.page.doubts));
            let changed = self.add(input, amounts, self.period.clone(), former);
            let replanned = replanned.filter(|_| self.lines_of(input).any(|line| lines[line].plans.is_some()));
            if let Some(place) = replanned {
                let (mut moved, times) = self.pull(input, place, past);
                self.add(input, &moved, times.clone(), &present);
                moved.undo();
                self.add(input, &moved, times, former);
            }
            if let Some(place) = changed.into_iter().chain(replanned).min() {
                let ranking = self.lines_of(input).filter(|&line| lines[line].highest.is_some());
                let news = Some(amounts).filter(|_| replanned.is_none());
                ranking.for_each(|line| self.rank(line, (input, place), news, &present, past));
            }
        }
        self.page.plans = present;
    }

    fn read_plans(&mut self, past: &impl Past) -> PagePlans {
        let source = self.edition.plan.as_ref().and_then(|all| self.terms.sources_before(all, self.period.end).last());
        let (steps, known) = match source.map(|source| source.id) {
            Some(Some(source)) => past.readings(source).plans(&self.period),
            Some(None) => (Vec::new(), u64::MAX),
            None => (Vec::new(), 0),
        };
        let (known, mut plans) = (u64::from(self.grid.place(known)), self.page.plans.clone());
        if plans.is_empty() {
            self.page.is_lost |= known > 0;
            plans.push((0, ReadingPlan::Other));
        }
        let place = |quarter| known.max(self.grid.place(quarter).into());
        let hold = |plans: &mut PagePlans, place: u64, plan| {
            plans.truncate(plans.partition_point(|&(earlier, _)| earlier < place));
            plans.extend((place < self.grid.len() as u64).then_some((place, plan)));
        };
        let is_waived = self.page.tallies.iter().any(|it| matches!(it, LineTally::Waived));
        for &(quarter, plan) in &self.edition.first_plans {
            hold(
                &mut plans,
                place(quarter),
                if is_waived && plan == ReadingPlan::Missing { ReadingPlan::Other } else { plan },
            );
        }
        for (time_ms, plan) in steps {
            // The quarter hour in which the first plan begins does not have it yet, but waits for no other.
            let within = place(time_ms / QUARTER_HOUR_MS);
            if *step_at(&plans, within).0 == ReadingPlan::Missing {
                hold(&mut plans, within, ReadingPlan::Other);
            }
            hold(&mut plans, place(time_ms.div_ceil(QUARTER_HOUR_MS)), plan);
        }
        plans.dedup_by_key(|&mut (_, plan)| plan);
        plans
    }

    /// The input's amounts from a place on, and those times.
    fn pull(&mut self, input: usize, place: u32, past: &impl Past) -> (Amounts, Range<u64>) {
        let (mut amounts, times) =
            (Amounts::default(), self.grid.time_ms(place).max(self.period.start)..self.period.end);
        let lost = past.amounts(&self.terms.inputs[input], times.clone(), &mut amounts);
        self.page.is_lost |= lost.is_some_and(|lost| lost.start < times.end && times.start < lost.end);
        (amounts, times)
    }

    /// Adds what lies in these times to the sums. Gives the first place that has changed, if any line asks.
    fn add(&mut self, input: usize, amounts: &Amounts, times: Range<u64>, plans: &PagePlans) -> Option<u32> {
        let (mut tallies, lines, mut first) = (std::mem::take(&mut self.page.tallies), self.lines_of(input), None);
        let mut unplanned = N::Sum::default();
        let mut add = |line: usize, growth: &N::Sum| {
            if let LineTally::Sum(sum) = &mut tallies[line] {
                sum.add_sum(growth);
            }
        };
        let pieces = amounts.pieces.iter().filter_map(|piece| piece.clip(times.clone()));
        if lines.clone().any(|line| self.edition.params.lines[line].is_fine()) {
            let is_blurred = |it: Piece| {
                matches!(it.original, Original::Lump(_))
                    && it.at_ms / QUARTER_HOUR_MS < (it.until_ms - 1) / QUARTER_HOUR_MS
            };
            self.page.is_lost |= pieces.clone().any(is_blurred);
            // The quarter hours in a row that count for the same lines are added up first.
            let (mut alike, mut sum) = (0..0, N::Sum::default());
            let mut book = |place: u64, growth: N::Sum| {
                lines
                    .clone()
                    .filter(|&line| self.counts(line, place as u32, plans))
                    .for_each(|line| add(line, &growth));
                if self.lacks_a_plan(input, place as u32, plans) {
                    unplanned.add_sum(&growth);
                }
            };
            by_quarters::<N>(amounts, times.clone(), |quarter, growth| {
                let place = self.grid.place(quarter);
                if !alike.contains(&place.into()) {
                    first.inspect(|_| book(alike.start, std::mem::take(&mut sum)));
                    let (timed, planned) = (self.grid.stretch(place), step_at(plans, place.into()).1);
                    alike = timed.start.max(planned.start)..timed.end.min(planned.end);
                }
                first = Some(first.map_or(place, |first: u32| first.min(place)));
                sum.add_sum(growth);
            });
            first.inspect(|_| book(alike.start, sum));
        } else {
            let mut growth = N::Sum::default();
            pieces.for_each(|piece| piece.add_to::<N>(&mut growth));
            for run in amounts.runs() {
                run.clip(times.clone(), |part| match part {
                    Ok(run) => run.add_to::<N>(&mut growth),
                    Err(piece) => piece.add_to::<N>(&mut growth),
                });
            }
            lines.for_each(|line| add(line, &growth));
        }
        self.page.tallies = tallies;
        self.add_unplanned(input, unplanned);
        first
    }

    fn heat(&self, line: usize, place: u32) -> usize {
        self.grid.lines[line].heats.partition_point(|&start| start <= place)
    }

    fn ranking(&self, line: usize, records: &[(u32, N)]) -> HighestIntervals<N> {
        let mut ranking =
            HighestIntervals { best: Vec::new(), len: self.edition.params.lines[line].highest.unwrap_or(1).into() };
        // The last are the highest, so few of the others need their heat.
        records.iter().rev().for_each(|&(place, growth)| _ = ranking.offer(|| self.heat(line, place), growth));
        ranking
    }

    /// Finds a line's records anew, from the interval of this place on. It gets the `news` if nothing else has changed.
    fn rank(
        &mut self,
        line: usize,
        (input, place): (usize, u32),
        news: Option<&Amounts>,
        plans: &PagePlans,
        past: &impl Past,
    ) {
        let grid = self.grid.clone();
        let (earlier, later) =
            grid.lines[line].starts.split_at(grid.lines[line].starts.partition_point(|&it| it <= place));
        let (first, mut sums) =
            (*earlier.last().unwrap_or(&0), Vec::<N::Sum>::with_capacity(news.map_or(0, Amounts::len)));
        let mut grown = match &self.page.tallies[line] {
            LineTally::RecordsUpTo(_, start, sum) if *start <= first => Some((*start, sum.clone())),
            // Version 4 tells the growth of a period's last interval only if that ranks.
            LineTally::Records(records) if later.is_empty() && self.terms.rule_set >= RuleSet::Five => {
                let last = records.last().filter(|it| it.0 == first && N::IS_EXACT && it.1 != N::GREATEST);
                last.map(|&(start, growth)| {
                    let mut sum = N::Sum::default();
                    sum.add(growth);
                    (start, sum)
                })
            }
            _ => None,
        };
        let earlier = grown.take_if(|(start, _)| *start == first).map(|(_, sum)| sum);
        let (amounts, times, mut sum) = match news.filter(|_| grown.is_some() || earlier.is_some()) {
            Some(news) => (Cow::Borrowed(news), self.period.clone(), earlier.unwrap_or_default()),
            None => {
                let (pulled, times) = self.pull(input, first, past);
                (Cow::Owned(pulled), times, N::Sum::default())
            }
        };
        by_quarters::<N>(&amounts, times, |quarter, growth| {
            let nth = (grid.place(quarter) - first) as usize;
            match sums.get_mut(nth) {
                Some(sum) => sum.add_sum(growth),
                None => {
                    sums.resize_with(nth, Default::default);
                    sums.push(growth.clone());
                }
            }
        });
        let mut records = self.page.tallies[line].take_records();
        records.truncate(records.partition_point(|&(start, _)| start < first));
        self.page
            .tallies
            .retain(|it| !matches!(it, LineTally::Huge(own, start, _) if *own as usize == line && *start >= first));
        let (mut ranking, mut start, last) = (self.ranking(line, &records), first, first + sums.len() as u32);
        for end in later.iter().copied().take_while(|&end| end < last).chain([last]) {
            let mut sum = std::mem::take(&mut sum);
            let counted = (start..end).filter(|&place| self.counts(line, place, plans));
            counted.for_each(|place| sum.add_sum(&sums[(place - first) as usize]));
            let growth = saturated::<N>(&sum);
            records.extend(ranking.offer(|| self.heat(line, start), growth).then_some((start, growth)));
            if growth == N::GREATEST && self.is_exact() {
                self.page.tallies.push(LineTally::Huge(line as u32, start, sum.clone()));
            }
            if sum != N::Sum::default() {
                grown = Some((start, sum));
            }
            start = end;
        }
        let (start, sum) = grown.unwrap_or((first, sum));
        self.page.tallies[line] = match self.terms.rule_set >= RuleSet::Five {
            true => LineTally::RecordsUpTo(records, start, sum),
            false => LineTally::Records(records),
        };
    }

    /// How many of a line's stretches begin in the period. The first quarter hour that was reported begins one too.
    fn count(&self, line: usize, Reported { first_quarter, end_quarter, .. }: Reported) -> N {
        let (first, is_within) =
            (self.grid.place(first_quarter), self.period.contains(&(first_quarter * QUARTER_HOUR_MS)));
        let later = self.grid.lines[line].starts.iter().copied().filter(|&start| start >= first + u32::from(is_within));
        let end = self.grid.place(end_quarter.unwrap_or(u64::MAX));
        let starts = later.chain(is_within.then_some(first)).filter(|&start| start < end);
        N::from_int(starts.filter(|&place| self.counts(line, place, &self.page.plans)).count() as i64)
    }

    fn measure(&self, line: usize, reported: Reported) -> Result<N> {
        match &self.page.tallies[line] {
            _ if self.edition.inputs[line].is_none() => Ok(self.count(line, reported)),
            LineTally::Sum(sum) => sum.get(),
            tally if tally.records().iter().any(|record| record.1 == N::GREATEST) => Err(Error::overflow()),
            tally => {
                let (HighestIntervals { best, len }, mut sum) =
                    (self.ranking(line, tally.records()), N::Sum::default());
                best.into_iter().for_each(|(_, growth)| sum.add(growth));
                sum.divided_by(N::from_int(len as i64))
            }
        }
    }

    /// Whether only the results have to fit.
    fn is_exact(&self) -> bool {
        N::IS_EXACT && self.terms.rule_set >= RuleSet::Five
    }

    /// A measure that has overflowed, as a sum and what to divide it by. Version 4 kept no huge intervals.
    fn huge_measure(&self, line: usize) -> Option<(N::Sum, N)> {
        let records = match self.is_exact().then(|| &self.page.tallies[line])? {
            LineTally::Sum(sum) => return Some((sum.clone(), 1.into())),
            tally => tally.records(),
        };
        let mut huge = Vec::from_iter(self.page.tallies.iter().filter_map(|tally| match tally {
            LineTally::Huge(own, start, sum) if *own as usize == line => Some((*start, sum)),
            _ => None,
        }));
        let is_kept = |&(place, growth): &(u32, N)| growth != N::GREATEST || huge.iter().any(|it| it.0 == place);
        records.iter().all(is_kept).then_some(())?;
        huge.sort_by(|(_, one), (_, other)| {
            let mut more = (*other).clone();
            more.remove_sum(one);
            saturated::<N>(&more).compare(N::default())
        });
        let (HighestIntervals { best, len }, mut sum) = (self.ranking(line, records), N::Sum::default());
        let highest = huge.into_iter().unique_by(|&(start, _)| self.heat(line, start)).take(len);
        highest.for_each(|(_, growth)| sum.add_sum(growth));
        best.into_iter().filter(|&(_, growth)| growth != N::GREATEST).for_each(|(_, growth)| sum.add(growth));
        Some((sum, N::from_int(len as i64)))
    }

    /// Without its revision, its difference and its [`Shortfall`].
    pub fn statement(
        &self,
        reported: impl Fn(&Source) -> Reported,
        is_doubted: impl Fn(&Source) -> bool,
    ) -> Result<Invoice<N>> {
        if self.page.is_lost || self.page.doubts != IntSum::default() {
            return Err(Error::in_doubt());
        }
        let (Edition { params, meter, .. }, mut sum) = (self.edition, N::Sum::default());
        if self.page.tallies.iter().any(|it| matches!(it, LineTally::Unplanned(..))) {
            return Err(Error::new(UNPLANNED));
        }
        let (counted, end_ms) = (self.edition.counted().unwrap_or_default(), self.period.end);
        let sources = || self.terms.sources_before(&counted, end_ms);
        let reported = sources().map(reported).fold(Reported::NEVER, Reported::then);
        let complete = meter.as_ref().map(|_| reported.until_ms >= end_ms && !sources().last().is_some_and(is_doubted));
        let mut invoice =
            Invoice { start_ms: self.period.start, end_ms: self.period.end, complete, ..Invoice::default() };
        let [first, end] =
            [reported.first_quarter, reported.end_quarter.unwrap_or(u64::MAX)].map(|it| self.grid.place(it));
        let is_unserved = first >= end && !counted.is_empty() && self.terms.rule_set >= RuleSet::Five;
        for (nth, line) in params.lines.iter().enumerate() {
            let item = match self.measure(nth, reported) {
                Ok(measure) if is_unserved && line.brackets_zero() && measure == N::default() => Item::default(),
                Ok(measure) => line.priced(measure, self.terms.rule_set)?,
                Err(overflow) => {
                    let (sum, parts) = self.huge_measure(nth).ok_or(overflow)?;
                    line.priced_exactly(sum, parts, self.terms.rule_set)?
                }
            };
            sum.add(item.amount);
            invoice.lines.insert(line.name.clone(), item);
        }
        Ok(Invoice { amount: sum.get()?, ..invoice })
    }
}
