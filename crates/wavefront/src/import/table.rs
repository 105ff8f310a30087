//! Files with a header: a reading in each row, a column for each meter, or a column for each time of day.

use super::draft::{Draft, Said};
use super::header::{Header, Readings, Role};
use super::input::{Head, InputRow, STRAY_QUOTE, Stored};
use super::lengths::{Length, Overlaps};
use super::meters::Meters;
use super::midnights::Days;
use super::misread::Misreading;
use super::numbers::{Decimal, Numbers};
use super::options::matching;
use super::stamps::{Shown, Stamps};
use super::times::Stamp;
use super::units::{self, Conversion};
use super::values::{self, Quality};
use super::{ImportOptions, Reader, excerpt, idle, parsed, titles};
use anyhow::{Result, anyhow, bail, ensure};
use wavefront_client::SignalInfo;
use wavefront_graph::Merge;

const WORDS_KNOWN_MAX: usize = 32;
const MAY_BE_INTERVALS: &str = "the columns may be the intervals of a day. If so, name them like 00:30, or number them \
    from 1 and give their length, as in --interval-end 30m. The date then needs a column that is a `date`";

/// What any row of a file may settle for all.
type Spelling = (Option<Decimal>, Shown);

pub fn read<'a, 's: 'a>(reader: &mut Reader<'a, 's>, heads: &[Head]) -> Result<(Meters<'a>, Draft<'a>)> {
    let (input, options) = (reader.input, reader.options);
    let (header, stored) = (&Header::find(heads, options)?, input.columns());
    check_types(header, stored, options)?;
    idle::check_table(options, header, stored, heads)?;
    let mut spelling = (options.decimal, Shown { order: options.date_order, dash: None });
    // Most files settle their spelling in the first rows, or have none to settle. So they are read about once.
    loop {
        let ((mut meters, mut draft), numbers) = (reader.begin(), Numbers::new(spelling.0, header.separator));
        let stamps = Stamps::new(header, options, spelled(numbers, stored, header.place(Role::AtMs)), spelling.1)?;
        let meter_place = header.place(Role::Key).or(header.place(Role::Source));
        meters.stored = *meter_place.and_then(|place| stored.get(place)).unwrap_or(&Stored::Text);
        meters.are_columns = header.readings[0].meter.is_some();
        let (qualities, conversions, filled, titles, days) = Default::default();
        let has_one_length = matches!(options.interval_end, Some(Length::Fixed(_))) && !options.no_spans;
        let mut table = RowTable {
            header,
            stored,
            options,
            meters: &mut meters,
            numbers,
            stamps,
            days,
            overlaps: has_one_length.then(Overlaps::default),
            qualities,
            conversions,
            filled,
            titles,
        };
        let shown = input.read(header.separator, reader.progress, |rows| table.read_rows(rows, &mut draft))?;
        if std::mem::replace(&mut spelling, shown) == shown {
            let is_guessed = |line| !options.is_title(line) && table.titles.iter().any(|title| title.line == line);
            titles::check(heads, reader.signals, header.is_dated(), is_guessed)?;
            table.days.end_date(&mut draft.problems);
            table.stamps.check_ends()?;
            // A row's own problem has the better advice.
            table.stamps.check_offsets().or_else(|doubt| draft.problems.check().and(Err(doubt)))?;
            draft.misreading = table.stamps.has_ranges.then_some(Misreading::RangeAsOffset);
            draft.presumes_midnight = table.stamps.presumes_midnight();
            draft.ignored_meters = header.ignored_meters(options).collect();
            return Ok((meters, draft));
        }
    }
}

fn check_types(header: &Header, stored: &[Stored], options: &ImportOptions) -> Result<()> {
    let [start, end] = [Role::Time, Role::End].map(|role| stored.get(header.place(role)?));
    let has_two_zones = start == Some(&Stored::Zoned(false)) && options.time_zone.is_some() && !options.no_spans;
    ensure!(
        !has_two_zones || matches!(end, None | Some(Stored::Zoned(_))),
        "the ends could be in the zone of their starts or in that of --time-zone: \
         leave that flag out for the first, or save them with their zone"
    );
    for (place, stored) in stored.iter().enumerate().filter(|&(place, _)| !header.is_ignored(place)) {
        let name = header.row.cell(place);
        match stored {
            Stored::Float if header.place(Role::Key) == Some(place) => {
                bail!("the column {} has floats, which round long keys: save it as ints or text", excerpt(name))
            }
            Stored::Index if header.readings.iter().any(|it| it.place == place && it.meter.is_some()) => bail!(
                "the index {} of pandas is no meter: leave it out with --ignore '{name}', or say what it holds with --column",
                excerpt(name)
            ),
            Stored::Unreadable(what) => bail!(
                "the column {} has {what}: save it with another type, or leave it out with --ignore '{name}'",
                excerpt(name)
            ),
            _ => {}
        }
    }
    Ok(())
}

