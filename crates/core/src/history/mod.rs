//! The past, computed again from a checkpoint and the blocks since. Storing the inputs costs far less than storing
//! every change of every signal, and it is as safe as the log itself.
//!
//! Blocks come off a [`reel`] on a node, or out of an [`Archive`] offline. A [`playback`] runs them.

mod archive;
mod aside;
mod evaluator;
pub(crate) mod examiner;
mod explain;
mod export;
pub(crate) mod inquiries;
pub(crate) mod playback;
mod reel;
pub(crate) mod restore;
pub(crate) mod study;
mod verify;
mod what_if;
pub(crate) mod withheld;

pub use crate::findings::*;
pub use archive::{Archive, ArchiveError, Moment};
pub use examiner::Mismatch;
pub use verify::Verdict;
pub use what_if::{Difference, Divergence, WhatIf};
