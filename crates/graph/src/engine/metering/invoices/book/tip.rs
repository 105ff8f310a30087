//! The few words of a book that usual waves change. Kept apart, they spare unpacking the book and reading the meter's series.

use super::Book;
use crate::engine::metering::invoices::page::OpenPage;
use crate::engine::metering::invoices::spells::Spells;
use crate::engine::metering::invoices::{Page, Past, Readings, Source, Terms};
use crate::engine::metering::periods::{Stated, StatedPeriods};
use crate::storage::store::{Direction, Sample};
use crate::types::amounts::{Amounts, Run};
use crate::{ExactSum, IntSum, Number};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// It is newer than its book, which must [resume](Book::resume) from it before anything else.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Tip<N: Number> {
    /// By the clocks. Until then the book has nothing to close, and no period to open or to pass over.
    due_ms: u64,
    reach: Option<MeterReach>,
    /// A period that has had no statement, or else no times.
    period: Range<u64>,
    open: OpenTip<N>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
enum OpenTip<N: Number> {
    /// Of an invoice that [only adds up](Terms::only_adds_up): what the page lacks in the lines of these bits.
    Growth {
        lines: [u64; 2],
        int: i64,
    },
    Page(Box<Page<N>>),
}

/// How far the [present meter](Terms::present_meter) has reported, if its newest reading is actual and believed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MeterReach {
    /// Its [hash](Source::hash).
    meter: u64,
    until_ms: u64,
    has_spans: bool,
}

impl MeterReach {
    /// After further actual readings. `None` unless they leave no gap, and keep the meter in service.
    #[inline]
    pub fn then(self, meter: &Source, run: Run) -> Option<Self> {
        let last = run.ints.len() - 1;
        self.then_times(run.start_ms, run.time_ms(last), run.until_ms(last)).filter(|_| !meter.may_retire(run.ints))
    }

    /// The same for readings that are in no run, and so are read from the series. None of [this reach](Self::has) has changed.
    pub fn then_kept(self, meter: &Source, readings: &Readings) -> Option<Self> {
        let (from_ms, mut newest) = (self.until_ms + u64::from(!self.has_spans), None);
        let mut kept = readings.series.counted(readings.keys[0], from_ms..u64::MAX, Direction::Rising);
        let reach = kept.try_fold(self, |reach, datum| {
            let is_actual = datum.revision().quality.is_actual();
            let sample = newest.insert(Sample::of(datum).filter(|it| is_actual && !meter.is_no_meter(it))?);
            reach.then_times(sample.time_ms, sample.time_ms, sample.until_ms)
        })?;
        newest.is_none_or(|newest| !readings.has_doubts(meter, &newest, from_ms)).then_some(reach)
    }

    /// Given the times of the first and the last of some readings, and the end of the last.
    #[inline]
    fn then_times(self, first_ms: u64, last_ms: u64, until_ms: Option<u64>) -> Option<Self> {
        let goes_on = if self.has_spans { first_ms == self.until_ms } else { first_ms > self.until_ms };
        (goes_on && until_ms.is_some() == self.has_spans)
            .then(|| Self { until_ms: until_ms.unwrap_or(last_ms), ..self })
    }

    /// Whether a reading of this time lies within it.
    pub fn has(self, at_ms: u64) -> bool {
        at_ms < self.until_ms + u64::from(!self.has_spans)
    }

    /// Whether a reading of this time is surely not its newest.
    pub fn has_passed(self, at_ms: u64) -> bool {
        !self.has_spans && at_ms < self.until_ms
    }

    #[inline]
    fn word(self) -> i64 {
        (self.until_ms << 2 | u64::from(self.has_spans) << 1 | 1).cast_signed()
    }

    #[inline]
    fn of_word(meter: u64, word: i64) -> Option<Self> {
        (word != 0).then_some(Self { meter, until_ms: word.cast_unsigned() >> 2, has_spans: word & 2 != 0 })
    }

    /// Whether readings that have led here change no gap.
    pub fn is_of_points(self) -> bool {
        !self.has_spans
    }
}

