//! Room that the node holds in a file without content, so that no other program can take it.

use rustix::fs::{FallocateFlags, fallocate};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

/// An append may begin a block of the file system, and a file.
const SLACK_BYTES: u64 = 8 << 10;

pub struct Reserve {
    pub path: PathBuf,
    /// Since it was last filled up, the disk has refused an append for lack of room.
    pub was_refused: bool,
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Reserve {
    pub fn bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |file| file.len())
    }

    /// Returns whether the disk has room left. A quota shows in no other way.
    pub fn fill(&mut self, bytes: u64) -> bool {
        let grow = || Ok(fallocate(self.open()?, FallocateFlags::empty(), 0, bytes)?);
        let is_short = self.bytes() < bytes && grow().is_err_and(|error| is_lack_of_room(&error));
        !std::mem::take(&mut self.was_refused) && !is_short
    }

    /// Frees the room for an append of this size, if it has that much.
    pub fn release(&self, append_bytes: u64) -> io::Result<()> {
        let left = self.bytes().checked_sub(append_bytes).ok_or(ErrorKind::StorageFull)?;
        self.open()?.set_len(left.saturating_sub(SLACK_BYTES))
    }

    fn open(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.path)
    }
}
