//! A stretch of the log outside its cluster, with the states of its checkpoints.

use super::doubts::Doubts;
use super::evaluator::Bench;
use super::explain::Explainer;
use super::format::{ArchiveError, Contents, Section, Sections};
use super::playback::{Playback, Scope};
use crate::protocol::block::Block;
use crate::protocol::bookmark::Bookmark;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::findings::Explanation;
use crate::protocol::state::{Found, Hash, hash_of};
use crate::types::Version;
use crate::types::{Moment, Progress, Wave};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use std::io::{self, Read};
use std::mem::take;
use std::sync::Arc;
use wavefront_graph::{Chunk, ChunkSource, Kinds, with_pages};
use xxhash_rust::xxh3::xxh3_128;

/// Reads an archive once, from its start. With a [`Shelf`] it holds a few megabytes of it at a time.
pub struct Archive<R> {
    reader: ArchiveReader<R>,
    pub(super) contents: Contents,
    /// The last block that was read.
    read: Wave,
}

/// Reads any part of an archive again.
pub trait Shelf: Send + Sync {
    fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>>;
}

struct ArchiveReader<R> {
    sections: Sections<R>,
    shelf: Option<Arc<dyn Shelf>>,
    /// What it has passed of states, and not handed on.
    found: Found,
    cluster: Option<u64>,
}

/// The chunks of one section, each with its offset.
struct Shelved(Arc<dyn Shelf>, FxHashMap<u128, u64>);

impl ChunkSource for Shelved {
    fn read(self: Arc<Self>, hash: u128, len: usize) -> Result<Bytes, String> {
        let bytes = self.0.read_at(self.1[&hash], len).map_err(|error| format!("it cannot be read again: {error}"))?;
        (xxh3_128(&bytes) == hash).then(|| bytes.into()).ok_or_else(|| "it has changed while it was being read".into())
    }
}

impl<R: Read> ArchiveReader<R> {
    /// Takes in the chunks before it.
    fn next(&mut self, is_first: bool) -> Result<Section, ArchiveError> {
        loop {
            let body = self.sections.next_body()?;
            let decoded = match self.sections.version {
                past if past < Version::FIRST => {
                    crate::past::archive_section(past.0, is_first, &body).ok().map(|section| (section, &[][..]))
                }
                version => version.take(&body),
            };
            match decoded.ok_or(ArchiveError::Damaged)? {
                (Section::Chunks(lens), rest) => self.take_chunks(&lens, body.slice_ref(rest))?,
                (Section::Root(key, root), _) => _ = self.found.blobs.insert(key, root),
                (Section::Cluster(id), _) => self.cluster = Some(id),
                (section, _) => return Ok(section),
            }
        }
    }

    /// They end the section that was read last.
    fn take_chunks(&mut self, lens: &[u32], mut bytes: Bytes) -> Result<(), ArchiveError> {
        if lens.iter().map(|&len| len as usize).sum::<usize>() != bytes.len() {
            return Err(ArchiveError::Damaged);
        }
        let next = |&len: &u32| (self.sections.offset - bytes.len() as u64, bytes.split_to(len as usize));
        let (offsets, contents): (Vec<_>, Vec<_>) = lens.iter().map(next).unzip();
        let mut chunks = Vec::from_iter(contents.into_iter().map(Chunk::new));
        if let Some(shelf) = self.shelf.clone() {
            let source = Arc::new(Shelved(shelf, chunks.iter().map(Chunk::hash).zip(offsets).collect()));
            chunks.iter_mut().for_each(|it| *it = Chunk::by_reference(it.hash(), it.len(), source.clone()));
        }
        self.found.chunks.extend(chunks.into_iter().map(|chunk| (hash_of(&chunk), chunk)));
        Ok(())
    }
}

/// For work that reads chunks from a shelf.
pub(super) fn reading<T>(work: impl FnOnce() -> Result<T, ArchiveError>) -> Result<T, ArchiveError> {
    with_pages(work)?.0
}

