//! NEM12, the Australian market's format for interval readings.
//!
//! A 200 record begins a channel. Each 300 record under it has a day of values, their quality and when they were last
//! updated. Where the quality varies, 400 records give it for runs of intervals. A 900 record ends the file.

use super::draft::{Draft, Said};
use super::gaps::{GapStretch, Stretches};
use super::input::{Head, InputRow, STRAY_QUOTE};
use super::meters::{Meter, Meters};
use super::numbers::{Decimal, Numbers};
use super::problems::Problems;
use super::sort::Sorter;
use super::spans::End;
use super::times::{Stamp, reading_ms};
use super::values::{self, Quality};
use super::{ImportOptions, Reader, excerpt, idle, parsed, titles, units};
use anyhow::{Context, Result, bail, ensure};
use jiff::civil::DateTime;
use jiff::tz::{self, Offset};
use jiff::{SignedDuration, Timestamp};
use std::iter::Peekable;
use wavefront_graph::Merge;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

/// The market's clock has no summer time.
const MARKET_TIME: Offset = tz::offset(10);
const DAY_MINUTES: usize = 24 * 60;
/// A run of values is compared with the first so many of its day, and with the one before it.
const RIVALS_MAX: usize = 64;

/// The separator, if this is such a file. Some distributors leave out the 100 record.
pub fn separator(heads: &[Head]) -> Option<u8> {
    let is_first = |row: &InputRow| row.cell(0) == "100" && row.cell(1).to_uppercase().starts_with("NEM1");
    let fits = |Head { rows, .. }: &&Head| {
        rows.iter().any(is_first)
            || matches!(&rows[..], [channel, day, ..] if channel.cell(0) == "200" && day.cell(0) == "300")
    };
    heads.iter().find(fits).map(|head| head.separator)
}

pub fn read<'a, 's: 'a>(reader: &mut Reader<'a, 's>, heads: &[Head], separator: u8) -> Result<(Meters<'a>, Draft<'a>)> {
    let (input, options, (mut meters, mut draft)) = (reader.input, reader.options, reader.begin());
    idle::check_nem12(options)?;
    // The format has points. Only a spreadsheet brings in commas.
    let has_comma = |row: InputRow| row.cells().any(|cell| cell.contains(','));
    let decimal = match options.decimal {
        Some(told) => Some(told),
        None if separator == b',' || !input.read(separator, &mut |_| {}, |rows| rows.any(has_comma))? => {
            Some(Decimal::Point)
        }
        None => {
            input.read(separator, &mut |_| {}, |rows| rows.find_map(|it| it.cells().find_map(Decimal::shown_by)))?
        }
    };
    let (numbers, days) = (Numbers::new(decimal, separator), Sorter::default());
    let mut file = Nem12 {
        options,
        meters: &mut meters,
        numbers,
        created: options.created,
        channel: None,
        days,
        stretches: Stretches::default(),
        part: 0,
    };
    let first_line = input.read(separator, reader.progress, |rows| file.read_records(rows, &mut draft))??;
    titles::check(heads, reader.signals, true, |line| line < first_line && !options.is_title(line))?;
    file.stretches.withdraw_gaps(&mut draft)?;
    check_days(file.days, &mut draft.problems)?;
    Ok((meters, draft))
}

/// A record's source, key, midnight, rank, line and length of intervals. Then its revision, its device's serial number,
/// and of one run of its values their hash, and the intervals from the first to behind the last.
type Day = [u64; 11];

