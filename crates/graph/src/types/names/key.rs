//! Which texts are names, which are numbers, and what keys they have.

use crate::Value;
use crate::types::error::excerpt;
use crate::types::limits::KEY_NAME_BYTES_MAX;
use serde::de::{self, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

/// A key that is made from a name has 53 bits, so that JavaScript and spreadsheets can hold it.
const HASH_BITS_DROPPED: u32 = 11;
const SPACERS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// The key of a name.
pub fn key_of(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> HASH_BITS_DROPPED
}

/// A key's name: 1 to 128 bytes without commas, control characters or outer spaces, which are no number.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyName(Arc<str>);

/// A key as users write it and read it. As text, `007` is the number 7, and `F-12` is a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AnyKey {
    Number(u64),
    Name(KeyName),
}

impl KeyName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn key(&self) -> u64 {
        key_of(&self.0)
    }

    /// Why it cannot be asked of signals whose keys have no names.
    #[doc(hidden)]
    pub fn unasked_for(&self) -> String {
        format!("{self:?} is no number, and these keys have no names: their key space needs a source of type \"name\"")
    }

    /// As a source of names holds it.
    #[doc(hidden)]
    pub fn to_value(&self) -> Value {
        Value::Json(serde_json::to_string(self.as_str()).expect("text is JSON").into())
    }

    /// `None` for any other value.
    #[doc(hidden)]
    pub fn of_value(value: &Value) -> Option<Self> {
        let Value::Json(text) = value else { return None };
        serde_json::from_str::<AnyKey>(text).ok()?.into_name()
    }
}

impl AnyKey {
    pub fn key(&self) -> u64 {
        match self {
            Self::Number(key) => *key,
            Self::Name(name) => name.key(),
        }
    }

    pub fn name(&self) -> Option<&KeyName> {
        if let Self::Name(name) = self { Some(name) } else { None }
    }

    pub fn into_name(self) -> Option<KeyName> {
        if let Self::Name(name) = self { Some(name) } else { None }
    }

    /// The value of a mapping that this text stands for, and its name unless it is a number. Those may be negative.
    pub fn mapped(text: &str) -> Result<(i64, Option<KeyName>), String> {
        text.parse().map(|int| (int, None)).or_else(|_| {
            let key = text.parse::<Self>()?;
            let int =
                key.key().try_into().map_err(|_| format!("a mapping cannot hold {key}, which is over 2^63 − 1"))?;
            Ok((int, key.into_name()))
        })
    }
}

impl FromStr for AnyKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_serial = || text.bytes().all(|byte| byte.is_ascii_alphanumeric());
        let fault = match number(text) {
            Some(key) => return Ok(Self::Number(key)),
            None if !(1..=KEY_NAME_BYTES_MAX).contains(&text.len()) => {
                format!("a name has 1 to {KEY_NAME_BYTES_MAX} bytes, not {}", text.len())
            }
            None if text.contains(',') => "a name has no commas".into(),
            None if text.contains(char::is_control) => "a name has no control characters".into(),
            None if text.trim() != text => "a name has no spaces around it".into(),
            None if text.parse::<f64>().is_ok() && !is_serial() => "a number must be whole, from 0 to 2^64 − 1".into(),
            None => return Ok(Self::Name(KeyName(text.into()))),
        };
        Err(format!("{:?} is no key: {fault}", excerpt(text)))
    }
}

/// In the spellings that `import` takes whatever a file's decimal mark, so that a meter has one key everywhere.
fn number(text: &str) -> Option<u64> {
    text.parse().ok().or_else(|| {
        text.starts_with(|first: char| first.is_ascii_digit() || first == '+').then_some(())?;
        let is_zero = |fraction: &str| fraction.len() != 3 && fraction.bytes().all(|byte| byte == b'0');
        let whole = text.split_once('.').filter(|(_, fraction)| is_zero(fraction)).map_or(text, |(whole, _)| whole);
        let has_points = whole.matches('.').count() > 1;
        let groups = Vec::from_iter(whole.split(|mark| SPACERS.contains(&mark) || has_points && mark == '.'));
        let first = groups[0].trim_start_matches('+');
        let is_first_group = (1..=3).contains(&first.len()) && !first.starts_with('0');
        let is_grouped = is_first_group && groups[1..].iter().all(|group| group.len() == 3);
        groups.concat().parse().ok().filter(|_| groups.len() == 1 || is_grouped)
    })
}

impl From<u64> for AnyKey {
    fn from(key: u64) -> Self {
        Self::Number(key)
    }
}

impl From<KeyName> for AnyKey {
    fn from(name: KeyName) -> Self {
        Self::Name(name)
    }
}

impl fmt::Display for AnyKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(key) => key.fmt(out),
            Self::Name(name) => name.fmt(out),
        }
    }
}

impl fmt::Display for KeyName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl fmt::Debug for KeyName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl Serialize for KeyName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.0)
    }
}

/// A number or a string, for formats that tell them apart.
impl Serialize for AnyKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Number(key) => serializer.serialize_u64(*key),
            Self::Name(name) => name.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for AnyKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either;

        impl Visitor<'_> for Either {
            type Value = AnyKey;

            fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
                out.write_str("a key, which is a name or a whole number from 0 to 2^64 − 1")
            }

            fn visit_u64<E>(self, key: u64) -> Result<AnyKey, E> {
                Ok(key.into())
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<AnyKey, E> {
                text.parse().map_err(E::custom)
            }
        }

        deserializer.deserialize_any(Either)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    #[test]
    fn a_text_is_a_number_a_name_or_refused_with_its_fault() {
        let parse = |text: &str| text.parse::<AnyKey>();
        assert_eq!(parse("F-12").unwrap().key(), 1_798_161_028_137_145);
        for (text, key) in [("007", 7), ("+7", 7), ("7.0", 7), ("10 234 567", 10_234_567), ("1.234.567", 1_234_567)] {
            assert_eq!(parse(text), Ok(AnyKey::Number(key)), "{text}");
        }
        let longest = "é".repeat(64);
        for text in ["LV1.101 Load 1", "0004e301", "4711-0815", "NaN", "18446744073709551616", "12 34", "=1", &longest]
        {
            assert_eq!(parse(text).unwrap().name().map(KeyName::as_str), Some(text));
        }
        let too_long = format!("{longest}a");
        let faults =
            [("", "1 to 128"), (&too_long, "not 129"), ("a,b", "commas"), ("a\n", "control"), (" 7", "spaces")];
        for (text, fault) in faults.into_iter().chain(["-3", "1.5", "1.000"].map(|text| (text, "whole"))) {
            assert!(parse(text).unwrap_err().contains(fault), "{text}");
        }
        assert_eq!(AnyKey::mapped("-1"), Ok((-1, None)));
        assert!(AnyKey::mapped("9223372036854775808").is_err());
    }

    #[test]
    fn whatever_parses_is_read_back_the_same_from_text_and_from_json() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let pieces = ["0", "7", "234", ".", " ", "\u{a0}", "'", "+", "-", "e", "é", "\"", "\\", ",", "\u{85}", "<"];
        for _ in 0..50_000 {
            let text = String::from_iter((0..rng.random_range(0..7)).map(|_| *pieces.choose(&mut rng).unwrap()));
            let Ok(key) = text.parse::<AnyKey>() else { continue };
            assert_eq!(key.to_string().parse().as_ref(), Ok(&key));
            assert_eq!(serde_json::from_str::<AnyKey>(&serde_json::to_string(&key).unwrap()).unwrap(), key);
            assert_eq!(key.name().and_then(|name| KeyName::of_value(&name.to_value())), key.into_name());
        }
    }
}
