//! What is saved of a signal.

use crate::Outputs;
use crate::{Chunk, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The reactors whose states cannot be saved, each with the cause.
pub type Unsaved = Vec<(SignalId, Arc<str>)>;

/// All that is saved of one signal between two waves. The parameters let it borrow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(serialize = "V: Serialize, B: AsRef<[u8]>", deserialize = "V: Deserialize<'de>, B: From<bytes::Bytes>"))]
pub struct SignalState<V = Value, B = Vec<u8>> {
    pub value: V,
    /// The root. Empty for a reactor that another engine owns.
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "crate::types::append::take_bytes")]
    pub state: B,
    pub outputs: Outputs,
    /// Those that the root names. Serde leaves them out: whoever stores the rest stores them apart.
    #[serde(skip)]
    pub chunks: Vec<Chunk>,
}

pub(crate) type Borrowed<'a> = SignalState<&'a Value, &'a [u8]>;

impl SignalState {
    /// That of a reactor which another engine owns.
    pub fn of_value(value: Value) -> Self {
        Self { value, state: Vec::new(), outputs: Outputs::default(), chunks: Vec::new() }
    }
}

impl<V, B: AsRef<[u8]>> SignalState<V, B> {
    /// Of the root and the chunks.
    pub fn bytes(&self) -> usize {
        self.state.as_ref().len() + self.chunks.iter().map(Chunk::len).sum::<usize>()
    }
}

impl From<Borrowed<'_>> for SignalState {
    fn from(SignalState { value, state, outputs, chunks }: Borrowed) -> Self {
        Self { value: value.clone(), state: state.to_vec(), outputs, chunks }
    }
}
