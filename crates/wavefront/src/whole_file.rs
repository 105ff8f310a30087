//! Replaces a file so that a reader, or the next start after a crash, finds all of the old one or all of the new.

use anyhow::{Context, Result};
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tempfile::NamedTempFile;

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
    let folder = std::path::absolute(path)?.parent().with_context(|| cannot_write(path))?.to_owned();
    let draft = tempfile::Builder::new().permissions(Permissions::from_mode(readers as u32)).tempfile_in(&folder);
    let mut draft = draft.with_context(|| cannot_write(path))?;
    let outcome = fill(&mut draft)?;
    let keep = || {
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    keep().with_context(|| cannot_write(path))?;
    Ok(outcome)
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
