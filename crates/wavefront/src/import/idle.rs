//! Refuses a flag that has no effect, since whoever gave it expects other readings than the file would give.
//!
//! It goes by the file's columns and not by its rows, so that a command which takes one export takes the next too.

use super::header::{Header, Role, means_any};
use super::input::{Head, Stored};
use super::{ImportOptions, excerpt, units};
use anyhow::{Result, bail, ensure};

/// Each flag comes with whether it was given.
fn refuse(flags: &[(&str, bool)], cause: &str) -> Result<()> {
    let Some((flag, _)) = flags.iter().find(|(_, is_given)| *is_given) else { return Ok(()) };
    bail!("{flag} has no effect, since {cause}: leave it out")
}

pub fn check_nem12(options: &ImportOptions) -> Result<()> {
    units::check_distinct(&options.unit)?;
    let flags = [
        ("--column", !options.column.is_empty()),
        ("--ignore", !options.ignore.is_empty()),
        ("--quality", !options.quality.is_empty()),
        ("--date-order", options.date_order.is_some()),
        ("--interval-end", options.interval_end.is_some()),
        ("--hours-from-midnight", options.hours_from_midnight),
    ];
    refuse(&flags, "NEM12 has its own records, qualities and intervals")
}

/// A file of text has no `stored` types.
pub fn check_table(options: &ImportOptions, header: &Header, stored: &[Stored], heads: &[Head]) -> Result<()> {
    refuse(&[("--created", options.created.is_some())], "this is no NEM12 file")?;
    if !stored.is_empty() {
        let flags = [("--encoding", options.encoding != encoding_rs::UTF_8), ("--titles", options.titles.is_some())];
        refuse(&flags, "this is a Parquet file")?;
    }
    let mut numbers = header.readings.iter().map(|it| it.place).chain(header.place(Role::AtMs));
    if !numbers.any(|place| stored.get(place).is_none_or(|it| it.is_spelled())) {
        refuse(&[("--decimal", options.decimal.is_some())], "the values are stored as numbers")?;
    }
    if !header.has(Role::Quality) {
        refuse(&[("--quality", !options.quality.is_empty())], "no column holds qualities")?;
    }
    if !header.has(Role::Source) && !header.has(Role::Key) && header.readings[0].meter.is_none() {
        refuse(&[("--hash-keys", options.hash_keys.is_some())], "the file names no meter")?;
    }
    // Cells behind the last column have no name either.
    for told in options.ignore.iter().filter(|told| !told.is_empty()) {
        let is_idle = !means_any(told, &header.row);
        refuse(&[("--ignore", is_idle)], &format!("the header has no column {}", excerpt(told)))?;
    }
    check_times(options, header, stored)?;
    check_units(options, header, heads)
}

fn check_times(options: &ImportOptions, header: &Header, stored: &[Stored]) -> Result<()> {
    let of_clocks = [
        ("--date-order", options.date_order.is_some()),
        ("--hours-from-midnight", options.hours_from_midnight),
        // Days and months are as long as the zone makes them.
        ("--time-zone", options.time_zone.is_some() && options.interval_end.is_none()),
    ];
    let is_absolute =
        |place| header.place(Role::AtMs) == Some(place) || matches!(stored.get(place), Some(Stored::Zoned(_)));
    if header.is_dated() {
        let flags = if header.times().all(is_absolute) { &of_clocks[..] } else { &[] };
        return refuse(flags, "the file stores its times as moments, and not as a clock showed them");
    }
    let of_intervals = [
        ("--interval-end", options.interval_end.is_some()),
        ("--no-spans", options.no_spans),
        ("--withdraw-gaps", options.withdraw_gaps),
    ];
    refuse(&[of_clocks, of_intervals].concat(), "no column holds times")
}

fn check_units(options: &ImportOptions, header: &Header, heads: &[Head]) -> Result<()> {
    units::check_distinct(&options.unit)?;
    if header.has(Role::Unit) || options.unit.is_empty() {
        return Ok(());
    }
    if options.file_unit.is_some() {
        let are_stated = header.readings.iter().all(|column| column.unit.is_some());
        return refuse(&[("--file-unit", are_stated)], "the header states the values' unit");
    }
    let rows = heads.iter().filter(|head| head.separator == header.separator).flat_map(|head| &head.rows);
    let titles = rows.filter(|row| row.line < header.row.line).flat_map(|row| row.cells());
    let mut texts = header.readings.iter().map(|column| header.row.cell(column.place)).chain(titles);
    ensure!(
        header.readings.iter().any(|column| column.unit.is_some() || column.doubted_unit.is_some())
            || texts.any(|text| units::mentions(text, &options.unit)),
        "--unit has no effect, since no column states the values' unit: \
         say which they have with --file-unit UNIT, or leave out --unit if they need no conversion"
    );
    Ok(())
}
