//! The values of some keys of a keyed signal, packed.

use crate::Value;
use crate::types::append::append;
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

    /// All keys that stand after these, rising. Where a key comes again, the later value stands.
    pub fn merged(deltas: &[Self]) -> Self {
        let mut entries =
            Vec::from_iter(deltas.iter().flat_map(|delta| DeltaEntries(delta.entries())).map(|it| (it.key, it.bytes)));
        entries.sort_by_key(|&(key, _)| key);
        let latest =
            entries.chunk_by(|one, next| one.0 == next.0).filter_map(|alike| DeltaEntries(alike.last()?.1).next());
        Self::of_entries(true, latest.filter(|entry| entry.value.is_some()).map(|entry| entry.bytes))
    }

    fn of_entries<'a>(is_whole: bool, entries: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut writer = DeltaWriter::new(is_whole);
        entries.for_each(|entry| writer.0.extend_from_slice(entry));
        writer.finish()
    }

    /// Of the delta that has these bytes, the keys that are listed, which are rising. `None` if their reader has no news.
    pub fn only(bytes: &[u8], keys: &[u64]) -> Option<Self> {
        let (&sort, entries) = bytes.split_first()?;
        let wanted = DeltaEntries(entries).filter(|entry| keys.binary_search(&entry.key).is_ok());
        Self::of_entries(sort == WHOLE, wanted.map(|entry| entry.bytes)).if_news()
    }

    /// What a reader gets who follows only some values. `sift` learns of each key whether it is true and whether it is
    /// an error. It answers whether the key stays or is removed, or `None` to leave it out.
    pub fn sifted(&self, mut sift: impl FnMut(u64, [bool; 2]) -> Option<bool>) -> Option<Self> {
        let mut writer = DeltaWriter::new(self.is_whole());
        for DeltaEntry { key, value, bytes } in DeltaEntries(self.entries()) {
            match sift(
                key,
                [matches!(value, Some(ShownValue::Bool(true))), matches!(value, Some(ShownValue::Error(_)))],
            ) {
                Some(true) => writer.0.extend_from_slice(bytes),
                Some(false) => writer.push(key, None),
                None => {}
            }
        }
        writer.finish().if_news()
    }

    #[doc(hidden)]
    pub fn has_error(&self) -> bool {
        DeltaEntries(self.entries()).any(|entry| matches!(entry.value, Some(ShownValue::Error(_))))
    }

    /// With other texts for some of its errors. `None` if all stay.
    #[doc(hidden)]
    pub fn reworded(&self, reword: impl Fn(&str) -> Option<Arc<str>>) -> Option<Self> {
        let other =
            |entry: &DeltaEntry| if let Some(ShownValue::Error(cause)) = entry.value { reword(cause) } else { None };
        DeltaEntries(self.entries()).find_map(|entry| other(&entry))?;
        let mut writer = DeltaWriter::new(self.is_whole());
        for entry in DeltaEntries(self.entries()) {
            match other(&entry) {
                Some(cause) => writer.push(entry.key, Some(&Value::Error(cause))),
                None => writer.0.extend_from_slice(entry.bytes),
            }
        }
        Some(writer.finish())
    }

    fn if_news(self) -> Option<Self> {
        (self.is_whole() || !self.is_empty()).then_some(self)
    }

    /// The keys from a place on that fill about so many bytes, and the place of the rest. The first is 0.
    pub fn piece(&self, place: usize, bytes: usize) -> (Self, Option<usize>) {
        let (all, mut entries) = (&self.entries()[place..], DeltaEntries(&self.entries()[place..]));
        let has_rest = loop {
            match entries.next() {
                Some(_) if all.len() - entries.0.len() < bytes => {}
                last => break last.is_some() && !entries.0.is_empty(),
            }
        };
        let len = all.len() - entries.0.len();
        (Self::of_entries(self.is_whole(), [&all[..len]].into_iter()), has_rest.then_some(place + len))
    }

    /// Appends its members of a JSON object, and notes whether that has any.
    pub fn put_members(&self, json: &mut Vec<u8>, has_any: &mut bool) {
        for DeltaEntry { key, value, .. } in DeltaEntries(self.entries()) {
            json.extend_from_slice(if std::mem::replace(has_any, true) { b",\"" } else { b"\"" });
            serde_json::to_writer(&mut *json, &key).expect("a number encodes");
            json.extend_from_slice(b"\":");
            match value {
                Some(ShownValue::Json(text)) => json.extend_from_slice(text.as_bytes()),
                other => {
                    serde_json::to_writer(&mut *json, &other.map(ShownValue::into_value).as_ref().map(Value::as_json))
                        .expect("numbers and errors encode")
                }
            }
        }
    }

    /// The name under which clients get its keys.
    pub fn field(&self) -> &'static str {
        if self.is_whole() { "keys" } else { "changed" }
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
        struct Members<'a>(&'a KeyDelta);
        impl Serialize for Members<'_> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut map = serializer.serialize_map(None)?;
                for (key, value) in self.0.iter() {
                    map.serialize_entry(&key, &value.as_ref().map(Value::as_json))?;
                }
                map.end()
            }
        }
        serializer.collect_map([(self.field(), Members(self))])
    }
}

