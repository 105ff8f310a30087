//! The rows of a series, in columns.

use crate::KeyRows;
use wavefront_graph::{SeriesRow, Value};

impl KeyRows {
    pub fn pack(key: u64, rows: &[SeriesRow]) -> Self {
        let int = |row: &SeriesRow| if let Value::Int(int) = row.value { Some(int) } else { None };
        let ints = rows.iter().map(int).collect::<Option<Vec<_>>>();
        let values = rows.iter().take_while(|_| ints.is_none()).map(|row| (&row.value).into()).collect();
        let (end_ms, revisions) = rows.iter().filter_map(|row| row.statement).unzip();
        let at_ms = rows.iter().map(|row| row.at_ms).collect();
        let detailed = if rows.iter().any(|row| row.details.is_some()) { rows } else { &[] };
        let details = detailed.iter().map(|row| row.details.as_deref().unwrap_or_default().into()).collect();
        Self { key, at_ms, ints: ints.unwrap_or_default(), values, end_ms, revisions, details }
    }

    /// `None` if its columns differ in length.
    pub fn unpack(&self) -> Option<Vec<SeriesRow>> {
        let (len, statements) = (self.at_ms.len(), [self.end_ms.len(), self.revisions.len()]);
        let has_values = [[len, 0], [0, len]].contains(&[self.ints.len(), self.values.len()]);
        (has_values && [[0, 0], [len, len]].contains(&statements) && [0, len].contains(&self.details.len()))
            .then_some(())?;
        let values = self.ints.iter().map(|&int| Value::Int(int)).chain(self.values.iter().map(Value::from));
        let mut statements = self.end_ms.iter().copied().zip(self.revisions.iter().copied());
        let mut details = self.details.iter().map(|text| (!text.is_empty()).then(|| text.as_str().into()));
        let row = |(&at_ms, value)| SeriesRow {
            at_ms,
            value,
            statement: statements.next(),
            details: details.next().flatten(),
        };
        Some(self.at_ms.iter().zip(values).map(row).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use prost::Message;

    #[test]
    fn rows_come_back_as_they_were_and_damage_causes_no_panic() {
        for (last, statement) in [(Value::Int(-1), None), (Value::Error("no".into()), Some((9, 0)))] {
            let rows = [(Value::Int(5), statement.map(|_| "{}".into())), (last, None)]
                .map(|(value, details)| SeriesRow { at_ms: 7, value, statement, details });
            let packed = KeyRows::pack(3, &rows);
            assert_eq!(packed.unpack().unwrap(), rows);
            for (place, byte) in (0..packed.encoded_len()).flat_map(|place| (0..=u8::MAX).map(move |it| (place, it))) {
                let mut bytes = packed.encode_to_vec();
                bytes[place] = byte;
                let Ok(damaged) = KeyRows::decode(&bytes[..]) else { continue };
                assert!(damaged.unpack().is_none_or(|rows| rows.len() == damaged.at_ms.len()));
            }
        }
    }
}