/// Refuses two records for one day of which neither replaces the other.
fn check_days(days: Sorter<Day>, problems: &mut Problems) -> Result<()> {
    const LENGTHS: &str =
        "this day stands twice with intervals of different lengths, and neither replaces the other: remove one";
    const DEVICES: &str = "two serial numbers have values for the same intervals of this day, and one would replace \
                           the other's: give the quality N to the intervals in which a device was not in use";
    let (mut rivals, mut clash) = (Vec::<Day>::new(), None);
    days.finish()?.scan(|day @ &[_, _, _, _, line, minutes, revision, serial, values, from, to]| {
        if let Some(last) = rivals.last().filter(|last| last[..4] != day[..4]) {
            // A later revision of the day settles it.
            clash.take().filter(|_| last[..3] != day[..3]).into_iter().for_each(|line| problems.add(line, DEVICES));
            rivals.clear();
        }
        if rivals.first().is_some_and(|first| first[5] != minutes) && rivals.last().is_some_and(|it| it[4] != line) {
            problems.add(line, LENGTHS);
        }
        let clashes = |&[.., other_revision, other_serial, other_values, other_from, other_to]: &Day| {
            let is_exchange = revision == other_revision && serial != other_serial && values != other_values;
            is_exchange && from.max(other_from) < to.min(other_to)
        };
        clash = clash.or(rivals.iter().any(clashes).then_some(line));
        rivals.truncate(RIVALS_MAX);
        rivals.push(*day);
    })?;
    clash.into_iter().for_each(|line| problems.add(line, DEVICES));
    Ok(())
}

#[derive(Clone, Copy)]
enum Channel<'a> {
    Read { meter: Meter<'a>, minutes: usize, shift: i32, serial: u64 },
    Unwanted,
    Refused,
}

struct Nem12<'a, 'b> {
    options: &'a ImportOptions,
    meters: &'a mut Meters<'b>,
    numbers: Numbers,
    /// The revision of days that do not say when they were updated.
    created: Option<u64>,
    channel: Option<Channel<'b>>,
    days: Sorter<Day>,
    stretches: Stretches<'b>,
    /// How many of the joined files have ended.
    part: u64,
}

impl Nem12<'_, '_> {
    /// Gives the line of the first. Those above it are titles.
    fn read_records(&mut self, rows: impl Iterator<Item = InputRow>, draft: &mut Draft) -> Result<u64> {
        let mut stray_quote = None;
        let mut records =
            rows.inspect(|row| stray_quote = stray_quote.or(row.has_break().then_some(row.line))).peekable();
        let is_no_record = |row: &InputRow| !matches!(row.cell(0), "100" | "200") && !titles::has_figures(row);
        while records.next_if(|row| self.options.is_title(row.line) || is_no_record(row)).is_some() {
            draft.titles += 1;
        }
        let (first_line, mut is_ended) = (records.peek().map_or(0, |record| record.line), false);
        while let Some(record) = records.next() {
            is_ended = record.cell(0) == "900";
            let outcome = match record.cell(0) {
                "100" => self.begin(&record),
                "200" => self.begin_channel(&record, draft),
                "300" => self.read_day(&record, &mut records, draft),
                // Details of a visit to the meter.
                "500" => Ok(()),
                "900" => {
                    (self.created, self.channel, self.part) = (self.options.created, None, self.part + 1);
                    Ok(())
                }
                other => {
                    bail!("line {}: no NEM12 record that can stand here begins with {}", record.line, excerpt(other))
                }
            };
            match outcome {
                Err(problem) if record.cell(0) == "100" => return Err(problem),
                Err(problem) => draft.problems.add(record.line, problem),
                Ok(()) => {}
            }
        }
        drop(records);
        if let Some(line) = stray_quote {
            bail!("line {line}: {STRAY_QUOTE}");
        }
        ensure!(is_ended, "this NEM12 file does not end with a 900 record, so it may have been cut off");
        Ok(first_line)
    }

    fn begin(&mut self, record: &InputRow) -> Result<()> {
        let version = record.cell(1).to_uppercase();
        ensure!(version == "NEM12", "this is a {version} file, and only NEM12 can be read");
        self.created = parsed(record.cell(2), "file's time", revision)?.or(self.options.created);
        self.channel = None;
        Ok(())
    }

