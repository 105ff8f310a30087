//! Dates and times as spreadsheets write them. One that can be read in two ways is refused.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use jiff::fmt::strtime;
use jiff::tz::{AmbiguousOffset, TimeZone};

const DATES: [&str; 10] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%Y%m%d",
];
const CLOCKS: [&str; 7] = ["T%H:%M:%S%.f", " %H:%M:%S%.f", "T%H:%M", " %H:%M", " %I:%M:%S%.f %p", " %I:%M %p", ""];
const OFFSETS: [&str; 3] = ["", " %:z", " %z"];
/// March 1973. A smaller number is more likely to count seconds or days.
const PLAUSIBLE_MS_MIN: u64 = 100_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DateOrder {
    /// 31/12/2027
    Dmy,
    /// 12/31/2027
    Mdy,
}

impl DateOrder {
    /// The order of day and month, if this date leaves no doubt about it.
    pub fn shown_by(text: &str) -> Option<Self> {
        match short_date(text)? {
            (13.., _, 4) => Some(Self::Dmy),
            (_, 13.., 4) => Some(Self::Mdy),
            // No country writes the month first with points.
            (_, _, 4) if text.bytes().take(3).any(|byte| byte == b'.') => Some(Self::Dmy),
            _ => None,
        }
    }
}

/// Of a date in digits that does not begin with a full year: its first two numbers, and the length of its third.
fn short_date(text: &str) -> Option<(u8, u8, usize)> {
    let mut parts = text.split([' ', 'T']).next()?.split(['/', '.', '-']);
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next()?.len()))
}

/// How one file writes its times.
pub struct Times {
    order: Option<DateOrder>,
    zone: Option<TimeZone>,
    /// No text fits two of these in different ways, so the last one that fitted can be tried first.
    formats: Vec<String>,
}

impl Times {
    pub fn new(order: Option<DateOrder>, zone: Option<TimeZone>) -> Self {
        let mut dates = DATES.map(String::from).to_vec();
        if let Some(order) = order {
            let date = if order == DateOrder::Dmy { "%d/%m/" } else { "%m/%d/" };
            for mark in ["/", ".", "-"] {
                dates.extend(["%Y", "%y"].map(|year| date.replace('/', mark) + year));
            }
        }
        let with_clocks = dates.iter().flat_map(|date| CLOCKS.map(|clock| format!("{date}{clock}")));
        let formats = with_clocks.flat_map(|format| OFFSETS.map(|offset| format!("{format}{offset}"))).collect();
        Self { order, zone, formats }
    }

    pub fn unix_ms(&mut self, text: &str) -> Result<u64> {
        if let Ok(number) = text.parse::<u64>() {
            ensure!(
                number >= PLAUSIBLE_MS_MIN,
                "is too small for Unix milliseconds: write times like 2027-01-05 14:30"
            );
            return Ok(number);
        }
        let moment = text.parse().or_else(|_| self.spelled(text))?;
        moment.as_millisecond().try_into().ok().context("is before 1970")
    }

    fn spelled(&mut self, text: &str) -> Result<Timestamp> {
        ensure!(
            self.order.is_some() || short_date(text).is_none(),
            "could begin with the day or the month: say which with --date-order dmy or --date-order mdy"
        );
        let utc = ["Z", "UTC", "GMT"].iter().find_map(|suffix| text.strip_suffix(suffix));
        let text = utc.unwrap_or(text).trim_end();
        let fit = |(place, format): (usize, &String)| {
            let fields = strtime::parse(format, text).ok()?;
            // `%Y` takes the "27" of 27/01/05 too.
            Some((place, fields.to_datetime().ok().filter(|local| local.year() >= 1000)?, fields.offset()))
        };
        let Some((place, local, offset)) = self.formats.iter().enumerate().find_map(fit) else {
            bail!("is not a date, or not in the order of the file's other dates: write times like 2027-01-05 14:30");
        };
        self.formats[..=place].rotate_right(1);
        let own_zone = utc.map(|_| TimeZone::UTC).or(offset.map(TimeZone::fixed));
        let zone = own_zone.as_ref().or(self.zone.as_ref());
        let moment = zone.context("has no time zone: name one, such as --time-zone Europe/Oslo or --time-zone UTC")?;
        let moment = moment.to_ambiguous_timestamp(local);
        match moment.offset() {
            AmbiguousOffset::Unambiguous { .. } => Ok(moment.unambiguous()?),
            AmbiguousOffset::Gap { .. } => bail!("never was, as the clocks went forward then: is the time zone right?"),
            AmbiguousOffset::Fold { .. } => {
                bail!("came twice, as the clocks went back: add its offset, such as +01:00")
            }
        }
    }
}
