//! What needs every layer: the standard set of kinds, the harnesses for authors' tests, and what saved states tell an edit.

pub(crate) mod harness;
pub(crate) mod kept;
pub(crate) mod keyed_harness;
mod kinds;
#[cfg(feature = "rehearsal")]
mod rehearsal;
pub(crate) mod weighing;
