//! The times of a table's rows. Meters share their times, so each spelling is read once.

use super::clocks::undecorated;
use super::dashes::{Dash, Dashed};
use super::header::{Header, Readings, Role};
use super::input::InputRow;
use super::lengths::Length;
use super::numbers::Numbers;
use super::spans::End;
use super::times::{self, Clock, DateOrder, Stamp, Times};
use super::{ImportOptions, parsed};
use anyhow::{Result, anyhow, ensure};
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::collections::BTreeSet;

const STAMPS_KNOWN_MAX: usize = 1 << 17;
const SPELLING_BYTES_KNOWN_MAX: usize = 256;
const ROLES: [Role; 6] = [Role::Date, Role::Time, Role::Hour, Role::End, Role::Zone, Role::AtMs];

pub struct Stamps<'a> {
    header: &'a Header,
    options: &'a ImportOptions,
    numbers: Numbers,
    times: Times,
    /// Of the columns that tell a row's times.
    places: Vec<usize>,
    spelling: Vec<u8>,
    /// By those cells: where their stamps begin in `known`, and whether they have a time of day.
    spellings: FxHashMap<Box<[u8]>, (usize, bool)>,
    /// A row has one, or one for each time of day. It is `None` until it is read.
    known: Vec<Option<Option<Stamp>>>,
    /// Where those of the present row begin.
    first: usize,
    pub shown: Shown,
    /// Some dash was read as the start of an end.
    pub has_ranges: bool,
    /// The starts and the ends of the times that could be ranges.
    bounds: (BTreeSet<i32>, BTreeSet<i32>),
    rows_with_clock: u64,
    of_rows: Midnights,
    /// Whether times of day like 15 and like 115 have been met.
    short_clocks: (bool, bool),
}

/// What the rows have left no doubt about.
#[derive(Clone, Copy, PartialEq)]
pub struct Shown {
    pub order: Option<DateOrder>,
    pub dash: Option<Dash>,
}

/// Whether 00:00 and 24:00 have been met.
#[derive(Clone, Copy, Default)]
struct Midnights(bool, bool);

impl Midnights {
    fn with(self, clock: Option<(u8, u8)>) -> Self {
        Self(self.0 || clock == Some((0, 0)), self.1 || clock == Some((24, 0)))
    }
}

impl<'a> Stamps<'a> {
    pub fn new(header: &'a Header, options: &'a ImportOptions, numbers: Numbers, shown: Shown) -> Result<Self> {
        Ok(Self {
            header,
            options,
            numbers,
            times: Times::new(shown.order, options)?,
            places: ROLES.into_iter().filter_map(|role| header.place(role)).collect(),
            spelling: Vec::new(),
            spellings: FxHashMap::default(),
            known: Vec::new(),
            first: 0,
            shown,
            has_ranges: false,
            bounds: Default::default(),
            rows_with_clock: 0,
            of_rows: Midnights::default(),
            short_clocks: (false, false),
        })
    }

    #[inline]
    pub fn begin_row(&mut self, row: &InputRow) {
        self.spelling.clear();
        for &place in &self.places {
            self.spelling.extend_from_slice(row.cell(place).as_bytes());
            self.spelling.push(u8::MAX);
        }
        let (first, has_clock) = self.spellings.get(&self.spelling[..]).copied().unwrap_or_else(|| self.learn(row));
        self.first = first;
        self.rows_with_clock += u64::from(has_clock);
    }

    fn learn(&mut self, row: &InputRow) -> (usize, bool) {
        let header = self.header;
        let shown = |role| DateOrder::shown_by(header.cell(row, role));
        self.shown.order = self.shown.order.or_else(|| [Role::Date, Role::Time, Role::End].into_iter().find_map(shown));
        if let Some(dashed) = Dashed::of(&time(header, row, &header.readings[0]).unwrap_or_default()) {
            self.shown.dash = self.shown.dash.max(dashed.shows(self.options.time_zone.as_ref()));
            let zone = self.options.time_zone.as_ref();
            let mut is_offset =
                || zone.is_some_and(|zone| dashed.has_offset_of(zone, &mut self.times).unwrap_or(false));
            self.bounds.extend(dashed.as_range().filter(|_| !is_offset()));
        }
        let of_clock = header.clock().and_then(|role| Dashed::of_clock(header.cell(row, role))?.shows(None));
        self.shown.dash = self.shown.dash.max(of_clock);
        // An end that stands beside its start is no range itself.
        let end = Dashed::of(header.cell(row, Role::End)).filter(|_| header.clock() != Some(Role::End));
        self.shown.dash = self.shown.dash.max(end.map(|_| Dash::Offset));
        let role = header.clock().filter(|role| matches!(role, Role::Hour | Role::Time));
        let clock = role.and_then(|role| times::time_of_day(header.cell(row, role)));
        self.of_rows = self.of_rows.with(clock);
        let digits = header.clock().filter(|_| header.has(Role::Date)).map_or("", |role| header.cell(row, role));
        match (digits.len(), digits.parse::<u16>()) {
            (..3, Ok(1..)) => self.short_clocks.0 = true,
            (3 | 4, Ok(_)) => self.short_clocks.1 = true,
            _ => {}
        }
        if self.known.len() >= STAMPS_KNOWN_MAX {
            self.known.clear();
            self.spellings.clear();
        }
        let found = (self.known.len(), clock.is_some());
        self.known.resize(found.0 + if header.readings[0].clock.is_some() { header.readings.len() } else { 1 }, None);
        if self.spelling.len() <= SPELLING_BYTES_KNOWN_MAX {
            self.spellings.insert(self.spelling[..].into(), found);
        }
        found
    }

