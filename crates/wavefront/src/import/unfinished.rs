//! Tells whether a file's last line may be half written. Its bytes cannot, since many whole files end without a line break.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Linux gives the link of an open file this permission if it is open for writing.
const WRITABLE: u32 = 0o200;

/// Whether a process that this one can see has the file open for writing, or has written to it since `length` was read.
pub fn is_being_written(path: &Path, length: u64) -> bool {
    let Ok(path) = path.canonicalize() else { return false };
    let listed = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let writes = |link: &Path| {
        link.read_link().is_ok_and(|target| target == path)
            && link.symlink_metadata().is_ok_and(|it| it.permissions().mode() & WRITABLE != 0)
    };
    let is_open = || listed("/proc".as_ref()).flat_map(|process| listed(&process.join("fd"))).any(|link| writes(&link));
    path.is_file() && (is_open() || path.metadata().is_ok_and(|it| it.len() != length))
}
