//! A series as CSV.

use super::table::{Cell, SeriesTable};
use super::{Printer, time};
use anyhow::Result;
use rustc_hash::FxHashMap;
use std::io::Write;
use wavefront_client::{AnyKey, SeriesRow};
use wavefront_graph::Value;

/// A spreadsheet shows a larger number as `1.23457E+11`, and saves it so.
const BARE_KEY_MAX: u64 = 99_999_999_999;
const TIMES_KNOWN_MAX: usize = 1 << 17;

/// Quotes alone do not keep a spreadsheet from taking a cell for a number, a date or a formula, and a tab does.
/// Programs that expect a number skip the tab.
pub fn key_cell(key: &AnyKey, is_bare: bool) -> String {
    let mut cell = String::new();
    put_key(key, is_bare, &mut cell);
    cell
}

fn put_key(key: &AnyKey, is_bare: bool, line: &mut String) {
    match key {
        AnyKey::Number(key) if *key > BARE_KEY_MAX && !is_bare => {
            line.extend(["\"\t", itoa::Buffer::new().format(*key), "\""])
        }
        AnyKey::Number(key) => *line += itoa::Buffer::new().format(*key),
        AnyKey::Name(name) => {
            let tab = if is_bare || name.as_str().starts_with(char::is_alphabetic) { "" } else { "\t" };
            line.extend(["\"", tab, &name.as_str().replace('"', "\"\""), "\""]);
        }
    }
}

pub struct Csv<W> {
    out: W,
    table: SeriesTable,
    has_bare_keys: bool,
    /// Keys share their times.
    times: FxHashMap<u64, String>,
    line: String,
}

impl<W: Write> Csv<W> {
    pub fn new(mut out: W, table: SeriesTable, has_bare_keys: bool) -> Result<Self> {
        writeln!(out, "{}", Vec::from_iter(table.columns.iter().map(|&(name, _)| name)).join(","))?;
        Ok(Self { out, table, has_bare_keys, times: FxHashMap::default(), line: String::new() })
    }
}

impl<W: Write> Printer for Csv<W> {
    fn print(&mut self, key: &AnyKey, rows: &[SeriesRow]) -> Result<()> {
        let Self { out, table, has_bare_keys, times, line } = self;
        let quoted = |text: &str| format!("\"{}\"", text.replace('"', "\"\""));
        if times.len() > TIMES_KNOWN_MAX {
            times.clear();
        }
        for row in rows {
            line.clear();
            table.cells(key, row, |cell| {
                match cell {
                    Cell::Key(key) => put_key(key, *has_bare_keys, line),
                    Cell::Time(ms) => line.push_str(times.entry(ms).or_insert_with(|| time(ms))),
                    Cell::Value(&Value::Int(int)) => *line += itoa::Buffer::new().format(int),
                    Cell::Value(value @ (Value::Float(_) | Value::Bool(_))) => *line += &value.to_string(),
                    Cell::Value(value) => *line += &quoted(&value.to_string()),
                    Cell::Text(text) => *line += &quoted(text),
                    Cell::Empty => {}
                }
                line.push(',');
                Ok(())
            })?;
            line.pop();
            line.push('\n');
            out.write_all(line.as_bytes())?;
        }
        Ok(())
    }
}