    fn begin_channel(&mut self, record: &InputRow, draft: &mut Draft) -> Result<()> {
        let name = format!("{}/{}", record.cell(1), record.cell(4));
        self.channel = Some(if self.options.wants(&name) { Channel::Refused } else { Channel::Unwanted });
        if self.options.wants(&name) {
            let meter = self.meters.find(&name, "", self.numbers)?;
            let minutes = record.cell(8).parse().ok().filter(|&minutes| DAY_MINUTES.checked_rem(minutes) == Some(0));
            let minutes = minutes.with_context(|| format!("{} is no interval's length", excerpt(record.cell(8))))?;
            // Letter case means nothing here, and M is always mega.
            let unit = Some(record.cell(7)).filter(|unit| !unit.starts_with('m')).map(String::from);
            let unit = unit.unwrap_or_else(|| record.cell(7).to_uppercase());
            let unit = self.options.file_unit.as_ref().filter(|_| unit.is_empty()).unwrap_or(&unit);
            let units::Conversion { quantity, shift } = units::conversion(unit, &self.options.unit)?;
            draft.note_quantity(meter.source, quantity)?;
            let serial = xxh3_64(record.cell(6).as_bytes());
            self.channel = Some(Channel::Read { meter, minutes, shift, serial });
        }
        Ok(())
    }

    /// Takes from `rest` the rows that belong to this day.
    fn read_day(
        &mut self,
        record: &InputRow,
        rest: &mut Peekable<impl Iterator<Item = InputRow>>,
        draft: &mut Draft,
    ) -> Result<()> {
        let is_flag = |cell: &str| cell.starts_with(char::is_alphabetic);
        let is_broken = |row: &InputRow| row.cells().last().is_some_and(str::is_empty) && !row.cells().any(is_flag);
        // Some providers break a long record after a comma.
        let mut more = Vec::new();
        while more.len() <= DAY_MINUTES
            && is_broken(more.last().unwrap_or(record))
            && let Some(row) = rest.next()
        {
            more.push(row);
        }
        let mut cells = Vec::from_iter(record.cells().skip(2));
        for row in &more {
            cells.truncate(cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1));
            cells.extend(row.cells());
        }
        let events: Vec<_> = std::iter::from_fn(|| rest.next_if(|row| row.cell(0) == "400")).collect();
        let count =
            cells.iter().position(|cell| is_flag(cell)).context("the record has no quality after its values")?;
        let (meter, minutes, shift, serial) = match self.channel.context("no 200 record stands before this one")? {
            Channel::Read { meter, minutes, shift, serial } => (meter, minutes, shift, serial),
            Channel::Unwanted => {
                draft.unwanted += count as u64;
                return Ok(());
            }
            Channel::Refused => return Ok(()),
        };
        let expected = DAY_MINUTES / minutes;
        ensure!(count == expected, "the day has {count} values, and intervals of {minutes} minutes need {expected}");
        let midnight = parsed(record.cell(1), "date", |text| self.midnight(text))?.context("the date is empty")?;
        let (source, key) = (meter.source.id.0.into(), meter.key.unwrap_or(0));
        let updated = cells.get(count + 3).unwrap_or(&"");
        let qualities = qualities(cells[count], &events, count)?;
        let withdraws_gaps = self.options.withdraw_gaps && meter.source.merge != Some(Merge::Sum);
        let sends_nothing = !withdraws_gaps && qualities.iter().all(|&quality| quality == Quality::Gap);
        let revision = parsed(updated, "update time", revision)?.or(self.created).or(sends_nothing.then_some(0));
        let revision = revision.context(
            "neither this day nor its file says when it was made, so nothing tells which other files it revises: \
             give the file's time, as in --created 202701070900",
        )?;
        // Without their ends, intervals of different lengths never replace each other.
        let rank = if self.options.no_spans || meter.source.merge == Some(Merge::Sum) { 0 } else { revision };
        let (midnight_ms, mut to) = (reading_ms(midnight)?, 0);
        let replaces = |quality: &Quality| *quality != Quality::Gap && meter.source.merge != Some(Merge::Sum);
        for run in qualities.chunk_by(|one, next| replaces(one) == replaces(next)) {
            to += run.len();
            let from = if replaces(&run[0]) { to - run.len() } else { to };
            let numbers = cells[from..to].iter().map(|cell| cell.replace(',', ".").parse().map_or(0, f64::to_bits));
            let values = xxh3_64(Vec::from_iter(numbers).as_bytes());
            let [line, minutes, from, to] = [record.line, minutes as u64, from as u64, to as u64];
            self.days.push([source, key, midnight_ms, rank, line, minutes, revision, serial, values, from, to]);
        }
        let interval_ms = minutes as u64 * 60_000;
        draft.fine_meters.add_day(meter, interval_ms, midnight_ms, revision);
        if withdraws_gaps {
            let (part, line) = (self.part, record.line);
            let day = GapStretch { midnight_ms, part, line, interval_ms, revision, serial, ..GapStretch::default() };
            self.stretches.add_day(meter, day, &qualities);
        }
        let numbers = Numbers { shift, ..self.numbers };
        for (place, quality) in qualities.into_iter().enumerate() {
            if quality == Quality::Gap && withdraws_gaps {
                continue;
            }
            let start = midnight.checked_add(SignedDuration::from_mins((place * minutes) as i64))?;
            let end = Some(End::at([start + SignedDuration::from_mins(minutes as i64); 2])?);
            let stamp = Some(Stamp { end, ..Stamp::at(reading_ms(start)?) });
            let cell = if quality == Quality::Gap { "" } else { cells[place] };
            let value = parsed(cell, "value", |text| values::value(text, &meter.source.value_type, numbers))?;
            draft.push(meter, Said { line: record.line, stamp, revision, value, quality })?;
        }
        Ok(())
    }

    fn midnight(&self, date: &str) -> Result<Timestamp> {
        let local = date_time(date)?;
        // Western Australia has a market, and a clock, of its own.
        let standard = self.options.time_zone.iter().flat_map(|zone| {
            let moment = MARKET_TIME.to_timestamp(local).unwrap_or_default();
            [0, 183].map(|days| zone.to_offset(moment - SignedDuration::from_hours(24 * days)))
        });
        ensure!(
            standard.clone().min() == standard.clone().max(),
            "is in market time, which has no summer time: leave out --time-zone"
        );
        let midnight = standard.min().unwrap_or(MARKET_TIME).to_timestamp(local)?;
        reading_ms(midnight).map(|_| midnight)
    }
}

