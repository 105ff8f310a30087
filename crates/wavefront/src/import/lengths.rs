//! The lengths of intervals that a file stamps only with their ends.

use super::entry::Entry;
use super::problems::Problems;
use super::sort::{Item, Sorter};
use super::times::Stamp;
use super::values::Quality;
use anyhow::{Result, ensure};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, Timestamp, Unit};
use std::ops::Range;
use std::str::FromStr;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

const MINUTE_MS: u64 = 60_000;
/// Rows that are further apart may well be a selection, such as each day's peak.
const STEP_MS_MAX: u64 = 60 * MINUTE_MS;
/// So many equal steps are no accident of missing rows. Two will do if they are half of a meter's steps.
const STEADY_STEPS: u32 = 8;
/// Steps are alike if they differ by at most one part in so many, as days, months and a logger's late stamps do.
const ALIKE_PARTS: u64 = 8;
/// Where stamps are uneven, a meter's first interval is cut by at least one part in so many.
const SPARED_PARTS: u64 = 100;
const GAP_ROWS: &str = "give each missing interval a row without a value";

#[derive(Clone, Copy)]
pub enum Length {
    Fixed(Span),
    /// Each interval begins where its meter's last one ended.
    Auto,
}

impl FromStr for Length {
    type Err = jiff::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "auto" { Ok(Self::Auto) } else { text.parse().map(Self::Fixed) }
    }
}

impl Length {
    /// What is taken off a time as it is read.
    pub fn span(self) -> Span {
        if let Self::Fixed(span) = self { span } else { Span::new() }
    }

    pub fn is_zero(self) -> bool {
        matches!(self, Self::Fixed(span) if span.is_zero())
    }

    /// `None` unless it is fixed, above zero, and not in days or months.
    pub fn ms(self) -> Option<u64> {
        SignedDuration::try_from(self.span()).ok()?.as_millis().try_into().ok().filter(|&ms| ms > 0)
    }
}

/// Notices rows that follow one another at another pace than the length that the user gave.
pub struct Paces {
    length_ms: u64,
    by_meter: Vec<Pace>,
}

#[derive(Clone, Default)]
struct Pace {
    last_ms: u64,
    steps: u32,
    run: StepRun,
    /// Of another step than the length.
    longest: StepRun,
}

#[derive(Clone, Copy, Default)]
struct StepRun {
    step_ms: u32,
    steps: u32,
    line: u64,
}

impl Paces {
    pub fn new(length: Option<Length>) -> Option<Self> {
        Some(Self { length_ms: length?.ms()?, by_meter: Vec::new() })
    }

    /// Takes the rows in the file's order.
    pub fn follow(&mut self, meter: usize, at_ms: u64, line: u64) {
        self.by_meter.resize(self.by_meter.len().max(meter + 1), Pace::default());
        let pace = &mut self.by_meter[meter];
        let last_ms = std::mem::replace(&mut pace.last_ms, at_ms);
        let step_ms = at_ms.abs_diff(last_ms);
        if last_ms == 0 || step_ms == 0 {
            return;
        }
        let told_ms = step_ms.try_into().unwrap_or(u32::MAX);
        pace.run = if pace.run.step_ms == told_ms { pace.run } else { StepRun { step_ms: told_ms, steps: 0, line } };
        (pace.steps, pace.run.steps) = (pace.steps.saturating_add(1), pace.run.steps.saturating_add(1));
        if step_ms != self.length_ms && step_ms <= STEP_MS_MAX && pace.run.steps > pace.longest.steps {
            pace.longest = pace.run;
        }
    }

    pub fn check(&self, problems: &mut Problems) {
        for &Pace { steps, longest, .. } in &self.by_meter {
            if longest.steps >= steps.div_ceil(2).clamp(2, STEADY_STEPS) {
                let step = SignedDuration::from_millis(longest.step_ms.into());
                let advice = "if the lengths change, use --interval-end auto, and otherwise give the right one, or";
                let problem = format!("the rows are {step:#} apart, which is not --interval-end: {advice} {GAP_ROWS}");
                problems.add(longest.line, problem);
            }
        }
    }
}

/// Refuses a length that makes a meter's intervals overlap, since each overlap would cost a whole volume.
#[derive(Default)]
pub struct Overlaps {
    /// The last interval of each, with its revision and quality.
    by_meter: Vec<Option<(Range<u64>, u64, Quality)>>,
}

impl Overlaps {
    /// Takes the rows with values, in the file's order.
    pub fn follow(&mut self, meter: usize, stamp: Stamp, revision: u64, quality: Quality) -> Result<()> {
        let Some(end_ms) = stamp.end.and_then(|end| end.after(stamp.earlier)).filter(|_| !stamp.is_in_doubt()) else {
            return Ok(());
        };
        self.by_meter.resize(self.by_meter.len().max(meter + 1), None);
        let last = self.by_meter[meter].replace((stamp.earlier..end_ms, revision, quality));
        let rival = last.filter(|it| (it.1, it.2) == (revision, quality) && it.0.start != stamp.earlier);
        ensure!(
            rival.is_none_or(|(other, ..)| other.end <= stamp.earlier || end_ms <= other.start),
            "by --interval-end, its interval overlaps that of its meter's row before, and only one would count: \
             use --interval-end auto if the times are uneven, or give each row its start"
        );
        Ok(())
    }
}

