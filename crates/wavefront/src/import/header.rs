//! Finds the header row, and with it the separator and what each column holds.

use super::excerpt;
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
    Unknown,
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
    columns: Vec<Column>,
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
            let column = is_ignored.then_some(Column::Ignored).or(Column::named(name)).unwrap_or(Column::Unknown);
            let is_time = |column| matches!(column, Column::AtMs | Column::Time);
            let is_second = columns.iter().any(|&other| other == column || is_time(other) && is_time(column));
            ensure!(
                !is_second || matches!(column, Column::Ignored | Column::Unknown | Column::Unnamed),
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

    /// The names of the columns that are left out without the user having said so.
    pub fn unknown(&self) -> Vec<String> {
        let named = self.columns.iter().zip(&self.names);
        named.filter(|(column, _)| **column == Column::Unknown).map(|(_, name)| name.trim().into()).collect()
    }

    /// Refuses a row of which something that matters may be left out.
    pub fn check(&self, row: &StringRecord) -> Result<()> {
        let has = |column| self.columns.contains(&column);
        for (place, cell) in row.iter().enumerate().filter(|(_, cell)| !cell.trim().is_empty()) {
            match self.columns.get(place) {
                None | Some(Column::Unnamed) => bail!(
                    "{} stands in a column without a name: remove it, or quote a cell that holds the separator",
                    excerpt(cell)
                ),
                Some(Column::Unknown) => ensure!(
                    has(Column::Key) && (has(Column::Time) || has(Column::AtMs)) || !cell.contains(char::is_numeric),
                    "the column {name} may hold keys or times: call it key or time, or add --ignore {name}",
                    name = excerpt(self.names[place].trim())
                ),
                Some(_) => {}
            }
        }
        Ok(())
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
