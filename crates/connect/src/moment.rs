//! A time as a device writes it.

use anyhow::{Context, Result, bail};
use jiff::tz::TimeZone;
use jiff::{Timestamp, civil};
use serde_json::Value as Json;
use wavefront_graph::{check_at_ms, offsets_of};

/// The two differ for a local time that the clocks showed twice.
#[derive(Clone, Copy)]
pub struct Moment {
    pub first_ms: u64,
    pub last_ms: u64,
}

impl Moment {
    pub fn parse(json: &Json, zone: Option<&TimeZone>, is_end: bool) -> Result<Self> {
        let [first_ms, last_ms] = match json {
            // Between 2000 and 2200, the size of a Unix time tells its unit.
            Json::Number(number) => {
                let (whole, real) = (number.as_u64(), number.as_f64().unwrap_or_default());
                let finer = [1, 1000, 1_000_000].map(|per_ms| whole.unwrap_or(real as u64) / per_ms);
                [[(real * 1000.0).round() as u64].into_iter().chain(finer).find(|&ms| check_at_ms(ms).is_ok()); 2]
            }
            Json::String(text) => spelled(text, zone, is_end)?.map(|time| time.as_millisecond().try_into().ok()),
            _ => bail!("it is not a time"),
        }
        .map(|ms| ms.filter(|&ms| check_at_ms(ms).is_ok()).context("it is before 2000 or after 2200"));
        Ok(Self { first_ms: first_ms?, last_ms: last_ms? })
    }

    pub fn earlier_by(self, ms: u64) -> Result<Self> {
        let first_ms = self.first_ms.saturating_sub(ms);
        check_at_ms(first_ms).ok().context("its interval begins before 2000")?;
        Ok(Self { first_ms, last_ms: self.last_ms - ms })
    }

    pub fn next_after(self, start_ms: u64) -> Option<u64> {
        [self.first_ms, self.last_ms].into_iter().find(|&ms| ms > start_ms)
    }
}

fn spelled(text: &str, zone: Option<&TimeZone>, is_end: bool) -> Result<[Timestamp; 2]> {
    if let Ok(time) = text.parse() {
        return Ok([time; 2]);
    }
    let local: civil::DateTime = text.parse().ok().context("it is not like 2027-01-05T14:30:00Z")?;
    let zone = zone.context("it has no offset from UTC: set a `time_zone`")?;
    let [first, last] = offsets_of(local, zone, is_end).context("the clocks never showed that time")?;
    Ok([first.to_timestamp(local)?, last.to_timestamp(local)?])
}

pub fn now_ms() -> u64 {
    Timestamp::now().as_millisecond().try_into().unwrap_or_default()
}
