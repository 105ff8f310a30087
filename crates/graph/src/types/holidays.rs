//! The days that count as no weekday, and the times of the local calendar in which a rate holds.

use super::calendar::{Day, TimeOfDay};
use crate::types::error::excerpt;
use crate::{Error, Result};
use jiff::civil::{Date, DateTime};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

/// So far from Easter, a day is always of the same year.
const FROM_EASTER_MAX: i16 = 80;

/// A day such as `2027-05-06`, or one of every year, such as `12-25`, `easter` or `easter+39`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Holiday(HolidayRule);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HolidayRule {
    Once(Date),
    Yearly { month: i8, day: i8 },
    AfterEaster { days: i16 },
}

/// The day of the year, by the Gregorian calendar.
fn easter(year: Date) -> i16 {
    let (number, century) = (year.year() % 19 + 1, year.year() / 100 + 1);
    let (skipped_leap_days, drift) = (3 * century / 4 - 12, (8 * century + 5) / 25 - 5);
    let epact = (11 * number + 20 + drift - skipped_leap_days).rem_euclid(30);
    let epact = epact + i16::from(epact == 24 || (epact == 25 && number > 11));
    let full_moon = 59 + i16::from(year.in_leap_year()) + 21 + (23 - epact).rem_euclid(30);
    full_moon + 7 - (i16::from(year.first_of_year().weekday().to_sunday_zero_offset()) + full_moon - 1) % 7
}

impl Holiday {
    fn is_on(self, date: Date) -> bool {
        match self.0 {
            HolidayRule::Once(own) => own == date,
            HolidayRule::Yearly { month, day } => (month, day) == (date.month(), date.day()),
            HolidayRule::AfterEaster { days } => easter(date) + days == date.day_of_year(),
        }
    }
}

impl FromStr for Holiday {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let rule = match (text.strip_prefix("easter"), text.len()) {
            (Some(""), _) => Some(HolidayRule::AfterEaster { days: 0 }),
            (Some(days), _) if days.starts_with(['+', '-']) => {
                let days = days.parse().ok().filter(|days| (-FROM_EASTER_MAX..=FROM_EASTER_MAX).contains(days));
                days.map(|days| HolidayRule::AfterEaster { days })
            }
            (_, 5) => format!("2000-{text}")
                .parse()
                .ok()
                .map(|it: Date| HolidayRule::Yearly { month: it.month(), day: it.day() }),
            (_, 10) => text.parse().ok().map(HolidayRule::Once),
            _ => None,
        };
        let forms = format!(r#""2027-05-06", "12-25" or "easter+1", up to {FROM_EASTER_MAX} days from Easter"#);
        rule.map(Self).ok_or_else(|| Error::new(format!("{:?} is not a day like {forms}", excerpt(text))))
    }
}

impl TryFrom<String> for Holiday {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Holiday> for String {
    fn from(Holiday(rule): Holiday) -> Self {
        match rule {
            HolidayRule::Once(date) => date.to_string(),
            HolidayRule::Yearly { month, day } => format!("{month:02}-{day:02}"),
            HolidayRule::AfterEaster { days } => format!("easter{days:+}"),
        }
    }
}

impl Day {
    pub(crate) fn of(date: Date, holidays: &[Holiday]) -> Self {
        let week = [Self::Mon, Self::Tue, Self::Wed, Self::Thu, Self::Fri, Self::Sat, Self::Sun];
        match holidays.iter().any(|holiday| holiday.is_on(date)) {
            true => Self::Holiday,
            false => week[date.weekday().to_monday_zero_offset() as usize],
        }
    }
}

/// Some times of the local calendar, with the fields that a [`Rate`](crate::standard::Rate) has for those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Times {
    pub months: Vec<u8>,
    pub days: Vec<Day>,
    pub from: TimeOfDay,
    pub to: TimeOfDay,
}

/// What a [`Times`] and a rate have in common.
pub(crate) struct TimesView<'a> {
    pub months: &'a [u8],
    pub days: &'a [Day],
    pub from: TimeOfDay,
    pub to: TimeOfDay,
}

impl Times {
    pub(crate) fn view(&self) -> TimesView<'_> {
        TimesView { months: &self.months, days: &self.days, from: self.from, to: self.to }
    }
}

impl TimesView<'_> {
    pub fn hold_at(&self, local: DateTime, day: Day) -> bool {
        let (has_begun, has_ended) = (self.from <= TimeOfDay::of(local), self.to <= TimeOfDay::of(local));
        (if self.from < self.to { has_begun && !has_ended } else { has_begun || !has_ended })
            && (self.days.is_empty() || self.days.contains(&day))
            && (self.months.is_empty() || self.months.contains(&(local.month() as u8)))
    }

    pub fn check(&self, holidays: &[Holiday]) -> Result<()> {
        match self.months.iter().find(|month| !(1..=12).contains(*month)) {
            Some(month) => Err(Error::new(format!("months run from 1 to 12, so {month} is none"))),
            None if holidays.is_empty() && self.days.contains(&Day::Holiday) => {
                Err(Error::new("days has \"holiday\", but the param holidays lists none"))
            }
            None => Ok(()),
        }
    }
}
