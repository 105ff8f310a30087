//! What the log and the blobs share on a disk, and the blob store: bytes that any node saves on all nodes, as safely
//! as a block, so that the log need only name them.
//!
//! A [`Deposit`] saves a blob and gives a reference to it. Each node finds its fragments through a [`BlobIndex`]. A
//! [`BlobFetch`](crate::context::blob_cache::BlobFetch) brings blobs back. A cell's state goes in through [`packing`]
//! and [`Deposits`], and comes out through a [`StateFetch`].
//!
//! Sealed pages go into stripes instead. [`sealing`] chooses them, [`stripe_coder`] sends their fragments, and each
//! node's [`ColdStore`] keeps those.

pub mod blob_index;
mod cold;
mod deposit;
mod deposits;
mod entry_fetch;
mod inventory;
pub mod packing;
mod page_fetch;
pub mod quorum;
pub mod record;
pub mod sealing;
mod state_fetch;
pub mod state_write;
pub mod stripe_coder;

pub use blob_index::BlobIndex;
pub use cold::ColdStore;
pub use deposit::Deposit;
pub use deposits::Deposits;
pub use entry_fetch::EntryFetch;
pub use inventory::Inventory;
pub use page_fetch::PageFetches;
pub use state_fetch::StateFetch;

/// What the device has failed to read for this long is taken for lost. Until then nobody is told so.
pub const GIVEN_UP_US: crate::types::Micros = 600_000_000;
