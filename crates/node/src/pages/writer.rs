//! Writes pages behind the jobs that have fetched them. So a slow disk neither holds up a wave, nor makes it fetch them again.

use super::PageFiles;
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustc_hash::FxHashMap;
use std::sync::{Arc, OnceLock};

/// It takes no more pages while so much waits for the disk.
pub const BACKLOG_BYTES_MAX: usize = 32 << 20;

pub struct PageWriter {
    files: Arc<PageFiles>,
    backlog: Arc<Mutex<Backlog>>,
    /// It starts with the first page.
    thread: OnceLock<Option<ThreadPool>>,
}

#[derive(Default)]
struct Backlog {
    pages: FxHashMap<u128, Bytes>,
    bytes: usize,
}

impl PageWriter {
    pub fn new(files: Arc<PageFiles>) -> Self {
        Self { files, backlog: Arc::default(), thread: OnceLock::new() }
    }

    pub fn unwritten(&self, hash: u128) -> Option<Bytes> {
        self.backlog.lock().pages.get(&hash).cloned()
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.lock().bytes
    }

    pub(super) fn thread(&self) -> Option<&ThreadPool> {
        let start = || ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "page-writer".into()).build().ok();
        self.thread.get_or_init(start).as_ref()
    }

    /// Never waits for the disk.
    pub fn push(&self, hash: u128, page: Bytes) {
        let Some(thread) = self.thread() else { return };
        let mut backlog = self.backlog.lock();
        if backlog.bytes >= BACKLOG_BYTES_MAX || backlog.pages.insert(hash, page.clone()).is_some() {
            return;
        }
        backlog.bytes += page.len();
        let (files, backlog) = (self.files.clone(), self.backlog.clone());
        thread.spawn(move || {
            files.keep(hash, &page);
            let mut backlog = backlog.lock();
            backlog.pages.remove(&hash);
            backlog.bytes -= page.len();
        });
    }
}
