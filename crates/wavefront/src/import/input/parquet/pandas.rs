//! What pandas says in a file's metadata: zones, and the levels of its index that are evenly spaced numbers and have no column.

use super::Stored;
use parquet::file::metadata::FileMetaData;
use serde_json::Value;

/// It is `Null` if another program wrote the file.
pub struct Pandas(Value);

impl Pandas {
    pub fn of(about: &FileMetaData) -> Self {
        let pair = about.key_value_metadata().into_iter().flatten().find(|it| it.key == "pandas");
        Self(pair.and_then(|it| serde_json::from_str(it.value.as_ref()?).ok()).unwrap_or_default())
    }

    pub fn has_zone(&self, column: &str) -> bool {
        let mut columns = self.0["columns"].as_array().into_iter().flatten();
        columns.any(|it| (it["field_name"] == column || it["name"] == column) && it["metadata"]["timezone"].is_string())
    }

    /// A sole level without a name only numbers the rows, and one with a column's name is a copy of that.
    pub fn ranges(&self, about: &FileMetaData) -> Vec<RangeIndex> {
        let levels = self.0["index_columns"].as_array().map_or(&[][..], |it| it);
        let range = |(place, level): (usize, &Value)| {
            let name = match &level["name"] {
                Value::Null => (levels.len() > 1).then(|| format!("__index_level_{place}__"))?,
                Value::String(name) => name.clone(),
                other => other.to_string(),
            };
            let [start, stop, step] = ["start", "stop", "step"].map(|part| level[part].as_i64());
            let is_copy = about.schema_descr().columns().iter().any(|column| column.name() == name);
            Some(RangeIndex { name, start: start?, stop: stop?, step: step? }).filter(|_| !is_copy)
        };
        levels.iter().enumerate().filter_map(range).collect()
    }
}

pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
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
