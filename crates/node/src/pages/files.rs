//! Pages on disk, a file for each, named by its hash. Nothing rests on them, so none is synced, and each is checked
//! when it is read.

use super::slices::Checksums;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{ReadWriteFlags, preadv2};
use std::fs::{self, DirBuilder, DirEntry, File};
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

pub const FOLDER: &str = "pages";
const GRACE: Duration = Duration::from_micros(wavefront_core::GRACE_US);
/// A power cut damages hundreds of pages at once.
const WARN_EVERY: Duration = Duration::from_secs(10);
/// A full cache drops this part at once, since that takes a sort.
const TRIMMED_PART: u64 = 16;
/// A file takes whole blocks.
const BLOCK_BYTES: u64 = 4 << 10;

pub struct PageFiles {
    path: PathBuf,
    /// Nobody holds it while waiting for the disk.
    index: Mutex<Index>,
    warned_at: Mutex<Option<Instant>>,
}

struct Index {
    files: FxHashMap<u128, Held>,
    bytes: u64,
    /// What it may take now, and ever.
    limit: u64,
    setting: u64,
    uses: u64,
    /// Whether a write has failed since the disk was last measured.
    is_failing: bool,
}

struct Held {
    bytes: u64,
    /// The count of all uses at its last.
    used: u64,
    /// Since when no cell here has it.
    dead_since: Option<Instant>,
    /// `None` if an earlier run wrote it, and this one has not read it. A power cut may have taken its bytes.
    checksums: Option<Checksums>,
}

impl Index {
    fn add(&mut self, hash: u128, len: u64, checksums: Option<Checksums>) {
        self.remove(hash);
        let bytes = len.next_multiple_of(BLOCK_BYTES);
        (self.bytes, self.uses) = (self.bytes + bytes, self.uses + 1);
        self.files.insert(hash, Held { bytes, used: self.uses, dead_since: None, checksums });
    }

    fn remove(&mut self, hash: u128) {
        self.bytes -= self.files.remove(&hash).map_or(0, |held| held.bytes);
    }

    /// Takes out the dead, and then those that were used longest ago.
    fn surplus(&mut self) -> Vec<u128> {
        if self.bytes <= self.limit {
            return vec![];
        }
        let mut all = Vec::from_iter(self.files.iter().map(|(&hash, it)| (it.dead_since.is_none(), it.used, hash)));
        all.sort_unstable();
        let goal = self.limit - self.limit / TRIMMED_PART;
        all.into_iter().map_while(|(.., hash)| (self.bytes > goal).then(|| self.remove(hash)).map(|()| hash)).collect()
    }
}

fn list(path: &Path) -> impl Iterator<Item = (u128, DirEntry)> + use<> {
    let files = fs::read_dir(path).into_iter().flatten().flatten();
    files.filter_map(|file| Some((u128::from_str_radix(file.file_name().to_str()?, 16).ok()?, file)))
}

impl PageFiles {
    /// The folder is made with the first page.
    pub fn open(data_folder: &Path) -> Self {
        let (path, setting) = (data_folder.join(FOLDER), u64::MAX);
        let mut index =
            Index { files: FxHashMap::default(), bytes: 0, limit: setting, setting, uses: 0, is_failing: false };
        for (hash, file) in list(&path) {
            file.metadata().into_iter().for_each(|it| index.add(hash, it.len(), None));
        }
        Self { path, index: index.into(), warned_at: None.into() }
    }

    pub fn limit_to(&self, bytes: u64) {
        let mut index = self.index.lock();
        (index.limit, index.setting) = (bytes, bytes);
    }

    fn path_of(&self, hash: u128) -> PathBuf {
        self.path.join(format!("{hash:032x}"))
    }

    pub fn has(&self, hash: u128) -> bool {
        self.index.lock().files.contains_key(&hash)
    }

    pub fn is_empty(&self) -> bool {
        self.index.lock().files.is_empty()
    }

    pub fn has_room(&self) -> bool {
        let index = self.index.lock();
        !index.is_failing && index.bytes < index.limit - index.limit.div_ceil(TRIMMED_PART / 2)
    }

    /// `None` if it lacks the page.
    fn note_use(&self, hash: u128) -> Option<Option<Checksums>> {
        let Index { files, uses, .. } = &mut *self.index.lock();
        let held = files.get_mut(&hash)?;
        *uses += 1;
        held.used = *uses;
        Some(held.checksums)
    }