/// A [`Value`] of one key, as it lies in the bytes.
#[derive(Deserialize)]
enum ShownValue<'a> {
    Int(i64),
    Float(f64),
    Bool(bool),
    Json(&'a str),
    Error(&'a str),
}

impl ShownValue<'_> {
    fn into_value(self) -> Value {
        match self {
            Self::Int(int) => Value::Int(int),
            Self::Float(float) => Value::Float(float),
            Self::Bool(flag) => Value::Bool(flag),
            Self::Json(text) => Value::Json(text.into()),
            Self::Error(cause) => Value::Error(cause.into()),
        }
    }
}

struct DeltaEntry<'a> {
    key: u64,
    value: Option<ShownValue<'a>>,
    bytes: &'a [u8],
}

/// Goes through entries without an allocation.
struct DeltaEntries<'a>(&'a [u8]);

impl<'a> Iterator for DeltaEntries<'a> {
    type Item = DeltaEntry<'a>;

    #[inline]
    fn next(&mut self) -> Option<DeltaEntry<'a>> {
        let ((key, value), rest) = postcard::take_from_bytes(self.0).ok()?;
        Some(DeltaEntry { key, value, bytes: self.0.split_off(..self.0.len() - rest.len())? })
    }
}

/// A delta, taken apart once for readers who each want some of its keys.
pub struct KeyIndex {
    delta: KeyDelta,
    /// Each key with the place of its entry, rising.
    places: Vec<(u64, usize)>,
}

impl KeyIndex {
    pub fn of(delta: &KeyDelta) -> Self {
        let mut end = 0;
        let place = |entry: DeltaEntry| {
            end += entry.bytes.len();
            (entry.key, end - entry.bytes.len())
        };
        let mut places = Vec::from_iter(DeltaEntries(delta.entries()).map(place));
        places.sort_unstable();
        Self { delta: delta.clone(), places }
    }

    /// `None` if it holds no news for a reader of these keys.
    pub fn select(&self, keys: &[u64]) -> Option<KeyDelta> {
        let found = keys.iter().filter_map(|key| self.places.binary_search_by_key(key, |&(key, _)| key).ok());
        let entries = found.filter_map(|nth| DeltaEntries(&self.delta.entries()[self.places[nth].1..]).next());
        KeyDelta::of_entries(self.delta.is_whole(), entries.map(|entry| entry.bytes)).if_news()
    }
}

pub(crate) struct DeltaWriter(Vec<u8>);

impl DeltaWriter {
    pub fn new(is_whole: bool) -> Self {
        Self(vec![if is_whole { WHOLE } else { CHANGED }])
    }

    pub fn push(&mut self, key: u64, value: Option<&Value>) {
        append(&mut self.0, &(key, value)).expect("numbers and values encode");
    }

