//! Where a round is kept: in memory while it is small, and then in files without a name, which no crash leaves behind.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::borrow::Cow;
use std::convert::Infallible;
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use tempfile::{SpooledTempFile, spooled_tempfile};

const UNSPILLED_BYTES_MAX: usize = 8 << 20;
const SORTED_BYTES_MAX: usize = 32 << 20;
/// Past this many open files, the sorted parts are merged into one.
const PARTS_MAX: usize = 400;
const BLOCK_BYTES: usize = 64 << 10;

pub struct Sorter(grenad::Sorter<Distinct, Parts>, Vec<u8>);

pub struct Merged(grenad::MergerIter<SpooledTempFile, Distinct>);

/// Values that are put away in turn, and then looked up in any order.
pub struct Shelf {
    file: BufWriter<SpooledTempFile>,
    length: u64,
    scratch: Vec<u8>,
}

struct Parts;

impl grenad::ChunkCreator for Parts {
    type Chunk = SpooledTempFile;
    type Error = io::Error;

    fn create(&self) -> io::Result<SpooledTempFile> {
        Ok(spooled_tempfile(UNSPILLED_BYTES_MAX))
    }
}

/// No two keys are the same.
struct Distinct;

impl grenad::MergeFunction for Distinct {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        Ok(values[0].clone())
    }
}

impl Sorter {
    pub fn new() -> Self {
        let mut builder = grenad::SorterBuilder::new(Distinct);
        builder.dump_threshold(SORTED_BYTES_MAX).max_nb_chunks(PARTS_MAX).block_size(BLOCK_BYTES);
        Self(builder.chunk_creator(Parts).build(), vec![])
    }

    pub fn insert(&mut self, key: &[u8], value: &impl Serialize) -> Result<()> {
        self.0.insert(key, encode(value, &mut self.1)?).with_context(no_room)
    }

    pub fn finish(self) -> Result<Merged> {
        self.0.into_stream_merger_iter().map(Merged).with_context(no_room)
    }
}

impl Merged {
    pub fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        Ok(self.0.next()?.map(|(_, value)| postcard::from_bytes(value)).transpose()?)
    }
}

impl Shelf {
    pub fn new() -> Self {
        let file = BufWriter::with_capacity(BLOCK_BYTES, spooled_tempfile(UNSPILLED_BYTES_MAX));
        Self { file, length: 0, scratch: vec![] }
    }

    /// Tells where it lies. It may not follow a `get`.
    pub fn put(&mut self, value: &impl Serialize) -> Result<u64> {
        let (at, bytes) = (self.length, encode(value, &mut self.scratch)?);
        for part in [&(bytes.len() as u64).to_le_bytes(), bytes] {
            self.file.write_all(part).with_context(no_room)?;
            self.length += part.len() as u64;
        }
        Ok(at)
    }

    pub fn get<T: DeserializeOwned>(&mut self, at: u64) -> Result<T> {
        self.file.seek(SeekFrom::Start(at)).with_context(no_room)?;
        let mut length = [0; 8];
        self.file.get_mut().read_exact(&mut length)?;
        self.scratch.resize(u64::from_le_bytes(length) as usize, 0);
        self.file.get_mut().read_exact(&mut self.scratch)?;
        Ok(postcard::from_bytes(&self.scratch)?)
    }
}

fn encode<'a>(value: &impl Serialize, scratch: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    scratch.clear();
    Ok(postcard::to_io(value, scratch)?)
}

fn no_room() -> String {
    format!("cannot keep a backlog in {:?} to sort it: make room there, or set TMPDIR", tempfile::env::temp_dir())
}
