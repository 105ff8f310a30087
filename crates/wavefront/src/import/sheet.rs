//! Turns a CSV file into updates, or names what is wrong with it.

use super::excerpt;
use super::header::{Column, Header, rows};
use super::numbers::{Decimal, Numbers};
use super::times::{DateOrder, Times};
use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::StringRecord;
use encoding_rs::Encoding;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use std::collections::HashMap;
use wavefront_client::SignalInfo;
use wavefront_graph::{Update, Value};

/// The whole file is checked, and held in memory, before any of it is sent.
pub const FILE_BYTES_MAX: u64 = 512 << 20;
const PROBLEMS_SHOWN_MAX: usize = 5;

/// What a file may leave in doubt.
#[derive(clap::Args)]
pub struct Spelling {
    /// The zone of times that have no offset, such as Europe/Oslo or UTC
    #[arg(long, value_name = "ZONE", value_parser = |name: &str| TimeZoneDatabase::bundled().get(name))]
    time_zone: Option<TimeZone>,
    /// How to read 05/01/2027, if no other date of the file settles it
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// How to read 1.234, if no other number of the file settles it
    #[arg(long, value_name = "MARK")]
    decimal: Option<Decimal>,
    /// The encoding of a file without a byte-order mark, such as windows-1252
    #[arg(long, default_value = "utf-8", value_parser = |name: &str| Encoding::for_label(name.as_bytes()).ok_or("unknown encoding"))]
    encoding: &'static Encoding,
    /// A column to leave out
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
}

pub struct Sheet<'a> {
    pub updates: Vec<Update>,
    /// The line of each update.
    pub lines: Vec<u32>,
    pub columns_left_out: Vec<String>,
    /// Rising.
    signals: &'a [SignalInfo],
}

pub fn read<'a>(bytes: &[u8], spelling: &Spelling, signals: &'a [SignalInfo]) -> Result<Sheet<'a>> {
    let is_workbook = bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0");
    ensure!(!is_workbook, "this is a workbook or an archive: save the sheet as CSV");
    let (text, encoding, is_garbled) = spelling.encoding.decode(bytes);
    ensure!(
        !is_garbled && !text.contains('\0'),
        "this is not {} text: save it as CSV UTF-8, or name its encoding, such as --encoding windows-1252",
        encoding.name()
    );
    let header = Header::find(&text, &spelling.ignore)?;
    let mut reader = RowReader::new(&text, &header, spelling, signals);
    let mut sheet = Sheet { updates: vec![], lines: vec![], columns_left_out: header.unknown(), signals };
    let (mut problems, mut problem_count) = (Vec::new(), 0);
    let mut lines = Lines { text: text.as_bytes(), at: 0, line: 1 };
    for (place, row) in rows(&text, header.separator).into_records().enumerate() {
        let row = row?;
        let line = lines.of(&row);
        let is_blank = row.iter().all(|cell| cell.trim_matches(|c: char| c.is_whitespace() || c == '\x1a').is_empty());
        if is_blank || header.is_repeated_by(&row) || place < header.title_rows && reader.is_title(&row) {
            continue;
        }
        match reader.update(&row) {
            Ok(update) => {
                sheet.updates.push(update);
                sheet.lines.push(line);
            }
            Err(problem) => {
                problem_count += 1;
                problems.extend((problem_count <= PROBLEMS_SHOWN_MAX).then(|| format!("\n  line {line}: {problem}")));
            }
        }
    }
    let rows = if problem_count == 1 { "row" } else { "rows" };
    ensure!(problem_count == 0, "{problem_count} {rows} cannot be read{}", problems.concat());
    Ok(sheet)
}

impl Sheet<'_> {
    pub fn source_of(&self, update: &Update) -> &str {
        &self.signals[self.signals.partition_point(|signal| signal.id < update.source)].name
    }
}

/// Numbers lines as an editor does. The parser's own count is off after empty lines and carriage returns.
struct Lines<'a> {
    text: &'a [u8],
    at: usize,
    line: u32,
}

impl Lines<'_> {
    fn of(&mut self, row: &StringRecord) -> u32 {
        let start = row.position().map_or(0, |position| position.byte() as usize);
        while self.at < start || matches!(self.text.get(self.at), Some(b'\r' | b'\n')) {
            let rest = &self.text[self.at..];
            self.line += u32::from(matches!(rest[0], b'\r' | b'\n') && !rest.starts_with(b"\r\n"));
            self.at += 1;
        }
        self.line
    }
}

