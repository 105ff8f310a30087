//! From a file to rows of cells. A file is read several times, and never held in memory.

mod csv;
mod parquet;
mod rows;
#[cfg(test)]
mod tests;
mod text;

pub use parquet::{Int96, text_of_bytes};
pub use rows::{InputRow, Rows, trimmed};
pub use text::Text;

use super::sort::no_room;
use super::unfinished::is_being_written;
use anyhow::{Context, Result, ensure};
use encoding_rs::Encoding;
use flate2::read::MultiGzDecoder;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;
use xxhash_rust::xxh3::Xxh3;
use zip::ZipArchive;

pub const SEPARATORS: [u8; 4] = *b",;\t|";
pub const TITLE_ROWS_MAX: usize = 100;
pub const STRAY_QUOTE: &str = "a quote is not closed in this line, so the rows that follow would be part of one cell";
const PIECE_BYTES: u64 = 256 << 10;
const NOT_ONE_TABLE: &str = "this is a workbook, or an archive that does not hold just one file: \
                             save the sheet as CSV, or unpack the archive";

const JOINED: &str =
    "this file is several that were joined, which only text and gzip files can be: import them one by one";

/// The bytes that a file had when it was opened. What it gains later is for the next run.
pub struct Content {
    file: File,
    length: u64,
}

impl Content {
    /// Of a file, or of the one file in an archive. Also tells whether its last line may still be being written.
    pub fn open(path: &Path) -> Result<(Self, bool)> {
        let file = File::open(path)?;
        let content = if file.metadata()?.is_file() { Self::of(file)? } else { Self::copy_of(file)? };
        let start = content.bytes(0, 4)?;
        ensure!(start != b"\xd0\xcf\x11\xe0", NOT_ONE_TABLE);
        if start == b"PK\x03\x04" {
            let mut archive = ZipArchive::new(io::BufReader::new(content.file)).context(NOT_ONE_TABLE)?;
            ensure!(archive.offset() == 0, JOINED);
            // macOS adds files of its own.
            let is_table = |name: &str| {
                !name.ends_with(['/', '\\']) && !name.starts_with("__MACOSX/") && !name.ends_with(".DS_Store")
            };
            let tables = Vec::from_iter(
                (0..archive.len())
                    .filter(|&at| archive.name_for_index(at).is_some_and(|name| name.is_ok_and(|it| is_table(&it)))),
            );
            ensure!(tables.len() == 1, NOT_ONE_TABLE);
            return Ok((Self::copy_of(archive.by_index(tables[0])?)?, false));
        }
        if start.starts_with(b"\x1f\x8b") {
            return Ok((Self::copy_of(MultiGzDecoder::new(content.file)).context("it cannot be unpacked")?, false));
        }
        let is_ended = start == parquet::MAGIC || content.bytes(content.length.saturating_sub(1), 1)? == b"\n";
        let is_unfinished = !is_ended && is_being_written(path, content.length);
        Ok((content, is_unfinished))
    }

    fn of(mut file: File) -> io::Result<Self> {
        file.rewind()?;
        Ok(Self { length: file.metadata()?.len(), file })
    }

    pub fn copy_of(mut reader: impl Read) -> Result<Self> {
        let mut file = tempfile::tempfile().with_context(no_room)?;
        match io::copy(&mut reader, &mut file) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error).with_context(no_room),
            copied => Ok(copied.and_then(|_| Self::of(file))?),
        }
    }

    /// Fewer at its end.
    fn bytes(&self, from: u64, count: u64) -> Result<Vec<u8>> {
        let mut bytes = vec![0; count.min(self.length - from) as usize];
        match self.file.read_exact_at(&mut bytes, from) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(error).context("it shrank meanwhile"),
            read => Ok(read.map(|()| bytes)?),
        }
    }

    fn pieces(&self, from: u64) -> impl Iterator<Item = Result<Vec<u8>>> {
        (from..self.length).step_by(PIECE_BYTES as usize).map(|from| self.bytes(from, PIECE_BYTES))
    }

    fn contains(&self, from: u64, sought: &[u8]) -> Result<bool> {
        for from in (from..self.length).step_by(PIECE_BYTES as usize) {
            if self.bytes(from, PIECE_BYTES + sought.len() as u64)?.windows(sought.len()).any(|it| it == sought) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn hash(&self) -> Result<u64> {
        let mut hasher = Xxh3::new();
        self.pieces(0).try_for_each(|piece| piece.map(|piece| hasher.update(&piece)))?;
        Ok(hasher.digest())
    }

    pub fn len(&self) -> u64 {
        self.length
    }
}

pub enum Input {
    Text(Text),
    Parquet(parquet::ParquetTable),
}

/// The first rows of a file, if this is its separator.
pub struct Head {
    pub separator: u8,
    pub rows: Vec<InputRow>,
    /// Why they end early.
    pub failure: Option<anyhow::Error>,
}

/// What a file says of a column's type.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stored {
    Text,
    /// Ints or decimals.
    Exact,
    /// Decimals of this many bytes, which is over 16.
    WideDecimal(usize),
    /// Ints of 128 bits, and whether they have a sign.
    WideInt(bool),
    Float,
    Uuid,
    /// Times with a zone, and whether that is UTC.
    Zoned(bool),
    /// Ints that pandas has stored as a range.
    Index,
    /// What it has. No text would say the same, so its cells are empty.
    Unreadable(&'static str),
}

impl Stored {
    /// Whether its numbers are spelled as the file's author chose.
    pub fn is_spelled(self) -> bool {
        !matches!(self, Self::Exact | Self::Index | Self::WideDecimal(_) | Self::WideInt(_) | Self::Float)
    }

    fn is_readable(self) -> bool {
        !matches!(self, Self::Unreadable(_))
    }
}

impl Input {
    pub fn new(content: Content, encoding: &'static Encoding) -> Result<Self> {
        Ok(match content.bytes(0, 4)? == parquet::MAGIC {
            true => Self::Parquet(parquet::ParquetTable::open(content)?),
            false => Self::Text(Text::decode(content, encoding)?),
        })
    }

    pub fn text(&mut self) -> Option<&mut Text> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    /// By place. A file of text has none.
    pub fn columns(&self) -> &[Stored] {
        if let Self::Parquet(table) = self { &table.columns } else { &[] }
    }

    pub fn int96(&self) -> Option<Int96> {
        if let Self::Parquet(table) = self { table.int96() } else { None }
    }

    /// Those that may be the header, and one more. With the wrong separator they may end early.
    pub fn heads(&self) -> Vec<Head> {
        let (separators, count) = match self {
            Self::Text(_) => (&SEPARATORS[..], TITLE_ROWS_MAX + 1),
            Self::Parquet(_) => (&SEPARATORS[..1], 1),
        };
        let head = |&separator| {
            let mut rows = Vec::new();
            let failure = self.read(separator, &mut |_| {}, |all| rows.extend(all.take(count))).err();
            Head { separator, rows, failure }
        };
        separators.iter().map(head).collect()
    }

    /// Gives the rows that are not blank to `consume`, and tells `progress` which share of the file is read.
    pub fn read<T>(
        &self,
        separator: u8,
        progress: &mut dyn FnMut(f64),
        consume: impl FnOnce(&mut Rows) -> T,
    ) -> Result<T> {
        let is_small = matches!(self, Self::Text(text) if text.len() <= rows::SMALL_TEXT_BYTES_MAX);
        rows::pipe(is_small, progress, consume, |out| match self {
            Self::Text(text) => csv::split(text, separator, out),
            Self::Parquet(table) => table.print(out),
        })
    }
}
