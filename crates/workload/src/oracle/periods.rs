//! `so_far`: a running total's growth, cut into the periods of a calendar.

use super::kinds::Wide;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde_json::Value as Json;
use std::collections::BTreeMap;
use wavefront_graph::{Graph, SignalId};

pub struct Calendar {
    zone: TimeZone,
    period: Json,
}

impl Calendar {
    pub fn new(params: &Json) -> Option<Self> {
        Some(Self { zone: TimeZone::get(params["zone"].as_str()?).ok()?, period: params["period"].clone() })
    }

    /// The start and the end of the period that has this time.
    fn around(&self, ms: u64) -> Option<(u64, u64)> {
        let local = Timestamp::from_millisecond(ms as i64).ok()?.to_zoned_datetime(self.zone.clone());
        let date = local.date();
        let minutes = |length: u64| {
            let into_ms = ms.checked_add_signed(i64::from(local.offset().seconds()) * 1000)? % (length * 60_000);
            Some((ms.saturating_sub(into_ms), ms + length * 60_000 - into_ms))
        };
        // A change of the clocks by half an hour ends an hour early, or begins one late.
        let hour = || {
            let quarter_ms = ms - ms % 900_000;
            let minute = |ms: u64| Some(self.zone.to_datetime(Timestamp::from_millisecond(ms as i64).ok()?).minute());
            let goes_on = |ms: &u64| minute(*ms) == minute(ms.wrapping_sub(900_000)).map(|before| before + 15);
            let start_ms = (0..4).map(|back| quarter_ms.saturating_sub(back * 900_000)).find(|ms| !goes_on(ms))?;
            Some((start_ms, (1..5).map(|on| quarter_ms + on * 900_000).find(|ms| !goes_on(ms))?))
        };
        let (first, length) = match self.period.as_str() {
            Some("quarter_hour") => return minutes(15),
            Some("half_hour") => return minutes(30),
            Some("hour") => return hour(),
            Some("day") => (date, 1.day()),
            Some("week") => (date - date.weekday().to_monday_zero_offset().days(), 1.week()),
            Some("month") => (date.first_of_month(), 1.month()),
            Some(_) => (date.first_of_year(), 1.year()),
            None => {
                let day = self.period["month_from"].as_i64()? as i8;
                let month = if date.day() < day { date - 1.month() } else { date };
                (month.with().day(day).build().ok()?, 1.month())
            }
        };
        let start_of = |date: Date| {
            Some(date.to_zoned_datetime(self.zone.clone()).ok()?.timestamp().as_millisecond().max(0) as u64)
        };
        Some((start_of(first)?, start_of(first + length)?))
    }
}

#[derive(Default)]
pub struct Periods {
    /// By their start.
    periods: BTreeMap<u64, Period>,
    /// The input's last good value, and the growth that has been counted since.
    seen: Option<i64>,
    counted: Wide,
    /// The undated growth that it was told of since, which counts if that value turns out to be of no use.
    uncounted: Vec<(i128, i64)>,
    input: (String, u64),
    /// What was uncounted when it got another input.
    owed: Vec<(i128, i64)>,
}

#[derive(Default)]
struct Period {
    end_ms: u64,
    amount: Wide,
}

impl Periods {
    pub fn of(graph: &Graph, input: SignalId) -> Self {
        Self { input: (graph.name(input).into(), graph.shape(input)), ..Self::default() }
    }

    /// Gives the growth of the present period. `value` is `None` for an error.
    pub fn step(
        &mut self,
        calendar: &Calendar,
        clock_ms: u64,
        (value, has_jumped): (Option<i64>, bool),
        told: impl Iterator<Item = (Option<u64>, i128, i64)>,
    ) -> Option<i128> {
        for (amount, factor) in std::mem::take(&mut self.owed) {
            self.period(calendar, clock_ms).amount.add_product(amount, factor);
        }
        // Growth without a date shows in the value, once there is one to compare with.
        self.seen.take_if(|_| has_jumped);
        let earlier: Vec<_> = self.uncounted.extract_if(.., |_| has_jumped).collect();
        for (at_ms, amount, factor) in told.chain(earlier.into_iter().map(|(amount, factor)| (None, amount, factor))) {
            if at_ms.is_none() && self.seen.is_some() {
                self.uncounted.push((amount, factor));
                continue;
            }
            self.period(calendar, at_ms.unwrap_or(clock_ms)).amount.add_product(amount, factor);
            self.counted.add_product(amount, factor);
        }
        if let Some(value) = value {
            self.uncounted.clear();
            let counted = std::mem::take(&mut self.counted);
            if let Some(seen) = self.seen.replace(value) {
                let amount = &mut self.period(calendar, clock_ms).amount;
                amount.add_product(i128::from(value) - i128::from(seen), 1);
                amount.subtract(&counted);
            }
        }
        self.period(calendar, clock_ms).amount.get()
    }

    /// Growth counts from the value that its input has now, as that may be another signal.
    pub fn inherit(&mut self, earlier: Self) {
        if self.input == earlier.input {
            *self = Self { seen: self.seen.or(earlier.seen), ..earlier };
        } else {
            (self.periods, self.owed) = (earlier.periods, earlier.uncounted);
        }
    }

    /// One that has begun keeps its bounds, even under another calendar.
    fn period(&mut self, calendar: &Calendar, ms: u64) -> &mut Period {
        let (start_ms, end_ms) = match self.periods.range(..=ms).next_back() {
            Some((&start_ms, period)) if ms < period.end_ms => (start_ms, period.end_ms),
            before => {
                let (start_ms, end_ms) = calendar.around(ms).unwrap_or((ms, ms + 1));
                (start_ms.max(before.map_or(0, |(_, before)| before.end_ms)), end_ms)
            }
        };
        self.periods.entry(start_ms).or_insert(Period { end_ms, amount: Wide::default() })
    }
}
