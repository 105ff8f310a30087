//! How a job gets at the pages that are not in memory.
//!
//! A job reads through its driver's [`PageStore`], and blocks there. What that lacks it asks of the node, which
//! fetches it from the cluster. So the node's own thread never waits for a page.

use crate::program::plan::CellId;
use crate::protocol::state::CellState;
use crate::types::{Micros, Wave};
use bytes::Bytes;
use rustc_hash::FxHashSet;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use wavefront_graph::{ChunkSource, PagePart};
use xxhash_rust::xxh3::xxh3_128;

/// A driver whose disk has not given it a page by then does without that disk until it answers.
pub const DISK_PATIENCE_US: Micros = 200_000;
/// A cell may come back to a node, so its pages stay there this long.
pub const GRACE_US: Micros = 300_000_000;
/// A job may hold so much beside the caches: the pages of one key's days, for well over a year.
pub const JOB_BYTES_MAX: usize = 32 << 20;

/// A driver's copies of pages. It is only a cache, and may lose any.
pub trait PageStore {
    /// Gives bytes that have the page's hash. If it has none, it sends `Input::PageWanted`, and waits for the answer.
    fn read(&self, page: WantedPage) -> Result<Bytes, String>;

    /// The same, but it may leave out bytes that are not `wanted`.
    fn read_part(&self, page: WantedPage, _wanted: Range<usize>) -> Result<PagePart, String> {
        self.read(page).map(PagePart::from)
    }

    fn keep(&self, hash: u128, bytes: Bytes);

    fn has(&self, hash: u128) -> bool;

    /// Whether it can keep more without dropping any.
    fn has_room(&self) -> bool;

    /// Tells it the pages of the cells that run here. It may drop the others.
    fn retain(&self, live: FxHashSet<u128>);
}

#[derive(Clone)]
pub struct WantedPage {
    pub hash: u128,
    pub len: usize,
    pub(crate) home: Arc<Home>,
}

impl WantedPage {
    pub fn is(&self, bytes: &[u8]) -> bool {
        bytes.len() == self.len && xxh3_128(bytes) == self.hash
    }
}

/// Says where in the cluster some pages are.
pub struct Home {
    /// They are of this checkpoint.
    pub states: Vec<CellState>,
    pub wave: Wave,
    /// Of a runner, whose pages are also in its cell's latest checkpoint.
    pub owner: Option<Arc<PageOwner>>,
}

/// A program's generation and a cell. Pages stay with their runner through a change of the graph, which changes both.
#[derive(Default)]
pub struct PageOwner(AtomicU64);

impl PageOwner {
    pub fn set(&self, generation: u32, cell: CellId) {
        self.0.store(u64::from(generation) << 32 | u64::from(cell), Relaxed);
    }
}

impl Home {
    pub fn cell(&self) -> Option<(u32, CellId)> {
        self.owner.as_ref().map(|owner| owner.0.load(Relaxed)).map(|both| ((both >> 32) as u32, both as CellId))
    }
}

thread_local! {
    static STORE: RefCell<Option<Rc<dyn PageStore>>> = const { RefCell::new(None) };
}

/// Lends the store to the work of this thread.
pub(super) fn lend<T>(store: Rc<dyn PageStore>, work: impl FnOnce() -> T) -> T {
    STORE.set(Some(store));
    let outcome = work();
    STORE.set(None);
    outcome
}

pub(crate) fn store() -> Rc<dyn PageStore> {
    STORE.with_borrow(Clone::clone).expect("only a job reads pages, and its driver lends it a store")
}

impl ChunkSource for Home {
    fn read(self: Arc<Self>, hash: u128, len: usize) -> Result<Bytes, String> {
        store().read(WantedPage { hash, len, home: self })
    }

    fn read_part(self: Arc<Self>, hash: u128, len: usize, wanted: Range<usize>) -> Result<PagePart, String> {
        store().read_part(WantedPage { hash, len, home: self }, wanted)
    }
}
