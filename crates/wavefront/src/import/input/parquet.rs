//! Prints a Parquet file as rows of cells, so that its columns mean just what those of a CSV file do.
//!
//! The names are line 0, and so a row's line is its number.

use super::rows::RowWriter;
use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::tz::Offset;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, TimestampType, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor};
use rustc_hash::FxHashMap;
use std::fmt::{Display, Write};
use std::fs::File;

pub const MAGIC: &[u8] = b"PAR1";
const ROWS_AT_ONCE: usize = 1024;
const TIMES_KNOWN_MAX: usize = 1 << 16;
const DAMAGED: &str =
    "this Parquet file is cut off or damaged, or is compressed with none of snappy, zstd, gzip and lz4";

pub struct Table(SerializedFileReader<File>);

/// Adds the column's next cell to the row.
type Printer = Box<dyn FnMut(&mut RowWriter) -> Result<()>>;

impl Table {
    pub fn open(file: File) -> Result<Self> {
        Ok(Self(SerializedFileReader::new(file).context(DAMAGED)?))
    }

    fn columns(&self) -> &[ColumnDescPtr] {
        self.0.metadata().file_metadata().schema_descr().columns()
    }

    pub fn fractions(&self) -> Vec<(usize, bool)> {
        let of = |(place, column): (usize, &ColumnDescPtr)| {
            let is_float = matches!(column.physical_type(), Type::FLOAT | Type::DOUBLE);
            (is_float || column.type_scale() > 0).then_some((place, is_float))
        };
        self.columns().iter().enumerate().filter_map(of).collect()
    }

    pub fn print(&self, out: &mut RowWriter) -> Result<()> {
        self.columns().iter().for_each(|column| out.push_cell(column.path().parts().join(".").as_bytes()));
        out.end_row(0)?;
        self.print_rows(out).context(DAMAGED)
    }

    fn print_rows(&self, out: &mut RowWriter) -> Result<()> {
        let (all, mut line) = (self.0.metadata().file_metadata().num_rows(), 0);
        ensure!(!self.columns().is_empty(), "it has no columns");
        for group in 0..self.0.num_row_groups() {
            let (group, mut printers) = (self.0.get_row_group(group)?, Vec::new());
            for (place, column) in self.columns().iter().enumerate() {
                printers.push(printer(column, group.get_column_reader(place)?));
            }
            for _ in 0..group.metadata().num_rows() {
                printers.iter_mut().try_for_each(|printer| printer(out))?;
                line += 1;
                out.share = line as f64 / all as f64;
                out.end_row(line)?;
            }
        }
        ensure!(line as i64 == all, "it has {line} of its {all} rows");
        Ok(())
    }
}

fn printer(column: &ColumnDescriptor, reader: ColumnReader) -> Printer {
    use ConvertedType::{DECIMAL, UINT_8, UINT_16, UINT_32, UINT_64};
    if column.max_rep_level() > 0 {
        // Like any other column, it is refused unless it is left out.
        return Box::new(|out| {
            out.push_cell(b"[...]");
            Ok(())
        });
    }
    let is_unsigned = matches!(column.converted_type(), UINT_8 | UINT_16 | UINT_32 | UINT_64);
    let (is_decimal, scale) = (column.converted_type() == DECIMAL, column.type_scale());
    let print_bytes = move |bytes: &[u8], cell: &mut String| match str::from_utf8(bytes) {
        _ if is_decimal && (1..=16).contains(&bytes.len()) => {
            let digits = bytes[1..].iter().fold(i128::from(bytes[0] as i8), |high, &low| high << 8 | i128::from(low));
            print_decimal(digits, scale, cell)
        }
        Ok(text) if !is_decimal => cell.push_str(text),
        _ => show(&format_args!("0x{}", hex::encode(bytes)), cell),
    };
    let (time, mut known) = (TimeType::of(column), FxHashMap::default());
    let mut print_int = move |signed: i64, unsigned: u64, cell: &mut String| match time {
        Some(time) => {
            if known.len() == TIMES_KNOWN_MAX {
                known.clear();
            }
            *cell += String::as_str(known.entry(signed).or_insert_with(|| time.spell(signed)));
        }
        None if is_decimal => print_decimal(signed.into(), scale, cell),
        None if is_unsigned => cell.push_str(itoa::Buffer::new().format(unsigned)),
        None => cell.push_str(itoa::Buffer::new().format(signed)),
    };
    match reader {
        ColumnReader::BoolColumnReader(it) => cells(column, it, show),
        ColumnReader::FloatColumnReader(it) => cells(column, it, show),
        ColumnReader::DoubleColumnReader(it) => cells(column, it, show),
        ColumnReader::Int32ColumnReader(it) => {
            cells(column, it, move |&int, cell| print_int(int.into(), (int as u32).into(), cell))
        }
        ColumnReader::Int64ColumnReader(it) => cells(column, it, move |&int, cell| print_int(int, int as u64, cell)),
        ColumnReader::Int96ColumnReader(it) => cells(column, it, move |int, cell| print_int(int.to_millis(), 0, cell)),
        ColumnReader::ByteArrayColumnReader(it) => cells(column, it, move |text, cell| print_bytes(text.data(), cell)),
        ColumnReader::FixedLenByteArrayColumnReader(it) if column.logical_type_ref() == Some(&LogicalType::Float16) => {
            cells(column, it, |_, cell| cell.push_str("a float of 16 bits"))
        }
        ColumnReader::FixedLenByteArrayColumnReader(it) => {
            cells(column, it, move |text, cell| print_bytes(text.data(), cell))
        }
    }
}

