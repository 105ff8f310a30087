//! Files of readings: a [`Reader`] turns one into a [`Sheet`], and [`Import`] saves each of its rows once.
//!
//! The `input` of a `table` or a `nem12` file is read into a `draft`, which checks the rows against each other, and `sort`s them
//! on disk. A `run` finds the `record` of the file's earlier runs in the `notes` of its writer, makes a `plan` of what is left, and
//! `pack`s that into batches, each with the new record.

mod agenda;
#[cfg(test)]
mod ambiguity_tests;
mod aside;
mod clocks;
mod dashes;
mod doubts;
mod draft;
mod edits;
mod entry;
#[cfg(test)]
mod flag_tests;
mod folds;
mod gaps;
mod header;
mod idle;
mod input;
mod lengths;
mod likeness;
mod marks;
mod meters;
mod midnights;
mod misread;
#[cfg(test)]
mod misread_tests;
mod names;
mod nem12;
mod newest;
mod notes;
mod numbers;
mod options;
mod pack;
mod past;
mod plan;
mod problems;
mod progress;
mod record;
mod row;
mod run;
mod sheet;
mod sift;
mod sketch;
mod sort;
mod spans;
mod stamps;
mod table;
#[cfg(test)]
mod tests;
mod times;
mod titles;
mod trial;
mod unfinished;
mod units;
mod values;

pub use edits::Edition;
pub use input::{Content, Input};
pub use names::SavedNames;
pub use options::ImportOptions;
pub use run::{Answers, Import};
pub use sheet::Sheet;
pub use unfinished::LastLine;

use anyhow::{Result, anyhow};
use input::Int96;
use misread::Misreading;
use wavefront_client::SignalInfo;

const EXCERPT_CHARS_MAX: usize = 60;

pub struct Reader<'a, 's> {
    pub input: &'a Input,
    pub options: &'a ImportOptions,
    /// In rising order.
    pub signals: &'s [SignalInfo],
    pub saved_names: &'a SavedNames,
    /// Each time gets a wave of its own.
    pub is_played: bool,
    /// It is told which share of the file is read.
    pub progress: &'a mut dyn FnMut(f64),
}

impl<'a, 's: 'a> Reader<'a, 's> {
    /// The rows that a file means, or what is wrong with it.
    pub fn read(mut self) -> Result<Sheet<'s>> {
        let heads = self.input.heads();
        let (meters, draft) = match nem12::separator(&heads) {
            Some(separator) => nem12::read(&mut self, &heads, separator)?,
            None => table::read(&mut self, &heads)?,
        };
        let has_keys = meters.check_keys().and_then(|()| meters.check_flags());
        let names = meters.into_names();
        let mut sheet = Sheet { names, ..draft.finish(self.signals)? };
        sheet.misreading = sheet.misreading.or(self.misreading());
        has_keys.map(|()| sheet)
    }

    fn misreading(&self) -> Option<Misreading> {
        match self.input.int96() {
            Some(Int96::OfPandas) => Some(Misreading::UtcAsLocal),
            Some(Int96::Local) if self.options.time_zone.is_some() => Some(Misreading::LocalAsUtc),
            _ => self.options.created.map(|_| Misreading::NoRevision),
        }
    }

    fn begin(&self) -> (meters::Meters<'a>, draft::Draft<'a>) {
        (
            meters::Meters::new(self.options, self.signals, self.saved_names),
            draft::Draft::new(self.options, self.is_played),
        )
    }
}

/// A cell as a message quotes it.
fn excerpt(cell: &str) -> String {
    let start: String = cell.chars().take(EXCERPT_CHARS_MAX).collect();
    format!("{start:?}{}", if start.len() < cell.len() { "…" } else { "" })
}

/// `None` for an empty cell. The parser's error goes on from "the value "x"".
#[inline]
fn parsed<T>(cell: &str, what: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    let cell = input::trimmed(cell);
    let text = Some(cell).filter(|text| !text.is_empty());
    text.map(parse).transpose().map_err(|problem| anyhow!("the {what} {} {problem}", excerpt(cell)))
}

/// A column's name or a word, without letter case, spaces and punctuation.
fn simplified(name: &str) -> String {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
