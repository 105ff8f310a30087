//! In `2027-01-05 08:00-09:00`, the dash may begin the end of a range as well as an offset from UTC.

use super::times::{self, Times};
use anyhow::{Result, bail, ensure};
use jiff::tz::{AmbiguousOffset, TimeZone};

const HOUR_S: i32 = 3600;
/// The zones that are behind UTC by these hours and a half.
const HALF_HOUR_ZONES: [i32; 4] = [2, 3, 4, 9];

/// What the dashes of a file's times are. A row that shows a later one outweighs those that show an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dash {
    Offset,
    Range,
}

/// A time that ends in a time of day, a dash, and what may be another.
pub struct Dashed<'a> {
    /// With the `T` or the space behind it.
    date: &'a str,
    clock: &'a str,
    tail: &'a str,
    clock_s: i32,
    tail_s: i32,
}

impl<'a> Dashed<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        let (start, tail) = text.rsplit_once(['-', '–'])?;
        let start = start.trim_end();
        let (date, clock) = start.split_at(start.rfind([' ', 'T', 't'])? + 1);
        Some(Self { date, clock, tail, clock_s: seconds(clock)?, tail_s: seconds(tail)? })
    }

    /// Of a time of day in a cell of its own, where a dash mostly begins the end of a range.
    pub fn of_clock(cell: &'a str) -> Option<Self> {
        let (clock, tail) = times::range_of_clocks(cell).and(cell.split_once('-'))?;
        Some(Self { date: "", clock, tail, clock_s: seconds(clock.trim_end())?, tail_s: seconds(tail)? })
    }

    /// Refuses a range through midnight that may be a time with its offset.
    pub fn check_as_range(&self, shown: Option<Dash>) -> Result<()> {
        let Self { clock, tail, .. } = self;
        ensure!(
            shown == Some(Dash::Range) || self.shows(None) != Some(Dash::Offset),
            "could end in a range or in an offset: write {clock} - {tail}, or {clock}:00-{tail}"
        );
        Ok(())
    }

    /// Both ends of a range are spelled in one way, but for a leading zero.
    fn is_alike(&self) -> bool {
        self.clock.len().abs_diff(self.tail.len()) <= 1 && self.clock.contains(':') == self.tail.contains(':')
    }

    /// What the dash is, if this time leaves no doubt about it.
    pub fn shows(&self, zone: Option<&TimeZone>) -> Option<Dash> {
        // A range through midnight ends before its start too, but it needs a zone.
        let is_no_range = (zone.is_none() || self.is_standard()) && self.runs_back();
        match is_offset(self.tail_s) && self.tail.len() <= "05:00".len() {
            true => is_no_range.then_some(Dash::Offset),
            false => Some(Dash::Range),
        }
    }

    /// Whether it is spelled as in ISO 8601, where such a dash begins an offset.
    fn is_standard(&self) -> bool {
        self.date.ends_with(['T', 't'])
    }

    /// The seconds since midnight of its start and its end, if it could be a range within a day.
    pub fn as_range(&self) -> Option<(i32, i32)> {
        (self.is_alike() && self.clock_s < self.tail_s).then_some((self.clock_s, self.tail_s))
    }

    fn runs_back(&self) -> bool {
        (1..=self.clock_s).contains(&self.tail_s)
    }

    fn start(&self) -> String {
        format!("{}{}", self.date, times::clock(self.clock))
    }

    pub fn has_offset_of(&self, zone: &TimeZone, times: &mut Times) -> Result<bool> {
        let offsets = match zone.to_ambiguous_timestamp(times.spelled(&self.start())?.local).offset() {
            AmbiguousOffset::Unambiguous { offset } => [offset; 2],
            AmbiguousOffset::Fold { before, after } | AmbiguousOffset::Gap { before, after } => [before, after],
        };
        Ok(offsets.iter().any(|offset| offset.seconds() == -self.tail_s))
    }

    /// Its start and its end, or `None` if it has an offset. `shown` is what the file's rows show.
    pub fn range(
        &self,
        shown: Option<Dash>,
        times: &mut Times,
        zone: Option<&TimeZone>,
    ) -> Result<Option<[String; 2]>> {
        let (start, own) = (self.start(), self.shows(zone));
        let (clock, tail, is_alike) = (self.clock, self.tail, self.is_alike());
        if shown.max(own) == Some(Dash::Range) {
            ensure!(
                is_alike && (own == Some(Dash::Range) || !self.runs_back()),
                "seems to end in an offset, though not all in the file can be one: write a range as {clock} - {tail}"
            );
            return Ok(Some([start, times::clock(tail).into()]));
        }
        // Times with offsets would need no zone.
        let is_suspect = zone.is_some() && (1..=HOUR_S).contains(&(self.tail_s - self.clock_s));
        if shown.max(own) == Some(Dash::Offset) || !is_alike || self.is_standard() && !is_suspect {
            return Ok(None);
        }
        let Some(zone) = zone else {
            bail!(
                "could end in a range or in an offset: write {clock} - {tail}, or give a --time-zone with that offset"
            )
        };
        ensure!(
            self.has_offset_of(zone, times)?,
            "could end in a range or in an offset: write {clock} - {tail}, or leave out --time-zone"
        );
        Ok(None)
    }
}

/// Whether some clocks are so far behind UTC.
pub fn is_offset(seconds: i32) -> bool {
    let (hours, rest) = (seconds / HOUR_S, seconds % HOUR_S);
    rest == 0 && hours <= 12 || rest == HOUR_S / 2 && HALF_HOUR_ZONES.contains(&hours)
}

/// Since midnight, of a time of day like 8, 0830 or 08:30:00.
fn seconds(clock: &str) -> Option<i32> {
    let parts: Vec<u8> = times::clock(clock).split(':').map(|part| part.parse().ok()).collect::<Option<_>>()?;
    let seconds = parts.iter().zip([HOUR_S, 60, 1]).map(|(&count, unit)| i32::from(count) * unit);
    (2..=3).contains(&parts.len()).then(|| seconds.sum())
}
