//! Files with a header: a reading in each row, a column for each meter, or a column for each time of day.

use super::draft::{Draft, Entry};
use super::header::{Header, Readings, Role};
use super::meters::Meters;
use super::numbers::{Decimal, Numbers};
use super::options::matching;
use super::spans::End;
use super::text::{Row, rows};
use super::times::{self, Clock, DateOrder, Stamp, Times};
use super::values::{self, Quality};
use super::{Options, excerpt, parsed, units};
use anyhow::{Result, anyhow, bail, ensure};
use std::collections::HashSet;

pub fn read(text: &str, options: &Options, meters: &mut Meters, draft: &mut Draft) -> Result<()> {
    let header = &Header::find(text, options)?;
    let body = || rows(text, header.separator).filter(|row| row.line > header.row.line);
    let mut table = Table { header, options, meters, numbers: Numbers::new(options.decimal, header.separator) };
    table.numbers.decimal = options.decimal.or_else(|| body().find_map(|row| table.decimal_shown_by(&row)));
    let order_shown_by = |row: Row| {
        [Role::Date, Role::Time, Role::End].iter().find_map(|&it| DateOrder::shown_by(header.cell(&row, it)))
    };
    let mut times = Times::new(options.date_order.or_else(|| body().find_map(order_shown_by)), options)?;
    table.check_hours(body())?;
    draft.ignored_meters = header.ignored_meters(options).collect();

    // Files that were joined have their titles and their header more than once.
    let mut headings = vec![header.row.cells().map(String::from).collect::<Vec<_>>()];
    for row in rows(text, header.separator) {
        if headings.iter().any(|heading| row.cells().eq(heading)) {
            continue;
        }
        if row.line < header.row.line && !table.looks_like_readings(&row, &mut times) {
            headings.push(row.cells().map(String::from).collect());
        } else if let Err(problem) = table.read_row(&row, &mut times, draft) {
            draft.refuse(row.line, problem);
        }
    }
    Ok(())
}

struct Table<'a, 'b> {
    header: &'a Header,
    options: &'a Options,
    meters: &'a mut Meters<'b>,
    numbers: Numbers,
}

