//! A stretch of the log outside its cluster: the blocks from one checkpoint until another is whole. Before them come
//! those since the first one's floor, with nothing in them but the blobs of states.
//!
//! ```text
//! archive = "wavefront archive\n" version(1) section(Contents) section([Block])+
//! section = length(4) crc32c(4) postcard
//! ```

use super::evaluator::Bench;
use super::explain::Explainer;
use super::playback::{Playback, Scope};
use crate::past::Format1Bookmark;
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::findings::Explanation;
use crate::protocol::quarantine::Quarantine;
use crate::protocol::state::{Found, Reach};
use crate::types::{Moment, Progress, Wave};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, Read};
use wavefront_graph::Kinds;

const MAGIC: &[u8] = b"wavefront archive\n";
/// Blocks tell their own form, so those of earlier versions are read in the same way.
const VERSION: u8 = 4;

/// Reads an archive once, from its start. It holds the cells' states, and a few megabytes of the rest at a time.
pub struct Archive<R> {
    reader: R,
    pub(super) contents: Contents,
    /// The last block that was read.
    read: Wave,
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
    #[error("it has format version {0}, and this program knows version {VERSION}: use a newer program")]
    UnknownFormat(u8),
    #[error("it is cut short: copy it again, or make a new one")]
    CutShort,
    #[error("it is damaged: use another copy, or make a new one")]
    Damaged,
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

pub fn head(contents: &Contents) -> Vec<u8> {
    put_section([MAGIC, &[VERSION]].concat(), contents)
}

pub fn put_section(mut bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    let body = crate::types::encode(value);
    bytes.extend(u32::try_from(body.len()).expect("a read of the log is bounded").to_le_bytes());
    bytes.extend(crc32c::crc32c(&body).to_le_bytes());
    bytes.extend(body);
    bytes
}

/// Fewer bytes only at the reader's end. A wrong length takes no more memory than the reader has bytes.
fn take(reader: &mut impl Read, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![];
    reader.take(count as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn take_section<T: DeserializeOwned>(reader: &mut impl Read) -> Result<T, ArchiveError> {
    let mut word = || take(reader, 4)?.try_into().map(u32::from_le_bytes).map_err(|_| ArchiveError::CutShort);
    let (length, checksum) = (word()? as usize, word()?);
    let body = take(reader, length)?;
    if body.len() < length {
        return Err(ArchiveError::CutShort);
    }
    (crc32c::crc32c(&body) == checksum).then(|| postcard::from_bytes(&body).ok()).flatten().ok_or(ArchiveError::Damaged)
}

impl<R: Read> Archive<R> {
    pub fn open(mut reader: R) -> Result<Self, ArchiveError> {
        let contents: Contents = match take(&mut reader, MAGIC.len() + 1)?.strip_prefix(MAGIC) {
            Some([1]) => {
                let (first, last, quarantines): (Format1Bookmark, Format1Bookmark, _) = take_section(&mut reader)?;
                Contents { first: first.into(), last: last.into(), quarantines }
            }
            Some([2..=VERSION]) => take_section(&mut reader)?,
            Some(&[other]) => return Err(ArchiveError::UnknownFormat(other)),
            _ => return Err(ArchiveError::NotAnArchive),
        };
        Ok(Self { reader, read: contents.first.floor, contents })
    }

    /// It holds the state after this wave,
    pub fn first(&self) -> Moment {
        Moment { wave: self.contents.first.wave, time_ms: self.contents.first.time_ms }
    }

    /// and all that happened up to this one.
    pub fn last(&self) -> Moment {
        Moment { wave: self.contents.last.wave, time_ms: self.contents.last.time_ms }
    }

    /// Reads it to its end, to see that it is whole.
    pub fn check(self) -> Result<(), ArchiveError> {
        self.last_checkpoint().map(drop)
    }

    pub fn explain(self, kinds: &Kinds, signal: &str, wave: Wave) -> Result<Explanation, ArchiveError> {
        self.explain_key(kinds, signal, None, wave)
    }

    /// A signal with `per` needs a key.
    pub fn explain_key(
        mut self,
        kinds: &Kinds,
        signal: &str,
        key: Option<u64>,
        wave: Wave,
    ) -> Result<Explanation, ArchiveError> {
        let (first, last) = (self.first().wave + 1, self.last().wave);
        let (playback, quarantines) =
            (self.playback(kinds, Scope::Upstream(signal.into(), key)), self.contents.quarantines.clone());
        let (mut explainer, progress) = (Explainer::new(playback, signal.into(), key, wave), Progress::default());
        while (first..=last).contains(&wave)
            && let Some(blocks) = self.next_blocks()?
        {
            if let Some(explanation) = explainer.run(blocks, &mut Bench::unlimited(&quarantines, &progress))? {
                return Ok(explanation);
            }
        }
        Err(format!("it holds the waves after {} up to {last}, not wave {wave}", first - 1).into())
    }

    /// The last of its waves that is not after this time.
    pub fn wave_at(mut self, time_ms: u64) -> Result<Wave, ArchiveError> {
        let (first, last, mut found) = (self.first(), self.last(), None);
        while time_ms <= last.time_ms
            && let Some(blocks) = self.next_blocks()?
        {
            let fits = |block: &&Block| block.time_ms <= time_ms && block.wave <= last.wave;
            found = blocks.iter().rfind(fits).map(|block| block.wave).or(found);
        }
        let cause = || format!("it holds the times after {} up to {} ms, not {time_ms}", first.time_ms, last.time_ms);
        Ok(found.ok_or_else(cause)?)
    }

    pub(super) fn playback(&self, kinds: &Kinds, scope: Scope) -> Playback {
        Playback::new(self.contents.first, kinds.clone(), scope, None)
    }

    pub(super) fn next_blocks(&mut self) -> Result<Option<Vec<Block>>, ArchiveError> {
        if self.read >= self.contents.last.end {
            return Ok(None);
        }
        let blocks: Vec<Block> = take_section(&mut self.reader)?;
        if !blocks.iter().zip(self.read + 1..).all(|(block, wave)| block.wave == wave) {
            return Err(ArchiveError::Damaged);
        }
        self.read += blocks.len() as Wave;
        Ok(Some(blocks))
    }

    /// With the blobs of its states.
    pub(super) fn last_checkpoint(mut self) -> Result<(Checkpoint, Found), ArchiveError> {
        let (Bookmark { wave, floor, .. }, mut tail, mut found) = (self.contents.last, vec![], Found::default());
        while let Some(mut blocks) = self.next_blocks()? {
            blocks.iter_mut().filter(|block| block.wave > floor).for_each(|block| found.take_from(block));
            tail.extend(blocks.into_iter().filter(|block| block.wave > wave && block.chunk.is_some()));
        }
        let checkpoint = Checkpoint::require(wave, &tail)?;
        let is_whole = checkpoint.states().all(|state| state.missing(&found, Reach::Chunks).is_empty());
        is_whole.then_some((checkpoint, found)).ok_or(ArchiveError::Damaged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn archive() -> Vec<u8> {
        let bookmark = Bookmark { wave: 4, time_ms: 0, end: 7, since: 0, floor: 4 };
        let block = |wave| crate::protocol::block::samples::block(wave, 1, 1);
        let head = head(&Contents { first: bookmark, last: bookmark, quarantines: vec![] });
        put_section(put_section(head, &vec![block(5), block(6)]), &vec![block(7)])
    }

    fn waves(bytes: &[u8]) -> Result<Vec<Wave>, ArchiveError> {
        let (mut archive, mut waves) = (Archive::open(bytes)?, vec![]);
        while let Some(blocks) = archive.next_blocks()? {
            waves.extend(blocks.iter().map(|block| block.wave));
        }
        Ok(waves)
    }

    #[test]
    fn only_the_whole_of_it_is_read_to_an_end() {
        let bytes = archive();
        assert_eq!(waves(&bytes).unwrap(), [5, 6, 7]);
        for kept in MAGIC.len() + 1..bytes.len() {
            assert!(matches!(waves(&bytes[..kept]), Err(ArchiveError::CutShort)), "{kept} bytes");
        }
    }

    #[test]
    fn a_later_format_is_refused_by_its_number() {
        let mut bytes = archive();
        bytes[MAGIC.len()] = 9;
        assert!(waves(&bytes).unwrap_err().to_string().contains("format version 9"));
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn a_flipped_bit_is_noticed(bit in 0..archive().len() * 8) {
            let mut bytes = archive();
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(waves(&bytes).is_err());
        }
    }
}
