//! Replaces a file so that a reader, or the next start after a crash, finds all of the old one or all of the new.

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, open};
use std::fs::{File, Permissions};
use std::io::{self, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::{Builder, TempPath};

/// As in Linux.
const LINKS_MAX: usize = 40;

/// Who may read the file.
#[derive(Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    AsUmaskAllows = 0o666,
}

pub fn write(path: &Path, readers: Readers, bytes: &[u8]) -> Result<()> {
    write_with(path, readers, |draft| draft.write_all(bytes).with_context(|| cannot_write(path)))
}

/// The draft gets the file's name only if `fill` succeeds.
pub fn write_with<T>(path: &Path, readers: Readers, fill: impl FnOnce(&mut File) -> Result<T>) -> Result<T> {
    if is_stream(path) {
        let mut stream = File::options().write(true).open(path).with_context(|| cannot_write(path))?;
        let mut draft = tempfile::tempfile()?;
        let outcome = fill(&mut draft)?;
        draft.rewind().and_then(|()| io::copy(&mut draft, &mut stream)).with_context(|| cannot_write(path))?;
        return Ok(outcome);
    }
    let target = behind_links(path).with_context(|| cannot_write(path))?;
    let folder = target.parent().with_context(|| cannot_write(path))?.to_owned();
    let (mut draft, name) = draft_in(&folder, readers).with_context(|| cannot_write(path))?;
    let outcome = fill(&mut draft)?;
    let keep = || {
        draft.sync_all()?;
        let link = |name: &Path| Ok(linkat(CWD, handle_of(&draft), CWD, name, AtFlags::SYMLINK_FOLLOW)?);
        let name = match name {
            Some(name) => name,
            None => Builder::new().make_in(&folder, link)?.into_temp_path(),
        };
        name.persist(&target)?;
        File::open(folder)?.sync_all()
    };
    keep().with_context(|| cannot_write(path))?;
    Ok(outcome)
}

/// Where the file system allows, a draft has no name, so that a process which is killed leaves nothing behind.
fn draft_in(folder: &Path, readers: Readers) -> io::Result<(File, Option<TempPath>)> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let unnamed = open(folder, flags, Mode::from_raw_mode(readers as u32)).map(File::from);
    if let Some(draft) = unnamed.ok().filter(|draft| handle_of(draft).exists()) {
        return Ok((draft, None));
    }
    let (draft, name) =
        Builder::new().permissions(Permissions::from_mode(readers as u32)).tempfile_in(folder)?.into_parts();
    Ok((draft, Some(name)))
}

fn handle_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// A pipe or a device is written to, and never replaced.
pub fn is_stream(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| !found.is_file())
}

/// Unlike `canonicalize`, this takes a link to a file that is not there yet.
fn behind_links(path: &Path) -> Result<PathBuf> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let mut chain = std::iter::successors(Some(std::path::absolute(path)?), follow).take(LINKS_MAX + 1);
    chain.find(|path| !path.is_symlink()).context("it leads through too many links")
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
