//! Checks of what clients sent and received.
//!
//! The [`Ledger`] judges each answer as it arrives. After the run, [`audit`] plays the acknowledged batches through a
//! sequential oracle and compares every value that any client saw.

mod audit;
pub mod change_log;
mod changes;
mod coverage;
mod determinism;
mod explained_keys;
mod history;
mod ledger;
mod logged;
mod scans;
mod series;
mod time;
mod withheld;

pub use audit::Values;
pub(crate) use audit::{Invariant, audit};
pub(crate) use coverage::{LAG_MAX, Sample, measure};
pub(crate) use history::{Explained, Exported};
pub(crate) use ledger::Ledger;
pub(crate) use scans::Scan;
pub(crate) use series::{Asked, Tabled};