    /// Gives [whole slices](super::slices::around) of a page, if they are known to be sound and the kernel has them in
    /// memory. It never waits for the disk.
    pub fn read_cached(&self, hash: u128, page_len: usize, slices: Range<usize>) -> Option<Bytes> {
        let checksums = self.note_use(hash)??;
        let (flags, mut bytes) = (OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME, vec![0; slices.len()]);
        let file = openat2(CWD, self.path_of(hash), flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        let read = preadv2(file, &mut [IoSliceMut::new(&mut bytes)], slices.start as u64, ReadWriteFlags::NOWAIT);
        (read == Ok(slices.len()) && checksums.confirm(slices.start, &bytes, page_len)).then(|| bytes.into())
    }

    /// One that is not sound is dropped.
    pub fn read(&self, hash: u128, is_sound: impl FnOnce(&[u8]) -> bool) -> Option<Bytes> {
        self.note_use(hash)?;
        let cause = match fs::read(self.path_of(hash)) {
            Ok(bytes) if is_sound(&bytes) => {
                let checksums = Some(Checksums::of(&bytes));
                self.index.lock().files.entry(hash).and_modify(|held| held.checksums = checksums);
                return Some(bytes.into());
            }
            Ok(_) => "it is damaged".into(),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.on_missing(hash);
                return None;
            }
            Err(error) => error.to_string(),
        };
        if self.warned_at.lock().is_none_or(|at| at.elapsed() > WARN_EVERY) {
            *self.warned_at.lock() = Some(Instant::now());
            tracing::warn!(event = %"page_damaged", "fetching {} again: {cause}", self.path_of(hash).display());
        }
        self.index.lock().remove(hash);
        self.delete([hash]);
        None
    }

    /// Unless it has just made way for another, someone has deleted it, and likely more. A page that is wrongly counted
    /// on would be neither warmed, nor kept when it comes with a neighbour.
    fn on_missing(&self, hash: u128) {
        if !self.has(hash) {
            return;
        }
        let uses = self.index.lock().uses;
        let listed = FxHashSet::from_iter(list(&self.path).map(|(hash, _)| hash));
        let mut index = self.index.lock();
        let gone = index.files.iter().filter(|(hash, held)| held.used <= uses && !listed.contains(hash));
        Vec::from_iter(gone.map(|(&hash, _)| hash).chain([hash])).into_iter().for_each(|hash| index.remove(hash));
    }

    /// Tells whether it has the page now.
    pub fn keep(&self, hash: u128, bytes: &[u8]) -> bool {
        let is_sound = self.index.lock().files.get(&hash).is_some_and(|held| held.checksums.is_some());
        if is_sound || self.index.lock().limit < bytes.len() as u64 {
            return self.has(hash);
        }
        let (outcome, checksums) = (self.write(hash, bytes), Checksums::of(bytes));
        let mut index = self.index.lock();
        index.add(hash, bytes.len() as u64, Some(checksums));
        index.is_failing |= outcome.is_err();
        let unwanted = if outcome.is_ok() { index.surplus() } else { vec![hash] };
        unwanted.iter().for_each(|&hash| index.remove(hash));
        drop(index);
        self.delete(unwanted);
        self.has(hash)
    }

