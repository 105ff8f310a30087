//! Runs in a temporary file. Most words of a sorted row go on as they did, so an item is a mask and the words that don't.

use super::Item;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use zerocopy::IntoBytes;

type Mask = u16;
const WORDS_MAX: usize = Mask::BITS as usize;
const ITEM_BYTES_MAX: usize = size_of::<Mask>() + 8 * WORDS_MAX;
const READ_BYTES: u64 = 64 << 10;

/// It has no name, so a process that is killed leaves nothing behind.
pub struct Scratch {
    file: File,
    length: AtomicU64,
}

impl Scratch {
    pub fn new() -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile()?, length: 0.into() })
    }
}

#[derive(Default)]
struct Trend {
    words: [u64; WORDS_MAX],
    steps: [u64; WORDS_MAX],
}

const fn words_of<T>() -> usize {
    const { assert!(size_of::<T>().is_multiple_of(8) && size_of::<T>() <= 8 * WORDS_MAX) };
    size_of::<T>() / 8
}

#[derive(Default)]
pub struct Encoder {
    trend: Trend,
    bytes: Vec<u8>,
}

impl Encoder {
    #[inline]
    pub fn push<T: Item>(&mut self, item: &T) {
        let (Trend { words, steps }, start, mut mask) = (&mut self.trend, self.bytes.len(), 0 as Mask);
        self.bytes.extend(mask.to_ne_bytes());
        for (place, &word) in item.as_bytes().as_chunks().0.iter().enumerate() {
            let word = u64::from_ne_bytes(word);
            let step = word.wrapping_sub(std::mem::replace(&mut words[place], word));
            if std::mem::replace(&mut steps[place], step) != step {
                mask |= 1 << place;
                self.bytes.extend(step.to_ne_bytes());
            }
        }
        self.bytes[start..][..size_of::<Mask>()].copy_from_slice(&mask.to_ne_bytes());
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Tells where the bytes are now.
    pub fn flush(&mut self, scratch: &Scratch) -> io::Result<Range<u64>> {
        let length = self.bytes.len() as u64;
        let start = scratch.length.fetch_add(length, Ordering::Relaxed);
        scratch.file.write_all_at(&self.bytes, start)?;
        self.bytes.clear();
        Ok(start..start + length)
    }
}

pub struct RunReader<'a> {
    file: &'a File,
    unread: Range<u64>,
    buffer: Vec<u8>,
    taken: usize,
    trend: Trend,
}

impl<'a> RunReader<'a> {
    pub fn new(scratch: &'a Scratch, run: Range<u64>) -> Self {
        Self { file: &scratch.file, unread: run, buffer: Vec::new(), taken: 0, trend: Trend::default() }
    }

    #[inline]
    pub fn next<T: Item>(&mut self) -> io::Result<Option<T>> {
        if self.buffer.len() - self.taken < ITEM_BYTES_MAX && !self.unread.is_empty() {
            self.refill()?;
        }
        let Some((&mask, mut rest)) = self.buffer[self.taken..].split_first_chunk() else { return Ok(None) };
        let (Trend { words, steps }, mut mask) = (&mut self.trend, Mask::from_ne_bytes(mask));
        while mask != 0 {
            let (&step, after) = rest.split_first_chunk().ok_or(io::ErrorKind::InvalidData)?;
            steps[mask.trailing_zeros() as usize] = u64::from_ne_bytes(step);
            (rest, mask) = (after, mask & (mask - 1));
        }
        self.taken = self.buffer.len() - rest.len();
        let words = &mut words[..words_of::<T>()];
        words.iter_mut().zip(steps).for_each(|(word, step)| *word = word.wrapping_add(*step));
        Ok(Some(T::try_read_from_bytes(words.as_bytes()).map_err(|_| io::ErrorKind::InvalidData)?))
    }

    #[cold]
    fn refill(&mut self) -> io::Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        let (kept, more) = (self.buffer.len(), READ_BYTES.min(self.unread.end - self.unread.start));
        self.buffer.resize(kept + more as usize, 0);
        self.file.read_exact_at(&mut self.buffer[kept..], self.unread.start)?;
        self.unread.start += more;
        Ok(())
    }
}
