//! The pages of readings that this node's jobs read: a few in memory, more on disk, and the rest from the cluster.

mod files;
mod slices;
mod writer;

pub use files::{FOLDER, PageFiles};

use crate::mailbox::{Mailbox, Message};
use crate::workers::{aside, waiting};
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::Duration;
use wavefront_core::{DISK_PATIENCE_US, Input, JOB_BYTES_MAX, PageStore, WantedPage};
use wavefront_graph::PagePart;
use writer::{BACKLOG_BYTES_MAX, PageWriter};
use xxhash_rust::xxh3::xxh3_128;

const USUAL_PAGE_BYTES: u64 = 32 << 10;
const DISK_THREADS: usize = 4;
/// The first is for what a wave may wait for.
const READ_PATIENCE: Duration = Duration::from_micros(DISK_PATIENCE_US);
const WRITE_PATIENCE: Duration = Duration::from_secs(5);
/// For a page that only this disk has.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

type Fetched = Result<Vec<(u128, Bytes)>, String>;

/// Clones share the pages.
#[derive(Clone)]
pub struct Pages(Arc<SharedPages>);

/// One job's view of them.
pub struct JobPages {
    shared: Arc<SharedPages>,
    token: OnceCell<u64>,
    /// What it has fetched while the disk had no room, or has had to read twice. A wave goes through all days of one key
    /// after another, and would else get the same pages again for each.
    own: OnceCell<Cache<u128, Bytes, ByLen>>,
    missed: RefCell<FxHashSet<u128>>,
}

struct SharedPages {
    /// Pages by their hashes, and [slices](slices_key) of pages.
    memory: Cache<u128, Bytes, ByLen>,
    files: Arc<PageFiles>,
    writer: PageWriter,
    /// They start with the first page. The work that the disk is late with holds the other.
    disk_threads: OnceLock<Option<ThreadPool>>,
    overdue: Mutex<Weak<()>>,
    mailbox: Arc<Mailbox>,
    /// The jobs that wait for the node, by token.
    askers: Mutex<FxHashMap<u64, mpsc::SyncSender<Fetched>>>,
    tokens: AtomicU64,
}

#[derive(Clone)]
struct ByLen;

impl Weighter<u128, Bytes> for ByLen {
    fn weight(&self, _: &u128, page: &Bytes) -> u64 {
        page.len() as u64
    }
}

fn cache_of(bytes: u64) -> Cache<u128, Bytes, ByLen> {
    Cache::with_weighter((bytes / USUAL_PAGE_BYTES).max(1) as usize, bytes, ByLen)
}

fn slices_key(hash: u128, slices: &Range<usize>) -> u128 {
    hash ^ ((slices.start as u128) << 64 | slices.end as u128)
}

impl Pages {
    pub fn new(memory_bytes: u64, files: Arc<PageFiles>, mailbox: Arc<Mailbox>) -> Self {
        let (memory, writer) = (cache_of(memory_bytes), PageWriter::new(files.clone()));
        let (disk_threads, overdue, askers, tokens) = Default::default();
        Self(Arc::new(SharedPages { memory, files, writer, disk_threads, overdue, mailbox, askers, tokens }))
    }

    pub fn for_job(self) -> JobPages {
        JobPages { shared: self.0, token: OnceCell::new(), own: OnceCell::new(), missed: RefCell::default() }
    }

    pub fn on_fetched(&self, token: u64, pages: Fetched) {
        self.0.askers.lock().remove(&token).into_iter().zip([pages]).for_each(|(asker, pages)| _ = asker.send(pages));
    }
}

impl SharedPages {
    fn is_disk_late(&self) -> bool {
        self.overdue.lock().strong_count() > 0
    }

