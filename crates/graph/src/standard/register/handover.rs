//! The bytes in which a register [hands over](crate::graph::handovers) its meters. One of ints may give them to one of floats.

use super::super::meters::{Past, PastOf};
use super::dial::{Dial, ToldDial};
use crate::{Number, Value};

type Told = Past<Value, ToldDial, Option<i64>>;

pub(super) fn write<N: Number>(pasts: Vec<PastOf<N, Dial<N>>>) -> Vec<u8> {
    let (mut bytes, value) = (Vec::new(), |number: N| number.into_value().expect("it was a reading"));
    for past in pasts {
        let told: Told = past.map(value, |dial| dial.told(value));
        crate::append(&mut bytes, &told).expect("numbers encode");
    }
    bytes
}

pub(super) fn read<N: Number>(mut bytes: &[u8]) -> Vec<PastOf<N, Dial<N>>> {
    // An input that a register of ints reads has only whole numbers.
    let number = |value: Value| match value {
        Value::Float(float) if N::IS_EXACT => N::from_int(float as i64),
        value => N::from_value(&value).unwrap_or_default(),
    };
    let next = || {
        let told: Told;
        (told, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(told.map(number, |dial| Dial::as_told(dial, number)))
    };
    std::iter::from_fn(next).collect()
}