/// Of each interval of a day.
fn qualities(flag: &str, events: &[InputRow], count: usize) -> Result<Vec<Quality>> {
    let quality = |flag: &str| match flag.chars().next().map(|letter| letter.to_ascii_uppercase()) {
        Some('A' | 'F') => Ok(Some(Quality::Actual)),
        Some('E') => Ok(Some(Quality::Estimate)),
        Some('S') => Ok(Some(Quality::Substitute)),
        Some('N') => Ok(Some(Quality::Gap)),
        Some('V') => Ok(None),
        _ => bail!("{} is no quality of NEM12", excerpt(flag)),
    };
    let mut qualities = vec![quality(flag)?; count];
    for event in events {
        let bounds = event.cell(1).parse::<usize>().ok().zip(event.cell(2).parse::<usize>().ok());
        let run = bounds.and_then(|(first, last)| qualities.get_mut(first.checked_sub(1)?..last));
        run.with_context(|| format!("line {} names intervals that this day lacks", event.line))?
            .fill(quality(event.cell(3))?);
    }
    qualities.into_iter().collect::<Option<_>>().context("its 400 records do not give every interval's quality")
}

/// Unix seconds, so that a later update stands.
pub fn revision(text: &str) -> Result<u64> {
    Ok(MARKET_TIME.to_timestamp(date_time(text)?)?.as_second().max(0) as u64)
}

fn date_time(text: &str) -> Result<DateTime> {
    let padded = matches!(text.len(), 8 | 12 | 14).then(|| format!("{text:0<14}"));
    let local = padded.and_then(|text| DateTime::strptime("%Y%m%d%H%M%S", text).ok());
    local.context("is not like 20270105 or 20270105143000: a spreadsheet may have changed it, so use the original file")
}
