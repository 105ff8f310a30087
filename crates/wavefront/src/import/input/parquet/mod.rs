//! Prints a Parquet file as rows of cells, so that its columns mean just what those of a CSV file do.
//!
//! The names are line 0, and so a row's line is its number.

mod cells;
mod pages;
mod pandas;
mod polars;
#[cfg(test)]
mod tests;

pub use cells::text_of_bytes;

use super::rows::RowWriter;
use super::{Content, JOINED, Stored};
use anyhow::{Context, Result, ensure};
use arrow_array::StructArray;
use arrow_schema::{DataType, Field, Fields, TimeUnit};
use pandas::{Pandas, RangeIndex};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::{
    ARROW_SCHEMA_META_KEY, FieldLevels, ProjectionMask, parquet_to_arrow_field_levels, parquet_to_arrow_schema,
};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::file::metadata::FileMetaData;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor, Type as Node, TypePtr};
use polars::WideInts;
use std::fs::File;

pub const MAGIC: &[u8] = b"PAR1";
const ROWS_AT_ONCE: usize = 1024;
/// INT96 records no zone. Spark and Hive, which leave these keys, store UTC in it. So do those that record a zone elsewhere.
const KEYS_OF_UTC_WRITERS: [&str; 2] = ["org.apache.spark.sql.parquet.row.metadata", "writer.time.zone"];
const DAMAGED: &str =
    "this Parquet file is cut off or damaged, or is compressed with none of snappy, zstd, gzip and lz4";

/// Times in INT96 that earlier releases read otherwise.
pub enum Int96 {
    /// They may be what a clock showed.
    Local,
    /// They are UTC, which only the metadata of pandas tells.
    OfPandas,
}

pub struct ParquetTable {
    file: SerializedFileReader<File>,
    /// Of the columns that can be read.
    levels: FieldLevels,
    /// Their columns come last.
    index: Vec<RangeIndex>,
    pub columns: Vec<Stored>,
}

impl ParquetTable {
    pub fn open(content: Content) -> Result<Self> {
        let file = SerializedFileReader::new(content.file.try_clone()?).context(DAMAGED)?;
        // The last file's footer can fit the rows of the first.
        let chunks = file.metadata().row_groups().iter().flat_map(|group| group.columns());
        let starts = chunks.map(|chunk| chunk.data_page_offset().try_into().unwrap_or(0));
        ensure!(!content.contains(starts.max().unwrap_or(0), &MAGIC.repeat(2))?, JOINED);
        let (about, mut types) = (file.metadata().file_metadata(), Vec::new());
        let schema = about.schema_descr();
        let wide = WideInts::of(about);
        let metadata = wide.as_ref().map(|wide| &wide.metadata).or(about.key_value_metadata());
        let fields = parquet_to_arrow_schema(schema, metadata).context(DAMAGED)?.fields;
        let is_signed = |column: &ColumnDescriptor| wide.as_ref()?.are_signed.get(column.path().parts()).copied();
        let hints = hints(&fields, schema.root_schema().get_fields(), about, &mut types);
        let mut types = types.iter();
        let columns = schema.columns().iter().map(|column| match column.max_rep_level() {
            0 => types
                .next()
                .map(|field| is_signed(column).map_or_else(|| stored(column, field, about), Stored::WideInt)),
            _ => Some(Stored::Unreadable("lists")),
        });
        let mut columns: Vec<_> = columns.collect::<Option<_>>().context(DAMAGED)?;
        let readable = (0..columns.len()).filter(|&place| columns[place].is_readable());
        let schema = &SchemaDescriptor::new(with_text_as_bytes(&schema.root_schema_ptr()).context(DAMAGED)?);
        let levels = parquet_to_arrow_field_levels(schema, ProjectionMask::leaves(schema, readable), Some(&hints));
        let index = Pandas::of(about).ranges(about);
        columns.extend(index.iter().map(|index| index.stored(about.num_rows())));
        Ok(Self { levels: levels.context(DAMAGED)?, file, index, columns })
    }

    pub fn int96(&self) -> Option<Int96> {
        let about = self.file.metadata().file_metadata();
        let mut columns =
            about.schema_descr().columns().iter().filter(|it| it.physical_type() == Type::INT96).peekable();
        columns.peek().filter(|_| !stores_utc(about))?;
        let is_of_pandas =
            !has_key(about, ARROW_SCHEMA_META_KEY) && columns.any(|it| Pandas::of(about).has_zone(it.name()));
        Some(if is_of_pandas { Int96::OfPandas } else { Int96::Local })
    }

    pub fn print(&self, out: &mut RowWriter) -> Result<()> {
        for column in self.file.metadata().file_metadata().schema_descr().columns() {
            out.push_cell(column.path().parts().join(".").as_bytes());
        }
        self.index.iter().for_each(|index| out.push_cell(index.name.as_bytes()));
        out.end_row(0)?;
        self.print_rows(out).context(DAMAGED)
    }

