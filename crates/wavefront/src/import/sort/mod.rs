//! Sorts more items than fit in memory, so that they can be read in order any number of times.
//!
//! Each full chunk is sorted on a thread of its own, and written to a temporary file as a *run*. Readers merge the runs.

mod run;

use anyhow::{Context, Result};
use run::{Encoder, RunReader, Scratch};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::thread::JoinHandle;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

const CHUNK_BYTES: usize = 32 << 20;
/// A reader has a buffer for each.
const RUNS_MAX: usize = if cfg!(test) { 4 } else { 1024 };
const THREADS_MAX: usize = 2;

#[cfg(test)]
thread_local! {
    /// Unit tests spill with a few rows, unless they are about speed: each spill waits for the scheduler.
    pub static SPILLS_EARLY: std::cell::Cell<bool> = const { std::cell::Cell::new(true) };
}

fn chunk_bytes() -> usize {
    #[cfg(test)]
    if SPILLS_EARLY.get() {
        return 2 << 10;
    }
    CHUNK_BYTES
}

/// It has up to 16 words of 8 bytes.
pub trait Item: Copy + Send + TryFromBytes + IntoBytes + Immutable + 'static {
    type Key: Ord;

    /// Items with equal keys come in any order.
    fn key(&self) -> Self::Key;
}

impl<const N: usize> Item for [u64; N] {
    type Key = Self;

    fn key(&self) -> Self {
        *self
    }
}

type Spilled<T> = io::Result<(Range<u64>, Vec<T>)>;

pub struct Sorter<T> {
    sorted: Sorted<T>,
    spilling: VecDeque<JoinHandle<Spilled<T>>>,
    /// Of the temporary file. Later items are dropped, and [`finish`](Self::finish) fails.
    failure: Option<io::Error>,
}

pub struct Sorted<T> {
    /// The last chunk stays in memory.
    chunk: Vec<T>,
    scratch: Option<Arc<Scratch>>,
    runs: Vec<Range<u64>>,
}

impl<T> Default for Sorter<T> {
    fn default() -> Self {
        let sorted = Sorted { chunk: Vec::new(), scratch: None, runs: Vec::new() };
        Self { sorted, spilling: VecDeque::new(), failure: None }
    }
}

impl<T: Item> Sorter<T> {
    #[inline]
    pub fn push(&mut self, item: T) {
        self.sorted.chunk.push(item);
        if self.sorted.chunk.len() == chunk_bytes() / size_of::<T>() {
            self.failure = self.failure.take().or_else(|| self.spill().err());
            self.sorted.chunk.clear();
        }
    }

    #[cold]
    fn spill(&mut self) -> io::Result<()> {
        let scratch = match &self.sorted.scratch {
            Some(scratch) => scratch.clone(),
            None => self.sorted.scratch.insert(Scratch::new()?.into()).clone(),
        };
        let spare = self.wait_until(THREADS_MAX - 1)?.unwrap_or_else(|| Vec::with_capacity(self.sorted.chunk.len()));
        let mut chunk = std::mem::replace(&mut self.sorted.chunk, spare);
        self.spilling.push_back(std::thread::Builder::new().spawn(move || {
            chunk.sort_unstable_by_key(T::key);
            let mut encoder = Encoder::default();
            chunk.iter().for_each(|item| encoder.push(item));
            Ok((encoder.flush(&scratch)?, chunk))
        })?);
        Ok(())
    }

    /// Gives the memory of a thread that has ended.
    fn wait_until(&mut self, threads: usize) -> io::Result<Option<Vec<T>>> {
        let mut spare = None;
        for thread in self.spilling.drain(..self.spilling.len().saturating_sub(threads)) {
            let (run, chunk) = thread.join().expect("sorting does not panic")?;
            self.sorted.runs.push(run);
            spare = Some(chunk);
        }
        Ok(spare)
    }

    pub fn finish(mut self) -> Result<Sorted<T>> {
        self.sorted.chunk.sort_unstable_by_key(T::key);
        self.failure.take().map_or(Ok(()), Err).and_then(|()| self.wait_until(0)).with_context(no_room)?;
        while self.sorted.runs.len() > RUNS_MAX {
            self.sorted.merge_first_runs().with_context(no_room)?;
        }
        Ok(self.sorted)
    }
}