/// Whether a column's numbers are spelled as the file's author chose.
fn is_text(stored: &[Stored], place: usize) -> bool {
    stored.get(place).is_none_or(|it| it.is_spelled())
}

/// How the numbers of a column are spelled, in a file whose text has these.
fn spelled(numbers: Numbers, stored: &[Stored], place: Option<usize>) -> Numbers {
    let is_text = place.is_none_or(|place| is_text(stored, place));
    if is_text { numbers } else { Numbers { decimal: Some(Decimal::Point), ..numbers } }
}

struct RowTable<'a, 'b> {
    header: &'a Header,
    stored: &'a [Stored],
    options: &'a ImportOptions,
    meters: &'a mut Meters<'b>,
    numbers: Numbers,
    stamps: Stamps<'a>,
    days: Days,
    overlaps: Option<Overlaps>,
    qualities: Vec<(String, Quality)>,
    conversions: Vec<(String, Conversion)>,
    /// The times of day for which this row has a value.
    filled: Vec<&'a str>,
    titles: Vec<InputRow>,
}

/// A column of qualities or units has few words.
fn recalled<T: Copy>(known: &mut Vec<(String, T)>, word: &str, read: impl FnOnce() -> Result<T>) -> Result<T> {
    if let Some(&(_, meaning)) = known.iter().find(|(other, _)| other == word) {
        return Ok(meaning);
    }
    known.truncate(WORDS_KNOWN_MAX);
    read().inspect(|&meaning| known.push((word.into(), meaning)))
}

impl RowTable<'_, '_> {
    /// Stops at a row that settles more than was known.
    fn read_rows(&mut self, rows: impl Iterator<Item = InputRow>, draft: &mut Draft) -> Spelling {
        let (header, known) = (self.header, (self.numbers.decimal, self.stamps.shown));
        for row in rows {
            // Files that were joined have their titles and their header more than once.
            let is_title = self.is_title(&row);
            let is_heading = is_title || row.cells().eq(header.row.cells());
            if row.has_break() && self.lines_with_readings(&row) > usize::from(!is_heading) {
                draft.problems.add(row.line, STRAY_QUOTE);
            }
            if is_title && row.line < header.row.line && !self.options.is_title(row.line) && self.may_map_a_meter(&row)
            {
                let cause = "it may be a row or a title: move it below the header, or add --titles";
                draft.problems.add(row.line, format!("{cause} {}", row.line));
            }
            if is_heading {
                draft.titles += u64::from(is_title);
                continue;
            }
            self.stamps.begin_row(&row);
            let shown = (known.0.or_else(|| self.decimal_shown_by(&row)), self.stamps.shown);
            if shown != known {
                return shown;
            }
            if !draft.problems.are_enough()
                && let Err(problem) = self.read_row(&row, draft)
            {
                draft.problems.add(row.line, problem);
            }
        }
        known
    }

    fn is_title(&mut self, row: &InputRow) -> bool {
        // Sorting a sheet can move readings above its header.
        if self.options.is_title(row.line) || row.line < self.header.row.line && !self.looks_like_readings(row) {
            self.titles.push(row.clone());
        }
        self.titles.iter().any(|title| row.cells().eq(title.cells()))
    }

    /// Up to two. Stray quotes make one cell of all the rows between them.
    fn lines_with_readings(&mut self, row: &InputRow) -> usize {
        row.lines(self.header.separator).filter(|line| self.looks_like_row(line)).take(2).count()
    }

    /// Of a line within a row. One without a value counts too, since it may withdraw a reading.
    fn looks_like_row(&mut self, line: &InputRow) -> bool {
        let header = self.header;
        let has_time = matches!(self.stamps.read(line, &header.readings[0]), Ok(Some(_)));
        let is_gap = |cell: &str| values::is_gap(cell, "float");
        let has_gap = header.readings.iter().any(|it| it.place < line.cells().len() && is_gap(line.cell(it.place)));
        // Where the flags give any name a source, a name proves nothing.
        let needs_time = header.is_dated() && header.has(Role::Source) && self.meters.source("").is_ok();
        has_time && has_gap || (has_time || !needs_time) && self.looks_like_readings(line)
    }

