//! An index of evenly spaced numbers, which pandas stores in its metadata and not as a column.

use crate::import::excerpt;
use anyhow::{Result, ensure};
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
    /// One without a name only numbers the rows.
    pub fn of(about: &FileMetaData) -> Result<Option<Self>> {
        let text =
            about.key_value_metadata().and_then(|pairs| pairs.iter().find(|it| it.key == "pandas")?.value.as_ref());
        let pandas: serde_json::Value = text.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default();
        let Ok(index) = Self::deserialize(&pandas["index_columns"][0]) else { return Ok(None) };
        let rows = about.num_rows().try_into().unwrap_or(0);
        let is_within = |row| (i128::from(index.stop) - index.at(row)).signum() == i128::from(index.step).signum();
        ensure!(
            (rows == 0 || is_within(rows - 1)) && !is_within(rows),
            "the index {} of pandas does not fit the rows: save the file again after reset_index()",
            excerpt(&index.name)
        );
        Ok(Some(index))
    }

    pub fn at(&self, row: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row)
    }
}