impl Table<'_, '_> {
    /// The meter's name and its key's cell. Where nothing else names the source, the meter's number does.
    fn meter<'a>(&self, row: &'a Row, column: &'a Readings) -> (&'a str, &'a str) {
        let key = self.header.cell(row, Role::Key);
        let source = self.header.place(Role::Source).map(|place| row.raw(place).unwrap_or_default());
        let is_source_fixed = self.options.source.as_ref().is_some_and(|source| !source.contains("{}"));
        match column.meter.as_deref().or(source) {
            Some(name) => (name, key),
            None if is_source_fixed && matching(&self.options.map, key).is_none() => ("", key),
            None => (key, ""),
        }
    }

    fn decimal_shown_by(&self, row: &Row) -> Option<Decimal> {
        let of_value = |column: &Readings| {
            let decimal = Decimal::shown_by(row.cell(column.place))?;
            // A user's type is JSON in any language, and tells nothing of the other numbers.
            let source = self.meters.source(self.meter(row, column).0).ok()?;
            values::is_number(&source.value_type).then_some(decimal)
        };
        let of_others = || Decimal::shown_by(self.header.cell(row, Role::AtMs));
        self.header.readings.iter().find_map(of_value).or_else(of_others)
    }

    /// Days that run from 1 to 24 are stamped at the ends of their hours, and would be read an hour late.
    fn check_hours(&self, body: impl Iterator<Item = Row>) -> Result<()> {
        let of_columns = self.header.readings.iter().filter_map(|column| times::time_of_day(column.clock.as_ref()?));
        let mut clocks: HashSet<_> = of_columns.collect();
        if let Some(role @ (Role::Hour | Role::Time)) = self.header.clock() {
            let of_rows: Vec<_> = body.filter_map(|row| times::time_of_day(self.header.cell(&row, role))).collect();
            // A single time is no series of intervals.
            clocks.extend(of_rows.iter().filter(|_| role == Role::Hour || of_rows.len() > 1));
        }
        ensure!(
            self.options.interval_end.is_some() || !clocks.contains(&(24, 0)) || clocks.contains(&(0, 0)),
            "its days end with 24:00 and have no 00:00, so the times seem to be the ends of intervals: \
             give their length, such as --interval-end 1h, or 0s if they are not"
        );
        Ok(())
    }

    /// Sorting a sheet can move readings above its header.
    fn looks_like_readings(&self, row: &Row, times: &mut Times) -> bool {
        self.header.readings.iter().any(|column| match self.header.has(Role::Source) {
            true => !row.cell(column.place).is_empty() && self.meters.source(self.meter(row, column).0).is_ok(),
            false => {
                let is_number = self.numbers.float(row.cell(column.place)).is_ok();
                is_number
                    && self.stamp(row, column, times).is_ok_and(|stamp| stamp.is_some() || !self.header.is_dated())
            }
        })
    }

    fn read_row(&mut self, row: &Row, times: &mut Times, draft: &mut Draft) -> Result<()> {
        let (header, numbers) = (self.header, self.numbers);
        ensure!(
            !self.has_only_units(row),
            "this row has units, and no values: remove it, or move them into the header, as in \"value (kWh)\""
        );
        header.check(row)?;
        let revision = parsed(header.cell(row, Role::Revision), "revision", |text| numbers.whole(text))?.unwrap_or(0);
        let quality = parsed(header.cell(row, Role::Quality), "quality", |it| Quality::of(it, &self.options.quality))?;
        let quality = quality.unwrap_or(Quality::Actual);
        let (mut row_stamp, mut filled) = (None, HashSet::new());
        for column in &header.readings {
            let (name, key) = self.meter(row, column);
            if ![name.trim(), key].iter().any(|meter| self.options.wants(meter)) {
                draft.unwanted += 1;
                continue;
            }
            self.check_named(name)?;
            let meter = self.meters.find(name, key, numbers)?;
            let stamp = match row_stamp.filter(|_| column.clock.is_none()) {
                Some(stamp) => stamp,
                None => *row_stamp.insert(self.stamp(row, column, times)?),
            };
            let cell = row.cell(column.place);
            // A row that stops short may have been cut off.
            let may_be_empty = stamp.is_some() && (row.raw(column.place).is_some() || header.readings.len() > 1);
            ensure!(
                !cell.is_empty() || may_be_empty,
                "{} has no value: fill it in, or remove the row",
                excerpt(&meter.source.name)
            );
            let value_type = &meter.source.value_type;
            let value = match matches!(quality, Quality::Gap | Quality::Withdrawn) || values::is_gap(cell, value_type) {
                true => None,
                false => {
                    let numbers = Numbers { shift: self.shift(row, column, value_type)?, ..numbers };
                    parsed(cell, "value", |text| values::value(text, value_type, numbers))?
                }
            };
            if let Some(clock) = column.clock.as_ref().filter(|_| value.is_some()) {
                let is_first = filled.insert(clock) || stamp.is_some_and(Stamp::is_in_doubt);
                ensure!(is_first, "two columns for {clock} have values, though that time came once on this day");
            }
            draft.push(Entry {
                line: row.line,
                source: meter.source.id,
                key: meter.key,
                stamp,
                revision,
                value,
                quality,
            });
        }
        Ok(())
    }

    fn has_only_units(&self, row: &Row) -> bool {
        self.header.readings.iter().all(|column| units::is_unit(row.cell(column.place)))
    }

    fn check_named(&self, meter: &str) -> Result<()> {
        let told = || matching(&self.options.map, "").or(self.options.source.as_ref());
        if !meter.trim().is_empty() || told().is_some_and(|source| !source.contains("{}")) {
            return Ok(());
        }
        let column = |role| self.header.place(role).map(|place| excerpt(self.header.row.cell(place)));
        match (column(Role::Source), column(Role::Key)) {
            (None, Some(key)) if told().is_none() => {
                bail!("no column names the source, and the column {key} is empty: add --source NAME")
            }
            (Some(column), _) | (_, Some(column)) => {
                bail!("the column {column} is empty, so the row has no source: fill it in, or add --source NAME")
            }
            (None, None) => bail!(
                "no column names a meter to stand for {{}}: add --column COLUMN=key, or give --source a whole name"
            ),
        }
    }

    fn shift(&self, row: &Row, column: &Readings, value_type: &str) -> Result<i32> {
        let wanted = &self.options.unit;
        match Some(self.header.cell(row, Role::Unit)).filter(|unit| !unit.is_empty()).or(column.unit.as_deref()) {
            // A column that is named as its source is in that source's unit.
            Some(_) if !self.header.has(Role::Unit) && self.is_named_as_source(column) => Ok(0),
            Some(stated) => units::shift(stated, wanted),
            None if self.header.has(Role::Unit) && values::is_number(value_type) && !wanted.is_empty() => {
                bail!("the unit is empty: fill it in")
            }
            None => Ok(0),
        }
    }

    fn is_named_as_source(&self, column: &Readings) -> bool {
        let is_named = |name: &String| self.meters.source(name).is_ok_and(|source| source.name.contains(name));
        column.meter.as_ref().is_some_and(is_named)
    }

    fn stamp(&self, row: &Row, column: &Readings, times: &mut Times) -> Result<Option<Stamp>> {
        let (header, role) = (self.header, self.header.clock());
        let clock = column.clock.as_deref().or(role.map(|role| header.cell(row, role)));
        let time = match (header.has(Role::Date).then(|| header.cell(row, Role::Date)), clock) {
            (Some(date), Some(clock)) => {
                ensure!(date.is_empty() == clock.is_empty(), "one of the date and the time of day is empty");
                // Spreadsheets give a date a time of its own.
                let date = [" 00:00:00", " 00:00", " 0:00"].iter().find_map(|it| date.strip_suffix(it)).unwrap_or(date);
                format!("{date} {}", times::clock(clock))
            }
            (date, clock) => date.or(clock).unwrap_or_default().into(),
        };
        let zone = if time.trim().is_empty() || role == Some(Role::AtMs) { "" } else { header.cell(row, Role::Zone) };
        let start = format!("{time} {zone}");
        let stamp = parsed(&start, "time", |text| match role {
            Some(Role::AtMs) => times.of_unix_ms(self.numbers.whole(text)?),
            _ if self.options.hours_from_midnight => times.after_midnight(text),
            _ => times.stamp(text),
        })?;
        ensure!(stamp.is_some() || header.cell(row, Role::End).is_empty(), "the interval has an end and no start");
        let lacks_end = |it: &Stamp| it.end.is_none() && it.clock != Clock::Skipped && !self.options.no_spans;
        let Some(stamp) = stamp.filter(lacks_end) else { return Ok(stamp) };
        let end = parsed(self.end(row, column), "end", |text| match self.options.hours_from_midnight {
            true => End::after_midnight(stamp, start.trim(), text),
            false => End::read(times, stamp, start.trim(), text),
        });
        Ok(Some(Stamp { end: end.map_err(|problem| anyhow!("{problem}. --no-spans leaves all ends out"))?, ..stamp }))
    }

    /// What stands beside a start, in a column of its own or in a range.
    fn end<'r>(&'r self, row: &'r Row, column: &Readings) -> &'r str {
        let header = self.header;
        let time = match header.clock() {
            Some(role) if role != Role::End && header.has(Role::End) => return header.cell(row, Role::End),
            _ if column.clock.is_some() => header.row.cell(column.place),
            role => header.cell(row, role.unwrap_or(Role::Date)),
        };
        times::range_of_clocks(time).or_else(|| times::range_of_times(time)).map_or("", |(_, end)| end)
    }
}
