//! From a file to rows of cells.

use super::unfinished::is_being_written;
use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs::Encoding;
use std::borrow::Cow;
use std::fs::File;
use std::io::{Cursor, Read};
use std::path::Path;
use zip::ZipArchive;

pub const SEPARATORS: [u8; 4] = *b",;\t|";
pub const TITLE_ROWS_MAX: usize = 100;
/// The whole file is checked, and held in memory, before any of it is sent.
const FILE_BYTES_MAX: u64 = 512 << 20;
const NOT_ONE_TABLE: &str = "this is a workbook, or an archive that does not hold just one file: \
                             save the sheet as CSV, or unpack the archive";

/// The bytes of a file, or of the one file in a zip archive, and whether its last line may still be being written.
pub fn load(path: &Path) -> Result<(Vec<u8>, bool)> {
    let file = File::open(path)?;
    let bytes = read_within_limit(file.metadata()?.len(), file)?;
    ensure!(!bytes.starts_with(b"\xd0\xcf\x11\xe0"), NOT_ONE_TABLE);
    if !bytes.starts_with(b"PK\x03\x04") {
        let is_unfinished = !bytes.ends_with(b"\n") && is_being_written(path, bytes.len() as u64);
        return Ok((bytes, is_unfinished));
    }
    let mut archive = ZipArchive::new(Cursor::new(bytes)).context(NOT_ONE_TABLE)?;
    ensure!(archive.len() == 1, NOT_ONE_TABLE);
    let packed = archive.by_index(0)?;
    Ok((read_within_limit(packed.size(), packed)?, false))
}

/// A pipe claims no length, and an archive may claim a wrong one.
fn read_within_limit(claimed: u64, reader: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if claimed > FILE_BYTES_MAX || reader.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 > FILE_BYTES_MAX {
        bail!("a file may have {} MiB: split it", FILE_BYTES_MAX >> 20);
    }
    Ok(bytes)
}

pub fn decode<'a>(bytes: &'a [u8], encoding: &'static Encoding) -> Result<Cow<'a, str>> {
    let (text, encoding, is_garbled) = encoding.decode(bytes);
    ensure!(
        !is_garbled && !text.contains('\0'),
        "this is not {} text: save it as CSV UTF-8, or name its encoding, such as --encoding windows-1252",
        encoding.name()
    );
    Ok(text)
}

pub struct Row {
    /// As an editor numbers it.
    pub line: u32,
    cells: StringRecord,
}

impl Row {
    /// As it stands in the file, or `None` past the row's end.
    pub fn raw(&self, place: usize) -> Option<&str> {
        self.cells.get(place)
    }

    /// Trimmed, and empty past the row's end.
    pub fn cell(&self, place: usize) -> &str {
        self.raw(place).map_or("", trimmed)
    }

    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(trimmed)
    }
}

/// Files that were joined have byte-order marks in their middle, and DOS ends a file with a control character.
pub fn trimmed(cell: &str) -> &str {
    cell.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{feff}' | '\x1a'))
}

/// Those that are not blank.
pub fn rows(text: &str, separator: u8) -> impl Iterator<Item = Row> {
    let bytes = text.as_bytes();
    let reader = ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(bytes);
    let (mut at, mut line) = (0, 1);
    let numbered = reader.into_records().map(move |cells| {
        let cells = cells.expect("the text is UTF-8 and in memory, and rows may differ in length");
        // The parser's own count is off after empty lines and carriage returns.
        let start = cells.position().map_or(0, |position| position.byte() as usize);
        while at < start || matches!(bytes.get(at), Some(b'\r' | b'\n')) {
            line += u32::from(matches!(bytes[at], b'\r' | b'\n') && !bytes[at..].starts_with(b"\r\n"));
            at += 1;
        }
        Row { line, cells }
    });
    numbered.filter(|row| row.cells().any(|cell| !cell.is_empty()))
}