struct RowReader<'a> {
    header: &'a Header,
    signals: HashMap<&'a str, &'a SignalInfo>,
    by_lower_case: HashMap<String, &'a str>,
    numbers: Numbers,
    times: Times,
}

impl<'a> RowReader<'a> {
    fn new(text: &str, header: &'a Header, spelling: &Spelling, signals: &'a [SignalInfo]) -> Self {
        let signals: HashMap<_, _> = signals.iter().map(|signal| (signal.name.as_str(), signal)).collect();
        let (mut decimal, mut order) = (spelling.decimal, spelling.date_order);
        for row in rows(text, header.separator).into_records().map_while(Result::ok).skip(header.title_rows) {
            let cell = |column| header.cell(&row, column).trim();
            // A user's type is JSON in any language, and tells nothing of the other numbers.
            let is_number = |signal: &&SignalInfo| matches!(signal.value_type.as_str(), "int" | "float");
            let value = || signals.get(cell(Column::Source)).is_some_and(is_number).then(|| cell(Column::Value));
            let mut numbers = std::iter::once_with(value).flatten().chain([cell(Column::Key), cell(Column::AtMs)]);
            decimal = decimal.or_else(|| numbers.find_map(Decimal::shown_by));
            order = order.or_else(|| DateOrder::shown_by(cell(Column::Time)));
        }
        let numbers = Numbers { decimal, is_comma_separated: header.separator == b',' };
        let by_lower_case = signals.keys().map(|&name| (name.to_lowercase(), name)).collect();
        Self { header, signals, by_lower_case, numbers, times: Times::new(order, spelling.time_zone.clone()) }
    }

    fn signal(&self, row: &StringRecord) -> Option<&'a SignalInfo> {
        let name = self.header.cell(row, Column::Source);
        self.signals.get(name).or_else(|| self.signals.get(name.trim())).copied()
    }

    /// Sorting a sheet can move readings above its header.
    fn is_title(&self, row: &StringRecord) -> bool {
        self.signal(row).is_none() || self.header.cell(row, Column::Value).trim().is_empty()
    }

    fn update(&mut self, row: &StringRecord) -> Result<Update> {
        let header = self.header;
        header.check(row)?;
        let name = || excerpt(header.cell(row, Column::Source));
        let signal = self.signal(row).with_context(|| {
            let hint = self.by_lower_case.get(&header.cell(row, Column::Source).trim().to_lowercase());
            let hint = hint.map_or(String::new(), |name| format!(", but it has {name:?}: letter case counts in names"));
            format!("the graph has no source {}{hint}", name())
        })?;
        ensure!(signal.is_source, "{} is a reactor, and only sources can be written", name());

        let numbers = self.numbers;
        let value = parsed(header.cell(row, Column::Value), "value", |text| value(text, &signal.value_type, numbers))?;
        let value = value.with_context(|| format!("{} has no value: fill it in, or remove the row", name()))?;
        let key = parsed(header.cell(row, Column::Key), "key", |text| numbers.whole(text))?.unwrap_or(0);
        let at_ms = parsed(header.cell(row, Column::AtMs), "at_ms", |text| numbers.whole(text))?;
        let time = parsed(header.cell(row, Column::Time), "time", |text| self.times.unix_ms(text))?;
        Ok(Update { source: signal.id, key, value, at_ms: at_ms.or(time), revision: 0 })
    }
}

/// `None` for an empty cell. The parser's error goes on from "the value "x"".
fn parsed<T>(cell: &str, what: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<Option<T>> {
    let text = Some(cell.trim()).filter(|text| !text.is_empty());
    text.map(parse).transpose().map_err(|problem| anyhow!("the {what} {} {problem}", excerpt(cell.trim())))
}

fn value(text: &str, value_type: &str, numbers: Numbers) -> Result<Value> {
    Ok(match value_type {
        "int" => Value::Int(numbers.whole(text)?),
        "float" => Value::Float(numbers.float(text)?),
        "bool" => Value::Bool(match text.to_lowercase().as_str() {
            "true" | "yes" | "on" | "1" => true,
            "false" | "no" | "off" | "0" => false,
            _ => bail!("is neither true nor false"),
        }),
        _ => Value::from_json(&serde_json::from_str(text).map_err(|error| anyhow!("is not JSON: {error}"))?),
    })
}
