//! A cell's state as it is saved.

use bytes::Bytes;
use wavefront_graph::{SignalId, SignalState};

type States = Vec<(SignalId, SignalState)>;

pub fn pack_with_fresh(states: &[(SignalId, SignalState)], fresh: &[SignalId]) -> Bytes {
    crate::types::encode(&(states, fresh)).into()
}

pub fn unpack(state: &[u8]) -> Result<States, String> {
    Ok(unpack_with_fresh(state)?.0)
}

pub fn unpack_with_fresh(state: &[u8]) -> Result<(States, Vec<SignalId>), String> {
    postcard::from_bytes(state).map_err(|error| format!("a cell's saved state is unreadable: {error}"))
}