impl<R: Read> Archive<R> {
    /// It keeps all chunks in memory.
    pub fn open(reader: R) -> Result<Self, ArchiveError> {
        Self::open_with(reader, None)
    }

    /// The shelf has the reader's bytes.
    pub fn open_with(reader: R, shelf: Option<Arc<dyn Shelf>>) -> Result<Self, ArchiveError> {
        let mut reader =
            ArchiveReader { sections: Sections::open(reader)?, shelf, found: Found::default(), cluster: None };
        let Section::Contents(contents) = reader.next(true)? else { return Err(ArchiveError::Damaged) };
        let read = if reader.sections.version >= Version::FIRST { contents.first.wave } else { contents.first.floor };
        Ok(Self { reader, contents, read })
    }

    /// The id of the cluster that made it. Formats before 5 do not tell.
    pub fn cluster(&self) -> Option<u64> {
        self.reader.cluster
    }

    /// Reads a backup that another is to add to, to see that it is sound. It may itself add to others.
    pub fn read_through(mut self) -> Result<Self, ArchiveError> {
        let own = take(&mut self.reader.found);
        while self.next_blocks(&mut Found::default())?.is_some() {}
        self.reader.found = own;
        Ok(self)
    }

    /// Takes the chunks of a backup that this one adds to.
    pub fn add_to(&mut self, earlier: &Self) {
        self.reader.found.chunks.extend(earlier.reader.found.chunks.iter().map(|(&hash, it)| (hash, it.clone())));
    }

    /// Those of a backup, which one that adds to it can leave out.
    pub fn hashes(&self) -> impl Iterator<Item = Hash> {
        self.reader.found.chunks.keys().copied()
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
        reading(|| self.last_checkpoint()).map(drop)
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
        // An archive may be explained with other code than made it.
        let doubts = Doubts::after(first - 1, false);
        let (mut explainer, progress) =
            (Explainer::new(playback, doubts, signal.into(), key, wave), Progress::default());
        while (first..=last).contains(&wave)
            && let Some(blocks) = self.next_blocks(&mut explainer.playback.found)?
        {
            let mut bench = Bench::unlimited(&quarantines, &progress);
            if let Some(explanation) =
                reading(|| Ok(explainer.run(blocks, &mut bench).map_err(|it| it.to_string())?))?
            {
                return Ok(explanation);
            }
        }
        Err(format!("it holds the waves after {} up to {last}, not wave {wave}", first - 1).into())
    }

