//! Local time. A zone's rules are the graph's own, never the machine's, so that all copies of a reactor agree.

use crate::{Error, Result};
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

pub(super) const MINUTE_MS: u64 = 60_000;

/// A time zone by its IANA name, such as `Europe/Oslo`. Only in params does it have the rules that all nodes agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Zone(TimeZone);

impl Zone {
    pub fn local_time(&self, time_ms: u64) -> Result<DateTime> {
        Ok(self.0.to_datetime(Timestamp::from_millisecond(time_ms.try_into()?)?))
    }

    /// When the period that holds this moment ends, and the next begins.
    pub fn end_of(&self, period: Period, time_ms: u64) -> Result<u64> {
        let local = self.local_time(time_ms)?;
        // Short periods go by elapsed time, so that an hour which the clocks repeat is two periods.
        let after_minutes = |minutes: u64| {
            let into_ms = local.minute() as u64 % minutes * MINUTE_MS + time_ms % MINUTE_MS;
            Ok(time_ms - into_ms + minutes * MINUTE_MS)
        };
        let next_date = match period {
            Period::QuarterHour => return after_minutes(15),
            Period::Hour => return after_minutes(60),
            Period::Day => local.date().tomorrow()?,
            Period::Week => local.date().checked_add((7 - local.weekday().to_monday_zero_offset()).days())?,
            Period::Month => local.date().last_of_month().tomorrow()?,
        };
        let end_ms = u64::try_from(self.0.to_timestamp(next_date.at(0, 0, 0, 0))?.as_millisecond())?;
        Ok(end_ms.max(time_ms + 1))
    }
}

impl FromStr for Zone {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        crate::zones::find(name).map(Self)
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
}

/// A time on the wall clock, from `00:00` to `24:00`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeOfDay {
    hour: u8,
    minute: u8,
}

impl TimeOfDay {
    pub(super) fn of(local: DateTime) -> Self {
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
