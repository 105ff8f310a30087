//! What the log holds of *interim states*: those of the small plain cells, between two large checkpoints.

use crate::program::cell_set::CellSet;
use crate::program::plan::CellId;
use crate::types::Wave;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// No interim state is larger, since each goes into one block.
pub const STATE_BYTES_MAX: usize = 256 << 10;

/// Stored, so variants may only be appended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InterimEntry {
    /// These cells save their states after the block's wave. Every runner does, so that twins go on saving the same bytes.
    Begin(CellSet),
    State(InterimState),
    /// The log has all states after this wave.
    End(Wave),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InterimState {
    pub cell: CellId,
    pub wave: Wave,
    /// An encoded [`Head`](super::state::Head), with all chunks in it.
    pub head: Bytes,
}
