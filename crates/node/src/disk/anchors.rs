//! The files of a node's two anchors: one beside the data folder, and one on a file system in memory.

use rustix::fs::{CWD, RenameFlags};
use rustix::process::geteuid;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use wavefront_core::{AnchorWrite, Stored};

const SUFFIX: &str = ".anchor";
const TMPFS_MAGIC: u64 = 0x0102_1994;
/// Each new anchor in memory looks at this many others, and removes those of nodes that are gone.
const SWEPT_MAX: usize = 16;
/// A node in another container has files that this one cannot see, so only a long rest shows that it is gone.
const SWEPT_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Where the anchor on disk of this data folder lies, unless the node is told otherwise.
pub fn default_anchor(dir: &Path) -> io::Result<PathBuf> {
    let dir = std::path::absolute(dir)?;
    let dir = if dir.file_name().is_some() { dir } else { dir.canonicalize()? };
    Ok(dir.with_added_extension(&SUFFIX[1..]))
}

#[derive(Default)]
pub struct Anchors {
    on_disk: Option<File>,
    /// With the length of its header, which names the boot and the anchor on disk.
    in_memory: Option<(File, u64)>,
}

impl Anchors {
    /// Gives what they say too, for the folder to be loaded into. Only an anchor that was asked for by name must open.
    /// `owner` tells nodes apart whose containers have the same paths, and share their memory.
    pub fn open(dir: &Path, given: Option<&Path>, owner: &str) -> io::Result<(Self, Stored)> {
        let path = given.map_or_else(|| default_anchor(dir), std::path::absolute)?;
        if path.starts_with(std::path::absolute(dir)?) {
            return Err(io::Error::other("an anchor must lie outside the data folder"));
        }
        let opened = match open_on_disk(&path) {
            Err(cause) if given.is_none() => in_home(&path).map_err(|_| cause),
            opened => opened.map(|opened| (path.clone(), opened)),
        };
        let (path, on_disk, durable) = match opened {
            Ok((path, (file, bytes))) => (path, Some(file), bytes),
            Err(cause) if given.is_some() => return Err(cause),
            Err(cause) => {
                let text =
                    "after a reboot an old copy of the data folder would go unnoticed: give --anchor a file to write";
                tracing::warn!(event = "no_anchor", path = %path.display(), %cause, "{text}");
                (dir.canonicalize()?, None, vec![])
            }
        };
        // Whoever removes the anchor on disk means the node to forget, and need not look for the other.
        let forgets = on_disk.is_some() && durable.is_empty();
        let (in_memory, latest) = open_in_memory(&path, owner, forgets).map_or_else(
            |cause| {
                let text = "there is no room for an anchor in memory, so each restart counts like a power cut";
                tracing::warn!(event = "no_anchor", %cause, "{text}");
                (None, vec![])
            },
            |(file, header_len, bytes)| (Some((file, header_len)), bytes),
        );
        Ok((Self { on_disk, in_memory }, Stored::anchored(&latest, &durable)))
    }

    /// A write that is torn fails its checksum, which leaves the next start without that anchor.
    pub fn write(&mut self, anchor: &AnchorWrite) -> io::Result<()> {
        if let Some(file) = self.on_disk.as_ref().filter(|_| anchor.is_durable) {
            file.write_all_at(&anchor.bytes, 0)?;
            file.sync_data()?;
        }
        if let Some((file, header_len)) = &self.in_memory
            && let Err(cause) = file.write_all_at(&anchor.bytes, *header_len)
        {
            // One that lags would verify a folder that lags.
            file.set_len(0)?;
            tracing::warn!(event = "no_anchor", %cause, "the anchor in memory is given up");
            self.in_memory = None;
        }
        Ok(())
    }
}

fn open_private(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let mut file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let mut bytes = vec![];
    file.read_to_end(&mut bytes)?;
    Ok((file, bytes))
}

fn open_on_disk(path: &Path) -> io::Result<(File, Vec<u8>)> {
    let opened = open_private(path)?;
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())?;
    Ok(opened)
}

/// For a data folder whose parent is not the node's to write in, such as a mounted volume.
fn in_home(beside: &Path) -> io::Result<(PathBuf, (File, Vec<u8>))> {
    let folder = std::env::home_dir().ok_or(io::ErrorKind::NotFound)?.join(".local/state/wavefront");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let path = folder.join(file_name(beside, ""));
    let opened = open_on_disk(&path)?;
    tracing::info!(path = %path.display(), "the anchor cannot lie beside the data folder, and is here");
    Ok((path, opened))
}

fn file_name(of: &Path, owner: &str) -> String {
    format!("{:016x}{SUFFIX}", xxhash_rust::xxh3::xxh3_64(&[owner.as_bytes(), of.as_os_str().as_bytes()].concat()))
}

/// Gives the file, the length of its header, and what followed that.
fn open_in_memory(on_disk: &Path, owner: &str, forgets: bool) -> io::Result<(File, u64, Vec<u8>)> {
    let folder = memory_folder()?;
    let header = [&fs::read("/proc/sys/kernel/random/boot_id")?, on_disk.as_os_str().as_bytes(), b"\0"].concat();
    let path = folder.join(file_name(on_disk, owner));
    // 0.3.0 named it by the path alone.
    let _ = rustix::fs::renameat_with(CWD, folder.join(file_name(on_disk, "")), CWD, &path, RenameFlags::NOREPLACE);
    let (file, bytes) = open_private(&path)?;
    let kept = bytes.strip_prefix(&header[..]).filter(|_| !forgets);
    if kept.is_none() {
        file.set_len(0)?;
        file.write_all_at(&header, 0)?;
        let _ = sweep(&folder);
    }
    Ok((file, header.len() as u64, kept.unwrap_or_default().to_vec()))
}

/// That of a systemd unit, or else one of this user's in `/dev/shm`.
fn memory_folder() -> io::Result<PathBuf> {
    let (user, of_unit) = (geteuid().as_raw(), std::env::var_os("RUNTIME_DIRECTORY"));
    let of_unit = of_unit.and_then(|folders| std::env::split_paths(&folders).next());
    let folder = of_unit.unwrap_or_else(|| "/dev/shm".into()).join(format!("wavefront-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let found = fs::symlink_metadata(&folder)?;
    let is_private = found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0;
    match is_private && u64::try_from(rustix::fs::statfs(&folder)?.f_type) == Ok(TMPFS_MAGIC) {
        true => Ok(folder),
        false => Err(io::Error::other(format!("{} is not this user's own folder on a tmpfs", folder.display()))),
    }
}

fn sweep(folder: &Path) -> io::Result<()> {
    let files: Vec<PathBuf> = fs::read_dir(folder)?.filter_map(|entry| Some(entry.ok()?.path())).collect();
    let first = getrandom::u32().unwrap_or(0) as usize % files.len().max(1);
    for file in files[first..].iter().chain(&files[..first]).take(SWEPT_MAX) {
        let bytes = fs::read(file)?;
        let header = bytes.iter().position(|&byte| byte == 0).map(|end| &bytes[..end]);
        let on_disk = header.and_then(|header| header.splitn(2, |&byte| byte == b'\n').nth(1));
        let is_unseen = on_disk.is_some_and(|path| matches!(fs::exists(std::ffi::OsStr::from_bytes(path)), Ok(false)));
        if is_unseen && fs::metadata(file)?.modified()?.elapsed().is_ok_and(|rest| rest > SWEPT_AFTER) {
            fs::remove_file(file)?;
        }
    }
    Ok(())
}
