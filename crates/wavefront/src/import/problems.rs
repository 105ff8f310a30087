//! The rows for which a file is refused.

use anyhow::{Result, ensure};

const SHOWN_MAX: usize = 5;
/// Once so many are refused, the rest of a file need not be read.
const COUNTED_MAX: u64 = 10_000;

#[derive(Default)]
pub struct Problems {
    /// The first few that differ, each with its first line.
    shown: Vec<(u64, String)>,
    rows: u64,
}

impl Problems {
    pub fn add(&mut self, line: u64, problem: impl ToString) {
        self.add_rows(1, line, problem);
    }

    pub fn add_rows(&mut self, count: u64, first_line: u64, problem: impl ToString) {
        self.rows += count;
        let (problem, has_room) = (problem.to_string(), self.shown.len() < SHOWN_MAX);
        match self.shown.iter_mut().find(|(_, other)| *other == problem) {
            Some((line, _)) => *line = first_line.min(*line),
            None => self.shown.extend(has_room.then_some((first_line, problem))),
        }
    }

    pub fn are_enough(&self) -> bool {
        self.rows >= COUNTED_MAX
    }

    pub fn check(&self) -> Result<()> {
        let shown: String = self.shown.iter().map(|(line, problem)| format!("\n  line {line}: {problem}")).collect();
        let rows = if self.rows == 1 { "row" } else { "rows" };
        let at_least = if self.are_enough() { "at least " } else { "" };
        ensure!(self.rows == 0, "{at_least}{} {rows} cannot be read{shown}", self.rows);
        Ok(())
    }
}
