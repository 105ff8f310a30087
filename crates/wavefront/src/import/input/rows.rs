//! Rows of cells, which one thread makes in blocks while another reads them.

use super::text::BREAKS;
use anyhow::{Result, anyhow};
use std::ops::Range;
use std::rc::Rc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

const BLOCK_BYTES: usize = 128 << 10;
const BLOCKS_AHEAD_MAX: usize = 8;
/// Its rows fit in those blocks even if each byte is a cell, so they need no thread.
pub const SMALL_TEXT_BYTES_MAX: u64 = BLOCK_BYTES as u64 / 2;

#[derive(Default)]
struct Cells {
    text: String,
    /// Where each cell begins, and the last ends.
    bounds: Vec<usize>,
}

struct Block {
    cells: Cells,
    /// Each one's line and cells.
    rows: Vec<(u64, Range<usize>)>,
    share: f64,
}

#[derive(Clone)]
pub struct InputRow {
    /// As an editor numbers it.
    pub line: u64,
    all: Rc<Cells>,
    own: Range<usize>,
}

impl InputRow {
    /// As it stands in the file, or `None` past the row's end.
    #[inline]
    pub fn raw(&self, place: usize) -> Option<&str> {
        let (Cells { text, bounds }, place) = (&*self.all, self.own.start + place);
        (place < self.own.end).then(|| text.get(bounds[place]..bounds[place + 1]))?
    }

    /// Trimmed, and empty past the row's end.
    #[inline]
    pub fn cell(&self, place: usize) -> &str {
        self.raw(place).map_or("", trimmed)
    }

    #[inline]
    pub fn cells(&self) -> impl ExactSizeIterator<Item = &str> {
        (0..self.own.len()).map(|place| self.cell(place))
    }

    /// Whether a cell has a line break, which quotes allow.
    #[inline]
    pub fn has_break(&self) -> bool {
        let Cells { text, bounds } = &*self.all;
        memchr::memchr2(b'\n', b'\r', &text.as_bytes()[bounds[self.own.start]..bounds[self.own.end]]).is_some()
    }

    /// The rows that it would be if its quotes did not reach past their lines.
    pub fn lines(&self, separator: u8) -> impl Iterator<Item = Self> + use<> {
        let (mut cells, mut ends) = (Cells { text: String::new(), bounds: vec![0] }, Vec::new());
        for cell in (0..self.own.len()).filter_map(|place| self.raw(place)) {
            let is_open = cell.contains(BREAKS);
            for (nth, line) in cell.split(BREAKS).enumerate() {
                ends.extend((nth > 0).then_some(cells.bounds.len() - 1));
                for part in line.split(|c| is_open && c == char::from(separator)) {
                    cells.text.push_str(part);
                    cells.bounds.push(cells.text.len());
                }
            }
        }
        ends.push(cells.bounds.len() - 1);
        let (line, all, mut start) = (self.line, Rc::new(cells), 0);
        ends.into_iter().map(move |end| Self { line, all: all.clone(), own: std::mem::replace(&mut start, end)..end })
    }
}

/// Files that were joined have byte-order marks in their middle, and DOS ends a file with a control character.
#[inline]
pub fn trimmed(cell: &str) -> &str {
    match cell.as_bytes() {
        [] | [b'!'..=b'~'] | [b'!'..=b'~', .., b'!'..=b'~'] => cell,
        _ => cell.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{feff}' | '\x1a')),
    }
}

pub struct Rows<'a> {
    blocks: Receiver<Block>,
    cells: Rc<Cells>,
    rows: std::vec::IntoIter<(u64, Range<usize>)>,
    progress: &'a mut dyn FnMut(f64),
    is_over: bool,
}

impl Iterator for Rows<'_> {
    type Item = InputRow;

    #[inline]
    fn next(&mut self) -> Option<InputRow> {
        loop {
            let mut rows = self.rows.by_ref().map(|(line, own)| InputRow { line, all: self.cells.clone(), own });
            if let Some(row) = rows.find(|row| row.cells().any(|cell| !cell.is_empty())) {
                return Some(row);
            }
            let Block { cells, rows, share } = self.blocks.recv().inspect_err(|_| self.is_over = true).ok()?;
            (self.cells, self.rows) = (cells.into(), rows.into_iter());
            (self.progress)(share);
        }
    }
}

pub struct RowWriter {
    blocks: SyncSender<Block>,
    text: Vec<u8>,
    bounds: Vec<usize>,
    rows: Vec<(u64, Range<usize>)>,
    /// How much of the file is read.
    pub share: f64,
}

impl RowWriter {
    #[inline]
    pub fn push_cell(&mut self, cell: &[u8]) {
        self.push_cells(cell, &[cell.len()]);
    }

    #[inline]
    pub fn push_cells(&mut self, text: &[u8], ends: &[usize]) {
        self.bounds.extend(ends.iter().map(|end| self.text.len() + end));
        self.text.extend_from_slice(text);
    }

    /// Also fails once no more rows are wanted.
    #[inline]
    pub fn end_row(&mut self, line: u64) -> Result<()> {
        self.rows.push((line, self.rows.last().map_or(0, |(_, cells)| cells.end)..self.bounds.len() - 1));
        if self.text.len() + size_of_val(&self.bounds[..]) < BLOCK_BYTES { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<()> {
        fn renew<T>(list: &mut Vec<T>) -> Vec<T> {
            std::mem::replace(list, Vec::with_capacity(list.capacity().min(2 * list.len())))
        }
        let cells = Cells { text: String::from_utf8(renew(&mut self.text))?, bounds: renew(&mut self.bounds) };
        self.bounds.push(0);
        Ok(self.blocks.send(Block { cells, rows: renew(&mut self.rows), share: self.share })?)
    }
}

/// A failure to produce counts only if the consumer has asked for the rows behind it.
pub fn pipe<T>(
    is_small: bool,
    progress: &mut dyn FnMut(f64),
    consume: impl FnOnce(&mut Rows) -> T,
    produce: impl FnOnce(&mut RowWriter) -> Result<()> + Send,
) -> Result<T> {
    let (sender, blocks) = sync_channel(BLOCKS_AHEAD_MAX);
    std::thread::scope(|scope| {
        let work = move || {
            let mut out = RowWriter { blocks: sender, text: Vec::new(), bounds: vec![0], rows: Vec::new(), share: 0.0 };
            produce(&mut out).and(out.flush())
        };
        let (produced, producer) = if is_small { (work(), None) } else { (Ok(()), Some(scope.spawn(work))) };
        let mut rows = Rows { blocks, cells: Rc::default(), rows: Default::default(), progress, is_over: false };
        let (outcome, is_over) = (consume(&mut rows), rows.is_over);
        drop(rows);
        match producer
            .map_or(Ok(produced), |thread| thread.join())
            .unwrap_or_else(|_| Err(anyhow!("the file is damaged")))
        {
            Err(error) if is_over => Err(error),
            _ => Ok(outcome),
        }
    })
}
