//! The columns of a series, which are the same in every format.

use anyhow::Result;
use serde::Deserialize;
use serde_json::value::RawValue;
use wavefront_client::{AnyKey, KeyName, SeriesRow, SignalInfo};
use wavefront_graph::Value;

#[derive(Clone, Copy, PartialEq)]
pub enum Type {
    Natural,
    Time,
    Int,
    Float,
    Bool,
    Text,
}

pub enum Cell<'a> {
    Key(&'a AnyKey),
    Time(u64),
    Value(&'a Value),
    Text(&'a str),
    Empty,
}

pub struct SeriesTable {
    pub columns: Vec<(&'static str, Type)>,
    has_keys: bool,
    has_details: bool,
    has_estimates: bool,
    /// Its values are keys, some of which have names.
    is_mapping: bool,
}

/// What an `invoice` states besides its amount.
#[derive(Default, Deserialize)]
struct Details<'a> {
    difference: Option<serde_json::Value>,
    complete: Option<bool>,
    missing_ms: Option<i64>,
    estimated_ms: Option<i64>,
    #[serde(borrow)]
    lines: Option<&'a RawValue>,
}

impl SeriesTable {
    /// The type of a `total_by_key` does not say whether it grows by ints or by floats. Its `rows` do.
    /// They also have an estimate if any later ones do.
    pub fn of(signal: &SignalInfo, has_keys: bool, rows: &[SeriesRow]) -> Self {
        let name = match signal.value_type.as_str() {
            name if name != "keyed" || signal.is_source => name,
            _ if rows.iter().any(|row| matches!(row.value, Value::Float(_))) => "float",
            _ => "int",
        };
        let (number, of_ints) = name.strip_prefix("float_").map_or((Type::Int, name), |rest| (Type::Float, rest));
        let has_details = !signal.is_source && of_ints == "itemized_statement";
        let (has_names, is_mapping) = (signal.naming.keys.is_some(), signal.naming.values.is_some());
        let has_keys = has_keys || rows.iter().any(|row| row.key().is_some());
        let mut columns =
            Vec::from_iter(has_keys.then_some(("key", if has_names { Type::Text } else { Type::Natural })));
        if has_details || !signal.is_source && of_ints == "statement" {
            columns.extend([("start", Type::Time), ("end", Type::Time), ("amount", number), ("revision", Type::Int)]);
        } else {
            let standard = [("int", Type::Int), ("float", Type::Float), ("bool", Type::Bool)];
            let value = standard.into_iter().find(|&(own, _)| own == name).map_or(Type::Text, |(_, found)| found);
            columns.extend([("time", Type::Time), ("value", if is_mapping { Type::Text } else { value })]);
        }
        if has_details {
            columns.extend([("difference", number), ("complete", Type::Bool), ("lines", Type::Text)]);
            columns.extend([("missing_ms", Type::Int), ("estimated_ms", Type::Int)]);
        }
        let has_estimates = has_estimate(rows);
        if has_estimates {
            columns.extend([("end", Type::Time), ("quality", Type::Text)]);
        }
        Self { columns, has_keys, has_details, has_estimates, is_mapping }
    }

    /// One for each column.
    pub fn cells(&self, key: &AnyKey, row: &SeriesRow, mut each: impl FnMut(Cell) -> Result<()>) -> Result<()> {
        let SeriesRow { at_ms, value, statement, details } = row;
        let (end, revision) = statement.map(|(end_ms, revision)| (end_ms, Value::Int(revision as i64))).unzip();
        let own_key = row.key().map(AnyKey::Number);
        let key = own_key.as_ref().unwrap_or(key);
        let (key, revision) = (self.has_keys.then_some(Cell::Key(key)), revision.as_ref().map(Cell::Value));
        let name = self.is_mapping.then(|| KeyName::of_value(value)).flatten().map(AnyKey::Name);
        let value = name.as_ref().map_or(Cell::Value(value), Cell::Key);
        let cells = [key, Some(Cell::Time(*at_ms)), end.map(Cell::Time), Some(value), revision];
        cells.into_iter().flatten().try_for_each(&mut each)?;
        if self.has_estimates {
            let estimate = row.estimate();
            each(estimate.and_then(|it| it.until_ms).map_or(Cell::Empty, Cell::Time))?;
            each(Cell::Text(if estimate.is_some() { "estimated" } else { "actual" }))?;
        }
        if !self.has_details {
            return Ok(());
        }
        let details: Details = details.as_deref().map(serde_json::from_str).transpose()?.unwrap_or_default();
        let values = [details.difference.as_ref().map(Value::from_json), details.complete.map(Value::Bool)];
        values.iter().try_for_each(|value| each(value.as_ref().map_or(Cell::Empty, Cell::Value)))?;
        each(details.lines.map_or(Cell::Empty, |lines| Cell::Text(lines.get())))?;
        let counts = [details.missing_ms, details.estimated_ms].map(|ms| ms.map(Value::Int));
        counts.iter().try_for_each(|value| each(value.as_ref().map_or(Cell::Empty, Cell::Value)))
    }
}

pub fn has_estimate(rows: &[SeriesRow]) -> bool {
    rows.iter().any(|row| row.estimate().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_by_key_grows_by_numbers() {
        let (id, name, value_type) = (wavefront_graph::SignalId(0), "used".into(), "keyed".into());
        let signal = SignalInfo {
            id,
            name,
            value_type,
            is_source: false,
            merge: None,
            per: None,
            is_mapping: None,
            born_in: 0,
            naming: Default::default(),
            keeps_names: false,
            holds_keys: false,
            is_price: false,
            version: 0,
            takes_estimates: false,
        };
        for (value, expected) in [(Value::Int(5), Type::Int), (Value::Float(0.5), Type::Float)] {
            let table =
                SeriesTable::of(&signal, false, &[SeriesRow { at_ms: 0, value, statement: None, details: None }]);
            assert!(table.columns[1] == ("value", expected));
        }
    }
}
