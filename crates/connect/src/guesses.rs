//! Takes back the readings that only their spacing had dated, once a later time shows that it misled.

use crate::folds::Folds;
use crate::message::Message;
use crate::row::{Row, Rows, Untyped, numbered, stream};
use anyhow::anyhow;
use serde_json::json;
use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

/// About 200 MB.
const ROWS_MAX: usize = 1 << 20;

/// By meter, the rows of earlier messages whose times could still be belied.
#[derive(Default)]
pub struct Guessed {
    rows: HashMap<u64, Vec<Row>>,
    count: usize,
}

impl Guessed {
    fn push(&mut self, meter: u64, row: &Row) {
        if self.count < ROWS_MAX {
            self.rows.entry(meter).or_default().push(row.clone());
            self.count += 1;
        }
    }

    fn take(&mut self, meter: u64) -> Vec<Row> {
        let rows = self.rows.remove(&meter).unwrap_or_default();
        self.count -= rows.len();
        rows
    }
}

/// Leaves this message's belied times open, and adds up to `room` withdrawals for those of earlier ones.
pub fn take_back(
    read: &mut Rows,
    message: &Message,
    belied: &HashMap<u64, RangeInclusive<u64>>,
    guessed: &mut Guessed,
    room: usize,
) {
    let (mut seen, mut withdrawals) = (HashSet::new(), Vec::new());
    for row in read.rows.iter_mut().take_while(|_| !belied.is_empty()) {
        let meter = stream(message, row.route, &row.source, row.key);
        let Some((times, date)) = belied.get(&meter).zip(row.date.as_mut()) else { continue };
        let is_belied = |at_ms: Option<u64>| at_ms.is_some_and(|at_ms| times.contains(&at_ms));
        if seen.insert(meter) && date.at_ms.is_none_or(|at_ms| at_ms > *times.start()) {
            let earlier = guessed.take(meter).into_iter().filter(|it| is_belied(at_ms(it)));
            let earlier = Vec::from_iter(earlier.take(room - withdrawals.len()));
            let cause = anyhow!(
                "its meter has skipped or resent the hour that the clocks showed twice, so its earlier readings of that \
                 hour may be dated an hour off. These are withdrawn, until you send them with their right times: {}",
                serde_json::Value::from_iter(earlier.iter().map(as_json))
            );
            read.causes.push(numbered(row.number, cause));
            withdrawals.extend(earlier.into_iter().map(|it| Row {
                number: row.number,
                value: Untyped::TakenBack,
                ..it
            }));
        }
        if is_belied(date.at_ms) {
            (date.at_ms, date.until_ms) = (None, None);
        }
    }
    read.rows.append(&mut withdrawals);
}

/// Keeps the rows that are dated by a guess, until their meters have got past it.
pub fn keep<'a>(local_rows: impl Iterator<Item = &'a Row>, message: &Message, folds: &mut Folds) {
    if !folds.has_guessed() {
        return;
    }
    for row in local_rows {
        let meter = stream(message, row.route, &row.source, row.key);
        match folds.guessed_from_ms(meter) {
            None => drop(folds.guessed.take(meter)),
            from_ms if from_ms <= at_ms(row) => folds.guessed.push(meter, row),
            Some(_) => {}
        }
    }
}

fn at_ms(row: &Row) -> Option<u64> {
    row.date?.at_ms
}

fn as_json(row: &Row) -> serde_json::Value {
    json!({"source": row.source, "key": row.key, "value": row.value.json("").ok(), "at_ms": at_ms(row)})
}