pub fn no_room() -> String {
    format!("cannot use {} for temporary files: make room, or set TMPDIR", std::env::temp_dir().display())
}

impl<T: Item> Sorted<T> {
    pub fn cursor(&self) -> Result<Cursor<'_, T>> {
        Cursor::new(self.scratch.as_deref(), &self.runs, &self.chunk)
    }

    pub fn scan(&self, mut each: impl FnMut(&T)) -> Result<()> {
        let mut cursor = self.cursor()?;
        while let Some(item) = cursor.next()? {
            each(item);
        }
        Ok(())
    }

    fn merge_first_runs(&mut self) -> Result<()> {
        let scratch = self.scratch.as_deref().expect("runs have a file");
        let runs = Vec::from_iter(self.runs.drain(..RUNS_MAX));
        let (mut cursor, mut encoder) = (Cursor::<T>::new(Some(scratch), &runs, &[])?, Encoder::default());
        // No other thread writes now, so its pieces follow each other.
        let start = encoder.flush(scratch)?.start;
        while let Some(item) = cursor.next()? {
            encoder.push(item);
            if encoder.len() >= chunk_bytes() {
                encoder.flush(scratch)?;
            }
        }
        self.runs.push(start..encoder.flush(scratch)?.end);
        Ok(())
    }
}

pub struct Cursor<'a, T: Item> {
    runs: Vec<RunReader<'a>>,
    chunk: std::slice::Iter<'a, T>,
    /// The next item of each run, and last that of the chunk.
    heads: Vec<Option<T>>,
    /// The run whose head was given last. It often has the next too, so it stays out of the heap.
    front: usize,
    others: BinaryHeap<Reverse<(T::Key, usize)>>,
}

impl<'a, T: Item> Cursor<'a, T> {
    fn new(scratch: Option<&'a Scratch>, runs: &[Range<u64>], chunk: &'a [T]) -> Result<Self> {
        let runs = Vec::from_iter(runs.iter().filter_map(|run| Some(RunReader::new(scratch?, run.clone()))));
        let heads = vec![None; runs.len() + 1];
        let mut cursor = Self { runs, chunk: chunk.iter(), heads, front: 0, others: BinaryHeap::new() };
        for run in 1..cursor.heads.len() {
            cursor.advance(run)?;
            cursor.others.extend(cursor.heads[run].map(|head| Reverse((head.key(), run))));
        }
        Ok(cursor)
    }

    #[inline]
    fn advance(&mut self, run: usize) -> Result<()> {
        self.heads[run] = match self.runs.get_mut(run) {
            Some(reader) => reader.next().with_context(no_room)?,
            None => self.chunk.next().copied(),
        };
        Ok(())
    }

    #[inline]
    pub fn next(&mut self) -> Result<Option<&T>> {
        self.advance(self.front)?;
        match self.heads[self.front].as_ref().map(T::key) {
            Some(key) => {
                if let Some(mut least) = self.others.peek_mut().filter(|least| least.0.0 < key) {
                    self.front = std::mem::replace(&mut least.0, (key, self.front)).1;
                }
            }
            None => self.front = self.others.pop().map_or(self.front, |Reverse((_, run))| run),
        }
        Ok(self.heads[self.front].as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn any_number_of_items_comes_back_in_order_each_time() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for count in (0..180).chain([1000, 20_000]) {
            let bound = u64::MAX >> random.random_range(0..64);
            let mut items = Vec::from_iter((0..count).map(|step| [random.random_range(0..=bound), 7 * step, 5]));
            let mut sorter = Sorter::default();
            items.iter().for_each(|&item| sorter.push(item));
            let sorted = sorter.finish().unwrap();
            items.sort_unstable();
            for _ in 0..2 {
                let mut read = Vec::new();
                sorted.scan(|&item| read.push(item)).unwrap();
                assert_eq!(read, items);
            }
        }
    }
}
