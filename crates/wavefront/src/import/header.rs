//! Finds the header row, and with it the separator and what each column holds.

use super::input::{Head, InputRow, SEPARATORS, TITLE_ROWS_MAX};
use super::lengths::Length;
use super::options::{ImportOptions, matching};
use super::{clocks, excerpt, simplified, titles, units};
use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use std::cmp::Reverse;
use std::collections::HashSet;

/// How pandas and Dask begin the name of a column that has none, such as that of the rows' numbers.
const NO_NAMES: [&str; 3] = ["__index_level_", "Unnamed: ", "__null_dask_index__"];
const CLOCK_ROLES: [Role; 4] = [Role::AtMs, Role::Time, Role::Hour, Role::End];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
pub enum Role {
    Source,
    Key,
    Value,
    /// A date with its time, or a time of day beside a date.
    Time,
    Date,
    Hour,
    /// The end of an interval. Where there is a start too, that dates the reading.
    End,
    Zone,
    AtMs,
    Revision,
    Unit,
    Quality,
}

impl Role {
    fn named(name: &str) -> Option<Self> {
        Some(match simplified(name).as_str() {
            "source" => Self::Source,
            "key" | "meter" | "meterid" | "meternumber" => Self::Key,
            "value" => Self::Value,
            "time" | "at" | "timestamp" | "datetime" | "start" | "starttime" | "intervalstart" | "from" => Self::Time,
            "date" | "day" | "startdate" => Self::Date,
            "hour" => Self::Hour,
            "end" | "endtime" | "intervalend" | "hourending" | "to" => Self::End,
            "zone" | "timezone" | "tz" => Self::Zone,
            "atms" => Self::AtMs,
            "revision" => Self::Revision,
            "unit" | "units" | "uom" => Self::Unit,
            "quality" | "status" => Self::Quality,
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Column {
    Of(Role),
    /// A meter's or a time of day's, unless the file has a column of values.
    Other,
    Ignored,
    Unnamed,
}

impl Column {
    fn is_time(self) -> bool {
        matches!(self, Self::Of(Role::Time | Role::Date | Role::Hour | Role::End | Role::AtMs))
    }

    /// A flag with the column's place comes before one with its name.
    fn at(place: usize, row: &InputRow, options: &ImportOptions) -> Self {
        let is_meant = |told: &String| place_meant(told, row) == Some(place);
        match options.column.iter().find(|(told, _)| is_meant(told)) {
            _ if options.ignore.iter().any(is_meant) => Self::Ignored,
            Some((_, role)) => Self::Of(*role),
            None => Self::named(row.cell(place), row, options),
        }
    }

    fn named(name: &str, row: &InputRow, options: &ImportOptions) -> Self {
        let is_meant = |told: &String| is_meant(told, name, row);
        if options.ignore.iter().any(is_meant) {
            Self::Ignored
        } else if let Some((_, role)) = options.column.iter().find(|(told, _)| is_meant(told)) {
            Self::Of(*role)
        } else if name.is_empty() {
            Self::Unnamed
        } else if options.map.iter().any(|(meter, _)| meter == name) {
            Self::Other
        } else if NO_NAMES.iter().any(|start| name.starts_with(start)) {
            Self::Unnamed
        } else {
            let value = || Role::named(units::split(name).0).filter(|&role| role == Role::Value);
            Role::named(name).or_else(value).map_or(Self::Other, Self::Of)
        }
    }
}

/// Whether a flag means any column of this header.
pub fn means_any(told: &str, header: &InputRow) -> bool {
    place_meant(told, header).is_some() || header.cells().any(|name| is_meant(told, name, header))
}

/// `#3` is the third column, unless one has that name.
fn place_meant(told: &str, header: &InputRow) -> Option<usize> {
    let place = told.strip_prefix('#')?.parse::<usize>().ok()?.checked_sub(1)?;
    (place < header.cells().len() && header.cells().all(|name| name != told)).then_some(place)
}

/// Whether a flag means the column with this name. "A-" does not mean "A+" as well.
fn is_meant(told: &str, name: &str, header: &InputRow) -> bool {
    let is_like = || !simplified(name).is_empty() && simplified(told) == simplified(name);
    told == name || is_like() && place_meant(told, header).is_none() && header.cells().all(|it| it != told)
}

/// A column with a reading in each row.
pub struct Readings {
    pub place: usize,
    /// The meter, where each has a column.
    pub meter: Option<String>,
    /// The time of day, where a row has a whole day.
    pub clock: Option<String>,
    /// An earlier column has the same.
    pub has_clock_again: bool,
    pub unit: Option<String>,
    /// One that stands elsewhere in its name, and that the sources do not take.
    pub doubted_unit: Option<String>,
}

pub struct Header {
    pub separator: u8,
    pub row: InputRow,
    pub readings: Vec<Readings>,
    columns: Vec<Column>,
    /// By role.
    places: Vec<Option<usize>>,
    /// The places of the columns that nothing reads, and that the user has not left out.
    unread: Vec<usize>,
}

impl Header {
    pub fn find(heads: &[Head], options: &ImportOptions) -> Result<Self> {
        let candidates = heads.iter().flat_map(|Head { separator, rows, .. }| {
            let pair =
                |(place, row): (usize, &InputRow)| (Self::new(*separator, row.clone(), options), rows.get(place + 1));
            rows.iter().enumerate().take(TITLE_ROWS_MAX).filter(|(_, row)| !options.is_title(row.line)).map(pair)
        });
        // A title may hold a word like "date" too. Among equals the first is taken, so that in files that were joined
        // a later header with other columns is refused, and does not turn the rows above it into titles.
        let likeness = |(header, next): &(Self, Option<&InputRow>)| {
            let is_certain = header.has(Role::Value) && (header.has(Role::Source) || header.is_dated());
            let is_above_time = next.as_ref().is_some_and(|next| header.has_time_in(next));
            (is_certain, is_certain || is_above_time, Reverse(header.row.line), header.columns.len())
        };
        let is_header = |(header, _): &(Self, _)| {
            let is_told = |(name, _): &(String, _)| means_any(name, &header.row);
            let names_meters = header.has(Role::Source) || header.has(Role::Key) || options.source.is_some();
            options.column.iter().all(is_told)
                && (header.has(Role::Value) && names_meters || header.is_dated() && header.row.cells().count() > 1)
        };
        let mut headers = Vec::from_iter(candidates.filter(is_header));
        if let Some(failure) = heads.iter().find_map(|head| head.failure.as_ref()).filter(|_| headers.is_empty()) {
            bail!("{failure:#}");
        }
        headers.sort_by_cached_key(likeness);
        let (header, _) = headers.pop().context(
            "there is no header that names the columns: begin with a row such as source,key,value,time, \
             or say what the file's own columns hold, as in --column Horodate=time --column Valeur=value --source NAME",
        )?;
        for (other, next) in headers.iter().filter(|(other, _)| other.row.line < header.row.line) {
            if let Some(next) = next.as_ref().filter(|next| other.has_readings_in(next)) {
                titles::refuse(next.line)?;
            }
        }
        header.check_columns(options).with_context(|| format!("the header in line {}", header.row.line))?;
        Ok(header)
    }

    fn new(separator: u8, row: InputRow, options: &ImportOptions) -> Self {
        let columns: Vec<_> = (0..row.cells().len()).map(|place| Column::at(place, &row, options)).collect();
        let place = |&role| columns.iter().position(|&column| column == Column::Of(role));
        let places: Vec<_> = Role::value_variants().iter().map(place).collect();
        let has = |role: Role| places[role as usize].is_some();
        let others = row.cells().zip(&columns).filter(|(_, column)| has(Role::Date) && **column == Column::Other);
        let has_clock = CLOCK_ROLES.into_iter().any(has);
        let length_ms = options.interval_end.and_then(Length::ms).filter(|_| !has_clock);
        let of_others = clocks::of_columns(&Vec::from_iter(others.map(|(name, _)| name)), length_ms);
        let (is_by_clock, mut of_others) = (of_others.iter().any(Option::is_some), of_others.into_iter());
        let known_units = options.file_unit.as_ref().map_or(&options.unit[..], std::slice::from_ref);
        let (mut readings, mut unread, mut clocks) = (Vec::new(), Vec::new(), HashSet::new());
        for (place, (name, column)) in row.cells().zip(&columns).enumerate() {
            let clock = if *column == Column::Other { of_others.next().flatten() } else { None };
            let (meter, clock) = match column {
                Column::Of(Role::Value) => (None, None),
                Column::Other if !has(Role::Value) && clock.is_some() => (None, clock),
                Column::Other if !has(Role::Value) && !is_by_clock && !has(Role::Source) => (Some(name.into()), None),
                Column::Other | Column::Unnamed => {
                    unread.push(place);
                    continue;
                }
                Column::Of(_) | Column::Ignored => continue,
            };
            let has_clock_again = clock.is_some() && !clocks.insert(clock.clone());
            let unit = units::split(name).1.or_else(|| clock.as_ref().and_then(|_| clocks::unit(name)));
            readings.push(Readings {
                place,
                meter,
                clock,
                has_clock_again,
                unit: unit.map(String::from),
                doubted_unit: units::doubted(name, *column == Column::Other, known_units).map(String::from),
            });
        }
        Self { separator, row, readings, columns, places, unread }
    }

    fn check_columns(&self, options: &ImportOptions) -> Result<()> {
        let (mut seen, is_by_clock) = (HashSet::new(), self.readings.iter().any(|column| column.clock.is_some()));
        for ((name, column), number) in self.row.cells().zip(&self.columns).zip(1..) {
            let meaning = match column {
                Column::Of(Role::Hour | Role::AtMs) => (Column::Of(Role::Time), ""),
                Column::Of(_) => (*column, ""),
                // The hour that comes twice may have a second column.
                Column::Other if is_by_clock => continue,
                Column::Other => (*column, name),
                Column::Ignored | Column::Unnamed => continue,
            };
            let is_second_date = self.has(Role::AtMs) && *column == Column::Of(Role::Date);
            ensure!(
                seen.insert(meaning) && !is_second_date,
                "the column {} means the same as another: leave one out with --ignore, or say what it holds with --column. \
                 For those flags, this one is also '#{number}'",
                excerpt(name)
            );
        }
        ensure!(!self.readings.is_empty(), "no column holds the values: name it with --column COLUMN=value");
        ensure!(!self.has(Role::Hour) || self.has(Role::Date), "hours need a date: name it with --column COLUMN=date");
        let is_end = |column: &Readings| column.clock.is_some() && clocks::is_end(self.row.cell(column.place));
        ensure!(
            self.clock() != Some(Role::End) && !self.readings.iter().any(is_end) || options.interval_end.is_some(),
            "its times are the ends of intervals: give their length, such as --interval-end 30m"
        );
        ensure!(
            self.clock().is_none() || !is_by_clock,
            "both a column and the columns' names hold the time of day: leave the column out with --ignore"
        );
        ensure!(
            !options.hours_from_midnight || !self.has(Role::Zone) && !self.has(Role::AtMs),
            "its times have zones, and do not count from midnight: leave out --hours-from-midnight"
        );
        let is_meter_named = self.has(Role::Source) || self.has(Role::Key) || self.readings[0].meter.is_some();
        let is_source_told = options.source.is_some() || matching(&options.map, "").is_some();
        ensure!(is_meter_named || is_source_told, "no column names the source: add --source NAME");
        Ok(())
    }

    #[inline]
    pub fn has(&self, role: Role) -> bool {
        self.place(role).is_some()
    }

    /// The columns that were left out, if they may be other meters'.
    pub fn ignored_meters(&self, options: &ImportOptions) -> impl Iterator<Item = String> {
        let is_chosen = self.readings[0].meter.is_some() || options.column.iter().any(|(_, role)| *role == Role::Value);
        let is_meter = move |(_, column): &(_, &Column)| **column == Column::Ignored && is_chosen;
        self.row.cells().zip(&self.columns).filter(is_meter).map(|(name, _)| simplified(name))
    }

    /// The places of the columns that tell the times.
    pub fn times(&self) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(|&place| self.columns[place].is_time())
    }

    /// Whether the meters' columns could as well be the intervals of this row's day.
    pub fn may_have_intervals(&self, row: &InputRow) -> bool {
        let is_day = |place| row.cell(place).split_once(':').is_none_or(|(start, _)| start.ends_with("00"));
        self.times().all(is_day) && clocks::may_be_intervals(self.readings.iter().filter_map(|it| it.meter.as_deref()))
    }

    pub fn is_dated(&self) -> bool {
        self.columns.iter().any(|column| column.is_time())
    }

    fn has_time_in(&self, row: &InputRow) -> bool {
        self.columns.iter().zip(row.cells()).any(|(column, cell)| column.is_time() && cell.contains(char::is_numeric))
    }

    /// Whether a row below it names a column, or has words for its times.
    pub fn is_another_header(&self, row: &InputRow, options: &ImportOptions) -> bool {
        let names_a_role = |cell| matches!(Column::named(cell, row, options), Column::Of(_));
        let is_word = |(column, cell): (&Column, &str)| column.is_time() && cell.contains(char::is_alphabetic);
        let mut words = (self.columns.iter().zip(row.cells()))
            .filter(|(column, _)| **column != Column::Ignored)
            .flat_map(|(_, cell)| cell.split(SEPARATORS.map(char::from)));
        words.any(names_a_role) || self.columns.iter().zip(row.cells()).any(is_word) && !self.has_time_in(row)
    }

    fn has_readings_in(&self, row: &InputRow) -> bool {
        let has_number = self.readings.iter().any(|column| titles::is_number(row.cell(column.place)));
        has_number && (self.has_time_in(row) || !self.is_dated())
    }

    pub fn is_ignored(&self, place: usize) -> bool {
        self.columns[place] == Column::Ignored
    }

    /// The column that has the time, or the time of day if another has the date.
    pub fn clock(&self) -> Option<Role> {
        CLOCK_ROLES.into_iter().find(|&role| self.has(role))
    }

    /// Refuses a row of which something that matters may be left out.
    pub fn check(&self, row: &InputRow) -> Result<()> {
        // A column "to" may hold something else than an end.
        let is_no_time = |&place: &usize| !row.cell(place).contains(':') && row.cell(place).len() < "20270105".len();
        let odd_end = self.place(Role::End).filter(|_| self.clock() != Some(Role::End)).filter(is_no_time);
        let mut unread = self.unread.iter().copied().chain(odd_end).chain(self.columns.len()..row.cells().len());
        let Some(place) = unread.find(|&place| !row.cell(place).is_empty()) else { return Ok(()) };
        match self.row.cell(place) {
            "" => bail!(
                "{} stands in a column without a name: remove it, quote a cell that holds the separator, \
                 or add --ignore ''",
                excerpt(row.cell(place))
            ),
            name => bail!(
                "the column {} may change what the values mean: say what it holds with --column '{name}=ROLE', \
                 or leave it out with --ignore '{name}'",
                excerpt(name)
            ),
        }
    }

    #[inline]
    pub fn place(&self, role: Role) -> Option<usize> {
        self.places[role as usize]
    }

    /// The row's cell in this column, which is empty if there is none.
    #[inline]
    pub fn cell<'a>(&self, row: &'a InputRow, role: Role) -> &'a str {
        self.place(role).map_or("", |place| row.cell(place))
    }
}
