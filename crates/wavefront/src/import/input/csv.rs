//! Splits text into rows of cells, and numbers their lines.

use super::rows::RowWriter;
use super::text::{ROW_BYTES_MAX, Text};
use anyhow::{Result, bail, ensure};
use csv_core::{ReadRecordResult, ReaderBuilder};

pub fn split(text: &Text, separator: u8, out: &mut RowWriter) -> Result<()> {
    let mut parser = ReaderBuilder::new().delimiter(separator).build();
    let (mut cells, mut ends, mut filled, mut count) = (vec![0; 1024], vec![0; 64], 0, 0);
    let (mut lines, mut first_line, mut bytes) = (Lines { line: 1, is_after_return: false }, None, 0);
    // The parser is never told that the text has ended, since it would close an open quote.
    for piece in text.pieces().chain([Ok(vec![b'\n'])]) {
        let piece = piece?;
        bytes += piece.len();
        out.share = bytes as f64 / text.len().max(1) as f64;
        let mut rest = &piece[..];
        loop {
            if first_line.is_none() {
                let blank = rest.iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
                lines.pass(rest.split_off(..blank).unwrap_or_default());
            }
            if rest.is_empty() {
                break;
            }
            let line = *first_line.get_or_insert(lines.line);
            let (outcome, taken, written, ended) = parser.read_record(rest, &mut cells[filled..], &mut ends[count..]);
            lines.pass(rest.split_off(..taken).unwrap_or_default());
            (filled, count) = (filled + written, count + ended);
            ensure!(
                filled + count <= ROW_BYTES_MAX,
                "line {line}: a row may have {} MiB: look for a quote that is not closed",
                ROW_BYTES_MAX >> 20
            );
            match outcome {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => cells.resize(2 * cells.len(), 0),
                ReadRecordResult::OutputEndsFull => ends.resize(2 * ends.len(), 0),
                ReadRecordResult::Record => {
                    out.push_cells(&cells[..filled], &ends[..count]);
                    out.end_row(line)?;
                    (filled, count, first_line) = (0, 0, None);
                }
                ReadRecordResult::End => break,
            }
        }
    }
    match first_line {
        Some(line) => bail!("line {line}: a quote is not closed, so the rest of the file would be one cell"),
        None => Ok(()),
    }
}

/// The parser's own count is off after empty lines and carriage returns.
struct Lines {
    line: u64,
    is_after_return: bool,
}

impl Lines {
    #[inline]
    fn pass(&mut self, bytes: &[u8]) {
        let Some(&last) = bytes.last() else { return };
        for at in memchr::memchr2_iter(b'\r', b'\n', bytes) {
            let is_after_return = at.checked_sub(1).map_or(self.is_after_return, |before| bytes[before] == b'\r');
            self.line += u64::from(bytes[at] == b'\r' || !is_after_return);
        }
        self.is_after_return = last == b'\r';
    }
}
