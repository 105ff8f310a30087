//! Dates and times as spreadsheets write them. One that can be read in two ways is refused.

use super::ImportOptions;
use super::dashes::is_offset;
use super::lengths::Length;
use super::spans::End;
use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::civil::{DateTime, Time};
use jiff::fmt::strtime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Span, Timestamp};
use std::borrow::Cow;
use std::cell::Cell;
use wavefront_graph::{check_at_ms, offsets_of};

const DATES: [&str; 12] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d %b %Y",
    "%d %B %Y",
    "%d-%b-%Y",
    "%d-%b-%y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
    "%Y%m%d",
];
const CLOCKS: [&str; 7] = ["T%H:%M:%S%.f", " %H:%M:%S%.f", "T%H:%M", " %H:%M", " %I:%M:%S%.f %p", " %I:%M %p", ""];
const OFFSETS: [&str; 6] = ["", " %:z", " %z", " %:::z", " UTC%:::z", " GMT%:::z"];
/// Abbreviations that mean one offset the world over, in minutes. Others, like CST and BST, need `--time-zone`.
const ABBREVIATIONS: [(&[&str], i32); 15] = [
    (&["Z", "UTC", "GMT", "WET"], 0),
    (&["CET", "MEZ", "WEST"], 60),
    (&["CEST", "MESZ", "EET", "SAST"], 120),
    (&["EEST"], 180),
    (&["AWST", "HKT", "SGT"], 480),
    (&["JST", "KST"], 540),
    (&["ACST"], 570),
    (&["AEST"], 600),
    (&["ACDT"], 630),
    (&["AEDT"], 660),
    (&["NZST"], 720),
    (&["NZDT"], 780),
    (&["EDT"], -240),
    (&["MDT"], -360),
    (&["PDT"], -420),
];
const FORM: &str = "write times like 2027-01-05 14:30";
const LAST_DAY: &str = "the beginning of a month's last day, which its interval would lack: write 24:00 behind it, or give each row its start";
pub const COUNTED_HOURS: &str = "if the file counts the hours of each day, add --hours-from-midnight";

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

/// A reading's time in Unix milliseconds. The two differ for a local time that came twice, as the clocks went back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub earlier: u64,
    pub later: u64,
    pub clock: Clock,
    pub end: Option<End>,
}

/// Whether the clocks showed a local time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clock {
    Showed,
    /// They went forward from this very time, which may name the end of an interval.
    Left,
    Skipped,
}

/// The first and the last moment that a time may mean.
type Moments = ([Timestamp; 2], Clock);

/// A time as it is written.
#[derive(Clone, Copy)]
pub(super) struct Spelled<'a> {
    pub local: DateTime,
    pub offset: Option<Offset>,
    pub zone_name: Option<&'a str>,
    pub has_clock: bool,
}

impl Stamp {
    pub fn at(at_ms: u64) -> Self {
        Self { earlier: at_ms, later: at_ms, clock: Clock::Showed, end: None }
    }

    /// As the second time that the clocks showed it, or else the first.
    pub fn settled(self, is_later: bool) -> Self {
        match is_later {
            true => Self { end: self.end.map(End::second), ..Self::at(self.later) },
            false => Self { end: self.end, ..Self::at(self.earlier) },
        }
    }

    #[inline]
    pub fn is_in_doubt(self) -> bool {
        self.earlier != self.later
    }
}

/// A time of day that has a cell of its own, such as 8, 0830 or 08:30-09:00, as it is written after a date.
pub fn clock(cell: &str) -> Cow<'_, str> {
    match range_of_clocks(cell) {
        Some((start, _)) => return start.into(),
        _ if !cell.bytes().all(|byte| byte.is_ascii_digit()) => return cell.into(),
        _ => {}
    }
    match cell.len() {
        1 | 2 => format!("{cell:0>2}:00").into(),
        3 | 4 => format!("{}:{}", &cell[..cell.len() - 2], &cell[cell.len() - 2..]).into(),
        6 => format!("{}:{}:{}", &cell[..2], &cell[2..4], &cell[4..]).into(),
        _ => cell.into(),
    }
}

