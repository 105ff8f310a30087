//! A row as the file has it, in a form of fixed size that can be sorted on disk.

use super::sort::{Item, no_room};
use super::values::Quality;
use anyhow::{Context, Result};
use std::cell::RefCell;
use std::io::{self, BufWriter, Read, Seek, SeekFrom, Write};
use tempfile::SpooledTempFile;
use wavefront_graph::{SignalId, Value};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// A keyed source gets each meter's readings of this long together.
const STRETCH_MS: u64 = 7 * 86_400_000;
const SHELF_MEMORY_BYTES: usize = 8 << 20;

/// What a row is known by when it comes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Immutable, IntoBytes, TryFromBytes)]
#[repr(u8)]
pub enum RowKind {
    /// Its meter and its time.
    Reading,
    /// Those, its value, and its number among the file's equal rows. It is a dated row for a `sum` source.
    Event,
    /// Its import and its place, of which its source knows nothing.
    Undated,
}

impl RowKind {
    pub const ALL: [Self; 3] = [Self::Reading, Self::Event, Self::Undated];
}

#[derive(Clone, Copy, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
pub struct Entry {
    pub place: Place,
    pub line: u64,
    pub key: u64,
    /// These two are 0 where there is none.
    pub time_ms: u64,
    pub end_ms: u64,
    pub revision: u64,
    /// Of a value that is on the shelf, its hash.
    pub bits: u64,
    pub shelf_offset: u64,
    pub source: u32,
    pub form: Form,
    pub quality: Quality,
    pub kind: RowKind,
    pub flags: u8,
}

/// Where a row stands in its file.
#[derive(Clone, Copy, Default, Immutable, IntoBytes, TryFromBytes)]
#[repr(C)]
pub struct Place {
    pub rows_before: u64,
    pub undated_before: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Immutable, IntoBytes, TryFromBytes)]
#[repr(u8)]
pub enum Form {
    /// A gap or a withdrawal.
    Absent,
    Int,
    Float,
    Bool,
    Shelved,
}

impl Entry {
    /// Its source has `per`.
    pub const KEYED: u8 = 1;
    /// It is sent with its meter's other readings, and not with the others of its time.
    pub const IN_SERIES: u8 = 2;
    /// It is stamped with the time from which the clocks went forward.
    pub const CLOCK_LEFT: u8 = 4;
    /// It is an estimate, and its source knows of those.
    pub const ESTIMATED: u8 = 8;
    /// It is a reading that has the [`Quality`] of an estimate, and is sent as an actual one.
    pub const SUBSTITUTE: u8 = 16;

    #[inline]
    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline]
    pub fn meter(&self) -> (SignalId, u64) {
        (SignalId(self.source), self.key)
    }

    #[inline]
    pub fn at_ms(&self) -> Option<u64> {
        Some(self.time_ms).filter(|&ms| ms > 0)
    }

    #[inline]
    pub fn until_ms(&self) -> Option<u64> {
        Some(self.end_ms).filter(|&ms| ms > 0)
    }

    #[inline]
    pub fn has_value(&self) -> bool {
        self.form != Form::Absent
    }

    /// Of two rows of one reading, the later stands unless this is lower.
    pub fn rank(&self) -> (bool, u64, Quality) {
        (!self.has(Self::ESTIMATED), self.revision, self.quality.min(Quality::Actual))
    }

    pub fn says_the_same(&self, other: &Self) -> bool {
        (self.form, self.bits) == (other.form, other.bits) && self.has_revision_of(other)
    }

    /// As its source compares them.
    pub fn has_revision_of(&self, other: &Self) -> bool {
        (self.revision, self.has(Self::ESTIMATED)) == (other.revision, other.has(Self::ESTIMATED))
    }

    #[inline]
    pub fn stretch_end_ms(&self) -> u64 {
        (self.time_ms + 1).next_multiple_of(STRETCH_MS)
    }
}

/// This brings the rows of a reading together, and equal events. It is close to the order of sending.
impl Item for Entry {
    type Key = (u64, u32, u64, u64, u64, u64);

    #[inline]
    fn key(&self) -> Self::Key {
        let Self { source, key, time_ms, place: Place { rows_before, .. }, .. } = *self;
        match self.kind {
            _ if self.has(Self::IN_SERIES) => (self.stretch_end_ms(), source, key, time_ms, self.end_ms, rows_before),
            RowKind::Reading => (time_ms, source, key, time_ms, self.end_ms, rows_before),
            RowKind::Event => (time_ms, source, key, time_ms, self.bits, rows_before),
            RowKind::Undated => (0, 0, 0, 0, 0, rows_before),
        }
    }
}

/// Holds the values of programs' own types, which have any length.
pub struct Shelf {
    file: RefCell<BufWriter<SpooledTempFile>>,
    length: u64,
}

impl Default for Shelf {
    fn default() -> Self {
        Self { file: BufWriter::new(SpooledTempFile::new(SHELF_MEMORY_BYTES)).into(), length: 0 }
    }
}

impl Shelf {
    /// Gives an entry's `form`, `bits` and `shelf_offset`. All values are put before any is taken.
    #[inline]
    pub fn put(&mut self, value: Option<Value>) -> Result<(Form, u64, u64)> {
        Ok(match value {
            None => (Form::Absent, 0, 0),
            Some(Value::Int(int)) => (Form::Int, int as u64, 0),
            Some(Value::Float(float)) => (Form::Float, float.to_bits(), 0),
            Some(Value::Bool(flag)) => (Form::Bool, flag.into(), 0),
            Some(other) => {
                let (bytes, offset) = (postcard::to_stdvec(&other)?, self.length);
                let framed = [&bytes.len().to_ne_bytes()[..], &bytes].concat();
                self.file.get_mut().write_all(&framed).with_context(no_room)?;
                self.length += framed.len() as u64;
                (Form::Shelved, xxh3_64(other.to_string().as_bytes()), offset)
            }
        })
    }

    #[inline]
    pub fn value(&self, entry: &Entry) -> Result<Option<Value>> {
        Ok(Some(match entry.form {
            Form::Absent => return Ok(None),
            Form::Int => Value::Int(entry.bits as i64),
            Form::Float => Value::Float(f64::from_bits(entry.bits)),
            Form::Bool => Value::Bool(entry.bits != 0),
            Form::Shelved => postcard::from_bytes(&self.read(entry.shelf_offset).with_context(no_room)?)?,
        }))
    }

    fn read(&self, offset: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut length) = (self.file.borrow_mut(), [0; size_of::<usize>()]);
        file.seek(SeekFrom::Start(offset))?;
        file.get_mut().read_exact(&mut length)?;
        let mut bytes = vec![0; usize::from_ne_bytes(length)];
        file.get_mut().read_exact(&mut bytes).map(|()| bytes)
    }
}