    /// As [`push`](Self::push), with one check of the room for all bytes.
    #[inline(always)]
    pub fn push_int(&mut self, key: u64, int: i64) {
        let start = self.0.len();
        self.0.extend_from_slice(&[0; 32]);
        let entry = &mut self.0[start..][..32];
        let len = put_varint(entry, key);
        // It is there, and is an int.
        entry[len] = 1;
        let len = len + 2 + put_varint(&mut entry[len + 2..], ((int << 1) ^ (int >> 63)).cast_unsigned());
        self.0.truncate(start + len);
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn finish(self) -> KeyDelta {
        KeyDelta(self.0.into())
    }
}

/// As postcard writes it, but without a branch for each byte. Zeros may follow it. Gives its length.
#[inline(always)]
fn put_varint(out: &mut [u8], number: u64) -> usize {
    const MORE: u64 = 0x8080_8080_8080_8080;
    let spread = |bits: u64, low: u64, shift: u32| bits & low | (bits & !low) << shift;
    let groups = spread(number & (u64::MAX >> 8), 0x0fff_ffff, 4);
    let groups = spread(spread(groups, 0x0000_3fff_0000_3fff, 2), 0x007f_007f_007f_007f, 1);
    if number >> 56 != 0 {
        out[..8].copy_from_slice(&(groups | MORE).to_le_bytes());
        (out[8], out[9]) = ((number >> 56) as u8, (number >> 63) as u8);
        return 9 + (number >> 63) as usize;
    }
    let last = (groups | 1).ilog2() / 8;
    out[..8].copy_from_slice(&(groups | MORE & !(u64::MAX << (8 * last))).to_le_bytes());
    last as usize + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;

    fn any_keys(rng: &mut impl Rng) -> BTreeMap<u64, Option<Value>> {
        let values = [
            Value::Int(-7),
            Value::Float(0.5),
            Value::Bool(true),
            Value::Json("{\"a\":[1]}".into()),
            Value::Error("\"no\"".into()),
        ];
        let entry =
            |_| (rng.random_range(0..30) << (rng.random_range(0..2) * 58), values.get(rng.random_range(0..6)).cloned());
        (0..20).map(entry).collect()
    }

    fn delta(keys: &BTreeMap<u64, Option<Value>>) -> KeyDelta {
        KeyDelta::changed(keys.iter().rev().map(|(&key, value)| (key, value.as_ref())))
    }

    #[test]
    fn an_int_has_the_bytes_of_its_value() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let [mut ints, mut values] = [false; 2].map(DeltaWriter::new);
        let drawn = (0..2000).map(|nth| (rng.random::<u64>() >> (nth % 64), rng.random::<i64>() >> (nth / 7 % 64)));
        for (key, int) in drawn.chain([(0, 0), (u64::MAX, i64::MIN), (u64::MAX, i64::MAX)]) {
            ints.push_int(key, int);
            values.push(key, Some(&Value::Int(int)));
        }
        assert_eq!(ints.finish(), values.finish());
    }

    #[test]
    fn its_bytes_are_merged_cut_and_printed_as_its_values_would_be() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..500 {
            let (first, later) = (any_keys(&mut rng), any_keys(&mut rng));
            let all = BTreeMap::from_iter(first.iter().chain(&later));
            let whole = KeyDelta::whole(all.iter().filter_map(|(&&key, value)| Some((key, value.as_ref()?))));
            assert_eq!(KeyDelta::merged(&[delta(&first), delta(&later)]), whole);

            let (wanted, own) = (Vec::from_iter(later.keys().copied().take(3)), delta(&first));
            let kept = BTreeMap::from_iter(own.iter().filter(|(key, _)| wanted.contains(key)));
            for found in [KeyDelta::only(own.as_bytes(), &wanted), KeyIndex::of(&own).select(&wanted)] {
                assert_eq!(found.map(|it| it.iter().collect()), Some(kept.clone()).filter(|it| !it.is_empty()));
            }

            let (mut json, mut next, mut has_any) = (b"{\"changed\":{".to_vec(), Some(0), false);
            while let Some(place) = next {
                let piece;
                (piece, next) = own.piece(place, rng.random_range(1..60));
                piece.put_members(&mut json, &mut has_any);
            }
            assert_eq!(String::from_utf8(json).unwrap() + "}}", Value::Keys(own).to_string());
        }
    }
}
