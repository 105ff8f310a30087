//! Tells whether a file's last line may be half written. Its bytes cannot, since many whole files end without a line break.

use super::marks::{count_past, is_left, writer_of};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};
use wavefront_client::{Client, Error};
use xxhash_rust::xxh3::xxh3_128;

/// Linux gives the link of an open file this permission if it is open for writing.
const WRITABLE: u32 = 0o200;
/// A child that the writer is starting holds the file for a moment after the writer has closed it.
const CLOSED_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// What earlier runs tell of a file's last line: a program that has always ended its lines will end this one too.
pub struct LastLine {
    is_ended: bool,
    /// Marks of the first two lines and of the last, as they are spelled. A run leaves them if the last is ended.
    marks: [String; 2],
}

impl LastLine {
    pub fn of(name: &str, bytes: &[u8]) -> Self {
        let mut lines = bytes.split_inclusive(|&byte| byte == b'\n');
        let first: Vec<u8> = lines.clone().take(2).flatten().copied().collect();
        let last = lines.next_back().unwrap_or_default().trim_ascii_end();
        let mark = |what: &str, text: &[u8]| writer_of(name, &format!("{what}-{:032x}", xxh3_128(text)));
        Self { is_ended: bytes.ends_with(b"\n"), marks: [mark("ends-lines", &first), mark("whole-line", last)] }
    }

    pub async fn is_unfinished(&self, client: &Client) -> Result<bool, Error> {
        Ok(!self.is_ended && is_left(client, &self.marks[0]).await? && !is_left(client, &self.marks[1]).await?)
    }

    pub async fn note(&self, client: &Client) -> Result<(), Error> {
        for mark in self.marks.iter().rev().filter(|_| self.is_ended) {
            count_past(client, mark, 0).await?;
        }
        Ok(())
    }
}

/// Whether a process that this one can see has the file open for writing, or has written to it since `length` was read.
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
    path.metadata().is_ok_and(|it| it.len() != length)
}
