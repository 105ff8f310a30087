//! The folder `cold` within the data folder: one file for each fragment of a stripe.

use super::described;
use crate::pages::PageFiles;
use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use wavefront_core::{FileName, FileOp, Filed};

pub(super) const COLD: &str = "cold";
const UNNAMED: &str = "next.part";

pub(super) struct ColdFolder {
    data: PathBuf,
    path: PathBuf,
}

impl ColdFolder {
    pub fn within(data: &Path) -> Self {
        Self { data: data.into(), path: data.join(COLD) }
    }

    pub fn carry_out(&self, operation: FileOp, pages: &PageFiles) -> Filed {
        let outcome = match operation {
            FileOp::List => self.list().map(Filed::Listed),
            FileOp::Put(files) => pages.yield_to(|| self.put(&files)).map(|()| Filed::Done),
            FileOp::Rename(from, to) => {
                fs::rename(self.path_of(from), self.path_of(to)).and_then(|()| self.sync()).map(|()| Filed::Done)
            }
            FileOp::Delete(names) => {
                let outcomes = Vec::from_iter(names.iter().map(|&name| fs::remove_file(self.path_of(name))));
                outcomes.into_iter().collect::<io::Result<()>>().map(|()| Filed::Done)
            }
        };
        outcome.unwrap_or_else(|error| Filed::Failed(described("cannot use the folder `cold`", &error)))
    }

    fn path_of(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// With its own entry in the data folder.
    fn sync(&self) -> io::Result<()> {
        [&self.path, &self.data].into_iter().try_for_each(|path| File::open(path)?.sync_all())
    }

    /// Syncs first: a process that was killed may have named a file that the cluster is about to rely on.
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        let entries = match self.sync().and_then(|()| fs::read_dir(&self.path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(vec![]),
            entries => entries?,
        };
        let mut files = vec![];
        for entry in entries {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
                files.push((name, entry.metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn put(&self, files: &[(FileName, Bytes)]) -> io::Result<()> {
        if !self.path.is_dir() {
            DirBuilder::new().mode(0o700).create(&self.path)?;
        }
        let unnamed = self.path.join(UNNAMED);
        let put = |(name, bytes): &(FileName, Bytes)| {
            let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&unnamed)?;
            file.write_all(bytes)?;
            file.sync_data()?;
            forget(&file);
            fs::rename(&unnamed, self.path_of(*name))
        };
        files.iter().try_for_each(put).inspect_err(|_| _ = fs::remove_file(&unnamed))?;
        self.sync()
    }

    /// All of it, or else these ranges end to end.
    pub fn read(&self, name: FileName, ranges: Option<Vec<Range<u64>>>) -> io::Result<Bytes> {
        let (mut file, mut bytes) = (File::open(self.path_of(name))?, vec![]);
        let Some(ranges) = ranges else {
            forget(&file);
            file.read_to_end(&mut bytes)?;
            forget(&file);
            return Ok(bytes.into());
        };
        for range in ranges {
            let start = bytes.len();
            bytes.resize(start + (range.end - range.start) as usize, 0);
            file.read_exact_at(&mut bytes[start..], range.start)?;
        }
        Ok(bytes.into())
    }
}

/// The scrub must see what the device holds, and not a copy in memory.
fn forget(file: &File) {
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_listed_and_read_back_until_they_are_renamed_or_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let (cold, [a, b, c]) =
            (ColdFolder::within(dir.path()), [1, 2, 3].map(|slot| FileName { slot, ..Default::default() }));
        let carry_out = |operation| cold.carry_out(operation, &PageFiles::open(dir.path()));
        let list = || match carry_out(FileOp::List) {
            Filed::Listed(files) => std::collections::BTreeSet::from_iter(files),
            _ => panic!("no listing"),
        };
        assert!(list().is_empty() && fs::read_dir(dir.path()).unwrap().count() == 0);
        assert!(matches!(carry_out(FileOp::Put(vec![(a, "one".into()), (b, "three".into())])), Filed::Done));
        fs::write(cold.path.join(UNNAMED), "torn").unwrap();
        assert_eq!(list(), [(a, 3), (b, 5)].into());
        carry_out(FileOp::Rename(b, c));
        assert!(matches!(carry_out(FileOp::Delete(vec![b, a])), Filed::Failed(_)));
        assert_eq!((cold.read(a, None).unwrap_err().kind(), list()), (ErrorKind::NotFound, [(c, 5)].into()));
        assert_eq!([None, Some(vec![3..5, 0..1])].map(|ranges| cold.read(c, ranges).unwrap()), ["three", "eet"]);
    }
}
