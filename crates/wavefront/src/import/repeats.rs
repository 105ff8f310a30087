//! Finds the readings that stand twice, in one file or in two. A reading is known by its source, key and time.

use super::Sheet;
use anyhow::{Result, bail};
use std::collections::HashMap;
use wavefront_graph::{SignalId, Update};

type ReadingId = (SignalId, u64, u64);

fn reading_id(update: &Update) -> Option<ReadingId> {
    Some((update.source, update.key, update.at_ms?))
}

impl Sheet<'_> {
    /// Exports that were joined may overlap, but a meter may also send the same value twice within its clock's step.
    pub fn refuse_repeats(&self) -> Result<()> {
        let id = |&row: &usize| reading_id(&self.updates[row]);
        let mut rows: Vec<_> = (0..self.updates.len()).filter(|row| id(row).is_some()).collect();
        rows.sort_by_key(id);
        for alike in rows.chunk_by(|a, b| id(a) == id(b)).filter(|alike| alike.len() > 1) {
            let mut seen = HashMap::new();
            for &row in alike {
                if let Some(first) = seen.insert(self.updates[row].value.to_string(), self.lines[row]) {
                    bail!(
                        "line {} has the same source, key, time and value as line {first}: \
                         remove the rows that stand twice, or add --all-new if each is to count",
                        self.lines[row]
                    );
                }
            }
        }
        Ok(())
    }

    /// Takes out one row for each equal one of `earlier`, and tells how many that were.
    pub fn leave_out(&mut self, earlier: &Sheet) -> Result<usize> {
        let mut unmatched: HashMap<ReadingId, Vec<usize>> = HashMap::new();
        for (row, update) in earlier.updates.iter().enumerate() {
            reading_id(update).into_iter().for_each(|id| unmatched.entry(id).or_default().push(row));
        }
        let mut kept = Vec::new();
        for (update, &line) in self.updates.iter().zip(&self.lines) {
            let Some(id) = reading_id(update) else {
                bail!("line {line} of the new file has no time, so nothing tells whether it is new");
            };
            let is_equal = |&row: &usize| earlier.updates[row].value == update.value;
            match unmatched.get_mut(&id).and_then(|rows| Some((rows.iter().position(is_equal)?, rows))) {
                Some((place, rows)) => _ = rows.swap_remove(place),
                None => kept.push((update.clone(), line)),
            }
        }
        for (update, line) in &kept {
            if let Some(&row) = reading_id(update).and_then(|id| unmatched.get(&id)?.first()) {
                bail!(
                    "its line {} has {} where line {line} of the new file has {}, for the same source, key and time. \
                     An imported row cannot be taken back: remove the new one, and write a correction",
                    earlier.lines[row],
                    earlier.updates[row].value,
                    update.value
                );
            }
        }
        let left_out = self.updates.len() - kept.len();
        (self.updates, self.lines) = kept.into_iter().unzip();
        Ok(left_out)
    }
}
