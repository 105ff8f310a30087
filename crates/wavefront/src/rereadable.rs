//! A file that is read more than once, or by another process, though the user may have named a pipe.

use anyhow::{Context, Result};
use std::fs::File;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

pub struct Rereadable {
    pub path: PathBuf,
    _copy: Option<TempDir>,
}

impl Rereadable {
    pub fn new(named: &Path) -> Result<Self> {
        let keep = || -> Result<Self> {
            if named.symlink_metadata()?.is_file() {
                return Ok(Self { path: named.into(), _copy: None });
            }
            // A link such as /dev/stdin leads another process elsewhere. The extension tells the format.
            let is_alike = |path: &PathBuf| path.is_file() && path.extension() == named.extension();
            if let Some(path) = named.canonicalize().ok().filter(is_alike) {
                return Ok(Self { path, _copy: None });
            }
            let folder = tempfile::tempdir()?;
            let path = folder.path().join(named.file_name().context("it is a folder")?);
            std::io::copy(&mut File::open(named)?, &mut File::create(&path)?)?;
            Ok(Self { path, _copy: Some(folder) })
        };
        keep().with_context(|| format!("cannot read {}", named.display()))
    }
}
