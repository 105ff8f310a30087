//! A broker's message, whatever its protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wavefront_graph::Provenance;

#[derive(Default)]
pub struct Message {
    pub topic: String,
    pub payload: Bytes,
    /// Only Kafka's records have these four.
    pub place: Option<Place>,
    pub key: Option<Bytes>,
    pub timestamp_ms: Option<i64>,
    /// What its partition's source holds once it is saved.
    pub position: i64,
    /// Not the default if it may be a broker's repeat, which must undo no correction.
    pub provenance: Provenance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub partition: i32,
    pub offset: i64,
}