    /// Another thread may be writing the same bytes, and a third reading them, so nothing is cut off first.
    fn write(&self, hash: u128, bytes: &[u8]) -> io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).mode(0o600).open(self.path_of(hash));
        let make_folder = |_: &io::Error| _ = DirBuilder::new().mode(0o700).create(&self.path);
        open().inspect_err(make_folder).or_else(|_| open())?.write_all(bytes)
    }

    fn delete(&self, hashes: impl IntoIterator<Item = u128>) {
        hashes.into_iter().for_each(|hash| _ = fs::remove_file(self.path_of(hash)));
    }

    /// It also notices that the folder was emptied, by the page that was used longest ago.
    pub fn retain(&self, live: &FxHashSet<u128>) {
        let oldest = self.index.lock().files.iter().min_by_key(|(_, held)| held.used).map(|(&hash, _)| hash);
        if let Some(hash) = oldest.filter(|&hash| matches!(fs::exists(self.path_of(hash)), Ok(false))) {
            self.on_missing(hash);
        }
        self.retain_at(live, Instant::now());
    }

    fn retain_at(&self, live: &FxHashSet<u128>, now: Instant) {
        let (mut index, mut dead) = (self.index.lock(), vec![]);
        for (&hash, held) in &mut index.files {
            held.dead_since = held.dead_since.or(Some(now)).filter(|_| !live.contains(&hash));
            dead.extend(held.dead_since.filter(|&since| now - since >= GRACE).map(|_| hash));
        }
        dead.iter().for_each(|&hash| index.remove(hash));
        drop(index);
        self.delete(dead);
    }

    /// Shrinks until the disk has as much free as it takes. Gives what it took before, which counts as free.
    pub fn make_way(&self, free_bytes: Option<u64>) -> u64 {
        let mut index = self.index.lock();
        let bytes = index.bytes;
        (index.limit, index.is_failing) =
            (free_bytes.map_or(u64::MAX, |free| (free + bytes) / 2).min(index.setting), false);
        let surplus = index.surplus();
        drop(index);
        self.delete(surplus);
        bytes
    }

    /// Repeats a write that finds no room for as long as this has some to give. It halves each time.
    pub fn yield_to(&self, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            match write() {
                Err(error) if crate::disk::is_lack_of_room(&error) && self.make_way(Some(0)) > 0 => {}
                outcome => return outcome,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: [u8; BLOCK_BYTES as usize] = [7; _];

    fn on_disk(dir: &Path) -> usize {
        fs::read_dir(dir.join(FOLDER)).map_or(0, Iterator::count)
    }

    #[test]
    fn a_write_that_finds_no_room_gets_that_of_the_pages() {
        let dir = tempfile::tempdir().unwrap();
        let files = PageFiles::open(dir.path());
        assert!((0..40).all(|hash| files.keep(hash, &PAGE)));
        let write = |limit| (on_disk(dir.path()) < limit).then_some(()).ok_or(io::ErrorKind::StorageFull.into());
        assert!(files.yield_to(|| write(10)).is_ok() && on_disk(dir.path()) > 4);
        assert!(files.yield_to(|| write(0)).is_err());
    }

    #[test]
    fn it_keeps_those_in_use_within_its_limit_and_across_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let files = PageFiles::open(dir.path());
        files.limit_to(10 * BLOCK_BYTES);
        for hash in 0..100 {
            assert!(files.keep(hash, &PAGE) && files.read(0, |_| true).is_some() && on_disk(dir.path()) <= 10);
        }
        let files = PageFiles::open(dir.path());
        assert_eq!([0, 1, 99].map(|hash| files.read(hash, |bytes| bytes == PAGE).is_some()), [true, false, true]);
    }

    #[test]
    fn a_damaged_or_missing_page_is_dropped_and_can_be_kept_again() {
        let dir = tempfile::tempdir().unwrap();
        let files = PageFiles::open(dir.path());
        let harms: [fn(&Path) -> io::Result<()>; 2] =
            [|file| fs::write(file, [8; 9000]), |file| fs::remove_dir_all(file.parent().unwrap())];
        for harm in harms {
            assert!(files.keep(1, &PAGE));
            harm(&files.path_of(1)).unwrap();
            assert!(files.read(1, |bytes| bytes == PAGE).is_none() && !files.has(1));
            assert!(files.keep(1, &PAGE) && files.read(1, |bytes| bytes == PAGE).is_some());
        }
    }

    #[test]
    fn a_slice_is_given_only_if_it_is_known_to_be_as_it_was_written() {
        for len in [9_000, 32_768, 70_001] {
            let (dir, mut page) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..len).map(|it| (it % 251) as u8)));
            assert!(PageFiles::open(dir.path()).keep(1, &page));
            let files = PageFiles::open(dir.path());
            let slices = |place: usize| super::super::slices::around(place..place + 1, len);
            assert_eq!(files.read_cached(1, len, slices(0)), None);
            assert!(files.read(1, |bytes| bytes == page).is_some());
            page[len - 1] ^= 1;
            fs::write(files.path_of(1), &page).unwrap();
            let checksums = files.note_use(1).unwrap().unwrap();
            for slices in [0..len, slices(0), slices(len / 2), slices(len - 1)] {
                let (is_sound, bytes) = (slices.end < len, &page[slices.clone()]);
                assert_eq!(checksums.confirm(slices.start, bytes, len), is_sound);
                // Some file systems cannot read without waiting.
                assert!(files.read_cached(1, len, slices).is_none_or(|read| is_sound && read == bytes));
            }
        }
    }

    #[test]
    fn one_miss_or_one_survey_finds_all_pages_that_were_deleted() {
        let looks: [fn(&PageFiles); 2] =
            [|files| assert!(files.read(5, |_| true).is_none()), |files| files.retain(&(0..=20).collect())];
        for look in looks {
            let dir = tempfile::tempdir().unwrap();
            let files = PageFiles::open(dir.path());
            assert!((0..20).all(|hash| files.keep(hash, &PAGE)));
            fs::remove_dir_all(dir.path().join(FOLDER)).unwrap();
            assert!(files.keep(20, &PAGE));
            look(&files);
            assert_eq!(Vec::from_iter((0..=20).filter(|&hash| files.has(hash))), [20]);
            assert!((0..20).all(|hash| files.keep(hash, &PAGE)) && on_disk(dir.path()) == 21);
        }
    }

    #[test]
    fn a_page_that_a_power_cut_has_emptied_is_mended_when_it_comes_with_a_neighbour() {
        let dir = tempfile::tempdir().unwrap();
        assert!(PageFiles::open(dir.path()).keep(1, &[0; PAGE.len()]));
        let files = PageFiles::open(dir.path());
        assert!(files.keep(1, &PAGE) && files.read(1, |bytes| bytes == PAGE).is_some());
    }

    #[test]
    fn it_makes_way_on_a_filling_disk_and_drops_dead_pages_first_or_in_time() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let (files, live) = (PageFiles::open(dir.path()), FxHashSet::from_iter(0..4));
        (0..20).for_each(|hash| assert!(files.keep(hash, &PAGE)));
        files.retain_at(&live, now);
        assert_eq!((files.make_way(Some(0)), on_disk(dir.path())), (20 * BLOCK_BYTES, 9));
        files.retain_at(&live, now + GRACE);
        assert!(on_disk(dir.path()) == 4 && live.iter().all(|&hash| files.has(hash)));
    }
}
