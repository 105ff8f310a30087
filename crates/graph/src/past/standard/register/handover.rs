//! The bytes in which a register [hands over](crate::model::graph::handovers) its meters. One of ints may give them to one of floats.

use super::super::meters::{MeterPast, PastOf, read_pasts, write_pasts};
use super::dial::{OldDial, ToldDial};
use crate::{Number, Value};

type ToldPast = MeterPast<Value, ToldDial, Option<i64>>;

pub(super) fn write<N: Number>(pasts: Vec<PastOf<N, OldDial<N>>>) -> Vec<u8> {
    let value = |number: N| number.into_value().expect("it was a reading");
    write_pasts(pasts.into_iter().map(|past| -> ToldPast { past.map(value, |dial| dial.told(value)) }))
}

pub(super) fn read<N: Number>(bytes: &[u8]) -> Vec<PastOf<N, OldDial<N>>> {
    // An input that a register of ints reads has only whole numbers.
    let number = |value: Value| match value {
        Value::Float(float) if N::IS_EXACT => N::from_int(float as i64),
        value => N::from_value(&value).unwrap_or_default(),
    };
    read_pasts(bytes).map(|told: ToldPast| told.map(number, |dial| OldDial::as_told(dial, number))).collect()
}
