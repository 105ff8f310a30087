//! Tells whether a file's last line may be half written. Its bytes cannot, since many whole files end without a line break.

use super::input::Text;
use super::marks::{hash, is_left, leave, left, writer_of};
use anyhow::Result;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};
use wavefront_client::{Client, Error};

/// Linux gives the link of an open file this permission if it is open for writing.
const WRITABLE: u32 = 0o200;
/// A child that the writer is starting holds the file for a moment after the writer has closed it.
const CLOSED_WITHIN: Duration = Duration::from_secs(2);
/// A writer that opens the file for each piece, or is on another machine, shows only in that the file goes on changing.
const QUIET_FOR: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What earlier runs tell of a file's last line: a program that has always ended its lines will end this one too.
pub struct LastLine {
    is_ended: bool,
    /// Marks of the file's first line, and of its first two. A file whose last line is ended leaves the longest that it has.
    beginnings: Vec<String>,
    /// That of the last line and of how many read like it, which such a file leaves too. Other lines may be edited.
    whole: String,
}

impl LastLine {
    pub fn of(name: &str, text: &Text) -> Result<Self> {
        let (first, (last, is_ended)) = (text.first_lines(2)?, text.last_line()?);
        let beginning = |count| writer_of(name, &format!("ends-lines-{}", hash(&&first[..count])));
        let count = last.as_ref().map(|last| text.count_lines(last)).transpose()?;
        let whole = writer_of(name, &format!("whole-line-{}", hash(&last.zip(count))));
        Ok(Self { is_ended, beginnings: (1..=first.len()).map(beginning).collect(), whole })
    }

    pub async fn is_unfinished(&self, client: &Client) -> Result<bool, Error> {
        Ok(!self.is_ended
            && !left(client, self.beginnings.iter().map(|mark| ((), mark.clone()))).await?.is_empty()
            && !is_left(client, &self.whole).await?)
    }

    pub async fn note(&self, client: &Client) -> Result<(), Error> {
        for mark in [&self.whole].into_iter().chain(self.beginnings.last()).filter(|_| self.is_ended) {
            leave(client, mark).await?;
        }
        Ok(())
    }
}

/// Whether a process that this one can see has the file open for writing, or any writes to it after `length` was read.
pub fn is_being_written(path: &Path, length: u64) -> bool {
    let Some(path) = path.canonicalize().ok().filter(|path| path.is_file()) else { return false };
    let listed = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let writes = |link: &Path| {
        link.read_link().is_ok_and(|target| target == path)
            && link.symlink_metadata().is_ok_and(|it| it.permissions().mode() & WRITABLE != 0)
    };
    let is_open = || listed("/proc".as_ref()).flat_map(|process| listed(&process.join("fd"))).any(|link| writes(&link));
    let began = Instant::now();
    while is_open() {
        if began.elapsed() >= CLOSED_WITHIN {
            return true;
        }
        std::thread::sleep(LOOK_EVERY);
    }
    let has_changed = || path.metadata().is_ok_and(|it| it.len() != length);
    // The file system's clock may be ahead.
    let age = path.metadata().and_then(|it| it.modified()).map_or(QUIET_FOR, |at| at.elapsed().unwrap_or_default());
    let quiet_at = Instant::now() + QUIET_FOR.saturating_sub(age);
    while !has_changed() && Instant::now() < quiet_at {
        std::thread::sleep(LOOK_EVERY);
    }
    has_changed()
}
