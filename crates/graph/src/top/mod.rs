//! What needs every layer: the harnesses for authors' tests, and what saved states tell an edit.

pub(crate) mod harness;
pub(crate) mod kept;
pub(crate) mod keyed_harness;