    /// Leaves a disk alone until it has done the work that it is late with.
    fn on_disk<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(&PageFiles) -> T + Send + 'static,
    ) -> Option<T> {
        (!self.is_disk_late()).then(|| self.try_disk(patience, work))?
    }

    /// Gives up on a disk that takes longer.
    fn try_disk<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(&PageFiles) -> T + Send + 'static,
    ) -> Option<T> {
        let threads = ThreadPoolBuilder::new().num_threads(DISK_THREADS).thread_name(|_| "disk-pages".into());
        let threads = self.disk_threads.get_or_init(|| threads.build().ok()).as_ref()?;
        let (files, under_way, (sender, outcome)) = (self.files.clone(), Arc::new(()), mpsc::sync_channel(1));
        let overdue = Arc::downgrade(&under_way);
        threads.spawn(move || _ = (sender.send(work(&files)), under_way));
        outcome.recv_timeout(patience).inspect_err(|_| *self.overdue.lock() = overdue).ok()
    }

    fn read(&self, page: &WantedPage) -> Option<Bytes> {
        let cached = || self.files.read_cached(page.hash, page.len, 0..page.len);
        let at_hand = self.writer.unwritten(page.hash).or_else(cached);
        at_hand.or_else(|| (!self.is_disk_late()).then(|| self.read_within(READ_PATIENCE, page))?)
    }

    /// `None` unless they are at hand.
    fn read_slices(&self, page: &WantedPage, slices: Range<usize>) -> Option<PagePart> {
        let (key, start) = (slices_key(page.hash, &slices), slices.start);
        let read = || waiting(|| self.files.read_cached(page.hash, page.len, slices));
        let bytes = self.memory.get(&key).or_else(|| read().inspect(|bytes| self.memory.insert(key, bytes.clone())))?;
        Some(PagePart { start, bytes })
    }

    fn read_within(&self, patience: Duration, page: &WantedPage) -> Option<Bytes> {
        let own = self.files.has(page.hash).then(|| page.clone())?;
        self.try_disk(patience, move |files| files.read(own.hash, |bytes| own.is(bytes)))?
    }

    /// Maybe with its neighbours.
    fn fetch(&self, token: u64, page: &WantedPage, has_room: bool) -> Fetched {
        let (asker, answer) = mpsc::sync_channel(1);
        self.askers.lock().insert(token, asker);
        self.mailbox.send(Message::Input(Input::PageWanted { token, page: page.clone(), has_room }));
        let mut pages = answer.recv().map_err(|_| "the node has stopped")??;
        pages.retain(|(hash, bytes)| xxh3_128(bytes) == *hash);
        Ok(pages)
    }

    fn has_room(&self) -> bool {
        self.files.has_room() && !self.is_disk_late() && self.writer.backlog_bytes() < BACKLOG_BYTES_MAX / 2
    }
}

impl JobPages {
    fn in_memory(&self, hash: u128) -> Option<Bytes> {
        self.shared.memory.get(&hash).or_else(|| self.own.get()?.get(&hash))
    }

    fn hold(&self, hash: u128, bytes: Bytes) {
        self.own.get_or_init(|| cache_of(JOB_BYTES_MAX as u64)).insert(hash, bytes);
    }

    fn on_missed(&self, hash: u128, bytes: &Bytes) {
        match self.missed.borrow_mut().insert(hash) {
            true => self.shared.memory.insert(hash, bytes.clone()),
            false => self.hold(hash, bytes.clone()),
        }
    }

    /// A runner that lags may need a page that no checkpoint has any more. A slow disk is then better than none.
    fn fetch_or_wait(&self, page: &WantedPage) -> Result<Bytes, String> {
        self.fetch(page).or_else(|cause| self.shared.read_within(LAST_PATIENCE, page).ok_or(cause))
    }

    fn fetch(&self, page: &WantedPage) -> Result<Bytes, String> {
        let has_room = self.shared.has_room();
        let token = *self.token.get_or_init(|| self.shared.tokens.fetch_add(1, Relaxed));
        let mut pages = self.shared.fetch(token, page, has_room)?;
        let own = pages.iter().find(|&&(hash, _)| hash == page.hash).ok_or("a page of readings came damaged")?.clone();
        if !has_room {
            pages.drain(..).for_each(|(hash, bytes)| self.hold(hash, bytes));
            pages.push(own.clone());
        }
        pages.into_iter().for_each(|(hash, bytes)| self.shared.writer.push(hash, bytes));
        Ok(own.1)
    }
}