    /// Of the present row's reading with this number.
    #[inline]
    pub fn of(&mut self, row: &InputRow, reading: usize) -> Result<Option<Stamp>> {
        let column = &self.header.readings[reading];
        let place = self.first + if column.clock.is_some() { reading } else { 0 };
        match self.known[place] {
            Some(stamp) => Ok(stamp),
            None => self.read(row, column).inspect(|&stamp| self.known[place] = Some(stamp)),
        }
    }

    /// Whether some date was taken for its midnight.
    pub fn presumes_midnight(&self) -> bool {
        self.times.has_bare_dates
    }

    /// Offsets do not follow one another as ranges do.
    pub fn check_offsets(&self) -> Result<()> {
        ensure!(
            self.shown.dash.is_some() || self.bounds.0.is_disjoint(&self.bounds.1),
            "its times could end in ranges or in offsets, since some begin where others end: \
             write them like 08:00 - 09:00, or like 08:00:00-09:00"
        );
        Ok(())
    }

    /// Days that run from 1 to 24 are stamped at the ends of their hours, and would be read an hour late.
    pub fn check_ends(&self) -> Result<()> {
        self.times.check_februaries()?;
        ensure!(
            self.short_clocks != (true, true),
            "some times of day have minutes, like 115, so one like 15 could be 00:15 or 15:00: write them like 0015 or 00:15"
        );
        // A single time is no series of intervals.
        let is_series = self.header.clock() == Some(Role::Hour) || self.rows_with_clock > 1;
        let of_columns = self.header.readings.iter().map(|column| times::time_of_day(column.clock.as_ref()?));
        let Midnights(has_start, has_end) =
            of_columns.fold(if is_series { self.of_rows } else { Midnights::default() }, Midnights::with);
        ensure!(
            self.options.interval_end.is_some() || !has_end || has_start,
            "its days end with 24:00 and have no 00:00, so the times seem to be the ends of intervals: \
             give their length, such as --interval-end 1h, or 0s if they are not"
        );
        Ok(())
    }

    pub fn read(&mut self, row: &InputRow, column: &Readings) -> Result<Option<Stamp>> {
        let (header, role, times) = (self.header, self.header.clock(), &mut self.times);
        let check = |text: &str| Dashed::of_clock(text).map_or(Ok(()), |it| it.check_as_range(self.shown.dash));
        parsed(role.map_or("", |role| header.cell(row, role)), "time", check)?;
        let (time, told_zone) = (time(header, row, column)?, self.options.time_zone.as_ref());
        let range = |text: &str| Dashed::of(text).map_or(Ok(None), |it| it.range(self.shown.dash, times, told_zone));
        let (time, own_end) = match parsed(&time, "time", range)?.flatten() {
            Some([start, end]) => (start.into(), end),
            None => (time, String::new()),
        };
        self.has_ranges |= !own_end.is_empty();
        let end = Some(end(header, row, column)).filter(|end| !end.is_empty()).unwrap_or(&own_end);
        ensure!(
            end.is_empty() || self.options.interval_end.is_none_or(Length::is_zero),
            "the row has the start of its interval beside the end: leave out --interval-end"
        );
        let zone = if time.trim().is_empty() || role == Some(Role::AtMs) { "" } else { header.cell(row, Role::Zone) };
        let start = if zone.is_empty() { time } else { format!("{time} {zone}").into() };
        let stamp = parsed(&start, "time", |text| match role {
            Some(Role::AtMs) => times.of_unix_ms(self.numbers.whole(text)?),
            _ if self.options.hours_from_midnight => times.after_midnight(text),
            _ => times.stamp(text),
        })?;
        ensure!(stamp.is_some() || header.cell(row, Role::End).is_empty(), "the interval has an end and no start");
        let lacks_end = |it: &Stamp| it.end.is_none() && it.clock != Clock::Skipped && !self.options.no_spans;
        let Some(stamp) = stamp.filter(lacks_end) else { return Ok(stamp) };
        let end = parsed(end, "end", |text| match self.options.hours_from_midnight {
            true => End::after_midnight(stamp, start.trim(), text),
            false => End::read(times, stamp, start.trim(), text),
        });
        Ok(Some(Stamp { end: end.map_err(|problem| anyhow!("{problem}. --no-spans leaves all ends out"))?, ..stamp }))
    }
}

/// A reading's date and its time of day, wherever they stand.
fn time<'r>(header: &Header, row: &'r InputRow, column: &'r Readings) -> Result<Cow<'r, str>> {
    let clock = column.clock.as_deref().or(header.clock().map(|role| header.cell(row, role)));
    Ok(match (header.has(Role::Date).then(|| header.cell(row, Role::Date)), clock) {
        (Some(date), Some(clock)) => {
            ensure!(date.is_empty() == clock.is_empty(), "one of the date and the time of day is empty");
            // Spreadsheets and pandas give a date a time of its own.
            let is_midnight = |clock: &str| clock.contains(':') && clock.chars().all(|c| "0:.".contains(c));
            let date = date.rsplit_once([' ', 'T']).filter(|(_, clock)| is_midnight(clock)).map_or(date, |it| it.0);
            [date, " ", &times::clock(clock)].concat().into()
        }
        (date, clock) => date.or(clock).unwrap_or_default().into(),
    })
}

/// What stands beside a start, in a column of its own or in a range.
fn end<'r>(header: &'r Header, row: &'r InputRow, column: &Readings) -> &'r str {
    let time = match header.clock() {
        Some(role) if role != Role::End && header.has(Role::End) => return header.cell(row, Role::End),
        _ if column.clock.is_some() => undecorated(header.row.cell(column.place)),
        role => header.cell(row, role.unwrap_or(Role::Date)),
    };
    times::range_of_clocks(time).or_else(|| times::range_of_times(time)).map_or("", |(_, end)| end)
}
