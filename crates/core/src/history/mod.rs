//! The past, computed again from a checkpoint and the blocks since. Storing the inputs costs far less than storing
//! every change of every signal, and it is as safe as the log itself.
//!
//! Blocks come off a [`log_reader`] on a node, or out of an [`Archive`] offline. A [`playback`] runs them.

mod archive;
pub(crate) mod aside;
pub(crate) mod doubts;
mod evaluator;
pub(crate) mod examiner;
pub(crate) mod explain;
mod explain_keys;
pub(crate) mod export;
pub(crate) mod format;
pub(crate) mod frames;
mod loading;
mod log_reader;
mod pass;
pub(crate) mod passes;
pub(crate) mod playback;
pub(crate) mod replay;
pub(crate) mod restore;
pub(crate) mod seek;
pub(crate) mod series;
mod share;
mod verify;
mod what_if;
pub(crate) mod withheld;

pub use crate::protocol::cursor::Cursor;
pub use crate::protocol::findings::*;
pub use crate::types::Moment;
pub use archive::{Archive, Shelf};
pub use examiner::Mismatch;
pub use format::ArchiveError;
pub use verify::Verification;
pub use what_if::{Difference, Divergence, WhatIf};