    fn print_rows(&self, out: &mut RowWriter) -> Result<()> {
        let (all, mut line, mut cell) = (self.file.metadata().file_metadata().num_rows(), 0, String::new());
        let stored = &self.columns[..self.columns.len() - self.index.len()];
        for (place, about) in self.file.metadata().row_groups().iter().enumerate() {
            let (group, lines_before) = (pages::Group::open(&self.file, place)?, line);
            for batch in ParquetRecordBatchReader::try_new_with_row_groups(&self.levels, &group, ROWS_AT_ONCE, None)? {
                let batch = batch?;
                let (count, batch) = (batch.num_rows(), StructArray::from(batch));
                let mut readable = stored.iter().filter(|column| column.is_readable());
                let printers = cells::printers(&batch, &mut readable)?;
                for row in 0..count {
                    let mut printers = printers.iter();
                    for column in stored {
                        cell.clear();
                        if column.is_readable() {
                            printers.next().context("a column is missing")?(row, &mut cell);
                        }
                        out.push_cell(cell.as_bytes());
                    }
                    self.index.iter().for_each(|index| out.push_cell(index.at(line).to_string().as_bytes()));
                    line += 1;
                    out.share = line as f64 / all as f64;
                    out.end_row(line)?;
                }
            }
            ensure!((line - lines_before) as i64 == about.num_rows(), "a group of rows ends at row {line}");
        }
        ensure!(line as i64 == all, "it has {line} of its {all} rows");
        Ok(())
    }
}

/// The decoder fails on text that is not UTF-8, even in a column that nothing reads.
fn with_text_as_bytes(stored: &TypePtr) -> Result<TypePtr> {
    Ok(match &**stored {
        Node::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(with_text_as_bytes).collect::<Result<_>>()?;
            Node::GroupType { basic_info: basic_info.clone(), fields }.into()
        }
        Node::PrimitiveType { basic_info, .. } if basic_info.converted_type() == ConvertedType::UTF8 => {
            let bytes = Node::primitive_type_builder(basic_info.name(), Type::BYTE_ARRAY);
            bytes.with_repetition(basic_info.repetition()).build()?.into()
        }
        Node::PrimitiveType { .. } => stored.clone(),
    })
}

/// What to decode these fields as: times as their writer had them, and all else in its plainest type.
/// Adds the writer's type of each column outside a list to `types`.
fn hints(fields: &Fields, stored: &[TypePtr], about: &FileMetaData, types: &mut Vec<Field>) -> Fields {
    let mut hint = |field: &Field, stored: &TypePtr| {
        let data_type = field.data_type();
        let data_type = if let DataType::Dictionary(_, values) = data_type { values } else { data_type };
        types.extend((!data_type.is_nested()).then(|| field.clone().with_data_type(data_type.clone())));
        match data_type {
            DataType::Struct(fields) => DataType::Struct(hints(fields, stored.get_fields(), about, types)),
            // Nanoseconds would wrap around after 2262.
            DataType::Timestamp(_, zone) if stored.get_physical_type() == Type::INT96 => {
                let is_utc = zone.is_some() || stores_utc(about) || Pandas::of(about).has_zone(field.name());
                DataType::Timestamp(TimeUnit::Millisecond, is_utc.then(|| "UTC".into()))
            }
            _ if data_type.is_temporal() || data_type.is_nested() => data_type.clone(),
            // A hint that fits no stored type is ignored.
            _ => DataType::Null,
        }
    };
    let pairs = fields.iter().zip(stored);
    pairs.map(|(field, stored)| (**field).clone().with_data_type(hint(field, stored))).collect()
}

fn stored(column: &ColumnDescriptor, field: &Field, about: &FileMetaData) -> Stored {
    let data_type = field.data_type();
    match (data_type, column.logical_type_ref()) {
        (DataType::Duration(_) | DataType::Interval(_), _) => Stored::Unreadable("durations"),
        _ if field.extension_type_name() == Some("pandas.period") => Stored::Unreadable("periods of pandas"),
        (DataType::Float16, _) => Stored::Unreadable("floats of 16 bits"),
        // Such a time may be of another day than the date beside it. Arrow's have no zone, whatever this flag says.
        (_, Some(LogicalType::Time(time))) if time.is_adjusted_to_u_t_c && !has_key(about, ARROW_SCHEMA_META_KEY) => {
            Stored::Unreadable("times of day that were converted to UTC")
        }
        (DataType::Timestamp(_, Some(zone)), _) => Stored::Zoned(matches!(&**zone, "UTC" | "+00:00")),
        (_, Some(LogicalType::Uuid)) => Stored::Uuid,
        _ if data_type.is_floating() => Stored::Float,
        _ if data_type.is_numeric() && column.type_length() > 16 => Stored::WideDecimal(column.type_length() as usize),
        _ if data_type.is_numeric() => Stored::Exact,
        _ => Stored::Text,
    }
}

fn stores_utc(about: &FileMetaData) -> bool {
    KEYS_OF_UTC_WRITERS.iter().any(|key| has_key(about, key))
}

fn has_key(about: &FileMetaData, key: &str) -> bool {
    about.key_value_metadata().is_some_and(|pairs| pairs.iter().any(|pair| pair.key == key))
}
