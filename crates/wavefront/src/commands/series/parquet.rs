//! A series as a Parquet file. A value that is an error is null, and has its cause in a last column.

use super::Printer;
use super::table::{Cell, SeriesTable, Type};
use anyhow::{Context, Result, bail};
use parquet::basic::Compression;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DoubleType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use std::io::Write;
use wavefront_client::{AnyKey, SeriesRow};
use wavefront_graph::Value;

/// Of a row group, as it is held in memory.
const GROUP_BYTES: usize = 32 << 20;

pub struct Parquet<W: Write> {
    file: SerializedFileWriter<W>,
    table: SeriesTable,
    columns: Vec<ParquetColumn>,
    bytes: usize,
}

struct ParquetColumn {
    /// For each row, 0 if it is null.
    levels: Vec<i16>,
    values: Values,
}

enum Values {
    Ints(Vec<i64>),
    Floats(Vec<f64>),
    Bools(Vec<bool>),
    Texts(Vec<ByteArray>),
}

impl ParquetColumn {
    /// Tells how much memory it takes.
    #[inline]
    fn push(&mut self, cell: Cell) -> Result<usize> {
        self.levels.push((!matches!(cell, Cell::Empty)).into());
        match (&mut self.values, cell) {
            (_, Cell::Empty) => {}
            (Values::Ints(ints), Cell::Key(&AnyKey::Number(bits)) | Cell::Time(bits)) => ints.push(bits as i64),
            (Values::Ints(ints), Cell::Value(&Value::Int(int))) => ints.push(int),
            (Values::Floats(floats), Cell::Value(&Value::Int(int))) => floats.push(int as f64),
            (Values::Floats(floats), Cell::Value(&Value::Float(float))) => floats.push(float),
            (Values::Bools(flags), Cell::Value(&Value::Bool(flag))) => flags.push(flag),
            (Values::Texts(texts), Cell::Value(value)) => {
                return Ok(texts.push_mut(value.to_string().into_bytes().into()).len());
            }
            (Values::Texts(texts), Cell::Key(key)) => {
                return Ok(texts.push_mut(key.to_string().into_bytes().into()).len());
            }
            (Values::Texts(texts), Cell::Text(text)) => return Ok(texts.push_mut(text.into()).len()),
            _ => bail!("the signal has got another type meanwhile"),
        }
        Ok(size_of::<i64>())
    }
}

impl<W: Write + Send> Parquet<W> {
    pub fn new(out: W, table: SeriesTable) -> Result<Self> {
        let column = |&(name, holds): &(&str, Type)| {
            let (stored, meaning, values) = match holds {
                Type::Natural => ("int64", "(INTEGER(64,false))", Values::Ints(vec![])),
                Type::Time => ("int64", "(TIMESTAMP(MILLIS,true))", Values::Ints(vec![])),
                Type::Int => ("int64", "", Values::Ints(vec![])),
                Type::Float => ("double", "", Values::Floats(vec![])),
                Type::Bool => ("boolean", "", Values::Bools(vec![])),
                Type::Text => ("binary", "(STRING)", Values::Texts(vec![])),
            };
            (format!("optional {stored} {name} {meaning};"), ParquetColumn { levels: vec![], values })
        };
        let (fields, columns): (String, _) = table.columns.iter().chain(&[("error", Type::Text)]).map(column).unzip();
        let schema = parse_message_type(&format!("message series {{ {fields} }}"))?;
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        Ok(Self { file: SerializedFileWriter::new(out, schema.into(), properties.into())?, table, columns, bytes: 0 })
    }

    fn end_group(&mut self) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        for ParquetColumn { levels, values } in &mut self.columns {
            let (mut column, levels) = (group.next_column()?.context("a column is missing")?, levels.drain(..));
            let levels = Some(levels.as_slice());
            match values {
                Values::Ints(it) => column.typed::<Int64Type>().write_batch(it.drain(..).as_slice(), levels, None),
                Values::Floats(it) => column.typed::<DoubleType>().write_batch(it.drain(..).as_slice(), levels, None),
                Values::Bools(it) => column.typed::<BoolType>().write_batch(it.drain(..).as_slice(), levels, None),
                Values::Texts(it) => column.typed::<ByteArrayType>().write_batch(it.drain(..).as_slice(), levels, None),
            }?;
            column.close()?;
        }
        self.bytes = 0;
        Ok(group.close().map(drop)?)
    }
}

impl<W: Write + Send> Printer for Parquet<W> {
    fn print(&mut self, key: &AnyKey, rows: &[SeriesRow]) -> Result<()> {
        for row in rows {
            let mut columns = self.columns.iter_mut();
            let mut push = |cell: Cell| {
                let cell = if let Cell::Value(Value::Error(_)) = cell { Cell::Empty } else { cell };
                self.bytes += columns.next().context("the signal has got another kind meanwhile")?.push(cell)?;
                Ok(())
            };
            self.table.cells(key, row, &mut push)?;
            push(if let Value::Error(cause) = &row.value { Cell::Text(cause) } else { Cell::Empty })?;
        }
        if self.bytes < GROUP_BYTES { Ok(()) } else { self.end_group() }
    }

    fn finish(&mut self) -> Result<()> {
        if self.bytes > 0 {
            self.end_group()?;
        }
        Ok(self.file.finish().map(drop)?)
    }
}
