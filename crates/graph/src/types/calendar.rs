//! Local time. A zone's rules are the graph's own, never the machine's, so that all copies of a reactor agree.

use crate::{Error, Result, RuleSet};
use jiff::civil::{Date, DateTime};
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

pub(crate) const MINUTE_MS: u64 = 60_000;
/// Every period of every zone begins on a quarter hour.
pub(crate) const QUARTER_HOUR_MS: u64 = 15 * MINUTE_MS;

/// A time zone by its IANA name, such as `Europe/Oslo`. Only in params does it have the rules that all nodes agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Zone(TimeZone, u32);

impl Zone {
    /// How often the graph has taken newer rules for it.
    pub(crate) fn updates(&self) -> u32 {
        self.1
    }

    pub fn local_time(&self, time_ms: u64) -> Result<DateTime> {
        Ok(self.0.to_datetime(Timestamp::from_millisecond(time_ms.try_into()?)?))
    }

    /// When the wall clock next shows this time of the present day, or when it is changed, if that comes first.
    pub(crate) fn no_later_than(&self, time: TimeOfDay, now_ms: u64) -> Result<u64> {
        let into_day_ms = TimeOfDay::of(self.local_time(now_ms)?).into_day_ms() + now_ms % MINUTE_MS;
        let change = self.0.following(Timestamp::from_millisecond(now_ms.try_into()?)?).next();
        let change_ms = change.map_or(u64::MAX, |change| change.timestamp().as_millisecond() as u64);
        Ok(change_ms.min(now_ms + time.into_day_ms() - into_day_ms))
    }

    /// When the period that holds this moment ends, and the next begins.
    pub fn end_of(&self, period: Period, time_ms: u64) -> Result<u64> {
        Ok(self.around(period, time_ms)?[1])
    }

    /// When the period that holds this moment began.
    pub fn start_of(&self, period: Period, time_ms: u64) -> Result<u64> {
        Ok(self.around(period, time_ms)?[0])
    }

    pub(crate) fn around(&self, period: Period, time_ms: u64) -> Result<[u64; 2]> {
        self.around_from(period, None, time_ms)
    }

    /// The same, with days that begin at this time.
    pub(crate) fn around_from(&self, period: Period, day_from: Option<DayStart>, time_ms: u64) -> Result<[u64; 2]> {
        let bounds = self.uncut(period, day_from, time_ms)?;
        let is_short = matches!(period, Period::QuarterHour | Period::HalfHour | Period::Hour);
        if is_short { self.cut(bounds, time_ms) } else { Ok(bounds) }
    }

    pub(crate) fn uncut(&self, period: Period, day_from: Option<DayStart>, time_ms: u64) -> Result<[u64; 2]> {
        let [start_ms, end_ms] = self.bounds(period, day_from, time_ms)?;
        Ok([start_ms.min(time_ms), end_ms.max(time_ms + 1)])
    }

    /// Where the clocks change by a part of a period, one period ends and another begins.
    fn cut(&self, [start_ms, end_ms]: [u64; 2], time_ms: u64) -> Result<[u64; 2]> {
        let start = Timestamp::from_millisecond(start_ms.try_into()?)?;
        let Some(change) = self.0.following(start).next() else { return Ok([start_ms, end_ms]) };
        let shift_ms = u64::from((change.offset().seconds() - self.0.to_offset(start).seconds()).unsigned_abs()) * 1000;
        Ok(match change.timestamp().as_millisecond() as u64 {
            change_ms if change_ms >= end_ms || shift_ms.is_multiple_of(end_ms - start_ms) => [start_ms, end_ms],
            change_ms if change_ms <= time_ms => [change_ms, end_ms],
            change_ms => [start_ms, change_ms],
        })
    }

    /// The first instant at or after that local time.
    fn start_of_day(&self, date: Date, day_from: Option<DayStart>) -> Result<u64> {
        let TimeOfDay { hour, minute } = day_from.map_or_else(TimeOfDay::default, |it| it.0);
        let local = self.0.to_ambiguous_timestamp(date.at(hour as i8, minute as i8, 0, 0));
        let is_skipped = day_from.is_some() && matches!(local.offset(), AmbiguousOffset::Gap { .. });
        let change = if is_skipped { self.0.following(local.earlier()?).next() } else { None };
        Ok(change.map_or(local.compatible()?, |change| change.timestamp()).as_millisecond().max(0) as u64)
    }