    /// The last of its waves that is not after this time.
    pub fn wave_at(mut self, time_ms: u64) -> Result<Wave, ArchiveError> {
        let (first, last, mut found) = (self.first(), self.last(), None);
        while time_ms <= last.time_ms
            && let Some(blocks) = self.next_blocks(&mut Found::default())?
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

    /// Hands on what it has passed of states.
    pub(super) fn next_blocks(&mut self, found: &mut Found) -> Result<Option<Vec<Block>>, ArchiveError> {
        if self.read >= self.contents.last.end {
            return self.reader.sections.expect_end().map(|()| None);
        }
        let Section::Blocks(blocks) = self.reader.next(false)? else { return Err(ArchiveError::Damaged) };
        if !blocks.iter().zip(self.read + 1..).all(|(block, wave)| block.wave == wave) {
            return Err(ArchiveError::Damaged);
        }
        self.read += blocks.len() as Wave;
        found.add(take(&mut self.reader.found));
        Ok(Some(blocks))
    }

    /// With what it takes to open its states.
    pub(super) fn last_checkpoint(mut self) -> Result<(Checkpoint, Found), ArchiveError> {
        let (Bookmark { wave, floor, .. }, mut tail, mut found) = (self.contents.last, vec![], Found::default());
        while let Some(mut blocks) = self.next_blocks(&mut found)? {
            blocks.iter_mut().filter(|block| block.wave > floor).for_each(|block| found.take_from(block));
            tail.extend(blocks.into_iter().filter(|block| block.wave > wave && block.chunk.is_some()));
        }
        let checkpoint = Checkpoint::require(wave, &tail)?;
        let is_whole = checkpoint.states().all(|state| state.is_whole(&found));
        match is_whole {
            true => Ok((checkpoint, found)),
            false if self.contents.first.wave == wave => Err(ArchiveError::LacksEarlier),
            false => Err(ArchiveError::Damaged),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::format;
    use proptest::prelude::*;

    fn archive() -> Vec<u8> {
        let bookmark = Bookmark { wave: 4, time_ms: 0, end: 7, since: 0, floor: 4 };
        let block = |wave| crate::protocol::block::samples::block(wave, 1, 1);
        let contents = Section::Contents(Contents { first: bookmark, last: bookmark, quarantines: vec![] });
        let sections = [contents, Section::Blocks(vec![block(5), block(6)]), Section::Blocks(vec![block(7)])];
        let start =
            [format::start(Version::FIRST), format::chunks(Version::FIRST, [&b"one"[..], b"", b"two"].into_iter())];
        [start.concat(), sections.map(|it| format::section(Version::FIRST, &it)).concat()].concat()
    }

    fn waves(bytes: &[u8]) -> Result<Vec<Wave>, ArchiveError> {
        let (mut archive, mut waves) = (Archive::open(bytes)?, vec![]);
        while let Some(blocks) = archive.next_blocks(&mut Found::default())? {
            waves.extend(blocks.iter().map(|block| block.wave));
        }
        Ok(waves)
    }

    #[test]
    fn only_the_whole_of_it_is_read_to_an_end() {
        let bytes = archive();
        assert_eq!(waves(&bytes).unwrap(), [5, 6, 7]);
        for kept in format::start(Version::FIRST).len()..bytes.len() {
            assert!(matches!(waves(&bytes[..kept]), Err(ArchiveError::CutShort)), "{kept} bytes");
        }
    }

    #[test]
    fn one_that_is_added_to_must_be_sound_to_its_very_end() {
        let (bytes, read) =
            (archive(), |bytes: &[u8]| Archive::open(bytes)?.read_through().map(|it| it.hashes().count()));
        assert_eq!(read(&bytes).unwrap(), 3);
        assert!(matches!(read(&bytes[..bytes.len() - 1]), Err(ArchiveError::CutShort)));
        assert!(matches!(read(&bytes.repeat(2)), Err(ArchiveError::TooLong)));
    }

    #[test]
    fn version_5_names_its_cluster() {
        let rest = &archive()[format::start(Version::FIRST).len()..];
        let cluster = |start: Bytes| Archive::open(start[..].chain(rest)).unwrap().cluster();
        assert_eq!([format::start(Version::FIRST), format::start_of(7, Version::FIVE)].map(cluster), [None, Some(7)]);
    }

    #[test]
    fn a_later_format_is_refused_by_its_number() {
        let mut bytes = archive();
        bytes[format::start(Version::FIRST).len() - 1] = 9;
        assert!(waves(&bytes).unwrap_err().to_string().contains("format version 9"));
    }

    impl Shelf for Bytes {
        fn read_at(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
            Ok(self[offset as usize..][..len].to_vec())
        }
    }

    #[test]
    fn chunks_stay_on_the_shelf_and_one_that_has_changed_there_is_an_error() {
        let read = |shelf: Vec<u8>| {
            let bytes = archive();
            let archive = Archive::open_with(&bytes[..], Some(Arc::new(Bytes::from(shelf)))).unwrap();
            let chunk = &archive.reader.found.chunks[&hash_of(&Chunk::new("two".into()))];
            assert!(chunk.resident().is_none());
            reading(|| Ok(chunk.bytes()))
        };
        assert_eq!(read(archive()).unwrap(), "two");
        assert!(read(vec![0; 1000]).unwrap_err().to_string().contains("has changed"));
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