/// The hours and minutes of a time, with or without its date. A date alone is at midnight.
pub fn time_of_day(text: &str) -> Option<(u8, u8)> {
    let digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let text = match text.len() {
        10 | 12 | 14 if digits(text) && text.starts_with('2') => clock(&text[8..]),
        9.. if digits(text) => return None,
        _ => clock(text),
    };
    let Some((before, after)) = text.split_once(':') else {
        return text.starts_with(char::is_numeric).then_some((0, 0));
    };
    Some((before.rsplit([' ', 'T']).next()?.parse().ok()?, after.get(..2)?.parse().ok()?))
}

/// How one file writes its times.
pub struct Times {
    order: Option<DateOrder>,
    zone: Option<TimeZone>,
    /// The length of the intervals, if times are their ends.
    interval: Option<Span>,
    /// Whether a date has come without a time of day.
    pub has_bare_dates: bool,
    /// Of ends of months or years at midnight on a 28th or 29th: whether one was its month's last day, and whether one was not.
    february: Cell<[bool; 2]>,
    /// No text fits two of these in different ways, so the last one that fitted can be tried first.
    formats: Vec<String>,
}

impl Times {
    pub fn new(order: Option<DateOrder>, options: &ImportOptions) -> Result<Self> {
        let mut dates = DATES.map(String::from).to_vec();
        if let Some(order) = order {
            let date = if order == DateOrder::Dmy { "%d/%m/" } else { "%m/%d/" };
            for mark in ["/", ".", "-"] {
                dates.extend(["%Y", "%y"].map(|year| date.replace('/', mark) + year));
            }
        }
        let with_clocks = dates.iter().flat_map(|date| CLOCKS.map(|clock| format!("{date}{clock}")));
        let formats = with_clocks.flat_map(|format| OFFSETS.map(|offset| format!("{format}{offset}"))).collect();
        let (zone, interval) = (options.time_zone.clone(), options.interval_end.map(Length::span));
        ensure!(!interval.is_some_and(|length| length.is_negative()), "--interval-end is a length, such as 30m");
        ensure!(
            zone.is_some() || interval.is_none_or(|interval| SignedDuration::try_from(interval).is_ok()),
            "days and months differ in length: add --time-zone to this --interval-end"
        );
        Ok(Self { order, zone, interval, has_bare_dates: false, february: Default::default(), formats })
    }

    /// When the reading was taken, or its interval began.
    pub fn stamp(&mut self, text: &str) -> Result<Stamp> {
        let moments = match absolute(text)? {
            Some(moment) => ([moment; 2], Clock::Showed),
            None => self.spelled(text).and_then(|time| self.moments(time, self.interval.is_some()))?,
        };
        self.stamp_of(moments)
    }

    fn stamp_of(&self, ([earlier, later], clock): Moments) -> Result<Stamp> {
        let is_end = self.interval.is_some_and(|length| !length.is_zero());
        let end = is_end.then(|| End::at([earlier, later])).transpose()?;
        Ok(Stamp { earlier: self.start_ms(earlier)?, later: self.start_ms(later)?, clock, end })
    }

    /// For a time of day that counts from the day's beginning, whatever the clocks did meanwhile.
    pub fn after_midnight(&mut self, text: &str) -> Result<Stamp> {
        let form = "needs a date, and a time of day like 8 or 08:30, for --hours-from-midnight";
        let (date, clock) = text.rsplit_once([' ', 'T']).context(form)?;
        let parts: Vec<u8> = clock.split(':').map(str::parse).collect::<Result<_, _>>().ok().context(form)?;
        let ([hours, minutes @ 0..60] | [hours, minutes @ 0..60, 0]) = parts[..] else { bail!(form) };
        self.check_order(date)?;
        let midnight = self.local(date)?.0.date().to_zoned_datetime(self.zone.clone().context("needs --time-zone")?)?;
        let elapsed = SignedDuration::from_mins(60 * i64::from(hours) + i64::from(minutes));
        let stamp = self.stamp_of(([midnight.timestamp() + elapsed; 2], Clock::Showed))?;
        let is_of_the_day = stamp.earlier < reading_ms(midnight.tomorrow()?.start_of_day()?.timestamp())?;
        Ok(Stamp { clock: if is_of_the_day { Clock::Showed } else { Clock::Skipped }, ..stamp })
    }

    pub fn of_unix_ms(&self, ms: u64) -> Result<Stamp> {
        self.stamp_of(([unix_moment(ms)?; 2], Clock::Showed))
    }

