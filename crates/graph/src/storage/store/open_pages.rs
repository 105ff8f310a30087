//! Keeps pages open while a part goes through its keys, each of which reads the same ones as the key before.

use super::page::PageReader;
use crate::Chunk;
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

/// The runs of one key's days, for over a year.
const KEPT_MAX: usize = 1024;

thread_local! {
    /// By hash. One that is in use has left its place empty.
    static KEPT: RefCell<Option<FxHashMap<u128, Option<Box<PageReader>>>>> = const { RefCell::new(None) };
}

pub(crate) fn keeping_pages_open<T>(work: impl FnOnce() -> T) -> T {
    struct Leave;
    impl Drop for Leave {
        fn drop(&mut self) {
            KEPT.set(None);
        }
    }
    let _leave = Leave;
    KEPT.set(Some(FxHashMap::default()));
    work()
}

pub(super) struct OpenReader(u128, Option<Box<PageReader>>);

impl OpenReader {
    pub fn of(chunk: &Chunk) -> Self {
        let kept = KEPT.with_borrow_mut(|kept| kept.as_mut()?.get_mut(&chunk.hash())?.take());
        let read = || PageReader::new(chunk).expect("a chunk is known by its hash, so it is the page that was written");
        Self(chunk.hash(), kept.or_else(|| Some(read().into())))
    }
}

impl Drop for OpenReader {
    fn drop(&mut self) {
        KEPT.with_borrow_mut(|kept| {
            let Some(kept) = kept else { return };
            if kept.len() > KEPT_MAX {
                kept.clear();
            }
            kept.insert(self.0, self.1.take());
        });
    }
}

impl Deref for OpenReader {
    type Target = PageReader;

    fn deref(&self) -> &PageReader {
        self.1.as_ref().expect("it has one until it is dropped")
    }
}

impl DerefMut for OpenReader {
    fn deref_mut(&mut self) -> &mut PageReader {
        self.1.as_mut().expect("it has one until it is dropped")
    }
}
