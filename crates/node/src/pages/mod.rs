//! The pages of readings that this node's jobs read: a few in memory, more on disk, and the rest from the cluster.

mod files;

pub use files::{FOLDER, PageFiles};

use crate::mailbox::{Mailbox, Message};
use crate::workers::{aside, waiting};
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use wavefront_core::{Input, PageStore, WantedPage};
use xxhash_rust::xxh3::xxh3_128;

const USUAL_PAGE_BYTES: u64 = 32 << 10;

type Fetched = Result<Vec<(u128, Bytes)>, String>;

/// Clones share the pages.
#[derive(Clone)]
pub struct Pages(Arc<Shared>);

struct Shared {
    memory: Cache<u128, Bytes, ByLen>,
    files: Arc<PageFiles>,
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

impl Pages {
    pub fn new(memory_bytes: u64, files: Arc<PageFiles>, mailbox: Arc<Mailbox>) -> Self {
        let memory = Cache::with_weighter((memory_bytes / USUAL_PAGE_BYTES).max(1) as usize, memory_bytes, ByLen);
        Self(Arc::new(Shared { memory, files, mailbox, askers: Mutex::default(), tokens: 0.into() }))
    }

    pub fn on_fetched(&self, token: u64, pages: Fetched) {
        self.0.askers.lock().remove(&token).into_iter().zip([pages]).for_each(|(asker, pages)| _ = asker.send(pages));
    }
}

impl Shared {
    /// Its neighbours are likely to be read next, and go to the disk.
    fn fetch(&self, page: &WantedPage) -> Result<Bytes, String> {
        let (token, (asker, answer)) = (self.tokens.fetch_add(1, Relaxed), mpsc::sync_channel(1));
        self.askers.lock().insert(token, asker);
        self.mailbox.send(Message::Input(Input::PageWanted { token, page: page.clone() }));
        let mut pages = answer.recv().map_err(|_| "the node has stopped")??;
        pages.retain(|(hash, bytes)| xxh3_128(bytes) == *hash);
        for (hash, bytes) in &pages {
            if !self.files.keep(*hash, bytes) {
                self.memory.insert(*hash, bytes.clone());
            }
        }
        let own = pages.into_iter().find(|&(hash, _)| hash == page.hash);
        own.map(|(_, bytes)| bytes).ok_or_else(|| "a page of readings came damaged".into())
    }
}

impl PageStore for Pages {
    fn read(&self, page: WantedPage) -> Result<Bytes, String> {
        let Shared { memory, files, .. } = &*self.0;
        aside(|| {
            if let Some(bytes) = memory.get(&page.hash) {
                return Ok(bytes);
            }
            let read = || files.read(page.hash, |bytes| page.is(bytes)).map_or_else(|| self.0.fetch(&page), Ok);
            waiting(read).inspect(|bytes| memory.insert(page.hash, bytes.clone()))
        })
    }

    fn keep(&self, hash: u128, bytes: Bytes) {
        if !waiting(|| self.0.files.keep(hash, &bytes)) {
            self.0.memory.insert(hash, bytes);
        }
    }

    fn has(&self, hash: u128) -> bool {
        self.0.files.has(hash)
    }

    fn has_room(&self) -> bool {
        self.0.files.has_room()
    }

    fn retain(&self, live: &FxHashSet<u128>) {
        waiting(|| self.0.files.retain(live));
    }
}
