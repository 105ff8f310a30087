//! Model checks of the log protocol. The claim checked: no later leader loses or replaces a saved block.
//!
//! Two models share the work, so that each stays small enough to search in full:
//! - [`recovery`]: which block a new leader takes, given erasure-coded pieces from several terms.
//! - [`rosters`]: whose promises and acknowledgements count, across restarts, old disks, vouches, joins and leaves.
//!
//! Each can drop one of the protocol's rules, to show that the rule is needed and that the check notices.
//! They count with the node's own rules. `journal/model-checking.md` lists what they leave out.

mod check;
mod nodes;
pub mod recovery;
pub mod rosters;

pub use check::{Report, SAFETY, check};
pub use nodes::Nodes;