/// A null is an empty cell.
fn cells<T: DataType>(
    column: &ColumnDescriptor,
    mut reader: ColumnReaderImpl<T>,
    mut print: impl FnMut(&T::T, &mut String) + 'static,
) -> Printer {
    let (level_of_values, mut cell) = (column.max_def_level(), String::new());
    let (mut values, mut levels, mut rows, mut next_value) = (Vec::new(), Vec::new(), 0..0, 0);
    Box::new(move |out| {
        if rows.is_empty() {
            values.clear();
            levels.clear();
            (rows, next_value) = (0..reader.read_records(ROWS_AT_ONCE, Some(&mut levels), None, &mut values)?.0, 0);
        }
        cell.clear();
        if levels.get(rows.next().context("a column lacks rows")?).is_none_or(|&level| level == level_of_values) {
            print(values.get(next_value).context("a column lacks values")?, &mut cell);
            next_value += 1;
        }
        out.push_cell(cell.as_bytes());
        Ok(())
    })
}

fn show(value: &impl Display, cell: &mut String) {
    let _ = write!(cell, "{value}");
}

fn print_decimal(digits: i128, scale: i32, cell: &mut String) {
    let (sign, scale) = (if digits < 0 { "-" } else { "" }, scale.clamp(0, 1000) as usize);
    show(&format_args!("{sign}{:01$}", digits.unsigned_abs(), scale + 1), cell);
    if scale > 0 {
        cell.insert(cell.len() - scale, '.');
    }
}

/// What ints count.
#[derive(Clone, Copy)]
struct TimeType {
    unit_ns: i64,
    format: &'static str,
}

impl TimeType {
    fn of(column: &ColumnDescriptor) -> Option<Self> {
        let (moment, local, clock) = ("%FT%T%.fZ", "%FT%T%.f", "%T%.f");
        let nanoseconds = |unit: &TimeUnit| match unit {
            TimeUnit::MILLIS => 1_000_000,
            TimeUnit::MICROS => 1000,
            TimeUnit::NANOS => 1,
        };
        let (unit_ns, format) = match (column.logical_type_ref(), column.converted_type()) {
            (Some(LogicalType::Timestamp(TimestampType { is_adjusted_to_u_t_c, unit })), _) => {
                (nanoseconds(unit), if *is_adjusted_to_u_t_c { moment } else { local })
            }
            (Some(LogicalType::Time(time)), _) => (nanoseconds(&time.unit), clock),
            (_, ConvertedType::TIMESTAMP_MILLIS) => (1_000_000, moment),
            (_, ConvertedType::TIMESTAMP_MICROS) => (1000, moment),
            (_, ConvertedType::TIME_MILLIS) => (1_000_000, clock),
            (_, ConvertedType::TIME_MICROS) => (1000, clock),
            (_, ConvertedType::DATE) => (86_400_000_000_000, "%F"),
            _ if column.physical_type() == Type::INT96 => (1_000_000, moment),
            _ => return None,
        };
        Some(Self { unit_ns, format })
    }

    fn spell(self, count: i64) -> String {
        match Timestamp::from_nanosecond(i128::from(count) * i128::from(self.unit_ns)) {
            Ok(moment) => Offset::UTC.to_datetime(moment).strftime(self.format).to_string(),
            Err(_) => format!("{count} units from 1970"),
        }
    }
}