    /// The meter's name and its key's cell. Where nothing else names the source, the meter's number does.
    fn meter<'a>(&self, row: &'a InputRow, column: &'a Readings) -> (&'a str, &'a str) {
        let key = self.header.cell(row, Role::Key);
        let source = self.header.place(Role::Source).map(|place| row.raw(place).unwrap_or_default());
        let is_source_fixed = || self.options.source.as_ref().is_some_and(|source| !source.contains("{}"));
        match column.meter.as_deref().or(source) {
            Some(name) => (name, key),
            None if is_source_fixed() && matching(&self.options.map, key).is_none() => ("", key),
            None => (key, ""),
        }
    }

    fn decimal_shown_by(&self, row: &InputRow) -> Option<Decimal> {
        let shown_in = |place| Decimal::shown_by(Some(row.cell(place)).filter(|_| is_text(self.stored, place))?);
        let of_value = |column: &Readings| {
            let decimal = shown_in(column.place)?;
            // A key, or the JSON of a user's type, tells nothing of the other numbers.
            let source = self.meters.source(self.meter(row, column).0).ok()?;
            values::is_quantity(source).then_some(decimal)
        };
        let of_others = || self.header.place(Role::AtMs).and_then(shown_in);
        self.header.readings.iter().find_map(of_value).or_else(of_others)
    }

    fn looks_like_readings(&mut self, row: &InputRow) -> bool {
        let header = self.header;
        header.readings.iter().filter(|column| !row.cell(column.place).is_empty()).any(|column| {
            let (cell, (name, key)) = (row.cell(column.place), self.meter(row, column));
            let is_value = titles::is_number(cell)
                || header.is_dated() && self.holds_keys(row, column)
                || ["float", "bool"].iter().any(|it| values::value(cell, it, self.numbers).is_ok());
            let is_enough =
                |stamp: Option<Stamp>| stamp.is_some() || !header.is_dated() && self.meters.knows(name, key);
            header.has(Role::Source) && self.meters.source(name).is_ok()
                || is_value && self.stamps.read(row, column).is_ok_and(is_enough)
        })
    }

    fn read_row(&mut self, row: &InputRow, draft: &mut Draft) -> Result<()> {
        let header = self.header;
        let revisions = spelled(self.numbers, self.stored, header.place(Role::Revision));
        // What the readings show of the file's numbers is no guide to its keys.
        let told = Numbers { decimal: self.options.decimal, ..self.numbers };
        let keys = spelled(told, self.stored, header.place(Role::Key));
        ensure!(
            !self.has_only_units(row),
            "this row has units, and no values: remove it, or move them into the header, as in \"value (kWh)\""
        );
        header.check(row)?;
        let revision = parsed(header.cell(row, Role::Revision), "revision", |text| revisions.whole(text))?.unwrap_or(0);
        let of_word = |word: &str| recalled(&mut self.qualities, word, || Quality::of(word, &self.options.quality));
        let quality = parsed(header.cell(row, Role::Quality), "quality", of_word)?.unwrap_or(Quality::Actual);
        self.filled.clear();
        for (reading, column) in header.readings.iter().enumerate() {
            let (name, key) = self.meter(row, column);
            if ![name.trim(), key].iter().any(|meter| self.options.wants(meter)) {
                self.check_unwanted(row, column)?;
                draft.unwanted += 1;
                continue;
            }
            self.check_named(name)?;
            let meter = self.meters.find(name, key, keys).map_err(|problem| match header.may_have_intervals(row) {
                true => anyhow!("{MAY_BE_INTERVALS}. Only if they are meters: {problem}"),
                false => problem,
            })?;
            let stamp = self.stamps.of(row, reading)?;
            if let Some(stamp) = stamp.filter(|_| !column.has_clock_again) {
                let cells = [header.cell(row, Role::Date), header.clock().map_or("", |role| header.cell(row, role))];
                self.days.follow((name, key), cells, stamp.earlier, row.line, &mut draft.problems);
            }
            let cell = row.cell(column.place);
            // A row that stops short may have been cut off.
            let may_be_empty = stamp.is_some() && (row.raw(column.place).is_some() || header.readings.len() > 1);
            ensure!(
                !cell.is_empty() || may_be_empty,
                "{} has no value: fill it in, or remove the row",
                excerpt(&meter.source.name)
            );
            let value_type = &meter.source.value_type;
            let value = if matches!(quality, Quality::Gap | Quality::Withdrawn) {
                None
            } else if meter.source.holds_keys {
                self.meters.names.mapped(meter.source, cell, spelled(told, self.stored, Some(column.place)))?
            } else if values::is_gap(cell, value_type) {
                None
            } else {
                let numbers = Numbers {
                    shift: self.shift(row, column, meter.source, draft)?,
                    ..spelled(self.numbers, self.stored, Some(column.place))
                };
                parsed(cell, "value", |text| values::value(text, value_type, numbers))?
            };
            if let Some(clock) = column.clock.as_ref().filter(|_| value.is_some()) {
                let is_first = !column.has_clock_again || !self.filled.contains(&clock.as_str());
                self.filled.push(clock);
                ensure!(
                    is_first || stamp.is_some_and(Stamp::is_in_doubt),
                    "two columns for {clock} have values, though that time came once on this day"
                );
            }
            let is_volume = value.is_some() && meter.source.merge != Some(Merge::Sum);
            if let Some((overlaps, stamp)) = self.overlaps.as_mut().zip(stamp).filter(|_| is_volume) {
                overlaps.follow(meter.number, stamp, revision, quality)?;
            }
            draft.push(meter, Said { line: row.line, stamp, revision, value, quality })?;
        }
        Ok(())
    }

    /// `--only` leaves out other meters, and no row that bears on the wanted ones.
    fn check_unwanted(&self, row: &InputRow, column: &Readings) -> Result<()> {
        let (header, (name, key)) = (self.header, self.meter(row, column));
        if column.meter.is_some() || !header.has(Role::Source) && !header.has(Role::Key) {
            return Ok(());
        }
        let is_value = |cell: &str| titles::is_number(cell) || values::is_gap(cell.trim(), "float");
        ensure!(
            row.raw(column.place).is_some_and(is_value) || !header.is_another_header(row, self.options),
            "this looks like the header of another file: import the files one by one"
        );
        let needs_key = || name.trim().is_empty() || self.meters.source(name).is_ok_and(|it| it.per.is_some());
        ensure!(
            !key.is_empty() || !needs_key(),
            "the meter is empty, so --only cannot tell whose row it is: fill it in"
        );
        Ok(())
    }

    fn has_only_units(&self, row: &InputRow) -> bool {
        self.header.readings.iter().all(|it| units::is_unit(row.cell(it.place)) && !self.holds_keys(row, it))
    }

    fn holds_keys(&self, row: &InputRow, column: &Readings) -> bool {
        self.meters.source(self.meter(row, column).0).is_ok_and(|source| source.holds_keys)
    }

    /// Without a time, nothing tells two words of a title from a meter and the name of its group.
    fn may_map_a_meter(&self, row: &InputRow) -> bool {
        let is_mapped = |column: &Readings| {
            let (name, key) = self.meter(row, column);
            let has_names = self.meters.source(name).is_ok_and(|it| it.holds_keys && it.naming.values.is_some());
            has_names && !row.cell(column.place).is_empty() && self.meters.knows(name, key)
        };
        !self.header.is_dated() && self.header.readings.iter().any(is_mapped)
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

    fn shift(&mut self, row: &InputRow, column: &Readings, source: &SignalInfo, draft: &mut Draft) -> Result<i32> {
        let (ImportOptions { unit: wanted, file_unit, .. }, has_units) = (self.options, self.header.has(Role::Unit));
        let is_number = || values::is_number(&source.value_type);
        let own = Some(self.header.cell(row, Role::Unit)).filter(|unit| !unit.is_empty()).or(column.unit.as_deref());
        let stated = match (own, &column.doubted_unit, file_unit) {
            // A column that is named as its source is in that source's unit.
            (Some(_), ..) | (_, Some(_), _) if !has_units && self.is_named_as_source(column) => return Ok(0),
            (Some(stated), ..) => stated,
            (None, None, Some(stated)) if is_number() => stated,
            (None, ..) if has_units && is_number() && !wanted.is_empty() => bail!("the unit is empty: fill it in"),
            (None, Some(unit), _) => bail!(
                "the column {} may be in {unit}: if it is, add --file-unit {unit}, \
                 and otherwise end its name with its unit, as in \"value (Wh)\"",
                excerpt(self.header.row.cell(column.place))
            ),
            (None, None, _) => return Ok(0),
        };
        let conversion = recalled(&mut self.conversions, stated, || units::conversion(stated, wanted))?;
        draft.note_quantity(source, conversion.quantity).map(|()| conversion.shift)
    }

    fn is_named_as_source(&self, column: &Readings) -> bool {
        let is_named = |name: &String| self.meters.source(name).is_ok_and(|source| source.name.contains(name));
        column.meter.as_ref().is_some_and(is_named)
    }
}