    fn bounds(&self, period: Period, day_from: Option<DayStart>, time_ms: u64) -> Result<[u64; 2]> {
        let local = self.local_time(time_ms)?;
        // Short periods go by elapsed time, so that an hour which the clocks repeat is two periods.
        let of_minutes = |minutes: u64| {
            let into_ms = local.minute() as u64 % minutes * MINUTE_MS + time_ms % MINUTE_MS;
            Ok([time_ms.saturating_sub(into_ms), time_ms + minutes * MINUTE_MS - into_ms])
        };
        let mut today = local.date();
        if day_from.is_some() {
            today = today.tomorrow()?;
            while time_ms < self.start_of_day(today, day_from)? {
                today = today.yesterday()?;
            }
        }
        let monday = today.checked_sub(today.weekday().to_monday_zero_offset().days())?;
        let months_from = |day: u8| -> Result<_> {
            let in_month = |months: i8| -> Result<_> {
                let first = today.first_of_month().checked_add(months.months())?;
                Ok(first.with().day(first.days_in_month().min(day as i8)).build()?)
            };
            let back = i8::from(today < in_month(0)?);
            Ok([in_month(-back)?, in_month(1 - back)?])
        };
        let [first, next] = match period {
            Period::QuarterHour => return of_minutes(15),
            Period::HalfHour => return of_minutes(30),
            Period::Hour => return of_minutes(60),
            Period::Day => [today, today.tomorrow()?],
            Period::Week => [monday, monday.checked_add(7.days())?],
            Period::Month => months_from(1)?,
            Period::MonthFrom(day) => months_from(day.0)?,
            Period::Quarter => {
                let first = today.first_of_month().checked_sub(((today.month() - 1) % 3).months())?;
                [first, first.checked_add(3.months())?]
            }
            Period::Year => [today.first_of_year(), today.last_of_year().tomorrow()?],
        };
        Ok([self.start_of_day(first, day_from)?, self.start_of_day(next, day_from)?])
    }
}

impl FromStr for Zone {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        crate::types::zones::find(name).map(|(zone, updates)| Self(zone, updates))
    }
}

impl TryFrom<String> for Zone {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        zone.0.iana_name().unwrap_or_default().to_owned()
    }
}

/// A stretch of the local calendar. Weeks begin on Monday.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Period {
    QuarterHour,
    Hour,
    Day,
    Week,
    Month,
    HalfHour,
    Year,
    /// A month that begins on this day, or on the last if it has fewer.
    MonthFrom(DayOfMonth),
    /// It begins in January, April, July or October.
    Quarter,
}

impl Period {
    /// The first rules that have such periods.
    pub(crate) fn since(self, day_from: Option<DayStart>) -> RuleSet {
        if self == Self::Quarter || day_from.is_some() { RuleSet::Six } else { RuleSet::Two }
    }
}

/// The local time at which days and all longer periods begin, as `06:00` for a gas day. It is on a quarter hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "TimeOfDay", into = "TimeOfDay")]
pub struct DayStart(TimeOfDay);

impl TryFrom<TimeOfDay> for DayStart {
    type Error = Error;

    fn try_from(time: TimeOfDay) -> Result<Self> {
        let start = (time.begins_a_quarter() && time < TimeOfDay::END).then_some(Self(time));
        start.ok_or_else(|| Error::new("a day begins on a quarter hour, from 00:00 to 23:45"))
    }
}

impl From<DayStart> for TimeOfDay {
    fn from(start: DayStart) -> Self {
        start.0
    }
}

/// From 1 to 31.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct DayOfMonth(u8);

impl TryFrom<u8> for DayOfMonth {
    type Error = Error;

    fn try_from(day: u8) -> Result<Self> {
        (1..=31).contains(&day).then_some(Self(day)).ok_or_else(|| Error::new("days of the month run from 1 to 31"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Day {
    Mon,
    Tue,
    Wed,
    Thu,
    Fri,
    Sat,
    Sun,
    /// One of the `holidays`, which is then none of the others.
    Holiday,
}

/// A time on the wall clock, from `00:00` to `24:00`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeOfDay {
    hour: u8,
    minute: u8,
}

impl TimeOfDay {
    pub(crate) const END: Self = Self { hour: 24, minute: 0 };

    pub(crate) fn begins_a_quarter(self) -> bool {
        self.minute.is_multiple_of(15)
    }

    fn into_day_ms(self) -> u64 {
        (u64::from(self.hour) * 60 + u64::from(self.minute)) * MINUTE_MS
    }

    pub(crate) fn of(local: DateTime) -> Self {
        Self { hour: local.hour() as u8, minute: local.minute() as u8 }
    }
}

impl FromStr for TimeOfDay {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (hour, minute) = text.split_once(':').filter(|(_, minute)| minute.len() == 2)?;
            let (hour, minute) = (hour.parse().ok()?, minute.parse().ok()?);
            (minute < 60 && (hour, minute) <= (24, 0)).then_some(Self { hour, minute })
        };
        parse().ok_or_else(|| Error::new(format!("{text:?} is not a time of day like \"07:30\"")))
    }
}

impl TryFrom<String> for TimeOfDay {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<TimeOfDay> for String {
    fn from(time: TimeOfDay) -> Self {
        format!("{:02}:{:02}", time.hour, time.minute)
    }
}
