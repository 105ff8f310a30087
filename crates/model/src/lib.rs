//! Model checks of the log protocol, of cold state and of how copies agree. Each model stays small enough to search in full.
//!
//! Two check that no later leader loses or replaces a saved block:
//! - [`recovery`]: which block a new leader takes, given erasure-coded pieces from several terms.
//! - [`rosters`]: whose promises and acknowledgements count, across restarts, old disks, vouches, joins and leaves.
//!
//! Two check that no sealed page is lost:
//! - [`stripes`]: who holds its fragments, through lost disks, lazy repair and changes of the members.
//! - [`catalog`]: when its fragments may be deleted.
//!
//! [`history`] checks that old waves outlive lost disks and changes of the members, and are not stored twice.
//!
//! [`codes`] checks that `can_lose` is true of a wave or a blob that was sent in two codes.
//!
//! [`settling`] checks that the state outlives changes of the roster that do not write it again.
//!
//! [`expiry`] checks that no leader deletes history that a named sink is owed.
//!
//! [`juries`] checks that a cell's outputs never change once two of its runners have agreed on them.
//!
//! [`loans`] checks that a batch counts once while its writer passes between the leader and the ingest shards.
//!
//! Each can drop one of the protocol's rules, to show that the rule is needed and that the check notices.
//! They count with the node's own rules. `journal/model-checking.md` and `journal/cold-pages.md` list what they leave out.

pub mod catalog;
mod check;
pub mod codes;
pub mod expiry;
pub mod history;
pub mod juries;
pub mod loans;
mod nodes;
pub mod recovery;
pub mod rosters;
pub mod settling;
pub mod stripes;

pub use check::{Report, SAFETY, check};
pub use nodes::Nodes;
