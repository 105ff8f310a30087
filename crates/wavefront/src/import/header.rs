//! Finds the header row, and with it the separator and what each column holds.

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};

const SEPARATORS: [u8; 4] = *b",;\t|";
const TITLE_ROWS_MAX: usize = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Source,
    Value,
    Key,
    AtMs,
    Time,
    Ignored,
    Unnamed,
}

impl Column {
    fn named(name: &str) -> Option<Self> {
        Some(match simplified(name).as_str() {
            "source" => Self::Source,
            "value" => Self::Value,
            "key" => Self::Key,
            "atms" => Self::AtMs,
            "time" | "at" | "timestamp" | "datetime" | "date" => Self::Time,
            "" => Self::Unnamed,
            _ => return None,
        })
    }
}

fn simplified(name: &str) -> String {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

pub struct Header {
    pub separator: u8,
    /// How many rows stand above it.
    pub title_rows: usize,
    pub columns: Vec<Column>,
    names: StringRecord,
}

impl Header {
    pub fn find(text: &str, ignored: &[String]) -> Result<Self> {
        let is_header = |row: &StringRecord| {
            [Column::Source, Column::Value]
                .iter()
                .all(|&wanted| row.iter().any(|name| Column::named(name) == Some(wanted)))
        };
        let search = |separator| {
            let mut rows = rows(text, separator).into_records().map_while(Result::ok).take(TITLE_ROWS_MAX).enumerate();
            rows.find(|(_, row)| is_header(row)).map(|(title_rows, names)| (separator, title_rows, names))
        };
        let (separator, title_rows, names) = SEPARATORS.into_iter().find_map(search).context(
            "there is no header: begin with a row that names the columns, such as source,value or source,key,value,time",
        )?;

        let mut columns = Vec::new();
        for name in names.iter().map(str::trim) {
            let is_ignored = ignored.iter().any(|ignored| simplified(ignored) == simplified(name));
            let Some(column) = is_ignored.then_some(Column::Ignored).or(Column::named(name)) else {
                bail!(
                    "the column {name:?} is none of source, key, value, time and at_ms: rename it, or add --ignore {name:?}"
                );
            };
            let is_time = |column| matches!(column, Column::AtMs | Column::Time);
            let is_second = columns.iter().any(|&other| other == column || is_time(other) && is_time(column));
            ensure!(
                !is_second || matches!(column, Column::Ignored | Column::Unnamed),
                "the column {name:?} means the same as an earlier one: keep one of them, with date and time in one cell"
            );
            columns.push(column);
        }
        Ok(Self { separator, title_rows, columns, names })
    }

    /// Files that were joined have it more than once.
    pub fn is_repeated_by(&self, row: &StringRecord) -> bool {
        row.iter().map(|cell| cell.trim_start_matches('\u{feff}')).eq(&self.names)
    }

    /// The row's cell in this column, which is empty if there is none.
    pub fn cell<'a>(&self, row: &'a StringRecord, column: Column) -> &'a str {
        let place = self.columns.iter().position(|&other| other == column);
        place.and_then(|place| row.get(place)).unwrap_or_default()
    }
}

pub fn rows(text: &str, separator: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}
