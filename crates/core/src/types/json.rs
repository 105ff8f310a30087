//! Values as clients see them, for `#[serde(with)]`.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wavefront_graph::Value;

pub fn serialize<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
    value.as_json().serialize(serializer)
}

pub fn serialize_option<S: Serializer>(value: &Option<Value>, serializer: S) -> Result<S::Ok, S::Error> {
    value.as_ref().map(Value::as_json).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
    Ok(Value::from_json(&Deserialize::deserialize(deserializer)?))
}
