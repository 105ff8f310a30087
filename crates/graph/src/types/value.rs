//! Signals' numbers and values, as the runtime passes them around.

use crate::{Fact, KeyDelta, Steps};
use serde::ser::{Error as _, SerializeMap};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use std::fmt;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// A signal's number in one graph: sources first, then reactors in topological order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SignalId(pub u32);

impl SignalId {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A signal's value. Its own serde form is for binary formats; JSON goes through [`Value::as_json`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "wavefront::Value")]
pub enum Value {
    Int(i64),
    Float(f64),
    Bool(bool),
    /// A [`Custom`](crate::Custom) type's value, as JSON text.
    Json(Arc<str>),
    /// The cause for which the signal has no value.
    Error(Arc<str>),
    /// Some keys of a signal with `per`.
    #[doc(hidden)]
    Keys(KeyDelta),
}

/// One write to a source.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    pub source: SignalId,
    pub key: u64,
    /// `None` withdraws the reading of this key and time.
    pub value: Option<Value>,
    /// When the reading was taken, in Unix time.
    pub at_ms: Option<u64>,
    /// The end of the reading's interval.
    pub until_ms: Option<u64>,
    /// Of two values for one reading, that with the higher revision stands. The top bit is for its
    /// [quality](Self::with_quality).
    pub revision: u64,
    /// See [`Fact::is_replaced`].
    pub is_replaced: bool,
    /// See [`Update::with_ints`].
    #[doc(hidden)]
    pub steps: Option<Arc<Steps>>,
}

impl Update {
    /// One without a date.
    #[inline]
    pub fn new(source: SignalId, key: u64, value: impl Into<Option<Value>>) -> Self {
        Self {
            source,
            key,
            value: value.into(),
            at_ms: None,
            until_ms: None,
            revision: 0,
            is_replaced: false,
            steps: None,
        }
    }

    /// Its value as clients write it, which is `null` for a withdrawal.
    pub fn written_value(&self) -> Value {
        self.value.clone().unwrap_or_else(|| Value::Json("null".into()))
    }

    /// `None` if it has no date.
    #[inline]
    pub fn into_fact(self) -> Option<Fact> {
        let Self { key, value, at_ms, until_ms, revision, is_replaced, .. } = self;
        Some(Fact { key, at_ms: at_ms?, until_ms, value, revision, is_replaced })
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a == b,
            (Self::Float(a), Self::Float(b)) => a.to_bits() == b.to_bits(),
            (Self::Bool(a), Self::Bool(b)) => a == b,
            (Self::Json(a), Self::Json(b)) | (Self::Error(a), Self::Error(b)) => a == b,
            (Self::Keys(a), Self::Keys(b)) => a == b,
            _ => false,
        }
    }
}

impl Eq for Value {}

impl Value {
    /// The form that clients see: a number, a bool, the type's own JSON, or `{"error": "<cause>"}`.
    pub fn as_json(&self) -> impl Serialize + '_ {
        AsJson(self)
    }

    /// The inverse of [`Value::as_json`]. [`Graph::admit`](crate::Graph::admit) decides whether a source takes it.
    pub fn from_json(json: &serde_json::Value) -> Self {
        let cause = || json.as_object().filter(|map| map.len() == 1)?.get("error")?.as_str();
        (json.as_i64().map(Self::Int))
            .or_else(|| json.as_f64().map(Self::Float))
            .or_else(|| json.as_bool().map(Self::Bool))
            .or_else(|| cause().map(|cause| Self::Error(cause.into())))
            .unwrap_or_else(|| Self::Json(json.to_string().into()))
    }

    #[inline]
    pub fn is_error(&self) -> bool {
        matches!(self, Self::Error(_))
    }

    /// The same on every platform and in every process.
    #[inline]
    pub(crate) fn stable_hash(&self) -> u64 {
        match self {
            Self::Int(int) => *int as u64,
            Self::Float(float) => float.to_bits(),
            Self::Bool(flag) => u64::from(*flag),
            Self::Json(text) => xxh3_64(text.as_bytes()),
            Self::Error(cause) => !xxh3_64(cause.as_bytes()),
            Self::Keys(delta) => xxh3_64(delta.as_bytes()),
        }
    }
}

/// Writes the JSON form.
impl fmt::Display for Value {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Json(text) => out.write_str(text),
            Self::Float(float) => write!(out, "{float:?}"),
            _ => out.write_str(&serde_json::to_string(&self.as_json()).map_err(|_| fmt::Error)?),
        }
    }
}

struct AsJson<'a>(&'a Value);

impl Serialize for AsJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Int(int) => serializer.serialize_i64(*int),
            Value::Float(float) => serializer.serialize_f64(*float),
            Value::Bool(flag) => serializer.serialize_bool(*flag),
            Value::Json(text) => {
                serde_json::from_str::<&RawValue>(text).map_err(S::Error::custom)?.serialize(serializer)
            }
            Value::Error(cause) => {
                let mut map = serializer.serialize_map(Some(1))?;
                map.serialize_entry("error", &**cause)?;
                map.end()
            }
            Value::Keys(delta) => delta.serialize_json(serializer),
        }
    }
}
