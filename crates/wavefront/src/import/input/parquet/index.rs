//! An index of evenly spaced numbers, which pandas stores in its metadata and not as a column.

use super::Stored;
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// One without a name only numbers the rows, and one with a column's name is a copy of that.
    pub fn of(about: &FileMetaData) -> Option<Self> {
        let text = about.key_value_metadata()?.iter().find(|it| it.key == "pandas")?.value.as_ref()?;
        let index =
            Self::deserialize(&serde_json::from_str::<serde_json::Value>(text).ok()?["index_columns"][0]).ok()?;
        about.schema_descr().columns().iter().all(|column| column.name() != index.name).then_some(index)
    }

    /// Arrow keeps the metadata of a table that it cuts or filters.
    pub fn stored(&self, rows: i64) -> Stored {
        let is_within = |row| (i128::from(self.stop) - self.at(row)).signum() == i128::from(self.step).signum();
        match rows.try_into() {
            Ok(rows) if (rows == 0 || is_within(rows - 1)) && !is_within(rows) => Stored::Index,
            _ => Stored::Unreadable("an index of pandas that does not fit the rows"),
        }
    }

    pub fn at(&self, row: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row)
    }
}
