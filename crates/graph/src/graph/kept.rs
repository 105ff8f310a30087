//! What a signal's saved state tells of its past.

use crate::{Graph, Kept, SignalId, SignalState};

impl Graph {
    /// The state is that of the signal's owner.
    #[doc(hidden)]
    pub fn kept(&self, _id: SignalId, state: &SignalState) -> Kept {
        Kept { has_updates: state.outputs.last_change > 0, from_ms: 0 }
    }
}