#[inline]
fn lies_in(times: Range<u64>, period: &Range<u64>) -> bool {
    period.start <= times.start && times.end <= period.end
}

/// Of a tip that only adds up: when it is due, its period, its growth, and 0 or else its reach.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct TipWords([i64; 5]);

impl AsRef<[i64]> for TipWords {
    fn as_ref(&self) -> &[i64] {
        &self.0
    }
}

impl AsMut<[i64]> for TipWords {
    fn as_mut(&mut self) -> &mut [i64] {
        &mut self.0
    }
}

/// Each step is one that [`Tip::follow`] would take.
impl TipWords {
    #[inline]
    fn admits(&self, clock_ms: u64, times: Range<u64>) -> Option<()> {
        let [due_ms, start_ms, end_ms, ..] = self.0.map(i64::cast_unsigned);
        (clock_ms < due_ms && lies_in(times, &(start_ms..end_ms))).then_some(())
    }

    #[inline]
    pub fn add(&mut self, clock_ms: u64, run: Run) -> Option<()> {
        self.admits(clock_ms, run.times())?;
        self.0[3] = (i128::from(self.0[3]) + run.total()).try_into().ok()?;
        Some(())
    }

    /// `then` gives the reach after some readings.
    #[inline]
    pub fn read(
        &mut self,
        clock_ms: u64,
        meter: &Source,
        then: impl FnOnce(MeterReach) -> Option<MeterReach>,
    ) -> Option<()> {
        let old = MeterReach::of_word(meter.hash, self.0[4])?;
        let new = then(old)?;
        self.admits(clock_ms, old.until_ms..new.until_ms)?;
        self.0[4] = new.word();
        Some(())
    }
}

impl<N: Number> Tip<N> {
    /// `None` if it has a page.
    pub fn words(&self) -> Option<TipWords> {
        let OpenTip::Growth { int, .. } = self.open else { return None };
        let [due_ms, start_ms, end_ms] = [self.due_ms, self.period.start, self.period.end].map(u64::cast_signed);
        Some(TipWords([due_ms, start_ms, end_ms, int, self.reach.map_or(0, MeterReach::word)]))
    }

    /// Those that it gave, after some steps.
    pub fn take_words(&mut self, TipWords([.., growth, reach]): TipWords) {
        if let OpenTip::Growth { int, .. } = &mut self.open {
            *int = growth;
        }
        self.reach = self.reach.and_then(|old| MeterReach::of_word(old.meter, reach));
    }

    pub fn reach(&self) -> Option<MeterReach> {
        self.reach
    }

    /// Does what [`Book::follow`] would, if that changes only the tip. Else it changes nothing. Tells which.
    ///
    /// `reach` is the meter's after this wave. No other source has news.
    #[inline]
    pub fn follow(
        &mut self,
        terms: &Terms<N>,
        past: &impl Past,
        clock_ms: u64,
        news: &[Amounts],
        reach: Option<MeterReach>,
    ) -> bool {
        let has = |times| lies_in(times, &self.period);
        let has_all = |amounts: &Amounts| {
            let mut pieces = amounts.pieces.iter().chain(&amounts.doubts);
            amounts.runs().all(|run| has(run.times())) && pieces.all(|piece| has(piece.window()))
        };
        // A meter that passes a bound completes a period.
        let stays = self.reach.zip(reach).is_none_or(|(old, new)| has(old.until_ms..new.until_ms));
        if clock_ms >= self.due_ms || self.period.is_empty() || !stays || !news.iter().all(has_all) {
            return false;
        }
        match &mut self.open {
            OpenTip::Growth { int, .. } => {
                let mut sum = IntSum::from(i128::from(*int));
                news[0].add_to::<i64>(&mut sum);
                let Some(sum) = sum.get().ok().filter(|_| news[0].doubts.is_empty()) else { return false };
                *int = sum;
            }
            OpenTip::Page(page) => {
                let open = OpenPage::new(std::mem::take(page), self.period.clone(), terms);
                let mut open = open.expect("its period has had a grid");
                open.follow(news, false, past);
                **page = open.page;
            }
        }
        self.reach = reach;
        true
    }

