//! The bytes of an archive: the blocks from one checkpoint until another is whole, and the chunks of those checkpoints'
//! states and of all between. A chunk comes once, before the block that ends the first checkpoint which has it.
//!
//! ```text
//! archive = "wavefront archive\n" version(1) section+
//! section = length(4) crc32c(4) postcard(Section) chunk*
//! ```
//!
//! An export tells its contents first. A backup tells them after its chunks, of which it may have more than it needs, and
//! lacks those of the backups that it adds to.

use crate::protocol::blob::Key;
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::quarantine::Quarantine;
use crate::types::Version;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::io::{self, Read};

const MAGIC: &[u8] = b"wavefront archive\n";
/// The length and the checksum.
const PREFIX_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum Section {
    Contents(Contents),
    Blocks(Vec<Block>),
    /// Their lengths. Their bytes follow.
    Chunks(Vec<u32>),
    /// A state that is not made of chunks, as none was in format 1.
    Root(Key, Bytes),
    /// The id of the cluster that made it. From version 5 on, this is the first section.
    Cluster(u64),
}

#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub first: Bookmark,
    pub last: Bookmark,
    pub quarantines: Vec<Quarantine>,
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("it is not a Wavefront archive: make one with `backup` or `export`")]
    NotAnArchive,
    #[error("it has format version {0}, and this program knows version {last}: use a newer program", last = Version::LAST)]
    UnknownFormat(u8),
    #[error("it is cut short: copy it again, or make a new one")]
    CutShort,
    #[error("it is damaged: use another copy, or make a new one")]
    Damaged,
    #[error("more follows its end, as when files are joined: keep each archive in a file of its own")]
    TooLong,
    #[error("it adds to earlier backups, and one of those is missing: name them all")]
    LacksEarlier,
    #[error(transparent)]
    Unreadable(#[from] io::Error),
    /// The archive is sound, but does not fit this program or this question.
    #[error("{0}")]
    Unfit(String),
}

impl From<String> for ArchiveError {
    fn from(cause: String) -> Self {
        Self::Unfit(cause)
    }
}

pub fn start(version: Version) -> Bytes {
    [MAGIC, &[version.0]].concat().into()
}

/// With the section that names the cluster.
pub fn start_of(cluster: u64, version: Version) -> Bytes {
    [start(version), section(version, &Section::Cluster(cluster))].concat().into()
}

pub fn section(version: Version, section: &Section) -> Bytes {
    framed(&[&version.encode_onto(section, vec![])])
}

pub fn chunks<'a>(version: Version, chunks: impl Iterator<Item = &'a [u8]> + Clone) -> Bytes {
    let lens = Section::Chunks(chunks.clone().map(|chunk| chunk.len() as u32).collect());
    let lens = version.encode_onto(&lens, vec![]);
    framed(&Vec::from_iter([&lens[..]].into_iter().chain(chunks.map(|chunk| chunk as &[u8]))))
}

fn framed(body: &[&[u8]]) -> Bytes {
    let len = u32::try_from(body.iter().map(|part| part.len()).sum::<usize>()).expect("a page is bounded");
    let checksum = body.iter().fold(0, |checksum, part| crc32c::crc32c_append(checksum, part));
    [&[&len.to_le_bytes()[..], &checksum.to_le_bytes()], body].concat().concat().into()
}

/// Takes an archive apart, from its start.
pub struct Sections<R> {
    reader: R,
    pub version: Version,
    /// How many bytes it has read.
    pub offset: u64,
}

impl<R: Read> Sections<R> {
    pub fn open(mut reader: R) -> Result<Self, ArchiveError> {
        match take(&mut reader, MAGIC.len() + 1)?.strip_prefix(MAGIC) {
            Some(&[version]) if (1..=Version::LAST.0).contains(&version) => {
                Ok(Self { reader, version: Version(version), offset: MAGIC.len() as u64 + 1 })
            }
            Some(&[other]) => Err(ArchiveError::UnknownFormat(other)),
            _ => Err(ArchiveError::NotAnArchive),
        }
    }

    pub fn expect_end(&mut self) -> Result<(), ArchiveError> {
        take(&mut self.reader, 1)?.is_empty().then_some(()).ok_or(ArchiveError::TooLong)
    }

    /// What the next section has after its checksum.
    pub fn next_body(&mut self) -> Result<Bytes, ArchiveError> {
        let reader = &mut self.reader;
        let mut word = || take(reader, 4)?.try_into().map(u32::from_le_bytes).map_err(|_| ArchiveError::CutShort);
        let (length, checksum) = (word()? as usize, word()?);
        let body = take(reader, length)?;
        self.offset += (PREFIX_BYTES + length) as u64;
        match body.len() < length {
            true => Err(ArchiveError::CutShort),
            false => (crc32c::crc32c(&body) == checksum).then(|| body.into()).ok_or(ArchiveError::Damaged),
        }
    }
}

/// Fewer bytes only at the reader's end. A wrong length takes no more memory than the reader has bytes.
fn take(reader: &mut impl Read, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![];
    reader.take(count as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}