/// A row whose `time_ms` is still the end of its interval.
#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
pub struct Unstarted {
    pub entry: Entry,
    pub has_clear_time: [bool; 8],
}

impl Item for Unstarted {
    type Key = (u32, u64, u64);

    fn key(&self) -> Self::Key {
        (self.entry.source, self.entry.key, self.entry.time_ms)
    }
}

/// Gives `take` each row with its start, or with why it has none.
pub fn start(
    rows: Sorter<Unstarted>,
    zone: Option<&TimeZone>,
    mut take: impl FnMut(Unstarted, Result<u64, String>),
) -> Result<()> {
    let rows = rows.finish()?;
    let (mut ahead, mut ends, mut meter) = (rows.cursor()?, Vec::new(), None);
    let mut next = ahead.next()?.map(|row| row.entry);
    let mut behind = rows.cursor()?;
    while let Some(&row) = behind.next()? {
        if meter.replace(row.entry.meter()) != meter {
            ends.clear();
            while let Some(entry) = next.filter(|entry| Some(entry.meter()) == meter) {
                ends.extend((ends.last() != Some(&entry.time_ms)).then_some(entry.time_ms));
                next = ahead.next()?.map(|row| row.entry);
            }
        }
        let (end_ms, is_first) = (row.entry.time_ms, row.entry.time_ms == ends[0]);
        let model = model(&ends, ends.partition_point(|&other_ms| other_ms < end_ms));
        let start_ms = model.map(|place| ends[place - 1]..ends[place]).map(|model| {
            let safe_ms = is_first.then(|| least_length_ms(&ends, model.end - model.start)).flatten();
            safe_ms.map_or_else(|| start_like(end_ms, model, zone), |length_ms| end_ms - length_ms)
        });
        let problem = || format!("the rows around it do not tell how long its interval is: {GAP_ROWS}, or its start");
        take(row, start_ms.ok_or_else(problem));
    }
    Ok(())
}

/// How long a first interval is at least, if the steps that are like this one show uneven stamps. One that reached a
/// second into the last of an earlier file would cost a whole volume.
fn least_length_ms(ends: &[u64], step_ms: u64) -> Option<u64> {
    let alike = || ends.windows(2).map(|pair| pair[1] - pair[0]).filter(|&it| is_like(it, step_ms));
    let (least_ms, most_ms) = (alike().min()?, alike().max()?);
    // Days and months differ by the calendar. A single step tells only by its odd length.
    let is_uneven = match alike().nth(1) {
        Some(_) => least_ms < most_ms && alike().any(|it| it % (60 * MINUTE_MS) != 0),
        None => step_ms > MINUTE_MS && !step_ms.is_multiple_of(MINUTE_MS),
    };
    is_uneven.then(|| least_ms - (most_ms - least_ms).max(least_ms / SPARED_PARTS))
}

fn is_like(one_ms: u64, other_ms: u64) -> bool {
    one_ms.abs_diff(other_ms) <= one_ms.min(other_ms) / ALIKE_PARTS
}

/// An interval of whole days or months has its like by the calendar.
fn start_like(end_ms: u64, model: Range<u64>, zone: Option<&TimeZone>) -> u64 {
    let by_calendar = || {
        let zone = zone.filter(|_| end_ms != model.end)?;
        let local = |ms: u64| Some(zone.to_datetime(Timestamp::from_millisecond(ms as i64).ok()?));
        let (from, to) = (local(model.start)?, local(model.end)?);
        let length =
            from.date().until((Unit::Month, to.date())).ok().filter(|it| from.time() == to.time() && !it.is_zero())?;
        zone.to_timestamp(local(end_ms)?.checked_sub(length).ok()?).ok()?.as_millisecond().try_into().ok()
    };
    by_calendar().unwrap_or(end_ms - (model.end - model.start))
}

/// The place of the end whose step gives the length of this one's interval.
/// The first interval is as long as the second. A step that is longer than one beside it, and like neither, hides missing rows.
fn model(ends: &[u64], place: usize) -> Option<usize> {
    let step = |place: usize| Some(ends.get(place)? - ends[place.checked_sub(1)?]);
    let place = place.max(1);
    let (before, own, after) = (step(place - 1), step(place)?, step(place + 1));
    let beside = || [before, after].into_iter().flatten();
    let is_whole = beside().any(|it| is_like(it, own)) || beside().all(|it| it > own);
    if is_whole {
        Some(place)
    } else {
        before.zip(after).filter(|&(one, other)| is_like(one, other)).map(|_| place - 1)
    }
}
