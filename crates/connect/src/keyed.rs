//! The JSON of a keyed signal. It may have millions of keys, so their values stay in its text.

use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use wavefront_graph::Members;

#[derive(Deserialize)]
pub struct Keyed<'a> {
    #[serde(borrow)]
    pub keys: Option<Members<'a>>,
    #[serde(borrow)]
    pub changed: Option<Members<'a>>,
    /// Here `null` is news too.
    #[serde(borrow, default, deserialize_with = "present")]
    pub error: Option<&'a RawValue>,
}

fn present<'de, D: Deserializer<'de>>(from: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(from).map(Some)
}
