//! Writes and syncs the end of a segment.
//!
//! A sync that grows a file must also commit the file system's journal. So a small append that grows the file writes
//! zeros beyond itself, and the next ones only overwrite.

use super::Folder;
use super::reserve::is_lack_of_room;
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// Room is made for this many appends like the present one, so an idle node wastes only a few blocks.
const APPENDS_AHEAD: usize = 256;
const ZEROS_BYTES_MAX: usize = 256 << 10;
/// Above this, writing every byte twice costs more than the journal does.
const SMALL_APPEND_BYTES_MAX: usize = 32 << 10;

pub struct Appender {
    folder: Arc<Folder>,
    open: Option<OpenSegment>,
    /// A running mean. Large appends would only overwrite the zeros that a small one between them makes.
    usual_bytes: usize,
}

struct OpenSegment {
    segment: u64,
    file: File,
    /// Where the appended bytes end. Zeros follow, up to `file_len`.
    end: u64,
    file_len: u64,
}

impl Appender {
    pub fn new(folder: Arc<Folder>) -> Self {
        Self { folder, open: None, usual_bytes: 0 }
    }

    pub fn append(
        &mut self,
        segment: u64,
        offset: u64,
        bytes: &[u8],
        may_use_reserve: bool,
        await_deletions: impl FnOnce(),
    ) -> io::Result<()> {
        let mut outcome = self.attempt(segment, offset, bytes);
        if outcome.as_ref().is_err_and(is_lack_of_room) {
            await_deletions();
            outcome = self.folder.pages.clone().yield_to(|| self.attempt(segment, offset, bytes));
        }
        if !outcome.as_ref().is_err_and(is_lack_of_room) {
            return outcome;
        }
        // The lock keeps a measure from taking the room back meanwhile.
        let folder = self.folder.clone();
        let mut reserve = folder.reserve();
        reserve.was_refused = true;
        match may_use_reserve && reserve.release(bytes.len() as u64).is_ok() {
            true => self.attempt(segment, offset, bytes),
            false => outcome,
        }
    }

    /// A failure leaves nothing. That would count as room, and the next start would believe it: after a failed sync
    /// the bytes stay readable, and no later sync writes them.
    fn attempt(&mut self, segment: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(segment, offset, bytes).inspect_err(|_| match offset {
            0 => self.folder.drop_unnamed(),
            _ => _ = self.folder.open_at(segment, offset),
        })
    }

    fn write(&mut self, segment: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // The file is put back only on success: after an error, nothing is known about its end.
        let mut open = match self.open.take() {
            Some(open) if open.segment == segment && open.end == offset => open,
            last => {
                // On a small disk, the zeros of many small segments would add up.
                let _ = last.map(|last| last.file.set_len(last.end));
                OpenSegment { segment, file: self.folder.open_at(segment, offset)?, end: offset, file_len: offset }
            }
        };
        open.file.write_all_at(bytes, offset)?;
        open.end += bytes.len() as u64;
        self.usual_bytes = (7 * self.usual_bytes + bytes.len()) / 8;
        if open.end > open.file_len {
            open.file_len = open.end;
            if bytes.len().max(self.usual_bytes) <= SMALL_APPEND_BYTES_MAX {
                // All nodes append alike. With equal room, all would grow their files in the same wave, and hold it up.
                let most = ZEROS_BYTES_MAX.min(bytes.len() * APPENDS_AHEAD);
                let zeros = vec![0; most - getrandom::u32().map_or(0, |chance| chance as usize % (1 + most * 3 / 4))];
                // A disk too full for the zeros may still have had room for the append.
                open.file_len += open.file.write_at(&zeros, open.end).unwrap_or(0) as u64;
            }
        }
        open.file.sync_data()?;
        if offset == 0 {
            self.folder.name(segment)?;
        }
        self.folder.confirm(segment, &open.file)?;
        if bytes.len() > SMALL_APPEND_BYTES_MAX {
            // The log is seldom read, and pages that are given back at once are still warm for the next append.
            let _ = fadvise(&open.file, 0, NonZeroU64::new(open.end), Advice::DontNeed);
        }
        self.open = Some(open);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    #[test]
    fn a_small_append_between_large_ones_writes_no_zeros() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(Folder::lock(dir.path()).unwrap());
        let (mut appender, mut end) = (Appender::new(folder.clone()), 0);
        for len in [200_000, 200_000, 1_000] {
            appender.append(3, end, &vec![1; len], false, || ()).unwrap();
            end += len as u64;
        }
        assert_eq!(std::fs::metadata(folder.path_of(3)).unwrap().len(), end);
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_segment_is_its_appends_and_then_only_zeros(
            appends in prop::collection::vec((prop_oneof![1..200usize, 1..60_000usize], any::<bool>()), 1..10),
        ) {
            let dir = tempfile::tempdir().unwrap();
            let folder = Arc::new(Folder::lock(dir.path()).unwrap());
            let (mut appender, mut expected) = (Appender::new(folder.clone()), vec![]);
            for (index, (len, restart)) in appends.into_iter().enumerate() {
                if restart {
                    appender = Appender::new(folder.clone());
                }
                let bytes = vec![index as u8 + 1; len];
                appender.append(3, expected.len() as u64, &bytes, false, || ()).unwrap();
                expected.extend(bytes);
            }
            let stored = std::fs::read(folder.path_of(3)).unwrap();
            let (data, rest) = stored.split_at(expected.len());
            prop_assert!(data == expected && rest.len() <= ZEROS_BYTES_MAX && rest.iter().all(|&byte| byte == 0));
        }
    }
}
