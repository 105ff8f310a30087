//! A file's text, and its lines.

use super::{Content, trimmed};
use crate::import::sort::no_room;
use anyhow::{Context, Result, ensure};
use encoding_rs::{DecoderResult, Encoding, UTF_8};
use memchr::{memchr, memchr2, memmem, memrchr2};
use std::io::Write;

pub const ROW_BYTES_MAX: usize = 16 << 20;
pub const BREAKS: [char; 2] = ['\n', '\r'];

/// In UTF-8.
pub struct Text {
    content: Content,
    /// Behind a byte-order mark.
    start: u64,
}

impl Text {
    pub(super) fn decode(content: Content, encoding: &'static Encoding) -> Result<Self> {
        let (encoding, mark) = Encoding::for_bom(&content.bytes(0, 3)?).unwrap_or((encoding, 0));
        let mut copy = (encoding != UTF_8).then(tempfile::tempfile).transpose().with_context(no_room)?;
        let (mut decoder, mut text, mut unbroken) = (encoding.new_decoder_without_bom_handling(), String::new(), 0);
        for piece in content.pieces(mark as u64).chain([Ok(Vec::new())]) {
            let piece = piece?;
            text.clear();
            text.reserve(decoder.max_utf8_buffer_length_without_replacement(piece.len()).expect("a piece is small"));
            let (outcome, _) = decoder.decode_to_string_without_replacement(&piece, &mut text, piece.is_empty());
            ensure!(
                outcome == DecoderResult::InputEmpty && memchr(0, text.as_bytes()).is_none(),
                "this is not {} text: save it as CSV UTF-8, or name its encoding, such as --encoding windows-1252",
                encoding.name()
            );
            unbroken = match ended(text.as_bytes()) {
                0 => unbroken + text.len(),
                end => text.len() - end,
            };
            ensure!(unbroken <= ROW_BYTES_MAX, "a line may have {} MiB", ROW_BYTES_MAX >> 20);
            copy.iter_mut().try_for_each(|copy| copy.write_all(text.as_bytes())).with_context(no_room)?;
        }
        Ok(match copy {
            Some(copy) => Self { content: Content::of(copy)?, start: 0 },
            None => Self { content, start: mark as u64 },
        })
    }

    pub(super) fn len(&self) -> u64 {
        self.content.length - self.start
    }

    pub(super) fn pieces(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.content.pieces(self.start)
    }

    /// Pieces that end where a line does.
    fn passages(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.pieces().chain([Ok(vec![b'\n'])]).scan(Vec::new(), |rest, piece| {
            Some(piece.map(|piece| {
                rest.extend(piece);
                let unended = rest.split_off(ended(rest));
                std::mem::replace(rest, unended)
            }))
        })
    }

    /// Trimmed, and without the blank ones. So are those of the next two.
    pub fn first_lines(&self, count: usize) -> Result<Vec<String>> {
        let (mut first, mut passages) = (Vec::new(), self.passages());
        while first.len() < count
            && let Some(passage) = passages.next()
        {
            first.extend(lines(&String::from_utf8_lossy(&passage?)).take(count - first.len()).map(String::from));
        }
        Ok(first)
    }

    /// Also tells whether a line break follows it.
    pub fn last_line(&self) -> Result<(Option<String>, bool)> {
        let tail = self.tail()?;
        let is_ended = trimmed(&String::from_utf8_lossy(&tail[ended(&tail)..])).is_empty();
        Ok((lines(&String::from_utf8_lossy(&tail)).next_back().map(String::from), is_ended))
    }

    pub fn count_lines(&self, line: &str) -> Result<usize> {
        let (finder, mut count) = (memmem::Finder::new(line), 0);
        for passage in self.passages() {
            let mut rest = &passage?[..];
            while let Some(at) = finder.find(rest) {
                let end = memchr2(b'\n', b'\r', &rest[at..]).map_or(rest.len(), |length| at + length);
                count += usize::from(trimmed(&String::from_utf8_lossy(&rest[ended(&rest[..at])..end])) == line);
                rest = &rest[end..];
            }
        }
        Ok(count)
    }

    /// Leaves out what follows the last line break, and tells whether anything does.
    pub fn cut_unended(&mut self) -> Result<bool> {
        let tail = self.tail()?;
        let unended = tail.len() - ended(&tail);
        self.content.length -= unended as u64;
        Ok(unended > 0)
    }

    /// It has the whole last line.
    fn tail(&self) -> Result<Vec<u8>> {
        let count = self.len().min(ROW_BYTES_MAX as u64 + 2 * super::PIECE_BYTES);
        self.content.bytes(self.content.length - count, count)
    }
}

fn lines(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(BREAKS).map(trimmed).filter(|line| !line.is_empty())
}

/// The length of the lines that are ended.
fn ended(bytes: &[u8]) -> usize {
    memrchr2(b'\n', b'\r', bytes).map_or(0, |end| end + 1)
}
