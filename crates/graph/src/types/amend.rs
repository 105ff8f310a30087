//! What makes up the difference when a list has an input more or less often than it once had.

use crate::{Change, Value};
use std::sync::Arc;

/// A change that a reactor gets beside its inputs' changes.
#[derive(Clone, Debug)]
pub struct Amend {
    /// The name of the signal that made it.
    pub input: Arc<str>,
    pub change: Change<Value>,
    pub sort: Amending,
}

/// The numbers tell apart the amends of one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Amending {
    /// The reactor counted its reading more often than the list has it.
    Adds(u32),
    /// It is the opposite of a change in the list, whose reading the reactor never counted.
    Undoes(u32),
    /// Any change of a source that a `register` or an `energy` has lost. Those know by themselves what they counted.
    Relays,
    /// It has no change, and tells one of those, when its inputs are new, that it has a tenure of the signal.
    Names,
}

impl Amend {
    pub fn naming(input: &str) -> Self {
        Self { input: input.into(), change: Change::JUMP, sort: Amending::Names }
    }

    pub fn is_undoing(&self) -> bool {
        matches!(self.sort, Amending::Undoes(_))
    }
}
