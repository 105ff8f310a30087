//! Reads what only earlier releases wrote. Each function here gives the present form, so nothing else knows the old ones.
//!
//! This is the one folder that every layer may call. It keeps no state.

mod archives;
mod batches;
mod checkpoints;
mod programs;
mod records;

pub use archives::archive_section;
pub use batches::take_provenance;
pub use checkpoints::{Format1Bookmark, checkpoint};
pub use programs::{program, without_own_cells};
pub use records::record;
