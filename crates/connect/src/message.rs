//! A broker's message, whatever its protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Message {
    pub topic: String,
    pub payload: Bytes,
    /// Only Kafka's records have these three.
    pub place: Option<Place>,
    pub key: Option<Bytes>,
    pub timestamp_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub partition: i32,
    pub offset: i64,
}
