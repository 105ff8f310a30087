//! The ends of intervals. What an end does not say itself, its date or its zone, it takes from its start.

use super::times::{self, Clock, Spelled, Stamp, Times, reading_ms};
use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;

const MINUTE_MS: u64 = 60_000;
/// By how much the clocks change.
const SHIFT_MS: u64 = 60 * MINUTE_MS;
const DAY_MINUTES: u64 = 24 * 60;

/// In Unix milliseconds. The two differ for a local time that came twice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct End {
    earlier: u64,
    later: u64,
    /// It has its start's offset, though the clocks may have changed between the two.
    is_offset_borrowed: bool,
}

impl End {
    pub fn at([earlier, later]: [Timestamp; 2]) -> Result<Self> {
        Ok(Self { earlier: reading_ms(earlier)?, later: reading_ms(later)?, is_offset_borrowed: false })
    }

    pub fn pack(end: Option<Self>) -> [u64; 3] {
        end.map_or([0; 3], |end| [end.earlier, end.later, end.is_offset_borrowed.into()])
    }

    pub fn unpack([earlier, later, is_offset_borrowed]: [u64; 3]) -> Option<Self> {
        (earlier > 0).then_some(Self { earlier, later, is_offset_borrowed: is_offset_borrowed != 0 })
    }

    /// `start` is the text of `stamp`.
    pub fn read(times: &mut Times, stamp: Stamp, start: &str, text: &str) -> Result<Self> {
        let end = match times::absolute(text)? {
            Some(moment) => Self::at([moment; 2])?,
            None => Self::spelled(times, stamp, start, text)?,
        };
        ensure!(end.is_from(stamp.earlier), "is before the start");
        Ok(end)
    }

    fn spelled(times: &mut Times, stamp: Stamp, start: &str, text: &str) -> Result<Self> {
        let has_half_day = |text: &str| {
            ["am", "pm"]
                .iter()
                .any(|it| text.to_lowercase().split(' ').any(|word| word.rsplit(char::is_numeric).next() == Some(*it)))
        };
        let lacks_half_day = has_half_day(start) && !has_half_day(text);
        let start = times.spelled(start).ok();
        let has_no_date = text.bytes().take(3).any(|byte| byte == b':');
        let text = match has_no_date {
            true => format!("{} {text}", start.context("needs a date")?.local.date()),
            false => text.into(),
        };
        let mut time = times.spelled(&text)?;
        let lender = start.filter(|_| time.offset.is_none() && time.zone_name.is_none());
        lender.inspect(|start| (time.offset, time.zone_name) = (start.offset, start.zone_name));
        let is_fixed = |start: Spelled| start.offset.is_some() || start.zone_name.is_some_and(|it| !it.contains('/'));
        let end = |time| -> Result<_> {
            // An interval from before the repeated hour ends when the clocks show its end, if they ever do.
            let by_old_clock = stamp.is_in_doubt() || times.moments(time, false)?.1 == Clock::Skipped;
            let moments = times.moments(time, by_old_clock)?.0;
            Ok(Self { is_offset_borrowed: lender.is_some_and(is_fixed), ..Self::at(moments)? })
        };
        match end(time)? {
            same_day if has_no_date && same_day.later == stamp.earlier && !same_day.is_offset_borrowed => {
                bail!("could be the same moment or a day later: give it its date")
            }
            same_day if !has_no_date || same_day.is_from(stamp.earlier) => Ok(same_day),
            _ if lacks_half_day && (1..=12).contains(&time.local.hour()) => bail!("needs AM or PM, as its start has"),
            _ => end(Spelled { local: time.local.tomorrow()?, ..time }),
        }
    }

    /// For times of day that count from the day's beginning, whatever the clocks did meanwhile.
    pub fn after_midnight(stamp: Stamp, start: &str, text: &str) -> Result<Self> {
        let minutes =
            |text| times::time_of_day(text).map(|(hours, minutes)| 60 * u64::from(hours) + u64::from(minutes));
        let (from, to) = minutes(start).zip(minutes(text)).context("is no time of day")?;
        let length = if to < from { (to + DAY_MINUTES).saturating_sub(from) } else { to - from };
        let until_ms = stamp.earlier + length * MINUTE_MS;
        Self::at([Timestamp::from_millisecond(until_ms as i64)?; 2])
    }

    /// As the second time that the clocks showed it.
    pub fn second(self) -> Self {
        Self { earlier: self.later, ..self }
    }

    /// `None` if the interval has no length.
    pub fn after(self, start_ms: u64) -> Option<u64> {
        let set_back = (self.is_offset_borrowed && self.later < start_ms).then_some(self.later + SHIFT_MS);
        [self.earlier, self.later].into_iter().chain(set_back).find(|&until_ms| until_ms > start_ms)
    }

    /// What it is if the clocks changed in its interval: back if it seems to have no length, and else forward.
    pub fn if_clocks_changed(self, start_ms: u64) -> Option<Self> {
        let until_ms = if self.earlier == start_ms { start_ms + SHIFT_MS } else { self.earlier - SHIFT_MS };
        self.is_offset_borrowed.then_some(Self { earlier: until_ms, later: until_ms, is_offset_borrowed: false })
    }

    fn is_from(self, start_ms: u64) -> bool {
        self.later == start_ms || self.after(start_ms).is_some()
    }
}