    fn start_ms(&self, moment: Timestamp) -> Result<u64> {
        reading_ms(match self.interval {
            Some(length) => {
                let end = moment.to_zoned_datetime(self.zone.clone().unwrap_or(TimeZone::UTC));
                if (length.get_years(), length.get_months()) != (0, 0) && end.time() == Time::MIN && end.day() >= 28 {
                    let (is_last, [had_last, had_other]) = (end.day() == end.days_in_month(), self.february.get());
                    ensure!(!is_last || end.day() < 30, "is {LAST_DAY}");
                    self.february.set([had_last || is_last, had_other || !is_last]);
                }
                let start = end.checked_sub(length)?;
                // Where the clocks skip midnight, a day begins at 01:00, and the day before does not.
                let is_in_days = length.get_hours() == 0 && SignedDuration::try_from(length).is_err();
                if is_in_days && end == end.start_of_day()? { start.start_of_day()? } else { start }.timestamp()
            }
            None => moment,
        })
    }

    /// Months may well end as the 28th begins, but only another month shows that.
    pub fn check_februaries(&self) -> Result<()> {
        ensure!(self.february.get() != [true, false], "an end in February is {LAST_DAY}");
        Ok(())
    }

    fn check_order(&self, text: &str) -> Result<()> {
        ensure!(
            self.order.is_some() || short_date(text).is_none(),
            "could begin with the day or the month: say which with --date-order dmy or --date-order mdy"
        );
        Ok(())
    }

    pub(super) fn spelled<'a>(&mut self, text: &'a str) -> Result<Spelled<'a>> {
        self.check_order(text)?;
        let (text, zone_name) = split_zone(range_of_times(text).map_or(text, |(start, _)| start));
        let text: Cow<str> =
            if is_compact(text) { format!("{} {}", &text[..8], clock(&text[8..])).into() } else { text.into() };
        let (local, offset) = self.local(text.trim_end())?;
        let has_clock = text.contains(':');
        self.has_bare_dates |= !has_clock;
        Ok(Spelled { local, offset, zone_name, has_clock })
    }

    pub(super) fn moments(
        &self,
        Spelled { local, offset, zone_name, has_clock }: Spelled,
        is_end: bool,
    ) -> Result<Moments> {
        match (offset, zone_name) {
            (Some(offset), _) => Ok(([offset.to_timestamp(local)?; 2], Clock::Showed)),
            (None, Some(name)) if name.contains('/') => {
                in_zone(local, &TimeZoneDatabase::bundled().get(name).ok().context("has an unknown time zone")?, is_end)
            }
            (None, Some(name)) => Ok(([self.abbreviated(local, &name.to_uppercase())?; 2], Clock::Showed)),
            (None, None) => {
                let unknown = "has no time zone: name one, such as --time-zone Europe/Oslo or --time-zone UTC";
                let zone = self.zone.as_ref().context(unknown)?;
                match has_clock {
                    true => in_zone(local, zone, is_end),
                    // A day has one beginning, even if its midnight was skipped or came twice.
                    false => Ok(([zone.to_timestamp(local)?; 2], Clock::Showed)),
                }
            }
        }
    }

    fn local(&mut self, text: &str) -> Result<(DateTime, Option<Offset>)> {
        let day_end = [" 24:00", "T24:00"].iter().find_map(|clock| text.find(clock));
        let text = day_end.map_or(Cow::from(text), |at| format!("{}00{}", &text[..=at], &text[at + 3..]).into());
        let fit = |(place, format): (usize, &String)| {
            let fields = strtime::parse(format, &*text).ok()?;
            // `%Y` takes the "27" of 27/01/05 too.
            let is_sound = |local: &DateTime| local.year() >= 1000 && (day_end.is_none() || local.time() == Time::MIN);
            // In 20270105-0800, that is a time of day.
            let is_joined = |(date, _): (&str, _)| date.ends_with(|c: char| c.is_ascii_digit());
            let is_clock = || fields.hour().is_none() && text.rsplit_once('-').is_some_and(is_joined);
            let has_odd_offset =
                fields.offset().is_some_and(|it| it.is_negative() && (is_clock() || !is_offset(-it.seconds())));
            Some((place, fields.to_datetime().ok().filter(|it| is_sound(it) && !has_odd_offset)?, fields.offset()))
        };
        let Some((place, local, offset)) = self.formats.iter().enumerate().find_map(fit) else {
            ensure!(
                time_of_day(&text).is_none_or(|clock| !((24, 1)..(26, 0)).contains(&clock)),
                "is not a date: {COUNTED_HOURS}"
            );
            bail!("is not a date, or not in the order of the file's other dates: {FORM}");
        };
        self.formats[..=place].rotate_right(1);
        Ok((if day_end.is_some() { local.tomorrow()? } else { local }, offset))
    }

    fn abbreviated(&self, local: DateTime, name: &str) -> Result<Timestamp> {
        let own = self.zone.iter().find_map(|zone| {
            let (moments, _) =
                in_zone(local, zone, self.interval.is_some()).ok().filter(|(_, clock)| *clock != Clock::Skipped)?;
            moments.into_iter().find(|&moment| zone.to_offset_info(moment).abbreviation() == name)
        });
        let known = || {
            let (_, minutes) = ABBREVIATIONS.iter().find(|(names, _)| names.contains(&name))?;
            Offset::from_seconds(minutes * 60).ok()?.to_timestamp(local).ok()
        };
        own.or_else(known).with_context(|| {
            format!("ends in {name}, which is no one offset: give a --time-zone whose clocks showed {name} then")
        })
    }
}

