//! Files of readings: [`read`] turns one into a [`Sheet`], and [`Import`] saves each of its rows once.
//!
//! A `table` or a `nem12` file is read into a `draft`, which checks the rows against each other. A `run` finds the `record` of
//! the file's earlier runs in the `notes` of its writer, makes a `plan` of what is left, and sends that with the new record.

mod aside;
mod draft;
mod edits;
mod folds;
mod header;
mod likeness;
mod marks;
mod meters;
mod nem12;
mod notes;
mod numbers;
mod options;
mod past;
mod plan;
mod progress;
mod record;
mod run;
mod sheet;
mod spans;
mod table;
#[cfg(test)]
mod tests;
mod text;
mod times;
mod trial;
mod unfinished;
mod units;
mod values;

pub use edits::Edition;
pub use options::Options;
pub use run::{Answers, Import};
pub use sheet::Sheet;
pub use text::{decode, load};
pub use unfinished::LastLine;

use anyhow::{Result, anyhow};
use wavefront_client::SignalInfo;

const EXCERPT_CHARS_MAX: usize = 60;

/// The rows that a file means, or what is wrong with it. `signals` are in rising order.
pub fn read<'a>(text: &str, is_unfinished: bool, options: &Options, signals: &'a [SignalInfo]) -> Result<Sheet<'a>> {
    let whole = if is_unfinished { unfinished::ended(text) } else { text.len() };
    let (is_cut, text) = (whole < text.len(), &text[..whole]);
    let (mut meters, mut draft) = (meters::Meters::new(options, signals), draft::Draft::default());
    match nem12::separator(text) {
        Some(separator) => nem12::read(text, separator, options, &mut meters, &mut draft)?,
        None => table::read(text, options, &mut meters, &mut draft)?,
    }
    let mut sheet = draft.finish(options, signals)?;
    sheet.left_out.is_cut = is_cut;
    meters.check_keys().map(|()| sheet)
}

/// A cell as a message quotes it.
fn excerpt(cell: &str) -> String {
    let start: String = cell.chars().take(EXCERPT_CHARS_MAX).collect();
    format!("{start:?}{}", if start.len() < cell.len() { "…" } else { "" })
}

/// `None` for an empty cell. The parser's error goes on from "the value "x"".
fn parsed<T>(cell: &str, what: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    let text = Some(cell.trim()).filter(|text| !text.is_empty());
    text.map(parse).transpose().map_err(|problem| anyhow!("the {what} {} {problem}", excerpt(cell.trim())))
}

/// A column's name or a word, without letter case, spaces and punctuation.
fn simplified(name: &str) -> String {
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
