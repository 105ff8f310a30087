//! Keeps rows of readings from passing for titles.

use super::input::{Head, InputRow};
use anyhow::{Result, bail};
use wavefront_client::SignalInfo;

/// Such as its meter and its unit. A title that describes an export has more.
const READINGS_WORDS_MAX: usize = 2;

/// Refuses titles that are a table themselves, whatever its separator and its columns.
/// One row of figures may well be a title, if it tells the account and the period.
pub fn check(heads: &[Head], signals: &[SignalInfo], is_dated: bool, is_title: impl Fn(u64) -> bool) -> Result<()> {
    for Head { rows, .. } in heads {
        let figures = Vec::from_iter(rows.iter().filter(|row| is_title(row.line) && has_figures(row)));
        if let Some([first, _]) = figures.windows(2).find(|pair| are_alike(pair[0], pair[1])) {
            return refuse(first.line);
        }
        if let Some([_, row]) =
            rows.windows(2).find(|pair| is_title(pair[1].line) && is_table(&pair[0], &pair[1], signals, is_dated))
        {
            return refuse(row.line);
        }
    }
    Ok(())
}

/// Whether they are names above one reading. That names a source, or has one date, a time of day, or a number behind its dates.
/// A title has an account's number before its period. Above rows without times, any number may be a reading.
fn is_table(names: &InputRow, row: &InputRow, signals: &[SignalInfo], has_dated_rows: bool) -> bool {
    let is_name = |cell: &str| cell.starts_with(char::is_alphabetic);
    let is_dated = |cell: &&str| {
        let parts = cell.split([' ', 'T']).take(1).flat_map(|date| date.split(['-', '/', '.']));
        let lengths = Vec::from_iter(parts.map(str::len));
        cell.starts_with(|c: char| c.is_ascii_digit())
            && matches!(lengths[..], [4, 1..=3, 1..=2] | [1..=2, 1..=3, 2 | 4])
    };
    let dates = Vec::from_iter(row.cells().filter(is_dated));
    let is_source = |cell: &str| signals.iter().any(|signal| signal.merge.is_some() && signal.name == cell);
    let has_time = has_figures(row) && (dates.len() == 1 || dates.iter().any(|date| date.contains(':')));
    let has_source = || row.cells().any(is_number) && row.cells().any(|cell| !is_number(cell) && is_source(cell));
    let is_terse = row.cells().filter(|cell| is_name(cell)).count() <= READINGS_WORDS_MAX;
    let has_value = is_terse && row.cells().skip_while(|cell| has_dated_rows && !is_dated(cell)).any(is_number);
    (has_time || has_value || has_source())
        && row.cells().enumerate().all(|(place, cell)| cell.is_empty() || is_name(names.cell(place)))
}

/// No column of a table has both a number and a date.
fn are_alike(one: &InputRow, other: &InputRow) -> bool {
    let is_date = |cell: &str| {
        cell.len() == "2027-01-05".len() && cell.split(['-', '/', '.']).filter(|part| is_number(part)).count() == 3
    };
    let differ = |(one, other)| is_number(one) && is_date(other) || is_date(one) && is_number(other);
    one.cells().len() == other.cells().len() && !one.cells().zip(other.cells()).any(differ)
}

pub fn refuse(line: u64) -> Result<()> {
    bail!(
        "line {line} seems to have readings, but stands above a header that does not fit them: \
         import joined files one by one, or add --titles {line} if it is a title"
    )
}

/// Whether it has a number, and a date or another number.
pub fn has_figures(row: &InputRow) -> bool {
    let is_figure = |cell: &&str| is_number(cell) || cell.starts_with(|c: char| c.is_ascii_digit());
    row.cells().any(is_number) && row.cells().filter(is_figure).count() > 1
}

/// In any spelling.
pub fn is_number(cell: &str) -> bool {
    cell.replacen(',', ".", 1).parse().is_ok_and(f64::is_finite)
}