fn in_zone(local: DateTime, zone: &TimeZone, is_end: bool) -> Result<Moments> {
    let is_left = matches!(zone.to_ambiguous_timestamp(local).offset(), AmbiguousOffset::Gap { .. });
    Ok(match offsets_of(local, zone, is_end) {
        Some([first, last]) => {
            ([first.to_timestamp(local)?, last.to_timestamp(local)?], if is_left { Clock::Left } else { Clock::Showed })
        }
        None => ([zone.to_timestamp(local)?; 2], Clock::Skipped),
    })
}

/// 20270105, and so on down to the second. As Unix times these would be far in the future.
fn is_compact(text: &str) -> bool {
    matches!(text.len(), 8 | 10 | 12 | 14) && text.starts_with('2') && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The moment of a Unix time, or of one in a standard form with its offset.
pub(super) fn absolute(text: &str) -> Result<Option<Timestamp>> {
    match (text.parse::<u64>(), text.len()) {
        _ if is_compact(text) => Ok(None),
        (Ok(seconds), 9 | 10) => unix_moment(seconds * 1000).map(Some),
        (Ok(ms), 12 | 13) => unix_moment(ms).map(Some),
        (Ok(_), _) => bail!("is neither a date nor Unix seconds or milliseconds: {FORM}"),
        (Err(_), _) => Ok(text.parse().ok()),
    }
}

fn unix_moment(ms: u64) -> Result<Timestamp> {
    check_at_ms(ms).map_err(|cause| anyhow!("cannot be used, since {cause}"))?;
    Ok(Timestamp::from_millisecond(ms as i64)?)
}

pub fn reading_ms(moment: Timestamp) -> Result<u64> {
    let ms = u64::try_from(moment.as_millisecond()).ok();
    ms.filter(|&ms| check_at_ms(ms).is_ok()).context("is before 2000 or after 2200")
}

/// The start and the end of "08:30-09:00".
pub(super) fn range_of_clocks(cell: &str) -> Option<(&str, &str)> {
    let is_plain = |text: &str| text.len() <= 5 && text.contains(':');
    let (start, end) = cell.split_once(['-', '–'])?;
    Some((start.trim(), end.trim())).filter(|(start, end)| is_plain(start) && is_plain(end))
}

/// Those of "05.01.2027 08:00 - 05.01.2027 09:00". An end with a zone or a PM, which may hold for both, is left to fail.
pub(super) fn range_of_times(text: &str) -> Option<(&str, &str)> {
    let is_plain =
        |end: &str| end.contains(':') && end.bytes().all(|byte| byte.is_ascii_digit() || b" ./-:".contains(&byte));
    [" - ", " – ", " to "]
        .iter()
        .find_map(|mark| text.split_once(mark))
        .filter(|(start, end)| start.contains(':') && is_plain(end))
}

/// Parts a time from the letters at its end, such as Z, CET, (CET) or Europe/Oslo.
fn split_zone(text: &str) -> (&str, Option<&str>) {
    let inner = text.strip_suffix(')').unwrap_or(text);
    let time = inner.trim_end_matches(|c: char| c.is_ascii_alphabetic() || "/_".contains(c));
    match &inner[time.len()..] {
        name if ["", "am", "pm"].iter().any(|other| other.eq_ignore_ascii_case(name)) => (text, None),
        name => (time.trim_end_matches([' ', '(']), Some(name)),
    }
}
