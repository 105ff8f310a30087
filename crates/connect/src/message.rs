//! A broker's message, whatever its protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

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
    /// Not 0 if it may be a broker's repeat, which must undo no correction. It is the same for all of one connection.
    pub repeat_of: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub partition: i32,
    pub offset: i64,
}
