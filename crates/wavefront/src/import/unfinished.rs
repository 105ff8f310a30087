//! Tells whether a file's last line may be half written. Its bytes cannot, since many whole files end without a line break.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Linux gives the link of an open file this permission if it is open for writing.
const WRITABLE: u32 = 0o200;
/// A child that the writer is starting holds the file for a moment after the writer has closed it.
const CLOSED_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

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
