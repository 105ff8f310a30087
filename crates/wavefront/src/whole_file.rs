//! Replaces a file so that a reader, or the next start after a crash, finds all of the old one or all of the new.

use anyhow::{Context, Result};
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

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
pub fn write_with<T>(path: &Path, readers: Readers, fill: impl FnOnce(&mut NamedTempFile) -> Result<T>) -> Result<T> {
    if is_stream(path) {
        let mut stream = File::options().write(true).open(path).with_context(|| cannot_write(path))?;
        let mut draft = NamedTempFile::new()?;
        let outcome = fill(&mut draft)?;
        io::copy(&mut draft.reopen()?, &mut stream).with_context(|| cannot_write(path))?;
        return Ok(outcome);
    }
    let target = behind_links(path).with_context(|| cannot_write(path))?;
    let folder = target.parent().with_context(|| cannot_write(path))?.to_owned();
    let draft = tempfile::Builder::new().permissions(Permissions::from_mode(readers as u32)).tempfile_in(&folder);
    let mut draft = draft.with_context(|| cannot_write(path))?;
    let outcome = fill(&mut draft)?;
    let keep = || {
        draft.as_file().sync_all()?;
        draft.persist(&target)?;
        File::open(folder)?.sync_all()
    };
    keep().with_context(|| cannot_write(path))?;
    Ok(outcome)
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
