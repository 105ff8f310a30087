//! Pages of series that need not be in memory.
//!
//! A page is born resident. Whoever knows that it is stored may then [evict](NewPage::evict) it, and a restore gives it
//! [by reference](crate::Chunk::by_reference). From then on it is read through a [`ChunkSource`]. None of this shows in
//! a value or in saved bytes.

use crate::types::guard;
use crate::types::guard::Unreadable;
use bytes::Bytes;
use std::cell::RefCell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock, Weak};

/// For a source, which may be called at the bottom of an author's recursion.
const STACK_BYTES: usize = 256 << 10;

/// Has the pages that are not in memory.
pub trait ChunkSource: Send + Sync {
    /// Gives the bytes that have this hash, or says why it cannot. It may block.
    fn read(self: Arc<Self>, hash: u128, len: usize) -> Result<Bytes, String>;

    /// The same, but it may leave out bytes that are not `wanted`.
    fn read_part(self: Arc<Self>, hash: u128, len: usize, _wanted: Range<usize>) -> Result<PagePart, String> {
        self.read(hash, len).map(PagePart::from)
    }
}

/// Some bytes of a page, or all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PagePart {
    /// Where they begin in the page.
    pub start: usize,
    pub bytes: Bytes,
}

impl From<Bytes> for PagePart {
    fn from(bytes: Bytes) -> Self {
        Self { start: 0, bytes }
    }
}

impl PagePart {
    pub(crate) fn has(&self, range: &Range<usize>) -> bool {
        self.start <= range.start && range.end <= self.start + self.bytes.len()
    }
}

/// How long a page is likely to stay, as far as saves have found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// Its day is still being written.
    Open,
    /// Its day is over, but it will be merged when more comes late.
    Passing,
    /// Until it expires.
    Lasting,
}

/// What all clones of a page share.
pub(crate) struct SharedPage {
    pub len: usize,
    hash: [u8; 16],
    /// A [`Prospect`].
    prospect: AtomicU8,
    residence: RwLock<Residence>,
}

#[derive(Clone)]
enum Residence {
    Memory(Bytes),
    Source(Arc<dyn ChunkSource>),
}

/// A page that some work has made. This does not keep it alive.
pub struct NewPage(Weak<SharedPage>);

#[derive(Default)]
struct PageScope {
    new: Vec<NewPage>,
    /// In case an author's code catches the unwinding.
    failure: Option<String>,
}

thread_local! {
    static SCOPE: RefCell<Option<PageScope>> = const { RefCell::new(None) };
}

impl SharedPage {
    fn with(hash: [u8; 16], len: usize, residence: Residence) -> Arc<Self> {
        Arc::new(Self { len, hash, prospect: 0.into(), residence: residence.into() })
    }

    pub fn new(hash: [u8; 16], bytes: Bytes) -> Arc<Self> {
        let page = Self::with(hash, bytes.len(), Residence::Memory(bytes));
        SCOPE.with_borrow_mut(|scope| scope.iter_mut().for_each(|it| it.new.push(NewPage(Arc::downgrade(&page)))));
        page
    }

    pub fn by_reference(hash: [u8; 16], len: usize, source: Arc<dyn ChunkSource>) -> Arc<Self> {
        Self::with(hash, len, Residence::Source(source))
    }

    fn residence(&self) -> Residence {
        self.residence.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn resident(&self) -> Option<Bytes> {
        if let Residence::Memory(bytes) = self.residence() { Some(bytes) } else { None }
    }

    /// At least these bytes.
    pub fn read(&self, wanted: Range<usize>) -> PagePart {
        let (source, hash) = match self.residence() {
            Residence::Memory(bytes) => return bytes.into(),
            Residence::Source(source) => (source, u128::from_le_bytes(self.hash)),
        };
        let read = || match wanted.len() < self.len {
            true => source.read_part(hash, self.len, wanted),
            false => source.read(hash, self.len).map(PagePart::from),
        };
        stacker::maybe_grow(STACK_BYTES, STACK_BYTES, read).unwrap_or_else(|cause| {
            SCOPE.with_borrow_mut(|scope| scope.iter_mut().for_each(|scope| scope.failure = Some(cause.clone())));
            panic::resume_unwind(Box::new(Unreadable(cause)))
        })
    }

    pub fn set_prospect(&self, prospect: Prospect) {
        self.prospect.fetch_max(prospect as u8, Relaxed);
    }

    pub fn prospect(&self) -> Prospect {
        [Prospect::Open, Prospect::Passing, Prospect::Lasting][usize::from(self.prospect.load(Relaxed))]
    }
}

impl NewPage {
    pub fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// With its hash, if it is alive and in memory.
    pub fn resident(&self) -> Option<(u128, Bytes)> {
        let page = self.0.upgrade()?;
        Some((u128::from_le_bytes(page.hash), page.resident()?))
    }

    /// Frees its bytes, which the source must have. It does not wait for a reader, whom a watchdog may have stopped.
    pub fn evict(&self, source: &Arc<dyn ChunkSource>) {
        if let Some(page) = self.0.upgrade()
            && let Ok(mut residence) = page.residence.try_write()
        {
            *residence = Residence::Source(source.clone());
        }
    }
}

/// Does work that may read pages, and gives those that it has made. It ends at the first that cannot be read, and
/// whatever it has changed must then be given up.
pub fn with_pages<T>(work: impl FnOnce() -> T) -> Result<(T, Vec<NewPage>), String> {
    let outer = SCOPE.replace(Some(PageScope::default()));
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    let PageScope { mut new, failure } = SCOPE.replace(outer).unwrap_or_default();
    match (outcome.map_err(|payload| payload.downcast::<Unreadable>()), failure) {
        (Ok(outcome), None) => {
            new.retain(NewPage::is_alive);
            Ok((outcome, new))
        }
        (Err(Err(payload)), None) => panic::resume_unwind(payload),
        (_, Some(cause)) => Err(give_up(cause)),
        (Err(Ok(unreadable)), None) => Err(give_up(unreadable.0)),
    }
}

/// The unwinding has passed by all that would have put the thread's own state back.
fn give_up(cause: String) -> String {
    guard::leave_all();
    crate::storage::chunk::staggered(0, || ());
    cause
}
