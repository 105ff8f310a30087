//! A source's rows, kept until it is known which columns they need.

use anyhow::{Context, Result};
use std::io::{BufReader, BufWriter, Read, Seek, Write};
use tempfile::SpooledTempFile;
use wavefront_client::{AnyKey, SeriesRow};

const MEMORY_BYTES: usize = 64 << 20;

pub struct Spool {
    /// Each with the bytes of its rows.
    keys: Vec<(AnyKey, usize)>,
    rows: BufWriter<SpooledTempFile>,
}

impl Spool {
    pub fn new() -> Self {
        Self { keys: Vec::new(), rows: BufWriter::new(SpooledTempFile::new(MEMORY_BYTES)) }
    }

    pub fn push(&mut self, key: AnyKey, rows: &[SeriesRow]) -> Result<()> {
        let bytes = postcard::to_stdvec(rows)?;
        self.keys.push((key, bytes.len()));
        self.rows.write_all(&bytes).context("cannot write a temporary file: set TMPDIR to a folder with room")
    }

    pub fn drain(self, mut each: impl FnMut(&AnyKey, &[SeriesRow]) -> Result<()>) -> Result<()> {
        let mut file = self.rows.into_inner().map_err(std::io::IntoInnerError::into_error)?;
        file.rewind()?;
        let (mut file, mut bytes) = (BufReader::new(file), Vec::new());
        self.keys.iter().try_for_each(|(key, len)| {
            bytes.resize(*len, 0);
            file.read_exact(&mut bytes)?;
            each(key, &postcard::from_bytes::<Vec<SeriesRow>>(&bytes)?)
        })
    }
}
