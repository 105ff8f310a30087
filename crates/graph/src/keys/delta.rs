//! The values of some keys of a keyed signal, packed.

use crate::Value;
use crate::append::append;
use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};
use std::sync::Arc;

const CHANGED: u8 = 0;
const WHOLE: u8 = 1;

/// The keys that have changed in a wave, or all that were asked for. Each comes once, in no order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDelta(Arc<[u8]>);

impl KeyDelta {
    pub fn none() -> Self {
        DeltaWriter::new(false).finish()
    }

    /// `None` removes a key.
    pub fn changed<'a>(values: impl IntoIterator<Item = (u64, Option<&'a Value>)>) -> Self {
        let mut writer = DeltaWriter::new(false);
        values.into_iter().for_each(|(key, value)| writer.push(key, value));
        writer.finish()
    }

    pub fn whole<'a>(values: impl IntoIterator<Item = (u64, &'a Value)>) -> Self {
        let mut writer = DeltaWriter::new(true);
        values.into_iter().for_each(|(key, value)| writer.push(key, Some(value)));
        writer.finish()
    }

    /// Puts together those of different parts.
    pub fn joined<'a>(deltas: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut bytes = vec![CHANGED];
        for delta in deltas {
            bytes[0] |= u8::from(delta.is_whole());
            bytes.extend_from_slice(delta.entries());
        }
        Self(bytes.into())
    }

    /// The same where a key may come again, with a later value.
    pub fn merged(deltas: &[Self]) -> Self {
        let mut entries = Vec::from_iter(deltas.iter().flat_map(Self::iter));
        entries.reverse();
        entries.sort_by_key(|&(key, _)| key);
        entries.dedup_by_key(|&mut (key, _)| key);
        Self::whole(entries.iter().filter_map(|(key, value)| Some((*key, value.as_ref()?))))
    }

    /// The keys are rising. `None` if it holds no news for their reader.
    pub fn only(&self, keys: &[u64]) -> Option<Self> {
        let mut writer = DeltaWriter::new(self.is_whole());
        let wanted = self.iter().filter(|(key, _)| keys.binary_search(key).is_ok());
        wanted.for_each(|(key, value)| writer.push(key, value.as_ref()));
        Some(writer.finish()).filter(|own| own.is_whole() || !own.is_empty())
    }

    /// Whether it replaces what came before.
    pub fn is_whole(&self) -> bool {
        self.0.first() == Some(&WHOLE)
    }

    pub fn is_empty(&self) -> bool {
        self.entries().is_empty()
    }

    fn entries(&self) -> &[u8] {
        self.0.get(1..).unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, Option<Value>)> {
        let mut rest = self.entries();
        std::iter::from_fn(move || {
            let (entry, next) = postcard::take_from_bytes(rest).ok()?;
            rest = next;
            Some(entry)
        })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// As clients see a keyed signal.
    pub(crate) fn serialize_json<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        struct Entries<'a>(&'a KeyDelta);
        impl Serialize for Entries<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut map = serializer.serialize_map(None)?;
                for (key, value) in self.0.iter() {
                    map.serialize_entry(&key, &value.as_ref().map(Value::as_json))?;
                }
                map.end()
            }
        }
        serializer.collect_map([(if self.is_whole() { "keys" } else { "changed" }, Entries(self))])
    }
}

pub(super) struct DeltaWriter(Vec<u8>);

impl DeltaWriter {
    pub fn new(is_whole: bool) -> Self {
        Self(vec![if is_whole { WHOLE } else { CHANGED }])
    }

    pub fn push(&mut self, key: u64, value: Option<&Value>) {
        append(&mut self.0, &(key, value)).expect("numbers and values encode");
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn finish(self) -> KeyDelta {
        KeyDelta(self.0.into())
    }
}
