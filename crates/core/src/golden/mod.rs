//! Pins the bytes and results of both cluster versions, since nodes of two releases run side by side.
//!
//! The files in `4`, `5` and `6` are released, and never change. A type may only gain variants, which no node sends or
//! saves before the raise. `UPDATE_EXPECT=1 cargo test -p wavefront-core --lib golden` writes those in `7` again.

mod formulas;
mod packed;
mod pins;
mod shapes;
mod signals;