impl PageStore for JobPages {
    fn read(&self, page: WantedPage) -> Result<Bytes, String> {
        aside(|| match self.in_memory(page.hash) {
            Some(bytes) => Ok(bytes),
            None => waiting(|| self.shared.read(&page).map_or_else(|| self.fetch_or_wait(&page), Ok))
                .inspect(|bytes| self.on_missed(page.hash, bytes)),
        })
    }

    fn read_part(&self, page: WantedPage, wanted: Range<usize>) -> Result<PagePart, String> {
        let slices = Some(slices::around(wanted, page.len)).filter(|slices| 2 * slices.len() < page.len);
        let part = || self.in_memory(page.hash).map(PagePart::from).or_else(|| self.shared.read_slices(&page, slices?));
        aside(part).map_or_else(|| self.read(page).map(PagePart::from), Ok)
    }

    fn keep(&self, hash: u128, bytes: Bytes) {
        let own = bytes.clone();
        if waiting(|| self.shared.on_disk(WRITE_PATIENCE, move |files| files.keep(hash, &own))) != Some(true) {
            if self.shared.is_disk_late() {
                self.shared.writer.push(hash, bytes.clone());
            }
            self.shared.memory.insert(hash, bytes);
        }
    }

    fn has(&self, hash: u128) -> bool {
        self.shared.writer.unwritten(hash).is_some() || self.shared.files.has(hash)
    }

    fn has_room(&self) -> bool {
        self.shared.has_room()
    }

    fn retain(&self, live: FxHashSet<u128>) {
        if !self.shared.files.is_empty() {
            waiting(|| self.shared.on_disk(WRITE_PATIENCE, move |files| files.retain(&live)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::testing::Reader;
    use std::sync::Barrier;

    #[test]
    fn a_disk_that_hangs_is_left_alone_until_it_answers() {
        let (dir, (release, released)) = (tempfile::tempdir().unwrap(), mpsc::channel::<()>());
        let pages = Pages::new(1 << 20, PageFiles::open(dir.path()).into(), Reader::new().mailbox.clone()).for_job();
        assert_eq!(pages.shared.on_disk(Duration::ZERO, move |_| released.recv()), None);
        pages.keep(1, "page".into());
        assert!(!pages.has_room() && pages.shared.memory.contains_key(&1));
        drop(release);
        while !pages.has_room() {
            std::thread::yield_now();
        }
        pages.keep(2, "page".into());
        assert!(pages.shared.files.has(2));
    }

    #[test]
    fn pages_wait_for_a_disk_that_hangs_in_a_bounded_backlog() {
        let (dir, hang) = (tempfile::tempdir().unwrap(), Arc::new(Barrier::new(3)));
        let pages = Pages::new(0, PageFiles::open(dir.path()).into(), Reader::new().mailbox.clone()).for_job();
        let [read, write] = [hang.clone(), hang.clone()].map(|hang| move || _ = hang.wait());
        assert_eq!(pages.shared.on_disk(Duration::ZERO, move |_| read()), None);
        pages.shared.writer.thread().unwrap().spawn(write);
        (0..9).for_each(|hash| pages.keep(hash, vec![7; BACKLOG_BYTES_MAX / 8].into()));
        let held = Vec::from_iter((0..9).filter(|&hash| pages.has(hash)));
        assert!(pages.shared.files.is_empty());
        hang.wait();
        assert_eq!(held, Vec::from_iter(0..8));
        pages.shared.writer.thread().unwrap().install(|| ());
        assert!((0..8).all(|hash| pages.shared.files.has(hash)) && pages.shared.writer.backlog_bytes() == 0);
    }
}