    #[inline]
    pub fn prefetch(&self) {
        if let OpenTip::Page(page) = &self.open {
            page.prefetch();
        }
    }
}

impl<N: Number, L: StatedPeriods<Page<N>>, S: Spells> Book<N, L, S> {
    /// Of one key's book that has been settled until `due_ms`. Its page is that of the meter's reach, or else of the clocks.
    ///
    /// `known` is that of the newest reading, if the caller knows it to be actual.
    pub fn tip(
        &self,
        terms: &Terms<N>,
        past: &impl Past,
        known: Option<MeterReach>,
        [clock_ms, due_ms, retain_ms]: [u64; 3],
    ) -> Tip<N> {
        let reach = terms.present_meter().and_then(|meter| self.reach(meter, past, known));
        let time_ms = reach.map_or(clock_ms, |reach| reach.until_ms);
        let is_open = |(end_ms, Stated { start_ms, amount, .. }): &(u64, Stated<Page<N>>)| {
            let is_in_force = self.around(time_ms, terms).is_ok_and(|period| period == (*start_ms..*end_ms));
            is_in_force
                && !amount.is_void()
                && terms.grid(&(*start_ms..*end_ms)).is_ok()
                && self.unstated.get(end_ms) == Some(&false)
        };
        let found = self.pages.at_or_after(time_ms + 1).filter(is_open);
        let (period, page) = found.map(|(end_ms, it)| (it.start_ms..end_ms, it.amount)).unwrap_or_default();
        let open = match terms.only_adds_up() {
            true => {
                let (mut lines, inputs) = ([0; 2], &terms.edition(period.start).inputs);
                inputs.iter().positions(Option::is_some).for_each(|line| lines[line / 64] |= 1 << (line % 64));
                OpenTip::Growth { lines, int: 0 }
            }
            false => OpenTip::Page(page.into()),
        };
        let expiry_ms = self.unstated.first_key_value().map(|(end_ms, _)| end_ms.saturating_add(retain_ms));
        Tip { due_ms: due_ms.min(expiry_ms.unwrap_or(u64::MAX)), reach, period, open }
    }

    fn reach(&self, meter: &Source, past: &impl Past, known: Option<MeterReach>) -> Option<MeterReach> {
        let (reported, readings) = (self.reported.get(&meter.hash)?, past.readings(meter.id?));
        let (series, key) = (readings.series, *readings.keys.first()?);
        let is_served = reported.end_quarter.is_none() && self.gaps.doubted_of(meter.hash).is_empty();
        (is_served && !series.has_undated_of(key)).then_some(())?;
        if known.is_some_and(|known| known.until_ms == reported.until_ms) {
            return known;
        }
        let newest = series.counted(key, 0..u64::MAX, Direction::Falling).next()?;
        let until_ms = newest.until_ms().unwrap_or(newest.time_ms);
        (reported.until_ms == until_ms && self.gaps.coverage.as_ref()?.ends_with(meter, &newest))
            .then_some(MeterReach { meter: meter.hash, until_ms, has_spans: until_ms > newest.time_ms })
    }

    /// Takes back the tip that it gave last for this key. The terms may be those of an edit that has come since.
    pub fn resume(&mut self, tip: Tip<N>, key: u64) {
        let Tip { reach, period, open, .. } = tip;
        if let Some(mut stated) = (!period.is_empty()).then(|| self.pages.get(period.end)).flatten() {
            match open {
                OpenTip::Growth { lines, int } => {
                    stated.amount.grow(|line| lines[line / 64] >> (line % 64) & 1 == 1, int)
                }
                OpenTip::Page(page) => stated.amount = *page,
            }
            self.pages.insert(period.end, stated);
        }
        let Some(MeterReach { meter, until_ms, has_spans }) = reach else { return };
        let reported = self.reported.get_mut(&meter).expect("the meter had reported");
        let times = std::mem::replace(&mut reported.until_ms, until_ms)..until_ms;
        if let Some(coverage) = self.gaps.coverage.as_mut().filter(|_| has_spans) {
            coverage.extend(meter, key, times);
        }
    }
}
