//! The packed form of updates and changes. It is by hand because the leader copies runs of updates without parsing
//! them, and a cell feeds them to its engine without building anything in between.

use std::sync::Arc;
use wavefront_graph::{KeyDelta, Passed, SignalId, Value};

const TAG_BITS: u32 = 3;
const INT: u64 = 0;
const FLOAT: u64 = 1;
const FALSE: u64 = 2;
const TRUE: u64 = 3;
const JSON: u64 = 4;
const ERROR: u64 = 5;
/// Only between cells.
const DATED: u64 = 6;
const KEYS: u64 = 7;

#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline]
pub fn zigzag(int: i64) -> u64 {
    ((int << 1) ^ (int >> 63)) as u64
}

#[inline]
pub fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

/// Writes a value with a small label, which shares a varint with the value's type.
#[inline]
pub fn put_value(out: &mut Vec<u8>, label: u64, value: &Value) {
    let head = label << TAG_BITS;
    match value {
        Value::Int(int) => {
            put_varint(out, head | INT);
            put_varint(out, zigzag(*int));
        }
        Value::Float(float) => {
            put_varint(out, head | FLOAT);
            out.extend_from_slice(&float.to_le_bytes());
        }
        Value::Bool(bool) => put_varint(out, head | if *bool { TRUE } else { FALSE }),
        Value::Json(text) | Value::Error(text) => {
            put_varint(out, head | if matches!(value, Value::Json(_)) { JSON } else { ERROR });
            put_bytes(out, text.as_bytes());
        }
        Value::Keys(delta) => {
            put_varint(out, head | KEYS);
            put_bytes(out, delta.as_bytes());
        }
    }
}

pub fn put_change(out: &mut Vec<u8>, signal: SignalId, value: &Value) {
    put_value(out, signal.0.into(), value);
}

/// Reads what [`put_change`] wrote.
pub fn changes(bytes: &[u8]) -> impl Iterator<Item = (SignalId, Value)> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || reader.value().map(|(label, value)| (SignalId(label as u32), value)))
}

/// What a cell hears of a reactor upstream.
pub enum News {
    Value(Value),
    /// What the reactor passes on.
    Dated(Box<Passed>),
}

pub fn put_dated(out: &mut Vec<u8>, signal: SignalId, passed: &Passed) {
    put_varint(out, u64::from(signal.0) << TAG_BITS | DATED);
    wavefront_graph::append(out, passed).expect("numbers and values encode");
}

/// Reads what [`put_change`] and [`put_dated`] wrote.
#[inline]
pub fn news(bytes: &[u8]) -> impl Iterator<Item = (SignalId, News)> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        if u64::from(*reader.0.first()?) % (1 << TAG_BITS) != DATED {
            return reader.value().map(|(label, value)| (SignalId(label as u32), News::Value(value)));
        }
        let (signal, change) = (SignalId((reader.varint()? >> TAG_BITS) as u32), postcard::take_from_bytes(reader.0));
        change.ok().map(|(change, rest)| {
            reader.0 = rest;
            (signal, News::Dated(change))
        })
    })
}

/// Copies the changes of the wanted signals as they are, and neighbours together. Of those with `per`, it takes only
/// these keys.
pub fn select(changes: &[u8], is_wanted: impl Fn(SignalId) -> bool, keys: Option<&[u64]>) -> Vec<u8> {
    let (mut reader, mut selected) = (Reader(changes), vec![]);
    let (mut start, mut end) = (0, 0);
    while let Some((label, delta)) = reader.skip_value() {
        let (next, signal) = (changes.len() - reader.0.len(), SignalId(label as u32));
        let narrowed = delta.zip(keys);
        if !is_wanted(signal) || narrowed.is_some() {
            if start < end {
                selected.extend_from_slice(&changes[start..end]);
            }
            start = next;
            let own = narrowed.filter(|_| is_wanted(signal)).and_then(|(delta, keys)| KeyDelta::only(delta, keys));
            own.into_iter().for_each(|own| put_change(&mut selected, signal, &Value::Keys(own)));
        }
        end = next;
    }
    selected.extend_from_slice(&changes[start..end]);
    selected
}

/// Each method gives `None` at the end of the bytes.
#[derive(Clone)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        let mut number = 0;
        for (position, &byte) in self.0.iter().enumerate().take(10) {
            number |= u64::from(byte & 0x7f) << (7 * position);
            if byte < 0x80 {
                self.0 = &self.0[position + 1..];
                return Some(number);
            }
        }
        None
    }

    #[inline]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let len = usize::try_from(self.varint()?).ok()?;
        self.0.split_off(..len)
    }

    #[inline]
    pub fn word(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?))
    }

    #[inline]
    pub fn value(&mut self) -> Option<(u64, Value)> {
        let head = self.varint()?;
        let value = match head & ((1 << TAG_BITS) - 1) {
            INT => Value::Int(unzigzag(self.varint()?)),
            FLOAT => Value::Float(f64::from_bits(self.word()?)),
            FALSE => Value::Bool(false),
            TRUE => Value::Bool(true),
            JSON => Value::Json(self.text()?),
            ERROR => Value::Error(self.text()?),
            KEYS => Value::Keys(KeyDelta::from_bytes(self.bytes()?)),
            _ => return None,
        };
        Some((head >> TAG_BITS, value))
    }

    /// Gives its label, and its bytes if it is a [`KeyDelta`]. That may be too large to copy.
    #[inline]
    fn skip_value(&mut self) -> Option<(u64, Option<&'a [u8]>)> {
        let head = self.varint()?;
        let delta = match head & ((1 << TAG_BITS) - 1) {
            INT => self.varint().map(|_| None)?,
            FLOAT => self.word().map(|_| None)?,
            FALSE | TRUE => None,
            JSON | ERROR => self.bytes().map(|_| None)?,
            KEYS => Some(self.bytes()?),
            _ => return None,
        };
        Some((head >> TAG_BITS, delta))
    }

    fn text(&mut self) -> Option<Arc<str>> {
        Some(str::from_utf8(self.bytes()?).ok()?.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn any_value() -> impl Strategy<Value = Value> {
        prop_oneof![
            any::<i64>().prop_map(Value::Int),
            any::<f64>().prop_map(Value::Float),
            any::<bool>().prop_map(Value::Bool),
            ".*".prop_map(|text| Value::Json(text.into())),
            ".*".prop_map(|text| Value::Error(text.into())),
        ]
    }

    proptest! {
        #![proptest_config(crate::types::seeded_cases())]

        #[test]
        fn changes_come_back_as_written(written in prop::collection::vec((any::<u32>().prop_map(SignalId), any_value()), 0..20)) {
            let mut bytes = vec![];
            written.iter().for_each(|(signal, value)| put_change(&mut bytes, *signal, value));
            let is_even = |signal: SignalId| signal.0.is_multiple_of(2);
            let even: Vec<_> = written.iter().filter(|(signal, _)| is_even(*signal)).cloned().collect();
            prop_assert_eq!(changes(&select(&bytes, is_even, None)).collect::<Vec<_>>(), even);
            prop_assert_eq!(changes(&bytes).collect::<Vec<_>>(), written);
        }

        #[test]
        fn noise_ends_the_list_without_a_panic(noise in any::<Vec<u8>>()) {
            prop_assert!(changes(&noise).count() <= noise.len());
        }
    }
}
