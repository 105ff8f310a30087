//! A node's data folder: one file for each segment, at most one for a segment that is being begun, the reserve, and `cold`.

use super::cold::COLD;
use super::reserve::Reserve;
use crate::pages::{self, PageFiles};
use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use wavefront_core::{DiskRange, Measure};

const SUFFIX: &str = ".segment";
const UNNAMED: &str = "next.segment.part";
const RESERVE: &str = "reserve";

pub struct Folder {
    path: PathBuf,
    /// The lock is on the folder itself, so no lock file can be copied or deleted by mistake.
    locked: File,
    reserve: Mutex<Reserve>,
    pub pages: Arc<PageFiles>,
}

impl Folder {
    /// Creates the folder if need be. Fails with `WouldBlock` if another process holds it.
    pub fn lock(path: &Path) -> io::Result<Self> {
        create_durably(&std::path::absolute(path)?)?;
        let locked = File::open(path)?;
        locked.try_lock()?;
        let reserve = Mutex::new(Reserve { path: path.join(RESERVE), was_refused: false });
        let folder = Self { path: path.into(), locked, reserve, pages: PageFiles::open(path).into() };
        folder.drop_unnamed();
        // A process that was killed may have named a segment that the node is about to rely on.
        folder.locked.sync_all()?;
        folder.make_private()?;
        Ok(folder)
    }

    /// Leaves a folder that holds other things as it is, since it may be `/tmp` or a home. The segments have the data.
    fn make_private(&self) -> io::Result<()> {
        let mut paths: Vec<_> = self.segments()?.into_iter().map(|segment| self.path_of(segment)).collect();
        paths.extend(
            [RESERVE, COLD, pages::FOLDER].map(|name| self.path.join(name)).into_iter().filter(|path| path.exists()),
        );
        paths.extend((fs::read_dir(&self.path)?.count() == paths.len()).then(|| self.path.clone()));
        for path in paths {
            let mode = fs::metadata(&path)?.permissions().mode();
            // A volume may belong to root, and let the node in by its group.
            if mode & 0o077 != 0
                && let Err(error) = fs::set_permissions(&path, Permissions::from_mode(mode & !0o077))
            {
                tracing::warn!(path = %path.display(), %error, "cannot keep other users out");
            }
        }
        Ok(())
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// In rising order.
    pub fn segments(&self) -> io::Result<Vec<u64>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name();
            segments.extend(name.to_str().and_then(|name| name.strip_suffix(SUFFIX)?.parse::<u64>().ok()));
        }
        segments.sort_unstable();
        Ok(segments)
    }

    /// Each segment with its size, in rising order.
    pub fn files(&self) -> io::Result<Vec<(u64, u64)>> {
        self.segments()?.into_iter().map(|segment| Ok((segment, fs::metadata(self.path_of(segment))?.len()))).collect()
    }

    pub(super) fn reserve(&self) -> MutexGuard<'_, Reserve> {
        self.reserve.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn measure(&self) -> io::Result<Measure> {
        is_at(&self.locked, &self.path)?;
        let segments = self.segments()?;
        let sizes = segments.iter().filter_map(|&segment| fs::metadata(self.path_of(segment)).ok());
        let used = sizes.map(|file| file.len()).sum::<u64>();
        // Some file systems in user space do not say.
        let system = rustix::fs::fstatvfs(&self.locked).ok().filter(|it| it.f_blocks > 0);
        let (free, mut reserve) = (system.map(|it| it.f_bavail * it.f_frsize), self.reserve());
        let cached = self.pages.make_way(free);
        let all = free.map(|free| used + free + cached + reserve.bytes());
        // A folder without segments is to stay empty.
        let has_room = segments.is_empty() || reserve.fill(Measure::reserve_of(all.unwrap_or(u64::MAX)));
        let room = all.map(|all| if has_room { all.saturating_sub(reserve.bytes()) } else { used });
        Ok(Measure { room, reserve: reserve.bytes(), segments })
    }

    /// Fails unless the next start would find this file as the segment. One that is deleted still takes writes.
    pub(super) fn confirm(&self, segment: u64, file: &File) -> io::Result<()> {
        is_at(file, &self.path_of(segment))
    }

    /// Syncs first: a process that was killed may have written bytes that the node is about to rely on.
    pub fn read_synced(&self, range: DiskRange) -> io::Result<Bytes> {
        File::open(self.path_of(range.segment))?.sync_data()?;
        self.read(range)
    }

    pub fn read(&self, range: DiskRange) -> io::Result<Bytes> {
        let mut bytes = vec![0; range.len as usize];
        let file = File::open(self.path_of(range.segment))?;
        file.read_exact_at(&mut bytes, range.offset)?;
        // A scrub reads from the start, and the next must see what the device holds.
        if range.offset == 0 {
            let _ = fadvise(&file, 0, NonZeroU64::new(range.len), Advice::DontNeed);
        }
        Ok(bytes.into())
    }

    pub fn delete(&self, segment: u64) -> io::Result<()> {
        match fs::remove_file(self.path_of(segment)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    /// Opens a segment for writing at `offset`, without whatever an unfinished write left beyond it.
    /// A new one has no name until [`Self::name`], so that no crash leaves a segment that seems to have been emptied.
    pub(super) fn open_at(&self, segment: u64, offset: u64) -> io::Result<File> {
        is_at(&self.locked, &self.path)?;
        let path = if offset == 0 { self.path.join(UNNAMED) } else { self.path_of(segment) };
        let file = File::options().write(true).create(offset == 0).mode(0o600).open(path)?;
        file.set_len(offset)?;
        Ok(file)
    }

    /// Call it once a new segment's first record is synced.
    pub(super) fn name(&self, segment: u64) -> io::Result<()> {
        fs::rename(self.path.join(UNNAMED), self.path_of(segment))?;
        self.locked.sync_all()
    }

    /// Only for its room: nothing rests on it, and the next segment takes its place.
    pub(super) fn drop_unnamed(&self) {
        let _ = fs::remove_file(self.path.join(UNNAMED));
    }

    pub(super) fn path_of(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{segment:012}{SUFFIX}"))
    }
}

fn is_at(open: &File, path: &Path) -> io::Result<()> {
    let (open, found) = (open.metadata()?, fs::metadata(path)?);
    match (open.dev(), open.ino()) == (found.dev(), found.ino()) {
        true => Ok(()),
        false => Err(io::Error::new(ErrorKind::NotFound, "another has taken its place")),
    }
}

/// A folder whose own entry was never synced can vanish with all that was synced inside it.
fn create_durably(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    if !parent.exists() {
        create_durably(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}
